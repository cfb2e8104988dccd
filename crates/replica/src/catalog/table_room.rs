//! Whether there is room for more tables.
//!
//! A table takes memory in every replica before it has a row, and no shard can turn it down. So the catalog decides, as
//! it applies the entry, and with all earlier ones counted. The verdict depends on the map alone, and a log is replayed
//! by later programs too: these rules can change only with a new kind of entry.
//!
//! The map does not know how many rows there are. So its leader first asks its [reservations](super::reservations) whether a table fits beside them.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::Announcement;
use embedps_protocol::{Address, Change, ClusterMap, RestoreStep, ShardId};
use embedps_table::{Portion, Rate, Table, TableSpec};

use super::split_ranges::narrowest_width;

/// Every map and every copy carries them all.
const MAX_TABLES: usize = 4096;
/// About the most that the process takes for an empty table in a replica, without its counts. A node counts half of it.
const EMPTY_TABLE_BYTES: u64 = 2 << 10;
/// A new table leaves rows this much of their limit, and a restore room to put a second set of counts beside the first.
const LIMIT_BYTES_PER_COUNT_BYTE: u64 = 2;
/// So much fits into the slack of any node, however little its rows may take.
pub(super) const MIN_ROOM_BYTES: u64 = 1 << 20;

pub(super) const REMEDY: &str =
    "use fewer candidates or a lower max_rows, drop a table, add nodes or raise --memory-limit";

/// Says why the change may not be made, if it adds tables that do not fit.
pub(crate) fn check_room(map: &ClusterMap, change: &Change) -> Result<(), String> {
    match change {
        Change::CreateTable(name, spec) if map.tables.named(name).is_none() => {
            check_creation(map, name, spec).map_err(|why| format!("cannot create table {name:?}: {why}"))
        }
        Change::EditTable { id, version, edit } => {
            let mut edited = map.tables.clone();
            edited.edit(*id, *version, edit)?;
            let Some((old, new)) = map.tables.get(*id).zip(edited.get(*id)) else { return Ok(()) };
            check_alteration(map, old, &new.spec)
                .map_err(|why| format!("cannot alter table {:?}: {why}", old.name))
        }
        Change::Rule { tables_version, ruling: embedps_protocol::Ruling::Adopt(table) }
            if *tables_version == map.tables.version =>
        {
            check_adoption(map, table)
                .map_err(|why| format!("cannot adopt a table as {:?}: {why}", table.name))
        }
        Change::Restore(
            RestoreStep::Begin { tables_version, tables, .. }
            | RestoreStep::BeginAlone { tables_version, tables, .. },
        ) if *tables_version == map.tables.version => check_restore(map, tables),
        _ => Ok(()),
    }
}

/// Says why a restore may not stage these tables beside those of all other restores. The log does not count those.
pub(super) fn check_staging(map: &ClusterMap, tables: &[(String, TableSpec, Rate)]) -> Result<(), String> {
    let (all, names) = (&map.tables.tables, BTreeSet::from_iter(tables.iter().map(|(name, ..)| name)));
    let ended =
        BTreeSet::from_iter(all.iter().filter(|it| names.contains(&it.name)).filter_map(|it| it.staged));
    let kept = all.iter().filter(|table| table.staged.is_none_or(|key| !ended.contains(&key)));
    check_empty_tables(map, kept.map(|table| &table.spec).chain(tables.iter().map(|(_, spec, _)| spec)))
}

fn check_adoption(map: &ClusterMap, Table { id, name, spec, .. }: &Table) -> Result<(), String> {
    if map.tables.tables.iter().any(|table| table.name == *name) {
        return Err("there is a table of that name; give another, or drop or rename that one".into());
    } else if map.tables.get(*id).is_some() {
        return Err("the map has a table with its ID, which a restore or a clone may still be loading".into());
    } else if id.0 >= u64::MAX / 2 {
        return Err("no catalog gives out such an ID".into());
    }
    check_definition(map, name, spec)
}

fn check_creation(map: &ClusterMap, name: &str, spec: &TableSpec) -> Result<(), String> {
    if map.tables.formerly_named(name).is_some() {
        // The new name may be outside the prefix of the caller's token.
        return Err(format!("it was renamed; open it by its new name, or drop {name:?} to free the old one"));
    }
    if map.vacancy(name).is_some_and(Table::is_parked) {
        return Err(format!(
            "`embedps recover` has parked a table of that name; run `embedps tables adopt`, or drop {name:?} to start with \
             an empty table beside it"
        ));
    } else if map.vacancy(name).is_some() {
        return Err(format!(
            "a restore has dropped it to make room, and has yet to put it back; run the restore again if it has \
             failed, or drop {name:?} to start with an empty table"
        ));
    }
    let all = &map.tables.tables;
    // A staged table is no second one of its name.
    let others = || all.iter().map(|it| &it.name).filter(|it| *it != name).collect::<BTreeSet<_>>().len();
    if all.len() >= MAX_TABLES && others() >= MAX_TABLES {
        return Err(format!("the cluster already has {MAX_TABLES} tables; drop one first"));
    }
    check_definition(map, name, spec)
}

/// A cluster that has set too much aside, as after the loss of nodes, must be able to set aside less.
fn check_alteration(map: &ClusterMap, old: &Table, spec: &TableSpec) -> Result<(), String> {
    let sizes = |it: &TableSpec| (it.capacity.map(|it| it.max_rows), it.admission.map(|it| it.candidates));
    let ((rows, counts), (old_rows, old_counts)) = (sizes(spec), sizes(&old.spec));
    if rows > old_rows || counts > old_counts {
        check_definition(map, &old.name, spec)
    } else {
        check_shares(map, spec)
    }
}

fn check_shares(map: &ClusterMap, spec: &TableSpec) -> Result<(), String> {
    if spec.capacity.is_some_and(|it| map.shard_ids().any(|shard| map.portion(shard).of(it.max_rows) == 0)) {
        return Err(format!("max_rows must allow each of the {} shards a row", map.shard_ids().count()));
    }
    check_shares_of(map, spec, map.splitting.wanted_shards)
}

/// The same for the ranges after a split into so many shards, unless that is 0.
pub(super) fn check_shares_of(map: &ClusterMap, spec: &TableSpec, shards: u32) -> Result<(), String> {
    let lacks_rows = |max_rows| narrowest_width(&map.ranges, shards) * u128::from(max_rows) < 1 << u64::BITS;
    if shards > 0 && spec.capacity.is_some_and(|it| lacks_rows(it.max_rows)) {
        return Err(format!("max_rows must allow each of {shards} shards a row"));
    }
    Ok(())
}

/// Says why the table of this name, new or not, may not have this definition.
pub(super) fn check_definition(map: &ClusterMap, name: &str, spec: &TableSpec) -> Result<(), String> {
    let others = map.tables.tables.iter().filter(|table| table.staged.is_some() || table.name != name);
    let visible =
        others.clone().filter(|table| table.staged.is_none()).map(|table| &table.spec).chain([spec]);
    if spec.admission.is_some() {
        check_counts(map, visible.clone().map(judged_count_bytes).sum())?;
    }
    if spec.capacity.is_some() {
        check_shares(map, spec)?;
        check_capacities(map, visible)?;
    }
    check_empty_tables(map, others.map(|table| &table.spec).chain([spec]))
}

/// A cluster of release 0.2.0 can have too many tables, and its snapshots must not be useless for that.
fn check_restore(map: &ClusterMap, tables: &[(String, TableSpec, Rate)]) -> Result<(), String> {
    let old = || map.tables.visible();
    let names: BTreeSet<_> = old().map(|it| &it.name).chain(tables.iter().map(|(name, ..)| name)).collect();
    if names.len() > MAX_TABLES.max(tables.len()).max(old().count()) {
        return Err(format!("the cluster would have more than {MAX_TABLES} tables; drop some first"));
    }
    let new = tables.iter().map(|(_, spec, _)| spec);
    if new.clone().any(|spec| spec.capacity.is_some()) {
        let kept = Vec::from_iter(old().filter(|old| tables.iter().all(|(name, ..)| *name != old.name)));
        check_capacities(map, kept.iter().map(|table| &table.spec).chain(new.clone()))?;
    }
    check_empty_tables(map, old().map(|table| &table.spec).chain(new))
}

/// What counts took when these verdicts were first logged. The leader goes by what they take now.
fn judged_count_bytes(spec: &TableSpec) -> u64 {
    spec.admission.map_or(0, |rule| 4 * u64::from(rule.candidates))
}

pub(super) fn check_counts(map: &ClusterMap, bytes: u64) -> Result<(), String> {
    check_nodes(map, "the counts of all tables' `candidates`", |_| bytes, LIMIT_BYTES_PER_COUNT_BYTE)
}

/// What a table counts for in a replica before it has a row.
pub(super) fn set_aside_bytes(spec: &TableSpec, portion: Portion) -> u64 {
    spec.count_bytes() + spec.reserved_bytes(portion)
}

pub(super) fn check_capacities<'a>(
    map: &ClusterMap,
    specs: impl Iterator<Item = &'a TableSpec>,
) -> Result<(), String> {
    let specs = Vec::from_iter(specs.filter(|spec| set_aside_bytes(spec, Portion::ALL) > 0));
    let bytes = |portion| specs.iter().map(|spec| set_aside_bytes(spec, portion)).sum();
    check_nodes(map, "all tables' `max_rows` and `candidates`", bytes, 1)
}

fn check_empty_tables<'a>(
    map: &ClusterMap,
    specs: impl Iterator<Item = &'a TableSpec>,
) -> Result<(), String> {
    let bytes = specs.map(|spec| EMPTY_TABLE_BYTES + judged_count_bytes(spec)).sum();
    check_nodes(map, "the tables, with their `candidates` but without a row,", |_| bytes, 1)
}

/// The nodes that have a replica of the shard, or are to get one.
pub(super) fn homes(map: &ClusterMap, shard: ShardId) -> impl Iterator<Item = &Address> {
    let placement = &map.shards[shard.0 as usize];
    let members = placement.members.members().map(|it| &it.node);
    members.filter(|node| !placement.target.contains(node)).chain(&placement.target)
}

/// The nodes that are not dead, each with its limit, its number of replicas, and the sum of `bytes` over those.
/// That is with the moves that are under way.
pub(super) fn nodes(
    map: &ClusterMap,
    bytes: impl Fn(Portion) -> u64,
) -> impl Iterator<Item = (&Address, u64, (u64, u64))> {
    let mut sums = BTreeMap::<&Address, (u64, u64)>::new();
    for shard in map.shard_ids() {
        let bytes = bytes(map.portion(shard));
        for node in homes(map, shard) {
            let (count, sum) = sums.entry(node).or_default();
            (*count, *sum) = (*count + 1, sum.saturating_add(bytes));
        }
    }
    let living = map.nodes.iter().filter(|(_, info)| !info.is_given_up());
    living.map(move |(node, info)| (node, info.limit_bytes, sums.get(node).copied().unwrap_or_default()))
}

/// Whether `bytes` in each replica stay within that part of every node's limit.
fn check_nodes(
    map: &ClusterMap,
    what: &str,
    bytes: impl Fn(Portion) -> u64,
    divisor: u64,
) -> Result<(), String> {
    for (node, limit_bytes, (count, needed_bytes)) in nodes(map, bytes) {
        let allowed_bytes = (limit_bytes / divisor).max(MIN_ROOM_BYTES);
        if needed_bytes > allowed_bytes {
            return Err(format!(
                "{what} would take {} MiB in the {count} replicas of {node}, and its memory limit allows them {} MiB; {REMEDY}",
                needed_bytes.div_ceil(1 << 20),
                allowed_bytes >> 20
            ));
        }
    }
    Ok(())
}

/// No push is refused for a capacity or for counts, so they must fit the disks whole. As with pushes, a minority's disks refuse nothing.
pub(super) fn check_disks<'a>(
    map: &ClusterMap,
    what: &str,
    bytes: impl Fn(Portion) -> u64,
    said: impl Fn(&Address) -> Option<&'a Announcement>,
) -> Result<(), String> {
    let short = BTreeMap::from_iter(nodes(map, bytes).filter_map(|(node, _, (_, needed_bytes))| {
        let free_bytes = said(node)?.disk_free_bytes.filter(|it| *it < needed_bytes)?;
        Some((node, (needed_bytes.div_ceil(1 << 20), free_bytes >> 20)))
    }));
    for placement in &map.shards {
        let mut own = placement.target.iter().filter_map(|node| short.get_key_value(node));
        if let Some((node, (needed_mib, free_mib))) = own.nth(placement.target.len() / 2) {
            return Err(format!(
                "its `{what}` would take {needed_mib} MiB on {node}, whose disk has room for {free_mib} MiB of rows; \
                use a lower {what}, free some space or add nodes"
            ));
        }
    }
    Ok(())
}
