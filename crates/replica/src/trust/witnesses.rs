//! Both ends of a [recovery](super::recovery): what the replica asks, and what it answers as a witness.

use embedps_protocol::peer::{Body, Testimony};
use embedps_protocol::{Decline, Member, Membership, Position, ReplicaId, ShardId, Time};

use super::recovery::{OwnEvidence, Recovery, RecoveryStep};
use super::{Census, Trust};
use crate::consensus::{Log, MAX_INDEX};
use crate::context::{Env, Outbox};
use crate::disk;
use crate::view::View;

pub(crate) struct Question {
    pub(crate) to: ReplicaId,
    pub(crate) ask: Body,
    /// Whether it should also go by way of the other members.
    pub(crate) is_late: bool,
}

impl Trust {
    pub(crate) fn begin_recovery(&mut self, now: Time, nonce: u64) {
        self.recovery = Some(Recovery::new(now, nonce));
    }

    /// The replica will not return to its group.
    pub(crate) fn abandon_recovery(&mut self) {
        self.recovery = None;
    }

    pub(crate) fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    pub(crate) fn is_stuck(&self, env: &Env) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.is_stuck(env.now, &env.limits))
    }

    pub(crate) fn advance_recovery(
        &mut self,
        view: &View,
        out: &mut Outbox,
        census: &Census,
    ) -> Option<RecoveryStep> {
        let testimony = &self.is_recovering().then(|| self.testimony(view, view.meta.id))?;
        let lacks_census = view.shard() == ShardId::CATALOG && !census.is_complete();
        let own = OwnEvidence {
            id: view.meta.id,
            testimony,
            members: &view.meta.members,
            settings: view.env.settings(),
            lacks_census,
        };
        let step = self.recovery.as_mut()?.advance(view.env.now, &view.env.limits, &own);
        if step.enter_term.is_some() && self.floor() > Some(testimony.last) {
            out.cover("recovery finds a longer log");
        }
        Some(step)
    }

    /// Ends the recovery if the log is synced up to its floor, and returns that.
    pub(crate) fn finish_recovery(&mut self, log: &Log) -> Option<Position> {
        let synced = log.position(log.synced);
        self.recovery.take_if(|it| it.floor().is_some_and(|floor| synced >= Some(floor)))?.floor()
    }

    /// There are none while a new life is not synced.
    pub(crate) fn poll_questions(&mut self, env: &Env) -> Vec<Question> {
        let Some(recovery) = self.recovery.as_mut().filter(|_| self.former_life.is_none()) else {
            return Vec::new();
        };
        let due = recovery.poll_questions(env.now, &env.limits).into_iter();
        due.map(|to| Question {
            to,
            ask: Body::Ask { nonce: recovery.nonce() },
            is_late: recovery.is_late(to, env.now, &env.limits),
        })
        .collect()
    }

    /// Returns the witness's committed members, if its answer counts.
    pub(crate) fn hear_testimony(
        &mut self,
        now: Time,
        from: ReplicaId,
        is_direct: bool,
        nonce: u64,
        testimony: Testimony,
    ) -> Option<Membership> {
        let recovery = self.recovery.as_mut().filter(|recovery| recovery.nonce() == nonce)?;
        if is_direct {
            recovery.note_direct_answer(from, now);
        }
        let plausible = testimony.term.max(testimony.last.term).max(testimony.last.index) < MAX_INDEX;
        let members = testimony.memberships.first().filter(|_| plausible)?.clone();
        recovery.hear(from, testimony);
        Some(members)
    }

    /// The shortest log that this replica may vote for. `None` while it may not vote at all.
    pub(crate) fn floor(&self) -> Option<Position> {
        self.recovery.as_ref().map_or(Some(Position::default()), Recovery::floor)
    }

    /// Whether the replica knows itself to have lost writes, while that keeps it out of its group.
    pub(crate) fn is_rolled_back(&self, view: &View) -> bool {
        self.floor().is_none() && view.meta.trust == disk::Trust::RolledBack
    }

    /// Whom its recovery waits for, whichever membership names them.
    pub(crate) fn awaited(&self, view: &View) -> Vec<Member> {
        let ids = self.recovery.iter().flat_map(Recovery::awaited);
        ids.filter_map(|&id| Some(Member { id, node: view.peers.get(id)?.node.clone() })).collect()
    }

    /// The lack of a majority if that is the trouble, and otherwise `decline`.
    pub(crate) fn why_not(&self, view: &View, decline: Decline) -> Decline {
        let members = &view.meta.members;
        let mut missing = view.missing(&members.voters);
        let hopeless = members.voters.len() - missing.len() < members.majority() || self.floor().is_none();
        if missing.is_empty() {
            missing = view.missing(&self.awaited(view));
        }
        if hopeless && !missing.is_empty() { Decline::NoMajority { missing } } else { decline }
    }

    pub(crate) fn testimony(&self, view: &View, asker: ReplicaId) -> Testimony {
        let log = view.log();
        Testimony {
            term: view.meta.term,
            last: log.last().max(view.meta.origin.position()),
            memberships: [&view.meta.members].into_iter().chain(&log.memberships).cloned().collect(),
            unproven: self.recovery.is_some(),
            rolled_back: view.meta.trust == disk::Trust::RolledBack,
            life: view.meta.lives.of(asker),
        }
    }

    /// Without the entries that are not synced.
    pub(crate) fn synced_testimony(&self, view: &View, asker: ReplicaId) -> Testimony {
        let mut testimony = self.testimony(view, asker);
        if let Some(synced) = view.log().position(view.log().synced) {
            testimony.last = synced.max(view.meta.origin.position());
            testimony.memberships.retain(|it| it.index <= synced.index.max(view.meta.members.index));
        }
        testimony
    }
}
