//! The tables for which the shard's own log proves that it has the rows of their restore or clone.
//!
//! A shard reaches any version of the tables merely by reading the map, so a version proves nothing. A restore or a clone
//! therefore logs a mark in every shard, behind its rows, before the catalog puts its tables in place. A shard that is given
//! such a table without its mark has lost those rows. It refuses that table, where it would otherwise serve initial values, and
//! [parks](embedps_table::Doubt::Parked) the one that it replaced.
//!
//! It also refuses a table that it has dropped, and that `embedps recover` has brought back with another line of maps. Only the
//! operator's [consent](embedps_protocol::Ruling::AcceptGaps) ends either refusal.

use std::collections::{BTreeSet, VecDeque};

use embedps_protocol::{ClusterMap, Level, MAX_TABLES, ShardId};
use embedps_table::{Table, TableId, TableSet};
use serde::{Deserialize, Serialize};

use super::{Machine, State};
use crate::context::Env;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoadMarks {
    pub(crate) loaded: BTreeSet<TableId>,
    /// The tables that were put in place without a mark, or after their drop.
    missing: BTreeSet<TableId>,
    /// The last tables that the shard has dropped, oldest first.
    dropped: VecDeque<TableId>,
    /// It may also have dropped any table with an ID up to this.
    unlisted_through: u64,
}

impl LoadMarks {
    /// Earlier levels logged no marks, so the tables that a shard has as it reaches level 3 are taken on trust.
    pub(super) fn of_present(tables: &TableSet) -> Self {
        let loaded = tables.tables.iter().map(|table| table.id).collect();
        Self { loaded, unlisted_through: tables.version, ..Self::default() }
    }

    pub(super) fn note_missing(&mut self, tables: &[TableId]) {
        self.missing.extend(tables.iter().filter(|id| !self.loaded.contains(id)));
    }

    pub(super) fn accept_gaps(&mut self, tables: &[TableId]) {
        self.loaded.extend(tables);
        self.missing.retain(|id| !tables.contains(id));
    }

    pub(super) fn forget(&mut self, dropped: &[TableId]) {
        for id in dropped {
            self.loaded.remove(id);
            self.missing.remove(id);
        }
        self.dropped.extend(dropped);
        let unlisted = self.dropped.drain(..self.dropped.len().saturating_sub(MAX_TABLES));
        self.unlisted_through = unlisted.map(|id| id.0).fold(self.unlisted_through, u64::max);
    }
}

impl State {
    /// The tables that the shard refuses, if there are any.
    pub(crate) fn missing_loads(&self) -> Option<&BTreeSet<TableId>> {
        self.load_marks.as_ref().map(|marks| &marks.missing).filter(|missing| !missing.is_empty())
    }

    /// The map's loaded tables that have no mark here. `logged` has the tables at the end of the log.
    pub(crate) fn unmarked_loads(&self, map: &ClusterMap, logged: &TableSet) -> Vec<TableId> {
        // The entry that raises the level may have yet to be applied.
        let is_marked =
            |id| self.load_marks.as_ref().map_or(logged.get(id).is_some(), |it| it.loaded.contains(&id));
        let loaded = map.loaded_tables().filter(|_| map.level >= Level::THIRD);
        loaded.map(|table| table.id).filter(|id| !is_marked(*id)).collect()
    }

    /// The map's tables that the shard has dropped, or may have. Any other that it lacks has never had a row here.
    pub(crate) fn revived_tables(&self, map: &ClusterMap, logged: &TableSet) -> Vec<TableId> {
        let was_here = |id: &TableId| {
            let is_noted = |it: &LoadMarks| id.0 <= it.unlisted_through || it.dropped.contains(id);
            self.tables.get(*id).is_some() || self.load_marks.as_ref().is_none_or(is_noted)
        };
        let ids = map.tables.tables.iter().map(|table| table.id).filter(|_| map.level >= Level::THIRD);
        ids.filter(|id| logged.has_dropped(*id) && was_here(id)).collect()
    }

    /// The tables that unmarked loads have replaced in the map. Their rows are all that the shard has of them, so it parks them.
    ///
    /// A team can leave marks out on purpose. Its quota bounds the rows that it parks so, and the leader bounds the empty tables.
    pub(crate) fn unreplaced_tables<'a>(&self, map: &ClusterMap, logged: &'a TableSet) -> Vec<&'a Table> {
        let unmarked = self.unmarked_loads(map, logged);
        if unmarked.is_empty() {
            return Vec::new();
        }
        let is_new = |it: &&Table| logged.in_place(it.id).is_none();
        let heirs = Vec::from_iter(unmarked.iter().filter_map(|id| map.tables.get(*id)).filter(is_new));
        let has_heir = |old: &Table| heirs.iter().any(|new| new.origin == old.origin || new.name == old.name);
        logged.visible().filter(|old| map.tables.get(old.id).is_none() && has_heir(old)).collect()
    }
}

impl Machine {
    /// For `embedps recover`, whose plan has compared the marks with this map. The operator has accepted what is lacking.
    pub(crate) fn accept_loads(&mut self, env: &Env, map: &ClusterMap) {
        if self.shard != ShardId::CATALOG && map.level.min(env.levels.active) >= Level::THIRD {
            let LoadMarks { loaded, missing, .. } = self.state.load_marks.get_or_insert_default();
            loaded.extend(map.loaded_tables().map(|table| table.id));
            missing.retain(|id| !loaded.contains(id));
            self.state.raise_level(Level::THIRD);
        }
    }
}
