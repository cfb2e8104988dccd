//! The only source of chance in a run.
//!
//! It uses no floating-point function whose result could differ between machines, so a seed that fails in
//! CI fails in the same way on a laptop.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

/// That many milliseconds.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub(crate) struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub(crate) fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub(crate) fn between(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub(crate) fn below(&mut self, count: usize) -> usize {
        self.0.random_range(0..count as u64) as usize
    }

    pub(crate) fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    /// Every order of magnitude in the range is about as likely as every other.
    pub(crate) fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let floor = low << self.between(0..=u64::from((high / low).ilog2()));
        self.between(floor..=high.min(2 * floor))
    }

    /// As [`Self::scale`].
    pub(crate) fn span(&mut self, range: RangeInclusive<Duration>) -> Duration {
        Duration::from_nanos(self.scale(range.start().as_nanos() as u64..=range.end().as_nanos() as u64))
    }

    /// Mostly near `typical`, and now and then up to ten times as long.
    pub(crate) fn latency(&mut self, typical: Duration) -> Duration {
        let nanos = typical.as_nanos() as u64;
        let most = if self.chance(0.02) { 10 * nanos } else { nanos * 3 / 2 };
        Duration::from_nanos(self.between(nanos / 2..=most))
    }
}
