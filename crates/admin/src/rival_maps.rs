//! The tables that `embedps recover` keeps from maps that contradict the newest.
//!
//! A catalog that was rolled back has made two lines of maps, and shards may hold rows for the tables of either. Which of them
//! was dropped on purpose cannot be told, so all are kept: a table too many can be dropped again. If no node has the other
//! map any more, the shards still know its tables, and their learning rates.

use std::sync::Arc;

use embedps_protocol::{Address, ClusterMap, ReplicaReport, Source};
use embedps_table::{Table, TableId};

use crate::Reports;
use crate::group::{Group, groups};
use crate::remains::remains;

/// One node for each map that is no forerunner of this one.
pub(crate) fn holders<'a>(map: &ClusterMap, reports: &'a Reports) -> Vec<&'a Address> {
    let mut rivals: Vec<_> = reports
        .iter()
        .filter(|(_, report)| report.map_version > 0 && !map.comes_from(&report.map_claim))
        .collect();
    rivals.sort_by_key(|(_, report)| (report.map_claim.history, report.map_claim.position));
    rivals.dedup_by_key(|(_, report)| report.map_claim);
    rivals.into_iter().map(|(node, _)| node).collect()
}

/// The replica whose rows the group goes on with. Others may have a table that it has dropped.
fn best_replica<'a>(group: &Group<'a>) -> Option<&'a ReplicaReport> {
    let best = remains(group).into_iter().find(|it| matches!(it.source, Source::Replica(_)))?;
    group.replicas.iter().find(|(node, _)| **node == best.node).map(|(_, replica)| *replica)
}

/// How good a table's claim to the name that it shares with `other` is. Rows on every shard on which that has some count
/// for more than their number: what is left of a table that a restore has replaced can be larger than the restored one.
fn claim_to_name(table: TableId, other: TableId, shards: &[&ReplicaReport]) -> (bool, u64) {
    let rows = ReplicaReport::rows_of;
    let is_everywhere = shards.iter().all(|shard| rows(shard, table) > 0 || rows(shard, other) == 0);
    (is_everywhere, shards.iter().map(|shard| rows(shard, table)).sum())
}

/// What `map` must [keep](embedps_table::TableSet::keep), in this order.
pub(crate) fn tables_to_keep(map: &ClusterMap, others: &[Arc<ClusterMap>], reports: &Reports) -> Vec<Table> {
    let shards: Vec<_> = groups(map, reports).values().filter_map(best_replica).collect();
    let claim = |table: &Table, other: &Table| claim_to_name(table.id, other.id, &shards);
    let is_rival = |it: &&Arc<ClusterMap>| {
        let is_later = |other: &ClusterMap| other.version > it.version && other.comes_from(&it.claim());
        !map.comes_from(&it.claim()) && !others.iter().any(|other| is_later(other))
    };
    let (mut all, mut kept) = (map.tables.clone(), Vec::new());
    // If all logs are lost, the newest map is that of the catalog's checkpoint, and the shards' may be later.
    let later = reports.values().flat_map(|report| &report.later_tables).max_by_key(|it| it.version);
    for table in later.iter().filter(|it| it.version > map.tables.version).flat_map(|it| it.visible()) {
        if all.get(table.id) != Some(table) {
            all.keep(table.clone());
            kept.push(table.clone());
        }
    }
    let strays = reports.values().flat_map(|report| &report.stray_tables);
    let strays = strays.filter(|(claim, _)| !map.succeeds(claim)).map(|(_, table)| table);
    for table in others.iter().filter(is_rival).flat_map(|rival| rival.tables.visible()).chain(strays) {
        if let Some(table) = all.to_keep(table, |other| claim(other, table) >= claim(table, other)) {
            all.keep(table.clone());
            kept.push(table);
        }
    }
    kept
}
