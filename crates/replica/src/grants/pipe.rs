//! How many bytes may be under way to a majority.
//!
//! Each confirmation is a grant. There is room for a few bytes to work on, and on top for those that only travel, at the rate
//! that was lately confirmed. So neither distance nor a disk's syncs cap the rate, and whatever slows the far end shrinks
//! the room, without anybody knowing the cause.
//!
//! A way that is longer than expected gets room for its least delay and half as much again. That delay could be a queue of
//! the pipe's own making, so each cycle begins with less room than it calls for, as in TCP's BBR.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::{Time, spare};

const PERIODS_PER_CYCLE: u32 = 5;
const GAIN: f64 = 1.5;
const DRAINING_GAIN: f64 = 0.75;

#[derive(Clone, Copy)]
pub(crate) struct PipeBounds {
    pub(crate) working_bytes: usize,
    pub(crate) max_bytes: usize,
    /// What turns and syncs are expected to add to a round trip.
    pub(crate) travel_time: Duration,
    /// The rate is counted over this time, and no more than this time's worth is under way.
    pub(crate) period: Duration,
    /// By how many times the disk is too slow even for the working bytes. At least 1.
    pub(crate) excess: f64,
}

struct Sent {
    index: u64,
    bytes: usize,
    at: Time,
}

#[derive(Default)]
pub(crate) struct Pipe {
    sent: VecDeque<Sent>,
    bytes: usize,
    /// The largest entry that is under way, or was in this period.
    largest_bytes: usize,
    period_began: Time,
    confirmed_bytes: usize,
    /// The bytes that were confirmed in the period before.
    earlier_bytes: usize,
    /// How many periods this cycle has had, and the least delay of a confirmation in them.
    periods: u32,
    least_delay: Option<Duration>,
    /// The least delay of the cycle before.
    round_trip: Duration,
}

impl Pipe {
    pub(crate) fn room_bytes(&self, bounds: PipeBounds) -> usize {
        let period_bytes = self.period_bytes() as f64;
        let bytes_in = |time: Duration| period_bytes * time.div_duration_f64(bounds.period).min(1.0);
        // There is room for two entries however large they are, so that one travels while the other is worked on.
        let usual_bytes =
            bounds.working_bytes.max(2 * self.largest_bytes) as f64 + bytes_in(bounds.travel_time);
        let far_bytes =
            bytes_in(self.round_trip.mul_f64(if self.periods == 0 { DRAINING_GAIN } else { GAIN }));
        ((usual_bytes.max(far_bytes) / bounds.excess) as usize).min(bounds.max_bytes).max(1)
    }

    /// What has lately been confirmed in one period.
    pub(crate) fn period_bytes(&self) -> usize {
        self.confirmed_bytes.max(self.earlier_bytes)
    }

    /// The size of what comes next does not count, so nothing is too large.
    pub(crate) fn has_room(&self, bounds: PipeBounds) -> bool {
        self.bytes < self.room_bytes(bounds)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn send(&mut self, now: Time, index: u64, bytes: usize) {
        self.sent.push_back(Sent { index, bytes, at: now });
        (self.bytes, self.largest_bytes) = (self.bytes + bytes, self.largest_bytes.max(bytes));
    }

    pub(crate) fn confirm(&mut self, now: Time, through: u64, period: Duration) {
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.index <= through) {
            self.bytes -= sent.bytes;
            let delay = now - sent.at;
            // A batch that took several periods must not pass for the work of one.
            self.confirmed_bytes += (sent.bytes as f64 / delay.div_duration_f64(period).max(1.0)) as usize;
            self.least_delay = Some(self.least_delay.map_or(delay, |least| least.min(delay)));
        }
    }

    pub(crate) fn tick(&mut self, now: Time, period: Duration) {
        if now - self.period_began >= period {
            (self.period_began, self.earlier_bytes) = (now, std::mem::take(&mut self.confirmed_bytes));
            self.largest_bytes = self.sent.iter().map(|sent| sent.bytes).max().unwrap_or(0);
            self.periods = (self.periods + 1) % PERIODS_PER_CYCLE;
            if self.periods == 0 {
                self.round_trip = self.least_delay.take().unwrap_or(self.round_trip);
            }
            spare::give_back(&mut self.sent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUNDS: PipeBounds = PipeBounds {
        working_bytes: 1 << 20,
        max_bytes: 512 << 20,
        excess: 1.0,
        travel_time: Duration::from_millis(50),
        period: Duration::from_millis(200),
    };

    /// Keeps the pipe full for ten seconds. The far end takes in so many bytes a second, and answers once a turn, after a delay.
    /// Returns the share of that rate which the last second reached, and the least that a confirmation then took.
    fn fill(pipe: &mut Pipe, bytes_per_s: f64, turn_ms: u64, delay_ms: u64) -> (f64, Duration) {
        const BYTES: usize = 300_000;
        let (start, mut due, mut idle_at, mut confirmed) = (pipe.period_began, VecDeque::new(), 0.0, 0);
        let mut index = pipe.sent.back().map_or(0, |sent| sent.index);
        for ms in 0..10_000 {
            let now = start + Duration::from_millis(ms);
            pipe.tick(now, BOUNDS.period);
            while let Some((index, _)) = due.pop_front_if(|(_, at)| ms % turn_ms == 0 && *at <= ms as f64) {
                pipe.confirm(now, index, BOUNDS.period);
                confirmed += if ms >= 9000 { BYTES } else { 0 };
            }
            while pipe.has_room(BOUNDS) || due.is_empty() {
                index += 1;
                pipe.send(now, index, BYTES);
                idle_at = f64::max(idle_at, ms as f64) + BYTES as f64 / bytes_per_s * 1e3;
                due.push_back((index, idle_at + delay_ms as f64));
            }
        }
        (confirmed as f64 / bytes_per_s, pipe.round_trip)
    }

    #[test]
    fn neither_turns_nor_distance_cap_the_rate() {
        for (bytes_per_s, turn_ms, delay_ms) in [(4e9, 15, 30), (4e9, 15, 45), (4e9, 1, 1), (1e9, 15, 100)] {
            let (share, _) = fill(&mut Pipe::default(), bytes_per_s, turn_ms, delay_ms);
            assert!(share > 0.9, "{share} of {bytes_per_s} with a delay of {delay_ms} ms");
        }
    }

    #[test]
    fn a_far_end_that_is_the_limit_gets_no_long_queue() {
        let (share, delay) = fill(&mut Pipe::default(), 400e6, 1, 1);
        assert!(share > 0.9 && delay < Duration::from_millis(100), "{share}, {delay:?}");
        let (share, delay) = fill(&mut Pipe::default(), 10e6, 1, 1);
        assert!(share > 0.9 && delay < Duration::from_millis(400), "{share}, {delay:?}");
    }

    #[test]
    fn the_room_follows_a_way_that_becomes_longer() {
        let pipe = &mut Pipe::default();
        fill(pipe, 1e9, 1, 1);
        assert!(fill(pipe, 1e9, 15, 60).0 > 0.9);
    }

    #[test]
    fn a_disk_that_falls_behind_is_not_given_more() {
        let pipe = &mut Pipe::default();
        let [before, after] = [400e6, 4e6].map(|bytes_per_s| {
            fill(pipe, bytes_per_s, 1, 1);
            pipe.room_bytes(BOUNDS)
        });
        assert!(after < before / 10, "{before}, {after}");
        assert_eq!(pipe.room_bytes(PipeBounds { excess: 2.0, ..BOUNDS }), after / 2);
    }
}
