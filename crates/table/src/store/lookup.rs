//! Rows by their IDs, for a reader that must know which IDs have none. A pull would give it initial values instead.

use super::{AHEAD_ROWS, Whole};
use crate::Wire;
use crate::cpu::{Spot, prefetch, vectorized};
use crate::hash::stripe_of;
use crate::index::{BLOCK_IDS, MOST_ROW_BYTES};

/// An ID and its record.
type Row<'a> = (u64, &'a [f32]);

impl Whole<'_> {
    /// The rows of these IDs, and the IDs that have none. Each comes once, in no useful order, unless it is ceded.
    pub(crate) fn look_up(&self, ids: &[u64]) -> (Vec<Row<'_>>, Vec<u64>) {
        let mut ids = self.distinct(ids);
        ids.retain(|id| !self.stores[0].is_ceded(*id));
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

    pub(crate) fn has_row(&self, id: u64) -> bool {
        self.stores[self.stripe_of(id)].index.search(id).is_ok()
    }

    /// Whether rows for these IDs, which have none, would make some crowd too large. An ID may repeat.
    pub(crate) fn would_overcrowd(&self, ids: impl Iterator<Item = u64>, node_bytes: u64) -> bool {
        let (order, rule) = (self.stores[0].order, self.stores[0].crowds.rule);
        let mut ids: Vec<_> = ids.collect();
        ids.sort_unstable_by_key(|id| order.hash(*id));
        ids.dedup();
        ids.chunk_by(|one, next| rule.crowd(order, *one) == rule.crowd(order, *next)).any(|new| {
            let (store, crowd) = (&self.stores[self.stripe_of(new[0])], rule.crowd(order, new[0]));
            let Some(room) = rule.max_rows(node_bytes).checked_sub(new.len()) else { return true };
            store.crowds.most_rows(crowd) > room
                && (store.index.ordered(u64::from(crowd << crate::crowds::SHIFT) << u32::BITS))
                    .take_while(|slot| rule.crowd(order, slot.id) == crowd)
                    .nth(room)
                    .is_some()
        })
    }

    /// What it adds to the memory to update and assign these IDs, which have no rows. An ID may repeat.
    pub(crate) fn growth_bytes(&self, mut updated: Vec<u64>, mut assigned: Vec<u64>) -> u64 {
        let is_admitted = |pushes: &&[u64]| {
            let store = &self.stores[self.stripe_of(pushes[0])];
            store.counts.as_ref().zip(store.spec.admission).is_none_or(|(counts, rule)| {
                counts.count(store.order.hash(pushes[0])) as usize + pushes.len() >= rule.pushes.into()
            })
        };
        updated.sort_unstable();
        assigned.extend(updated.chunk_by(u64::eq).filter(is_admitted).map(|pushes| pushes[0]));
        drop(updated);
        assigned.sort_unstable_by_key(|id| self.stores[0].order.hash(*id));
        assigned.dedup();
        let stripes = assigned.chunk_by(|one, next| self.stripe_of(*one) == self.stripe_of(*next));
        let split_bytes: usize =
            stripes.map(|ids| self.stores[self.stripe_of(ids[0])].index.split_bytes(ids)).sum();
        let rows = assigned.len() as u64;
        rows * self.spec().record_bytes() + (rows * MOST_ROW_BYTES).max(split_bytes as u64)
    }

    /// Stripe after stripe. One pass deals them out by their hashes, and leaves only an ID or two to be sorted at a time.
    fn distinct(&self, ids: &[u64]) -> Vec<u64> {
        let (order, buckets) = (self.stores[0].order, ids.len().next_power_of_two().max(self.stores.len()));
        let bucket = |id: u64| stripe_of(order.cursor_hash(id), buckets);
        let mut ends = vec![0; buckets + 1];
        ids.iter().for_each(|id| ends[bucket(*id) + 1] += 1);
        (0..buckets).for_each(|at| ends[at + 1] += ends[at]);
        let (mut sorted, mut start) = (vec![0; ids.len()], 0);
        for id in ids {
            let end = &mut ends[bucket(*id)];
            sorted[*end] = *id;
            *end += 1;
        }
        for end in ends {
            sorted[std::mem::replace(&mut start, end)..end].sort_unstable();
        }
        sorted.dedup();
        sorted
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
