//! Which snapshot a location stands for: the one that it is, or the newest of its series that has the wanted tables.
//!
//! Where two snapshots could be meant, it refuses and names both. The time in a snapshot's name is just after its cut. So one that
//! is chosen for a moment holds no push that was made after it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, Local, NaiveDateTime};
use embedps_protocol::ClusterMap;
use futures_util::{StreamExt, stream};

use super::holds::Hold;
use super::markers::Marker;
use super::names::time_of;
use super::order::{Cuts, Order};
use crate::cut::Ticket;
use crate::finished::Finished;
use crate::folder::{Folder, Listing};
use crate::job::{Job, PARALLEL_LOADS};
use crate::manifest::is_manifest;

/// How often it chooses, if retention keeps deleting the snapshots that it looks at.
const MAX_CHOICES: usize = 20;

/// As in RFC 3339, or in the name of a snapshot's folder. Without a zone it is this machine's time, and the seconds may be left out.
pub fn parse_time(text: &str) -> Result<SystemTime> {
    let text = text.trim().replacen(' ', "T", 1);
    let named =
        || NaiveDateTime::parse_from_str(&text, "%Y-%m-%dT%H%M%S%.fZ").ok().map(|it| it.and_utc().into());
    let zoned =
        || ["%+", "%FT%R%#z"].iter().find_map(|it| DateTime::parse_from_str(&text, it).ok().map(Into::into));
    if let Some(time) = time_of(&text).or_else(named).or_else(zoned) {
        return Ok(time);
    }
    let local = ["%FT%T%.f", "%FT%R"].iter().find_map(|it| NaiveDateTime::parse_from_str(&text, it).ok());
    let local = local.context(
        "give a time such as 2030-01-31T14:05:00Z, or \"2030-01-31 14:05\" in this machine's zone",
    )?;
    Ok(local
        .and_local_timezone(Local)
        .single()
        .context("the clocks were changed at that time; add its zone")?
        .into())
}

/// The snapshot that the location is. It chooses none from a series.
pub(crate) async fn open_named(location: &str, patience: Duration) -> Result<Finished> {
    let folder = Folder::open(location, patience)?;
    let listing = folder.listing().await?;
    open_top(folder, &listing).await
}

async fn open_top(folder: Folder, listing: &Listing) -> Result<Finished> {
    if let Some(newest) = newest_first(listing).first() {
        let (location, example) = (&folder.location, folder.subfolder(newest)?.location);
        ensure!(
            is_a_snapshot(listing),
            "{location} holds a series; name one of its snapshots, such as {example}"
        );
        bail!(
            "{location} is itself a snapshot, and also holds a series. Name a snapshot of the series, such as {example}, \
             or move the files of the other one to a folder of their own"
        );
    }
    Finished::listed(folder, &listing.files).await?.chained().await
}

/// The snapshot at the job's location. If that holds a series, the newest one with these `tables`, or the newest one `at` or
/// before a time.
pub(crate) async fn open_chosen(
    job: &Job<'_>,
    at: Option<SystemTime>,
    tables: Option<&[String]>,
) -> Result<(Finished, Hold)> {
    let (folder, location) = (Folder::open(job.location, job.patience)?, job.location);
    let mut listing = folder.listing().await?;
    let has_series = !newest_first(&listing).is_empty();
    if !has_series || (at.is_none() && is_a_snapshot(&listing)) {
        ensure!(at.is_none(), "{location} holds no series of snapshots to choose from by their time");
        let snapshot = open_top(folder, &listing).await?;
        let hold = Hold::take(&snapshot.folder).await?;
        return Ok((snapshot, hold));
    }
    let tables = tables.map(|names| BTreeSet::from_iter(names.iter().cloned()));
    for _ in 0..MAX_CHOICES {
        let choice = Choice { job, folder: &folder, listing: &listing, at, tables: tables.as_ref() };
        let holding = async {
            let (name, snapshot) = choice.make().await?;
            let snapshot = snapshot.chained().await?;
            let hold = Hold::take(&snapshot.folder).await?;
            anyhow::Ok((name, snapshot, hold))
        };
        let (chosen, now) = (Box::pin(holding).await, folder.listing().await?);
        // A snapshot that was deleted meanwhile has made way for a newer one, which may have been passed over as unfinished.
        let is_chosen = |name: &str| chosen.as_ref().is_ok_and(|(chosen, ..)| *chosen == name);
        let was_deleted = |name: &str| {
            let is_announced = |word| !Marker::Deleting.on(&listing.files, name).contains(word);
            !now.subfolders.contains(name) || Marker::Deleting.on(&now.files, name).iter().any(is_announced)
        };
        if !newest_first(&listing).into_iter().take_while(|name| !is_chosen(name)).any(was_deleted) {
            return chosen.map(|(_, snapshot, hold)| (snapshot, hold));
        }
        if let Ok((_, _, hold)) = chosen {
            hold.release().await;
        }
        listing = now;
    }
    bail!(
        "the snapshots in {location} are deleted faster than one can be chosen; raise the schedule's --keep"
    )
}

fn is_a_snapshot(listing: &Listing) -> bool {
    listing.files.keys().any(|name| is_manifest(name))
}

fn newest_first(listing: &Listing) -> Vec<&str> {
    let names = listing.subfolders.iter().map(String::as_str).filter(|name| time_of(name).is_some());
    Order::of(listing).newest_first(names)
}

struct Choice<'a> {
    job: &'a Job<'a>,
    folder: &'a Folder,
    listing: &'a Listing,
    at: Option<SystemTime>,
    tables: Option<&'a BTreeSet<String>>,
}

/// The newest finished snapshot of a series, or one that is kept for good, and so does not say whose it is.
struct Head<'a> {
    name: &'a str,
    has_series: bool,
    snapshot: Finished,
}

impl<'a> Choice<'a> {
    /// If no snapshot has the tables it returns the newest, so that the caller can tell what that lacks.
    async fn make(&self) -> Result<(&'a str, Finished)> {
        let (names, location) = (newest_first(self.listing), &self.folder.location);
        let marks =
            BTreeMap::from_iter(Marker::Series.all(&self.listing.files).map(|(series, name)| (name, series)));
        let (mut seen, mut heads, mut chosen) = (BTreeSet::<&str>::new(), Vec::new(), None);
        for name in names.iter().copied().filter(|name| self.is_in_time(name)) {
            let series = marks.get(name);
            let is_head = series.is_none_or(|series| !seen.contains(series));
            if chosen.is_some() && !is_head {
                continue;
            }
            let snapshot = match Finished::if_finished(self.folder.subfolder(name)?).await {
                // An old one that is kept for good may be in an archive that cannot be read at once.
                Err(_) if chosen.is_some() && series.is_none() => None,
                other => other.with_context(|| format!("{name} in {location} cannot be used"))?,
            };
            let Some(snapshot) = snapshot else { continue };
            if !chosen.as_ref().is_some_and(|(_, chosen)| self.may_hide_a_rival(&snapshot, chosen)) {
                seen.extend(series);
            }
            if chosen.is_none() && self.tables.is_none_or(|tables| tables.is_subset(&snapshot.table_names()))
            {
                chosen = Some((name, snapshot));
            } else if is_head {
                heads.push(Head { name, has_series: series.is_some(), snapshot });
            }
        }
        let Some((name, snapshot)) = chosen else {
            return heads.into_iter().next().map(|it| (it.name, it.snapshot)).with_context(|| {
                let time =
                    self.at.map(|at| format!(" from {} or before", humantime::format_rfc3339_millis(at)));
                let oldest = names.last().map(|name| format!("; its oldest folder is {name}"));
                let [time, oldest] = [time, oldest].map(Option::unwrap_or_default);
                format!("there is no finished snapshot{time} in {location}{oldest}")
            });
        };
        self.check_clock(&names, name)?;
        let (name, snapshot) = self.latest_by_cuts(&names, name, snapshot).await;
        for head in &heads {
            self.check_rival(name, &snapshot, head).await?;
        }
        Ok((name, snapshot))
    }

    /// A snapshot that was copied here has the number that another folder's clocks gave it, and so may be newer than the chosen one.
    async fn latest_by_cuts(
        &self,
        names: &[&'a str],
        name: &'a str,
        chosen: Finished,
    ) -> (&'a str, Finished) {
        let tables = self.tables.cloned().unwrap_or_else(|| chosen.table_names());
        let older =
            names.iter().copied().skip_while(|it| *it != name).skip(1).filter(|it| self.is_in_time(it));
        // An old one may be damaged, or in an archive that cannot be read at once.
        let read = async |name: &'a str| {
            Some((name, Finished::if_finished(self.folder.subfolder(name).ok()?).await.ok()??))
        };
        let mut others = stream::iter(Vec::from_iter(older.map(read))).buffered(PARALLEL_LOADS);
        let mut latest = (name, chosen);
        while let Some(other) = others.next().await {
            let is_later = |it: &Finished| {
                tables.is_subset(&it.table_names()) && Cuts::of(it).are_after(&Cuts::of(&latest.1))
            };
            latest = other.filter(|(_, it)| is_later(it)).unwrap_or(latest);
        }
        latest
    }

    /// Whether it is another cluster's and lacks the wanted tables, which an older one of its series may have.
    fn may_hide_a_rival(&self, snapshot: &Finished, chosen: &Finished) -> bool {
        let cluster = self.job.client.map().cluster;
        chosen.is_of(cluster)
            && !snapshot.is_of(cluster)
            && self.tables.is_some_and(|tables| tables.is_disjoint(&snapshot.table_names()))
    }

    fn is_in_time(&self, name: &str) -> bool {
        self.at.is_none_or(|at| time_of(name).is_some_and(|time| time <= at))
    }

    /// Fails if the clock was set back across the wanted time, and it matters which of its two readings was right.
    fn check_clock(&self, newest_first: &[&str], chosen: &str) -> Result<()> {
        let older = newest_first.iter().skip_while(|name| **name != chosen);
        let (in_time, too_late): (Vec<&str>, Vec<_>) = older.partition(|name| self.is_in_time(name));
        match in_time.into_iter().max().filter(|other| *other != chosen && !too_late.is_empty()) {
            Some(other) => self.refuse("was written by a clock that has been set back", chosen, other),
            None => Ok(()),
        }
    }

    async fn check_rival(&self, name: &str, chosen: &Finished, head: &Head<'_>) -> Result<()> {
        let (job, other) = (self.job, &head.snapshot);
        let (own, theirs, cluster) = (chosen.table_names(), other.table_names(), job.client.map().cluster);
        if self.tables.is_none() && head.has_series && !theirs.is_subset(&own) {
            return self.refuse("holds series of different tables or clusters", name, head.name);
        }
        let shared = BTreeSet::from_iter(self.tables.unwrap_or(&own).intersection(&theirs));
        // The new cluster that replaces a lost one is soon backed up with empty tables, which must not pass for the newest rows.
        let is_rival = match chosen.is_of(cluster) {
            _ if other.cluster() == chosen.cluster() => false,
            true => {
                !were_restored(&*job.admin.whole_map(&job.client.map(), job.patience).await?, chosen, &shared)
            }
            false => other.is_of(cluster) || !shared.is_empty(),
        };
        if is_rival { self.refuse("holds snapshots of different clusters", name, head.name) } else { Ok(()) }
    }

    fn refuse(&self, fact: &str, one: &str, other: &str) -> Result<()> {
        let (one, other) = (self.folder.subfolder(one)?.location, self.folder.subfolder(other)?.location);
        bail!("{} {fact}; name {one} or {other}", self.folder.location)
    }
}

/// Whether these tables of the cluster's own snapshot are known to have begun with a restore.
fn were_restored(map: &ClusterMap, snapshot: &Finished, tables: &BTreeSet<&String>) -> bool {
    let (ids, origins) = (Ticket::tables_in(&snapshot.parts[0].source), snapshot.origins(map.cluster));
    let restored = ids.zip(snapshot.tables()).filter(|(id, held)| {
        origins.get(&held.table) != Some(id) || map.loads.get(id).is_some_and(|it| it.restored_as.is_some())
    });
    tables.is_subset(&restored.map(|(_, held)| &held.table).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_may_have_any_zone_or_be_a_folders_name() {
        let time = humantime::parse_rfc3339("2030-01-31T14:05:00Z").unwrap();
        let texts = [
            "2030-01-31T14:05:00Z",
            "2030-01-31 16:05:00.000+02:00",
            "2030-01-31T14:05Z",
            "2030-01-31T140500Z",
        ];
        for text in texts.into_iter().chain(["2030-01-31T140500.000Z-0000beef"]) {
            assert_eq!(parse_time(text).unwrap(), time, "{text}");
        }
        assert!(parse_time("2030-01-31 14:05").is_ok() && parse_time("yesterday").is_err());
        let (name, cut_at) = crate::series::names::new_name();
        assert!(time_of(&name).unwrap() > cut_at);
    }
}
