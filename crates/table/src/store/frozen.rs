//! A table as it was at one index of the log, for a snapshot to read while pushes go on.
//!
//! Freezing copies nothing. A row is put aside just before its first change, and an ID that had no row is noted just
//! before it may get one. So the table at that index is what was put aside, and the live rows of all other IDs.

use std::collections::BTreeMap;

use super::{Store, Whole};
use crate::cpu::{Spot, prefetch};
use crate::hash::stripe_of;
use crate::index::{BLOCK_IDS, Index, Slot};

/// The record of the IDs that had no row.
const NO_ROW: usize = 0;
/// Only the first chunk grows by steps.
const CHUNK_RECORDS: usize = 128;

/// One stripe's old rows.
pub(super) struct Frozen {
    /// Rows with a lesser cursor hash have been read, and are no longer put aside.
    from_hash: u32,
    index: Index,
    /// Of a record.
    floats: usize,
    /// The records, numbered from 1. A slab would take huge pages, for which all of a node's shards would stop at once.
    chunks: Vec<Vec<f32>>,
}

/// By the index in the log. It is empty unless a snapshot is being written.
pub(super) type Frozens = BTreeMap<u64, Frozen>;

impl Frozen {
    /// The first state of an ID holds.
    fn put_aside(&mut self, id: u64, row: Option<(f32, &[f32])>) {
        let mut state = None;
        let place = self.index.find_or_insert(id, || {
            let Some((old_state, old)) = row else { return NO_ROW };
            let chunk_floats = CHUNK_RECORDS * self.floats;
            if self.chunks.last().is_none_or(|last| last.len() == chunk_floats) {
                self.chunks.push(Vec::with_capacity(if self.chunks.is_empty() { 0 } else { chunk_floats }));
            }
            let last = self.chunks.len() - 1;
            self.chunks[last].extend_from_slice(old);
            state = Some(old_state);
            last * CHUNK_RECORDS + self.chunks[last].len() / self.floats
        });
        if let Some(state) = state {
            self.index.slot_mut(place).state = state;
        }
    }

    fn row(&self, slot: &Slot) -> Option<(f32, &[f32])> {
        let record = slot.row().checked_sub(1)?;
        Some((
            slot.state,
            &self.chunks[record / CHUNK_RECORDS][record % CHUNK_RECORDS * self.floats..][..self.floats],
        ))
    }

    fn memory_bytes(&self) -> usize {
        let chunk_floats = self.chunks.last().map_or(0, Vec::capacity);
        size_of::<Self>()
            + self.index.memory_bytes()
            + self.chunks.len() * (size_of::<Vec<f32>>() + chunk_floats * size_of::<f32>())
    }
}

impl Store {
    /// Must come before any change to the rows of these IDs.
    #[inline(always)]
    pub(crate) fn preserve(&mut self, ids: impl Iterator<Item = u64>) {
        if !self.frozen.is_empty() {
            self.put_aside(&ids.collect::<Vec<_>>());
        }
    }

    fn put_aside(&mut self, ids: &[u64]) {
        for frozen in self.frozen.values_mut() {
            let mut unread = ids.to_vec();
            unread.retain(|id| self.order.cursor_hash(*id) >= frozen.from_hash);
            for block in unread.chunks(BLOCK_IDS) {
                let mut is_known = [false; BLOCK_IDS];
                frozen.index.search_block::<BLOCK_IDS>(block, |at, _, _| is_known[at] = true);
                let new: Vec<_> = (0..block.len()).filter(|at| !is_known[*at]).map(|at| block[at]).collect();
                // The change that follows would miss these slots and records anyway, and now finds them cached.
                let (mut places, mut spots) = ([None; BLOCK_IDS], [Spot::NOWHERE; BLOCK_IDS]);
                self.index.search_block::<BLOCK_IDS>(&new, |at, place, row| {
                    (places[at], spots[at]) = (Some(place), Spot::of(self.records.get(row), 0));
                });
                prefetch(&spots[..new.len()], self.records.width() * size_of::<f32>());
                for (id, place) in new.into_iter().zip(places) {
                    let slot = place.map(|place| *self.index.slot_mut(place));
                    frozen.put_aside(id, slot.map(|slot| (slot.state, self.records.get(slot.row()))));
                }
            }
        }
    }
}

impl Whole<'_> {
    /// Keeps the rows as they are now, under this index.
    pub(crate) fn freeze(&mut self, index: u64) {
        let stripe_bits = self.stores.len().ilog2();
        for store in &mut self.stores {
            let floats = store.records.width();
            let frozen = Frozen {
                from_hash: 0,
                index: Index::new(store.order, stripe_bits),
                floats,
                chunks: Vec::new(),
            };
            store.frozen.insert(index, frozen);
        }
    }

    /// Lets go of the rows before a cursor's hash, or without one of all.
    pub(crate) fn thaw(&mut self, index: u64, to_hash: Option<u32>) {
        let read_stripes = to_hash.map_or(usize::MAX, |hash| stripe_of(hash, self.stores.len()));
        for (stripe, store) in self.stores.iter_mut().enumerate() {
            if stripe < read_stripes {
                store.frozen.remove(&index);
            } else if let Some((frozen, to_hash)) = store.frozen.get_mut(&index).zip(to_hash) {
                frozen.from_hash = frozen.from_hash.max(to_hash);
            }
        }
    }

    /// Takes on what the same table has put aside while it was one store.
    pub(crate) fn inherit_frozen(&mut self, undivided: &Store) {
        for (index, old) in &undivided.frozen {
            self.freeze(*index);
            for slot in old.index.ordered(0) {
                let stripe = self.stripe_of(slot.id);
                let new = self.stores[stripe].frozen.get_mut(index).expect("it was just frozen");
                new.put_aside(slot.id, old.row(&slot));
            }
            self.thaw(*index, Some(old.from_hash));
        }
    }

    pub(crate) fn frozen_bytes(&self, index: u64) -> usize {
        self.stores.iter().filter_map(|store| store.frozen.get(&index)).map(Frozen::memory_bytes).sum()
    }

    /// As [`Self::first_slots`], at the index, and with the rows' records. A page ends with its stripe, and may be
    /// empty. `None` if those rows have been thawed, or were never frozen.
    #[allow(clippy::type_complexity)]
    pub(crate) fn frozen_rows(
        &self,
        index: u64,
        from_hash: u32,
        max_rows: usize,
    ) -> Option<(Vec<(Slot, &[f32])>, Option<u32>)> {
        let stripe = stripe_of(from_hash, self.stores.len());
        let store = &*self.stores[stripe];
        let frozen = store.frozen.get(&index).filter(|frozen| frozen.from_hash <= from_hash)?;
        let hash = |slot: &Slot| u64::from(store.order.cursor_hash(slot.id));

        // Each of the two gives at most half of the page.
        let mut to_hash = ((stripe as u64 + 1) << u32::BITS) / self.stores.len() as u64;
        let [live, old] = [&store.index, &frozen.index].map(|index| {
            let mut slots: Vec<Slot> = Vec::new();
            for slot in index.ordered(u64::from(from_hash) << 32) {
                let is_full = slots.len() >= max_rows / 2;
                if hash(&slot) >= to_hash
                    || (is_full && slots.last().is_some_and(|it| hash(it) < hash(&slot)))
                {
                    to_hash = to_hash.min(hash(&slot));
                    break;
                }
                slots.push(slot);
            }
            slots
        });
        let unchanged = live.iter().filter(|slot| frozen.index.search(slot.id).is_err());
        let unchanged = unchanged.map(|slot| (*slot, store.records.get(slot.row())));
        let old = old.iter().filter_map(|slot| Some((*slot, frozen.row(slot)?.1)));
        let rows = unchanged.chain(old).filter(|(slot, _)| hash(slot) < to_hash).collect();
        Some((rows, to_hash.try_into().ok()))
    }
}
