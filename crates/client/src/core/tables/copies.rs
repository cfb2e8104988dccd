//! Whether a change to a table was applied. It may be made anew only if it surely was not.
//!
//! The map cannot tell: another client may have undone the change, or have made the same one. So the catalog says what became
//! of each copy of the request, and for one with a key, of all that have it. A change of the rate has none, and before level 3 only
//! a swap has. If the answer to such a copy is lost, a change that shows passes for applied, since a second one would do nothing.

use std::collections::BTreeMap;

use embedps_protocol::Refusal;

use crate::core::context::Attempt;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ChangeOutcome {
    Applied,
    Ignored,
    Unknown,
}

/// Those of one change, to one version of a table.
#[derive(Default)]
pub(super) struct Copies {
    /// Of all tables, before the first was sent.
    tables_version: u64,
    /// With each, whether it has the key.
    unanswered: BTreeMap<Attempt, bool>,
    is_applied: bool,
    /// Of one of several. It stands only if the table turns out to be unchanged.
    pub(super) refusal: Option<Refusal>,
}

impl Copies {
    pub(super) fn new(tables_version: u64) -> Self {
        Self { tables_version, ..Self::default() }
    }

    pub(super) fn note_sent(&mut self, attempt: Attempt, has_key: bool) {
        self.unanswered.insert(attempt, has_key);
    }

    /// Says whether the answer is to one of them.
    pub(super) fn hear(&mut self, attempt: Attempt, is_applied: bool) -> bool {
        let Some(has_key) = self.unanswered.remove(&attempt) else { return false };
        self.is_applied |= is_applied;
        self.unanswered.retain(|_, other_has_key| !(has_key && *other_has_key));
        true
    }

    /// Says whether another copy may have been applied all the same, as before the client's token was narrowed.
    /// A copy that is too early for the cluster's level is sent again in another form, so nothing is open then.
    pub(super) fn hear_refusal(&mut self, attempt: Attempt, refusal: &Refusal) -> bool {
        let is_own = self.unanswered.remove(&attempt).is_some();
        let is_open = is_own && !refusal.is_for_level() && (self.is_applied || !self.unanswered.is_empty());
        if is_open {
            self.refusal = Some(refusal.clone());
        }
        is_open
    }

    /// The table has since got this version, or is gone. The change `shows` if the table is as that would leave it.
    pub(super) fn fate(&self, version: Option<u64>, shows: bool) -> ChangeOutcome {
        let has_changed_once = version == self.tables_version.checked_add(1);
        match (self.is_applied, self.unanswered.is_empty()) {
            (true, _) => ChangeOutcome::Applied,
            (_, true) => ChangeOutcome::Ignored,
            _ if shows => ChangeOutcome::Applied,
            _ if has_changed_once && !self.unanswered.values().any(|has_key| *has_key) => {
                ChangeOutcome::Ignored
            }
            _ => ChangeOutcome::Unknown,
        }
    }
}
