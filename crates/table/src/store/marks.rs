//! What a table remembers of each row's use: its age if rows expire, and its [heat] if they are evicted.
//!
//! These lie in columns beside the records. So a lifetime can change without moving a row, and to judge a row reads a few bytes.

use super::heat::{self, UNUSED};
use super::pools::{Division, Pools};
use crate::hash::Order;
use crate::index::Slot;
use crate::slab::Slab;
use crate::{TableSpec, USE_FLOATS};

/// A mark in a form that means the same in any shard.
pub(super) type Use = [f32; USE_FLOATS as usize];

/// One row's. What its table does not keep is 0.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    /// The shard's age at the last push. It wraps, since a restored row may be older than its shard.
    pub(super) age_s: u32,
    pub(super) heat: i64,
}

impl Mark {
    pub(crate) fn encoded_bytes(spec: &TableSpec) -> usize {
        spec.expire_after_s.map_or(0, |_| size_of::<u32>()) + spec.capacity.map_or(0, |_| size_of::<i64>())
    }

    pub(super) fn encode(self, spec: &TableSpec, out: &mut Vec<u8>) {
        out.extend(spec.expire_after_s.iter().flat_map(|_| self.age_s.to_le_bytes()));
        out.extend(spec.capacity.iter().flat_map(|_| self.heat.to_le_bytes()));
    }

    pub(super) fn decode(spec: &TableSpec, bytes: &[u8]) -> Self {
        Self {
            age_s: spec.expire_after_s.and(bytes.first_chunk()).map_or(0, |it| u32::from_le_bytes(*it)),
            heat: spec.capacity.and(bytes.last_chunk()).map_or(0, |it| i64::from_le_bytes(*it)),
        }
    }

    /// For how long the row has gone without a push, when its shard has this age.
    pub(super) fn idle_s(self, now_s: u32) -> u32 {
        now_s.wrapping_sub(self.age_s).cast_signed().max(0).cast_unsigned()
    }

    /// The idle time is rounded down.
    pub(super) fn to_floats(self, now_s: u32) -> Use {
        let idle_s = self.idle_s(now_s);
        let dropped_bits = (u32::BITS - idle_s.leading_zeros()).saturating_sub(f32::MANTISSA_DIGITS);
        let [turnovers, logarithm] = heat::to_floats(self.heat);
        [(idle_s >> dropped_bits << dropped_bits) as f32, turnovers, logarithm]
    }

    pub(super) fn from_floats([idle_s, heat @ ..]: Use, now_s: u32) -> Self {
        let heat = heat::from_floats(heat);
        Self { age_s: now_s.wrapping_sub((idle_s as u32).min(u32::MAX / 4)), heat }
    }
}

/// Those of one stripe, by the numbers of the rows' records.
pub(super) struct Marks {
    ages: Option<Slab<u32>>,
    /// Each with its pool's clock added.
    heats: Slab<i64>,
    pub(super) pools: Option<Pools>,
    /// The IDs and records that have just been written, until their heats show it.
    uses: Vec<(u64, u32)>,
}

impl Marks {
    /// `None` for a table that keeps neither.
    pub(super) fn new(
        spec: &TableSpec,
        division: Option<Division>,
        (order, stripe_bits, stripe): (Order, u32, usize),
    ) -> Option<Box<Self>> {
        let pools = division.map(|division| Pools::new(division, order, stripe_bits, stripe));
        let ages = spec.expire_after_s.map(|_| Slab::new(1));
        (ages.is_some() || pools.is_some())
            .then(|| Box::new(Self { ages, heats: Slab::new(1), pools, uses: Vec::new() }))
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let heat_bytes = self.heats.memory_bytes() + self.pools.as_ref().map_or(0, Pools::memory_bytes);
        size_of::<Self>() + self.ages.as_ref().map_or(0, Slab::memory_bytes) + heat_bytes
    }

    /// Follows the slab of records as that grows...
    pub(super) fn push(&mut self) {
        self.ages.as_mut().map(Slab::push);
        self.pools.is_some().then(|| self.heats.push());
    }

    /// ...and shrinks.
    pub(super) fn truncate(&mut self, len: usize) {
        self.ages.iter_mut().for_each(|ages| ages.truncate(len));
        self.pools.iter().for_each(|_| self.heats.truncate(len));
    }

    pub(super) fn copy(&mut self, from: usize, to: usize) {
        self.ages.iter_mut().for_each(|ages| ages.copy(from, to));
        self.pools.iter().for_each(|_| self.heats.copy(from, to));
    }

    /// The ID has been given this record.
    pub(super) fn add(&mut self, id: u64, record: usize) {
        self.pools.iter_mut().for_each(|pools| pools.add(id));
        self.set(id, record, Mark { age_s: 0, heat: UNUSED });
    }

    pub(super) fn remove(&mut self, id: u64) {
        self.pools.iter_mut().for_each(|pools| pools.remove(id));
    }

    /// The mark of a row. One without an age is given the shard's.
    #[inline]
    pub(super) fn of(marks: Option<&Self>, slot: &Slot, now_s: u32) -> Mark {
        let heat = |marks: &Self| Some(marks.heat(slot.row(), marks.pools.as_ref()?.clock(slot.id)));
        Mark {
            age_s: marks.and_then(|marks| marks.ages.as_ref()).map_or(now_s, |ages| ages.get(slot.row())[0]),
            heat: marks.and_then(heat).unwrap_or(0),
        }
    }

    #[inline(always)]
    pub(super) fn heat(&self, record: usize, clock: i64) -> i64 {
        self.heats.get(record)[0].wrapping_sub(clock)
    }

    pub(super) fn set(&mut self, id: u64, record: usize, mark: Mark) {
        self.note_age(record, mark.age_s);
        if let Some(pools) = &self.pools {
            self.heats.get_mut(record)[0] = mark.heat.wrapping_add(pools.clock(id));
        }
    }

    #[inline(always)]
    pub(super) fn note_age(&mut self, record: usize, age_s: u32) {
        if let Some(ages) = &mut self.ages {
            ages.get_mut(record)[0] = age_s;
        }
    }

    #[inline(always)]
    pub(super) fn note_use(&mut self, id: u64, record: usize, age_s: u32) {
        self.note_age(record, age_s);
        if self.pools.is_some() {
            self.uses.push((id, record as u32));
        }
    }

    /// The order of the uses makes no difference, since it varies with the stripes.
    pub(super) fn warm_used(&mut self) {
        let (Some(pools), uses) = (&mut self.pools, std::mem::take(&mut self.uses)) else { return };
        // In a loop this short, the misses overlap.
        std::hint::black_box(
            uses.iter().fold(0, |all, (_, record)| all ^ self.heats.get(*record as usize)[0]),
        );
        let warm = |(id, record): &(u64, u32)| {
            let (stored, clock) = (&mut self.heats.get_mut(*record as usize)[0], pools.clock(*id));
            let heat = stored.wrapping_sub(clock);
            *stored = heat::warm(heat).wrapping_add(clock);
            heat == UNUSED
        };
        let are_new: Vec<_> = uses.iter().map(warm).collect();
        uses.iter().zip(are_new).for_each(|((id, _), is_new)| pools.tick(*id, is_new));
    }
}
