//! Changes to a table that keep its ID and its rows. Requests name tables by ID, so those under way are not disturbed.
//!
//! A name that a table gives up stays reserved. Otherwise a worker that restarts would create it anew, and train on empty rows.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{Alteration, Rate, Table, TableId, TableSet};

/// A table that is renamed more often frees its oldest.
const MAX_FORMER_NAMES: usize = 4;

/// One such change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableEdit {
    /// With the optimizer, the table takes on its learning rate.
    Alter(Box<Alteration>),
    /// No table may have the name.
    Rename(String),
    /// The table that has the name gets this one's.
    SwapWith(String),
    /// Lets one of its [former names](Table::former_names) be created again.
    Free(String),
}

impl TableEdit {
    /// The name that it concerns, besides the table's.
    pub fn other_name(&self) -> Option<&str> {
        match self {
            Self::Alter(_) => None,
            Self::Rename(name) | Self::SwapWith(name) | Self::Free(name) => Some(name),
        }
    }

    /// Whether the table is as this edit leaves it, apart from its learning rate.
    pub fn shows_in(&self, table: &Table) -> bool {
        match self {
            Self::Alter(alteration) => alteration.apply(&table.spec) == Ok(table.spec),
            Self::Rename(name) | Self::SwapWith(name) => table.name == *name,
            Self::Free(name) => !table.former_names.contains(name),
        }
    }
}

impl TableSet {
    /// Makes the edit, or says why not. Does nothing unless the table is in place and still has this [`Table::version`], so
    /// a late copy undoes no later change.
    pub fn edit(&mut self, id: TableId, version: u64, edit: &TableEdit) -> Result<(), String> {
        let is_meant = |table: &&Table| table.version == version && table.staged.is_none();
        let Some(mut table) = self.get(id).filter(is_meant).cloned() else { return Ok(()) };
        let (old_name, mut edited) = (table.name.clone(), Vec::new());
        match edit {
            TableEdit::Alter(alteration) => {
                let altered = alteration.apply(&table.spec);
                table.spec = altered.map_err(|rule| format!("cannot alter table {old_name:?}: {rule}"))?;
                if alteration.aspects.optimizer {
                    table.rate = Rate::chosen(table.spec.optimizer.lr());
                }
            }
            TableEdit::Rename(name) if self.named(name).is_some() => {
                return Err(format!(
                    "there already is a table {name:?}; drop it, rename it, or swap the two"
                ));
            }
            TableEdit::Rename(name) => {
                table.name.clone_from(name);
                table.former_names.insert(0, old_name);
                table.former_names.truncate(MAX_FORMER_NAMES);
            }
            TableEdit::SwapWith(name) => {
                let other = self.named(name).filter(|other| other.id != id);
                let other = other.ok_or_else(|| format!("there is no other table {name:?} to swap with"))?;
                edited.push(Table { name: old_name, ..other.clone() });
                table.name.clone_from(name);
            }
            TableEdit::Free(name) => table.former_names.retain(|former| former != name),
        }
        self.version = self.version.saturating_add(1);
        for new in edited.into_iter().chain([table]) {
            if let Some(old) = self.tables.iter_mut().find(|table| table.id == new.id) {
                *old = Table { version: self.version, ..new };
            }
        }
        self.free_taken_names();
        Ok(())
    }

    /// Whether the table has not been dropped or renamed since it was opened, as far as this set knows.
    pub fn keeps_name_of(&self, table: &Table) -> bool {
        !self.has_dropped(table.id) && self.latest(table).name == table.name
    }

    /// The table with the wire that it was last given. It keeps its version, or requests would wait for shards to hear of that.
    pub fn with_present_wire<'a>(&self, table: &'a Table) -> Cow<'a, Table> {
        let (wire, mut table) = (self.latest(table).spec.wire, Cow::Borrowed(table));
        if wire != table.spec.wire {
            table.to_mut().spec.wire = wire;
        }
        table
    }

    /// The table as it was last edited, as far as this set knows.
    pub fn latest<'a>(&'a self, table: &'a Table) -> &'a Table {
        self.get(table.id).filter(|known| known.version > table.version).unwrap_or(table)
    }

    /// The table for which this name is reserved.
    pub fn formerly_named(&self, name: &str) -> Option<&Table> {
        self.visible().find(|table| table.former_names.iter().any(|former| former == name))
    }

    /// A name that a table has taken is no longer reserved for another.
    pub fn free_taken_names(&mut self) {
        for at in 0..self.tables.len() {
            let mut names = std::mem::take(&mut self.tables[at].former_names);
            names.retain(|name| self.named(name).is_none());
            self.tables[at].former_names = names;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Aspects, Init, Optimizer, TableSpec};

    const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

    fn two() -> TableSet {
        let table = |(id, name): (u64, &str)| Table::new(TableId(id), name.into(), SPEC);
        TableSet { version: 2, tables: [(1, "a"), (2, "b")].map(table).into() }
    }

    fn edit(set: &mut TableSet, name: &str, edit: TableEdit) -> Result<(), String> {
        let table = set.named(name).unwrap();
        set.edit(table.id, table.version, &edit)
    }

    #[test]
    fn a_name_stays_reserved_until_it_is_taken_or_freed() {
        let mut set = two();
        assert!(edit(&mut set, "a", TableEdit::Rename("b".into())).is_err() && set == two());
        edit(&mut set, "a", TableEdit::Rename("c".into())).unwrap();
        assert_eq!(set.formerly_named("a").unwrap().id, TableId(1));
        edit(&mut set, "b", TableEdit::Rename("a".into())).unwrap();
        assert!(set.formerly_named("a").is_none() && set.formerly_named("b").is_some());
        edit(&mut set, "a", TableEdit::Free("b".into())).unwrap();
        assert!(set.formerly_named("b").is_none());
    }

    #[test]
    fn a_late_copy_of_a_swap_does_not_swap_back() {
        let mut set = two();
        for _ in 0..2 {
            set.edit(TableId(1), 1, &TableEdit::SwapWith("b".into())).unwrap();
            assert_eq!(["a", "b"].map(|name| set.named(name).unwrap().id.0), [2, 1]);
        }
    }

    #[test]
    fn only_a_new_optimizer_sets_the_rate() {
        for (optimizer, lr) in [(false, 0.25), (true, 1.0)] {
            let mut set = two();
            set.tables[0].rate = Rate::chosen(0.25);
            let aspects = Aspects { optimizer, lifetime: true, wire: false };
            edit(&mut set, "a", TableEdit::Alter(Alteration { aspects, model: SPEC }.into())).unwrap();
            assert_eq!(set.tables[0].rate.lr, lr);
        }
    }
}
