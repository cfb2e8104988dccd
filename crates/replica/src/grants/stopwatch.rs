//! How long a window takes to come round: from when entries are given room until they are confirmed.
//!
//! A follower's pace is its room divided by that time. So beside the majority's, it shows whether want of room is all that
//! holds the follower back. One entry at a time is timed, as in TCP.

use std::time::Duration;

use embedps_protocol::Time;

use crate::Limits;

/// The mean is over about so many rounds.
const ROUNDS: u32 = 32;
/// A follower is slow if its rounds take this many times as long as the majority's, though it is sent less in each.
const SLOW_FACTOR: f64 = 1.5;

#[derive(Default)]
pub(crate) struct Stopwatch {
    timed: Option<(u64, Time)>,
    mean: Duration,
}

impl Stopwatch {
    pub(crate) fn send(&mut self, now: Time, index: u64) {
        self.timed.get_or_insert((index, now));
    }

    /// Under load no round is shorter than a turn. And one outage must not count for long.
    pub(crate) fn confirm(&mut self, now: Time, through: u64, limits: &Limits) {
        if let Some((_, sent)) = self.timed.take_if(|(index, _)| *index <= through) {
            let took = (now - sent).min(limits.congestion_period).max(limits.turn);
            self.mean = (self.mean * (ROUNDS - 1) + took) / ROUNDS;
        }
    }

    /// Mere distance is what room makes up for. A follower with its leader's has room for two of the majority's rounds, so
    /// up to one more of them is excused. Further away, it would stay behind whatever its size.
    pub(crate) fn is_slow_beside(&self, majority: &Self, extra_distance: Duration) -> bool {
        self.mean > majority.mean.mul_f64(SLOW_FACTOR) + extra_distance.min(majority.mean)
    }
}
