//! Which tables a restore or a clone has loaded, so that `embedps recover` can tell a shard's state that lacks their rows.
//!
//! Such a state would follow the catalog: it would drop the table that was replaced, and serve the new one as initial values.
//! A table goes in place only after every shard has saved its rows, so a log that knows of that step holds them all.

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
        let Change::Restore(step) = change else { return };
        for table in self.tables.visible().filter(|it| before.binary_search(&it.id).is_err()) {
            let restored_as = matches!(step, RestoreStep::Finish { .. }).then(|| name_hash(&table.name));
            self.loads.insert(table.id, TableLoad { version: table.version, restored_as });
        }
    }

    /// The tables whose loaded rows a shard may lack if it has only this version of the tables.
    pub fn loaded_after(&self, tables_version: u64) -> impl Iterator<Item = &Table> {
        self.tables.visible().filter(move |table| match self.loads.get(&table.id) {
            Some(load) => load.version > tables_version,
            None => table.origin != table.id && table.id.0 >= tables_version,
        })
    }
}
