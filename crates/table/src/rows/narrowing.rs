//! How a shard's portion changes in a split, and its [ceded rows](crate::store::Owned) are freed.

use super::{Rows, unread};
use crate::Portion;
use crate::store::{Moment, Owned, encoded_row_bytes};

/// To free a row counts as at least so much of a step, and to count one as so much.
const PURGED_ROW_BYTES: usize = 256;
const COUNTED_ROW_BYTES: usize = 8;

impl Rows {
    /// While it is filled, a child has its parent's portion. But it sets memory aside only for this, its own.
    pub fn reserve_for(&mut self, portion: Portion) {
        self.reserved_portion = Some(portion);
    }

    /// Does about `max_bytes` of the work that [`Self::narrow`] would have for this portion. It changes no result.
    pub fn foresee(&mut self, portion: Portion, max_bytes: usize) {
        let (kept, mut left_rows) =
            (Owned { seed: self.seed, portion }, max_bytes.div_ceil(COUNTED_ROW_BYTES));
        for (mut store, hashes) in self.tables.iter().flat_map(|(_, table)| table.with_hashes()) {
            left_rows = left_rows.saturating_sub(store.forecast(kept, &hashes, left_rows));
            if left_rows == 0 {
                break;
            }
        }
    }

    /// From the entry at `index` on it has only the rows of this portion, and that part of each capacity. The others can
    /// still be gathered, and are in pieces and in earlier cuts, until they are [freed](Self::purge). Until then a wider
    /// portion takes them back.
    ///
    /// No copy may have pieces from both sides of this entry.
    pub fn narrow(&mut self, index: u64, portion: Portion) {
        let is_within = self.portion.first <= portion.first && portion.last <= self.portion.last;
        // A child has no other rows, so it need not look for any.
        let has_others = self.reserved_portion.take() != Some(portion);
        (self.portion, self.narrowed_at, self.outflow) = (portion, Some(index), None);
        let (owned, at) = (Owned { seed: self.seed, portion }, Moment { index, age_s: self.age_s });
        for (id, table) in self.tables.range_mut(..) {
            for (mut store, hashes) in table.with_hashes() {
                match (has_others, is_within) {
                    (false, _) => {}
                    (true, true) => store.cede(owned, &hashes),
                    (true, false) => store.take_back(owned),
                }
            }
            if let Some(division) = table.spec().division(portion, self.shrinkings.get(id)) {
                table.divide_anew(division, is_within, (at, &unread(&self.frozen, *id)));
            }
        }
    }

    /// Frees about `max_bytes` of the ceded rows, unless a cut still has them.
    pub fn purge(&mut self, max_bytes: usize) {
        if self.frozen.keys().next().is_some_and(|cut| Some(*cut) < self.narrowed_at) {
            return;
        }
        let mut left_bytes = max_bytes.max(1);
        for (mut store, hashes) in self.tables.iter().flat_map(|(_, table)| table.with_hashes()) {
            let row_bytes = encoded_row_bytes(&store.spec).max(PURGED_ROW_BYTES);
            left_bytes =
                left_bytes.saturating_sub(store.purge(&hashes, left_bytes.div_ceil(row_bytes)) * row_bytes);
            if left_bytes == 0 {
                break;
            }
        }
    }

    /// Its IDs, once it may have rows of others.
    pub(super) fn owned(&self) -> Option<Owned> {
        self.narrowed_at.map(|_| Owned { seed: self.seed, portion: self.portion })
    }
}
