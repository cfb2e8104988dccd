//! The driver's time that read tokens may take with requests for the map and for reports.
//!
//! Such a request has a few bytes, and its answer grows with the cluster. The one task that everybody waits for builds
//! it. So the CPU time that it takes is counted, and who has had its share is told `Busy`, which costs next to nothing.
//!
//! Even that must not queue up ahead of the trainers. So a connection that asks too often is not read for a while.

use std::time::Duration;

use embedps_protocol::{Op, Time};

/// So much may be taken at once, after a quiet time.
const BURST: Duration = Duration::from_millis(40);

/// What a request counts for before its real cost is known. Reads of rows are not paced.
pub(crate) fn least_time(op: &Op) -> Option<Duration> {
    match op {
        Op::Map { .. }
        | Op::LatestMap { .. }
        | Op::WorkerMap { .. }
        | Op::LatestWorkerMap { .. }
        | Op::FreshWorkerMap { .. }
        | Op::DiskSize
        | Op::Echo { .. }
        | Op::Inspect => Some(Duration::from_micros(200)),
        // A client may ask this about every shard at once.
        Op::FindLeader { .. } | Op::Watch { .. } => Some(Duration::from_micros(20)),
        _ => None,
    }
}

/// One part in so many of the time.
pub(crate) struct Allowance {
    parts: u32,
    burst: Duration,
    /// When what has been taken so far will have been earned.
    earned_at: Time,
}

impl Allowance {
    pub(crate) fn of_all_readers() -> Self {
        Self { parts: 8, burst: BURST, earned_at: Time::default() }
    }

    /// One that floods leaves something for the others.
    pub(crate) fn of_one_reader() -> Self {
        Self { parts: 32, burst: BURST, earned_at: Time::default() }
    }

    /// For the [`least_time`] of one connection's requests. Few come at once, since their real cost may be far more.
    pub(crate) fn pace() -> Self {
        Self { burst: BURST / 40, ..Self::of_one_reader() }
    }

    pub(crate) fn is_spent(&self, now: Time) -> bool {
        !self.wait(now).is_zero()
    }

    /// Until it is no longer spent.
    pub(crate) fn wait(&self, now: Time) -> Duration {
        (self.earned_at.max(now) - now).saturating_sub(self.burst * self.parts)
    }

    pub(crate) fn charge(&mut self, now: Time, time: Duration) {
        self.earned_at = self.earned_at.max(now) + time * self.parts;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_its_share_of_the_time_and_no_more() {
        let (mut allowance, step) = (Allowance::of_all_readers(), Duration::from_millis(1));
        let mut served = 0;
        for now in (0..8000).map(|steps| Time::default() + step * steps) {
            if !allowance.is_spent(now) {
                allowance.charge(now, step);
                served += 1;
            }
        }
        assert!((1000..1050).contains(&served), "{served} ms of 8,000 went to readers");
    }
}
