//! When a node syncs its log, and when it then sends its frames.
//!
//! A *turn* is one sync, and then a frame to each peer that there is news for. Turns are limited by a rate with
//! credit. So syncs and packets depend on time and not on the number of pushes, while a push to a quiet node
//! waits for nothing.

use std::time::Duration;

use embedps_protocol::Time;

/// How many turns may follow each other at once, after a quiet time.
const CREDIT_TURNS: u32 = 4;

pub(crate) struct Turns {
    period: Duration,
    /// When the full burst of turns will be available again.
    whole_at: Time,
    rushed_until: Time,
    /// While a turn is under way: when its frames leave, even if its sync has not finished.
    send_by: Option<Time>,
}

impl Turns {
    pub(crate) fn new(period: Duration) -> Self {
        Self { period, whole_at: Time::default(), rushed_until: Time::default(), send_by: None }
    }

    pub(crate) fn rush_until(&mut self, time: Time) {
        self.rushed_until = time;
    }

    /// The earliest time, from `now` on, at which the rate allows a turn.
    pub(crate) fn allowed_at(&self, now: Time) -> Time {
        if now < self.rushed_until {
            return now;
        }
        now + (self.whole_at - now).saturating_sub(self.period * (CREDIT_TURNS - 1))
    }

    /// A turn that comes before the rate allows it uses up the credit, but leaves no debt.
    pub(crate) fn begin(&mut self, now: Time, awaits_sync: bool) {
        self.whole_at = (self.whole_at.max(now) + self.period).min(now + self.period * CREDIT_TURNS);
        // A slow disk must not hold up heartbeats.
        let send_by = if awaits_sync { now + self.period } else { now };
        self.send_by = Some(self.send_by.map_or(send_by, |earlier| earlier.min(send_by)));
    }

    /// What waited for a sync leaves at once, even if its turn has ended without it.
    pub(crate) fn handle_synced(&mut self, now: Time) {
        self.send_by = Some(now);
    }

    pub(crate) fn send_by(&self) -> Option<Time> {
        self.send_by
    }

    /// Returns whether the frames are to leave now.
    pub(crate) fn end_if_due(&mut self, now: Time) -> bool {
        self.send_by.take_if(|by| *by <= now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(15);

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    #[test]
    fn four_turns_go_at_once_and_later_ones_at_the_rate() {
        let (mut turns, mut now) = (Turns::new(PERIOD), at(1000));
        let times = [(); 7].map(|()| {
            now = turns.allowed_at(now);
            turns.begin(now, false);
            now
        });
        assert_eq!(times, [1000, 1000, 1000, 1000, 1015, 1030, 1045].map(at));
    }

    #[test]
    fn turns_out_of_order_leave_no_debt() {
        let mut turns = Turns::new(PERIOD);
        (0..100).for_each(|_| turns.begin(at(1000), false));
        assert_eq!(turns.allowed_at(at(1000)), at(1015));
    }

    #[test]
    fn frames_wait_for_the_sync_but_only_for_one_period() {
        let mut turns = Turns::new(PERIOD);
        turns.begin(at(0), true);
        assert!(!turns.end_if_due(at(1)));
        turns.handle_synced(at(2));
        assert!(turns.end_if_due(at(2)) && !turns.end_if_due(at(2)));

        turns.begin(at(100), true);
        turns.begin(at(110), true);
        assert!(!turns.end_if_due(at(114)) && turns.end_if_due(at(115)));
    }
}
