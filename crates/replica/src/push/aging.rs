//! The leader's part in expiry: it tells the shard, through the log, that another second has passed.
//!
//! It raises the shard's age by one, and only when its own monotonic clock has run for a second since it last
//! did, or since it took office. So the age never runs ahead of true time between any two entries, whatever
//! pauses, elections and wall clocks do: a row may expire late, but never early.
//!
//! A push that waits may name any row. So **a sweep deletes only rows that had expired before the oldest waiting push came**, be that
//! in line, [awaited](super::awaited) or [still arriving](super::uploads). That wait is the sweep's *lag*. A new leader cannot know how long the last one's clients have waited, so
//! its lag is endless until they have had their turn, or time to come back. While pushes wait and none gets through, the age stands still too.
//!
//! A push may also lie at a voter that was to pass it on, and has fallen silent. Its client then sends it directly within
//! [`RETRY_PATIENCE`]. So each wait counts as longer by that silence, up to that time.
//!
//! A team's push can name only that team's rows. So while it is awaited, only those tables lag, and the age goes on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use embedps_protocol::{Command, PushTag, SessionId, Team, Time};
use embedps_table::{Sweep, TableId};

use super::awaited::{Attempt, Awaited, Grant, RETRY_PATIENCE};
use super::uploads::{Uploads, merge};

const SECOND: Duration = Duration::from_secs(1);
/// The rows that one entry should look at, which takes about a millisecond.
const PART_ROWS: u64 = 4096;
/// One part goes into the log at each tick, and all must fit in a second.
const MAX_PARTS: u64 = 32;

/// A split waits for no longer pass. A table is swept twice within its bound, so the slices that a wait skips get another turn.
const MAX_AWAITED_PASS_S: u32 = 60;

/// What a leader knows of its shard.
pub(crate) struct AgingFacts<'a> {
    /// As applied.
    pub(crate) age_s: u32,
    /// At level 1 a sweep cannot lag, so it waits its turn behind the pushes instead.
    pub(crate) may_lag: bool,
    /// Since when the oldest request has waited for the log.
    pub(crate) in_line: Option<Time>,
    pub(crate) is_in_line: &'a dyn Fn(SessionId) -> bool,
    pub(crate) uploads: &'a Uploads,
    /// When it last heard the voter that has been silent for longest, if any is.
    pub(crate) silent_since: Option<Time>,
    /// Whether some session is older than the election. One push of its client does not show that it has sent all again.
    pub(crate) has_older_session: &'a dyn Fn() -> bool,
    /// Those whose rows expire, and that the team may push to.
    pub(crate) tables_of: &'a dyn Fn(Team) -> Vec<TableId>,
    /// How many a second must look at, unless no table's rows expire.
    pub(crate) rows: &'a dyn Fn() -> Option<u64>,
}

/// The granted pushes that had not arrived when a term ended. If the replica leads again, their clients cannot tell it of them,
/// because their words wait behind those pushes. Nor can an entry node, before level 4.
#[derive(Default)]
pub(crate) struct Granted(BTreeMap<Team, Awaited>);

/// Decides when the shard's age may be raised. It lives as long as one term of leadership.
pub(crate) struct Aging {
    /// The last sweep that this leader has proposed.
    last: Option<Sweep>,
    lag_s: u32,
    table_lags_s: BTreeMap<TableId, u32>,
    second_ends: Time,
    /// Whether a push has entered the log in this second.
    has_taken_push: bool,
    has_ever_taken_push: bool,
    awaited: BTreeMap<Team, Awaited>,
    /// Whoever has come by then may have waited at the last leader.
    all_back: Time,
    /// The last time in which some voter was silent.
    silence: Range<Time>,
    /// Whether the shard is a child that has opened in this term.
    has_opened: bool,
    /// Since when the oldest of the awaited pushes has waited.
    awaited_since: Option<Time>,
}

impl Aging {
    pub(crate) fn after_election(now: Time) -> Self {
        Self {
            last: None,
            lag_s: 0,
            table_lags_s: BTreeMap::new(),
            second_ends: now + SECOND,
            has_taken_push: false,
            has_ever_taken_push: false,
            awaited: BTreeMap::new(),
            all_back: now + RETRY_PATIENCE,
            silence: now..now,
            has_opened: false,
            awaited_since: None,
        }
    }

    /// For a child. Its parent may just have counted a second, and the workers have yet to find it.
    pub(crate) fn after_opening(now: Time) -> Self {
        Self { has_opened: true, ..Self::after_election(now) }
    }

    /// Whether a child has yet to sweep the rows with these lifetimes once. It must not hand them on before, since its own child
    /// would wait for the workers anew, and a large split could keep them for as long as it lasts.
    pub(crate) fn owes_pass(&self, now: Time, lifetimes_s: impl Iterator<Item = u32>) -> bool {
        let mut passes_s = lifetimes_s.map(Sweep::pass_s).filter(|pass_s| *pass_s <= MAX_AWAITED_PASS_S);
        // Seconds run a little slow, and a pass may begin at the end of one.
        self.has_opened && passes_s.any(|pass_s| now < self.all_back + SECOND * (pass_s + pass_s / 8 + 2))
    }

    pub(crate) fn take_granted(&mut self) -> Granted {
        self.awaited.values_mut().for_each(Awaited::keep_only_granted);
        Granted(std::mem::take(&mut self.awaited))
    }

    /// Just after the election.
    pub(crate) fn inherit(&mut self, granted: Granted) {
        self.awaited = granted.0;
    }

    /// A push has yet to enter the log. See [`Awaited::add`].
    pub(crate) fn await_push(&mut self, upload: Range<Time>, team: Team, attempt: Attempt, sessions: usize) {
        self.awaited.entry(team).or_default().add(upload, attempt, sessions);
    }

    /// Since when the client has tried without getting a push into the log.
    pub(crate) fn unserved_since(&self, session: SessionId) -> Option<Time> {
        self.awaited.values().filter_map(|it| it.unserved_since(session)).min()
    }

    /// An offer has been answered.
    pub(crate) fn answered(&mut self, now: Time, session: SessionId) {
        self.awaited.values_mut().for_each(|it| it.renew(now, session));
    }

    pub(crate) fn granted(&mut self, now: Time, session: SessionId, grant: Grant) {
        self.answered(now, session);
        self.awaited.values_mut().for_each(|it| it.granted(session, grant));
    }

    /// See [`Awaited::arrived`].
    pub(crate) fn arrived(&mut self, tag: PushTag) {
        self.awaited.values_mut().for_each(|it| it.arrived(tag));
    }

    /// A push has entered the log, to be saved or refused. Either keeps its rows.
    pub(crate) fn logged(&mut self, now: Time, tag: PushTag) {
        (self.has_taken_push, self.has_ever_taken_push) = (true, true);
        self.awaited.values_mut().for_each(|it| it.logged(now, tag));
    }

    /// For how long some rows have been kept for an awaited push. Nothing tells a client that never sends its push from one whose link
    /// loses it, so only an operator can end that.
    pub(crate) fn wait(&self, now: Time) -> Duration {
        self.awaited_since.map_or(Duration::ZERO, |since| now - since.min(now))
    }

    /// The sweep that is due, if any.
    pub(crate) fn poll(&mut self, now: Time, shard: &AgingFacts) -> Option<Command> {
        if let Some(since) = shard.silent_since.filter(|_| shard.may_lag) {
            let is_same = !self.unseen_wait(now).is_zero();
            self.silence = if is_same { self.silence.start.min(since) } else { since }..now;
        }
        let sweep = self.last.and_then(Sweep::next_part).or_else(|| self.begin_second(now, shard))?;
        self.last = Some(sweep);
        Some(if self.lag_s == 0 && self.table_lags_s.is_empty() {
            Command::Sweep(sweep)
        } else {
            Command::LaggingSweep {
                sweep,
                lag_s: self.lag_s,
                table_lags_s: Vec::from_iter(self.table_lags_s.clone()),
            }
        })
    }

    fn begin_second(&mut self, now: Time, shard: &AgingFacts) -> Option<Sweep> {
        let is_next = self.last.is_none_or(|last| last.age_s <= shard.age_s);
        if now < self.second_ends || !is_next {
            return None;
        }
        if now < self.all_back && self.has_ever_taken_push && !(shard.has_older_session)() {
            self.all_back = now;
        }
        let review = |(team, it): (&Team, &mut Awaited)| {
            Some((*team, it.review(now, shard.uploads, shard.is_in_line)?))
        };
        let mut waits = BTreeMap::from_iter(self.awaited.iter_mut().filter_map(review));
        self.awaited.retain(|team, _| waits.contains_key(team));
        let is_confined = |team: &Team| shard.may_lag && *team != Team::UNCONFINED;
        let inherited = (now < self.all_back).then(Time::default);
        // An upload may be for another shard, so it is no sign that this one saves nothing.
        let has_waiting_push = shard.in_line.or(inherited).is_some() || !waits.keys().all(is_confined);
        merge(&mut waits, shard.uploads.holds().clone());
        self.awaited_since = waits.values().copied().min();
        let (confined, others): (BTreeMap<_, _>, _) =
            waits.into_iter().partition(|(team, _)| is_confined(team));
        let since = others.into_values().chain(shard.in_line).chain(inherited).min();
        let unseen_s = self.unseen_wait(now).as_secs_f64().ceil() as u32;
        self.lag_s = since.map_or(0, |since| self.lag_since_s(since)).saturating_add(unseen_s);
        if (has_waiting_push && !self.has_taken_push) || (self.lag_s > 0 && !shard.may_lag) {
            return None;
        }
        self.table_lags_s.clear();
        for (team, since) in confined {
            let lag_s = self.lag_since_s(since).saturating_add(unseen_s);
            for table in (lag_s > self.lag_s).then(|| (shard.tables_of)(team)).into_iter().flatten() {
                let most_s = self.table_lags_s.entry(table).or_default();
                *most_s = lag_s.max(*most_s);
            }
        }
        (self.second_ends, self.has_taken_push) = (now + SECOND, false);
        let parts = (shard.rows)()?.div_ceil(PART_ROWS).clamp(1, MAX_PARTS) as u8;
        Some(Sweep::first(shard.age_s.saturating_add(1), parts))
    }

    /// For how long a push may have lain at a silent voter. One that returns has as long again to pass on what it has.
    fn unseen_wait(&self, now: Time) -> Duration {
        let wait = |until: Time| (until - self.silence.start).min(RETRY_PATIENCE);
        if now < self.silence.end + wait(self.silence.end) { wait(now) } else { Duration::ZERO }
    }

    fn lag_since_s(&self, since: Time) -> u32 {
        if since <= self.all_back {
            return u32::MAX;
        }
        (self.second_ends - since.min(self.second_ends)).as_secs_f64().ceil() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_UPLOADS: &Uploads = &Uploads::new();
    const IDLE: AgingFacts = AgingFacts {
        age_s: 0,
        may_lag: true,
        in_line: None,
        silent_since: None,
        uploads: NO_UPLOADS,
        is_in_line: &|_| false,
        has_older_session: &|| false,
        tables_of: &|_| vec![TableId(1)],
        rows: &|| Some(0),
    };

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    /// Unless the age stands still.
    fn lag_s(aging: &mut Aging, ms: u64, shard: &AgingFacts) -> Option<u32> {
        let age_s = aging.last.map_or(0, |last| last.age_s);
        aging.poll(at(ms), &AgingFacts { age_s, ..*shard }).map(|_| aging.lag_s)
    }

    fn lag_beside_pushes_s(aging: &mut Aging, ms: u64, shard: &AgingFacts) -> Option<u32> {
        aging.logged(at(ms), push(1));
        lag_s(aging, ms, shard)
    }

    fn push(key: u64) -> PushTag {
        PushTag { session: SessionId { index: 1, key }, sequence: 0, answered_below: 0 }
    }

    /// Its next second ends at 2 s.
    fn settled() -> Aging {
        let mut aging = Aging::after_election(at(0));
        assert_eq!([999, 1000].map(|ms| lag_beside_pushes_s(&mut aging, ms, &IDLE)), [None, Some(0)]);
        aging
    }

    #[test]
    fn a_new_leader_deletes_nothing_until_all_clients_could_be_back() {
        let [idle, busy] = &mut [(); 2].map(|()| Aging::after_election(at(0)));
        assert_eq!([11_999, 12_000].map(|ms| lag_s(idle, ms, &IDLE)), [None, Some(0)]);
        let shard = AgingFacts { has_older_session: &|| true, ..IDLE };
        assert_eq!(
            [11_000, 12_000].map(|ms| lag_beside_pushes_s(busy, ms, &shard)),
            [Some(u32::MAX), Some(0)]
        );
    }

    #[test]
    fn a_child_sweeps_its_rows_before_it_hands_them_on() {
        let owes = |aging: &Aging, ms, lifetime_s| aging.owes_pass(at(ms), [lifetime_s].into_iter());
        let child = &Aging::after_opening(at(0));
        assert_eq!([14_999, 15_000].map(|ms| owes(child, ms, 4)), [true, false]);
        assert!(!owes(child, 0, 86_400) && !owes(&Aging::after_election(at(0)), 0, 4));
    }

    #[test]
    fn a_teams_push_holds_back_only_the_sweeps_of_its_tables() {
        let (aging, team) = (&mut settled(), Team::of("ads."));
        aging.await_push(at(1900)..at(1900), team, push(2).into(), 0);
        assert_eq!(
            lag_s(aging, 2000, &AgingFacts { may_lag: false, ..IDLE }),
            None,
            "level 1 cannot spare a table"
        );
        for second in 2..10 {
            assert_eq!(lag_s(aging, 1000 * second, &IDLE), Some(0), "other teams' rows stay");
            assert_eq!(aging.table_lags_s, [(TableId(1), second as u32 - 1)].into());
        }
        aging.logged(at(9500), push(2));
        assert!(lag_s(aging, 14_000, &IDLE) == Some(0) && aging.table_lags_s.is_empty());
    }

    #[test]
    fn a_second_is_counted_once_the_one_before_is_applied() {
        let aging = &mut settled();
        assert_eq!(aging.poll(at(9000), &IDLE), None, "sweeps pile up in the log");
        assert_eq!(
            aging.poll(at(9000), &AgingFacts { age_s: 1, ..IDLE }),
            Some(Command::Sweep(Sweep::first(2, 1)))
        );
    }

    #[test]
    fn a_sweep_lags_by_the_wait_in_line_or_else_takes_its_turn() {
        let line = |ms, may_lag| AgingFacts { in_line: Some(at(ms)), may_lag, ..IDLE };
        let aging = &mut settled();
        assert_eq!(
            [2000, 3000].map(|ms| lag_beside_pushes_s(aging, ms, &line(1999, true))),
            [Some(1), Some(2)]
        );
        assert_eq!(
            [3999, 4000].map(|ms| lag_beside_pushes_s(aging, 60_000, &line(ms, false))),
            [None, Some(0)]
        );
    }

    #[test]
    fn a_push_that_is_turned_away_holds_back_sweeps_whether_or_not_others_get_through() {
        let aging = &mut settled();
        aging.await_push(at(1900)..at(1900), Team::UNCONFINED, push(2).into(), 0);
        assert_eq!(lag_beside_pushes_s(aging, 2000, &IDLE), Some(1), "rows go while a push is turned away");
        assert_eq!([13_899, 13_900].map(|ms| lag_s(aging, ms, &IDLE)), [None, Some(0)]);
    }
}
