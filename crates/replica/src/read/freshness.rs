//! Why a replica may answer a pull without asking the leader.
//!
//! A push is acknowledged only once a majority of the voters know that it is committed. Every tick a
//! replica notes the time of its node's new round. A status that echoes the round answers it with a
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

use crate::link::is_no_earlier;

/// How long a proof lasts. The 2% held back cover a clock that runs slow.
const LEASE: Duration = Duration::from_micros(MAX_STALENESS.as_micros() as u64 * 98 / 100);

/// An idle replica hurries the others if its proof would not outlast this many ticks.
const IDLE_SPARE_TICKS: u32 = 2;

#[derive(Default)]
pub(crate) struct Proofs {
    /// Those that could still extend the lease, oldest first.
    rounds: VecDeque<Round>,
    lease_end: Option<Time>,
    /// The number of the round on which the lease rests.
    proven: Option<u64>,
    /// Rounds from this one on are of use however long they take. See [`super::barriers`].
    awaited: Option<u64>,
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
    pub(crate) fn clear(&mut self) {
        self.rounds.clear();
        (self.lease_end, self.proven) = (None, None);
    }

    /// Whether the rows hold every push acknowledged more than 200 ms before `time`.
    pub(crate) fn cover(&self, time: Time) -> bool {
        self.lease_end.is_some_and(|end| time <= end)
    }

    /// The last time that it covers.
    pub(super) fn lease_end(&self) -> Option<Time> {
        self.lease_end
    }

    /// How long ago the question was asked on which the lease rests.
    pub(crate) fn age(&self, now: Time) -> Option<Duration> {
        self.lease_end.map(|end| (now + LEASE) - end)
    }

    /// Whether it waits for the answers to that round, or to a later one.
    pub(crate) fn has_begun(&self, round: u64) -> bool {
        self.rounds.back().is_some_and(|newest| is_no_earlier(newest.number, round))
    }

    /// Whether the rows hold every push acknowledged before that round began.
    pub(crate) fn has_proven(&self, round: u64) -> bool {
        self.proven.is_some_and(|proven| is_no_earlier(proven, round))
    }

    /// Whether the others' answers should be hurried. They come by themselves, but perhaps too late.
    pub(crate) fn needs_answers(&self, now: Time, tick: Duration, is_in_use: bool) -> bool {
        let spare = if is_in_use { LEASE / 2 } else { tick * IDLE_SPARE_TICKS };
        !self.cover(now + spare) || self.awaited.is_some()
    }

    /// Keeps the rounds from this one on until they are proven.
    pub(crate) fn await_from(&mut self, round: Option<u64>) {
        self.awaited = round;
    }

    /// No frame may have named the round yet.
    pub(crate) fn begin(&mut self, number: u64, now: Time, me: ReplicaId, commit: Position) {
        let is_awaited = |round: &Round| self.awaited.is_some_and(|first| is_no_earlier(round.number, first));
        self.rounds.retain(|round| now - round.asked_at < LEASE || is_awaited(round));
        self.rounds.push_back(Round { number, asked_at: now, answers: vec![(me, commit)] });
    }

    /// What was so after one round began, was so after all earlier ones did.
    pub(crate) fn record(&mut self, number: u64, from: ReplicaId, commit: Position) {
        for round in self.rounds.iter_mut().take_while(|round| is_no_earlier(number, round.number)) {
            if round.answer_of(from).is_none() {
                round.answers.push((from, commit));
            }
        }
    }

    /// Extends the lease by the newest round that is now proven. `members` are those of the applied state.
    pub(crate) fn conclude(&mut self, members: &Membership, is_applied: impl Fn(Position) -> bool) {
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

#[cfg(test)]
mod tests {
    use embedps_protocol::Member;

    use super::*;

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    fn commit(index: u64) -> Position {
        Position { term: 1, index, ..Position::default() }
    }

    #[test]
    fn a_proof_needs_a_majority_whose_commits_are_applied_and_lasts_from_the_question() {
        let member = |id| Member { id: ReplicaId(id), node: format!("a:{id}").as_str().into() };
        let members = Membership { voters: (1..=3).map(member).collect(), ..Membership::default() };
        let mut proofs = Proofs::default();
        proofs.begin(7, at(1000), ReplicaId(1), commit(4));
        proofs.record(6, ReplicaId(2), commit(4));
        proofs.record(7, ReplicaId(9), commit(4));
        proofs.conclude(&members, |_| true);
        assert!(!proofs.cover(at(1000)), "an earlier round's answer counts, or a stranger's");

        proofs.record(7, ReplicaId(2), commit(5));
        proofs.conclude(&members, |position| position.index <= 4);
        assert!(!proofs.cover(at(1000)), "a commit counts before it is applied");

        proofs.conclude(&members, |position| position.index <= 5);
        assert!(proofs.has_proven(7) && proofs.cover(at(1190)) && !proofs.cover(at(1201)));
    }

    #[test]
    fn a_proof_ends_in_time_on_a_clock_that_runs_two_percent_slow() {
        let voters = vec![Member { id: ReplicaId(1), node: "a:1".into() }];
        let mut proofs = Proofs::default();
        proofs.begin(7, at(1000), ReplicaId(1), commit(4));
        proofs.conclude(&Membership { voters, ..Membership::default() }, |_| true);
        // Such a clock shows 196 ms once 200 ms have passed.
        assert!(proofs.cover(at(1195)));
        assert!(!proofs.cover(at(1196) + Duration::from_nanos(1)), "a proof outlasts the promise");
    }
}
