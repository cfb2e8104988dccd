//! One table's rows in one shard, divided by the leading bits of their hashes so that threads can work side by side.
//!
//! A table starts as one store, and is divided once, when it has grown. So stripes add nothing to what a small table
//! costs. How a table is divided shows in no result: replicas with different numbers of threads stay identical.
//!
//! Dividing copies the table, so it cannot be left until its shard is busy. All shards of a table get that large together.
//! While one is being divided, the others go on undivided and try again at their next push.

use std::sync::{Arc, Mutex, MutexGuard, TryLockError};

use crate::cut::Unread;
use crate::hash::Order;
use crate::store::{Division, Moment, Owned, Store, Trim, Whole};
use crate::{TableSpec, Tally, Usage};

/// What a row of a usual width takes. A table of wider rows is divided with fewer of them.
const USUAL_ROW_BYTES: usize = 256;
const ROWS_COPIED_AT_ONCE: usize = 1024;
/// So many of a push's IDs are looked up, to estimate how many are new.
const SAMPLED_IDS: usize = 16;
/// A smaller table is divided at once, even while another one is.
const MIN_QUEUED_BYTES: usize = 2 << 20;
/// A table that has grown to so many times its bound waits for [`DIVIDING`], or its copy could be of any size.
const MAX_OVERGROWTH: usize = 2;

/// A table is there twice for the milliseconds in which it is divided or joined, so a process copies one at a time.
static DIVIDING: Mutex<()> = Mutex::new(());

/// How a shard's tables are divided.
#[derive(Clone, Copy, Debug)]
pub struct Striping {
    /// Rounded up to a power of two, and at most 16.
    pub stripes: usize,
    /// A table with fewer rows is not divided. Dividing one copies this many.
    pub min_rows: usize,
}

impl Striping {
    /// With more, a usual push would have too few rows in each for their misses to overlap.
    pub(crate) const MAX_STRIPES: usize = 16;
    /// For one thread.
    pub const NONE: Self = Self { stripes: 1, min_rows: usize::MAX };

    /// Sockets keep some of the threads busy, so more stripes than threads would only cost their overhead.
    pub fn for_threads(threads: usize) -> Self {
        Self { stripes: threads, min_rows: 16 << 10 }
    }

    pub(crate) fn divides(self) -> bool {
        self.stripes > 1
    }

    fn bits(self) -> u32 {
        self.stripes.clamp(1, Self::MAX_STRIPES).next_power_of_two().ilog2()
    }
}

/// The locks are never waited for, since the order of [`crate::Pass`]es gives each store to one at a time.
#[derive(Clone)]
pub(crate) struct Stripes {
    /// With the present learning rate.
    spec: TableSpec,
    division: Option<Division>,
    order: Order,
    /// A power of two of them.
    stores: Arc<[Mutex<Store>]>,
    /// So many more rows cannot make it large. Until they may have come, its store is not looked at.
    spare_rows: usize,
}

impl Stripes {
    /// The definition must be valid.
    pub(crate) fn new(spec: TableSpec, division: Option<Division>, order: Order) -> Self {
        Self::with_bits(spec, division, order, 0)
    }

    fn with_bits(spec: TableSpec, division: Option<Division>, order: Order, bits: u32) -> Self {
        let stores = (0..1 << bits).map(|stripe| Mutex::new(Store::new(spec, division, order, bits, stripe)));
        Self { spec, division, order, stores: stores.collect(), spare_rows: 0 }
    }

    pub(crate) fn spec(&self) -> &TableSpec {
        &self.spec
    }

    /// Takes on a definition, unless its records have another form. Pools above their new parts get this `trim`.
    pub(crate) fn redefine(
        &mut self,
        spec: TableSpec,
        division: Option<Division>,
        at: (Moment, &[Unread]),
        trim: Trim,
        keeps_counts: bool,
    ) {
        let TableSpec { admission, expire_after_s, capacity, suspended, .. } = self.spec;
        if spec.has_layout_of(&self.spec) && division == self.division {
            self.spec = spec;
            self.all().for_each(|mut store| store.spec = spec);
        } else if (TableSpec { admission, expire_after_s, capacity, suspended, ..spec })
            .has_layout_of(&self.spec)
        {
            let (bits, old_max_bits) = (self.count().ilog2(), self.max_bits());
            let are_counted = std::mem::replace(&mut self.division, division).is_some();
            self.spec = spec;
            for (stripe, mut store) in self.all().enumerate() {
                if keeps_counts {
                    store.carry_counts(spec.admission, (bits, stripe), at.1);
                }
                store.change_lifetime((spec, division), (bits, stripe), are_counted, at, trim);
            }
            // A table with few pools is small. It may have too many stripes for them now, or could do with more.
            if bits > 0
                && self.max_bits() != old_max_bits
                && self.max_bits().min(old_max_bits) < Striping::MAX_STRIPES.ilog2()
            {
                let _alone = DIVIDING.lock();
                self.restripe(0, at.1);
                self.store(0).change_lifetime((spec, division), (0, 0), true, at, trim);
            }
        }
    }

    /// For another portion. Unless that `is_narrower`, its pools are counted anew.
    pub(crate) fn divide_anew(&mut self, division: Division, is_narrower: bool, at: (Moment, &[Unread])) {
        let bits = self.count().ilog2();
        if is_narrower && bits <= division.bits {
            self.division = Some(division);
            self.all()
                .enumerate()
                .for_each(|(stripe, mut store)| store.merge_pools(division, (bits, stripe), at));
        } else {
            self.division = None;
            self.redefine(self.spec, Some(division), at, Trim::BeyondChance, false);
        }
    }

    /// Each store, with its cursor hashes.
    pub(crate) fn with_hashes(&self) -> impl Iterator<Item = (MutexGuard<'_, Store>, std::ops::Range<u64>)> {
        let width = (1 << u32::BITS) / self.count() as u64;
        self.all().zip((0..).map(move |stripe| stripe * width..(stripe + 1) * width))
    }

    /// Rows of other IDs that come with a piece are ceded ones.
    pub(crate) fn set_owned(&self, owned: Option<Owned>) {
        owned.into_iter().for_each(|owned| self.all().for_each(|mut store| store.set_owned(owned)));
    }

    pub(crate) fn ceded_rows(&self) -> usize {
        self.all().map(|store| store.ceded_rows()).sum()
    }

    /// Whether it has a count, or a row that it has not ceded.
    pub(crate) fn owns_anything(&self) -> bool {
        self.all().any(|store| store.len() > store.ceded_rows() || store.has_counts())
    }

    /// See [`Division::stride`].
    #[inline(always)]
    pub(crate) fn stride(&self) -> Option<u32> {
        self.division.map(Division::stride)
    }

    /// No pool may lie in two stripes.
    fn max_bits(&self) -> u32 {
        self.division.map_or(u32::MAX, |division| division.bits)
    }

    /// Divides the table if so many new rows would make it large. That is before they come, or all would be copied.
    pub(crate) fn prepare_for(&mut self, rows: usize, striping: Striping) {
        if self.may_get_large(rows, striping) {
            self.divide_if_large(rows, rows, striping, Vec::new);
        }
    }

    /// Likewise for a push, of whose IDs only those without a row count.
    #[inline]
    pub(crate) fn prepare_for_push(
        &mut self,
        ids: &[[u8; 8]],
        striping: Striping,
        cuts: impl FnOnce() -> Vec<Unread>,
    ) {
        if self.may_get_large(ids.len(), striping) {
            self.divide_if_large(self.estimate_new(ids), ids.len(), striping, cuts);
        }
    }

    #[inline]
    fn may_get_large(&mut self, rows: usize, striping: Striping) -> bool {
        self.spare_rows = self.spare_rows.saturating_sub(rows);
        self.spare_rows == 0 && self.count() == 1 && striping.divides() && self.max_bits() > 0
    }

    fn estimate_new(&self, ids: &[[u8; 8]]) -> usize {
        let (whole, sample) = (self.whole(), ids.iter().step_by(ids.len().div_ceil(SAMPLED_IDS).max(1)));
        let sampled = sample.len().max(1);
        ids.len() * sample.filter(|id| !whole.has_row(u64::from_le_bytes(**id))).count() / sampled
    }

    /// About `new_rows` are to come, and `most_new_rows` at most.
    fn divide_if_large(
        &mut self,
        new_rows: usize,
        most_new_rows: usize,
        striping: Striping,
        cuts: impl FnOnce() -> Vec<Unread>,
    ) {
        let row_bytes = (self.spec.whole_row_floats() as usize * size_of::<f32>()).max(USUAL_ROW_BYTES);
        let (rows, max_bytes) = (self.len(), striping.min_rows.saturating_mul(USUAL_ROW_BYTES));
        // What it takes beside its rows, such as counts for admission, is copied too.
        let memory_bytes = self.memory_bytes();
        let bytes = ((rows + new_rows) * row_bytes).max(memory_bytes.saturating_sub(rows * row_bytes));
        if bytes < max_bytes {
            self.spare_rows = max_bytes.div_ceil(row_bytes).saturating_sub(rows + most_new_rows);
            return;
        }
        let _alone = match DIVIDING.try_lock() {
            Err(TryLockError::WouldBlock) if memory_bytes < MIN_QUEUED_BYTES => None,
            Err(TryLockError::WouldBlock) if bytes / MAX_OVERGROWTH < max_bytes => return,
            Err(TryLockError::WouldBlock) => DIVIDING.lock().ok(),
            free => free.ok(),
        };
        self.restripe(striping.bits().min(self.max_bits()), &cuts());
    }

    fn restripe(&mut self, bits: u32, cuts: &[Unread]) {
        let mut clocks = vec![Default::default(); cuts.len()];
        self.all().for_each(|mut store| store.preserve_all(cuts, &mut clocks));
        let new = Self::with_bits(self.spec, self.division, self.order, bits);
        new.set_owned(self.store(0).owned());
        let mut from_hash = Some(0).filter(|_| !self.is_empty());
        while let Some(hash) = from_hash {
            let whole = self.whole().with_ceded();
            let span = whole.span(hash, ROWS_COPIED_AT_ONCE);
            new.whole().insert_encoded(&whole.encode(&span));
            from_hash = span.to_hash;
        }
        new.all().for_each(|mut store| store.mark_all(cuts, &clocks));
        new.whole().owe_clock_moves(&self.whole().take_clock_moves());
        let tallies_from = self.store(0).tallies_from;
        new.set_tally(self.tally(), tallies_from);
        if self.all().any(|store| store.evicted.is_some()) {
            new.take_evicted(true);
            new.store(0).evicted = Some(self.take_evicted(false));
        }
        *self = new;
    }

    pub(crate) fn tally(&self) -> Tally {
        self.all().fold(Tally::default(), |sum, store| sum + store.tally)
    }

    /// It holds the entries before this one.
    pub(crate) fn set_tally(&self, mut tally: Tally, next_index: u64) {
        self.all().for_each(|mut it| (it.tally, it.tallies_from) = (std::mem::take(&mut tally), next_index));
    }

    /// The entries that have evicted rows since the last call, with the IDs. Later ones are kept only if they are `wanted`.
    pub(crate) fn take_evicted(&self, wanted: bool) -> Vec<(u64, u64)> {
        self.all()
            .filter_map(|mut it| std::mem::replace(&mut it.evicted, wanted.then(Vec::new)))
            .flatten()
            .collect()
    }

    pub(crate) fn count(&self) -> usize {
        self.stores.len()
    }

    pub(crate) fn store(&self, stripe: usize) -> MutexGuard<'_, Store> {
        Store::lock(&self.stores[stripe])
    }

    pub(crate) fn stores(&self) -> &[Mutex<Store>] {
        &self.stores
    }

    fn all(&self) -> impl Iterator<Item = MutexGuard<'_, Store>> {
        (0..self.count()).map(|stripe| self.store(stripe))
    }

    /// For work on a range of hashes, which may lie in any stripes.
    pub(crate) fn whole(&self) -> Whole<'_> {
        Whole::new(self.spec, self.order, self.all().collect())
    }

    /// For work on a range of hashes that starts in this stripe, as if no later one had anything.
    pub(crate) fn one(&self, stripe: usize) -> Whole<'_> {
        Whole::new(self.spec, self.order, vec![self.store(stripe)])
    }

    pub(crate) fn len(&self) -> usize {
        self.all().map(|store| store.len()).sum()
    }

    /// Whether it has neither a row nor a count.
    pub(crate) fn is_empty(&self) -> bool {
        self.all().all(|store| store.is_empty())
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.census(0).0.bytes as usize
    }

    /// Its usage but for what is reserved, and its largest crowd.
    pub(crate) fn census(&self, node_bytes: u64) -> (Usage, u64) {
        let (mut usage, mut crowd) = (Usage { bytes: size_of::<Self>() as u64, ..Usage::default() }, 0);
        for store in self.all() {
            usage.rows += (store.len() - store.ceded_rows()) as u64;
            usage.bytes += store.memory_bytes() as u64;
            (usage.tally, crowd) = (usage.tally + store.tally, store.largest_crowd(node_bytes).max(crowd));
        }
        (usage, crowd)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::batch::Action;
    use crate::{Init, Optimizer, Rows, Table, TableId, TableSet};

    const DIM: u32 = 64;

    /// It is divided at 16,384 rows.
    fn shard() -> Rows {
        let spec = TableSpec::new(DIM, Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 }, Init::Zeros, 0);
        let mut rows = Rows::new(7).striped(Striping::for_threads(4));
        rows.set_tables(&TableSet { version: 1, tables: vec![Table::new(TableId(1), "t".into(), spec)] });
        rows
    }

    /// Returns whether the push found its table divided.
    fn push(rows: &mut Rows, index: u64, ids: Range<u64>) -> bool {
        let count = ids.clone().count();
        let mut batch = Action::Update.header(TableId(1), DIM, count as u32).to_vec();
        batch.extend(ids.flat_map(u64::to_le_bytes));
        batch.extend(1f32.to_le_bytes().repeat(count * DIM as usize));
        let pass = rows.begin_apply(index, &batch);
        let is_divided = pass.unvisited() != 0;
        pass.finish();
        is_divided
    }

    #[test]
    fn pushes_to_existing_rows_do_not_divide_a_table() {
        let mut rows = shard();
        assert!(!push(&mut rows, 1, 0..15_625));
        assert!((2..10).all(|index| !push(&mut rows, index, 0..5000)));
        assert!(push(&mut rows, 10, 15_625..40_000));
    }

    #[test]
    fn a_table_grows_on_while_another_is_being_divided() {
        let (mut rows, other) = (shard(), DIVIDING.lock());
        assert!(!push(&mut rows, 1, 0..15_000) && !push(&mut rows, 2, 15_000..20_000));
        drop(other);
        assert!(push(&mut rows, 3, 20_000..40_000));
        assert_eq!(rows.row_counts(), [(TableId(1), 40_000)]);
    }
}
