//! Something for each entry of a shard's log, by index.

use std::collections::VecDeque;

/// One item for each of a shard's entries, which have no gaps.
pub(super) struct Run<T> {
    pub(super) first: u64,
    pub(super) items: VecDeque<T>,
}

impl<T> Default for Run<T> {
    fn default() -> Self {
        Self { first: 0, items: VecDeque::new() }
    }
}

impl<T> Run<T> {
    /// Replaces the items from this index on.
    pub(super) fn put(&mut self, index: u64, item: T) {
        match index.checked_sub(self.first) {
            Some(kept) if kept <= self.items.len() as u64 => self.items.truncate(kept as usize),
            // Trims are not logged, so a gap means that everything before it had been trimmed.
            _ => *self = Self { first: index, items: VecDeque::new() },
        }
        self.items.push_back(item);
    }

    pub(super) fn trim(&mut self, through: u64) {
        let Some(last) = through.checked_sub(self.first) else { return };
        let count = last.saturating_add(1).min(self.items.len() as u64);
        self.items.drain(..count as usize);
        embedps_protocol::spare::give_back(&mut self.items);
        self.first = self.first.saturating_add(count);
    }
}
