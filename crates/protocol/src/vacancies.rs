//! The tables that a restore has dropped to make room, and has yet to replace, and those that `embedps recover` has seen parked.
//!
//! Their names stay reserved even if it fails. Otherwise a worker that restarts would create them anew, and train on empty rows.

use std::borrow::Cow;
use std::collections::BTreeSet;

use embedps_table::{Table, TableEdit, TableSet};

use crate::{ClusterMap, RestoreStep};

impl ClusterMap {
    /// The [vacated](Self::vacated) or renamed table for which this name is reserved.
    pub fn vacancy(&self, name: &str) -> Option<&Table> {
        let has_had = |it: &&Table| it.name == name || it.former_names.iter().any(|former| former == name);
        self.vacated.iter().find(has_had).or_else(|| self.tables.formerly_named(name))
    }

    /// The tables that a restore has dropped to make room, and has yet to replace.
    pub fn awaiting_restore(&self) -> impl Iterator<Item = &Table> {
        self.vacated.iter().filter(|table| !table.is_parked())
    }

    /// The vacated tables count towards the bounds on names.
    pub(crate) fn tables_and_vacated(&self) -> Cow<'_, TableSet> {
        let mut all = Cow::Borrowed(&self.tables);
        if !self.vacated.is_empty() {
            all.to_mut().tables.extend_from_slice(&self.vacated);
            all.to_mut().tables.sort_by_key(|table| table.id);
        }
        all
    }

    /// Call it once the step has been applied to the tables.
    pub(crate) fn follow_restore(&mut self, step: &RestoreStep) {
        match step {
            &RestoreStep::Vacate { id, version } => {
                if let Some(old) = self.tables.in_place(id).filter(|it| it.version == version) {
                    let heir =
                        self.tables.tables.iter().find(|it| it.staged.is_some() && it.name == old.name);
                    match heir.and_then(|heir| self.loading_teams.get(&heir.id)) {
                        Some(team) => self.loading_teams.insert(id, *team),
                        None => self.loading_teams.remove(&id),
                    };
                    self.vacated.push(old.clone());
                }
                drop(self.tables.edit(id, version, &TableEdit::Drop));
            }
            RestoreStep::Release { name } => {
                // A team cannot name a table that was renamed out of its prefix.
                if let Some(&Table { id, version, .. }) = self.tables.formerly_named(name) {
                    drop(self.tables.edit(id, version, &TableEdit::Free(name.clone())));
                }
                self.vacated.retain(|table| table.name != *name);
                self.vacated.iter_mut().for_each(|table| table.former_names.retain(|former| former != name));
            }
            RestoreStep::Begin { key, .. } => {
                for staged in self.tables.tables.iter_mut().filter(|it| it.staged == Some(*key)) {
                    if let Some(old) = self.vacated.iter().find(|old| old.name == staged.name) {
                        // A parked table's only former name is the note that says so.
                        let names = old.former_names.iter().filter(|_| !old.is_parked());
                        staged.former_names = names.chain([&old.name]).cloned().collect();
                    }
                }
            }
            _ => {}
        }
    }

    /// A name that a table has taken is no longer reserved.
    pub(crate) fn fill_vacancies(&mut self) {
        if !self.vacated.is_empty() {
            let taken = BTreeSet::from_iter(self.tables.visible().map(|table| &table.name));
            self.vacated.retain(|table| !taken.contains(&table.name));
            self.vacated.iter_mut().for_each(|table| table.former_names.retain(|name| !taken.contains(name)));
        }
    }
}
