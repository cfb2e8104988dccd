//! The tables that `embedps recover` keeps from maps that contradict the newest.
//!
//! A catalog that was rolled back has made two lines of maps, and shards may hold rows for the tables of either. Which of them
//! was dropped on purpose cannot be told, so all are kept: a table too many can be dropped again. If no node has the other
//! map any more, the shards still know its tables.

use std::sync::Arc;

use embedps_protocol::{Address, ClusterMap};
use embedps_table::{Table, TableId};

use crate::Reports;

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

/// What `map` must [keep](embedps_table::TableSet::keep), in this order. Of two tables with one name, the one with more rows has it.
pub(crate) fn tables_to_keep(map: &ClusterMap, others: &[Arc<ClusterMap>], reports: &Reports) -> Vec<Table> {
    let rows = |id: TableId| {
        let counts = reports.values().flat_map(|report| &report.replicas).flat_map(|replica| &replica.rows);
        counts.filter(|(table, _)| *table == id).map(|(_, rows)| rows).sum::<u64>()
    };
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
        if !all.has_in_place(table.id) {
            let gives_way = all.named(&table.name).is_some_and(|other| rows(other.id) >= rows(table.id));
            let table = if gives_way { table.set_aside() } else { table.clone() };
            all.keep(table.clone());
            kept.push(table);
        }
    }
    kept
}
