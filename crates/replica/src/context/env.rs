//! What every part of a node may read, and only the node changes: the time, its limits and its map.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{
    Address, Claim, ClaimKeys, ClusterId, ClusterMap, Durability, FolderLevels, Membership, Placement,
    Settings, ShardId, SignedClaim, Time,
};

use super::map_updates::MapUpdates;
use crate::Limits;

/// Its pulls, its entries that are not yet applied, and the newest applied ones that others may lack.
const QUEUES_PER_REPLICA: usize = 3;
/// After this many announcements without a word, a node counts as down.
const SILENT_ANNOUNCEMENTS: u32 = 4;
/// Still longer turns save little more, and a freshness proof must outlast four of them.
const CROWD_TURN_FACTOR: u32 = 2;

pub(crate) struct Env {
    pub(crate) now: Time,
    pub(crate) ticks: u64,
    pub(crate) address: Address,
    /// Tells this run of the node from every other.
    pub(crate) process: u64,
    pub(crate) limits: Limits,
    pub(crate) map: Option<Arc<ClusterMap>>,
    /// As of the last tick, unless the map has changed since.
    pub(crate) is_map_synced: bool,
    pub(crate) map_updates: MapUpdates,
    /// The shards whose files must stay as they are for now, since they have rows that another shard owns, and may lack.
    pub(crate) awaits_heirs: BTreeSet<ShardId>,
    /// Whatever a later level adds to messages or records may be used only once `active` says so.
    pub(crate) levels: FolderLevels,
    pub(crate) claim_keys: ClaimKeys,
    pub(crate) stopping: bool,
    /// The stop has got as far as writing the replicas that are in memory to the disk.
    pub(crate) saving: bool,
    /// [`Limits::queue_bytes`], or less while the process is full.
    pub(crate) queue_bytes: usize,
    /// [`Limits::change_bytes`], or less while memory is [short](crate::ledger).
    pub(crate) all_change_bytes: usize,
    /// How many replicas share those.
    pub(crate) replicas: usize,
    /// Those that are connected, and may push.
    pub(crate) clients: u32,
    /// The node grants no more [offers](crate::node) until what it has granted reaches its logs.
    pub(crate) is_grant_window_full: bool,
    pub(crate) uploads: crate::push::Uploads,
}

impl Env {
    /// What an election would cost the node, if it has a crowd.
    pub(crate) fn crowd_time(&self) -> Option<std::time::Duration> {
        (self.clients >= self.limits.crowd_clients).then(|| self.limits.time_per_client * self.clients)
    }

    /// How often the node syncs its log and sends its frames while it is busy.
    ///
    /// A crowd keeps a node turning at its full rate, and half the turns save it an eighth of its work. Acknowledgements come about
    /// a usual turn later.
    pub(crate) fn turn(&self) -> Duration {
        self.limits.turn * if self.crowd_time().is_some() { CROWD_TURN_FACTOR } else { 1 }
    }

    pub(crate) fn new(address: Address, limits: Limits, now: Time) -> Self {
        let claim_keys = ClaimKeys::default();
        Self {
            now,
            ticks: 0,
            process: 0,
            address,
            queue_bytes: limits.queue_bytes,
            all_change_bytes: limits.change_bytes,
            limits,
            map: None,
            is_map_synced: false,
            levels: FolderLevels::default(),
            map_updates: MapUpdates::default(),
            awaits_heirs: BTreeSet::new(),
            claim_keys,
            stopping: false,
            saving: false,
            replicas: 0,
            clients: 0,
            is_grant_window_full: false,
            uploads: crate::push::Uploads::new(),
        }
    }

    pub(crate) fn settings(&self) -> Option<&Settings> {
        self.map.as_ref().map(|map| &map.settings)
    }

    pub(crate) fn placement(&self, shard: ShardId) -> Option<&Placement> {
        self.map.as_ref()?.placement(shard)
    }

    pub(crate) fn map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    pub(crate) fn sign(&self, shard: ShardId, claim: Claim) -> SignedClaim {
        self.claim_keys.sign(self.cluster(), shard, claim)
    }

    pub(crate) fn is_genuine(&self, shard: ShardId, claim: &SignedClaim) -> bool {
        self.claim_keys.accept(self.cluster(), shard, claim)
    }

    fn cluster(&self) -> ClusterId {
        self.map.as_ref().map_or(ClusterId(0), |map| map.cluster)
    }

    /// Silence for this long means that a replica is not there.
    pub(crate) fn election_timeout(&self) -> Duration {
        self.limits.election_timeout()
    }

    /// The bound of one of a replica's queues. Each gets an equal share of the node's bound, rather than
    /// taking from a common pool, so that an overloaded shard cannot starve its neighbours.
    pub(crate) fn queue_bound(&self, at_most_bytes: usize) -> usize {
        at_most_bytes.min(self.queue_bytes / (QUEUES_PER_REPLICA * self.replicas.max(1))).max(1)
    }

    /// The entries that a follower keeps waiting for its disk and its rows. It drops appends beyond that.
    pub(crate) fn backlog_bytes(&self) -> usize {
        self.queue_bound(2 * self.limits.flight_bytes)
    }

    /// The entries under way to a follower. They must fit its backlog, since each drop idles it for two turns.
    pub(crate) fn replication_bytes(&self) -> usize {
        self.limits.replication_bytes.min(self.backlog_bytes())
    }

    /// What one replica may keep for the readers of its changes.
    pub(crate) fn change_bytes(&self) -> usize {
        self.all_change_bytes / self.replicas.max(1)
    }

    /// The threads that each shard can count on. One of the replicas may be the catalog's, which needs none.
    pub(crate) fn threads_per_shard(&self) -> usize {
        (self.limits.threads / self.replicas.saturating_sub(1).max(1)).max(1)
    }

    /// The period of each node's announcements in a cluster of this size.
    pub(crate) fn announce_period(&self, nodes: usize) -> Duration {
        self.limits.announce * embedps_protocol::peer::announce_stretch(nodes)
    }

    /// For how long a node may be silent in a cluster of this size, before it counts as down.
    pub(crate) fn down_after(&self, nodes: usize) -> Duration {
        self.announce_period(nodes) * SILENT_ANNOUNCEMENTS
    }

    /// How long a node may be silent, or a replica stalled. Announcements must have had their chance, whatever is set.
    pub(crate) fn grace(&self, map: &ClusterMap) -> Duration {
        map.settings.grace.max(self.down_after(map.nodes.len()))
    }

    /// Of the replicas that a group should have.
    pub(crate) fn majority(&self) -> usize {
        self.settings().map_or(1, Settings::majority)
    }

    /// Whether enough replicas hold the group that a copy outside it may be deleted. Each voter has all its rows.
    pub(crate) fn is_held_by_majority(&self, members: &Membership) -> bool {
        members.voters.len() >= self.majority()
    }

    /// Whether the shard's replicas keep their logs in memory alone, while they are in their group.
    pub(crate) fn is_in_memory(&self, shard: ShardId) -> bool {
        shard != ShardId::CATALOG
            && self.settings().is_some_and(|settings| settings.durability == Durability::Memory)
    }
}
