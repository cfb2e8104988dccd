//! Keeps the end of a leader's queue for the clients that it has long been turning away.
//!
//! Those who have just been served push again at once, while those who were declined pause ever longer. Left to
//! themselves, the first would keep the queue.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{SessionId, Time};

/// The fraction of the queue that is kept.
const RESERVED_SHARE: usize = 4;
/// A session is forgotten after so many times the patience. That outlasts a client's longest pause.
const MEMORY_PATIENCES: u32 = 32;
const MAX_SESSIONS: usize = 16_384;

/// For each session that has been declined and not let in since, when that first and last happened.
#[derive(Default)]
pub(super) struct Turns(BTreeMap<u64, (Time, Time)>);

impl Turns {
    /// Whether the session's push may join a queue of `bytes`. It may use the end after waiting for `patience`.
    pub(super) fn admit(
        &mut self,
        session: SessionId,
        (bytes, bound_bytes): (usize, usize),
        now: Time,
        patience: Duration,
    ) -> bool {
        let is_owed = self.0.get(&session.index).is_some_and(|(first, _)| now - *first >= patience);
        let reserved_bytes = if is_owed || self.0.is_empty() { 0 } else { bound_bytes / RESERVED_SHARE };
        let has_room = bytes < bound_bytes - reserved_bytes;
        if has_room {
            self.0.remove(&session.index);
        } else if self.0.len() < MAX_SESSIONS {
            self.0.entry(session.index).or_insert((now, now)).1 = now;
        }
        has_room
    }

    pub(super) fn tick(&mut self, now: Time, patience: Duration) {
        self.0.retain(|_, (_, last)| now - *last < patience * MEMORY_PATIENCES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_the_queue_is_for_those_who_have_waited() {
        let (mut turns, patience) = (Turns::default(), Duration::from_millis(400));
        let mut admit = |index, bytes, ms| {
            let now = Time::default() + Duration::from_millis(ms);
            turns.tick(now, patience);
            turns.admit(SessionId { index, key: 0 }, (bytes, 1000), now, patience)
        };
        assert!(admit(1, 900, 0), "nobody waits yet");
        assert!(!admit(2, 1000, 0));
        assert!(!admit(1, 800, 300) && !admit(2, 800, 300));
        assert!(!admit(1, 800, 400) && admit(2, 800, 400));
        assert!(!admit(2, 800, 401), "it has had its turn");
        assert!(admit(3, 700, 500));
        assert!(admit(3, 900, 60_000), "those who waited are gone");
    }
}
