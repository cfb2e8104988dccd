//! Writers' positions that differ within one table of one shard.
//!
//! A checkpoint's pieces are cut one after another, so later pieces hold more of a writer's batches. Where no log evens that
//! out, as after `recover`, the shard keeps the position of each range of rows. A replayed batch then goes only to the rows that
//! lack it. Each step is dropped once the writer has passed it.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::Batch;
use embedps_table::TableId;
use serde::{Deserialize, Serialize};

/// The rows from this [hash](embedps_table::Cursor::hash) on hold every batch below this position.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) hash: u32,
    pub(crate) position: u64,
}

impl Step {
    /// Stops the writer.
    pub(crate) const UNKNOWN: Self = Self { hash: 0, position: Batch::UNKNOWN_POSITION };
}

/// By table and writer. In each list, hashes and positions rise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stairs {
    lists: BTreeMap<(TableId, Arc<str>), Vec<Step>>,
    steps: usize,
}

impl Stairs {
    /// So that they fit in the head of a checkpoint or a copy, and in what a child inherits.
    pub(crate) const MAX_STEPS: usize = 512 << 10;

    pub(crate) fn steps(&self) -> usize {
        self.steps
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    /// With their copy in the head of a checkpoint.
    pub(crate) fn memory_bytes(&self) -> usize {
        2 * (self.lists.len() * size_of::<(TableId, Arc<str>, Vec<Step>)>())
            + self.steps.min(Self::MAX_STEPS) * 2 * size_of::<Step>()
    }

    pub(crate) fn of(&self, table: TableId, name: &Arc<str>) -> &[Step] {
        self.lists.get(&(table, name.clone())).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn into_lists(self) -> impl Iterator<Item = ((TableId, Arc<str>), Vec<Step>)> {
        self.lists.into_iter()
    }

    /// The hash from which the rows hold this batch, if any do.
    pub(crate) fn held_from(&self, table: TableId, name: &Arc<str>, number: u64) -> Option<u32> {
        self.of(table, name).iter().find(|step| step.position > number).map(|step| step.hash)
    }

    pub(crate) fn add(&mut self, table: TableId, name: &Arc<str>, new: Step) {
        let list = self.lists.entry((table, name.clone())).or_default();
        let reached = list[..list.partition_point(|step| step.hash <= new.hash)].last();
        if reached.is_none_or(|step| step.position < new.position) {
            let from = list.partition_point(|step| step.hash < new.hash);
            let covered = list[from..].partition_point(|step| step.position <= new.position);
            list.splice(from..from + covered, [new]);
            self.steps = self.steps.saturating_add(1).saturating_sub(covered);
        }
    }

    pub(crate) fn make_unknown(&mut self, is_unknown: impl Fn(TableId) -> bool) {
        let keys = Vec::from_iter(self.lists.keys().filter(|(table, _)| is_unknown(*table)).cloned());
        keys.iter().for_each(|(table, name)| self.add(*table, name, Step::UNKNOWN));
    }

    /// All rows have reached this position.
    pub(crate) fn pass(&mut self, table: TableId, name: &Arc<str>, position: u64) {
        if self.is_empty() {
            return;
        }
        let key = (table, name.clone());
        let Some(list) = self.lists.get_mut(&key) else { return };
        let passed = list.drain(..list.partition_point(|step| step.position <= position)).count();
        self.steps = self.steps.saturating_sub(passed);
        if list.is_empty() {
            self.lists.remove(&key);
        }
    }

    pub(crate) fn remove(&mut self, is_gone: impl Fn(TableId, &str) -> bool) {
        for (_, list) in self.lists.extract_if(.., |(table, name), _| is_gone(*table, name)) {
            self.steps = self.steps.saturating_sub(list.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steps_of_two_checkpoints_give_each_row_the_greater_position() {
        let (mut stairs, table, name) = (Stairs::default(), TableId(1), &Arc::from("w"));
        for (hash, position) in [(10, 3), (20, 5), (30, 9), (5, 2), (15, 6), (40, 7)] {
            stairs.add(table, name, Step { hash, position });
        }
        let held = [1, 2, 3, 5, 6, 9].map(|number| stairs.held_from(table, name, number));
        assert_eq!(held, [Some(5), Some(10), Some(15), Some(15), Some(30), None]);
        stairs.pass(table, name, 9);
        assert_eq!(stairs, Stairs::default());
    }
}
