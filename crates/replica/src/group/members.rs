//! Who is in the group: how a replica hears of that, and how a leader [changes it](crate::leader::steering).

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::peer::{Body, RaftMessage};
use embedps_protocol::{Address, Command, Holder, Loss, Member, Membership, Position, ReplicaId, ShardId};

use super::{Replica, Stage};
use crate::consensus::{is_sound, is_valid_id};
use crate::context::Context;
use crate::leader::{Leader, Trial, steering};
use crate::trust::is_bare_majority;

const INVITE_TICKS: u64 = 4;

impl Replica {
    /// A replica with a new identity, which waits to hear that the leader has added it.
    pub(crate) fn invited(cx: &mut Context, shard: ShardId, members: Membership) -> Self {
        let meta = Self::first_meta(ReplicaId(cx.nonce()), members);
        Self::new(cx, shard, meta, Stage::Invited { until: cx.now + cx.limits.invitation_lifetime })
    }

    pub(crate) fn handle_invite(
        &mut self,
        cx: &mut Context,
        node: &Address,
        leader: ReplicaId,
        members: Membership,
    ) {
        let is_new = matches!(self.stage, Stage::Invited { .. });
        if is_new || members.history.id != self.history().id {
            self.hear_members(cx, members, Holder::Node(node.clone()));
        }
        self.peers.meet(leader, node);
        match self.stage {
            Stage::Invited { .. } => self.send(cx, leader, Body::Joining),
            Stage::Founding | Stage::Gone(_) => {}
            // A replica that the leader does not count on may hold what the leader has lost. So it shows its claim,
            // and gives way only when the leader has seen that and still answers with its members.
            _ if self.takeover.is_none() && !self.is_retiring() => {
                self.send(cx, leader, Body::Members(self.meta.members.clone()))
            }
            _ => {}
        }
    }

    /// Takes note of a committed membership.
    pub(super) fn adopt_members(&mut self, cx: &mut Context, members: Membership) {
        if members.is_newer_than(&self.meta.members) && is_sound(&members) {
            // It may have been invited under the history before.
            if members.history.id != self.history().id {
                self.in_history_since = cx.now;
            }
            self.peers.meet_all(&members);
            self.meta.members = members;
            self.save_meta(cx);
        }
    }

    /// Takes note of a membership that another replica has synced. Only that may end a replica that was
    /// removed, because until then the others could need it as a witness after a power cut.
    pub(crate) fn hear_members(&mut self, cx: &mut Context, members: Membership, holder: Holder) {
        let history = self.history();
        if self.takeover.is_some() || history.replaces(members.history.id) {
            return;
        }
        // Two runs of `recover` did not know of each other. A third must choose, so neither side gives way.
        if !members.history.includes(history.id) {
            cx.cover("replica hears of a rival history");
            return self.halt(cx, Loss { claim: members.claim(), holder });
        }
        // Within a history that has halted, any replica may be the one to keep.
        if members.index < self.meta.members.index
            || (self.meta.halted.is_some() && members.history == *history)
        {
            return;
        }
        let is_member = members.contains(self.meta.id);
        match self.stage {
            Stage::Gone(_) => {}
            Stage::Invited { .. } => {
                self.adopt_members(cx, members);
                if is_member {
                    self.hollow_out(cx, Position::default());
                }
            }
            _ if is_member => self.adopt_members(cx, members),
            _ if self.awaits_map_for(&members, &holder) => {}
            _ if self.may_have_forked_from(cx, &members) => self.begin_parting(cx, members),
            _ => self.give_way_to(cx, &members),
        }
    }

    pub(super) fn tell_members(&mut self, cx: &mut Context, to: ReplicaId) {
        let may_tell = if self.meta.members.contains(to) {
            self.view(cx).is_meta_synced()
        } else {
            self.view(cx).are_members_settled()
        };
        if may_tell && !matches!(self.stage, Stage::Invited { .. }) {
            self.send(cx, to, Body::Members(self.meta.members.clone()));
        }
    }

    /// A learner takes no entry beyond its promotion until it knows that to be committed. So whenever an entry is
    /// committed with its help, it can stand for election, and a recovery that needs its log comes to an end.
    /// Returns whether entries were cut off.
    ///
    /// The fourth voter of five cannot wait, since it is needed to commit its own promotion (`trust/regrowth.rs`).
    pub(super) fn end_at_promotion(&self, cx: &Context, message: &mut RaftMessage) -> bool {
        let id = self.meta.id;
        if self.machine.members().is_voter(id) {
            return false;
        }
        let is_awaited = |voters: &[Member]| {
            voters.iter().any(|voter| voter.id == id) && !is_bare_majority(cx.settings(), voters.len() - 1)
        };
        let held = self.log().memberships.iter().map(|it| (&it.voters, it.position()));
        let sent = message.entries.iter().filter_map(|entry| match &entry.command {
            Command::Members { voters, .. } => Some((voters, entry.position)),
            _ => None,
        });
        let known = self.meta.commit.max(message.commit.index);
        let awaited = held.chain(sent).filter(|(voters, at)| at.index > known && is_awaited(voters));
        let Some(promotion) = awaited.map(|(_, at)| at.index).min() else { return false };
        let count = message.entries.len();
        message.entries.retain(|entry| entry.position.index <= promotion);
        message.entries.len() < count
    }

    /// The members, if this replica leads and may tell the catalog.
    pub(crate) fn members_to_announce(&self, cx: &Context) -> Option<&Membership> {
        // The catalog's map ends replicas, so it takes no members from a leader that may lack its record.
        let is_checked = |leader: &Leader| leader.checked().is_some() || self.shard == ShardId::CATALOG;
        (self.leader.as_ref().is_some_and(is_checked) && self.view(cx).are_members_settled())
            .then_some(&self.meta.members)
    }

    pub(super) fn handle_joining(&mut self, cx: &mut Context, id: ReplicaId, node: &Address) {
        if self.may_change_members(cx) && is_valid_id(id) && steering::lacks(view!(self, cx), node) {
            let mut members = self.machine.members().clone();
            if !members.contains(id) {
                members.learners.push(Member { id, node: node.clone() });
                self.propose_members(cx, members, "learner added");
            }
        }
        self.tell_members(cx, id);
    }

    fn may_change_members(&self, cx: &Context) -> bool {
        self.is_in_office() && self.log().memberships.is_empty() && self.view(cx).are_members_settled()
    }

    /// At each tick, a leader takes one step towards the catalog's target.
    pub(super) fn steer(&mut self, cx: &mut Context) {
        if self.is_in_office()
            && self.is_fresh(cx.now)
            && let Some(leader) = &mut self.leader
        {
            leader.steering_mut().watch_laggards(view!(self, cx));
        }
        if self.leader.is_none() || !self.may_change_members(cx) {
            return;
        }
        if let Some((members, why)) = steering::next_members(view!(self, cx)) {
            return self.propose_members(cx, members, why);
        }
        for (trial, why) in
            [(Trial::GivenUp, "given-up voter removed"), (Trial::LastSeat, "learner promoted")]
        {
            if self.leader.as_mut().is_some_and(|it| it.steering_mut().begin_trial(view!(self, cx), trial)) {
                self.propose(cx, Command::Noop, Bytes::new());
            }
            let Some(leader) = &mut self.leader else { return };
            if let Some(members) = leader.steering_mut().end_trial(view!(self, cx), trial) {
                return self.propose_members(cx, members, why);
            }
        }
        if cx.ticks.is_multiple_of(INVITE_TICKS) {
            steering::invite_lacking(view!(self, cx), &mut cx.out);
        }
        self.hand_over_if_wanted(cx);
    }

    /// The nodes whose replicas have lagged this leader for so long, and gained nothing.
    pub(crate) fn stalled_for(&self, span: Duration) -> impl Iterator<Item = &Address> {
        self.leader.iter().flat_map(move |leader| leader.steering().stalled_for(span))
    }

    fn propose_members(&mut self, cx: &mut Context, members: Membership, why: &'static str) {
        tracing::info!(shard = %self.shard, voters = ?nodes(&members.voters), learners = ?nodes(&members.learners), "{why}");
        cx.cover(why);
        self.propose(
            cx,
            Command::Members { history: members.history, voters: members.voters, learners: members.learners },
            Bytes::new(),
        );
    }
}

fn nodes(members: &[Member]) -> Vec<&Address> {
    members.iter().map(|member| &member.node).collect()
}
