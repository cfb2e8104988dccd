//! How long a pull usually takes, and so when one is late.
//!
//! The estimate is the client's and not a node's, so that a slow node stands out. There is one for each size
//! of answer, so that a large pull after many small ones is not taken for late.

use std::time::Duration;

/// Sizes within a factor of four share an estimate, and all below this share the first.
const SMALL_BYTES: usize = 16 << 10;
const SIZE_CLASSES: usize = 8;
/// The guess for a size that has not been seen: a fixed part, and the pace of a slow network.
const FIRST_GUESS_S: f64 = 0.010;
const FIRST_GUESS_BYTES_PER_S: f64 = 100e6;

/// A smoothed mean and mean deviation in seconds, as TCP keeps them.
#[derive(Clone, Copy)]
struct Estimate {
    mean: f64,
    deviation: f64,
}

#[derive(Default)]
pub(super) struct Latency([Option<Estimate>; SIZE_CLASSES]);

impl Latency {
    /// Few healthy pulls of this size take longer.
    pub(super) fn late_after(&self, bytes: usize) -> Duration {
        let Estimate { mean, deviation } = self.estimate(bytes);
        Duration::from_secs_f64(mean + 4.0 * deviation)
    }

    pub(super) fn usual(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.estimate(bytes).mean)
    }

    /// An answer of this size is one of a call's, which all share the client's link. Guessed by its own size, each
    /// would be late, and a large first pull be sent twice.
    pub(super) fn expect(&mut self, bytes: usize, call_bytes: usize) {
        self.0[class(bytes)].get_or_insert_with(|| first_guess(call_bytes));
    }

    pub(super) fn record(&mut self, bytes: usize, took: Duration) {
        let Estimate { mean, deviation } = self.estimate(bytes);
        // One pull that sat out a pause must not put off the hedges of the next hundred.
        let error = took.as_secs_f64().min(4.0 * mean + FIRST_GUESS_S) - mean;
        let deviation = deviation + (error.abs() - deviation) / 8.0;
        self.0[class(bytes)] = Some(Estimate { mean: mean + error / 8.0, deviation });
    }

    fn estimate(&self, bytes: usize) -> Estimate {
        self.0[class(bytes)].unwrap_or_else(|| first_guess(bytes))
    }
}

fn first_guess(bytes: usize) -> Estimate {
    let mean = FIRST_GUESS_S + bytes as f64 / FIRST_GUESS_BYTES_PER_S;
    Estimate { mean, deviation: mean / 4.0 }
}

fn class(bytes: usize) -> usize {
    (bytes / SMALL_BYTES).checked_ilog(4).map_or(0, |class| class as usize + 1).min(SIZE_CLASSES - 1)
}
