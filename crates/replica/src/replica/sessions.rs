//! Exactly once: a session applies push n + 1 only after push n, and answers a retry as it did the first time.
//!
//! Sessions are part of the replicated state. They end only by an entry of the log, never by a timer,
//! which an outage would trip.

use std::collections::BTreeMap;

use embedps_protocol::{PushTag, Refusal, SessionId};
use serde::{Deserialize, Serialize};

/// A client that leaves this many refusals unread is broken, and loses its session.
const MAX_REFUSALS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sessions {
    by_index: BTreeMap<u64, Session>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Session {
    key: u64,
    next: u64,
    answered_below: u64,
    /// The index of the last entry that named it.
    used: u64,
    /// Every other push from `answered_below` up to `next` was saved.
    refusals: BTreeMap<u64, Refusal>,
}

/// What an entry that carries a tag wants.
pub(super) enum Intent<'a> {
    Apply,
    Refuse(&'a Refusal),
    Repeat,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    /// This entry is the one to be applied.
    Apply,
    AppliedBefore,
    Refused(Refusal),
    /// It is not the next push, nor one whose answer is remembered.
    OutOfOrder,
    SessionEnded,
}

impl Sessions {
    pub(super) fn len(&self) -> usize {
        self.by_index.len()
    }

    /// Opens the session, and says whether others had to end for it.
    pub(super) fn open(&mut self, id: SessionId, max_sessions: usize) -> bool {
        let crowded = self.len() >= max_sessions.max(1);
        if crowded {
            // A sixty-fourth go at once, so that a full shard does not sort its sessions at every opening.
            let mut uses: Vec<u64> = self.by_index.values().map(|session| session.used).collect();
            let last_to_go = (self.len() - max_sessions + max_sessions / 64).min(self.len() - 1);
            let cutoff = *uses.select_nth_unstable(last_to_go).1;
            self.by_index.retain(|_, session| session.used > cutoff);
        }
        let session =
            Session { key: id.key, next: 0, answered_below: 0, used: id.index, refusals: BTreeMap::new() };
        self.by_index.insert(id.index, session);
        crowded
    }

    pub(super) fn close(&mut self, id: SessionId) {
        if self.next_sequence(id).is_some() {
            self.by_index.remove(&id.index);
        }
    }

    /// `None` if the session is not open.
    pub(super) fn next_sequence(&self, id: SessionId) -> Option<u64> {
        self.by_index.get(&id.index).filter(|session| session.key == id.key).map(|session| session.next)
    }

    /// Judges the entry at `index`, and records the verdict.
    pub(super) fn judge(&mut self, index: u64, tag: &PushTag, intent: Intent<'_>) -> Verdict {
        let Some(session) = self.by_index.get_mut(&tag.session.index).filter(|s| s.key == tag.session.key)
        else {
            return Verdict::SessionEnded;
        };
        session.used = index;
        if tag.answered_below > session.answered_below {
            session.answered_below = tag.answered_below.min(session.next);
            session.refusals = session.refusals.split_off(&session.answered_below);
        }
        if (session.answered_below..session.next).contains(&tag.sequence) {
            return session
                .refusals
                .get(&tag.sequence)
                .cloned()
                .map_or(Verdict::AppliedBefore, Verdict::Refused);
        }
        if tag.sequence != session.next {
            return Verdict::OutOfOrder;
        }
        match intent {
            Intent::Repeat => Verdict::OutOfOrder,
            Intent::Apply => {
                session.next += 1;
                Verdict::Apply
            }
            Intent::Refuse(refusal) => {
                session.next += 1;
                session.refusals.insert(tag.sequence, refusal.clone());
                if session.refusals.len() > MAX_REFUSALS {
                    self.close(tag.session);
                }
                Verdict::Refused(refusal.clone())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSION: SessionId = SessionId { index: 5, key: 77 };

    fn tag(sequence: u64) -> PushTag {
        PushTag { session: SESSION, sequence, answered_below: 0 }
    }

    fn opened() -> Sessions {
        let mut sessions = Sessions::default();
        sessions.open(SESSION, 2);
        sessions
    }

    #[test]
    fn a_push_that_overtakes_another_waits_its_turn_and_each_is_applied_once() {
        let mut sessions = opened();
        assert_eq!(sessions.judge(6, &tag(1), Intent::Apply), Verdict::OutOfOrder);
        assert_eq!(sessions.judge(7, &tag(0), Intent::Apply), Verdict::Apply);
        assert_eq!(sessions.judge(8, &tag(1), Intent::Apply), Verdict::Apply);
        assert_eq!(sessions.judge(9, &tag(0), Intent::Apply), Verdict::AppliedBefore);
    }

    #[test]
    fn a_refusal_stays_a_refusal_and_is_never_called_saved_once_forgotten() {
        let mut sessions = opened();
        let refused = Verdict::Refused(Refusal::OutOfMemory);
        assert_eq!(sessions.judge(6, &tag(0), Intent::Refuse(&Refusal::OutOfMemory)), refused);
        assert_eq!(sessions.judge(7, &tag(0), Intent::Apply), refused);
        sessions.judge(8, &PushTag { answered_below: 1, ..tag(1) }, Intent::Apply);
        assert_eq!(sessions.judge(9, &tag(0), Intent::Apply), Verdict::OutOfOrder);
    }

    #[test]
    fn the_least_recently_used_session_ends_and_lets_no_duplicate_in() {
        let mut sessions = opened();
        let other = SessionId { index: 6, key: 1 };
        sessions.open(other, 2);
        sessions.judge(7, &tag(0), Intent::Apply);
        assert!(sessions.open(SessionId { index: 8, key: 2 }, 2));
        assert_eq!(sessions.next_sequence(other), None);
        sessions.close(SESSION);
        assert_eq!(sessions.judge(10, &tag(0), Intent::Apply), Verdict::SessionEnded);
    }

    #[test]
    fn a_session_is_useless_without_its_key() {
        let mut sessions = opened();
        let forged = SessionId { key: 78, ..SESSION };
        sessions.close(forged);
        assert_eq!(
            sessions.judge(6, &PushTag { session: forged, ..tag(0) }, Intent::Apply),
            Verdict::SessionEnded
        );
        assert_eq!(sessions.next_sequence(SESSION), Some(0));
    }
}
