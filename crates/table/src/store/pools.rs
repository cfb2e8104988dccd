//! Keeps a table within its [capacity](crate::Capacity) after every entry, with nothing but the log to go by.
//!
//! The leading bits of an ID's hash pick a *pool* of some thousand rows, which has its own part of the capacity. A pool that
//! passes that gives up its coldest rows. It depends on no ID outside its own range of hashes, and pieces and stripes end only
//! where pools do. So all replicas evict the same rows at the same entry, and no leader need count or wait.
//!
//! Each pool has a clock for its rows' [heats](super::heat). Only times relative to it mean anything, so pieces need not carry it.

use super::heat::{TICK, TURNOVER};
use crate::TableSpec;
use crate::hash::Order;

/// With more rows pools fill more evenly, but to look through one holds up its stripe.
const MAX_POOL_ROWS: u64 = 8192;
const MIN_POOL_ROWS: u64 = 32;
/// A piece holds whole pools, with their counts for admission.
const MAX_POOL_BYTES: u64 = 2 << 20;
const MAX_POOL_CANDIDATES: u32 = 1 << 18;
const MAX_POOLS: u64 = 1 << 16;
/// A full pool gives up this part of its rows at once, so each eviction reads this many heats.
const ROWS_PER_EVICTED_ROW: u32 = 16;

/// How one shard's part of a capacity is divided.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Division {
    pub(crate) max_rows: u64,
    /// The leading bits of a hash that pick the pool.
    pub(crate) bits: u32,
}

impl Division {
    pub(crate) fn new(spec: &TableSpec, max_rows: u64) -> Self {
        let row_bytes = 4 * u64::from(spec.whole_row_floats()).max(1);
        let by_rows = max_rows.div_ceil((MAX_POOL_BYTES / row_bytes).clamp(MIN_POOL_ROWS, MAX_POOL_ROWS));
        let by_counts = spec.admission.map_or(0, |rule| rule.candidates / MAX_POOL_CANDIDATES);
        Self { max_rows, bits: by_rows.max(by_counts.into()).min(MAX_POOLS).next_power_of_two().ilog2() }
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

    #[inline(always)]
    fn number(self, cursor_hash: u32) -> usize {
        (u64::from(cursor_hash) >> (u32::BITS - self.bits)) as usize
    }

    /// Those of all pools add up to the shard's.
    fn rows_of(self, number: usize) -> u32 {
        let before = |number: usize| (u128::from(self.max_rows) * number as u128) >> self.bits;
        (before(number + 1) - before(number)).try_into().unwrap_or(u32::MAX)
    }
}

#[derive(Clone, Copy)]
struct Pool {
    rows: u32,
    max_rows: u32,
    /// It wraps.
    clock: i64,
}

/// Those of one stripe.
pub(super) struct Pools {
    pub(super) division: Division,
    order: Order,
    first_number: usize,
    pools: Vec<Pool>,
    /// How far a new row moves its pool's clock.
    step: i64,
    /// The positions of those that may have too many rows.
    overfull: Vec<usize>,
}

/// A pool that must give up rows.
pub(super) struct Excess {
    pub(super) cursor_hashes: std::ops::RangeInclusive<u32>,
    pub(super) rows: usize,
    pub(super) clock: i64,
}

impl Pools {
    pub(super) fn new(division: Division, order: Order, stripe_bits: u32, stripe: usize) -> Self {
        let first_number = stripe << division.bits >> stripe_bits;
        let numbers = first_number..first_number + (1 << division.bits.saturating_sub(stripe_bits));
        let pools = numbers.map(|number| Pool { rows: 0, max_rows: division.rows_of(number), clock: 0 });
        let step = (TURNOVER / i64::from(division.rows_of(0).max(1))) & -TICK;
        Self { division, order, first_number, pools: pools.collect(), step, overfull: Vec::new() }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&*self.pools)
    }

    #[inline(always)]
    pub(super) fn clock(&self, id: u64) -> i64 {
        self.pools[self.position(id)].clock
    }

    /// Any use moves the clock a little, so that uses are in order even while no rows come.
    #[inline(always)]
    pub(super) fn tick(&mut self, id: u64, is_new: bool) {
        let at = self.position(id);
        self.pools[at].clock = self.pools[at].clock.wrapping_add(if is_new { self.step } else { TICK });
    }

    pub(super) fn add(&mut self, id: u64) {
        let at = self.position(id);
        if self.pools[at].rows == self.pools[at].max_rows {
            self.overfull.push(at);
        }
        self.pools[at].rows += 1;
    }

    pub(super) fn remove(&mut self, id: u64) {
        let at = self.position(id);
        self.pools[at].rows -= 1;
    }

    #[inline(always)]
    fn position(&self, id: u64) -> usize {
        self.division.number(self.order.cursor_hash(id)) - self.first_number
    }

    /// The next pool that has too many rows. Unless it `makes_room`, it gives up just those.
    pub(super) fn next_excess(&mut self, makes_room: bool) -> Option<Excess> {
        let at = self.overfull.pop()?;
        let (Pool { rows, max_rows, clock }, shift) = (self.pools[at], u32::BITS - self.division.bits);
        let kept_rows = max_rows - if makes_room { max_rows / ROWS_PER_EVICTED_ROW } else { 0 };
        let [first, end] = [at, at + 1].map(|at| ((self.first_number + at) as u64) << shift);
        let cursor_hashes = first as u32..=(end - 1) as u32;
        Some(Excess { cursor_hashes, rows: rows.saturating_sub(kept_rows) as usize, clock })
    }
}
