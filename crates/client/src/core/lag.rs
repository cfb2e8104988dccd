//! How many steps a shard is behind this worker, for each table.
//!
//! A pull need not show the worker's own pushes until they are acknowledged, and a model suffers from the number of
//! steps that it misses, not from their age. So gradients are counted, and assignments and deletions are not.
//!
//! Pushes are listed by table, for all shards together. A count for each table and shard would take a step with hundreds of
//! both as long as sending it does.

use std::collections::{BTreeMap, BTreeSet};

use embedps_table::TableId;

use super::CallId;

pub(super) type Calls = BTreeSet<CallId>;

/// The pushes of gradients that some shard has yet to answer.
#[derive(Default)]
pub(super) struct Lag {
    by_table: BTreeMap<TableId, Calls>,
    tables: BTreeMap<CallId, Vec<TableId>>,
}

impl Lag {
    /// The pushes of those of the tables that have at least so many. Tables that are pushed together count as one.
    pub(super) fn at_least(&self, pushes: usize, tables: &[TableId]) -> BTreeSet<&Calls> {
        tables.iter().filter_map(|table| self.by_table.get(table)).filter(|it| it.len() >= pushes).collect()
    }

    pub(super) fn has(&self, table: TableId) -> bool {
        self.by_table.contains_key(&table)
    }

    pub(super) fn add(&mut self, call: CallId, tables: &[TableId]) {
        tables.iter().for_each(|table| _ = self.by_table.entry(*table).or_default().insert(call));
        self.tables.insert(call, tables.to_vec());
    }

    pub(super) fn remove(&mut self, call: CallId) {
        for table in self.tables.remove(&call).expect("the push was added") {
            let calls = self.by_table.get_mut(&table).expect("the push was added");
            if calls.remove(&call) && calls.is_empty() {
                self.by_table.remove(&table);
            }
        }
    }
}
