//! Stops the pushes of a worker whose table's name has gone to another table.
//!
//! A restart of that worker would open the other table, so it must not go on training this one in silence. Its client refuses
//! the push once its map shows the new holder of the name. Until then the shards do: a push names the version of the tables that its
//! sender has opened, and the table's [`NameFence`] says which versions are too old.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::edit::MAX_FORMER_NAMES;
use crate::{Table, TableSet, name_hash};

/// What the catalog notes about a table that has been renamed. Since level 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NameFence {
    /// Whoever has opened the table before this version may not push to it.
    min_version: u64,
    /// Its renames, the latest first, until another table takes the name.
    pending: Vec<Rename>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Rename {
    old_name_hash: u64,
    version: u64,
}

impl NameFence {
    /// It changes whenever another table takes a name that this one had, and is 0 until then.
    pub fn min_version(&self) -> u64 {
        self.min_version
    }

    /// Whether it notes nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Table {
    /// Whether its name at this version of the tables has since gone to another table.
    #[inline]
    pub fn fences(&self, opened_version: u64) -> bool {
        opened_version < self.fence.min_version.min(self.version)
    }
}

impl TableSet {
    /// The table as it now is, if the name under which it was opened has gone to another.
    #[inline]
    pub fn displaced(&self, opened: &Table) -> Option<&Table> {
        let now = self.get(opened.id).filter(|it| it.version >= opened.version)?;
        let is_name_taken = now.name != opened.name && self.named(&opened.name).is_some();
        (is_name_taken || now.fences(opened.version)).then_some(now)
    }

    /// Call it after an edit.
    pub fn note_renames(&mut self, before: &Self) {
        for table in self.tables.iter_mut().filter(|it| it.version > before.version) {
            if let Some(old) = before.get(table.id).filter(|old| old.name != table.name) {
                let (pending, own) = (&mut table.fence.pending, name_hash(&table.name));
                pending.retain(|it| it.old_name_hash != own);
                pending.insert(0, Rename { old_name_hash: name_hash(&old.name), version: table.version });
                pending.truncate(MAX_FORMER_NAMES);
            }
        }
    }

    /// Call it after each change that may give a table a name.
    pub fn fence_displaced(&mut self) {
        if self.tables.iter().all(|it| it.fence.pending.is_empty()) {
            return;
        }
        let taken = BTreeSet::from_iter(self.visible().map(|it| name_hash(&it.name)));
        for Table { fence, .. } in &mut self.tables {
            // The fence of a later rename covers the earlier ones.
            if let Some(at) = fence.pending.iter().position(|it| taken.contains(&it.old_name_hash)) {
                fence.min_version = fence.pending[at].version;
                fence.pending.truncate(at);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Init, Optimizer, TableEdit, TableId, TableSpec};

    fn edit(set: &mut TableSet, name: &str, edit: TableEdit) {
        let (before, table) = (set.clone(), set.named(name).unwrap().clone());
        set.edit(table.id, table.version, &edit).unwrap();
        set.note_renames(&before);
        set.fence_displaced();
    }

    #[test]
    fn only_those_who_opened_a_table_under_the_name_that_another_has_taken_are_fenced() {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let opened = [(1, "a"), (2, "b")].map(|(id, name)| Table::new(TableId(id), name.into(), spec));
        let mut set = TableSet { version: 2, tables: opened.to_vec() };
        for (name, new_name) in [("a", "away"), ("away", "a"), ("a", "interim"), ("interim", "old")] {
            edit(&mut set, name, TableEdit::Rename(new_name.into()));
        }
        assert_eq!(set.displaced(&opened[0]), None);

        let reopened = set.named("old").unwrap().clone();
        edit(&mut set, "b", TableEdit::Rename("a".into()));
        assert!(set.tables[0].fences(opened[0].version));
        assert_eq!([set.displaced(&reopened), set.displaced(&opened[1])], [None, None]);

        let before = set.clone();
        edit(&mut set, "a", TableEdit::SwapWith("old".into()));
        for (old, new) in before.tables.iter().zip(&set.tables) {
            assert!(new.fences(old.version) && set.displaced(new).is_none());
        }
    }
}
