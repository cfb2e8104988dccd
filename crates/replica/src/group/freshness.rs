//! Why a replica may answer a pull without asking the leader.
//!
//! A push is acknowledged only once a majority of the voters know that it is committed. Every tick a
//! replica notes the time of its node's new round. A [status](super::status) that echoes the round answers it with a
//! commit index. Once a majority, itself included, has answered and it has applied that far, it holds every push acknowledged before that time,
//! because the two majorities share a voter. So it may serve for 200 ms from then, on its own clock alone.
//!
//! - The majority is counted among the voters as of the applied index. Members change one at a time, so a
//!   majority of the next voters overlaps it too, and they all know of that change before there is another.
//! - Rounds are numbered from a random start, so no answer from before a restart fits a later question.
//! - A restart forgets the commit index. So a replica neither asks nor answers until its commit position
//!   has reached the end of the log it started with.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::{MAX_STALENESS, Membership, Position, ReplicaId, Time};

use super::{Replica, Stage};
use crate::context::Context;
use crate::link::is_no_earlier;
use crate::trust::Probation;

/// How long a proof lasts. The 2% held back cover a clock that runs slow.
const LEASE: Duration = Duration::from_micros(MAX_STALENESS.as_micros() as u64 * 98 / 100);

/// An idle replica hurries the others if its proof would not outlast this many ticks.
const IDLE_SPARE_TICKS: u32 = 2;

#[derive(Default)]
pub(super) struct Proofs {
    /// Those that could still extend the lease, oldest first.
    rounds: VecDeque<Round>,
    lease_end: Option<Time>,
    /// The number of the round on which the lease rests.
    proven: Option<u64>,
    /// Rounds from this one on are of use however long they take. See [`super::barriers`].
    pub(super) awaited: Option<u64>,
}

struct Round {
    number: u64,
    /// Read before the question was sent.
    asked_at: Time,
    /// Commit positions, this replica's among them.
    answers: Vec<(ReplicaId, Position)>,
}

impl Round {
    fn answer_of(&self, replica: ReplicaId) -> Option<Position> {
        self.answers.iter().find(|(id, _)| *id == replica).map(|(_, commit)| *commit)
    }
}

impl Proofs {
    pub(super) fn clear(&mut self) {
        self.rounds.clear();
        (self.lease_end, self.proven) = (None, None);
    }

    /// Whether the rows hold every push acknowledged more than 200 ms before `time`.
    pub(super) fn cover(&self, time: Time) -> bool {
        self.lease_end.is_some_and(|end| time <= end)
    }

    /// How long ago the question was asked on which the lease rests.
    pub(super) fn age(&self, now: Time) -> Option<Duration> {
        self.lease_end.map(|end| (now + LEASE) - end)
    }

    /// Whether it waits for the answers to that round, or to a later one.
    pub(super) fn has_begun(&self, round: u64) -> bool {
        self.rounds.back().is_some_and(|newest| is_no_earlier(newest.number, round))
    }

    /// Whether the rows hold every push acknowledged before that round began.
    pub(super) fn has_proven(&self, round: u64) -> bool {
        self.proven.is_some_and(|proven| is_no_earlier(proven, round))
    }

    /// No frame may have named the round yet.
    fn begin(&mut self, number: u64, now: Time, me: ReplicaId, commit: Position) {
        let is_awaited = |round: &Round| self.awaited.is_some_and(|first| is_no_earlier(round.number, first));
        self.rounds.retain(|round| now - round.asked_at < LEASE || is_awaited(round));
        self.rounds.push_back(Round { number, asked_at: now, answers: vec![(me, commit)] });
    }

    /// What was so after one round began, was so after all earlier ones did.
    pub(super) fn record(&mut self, number: u64, from: ReplicaId, commit: Position) {
        for round in self.rounds.iter_mut().take_while(|round| is_no_earlier(number, round.number)) {
            if round.answer_of(from).is_none() {
                round.answers.push((from, commit));
            }
        }
    }

    /// Extends the lease by the newest round that is now proven. `members` are those of the applied state.
    pub(super) fn conclude(&mut self, members: &Membership, is_applied: impl Fn(Position) -> bool) {
        let proven = self
            .rounds
            .iter()
            .rposition(|round| members.is_majority(|id| round.answer_of(id).is_some_and(&is_applied)));
        if let Some(at) = proven {
            self.lease_end = Some(self.rounds[at].asked_at + LEASE);
            self.proven = Some(self.rounds[at].number);
            self.rounds.drain(..=at);
        }
    }
}

impl Replica {
    /// The commit position, unless the replica may have known a later one before it started.
    pub(super) fn trusted_commit(&self, cx: &Context) -> Option<Position> {
        let Stage::Joined { started_at } = self.stage else { return None };
        self.log().position(self.meta.commit).filter(|committed| {
            *committed >= started_at && self.recovery.is_none() && !self.awaits_three_votes(cx)
        })
    }

    pub(super) fn conclude_proofs(&mut self) {
        self.proofs.conclude(&self.state.members, |commit| self.state.lineage.reigns_since(commit).is_some());
    }

    /// Whether this replica may answer a pull that arrived at `time`.
    pub(super) fn is_fresh(&self, time: Time) -> bool {
        self.proofs.cover(time) && self.state.members.is_voter(self.meta.id)
    }

    pub(super) fn can_prove(&self, cx: &Context) -> bool {
        self.trusted_commit(cx).is_some() && self.probation == Probation::Over
    }

    /// Notes its own answer to the round that the node has just begun.
    pub(super) fn join_round(&mut self, cx: &Context) {
        self.proofs.begin(cx.links.rounds.newest(), cx.now, self.meta.id, self.committed_position());
    }

    /// At each tick. The others' answers come by themselves, and are hurried only if the proof is running out.
    pub(super) fn renew_proof(&mut self, cx: &mut Context) {
        if !self.can_prove(cx) {
            return;
        }
        self.join_round(cx);
        let is_in_use = cx.now - self.pulls.last_arrival <= cx.election_timeout();
        let spare = if is_in_use { LEASE / 2 } else { cx.limits.tick * IDLE_SPARE_TICKS };
        if !self.proofs.cover(cx.now + spare) || self.proofs.awaited.is_some() {
            self.hurry_members(cx);
        }
    }

    pub(super) fn hurry_members(&self, cx: &mut Context) {
        let others = self.meta.members.members().filter(|member| member.id != self.meta.id);
        others.for_each(|member| cx.links.hurry(&member.node));
    }
}
