//! One table's rows in one stripe: an index, and the records that it points to.
//!
//! A record is the weights in their stored form, then the optimizer's state for each of them if it keeps any, and then, if rows
//! expire, the bits of the shard's age at the last push. So a table pays only for what it uses.
//!
//! The time goes to misses, one for the slot and then the record, and most of all to finding their pages. A
//! CPU looks several pages up at once only if the requests follow each other closely. So IDs go a block at a
//! time, and each kind of miss is started for the whole block by a loop that does nothing else. The rest is
//! instructions, which are fewest when the compiler knows the rows' width.

mod frozen;
mod lookup;
mod ranges;
mod removal;

use std::collections::BTreeSet;

use bytemuck::{cast_slice, cast_slice_mut};

pub(crate) use self::ranges::{Span, Whole, check_encoded, encoded_row_bytes};
use crate::admission::Counts;
use crate::batch::{ABSENT, Section};
use crate::cpu::{Spot, prefetch, prefetch_near, prefetch_unaligned, unrolled};
use crate::crowds::Crowds;
use crate::hash::Order;
use crate::index::{BLOCK_IDS, Index, Place};
use crate::optimizer::regularize;
use crate::slab::Slab;
use crate::storage::{narrow_row, widen_row};
use crate::{Storage, TableSpec, Wire, initial_row};

/// How many rows ahead of their use gradients and answers start on their way, and records are asked for again. A CPU
/// that is short of room for misses drops requests, so the second must come early enough to make up for the first.
const AHEAD_ROWS: usize = 12;
/// A block for this many IDs serves a small section. To clear one of the usual size takes longer than to look them up.
const FEW_IDS: usize = 32;

pub(crate) struct Store {
    /// With the present learning rate.
    pub(crate) spec: TableSpec,
    order: Order,
    index: Index,
    records: Slab<f32>,
    /// Records that no row has.
    holes: BTreeSet<usize>,
    /// Where tidying goes on.
    tidy_hash: u64,
    /// If the table has admission.
    counts: Option<Counts>,
    crowds: Crowds,
    frozen: frozen::Frozens,
}

/// Where the log stands at an entry.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub(crate) index: u64,
    /// The shard's.
    pub(crate) age_s: u32,
}

/// Room for the forms that one row passes through.
#[derive(Default)]
struct Scratch {
    /// A gradient as float32, if it does not come so.
    unpacked: Vec<[u8; 4]>,
    /// A gradient after clipping and weight decay.
    regularized: Vec<[u8; 4]>,
    /// The weights as float32, if they are not stored so.
    weights: Vec<f32>,
}

fn record_floats(spec: &TableSpec) -> usize {
    spec.weight_words() + spec.column_state_floats() + usize::from(spec.expire_after_s.is_some())
}

impl Store {
    /// The definition must be valid.
    pub(crate) fn new(spec: TableSpec, order: Order, stripe_bits: u32, stripe: usize) -> Self {
        Self {
            spec,
            order,
            index: Index::new(order, stripe_bits),
            records: Slab::new(record_floats(&spec)),
            holes: BTreeSet::new(),
            tidy_hash: 0,
            crowds: Crowds::new(&spec),
            frozen: frozen::Frozens::default(),
            counts: spec.admission.map(|rule| Counts::new(rule.candidates, stripe_bits, stripe)),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.index.len()
    }

    /// Whether it has neither a row nor a count.
    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0 && self.counts.as_ref().is_none_or(Counts::is_empty)
    }

    /// Without the holes, which are few and are filled first.
    pub(crate) fn memory_bytes(&self) -> usize {
        let hole_bytes = self.holes.len() * self.records.width() * size_of::<f32>();
        let count_bytes = self.counts.as_ref().map_or(0, Counts::memory_bytes) + self.crowds.memory_bytes();
        size_of::<Self>() + self.index.memory_bytes() + self.records.memory_bytes() - hole_bytes + count_bytes
    }

    /// Writes the weights of the IDs at these positions to the same positions among the rows in `out`, which are zeros.
    pub(crate) fn gather(&self, keys: &Section, positions: &[u32], out: &mut [u8]) {
        match positions.len() {
            ..=FEW_IDS => self.gather_in_blocks::<FEW_IDS>(keys, positions, out),
            _ => self.gather_in_blocks::<BLOCK_IDS>(keys, positions, out),
        }
    }

    #[inline(never)]
    fn gather_in_blocks<const IDS: usize>(&self, keys: &Section, positions: &[u32], out: &mut [u8]) {
        let (dim, mut block) = (self.spec.dim as usize, Block::<IDS>::new());
        for positions in positions.chunks(IDS) {
            self.find(keys.ids, positions, self.spec.weight_words(), &mut block);
            unrolled!(dim, |dim| self.gather_found((keys, positions), &block, dim, out));
        }
    }

    #[inline(always)]
    fn gather_found<const IDS: usize>(
        &self,
        (keys, positions): (&Section, &[u32]),
        block: &Block<IDS>,
        dim: usize,
        out: &mut [u8],
    ) {
        let wire = keys.wire(&self.spec);
        let (row_bytes, mut buffer) = (4 * wire.words(dim as u32) as usize, Vec::new());
        for (nth, (position, found)) in positions.iter().zip(&block.found).enumerate() {
            if let Some(ahead) = positions.get(nth + AHEAD_ROWS) {
                prefetch_near(Spot::of(out, *ahead as usize * row_bytes), row_bytes);
                prefetch_near(block.records[(nth + AHEAD_ROWS) % IDS], 4 * self.spec.storage.words(dim));
            }
            let weights = match found {
                Some((_, row)) => self.spec.storage.read(self.records.get(*row as usize), dim, &mut buffer),
                None if keys.is_lookup => {
                    out[*position as usize * row_bytes..][..ABSENT.len()].copy_from_slice(&ABSENT);
                    continue;
                }
                None => {
                    buffer.resize(dim, 0.0);
                    initial_row(&self.spec, block.ids[nth], &mut buffer);
                    &buffer
                }
            };
            wire.pack_over_zeros(&weights[..dim], &mut out[*position as usize * row_bytes..]);
        }
    }

    /// Applies the gradients at these positions, creating the rows that are missing and admitted. An ID may repeat.
    pub(crate) fn update(&mut self, section: &Section, positions: &[u32], at: Moment) {
        match positions.len() {
            ..=FEW_IDS => self.update_in_blocks::<FEW_IDS>(section, positions, at),
            _ => self.update_in_blocks::<BLOCK_IDS>(section, positions, at),
        }
    }

    #[inline(never)]
    fn update_in_blocks<const IDS: usize>(&mut self, section: &Section, positions: &[u32], at: Moment) {
        let (dim, mut block, mut scratch) = (self.spec.dim as usize, Block::<IDS>::new(), Scratch::default());
        for positions in positions.chunks(IDS) {
            positions.iter().take(AHEAD_ROWS).for_each(|position| prefetch_unaligned(section.row(*position)));
            self.find(section.ids, positions, self.records.width(), &mut block);
            unrolled!(dim, |dim| self.update_found(&block, (section, positions), dim, at, &mut scratch));
            // Insertions move slots, so they come last. The gradients of any one ID keep their order.
            for nth in (0..positions.len()).filter(|nth| block.found[*nth].is_none()) {
                let id = block.ids[nth];
                if self.admits(id) {
                    let place = self.find_or_insert(id, |spec, record| {
                        scratch.weights.resize(dim, 0.0);
                        initial_row(spec, id, &mut scratch.weights);
                        spec.storage.write(cast_slice(&scratch.weights), record);
                    });
                    let found = (place, self.index.slot_mut(place).row() as u32);
                    self.update_row(found, (section, positions[nth]), dim, at, &mut scratch);
                }
            }
        }
    }

    #[inline(always)]
    fn update_found<const IDS: usize>(
        &mut self,
        block: &Block<IDS>,
        (section, positions): (&Section, &[u32]),
        dim: usize,
        at: Moment,
        scratch: &mut Scratch,
    ) {
        for (nth, (position, found)) in positions.iter().zip(&block.found).enumerate() {
            if let Some(ahead) = positions.get(nth + AHEAD_ROWS) {
                // In a stripe the next gradient is not the neighbour, so nothing else asks for this one's last line.
                prefetch_unaligned(section.row(*ahead));
                prefetch_near(block.records[(nth + AHEAD_ROWS) % IDS], 4 * self.spec.storage.words(dim));
            }
            if let Some(found) = found {
                self.update_row(*found, (section, *position), dim, at, scratch);
            }
        }
    }

    /// Replaces a row or creates it, whatever its count. Without state among the values, the state starts anew.
    pub(crate) fn assign(&mut self, id: u64, values: &[[u8; 4]], age_s: u32) {
        self.forget_count(id);
        let place = self.find_or_insert(id, |_, _| {});
        let slot = self.index.slot_mut(place);
        let record = self.records.get_mut(slot.row());
        let (weights, state) = values.split_at(self.spec.dim as usize);
        let (columns, row_state) = state.split_at(state.len().min(self.spec.column_state_floats()));
        self.spec.storage.write(weights, record);
        let rest = &mut record[self.spec.weight_words()..];
        cast_slice_mut(&mut rest[..columns.len()]).copy_from_slice(columns);
        rest[columns.len()..].fill(0.0);
        slot.state = row_state.first().map_or(0.0, |state| f32::from_le_bytes(*state));
        note_age(&self.spec, record, age_s);
    }

    /// Notes the age in the rows that these IDs have, and changes nothing else.
    pub(crate) fn keep(&mut self, ids: &[[u8; 8]], positions: &[u32], age_s: u32) {
        let mut block = Block::<BLOCK_IDS>::new();
        for positions in positions.chunks(BLOCK_IDS) {
            self.find(ids, positions, 0, &mut block);
            for (_, row) in block.found[..positions.len()].iter().flatten() {
                note_age(&self.spec, self.records.get_mut(*row as usize), age_s);
            }
        }
    }

    /// Counts a push of an ID that had no row when its block began.
    fn admits(&mut self, id: u64) -> bool {
        let (Some(counts), Some(rule)) = (&mut self.counts, self.spec.admission) else { return true };
        self.index.search(id).is_ok() || counts.admits(self.order.hash(id), rule.pushes)
    }

    fn forget_count(&mut self, id: u64) {
        if let Some(counts) = &mut self.counts {
            counts.forget(self.order.hash(id));
        }
    }

    /// A new row's record is zeros when `initialize` gets it.
    #[inline(always)]
    fn find_or_insert(&mut self, id: u64, initialize: impl FnOnce(&TableSpec, &mut [f32])) -> Place {
        if self.crowds.is_outgrown(self.len()) {
            self.crowds.refine(self.order, self.index.ids());
        }
        self.index.find_or_insert(id, || {
            self.crowds.add(self.order, id);
            let hole = self.holes.pop_first().inspect(|hole| self.records.get_mut(*hole).fill(0.0));
            let record = hole.unwrap_or_else(|| self.records.push());
            initialize(&self.spec, self.records.get_mut(record));
            record
        })
    }

    /// Looks a block of IDs up, and starts the first `floats` of their records on their way.
    fn find<const IDS: usize>(
        &self,
        ids: &[[u8; 8]],
        positions: &[u32],
        floats: usize,
        block: &mut Block<IDS>,
    ) {
        for (id, position) in block.ids.iter_mut().zip(positions) {
            *id = u64::from_le_bytes(ids[*position as usize]);
        }
        let ids = &block.ids[..positions.len()];
        block.found[..ids.len()].fill(None);
        self.index.search_block::<IDS>(
            ids,
            #[inline(always)]
            |at, place, row| {
                block.found[at] = Some((place, row as u32));
                block.records[at] = Spot::of(self.records.get(row), 0);
            },
        );
        prefetch(&block.records[..ids.len()], floats * size_of::<f32>());
    }

    #[inline(always)]
    fn update_row(
        &mut self,
        (place, row): Found,
        (section, position): (&Section, u32),
        dim: usize,
        at: Moment,
        scratch: &mut Scratch,
    ) {
        let (gradient, factor) = (section.row(position), section.rate_factor.unwrap_or(1.0));
        let wire = section.wire(&self.spec);
        let gradient = if wire == Wire::Float32 {
            gradient
        } else {
            scratch.unpacked.resize(dim, [0; 4]);
            wire.unpack(gradient, &mut scratch.unpacked[..dim], f32::to_le_bytes);
            &scratch.unpacked
        };
        let (slot, record) = (self.index.slot_mut(place), self.records.get_mut(row as usize));
        let (stored, columns) = record.split_at_mut(self.spec.storage.words(dim));
        let is_narrow = self.spec.storage == Storage::Float16;
        let weights = if is_narrow { widen_row(stored, dim, &mut scratch.weights) } else { &mut *stored };
        let gradient = regularize(&self.spec, weights, gradient, &mut scratch.regularized);
        if section.refits_state {
            self.spec.optimizer.refit_state(&weights[..dim], columns);
        }
        self.spec.optimizer.update(&mut weights[..dim], columns, &mut slot.state, &gradient[..dim], factor);
        if is_narrow {
            narrow_row(&scratch.weights[..dim], stored, at.index, slot.id);
        }
        note_age(&self.spec, record, at.age_s);
    }
}

#[inline(always)]
fn note_age(spec: &TableSpec, record: &mut [f32], age_s: u32) {
    if let (Some(_), [.., last]) = (spec.expire_after_s, record) {
        *last = f32::from_bits(age_s);
    }
}

/// The place of an ID's slot, and the number of its record.
type Found = (Place, u32);

/// The outcome of looking up to so many IDs up.
struct Block<const IDS: usize> {
    ids: [u64; IDS],
    found: [Option<Found>; IDS],
    /// For an ID without a row, whatever was there before.
    records: [Spot; IDS],
}

impl<const IDS: usize> Block<IDS> {
    fn new() -> Self {
        Self { ids: [0; IDS], found: [None; IDS], records: [Spot::NOWHERE; IDS] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::Action;
    use crate::stripes::Stripes;
    use crate::{Init, Optimizer, TableId};

    /// The ID that has this hash.
    fn unhash(order: Order, hash: u64) -> u64 {
        let unmix = |mut x: u64| {
            x = (x ^ x >> 31 ^ x >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
            x = (x ^ x >> 27 ^ x >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
            x ^ x >> 30 ^ x >> 60
        };
        unmix(hash) ^ unmix(order.hash(0))
    }

    #[test]
    fn ids_chosen_to_collide_cost_little_memory_and_stay_in_one_range() {
        let order = Order::new(1);
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let hashes = (0..3000).map(|n| 5 << 32 | n).chain([0, u64::MAX]);
        let ids: Vec<_> = hashes.map(|hash| unhash(order, hash).to_le_bytes()).collect();
        let (table, positions) = (Stripes::new(spec, order), Vec::from_iter(0..ids.len() as u32));
        let values = &vec![(-1f32).to_le_bytes(); ids.len()];
        let section = Section {
            table: TableId(1),
            action: Action::Update,
            dim: 1,
            ids: &ids,
            values,
            rate_factor: None,
            refits_state: false,
            named_wire: None,
            is_lookup: false,
        };
        table.store(0).update(&section, &positions, Moment { index: 1, age_s: 0 });

        let mut weights = vec![0; 4 * ids.len()];
        table.store(0).gather(&section, &positions, &mut weights);
        assert_eq!(weights, 1f32.to_le_bytes().repeat(ids.len()));
        assert!(table.memory_bytes() < 2 << 20);
        let ranges = [0, 5, u32::MAX]
            .map(|from| table.whole().first_slots(from, 1))
            .map(|(slots, to)| (slots.len(), to));
        assert_eq!(ranges, [(1, Some(5)), (3000, Some(u32::MAX)), (1, None)]);
    }
}
