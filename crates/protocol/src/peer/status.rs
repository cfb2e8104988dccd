//! What each replica keeps telling the others about itself.

use serde::{Deserialize, Serialize};

use super::{RaftKind, RaftMessage};
use crate::{Position, layout};

/// How a replica is, as of the moment when the frame left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether the sender takes the receiver for a member, and wants to hear from it too.
    pub asks: bool,
    /// Between a leader and its follower.
    pub beat: Option<Beat>,
    /// This much is committed, and synced at the sender.
    pub knows: u64,
    /// Whether the note's `committed` is all that the sender has ever known. After a restart it may not be.
    pub trusted: bool,
    /// Whether the sender has been checked against the catalog. Only then does it count towards a proof.
    pub checked: bool,
    /// Whether it could take over as leader.
    pub fit: bool,
    /// For a leader that may have to give way, or to hand over.
    pub prospects: Prospects,
    /// What the sender's rows may grow by.
    pub room: MemoryPromise,
    /// From a leader, for a push that needs more.
    pub want: Option<Want>,
    /// The entries that the sender keeps waiting for its disk and its rows. It drops appends beyond that.
    pub backlog_bytes: u32,
    /// `None` while its disk does not work.
    pub log_rate: Option<LogRate>,
    /// A majority of these has new rows refused.
    pub disk_shortage: DiskShortage,
    /// Whether it is of a child in memory mode, and has yet to write the rows that it inherits to a checkpoint.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub owes_checkpoint: bool,
}

/// Whose new rows a node's disk is too small for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskShortage {
    /// It lacks the room for the log that the rows in use need.
    pub for_pushes: bool,
    /// It could hardly take the checkpoints of more rows, so imports and restores must stop.
    pub for_loads: bool,
    /// A single push that adds more than this to each shard would leave no room for checkpoints. `None` if none can.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub above_mib: Option<u16>,
}

/// How fast a node's checkpoints free its log. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRate {
    /// In the long run, for all its shards together.
    pub node_bytes_per_s: Option<u64>,
    /// What this shard may log now.
    pub shard_bytes_per_s: Option<u64>,
}

/// The memory that a replica gives its leader for new rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryPromise {
    /// The entries up to here have been measured.
    pub index: u64,
    /// What later ones may add.
    pub bytes: u64,
    /// The ID of the leader's [`Want`], and whether that is promised.
    pub answer: Option<(u64, bool)>,
}

/// The memory that a leader asks for, for one push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// Tells it from the leader's earlier ones.
    pub id: u64,
    /// The entries up to here must be measured first.
    pub after: u64,
    /// What the push adds to the rows.
    pub bytes: u64,
}

/// Whether a replica could help its group to do better than under its present leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prospects {
    /// Whether it can take entries.
    pub can_write: bool,
    /// Whether it also hears a majority that can, and has not lately given way.
    pub wants_lead: bool,
    /// Whether it is among such a majority without its leader.
    pub needs_no_leader: bool,
    /// Whether it hears no leader, and could help to elect one.
    pub is_unled: bool,
    /// Whether the pushes that it passes on to its leader do not get through.
    pub cannot_relay: bool,
    /// How often the time has doubled for which the group's leader may get nothing done.
    pub doublings: u8,
    /// A bit for each voter that it has lately heard, in the order of the members.
    pub hears: u8,
    /// With how many voters, and nodes that should fill an empty seat, it has lately made no round trip.
    pub unreached: u8,
}

/// Raft's heartbeat, or the answer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Beat {
    /// The receiver has confirmed its log as far as `commit`, which is committed.
    Leads { term: u64, commit: Position },
    /// `has_answered` is whether the answer to every append that the sender has taken has left.
    Follows { term: u64, has_answered: bool },
}

impl Beat {
    /// In Raft's own form.
    pub fn message(self) -> RaftMessage {
        let (kind, term, commit) = match self {
            Self::Leads { term, commit } => (RaftKind::Heartbeat, term, commit),
            Self::Follows { term, .. } => (RaftKind::HeartbeatResponse, term, Position::default()),
        };
        RaftMessage { kind, commit, ..RaftMessage::empty_append(term, Position::default()) }
    }
}
