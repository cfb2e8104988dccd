//! Deleting rows, and giving their memory back.
//!
//! A deleted row leaves a hole among the records, which the next new row fills. Each deletion also pays for a
//! little tidying, which walks round the index and moves the last records into holes, so that the slab can
//! shrink. Holes thus stay at a few percent of the rows, and nothing ever takes a pause.

use std::ops::Range;

use super::{Moment, Store, Whole};
use crate::Tally;
use crate::cut::Unread;

/// A segment has some thousands of rows, so tidying comes round once for each 2 to 3% of them that are deleted.
const DELETIONS_PER_TIDIED_SEGMENT: usize = 48;

impl Whole<'_> {
    /// Deletes the rows with these cursor hashes that have gone without a push for too long, and returns their IDs.
    pub(crate) fn expire(
        &mut self,
        at: Moment,
        after_s: u32,
        hashes: Range<u64>,
        cuts: &[Unread],
    ) -> Vec<[u8; 8]> {
        let (width, mut expired) = ((1 << u32::BITS) / self.stores.len() as u64, Vec::new());
        for (stripe, store) in (0..).zip(&mut self.stores) {
            let own = hashes.start.max(stripe * width)..hashes.end.min((stripe + 1) * width);
            let mut ids = if own.is_empty() { continue } else { store.stale_ids(own, at.age_s, after_s) };
            ids.retain(|id| self.sieve.is_none_or(|owned| owned.contains(*id)));
            if !ids.is_empty() {
                store.preserve(ids.iter().copied(), cuts);
                store.delete(ids.iter().copied());
                store.count(at, Tally { expired: ids.len() as u64, ..Tally::default() });
                expired.extend(ids.into_iter().map(u64::to_le_bytes));
            }
        }
        expired
    }
}

impl Store {
    pub(crate) fn delete_on_request(&mut self, ids: impl Iterator<Item = u64>, at: Moment) {
        let before = self.len();
        self.delete(ids);
        self.count(at, Tally { deleted: (before - self.len()) as u64, ..Tally::default() });
    }

    /// Makes each ID as if it had never been pushed.
    pub(super) fn delete(&mut self, ids: impl Iterator<Item = u64>) {
        let before = self.len();
        for id in ids {
            self.forget_count(id);
            self.remove(id);
        }
        self.tidy_after(before - self.len());
    }

    pub(super) fn tidy_after(&mut self, removed_rows: usize) {
        if removed_rows > 0 {
            self.crowds.lower_bound();
        }
        let segments = removed_rows.div_ceil(DELETIONS_PER_TIDIED_SEGMENT);
        self.tidy(segments.min(self.index.segment_count()));
    }

    /// Leaves a hole.
    pub(super) fn remove(&mut self, id: u64) {
        if let Some(record) = self.index.remove(id) {
            self.holes.insert(record);
            self.crowds.remove(self.order, id);
            self.count_row(id, -1);
        }
    }

    fn tidy(&mut self, segments: usize) {
        let (rows, Self { index, records, marks, holes, tidy_hash, frozen, .. }) = (self.len(), self);
        for _ in 0..segments {
            *tidy_hash = index.tidy(*tidy_hash, rows, |record| {
                let hole = holes.pop_first().expect("a row beyond the count of rows means a hole within it");
                records.copy(record, hole);
                marks.iter_mut().for_each(|marks| marks.copy(record, hole));
                frozen.note_move(record, hole);
                holes.insert(record);
                hole
            });
        }
        let mut len = rows + holes.len();
        while holes.last().is_some_and(|hole| hole + 1 == len) {
            holes.pop_last();
            len -= 1;
        }
        records.truncate(len);
        marks.iter_mut().for_each(|marks| marks.truncate(len));
    }
}
