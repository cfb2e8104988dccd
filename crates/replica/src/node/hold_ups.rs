//! Says in the log when pushes have not got through for a while, and what they wait for.
//!
//! Clients are told the same with each decline, but an outage must also leave a trace where nobody was looking.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{ShardId, Time};

/// Longer than a start or an election takes.
const WARN_AFTER: Duration = Duration::from_secs(5);
/// The time between two warnings doubles, up to this.
const MAX_WARNING_GAP: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct HoldUps {
    since: BTreeMap<ShardId, Time>,
    warned_at: Option<Time>,
}

#[derive(Debug, PartialEq)]
pub(super) enum HoldUpReport {
    /// So many shards are held up, and this one for the longest.
    Lasting {
        shards: usize,
        shard: ShardId,
        span: Duration,
    },
    Over,
}

impl HoldUps {
    /// Takes the shards that are held up now.
    pub(super) fn observe(
        &mut self,
        now: Time,
        held_up: impl Iterator<Item = ShardId>,
    ) -> Option<HoldUpReport> {
        self.since = held_up.map(|shard| (shard, self.since.get(&shard).copied().unwrap_or(now))).collect();
        let lasting = || self.since.iter().filter(|(_, since)| now - **since >= WARN_AFTER);
        let Some((&shard, &since)) = lasting().min_by_key(|(_, since)| **since) else {
            return self.warned_at.take().map(|_| HoldUpReport::Over);
        };
        let is_due =
            self.warned_at.is_none_or(|at| now - at >= (at - since).clamp(WARN_AFTER, MAX_WARNING_GAP));
        let news =
            is_due.then(|| HoldUpReport::Lasting { shards: lasting().count(), shard, span: now - since })?;
        self.warned_at = Some(now);
        Some(news)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lasts_is_told_and_ever_more_rarely() {
        let mut hold_ups = HoldUps::default();
        let told = (0..100).filter_map(|second| {
            let held_up = [(0, second % 5 > 0), (1, second < 50)].into_iter().filter(|(_, is_held)| *is_held);
            let now = Time::default() + Duration::from_secs(second);
            Some((second, hold_ups.observe(now, held_up.map(|(shard, _)| ShardId(shard)))?))
        });
        let lasting =
            |s| (s, HoldUpReport::Lasting { shards: 1, shard: ShardId(1), span: Duration::from_secs(s) });
        assert_eq!(
            Vec::from_iter(told),
            [lasting(5), lasting(10), lasting(20), lasting(40), (50, HoldUpReport::Over)]
        );
    }
}
