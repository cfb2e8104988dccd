//! When a client that waits is told so.
//!
//! It is told by when it will hear more, and does nothing until then. That is a little beyond its expected turn, and at least
//! doubles its wait. So a notice or two are all that a wait costs, and a node that stops is soon found out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::Time;

use super::rooms::{ByRoom, Room};
use crate::ConnectionId;

/// A pull that is expected to wait less than this gets no notice until it has waited that long.
const UNTOLD_WAIT: Duration = Duration::from_millis(10);
/// The least and the most time between two notices.
const MIN_NOTICE_PERIOD: Duration = Duration::from_millis(50);
pub(super) const MAX_NOTICE_PERIOD: Duration = Duration::from_secs(10);
/// The most time that a notice adds for the next notice, or the answer, to reach the client.
const MAX_TRAVEL: Duration = Duration::from_secs(2);
/// The assumed time between two turns, until a room has measured its own.
const FIRST_TURN_TIME: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Notices {
    told: BTreeMap<ConnectionId, Told>,
    due: BTreeSet<(Time, ConnectionId)>,
    rates: ByRoom<Rate>,
}

/// What a waiting client knows. It lasts through the connection's turns, for as long as any of its pulls waits.
#[derive(Default)]
struct Told {
    since: Time,
    /// The IDs of the pulls that have come since the last notice.
    untold: Vec<u64>,
    renew_at: Time,
    until: Time,
    /// Its place in [`Notices::due`].
    due_at: Time,
}

struct Rate {
    /// That of the last turn, or when the first of the present waiters came.
    last: Time,
    /// A running mean of the time between two turns.
    turn_time: Duration,
}

impl Default for Rate {
    fn default() -> Self {
        Self { last: Time::default(), turn_time: FIRST_TURN_TIME }
    }
}

impl Notices {
    /// The room had nobody waiting until now.
    pub(super) fn note_first(&mut self, now: Time, room: Room) {
        self.rates[room].last = now;
    }

    pub(super) fn note_turn(&mut self, now: Time, room: Room) {
        let Rate { last, turn_time } = &mut self.rates[room];
        (*turn_time, *last) = ((*turn_time * 31 + (now - *last).min(MAX_TRAVEL)) / 32, now);
    }

    pub(super) fn expected_wait(&self, (room, turns): (Room, usize)) -> Duration {
        self.rates[room].turn_time * turns as u32
    }

    pub(super) fn add(
        &mut self,
        now: Time,
        connection: ConnectionId,
        ids: Vec<u64>,
        expected_wait: Duration,
    ) {
        let told = self.told.entry(connection).or_insert_with(|| Told { since: now, ..Told::default() });
        told.untold.extend(ids);
        let at = if expected_wait >= UNTOLD_WAIT { now } else { now.max(told.since + UNTOLD_WAIT) };
        self.tell_at(connection, at);
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        if let Some(told) = self.told.remove(&connection) {
            self.due.remove(&(told.due_at, connection));
        }
    }

    pub(super) fn next_due(&self, now: Time) -> Option<ConnectionId> {
        self.due.first().filter(|(at, _)| *at <= now).map(|(_, connection)| *connection)
    }

    /// Leaves those of the `waiting` pulls that are to be told now. Returns within which time they will hear more.
    pub(super) fn tell(
        &mut self,
        now: Time,
        connection: ConnectionId,
        waiting: &mut Vec<u64>,
        expected_wait: Duration,
    ) -> Option<Duration> {
        let told = self.told.get_mut(&connection)?;
        let untold = BTreeSet::from_iter(told.untold.drain(..));
        if now < told.renew_at {
            waiting.retain(|id| untold.contains(id));
        } else {
            let period =
                (expected_wait * 3 / 2).max(now - told.since).clamp(MIN_NOTICE_PERIOD, MAX_NOTICE_PERIOD);
            (told.renew_at, told.until) = (now + period, now + period + period.min(MAX_TRAVEL));
        }
        let (renew_at, wait) = (told.renew_at, told.until - now);
        self.tell_at(connection, renew_at);
        Some(wait)
    }

    fn tell_at(&mut self, connection: ConnectionId, at: Time) {
        let Some(told) = self.told.get_mut(&connection) else { return };
        self.due.remove(&(std::mem::replace(&mut told.due_at, at), connection));
        self.due.insert((at, connection));
    }
}
