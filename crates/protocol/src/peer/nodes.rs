//! What a node says of itself: to the catalog, in a roll call, and before it has a cluster.

use std::time::Duration;

use embedps_table::TableId;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Claim, ClusterMap, Contents, HistoryId, Membership, ReplicaId, ShardId, Verdict, layout,
};

/// How often a node of a small cluster announces itself to the catalog.
pub const ANNOUNCE_PERIOD: Duration = Duration::from_millis(500);

/// How many times longer that period is among so many nodes. It grows so that the catalog's leader, which has shards to serve too,
/// is not buried in announcements, and stays short enough for the default grace period to hold several.
pub fn announce_stretch(nodes: usize) -> u32 {
    const NODES_PER_PERIOD: usize = 32;
    const MAX_STRETCH: usize = 10;
    nodes.div_ceil(NODES_PER_PERIOD).clamp(1, MAX_STRETCH) as u32
}

/// Enough of a node's map to tell whether it is that of former members, who have only moved replicas since they parted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapBasis {
    /// Of the map itself.
    pub claim: Claim,
    /// Of a map from which it differs only in nodes and placement, and by no new voter of the catalog.
    pub last_update: Claim,
    /// Of the members that it names for the catalog.
    pub catalog_index: u64,
    /// The catalog's voters as of `last_update`.
    pub voters: Vec<ReplicaId>,
}

impl MapBasis {
    /// Whether that map has gone another way, names later members for the catalog, and lacks nothing that could be missed.
    ///
    /// Busy former members can have the higher index. But a map with a new voter gives way to none that lacks it.
    pub fn gives_way_to(&self, map: &ClusterMap) -> bool {
        let members = &map.catalog.members;
        let has_new_voter = members.voters.iter().any(|it| !self.voters.contains(&it.id));
        let is_present = match map.judge(&self.claim) {
            Verdict::Contradicted => has_new_voter || members.index > self.catalog_index,
            // It has the lower version. But no map on the way from `last_update` to this one had that voter.
            Verdict::Ahead => has_new_voter,
            _ => false,
        };
        is_present
            && self.claim.history == map.claim().history
            && map.judge(&self.last_update) == Verdict::Held
    }
}

/// What the catalog needs to know of a node to place replicas.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    /// Empty if none was given.
    pub zone: String,
    /// The memberships that this node's leaders know and its map does not.
    pub groups: Vec<(ShardId, Membership)>,
    /// The rows a second that clients have pulled from and pushed to this node since it last said so.
    pub loads: Vec<(ShardId, u32)>,
    /// The memory that its rows may take.
    pub limit_bytes: u64,
    /// What they take, without the replicas that are still being copied or loaded.
    pub used_bytes: u64,
    /// What each of the others takes, or would take elsewhere.
    pub sizes: Vec<(ShardId, u64)>,
    /// The replicas that have lagged this node's leaders, and gained nothing, for the grace period.
    pub stalled: Vec<(ShardId, Address)>,
    /// For how long this process has heard from the catalog, and had no trouble with its disk.
    pub working_for: Duration,
    /// The groups in which its replica leads, or follows a leader.
    pub led: Vec<ShardId>,
    /// What the last [`Note::Silences`] has told it.
    pub silences: Vec<(Address, Duration)>,
    /// Whether this process found replicas or a map on its disk, or has been a member since. If not, it is a new node at its address.
    pub found_replicas: bool,
    /// Whether its `--join` leads to the recipient. Otherwise it only takes that for a member of the catalog.
    pub is_to_seed: bool,
    /// Whether its `--join` leads to itself.
    pub is_seed: bool,
    /// For how much of the time it or its cores have lately had work, in hundredths.
    pub busy_percent: u8,
    /// The groups in which its replica leads.
    pub leading: Vec<ShardId>,
    /// What the last [`Note::Relief`] has told it.
    pub relief: Relief,
    /// How many more bytes of rows its disk has room for. `None` until it has been measured.
    pub disk_free_bytes: Option<u64>,
    /// What the larger tables take in one replica of each shard, to judge by one of this node's.
    pub table_bytes: Vec<(TableId, u64)>,
    /// Drawn at each start. Only the process that the catalog has heard may found a child's replica.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub process: u64,
    /// Stands for the one that holds its folder. It is the same for all nodes there, even in different containers.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub file_system: Option<u64>,
    /// What the last [`Note::DiskSharers`] has told it.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub disk_sharers: u32,
    /// The pending children that it leads, and that a majority know to be open.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub opened: Vec<(ShardId, HistoryId)>,
    /// Those whose parents it leads, and that a majority know to be renounced.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub renounced: Vec<(ShardId, HistoryId)>,
    /// Those whose layouts should not change for now, since that keeps restarting a copy, a checkpoint or a split.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub pinned_tables: Vec<TableId>,
    /// What the price of a new replica follows from. Before level 3 the catalog's leader hears it only from its own node.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub contents: Contents,
    /// The part of `loads` that was pushed.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub pushes: Vec<(ShardId, u32)>,
    /// See [`crate::NodeReport::backlog`].
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub backlog: Duration,
    /// Those that are connected, and may push.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub clients: u32,
}

/// What a node is spared because it is slower than the others.
///
/// The lowest bit says that its leads go by its cost, and the rest by how many hundredths its share of the replicas is cut.
/// Before level 3 a leader of the catalog counted steps here, and each side's numbers are harmless to the other.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Relief(u8);

impl Relief {
    const MAX_CUT_PERCENT: u8 = 90;

    /// If not, its leads are evened out by count.
    pub fn has_leads_by_cost(self) -> bool {
        self.0 & 1 == 1
    }

    /// See [`Self::has_leads_by_cost`].
    #[must_use]
    pub fn with_leads_by_cost(self, is_so: bool) -> Self {
        Self(self.0 & !1 | u8::from(is_so))
    }

    /// Whether its share is less than a full one.
    pub fn is_share_cut(self) -> bool {
        self.0 > 1
    }

    /// Of the replicas that a node with its memory would get, from a tenth to 1.
    pub fn share(self) -> f64 {
        1.0 - f64::from((self.0 >> 1).min(Self::MAX_CUT_PERCENT)) / 100.0
    }

    /// See [`Self::share`].
    #[must_use]
    pub fn with_share(self, share: f64) -> Self {
        let cut_percent = ((100.0 - 100.0 * share).round() as u8).min(Self::MAX_CUT_PERCENT);
        Self(cut_percent << 1 | self.0 & 1)
    }
}

/// As the byte that it is sent as.
impl std::fmt::Debug for Relief {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// What a node has of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// Nothing that a group could start from.
    Nothing,
    /// A whole replica, or a checkpoint.
    Remains,
    /// A replica that leads, or answers pulls.
    Serving,
}

/// How nodes without a cluster find each other, and agree on the one *host* that carries out `embedps init`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LobbyNote {
    /// This node is waiting for a cluster.
    Waiting {
        zone: String,
        /// The memory that its rows may take.
        limit_bytes: u64,
        /// Drawn at each start.
        process: u64,
        /// The node that the sender takes for the host.
        host: Address,
        /// The bid of the receiver's to which the sender has pledged itself.
        pledge: Option<u64>,
        wants_answer: bool,
        /// It has lost its log, and waits for the cluster that these are from. A new one would overwrite them.
        has_checkpoints: bool,
    },
    /// From a host: pledge yourself to this bid, and so to no other.
    Enlist { bid: u64 },
    /// From a host: this bid has made no cluster, and never will.
    Release { bid: u64 },
}
