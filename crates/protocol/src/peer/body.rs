//! What the replicas of one shard say to each other.

use std::time::Duration;

use embedps_table::Cursor;
use serde::{Deserialize, Serialize};

use super::{Fetch, Parcel, RaftMessage, Status};
use crate::{Entry, Loss, Membership, Position, ReplicaId, layout};

/// What one replica says to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Body {
    Raft(RaftMessage),
    /// From the leader: it sends no entries up to this committed position, and your log does not seem to reach it.
    Compacted {
        term: u64,
        position: Position,
    },
    Status(Status),

    /// From a replica that cannot prove its disk current.
    Ask {
        nonce: u64,
    },
    Tell {
        nonce: u64,
        testimony: Testimony,
    },

    /// From a replica that is copying.
    Fetch(Fetch),
    /// Names the last `Fetch` that its sender has had. Without a parcel it refuses that.
    Parcel {
        nonce: u64,
        #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
        number: u64,
        parcel: Option<Box<Parcel>>,
    },

    /// Accepts an invitation.
    Joining,
    /// The sender is a member, but not in the group for now. `stuck` asks to be replaced.
    Away {
        stuck: bool,
        headway: Headway,
    },
    /// The newest membership that the sender knows.
    Members(Membership),
    /// The sender's history has lost committed entries, and serves nobody.
    Halted(Loss),
    /// From a node, in the name of a replica that it does not have.
    Absent,
    /// From a follower, to all voters.
    Complaint(Complaint),
    /// From a leader that gets nothing done, and has stepped down. `doublings` is for the next one's [`Prospects`].
    GivesWay {
        term: u64,
        doublings: u8,
    },
    /// From a recovering replica that no leader takes to its floor: send the entries after this one.
    WantTail {
        after: Position,
        floor: Position,
    },
    /// Answers `WantTail`.
    Tail(Box<Tail>),
    /// To a former member that has gone another way: these members hold its `last_update`, so it may end. Unless the sender
    /// `is_sure`, it has forgotten that reign. It has applied so many `pushes`.
    Dismissed {
        members: Membership,
        last_update: Position,
        is_sure: bool,
        pushes: u64,
    },
    /// From a replica that is no longer listed, and asks to be `Dismissed`. Unless it `is_sure`, it may name a later entry.
    Parting {
        last_update: Position,
        is_sure: bool,
    },
    /// From a replica that is about to erase its log for a copy: do you have this committed entry?
    IsHeld(Position),
    /// Answers `IsHeld`.
    Held(Position),
    /// From level 4 on, in place of a `Status`: the sender has left its group for a copy, and knew no later entry to be committed.
    CommitWhileCopying(Position),
}

impl Body {
    /// The term of the Raft message that it is or holds.
    pub fn term(&self) -> Option<u64> {
        match self {
            Self::Raft(message) => Some(message.term),
            Self::Status(status) => status.beat.map(|beat| beat.message().term),
            _ => None,
        }
    }
}

/// The number of each replica's latest known life. A replica begins a new one whenever it cannot prove its disk current.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lives(pub Vec<(ReplicaId, u64)>);

impl Lives {
    /// 0 for a replica that is not listed.
    pub fn of(&self, id: ReplicaId) -> u64 {
        self.0.iter().find(|(other, _)| *other == id).map_or(0, |(_, life)| *life)
    }
}

/// How far a replica has come on its way into its group. Later steps are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Headway {
    /// It has no rows yet.
    #[default]
    Nothing,
    /// It has loaded or copied the rows before this.
    Rows(Cursor),
    /// It has all rows, and has applied the log up to here.
    Log(u64),
    /// It has written the rows before this to the checkpoint that a copy needs.
    Checkpoint(Cursor),
    /// It lacks nothing but the group's trust.
    Whole,
}

impl Headway {
    /// It waits while other replicas of its node gain. No table has this ID, so to a program of level 1 it is just a first step.
    pub const QUEUED: Self = Self::Rows(Cursor { hash: 1, ..Cursor::START });
}

/// Entries of a witness's log. They are committed, or lead up to `floor`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Tail {
    pub after: Position,
    pub floor: Position,
    /// How far the witness's log is committed.
    pub commit: u64,
    pub entries: Vec<Entry>,
}

/// The leader of this term is much slower than another voter would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Complaint {
    pub leader: ReplicaId,
    pub term: u64,
    pub delay: Duration,
    /// How many voters the sender hears that have no leader. They cannot complain of this one, and would vote for another.
    pub unled: u8,
}

/// What a voter tells one that may have forgotten its promises.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    /// The voter's term. If it led or stood for election when it first heard the question, a later one than that.
    pub term: u64,
    /// The end of its log.
    pub last: Position,
    /// The newest membership it knows to be committed, and then the later ones in its log.
    pub memberships: Vec<Membership>,
    /// Whether it is recovering too.
    pub unproven: bool,
    /// Whether its own disk is known to have been rolled back.
    pub rolled_back: bool,
    /// The asker's latest life that the voter has synced.
    pub life: u64,
}
