//! How long ago `embedps recover` started a shard anew. The pushes first sent since then may go into a new session.
//!
//! They hear of their session's end only once the shard has regrown, which can take hours. By then the answer may come from
//! a younger replica, and its margin for the clocks is minutes. So the client keeps the best that it has been told.

use std::time::Duration;

use embedps_protocol::{HistoryAge, Time};

/// A span on a node's clock is at least this much of itself on the client's, either of which may be 2% off.
const CLOCK_AGREEMENT: f64 = 0.96;

#[derive(Clone, Copy, Default)]
pub(super) struct Recovered {
    /// By the client's clock, as of `heard_at`.
    age: Option<HistoryAge>,
    heard_at: Time,
}

impl Recovered {
    /// Takes in a replica's word, and returns how old that history is now, at least, by the client's clock.
    pub(super) fn hear(&mut self, now: Time, HistoryAge { history, at_least }: HistoryAge) -> Duration {
        let earlier = self.age.filter(|age| age.history == history);
        let known = earlier.map_or(Duration::ZERO, |age| age.at_least.saturating_add(now - self.heard_at));
        let at_least = known.max(at_least.mul_f64(CLOCK_AGREEMENT));
        (self.age, self.heard_at) = (Some(HistoryAge { history, at_least }), now);
        at_least
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::HistoryId;

    use super::*;

    #[test]
    fn an_earlier_word_counts_only_for_its_own_history() {
        let mut recovered = Recovered::default();
        let mut hear = |now_s, history| {
            let age = HistoryAge { history: HistoryId(history), at_least: Duration::ZERO };
            recovered.hear(Time::default() + Duration::from_secs(now_s), age).as_secs()
        };
        assert_eq!([hear(1, 7), hear(61, 7), hear(62, 8)], [0, 60, 0]);
    }
}
