//! The leader's part in expiry: it tells the shard, through the log, that another second has passed.
//!
//! It raises the shard's age by one, and only when its own monotonic clock has run for a second since it last
//! did, or since it took office. So the age never runs ahead of true time between any two entries, whatever
//! pauses, elections and wall clocks do: a row may expire late, but never early. While a shard has no leader,
//! nobody can push to it, and its rows do not age.
//!
//! Nor may a row expire because the shard does not take its pushes. A push that is refused for good still keeps
//! its rows, by the entry that refuses it. Any other holds up the age: a second is counted only once the pushes that
//! came before its end have been answered. A client whose window is full sends no more, so the age stands still for
//! the pushes behind those too. Under overload it goes slower, but does not stop.
//!
//! A second is counted only once the one before it has been applied. So while a log commits nothing, sweeps do not pile
//! up in it, to be applied ahead of the pushes that have waited for it all that time.
//!
//! A new leader cannot know which pushes wait, since they were declined by another or found no leader. So it counts
//! nothing until their clients have had time to come back.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{PushTag, SessionId, Time};
use embedps_table::Sweep;

const SECOND: Duration = Duration::from_secs(1);
/// The rows that one entry should look at, which takes about a millisecond.
const PART_ROWS: u64 = 4096;
/// One part goes into the log at each tick, and all must fit in a second.
const MAX_PARTS: u64 = 32;
/// A client that was turned away and stays away for this long is gone. Its longest pause is 8 s.
const RETRY_PATIENCE: Duration = Duration::from_secs(12);
/// Beside one note for each open session. Any further client is awaited for all of that time, whether or not it comes back.
const MAX_TURNED_AWAY: usize = 4096;

/// Decides when the shard's age may be raised. It lives as long as one term of leadership.
#[derive(Default)]
pub(crate) struct Aging {
    /// The last sweep that this leader proposed, and when its second began. `None` until some table's rows expire.
    second: Option<(Sweep, Time)>,
    /// Of each session, the first push that was declined and has not entered the log since.
    turned_away: BTreeMap<SessionId, TurnedAway>,
    held_until: Time,
}

struct TurnedAway {
    sequence: u64,
    since: Time,
    last_seen: Time,
}

impl TurnedAway {
    fn is_awaited(&self, now: Time) -> bool {
        now - self.last_seen < RETRY_PATIENCE
    }
}

impl Aging {
    pub(crate) fn after_election(now: Time) -> Self {
        Self { held_until: now + RETRY_PATIENCE, ..Self::default() }
    }

    /// No table's rows expire. But a client may know of one before the shard does, so only a shard without sessions
    /// has nobody to wait for.
    pub(crate) fn rest(&mut self, now: Time, has_sessions: bool) {
        self.turned_away.retain(|_, push| push.is_awaited(now));
        if !has_sessions {
            self.held_until = Time::default();
        }
    }

    /// The push was declined, so its client will send it again.
    pub(crate) fn turned_away(
        &mut self,
        PushTag { session, sequence, .. }: PushTag,
        now: Time,
        sessions: usize,
    ) {
        if let Some(push) = self.turned_away.get_mut(&session) {
            push.last_seen = now;
        } else if self.turned_away.len() < MAX_TURNED_AWAY + sessions {
            self.turned_away.insert(session, TurnedAway { sequence, since: now, last_seen: now });
        } else {
            self.held_until = now + RETRY_PATIENCE;
        }
    }

    /// The push has entered the log, to be saved or refused.
    pub(crate) fn logged(&mut self, tag: PushTag) {
        if self.turned_away.get(&tag.session).is_some_and(|push| push.sequence <= tag.sequence) {
            self.turned_away.remove(&tag.session);
        }
    }

    /// The sweep that is due, if any. `age_s` is as applied, and `unanswered` is since when the leader has held its oldest request.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        age_s: u32,
        rows: u64,
        unanswered: Option<Time>,
    ) -> Option<Sweep> {
        let (last, began) = self.second.get_or_insert((Sweep { age_s, part: 0, parts: 1 }, now));
        if last.part + 1 < last.parts {
            last.part += 1;
            return Some(*last);
        }
        let end = *began + SECOND;
        if now < end.max(self.held_until) || age_s < last.age_s {
            return None;
        }
        self.turned_away.retain(|_, push| push.is_awaited(now));
        let mut waiting = self.turned_away.values().map(|push| push.since).chain(unanswered);
        if waiting.any(|since| since < end) {
            return None;
        }
        let parts = rows.div_ceil(PART_ROWS).clamp(1, MAX_PARTS) as u8;
        (*last, *began) = (Sweep { age_s: last.age_s.saturating_add(1), part: 0, parts }, now);
        Some(*last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    fn push(session: u64, sequence: u64) -> PushTag {
        PushTag { session: SessionId { index: session, key: 0 }, sequence, answered_below: 0 }
    }

    fn ages(aging: &mut Aging, ms: u64, unanswered_ms: Option<u64>) -> bool {
        let applied_s = aging.second.map_or(0, |(last, _)| last.age_s);
        aging.poll(at(ms), applied_s, 0, unanswered_ms.map(at)).is_some()
    }

    #[test]
    fn a_second_is_counted_once_the_one_before_is_applied() {
        let aging = &mut Aging::default();
        assert!(!ages(aging, 0, None) && ages(aging, 1000, None));
        assert_eq!(aging.poll(at(9000), 0, 0, None), None, "sweeps pile up in the log");
        assert_eq!(aging.poll(at(9000), 1, 0, None).map(|sweep| sweep.age_s), Some(2));
    }

    #[test]
    fn a_second_is_counted_once_the_pushes_that_came_in_it_are_answered() {
        let aging = &mut Aging::default();
        assert!(!ages(aging, 0, None) && !ages(aging, 999, None));
        assert!(!ages(aging, 60_000, Some(999)), "rows age while a push is in line");
        assert!(ages(aging, 60_000, Some(1000)), "a queue that moves does not stop the age");

        aging.turned_away(push(1, 5), at(60_500), 0);
        aging.logged(push(1, 4));
        aging.turned_away(push(1, 5), at(68_500), 0);
        assert!(!ages(aging, 76_000, None), "rows age while a push is turned away");
        aging.turned_away(push(2, 0), at(76_100), 0);
        aging.logged(push(1, 5));
        assert!(ages(aging, 76_500, None));

        assert!(!ages(aging, 88_000, None));
        assert!(ages(aging, 88_100, None), "a client that has died is not awaited for ever");
    }

    #[test]
    fn rows_age_though_all_the_workers_of_a_large_job_wait_at_each_step() {
        let (aging, workers) = (&mut Aging::default(), 3 * MAX_TURNED_AWAY);
        assert!(!ages(aging, 0, None));
        for step in 0..3 {
            let pushes = || (0..workers as u64).map(|session| push(session, step));
            pushes().for_each(|tag| aging.turned_away(tag, at(1000 * step), workers));
            pushes().for_each(|tag| aging.logged(tag));
            assert!(ages(aging, 1000 * (step + 1), None), "no push waits, and the age stands still");
        }
    }

    #[test]
    fn a_push_is_awaited_though_there_was_no_room_to_note_it() {
        let aging = &mut Aging::default();
        assert!(!ages(aging, 0, None));
        let others = || (1..=MAX_TURNED_AWAY as u64).map(|session| push(session, 0));
        others().chain([push(0, 0)]).for_each(|tag| aging.turned_away(tag, at(500), 0));
        others().for_each(|tag| aging.logged(tag));
        assert!(!ages(aging, 8500, None), "rows age while a push is turned away");
        assert!(ages(aging, 12_500, None));
    }
}
