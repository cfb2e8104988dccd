//! What `embedps recover` tells the node that is to start a group anew.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_table::Table;
use serde::{Deserialize, Serialize};

use crate::{
    Address, ClusterMap, HashRange, History, Placement, Position, Ranges, ReplicaId, ShardId, WriterState,
    layout,
};

/// A node gives its turn to one run of `embedps recover` at a time, until that has not renewed it for so long.
pub const TURN_LEASE: Duration = Duration::from_secs(3);

/// Every retry repeats it. `replica` and the ID of `history` are drawn by the asker, and make that harmless.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Order {
    pub shard: ShardId,
    pub step: OrderStep,
    pub replica: ReplicaId,
    pub history: History,
    /// What the operator has accepted. A node that has less refuses the order.
    pub source: Source,
    /// What a shard is to own. Its source may be from before any number of splits.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub range: Option<HashRange>,
    /// For the catalog.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub found: Option<FoundShards>,
    /// The newest that any node holds.
    pub map: Arc<ClusterMap>,
    /// For the catalog: the tables that shards will park, whose last names it reserves.
    pub tables: Vec<Table>,
    /// The nodes of the newest voters that the asker has seen. The node that gets the order may know only earlier ones.
    pub voters: Vec<Address>,
    /// The nodes that the asker does not hear.
    pub given_up: Vec<Address>,
    /// Without this it is refused if the group still serves, or if a node that is given up runs and holds a part of it.
    pub force: bool,
    /// The last entries of the whole replicas and checkpoints that other nodes have. For [`Source::Snapshot`] also this
    /// node's, which the snapshot may then take the place of.
    pub survivors: Vec<Position>,
    /// Whether the shard goes on refusing the tables whose loads it lacks. Otherwise the operator has accepted initial values.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub refuses_lost_loads: bool,
}

/// The children of splits that replicas or checkpoints know of, and no map does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FoundShards {
    /// Of all shards.
    pub ranges: Ranges,
    /// Of those that come after the map's.
    pub placements: Vec<Placement>,
}

/// How far an order goes. Each step includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderStep {
    /// Asks the group whether it objects, and changes nothing.
    Ask,
    /// Has the other replicas retire. The asker then checks that the source is still the best.
    Stop,
    /// Begins the new history.
    Begin,
}

/// What a group is started anew from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// A replica with all its rows, whose log reaches this entry.
    Replica(Position),
    /// All of a checkpoint that was begun here.
    Relic(Position),
    /// As much of such a checkpoint as comes before its damage.
    DamagedRelic(Position),
    /// Nothing is left.
    Nothing,
    /// Rows that the asker [sends](Fill) between the steps `Stop` and `Begin`.
    Snapshot,
}

impl Source {
    /// The entry of the group's log up to which it is known to hold every push.
    pub fn whole_through(self) -> Option<Position> {
        match self {
            Self::Replica(last) | Self::Relic(last) => Some(last),
            Self::DamagedRelic(_) | Self::Nothing | Self::Snapshot => None,
        }
    }
}

/// One parcel of a shard that is started from a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Fill {
    pub shard: ShardId,
    /// That of the order.
    pub replica: ReplicaId,
    /// They count from 0, so that the node misses none.
    pub number: u64,
    pub content: FillContent,
}

/// What a [`Fill`] carries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FillContent {
    /// A batch of assignments.
    Rows(#[serde(skip)] Bytes),
    /// Their positions at the snapshot.
    Writers(Vec<WriterState>),
    /// Nothing more follows.
    End,
    /// What the rows so far are all of. The shard's lineage goes on from there. Since level 3.
    Origin(crate::CutOrigin),
}
