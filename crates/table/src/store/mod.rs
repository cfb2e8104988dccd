//! One table's rows in one stripe: an index, and the records that it points to.
//!
//! A record is the weights, then the optimizer's state for each of them if it keeps any, in their stored forms. What
//! a lifetime needs lies [beside it](marks). So a table pays only for what it uses.

mod bits;
mod block;
mod ceded;
mod chores;
mod due;
mod eviction;
mod frozen;
mod gather;
mod heat;
mod inflow;
mod lookup;
mod marks;
mod pools;
mod ranges;
mod removal;
mod update;
mod window;

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

pub(crate) use self::ceded::Owned;
pub(crate) use self::chores::SHED_BYTES;
pub(crate) use self::frozen::Clocks;
pub(crate) use self::inflow::Chunk;
pub(crate) use self::marks::Mark;
use self::marks::Marks;
pub(crate) use self::pools::{Division, Trim, kept_rows, most_by_chance};
pub(crate) use self::ranges::{
    Span, Whole, check_encoded, encoded_row_bytes, retain_encoded, slot_state_bytes,
};
pub(crate) use self::window::{Run, Window};
use crate::admission::Counts;
use crate::cpu::{Spot, prefetch};
use crate::crowds::Crowds;
use crate::hash::Order;
use crate::index::{BLOCK_IDS, Index, Place};
use crate::slab::Slab;
use crate::{TableSpec, Tally};
pub(crate) use marks::rank_by_age;

/// How many rows ahead of their use gradients and answers start on their way, and records are asked for again. A CPU
/// that is short of room for misses drops requests, so the second must come early enough to make up for the first.
pub(crate) const AHEAD_ROWS: usize = 12;
/// Likewise for the holes that new rows fill, whose rows were evicted for being cold.
const AHEAD_HOLES: usize = 1;
/// What gathers and updates of existing rows read of a store, with its lock. It need not start on a line.
const HOT_BYTES: usize = crate::cpu::CACHE_LINE_BYTES + std::mem::offset_of!(Store, holes);

/// The fields up to `holes` are [needed by every section](HOT_BYTES).
#[repr(C)]
pub(crate) struct Store {
    /// With the present learning rate.
    pub(crate) spec: TableSpec,
    order: Order,
    index: Index,
    records: Slab<f32>,
    marks: Option<Box<Marks>>,
    /// Records that no row has.
    holes: BTreeSet<usize>,
    /// Where tidying goes on.
    tidy_hash: u64,
    /// If the table has admission.
    counts: Option<Counts>,
    crowds: Crowds,
    cession: Option<Box<ceded::Cession>>,
    frozen: frozen::Frozens,
    /// While somebody reads the table's changes: the entries that have evicted rows since those were last collected, and the IDs.
    pub(crate) evicted: Option<Vec<(u64, u64)>>,
    pub(crate) tally: Tally,
    /// The first entry that the tally lacks.
    pub(crate) tallies_from: u64,
}

/// Where the log stands at an entry.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub(crate) index: u64,
    /// The shard's.
    pub(crate) age_s: u32,
}

impl TableSpec {
    pub(crate) fn record_floats(&self) -> usize {
        self.weight_words() + self.state.words(self.column_state_floats())
    }

    /// Fills a record. The state that `columns` lacks starts anew.
    #[inline(always)]
    fn write_record(&self, weights: &[[u8; 4]], columns: &[[u8; 4]], record: &mut [f32]) {
        self.storage.write(weights, record);
        let stored = &mut record[self.weight_words()..];
        self.state.write(columns, self.initial_accumulator, self.column_state_floats(), stored);
    }
}

impl Store {
    /// The definition must be valid.
    pub(crate) fn new(
        spec: TableSpec,
        division: Option<Division>,
        order: Order,
        stripe_bits: u32,
        stripe: usize,
    ) -> Self {
        let mut records = Slab::new(spec.record_floats());
        records.bound(Division::stripe_rows(division, stripe_bits));
        Self {
            spec,
            order,
            index: Index::new(order, stripe_bits),
            records,
            holes: BTreeSet::new(),
            tidy_hash: 0,
            crowds: Crowds::new(&spec),
            frozen: frozen::Frozens::default(),
            marks: Marks::new(&spec, division, (order, stripe_bits, stripe)),
            evicted: None,
            cession: None,
            tally: Tally::default(),
            tallies_from: 0,
            counts: spec.admission.map(|rule| Counts::new(rule.candidates, stripe_bits, stripe)),
        }
    }

    pub(crate) fn lock(store: &Mutex<Self>) -> MutexGuard<'_, Self> {
        store.lock().expect("no work on rows panics")
    }

    pub(crate) fn len(&self) -> usize {
        self.index.len()
    }

    /// Whether it has neither a row nor a count.
    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0 && !self.has_counts()
    }

    pub(crate) fn has_counts(&self) -> bool {
        self.counts.as_ref().is_some_and(|counts| !counts.is_empty())
    }

    /// Without the holes, which are few and are filled first.
    pub(crate) fn memory_bytes(&self) -> usize {
        let hole_bytes = self.holes.len() * self.records.width() * size_of::<f32>();
        let count_bytes = self.counts.as_ref().map_or(0, Counts::memory_bytes) + self.crowds.memory_bytes();
        let row_bytes = self.records.memory_bytes() + self.marks.as_deref().map_or(0, Marks::memory_bytes);
        size_of::<Self>() + self.index.memory_bytes() + row_bytes - hole_bytes + count_bytes
    }

    /// No [crowd](crate::crowds) is larger.
    pub(crate) fn largest_crowd(&self, node_bytes: u64) -> u64 {
        self.crowds.largest(node_bytes)
    }

    /// Replaces a row or creates it, whatever its count. Without state among the values, the state starts anew.
    pub(crate) fn assign(&mut self, id: u64, values: &[[u8; 4]], age_s: u32) {
        self.forget_count(id);
        let place = self.find_or_insert(id, |_, _| {});
        let slot = self.index.slot_mut(place);
        let record = self.records.get_mut(slot.row());
        let (values, mark) = values.split_at(values.len().min(self.spec.whole_row_floats() as usize));
        let (weights, state) = values.split_at(self.spec.dim as usize);
        let (columns, row_state) = state.split_at(state.len().min(self.spec.column_state_floats()));
        self.spec.write_record(weights, columns, record);
        slot.state =
            row_state.first().map_or(self.spec.initial_row_state(), |state| f32::from_le_bytes(*state));
        let record = slot.row();
        match (&mut self.marks, mark.first_chunk()) {
            (Some(marks), Some(floats)) => {
                marks.set(id, record, Mark::from_floats(floats.map(f32::from_le_bytes), age_s));
            }
            _ => self.note_use(id, record, age_s),
        }
    }

    /// Notes the age in the rows that these IDs have, and changes nothing else.
    pub(crate) fn keep(&mut self, ids: impl Iterator<Item = u64>, age_s: u32) {
        let (Some(marks), mut ids) = (&mut self.marks, ids.peekable()) else { return };
        while ids.peek().is_some() {
            let block = Vec::from_iter(ids.by_ref().take(BLOCK_IDS));
            self.index.search_block(&block, |_, _, row| marks.note_age(row, age_s));
        }
    }

    /// Counts a push of an ID that had no row when its section began.
    fn admits(&mut self, id: u64) -> bool {
        let (Some(counts), Some(rule)) = (&mut self.counts, self.spec.admission) else { return true };
        self.index.search(id).is_ok() || counts.admits(self.order.hash(id), rule.pushes)
    }

    pub(crate) fn set_count(&mut self, id: u64, count: u8) {
        self.forget_count(id);
        if let Some(counts) = self.counts.as_mut().filter(|_| count > 0 && self.index.search(id).is_err()) {
            counts.insert(self.order.hash(id), count);
        }
    }

    fn forget_count(&mut self, id: u64) {
        if let Some(counts) = &mut self.counts {
            counts.forget(self.order.hash(id));
        }
    }

    #[inline(always)]
    fn prefetch_insertion(&self, id: u64) {
        prefetch(&[Spot::at(self.index.lines()(id)), self.crowds.spot(self.order, id)], 1);
    }

    /// A new row's record is zeros when `initialize` gets it.
    #[inline(always)]
    fn find_or_insert(&mut self, id: u64, initialize: impl FnOnce(&TableSpec, &mut [f32])) -> Place {
        if self.crowds.is_outgrown(self.len()) {
            self.crowds.refine(self.order, self.index.ids());
        }
        let rows_before = self.len();
        let place = self.index.find_or_insert(id, || {
            self.crowds.add(self.order, id);
            let hole = self.holes.pop_first().inspect(|hole| self.records.get_mut(*hole).fill(0.0));
            if let Some(later) = self.holes.iter().nth(AHEAD_HOLES).map(|hole| self.records.get(*hole)) {
                prefetch(&[Spot::of(later, 0)], size_of_val(later));
            }
            let record = hole.unwrap_or_else(|| {
                self.marks.iter_mut().for_each(|marks| marks.push());
                self.records.push()
            });
            self.marks.iter_mut().for_each(|marks| marks.add(id, record));
            self.frozen.note_new(record);
            initialize(&self.spec, self.records.get_mut(record));
            record
        });
        if self.len() > rows_before {
            self.count_row(id, 1);
            self.index.slot_mut(place).state = self.spec.initial_row_state();
        }
        place
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::{Action, Section};
    use crate::stripes::Stripes;
    use crate::{Init, Optimizer, TableId};

    #[test]
    fn ids_chosen_to_collide_cost_little_memory_and_stay_in_one_range() {
        let order = Order::new(1);
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let hashes = (0..3000).map(|n| 5 << 32 | n).chain([0, u64::MAX]);
        let ids: Vec<_> = hashes.map(|hash| order.id(hash).to_le_bytes()).collect();
        let (table, mut window) = (Stripes::new(spec, None, order), Window::default());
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
            spares_rows: false,
            packed_ids: &[],
        };
        window.add(Run { section, stores: table.stores(), positions: None, row_bytes: 0 });
        window.update(Moment { index: 1, age_s: 0 }, &[]);

        let mut weights = crate::answer::Answer::zeroed(4 * ids.len());
        window.gather(&mut weights.pen());
        assert_eq!(weights.finish(), 1f32.to_le_bytes().repeat(ids.len()));
        assert!(table.memory_bytes() < 2 << 20);
        let ranges = [0, 5, u32::MAX]
            .map(|from| table.whole().first_slots(from, 1))
            .map(|(slots, to)| (slots.len(), to));
        assert_eq!(ranges, [(1, Some(5)), (3000, Some(u32::MAX)), (1, None)]);
    }
}
