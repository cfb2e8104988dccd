//! How far a link's lane for entries has got through. A *batch* is what one turn sends on it.
//!
//! The lane keeps its order, so once the peer has read a batch, every earlier one has been read or is lost. If the last
//! ones are lost, nothing would show that. So an empty frame, the *tail probe*, repeats the last one's number.

use std::collections::VecDeque;

use super::Rounds;

/// What has not been confirmed after this many ticks is overdue.
pub(super) const OVERDUE_TICKS: u64 = 2;
/// On a lane that is only slow, tail probes take room from entries. So the time between them doubles, up to this.
const MAX_PROBE_TICKS: u64 = 64;
/// A lane is trusted with small notes again once nothing has been overdue for this many ticks.
pub(super) const CLEAR_TICKS: u64 = 40;
/// A lane is blocked once it has had batches under way for this many ticks, and none has been confirmed.
const BLOCKED_TICKS: u64 = 80;
/// Beyond this many, the newest unconfirmed batches count as one.
const MAX_UNCONFIRMED: usize = 64;

#[derive(Default)]
pub(super) struct Batches {
    /// Each with the round in which it left.
    unconfirmed: VecDeque<(u64, u64)>,
    /// The round of the last batch or tail probe.
    sent_round: u64,
    /// How long the next tail probe waits, on top of being overdue.
    backoff_ticks: u64,
    overdue_round: Option<u64>,
    /// When a batch was last confirmed, or left with none before it.
    moved_round: u64,
}

impl Batches {
    pub(super) fn send(&mut self, number: u64, rounds: &Rounds) {
        self.sent_round = rounds.newest();
        if self.unconfirmed.is_empty() {
            self.moved_round = self.sent_round;
        }
        self.unconfirmed.truncate(MAX_UNCONFIRMED - 1);
        self.unconfirmed.push_back((number, self.sent_round));
    }

    pub(super) fn confirm(&mut self, number: u64, round: u64) {
        if let Some(at) = self.unconfirmed.iter().position(|(batch, _)| *batch == number) {
            self.unconfirmed.drain(..=at);
            self.moved_round = round;
        }
        if self.unconfirmed.is_empty() {
            self.backoff_ticks = 0;
        }
    }

    /// The round in which the oldest unconfirmed batch left.
    pub(super) fn oldest_round(&self) -> Option<u64> {
        self.unconfirmed.front().map(|(_, round)| *round)
    }

    pub(super) fn is_blocked(&self, rounds: &Rounds) -> bool {
        !self.unconfirmed.is_empty() && rounds.ticks_since(self.moved_round) >= BLOCKED_TICKS
    }

    /// Whether nothing has lately shown how the lane is, and nothing is about to.
    pub(super) fn is_untried(&self, rounds: &Rounds) -> bool {
        self.unconfirmed.is_empty() && rounds.ticks_since(self.moved_round) >= CLEAR_TICKS
    }

    /// Whether the lane has lately been as quick as any. Call it in each turn that sends something.
    pub(super) fn check_clear(&mut self, rounds: &Rounds) -> bool {
        if self.oldest_round().is_some_and(|round| rounds.ticks_since(round) > OVERDUE_TICKS) {
            self.overdue_round = Some(rounds.newest());
        }
        self.overdue_round.is_none_or(|round| rounds.ticks_since(round) >= CLEAR_TICKS)
    }

    /// Only while the peer answers later frames on another lane.
    pub(super) fn is_probe_due(&self, rounds: &Rounds, echoed: Option<u64>) -> bool {
        let waited_ticks = rounds.ticks_since(self.sent_round);
        !self.unconfirmed.is_empty()
            && waited_ticks >= OVERDUE_TICKS + self.backoff_ticks
            && echoed.is_some_and(|round| rounds.ticks_since(round) < waited_ticks)
    }

    /// The number for a tail probe, if one is due.
    pub(super) fn probe(&mut self, rounds: &Rounds, echoed: Option<u64>) -> Option<u64> {
        let &(number, _) = self.unconfirmed.back().filter(|_| self.is_probe_due(rounds, echoed))?;
        (self.sent_round, self.backoff_ticks) =
            (rounds.newest(), (2 * self.backoff_ticks).clamp(1, MAX_PROBE_TICKS));
        Some(number)
    }
}
