//! Room for the positions that a writer's first batch will add, so that `resume` fails and that batch does not.
//!
//! A reservation says nothing of batches. So no snapshot or list has it, and a recovery that loses track of a table leaves it alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_table::TableId;
use serde::{Deserialize, Serialize};

/// By writer, the tables in order of ID. No list is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Reserved(BTreeMap<Arc<str>, Vec<TableId>>);

impl Reserved {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Beside the room that is reserved, in a tree whose nodes are half empty.
    pub(super) fn memory_bytes(&self) -> usize {
        2 * self.0.len() * size_of::<(Arc<str>, Vec<TableId>)>()
    }

    pub(super) fn of(&self, name: &str) -> &[TableId] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    pub(super) fn add(&mut self, name: &Arc<str>, mut tables: BTreeSet<TableId>) {
        if !tables.is_empty() {
            tables.extend(self.of(name));
            self.0.insert(name.clone(), Vec::from_iter(tables));
        }
    }

    /// Returns whether it was reserved.
    pub(super) fn take(&mut self, name: &str, table: TableId) -> bool {
        let Some(tables) = self.0.get_mut(name) else { return false };
        let was_reserved = tables.binary_search(&table).map(|at| tables.remove(at)).is_ok();
        if tables.is_empty() {
            self.0.remove(name);
        }
        was_reserved
    }

    /// Returns how many there were.
    pub(super) fn remove_writer(&mut self, name: &str) -> usize {
        self.0.remove(name).map_or(0, |tables| tables.len())
    }

    /// Likewise.
    pub(super) fn remove_tables(&mut self, is_gone: impl Fn(TableId) -> bool) -> usize {
        let count = self.0.values_mut().map(|tables| tables.extract_if(.., |id| is_gone(*id)).count()).sum();
        self.0.retain(|_, tables| !tables.is_empty());
        self.0.values_mut().for_each(Vec::shrink_to_fit);
        count
    }
}
