//! The claim that the catalog keeps of each shard. It is part of the catalog's replicated state, but not of the map.

use std::collections::BTreeMap;

use embedps_protocol::{Claim, Progress, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Records(BTreeMap<ShardId, Claim>);

impl Records {
    /// Until a shard has reported, a claim that every state holds.
    pub(crate) fn of(&self, shard: ShardId) -> Claim {
        self.0.get(&shard).copied().unwrap_or_default()
    }

    pub(crate) fn is_news(&self, shard: ShardId, progress: &Progress) -> bool {
        progress.supersedes(&self.of(shard))
    }

    pub(crate) fn update(&mut self, shard: ShardId, progress: &Progress) {
        if self.is_news(shard, progress) {
            self.0.insert(shard, progress.committed);
        }
    }
}
