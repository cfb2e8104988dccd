//! Who is in the group, and how the leader moves it towards the catalog's target.
//!
//! Members change one at a time. A new one is invited, added as a learner, and promoted once its copy is
//! whole, durable and level with the leader. A replica that is lost is never refilled: it is removed, and
//! its node is invited like any other. None of this needs the catalog to be up.
//!
//! A voter whose node the catalog has given up, and that no other hears, is removed too, without waiting for a successor. As long
//! as it is a voter, no other gets over a reboot (`trust/recovery.rs`). But the rest must first show that they can save an entry.
//! If they could not, the voter might return, and be of no use to them.

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::peer::{Body, Note, RaftMessage};
use embedps_protocol::{
    Address, Command, Holder, Loss, Member, Membership, NodeState, Position, ReplicaId, ShardId,
};

use super::leader::Leader;
use super::peers::{Peer, Standing};
use super::{Replica, Stage};
use crate::consensus::{Sighting, is_sound, is_valid_id};
use crate::context::Context;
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
            _ if self.may_have_forked_from(&members) => self.begin_parting(cx, members),
            _ => self.give_way_to(cx, &members),
        }
    }

    pub(super) fn tell_members(&mut self, cx: &mut Context, to: ReplicaId) {
        let may_tell = if self.meta.members.contains(to) {
            self.is_meta_synced(cx)
        } else {
            self.are_members_settled(cx)
        };
        if may_tell && !matches!(self.stage, Stage::Invited { .. }) {
            self.send(cx, to, Body::Members(self.meta.members.clone()));
        }
    }

    /// Whether a majority of the voters know who the members are. Until then a removed replica must not hear of
    /// it and delete itself: if this one were lost, the others would go by the old members and need its vote.
    pub(super) fn are_members_settled(&self, cx: &Context) -> bool {
        let members = &self.meta.members;
        let knows = |id| {
            id == self.meta.id
                || self.peers.get(id).is_some_and(|peer| peer.knows.max(peer.progress) >= members.index)
        };
        self.is_meta_synced(cx) && members.is_majority(knows)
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
        let is_checked = |leader: &Leader| leader.checked.is_some() || self.shard == ShardId::CATALOG;
        (self.leader.as_ref().is_some_and(is_checked) && self.are_members_settled(cx))
            .then_some(&self.meta.members)
    }

    pub(super) fn target<'a>(&self, cx: &'a Context) -> &'a [Address] {
        cx.placement(self.shard).map_or(&[], |placement| &placement.target)
    }

    pub(super) fn handle_joining(&mut self, cx: &mut Context, id: ReplicaId, node: &Address) {
        if self.may_change_members(cx) && is_valid_id(id) && self.lacks(cx, node) {
            let mut members = self.machine.members().clone();
            if !members.contains(id) {
                members.learners.push(Member { id, node: node.clone() });
                self.propose_members(cx, members, "learner added");
            }
        }
        self.tell_members(cx, id);
    }

    fn may_change_members(&self, cx: &Context) -> bool {
        self.is_in_office() && self.log().memberships.is_empty() && self.are_members_settled(cx)
    }

    /// Whether the node should have a replica and has none.
    fn lacks(&self, cx: &Context, node: &Address) -> bool {
        self.target(cx).contains(node)
            && !self
                .machine
                .members()
                .members()
                .any(|member| member.node == *node && !self.peers.is_lost(member.id))
    }

    /// At each tick, a leader takes one step towards the catalog's target.
    pub(super) fn steer(&mut self, cx: &mut Context) {
        self.watch_laggards(cx);
        if self.leader.is_none() || !self.may_change_members(cx) {
            return;
        }
        if let Some((members, why)) = self.next_members(cx) {
            return self.propose_members(cx, members, why);
        }
        if let Some(members) = self.try_without_given_up(cx) {
            return self.propose_members(cx, members, "given-up voter removed");
        }
        if let Some(members) = self.try_last_seat(cx) {
            return self.propose_members(cx, members, "learner promoted");
        }
        if cx.ticks.is_multiple_of(INVITE_TICKS) {
            self.invite_lacking(cx);
        }
        self.hand_over_if_wanted(cx);
    }

    fn watch_laggards(&mut self, cx: &Context) {
        if !self.is_in_office() || !self.is_fresh(cx.now) || cx.disk_trouble() {
            return;
        }
        let has_applied =
            self.machine.applied_earlier().is_some_and(|before| before < self.machine.applied());
        if !has_applied && self.machine.applied() < self.log().last().index {
            return;
        }
        let members = self.machine.members();
        let member_on =
            |node: &Address| members.members().find(|it| it.node == *node && !self.peers.is_lost(it.id));
        let sight = |member: &Member| Sighting {
            matched: self.engine.matched(member.id),
            headway: self.peers.get(member.id).map(|peer| peer.headway).unwrap_or_default(),
            is_level: self.engine.matched(member.id) >= self.machine.applied()
                && self.prospects_of(cx, member.id).can_write,
        };
        // One that is on its way out is watched too, or it could be given its place back.
        let target = self.target(cx);
        let leaving = members.voters.iter().map(|voter| &voter.node).filter(|node| !target.contains(node));
        let others = target.iter().chain(leaving).filter(|node| **node != cx.address);
        let seen = others.map(|node| (node, member_on(node).map(sight).unwrap_or_default()));
        let seen: Vec<_> = seen.collect();
        if let Some(leader) = &mut self.leader {
            leader.stalls.observe(cx.limits.tick, seen.into_iter());
        }
    }

    /// The nodes whose replicas have lagged this leader for so long, and gained nothing.
    pub(crate) fn stalled_for(&self, span: Duration) -> impl Iterator<Item = &Address> {
        self.leader.iter().flat_map(move |leader| leader.stalls.longer_than(span))
    }

    fn invite_lacking(&self, cx: &mut Context) {
        let lacking: Vec<_> = self.target(cx).iter().filter(|node| self.lacks(cx, node)).cloned().collect();
        for node in lacking {
            let members = self.machine.members().clone();
            cx.send(&node, Note::Invite { shard: self.shard, leader: self.meta.id, members });
        }
    }

    fn next_members(&self, cx: &Context) -> Option<(Membership, &'static str)> {
        let (target, members) = (self.target(cx), self.machine.members());
        let lost = |member: &Member| self.peers.is_lost(member.id);
        let unwanted = |member: &&Member| lost(member) || !target.contains(&member.node);
        let without = |gone: &Member| {
            let mut members = members.clone();
            members.voters.retain(|voter| voter != gone);
            members.learners.retain(|learner| learner != gone);
            members
        };
        if target.is_empty() {
            return None;
        }
        if let Some(learner) = members.learners.iter().find(unwanted) {
            return Some((without(learner), "learner removed"));
        }

        let leaving = members.voters.iter().filter(|voter| voter.id != self.meta.id).filter(unwanted);
        if let Some(voter) = leaving.min_by_key(|voter| (!lost(voter), self.is_present(cx, voter.id))) {
            // The voters never fall more than one short, so their majority stays a majority of the full count.
            let spare = members.voters.len() + usize::from(lost(voter)) > target.len();
            let rest = without(voter);
            if spare && rest.is_majority(|id| self.is_present(cx, id)) {
                return Some((rest, "voter removed"));
            }
        }
        let learner = members.learners.iter().find(|learner| self.is_level(cx, learner.id))?;
        let mut members = without(learner);
        members.voters.push(learner.clone());
        Some((members, "learner promoted"))
    }

    /// The members with a learner that [fills the last seat](Self::fills_last_seat), once the present voters have just saved an entry.
    ///
    /// A voter that reboots must ask the learner as soon as its promotion is in a log, and may not reach it. But the learner
    /// makes up for that voter only when the promotion is committed. So that must not be left waiting.
    fn try_last_seat(&mut self, cx: &mut Context) -> Option<Membership> {
        let trial = self.leader.as_mut()?.seat_trial_index.take();
        let mut members = self.machine.members().clone();
        let seat = members.learners.iter().position(|learner| self.fills_last_seat(cx, learner.id))?;
        let trial = trial.unwrap_or_else(|| self.propose(cx, Command::Noop, Bytes::new()));
        let has_passed = self.has_passed_trial(cx, &members, trial);
        self.leader.as_mut()?.seat_trial_index = Some(trial).filter(|_| !has_passed);
        members.voters.push(members.learners.remove(seat));
        has_passed.then_some(members)
    }

    /// Whether the learner keeps up with a group that is one voter short, and has long lacked nothing but a proof.
    ///
    /// It may never get one, since its own answer does not count yet: of two voters it must reach both. And the majority
    /// is no larger with it.
    fn fills_last_seat(&self, cx: &Context, id: ReplicaId) -> bool {
        let members = self.machine.members();
        let needed = self.machine.applied_earlier().unwrap_or(self.machine.applied()).max(members.index);
        let since = self.peers.get(id).and_then(|peer| peer.proofless_since);
        members.voters.len() + 1 == self.target(cx).len()
            && members.voters.len().is_multiple_of(2)
            && self.is_present(cx, id)
            && self.engine.matched(id) >= needed
            && since.is_some_and(|since| cx.now - since > cx.limits.reconnect_time)
    }

    /// The members without a voter that is given up, once the rest have saved an entry by themselves.
    fn try_without_given_up(&mut self, cx: &mut Context) -> Option<Membership> {
        let mut rest = self.machine.members().clone();
        let is_complete = (1..=rest.voters.len()).contains(&self.target(cx).len());
        let gone = self.given_up_voter(cx).filter(|_| is_complete);
        let trial = self.leader.as_mut()?.trial_index.take();
        rest.voters.remove(gone?);
        let trial = trial.unwrap_or_else(|| self.propose(cx, Command::Noop, Bytes::new()));
        let has_passed = self.has_passed_trial(cx, &rest, trial);
        self.leader.as_mut()?.trial_index = Some(trial).filter(|_| !has_passed);
        has_passed.then_some(rest)
    }

    /// Whether a majority of these voters have the entry at `trial`, and can save another.
    fn has_passed_trial(&self, cx: &Context, members: &Membership, trial: u64) -> bool {
        let works = |id| {
            self.engine.matched(id) >= trial && (id == self.meta.id || self.prospects_of(cx, id).can_write)
        };
        members.is_majority(works) && self.prospects(cx).can_write
    }

    /// The map may be old. And if any voter still hears the node, the fault may lie with those that do not.
    fn given_up_voter(&self, cx: &Context) -> Option<usize> {
        let map = cx.map.as_ref().filter(|map| !map.repairs_paused)?;
        let voters = &self.machine.members().voters;
        let is_dead =
            |voter: &Member| map.nodes.get(&voter.node).is_some_and(|it| it.state == NodeState::Dead);
        let heard =
            || voters.iter().fold(self.heard_voters(cx), |all, it| all | self.prospects_of(cx, it.id).hears);
        voters.iter().zip(0..u8::BITS).position(|(voter, bit)| is_dead(voter) && heard() & (1 << bit) == 0)
    }

    /// See [`embedps_protocol::peer::Prospects::hears`].
    pub(super) fn heard_voters(&self, cx: &Context) -> u8 {
        let span = cx.down_after(cx.map.as_ref().map_or(0, |map| map.nodes.len()));
        let is_heard =
            |id| id == self.meta.id || self.peers.get(id).is_some_and(|peer| peer.heard_within(span, cx.now));
        let voters = self.machine.members().voters.iter().zip(0..u8::BITS);
        voters.filter(|(voter, _)| is_heard(voter.id)).map(|(_, bit)| 1 << bit).sum()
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

    pub(super) fn is_present(&self, cx: &Context, id: ReplicaId) -> bool {
        let present = |peer: &Peer| {
            peer.standing == Standing::InGroup && peer.heard_within(cx.election_timeout(), cx.now)
        };
        id == self.meta.id || self.peers.get(id).is_some_and(present)
    }

    /// Whether the replica is in the group, fresh, and has the leader's entries up to the last change of members.
    pub(super) fn is_level(&self, cx: &Context, id: ReplicaId) -> bool {
        self.is_present(cx, id)
            && self.engine.matched(id) >= self.machine.members().index
            && self.peers.get(id).is_some_and(|peer| peer.fit_since.is_some())
    }
}

fn nodes(members: &[Member]) -> Vec<&Address> {
    members.iter().map(|member| &member.node).collect()
}
