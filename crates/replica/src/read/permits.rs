//! Keeps the driver's [read permits](crate::ReadPermit) in step with the replicas.
//!
//! Other threads use a permit while the driver is still carrying out a poll's outputs. So one that no longer holds is
//! withdrawn ahead of all those outputs, and a new one comes behind them all.

use std::collections::BTreeMap;

use embedps_protocol::ShardId;

use crate::{Output, ReadPermit, RowJob};

#[derive(Default)]
pub(crate) struct Permits {
    given: BTreeMap<ShardId, ReadPermit>,
    /// The shards whose replicas may have changed since the last review.
    doubted: Vec<ShardId>,
    map_version: u64,
}

impl Permits {
    pub(crate) fn doubt(&mut self, shard: ShardId) {
        self.doubted.push(shard);
    }

    pub(crate) fn follow_map(&mut self, version: u64) {
        if std::mem::replace(&mut self.map_version, version) != version {
            self.doubted.extend(self.given.keys());
        }
    }

    /// At the end of a poll. `current` gives the permit that a shard should have now.
    pub(crate) fn review(
        &mut self,
        outputs: &mut Vec<Output>,
        current: impl Fn(ShardId) -> Option<ReadPermit>,
    ) {
        let mut withdrawn = Vec::new();
        for output in outputs.iter() {
            if let Output::Rows(shard, RowJob::Reset { .. }) = output {
                withdrawn.extend(self.given.remove(shard).map(|_| *shard));
            }
        }
        self.doubted.sort_unstable();
        self.doubted.dedup();
        for shard in self.doubted.drain(..) {
            let permit = current(shard);
            match (self.given.get(&shard), &permit) {
                (Some(old), Some(new)) if old.lasts_until(new) && old.is_as_good_as(new) => continue,
                (Some(old), Some(new)) if old.lasts_until(new) => {}
                _ => withdrawn.extend(self.given.remove(&shard).map(|_| shard)),
            }
            if let Some(permit) = permit {
                self.given.insert(shard, permit.clone());
                outputs.push(Output::Permit(shard, Some(permit)));
            }
        }
        if !withdrawn.is_empty() {
            outputs.splice(..0, withdrawn.into_iter().map(|shard| Output::Permit(shard, None)));
        }
    }
}
