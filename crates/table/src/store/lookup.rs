//! Rows by their IDs, for a reader that must know which IDs have none. A pull would give it initial values instead.

use super::{AHEAD_ROWS, Whole};
use crate::Wire;
use crate::cpu::{Spot, prefetch, vectorized};
use crate::index::BLOCK_IDS;

/// An ID and its record.
type Row<'a> = (u64, &'a [f32]);

impl Whole<'_> {
    /// The rows of these IDs, and the IDs that have none. Each comes once, in no useful order.
    pub(crate) fn look_up(&self, mut ids: Vec<u64>) -> (Vec<Row<'_>>, Vec<u64>) {
        ids.sort_unstable();
        ids.dedup();
        if self.stores.len() > 1 {
            ids.sort_by_cached_key(|id| self.stripe_of(*id));
        }
        let (mut found, mut absent) = (Vec::with_capacity(ids.len()), Vec::new());
        let stripes = ids.chunk_by(|one, next| self.stripe_of(*one) == self.stripe_of(*next));
        for block in stripes.flat_map(|ids| ids.chunks(BLOCK_IDS)) {
            let (store, mut rows) = (&self.stores[self.stripe_of(block[0])], [None; BLOCK_IDS]);
            store.index.search_block(block, |at, _, row| rows[at] = Some(row));
            for (id, row) in block.iter().zip(rows) {
                match row {
                    Some(row) => found.push((*id, store.records.get(row))),
                    None => absent.push(*id),
                }
            }
        }
        (found, absent)
    }

    /// Appends their weights.
    pub(crate) fn pack_weights(&self, rows: &[Row], wire: Wire, out: &mut Vec<u8>) {
        let (spec, mut buffer) = (self.spec(), Vec::new());
        vectorized(
            #[inline(always)]
            || {
                for (at, (_, record)) in rows.iter().enumerate() {
                    if let Some((_, ahead)) = rows.get(at + AHEAD_ROWS) {
                        prefetch(&[Spot::of(ahead, 0)], spec.weight_words() * size_of::<f32>());
                    }
                    wire.pack(spec.storage.read(record, spec.dim as usize, &mut buffer), out);
                }
            },
        );
    }
}
