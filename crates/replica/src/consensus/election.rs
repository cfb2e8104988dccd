//! When a replica stands for election.
//!
//! Voters stand in the order of their *rank*, each one step after the last, where a step is the time of a vote. So
//! they do not split the vote, and if the first lacks an entry, the next wins a step later. A replica that knows that
//! there is no leader tries again after a few steps, and backs off from there. All times grow with the round trip.
//!
//! A trial vote waits for no disk. A real one waits for the candidate's and then for the voters', and nobody knows how long
//! those take. So while terms keep passing in vain, all who take part leave each twice the time of the last.
//! Only timers are set here, so nothing bears on safety.

use std::time::Duration;

use crate::Limits;

/// With longer round trips, elections may outlast their timeouts.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(1600);
/// A step allows for the voters' ticks, which are not in phase, besides a round trip and two syncs.
const STEP_TICKS: u32 = 2;
/// What a replica allows an election that is under way, before the first rank tries again.
const RETRY_STEPS: u32 = 2;
/// So many terms in a row may come to nothing for a split vote or a lost message.
const QUICK_TERMS: u32 = 2;
/// The longest wait is then about half a minute.
const MAX_DOUBLINGS: u32 = 6;

/// What a replica knows of itself and its group at a tick.
#[derive(Clone, Copy, Default)]
pub(crate) struct Situation {
    pub(crate) term: u64,
    pub(crate) has_leader: bool,
    /// From 0.
    pub(crate) rank: u32,
    /// To a majority.
    pub(crate) round_trip: Duration,
    pub(crate) sync_time: Duration,
}

#[derive(Default)]
pub(crate) struct ElectionTimer {
    /// The last term in which it had a leader, and how often it has stood since.
    led_term: Option<u64>,
    tries: u32,
    /// That leader has been voted out, so there is no election to wait for.
    is_voted_out: bool,
    /// The last term that it has seen, and how many it has seen begin since one came to a commit.
    term: Option<u64>,
    vain_terms: u32,
    /// It has not stood since that term began, so the votes may still be on their way to the disks.
    awaits_votes: bool,
}

/// Silence for this long means that the leader, or a leader's majority, is gone.
pub(crate) fn timeout(limits: &Limits, round_trip: Duration) -> Duration {
    limits.election_timeout().max(2 * round_trip.min(MAX_ROUND_TRIP))
}

impl ElectionTimer {
    pub(crate) fn vote_out_leader(&mut self, term: u64) {
        (self.led_term, self.tries, self.is_voted_out) = (Some(term), 0, true);
    }

    pub(crate) fn note_leader(&mut self, term: u64) {
        (self.led_term, self.tries, self.is_voted_out) = (Some(term), 0, false);
        self.awaits_votes = false;
    }

    /// At each tick. `has_committed` is whether an entry of this term is known to be committed.
    pub(crate) fn note_term(&mut self, term: u64, has_committed: bool) {
        if self.term.replace(term).is_some_and(|before| before != term) {
            (self.vain_terms, self.awaits_votes) = (self.vain_terms.saturating_add(1), true);
        }
        if has_committed {
            self.vain_terms = 0;
        }
    }

    pub(crate) fn stand(&mut self) {
        (self.tries, self.is_voted_out) = (self.tries.saturating_add(1), false);
        self.awaits_votes = false;
    }

    /// How long after the leader's last word, or the last step of an election, the replica should stand. `chance` is
    /// from 0 to 1, and separates two that keep failing because they disagree about their ranks.
    pub(crate) fn wait(
        &mut self,
        limits: &Limits,
        situation: Situation,
        chance: impl FnOnce() -> f64,
    ) -> Duration {
        let Situation { term, has_leader, rank, round_trip, sync_time } = situation;
        if has_leader {
            self.note_leader(term);
        }
        let timeout = timeout(limits, round_trip);
        let step = (limits.tick * STEP_TICKS + round_trip + 2 * sync_time).min(timeout / 2);
        // One tick more lets the other followers' trust in the leader run out first.
        let longest = timeout + limits.tick + step * rank;
        let terms = self.led_term.map_or(0, |led| term.saturating_sub(led)).try_into().unwrap_or(u32::MAX);
        let failures = self.tries.max(terms).saturating_sub(1);
        let doublings = self.vain_terms.saturating_sub(QUICK_TERMS).min(MAX_DOUBLINGS);
        let wait = match self.led_term {
            Some(led) if self.is_voted_out && led == term => step * rank,
            _ if self.awaits_votes && doublings > 0 => longest * (1 << doublings),
            Some(_) if !has_leader => (step * (RETRY_STEPS + rank) * (1 << failures.min(8))).min(longest),
            _ => longest,
        };
        wait + if failures > 0 { step.mul_f64(chance()) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LED: Situation = Situation {
        term: 4,
        has_leader: true,
        rank: 0,
        round_trip: Duration::ZERO,
        sync_time: Duration::ZERO,
    };
    const LEADERLESS: Situation = Situation { has_leader: false, ..LED };

    fn wait_ms(timer: &mut ElectionTimer, situation: Situation) -> u128 {
        timer.wait(&Limits::default(), situation, || 0.0).as_millis()
    }

    #[test]
    fn ranks_stand_a_vote_apart_however_far_the_voters_are() {
        let waits = |round_trip_ms| {
            let round_trip = Duration::from_millis(round_trip_ms);
            [0, 1].map(|rank| wait_ms(&mut ElectionTimer::default(), Situation { rank, round_trip, ..LED }))
        };
        assert_eq!([waits(0), waits(20), waits(600)], [[425, 475], [425, 495], [1225, 1825]]);
    }

    #[test]
    fn a_failed_election_is_repeated_soon_and_then_less_often() {
        let mut timer = ElectionTimer::default();
        assert_eq!(wait_ms(&mut timer, LEADERLESS), 425, "at its start there may well be a leader");
        wait_ms(&mut timer, LED);
        timer.vote_out_leader(LED.term);
        let waits = [(); 5].map(|()| (wait_ms(&mut timer, LEADERLESS), timer.stand()).0);
        assert_eq!(waits, [0, 100, 200, 400, 425]);
    }

    #[test]
    fn terms_that_pass_in_vain_get_ever_longer_and_trial_votes_do_not() {
        let mut timer = ElectionTimer::default();
        let mut wait_in = |(term, has_committed)| {
            timer.note_term(term, has_committed);
            (wait_ms(&mut timer, Situation { term, ..LEADERLESS }), timer.stand()).0
        };
        let waits = [4, 5, 6, 7, 8, 9, 9].map(|term| wait_in((term, false)));
        assert_eq!(waits, [425, 425, 425, 850, 1700, 3400, 425]);
        assert_eq!([(9, true), (10, false)].map(wait_in), [425, 425]);
    }
}
