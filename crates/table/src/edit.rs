//! Changes to one version of a table. Requests name tables by ID, so only a drop disturbs those that are under way.
//!
//! A name that a table gives up stays reserved. Otherwise a worker that restarts would create it anew, and train on empty rows.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{Alteration, InvalidSpec, Rate, Table, TableId, TableSet, TableSpec};

/// A table that is renamed more often would free its oldest, so clients refuse that.
pub(crate) const MAX_FORMER_NAMES: usize = 64;
const MAX_FORMER_NAMES_AT_FIRST_LEVEL: usize = 4;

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
    /// Deletes the table and its rows. Since level 2.
    Drop,
    /// As [`Self::SwapWith`], but the catalog's answer says whether any request with this key was applied. Since level 2.
    KeyedSwap {
        /// The other table's.
        name: String,
        /// A random one for each swap.
        key: u64,
        /// The version of a map from before its first request.
        since: u64,
    },
    /// As [`Self::Alter`], but the model's learning rate stays out of the definition. Since level 4.
    AlterAtRate(Box<Alteration>),
}

impl TableEdit {
    /// For a model that has the table's present rate, unless the caller has named another.
    pub fn altering(table: &Table, alteration: Alteration, names_rate: bool) -> Self {
        if alteration.aspects.optimizer && !names_rate && table.rate.lr != table.spec.optimizer.lr() {
            Self::AlterAtRate(alteration.into())
        } else {
            Self::Alter(alteration.into())
        }
    }

    /// The definition that it makes of this one, if it is an alteration.
    pub fn altered(&self, spec: &TableSpec) -> Option<Result<TableSpec, InvalidSpec>> {
        match self {
            Self::Alter(it) => Some(it.apply(spec)),
            Self::AlterAtRate(it) => {
                let defined = Alteration { model: it.model.with_lr(spec.optimizer.lr()), ..**it };
                Some(it.apply(spec).and_then(|_| defined.apply(spec)))
            }
            _ => None,
        }
    }

    /// Makes it what the levels before the fourth have.
    pub fn adapt_to_third_level(&mut self) {
        if let Self::AlterAtRate(it) = self {
            *self = Self::Alter(it.clone());
        }
    }

    /// The name that it concerns, besides the table's.
    pub fn other_name(&self) -> Option<&str> {
        match self {
            Self::Alter(_) | Self::AlterAtRate(_) | Self::Drop => None,
            Self::Rename(name) | Self::SwapWith(name) | Self::KeyedSwap { name, .. } | Self::Free(name) => {
                Some(name)
            }
        }
    }

    /// Whether a second one would undo it.
    pub fn is_swap(&self) -> bool {
        matches!(self, Self::SwapWith(_) | Self::KeyedSwap { .. })
    }

    /// Whether what has become of the `old` table in this set is what the edit makes of it.
    pub fn shows_for(&self, old: &Table, set: &TableSet) -> bool {
        let Some(table) = set.get(old.id) else { return *self == Self::Drop && set.successor(old).is_none() };
        match self {
            Self::Alter(alteration) | Self::AlterAtRate(alteration) => {
                self.altered(&table.spec) == Some(Ok(table.spec))
                    && (!alteration.aspects.optimizer
                        || table.rate == Rate::chosen(alteration.model.optimizer.lr()))
            }
            Self::Drop => false,
            Self::Rename(name) | Self::SwapWith(name) | Self::KeyedSwap { name, .. } => table.name == *name,
            Self::Free(name) => !table.former_names.contains(name),
        }
    }
}

impl Table {
    /// The reserved name that it would lose if it were renamed to this one.
    pub fn name_lost_to(&self, new_name: &str) -> Option<&String> {
        self.former_names.get(MAX_FORMER_NAMES - 1).filter(|oldest| *oldest != new_name)
    }
}

impl TableSet {
    /// Makes the edit, or says why not. Does nothing unless the table is in place and still has this [`Table::version`], so
    /// a late copy undoes no later change.
    pub fn edit(&mut self, id: TableId, version: u64, edit: &TableEdit) -> Result<(), String> {
        self.edit_by(id, version, edit, true)
    }

    /// As [`Self::edit`], but a table reserves fewer names, and takes them along in a swap.
    pub fn edit_at_first_level(&mut self, id: TableId, version: u64, edit: &TableEdit) -> Result<(), String> {
        self.edit_by(id, version, edit, false)
    }

    fn edit_by(
        &mut self,
        id: TableId,
        version: u64,
        edit: &TableEdit,
        keeps_names: bool,
    ) -> Result<(), String> {
        let is_meant = |table: &&Table| table.version == version && table.staged.is_none();
        let Some(mut table) = self.get(id).filter(is_meant).cloned() else { return Ok(()) };
        let (old_name, mut edited) = (table.name.clone(), Vec::new());
        match edit {
            TableEdit::Alter(alteration) | TableEdit::AlterAtRate(alteration) => {
                let altered = edit.altered(&table.spec).unwrap_or(Ok(table.spec));
                table.spec = altered.map_err(|rule| format!("cannot alter table {old_name:?}: {rule}"))?;
                if alteration.aspects.optimizer {
                    table.rate = Rate::chosen(alteration.model.optimizer.lr());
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
                table.former_names.truncate(if keeps_names {
                    MAX_FORMER_NAMES
                } else {
                    MAX_FORMER_NAMES_AT_FIRST_LEVEL
                });
            }
            TableEdit::SwapWith(name) | TableEdit::KeyedSwap { name, .. } => {
                let other = self.named(name).filter(|other| other.id != id);
                let other = other.ok_or_else(|| format!("there is no other table {name:?} to swap with"))?;
                let mut other = Table { name: old_name, ..other.clone() };
                // Otherwise they would be freed with the table that is retired.
                if keeps_names {
                    std::mem::swap(&mut other.former_names, &mut table.former_names);
                }
                edited.push(other);
                table.name.clone_from(name);
            }
            TableEdit::Free(name) => table.former_names.retain(|former| former != name),
            TableEdit::Drop => {
                self.tables.retain(|table| table.id != id);
                if keeps_names && let Some(staged) = self.tables.iter_mut().find(|it| it.name == old_name) {
                    staged.former_names = [&table.former_names[..], &[old_name]].concat();
                }
            }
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
        let (wire, mut table) =
            (self.successor(table).unwrap_or_else(|| self.latest(table)).spec.wire, Cow::Borrowed(table));
        if wire != table.spec.wire {
            table.to_mut().spec.wire = wire;
        }
        table
    }

    /// The table as it was last edited, as far as this set knows. The version that it has here says nothing about that, since
    /// `embedps recover` may have undone the edit that gave it a higher one.
    pub fn latest<'a>(&'a self, table: &'a Table) -> &'a Table {
        self.get(table.id).filter(|_| self.version >= table.version).unwrap_or(table)
    }

    /// What an opened table stands for: itself under any name, or what restores have put in its place, but never a namesake.
    /// That is `None` once it has been dropped.
    pub fn present<'a>(&'a self, table: &'a Table) -> Option<&'a Table> {
        if self.has_retired(table) { self.successor(table) } else { Some(self.latest(table)) }
    }

    /// The table for which this name is reserved.
    pub fn formerly_named(&self, name: &str) -> Option<&Table> {
        self.visible().find(|table| table.former_names.iter().any(|former| former == name))
    }

    /// Whether the name was a dropped table's, or reserved for it, and a restore is still loading the table that replaces it.
    pub fn awaits_restore(&self, name: &str) -> bool {
        self.tables
            .iter()
            .any(|it| it.staged.is_some() && it.former_names.iter().any(|former| former == name))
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

    #[test]
    fn the_present_rate_enters_the_definition_only_if_it_is_named() {
        for (names_rate, is_adapted, defined) in
            [(false, false, 1.0), (true, false, 0.25), (false, true, 0.25)]
        {
            let mut set = two();
            set.tables[0].rate = Rate::chosen(0.25);
            let (old, aspects) = (set.tables[0].clone(), Aspects { optimizer: true, ..Aspects::NONE });
            let model = TableSpec { max_gradient: Some(2.0), ..old.present_spec() };
            let asked = TableEdit::altering(&old, Alteration { aspects, model }, names_rate);
            let mut logged = asked.clone();
            if is_adapted {
                logged.adapt_to_third_level();
            }
            assert!(!asked.shows_for(&old, &set));
            edit(&mut set, "a", logged).unwrap();
            let Table { spec, rate, .. } = set.tables[0];
            assert_eq!((spec.optimizer.lr(), rate.lr, spec.max_gradient), (defined, 0.25, Some(2.0)));
            assert!(asked.shows_for(&old, &set));
        }
    }
}
