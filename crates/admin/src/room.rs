//! Whether the rows of an import or a restore can fit on the nodes: each node is asked what it uses, and their [`Price`] is added.

use std::convert::identity;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Address, ClusterMap, Price, ReplicaReport, ShardId, WorkerMap, export_limit_bytes};
use embedps_table::{Table, TableId, TableSpec};
use tokio::time::sleep;

use crate::{Admin, Error, Purpose, Reports};

/// Within this, the rows of a dropped table are usually freed.
const DROP_TIME: Duration = Duration::from_secs(3);

/// What an import loads.
#[derive(Clone, Copy)]
pub struct Import<'a> {
    /// Unless it is yet to be created.
    pub table: Option<&'a Table>,
    /// The table's.
    pub spec: &'a TableSpec,
    /// An export may be of a full cluster, and must fit back in. Other files must leave room for training.
    pub is_export: bool,
}

pub(crate) struct Shortage {
    node: Address,
    needed_bytes: u64,
    free_bytes: u64,
}

impl Shortage {
    pub(crate) fn describe(&self, source: &str) -> String {
        let Self { node, needed_bytes, free_bytes } = self;
        if *free_bytes == 0 {
            return format!("{node} has no room for the {source}'s tables beside its own");
        }
        format!(
            "{node} needs at least {} MiB for the {source}'s rows beside its own, and has {} MiB free",
            needed_bytes.div_ceil(1 << 20),
            free_bytes >> 20
        )
    }
}

/// How much memory the rows that a load has under way may take, so that on any node they leave others some room.
pub fn flight_bytes(map: &WorkerMap) -> u64 {
    map.nodes.values().flatten().min().map_or(u64::MAX, |max_push_bytes| max_push_bytes / 2)
}

impl Admin {
    /// Fails if the nodes cannot hold what the table adds, as it grows from so many `rows` to so many.
    pub async fn check_room_for_import(
        &self,
        map: &WorkerMap,
        import: Import<'_>,
        rows: (u64, u64),
    ) -> Result<(), Error> {
        if self.has_room_for_import(map, import, rows).await {
            return Ok(());
        }
        sleep(DROP_TIME).await;
        self.shortage_of_import(map, import, rows).await.map_or(Ok(()), |shortage| {
            let fact = shortage.describe("import");
            Err(Error::Invalid(format!("{fact}; drop a table, add nodes or raise --memory-limit")))
        })
    }

    /// As [`Self::check_room_for_import`], but it waits for no drop.
    pub async fn has_room_for_import(&self, map: &WorkerMap, import: Import<'_>, rows: (u64, u64)) -> bool {
        self.shortage_of_import(map, import, rows).await.is_none()
    }

    async fn shortage_of_import(
        &self,
        map: &WorkerMap,
        import: Import<'_>,
        (held_rows, rows): (u64, u64),
    ) -> Option<Shortage> {
        (rows > held_rows).then_some(())?;
        let whole = self.map_behind(map, Duration::ZERO).await.ok()?;
        let needed_bytes = |replica: &ReplicaReport| {
            let held = import.table.map_or(0, |table| replica.rows_of(table.id));
            let portion = whole.portion(replica.shard);
            let [before, after] =
                [held, portion.of(rows)].map(|rows| Price::of_table(import.spec, portion, rows));
            (after.saturating_sub(before), 0)
        };
        let limit = if import.is_export { export_limit_bytes } else { identity };
        shortage_in(&self.survey_from(whole.clone()).await.reports, limit, &needed_bytes)
    }

    /// Creates an exported table, as a restore of no rows would, if its capacity fits only into the room that is kept for backups.
    /// Otherwise, or if that fails, it leaves the table to be created as usual, which says what is wrong.
    pub async fn create_in_full_cluster(
        &self,
        map: Arc<WorkerMap>,
        name: &str,
        spec: TableSpec,
        patience: Duration,
    ) {
        let Ok(whole) = self.map_behind(&map, Duration::ZERO).await else { return };
        let bytes = |it: &ReplicaReport| (Price::of_table(&spec, whole.portion(it.shard), 0), 0);
        let tables = vec![(name.into(), spec, Table::new(TableId(0), name.into(), spec).rate)];
        if self.find_shortage(&whole, identity, bytes).await.is_some()
            && self.find_shortage(&whole, export_limit_bytes, bytes).await.is_none()
            && let Ok(mut staged) = self.stage(map, Purpose::Clone, tables, None, patience).await
        {
            let bytes = staged.tables().map(|table| staged.newly_reserved_bytes(table, 0, true)).sum();
            let has_room = staged.check_disks_for_capacities(bytes, true).await.is_ok();
            if !has_room || staged.finish(|_| Ok(())).await.is_err() {
                staged.abandon().await;
            }
        }
    }

    /// A node that would pass the `limit` for its rows' usual one, if each of its replicas needed so many more bytes, and gave
    /// up so many.
    pub(crate) async fn find_shortage(
        &self,
        map: &Arc<ClusterMap>,
        limit: fn(u64) -> u64,
        bytes: impl Fn(&ReplicaReport) -> (u64, u64),
    ) -> Option<Shortage> {
        self.find_room(map, limit, |replica, _| bytes(replica)).await.err()
    }

    /// As [`Self::find_shortage`], for `bytes` with or without some that are optional. Returns whether those fit too.
    pub(crate) async fn find_room(
        &self,
        map: &Arc<ClusterMap>,
        limit: fn(u64) -> u64,
        bytes: impl Fn(&ReplicaReport, bool) -> (u64, u64),
    ) -> Result<bool, Shortage> {
        let survey = || self.survey_from(map.clone());
        judge(survey, |it, with_optional| shortage_in(&it.reports, limit, &|it| bytes(it, with_optional)))
            .await
    }
}

/// Both needs are judged on one survey. Room that is made between two would seem to be enough only for the lesser.
async fn judge<F: Future>(
    survey: impl Fn() -> F,
    shortage: impl Fn(&F::Output, bool) -> Option<Shortage>,
) -> Result<bool, Shortage> {
    if shortage(&survey().await, true).is_none() {
        return Ok(true);
    }
    // The nodes may have yet to hear that tables were dropped, or those of another restore.
    sleep(DROP_TIME).await;
    let last = survey().await;
    shortage(&last, false).map_or_else(|| Ok(shortage(&last, true).is_none()), Err)
}

fn shortage_in(
    reports: &Reports,
    limit: fn(u64) -> u64,
    bytes: &impl Fn(&ReplicaReport) -> (u64, u64),
) -> Option<Shortage> {
    reports.iter().find_map(|(node, report)| {
        let replicas = report.replicas.iter().filter(|replica| replica.shard != ShardId::CATALOG);
        let (needed_bytes, freed_bytes) =
            replicas.map(bytes).reduce(|sum, it| (sum.0.saturating_add(it.0), sum.1 + it.1))?;
        let free_bytes =
            limit(report.memory_limit_bytes).saturating_sub(report.row_bytes.saturating_sub(freed_bytes));
        (needed_bytes >= free_bytes).then(|| Shortage { node: node.clone(), needed_bytes, free_bytes })
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use futures_util::future::join_all;

    use super::*;

    /// For 10 bytes of rows and 5 of positions, on a node that is full at first.
    async fn verdict(later_free_bytes: u64) -> Option<bool> {
        let free = Cell::new(0);
        let shortage = |&free_bytes: &u64, with_positions| {
            let needed_bytes = if with_positions { 15 } else { 10 };
            (needed_bytes >= free_bytes).then(|| Shortage { node: "a:1".into(), needed_bytes, free_bytes })
        };
        judge(|| ready(free.replace(later_free_bytes)), shortage).await.ok()
    }

    #[tokio::test]
    async fn room_that_is_made_meanwhile_counts_for_the_positions_too() {
        assert_eq!(join_all([0, 12, 100].map(verdict)).await, [None, Some(false), Some(true)]);
    }
}
