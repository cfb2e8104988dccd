//! What a replica says of itself, to operators and to the clients that it turns away.

use embedps_protocol::{Address, Decline, Member, Phase, ReplicaReport};

use super::{Replica, Stage};
use crate::context::Context;

impl Replica {
    /// The lack of a majority if that is the trouble, and otherwise `decline`.
    pub(super) fn why_not(&self, cx: &Context, decline: Decline) -> Decline {
        let members = &self.meta.members;
        let mut missing = self.missing(cx, &members.voters);
        let hopeless = members.voters.len() - missing.len() < members.majority() || self.floor().is_none();
        if missing.is_empty() {
            missing = self.missing(cx, &self.awaited());
        }
        if hopeless && !missing.is_empty() { Decline::NoMajority { missing } } else { decline }
    }

    /// The nodes of those `voters` that are silent or lost.
    fn missing(&self, cx: &Context, voters: &[Member]) -> Vec<Address> {
        let is_there = |id| {
            let peer = self.peers.get(id);
            id == self.meta.id
                || peer
                    .is_some_and(|peer| !peer.absent && peer.heard_within(cx.election_timeout() * 2, cx.now))
        };
        voters.iter().filter(|voter| !is_there(voter.id)).map(|voter| voter.node.clone()).collect()
    }

    pub(crate) fn report(&self, cx: &Context) -> ReplicaReport {
        let phase = match self.stage {
            Stage::Founding | Stage::Loading(_) | Stage::Replaying | Stage::Gone(_) => Phase::Loading,
            _ if self.takeover.is_some() => Phase::Loading,
            _ if self.meta.halted.is_some() => Phase::Halted,
            _ if self.recovery.is_some() => Phase::Recovering,
            Stage::Invited { .. } | Stage::Copying(_) => Phase::Copying,

            _ if self.leader.is_some() => Phase::Leading,
            Stage::Whole | Stage::Joined { .. } => Phase::Following,
        };
        ReplicaReport {
            shard: self.shard,
            id: self.meta.id,
            phase,
            fresh: self.is_fresh(cx.now),
            whole: self.is_whole(),
            term: self.meta.term,
            last: self.log().last(),
            applied: self.applied,
            members: self.meta.members.clone(),
            missing: self.missing(cx, &self.meta.members.voters),
            awaited: self.awaited(),
            rolled_back: self.is_rolled_back(),
            halted: self.meta.halted.clone().filter(|_| self.takeover.is_none()),
            updates: self.state.updates,
            rows: self.row_work.counts.iter().copied().filter(|(_, rows)| *rows > 0).collect(),
            row_bytes: self.row_work.bytes,
            sessions: self.state.sessions.len() as u64,
            checkpoints: self.checkpoints.count,
            gauges: self.gauges(cx.now),
        }
    }
}
