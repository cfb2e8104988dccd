//! Slows pushes to the pace at which checkpoints free the logs.
//!
//! If leaders stopped only at their own full logs, each node's log would be full at another time. Every shard would go on with
//! the two replicas that have room, and together they would take more than any one node can, so the third would need a copy.
//!
//! So each node works out the rate at which its log will not fill before its checkpoints are done, divides that among its
//! shards, and tells their leaders. A leader keeps to the lowest rate of its members. One slow member cannot stop it, because no node
//! asks for much less than its usual rate, and one whose usual rate is far below the majority's is not heeded.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::ShardId;
use embedps_protocol::peer::LogRate;

use crate::transfer::deadlines::{Debt, needed_pace};

/// A member is heeded unless the majority is usually this many times as fast.
const MAX_SLOWNESS: u64 = 4;
/// The least and the most rate, as multiples of the usual one. The least lets a replica catch up. Without the most, a burst would
/// use up the room that the rest of the round needs.
const LEAST_RATE: f64 = 0.25;
const MOST_RATE: f64 = 1.25;
/// Nothing is slowed until this share of the log waits for checkpoints.
const FREE_SHARE: f64 = 0.25;
/// The rate aims at this share of the log. The rest is for what is under way.
const USED_SHARE: f64 = 0.9375;
/// This share of the rate is divided equally, and the rest by what each shard has lately logged.
const EQUAL_SHARE: f64 = 0.25;
/// The number of ticks over which a shard's recent bytes fade.
const MEMORY_TICKS: f64 = 32.0;
/// Checkpoints wait for no credit while the log takes this share of its rate.
const HURRY_SHARE: f64 = 0.75;

/// Works out how fast one node's log may grow, and each shard's part of that.
#[derive(Default)]
pub(crate) struct LogPace {
    /// Of each shard's entries, and of the whole log. They fade with each tick.
    shard_bytes: BTreeMap<ShardId, f64>,
    log_bytes: f64,
    /// In bytes a second. `None` is no limit.
    usual: Option<f64>,
    allowed: Option<f64>,
}

impl LogPace {
    pub(crate) fn count(&mut self, shard: ShardId, bytes: usize) {
        *self.shard_bytes.entry(shard).or_default() += bytes as f64;
    }

    /// At each tick, with all that was logged since the last.
    pub(crate) fn fade(&mut self, logged_bytes: u64) {
        let kept = 1.0 - 1.0 / MEMORY_TICKS;
        self.log_bytes = (self.log_bytes + logged_bytes as f64) * kept;
        self.shard_bytes.values_mut().for_each(|bytes| *bytes *= kept);
        self.shard_bytes.retain(|_, bytes| *bytes >= 1.0);
    }

    /// `speed` is that of the checkpoints. Each debt comes with the size of its shard's whole checkpoint.
    pub(crate) fn plan(
        &mut self,
        speed: Option<f64>,
        bound_bytes: u64,
        debts: impl Iterator<Item = (Debt, u64)>,
    ) {
        let (mut debts, sizes): (Vec<_>, Vec<u64>) = debts.filter(|(debt, _)| debt.log_bytes > 0).unzip();
        let span_bytes = bound_bytes as f64 * USED_SHARE;
        // A shard holds on to the log for a round, and then for its own next checkpoint.
        let held_bytes = sizes.iter().max().map(|largest| largest + sizes.iter().sum::<u64>());
        self.usual = speed.zip(held_bytes).map(|(speed, held_bytes)| speed * span_bytes / held_bytes as f64);
        let is_filling = debts.iter().any(|debt| debt.log_bytes as f64 > bound_bytes as f64 * FREE_SHARE);
        self.allowed = speed.zip(self.usual).filter(|_| is_filling).map(|(speed, usual)| {
            (speed / needed_pace(&mut debts, span_bytes as u64))
                .max(usual * LEAST_RATE)
                .min(usual * MOST_RATE)
        });
    }

    /// Whether pushes may be waiting for this node's checkpoints.
    pub(crate) fn is_binding(&self, tick: Duration) -> bool {
        self.allowed
            .is_some_and(|rate| self.log_bytes > rate * HURRY_SHARE * MEMORY_TICKS * tick.as_secs_f64())
    }

    /// The rate for one shard of a node that has `shards` of them.
    pub(crate) fn rate_of(&self, shard: ShardId, shards: usize) -> LogRate {
        let used = self.shard_bytes.get(&shard).map_or(0.0, |bytes| bytes / self.log_bytes.max(*bytes));
        let share = EQUAL_SHARE / shards.max(1) as f64 + (1.0 - EQUAL_SHARE) * used;
        LogRate {
            node_bytes_per_s: self.usual.map(|rate| rate as u64),
            shard_bytes_per_s: self.allowed.map(|rate| (rate * share).ceil() as u64),
        }
    }
}

/// The rate that a leader keeps to, by the word of the members that it hears, itself among them.
pub(crate) fn group_rate(voters: &[LogRate], learners: &[LogRate], majority: usize) -> Option<u64> {
    let usual = |rate: &LogRate| rate.node_bytes_per_s.unwrap_or(u64::MAX);
    let is_reached = |least: &u64| voters.iter().filter(|it| usual(it) >= *least).count() >= majority;
    let of_majority = voters.iter().map(usual).filter(is_reached).max()?;
    let heeded = voters.iter().chain(learners).filter(|it| usual(it) >= of_majority / MAX_SLOWNESS);
    heeded.filter_map(|it| it.shard_bytes_per_s).min()
}

/// A leader's token bucket. A push of any size gets in while anything is left, and is paid for afterwards.
#[derive(Default)]
pub(crate) struct Throttle {
    credit_bytes: Option<f64>,
}

impl Throttle {
    pub(crate) fn tick(&mut self, bytes_per_s: Option<u64>, tick: Duration) {
        let earned_bytes = bytes_per_s.map(|rate| rate as f64 * tick.as_secs_f64());
        self.credit_bytes = earned_bytes
            .map(|bytes| (self.credit_bytes.unwrap_or(0.0) + bytes).min(bytes * MEMORY_TICKS / 4.0));
    }

    pub(crate) fn charge(&mut self, bytes: usize) {
        self.credit_bytes.iter_mut().for_each(|credit| *credit -= bytes as f64);
    }

    pub(crate) fn is_open(&self) -> bool {
        self.credit_bytes.is_none_or(|credit| credit > 0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rate(node: u64, shard: u64) -> LogRate {
        LogRate { node_bytes_per_s: Some(node), shard_bytes_per_s: Some(shard) }
    }

    #[test]
    fn a_member_is_heeded_unless_it_is_far_slower_than_a_majority_without_it() {
        assert_eq!(group_rate(&[rate(100, 50), rate(90, 40), rate(30, 5)], &[], 2), Some(5));
        assert_eq!(group_rate(&[rate(100, 50), rate(90, 40), rate(20, 5)], &[], 2), Some(40));
        assert_eq!(group_rate(&[rate(100, 50), rate(20, 5)], &[], 2), Some(5));
        assert_eq!(group_rate(&[LogRate::default(), LogRate::default(), rate(20, 5)], &[], 2), None);
    }

    #[test]
    fn the_rate_falls_as_the_log_fills_but_never_to_nothing() {
        let rates = [200, 300, 737, 2000].map(|log_bytes| {
            let mut pace = LogPace::default();
            pace.count(ShardId(0), 100);
            pace.plan(Some(4000.0), 1000, [(Debt { log_bytes, row_bytes: 4000 }, 4000)].into_iter());
            pace.rate_of(ShardId(0), 1).shard_bytes_per_s
        });
        assert_eq!(rates, [None, Some(586), Some(200), Some(118)]);
    }
}
