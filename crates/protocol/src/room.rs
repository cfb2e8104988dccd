//! How much memory rows get, and how much is lacking. Nodes and `status` must agree on both.

use embedps_table::Portion;
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, HashRange, Location, Membership, NodeInfo, ShardId, WorkerMap};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
/// Even a lone shard has several parts at once: in its socket, in its queue and in its log.
const MIN_SMALL_PARTS: u64 = 4;
const MIN_SMALL_PART_BYTES: u64 = 32 << 10;

/// What rows may take of a node's `--memory-limit`. The rest is slack, for buffers and the allocator.
pub fn row_limit_bytes(memory_limit_bytes: u64) -> u64 {
    memory_limit_bytes - (memory_limit_bytes / 2).min(GIB + memory_limit_bytes / 10)
}

/// What rows may take through the import of an export. The pushes that fill a node can take it a quarter of its slack past the
/// rows' limit. This is a little more, so that the export of a full cluster fits back in.
pub fn export_limit_bytes(row_limit_bytes: u64) -> u64 {
    row_limit_bytes.saturating_add(slack_bytes(row_limit_bytes) / 32 * 9)
}

/// What they may take through a restore. It is more again, since the cluster may have been filled by such an import.
pub fn load_limit_bytes(row_limit_bytes: u64) -> u64 {
    row_limit_bytes.saturating_add(slack_bytes(row_limit_bytes) / 8 * 3)
}

pub(crate) fn slack_bytes(row_limit_bytes: u64) -> u64 {
    let row_bytes = row_limit_bytes.min(u64::MAX / 32);
    memory_limit_for(row_bytes) - row_bytes
}

/// The largest part of a push that a node takes, whose rows may take this much. It is an eighth of the slack, and
/// on a small node a MiB more. So every node takes the 4 MiB that `load`, `import` and `follow` send at once.
pub fn max_push_bytes(row_limit_bytes: u64) -> u64 {
    let share_bytes = slack_bytes(row_limit_bytes) / 8;
    share_bytes.max((share_bytes + MIB).clamp(5 * MIB, 17 * MIB))
}

impl From<HashRange> for Portion {
    fn from(HashRange { first, last }: HashRange) -> Self {
        Self { first, last }
    }
}

impl ClusterMap {
    /// The shard's part of each table's capacity.
    pub fn portion(&self, shard: ShardId) -> Portion {
        self.ranges.of(shard).map_or(Portion::NONE, Portion::from)
    }

    /// The largest part of a push that these voters take. It must fit the smallest, whether that is up or not.
    pub fn max_part_bytes(&self, members: &Membership) -> u64 {
        let voters = members.voters.iter().filter_map(|voter| self.nodes.get(&voter.node));
        voters.filter_map(NodeInfo::max_push_bytes).min().unwrap_or(u64::MAX)
    }

    /// The largest that they take however full they are, if it adds no row.
    pub fn small_part_bytes(&self, members: &Membership) -> u64 {
        small_part_bytes(
            self.max_part_bytes(members),
            self.shards.len() * self.settings.replicas as usize,
            self.nodes.len(),
        )
    }
}

impl NodeInfo {
    /// `None` if it is given up for dead.
    pub(crate) fn max_push_bytes(&self) -> Option<u64> {
        (!self.is_given_up()).then(|| max_push_bytes(self.limit_bytes))
    }
}

impl WorkerMap {
    /// See [`ClusterMap::max_part_bytes`].
    pub fn max_part_bytes(&self, location: &Location) -> u64 {
        location.voters.iter().filter_map(|node| *self.nodes.get(node)?).min().unwrap_or(u64::MAX)
    }

    /// See [`ClusterMap::small_part_bytes`].
    pub fn small_part_bytes(&self, location: &Location) -> u64 {
        small_part_bytes(
            self.max_part_bytes(location),
            self.shards.len() * self.replicas as usize,
            self.nodes.len(),
        )
    }
}

/// All shards of a node may have one under way.
fn small_part_bytes(max_part_bytes: u64, all_replicas: usize, nodes: usize) -> u64 {
    let shards_each = all_replicas.div_ceil(nodes.max(1)) as u64;
    (max_part_bytes / shards_each.max(MIN_SMALL_PARTS)).max(MIN_SMALL_PART_BYTES)
}

/// A `--memory-limit` that gives rows this much, in whole MiB.
fn memory_limit_for(row_bytes: u64) -> u64 {
    let row_bytes = row_bytes.min(u64::MAX / 32);
    (2 * row_bytes).min(((row_bytes + GIB) * 10).div_ceil(9)).next_multiple_of(1 << 20)
}

/// The replicas that should move and fit on no node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// Whose they are.
    pub shards: Vec<ShardId>,
    /// The fewest new nodes that could take them, as a node holds only one replica of a shard.
    pub nodes: u32,
    /// What rows must be allowed on each of those.
    pub limit_bytes: u64,
}

impl Shortfall {
    /// What an operator can do about it.
    pub fn remedy(&self) -> String {
        const LEAST_LIMIT_MIB: u64 = 64;
        let mib = (memory_limit_for(self.limit_bytes) >> 20).max(LEAST_LIMIT_MIB);
        let nodes = if self.nodes == 1 { "a node".into() } else { format!("{} nodes", self.nodes) };
        let disk_mib = (self.limit_bytes >> 20).max(1) * crate::disk_need::DISK_PER_ROW_BYTE;
        format!(
            "Add {nodes} with --memory-limit {mib}MiB or more and {disk_mib} MiB of disk, or as much on more nodes"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_that_is_advised_is_just_enough() {
        for row_bytes in [40 << 20, GIB + 1, 5 * GIB / 4, 3 * GIB, 777 * GIB] {
            let limit = memory_limit_for(row_bytes);
            assert!(row_limit_bytes(limit) >= row_bytes && row_limit_bytes(limit - (2 << 20)) < row_bytes);
        }
    }
}
