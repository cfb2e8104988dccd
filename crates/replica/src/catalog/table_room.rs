//! Whether there is room for more tables.
//!
//! A table takes memory in every replica before it has a row, and no shard can turn it down. So the catalog decides, as
//! it applies the entry, and with all earlier ones counted. The verdict depends on the map alone, and a log is replayed
//! by later programs too: these rules can change only with a new kind of entry.
//!
//! The map does not know how many rows there are. So its leader first asks [`NewCounts`] whether counts fit beside them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::{Address, Change, ClusterMap, Decline, NodeState, RestoreStep, Time};
use embedps_table::{Rate, TableSpec};

/// Every map and every copy carries them all.
const MAX_TABLES: usize = 4096;
/// About the most that the process takes for an empty table in a replica, without its counts. A node counts half of it.
const EMPTY_TABLE_BYTES: u64 = 2 << 10;
/// A new table leaves rows this much of their limit, and a restore room to put a second set of counts beside the first.
const LIMIT_BYTES_PER_COUNT_BYTE: u64 = 2;
/// So much fits into the slack of any node, however little its rows may take.
const MIN_ROOM_BYTES: u64 = 1 << 20;

const REMEDY: &str = "use fewer candidates, drop a table, add nodes or raise --memory-limit";

/// Says why the change may not be made, if it adds tables that do not fit.
pub(crate) fn check_room(map: &ClusterMap, change: &Change) -> Result<(), String> {
    match change {
        Change::CreateTable(name, spec) if map.tables.named(name).is_none() => {
            check_creation(map, name, spec).map_err(|why| format!("cannot create table {name:?}: {why}"))
        }
        Change::EditTable { id, version, edit } => map.tables.clone().edit(*id, *version, edit),
        Change::Restore(
            RestoreStep::Begin { tables_version, tables, .. }
            | RestoreStep::BeginAlone { tables_version, tables, .. },
        ) if *tables_version == map.tables.version => check_restore(map, tables),
        _ => Ok(()),
    }
}

fn check_creation(map: &ClusterMap, name: &str, spec: &TableSpec) -> Result<(), String> {
    if let Some(renamed) = map.tables.formerly_named(name) {
        return Err(format!(
            "it was renamed to {:?}; open that, or drop {name:?} to free the name",
            renamed.name
        ));
    }
    let all = &map.tables.tables;
    // A staged table is no second one of its name.
    let others = || all.iter().map(|it| &it.name).filter(|it| *it != name).collect::<BTreeSet<_>>().len();
    if all.len() >= MAX_TABLES && others() >= MAX_TABLES {
        return Err(format!("the cluster already has {MAX_TABLES} tables; drop one first"));
    }
    if spec.admission.is_some() {
        let bytes = map.tables.visible().map(|table| &table.spec).chain([spec]).map(count_bytes).sum();
        check_nodes(map, "the counts of all tables' `candidates`", bytes, LIMIT_BYTES_PER_COUNT_BYTE)?;
    }
    check_empty_tables(map, all.iter().map(|table| &table.spec).chain([spec]))
}

/// A cluster of release 0.2.0 can have too many tables, and its snapshots must not be useless for that.
fn check_restore(map: &ClusterMap, tables: &[(String, TableSpec, Rate)]) -> Result<(), String> {
    let old = || map.tables.visible();
    let names: BTreeSet<_> = old().map(|it| &it.name).chain(tables.iter().map(|(name, ..)| name)).collect();
    if names.len() > MAX_TABLES.max(tables.len()).max(old().count()) {
        return Err(format!("the cluster would have more than {MAX_TABLES} tables; drop some first"));
    }
    check_empty_tables(map, old().map(|table| &table.spec).chain(tables.iter().map(|(_, spec, _)| spec)))
}

fn count_bytes(spec: &TableSpec) -> u64 {
    spec.admission.map_or(0, |rule| 4 * u64::from(rule.candidates))
}

fn check_empty_tables<'a>(
    map: &ClusterMap,
    specs: impl Iterator<Item = &'a TableSpec>,
) -> Result<(), String> {
    let bytes = specs.map(|spec| EMPTY_TABLE_BYTES + count_bytes(spec)).sum();
    check_nodes(map, "the tables, with their `candidates` but without a row,", bytes, 1)
}

/// The nodes that are not dead, each with its limit and its number of replicas, with the moves that are under way.
fn nodes(map: &ClusterMap) -> impl Iterator<Item = (&Address, u64, u64)> {
    let mut replicas = BTreeMap::<&Address, u64>::new();
    for placement in &map.shards {
        let members = placement.members.members().map(|member| &member.node);
        for node in members.filter(|node| !placement.target.contains(node)).chain(&placement.target) {
            *replicas.entry(node).or_default() += 1;
        }
    }
    let living = map.nodes.iter().filter(|(_, info)| info.state != NodeState::Dead);
    living.map(move |(node, info)| (node, info.limit_bytes, replicas.get(node).copied().unwrap_or(0)))
}

/// Whether `bytes` in each replica stay within that part of every node's limit.
fn check_nodes(map: &ClusterMap, what: &str, bytes: u64, divisor: u64) -> Result<(), String> {
    for (node, limit_bytes, count) in nodes(map) {
        let (needed_bytes, allowed_bytes) =
            (bytes.saturating_mul(count), (limit_bytes / divisor).max(MIN_ROOM_BYTES));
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

/// The counts that the catalog's leader has let in, and that the nodes' announcements may not show yet.
#[derive(Default)]
pub(crate) struct NewCounts {
    /// In each replica.
    bytes: u64,
    /// From then on the announcements show all that has been created and dropped.
    shown_at: Time,
}

impl NewCounts {
    /// A table is dropped, which the announcements show within `lag`.
    pub(crate) fn note_drop(&mut self, now: Time, lag: Duration) {
        if now >= self.shown_at {
            self.bytes = 0;
        }
        self.shown_at = now + lag;
    }

    /// Lets a table's counts in, or says why they do not fit beside what the nodes use. Declines until it can tell.
    pub(crate) fn admit(
        &mut self,
        (now, lag): (Time, Duration),
        map: &ClusterMap,
        spec: &TableSpec,
        used_bytes: impl Fn(&Address) -> Option<u64>,
    ) -> Result<Result<(), String>, Decline> {
        let (own_bytes, is_shown) = (count_bytes(spec), now >= self.shown_at);
        if own_bytes == 0 {
            return Ok(Ok(()));
        }
        let bytes = own_bytes.saturating_add(if is_shown { 0 } else { self.bytes });
        for (node, limit_bytes, count) in nodes(map) {
            // Any more are refused as they are applied.
            let needed_bytes = bytes.saturating_mul(count).min(limit_bytes / LIMIT_BYTES_PER_COUNT_BYTE);
            let free_bytes = limit_bytes.saturating_sub(used_bytes(node).unwrap_or(0));
            if needed_bytes > free_bytes.max(MIN_ROOM_BYTES) {
                if !is_shown {
                    return Err(Decline::Busy);
                }
                return Ok(Err(format!(
                    "its `candidates` would take {} MiB in the {count} replicas of {node}, which has {} MiB free; {REMEDY}",
                    (own_bytes * count).div_ceil(1 << 20),
                    free_bytes >> 20
                )));
            }
        }
        (self.bytes, self.shown_at) = (bytes, now + lag);
        Ok(Ok(()))
    }
}
