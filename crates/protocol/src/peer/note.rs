//! The things that a frame can hold, and the lane of each.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Announcement, Body, Holding, Lane, Lives, LobbyNote, MapBasis, RaftKind, RaftMessage};
use crate::codec::Message;
use crate::layout::Layout;
use crate::{
    Address, Answer, Claim, Epoch, HistoryId, Loss, MapUpdate, Membership, Op, Position, Progress, ReplicaId,
    Response, ShardId, layout,
};

/// One thing that a node says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Note {
    /// From one replica to another. `committed` is the newest entry that the sender knows to be so,
    /// unless the body names it. No entry after `last_update` in its log holds anything that could be missed.
    Replica {
        shard: ShardId,
        from: ReplicaId,
        to: ReplicaId,
        lives: Lives,
        history: HistoryId,
        committed: Option<Position>,
        last_update: Option<Position>,
        body: Body,
    },
    /// To the catalog, or to the nodes in `--join`: this node is alive.
    Announce(Box<Announcement>),
    /// Answers an announcement. `leads` is whether the sender leads the catalog.
    Welcome {
        leads: bool,
    },
    /// To the catalog: asks what it has recorded of these shards, and from their leaders says how far they are.
    /// `maps` are the claims for this node's map, for others that its shards have their tables from, and for one that a
    /// client has shown it.
    Report {
        process: u64,
        shards: Vec<(ShardId, Option<Progress>)>,
        maps: Vec<Loss>,
        basis: MapBasis,
    },
    /// Answers `Report`.
    Recorded {
        process: u64,
        shards: Vec<(ShardId, Claim)>,
        /// Of the catalog's map.
        map: Claim,
        /// Those of the report's `maps` that came before it.
        earlier_maps: Vec<Claim>,
    },
    /// Asks for what is newer than the frame's `map_version`.
    WantMap,
    Map(MapUpdate),
    /// From a node that has no cluster.
    Lobby(LobbyNote),
    /// From a group's leader: create a replica, to be added to these members.
    Invite {
        shard: ShardId,
        leader: ReplicaId,
        members: Membership,
    },
    /// To a shard's leader.
    Relay(RelayedRequest),
    /// Answers `Relay`.
    Relayed {
        process: u64,
        connection: u64,
        response: Box<Response>,
    },
    /// From a node that has been ordered to start the group anew.
    RollCall {
        shard: ShardId,
        nonce: u64,
        /// Names the order, if that is forced.
        forced: Option<ReplicaId>,
        /// A replica of one of these histories retires, unless it serves and the order is not forced.
        ending: Vec<HistoryId>,
    },
    /// Answers `RollCall`.
    Present {
        shard: ShardId,
        nonce: u64,
        holding: Holding,
        /// Whether it has a replica that could still help to save a push, if only after a restart.
        may_save: bool,
    },
    /// From the catalog's leader to its members: for how long these nodes have been silent.
    Silences(Vec<(Address, Duration)>),
    /// From the catalog's leader: what this node is spared.
    Relief(super::Relief),
    /// The tables of the restore with this key take memory that pushes need on the sender.
    Crowded(u64),
    /// Tries whether large packets get through.
    Probe {
        #[serde(skip)]
        padding: Bytes,
    },
    /// Answers `Probe`.
    Probed,
    Fragment(Fragment),
    /// Answers `Fragment`.
    GotFragment {
        id: u64,
        offset: u64,
    },
    /// An encoded note of a recovery, or between a node and the catalog, on its way round a cut link.
    Forward {
        from: Address,
        to: Address,
        #[serde(skip)]
        note: Bytes,
    },
    /// Tries whether a node can be reached.
    Ping,
    /// Answers `Ping`, by the echo in its frame.
    Pong,
    /// From the catalog's leader, from level 2 on: how many other nodes keep rows on this one's file system.
    DiskSharers(u32),
    /// From level 4 on: the pushes that are slow to arrive at the sender. It replaces the last such note.
    Uploads(Vec<UploadWait>),
}

/// For how long a team's oldest push has been arriving at a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct UploadWait {
    pub team: crate::Team,
    pub wait: Duration,
    /// Whether its client has to send it again.
    pub has_failed: bool,
}

impl Note {
    /// The connection that it travels on.
    pub fn lane(&self) -> Lane {
        match self {
            // The catalog's entries hold no rows, and every shard's progress is recorded through them.
            Self::Replica { shard: ShardId::CATALOG, body: Body::Raft(_), .. } => Lane::Control,
            Self::Replica { body: Body::Raft(RaftMessage { kind: RaftKind::Append, .. }), .. } => Lane::Log,
            Self::Replica { body: Body::Parcel { .. } | Body::Tail(_), .. } | Self::Map(_) => Lane::Copy,
            Self::Relayed { response, .. }
                if matches!(response.result, Ok(Answer::Map(_) | Answer::WorkerMap(_))) =>
            {
                Lane::Copy
            }
            Self::Probe { .. } => Lane::Copy,
            Self::Relay(_) => Lane::Log,
            _ => Lane::Control,
        }
    }
}

impl Message for Note {
    /// Outside a frame, as when it is forwarded or sent in fragments.
    fn layout(&self) -> Layout {
        Layout::second_if(matches!(
            self,
            Self::Announce(_)
                | Self::Relay(_)
                | Self::Relayed { .. }
                | Self::Replica {
                    body: Body::Raft(_) | Body::Status(_) | Body::Fetch(_) | Body::Parcel { .. },
                    ..
                }
        ))
    }

    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        match self {
            Self::Replica { body: Body::Raft(message), .. } => {
                message.entries.iter_mut().for_each(|entry| entry.payloads(visit));
            }
            Self::Replica { body: Body::Parcel { parcel: Some(parcel), .. }, .. } => {
                parcel.start.iter_mut().for_each(|start| visit(&mut start.state));
                parcel.entries.iter_mut().for_each(|entry| entry.payloads(visit));
                parcel.piece.iter_mut().for_each(|piece| piece.payloads(visit));
            }
            Self::Replica { body: Body::Tail(tail), .. } => {
                tail.entries.iter_mut().for_each(|entry| entry.payloads(visit));
            }
            Self::Relay(RelayedRequest {
                op: Op::Push { batch, .. } | Op::Split { payload: batch, .. },
                ..
            }) => visit(batch),
            Self::Probe { padding: bytes }
            | Self::Forward { note: bytes, .. }
            | Self::Fragment(Fragment { bytes, .. }) => visit(bytes),
            _ => {}
        }
    }
}

/// A part of an encoded note that holds a [`Tail`], for a link that loses large packets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Fragment {
    /// Tells the note from all others that the sender's node has sent so.
    pub id: u64,
    pub offset: u64,
    pub is_last: bool,
    #[serde(skip)]
    pub bytes: Bytes,
}

/// A client's request, with the way back to it: the relay's process, its name for the connection, and the ID.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RelayedRequest {
    pub process: u64,
    pub connection: u64,
    pub id: u64,
    pub epoch: Epoch,
    /// The number under which the relay keeps the payload of this push, so that it need not be sent back.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub kept: Option<u64>,
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub team: crate::Team,
    pub op: Op,
}
