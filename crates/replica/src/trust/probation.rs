//! The time after a restart in which a replica has not yet been checked against the catalog.
//!
//! It serves nothing then, and helps no other replica to a freshness proof: one that never restarted may lack the
//! same pushes. Only the catalog's silence ends that unchecked. An answer that the replica fails never does.
//!
//! Silence is not enough for a disk that may be old. Its voters may all be former ones that have returned on old disks too, and
//! have only each other for witnesses. So it also needs [`Vouchers`]. `model/src/probation.rs` checks these rules.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Claim, Membership, ReplicaId, Time};

/// The other voters that are past their own probation, each with what it had committed when it first said so.
///
/// The shard cannot have moved without one of any majority, and that one has not forgotten it.
#[derive(Default)]
pub(crate) struct Vouchers(BTreeMap<ReplicaId, Claim>);

impl Vouchers {
    pub(crate) fn hear(&mut self, from: ReplicaId, committed: Claim) {
        self.0.entry(from).or_insert(committed);
    }

    pub(crate) fn suffice(&self, members: &Membership, holds: impl Fn(&Claim) -> bool) -> bool {
        members.is_majority(|id| self.0.get(&id).is_some_and(&holds))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Probation {
    /// For the catalog's claim. `since` is when nothing else kept the replica from serving any more.
    Waiting {
        since: Option<Time>,
    },
    /// Until the replica's state holds this claim.
    Told(Claim),
    Over,
}

impl Probation {
    pub(crate) const START: Self = Self::Waiting { since: None };

    /// The first answer counts, or a busy shard would chase the newest for ever.
    pub(crate) fn hear(&mut self, recorded: Claim) {
        if matches!(self, Self::Waiting { .. }) {
            *self = Self::Told(recorded);
        }
    }

    /// Called while the replica could otherwise serve. Returns whether it has just stopped waiting for the catalog.
    pub(crate) fn advance(
        &mut self,
        now: Time,
        patience: Option<Duration>,
        passes: impl Fn(&Claim) -> bool,
    ) -> bool {
        let (is_over, timed_out) = match self {
            Self::Waiting { since } => {
                let waited = now - *since.get_or_insert(now);
                let timed_out = patience.is_some_and(|patience| waited >= patience);
                (timed_out, timed_out)
            }
            Self::Told(claim) => (passes(claim), false),
            Self::Over => (true, false),
        };
        if is_over {
            *self = Self::Over;
        }
        timed_out
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(5);

    #[test]
    fn silence_ends_it_and_an_answer_that_is_not_held_never_does() {
        let (start, mut silent, mut told) = (Time::from_nanos(7), Probation::START, Probation::START);
        told.hear(Claim::default());
        for probation in [&mut silent, &mut told] {
            assert!(!probation.advance(start, Some(PATIENCE), |_| false));
            assert_ne!(*probation, Probation::Over);
            probation.advance(start + PATIENCE, Some(PATIENCE), |_| false);
        }
        assert_eq!((silent, told), (Probation::Over, Probation::Told(Claim::default())));
    }
}
