//! A shard and its range, as a manifest records them.

use std::sync::Arc;

use embedps_admin::Owner;
use embedps_protocol::{HashRange, ShardId, WorkerMap};
use serde::{Deserialize, Serialize};

/// The routing hashes whose rows were read from one shard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardRange {
    pub(crate) shard: u32,
    first: u64,
    last: u64,
}

impl ShardRange {
    pub(crate) fn new(shard: ShardId, HashRange { first, last }: HashRange) -> Self {
        Self { shard: shard.0, first, last }
    }

    pub(crate) fn owner(self, map: Arc<WorkerMap>) -> Owner {
        Owner { map, shard: ShardId(self.shard), range: self.range() }
    }

    pub(crate) fn range(self) -> HashRange {
        HashRange { first: self.first, last: self.last }
    }

    pub(crate) fn overlaps(self, range: HashRange) -> bool {
        self.first <= range.last && range.first <= self.last
    }
}
