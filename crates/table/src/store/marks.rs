//! What a table remembers of each row's use: its age if rows expire, and its [heat] if they are evicted.
//!
//! These lie in columns beside the records. So a lifetime can change without moving a row, and to judge a row reads a few bytes.

use super::bits::Bits;
use super::due::Due;
use super::heat::{self, UNUSED};
use super::pools::{Division, Pools};
use crate::hash::Order;
use crate::index::Slot;
use crate::slab::Slab;
use crate::spool::RawMark;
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
    /// With its heat counted from these pools' clock.
    #[inline]
    pub(super) fn counted(
        RawMark { age_s, heat }: RawMark,
        id: u64,
        pools: Option<&Pools>,
        now_s: u32,
    ) -> Self {
        let heat = heat.zip(pools).map_or(0, |(heat, pools)| heat.wrapping_sub(pools.clock(id)));
        Self { age_s: age_s.unwrap_or(now_s), heat }
    }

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

/// Gives the use of a row that had only an age the heat that a [`Ranking`] would.
pub(crate) fn rank_by_age([idle_s, heat @ ..]: &mut Use) {
    *heat = heat::to_floats(heat::of_idle_time(*idle_s as u32));
}

/// Those of one stripe, by the numbers of the rows' records.
pub(super) struct Marks {
    /// Less the next field, so that all start as zeros.
    ages: Option<Slab<u32>>,
    first_age_s: u32,
    /// Each with its pool's clock added.
    heats: Slab<i64>,
    pub(super) pools: Option<Pools>,
    /// The IDs and records that have just been written, until their heats show it.
    uses: Vec<(u64, u32)>,
    ranking: Option<Box<Ranking>>,
    pub(super) due: Option<Box<Due>>,
}

/// A table with an expiry has got a capacity, and some heats have yet to be worked out from the ages. Each is before its age changes.
struct Ranking {
    at_age_s: u32,
    heat_of: fn(u32) -> i64,
    /// With their first age, if the table no longer keeps them.
    ages: Option<(Slab<u32>, u32)>,
    is_ranked: Bits,
    next_record: usize,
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
        (ages.is_some() || pools.is_some()).then(|| {
            Box::new(Self {
                ages,
                first_age_s: 0,
                heats: Slab::new(1),
                pools,
                uses: Vec::new(),
                ranking: None,
                due: None,
            })
        })
    }

    /// Takes over the columns that a store of so many records had for another lifetime. Rows that had no age start from now, and
    /// those that had no heat go by their age. It reads no row.
    pub(super) fn succeed(
        &mut self,
        old: Option<Box<Self>>,
        records: usize,
        stripe: (u32, usize),
        now_s: u32,
    ) {
        let (mut ages, heats) = old.map_or((None, None), |old| {
            let Self { ages, first_age_s, heats, pools, ranking, .. } = *old;
            (ages.map(|it| (it, first_age_s)), pools.map(|it| (heats, it, ranking)))
        });
        match (&mut self.pools, heats) {
            (None, _) => {}
            (Some(pools), Some((heats, mut old, ranking))) => {
                old.divide_anew(pools.division, stripe);
                (self.heats, *pools, self.ranking) = (heats, old, ranking);
            }
            (Some(pools), None) => {
                pools.start_clocks();
                let heat_of =
                    if pools.division.is_shrinking { heat::of_idle_time } else { heat::of_idle_time_at_once };
                let ranking = || Ranking {
                    at_age_s: now_s,
                    heat_of,
                    ages: None,
                    is_ranked: Bits::new(0..records),
                    next_record: 0,
                };
                (self.heats, self.ranking) =
                    (Slab::zeroed(1, records), ages.as_ref().map(|_| ranking().into()));
            }
        }
        if let Some(own) = &mut self.ages {
            (*own, self.first_age_s) = ages.take().unwrap_or_else(|| (Slab::zeroed(1, records), now_s));
        }
        if let Some(ranking) = self.ranking.as_mut().filter(|it| it.ages.is_none()) {
            ranking.ages = ages;
        }
    }

    /// What is to be stored as the heat of a record that has yet to be [ranked](Ranking).
    #[inline(always)]
    fn unranked_heat(&self, record: usize) -> Option<i64> {
        let ranking = self.ranking.as_ref().filter(|it| !it.is_ranked.get(record))?;
        let former = ranking.ages.as_ref().map(|(ages, first_age_s)| (ages, *first_age_s));
        let (ages, first_age_s) = former.or(self.ages.as_ref().map(|ages| (ages, self.first_age_s)))?;
        let age_s = (record < ages.len()).then(|| ages.get(record)[0].wrapping_add(first_age_s))?;
        let mark = Mark { age_s, heat: 0 };
        Some((ranking.heat_of)(mark.idle_s(ranking.at_age_s)))
    }

    #[inline(always)]
    fn rank(&mut self, record: usize) {
        if let Some(heat) = self.unranked_heat(record) {
            self.heats.get_mut(record)[0] = heat;
            self.ranking.iter_mut().for_each(|it| _ = it.is_ranked.replace(record, true));
        }
    }

    /// Ranks so many of the store's records, and says whether any were left.
    pub(super) fn rank_next(&mut self, count: usize, records: usize) -> bool {
        let Some(ranking) = &mut self.ranking else { return false };
        let (from, to) = (ranking.next_record, records.min(ranking.next_record + count));
        ranking.next_record = to;
        (from..to).for_each(|record| self.rank(record));
        self.ranking.take_if(|_| to == records);
        true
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
        [from, to].into_iter().for_each(|record| self.rank(record));
        self.ages.iter_mut().for_each(|ages| ages.copy(from, to));
        self.pools.iter().for_each(|_| self.heats.copy(from, to));
    }

    /// The ID has been given this record. Its use must be noted next, or its mark set.
    pub(super) fn add(&mut self, id: u64, record: usize) {
        self.write(id, record, Mark { age_s: 0, heat: UNUSED });
    }

    /// The mark of a row. One without an age is given the shard's.
    #[inline]
    pub(super) fn of(marks: Option<&Self>, slot: &Slot, now_s: u32) -> Mark {
        let raw = marks.map_or_else(RawMark::default, |marks| marks.raw(slot));
        Mark::counted(raw, slot.id, marks.and_then(|marks| marks.pools.as_ref()), now_s)
    }

    #[inline]
    pub(super) fn raw(&self, slot: &Slot) -> RawMark {
        RawMark {
            age_s: self.ages.as_ref().map(|ages| ages.get(slot.row())[0].wrapping_add(self.first_age_s)),
            heat: self.pools.as_ref().map(|_| self.heat(slot.row(), 0)),
        }
    }

    #[inline(always)]
    pub(super) fn heat(&self, record: usize, clock: i64) -> i64 {
        self.unranked_heat(record).unwrap_or(self.heats.get(record)[0]).wrapping_sub(clock)
    }

    pub(super) fn set(&mut self, id: u64, record: usize, mark: Mark) {
        self.due = None;
        self.write(id, record, mark);
    }

    fn write(&mut self, id: u64, record: usize, mark: Mark) {
        self.note_age(record, mark.age_s);
        if let Some(pools) = &self.pools {
            self.heats.get_mut(record)[0] = mark.heat.wrapping_add(pools.clock(id));
        }
    }

    #[inline(always)]
    pub(super) fn note_age(&mut self, record: usize, age_s: u32) {
        self.rank(record);
        if let Some(ages) = &mut self.ages {
            ages.get_mut(record)[0] = age_s.wrapping_sub(self.first_age_s);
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
