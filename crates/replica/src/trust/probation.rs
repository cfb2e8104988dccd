//! The time after a restart in which a replica has not yet been checked against the catalog.
//!
//! It serves nothing then, and helps no other replica to a freshness proof: one that never restarted may lack the
//! same pushes. Only the catalog's silence ends that unchecked. An answer that the replica fails never does.

use std::time::Duration;

use embedps_protocol::{Claim, Time};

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
    pub(crate) fn advance(&mut self, now: Time, patience: Duration, passes: impl Fn(&Claim) -> bool) -> bool {
        let (is_over, timed_out) = match self {
            Self::Waiting { since } => {
                let timed_out = now - *since.get_or_insert(now) >= patience;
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
            assert!(!probation.advance(start, PATIENCE, |_| false));
            assert_ne!(*probation, Probation::Over);
            probation.advance(start + PATIENCE, PATIENCE, |_| false);
        }
        assert_eq!((silent, told), (Probation::Over, Probation::Told(Claim::default())));
    }
}
