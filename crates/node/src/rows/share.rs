//! The part of the rows' time that read tokens may take while the node takes pushes: half of each shard's, and half of the threads'.
//!
//! No size tells what a pull costs, since a row that must be drawn takes many times as long as one that exists. So their jobs are
//! timed, and once they have had their part, further requests wait. Pulls that would be too long even by themselves are [spaced out](crate::huge_pulls).

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use embedps_protocol::Time;

/// So much may be taken at once. A rest is then long enough for several steps of a worker.
const BURST: Duration = Duration::from_millis(10);
/// No job counts for more, since the process may have been paused.
const LONGEST: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct ReadersShare(Mutex<Account>);

#[derive(Default)]
struct Account {
    /// When what has been taken so far will have been earned.
    earned_at: Time,
    rests_until: Time,
}

impl ReadersShare {
    /// A job has just taken so long on one of so many threads.
    pub(super) fn charge(&self, now: Time, time: Duration, threads: usize) {
        let (mut account, time) = (self.account(), time.min(LONGEST));
        let cost = time * 2 / threads as u32;
        account.earned_at = (account.earned_at + cost).max(now + cost.saturating_sub(time));
        if account.earned_at > now + BURST {
            account.rests_until = account.earned_at;
        }
    }

    pub(super) fn rests_until(&self) -> Time {
        self.account().rests_until
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.0.lock().expect("a panic aborts the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a thousand jobs of a millisecond take, with this pause after each.
    fn taken_ms(pause_us: u64, threads: usize) -> u128 {
        let (share, job, mut now) = (ReadersShare::default(), Duration::from_millis(1), Time::default());
        for _ in 0..1000 {
            now = now.max(share.rests_until()) + job;
            share.charge(now, job, threads);
            now = now + Duration::from_micros(pause_us);
        }
        (now - Time::default()).as_millis()
    }

    #[test]
    fn a_flood_gets_half_of_the_time_and_who_asks_for_less_never_waits() {
        assert!((1980..=2000).contains(&taken_ms(0, 1)));
        assert_eq!([taken_ms(1100, 1), taken_ms(0, 2)], [2100, 1000]);
    }
}
