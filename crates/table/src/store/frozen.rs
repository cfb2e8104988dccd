//! A table as it was at one index of the log, for a snapshot to read while pushes go on.
//!
//! Freezing copies nothing. A row goes to the cut's [spool](crate::spool) just before its first change, and its record gets
//! a bit. A new row has that bit from the start. So the table at that index is the spool and the rows without the bit, and no
//! row is in both. The same goes for the buckets of counts for admission.
//!
//! A row that has changed since a cut has changed since all earlier ones. So the cuts that lack its bit are the newest, and one copy serves them all.

use std::ops::Range;
use std::sync::Arc;

use super::bits::Bits;
use super::marks::{Mark, Use};
use super::pools::Pools;
use super::ranges::encoded_row_bytes;
use super::{AHEAD_ROWS, Store, Whole};
use crate::admission::{self, Counts, ENCODED_BUCKET_BYTES};
use crate::cpu::{Spot, prefetch};
use crate::cut::Unread;
use crate::hash::stripe_of;
use crate::index::{BLOCK_IDS, Slot};
use crate::spool::{Charge, Chunk, RawMark};

/// Old rows are counted once they have been copied, so few are at once.
const MAX_CHUNK_BYTES: usize = 128 << 10;

/// What has changed in one stripe since a cut.
struct Frozen {
    /// The cut's.
    index: u64,
    records: Bits,
    buckets: Bits,
    clocks: Clocks,
    _charge: Charge,
}

impl Frozen {
    fn new(cut: &Unread, records: Bits, buckets: Bits, clocks: Clocks) -> Self {
        let bytes =
            size_of::<Self>() + records.memory_bytes() + buckets.memory_bytes() + size_of_val(&*clocks.0);
        Self { index: cut.index, records, buckets, clocks, _charge: cut.spool.charge(bytes) }
    }
}

/// The pools of a stripe's rows as they were at a cut. Heats go by their clocks, which other rows move.
#[derive(Clone, Default)]
pub(crate) struct Clocks(Box<[Arc<(Pools, Charge)>]>);

impl Clocks {
    /// Stripes that have replaced others all have the same, which must not multiply each time.
    fn add(&mut self, other: &Self) {
        let new = other.0.iter().filter(|new| !self.0.iter().any(|it| Arc::ptr_eq(it, new)));
        self.0 = self.0.iter().chain(new).cloned().collect();
    }

    /// At a cut whose shard had this age.
    #[inline]
    pub(crate) fn use_of(&self, id: u64, mark: RawMark, age_s: u32) -> Use {
        let pools = self.0.iter().map(|it| &it.0).find(|pools| pools.has(id));
        Mark::counted(mark, id, pools, age_s).to_floats(age_s)
    }
}

/// One for each cut since which a row has changed, oldest first. Every table of every replica has them, so none take no memory.
#[derive(Default)]
pub(super) struct Frozens(Vec<Frozen>);

impl Frozens {
    fn search(&self, cut: &Unread) -> Result<usize, usize> {
        self.0.binary_search_by_key(&cut.index, |frozen| frozen.index)
    }

    fn get(&self, cut: &Unread) -> Option<&Frozen> {
        self.search(cut).ok().map(|at| &self.0[at])
    }

    #[inline]
    pub(super) fn note_new(&mut self, record: usize) {
        self.0.iter_mut().for_each(|frozen| _ = frozen.records.replace(record, true));
    }

    /// A row has moved to an earlier record.
    pub(super) fn note_move(&mut self, from: usize, to: usize) {
        self.0.iter_mut().for_each(|Frozen { records, .. }| _ = records.replace(to, records.get(from)));
    }
}

impl Store {
    /// Must come before any change to the rows of these IDs, or to their counts.
    #[inline(always)]
    pub(crate) fn preserve(&mut self, ids: impl Iterator<Item = u64>, cuts: &[Unread]) {
        if !cuts.is_empty() {
            self.put_aside(ids.collect(), cuts);
        }
    }

    fn put_aside(&mut self, mut ids: Vec<u64>, cuts: &[Unread]) {
        let start = |cut: &Unread| self.pools().map_or(cut.from.hash, |it| it.division.start(cut.from.hash));
        let last_hash = ids.iter().map(|id| self.order.cursor_hash(*id)).max();
        let (cuts, starts): (Vec<_>, Vec<_>) = cuts
            .iter()
            .map(|cut| (cut, start(cut)))
            .filter(|(cut, start)| Some(*start) <= last_hash && cut.spool.loss().is_none())
            .unzip();
        let Some(&from_hash) = starts.iter().min() else { return };
        ids.retain(|id| self.order.cursor_hash(*id) >= from_hash);
        let (places, order) = (Vec::from_iter(cuts.iter().map(|cut| self.place_of(cut))), self.order);
        // Sets a bit for the cuts that have yet to read a hash. Returns the oldest that lacked it.
        let oldest = |frozen: &mut Frozens, hash: u32, bits: fn(&mut Frozen) -> &mut Bits, number: usize| {
            let wanting = (0..cuts.len()).rev().filter(|nth| starts[*nth] <= hash);
            wanting.take_while(|nth| !bits(&mut frozen.0[places[*nth]]).replace(number, true)).last()
        };
        let (mut found, mut rows, mut buckets) =
            (Vec::with_capacity(ids.len().min(BLOCK_IDS)), Vec::new(), Vec::new());
        for block in ids.chunks((MAX_CHUNK_BYTES / encoded_row_bytes(&self.spec)).clamp(1, BLOCK_IDS)) {
            // The change that follows would miss these slots and records anyway, and now finds them cached.
            self.index.search_block(block, |_, place, record| found.push((place, record)));
            for (place, record) in found.drain(..) {
                let slot = *self.index.slot_mut(place);
                let nth = oldest(&mut self.frozen, order.cursor_hash(slot.id), |it| &mut it.records, record);
                rows.extend(nth.zip(Some(slot)));
            }
            for (counts, hash) in
                self.counts.iter().cycle().zip(block.iter().map(|id| order.cursor_hash(*id)))
            {
                let number = counts.number(hash.into());
                buckets
                    .extend(oldest(&mut self.frozen, hash, |it| &mut it.buckets, number).zip(Some(number)));
            }
            while let Some(nth) = rows.first().map(|(nth, _)| *nth).or(buckets.first().map(|(nth, _)| *nth)) {
                let slots = Vec::from_iter(rows.extract_if(.., |it| it.0 == nth).map(|(_, slot)| slot));
                self.spool(&cuts[nth..], &slots, buckets.extract_if(.., |it| it.0 == nth).map(|it| it.1));
            }
        }
    }

    /// Once for all these cuts.
    fn spool(&self, cuts: &[&Unread], slots: &[Slot], buckets: impl Iterator<Item = usize>) {
        let chunk = self.copy(cuts[cuts.len() - 1], slots, buckets);
        if let Some(file) = cuts.iter().find_map(|cut| cut.spool.own_file()) {
            file.add(chunk);
        }
    }

    /// Must come before other stores take its place. It adds its clocks to those that each cut has so far.
    pub(crate) fn preserve_all(&mut self, cuts: &[Unread], clocks: &mut [Clocks]) {
        self.preserve_rows(cuts);
        self.preserve_counts(cuts);
        for (cut, all) in cuts.iter().zip(clocks) {
            self.frozen.get(cut).inspect(|frozen| all.add(&frozen.clocks));
        }
    }

    /// Says that the cuts' spools have all that they need of a new store.
    pub(crate) fn mark_all(&mut self, cuts: &[Unread], clocks: &[Clocks]) {
        let frozen = |(cut, clocks)| Frozen::new(cut, Bits::default(), Bits::default(), clocks);
        self.frozen = Frozens(cuts.iter().zip(clocks.iter().cloned()).map(frozen).collect());
    }

    /// Must come before the rows' ages or heats are discarded.
    pub(super) fn preserve_rows(&mut self, cuts: &[Unread]) {
        if !cuts.is_empty() {
            self.put_aside(self.index.ids().collect(), cuts);
        }
    }

    /// Must come before the counts are replaced as a whole.
    pub(super) fn preserve_counts(&mut self, cuts: &[Unread]) {
        let (cuts, step) = (Vec::from_iter(cuts), MAX_CHUNK_BYTES / ENCODED_BUCKET_BYTES);
        let changed = Vec::from_iter(cuts.iter().map(|cut| {
            let at = self.place_of(cut);
            std::mem::take(&mut self.frozen.0[at].buckets)
        }));
        let Some(counts) = self.counts.as_ref().filter(|_| !cuts.is_empty()) else { return };
        for first in counts.numbers().step_by(step) {
            let mut left = Vec::from_iter(first..counts.numbers().end.min(first + step));
            for (nth, changed) in changed.iter().enumerate() {
                let is_needed =
                    |it: &mut usize| !changed.get(*it) && counts.first_hash(*it) >= cuts[nth].from.hash;
                self.spool(&cuts[nth..], &[], left.extract_if(.., is_needed));
            }
        }
    }

    fn copy(&self, newest: &Unread, slots: &[Slot], buckets: impl Iterator<Item = usize>) -> Chunk {
        let mut chunk = Chunk::new(
            newest.from.table,
            newest.index,
            slots.len(),
            self.records.width(),
            self.marks.is_some(),
        );
        let fetch = |slot: &Slot| {
            let record = self.records.get(slot.row());
            prefetch(&[Spot::of(record, 0)], size_of_val(record));
        };
        slots.iter().take(AHEAD_ROWS).for_each(fetch);
        for (at, slot) in slots.iter().enumerate() {
            slots.get(at + AHEAD_ROWS).map(fetch);
            let mark = self.marks.as_deref().map(|it| it.raw(slot));
            let (hash, record) = (self.order.cursor_hash(slot.id), self.records.get(slot.row()));
            chunk.add_row(hash, (slot.id, slot.state), record, mark);
        }
        for (counts, number) in self.counts.iter().cycle().zip(buckets) {
            let listed =
                counts.list(number..number + 1).map(|(hash, count)| (self.order.id(hash), count.into()));
            chunk.add_bucket(counts.first_hash(number), &Vec::from_iter(listed));
        }
        chunk
    }

    pub(super) fn pools(&self) -> Option<&Pools> {
        self.marks.as_ref()?.pools.as_ref()
    }

    fn bucket_numbers(&self) -> Range<usize> {
        self.counts.as_ref().map_or(0..0, Counts::numbers)
    }

    /// Where this cut is among the others. It makes the place if there is none.
    fn place_of(&mut self, cut: &Unread) -> usize {
        self.frozen.search(cut).unwrap_or_else(|at| {
            let [records, buckets] = [0..self.len() + self.holes.len(), self.bucket_numbers()].map(Bits::new);
            self.frozen.0.reserve_exact(1);
            let pools = self.pools().map(|it| Arc::new((it.clone(), cut.spool.charge(it.memory_bytes()))));
            self.frozen.0.insert(at, Frozen::new(cut, records, buckets, Clocks(pools.into_iter().collect())));
            at
        })
    }

    /// Those that the cut's heats are counted from.
    pub(crate) fn clocks(&mut self, cut: &Unread) -> Clocks {
        if self.pools().is_some() {
            self.place_of(cut);
        }
        self.frozen.get(cut).map(|frozen| frozen.clocks.clone()).unwrap_or_default()
    }

    /// What is unchanged since the cut among the first `max_rows` with these hashes of the stripe, and where those end.
    pub(crate) fn unchanged(&self, cut: &Unread, hashes: Range<u64>, max_rows: usize) -> (Chunk, u64) {
        let (frozen, mut to_hash) = (self.frozen.get(cut), hashes.end);
        if let Some((counts, rule)) = self.counts.as_ref().zip(self.spec.admission) {
            let max_buckets =
                max_rows.saturating_mul(encoded_row_bytes(&self.spec)) / ENCODED_BUCKET_BYTES / 2;
            let from = (hashes.start as u32, None);
            let end = admission::span_end(rule.candidates, [counts].into_iter(), from, max_buckets);
            to_hash = end.map_or(to_hash, |end| to_hash.min(end.into()));
        }
        let (mut slots, hash) =
            (Vec::<Slot>::new(), |slot: &Slot| u64::from(self.order.cursor_hash(slot.id)));
        for slot in self.index.ordered(hashes.start << 32) {
            let is_full = slots.len() >= max_rows && slots.last().is_some_and(|it| hash(it) < hash(&slot));
            if is_full || hash(&slot) >= to_hash {
                to_hash = to_hash.min(hash(&slot));
                break;
            }
            slots.push(slot);
        }
        slots.retain(|slot| frozen.is_none_or(|it| !it.records.get(slot.row())));
        // A bucket goes with the page in which it starts.
        let started = |counts: &Counts, hash: u64| hash.checked_sub(1).map_or(0, |it| counts.number(it) + 1);
        let numbers = self.counts.as_ref().map_or(0..0, |it| started(it, hashes.start)..started(it, to_hash));
        let numbers = numbers.filter(|number| frozen.is_none_or(|it| !it.buckets.get(*number)));
        (self.copy(cut, &slots, numbers), to_hash)
    }
}

impl Whole<'_> {
    /// Lets go of the stripes before a cursor's hash, or without one of all.
    pub(crate) fn thaw(&mut self, index: u64, to_hash: Option<u32>) {
        let read_stripes = to_hash.map_or(usize::MAX, |hash| stripe_of(hash, self.stores.len()));
        for store in self.stores.iter_mut().take(read_stripes) {
            store.frozen.0.retain(|frozen| frozen.index != index);
            store.frozen.0.shrink_to_fit();
        }
    }
}
