//! Admits a crowd's pulls: rows are gathered only when their answer can be sent.
//!
//! An answer is some thirty times as large as its keys. So thousands of workers that pull at once would fill the node's sockets, and
//! everybody's probes and pushes would wait behind that. Here the pulls wait instead, as keys, while [flights] has no room.
//!
//! A pull meets its replica only when its turn has come, so its rows are as fresh as any, and one that was cancelled costs nothing.
//! Connections take turns, in lanes that get equal bytes. So small pulls pass large ones, and readers and trainers pass each other.
//!
//! A client that waits is told by when it will hear more, and does nothing until then. That is a little beyond its expected turn, and
//! at least doubles its wait. So a notice or two are all that a wait costs, and a node that stops is soon found out.
//!
//! The driver owns the line, since it knows the sockets. A few dozen clients need none.

mod flights;
mod prospects;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embedps_protocol::{Op, Request, Time};

pub use self::flights::Undelivered;
use self::flights::{Flights, SLOW_LOOK_PERIOD};
pub use self::prospects::Prospects;
use crate::ConnectionId;
use crate::asker::REQUEST_COST_BYTES;

/// The largest answers of each lane but the last.
const LANE_BYTES: [usize; 2] = [64 << 10, 4 << 20];
/// What a connection's turn is charged beside its bytes.
pub const TURN_COST_BYTES: usize = 8 << 10;
/// A pull that is expected to wait less than this gets no notice until it has waited that long.
const UNTOLD_WAIT: Duration = Duration::from_millis(10);
/// The least and the most time between two notices.
const MIN_NOTICE_PERIOD: Duration = Duration::from_millis(50);
const MAX_NOTICE_PERIOD: Duration = Duration::from_secs(10);
/// The most time that a notice adds for the next notice, or the answer, to reach the client.
const MAX_TRAVEL: Duration = Duration::from_secs(2);
/// The assumed time between two turns, until a lane has measured its own.
const FIRST_TURN_TIME: Duration = Duration::from_millis(2);
/// One connection may hold one part in this many of all waiting keys.
const KEY_PARTS: usize = 8;
/// The bits of an ID in which a client's copies of one pull differ.
pub(super) const ATTEMPT_BITS: u32 = 16;

/// The bounds of a [`PullLine`].
#[derive(Clone, Copy, Debug)]
pub struct LineLimits {
    /// The bound on answers that are moving towards their clients.
    pub window_bytes: usize,
    /// The bound on all undelivered answers, stalled ones included.
    pub bound_bytes: usize,
    /// The bound on the keys of waiting pulls. Read tokens stop at half of it.
    pub key_bytes: usize,
}

/// The client that some pulls come from.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Puller {
    pub connection: ConnectionId,
    pub is_reader: bool,
    /// A worker of level 2 cannot read an [`embedps_protocol::Answer::Queued`].
    pub takes_notices: bool,
}

/// A pull, with the bytes of its answer.
pub type MeasuredPull = (Request, usize);

/// What becomes of pulls that have just arrived.
#[derive(Debug)]
pub enum QueueOutcome {
    /// They are to be served now.
    Admitted(Vec<MeasuredPull>),
    /// They wait.
    Queued,
    /// They are to be declined, since too many keys wait.
    Full(Vec<MeasuredPull>),
}

/// The pulls that wait at one node.
pub struct PullLine {
    limits: LineLimits,
    flights: Flights,
    waiters: BTreeMap<ConnectionId, Waiter>,
    lanes: BTreeMap<LaneKey, Lane>,
    /// The [`Lane::served_bytes`] at which the last turn began.
    served_bytes: u64,
    notices: BTreeSet<(Time, ConnectionId)>,
    key_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct LaneKey {
    size: usize,
    is_reader: bool,
    is_slow: bool,
}

struct Lane {
    /// By their tickets.
    waiters: BTreeMap<u64, ConnectionId>,
    tickets: u64,
    served_bytes: u64,
    last_turn: Time,
    /// A running mean of the time between two turns.
    turn_time: Duration,
}

struct Waiter {
    puller: Puller,
    pulls: VecDeque<MeasuredPull>,
    key_bytes: usize,
    lane: LaneKey,
    ticket: u64,
    told: NoticeState,
}

/// What a waiting client knows. It lasts through the connection's turns, for as long as any of its pulls waits.
#[derive(Default)]
struct NoticeState {
    since: Time,
    /// The IDs of the pulls that have come since the last notice.
    untold: Vec<u64>,
    renew_at: Time,
    until: Time,
    /// Its place in [`PullLine::notices`].
    notice_at: Time,
}

/// A client is to be told that these pulls wait, and that it will hear more within this time.
#[derive(Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Notice {
    pub connection: ConnectionId,
    pub pulls: Vec<u64>,
    pub wait: Duration,
}

fn key_bytes((request, _): &MeasuredPull) -> usize {
    let Op::Pull { keys, claims, .. } = &request.op else { return REQUEST_COST_BYTES };
    REQUEST_COST_BYTES + keys.len() + size_of_val(&**claims)
}

/// A worker that cannot be told to wait takes its pull for lost, and sends it again.
fn is_copy_of(new: &Request, old: &Request) -> bool {
    let gist = |request: &Request| {
        let Op::Pull { shard, claims, tables_version, hedge: _, keys } = request.op.clone() else {
            return None;
        };
        Some((request.epoch, shard, claims, tables_version, keys))
    };
    new.id >> ATTEMPT_BITS == old.id >> ATTEMPT_BITS && gist(new) == gist(old)
}

impl PullLine {
    /// An empty line.
    pub fn new(limits: LineLimits) -> Self {
        let (flights, waiters, lanes, notices) = Default::default();
        Self { limits, flights, waiters, lanes, served_bytes: 0, notices, key_bytes: 0 }
    }

    /// Takes the pulls that have come together on one connection.
    pub fn enter(&mut self, now: Time, puller: Puller, pulls: Vec<MeasuredPull>) -> QueueOutcome {
        let (limits, connection) = (&self.limits, puller.connection);
        if self.waiters.is_empty()
            && self.flights.has_room(limits, self.flights.is_slow(connection))
            && self.flights.room_of(limits, connection) > 0
        {
            self.flights.add(limits, now, connection, pulls.iter().map(|it| it.1).sum());
            return QueueOutcome::Admitted(pulls);
        }
        let own_bytes = self.waiters.get(&connection).map_or(0, |it| it.key_bytes);
        if self.key_bytes >= limits.key_bytes / (1 + usize::from(puller.is_reader))
            || own_bytes >= limits.key_bytes / KEY_PARTS
        {
            return QueueOutcome::Full(pulls);
        }
        let ids = Vec::from_iter(pulls.iter().filter(|_| puller.takes_notices).map(|it| it.0.id));
        if !self.waiters.contains_key(&connection) {
            self.enlist(
                now,
                puller,
                pulls.into(),
                NoticeState { since: now, untold: ids, ..NoticeState::default() },
            );
            return QueueOutcome::Queued;
        }
        let waiter = self.waiters.get_mut(&connection).expect("it was just seen");
        waiter.told.untold.extend(ids);
        for pull in pulls {
            let mut old = waiter.pulls.iter_mut().filter(|_| !puller.takes_notices);
            let old = match old.find(|old| is_copy_of(&pull.0, &old.0)) {
                Some(old) => old,
                None => {
                    waiter.key_bytes += key_bytes(&pull);
                    self.key_bytes += key_bytes(&pull);
                    waiter.pulls.push_back(pull);
                    continue;
                }
            };
            // The copy asks for the same rows, and its client waits for either answer.
            old.0.id = pull.0.id;
        }
        self.tell_soon(now, connection);
        QueueOutcome::Queued
    }

    /// Removes and returns the connection's pulls that the caller picks.
    pub fn take_out(
        &mut self,
        connection: ConnectionId,
        mut is_picked: impl FnMut(&Request) -> bool,
    ) -> Vec<MeasuredPull> {
        let Some(waiter) = self.waiters.get_mut(&connection) else { return Vec::new() };
        let (picked, kept): (Vec<_>, Vec<_>) = waiter.pulls.drain(..).partition(|it| is_picked(&it.0));
        let picked_bytes: usize = picked.iter().map(key_bytes).sum();
        waiter.pulls = kept.into();
        waiter.key_bytes -= picked_bytes;
        self.key_bytes -= picked_bytes;
        if waiter.pulls.is_empty() {
            self.delist(connection);
        }
        picked
    }

    /// Drops the pulls of a connection that has ended.
    pub fn forget(&mut self, connection: ConnectionId) {
        self.delist(connection);
        self.flights.forget(&self.limits, connection);
    }

    /// Whether the driver should [look](Self::look), and give out turns and notices.
    pub fn needs_look(&self) -> bool {
        !self.waiters.is_empty() || self.flights.is_half_full(&self.limits)
    }

    /// The longest that the driver may then let pass before it does so again.
    pub fn look_period(&self) -> Duration {
        if self.waiters.is_empty() { SLOW_LOOK_PERIOD } else { Duration::from_millis(1) }
    }

    /// Frees the room of what has been delivered. Returns a connection that the driver must end, since it keeps others waiting.
    pub fn look(
        &mut self,
        now: Time,
        undelivered: impl FnMut(ConnectionId) -> Option<Undelivered>,
    ) -> Option<ConnectionId> {
        self.flights.look(&self.limits, now, undelivered);
        let hoarder = self.flights.hoarder(&self.limits, now).filter(|_| !self.waiters.is_empty())?;
        self.forget(hoarder);
        Some(hoarder)
    }

    /// The pulls that are to be served next, if there is room.
    pub fn next_turn(&mut self, now: Time) -> Option<(ConnectionId, Vec<MeasuredPull>)> {
        let (limits, flights) = (&self.limits, &mut self.flights);
        let open = self.lanes.iter_mut().filter(|(key, _)| flights.has_room(limits, key.is_slow));
        let fronts = open.filter_map(|(_, lane)| {
            let front = *lane.waiters.values().find(|it| flights.room_of(limits, **it) > 0)?;
            Some((lane, front))
        });
        let (lane, connection) = fronts.min_by_key(|(lane, _)| lane.served_bytes)?;
        let waiter = self.waiters.get_mut(&connection).expect("each in a lane waits");
        let (room_bytes, mut bytes, mut pulls) = (flights.room_of(limits, connection), 0, Vec::new());
        while bytes < room_bytes
            && let Some(mut pull) = waiter.pulls.pop_front()
        {
            // Marked as relayed, so that the pull is not redirected after it has waited.
            pull.0.relay = true;
            bytes += pull.1;
            pulls.push(pull);
        }
        flights.add(limits, now, connection, bytes);
        self.served_bytes = self.served_bytes.max(lane.served_bytes);
        lane.served_bytes = self.served_bytes + (bytes + TURN_COST_BYTES) as u64;
        lane.turn_time = (lane.turn_time * 31 + (now - lane.last_turn).min(MAX_TRAVEL)) / 32;
        lane.last_turn = now;

        let rest = self.delist(connection).filter(|it| !it.pulls.is_empty());
        rest.into_iter().for_each(|rest| self.enlist(now, rest.puller, rest.pulls, rest.told));
        Some((connection, pulls))
    }

    /// The next notice that is due.
    pub fn next_notice(&mut self, now: Time) -> Option<Notice> {
        let (_, connection) = *self.notices.first().filter(|(at, _)| *at <= now)?;
        let expected_wait = self.expected_wait(&self.waiters[&connection]);
        let Waiter { told, pulls, .. } = self.waiters.get_mut(&connection)?;
        let (untold, mut pulls) =
            (BTreeSet::from_iter(told.untold.drain(..)), Vec::from_iter(pulls.iter().map(|it| it.0.id)));
        if now < told.renew_at {
            pulls.retain(|id| untold.contains(id));
        } else {
            let period =
                (expected_wait * 3 / 2).max(now - told.since).clamp(MIN_NOTICE_PERIOD, MAX_NOTICE_PERIOD);
            (told.renew_at, told.until) = (now + period, now + period + period.min(MAX_TRAVEL));
        }
        let (renew_at, wait) = (told.renew_at, told.until - now);
        self.tell_at(connection, renew_at);
        Some(Notice { connection, pulls, wait })
    }

    /// The IDs of the connection's pulls.
    #[cfg(test)]
    fn waiting(&self, connection: ConnectionId) -> impl Iterator<Item = u64> {
        self.waiters.get(&connection).into_iter().flat_map(|it| &it.pulls).map(|it| it.0.id)
    }

    /// The bytes of the keys of all waiting pulls.
    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    fn expected_wait(&self, waiter: &Waiter) -> Duration {
        let lane = &self.lanes[&waiter.lane];
        let first = lane.waiters.first_key_value().map_or(waiter.ticket, |(ticket, _)| *ticket);
        lane.turn_time * (waiter.ticket - first + 1).min(lane.waiters.len() as u64) as u32
    }

    fn enlist(&mut self, now: Time, puller: Puller, pulls: VecDeque<MeasuredPull>, told: NoticeState) {
        let (connection, bytes) = (puller.connection, pulls.iter().map(|it| it.1).sum::<usize>());
        let size = LANE_BYTES.iter().take_while(|most| bytes > **most).count();
        let key = LaneKey { size, is_reader: puller.is_reader, is_slow: self.flights.is_slow(connection) };
        let lane = self.lanes.entry(key).or_insert_with(|| Lane {
            waiters: BTreeMap::new(),
            tickets: 0,
            served_bytes: 0,
            last_turn: now,
            turn_time: FIRST_TURN_TIME,
        });
        if lane.waiters.is_empty() {
            lane.last_turn = now;
        }
        lane.tickets += 1;
        lane.waiters.insert(lane.tickets, connection);
        let (key_bytes, ticket) = (pulls.iter().map(key_bytes).sum(), lane.tickets);
        self.key_bytes += key_bytes;
        let waiter = Waiter { puller, pulls, key_bytes, lane: key, ticket, told };
        self.waiters.insert(connection, waiter);
        self.tell_soon(now, connection);
    }

    fn delist(&mut self, connection: ConnectionId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&connection)?;
        self.lanes.get_mut(&waiter.lane)?.waiters.remove(&waiter.ticket);
        self.notices.remove(&(waiter.told.notice_at, connection));
        self.key_bytes -= waiter.key_bytes;
        Some(waiter)
    }

    fn tell_soon(&mut self, now: Time, connection: ConnectionId) {
        let waiter = &self.waiters[&connection];
        let NoticeState { since, untold, renew_at, .. } = &waiter.told;
        let at = match self.expected_wait(waiter) >= UNTOLD_WAIT {
            _ if untold.is_empty() => *renew_at,
            true => now,
            false => now.max(*since + UNTOLD_WAIT),
        };
        self.tell_at(connection, at);
    }

    fn tell_at(&mut self, connection: ConnectionId, at: Time) {
        let Some(waiter) = self.waiters.get_mut(&connection).filter(|it| it.puller.takes_notices) else {
            return;
        };
        self.notices.remove(&(std::mem::replace(&mut waiter.told.notice_at, at), connection));
        self.notices.insert((at, connection));
    }
}
