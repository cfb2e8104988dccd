//! The leader's part in expiry: it tells the shard, through the log, that another second has passed.
//!
//! It raises the shard's age by one, and only when its own monotonic clock has run for a second since it last
//! did, or since it took office. So the age never runs ahead of true time between any two entries, whatever
//! pauses, elections and wall clocks do: a row may expire late, but never early.
//!
//! Nor may a row expire because its shard takes no pushes. So **rows age only while pushes get through**. A second takes its turn
//! behind the pushes that are in line, and behind the second before it. While a client is awaited, a second counts only if some
//! push has entered the log in it. A client that was turned away is awaited until that push is in the log, or it has had time to
//! come back. After an election all are, since the new leader cannot know whom the last one turned away.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{PushTag, Time};
use embedps_table::Sweep;

const SECOND: Duration = Duration::from_secs(1);
/// The rows that one entry should look at, which takes about a millisecond.
const PART_ROWS: u64 = 4096;
/// One part goes into the log at each tick, and all must fit in a second.
const MAX_PARTS: u64 = 32;
/// A client that was turned away and stays away for this long is gone. Its longest pause is 8 s.
const RETRY_PATIENCE: Duration = Duration::from_secs(12);
/// Beyond so many, clients are awaited for all that time, whether or not they come back.
const MAX_AWAITED: usize = 64;

/// A client's push, or the opening of the session for its first.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub(crate) session_key: u64,
    pub(crate) sequence: u64,
}

impl From<PushTag> for Attempt {
    fn from(tag: PushTag) -> Self {
        Self { session_key: tag.session.key, sequence: tag.sequence }
    }
}

/// Decides when the shard's age may be raised. It lives as long as one term of leadership.
pub(crate) struct Aging {
    /// The last sweep that this leader has proposed.
    last: Option<Sweep>,
    second_ends: Time,
    /// Whether a push has entered the log in this second.
    has_taken_push: bool,
    /// By its session's key, the last push of a client that was turned away, and until when it is awaited.
    awaited: BTreeMap<u64, (u64, Time)>,
    others_awaited_until: Time,
    elected: Time,
    has_ever_taken_push: bool,
}

impl Aging {
    pub(crate) fn after_election(now: Time) -> Self {
        Self {
            last: None,
            second_ends: now + SECOND,
            has_taken_push: false,
            awaited: BTreeMap::new(),
            others_awaited_until: now,
            elected: now,
            has_ever_taken_push: false,
        }
    }

    /// A push was declined or only offered, so its client will send it again.
    pub(crate) fn turned_away(&mut self, now: Time, Attempt { session_key, sequence }: Attempt) {
        let (known, until) = (self.awaited.remove(&session_key), now + RETRY_PATIENCE);
        if self.awaited.len() < MAX_AWAITED {
            self.awaited.insert(session_key, (known.map_or(sequence, |(last, _)| last.max(sequence)), until));
        } else {
            self.others_awaited_until = until;
        }
    }

    /// A push has entered the log, to be saved or refused. Either keeps its rows.
    pub(crate) fn logged(&mut self, Attempt { session_key, sequence }: Attempt) {
        (self.has_taken_push, self.has_ever_taken_push) = (true, true);
        if self.awaited.get(&session_key).is_some_and(|(last, _)| *last <= sequence) {
            self.awaited.remove(&session_key);
        }
    }

    fn awaits_client(&self, now: Time, has_unseen_session: impl FnOnce() -> bool) -> bool {
        !self.awaited.is_empty()
            || now < self.others_awaited_until
            || (now < self.elected + RETRY_PATIENCE && (!self.has_ever_taken_push || has_unseen_session()))
    }

    /// The sweep that is due, if any. `age_s` is as applied, and `in_line` is since when the oldest request has waited for the log.
    /// `has_unseen_session` says whether some session has had no push since the election.
    /// `rows` says how many a second must look at, unless no table's rows may expire now.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        age_s: u32,
        in_line: Option<Time>,
        has_unseen_session: impl FnOnce() -> bool,
        rows: impl FnOnce() -> Option<u64>,
    ) -> Option<Sweep> {
        if let Some(next) = self.last.and_then(Sweep::next_part) {
            return Some(*self.last.insert(next));
        }
        let is_next = self.last.is_none_or(|last| last.age_s <= age_s)
            && in_line.is_none_or(|it| it >= self.second_ends);
        if now < self.second_ends || !is_next {
            return None;
        }
        self.awaited.retain(|_, (_, until)| now < *until);
        if !self.has_taken_push && self.awaits_client(now, has_unseen_session) {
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
        aging.poll(at(ms), applied_s, in_line_ms.map(at), || false, || Some(0)).is_some()
    }

    fn push(session_key: u64, sequence: u64) -> Attempt {
        Attempt { session_key, sequence }
    }

    fn taking_pushes() -> Aging {
        let mut aging = Aging::after_election(at(0));
        aging.logged(push(1, 0));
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
        assert_eq!(aging.poll(at(9000), 0, None, || false, || Some(0)), None, "sweeps pile up in the log");
        assert_eq!(aging.poll(at(9000), 1, None, || false, || Some(0)).map(|sweep| sweep.age_s), Some(2));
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
        aging.turned_away(at(900), push(2, 0));
        assert!(ages(aging, 1000, None), "a busy shard does not age");
        assert!(!ages(aging, 12_899, None), "rows age while pushes are turned away");
        assert!(ages(aging, 12_900, None), "a client that has died is awaited for ever");
    }

    #[test]
    fn a_client_is_awaited_until_the_very_push_that_was_turned_away_is_in_the_log() {
        let aging = &mut taking_pushes();
        aging.turned_away(at(900), push(2, 7));
        for (ms, other) in [(1000, push(1, 9)), (4000, push(2, 6))] {
            aging.logged(other);
            assert!(ages(aging, ms, None) && !ages(aging, ms + 2000, None));
        }
        aging.logged(push(2, 7));
        assert!(ages(aging, 7000, None) && ages(aging, 8000, None));
    }

    #[test]
    fn a_client_is_awaited_though_too_many_others_are() {
        let (aging, others) = (&mut taking_pushes(), 0..MAX_AWAITED as u64);
        (0..=others.end).for_each(|key| aging.turned_away(at(900), push(key, 0)));
        assert_eq!(aging.awaited.len(), MAX_AWAITED);
        others.for_each(|key| aging.logged(push(key, 0)));
        assert!(ages(aging, 1000, None) && !ages(aging, 12_899, None) && ages(aging, 12_900, None));
    }
}
