//! A table as it was at one index of the log, for a snapshot to read while pushes go on.
//!
//! Freezing copies nothing. A row is put aside just before its first change, and an ID that had no row is noted just
//! before it may get one, with its count for admission as its state.
//! So the table at that index is what was put aside, and the live rows of all other IDs.

use std::sync::Arc;

use super::marks::{Marks, Use};
use super::ranges::{Listing, encoded_row_bytes};
use super::{Store, Whole};
use crate::USE_FLOATS;
use crate::admission::{self, ENCODED_BUCKET_BYTES};
use crate::cpu::{Spot, prefetch};
use crate::cut::{Account, Charge, Unread};
use crate::hash::stripe_of;
use crate::index::{BLOCK_IDS, Index, Slot};

/// The record of the IDs that had no row.
const NO_ROW: usize = 0;
/// Only the first chunk grows by steps.
const CHUNK_RECORDS: usize = 128;
/// The most that an ID takes in a large index.
const SLOT_BYTES: usize = 40;
/// What the allocator adds to the few small blocks that even one old row needs.
const OVERHEAD_BYTES: usize = 256;

/// One stripe's old rows.
pub(super) struct Frozen {
    charge: Charge,
    index: Index,
    /// Of a record, and of its row's [use](crate::USE_FLOATS) if the table keeps that.
    floats: usize,
    /// The records, numbered from 1. A slab would take huge pages, for which all of a node's shards would stop at once.
    chunks: Vec<Vec<f32>>,
}

/// One for each cut since which a row has changed. Every table of every replica has them, so none take no memory.
#[derive(Default)]
pub(super) struct Frozens(Vec<Frozen>);

impl Frozens {
    fn get(&self, index: u64) -> Option<&Frozen> {
        self.0.iter().find(|frozen| frozen.charge.account.index == index)
    }

    fn remove(&mut self, index: u64) {
        self.0.retain(|frozen| frozen.charge.account.index != index);
        self.0.shrink_to_fit();
    }
}

impl Frozen {
    /// The first state of an ID holds.
    fn put_aside(&mut self, id: u64, old_state: f32, row: Option<&[f32]>, mark: Use) {
        let mut state = None;
        let place = self.index.find_or_insert(id, || {
            state = Some(old_state);
            let Some(old) = row else { return NO_ROW };
            let chunk_floats = CHUNK_RECORDS * self.floats;
            if self.chunks.last().is_none_or(|last| last.len() == chunk_floats) {
                self.chunks.push(Vec::with_capacity(if self.chunks.is_empty() { 0 } else { chunk_floats }));
            }
            let last = self.chunks.len() - 1;
            // A row that is inherited from before a change of lifetime may have a use, or lack one.
            let old = &old[..old.len().min(self.floats)];
            self.chunks[last].extend_from_slice(old);
            self.chunks[last].extend_from_slice(&mark[..self.floats - old.len()]);
            last * CHUNK_RECORDS + self.chunks[last].len() / self.floats
        });
        if let Some(state) = state {
            self.index.slot_mut(place).state = state;
        }
    }

    fn row(&self, slot: &Slot) -> Option<&[f32]> {
        let record = slot.row().checked_sub(1)?;
        Some(&self.chunks[record / CHUNK_RECORDS][record % CHUNK_RECORDS * self.floats..][..self.floats])
    }

    fn memory_bytes(&self) -> usize {
        let chunk_floats = self.chunks.last().map_or(0, Vec::capacity);
        size_of::<Self>()
            + OVERHEAD_BYTES
            + self.index.memory_bytes()
            + self.chunks.len() * (size_of::<Vec<f32>>() + chunk_floats * size_of::<f32>())
    }
}

impl Store {
    /// Must come before any change to the rows of these IDs.
    #[inline(always)]
    pub(crate) fn preserve(&mut self, ids: impl Iterator<Item = u64>, cuts: &[Unread]) {
        if !cuts.is_empty() {
            let ids: Vec<_> = ids.collect();
            cuts.iter().for_each(|cut| self.put_aside(ids.clone(), cut));
        }
    }

    fn put_aside(&mut self, mut ids: Vec<u64>, Unread { account, from_hash }: &Unread) {
        ids.retain(|id| self.order.cursor_hash(*id) >= *from_hash);
        if ids.is_empty() {
            return;
        }
        let (at, row_bytes) = (self.place_of(account), self.records.width() * size_of::<f32>());
        let frozen = &mut self.frozen.0[at];
        for block in ids.chunks(BLOCK_IDS) {
            let mut is_known = [false; BLOCK_IDS];
            frozen.index.search_block(block, |at, _, _| is_known[at] = true);
            let new: Vec<_> = (0..block.len()).filter(|at| !is_known[*at]).map(|at| block[at]).collect();
            if new.is_empty() {
                continue;
            }
            // The change that follows would miss these slots and records anyway, and now finds them cached.
            let (mut places, mut spots) = ([None; BLOCK_IDS], [Spot::NOWHERE; BLOCK_IDS]);
            self.index.search_block(&new, |at, place, row| {
                (places[at], spots[at]) = (Some(place), Spot::of(self.records.get(row), 0));
            });
            if !frozen.charge.ask(places.iter().flatten().count() * row_bytes + new.len() * SLOT_BYTES) {
                return self.frozen.remove(account.index);
            }
            prefetch(&spots[..new.len()], row_bytes);
            for (id, place) in new.into_iter().zip(places) {
                let slot = place.map(|place| *self.index.slot_mut(place));
                let mark = slot.map(|slot| Marks::of(self.marks.as_deref(), &slot, account.age_s));
                let mark = mark.map_or(Use::default(), |mark| mark.to_floats(account.age_s));
                let count =
                    || self.counts.as_ref().map_or(0, |counts| counts.count(self.order.hash(id))) as f32;
                let state = slot.map_or_else(count, |slot| slot.state);
                frozen.put_aside(id, state, slot.map(|slot| self.records.get(slot.row())), mark);
            }
            frozen.charge.settle(frozen.memory_bytes());
        }
    }

    /// Where this cut's old rows are among the others'. It makes the place if there is none.
    fn place_of(&mut self, account: &Arc<Account>) -> usize {
        let all = &mut self.frozen.0;
        all.iter().position(|frozen| frozen.charge.account.index == account.index).unwrap_or_else(|| {
            all.reserve_exact(1);
            all.push(Frozen {
                charge: Charge::new(account.clone()),
                index: self.index.empty_like(),
                floats: self.records.width() + self.marks.as_ref().map_or(0, |_| USE_FLOATS as usize),
                chunks: Vec::new(),
            });
            all.len() - 1
        })
    }
}

impl Whole<'_> {
    /// Lets go of the stripes before a cursor's hash, or without one of all.
    pub(crate) fn thaw(&mut self, index: u64, to_hash: Option<u32>) {
        let read_stripes = to_hash.map_or(usize::MAX, |hash| stripe_of(hash, self.stores.len()));
        self.stores.iter_mut().take(read_stripes).for_each(|store| store.frozen.remove(index));
    }

    /// Takes on what the same table has put aside in one of its former stripes.
    pub(crate) fn inherit_frozen(&mut self, former: &Store) {
        for old in &former.frozen.0 {
            for slot in old.index.ordered(0) {
                let stripe = self.stripe_of(slot.id);
                let at = self.stores[stripe].place_of(&old.charge.account);
                self.stores[stripe].frozen.0[at].put_aside(
                    slot.id,
                    slot.state,
                    old.row(&slot),
                    Use::default(),
                );
            }
        }
        for new in self.stores.iter_mut().flat_map(|store| &mut store.frozen.0) {
            new.charge.settle(new.memory_bytes());
        }
    }

    /// As [`Self::first_slots`], at the index, and with the rows' records. A page ends with its stripe, and may be
    /// empty. Those rows must be frozen, and unread.
    pub(crate) fn frozen_rows(
        &self,
        &Account { index, age_s, .. }: &Account,
        from_hash: u32,
        max_rows: usize,
    ) -> Listing<'_> {
        let stripe = stripe_of(from_hash, self.stores.len());
        let store = &*self.stores[stripe];
        let frozen = store.frozen.get(index);
        let hash = |slot: &Slot| u64::from(store.order.cursor_hash(slot.id));

        // Each of the two gives at most half of the page.
        let mut to_hash = ((stripe as u64 + 1) << u32::BITS) / self.stores.len() as u64;
        let counted = store.counts.as_ref().zip(store.spec.admission.map(|rule| rule.candidates));
        if let Some((counts, candidates)) = counted {
            let max_buckets =
                max_rows.saturating_mul(encoded_row_bytes(&store.spec)) / ENCODED_BUCKET_BYTES / 4;
            let end = admission::span_end(candidates, [counts].into_iter(), (from_hash, None), max_buckets);
            to_hash = end.map_or(to_hash, |end| to_hash.min(end.into()));
        }
        let [live, old] = [Some(&store.index), frozen.map(|it| &it.index)].map(|index| {
            let mut slots: Vec<Slot> = Vec::new();
            for slot in index.into_iter().flat_map(|index| index.ordered(u64::from(from_hash) << 32)) {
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
        let (next_hash, is_unchanged) =
            (to_hash.try_into().ok(), |id| frozen.is_none_or(|it| it.index.search(id).is_err()));
        let live_counts = counted.into_iter().flat_map(|(counts, candidates)| {
            let buckets = admission::buckets_between(candidates, from_hash, next_hash);
            counts
                .list(buckets.start..buckets.end + 1)
                .map(|(hash, count)| (store.order.id(hash), count.into()))
        });
        let old_counts =
            old.iter().filter(|it| it.row() == NO_ROW && it.state > 0.0).map(|it| (it.id, it.state));
        let is_within = |id| (from_hash.into()..to_hash).contains(&u64::from(store.order.cursor_hash(id)));
        let counts = live_counts
            .filter(|(id, _)| is_unchanged(*id))
            .chain(old_counts)
            .filter(|(id, _)| is_within(*id));
        let unchanged = live.iter().filter(|slot| is_unchanged(slot.id));
        let mark = |slot| Marks::of(store.marks.as_deref(), slot, age_s).to_floats(age_s);
        let unchanged = unchanged.map(|slot| (*slot, store.records.get(slot.row()), mark(slot)));
        let old = old.iter().filter_map(|slot| {
            let (record, mark) = frozen?.row(slot)?.split_at(store.records.width());
            Some((*slot, record, mark.try_into().unwrap_or_default()))
        });
        let rows = unchanged.chain(old).filter(|(slot, ..)| hash(slot) < to_hash).collect();
        Listing { rows, counts: counts.collect(), next_hash }
    }
}
