//! Which tables a restore or a clone has loaded, so that a shard's state that lacks their rows can be told.
//!
//! Such a state must not follow the catalog: it would drop the table that was replaced, and serve the new one as initial values.
//! From level 3 on, a shard's log has a [mark](crate::Command::Loaded) for each of them.

use std::collections::BTreeSet;

use embedps_table::{Table, TableId, name_hash};
use serde::{Deserialize, Serialize};

use crate::{Change, ClusterMap, RestoreStep};

/// How a staged table was put in place. Level 1 records none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLoad {
    /// The first version of the tables that has it in place.
    pub version: u64,
    /// The [hash](name_hash) of the name under which it was restored. A clone has none.
    pub restored_as: Option<u64>,
}

impl ClusterMap {
    /// Call it after a change. `before` has the tables that were in place, in order.
    pub(crate) fn note_loads(&mut self, change: &Change, before: &[TableId]) {
        self.loads.retain(|id, _| self.tables.get(*id).is_some());
        self.forget_idle_teams();
        let Change::Restore(step) = change else { return };
        for table in self.tables.visible().filter(|it| before.binary_search(&it.id).is_err()) {
            let restored_as = matches!(step, RestoreStep::Finish { .. }).then(|| name_hash(&table.name));
            self.loads.insert(table.id, TableLoad { version: table.version, restored_as });
        }
    }

    pub(crate) fn forget_idle_teams(&mut self) {
        let is_vacated = |id: &TableId| self.vacated.iter().any(|table| table.id == *id);
        self.loading_teams.retain(|id, _| self.tables.get(*id).is_some() || is_vacated(id));
    }

    /// The tables that a restore has put, or is about to put, in the place of a dropped one with this origin and name. If that
    /// restore has failed after the drop, it is the dropped one itself.
    pub fn restored_in_place_of(&self, origin: TableId, name: &str) -> Vec<&Table> {
        let mut heirs = Vec::from_iter(self.tables.tables.iter().filter(|table| match table.staged {
            Some(_) => table.former_names.iter().any(|former| former == name),
            // A restore to another definition gives the table a new origin.
            None => table.origin == origin || self.was_restored_as(table.id, name),
        }));
        if heirs.is_empty() {
            heirs.extend(self.awaiting_restore().filter(|table| table.origin == origin));
        }
        heirs
    }

    /// Whether a restore has put the table in place under this name.
    pub fn was_restored_as(&self, id: TableId, name: &str) -> bool {
        self.loads.get(&id).is_some_and(|load| load.restored_as == Some(name_hash(name)))
    }

    /// Those that are in place, and did not begin empty.
    pub fn loaded_tables(&self) -> impl Iterator<Item = &Table> {
        self.tables.visible().filter(|table| self.loads.contains_key(&table.id) || table.origin != table.id)
    }

    /// Those of them whose rows a shard's state may lack. One of an earlier level has no marks, and is judged by the version of
    /// its tables, since a table goes in place only after every shard has saved its rows.
    pub fn loads_lacked_by<'a>(
        &'a self,
        tables_version: u64,
        marks: Option<&'a BTreeSet<TableId>>,
    ) -> impl Iterator<Item = &'a Table> {
        self.loaded_tables().filter(move |table| match (marks, self.loads.get(&table.id)) {
            (Some(marks), _) => !marks.contains(&table.id),
            (None, Some(load)) => load.version > tables_version,
            (None, None) => table.id.0 >= tables_version,
        })
    }
}
