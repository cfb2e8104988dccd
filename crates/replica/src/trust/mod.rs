//! When a replica may believe its own disk and log, so that no shard serves an older state than it has confirmed.
//!
//! One old disk is found out by the others of its group ([`recovery`], [`regrowth`]), and a whole group's by the catalog.
//! Leaders report a claim with each announcement, and the catalog keeps one for each shard in its own log
//! ([`crate::catalog::Records`]). A replica that has restarted asks for it, and serves nothing until it holds it ([`Probation`]).
//! A leader is told it with each answer, so a shard that had to start without the catalog is checked later.
//! Where the catalog itself may be a former one, its nodes give the present one time to speak ([`StartupWait`]), and after a reboot
//! they must hear half the nodes of their map ([`Census`]).
//!
//! [`Trust`] keeps all of this for one replica. [`rollbacks`] says when a group halts, [`parting`] how former members give way, and
//! [`takeover`] how an operator starts a group anew.

mod appends;
mod arrival;
mod census;
mod early_commit;
mod lives;
mod pairing;
mod parting;
mod probation;
mod recovery;
mod regrowth;
mod rollbacks;
mod tails;
mod takeover;
#[cfg(test)]
mod tests;
mod witnesses;

use std::collections::BTreeMap;

use embedps_protocol::{Claim, HistoryAge, Level, Loss, Position, ReplicaId, Time};

pub(crate) use self::appends::end_at_promotion;
pub(crate) use self::arrival::StartupWait;
pub(crate) use self::census::Census;
pub(crate) use self::early_commit::Accepted;
use self::early_commit::EarlyCommit;
pub(crate) use self::lives::lives_with;
pub(crate) use self::pairing::{Pairing, pair};
pub(crate) use self::parting::{Parting, Reaction, last_saved_update};
use self::probation::{Probation, Vouchers};
use self::recovery::Recovery;
pub(crate) use self::rollbacks::{Objection, judge_claims, shows_fork};
pub(crate) use self::tails::TailUse;
pub(crate) use self::takeover::Takeover;
pub(crate) use self::witnesses::Question;
pub(crate) use crate::asker::MAX_CLAIMS;
use crate::context::Outbox;
use crate::disk;
use crate::link::Links;
use crate::stage::Stage;
use crate::view::View;

pub(crate) struct Trust {
    recovery: Option<Recovery>,
    /// What it tells others in place of a new life that is not yet synced. See [`lives`].
    former_life: Option<u64>,
    /// The requests for [`tails`] that it has yet to answer: after which entry, and up to which floor.
    wanted_tails: BTreeMap<ReplicaId, (Position, Position)>,
    probation: Probation,
    /// While it is on probation with a disk that may be old.
    vouchers: Option<Vouchers>,
    /// A committed entry that it lacked as a leader, and the term in which it heard of that.
    lacked: Option<(Loss, u64)>,
    early_commit: EarlyCommit,
    /// See [`Self::commit_while_copying`].
    commit_before_copy: Option<Claim>,
    /// Since when, at least, it has belonged to its history.
    in_history_since: Time,
}

impl Trust {
    pub(crate) fn new(now: Time, links: &Links) -> Self {
        Self {
            recovery: None,
            former_life: None,
            wanted_tails: BTreeMap::new(),
            probation: Probation::Over,
            vouchers: None,
            lacked: None,
            early_commit: EarlyCommit::new(links.rounds.next()),
            commit_before_copy: None,
            in_history_since: now,
        }
    }

    pub(crate) fn enter_history(&mut self, now: Time) {
        self.in_history_since = now;
    }

    /// The operator has vouched for the replica.
    pub(crate) fn take_over(&mut self, now: Time) {
        (self.recovery, self.probation, self.in_history_since) = (None, Probation::Over, now);
        self.vouchers = None;
    }

    /// Call it after [`Self::begin_recovery`].
    pub(crate) fn begin_probation(&mut self, stored: disk::Trust) {
        self.probation = Probation::START;
        self.vouchers = (self.is_recovering() || stored == disk::Trust::Unchecked).then(Vouchers::default);
    }

    /// What a restart must find once the replica has recovered. Level 1 can keep the doubt only by having it recover again.
    pub(crate) fn after_recovery(&self, level: Level) -> disk::Trust {
        match level {
            _ if !self.may_be_former() => disk::Trust::Current,
            Level::FIRST => disk::Trust::Unproven,
            _ => disk::Trust::Unchecked,
        }
    }

    /// Whether it may be a former member on an old disk. It then helps to acknowledge nothing, also after a restart.
    pub(crate) fn may_be_former(&self) -> bool {
        self.vouchers.is_some()
    }

    pub(crate) fn hear_checked(&mut self, view: &View, from: ReplicaId, committed: Position) {
        if let Some(vouchers) = &mut self.vouchers {
            vouchers.hear(from, view.claim_at(committed));
        }
    }

    pub(crate) fn is_on_probation(&self) -> bool {
        self.probation != Probation::Over
    }

    pub(crate) fn awaits_record(&self) -> bool {
        matches!(self.probation, Probation::Waiting { .. })
    }

    pub(crate) fn hear_record(&mut self, recorded: Claim) {
        self.probation.hear(recorded);
    }

    /// Returns whether that has just proven its disk.
    pub(crate) fn advance_probation(&mut self, view: &View, out: &mut Outbox, stage: &Stage) -> bool {
        if !self.is_on_probation() || self.trusted_commit(view, stage).is_none() {
            return false;
        }
        let holds = |claim: &Claim| view.has_reached(claim);
        let is_vouched_for = self.vouchers.as_ref().is_none_or(|it| it.suffice(view.members(), holds));
        let patience = is_vouched_for.then_some(view.env.limits.catalog_patience);
        if self.probation.advance(view.env.now, patience, holds) {
            tracing::warn!(shard = %view.shard(), "the catalog does not answer, so the replica serves before it is checked");
            out.cover("replica serves unchecked");
        }
        !self.is_on_probation() && self.vouchers.take().is_some()
    }

    pub(crate) fn history_age(&self, view: &View) -> HistoryAge {
        HistoryAge { history: view.history().id, at_least: view.env.now - self.in_history_since }
    }

    /// The commit position, unless the replica may have known a later one before it started.
    pub(crate) fn trusted_commit(&self, view: &View, stage: &Stage) -> Option<Position> {
        let Stage::Joined { started_at } = *stage else { return None };
        view.log().position(view.meta.commit).filter(|committed| {
            *committed >= started_at && self.recovery.is_none() && !view.awaits_next_majority()
        })
    }

    pub(crate) fn can_prove(&self, view: &View, stage: &Stage) -> bool {
        self.trusted_commit(view, stage).is_some() && self.probation == Probation::Over
    }

    /// The replica is about to give up its log for a copy.
    pub(crate) fn begin_copy(&mut self, view: &View, stage: &Stage) {
        if !matches!(stage, Stage::Copying(_)) {
            // With a change of members in its log, it would have had to stop answering once it lost its leader.
            let may_answer = self.can_prove(view, stage) && view.log().memberships.is_empty();
            self.commit_before_copy = may_answer.then(|| view.claim_at(view.committed_position()));
        }
    }

    /// What it answers to the others' [proofs](crate::read) during a copy, so that their pulls outlast another fault.
    ///
    /// A copier confirms nothing, so it helps to acknowledge no later push. It thus says just what it would have said if it had
    /// stayed in its group, and no append had reached it. It falls silent wherever such a member would, and at a restart.
    /// `model/src/copier.rs` checks that.
    pub(crate) fn commit_while_copying(&self, view: &View, stage: &Stage) -> Option<Position> {
        let is_trusted = self.recovery.is_none() && !self.is_on_probation() && view.meta.halted.is_none();
        let claim = self.commit_before_copy.filter(|_| is_trusted && matches!(stage, Stage::Copying(_)))?;
        (claim.history == view.history().id).then_some(claim.position)
    }

    /// A candidate must have reached its floor, and must count votes under the newest committed members.
    pub(crate) fn is_eligible(&self, view: &View) -> bool {
        view.pending_removal().unwrap_or(view.members()).is_voter(view.meta.id)
            && self.recovery.is_none()
            && view.log().memberships.front().is_none_or(|members| members.index > view.meta.commit)
            && view.is_able()
    }
}
