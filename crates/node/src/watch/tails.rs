//! How long the slowest requests take now, and how long they usually take.
//!
//! A step waits for its slowest part, so a job suffers from a tail long before a mean shows it. No time is too long in itself,
//! so the node compares with its own last hour.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::Tail;

/// One request in so many is slower than the tail.
const REQUESTS_PER_SLOWER: u32 = 20;
/// The tail of fewer is one accident.
const MIN_SAMPLES: u32 = 2 * REQUESTS_PER_SLOWER;
/// An hour of them.
const MAX_WINDOWS: usize = 720;
const MIN_WINDOWS: usize = 2;
const BUCKETS_PER_DOUBLING: f64 = 4.0;
/// From a microsecond to a minute.
const BUCKETS: usize = 104;

pub(super) struct Tails {
    /// Of the window before, and of the one that is open.
    counts: [[u32; BUCKETS]; 2],
    /// Of the windows that had one.
    earlier: VecDeque<Duration>,
    usual: Option<Duration>,
}

impl Default for Tails {
    fn default() -> Self {
        Self { counts: [[0; BUCKETS]; 2], earlier: VecDeque::new(), usual: None }
    }
}

impl Tails {
    pub(super) fn took(&mut self, time: Duration) {
        let bucket = (time.as_secs_f64() * 1e6).log2() * BUCKETS_PER_DOUBLING;
        let count = &mut self.counts[1][(bucket as usize).min(BUCKETS - 1)];
        *count = count.saturating_add(1);
    }

    pub(super) fn open_window(&mut self) {
        self.counts = [self.counts[1], [0; BUCKETS]];
        let Some(tail) = tail_of(self.counts[0]) else { return };
        self.earlier.push_front(tail);
        self.earlier.truncate(MAX_WINDOWS);
        // The lower quartile, so that a load must last for most of the hour to become usual.
        let quartile = |mut all: Vec<_>| *all.select_nth_unstable(self.earlier.len() / 4).1;
        self.usual = (self.earlier.len() >= MIN_WINDOWS).then(|| quartile(self.earlier.clone().into()));
    }

    pub(super) fn tail(&self) -> Option<Tail> {
        let now = tail_of(std::array::from_fn(|at| self.counts[0][at].saturating_add(self.counts[1][at])))?;
        Some(Tail { now, usual: self.usual? })
    }
}

fn tail_of(counts: [u32; BUCKETS]) -> Option<Duration> {
    let all = counts.iter().fold(0, |sum: u32, count| sum.saturating_add(*count));
    let mut slower = Some(all / REQUESTS_PER_SLOWER).filter(|_| all >= MIN_SAMPLES)?;
    let bucket =
        counts.iter().rposition(|count| slower.checked_sub(*count).map(|left| slower = left).is_none())?;
    Some(Duration::from_secs_f64(((bucket as f64 + 0.5) / BUCKETS_PER_DOUBLING).exp2() / 1e6))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_that_has_risen_becomes_usual_only_after_most_of_an_hour() {
        let mut tails = Tails::default();
        let mut run = |windows, slow_ms| {
            for _ in 0..windows {
                (0..100)
                    .for_each(|nth| tails.took(Duration::from_millis(if nth < 10 { slow_ms } else { 1 })));
                tails.open_window();
            }
            tails.tail().map(|it| [it.now, it.usual].map(|time| (time.as_secs_f64() * 1e2).round()))
        };
        assert_eq!(run(1, 10), None);
        assert_eq!(run(MAX_WINDOWS, 10), Some([1.0, 1.0]));
        assert_eq!(run(MAX_WINDOWS / 2, 50), Some([5.0, 1.0]));
        assert_eq!(run(MAX_WINDOWS / 2, 50), Some([5.0, 5.0]));
    }
}
