//! Both ends of a [recovery](crate::trust::Recovery), and the extra care while a group regrows.

use embedps_protocol::peer::{Body, Testimony};
use embedps_protocol::{Address, Holder, Member, Position, ReplicaId};

use super::{Replica, Sender, Stage};
use crate::consensus::{MAX_INDEX, Role};
use crate::context::Context;
use crate::disk::{MarkedLife, Trust};
use crate::link::forwarding;
use crate::trust::{EarlyCommit, Own, Recovery};

/// Stands for a vote that may have been cast and forgotten.
const NOBODY: ReplicaId = ReplicaId(u64::MAX);

impl Replica {
    /// The shortest log that this replica may vote for. `None` while it may not vote at all.
    pub(super) fn floor(&self) -> Option<Position> {
        self.recovery.as_ref().map_or(Some(Position::default()), Recovery::floor)
    }

    /// Whether the replica knows itself to have lost writes, while that keeps it out of its group.
    pub(super) fn is_rolled_back(&self) -> bool {
        self.floor().is_none() && self.meta.trust == Trust::RolledBack
    }

    /// Whom its recovery waits for, whichever membership names them.
    pub(super) fn awaited(&self) -> Vec<Member> {
        let ids = self.recovery.iter().flat_map(Recovery::awaited);
        ids.filter_map(|&id| Some(Member { id, node: self.peers.get(id)?.node.clone() })).collect()
    }

    pub(super) fn continue_recovery(&mut self, cx: &mut Context) {
        let Some(mut recovery) = self.recovery.take() else { return };
        let testimony = &Testimony { unproven: true, ..self.testimony(self.meta.id) };
        let own = Own { id: self.meta.id, testimony, members: &self.meta.members, settings: cx.settings() };
        let step = recovery.advance(cx.now, &cx.limits, &own);
        for voter in step.meet {
            self.peers.meet(voter.id, &voter.node);
        }
        if let Some(life) = step.begin_life {
            self.begin_life(cx, life);
        }
        if let Some(term) = step.enter_term {
            if recovery.floor() > Some(testimony.last) {
                cx.cover("recovery finds a longer log");
            }
            (self.meta.term, self.meta.vote) = (term, Some(NOBODY));
            self.save_meta(cx);
        }

        let synced = self.log().position(self.log().synced);
        if let Stage::Joined { started_at } = &mut self.stage
            && let Some(floor) = recovery.floor().filter(|floor| synced >= Some(*floor))
        {
            tracing::debug!(shard = %self.shard, ?floor, "recovered");
            *started_at = floor.max(*started_at);
            cx.out.counters.full_recoveries += 1;
            self.meta.trust = Trust::Current;
            self.save_meta(cx);
            return self.stand_if_wanted(cx);
        }
        if self.former_life.is_none() {
            for id in recovery.poll_questions(cx.now, &cx.limits) {
                let ask = Body::Ask { nonce: recovery.nonce() };
                if recovery.is_late(id, cx.now, &cx.limits) {
                    let others = self.meta.members.others(self.meta.id).filter(|other| other.id != id);
                    self.forward(cx, id, &ask, others.map(|other| &other.node));
                }
                self.send(cx, id, ask);
            }
        }
        self.recovery = Some(recovery);
    }

    /// Sends the note by way of each of these nodes.
    pub(super) fn forward<'a>(
        &self,
        cx: &mut Context,
        to: ReplicaId,
        body: &Body,
        vias: impl Iterator<Item = &'a Address>,
    ) {
        let Some(peer) = self.peers.get(to) else { return };
        for via in vias {
            let note = forwarding::wrap(&cx.address, &peer.node, self.note_for(cx, to, body.clone()));
            cx.send(via, note);
        }
    }

    fn testimony(&self, asker: ReplicaId) -> Testimony {
        let log = self.log();
        Testimony {
            term: self.meta.term,
            last: log.last().max(self.meta.origin.position()),
            memberships: [&self.meta.members].into_iter().chain(&log.memberships).cloned().collect(),
            unproven: self.recovery.is_some(),
            rolled_back: self.meta.trust == Trust::RolledBack,
            life: self.meta.lives.of(asker),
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
            self.stand_in_term = (role == Role::Leader).then_some(term + 1);
            self.engine.step_down(term + 1);
            self.absorb(cx, Vec::new());
        }
        if cx.disk_trouble() && !cx.disk.is_synced(self.journal.last_write()) {
            return self.tell_from_memory(cx, from, nonce);
        }
        self.send_after_sync(cx, from, Body::Tell { nonce, testimony: self.testimony(from) });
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
        cx.disk.mark_life(&mut cx.out, life, self.journal.last_meta_write());
        self.early_commit = EarlyCommit::new(cx.links.rounds.next());
        let mut testimony = self.testimony(to);
        if let Some(synced) = self.log().position(self.log().synced) {
            testimony.last = synced.max(self.meta.origin.position());
            testimony.memberships.retain(|it| it.index <= synced.index.max(self.meta.members.index));
        }
        self.release(cx, to, Body::Tell { nonce, testimony });
    }

    pub(super) fn handle_tell(
        &mut self,
        cx: &mut Context,
        (from, sender): (ReplicaId, &Sender),
        nonce: u64,
        testimony: Testimony,
    ) {
        let Some(recovery) = self.recovery.as_mut().filter(|recovery| recovery.nonce() == nonce) else {
            return;
        };
        if sender.via.is_none() {
            recovery.note_direct_answer(from, cx.now);
        }
        let plausible = testimony.term.max(testimony.last.term).max(testimony.last.index) < MAX_INDEX;
        if let Some(members) = testimony.memberships.first().filter(|_| plausible).cloned() {
            recovery.hear(from, testimony);
            self.hear_members(cx, members, Holder::Node(sender.node.clone()));
        }
    }

    /// Tells Raft whose votes and confirmations count. Call it when the changes in the log are no longer the same.
    pub(super) fn recount(&mut self, cx: &Context) {
        let rest = self.view(cx).pending_removal().filter(|rest| rest.is_voter(self.meta.id));
        let members = self.view(cx).fourth_promotion().or(rest).unwrap_or(self.machine.members()).clone();
        self.engine.count_among(&members);
    }
}
