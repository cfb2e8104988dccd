//! The leader's part in expiry: it tells the shard, through the log, that another second has passed.
//!
//! It raises the shard's age by one, and only when its own monotonic clock has run for a second since it last
//! did, or since it took office. So the age never runs ahead of true time between any two entries, whatever
//! pauses, elections and wall clocks do: a row may expire late, but never early.
//!
//! Nor may a row expire because its shard takes no pushes. So **rows age only while pushes get through**. A second takes its turn
//! behind the pushes that are in line, and behind the second before it. After an election, or once a push has been turned away,
//! none is counted until some push enters the log, or every client has had time to come back.

use std::time::Duration;

use embedps_protocol::Time;
use embedps_table::Sweep;

const SECOND: Duration = Duration::from_secs(1);
/// The rows that one entry should look at, which takes about a millisecond.
const PART_ROWS: u64 = 4096;
/// One part goes into the log at each tick, and all must fit in a second.
const MAX_PARTS: u64 = 32;
/// A client that was turned away and stays away for this long is gone. Its longest pause is 8 s.
const RETRY_PATIENCE: Duration = Duration::from_secs(12);

/// Decides when the shard's age may be raised. It lives as long as one term of leadership.
pub(crate) struct Aging {
    /// The last sweep that this leader has proposed.
    last: Option<Sweep>,
    second_ends: Time,
    /// Whether a push has entered the log in this second.
    has_taken_push: bool,
    held_until: Time,
}

impl Aging {
    pub(crate) fn after_election(now: Time) -> Self {
        Self {
            last: None,
            second_ends: now + SECOND,
            has_taken_push: false,
            held_until: now + RETRY_PATIENCE,
        }
    }

    /// A push was declined or only offered, so its client will send it again.
    pub(crate) fn turned_away(&mut self, now: Time) {
        self.held_until = now + RETRY_PATIENCE;
    }

    /// A push has entered the log, to be saved or refused. Either keeps its rows.
    pub(crate) fn logged(&mut self) {
        (self.has_taken_push, self.held_until) = (true, Time::default());
    }

    /// The sweep that is due, if any. `age_s` is as applied, and `in_line` is since when the oldest request has waited for the log.
    /// `rows` says how many a second must look at, unless no table's rows may expire now.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        age_s: u32,
        in_line: Option<Time>,
        rows: impl FnOnce() -> Option<u64>,
    ) -> Option<Sweep> {
        if let Some(next) = self.last.and_then(Sweep::next_part) {
            return Some(*self.last.insert(next));
        }
        let is_held = now < self.held_until && !self.has_taken_push;
        let is_next = self.last.is_none_or(|last| last.age_s <= age_s)
            && in_line.is_none_or(|it| it >= self.second_ends);
        if now < self.second_ends || is_held || !is_next {
            return None;
        }
        (self.second_ends, self.has_taken_push) = (now + SECOND, false);
        let parts = rows()?.div_ceil(PART_ROWS).clamp(1, MAX_PARTS) as u8;
        Some(*self.last.insert(Sweep::first(age_s.saturating_add(1), parts)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    fn ages(aging: &mut Aging, ms: u64, in_line_ms: Option<u64>) -> bool {
        let applied_s = aging.last.map_or(0, |last| last.age_s);
        aging.poll(at(ms), applied_s, in_line_ms.map(at), || Some(0)).is_some()
    }

    fn taking_pushes() -> Aging {
        let mut aging = Aging::after_election(at(0));
        aging.logged();
        aging
    }

    #[test]
    fn a_new_leader_counts_from_its_first_push_or_once_all_clients_could_be_back() {
        let [idle, busy] = &mut [Aging::after_election(at(0)), taking_pushes()];
        assert!(!ages(idle, 11_999, None) && ages(idle, 12_000, None));
        assert!(!ages(busy, 999, None) && ages(busy, 1000, None) && ages(busy, 2000, None));
    }

    #[test]
    fn a_second_is_counted_once_the_one_before_is_applied() {
        let aging = &mut taking_pushes();
        assert!(ages(aging, 1000, None));
        assert_eq!(aging.poll(at(9000), 0, None, || Some(0)), None, "sweeps pile up in the log");
        assert_eq!(aging.poll(at(9000), 1, None, || Some(0)).map(|sweep| sweep.age_s), Some(2));
    }

    #[test]
    fn a_second_waits_for_the_pushes_that_came_in_it() {
        let aging = &mut taking_pushes();
        assert!(!ages(aging, 60_000, Some(999)), "rows age while a push is in line");
        assert!(ages(aging, 60_000, Some(1000)), "a queue that moves does not stop the age");
    }

    #[test]
    fn a_push_that_is_turned_away_stops_the_age_unless_others_get_through() {
        let aging = &mut taking_pushes();
        aging.turned_away(at(900));
        assert!(ages(aging, 1000, None), "a busy shard does not age");
        assert!(!ages(aging, 12_899, None), "rows age while pushes are turned away");
        assert!(ages(aging, 12_900, None), "a client that has died is awaited for ever");
    }
}
