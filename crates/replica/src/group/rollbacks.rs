//! A group that has lost committed entries finds out from whoever knows, and halts.
//!
//! Clients, the catalog and the replicas themselves keep [claims](embedps_protocol::Claim), and show them with all
//! that they say. There is one rule for them all:
//!
//! - A replica serves a request only from a state that holds its claims.
//! - A leader whose log lacks a genuine claim proposes [`Command::Halt`], and the group halts when that commits. If
//!   the leader was merely deposed, it never does.
//! - Followers that have committed other entries cannot take that one. So a leader also halts if it is elected again
//!   and still lacks the entry. That was committed before it stood, so sound disks would not have elected it.
//! - A replica that hears of another entry in the place of one that it has committed needs no such check. It halts
//!   at once. The one exception is a [former member](super::former) that has saved nothing.
//!
//! A replica that has halted keeps its rows and its log, and tells the others. Either side may hold acknowledged
//! pushes, so only an operator may choose, with `embedps recover`.

use bytes::Bytes;
use embedps_protocol::peer::Body;
use embedps_protocol::{
    Address, Claim, ClaimFate, Command, Decline, History, HistoryAge, Holder, Loss, Progress, ReplicaId,
    SignedClaim, Verdict,
};

use super::{Replica, Stage};
use crate::catalog::Records;
use crate::context::Context;
use crate::leader::Leader;
use crate::trust::Probation;

/// How often a replica that has halted tells the others.
const HALTED_TICKS: u64 = 8;
/// A client has one claim, and more only for the leaders that it has had within one window of pushes.
const MAX_CLAIMS: usize = 64;

impl Replica {
    pub(super) fn history(&self) -> &History {
        &self.meta.members.history
    }

    pub(super) fn history_age(&self, cx: &Context) -> HistoryAge {
        HistoryAge { history: self.history().id, at_least: cx.now - self.in_history_since }
    }

    /// Looks at the claims of a client's request. If it passes, a leader's log holds them all.
    pub(super) fn check_claims(&mut self, cx: &mut Context, claims: &[SignedClaim]) -> Result<(), Decline> {
        if claims.len() > MAX_CLAIMS {
            return Err(Decline::Busy);
        }
        if !matches!(self.stage, Stage::Joined { .. }) {
            return Ok(());
        }
        for signed @ SignedClaim { claim, .. } in claims {
            let is_old =
                self.machine.state().lineage.reigns_since(claim.position) > Some(cx.limits.reigns / 2);
            let fate = match self.view(cx).judge(claim) {
                Verdict::Held if is_old => {
                    ClaimFate::Renewed(cx.sign(self.shard, self.view(cx).claim_at(self.applied_position())))
                }
                Verdict::Replaced => ClaimFate::Lost,
                Verdict::Forgotten => ClaimFate::Unknown,
                _ if self.leader.is_some() && self.view(cx).lacks_entry(claim) => {
                    if cx.is_genuine(self.shard, signed) {
                        self.challenge(cx, Loss { claim: *claim, holder: Holder::Client });
                    } else if self.is_fresh(cx.now) {
                        return Err(Decline::LacksPush);
                    }
                    return Err(Decline::Behind);
                }
                Verdict::Held | Verdict::Ahead | Verdict::Contradicted => continue,
            };
            return Err(Decline::Outdated(*claim, fate));
        }
        Ok(())
    }

    /// Has a leader propose to halt the group, if its log lacks this genuine claim.
    pub(crate) fn challenge(&mut self, cx: &mut Context, loss: Loss) {
        let is_lacking = self.view(cx).lacks_entry(&loss.claim);
        if is_lacking && self.leader.as_mut().is_some_and(Leader::begin_halting) {
            cx.cover("halt proposed");
            self.propose(cx, Command::Halt(loss), Bytes::new());
        }
    }

    /// Looks at the claim that came with another replica's note. Returns whether the note may be read.
    pub(super) fn check_peer(&mut self, cx: &mut Context, node: &Address, claim: Claim, body: &Body) -> bool {
        let (position, loss) = (claim.position, || Loss { claim, holder: Holder::Node(node.clone()) });
        if claim.history != self.history().id || matches!(body, Body::Absent) {
            return matches!(body, Body::Members(_) | Body::Absent);
        }
        if let Body::Halted(loss) = body {
            self.halt(cx, loss.clone());
        } else if position.index <= self.meta.commit && self.view(cx).lacks_entry(&claim) {
            cx.cover("replica hears of another committed entry");
            self.halt(cx, loss());
        } else if matches!(body, Body::Raft(message) if self.log().shows_second_leader(message)) {
            cx.cover("replica hears of a second leader of a term");
            self.halt(cx, loss());
        } else if self.leader.is_some()
            && position.term <= self.meta.term
            && self.view(cx).lacks_entry(&claim)
        {
            self.challenge(cx, loss());
            self.halt_if_elected_again(cx, loss());
            // Such a follower confirms its own entries, and Raft would take them for the leader's.
            return self.meta.halted.is_none() && body.term() > Some(self.meta.term);
        }
        self.meta.halted.is_none()
    }

    /// For a leader that lacks the entry of this loss. One that was merely deposed wins no election before it has it.
    fn halt_if_elected_again(&mut self, cx: &mut Context, loss: Loss) {
        let earlier = self.lacked.take();
        match earlier
            .filter(|(it, _)| it.claim.history == self.history().id && self.view(cx).lacks_entry(&it.claim))
        {
            Some((earlier, term)) if term < self.meta.term => {
                cx.cover("leader is elected again without a committed entry");
                self.halt(cx, earlier);
            }
            earlier => self.lacked = earlier.or(Some((loss, self.meta.term))),
        }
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
        self.recovery = None;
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
        self.probation.hear(recorded);
        self.challenge(cx, Loss { claim: recorded, holder: Holder::Catalog });
        if let Some(leader) = &mut self.leader {
            leader.handle_recorded(view!(self, cx), recorded);
        }
    }

    pub(super) fn advance_probation(&mut self, cx: &mut Context) {
        let mut probation = self.probation;
        if probation == Probation::Over || self.trusted_commit(cx).is_none() {
            return;
        }
        if probation.advance(cx.now, cx.limits.catalog_patience, |claim| self.view(cx).has_reached(claim)) {
            tracing::warn!(shard = %self.shard, "the catalog does not answer, so the replica serves before it is checked");
            cx.cover("replica serves unchecked");
        }
        self.probation = probation;
    }

    /// Whether something waits for the catalog's answer.
    pub(crate) fn awaits_record(&self) -> bool {
        let is_unchecked = self.leader.as_ref().is_some_and(|leader| leader.checked().is_none());
        is_unchecked || (matches!(self.probation, Probation::Waiting { .. }) && self.engine.is_in_group())
    }

    /// For the catalog, from a leader that has been checked against it.
    ///
    /// A history that cannot save anything yet has nothing to lose. If it is lost, its claim would only halt the next.
    pub(crate) fn progress(&self, cx: &Context) -> Option<Progress> {
        let checked = self
            .leader
            .as_ref()?
            .checked()
            .filter(|_| self.is_in_office() && !self.view(cx).has_too_few_replicas())?;
        Some(Progress { checked, committed: self.view(cx).claim_at(self.applied_position()) })
    }

    /// In the catalog's leader, unless a deposed one could still believe in them.
    pub(crate) fn records(&self, cx: &Context) -> Option<&Records> {
        (self.is_in_office() && self.is_fresh(cx.now)).then_some(&self.machine.state().records)
    }
}
