//! The messages of Raft.

use serde::{Deserialize, Serialize};

use crate::{Entry, Position, layout};

/// A message of the Raft library, in our own encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    pub position: Position,
    pub commit: Position,
    pub reject: bool,
    pub reject_hint: u64,
    /// In a vote: the leader asked for this election.
    pub handover: bool,
    pub entries: Vec<Entry>,
    /// The entries that lack their payloads, in order. It is empty except on the way between two nodes.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub kept: Vec<KeptPayload>,
}

/// Stands for the payload of an entry, which the receiver has relayed and [kept](super::RelayedRequest::kept).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptPayload {
    /// Of the entry.
    pub index: u64,
    /// The receiver's, for the payload.
    pub number: u64,
}

impl RaftMessage {
    /// Asks only whether the receiver's log holds `position`.
    pub fn empty_append(term: u64, position: Position) -> Self {
        Self {
            kind: RaftKind::Append,
            term,
            position,
            commit: Position::default(),
            reject: false,
            reject_hint: 0,
            handover: false,
            entries: Vec::new(),
            kept: Vec::new(),
        }
    }
}

/// The Raft messages that cross the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}
