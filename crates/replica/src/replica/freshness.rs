//! Why a replica may answer a pull without asking the leader.
//!
//! A push is acknowledged only once a majority of the voters know that it is committed. Every tick a
//! replica notes the time and asks the others for their commit indexes. Once a majority, itself included,
//! has answered and it has applied up to their answers, it holds every push acknowledged before that time,
//! because the two majorities share a voter. So it may serve for 200 ms from then, on its own clock alone.
//!
//! - The majority is counted among the voters as of the applied index. Members change one at a time, so a
//!   majority of the next voters overlaps it too, and they all know of that change before there is another.
//! - Rounds are numbered from a random start, so no answer from before a restart fits a later question.
//! - A restart forgets the commit index. So a replica neither asks nor answers until its commit position
//!   has reached the end of the log it started with.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::peer::Body;
use embedps_protocol::{MAX_STALENESS, Membership, Position, ReplicaId, Time};

use super::{Replica, Stage};
use crate::context::Context;
use crate::trust::Probation;

/// How long a proof lasts. The 2% held back cover a clock that runs slow.
const LEASE: Duration = Duration::from_micros(MAX_STALENESS.as_micros() as u64 * 98 / 100);

pub(super) struct Proofs {
    next_round: u64,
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
    pub(super) fn new(first_round: u64) -> Self {
        Self {
            next_round: first_round,
            rounds: VecDeque::new(),
            lease_end: None,
            proven: None,
            awaited: None,
        }
    }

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

    pub(super) fn next_round(&self) -> u64 {
        self.next_round
    }

    /// Whether the rows hold every push acknowledged before that round began.
    pub(super) fn has_proven(&self, round: u64) -> bool {
        self.proven.is_some_and(|proven| is_no_earlier(proven, round))
    }

    fn begin(&mut self, now: Time, me: ReplicaId, commit: Position) -> u64 {
        let is_awaited = |round: &Round| self.awaited.is_some_and(|first| is_no_earlier(round.number, first));
        self.rounds.retain(|round| now - round.asked_at < LEASE || is_awaited(round));
        let number = self.next_round;
        self.next_round = number.wrapping_add(1);
        self.rounds.push_back(Round { number, asked_at: now, answers: vec![(me, commit)] });
        number
    }

    fn record(&mut self, number: u64, from: ReplicaId, commit: Position) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.number == number)
            && round.answer_of(from).is_none()
        {
            round.answers.push((from, commit));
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

/// The numbers of rounds may wrap.
fn is_no_earlier(round: u64, other: u64) -> bool {
    round.wrapping_sub(other) as i64 >= 0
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

    pub(super) fn probe(&mut self, cx: &mut Context) {
        let Some(committed) = self.trusted_commit(cx).filter(|_| self.probation == Probation::Over) else {
            return;
        };
        let round = self.proofs.begin(cx.now, self.meta.id, committed);
        for member in self.meta.members.members().filter(|member| member.id != self.meta.id) {
            self.send(cx, member.id, Body::Probe { round });
        }
    }

    pub(super) fn handle_probe(&mut self, cx: &mut Context, from: ReplicaId, round: u64) {
        let fit = self.proofs.cover(cx.now) && self.is_able(cx);
        let (committed, checked) = (self.trusted_commit(cx), self.probation == Probation::Over);
        self.send(cx, from, Body::Echo { round, committed, checked, fit });
    }

    pub(super) fn handle_echo(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        round: u64,
        (committed, checked): (Option<Position>, bool),
        fit: bool,
    ) {
        let Some(peer) = self.peers.get_mut(from) else { return };
        peer.fit_since = fit.then(|| peer.fit_since.unwrap_or(cx.now));
        if let Some(committed) = committed {
            peer.note_progress(committed.index, cx.now);
            if checked {
                self.proofs.record(round, from, committed);
            }
            // With the leader gone, this lets the follower that heard less from it serve too.
            self.learn_commit(committed);
        }
    }
}
