//! How many appends may be on their way to a follower's disk: about as many as it confirms in half a period.
//!
//! The majority does not wait for the slowest follower, so nothing else keeps that disk's queue short. A follower grants room by
//! confirming, and holds its confirmations back while its rows are behind.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{ReplicaId, Time};

#[derive(Default)]
pub(crate) struct Followers {
    period_began: Time,
    /// In this period, and in the one before.
    confirmed: BTreeMap<ReplicaId, usize>,
    earlier: BTreeMap<ReplicaId, usize>,
}

impl Followers {
    pub(crate) fn appends_for(&self, follower: ReplicaId) -> usize {
        2 + self.confirmed.get(&follower).max(self.earlier.get(&follower)).map_or(0, |appends| appends / 2)
    }

    pub(crate) fn confirm(&mut self, follower: ReplicaId) {
        *self.confirmed.entry(follower).or_default() += 1;
    }

    pub(crate) fn tick(&mut self, now: Time, period: Duration) {
        if now - self.period_began >= period {
            (self.period_began, self.earlier) = (now, std::mem::take(&mut self.confirmed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_that_stops_confirming_is_soon_sent_little() {
        let (mut followers, id, period) = (Followers::default(), ReplicaId(1), Duration::from_millis(400));
        (0..100).for_each(|_| followers.confirm(id));
        let appends = [1, 2].map(|periods| {
            followers.tick(Time::default() + period * periods, period);
            followers.appends_for(id)
        });
        assert_eq!(appends, [52, 2]);
    }
}
