//! How many steps one shard is behind this worker, for each table.
//!
//! A pull need not show the worker's own pushes until they are acknowledged, and a model suffers from the number of
//! steps that it misses, not from their age. So gradients are counted, and assignments and deletions are not.

use std::collections::BTreeMap;

use embedps_table::TableId;
use embedps_table::batch::{self, Action};

/// The unacknowledged pushes of gradients to each table that has any.
#[derive(Default)]
pub(super) struct Lag(BTreeMap<TableId, usize>);

impl Lag {
    /// That of the table which is furthest behind, among those that the batch has gradients for.
    pub(super) fn of(&self, batch: &[u8]) -> Option<usize> {
        trained(batch).map(|table| self.0.get(&table).copied().unwrap_or(0)).max()
    }

    pub(super) fn add(&mut self, batch: &[u8]) {
        trained(batch).for_each(|table| *self.0.entry(table).or_default() += 1);
    }

    pub(super) fn remove(&mut self, batch: &[u8]) {
        for table in trained(batch) {
            let pushes = self.0.get_mut(&table).expect("the batch was added");
            *pushes -= 1;
            if *pushes == 0 {
                self.0.remove(&table);
            }
        }
    }
}

fn trained(batch: &[u8]) -> impl Iterator<Item = TableId> {
    batch::sections(batch).flatten().filter(|it| it.action == Action::Update).map(|it| it.table)
}
