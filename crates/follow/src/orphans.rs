//! Drops the copies and drafts of tables that the source has dropped or renamed, also while no follower ran.
//!
//! It drops only what a follower of this very source has made, and nobody has since been able to train. It keeps a copy while a
//! restore is replacing its table, and after a `recover` of the source's catalog, which may have lost the table.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use embedps_protocol::copies::{drafted_name, is_draft_of, is_made_by_follower};
use embedps_table::{Table, TableId};
use tokio::time::{Instant, sleep};

use crate::drafts::drop_version;
use crate::ends::{Ends, PATIENCE, read_records};
use crate::error::Error;
use crate::record::{Note, Record};

const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// A table that is dropped and at once made again keeps its copy, and serving keeps the table that it has opened.
const GRACE: Duration = Duration::from_secs(5);
/// Before a copy that had to stay is judged again.
const REVIEW_PERIOD: Duration = Duration::from_secs(60);

/// The follower's other tasks keep both clusters' maps up to date.
pub(crate) async fn drop_orphans(ends: &Ends) -> Infallible {
    let mut due = BTreeMap::<TableId, Instant>::new();
    loop {
        sleep(LOOK_PERIOD).await;
        let (source, destination) = (ends.source.map(), ends.destination.map());
        let orphans = destination.tables.visible().filter_map(|table| Some((table, followed_name(table)?)));
        let orphans = orphans.filter(|(_, name)| ends.follows(name) && source.tables.named(name).is_none());
        let mut next = BTreeMap::new();
        for (table, name) in orphans {
            let mut time = due.get(&table.id).copied().unwrap_or_else(|| Instant::now() + GRACE);
            if time <= Instant::now() {
                let dropped = drop_orphan(ends, table, name).await;
                let _ = dropped
                    .as_ref()
                    .inspect_err(|error| tracing::warn!("table {:?} stays at --to: {error}", table.name));
                time = Instant::now()
                    + if matches!(dropped, Err(Error::Unfit(_))) { REVIEW_PERIOD } else { GRACE };
            }
            next.insert(table.id, time);
        }
        due = next;
    }
}

/// The name at the source, if a follower has made this table.
fn followed_name(table: &Table) -> Option<&str> {
    if is_made_by_follower(table) {
        return Some(&table.name);
    }
    drafted_name(&table.name).filter(|name| is_draft_of(table, name))
}

async fn drop_orphan(ends: &Ends, table: &Table, name: &str) -> Result<(), Error> {
    let ids = [Record::id(name, 0), Note::Outgoing.id(name), Note::SourceCatalog.id(name)];
    let found = read_records(&ends.destination, &ids).await?;
    let (is_draft, cluster) = (table.name != name, ends.source.map().cluster);
    let is_ours = |it: &Record| it.source == cluster && (is_draft || it.is_of(table));
    if found[0].is_none_or(|it| it.source != cluster) || !found[..2].iter().flatten().any(is_ours) {
        return Ok(());
    }
    let source = ends.source_admin.latest_map().await?;
    let mut known = source.tables.tables.iter().chain(&source.vacated);
    if source.cluster != cluster || known.any(|it| it.name == name) {
        return Ok(());
    }
    ends.source.tables(PATIENCE).await?;
    if !is_draft && found[2].map_or(0, |it| it.fingerprint) != ends.source.map().catalog.history.0 {
        return Err(Error::Unfit(
            "--from lacks it since its catalog was recovered, so this may be the last copy. Drop it if it is not needed".into(),
        ));
    }
    drop_version(&ends.destination, table).await?;
    tracing::info!("table {name:?} is gone at --from, so {:?} has been dropped at --to", table.name);
    Ok(())
}
