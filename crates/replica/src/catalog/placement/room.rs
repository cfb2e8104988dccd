//! How large each node counts as, and how full a move may leave it.
//!
//! Shares follow the nodes' limits, which hardly ever change. The bytes that are in use only forbid moves, or relieve a
//! node that is nearly full. So rows that grow, evenly as they do, move nothing.

use std::collections::BTreeMap;

use embedps_protocol::{ClusterMap, Price};

/// No move takes a node beyond this much of its limit, which leaves rows some room to grow.
pub(super) const MOST_PERCENT: u64 = 90;
/// A split is accepted if it stays within that, and goes on up to this. So no error of its price stops it.
pub(super) const SPLIT_PERCENT: u64 = 93;
/// A repair takes no node beyond this, and a move that only evens out the load must then also even out the memory.
pub(super) const AMPLE_PERCENT: u64 = 80;
/// Beyond this, replicas leave the node. It is well above what a move may leave, so that none comes back.
pub(super) const FULL_PERCENT: u64 = 95;

/// How full a node should be once it has taken the replicas that `status` asks it for.
pub(super) const ADVISED_PERCENT: u64 = 70;

/// The most shards that `init` and `split` give one node. Its driver visits every replica in each tick, which for so many takes half
/// of its time. With four times as many, no freshness proof is done before it has expired.
pub(crate) const MAX_SHARDS_PER_NODE: usize = 1024;

/// The size of the largest nodes.
pub(super) const FULL_SIZE: usize = 1 << 10;

/// The size of each node, from 1 to [`FULL_SIZE`]. Nodes whose limits are within a fifth are of one size.
pub(super) fn sizes(limits: &[u64]) -> Vec<usize> {
    let mut sorted = limits.to_vec();
    sorted.sort_unstable();
    sorted.dedup();
    // The least limit of each size. Dividing at the widest gaps keeps nodes that are nearly alike together.
    let (mut least, mut undivided) = (Vec::new(), vec![&sorted[..]]);
    while let Some(class) = undivided.pop() {
        let (Some(&low), Some(&high)) = (class.first(), class.last()) else { continue };
        let gap = |at: &usize| (u128::from(class[*at]) << 32) / u128::from(class[at - 1].max(1));
        match (1..class.len()).max_by_key(gap).filter(|_| high - low > high / 5) {
            Some(at) => undivided.extend([&class[at..], &class[..at]]),
            None => least.push(low),
        }
    }
    let largest = u128::from(least.last().copied().unwrap_or(0).max(1));
    let size = |limit: &u64| {
        let class = least[least.partition_point(|low| low <= limit) - 1].max(1);
        ((u128::from(class) * FULL_SIZE as u128 / largest) as usize).max(1)
    };
    limits.iter().map(size).collect()
}

/// How busy the last of so many replicas makes a node of this size. Moving a replica to where this is less lowers the
/// sum of `replicas² / size`, which is least when shares follow sizes.
pub(super) fn level(replicas: usize, last_weight: usize, size: usize) -> usize {
    (2 * replicas).saturating_sub(last_weight) * FULL_SIZE * FULL_SIZE / size
}

/// A node's memory, with the moves that have been decided.
#[derive(Clone, Copy, Default)]
pub(super) struct NodeMemory {
    pub(super) limit_bytes: u64,
    /// Once all has arrived, and before anything has left.
    pub(super) peak_bytes: u64,
    /// The part of that which is to leave.
    pub(super) leaving_bytes: u64,
    /// How many it holds at that peak.
    pub(super) replicas: usize,
    /// See [`super::Facts::limit_bytes_per_replica`].
    pub(super) limit_bytes_per_replica: u64,
}

/// Says why the nodes of a new cluster cannot hold its replicas even without a table, if they cannot.
pub(crate) fn check_empty_replicas(map: &ClusterMap) -> Result<(), String> {
    let mut rooms = BTreeMap::new();
    for node in map.placements().flat_map(|(_, placement)| &placement.target) {
        let limit_bytes = map.nodes.get(node).map_or(0, |info| info.limit_bytes);
        let room = rooms.entry(node).or_insert(NodeMemory { limit_bytes, ..NodeMemory::default() });
        let count = || map.placements().filter(|(_, it)| it.target.contains(node)).count();
        if !room.has_time() {
            return Err(format!(
                "{} shards would give {node} {} replicas, and a node can keep only {MAX_SHARDS_PER_NODE} fresh; \
                 ask for fewer --shards, or add nodes",
                map.shards.len(),
                count()
            ));
        }
        if !room.fits(0, FULL_PERCENT) {
            return Err(format!(
                "{} shards would give {node} {} replicas, and its memory holds only {}, even without a row; \
                 ask for fewer --shards, add nodes or raise --memory-limit",
                map.shards.len(),
                count(),
                room.replicas
            ));
        }
        room.add_replica(0);
    }
    Ok(())
}

/// Whether replicas should leave a node that uses so much.
pub(crate) fn is_overfull(used_bytes: u64, limit_bytes: u64) -> bool {
    NodeMemory { limit_bytes, peak_bytes: used_bytes, ..NodeMemory::default() }.is_full()
}

impl NodeMemory {
    pub(super) fn add(&mut self, bytes: u64) {
        self.peak_bytes = self.peak_bytes.saturating_add(bytes);
    }

    pub(super) fn add_replica(&mut self, bytes: u64) {
        self.add(bytes.saturating_add(self.next_fixed_bytes()));
        self.replicas += 1;
    }

    pub(super) fn remove_replica(&mut self, bytes: u64) {
        self.replicas = self.replicas.saturating_sub(1);
        self.peak_bytes = self.peak_bytes.saturating_sub(bytes.saturating_add(self.next_fixed_bytes()));
    }

    fn next_fixed_bytes(&self) -> u64 {
        let fixed_bytes = |replicas| Price::of_replica_count(self.limit_bytes, replicas);
        fixed_bytes(self.replicas + 1) - fixed_bytes(self.replicas)
    }

    /// Whether one more replica, of this size, leaves the node within so much of its limit.
    pub(super) fn fits(&self, bytes: u64, percent: u64) -> bool {
        self.peak_bytes.saturating_add(bytes).saturating_add(self.next_fixed_bytes()) <= self.part(percent)
    }

    /// Whether the node can keep one more replica fresh. One of them may be the catalog's.
    pub(super) fn has_time(&self) -> bool {
        self.replicas <= MAX_SHARDS_PER_NODE
    }

    /// Whether one more replica leaves all their room for sessions and writers.
    pub(super) fn keeps_writers(&self) -> bool {
        self.limit_bytes / (self.replicas as u64 + 1) >= self.limit_bytes_per_replica
    }

    /// Whether it stays full though all leaves that is to.
    pub(super) fn is_full(&self) -> bool {
        self.peak_bytes.saturating_sub(self.leaving_bytes) > self.part(FULL_PERCENT)
    }

    /// Whether taking so much from the giver is safe, for a move that nothing calls for but the load.
    pub(super) fn may_relieve(&self, giver: &Self, bytes: u64) -> bool {
        let ours = u128::from(self.peak_bytes.saturating_add(bytes)) * u128::from(giver.limit_bytes);
        let left_bytes = giver.peak_bytes.saturating_sub(giver.leaving_bytes).saturating_sub(bytes);
        let evens_out = ours <= u128::from(left_bytes) * u128::from(self.limit_bytes);
        self.keeps_writers() && self.fits(bytes, if evens_out { MOST_PERCENT } else { AMPLE_PERCENT })
    }

    fn part(&self, percent: u64) -> u64 {
        (self.limit_bytes / 100).saturating_mul(percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_within_a_fifth_are_one_size() {
        assert_eq!(sizes(&[100, 80, 93]), [1024; 3]);
        assert_eq!(sizes(&[100, 40, 99, 25, 41]), [1024, 413, 1024, 258, 413]);
        // The two that are nearly alike stay together, though the least is within a fifth of one of them.
        assert_eq!(sizes(&[80, 100, 101]), [819, 1024, 1024]);
        assert_eq!(sizes(&[0, u64::MAX]), [1, 1024]);
    }
}
