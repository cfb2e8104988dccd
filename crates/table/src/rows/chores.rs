//! Hands out the [chores](crate::store::Store::do_chore) that changes of tables leave behind.

use super::Rows;
use crate::TableId;
use crate::store::SHED_BYTES;

impl Rows {
    /// Does one, and says whether there was any. Call it now and then, and soon again if there was.
    pub fn do_chore(&mut self) -> bool {
        if let Some(table) = self.dropped.last() {
            if !table.with_hashes().any(|(mut store, _)| store.shed()) {
                self.dropped.pop();
            }
            return true;
        }
        let mut stores = self.tables.iter().flat_map(|(_, table)| table.with_hashes());
        self.may_have_chores = self.may_have_chores && stores.any(|(mut store, _)| store.do_chore());
        self.may_have_chores
    }

    /// The memory of a large table is given back by chores, and counts until then.
    pub(super) fn retain_tables(&mut self, is_kept: impl Fn(&TableId) -> bool) {
        let large =
            self.tables.iter().filter(|(id, table)| !is_kept(id) && table.memory_bytes() > 4 * SHED_BYTES);
        self.dropped.extend(large.map(|(_, table)| table.clone()));
        self.tables.retain(is_kept);
    }
}
