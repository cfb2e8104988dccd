//! Old disks from the time after `embedps recover`, when a minority of the replicas are a majority of the voters.
//!
//! Everywhere else a majority has a sound disk. Here it may not, and it may have let the group grow and then forgotten.
//!
//! - **One voter of three, or two of five.** All the disks may be old. So no replica recovers until it hears of more
//!   voters, or until another `recover`. No later life can begin either, so a mark can be believed. Only where one
//!   replica is the rule does a sole voter go on by itself.
//! - **Three of five.** Two of them can go on without the third, which then knows nothing of it. So they recover only
//!   one at a time. Of two stale marks, one then knows the other's later life ([`super::lives`]).
//! - **Three, and a fourth on the way.** Once any replica knows that promotion to be committed, two may recover together.
//!   So two must not elect a leader by themselves either, in a term that both could forget.

use embedps_protocol::ReplicaId;
use embedps_protocol::peer::{RaftKind, RaftMessage, Testimony};

use super::Replica;
use crate::context::Context;

/// A replica, and what it says or would say.
pub(super) type Heard<'a> = (ReplicaId, &'a Testimony);

/// Whether the asker can learn from these witnesses all that it has forgotten.
pub(super) fn can_vouch(cx: &Context, asker: Heard, witnesses: &[Heard]) -> bool {
    let all = || witnesses.iter().chain([&asker]);
    let committed = asker.1.memberships.first().map_or(0, |members| members.index);
    let memberships = all().flat_map(|(_, testimony)| &testimony.memberships);
    let mut bare = memberships.filter(|it| it.index >= committed && is_bare_majority(cx, it.voters.len()));
    cx.map.as_ref().is_some_and(|map| witnesses.len() >= map.settings.replicas as usize / 2)
        && bare.all(|members| all().filter(|(id, it)| it.unproven && members.is_voter(*id)).count() <= 1)
}

pub(super) fn is_bare_majority(cx: &Context, voters: usize) -> bool {
    cx.map.as_ref().is_some_and(|map| map.settings.is_bare_majority(voters))
}

impl Replica {
    /// The learner whose promotion, in this log and not yet applied, ends a bare majority. It is asked for its vote too.
    pub(super) fn fourth_voter(&self, cx: &Context) -> Option<ReplicaId> {
        let members = &self.state.members;
        let next = self.log().memberships.front().filter(|_| is_bare_majority(cx, members.voters.len()))?;
        next.voters.iter().map(|voter| voter.id).find(|id| !members.is_voter(*id))
    }

    /// Two that cannot elect must not serve pulls either, or `recover` would take the group for alive.
    pub(super) fn awaits_three_votes(&self, cx: &Context) -> bool {
        self.fourth_voter(cx).is_some() && self.leader_hint(cx).is_none()
    }

    /// Keeps a vote from Raft until a second one has come, where Raft would be content with one. Returns whether it has.
    pub(super) fn hold_lone_vote(&mut self, cx: &mut Context, from: ReplicaId, vote: &RaftMessage) -> bool {
        let is_granted =
            matches!(vote.kind, RaftKind::PreVoteResponse | RaftKind::VoteResponse) && !vote.reject;
        if !is_granted || self.fourth_voter(cx).is_none() {
            return false;
        }
        let is_its_peer = |(voter, held): &mut (ReplicaId, RaftMessage)| {
            *voter != from && (held.kind, held.term) == (vote.kind, vote.term)
        };
        let Some((voter, held)) = self.lone_vote.take_if(is_its_peer) else {
            cx.cover("vote held for a second one");
            self.lone_vote = Some((from, vote.clone()));
            return true;
        };
        if let Some(checked) = self.engine.check(voter, &held) {
            self.engine.receive(checked);
            self.absorb(cx, Vec::new());
        }
        false
    }
}
