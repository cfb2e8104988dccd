//! Carries out what [trust](crate::trust) decides: recoveries and halts. Also how a history begins, by
//! `embedps init`, a split or `embedps recover`. No log has led to their state, so the replica writes a checkpoint before anything else.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::peer::{Body, Lives, Tail, Testimony};
use embedps_protocol::{
    Address, Claim, ClusterMap, Command, Decline, Holder, Loss, Membership, Position, Reign, ReplicaId,
    ShardId, SignedClaim,
};

use super::{Replica, Sender};
use crate::consensus::{Engine, Log, MAX_INDEX, Role};
use crate::context::Context;
use crate::disk;
use crate::disk::{CheckpointHead, MarkedLife, Origin};
use crate::elections::Cause;
use crate::erasure::Proof;
use crate::leader::Leader;
use crate::stage::Stage;
use crate::trust::{Objection, Question, TailUse, Takeover, judge_claims, lives_with, shows_fork};

/// Where the log of every new cluster's groups starts.
pub(crate) const FIRST_POSITION: Position = Position { term: 1, index: 1, reign: Reign(0) };
/// Stands for a vote that may have been cast and forgotten.
const NOBODY: ReplicaId = ReplicaId(u64::MAX);
/// How often a replica that has halted tells the others.
const HALTED_TICKS: u64 = 8;

impl Replica {
    /// The disk has passed for current, and is not. The replica recovers like any whose disk is old.
    pub(super) fn distrust_disk(&mut self, cx: &mut Context) {
        self.step_out(cx);
        self.meta.trust = disk::Trust::RolledBack;
        self.save_meta(cx);
        self.trust.begin_recovery(cx.now, cx.nonce());
        if self.shard != embedps_protocol::ShardId::CATALOG {
            self.trust.begin_probation(self.meta.trust);
        }
    }

    pub(super) fn continue_recovery(&mut self, cx: &mut Context) {
        let Some(step) = self.trust.advance_recovery(view!(self, cx), &mut cx.out, &cx.census) else {
            return;
        };
        for voter in step.meet {
            self.peers.meet(voter.id, &voter.node);
        }
        if let Some(life) = step.begin_life {
            self.meta.lives = self.trust.begin_life(view!(self, cx), life);
            self.save_meta(cx);
        }
        if let Some(term) = step.enter_term {
            (self.meta.term, self.meta.vote) = (term, Some(NOBODY));
            self.save_meta(cx);
        }
        if let Stage::Joined { started_at } = &mut self.stage
            && let Some(floor) = self.trust.finish_recovery(self.engine.log())
        {
            tracing::debug!(shard = %self.shard, ?floor, "recovered");
            *started_at = floor.max(*started_at);
            cx.out.counters.full_recoveries += 1;
            self.meta.trust = self.trust.after_recovery(cx.levels.active);
            self.save_meta(cx);
            return self.stand_if_wanted(cx);
        }
        for Question { to, ask, is_late } in self.trust.poll_questions(cx) {
            if is_late {
                let others = self.meta.members.others(self.meta.id).filter(|other| other.id != to);
                self.forward(cx, to, &ask, others.map(|other| &other.node));
            }
            self.send(cx, to, ask);
        }
    }

    pub(super) fn handle_ask(
        &mut self,
        cx: &mut Context,
        (from, via): (ReplicaId, Option<&Address>),
        nonce: u64,
    ) {
        let Some(peer) = self.peers.get_mut(from) else { return };
        peer.asked_via.extend(via.cloned());
        let is_new = peer.asked.replace(nonce) != Some(nonce);
        if let Some((role, term)) = self.engine.role().zip(self.engine.term())
            && is_new
            && matches!(role, Role::Leader | Role::Candidate)
        {
            cx.cover("new term for a recovering replica");
            self.elections.note_cause(Cause::Recovery);
            self.elections.become_heir((role == Role::Leader).then_some(term + 1));
            self.engine.step_down(term + 1);
            self.absorb(cx, Vec::new());
        }
        if cx.disk_trouble() && !cx.disk.is_synced(self.storage.journal().last_write()) {
            return self.tell_from_memory(cx, from, nonce);
        }
        self.send_after_sync(
            cx,
            from,
            Body::Tell { nonce, testimony: self.trust.testimony(view!(self, cx), from) },
        );
    }

    /// The disk may never finish, and the asker waits for every voter.
    ///
    /// - No crash may make this replica forget the asker's new life, so the mark keeps that. Whatever loses the mark has this
    ///   replica ask every other voter in its turn.
    /// - Entries that are not synced are left out, or no other log might reach the floor. It has neither sent nor confirmed
    ///   them, and now will not commit them early.
    fn tell_from_memory(&mut self, cx: &mut Context, to: ReplicaId, nonce: u64) {
        cx.cover("witness answers from memory");
        let life = MarkedLife { shard: self.shard, replica: to, life: self.meta.lives.of(to) };
        cx.disk.mark_life(&mut cx.out, life, self.storage.journal().last_meta_write());
        self.trust.forget_appends(&cx.links);
        let testimony = self.trust.synced_testimony(&self.view(cx), to);
        self.release(cx, to, Body::Tell { nonce, testimony });
    }

    pub(super) fn handle_tell(
        &mut self,
        cx: &mut Context,
        (from, sender): (ReplicaId, &Sender),
        nonce: u64,
        testimony: Testimony,
    ) {
        if let Some(members) = self.trust.hear_testimony(cx.now, from, sender.via.is_none(), nonce, testimony)
        {
            self.hear_members(cx, members, Holder::Node(sender.node.clone()));
        }
    }

    /// Takes note of the lives that came with a note.
    pub(super) fn hear_lives(&mut self, cx: &mut Context, lives: &Lives) {
        let mut is_news = false;
        for &(id, life) in lives.0.iter().filter(|(_, life)| *life < MAX_INDEX) {
            if life <= self.meta.lives.of(id) {
                continue;
            }
            if id == self.meta.id && self.trust.floor().is_some() {
                tracing::error!(
                    shard = %self.shard,
                    "the replica has run on another disk since this one was written, so the mark is a stale one; \
                     it stops until it has caught up with all the others"
                );
                cx.cover("replica hears of its later life");
                self.distrust_disk(cx);
            }
            self.meta.lives = lives_with(&self.view(cx), id, life);
            is_news = true;
        }
        if is_news {
            self.save_meta(cx);
        }
    }

    /// At each tick.
    pub(super) fn fetch_tail(&mut self, cx: &mut Context) {
        if let Some((witness, request)) = self.trust.poll_tail(view!(self, cx), &self.stage) {
            self.send(cx, witness, request);
        }
    }

    pub(super) fn serve_tails(&mut self, cx: &mut Context) {
        for (to, (wanted, floor)) in self.trust.take_wanted_tails() {
            let Some(tail) = self.trust.cut_tail(view!(self, cx), &self.stage, to, wanted, floor) else {
                continue;
            };
            // A tail names no commit where that could send the asker into a copy which it would not get.
            let body = |tail: Tail, may_name_commit| {
                Body::Tail(Box::new(Tail { commit: if may_name_commit { tail.commit } else { 0 }, ..tail }))
            };
            if let Some(peer) = self.peers.get(to).filter(|peer| cx.links.loses_large_packets(&peer.node)) {
                let note = self.note_for(cx, to, body(tail.clone(), tail.after == wanted));
                cx.links.post_in_fragments(&peer.node, self.shard, note);
            }
            self.send(cx, to, body(tail, self.stage.is_ready()));
        }
    }

    pub(super) fn take_tail(&mut self, cx: &mut Context, from: ReplicaId, tail: Tail) {
        match self.trust.judge_tail(&self.view(cx), &self.stage, tail) {
            Some(TailUse::Copy { after }) => {
                if let Some(proof) = self.ask_for_proof(cx, from) {
                    cx.cover("recovery takes a copy");
                    self.hollow_out(cx, after, proof);
                }
            }
            Some(TailUse::Append { entries, commit, end }) => {
                if !entries.is_empty() {
                    cx.cover("recovery fetches a tail");
                    // Raft reads the log anew when the replica enters its group again.
                    self.step_out(cx);
                    self.meta.commit = self.meta.commit.max(commit);
                    entries.into_iter().for_each(|entry| self.append(cx, entry));
                }
                self.trust.note_fetched(cx.now, end, self.log().last());
            }
            None => {}
        }
    }

    /// Looks at the claims of a client's request. If it passes, a leader's log holds them all.
    pub(super) fn check_claims(&mut self, cx: &mut Context, claims: &[SignedClaim]) -> Result<(), Decline> {
        let is_fresh = self.is_fresh(cx);
        let Some(Objection { decline, loss }) = judge_claims(&self.view(cx), &self.stage, claims, is_fresh)
        else {
            return Ok(());
        };
        if let Some(claim) = loss {
            self.challenge(cx, Loss { claim, holder: Holder::Client });
        }
        Err(decline)
    }

    /// Has a leader propose to halt the group, if its log lacks this genuine claim.
    pub(crate) fn challenge(&mut self, cx: &mut Context, loss: Loss) {
        if self.view(cx).lacks_entry(&loss.claim) {
            self.propose_halt(cx, loss);
        }
    }

    pub(super) fn propose_halt(&mut self, cx: &mut Context, loss: Loss) {
        if self.leader.as_mut().is_some_and(Leader::begin_halting) {
            cx.cover("halt proposed");
            self.propose(cx, Command::Halt(loss), Bytes::new());
        }
    }

    /// Looks at the claim that came with another replica's note. Returns whether the note may be read.
    pub(super) fn check_peer(&mut self, cx: &mut Context, node: &Address, claim: Claim, body: &Body) -> bool {
        let loss = || Loss { claim, holder: Holder::Node(node.clone()) };
        if claim.history != self.history().id || matches!(body, Body::Absent) {
            return matches!(body, Body::Members(_) | Body::Absent);
        }
        if let Body::Halted(loss) = body {
            self.halt(cx, loss.clone());
        } else if shows_fork(view!(self, cx), &mut cx.out, &claim, body) {
            self.halt(cx, loss());
        } else if self.is_leader()
            && claim.position.term <= self.meta.term
            && self.view(cx).lacks_entry(&claim)
        {
            self.challenge(cx, loss());
            if let Some(earlier) = self.trust.note_lacked(view!(self, cx), loss()) {
                cx.cover("leader is elected again without a committed entry");
                self.halt(cx, earlier);
            }
            // Such a follower confirms its own entries, and Raft would take them for the leader's.
            return self.meta.halted.is_none() && body.term() > Some(self.meta.term);
        }
        self.meta.halted.is_none()
    }

    /// Leaves the group for good.
    pub(super) fn halt(&mut self, cx: &mut Context, loss: Loss) {
        if self.meta.halted.is_some() || self.takeover.is_some() || self.is_retiring() {
            return;
        }
        if matches!(self.stage, Stage::Invited { .. } | Stage::Founding | Stage::Gone(_)) {
            return;
        }
        tracing::error!(
            shard = %self.shard,
            "ACKNOWLEDGED PUSHES MAY BE LOST: {} knows of a committed entry that this group lacks, so its disks \
             were rolled back. It refuses everybody; see `embedps status`",
            loss.holder
        );
        cx.cover("replica halts");
        self.meta.halted = Some(loss);
        self.step_out(cx);
        self.trust.abandon_recovery();
        self.save_meta(cx);
        self.tell_halted(cx);
    }

    pub(super) fn tick_halted(&mut self, cx: &mut Context) {
        if cx.ticks.is_multiple_of(HALTED_TICKS) && self.takeover.is_none() {
            self.tell_halted(cx);
        }
    }

    fn tell_halted(&mut self, cx: &mut Context) {
        let Some(loss) = &self.meta.halted else { return };
        for member in self.meta.members.others(self.meta.id) {
            self.send(cx, member.id, Body::Halted(loss.clone()));
        }
        // The map may list other members, which have gone another way or know nothing of this history.
        let listed = cx.placement(self.shard).map(|it| it.members.clone());
        let Some(listed) = listed.filter(|listed| !self.history().replaces(listed.history.id)) else {
            return;
        };
        let is_rival = listed.history.id != self.history().id;
        let body =
            if is_rival { Body::Members(self.meta.members.clone()) } else { Body::Halted(loss.clone()) };
        self.peers.meet_all(&listed);
        for other in listed.members().filter(|other| !self.meta.members.contains(other.id)) {
            self.send(cx, other.id, body.clone());
        }
    }

    /// Answers one who may not be a member by this replica's list.
    pub(super) fn answer_halted(&self, cx: &mut Context, to: ReplicaId, body: &Body) {
        if let Some(loss) = &self.meta.halted
            && !matches!(body, Body::Halted(_) | Body::Absent)
        {
            self.send(cx, to, Body::Halted(loss.clone()));
        }
    }

    /// The catalog's answer to a report.
    pub(crate) fn handle_recorded(&mut self, cx: &mut Context, recorded: Claim) {
        self.trust.hear_record(recorded);
        self.challenge(cx, Loss { claim: recorded, holder: Holder::Catalog });
        if let Some(leader) = &mut self.leader {
            leader.handle_recorded(view!(self, cx), recorded);
        }
    }

    /// One of the replicas that `init` named.
    pub(crate) fn founder(cx: &mut Context, shard: ShardId, id: ReplicaId, members: Membership) -> Self {
        let mut replica = Self::new(cx, shard, Self::first_meta(id, members.clone()), Stage::Founding);
        let is_catalog = shard == ShardId::CATALOG;
        if members.index > FIRST_POSITION.index || (is_catalog && cx.map_version() > FIRST_POSITION.index) {
            cx.cover("founder comes late");
            replica.hollow_out(cx, FIRST_POSITION, Proof::NoPushes);
        } else {
            let map = cx.map.clone().filter(|_| is_catalog);
            replica.machine.reset_rows(&cx.env, &mut cx.out, true);
            replica.found(cx, id, members, FIRST_POSITION, map);
        }
        replica
    }

    /// A replica that starts from a checkpoint whose log is gone, or from nothing.
    pub(crate) fn salvage(
        cx: &mut Context,
        shard: ShardId,
        relic: Option<&CheckpointHead>,
        takeover: Takeover,
    ) -> Self {
        let mut replica =
            Self::new(cx, shard, Self::first_meta(takeover.replica(), Membership::default()), Stage::Whole);
        replica.takeover = Some(takeover);
        match relic {
            Some(head) => {
                replica.storage.note_salvaged();
                replica.start_loading(cx, head, Log::after(head.position))
            }
            None => replica.machine.reset_rows(&cx.env, &mut cx.out, true),
        }
        replica
    }

    /// Starts the group anew from this replica, which is whole.
    pub(crate) fn take_over(&mut self, cx: &mut Context, takeover: Takeover) {
        self.leave_group(cx);
        self.checkpoints.disown_all(self.shard, &mut cx.out);
        if !matches!(self.stage, Stage::Loading(_) | Stage::Replaying) {
            self.stage = Stage::Whole;
        }
        self.takeover = Some(takeover);
        self.trust.take_over(cx.now);
    }

    /// The identity that this replica has or is about to take.
    pub(crate) fn intended_id(&self) -> ReplicaId {
        self.takeover.as_ref().map_or(self.meta.id, Takeover::replica)
    }

    pub(super) fn continue_takeover(&mut self, cx: &mut Context) {
        // The lost replicas may have committed and acknowledged any entry that is here.
        self.meta.commit = self.log().last().index;
        self.apply_committed(cx);
        let Some(takeover) = self.takeover.take_if(|_| self.machine.applied() == self.meta.commit) else {
            return;
        };
        tracing::warn!(shard = %self.shard, "starting the group anew from this node, as the operator ordered");
        cx.cover("group recovered by the operator");
        let (id, (members, map)) = (takeover.replica(), takeover.first_state(&self.view(cx)));
        let position = members.position();
        if let Some(range) = takeover.range(self.machine.tenancy(cx)) {
            self.machine.impose_range(&cx.env, &mut cx.out, range);
        }
        for map in cx.map.iter().chain([takeover.ordered_map()]) {
            self.machine.stop_forgotten_writers(map);
        }
        if takeover.accepts_lost_loads() {
            self.machine.accept_loads(&cx.env, takeover.ordered_map());
        }
        self.found(cx, id, members, position, map);
    }

    pub(super) fn found(
        &mut self,
        cx: &mut Context,
        id: ReplicaId,
        members: Membership,
        position: Position,
        map: Option<Arc<ClusterMap>>,
    ) {
        self.checkpoints.disown_all(self.shard, &mut cx.out);
        self.meta = Self::first_meta(id, members.clone());
        (self.meta.term, self.meta.commit) = (position.term, position.index);
        self.engine = Engine::out(Log::after(position));
        self.storage.abandon();
        self.machine.found(&cx.limits, position, members, map);
        self.stage = Stage::Founding;
    }

    /// What the replica was made from stays on the disk until the new checkpoint has replaced it.
    pub(super) fn continue_founding(&mut self, cx: &mut Context) {
        if let Some(proof) = self.place
            && self.checkpoints.secure(view!(self, cx), &mut cx.out, &mut cx.transfers)
        {
            self.stage = Stage::Whole;
            self.restart_journal(cx, Origin::Checkpoint(self.applied_position()), proof);
        }
    }
}
