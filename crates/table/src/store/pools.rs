//! Keeps a table within its [capacity](crate::Capacity) after every entry, with nothing but the log to go by.
//!
//! The leading bits of an ID's hash pick a *pool* of some thousand rows, which has its own part of the capacity. A pool that
//! passes that gives up its coldest rows. It depends on no ID outside its own range of hashes, and pieces and stripes end only
//! where pools do. So all replicas evict the same rows at the same entry, and no leader need count or wait.
//!
//! A restore, a clone, a split or another lifetime may leave a pool above its part, since the IDs have been dealt out anew. So it is the arrival of a new row
//! that makes a pool give rows up, and not its size alone.
//!
//! Each pool has a clock for its rows' [heats](super::heat). Only times relative to it mean anything, so pieces need not carry it.

use std::ops::RangeInclusive;

use super::heat::{TICK, TURNOVER};
use crate::TableSpec;
use crate::hash::Order;
use crate::index::Slot;

/// With more rows pools fill more evenly, but to look through one holds up its stripe.
const MAX_POOL_ROWS: u64 = 8192;
const MIN_POOL_ROWS: u64 = 32;
/// A piece holds whole pools, with their counts for admission.
const MAX_POOL_BYTES: u64 = 2 << 20;
const MAX_POOL_CANDIDATES: u32 = 1 << 18;
const MAX_POOLS: u64 = 1 << 16;
/// A full pool gives up this part of its rows at once, so each eviction reads this many heats.
const ROWS_PER_EVICTED_ROW: u32 = 16;

/// What a full pool is left with.
pub(crate) fn kept_rows(max_rows: u32) -> u32 {
    max_rows - max_rows / ROWS_PER_EVICTED_ROW
}

/// Chance gives no pool more rows than this, if they have so many on average.
pub(crate) fn most_by_chance(rows: u32) -> u32 {
    rows.saturating_add(8 * rows.isqrt() + 16)
}

/// Which rows go from a pool that is above its part.
#[derive(Clone, Copy)]
pub(crate) enum Trim {
    /// Just those.
    Surplus,
    /// Those, and some more to make room.
    ForMore,
    /// Only those that chance cannot explain.
    BeyondChance,
    /// None, since the rows are from after the entry, or the capacity is suspended.
    Nothing,
}

/// How one shard's part of a capacity is divided.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Division {
    pub(crate) max_rows: u64,
    /// The leading bits of a hash that pick the pool.
    pub(crate) bits: u32,
    /// While the table [shrinks](crate::Shrinking), the pools from that of this cursor's hash on have their part of these rows.
    former: (u64, u32),
    pub(super) is_shrinking: bool,
}

impl Division {
    pub(crate) fn new(spec: &TableSpec, max_rows: u64, former: Option<(u64, u32)>) -> Self {
        let row_bytes = 4 * u64::from(spec.whole_row_floats()).max(1);
        let by_rows = max_rows.div_ceil((MAX_POOL_BYTES / row_bytes).clamp(MIN_POOL_ROWS, MAX_POOL_ROWS));
        let by_counts = spec.admission.map_or(0, |rule| rule.candidates / MAX_POOL_CANDIDATES);
        Self {
            max_rows,
            former: former.unwrap_or((max_rows, 0)),
            is_shrinking: former.is_some(),
            bits: by_rows.max(by_counts.into()).min(MAX_POOLS).next_power_of_two().ilog2(),
        }
    }

    /// About the most that each stripe has.
    pub(super) fn stripe_rows(division: Option<Self>, stripe_bits: u32) -> u64 {
        division.map_or(u64::MAX, |it| it.max_rows >> stripe_bits)
    }

    /// Pools are trimmed after each so many IDs of a section. Until then the new rows take memory beside the old.
    pub(crate) fn stride(self) -> u32 {
        (self.max_rows / 32).clamp(64, 4096) as u32
    }

    /// Where a range that starts at `from_hash`, and would like to end at `to_hash`, ends so that it parts no pool.
    pub(super) fn round(self, from_hash: u32, to_hash: u32) -> Option<u32> {
        let end = self.number(to_hash).max(self.number(from_hash) + 1);
        ((end as u64) << (u32::BITS - self.bits)).try_into().ok()
    }

    /// The first hash of the pool that has this one.
    pub(super) fn start(self, cursor_hash: u32) -> u32 {
        ((self.number(cursor_hash) as u64) << (u32::BITS - self.bits)) as u32
    }

    #[inline(always)]
    pub(crate) fn number(self, cursor_hash: u32) -> usize {
        (u64::from(cursor_hash) >> (u32::BITS - self.bits)) as usize
    }

    /// Those of all pools add up to the shard's.
    pub(crate) fn rows_of(self, number: usize) -> u32 {
        let (former_rows, from_hash) = self.former;
        let max_rows = if number < self.number(from_hash) { self.max_rows } else { former_rows };
        let before = |number: usize| (u128::from(max_rows) * number as u128) >> self.bits;
        (before(number + 1) - before(number)).try_into().unwrap_or(u32::MAX)
    }
}

#[derive(Clone, Copy)]
struct Pool {
    /// It has no more. After a change of its division it may have fewer, until it seems full and is looked through.
    rows: u32,
    max_rows: u32,
    /// It wraps.
    clock: i64,
    /// What it was when a [child](super::inflow) was last told.
    told_clock: i64,
}

/// Those of one stripe.
#[derive(Clone)]
pub(super) struct Pools {
    pub(super) division: Division,
    order: Order,
    first_number: usize,
    pools: Vec<Pool>,
    /// How far a new row moves its pool's clock.
    step: i64,
    /// The positions of those that may have too many rows.
    overfull: Vec<usize>,
    /// Once pools have been merged: what each of the former ones adds to the clock, so that no heat had to be rewritten.
    shifts: Vec<i64>,
    former_bits: u32,
}

/// A pool that must give up rows, if it really has more than `max_rows`.
pub(super) struct Excess {
    pub(super) cursor_hashes: RangeInclusive<u32>,
    pub(super) position: usize,
    pub(super) max_rows: usize,
    pub(super) kept_rows: usize,
    pub(super) clock: i64,
}

impl Pools {
    pub(super) fn new(division: Division, order: Order, stripe_bits: u32, stripe: usize) -> Self {
        let first_number = stripe << division.bits >> stripe_bits;
        let numbers = first_number..first_number + (1 << division.bits.saturating_sub(stripe_bits));
        let pools = numbers.map(|number| Pool {
            rows: 0,
            max_rows: division.rows_of(number),
            clock: 0,
            told_clock: 0,
        });
        let step = (TURNOVER / (division.max_rows >> division.bits).clamp(1, u32::MAX.into()) as i64) & -TICK;
        Self {
            division,
            order,
            first_number,
            pools: pools.collect(),
            step,
            overfull: Vec::new(),
            shifts: Vec::new(),
            former_bits: division.bits,
        }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&*self.pools) + size_of_val(&*self.shifts)
    }

    #[inline(always)]
    pub(super) fn clock(&self, id: u64) -> i64 {
        self.pools[self.position(id)].clock.wrapping_add(self.shift(id))
    }

    /// Whether the ID's pool is one of these.
    pub(super) fn has(&self, id: u64) -> bool {
        self.division.number(self.order.cursor_hash(id)).wrapping_sub(self.first_number) < self.pools.len()
    }

    #[inline(always)]
    fn shift(&self, id: u64) -> i64 {
        let former = || (u64::from(self.order.cursor_hash(id)) >> (u32::BITS - self.former_bits)) as usize;
        if self.shifts.is_empty() { 0 } else { self.shifts[former() & (self.shifts.len() - 1)] }
    }

    /// Corrects heats that were counted from [`Excess::clock`].
    pub(super) fn unshift(&self, slots: &[Slot], heats: &mut [i64]) {
        if !self.shifts.is_empty() {
            std::iter::zip(slots, heats)
                .for_each(|(slot, heat)| *heat = heat.wrapping_sub(self.shift(slot.id)));
        }
    }

    pub(super) fn len(&self) -> usize {
        self.pools.len()
    }

    /// So many rows have left each.
    pub(super) fn remove_counts(&mut self, rows: &[usize]) {
        self.pools.iter_mut().zip(rows).for_each(|(pool, rows)| pool.rows -= *rows as u32);
    }

    /// Takes on another division, and reads no row. All heats stay as they are.
    pub(super) fn divide_anew(&mut self, division: Division, (stripe_bits, stripe): (u32, usize)) {
        let old = std::mem::replace(self, Self::new(division, self.order, stripe_bits, stripe));
        let (old_len, len) = (old.len(), self.len());
        for (at, pool) in self.pools.iter_mut().enumerate() {
            let parts = &old.pools[at * old_len / len..((at + 1) * old_len).div_ceil(len)];
            (pool.rows, pool.clock) =
                (parts.iter().fold(0, |sum, it| it.rows.saturating_add(sum)), parts[0].clock);
        }
        if len < old_len || !old.shifts.is_empty() {
            let finest = old.shifts.len().max(old_len);
            let shift = |at: usize| {
                let earlier = old.shifts.get(at * old.shifts.len() / finest).copied().unwrap_or(0);
                let (from, to) = (old.pools[at * old_len / finest], self.pools[at * len / finest]);
                earlier.wrapping_add(from.clock).wrapping_sub(to.clock)
            };
            (self.shifts, self.former_bits) =
                ((0..finest).map(shift).collect(), stripe_bits + finest.ilog2());
        }
        self.overfull = (0..len).collect();
    }

    /// `most_rows` is given each one's hashes, and its count.
    pub(super) fn recount_all(&mut self, most_rows: impl Fn(RangeInclusive<u32>, usize) -> usize) {
        for at in 0..self.len() {
            self.recount(at, most_rows(self.cursor_hashes(at), self.pools[at].rows as usize));
        }
        self.overfull = (0..self.len()).collect();
    }

    pub(super) fn recount(&mut self, position: usize, rows: usize) {
        self.pools[position].rows = rows as u32;
    }

    /// So that a heat of 0 is of a use before all others, also after pools whose clocks have drifted apart are merged.
    /// Only at level 1 does a table get its first capacity at once, and there the clocks start as in release 0.3.0.
    pub(super) fn start_clocks(&mut self) {
        let start = if self.division.is_shrinking { TURNOVER } else { TICK };
        self.pools.iter_mut().for_each(|pool| pool.clock = start);
    }

    fn cursor_hashes(&self, at: usize) -> RangeInclusive<u32> {
        let [first, end] =
            [at, at + 1].map(|at| ((self.first_number + at) as u64) << (u32::BITS - self.division.bits));
        first as u32..=(end - 1) as u32
    }

    /// The numbers of those whose clocks have moved since the last call, and how far.
    pub(super) fn take_moves(&mut self) -> impl Iterator<Item = [i64; 2]> {
        let moved =
            |pool: &mut Pool| pool.clock.wrapping_sub(std::mem::replace(&mut pool.told_clock, pool.clock));
        (self.first_number as i64..)
            .zip(self.pools.iter_mut().map(moved))
            .filter(|(_, by)| *by != 0)
            .map(Into::into)
    }

    pub(super) fn owe_moves(&mut self, moves: &[[i64; 2]]) {
        for [number, by] in moves {
            self.numbered(*number)
                .into_iter()
                .for_each(|pool| pool.told_clock = pool.told_clock.wrapping_sub(*by));
        }
    }

    /// Of those that start below this cursor's hash.
    pub(super) fn move_clocks(&mut self, moves: &[[i64; 2]], below: u64) {
        let end = (below >> (u32::BITS - self.division.bits)) as i64;
        for [number, by] in moves.iter().filter(|[number, _]| *number < end) {
            self.numbered(*number).into_iter().for_each(|pool| pool.clock = pool.clock.wrapping_add(*by));
        }
    }

    fn numbered(&mut self, number: i64) -> Option<&mut Pool> {
        self.pools.get_mut((number as usize).checked_sub(self.first_number)?)
    }

    /// Any use moves the clock a little, so that uses are in order even while no rows come.
    #[inline(always)]
    pub(super) fn tick(&mut self, id: u64, is_new: bool) {
        let at = self.position(id);
        self.pools[at].clock = self.pools[at].clock.wrapping_add(if is_new { self.step } else { TICK });
    }

    pub(super) fn add(&mut self, id: u64) {
        let at = self.position(id);
        if self.pools[at].rows >= self.pools[at].max_rows {
            self.overfull.push(at);
        }
        self.pools[at].rows += 1;
    }

    pub(super) fn remove(&mut self, id: u64) {
        let at = self.position(id);
        self.pools[at].rows -= 1;
    }

    #[inline(always)]
    pub(super) fn position(&self, id: u64) -> usize {
        self.division.number(self.order.cursor_hash(id)) - self.first_number
    }

    /// Rows that come with a piece are not new, and evict none.
    pub(super) fn forget_arrivals(&mut self) {
        self.overfull = Vec::new();
    }

    /// The next pool that has got too many rows.
    pub(super) fn next_excess(&mut self, trim: Trim) -> Option<Excess> {
        let limit = |max_rows| match trim {
            Trim::Surplus | Trim::ForMore => max_rows,
            Trim::BeyondChance => most_by_chance(max_rows),
            Trim::Nothing => u32::MAX,
        };
        let at = std::iter::from_fn(|| self.overfull.pop())
            .find(|at| self.pools[*at].rows > limit(self.pools[*at].max_rows))?;
        let (Pool { max_rows, clock, .. }, cursor_hashes) = (self.pools[at], self.cursor_hashes(at));
        let max_rows = limit(max_rows);
        let kept_rows = if matches!(trim, Trim::ForMore) { kept_rows(max_rows) } else { max_rows };
        Some(Excess {
            cursor_hashes,
            position: at,
            max_rows: max_rows as usize,
            kept_rows: kept_rows as usize,
            clock,
        })
    }
}
