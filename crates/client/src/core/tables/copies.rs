//! Whether a change to a table was applied. It may be made anew only if it surely was not.
//!
//! The map cannot tell: another client may have undone the change, or have made the same one. So the catalog says what became
//! of each copy of the request. One of level 1 does not, and an answer can be lost. A change that shows then passes for
//! applied, since a second one would do nothing. That is not so for a swap, which therefore has a key.

use std::collections::BTreeSet;

use embedps_protocol::Refusal;

use crate::core::context::Attempt;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Applied,
    Ignored,
    Unknown,
}

/// Those of one change, to one version of a table.
#[derive(Default)]
pub(super) struct Copies {
    /// Of all tables, before the first was sent.
    tables_version: u64,
    unanswered: BTreeSet<Attempt>,
    is_applied: bool,
    is_keyed: bool,
    /// Of one of several. It stands only if the table turns out to be unchanged.
    pub(super) refusal: Option<Refusal>,
}

impl Copies {
    pub(super) fn new(tables_version: u64, is_keyed: bool) -> Self {
        Self { tables_version, is_keyed, ..Self::default() }
    }

    pub(super) fn note_sent(&mut self, attempt: Attempt) {
        self.unanswered.insert(attempt);
    }

    /// Says whether the answer is to one of them. With a key, it is for them all.
    pub(super) fn hear(&mut self, attempt: Attempt, is_applied: bool) -> bool {
        let is_own = self.unanswered.remove(&attempt);
        self.is_applied |= is_own && is_applied;
        if is_own && self.is_keyed {
            self.unanswered.clear();
        }
        is_own
    }

    /// Says whether another copy may have been applied all the same, as before the client's token was narrowed.
    pub(super) fn hear_refusal(&mut self, attempt: Attempt, refusal: &Refusal) -> bool {
        let is_open = self.unanswered.remove(&attempt) && (self.is_applied || !self.unanswered.is_empty());
        if is_open {
            self.refusal = Some(refusal.clone());
        }
        is_open
    }

    /// The table has since got this version, or is gone. The change `shows` if the table is as that would leave it.
    pub(super) fn fate(&self, version: Option<u64>, shows: bool) -> Fate {
        let has_changed_once = version == self.tables_version.checked_add(1);
        match (self.is_applied, self.unanswered.is_empty()) {
            (true, _) => Fate::Applied,
            (_, true) => Fate::Ignored,
            _ if shows && self.is_keyed => Fate::Unknown,
            _ if shows => Fate::Applied,
            _ if has_changed_once => Fate::Ignored,
            _ => Fate::Unknown,
        }
    }
}
