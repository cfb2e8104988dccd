//! How lately and how often a row has been used, in one integer, which gives the same bits on every CPU.
//!
//! Time is the clock of the row's [pool](super::pools), which new rows drive. So frequencies decay just as fast as the table
//! turns over, however fast the job runs. A heat is the time of the last use, counted back from now, and in its last bits the
//! logarithm of the uses up to then.

use crate::Eviction;

/// The least step of a clock. The bits below it are the logarithm's.
pub(super) const TICK: i64 = 1 << 12;
/// The time in which a pool gets its size in new rows.
pub(super) const TURNOVER: i64 = 1 << 42;
/// The heat of a row that is being created.
pub(super) const UNUSED: i64 = i64::MIN / 2;

/// After this a use counts half.
const HALF_LIFE: i64 = 8 * TURNOVER;
/// Twice the uses are worth a half-life. A heat holds that worth in these steps.
const WORTH_STEP: i64 = HALF_LIFE / 1024;
/// However often a row was used, after this long that counts for less than one new use.
const MAX_WORTH: i64 = 3 * HALF_LIFE;
/// Under LFU, rows that were used within this time go last. Otherwise a new ID would go before it could gather any uses.
const GRACE: i64 = TURNOVER / 4;

/// The time of the last use, and the worth of all.
#[inline(always)]
fn split(heat: i64) -> (i64, i64) {
    (heat & -TICK, (heat & (TICK - 1)) * WORTH_STEP)
}

#[inline(always)]
fn join(time: i64, worth: i64) -> i64 {
    (time & -TICK) | (worth.clamp(0, MAX_WORTH) / WORTH_STEP)
}

/// Of a row that had only an age. A second counts as a few new rows, or chance would decide the order once pools are merged.
pub(super) fn of_idle_time(idle_s: u32) -> i64 {
    -(TURNOVER >> 12) * i64::from(idle_s.min(1 << 29))
}

/// The same in a table that gets its capacity at once, as all do at level 1.
pub(super) fn of_idle_time_at_once(idle_s: u32) -> i64 {
    -TICK * i64::from(idle_s)
}

/// After one more use.
#[inline(always)]
pub(super) fn warm(heat: i64) -> i64 {
    let (time, worth) = split(heat);
    let worth = worth.saturating_add(time);
    // About log2(2^worth + 1), with straight lines between the powers of two.
    let (halvings, rest) = (worth.unsigned_abs() / HALF_LIFE as u64, worth.unsigned_abs() % HALF_LIFE as u64);
    join(0, worth.clamp(0, MAX_WORTH) + ((HALF_LIFE - rest as i64 / 2) >> halvings.min(63)))
}

/// The rows of the lowest rank are evicted.
#[inline(always)]
pub(super) fn rank(heat: i64, eviction: Eviction) -> i64 {
    let (time, worth) = split(heat);
    match eviction {
        Eviction::Lru => heat,
        Eviction::Lfu => time.saturating_add(worth + if time > -GRACE { MAX_WORTH } else { 0 }),
    }
}

/// The turnovers since the last use, and the logarithm of the uses.
pub(super) fn to_floats(heat: i64) -> [f32; 2] {
    let (time, worth) = split(heat);
    [time.unsigned_abs() as f32 / TURNOVER as f32, worth as f32 / HALF_LIFE as f32]
}

pub(super) fn from_floats([turnovers, logarithm]: [f32; 2]) -> i64 {
    join(((-turnovers * TURNOVER as f32) as i64).clamp(UNUSED / 2, 0), (logarithm * HALF_LIFE as f32) as i64)
}
