//! The times in the names of a series' snapshots, and the choice of one by them.
//!
//! That time is just after the cut. So a snapshot that is chosen for a moment holds no push that was made after it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, Local, NaiveDateTime};

use super::names::time_of;
use super::retention::{is_overtaken, marked_by};
use crate::finished::Finished;
use crate::folder::{Folder, Listing};
use crate::job::Job;
use crate::manifest::{are_all_parts_in, is_manifest};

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

/// The snapshot at the job's location. If that holds a series, its newest one, or its newest one `at` or before a time. Of several
/// series, only those count that hold these `tables`.
pub(crate) async fn open_chosen(
    job: &Job<'_>,
    at: Option<SystemTime>,
    tables: Option<&[String]>,
) -> Result<Finished> {
    let (folder, location) = (Folder::open(job.location, job.patience)?, job.location);
    let Listing { files, subfolders } = folder.listing().await?;
    let mut timed = Vec::from_iter(subfolders.iter().rev().filter_map(|name| Some((name, time_of(name)?))));
    if timed.is_empty() || files.keys().any(|name| is_manifest(name)) {
        ensure!(at.is_none(), "{location} holds no series of snapshots to choose from by their time");
        return Finished::listed(folder, &files).await?.chained().await;
    }
    let oldest = timed[timed.len() - 1].0;
    timed.sort_by_cached_key(|(name, _)| at.is_none() && is_overtaken(&files, name));
    let marks =
        BTreeMap::from_iter(files.keys().filter_map(|it| marked_by(it)).map(|(series, name)| (name, series)));
    let (mut seen, mut newest) = (BTreeSet::new(), Vec::<Finished>::new());
    for (name, _) in timed.iter().filter(|(_, time)| at.is_none_or(|at| *time <= at)) {
        // One that is kept for good does not say whose it is.
        let series = marks.get(&***name);
        if seen.contains(&series) || (series.is_none() && !seen.is_empty()) {
            continue;
        }
        let subfolder = folder.subfolder(name)?;
        let present = subfolder.list().await?;
        if are_all_parts_in(&present) {
            seen.insert(series);
            let snapshot = Finished::listed(subfolder, &present).await;
            newest.push(snapshot.with_context(|| format!("{name} in {location} cannot be used"))?);
        }
    }
    let has_tables = |it: &Finished| {
        tables.is_some_and(|names| it.table_names().is_superset(&names.iter().cloned().collect()))
    };
    if newest.iter().any(has_tables) {
        newest.retain(has_tables);
    }
    let mut newest = newest.into_iter();
    let Some(chosen) = newest.next() else {
        let time = at.map(|at| format!(" from {} or before", humantime::format_rfc3339_millis(at)));
        bail!(
            "there is no finished snapshot{} in {location}; its oldest folder is {oldest}",
            time.unwrap_or_default()
        );
    };
    let is_own = chosen.is_of(job.client.map().cluster);
    let is_rival = |other: &Finished| {
        (tables.is_none() && !other.table_names().is_subset(&chosen.table_names()))
            || (!is_own && other.cluster() != chosen.cluster())
    };
    if let Some(other) = newest.find(is_rival) {
        bail!(
            "{location} holds series of different tables or clusters; name {} or {}",
            chosen.folder.location,
            other.folder.location
        );
    }
    chosen.chained().await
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
