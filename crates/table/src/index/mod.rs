//! Finds a row by its ID, and lists rows in the order of their hashes.
//!
//! The hashes are divided into ranges, each with a small open-addressed table of its own: a segment. A full
//! segment is split in two, so no insertion moves more than one segment's slots. The leading bits of a hash
//! pick the segment and the trailing bits the slot, so rows that arrive in hash order do not cluster.
//!
//! Unlike in extendible hashing, the directory is sized by the number of segments and not by the narrowest
//! one, and a lookup walks on along a list. So IDs with like hashes cannot blow the directory up. Nor can they fill
//! the index with empty segments: once those are too many for the rows, each split gives both sides their share.

mod removal;
mod sorting;

use bytemuck::{Pod, Zeroable};

use crate::cpu::{CACHE_LINE_BYTES, Spot, prefetch, prefetch_near};
use crate::hash::Order;
use crate::slab::Slab;

/// Looked up together: few enough that their slots are still cached when their records are reached.
pub(crate) const BLOCK_IDS: usize = 256;
/// A search starts at the first of the slots that share a cache line, and most likely ends among them.
const LINE_SLOTS: usize = CACHE_LINE_BYTES / size_of::<Slot>();
/// Marks an entry of the directory whose hashes go on into further segments. Only then is the list looked at.
const SHARED: u32 = 1 << 31;
/// The only segment of a small table starts with this many slots, and doubles.
const MIN_SEGMENT_SLOTS: usize = 8;
/// Large enough that the directory and the list of segments stay in the cache between two batches.
const MAX_SEGMENT_SLOTS: usize = 4096;
/// Segments all split at about the same time, and are then half this full. Slots take 40 bytes a row at worst.
const MAX_LOAD_SIXTEENTHS: usize = 13;
const MAX_SEGMENT_ROWS: usize = MAX_SEGMENT_SLOTS * MAX_LOAD_SIXTEENTHS / 16;
const SEGMENT_BYTES: usize = MAX_SEGMENT_SLOTS * size_of::<Slot>();
/// Ordinary IDs leave at least 1,664 rows to a segment, give or take a few dozen.
const MIN_MEAN_ROWS: usize = 1500;

/// The index of ordinary IDs takes between so many bytes a row...
pub(crate) const LEAST_ROW_BYTES: u64 = 19;
/// ...and so many.
pub(crate) const MOST_ROW_BYTES: u64 = 40;
/// It goes from the one to the other within a few percent more rows. Meanwhile a new row adds up to this much, on average.
pub(crate) const SPLITTING_ROW_BYTES: u64 = 512;

#[cfg(test)]
thread_local! {
    pub(crate) static LISTED_SEGMENTS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// About what the index of so many ordinary IDs takes.
pub(crate) fn likely_bytes(rows: u64) -> u64 {
    // By chance, segments split from when they have the first of these rows on average, until they have the second.
    let (first, last) = ((MAX_SEGMENT_ROWS - 100) as f64, (MAX_SEGMENT_ROWS + 100) as f64);
    let (rows, mut segments) = (rows as f64, MIN_SEGMENT_SLOTS as f64 / MAX_SEGMENT_SLOTS as f64);
    while rows / segments > last {
        segments *= 2.0;
    }
    let split = ((rows / segments - first) / (last - first)).max(0.0);
    (segments * (1.0 + split) * SEGMENT_BYTES as f64) as u64
}

/// About what it takes once all but so many of its `former_rows` have gone. Segments merge only when they are a quarter full.
pub(crate) fn likely_sparse_bytes(rows: u64, former_rows: u64) -> u64 {
    let most_bytes = rows.saturating_mul(5 * size_of::<Slot>() as u64).saturating_add(SEGMENT_BYTES as u64);
    likely_bytes(former_rows).min(most_bytes)
}

/// What the index knows of a row.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Slot {
    pub(crate) id: u64,
    /// 0 in an empty slot, which leaves every ID free for use.
    row_plus_one: u32,
    /// The optimizer's state for the whole row. Here it costs no cache miss, and leaves the weights aligned.
    pub(crate) state: f32,
}

impl Slot {
    /// The number of the record that holds the weights.
    #[inline]
    pub(crate) fn row(&self) -> usize {
        self.row_plus_one as usize - 1
    }

    #[inline]
    fn is_used(&self) -> bool {
        self.row_plus_one != 0
    }

    /// As [`Slot::row`], of one that may be empty.
    #[inline(always)]
    pub(crate) fn record(&self) -> Option<usize> {
        (self.row_plus_one as usize).checked_sub(1)
    }

    #[inline(always)]
    pub(crate) fn has(&self, id: u64) -> bool {
        (self.id == id) & self.is_used()
    }
}

pub(crate) type Line = [Slot; LINE_SLOTS];

/// The first slot that holds this ID, used or not, or else the line's first. It does not branch.
#[inline(always)]
pub(crate) fn likeliest(line: &Line, id: u64) -> usize {
    (0..LINE_SLOTS).rev().fold(0, |best, nth| std::hint::select_unpredictable(line[nth].id == id, nth, best))
}

/// Where a slot is, until the next insertion or removal.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place {
    segment: u32,
    slot: u32,
}

#[derive(Clone, Copy)]
struct Segment {
    first_hash: u64,
    last_hash: u64,
    /// The segment that starts after `last_hash`, if any hash does.
    next: u32,
    used_slots: u32,
}

/// The order of one stripe's rows, spread over all hashes.
#[derive(Clone, Copy)]
struct StripeOrder {
    order: Order,
    /// How many leading bits the hashes of its rows share.
    stripe_bits: u32,
}

impl StripeOrder {
    /// The trailing bits pick the slot, so those that come free are filled with others.
    #[inline(always)]
    fn hash(&self, id: u64) -> u64 {
        let hash = self.order.hash(id);
        hash << self.stripe_bits | hash >> 16 & ((1 << self.stripe_bits) - 1)
    }
}

pub(crate) struct Index {
    order: StripeOrder,
    len: usize,
    segments: Vec<Segment>,
    /// One record for each segment.
    slots: Slab<Slot>,
    /// By the leading bits of a hash, the segment of the least hash that has them. A power of two long.
    directory: Vec<u32>,
}

impl Index {
    pub(crate) fn new(order: Order, stripe_bits: u32) -> Self {
        let mut slots = Slab::new(MIN_SEGMENT_SLOTS);
        slots.push();
        let all = Segment { first_hash: 0, last_hash: u64::MAX, next: 0, used_slots: 0 };
        Self {
            order: StripeOrder { order, stripe_bits },
            len: 0,
            segments: vec![all],
            slots,
            directory: vec![0; 2],
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.slots.memory_bytes() + size_of_val(&*self.segments) + size_of_val(&*self.directory)
    }

    /// What the splits of segments would add, if these IDs got slots. None has one, and none repeats.
    pub(crate) fn split_bytes(&self, ids: &[u64]) -> usize {
        let mut segments = Vec::from_iter(ids.iter().map(|id| self.segment_of(self.order.hash(*id))));
        segments.sort_unstable();
        let splits = segments.chunk_by(u32::eq).map(|new| {
            let rows = self.segments[new[0] as usize].used_slots as usize + new.len();
            rows.div_ceil(MAX_SEGMENT_ROWS).next_power_of_two() - 1
        });
        splits.sum::<usize>() * SEGMENT_BYTES
    }

    /// Where the search for an ID starts.
    #[inline(always)]
    fn home(&self, id: u64) -> Place {
        let hash = self.order.hash(id);
        Place { segment: self.segment_of(hash), slot: home_slot(hash, self.slots.width()) as u32 }
    }

    /// The slot that has this ID, or else the empty one where it belongs.
    #[inline(always)]
    pub(crate) fn search(&self, id: u64) -> Result<Place, Place> {
        let home = self.home(id);
        probe(self.slots.get(home.segment as usize), id, home)
    }

    /// Gives the address of the line where the search for an ID starts. It holds all that it needs, so a loop keeps that in registers.
    #[inline(always)]
    pub(crate) fn lines(&self) -> impl Fn(u64) -> *mut Line {
        let (order, segment_of, addresses) = (self.order, self.segment_finder(), self.slots.addresses());
        let width = self.slots.width();
        #[inline(always)]
        move |id| {
            let hash = order.hash(id);
            addresses(segment_of(hash) as usize).wrapping_add(home_slot(hash, width)).cast()
        }
    }

    #[inline(always)]
    pub(crate) fn slot_address(&self, place: Place) -> *mut Slot {
        self.slots.addresses()(place.segment as usize).wrapping_add(place.slot as usize)
    }

    /// Shows `found` the number, the place and the row of each ID in this block that has a row.
    pub(crate) fn search_block(&self, ids: &[u64], mut found: impl FnMut(usize, Place, usize)) {
        let homes = Vec::from_iter(ids.iter().map(|id| self.home(*id)));
        prefetch(
            &Vec::from_iter(homes.iter().map(|home| Spot::at(self.slot_address(*home)))),
            CACHE_LINE_BYTES,
        );
        for (at, (id, home)) in ids.iter().zip(homes).enumerate() {
            let slots = self.slots.get(home.segment as usize);
            let nth = likeliest(&slots.as_chunks().0[home.slot as usize / LINE_SLOTS], *id);
            if let Ok(place) = probe(slots, *id, Place { slot: home.slot + nth as u32, ..home }) {
                found(at, place, slots[place.slot as usize].row());
            }
        }
    }

    /// Starts on its way what a search reads before any slot, if the index is small. A large one's is mostly cached.
    #[inline(always)]
    pub(crate) fn prefetch_layout(&self) {
        self.slots.prefetch_layout();
        if self.segments.len() > 1 {
            prefetch_near(Spot::of(&self.directory, 0), size_of_val(&*self.directory));
        }
    }

    #[inline(always)]
    pub(crate) fn slot_mut(&mut self, place: Place) -> &mut Slot {
        &mut self.slots.get_mut(place.segment as usize)[place.slot as usize]
    }

    /// The slot of this ID. If it has none, it gets one with a state of 0 and the row that `create` returns.
    pub(crate) fn find_or_insert(&mut self, id: u64, create: impl FnOnce() -> usize) -> Place {
        loop {
            match self.search(id) {
                Ok(place) => return place,
                Err(place) if self.is_full(place.segment) => self.make_room(place.segment),
                Err(place) => {
                    let row_plus_one =
                        u32::try_from(create() + 1).expect("a shard's table has under 2^32 rows");
                    self.fill(place, Slot { id, row_plus_one, state: 0.0 });
                    self.len += 1;
                    return place;
                }
            }
        }
    }

    /// The rows whose hash is at least `from_hash`, in order. Only the segments that are reached are read.
    ///
    /// The hash is 0, or one of this stripe.
    pub(crate) fn ordered(&self, from_hash: u64) -> impl Iterator<Item = Slot> {
        let from_hash = from_hash << self.order.stripe_bits;
        let next = |segment: &u32| {
            let segment = &self.segments[*segment as usize];
            (segment.last_hash != u64::MAX).then_some(segment.next)
        };
        std::iter::successors(Some(self.segment_of(from_hash)), next).flat_map(move |segment| {
            #[cfg(test)]
            LISTED_SEGMENTS.set(LISTED_SEGMENTS.get() + 1);
            let mut rows = Vec::with_capacity(self.segments[segment as usize].used_slots as usize);
            let hashed = self.used(segment).map(|slot| (self.order.hash(slot.id), slot));
            rows.extend(hashed.filter(|(hash, _)| *hash >= from_hash));
            sorting::by_hash(rows).into_iter().map(|(_, slot)| slot)
        })
    }

    #[inline(always)]
    fn segment_of(&self, hash: u64) -> u32 {
        self.segment_finder()(hash)
    }

    #[inline(always)]
    fn segment_finder(&self) -> impl Fn(u64) -> u32 {
        let (directory, segments, shift) = (&self.directory[..], &self.segments[..], self.directory_shift());
        #[inline(always)]
        move |hash| {
            // That spares a small table a miss.
            let entry = if segments.len() == 1 { 0 } else { directory[(hash >> shift) as usize] };
            let mut segment = entry & !SHARED;
            while entry & SHARED != 0 && hash > segments[segment as usize].last_hash {
                segment = segments[segment as usize].next;
            }
            segment
        }
    }

    #[inline(always)]
    fn directory_shift(&self) -> u32 {
        u64::BITS - self.directory.len().trailing_zeros()
    }

    /// Of all rows, in no useful order.
    pub(crate) fn ids(&self) -> impl Iterator<Item = u64> {
        (0..self.segments.len() as u32).flat_map(|segment| self.used(segment)).map(|slot| slot.id)
    }

    fn used(&self, segment: u32) -> impl Iterator<Item = Slot> {
        self.slots.get(segment as usize).iter().copied().filter(Slot::is_used)
    }

    fn is_full(&self, segment: u32) -> bool {
        self.segments[segment as usize].used_slots as usize >= self.slots.width() * MAX_LOAD_SIXTEENTHS / 16
    }

    fn fill(&mut self, place: Place, slot: Slot) {
        *self.slot_mut(place) = slot;
        self.segments[place.segment as usize].used_slots += 1;
    }

    fn make_room(&mut self, segment: u32) {
        let moved: Vec<Slot> = self.used(segment).collect();
        self.segments[segment as usize].used_slots = 0;
        if self.slots.width() < MAX_SEGMENT_SLOTS {
            self.slots = Slab::new(self.slots.width() * 2);
        } else {
            self.slots.get_mut(segment as usize).fill(Slot::zeroed());
            self.split_range(segment, self.boundary(&moved));
        }
        self.slots.push();
        self.refill(moved);
    }

    /// Puts slots where they now belong, which has room for them.
    fn refill(&mut self, moved: Vec<Slot>) {
        for slot in moved {
            let (Ok(place) | Err(place)) = self.search(slot.id);
            self.fill(place, slot);
        }
    }

    /// The last hash of the lower side, when these rows are split. It is as round as can be, which suits the directory.
    fn boundary(&self, rows: &[Slot]) -> u64 {
        let mut hashes: Vec<u64> = rows.iter().map(|slot| self.order.hash(slot.id)).collect();
        let mut middle = &hashes[..];
        if self.segments.len() * MIN_MEAN_ROWS > self.len {
            hashes.sort_unstable();
            middle = &hashes[rows.len() * 7 / 16..rows.len() * 9 / 16];
        }
        let (least, greatest) =
            middle.iter().fold((u64::MAX, 0), |(a, b), hash| (a.min(*hash), b.max(*hash)));
        least | ((1 << (least ^ greatest).ilog2()) - 1)
    }

    /// Gives what follows `middle` in a segment's range to a new segment. No row may be there.
    fn split_range(&mut self, segment: u32, middle: u64) {
        let (whole, upper) = (self.segments[segment as usize], self.segments.len() as u32);
        self.segments[segment as usize] = Segment { last_hash: middle, next: upper, ..whole };
        self.segments.push(Segment { first_hash: middle + 1, ..whole });
        if self.segments.len() * 2 <= self.directory.len() {
            self.enter_in_directory(segment);
            self.enter_in_directory(upper);
        } else {
            self.directory = vec![0; self.directory.len() * 2];
            (0..=upper).for_each(|segment| self.enter_in_directory(segment));
        }
    }

    fn enter_in_directory(&mut self, segment: u32) {
        let (range, shift) = (self.segments[segment as usize], self.directory_shift());
        let entries = range.first_hash.div_ceil(1 << shift) as usize..(range.last_hash >> shift) as usize + 1;
        self.directory[entries.clone()].fill(segment);
        if let Some(last) =
            self.directory[entries].last_mut().filter(|_| range.last_hash.trailing_ones() < shift)
        {
            *last |= SHARED;
        }
    }
}

#[inline(always)]
fn home_slot(hash: u64, segment_slots: usize) -> usize {
    (hash as usize).wrapping_mul(LINE_SLOTS) & (segment_slots - 1)
}

#[inline(always)]
fn probe(slots: &[Slot], id: u64, mut place: Place) -> Result<Place, Place> {
    loop {
        let slot = &slots[place.slot as usize];
        if !slot.is_used() {
            return Err(place);
        } else if slot.id == id {
            return Ok(place);
        }
        place.slot = (place.slot + 1) & (slots.len() as u32 - 1);
    }
}
