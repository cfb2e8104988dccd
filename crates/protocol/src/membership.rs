//! Who the members of a group are, and on which nodes they should be.

use serde::{Deserialize, Serialize};

use crate::{Address, Claim, History, Position, Reign, ReplicaId};

/// A replica and the node that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Member {
    pub id: ReplicaId,
    pub node: Address,
}

/// The members of a group, as a committed entry of its log set them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The one in which they are members. No replica ever belongs to two.
    pub history: History,
    /// Of that entry.
    pub index: u64,
    /// Of that entry.
    pub term: u64,
    /// Of that entry.
    pub reign: Reign,
    /// The replicas that count in every majority.
    pub voters: Vec<Member>,
    /// Replicas being built. They count for nothing and serve nothing.
    pub learners: Vec<Member>,
}

impl Membership {
    /// Of the entry that set them.
    pub fn position(&self) -> Position {
        Position { term: self.term, index: self.index, reign: self.reign }
    }

    /// That this entry is committed.
    pub fn claim(&self) -> Claim {
        Claim { history: self.history.id, position: self.position() }
    }

    /// Whether these members came after the others. Of two histories that do not know each other, neither did.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.index > other.index && self.history.includes(other.history.id)
    }

    /// Whether a majority of the `earlier` voters are none of these members. On old disks they may have saved pushes by
    /// themselves. Otherwise each of their majorities includes a member, who would know. `recover` has accepted other losses.
    pub fn may_lack_pushes_of(&self, earlier: &Self) -> bool {
        self.history.id == earlier.history.id && earlier.is_majority(|id| !self.contains(id))
    }

    /// The voters, then the learners.
    pub fn members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.voters.iter().chain(&self.learners)
    }

    /// The [members](Self::members) besides this one.
    pub fn others(&self, id: ReplicaId) -> impl Iterator<Item = &Member> + Clone {
        self.members().filter(move |member| member.id != id)
    }

    /// Whether the replica is a voter or a learner.
    pub fn contains(&self, id: ReplicaId) -> bool {
        self.members().any(|member| member.id == id)
    }

    /// Whether the replica is a voter.
    pub fn is_voter(&self, id: ReplicaId) -> bool {
        self.voters.iter().any(|member| member.id == id)
    }

    /// How many voters are a majority.
    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Whether the voters that pass the test are a majority.
    pub fn is_majority(&self, test: impl Fn(ReplicaId) -> bool) -> bool {
        self.voters.iter().filter(|voter| test(voter.id)).count() >= self.majority()
    }
}

/// Where a group is, and where it should be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// As the group last reported them.
    pub members: Membership,
    /// The nodes that should hold it. The first should lead. The group's leader works towards this.
    pub target: Vec<Address>,
}
