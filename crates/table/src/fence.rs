//! Stops the pushes of a worker whose table's name has gone to another table.
//!
//! A restart of that worker would open the other table, so it must not go on training this one in silence. Its client refuses
//! the push once its map shows the new holder of the name. Until then the shards do: a push names the version of the tables that its
//! sender has opened, and the table's [`NameFence`] says which versions are too old.
//!
//! A worker that has seen the rename may since have come to name a later version. Its pushes say that they [use a former
//! name](PushVersion::uses_former_name), and pass only while their sender knows of every name that has been taken.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::edit::MAX_FORMER_NAMES;
use crate::{Table, TableSet, name_hash};

/// What the catalog notes about a table that has been renamed. Since level 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NameFence {
    /// Whoever has opened the table before this version may not push to it.
    min_version: u64,
    /// The version of the tables at which that was last raised.
    taken_at: u64,
    /// Its renames, the latest first, until another table takes the name.
    pending: Vec<Rename>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Rename {
    old_name_hash: u64,
    version: u64,
}

/// What a push says of its sender's tables. It travels as one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PushVersion {
    /// A shard that knows less waits.
    pub tables_version: u64,
    /// Whether one of its tables has been renamed since it was opened. Only level 4 has the fences that make a sender say so.
    pub uses_former_name: bool,
}

/// No version of the tables gets so high.
const FORMER_NAME_BIT: u64 = 1 << 63;

impl From<u64> for PushVersion {
    fn from(number: u64) -> Self {
        Self { tables_version: number & !FORMER_NAME_BIT, uses_former_name: number & FORMER_NAME_BIT != 0 }
    }
}

impl From<PushVersion> for u64 {
    fn from(it: PushVersion) -> Self {
        it.tables_version | if it.uses_former_name { FORMER_NAME_BIT } else { 0 }
    }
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

impl PushVersion {
    /// Whether the sender may have opened the table under a name that has since gone to another.
    #[inline]
    pub fn is_fenced_by(self, table: &Table) -> bool {
        table.fences(self.tables_version)
            || (self.uses_former_name && self.tables_version < table.fence.taken_at)
    }
}

impl TableSet {
    /// For a push to these tables, none of which is [displaced](Self::displaced), that needs this version.
    pub fn push_version(&self, opened: &[Table], tables_version: u64) -> PushVersion {
        let fenced = || {
            opened.iter().filter_map(|it| Some((it, self.get(it.id).filter(|now| !now.fence.is_empty())?)))
        };
        if !fenced().any(|(it, now)| now.version >= it.version && now.name != it.name) {
            return PushVersion { tables_version, uses_former_name: false };
        }
        let tables_version = fenced().map(|(_, now)| now.fence.taken_at).fold(tables_version, u64::max);
        PushVersion { tables_version, uses_former_name: true }
    }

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
                (fence.min_version, fence.taken_at) = (fence.pending[at].version, self.version);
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
    fn a_later_version_does_not_take_a_former_name_past_the_fence() {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let opened = [(1, "a"), (2, "b")].map(|(id, name)| Table::new(TableId(id), name.into(), spec));
        let mut set = TableSet { version: 2, tables: opened.to_vec() };
        edit(&mut set, "a", TableEdit::Rename("old".into()));
        let reopened = [set.tables[0].clone()];
        let pushes = [&opened[..1], &reopened].map(|it| u64::from(set.push_version(it, set.version)));
        let are_fenced = |set: &TableSet| pushes.map(|it| PushVersion::from(it).is_fenced_by(&set.tables[0]));
        assert_eq!(are_fenced(&set), [false, false]);
        edit(&mut set, "b", TableEdit::Rename("a".into()));
        assert_eq!(are_fenced(&set), [true, false]);

        // The name "old" has gone to nobody.
        edit(&mut set, "old", TableEdit::Rename("older".into()));
        assert!(!set.push_version(&reopened, reopened[0].version).is_fenced_by(&set.tables[0]));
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
