//! Bounds on the memory of the tables under a prefix, and on the number of tables.
//!
//! No shard knows what the others hold, so rows are not counted as they come. Instead each such table must have a capacity,
//! which its shards keep by evicting, and the catalog bounds what the shards reserve for them. The verdict depends on the map alone.

use std::collections::{BTreeMap, BTreeSet};

use embedps_table::{Portion, Table, TableSet, TableSpec};

use crate::snapshot::restores_crossed_by_renames;
use crate::{Change, ClusterMap, LEDGER_INFIX, LEDGER_SPEC, Level, Prefix, RestoreStep, Team};

/// Every map and every copy carries them all.
pub const MAX_TABLES: usize = 4096;
/// What a node counts for a table in one replica, before it has a row or a count.
const EMPTY_TABLE_BYTES: u64 = 1 << 10;
/// What a team's former names may take in every replica: enough for one table to have all that it may, and some for each other.
const FORMER_NAME_BYTES: usize = 32 << 10;
const FORMER_NAME_BYTES_PER_TABLE: usize = 320;
/// The rows in each shard that the table in which a restore's parts meet may have beyond a quota. That is enough for 2,000 parts.
const LEDGER_ROWS_PER_SHARD: u64 = 4096;

/// What some tables may take. The order is that of the fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reserved {
    /// How many of them have no capacity.
    pub unbounded_tables: usize,
    /// For one copy of the others, when they are full.
    pub bytes: u64,
}

impl Prefix {
    /// A table that a restore is loading counts in place of its namesake, if it is larger. Otherwise a team that uses its
    /// quota could not load its own checkpoint.
    pub fn reserved(&self, tables: &TableSet, price: &impl Fn(&TableSpec) -> u64) -> Reserved {
        let mut by_name = BTreeMap::<_, Reserved>::new();
        for table in tables.tables.iter().filter(|table| self.covers(&table.name)) {
            let own = Reserved {
                unbounded_tables: table.spec.applied_capacity().is_none().into(),
                bytes: price(&table.spec),
            };
            let most = by_name.entry(&table.name).or_default();
            *most = own.max(*most);
        }
        by_name.into_values().fold(Reserved::default(), |sum, it| Reserved {
            unbounded_tables: sum.unbounded_tables + it.unbounded_tables,
            bytes: sum.bytes.saturating_add(it.bytes),
        })
    }
}

impl ClusterMap {
    /// Tells what one replica of each shard reserves for a table, once there are at least so many shards.
    pub fn table_price(&self, shards: u32) -> impl Fn(&TableSpec) -> u64 + use<> {
        // Ranges of one width reserve alike, and the last of them gets the odd row.
        let mut by_width = BTreeMap::<u64, u64>::new();
        for range in self.shard_ids().filter_map(|shard| self.ranges.of(shard)) {
            *by_width.entry(range.last.saturating_sub(range.first)).or_default() += 1;
        }
        if u64::from(shards) > by_width.values().sum() {
            by_width = [(u64::MAX / u64::from(shards), shards.into())].into();
        }
        move |spec| {
            let each_bytes = |width: u64| {
                let portion = Portion { first: u64::MAX - width, last: u64::MAX };
                EMPTY_TABLE_BYTES + spec.count_bytes() + spec.reserved_bytes(portion)
            };
            by_width.iter().map(|(width, count)| each_bytes(*width) * count).sum()
        }
    }

    /// Says why the team may not make the change, if that would exceed a quota or the room for tables, or exceed it further.
    pub fn check_bounds(&self, change: &Change, team: Team) -> Result<(), String> {
        let changed = self.after(change);
        let price = self.table_price(self.splitting.wanted_shards);
        self.check_quotas(&changed, &price, self.ledger_in(change).map_or(0, &price))?;
        check_renames(&self.tables, &changed.tables, team)?;
        // The logs of levels 2 and 3 let such a rename pass, so there only the leader refuses it.
        if self.level == Level::FIRST || self.level >= Level::FOURTH {
            self.check_crossing(change, team)?;
        }
        let [before, after] = [self, &changed].map(Self::tables_and_vacated);
        check_former_names(&before, &after, change, team)?;
        check_count(&before, &after, change, team)
    }

    /// A rename to the name of a staged table ends its restore. A team must not end one, since it may load others' tables too.
    pub fn check_crossing(&self, change: &Change, team: Team) -> Result<(), String> {
        let Change::EditTable { id, version, edit } = change else { return Ok(()) };
        if self.level > Level::FIRST && team == Team::UNCONFINED {
            return Ok(());
        }
        // From level 2 on, the map after the change no longer has the staged tables.
        let mut renamed = self.tables.clone();
        drop(match self.level {
            Level::FIRST => renamed.edit_at_first_level(*id, *version, edit).map(drop),
            _ => renamed.edit(*id, *version, edit).map(drop),
        });
        if restores_crossed_by_renames(&self.tables, &renamed).is_empty() {
            return Ok(());
        }
        Err("a restore or a clone is loading a table of that name; rename it once that has ended".into())
    }

    /// The verdict on an entry of level 1, which counts `max_rows` and `candidates` alone.
    pub fn check_bounds_at_first_level(&self, change: &Change) -> Result<(), String> {
        let shards = self.shard_ids().count() as u64;
        let price = |spec: &TableSpec| {
            let row_bytes = spec.capacity.map_or(0, |it| it.max_rows.saturating_mul(spec.row_memory_bytes()));
            row_bytes.saturating_add(spec.count_bytes() * shards)
        };
        self.check_quotas(&self.after(change), &price, 0)
    }

    fn after(&self, change: &Change) -> Self {
        let mut changed = self.clone();
        changed.edit(change);
        changed
    }

    /// The table that a restore in parts stages besides the snapshot's. A team at its quota must be able to restore its tables.
    fn ledger_in<'a>(&self, change: &'a Change) -> Option<&'a TableSpec> {
        let Change::Restore(RestoreStep::Begin { tables, .. }) = change else { return None };
        let (name, spec, _) = tables.last().filter(|_| self.level >= Level::FOURTH)?;
        let is_small = spec.max_rows() <= LEDGER_ROWS_PER_SHARD * self.shards.len() as u64;
        (name.contains(LEDGER_INFIX) && is_small && TableSpec { capacity: None, ..*spec } == LEDGER_SPEC)
            .then_some(spec)
    }

    /// `spare_bytes` may lie beyond a quota.
    fn check_quotas(
        &self,
        changed: &Self,
        price: &impl Fn(&TableSpec) -> u64,
        spare_bytes: u64,
    ) -> Result<(), String> {
        for (prefix, max_bytes) in &changed.quotas {
            let [before, after] = [self, changed].map(|map| prefix.reserved(&map.tables, price));
            // Only `recover`, a split or an upgrade can have left it over, and the team must then be able to shrink its tables.
            let allowed =
                if self.quotas.get(prefix) == Some(max_bytes) { before } else { Reserved::default() };
            if after.unbounded_tables > allowed.unbounded_tables {
                let is_open = |it: &Table| prefix.covers(&it.name) && it.spec.suspended.capacity;
                let remark = if changed.tables.tables.iter().any(is_open) {
                    ", and one that `recover` has left unconfirmed does not count until an `alter` names it"
                } else {
                    ""
                };
                return Err(format!(
                    "under a quota, each table whose name begins with \"{prefix}\" needs a Lifetime with max_rows{remark}"
                ));
            } else if after > allowed && after.bytes > max_bytes.saturating_add(spare_bytes) {
                return Err(format!(
                    "the tables whose names begin with \"{prefix}\" could take {} MiB, and their quota is {} MiB; lower a \
                     max_rows, drop a table, or raise it with `embedps quota`",
                    after.bytes.div_ceil(1 << 20),
                    max_bytes >> 20
                ));
            }
        }
        Ok(())
    }
}

/// A staged table, and its writers, were let in because its namesake was to make room for them.
fn check_renames(before: &TableSet, after: &TableSet, team: Team) -> Result<(), String> {
    let mut renamed =
        before.visible().filter(|old| after.get(old.id).is_some_and(|new| new.name != old.name));
    match renamed.find(|old| after.tables.iter().any(|it| it.staged.is_some() && it.name == old.name)) {
        Some(old) if team != Team::UNCONFINED => {
            Err(format!("a restore is about to replace table {:?}; rename it once that has ended", old.name))
        }
        _ => Ok(()),
    }
}

fn check_former_names(
    before: &TableSet,
    after: &TableSet,
    change: &Change,
    team: Team,
) -> Result<(), String> {
    let Change::EditTable { id, .. } = change else { return Ok(()) };
    let Some(prefix) = before.get(*id).and_then(|table| team.prefix_in(&table.name)) else { return Ok(()) };
    let excess_bytes = |set: &TableSet| {
        let own = set.tables.iter().filter(|table| table.name.starts_with(prefix));
        let bytes: usize =
            own.clone().flat_map(|it| &it.former_names).map(|it| size_of_val(it) + it.len()).sum();
        bytes.saturating_sub(FORMER_NAME_BYTES + own.count() * FORMER_NAME_BYTES_PER_TABLE)
    };
    if excess_bytes(after) > excess_bytes(before) {
        return Err(format!(
            "too many former names that begin with {prefix:?} are reserved; free some with drop_table()"
        ));
    }
    Ok(())
}

/// Every restore may be finished, so the names of staged tables count too.
fn check_count(before: &TableSet, after: &TableSet, change: &Change, team: Team) -> Result<(), String> {
    if after.tables.len() <= Team::share(MAX_TABLES, 0) {
        return Ok(());
    }
    let [old, new] = [before, after].map(|set| BTreeSet::from_iter(set.tables.iter().map(|it| &*it.name)));
    if new.len() <= old.len() {
        return Ok(());
    }
    if let Some(prefix) = new.difference(&old).find_map(|name| team.prefix_in(name)) {
        let own = new.iter().filter(|name| name.starts_with(prefix)).count();
        let share = Team::share(MAX_TABLES, new.len() - own);
        if own > share {
            return Err(format!(
                "there is room for {share} tables whose names begin with {prefix:?}, since a cluster has at most \
                 {MAX_TABLES} tables and some are kept for other teams; drop some first"
            ));
        }
    }
    // A cluster of release 0.2.0 can have too many tables, and its snapshots must not be useless for that.
    let restored =
        if let Change::Restore(RestoreStep::Begin { tables, .. }) = change { tables.len() } else { 0 };
    if new.len() > MAX_TABLES.max(restored) {
        return Err(format!("the cluster would have more than {MAX_TABLES} tables; drop some first"));
    }
    Ok(())
}
