//! How far each replica is behind the foremost of its shard.
//!
//! A push is saved without the slowest replica. So a cluster can run for a while at a rate that it cannot keep, and the
//! work that it has put off makes each row look cheaper.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Address, NodeReport, ShardId};
use serde::{Deserialize, Serialize};

/// A lag grows if it gains both this much and this share of the window. Less is within the noise of two readings.
const GROWTH_MS: f64 = 100.0;
const GROWTH_SHARE: f64 = 0.01;

/// The index that each replica has applied.
#[derive(Default)]
pub(crate) struct Applied(BTreeMap<ShardId, BTreeMap<Address, u64>>);

/// The entries that a replica had yet to apply, as the time that its shard took for so many.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lag {
    pub(crate) shard: u32,
    pub(crate) node: String,
    pub(crate) at_start_ms: f64,
    pub(crate) at_end_ms: f64,
}

impl Applied {
    pub(crate) fn read(reports: &BTreeMap<Address, NodeReport>) -> Self {
        let mut applied = Self::default();
        for (node, report) in reports {
            for replica in report.replicas.iter().filter(|replica| replica.shard != ShardId::CATALOG) {
                applied.0.entry(replica.shard).or_default().insert(node.clone(), replica.applied);
            }
        }
        applied
    }

    /// Of the replicas that are in both readings, which are `window` apart.
    pub(crate) fn lags_until(&self, end: &Self, window: Duration) -> Vec<Lag> {
        let foremost = |replicas: &BTreeMap<Address, u64>| replicas.values().copied().max().unwrap_or(0);
        let mut lags = Vec::new();
        for (shard, before) in &self.0 {
            let Some(after) = end.0.get(shard) else { continue };
            let (first, last) = (foremost(before), foremost(after));
            let entries = last.saturating_sub(first).max(1) as f64;
            // The readings are not of one moment, and one entry may be all that a quiet shard gets in seconds.
            let ms = |behind: u64| window.as_secs_f64() * 1e3 * behind.saturating_sub(1) as f64 / entries;
            lags.extend(before.iter().filter_map(|(node, applied)| {
                let (at_start_ms, at_end_ms) = (ms(first - applied), ms(last - after.get(node)?));
                Some(Lag { shard: shard.0, node: node.to_string(), at_start_ms, at_end_ms })
            }));
        }
        lags
    }
}

/// The replica whose lag has grown most, if any has.
pub(crate) fn growing(lags: &[Lag], window: Duration) -> Option<&Lag> {
    let growth_ms = |lag: &Lag| lag.at_end_ms - lag.at_start_ms;
    let worst = lags.iter().max_by(|one, other| growth_ms(one).total_cmp(&growth_ms(other)));
    worst.filter(|lag| growth_ms(lag) > GROWTH_MS.max(window.as_secs_f64() * 1e3 * GROWTH_SHARE))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node whose lag grows in four seconds, and its lag at the end.
    fn verdict(before: [u64; 3], after: [u64; 3]) -> Option<(String, f64)> {
        let reading = |indexes: [u64; 3]| {
            Applied(
                [(ShardId(0), ["a", "b", "c"].map(Address::from).into_iter().zip(indexes).collect())].into(),
            )
        };
        let window = Duration::from_secs(4);
        let lags = reading(before).lags_until(&reading(after), window);
        growing(&lags, window).map(|lag| (lag.node.clone(), lag.at_end_ms))
    }

    #[test]
    fn a_replica_that_falls_behind_is_named_and_one_that_stays_behind_is_not() {
        assert_eq!(verdict([1000; 3], [5000, 4990, 4399]), Some(("c".into(), 600.0)));
        assert_eq!(verdict([1000, 1000, 400], [5000, 4990, 4399]), None);
    }

    #[test]
    fn one_entry_of_a_quiet_shard_is_no_lag() {
        assert_eq!(verdict([7; 3], [9, 9, 8]), None);
    }
}
