//! The tables that `embedps recover` keeps from maps that contradict the newest.
//!
//! A catalog that was rolled back has made two lines of maps, and shards may hold rows for the tables of either. Which of them
//! was dropped on purpose cannot be told, so all are kept: a table too many can be dropped again. If no node has the other
//! map any more, the shards still know its tables. A table that is in both lines is [merged](Table::merged_with_rival).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::{Address, Claim, ClusterMap, Prefix, ReplicaReport, ShardId, Source};
use embedps_table::{Table, TableId};

use crate::group::{Group, groups};
use crate::remains::remains;
use crate::{NameDispute, Reports};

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

/// The last map of each line that does not lead to `map`.
fn rivals<'a>(map: &ClusterMap, others: &'a [Arc<ClusterMap>]) -> Vec<&'a ClusterMap> {
    let is_rival = |it: &&Arc<ClusterMap>| {
        let is_later = |other: &ClusterMap| other.version > it.version && other.comes_from(&it.claim());
        !map.comes_from(&it.claim()) && !others.iter().any(|other| is_later(other))
    };
    others.iter().filter(is_rival).map(Arc::as_ref).collect()
}

/// The shards' tables that may be of another line than `map`.
///
/// A claim that the map has forgotten may as well be of its own line, and from a replica that has missed the table's drop.
/// So that counts only if no other replica of the shard has got further, and the map has no tombstone for the table.
fn strays<'a>(map: &ClusterMap, reports: &'a Reports) -> Vec<(Claim, &'a Table)> {
    let mut replicas = BTreeMap::<_, Vec<_>>::new();
    for group in groups(map, reports).values().filter(|it| it.id != ShardId::CATALOG) {
        let best = best_replica(group);
        for (node, replica) in &group.replicas {
            let is_outdated = best.is_some_and(|best| best.applied > replica.applied);
            replicas.entry(*node).or_default().extend((!is_outdated).then_some(*replica));
        }
    }
    let mut strays = Vec::new();
    for (node, report) in reports {
        let current = replicas.remove(node).unwrap_or_default();
        let is_current = |table: &Table| {
            let lists = |replica: &ReplicaReport| replica.tables.iter().any(|(id, _)| *id == table.id);
            // A report does not say which replica has an empty table.
            let is_held = current.iter().any(|it| lists(it) || !report.replicas.iter().any(lists));
            is_held
                && !map.tombstones.has_table(table.id)
                && !map.tables.visible().any(|heir| heir.origin == table.id && heir.id != table.id)
        };
        let open = report.stray_tables.iter().filter(|(claim, _)| !map.succeeds(claim));
        let open = open.filter(|(claim, table)| !map.comes_from(claim) || is_current(table));
        strays.extend(open.map(|(claim, table)| (*claim, table)));
    }
    strays
}

/// For each table, the definitions that no other is known to follow. The first prevails unless the operator chooses.
pub(crate) fn definitions(
    map: &ClusterMap,
    others: &[Arc<ClusterMap>],
    reports: &Reports,
) -> Vec<Vec<Table>> {
    let mut known =
        BTreeMap::from_iter(map.tables.visible().map(|it| (it.id, vec![(map.claim(), it.clone())])));
    // If all logs are lost, the newest map is that of the catalog's checkpoint, and the shards' may be later.
    for table in later_tables(map, reports) {
        let merged = map.tables.in_place(table.id).map_or_else(|| table.clone(), |it| table.merged_with(it));
        known.insert(table.id, vec![(map.claim(), merged)]);
    }
    let rivals = rivals(map, others);
    let mapped = rivals.iter().flat_map(|rival| rival.tables.visible().map(|it| (rival.claim(), it)));
    for (claim, table) in mapped.chain(strays(map, reports)) {
        let (all, entry) = (known.entry(table.id).or_default(), (claim, table.clone()));
        all.extend((!all.contains(&entry)).then_some(entry));
    }
    let latest = |all: Vec<(Claim, Table)>| {
        let is_outdated = |claim: &Claim| {
            rivals.iter().chain([&map]).any(|map| map.claim() != *claim && map.succeeds(claim))
                || all.iter().any(|(other, _)| other != claim && other.covers(claim))
        };
        let age = |(claim, _): &(Claim, Table)| is_outdated(claim);
        let least = all.iter().map(age).min();
        let mut latest =
            Vec::from_iter(all.iter().filter(|it| Some(age(it)) == least).map(|it| it.1.clone()));
        latest.sort_by_key(|table| Reverse(table.version));
        latest
    };
    known.into_values().map(latest).collect()
}

fn later_tables<'a>(map: &ClusterMap, reports: &'a Reports) -> impl Iterator<Item = &'a Table> + use<'a> {
    let later = reports.values().flat_map(|report| &report.later_tables).max_by_key(|it| it.version);
    later.filter(|it| it.version > map.tables.version).into_iter().flat_map(|it| it.visible())
}

/// What `map` must [keep](embedps_table::TableSet::keep), in this order, to have all the `merged` tables.
pub(crate) fn tables_to_keep(
    map: &ClusterMap,
    mut merged: Vec<Table>,
    names: &[NameDispute],
    reports: &Reports,
) -> Vec<Table> {
    let shards: Vec<_> = groups(map, reports).values().filter_map(best_replica).collect();
    let later = Vec::from_iter(later_tables(map, reports).map(|table| table.id));
    let is_chosen = |table: &Table| names.iter().any(|it| it.table == table.id && it.chosen.is_some());
    let keeps_name = |holder: &Table, new: &Table| {
        if is_chosen(holder) || is_chosen(new) {
            return is_chosen(holder);
        }
        let is_replaced = later.contains(&new.id) && !later.contains(&holder.id);
        !is_replaced && claim_to_name(holder.id, new.id, &shards) >= claim_to_name(new.id, holder.id, &shards)
    };
    merged.retain(|table| map.tables.get(table.id) != Some(table));
    let mut all = map.tables.clone();
    // Their old names are free, which a swap needs.
    all.tables.retain(|old| merged.iter().all(|new| new.id != old.id));
    merged.sort_by_key(|new| map.tables.named(&new.name).is_none_or(|old| old.id != new.id));
    for table in &mut merged {
        if all.named(&table.name).is_some_and(|holder| keeps_name(holder, table)) {
            *table = table.set_aside();
        }
        all.keep(table.clone());
    }
    merged
}

/// The rivals whose losses no earlier `recover` has accepted.
pub(crate) fn open_rivals<'a>(
    map: &ClusterMap,
    others: &'a [Arc<ClusterMap>],
) -> impl Iterator<Item = &'a ClusterMap> {
    rivals(map, others).into_iter().filter(|it| !map.succeeds(&it.claim()))
}

/// The lowest quota of each prefix, where `map` lacks that. One that is too low deletes nothing, and can be raised.
pub(crate) fn quotas_to_keep(map: &ClusterMap, others: &[Arc<ClusterMap>]) -> BTreeMap<Prefix, u64> {
    let mut kept = BTreeMap::new();
    for (prefix, bytes) in open_rivals(map, others).flat_map(|it| &it.quotas) {
        if kept.get(prefix).or(map.quotas.get(prefix)).is_none_or(|known| bytes < known) {
            kept.insert(prefix.clone(), *bytes);
        }
    }
    kept
}
