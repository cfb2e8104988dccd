//! Deleting rows, and giving their memory back.
//!
//! A deleted row leaves a hole among the records, which the next new row fills. Each deletion also pays for a
//! little tidying, which walks round the index and moves the last records into holes, so that the slab can
//! shrink. Holes thus stay at a few percent of the rows, and nothing ever takes a pause.

use std::ops::Range;

use super::{Store, Whole};
use crate::Sweep;
use crate::cut::Unread;

/// A segment has some hundreds of rows, so tidying comes round once for each 1 to 3% of them that are deleted.
const DELETIONS_PER_TIDIED_SEGMENT: usize = 8;

impl Whole<'_> {
    /// Deletes the rows with these cursor hashes that have gone without a push for too long, and returns their IDs.
    pub(crate) fn expire(
        &mut self,
        sweep: &Sweep,
        after_s: u32,
        hashes: Range<u64>,
        cuts: &[Unread],
    ) -> Vec<[u8; 8]> {
        let Ok(from_hash) = u32::try_from(hashes.start) else { return Vec::new() };
        let slots = self.slots_between(from_hash, u32::try_from(hashes.end).ok());
        let is_stale =
            |record: &[f32]| record.last().is_some_and(|age| sweep.expires(age.to_bits(), after_s));
        let stale = self.with_records(&slots).filter(|(_, record)| is_stale(record));
        let stale: Vec<_> = stale.map(|(slot, _)| (self.stripe_of(slot.id), slot.id)).collect();
        for run in stale.chunk_by(|(one, _), (next, _)| one == next) {
            self.stores[run[0].0].preserve(run.iter().map(|(_, id)| *id), cuts);
            self.stores[run[0].0].delete(run.iter().map(|(_, id)| *id));
        }
        stale.iter().map(|(_, id)| id.to_le_bytes()).collect()
    }
}

impl Store {
    /// Makes each ID as if it had never been pushed.
    pub(crate) fn delete(&mut self, ids: impl Iterator<Item = u64>) {
        let before = self.len();
        for id in ids {
            self.forget_count(id);
            if let Some(record) = self.index.remove(id) {
                self.holes.insert(record);
                self.crowds.remove(self.order, id);
            }
        }
        if self.len() < before {
            self.crowds.lower_bound();
        }
        let segments = (before - self.len()).div_ceil(DELETIONS_PER_TIDIED_SEGMENT);
        self.tidy(segments.min(self.index.segment_count()));
    }

    fn tidy(&mut self, segments: usize) {
        let (rows, Self { index, records, holes, tidy_hash, .. }) = (self.len(), self);
        for _ in 0..segments {
            *tidy_hash = index.tidy(*tidy_hash, |record| {
                if record < rows {
                    return record;
                }
                let hole = holes.pop_first().expect("a row beyond the count of rows means a hole within it");
                records.copy(record, hole);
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
    }
}
