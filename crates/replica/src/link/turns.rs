//! When a node syncs its log, and when it then sends its frames.
//!
//! A *turn* is one sync, and then a frame to each peer that there is news for. Turns are limited by a rate with
//! credit. So syncs and packets depend on time and not on the number of pushes, while a push to a quiet node
//! waits for nothing.
//!
//! Waiting merges the pushes of different workers. A *lone* worker's push takes several turns and has nothing to be merged
//! with, so the rate is then several times higher. That goes by who pushes and not by how much, which all replicas of a shard
//! see alike. A node that looked busy only because it was catching up would be left behind by the others.
//!
//! A node with a crowd of clients has [longer turns](crate::context::Env::turn).

use std::time::Duration;

use embedps_protocol::{SessionId, Time};

/// How many turns may follow each other at once, after a quiet time.
const CREDIT_TURNS: u32 = 4;
/// A lone worker gets so many turns for the price of one.
const LONE_TURNS: u32 = 8;
/// For so many periods, a push tells whether its worker is alone.
const MEMORY_TURNS: u32 = 32;
/// One of many workers may have all its unanswered pushes in a row, which are half as many by default.
const LONE_PUSHES: u32 = 32;

/// The last pushes that a replica has applied, as far as they are of one session.
#[derive(Default)]
pub(crate) struct Streak {
    session: Option<SessionId>,
    pushes: u32,
}

impl Streak {
    /// Returns whether the session is alone on the shard.
    pub(crate) fn extend(&mut self, session: SessionId) -> bool {
        let is_same = self.session.replace(session) == Some(session);
        self.pushes = if is_same { self.pushes.saturating_add(1) } else { 1 };
        self.pushes > LONE_PUSHES
    }
}

pub(crate) struct Turns {
    /// The usual time between two turns.
    period: Duration,
    /// The time between two turns at the present rate.
    spacing: Duration,
    /// When the full burst of turns will be available again.
    whole_at: Time,
    rushed_until: Time,
    /// A shard has lately had a push of a worker that is alone on it.
    lone_until: Time,
    /// Likewise of any other.
    company_until: Time,
    /// While a turn is under way: when its frames leave, even if its sync has not finished.
    send_by: Option<Time>,
}

impl Turns {
    pub(crate) fn new(period: Duration) -> Self {
        let (whole_at, rushed_until, lone_until, company_until) = Default::default();
        Self { period, spacing: period, whole_at, rushed_until, lone_until, company_until, send_by: None }
    }

    pub(crate) fn set_spacing(&mut self, spacing: Duration) {
        self.spacing = spacing;
    }

    pub(crate) fn note_push(&mut self, now: Time, is_alone: bool) {
        let until = if is_alone { &mut self.lone_until } else { &mut self.company_until };
        *until = now + self.period * MEMORY_TURNS;
    }

    pub(crate) fn rush_until(&mut self, time: Time) {
        self.rushed_until = time;
    }

    /// The earliest time, from `now` on, at which the rate allows a turn.
    pub(crate) fn allowed_at(&self, now: Time) -> Time {
        if now < self.rushed_until {
            return now;
        }
        now + (self.whole_at - now).saturating_sub(self.spacing * (CREDIT_TURNS - 1))
    }

    /// A turn that comes before the rate allows it uses up the credit, but leaves no debt.
    pub(crate) fn begin(&mut self, now: Time, awaits_sync: bool) {
        let is_lone = (self.company_until..self.lone_until).contains(&now);
        let price = if is_lone { self.period / LONE_TURNS } else { self.spacing };
        self.whole_at = (self.whole_at.max(now) + price).min(now + self.spacing * CREDIT_TURNS);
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
    fn only_a_worker_that_has_had_no_company_for_a_while_gets_a_higher_rate() {
        let last_turn = |company_ms| {
            let (mut turns, mut now) = (Turns::new(PERIOD), at(1000));
            turns.note_push(at(company_ms), false);
            turns.note_push(now, true);
            for _ in 0..=24 {
                now = turns.allowed_at(now);
                turns.begin(now, false);
            }
            now
        };
        assert_eq!([500, 900].map(last_turn), [1000, 1315].map(at));
    }

    #[test]
    fn longer_turns_keep_their_credit_and_wait_no_longer_for_a_slow_disk() {
        let (mut turns, mut now) = (Turns::new(PERIOD), at(1000));
        turns.set_spacing(2 * PERIOD);
        let times = [(); 6].map(|()| {
            now = turns.allowed_at(now);
            turns.begin(now, true);
            assert!(turns.end_if_due(now + PERIOD));
            now
        });
        assert_eq!(times, [1000, 1000, 1000, 1000, 1030, 1060].map(at));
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
