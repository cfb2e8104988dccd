//! What the planner needs to know besides the map. It comes from the nodes' announcements, and is in no log.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::Relief;
use embedps_protocol::{Address, ClusterMap, Contents, NodeInfo, ShardId};

use super::{Advice, Weights};

/// Memory that has changed by less than this part of a node's limit is no reason to plan again.
const NOTICED_PARTS_OF_LIMIT: u64 = 100;
const NOTICED_BUSY_PERCENT: u8 = 5;

#[derive(Clone, Debug, Default)]
pub(crate) struct Facts {
    /// The nodes that are up.
    pub(crate) up: BTreeMap<Address, Usage>,
    /// The replicas that have lagged their leaders, and gained nothing, for the grace period.
    pub(crate) stalled: BTreeSet<(ShardId, Address)>,
    /// The nodes that have been silent for the grace period, and are waited for only because their zone is away.
    pub(crate) overdue: BTreeSet<Address>,
    /// The shards of which no node has lately known a leader.
    pub(crate) leaderless: BTreeSet<ShardId>,
    pub(crate) weights: Weights,
    pub(crate) advice: Advice,
    /// The most that any node has found.
    pub(crate) contents: Contents,
}

/// What a node says of itself.
#[derive(Clone, Debug, Default)]
pub(crate) struct Usage {
    /// Without the replicas that are still being copied or loaded.
    pub(crate) used_bytes: u64,
    /// What each of the others takes.
    pub(crate) sizes: Vec<(ShardId, u64)>,
    /// See [`embedps_protocol::peer::Announcement::disk_free_bytes`].
    pub(crate) disk_free_bytes: Option<u64>,
    /// Whether its own `--join` leads to it.
    pub(crate) is_seed: bool,
    /// See [`super::relief`].
    pub(crate) relief: Relief,
}

impl Facts {
    pub(crate) fn hear_contents(&mut self, said: &Contents) {
        let Contents { rows, state_bytes, limit_bytes_per_replica } = &mut self.contents;
        if said.rows.len() > rows.len() {
            rows.clone_from(&said.rows);
        }
        *state_bytes = said.state_bytes.max(*state_bytes);
        *limit_bytes_per_replica = said.limit_bytes_per_replica.max(*limit_bytes_per_replica);
    }

    /// How much of a node's limit each of its replicas must have, for its sessions and writers. Where they have less as it is,
    /// as after a restore or the loss of nodes, it is enough that they get no less.
    pub(super) fn limit_bytes_per_replica(&self, map: &ClusterMap) -> u64 {
        let present = self.up.iter().filter_map(|(node, usage)| {
            map.nodes.get(node)?.limit_bytes.checked_div(usage.sizes.len() as u64)
        });
        present.fold(self.contents.limit_bytes_per_replica, u64::min)
    }

    /// Whether a plan for the one would do for the other.
    pub(crate) fn is_like(&self, other: &Self, map: &ClusterMap) -> bool {
        let is_like = |((node, ours), theirs): ((&Address, &Usage), &Usage)| {
            let limit_bytes = map.nodes.get(node).map_or(0, |info| info.limit_bytes);
            (ours.is_seed, ours.relief) == (theirs.is_seed, theirs.relief)
                && ours.used_bytes.abs_diff(theirs.used_bytes) <= limit_bytes / NOTICED_PARTS_OF_LIMIT
        };
        // Only the shards of a slow set wait for another to have time.
        let is_as_busy = || {
            let (ours, theirs) = (&self.advice.busy, &other.advice.busy);
            ours.len() == theirs.len()
                && ours.values().zip(theirs.values()).all(|(a, b)| a.abs_diff(*b) < NOTICED_BUSY_PERCENT)
        };
        (&self.stalled, &self.overdue, &self.leaderless, &self.weights)
            == (&other.stalled, &other.overdue, &other.leaderless, &other.weights)
            && self.advice.heirs == other.advice.heirs
            && (is_as_busy() || !self.up.values().any(|it| it.relief.is_share_cut()))
            && self.up.keys().eq(other.up.keys())
            && self.up.iter().zip(other.up.values()).all(is_like)
    }

    /// The nodes of the stalled replicas. One that is at its memory limit is right to hold a copy back.
    pub(crate) fn to_blame(&self, map: &ClusterMap) -> impl Iterator<Item = &Address> {
        let is_excused = |shard: ShardId, node: &Address| {
            let is_full = |(usage, info): (&Usage, &NodeInfo)| usage.used_bytes >= info.limit_bytes;
            let is_voter =
                map.placement(shard).is_some_and(|it| it.members.voters.iter().any(|it| it.node == *node));
            !is_voter && self.up.get(node).zip(map.nodes.get(node)).is_some_and(is_full)
        };
        self.stalled.iter().filter(move |(shard, node)| !is_excused(*shard, node)).map(|(_, node)| node)
    }
}
