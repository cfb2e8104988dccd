//! Remembers the slowest recent calls, and for whom each waited last. A step waits for all shards, so that one made it slow.

use std::time::Duration;

use embedps_protocol::{Address, ShardId, Time};

const MAX_CALLS: usize = 10;
/// Each period has its own list, and the last two are shown. So one old outage does not hide what is slow now.
const PERIOD: Duration = Duration::from_secs(300);

/// A pull or a push.
#[derive(Clone, Debug, PartialEq)]
pub struct SlowCall {
    /// Until its last answer, or until it gave up.
    pub took: Duration,
    /// The last to answer.
    pub shard: ShardId,
    /// The node that was asked first for that shard's rows, or that led the shard when the push was made.
    pub node: Option<Address>,
}

#[derive(Default)]
pub(super) struct SlowCalls {
    period_ends: Time,
    /// The slowest first.
    present: Vec<SlowCall>,
    earlier: Vec<SlowCall>,
}

impl SlowCalls {
    pub(super) fn note(&mut self, now: Time, began: Time, shard: ShardId, node: Option<Address>) {
        if now >= self.period_ends {
            (self.earlier, self.period_ends) = (std::mem::take(&mut self.present), now + PERIOD);
        }
        let at = self.present.partition_point(|call| call.took >= now - began);
        self.present.insert(at, SlowCall { took: now - began, shard, node });
        self.present.truncate(MAX_CALLS);
    }

    /// The slowest first.
    pub(super) fn list(&self) -> Vec<SlowCall> {
        let mut calls = [&self.present[..], &self.earlier].concat();
        calls.sort_by_key(|call| std::cmp::Reverse(call.took));
        calls
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_calls_are_kept_for_a_period_or_two() {
        let (mut calls, at) = (SlowCalls::default(), |s| Time::default() + Duration::from_secs(s));
        calls.note(at(100), at(0), ShardId(7), None);
        let mut slowest_after = |seconds: std::ops::Range<u64>| {
            seconds.for_each(|s| calls.note(at(s), at(s - s % 5), ShardId(s as u32 % 5), None));
            (calls.list()[0].shard.0, calls.list().len())
        };
        assert_eq!([slowest_after(101..699), slowest_after(699..720)], [(7, 20), (4, 20)]);
    }
}
