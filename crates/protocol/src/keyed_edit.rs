//! One change of a table, as a record that can be sent any number of times.
//!
//! It names the tables that it expects by ID and version. Versions only grow, and each change gives a new one. So the catalog applies
//! it at most once, never to a table that has got one of the names since, and never after it has once found it outdated.
//! The catalog remembers the key, and so can tell a repeat whether an earlier copy was applied.

use embedps_table::{Table, TableEdit, TableId, TableSet};
use serde::{Deserialize, Serialize};

use crate::{Change, Level, Op, WorkerMap};

/// An alteration, a rename, a swap or a drop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyedEdit {
    /// A random one for each change.
    pub key: u64,
    /// The version of a map from before its first request.
    pub since: u64,
    /// The table that it changes.
    pub id: TableId,
    /// Of that table.
    pub version: u64,
    /// For a swap, the ID and version of the table that has the other name.
    pub partner: Option<(TableId, u64)>,
    /// What it does.
    pub edit: TableEdit,
}

impl KeyedEdit {
    /// For this version of the table, and the other tables of this map.
    pub fn new(map: &WorkerMap, table: &Table, edit: TableEdit, key: u64) -> Self {
        let partner = partner(&map.tables, &edit);
        Self { key, since: map.version, id: table.id, version: table.version, partner, edit }
    }

    /// Whether the tables are still as it expects them.
    pub fn is_current(&self, tables: &TableSet) -> bool {
        tables.in_place(self.id).is_some_and(|table| table.version == self.version)
            && partner(tables, &self.edit) == self.partner
    }

    /// What it does to a map for which it [is current](Self::is_current).
    pub fn change(&self) -> Change {
        Change::EditTable { id: self.id, version: self.version, edit: self.edit.clone() }
    }

    /// The request for a catalog of this level. Level 2 checks no partner, and remembers only the keys of swaps.
    pub fn request(&self, level: Level) -> Op {
        let Self { key, since, id, version, .. } = *self;
        match self.edit.clone() {
            _ if level >= Level::THIRD => Op::KeyedEdit(self.clone().into()),
            TableEdit::SwapWith(name) => {
                Op::EditTable { id, version, edit: TableEdit::KeyedSwap { name, key, since } }
            }
            edit => Op::EditTable { id, version, edit },
        }
    }

    /// At level 2 a swap could hit a table that has just got the other name. That of a follower's draft is never used again.
    pub fn is_safe_at_second_level(&self) -> bool {
        !self.edit.is_swap() || self.edit.other_name().and_then(crate::copies::drafted_name).is_some()
    }

    /// Whether that request has the key.
    pub fn has_key_at(&self, level: Level) -> bool {
        level >= Level::THIRD || self.edit.is_swap()
    }
}

fn partner(tables: &TableSet, edit: &TableEdit) -> Option<(TableId, u64)> {
    edit.other_name()
        .filter(|_| edit.is_swap())
        .and_then(|name| tables.named(name))
        .map(|it| (it.id, it.version))
}
