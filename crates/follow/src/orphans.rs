//! Deals with the copies and drafts whose names the source no longer has, also if that came about while no follower ran.
//!
//! It drops only what a follower of this very source has made, and nobody has since been able to train. A copy goes only if the
//! source's catalog has recorded the drop of its table. A table may also be missing because it was renamed, a restore is replacing
//! it, or the catalog has gone back. Its copy then goes on serving, and shows as behind.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use embedps_protocol::ClusterMap;
use embedps_protocol::copies::{drafted_name, is_draft_of, is_frozen, reserves_draft_name};
use embedps_table::{Table, TableId};
use tokio::time::{Instant, sleep};

use crate::PATIENCE;
use crate::drafts::drop_version;
use crate::ends::Ends;
use crate::error::Error;
use crate::metrics::Metrics;
use crate::record::{Note, Record, Source, read_records};

const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// A table that is dropped and at once made again keeps its copy, and serving keeps the table that it has opened.
const GRACE: Duration = Duration::from_secs(5);

/// A table at the destination whose name is followed, and is not the name of a table at the source.
struct Orphan {
    /// Whether a follower of this source has written it, once that is known.
    is_ours: Option<bool>,
    /// It is not judged before.
    due: Instant,
    /// If it has had to stay: the versions of the source's tables and of this one at that time, and why.
    kept: Option<([u64; 2], String)>,
}

/// The follower's other tasks keep both clusters' maps up to date.
pub(crate) async fn drop_orphans(ends: &Ends, metrics: &Metrics) -> Infallible {
    let mut known = BTreeMap::<TableId, Orphan>::new();
    loop {
        sleep(LOOK_PERIOD).await;
        let (source, destination) = (ends.source.map(), ends.destination.map());
        let taken = BTreeSet::from_iter(source.tables.visible().map(|it| &*it.name));
        let tables = destination.tables.visible().map(|table| (table, followed_name(table)));
        let (mut next, mut behind) = (BTreeMap::new(), Vec::new());
        for (table, name) in tables.filter(|(_, name)| !taken.contains(name) && ends.follows(name)) {
            let new = || Orphan { is_ours: None, due: Instant::now() + GRACE, kept: None };
            let mut orphan = known.remove(&table.id).unwrap_or_else(new);
            if let Err(error) = orphan.review(ends, table, source.tables.version).await {
                tracing::warn!("table {:?} stays at --to for now: {error}", table.name);
                orphan.due = Instant::now() + GRACE;
            }
            behind.extend((orphan.is_ours == Some(true) && table.name == name).then(|| name.to_owned()));
            next.insert(table.id, orphan);
        }
        metrics.set_orphans(behind);
        known = next;
    }
}

impl Orphan {
    async fn review(&mut self, ends: &Ends, table: &Table, source_version: u64) -> Result<(), Error> {
        let versions = [source_version, table.version];
        if self.is_ours.is_none() {
            self.is_ours = Some(is_ours(ends, table).await?);
        }
        let is_judged = self.kept.as_ref().is_some_and(|(then, _)| *then == versions);
        if self.is_ours != Some(true) || is_judged || Instant::now() < self.due {
            return Ok(());
        }
        let source = ends.source_admin.latest_map_behind(&ends.source.map(), PATIENCE).await?;
        self.due = Instant::now() + GRACE;
        let Some(why) = reason_to_keep(ends, &source, table).await? else {
            drop_version(&ends.destination, table).await?;
            tracing::info!(
                "table {:?} is gone at --from, so {:?} has been dropped at --to",
                followed_name(table),
                table.name
            );
            return Ok(());
        };
        if self.kept.as_ref().is_none_or(|(_, told)| *told != why) {
            tracing::warn!(
                "table {:?} stays at --to, and gets no new rows: {why}. Drop it if it is not needed",
                table.name
            );
        }
        self.kept = Some((versions, why));
        Ok(())
    }
}

/// That of the table at the source, if this is a copy or a draft.
fn followed_name(table: &Table) -> &str {
    drafted_name(&table.name).filter(|name| is_draft_of(table, name)).unwrap_or(&table.name)
}

async fn is_ours(ends: &Ends, table: &Table) -> Result<bool, Error> {
    let (name, cluster) = (followed_name(table), ends.source.map().cluster);
    let found = read_records(&ends.destination, &[Record::id(name, 0), Note::Outgoing.id(name)]).await?;
    let vouches = |it: &Record| it.source == cluster && (table.name != name || it.is_of(table));
    Ok(found[0].is_some_and(|it| it.source == cluster) && found.iter().flatten().any(vouches))
}

async fn reason_to_keep(ends: &Ends, source: &ClusterMap, table: &Table) -> Result<Option<String>, Error> {
    let (name, mut known) = (followed_name(table), source.tables.tables.iter().chain(&source.vacated));
    if known.clone().any(|it| it.name == name) {
        return Ok(Some("its table at --from is being restored, or awaits a restore".into()));
    } else if !is_ours(ends, table).await? {
        return Ok(Some("it is no longer a copy of --from".into()));
    } else if table.name != name {
        return Ok(None);
    }
    let original = Source::read(&ends.destination, source.cluster, name).await?;
    // A team's map may hide the table that a restore has put in its place, and then lacks the tombstone of their origin.
    let is_dropped = |Source { id, origin }| {
        source.tombstones.has_table(id)
            && (ends.source_admin.prefix().is_none() || source.tombstones.has_table(origin))
    };
    Ok(
        if let Some(renamed) = known.find(|it| original.is_some_and(|original| original.origin == it.origin))
        {
            Some(format!("its table at --from has been renamed to {:?}", renamed.name))
        } else if !original.is_some_and(is_dropped) {
            Some("--from does not show its table and is not known to have dropped it, so this may be the last copy".into())
        } else if !(reserves_draft_name(table) && is_frozen(table)) {
            Some("its table at --from has been dropped, but no follower has made it, or it has had a learning rate".into())
        } else {
            None
        },
    )
}
