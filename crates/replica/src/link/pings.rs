//! Whether the lane for small notes gets the answers to relayed requests through.
//!
//! A peer that lacks only this lane misses nothing else, since statuses ride on entries. So it would go on relaying for
//! clients that never hear of it. While a link carries such answers, it therefore sends a *ping* on their lane now and then.

use embedps_protocol::peer::Note;

use super::Rounds;

/// The time between two pings, and after which one counts as lost.
const PERIOD_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct Pings {
    last_round: Option<u64>,
    /// Of the first ping since the last pong.
    unanswered_round: Option<u64>,
}

impl Pings {
    pub(super) fn poll(&mut self, rounds: &Rounds) -> Option<Note> {
        if self.last_round.is_some_and(|round| rounds.ticks_since(round) < PERIOD_TICKS) {
            return None;
        }
        self.last_round = Some(rounds.newest());
        self.unanswered_round.get_or_insert(rounds.newest());
        Some(Note::Ping)
    }

    pub(super) fn hear_pong(&mut self) {
        self.unanswered_round = None;
    }

    pub(super) fn are_lost(&self, rounds: &Rounds) -> bool {
        self.unanswered_round.is_some_and(|round| rounds.ticks_since(round) >= PERIOD_TICKS)
    }
}
