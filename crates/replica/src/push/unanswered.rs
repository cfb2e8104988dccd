//! The requests that a leader has put into its log and not yet answered. They are answered in the order of the log.

use std::collections::VecDeque;

use embedps_protocol::{Answer, Time, spare};

use crate::asker::Asker;
use crate::reserve::Loan;

pub(crate) struct Pending {
    pub(crate) index: u64,
    pub(crate) asker: Asker,
    /// See [`super::Proposal::saves`].
    pub(crate) saves: bool,
    /// Whether its answer tells of writers' positions.
    pub(crate) shows: bool,
    /// Whether its answer says that [every voter has it](crate::view::View::do_all_voters_hold).
    pub(crate) needs_all: bool,
    pub(crate) cost_bytes: usize,
    pub(crate) arrived: Time,
    pub(crate) admitted: Time,
    pub(crate) _loan: Loan,
}

/// What came of an entry. The leader makes of it the response to the client that asked for the entry.
pub(crate) enum Outcome {
    Saved,
    /// The push was not the next of its session.
    OutOfOrder,
    Other(Answer),
}

#[derive(Default)]
pub(crate) struct Unanswered {
    /// These wait for a majority to know that they are committed.
    applied: VecDeque<(Pending, Outcome)>,
    unapplied: VecDeque<Pending>,
}

impl Unanswered {
    pub(crate) fn push(&mut self, pending: Pending) {
        assert!(
            self.unapplied.back().is_none_or(|last| last.index < pending.index),
            "a leader's log only grows"
        );
        self.unapplied.push_back(pending);
    }

    /// The entry at `index` has been applied. Nobody may have asked for it.
    pub(crate) fn handle_applied(&mut self, index: u64, outcome: Outcome) {
        if let Some(pending) = self.unapplied.pop_front_if(|pending| pending.index == index) {
            self.applied.push_back((pending, outcome));
        }
    }

    /// The oldest, once it is applied.
    pub(crate) fn next_applied(&self) -> Option<&Pending> {
        self.applied.front().map(|(pending, _)| pending)
    }

    pub(crate) fn pop_applied(&mut self) -> Option<(Pending, Outcome)> {
        self.applied.pop_front()
    }

    /// Oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Pending> {
        self.applied.iter().map(|(pending, _)| pending).chain(&self.unapplied)
    }

    pub(crate) fn give_back_room(&mut self) {
        spare::give_back(&mut self.applied);
        spare::give_back(&mut self.unapplied);
    }
}
