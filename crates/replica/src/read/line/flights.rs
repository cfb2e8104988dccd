//! Counts the answers that are on their way to clients, until those have confirmed them.
//!
//! Two things are scarce. One is memory: a [room](super::rooms) may hold as much as all rooms together leave free, and a little in
//! any case. The other is the link: answers that move share a *window*, of which each room has a little in any case too. An answer
//! that has stalled, or has lingered for a second, leaves the window to others.
//!
//! An answer that is on its way cannot be taken back. So a connection shares a room with the quick ones only once it has taken an
//! answer of about that size promptly. If stalled answers fill a room, the client that has not read for longest is disconnected.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embedps_protocol::Time;

use super::LineLimits;
use super::rooms::{ByRoom, Pace, Room};
use crate::ConnectionId;

const LINGER: Duration = Duration::from_secs(1);
/// How often the answers outside the window are looked at, and all answers while nobody waits.
pub(super) const SLOW_LOOK_PERIOD: Duration = Duration::from_millis(20);
/// A larger answer is written bit by bit, so one turn counts for at most this part of the window.
const WINDOW_PARTS: usize = 4;
/// Each room has one part in so many of the window and of the bound, whatever the others hold.
const OWN_PARTS: usize = 16;
/// A connection is quick for answers up to so many times the largest that it has taken promptly.
const TRUSTED_GROWTH: usize = 2;

/// What a connection has yet to deliver.
#[derive(Clone, Copy, Debug, Default)]
pub struct Undelivered {
    /// Being gathered, queued, or in the socket.
    pub bytes: usize,
    /// The client does not read them, or does not confirm them.
    pub is_stalled: bool,
}

pub(super) struct Flights {
    limits: LineLimits,
    pub(super) is_crowd: bool,
    flights: BTreeMap<ConnectionId, Flight>,
    records: BTreeMap<ConnectionId, Record>,
    /// Each look counts them anew, and in between they only grow.
    sums: Sums,
    next_slow_look: Time,
}

#[derive(Default)]
struct Flight {
    /// In the order in which they are delivered.
    turns: VecDeque<Turn>,
    bytes: usize,
    stalled_since: Option<Time>,
}

struct Turn {
    room: Room,
    since: Time,
    bytes: usize,
    left_bytes: usize,
    lingers: bool,
}

/// What is known of a connection's link.
#[derive(Clone, Copy, Default, PartialEq)]
struct Record {
    /// The largest turn that was delivered promptly, since the last that lingered.
    prompt_bytes: usize,
    has_lingered: bool,
}

#[derive(Default)]
struct Sums {
    rooms: ByRoom<Held>,
    all_bytes: usize,
    /// The window's bytes, of trainers and of readers.
    moving_bytes: [usize; 2],
    /// What moves over links that are known to be slow, lingering or not.
    slow_bytes: usize,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    moving_bytes: usize,
    stalled_bytes: usize,
    has_lingering: bool,
}

impl Sums {
    fn count(&mut self, window_bytes: usize, turn: &Turn, is_stalled: bool) {
        let bytes = turn.left_bytes;
        let (held, weight) = (&mut self.rooms[turn.room], bytes.min(window_bytes / WINDOW_PARTS));
        held.bytes += bytes;
        held.has_lingering |= turn.lingers;
        self.all_bytes += bytes;
        if is_stalled {
            return held.stalled_bytes += bytes;
        }
        if !turn.lingers {
            held.moving_bytes += weight;
            self.moving_bytes[usize::from(turn.room.is_for_readers())] += weight;
        }
        if turn.lingers || turn.room.pace == Pace::Slow {
            self.slow_bytes += weight;
        }
    }
}

impl Flight {
    fn is_in_window(&self) -> bool {
        self.stalled_since.is_none() && self.turns.back().is_some_and(|it| !it.lingers)
    }

    fn update(&mut self, now: Time, left: Option<Undelivered>, record: &mut Record) {
        let Undelivered { bytes, is_stalled } = left.unwrap_or_default();
        // The last turn stays for as long as anything is undelivered. Other answers on the connection count towards the first.
        while self.turns.len() > usize::from(left.is_some())
            && let Some(turn) = self.turns.pop_front_if(|it| self.bytes - it.left_bytes >= bytes)
        {
            self.bytes -= turn.left_bytes;
            record.prompt_bytes = record.prompt_bytes.max(if turn.lingers { 0 } else { turn.bytes });
        }
        if let Some(first) = self.turns.front_mut() {
            first.left_bytes = bytes - (self.bytes - first.left_bytes);
        }
        for turn in self.turns.iter_mut().filter(|it| !it.lingers && now - it.since >= LINGER) {
            (turn.lingers, *record) = (true, Record { prompt_bytes: 0, has_lingered: true });
        }
        (self.bytes, self.stalled_since) = (bytes, is_stalled.then(|| self.stalled_since.unwrap_or(now)));
    }
}

impl Flights {
    pub(super) fn new(limits: LineLimits) -> Self {
        let (flights, records, sums, next_slow_look) = Default::default();
        Self { limits, is_crowd: false, flights, records, sums, next_slow_look }
    }

    /// A few dozen connections share a link well by themselves, and it may take them all to fill it. So only memory bounds them.
    pub(super) fn window_bytes(&self) -> usize {
        if self.is_crowd { self.limits.window_bytes } else { self.limits.bound_bytes }
    }

    /// A connection is given no more while it has so much under way.
    pub(super) fn turn_bytes(&self) -> usize {
        self.window_bytes() / WINDOW_PARTS
    }

    pub(super) fn is_empty(&self) -> bool {
        self.flights.is_empty()
    }

    pub(super) fn room_for(&self, connection: ConnectionId, bytes: usize, is_reader: bool) -> Room {
        let pace = match self.records.get(&connection).copied().unwrap_or_default() {
            record if bytes <= TRUSTED_GROWTH * record.prompt_bytes => Pace::Quick,
            Record { has_lingered: true, .. } => Pace::Slow,
            _ => Pace::Untried,
        };
        Room::new(bytes, is_reader, pace)
    }

    fn has_memory(&self, room: Room) -> bool {
        let bound_bytes = self.limits.bound_bytes;
        let free_bytes = (2 * bound_bytes).saturating_sub(self.sums.all_bytes);
        self.sums.rooms[room].bytes < free_bytes.max(bound_bytes / OWN_PARTS)
    }

    pub(super) fn is_open(&self, room: Room) -> bool {
        let (held, window_bytes) = (&self.sums.rooms[room], self.window_bytes());
        // Readers may be resting for training's sake, so to trainers they take at most half of the window.
        let [trainers_bytes, readers_bytes] = self.sums.moving_bytes;
        let readers_bytes =
            if room.is_for_readers() { readers_bytes } else { readers_bytes.min(window_bytes / 2) };
        let is_slow = room.pace == Pace::Slow;
        let has_window = trainers_bytes + readers_bytes < window_bytes
            && (!is_slow || self.sums.slow_bytes < window_bytes / 2);
        let own_bytes = if is_slow { held.bytes - held.stalled_bytes } else { held.moving_bytes };
        self.has_memory(room) && (has_window || own_bytes * OWN_PARTS < window_bytes)
    }

    /// Whether the room may stay closed for long, so that the rest of its lane should not wait for it.
    pub(super) fn is_held_up(&self, room: Room) -> bool {
        let held = &self.sums.rooms[room];
        room.pace == Pace::Slow || held.has_lingering || held.stalled_bytes > 0
    }

    pub(super) fn is_half_full(&self) -> bool {
        self.sums.moving_bytes.iter().sum::<usize>() >= self.window_bytes() / 2
    }

    /// How much more the connection may be given now.
    pub(super) fn spare_bytes(&self, connection: ConnectionId) -> usize {
        match self.flights.get(&connection) {
            Some(flight) if flight.stalled_since.is_some() => 0,
            flight => self.turn_bytes().saturating_sub(flight.map_or(0, |it| it.bytes)),
        }
    }

    pub(super) fn add(&mut self, now: Time, connection: ConnectionId, room: Room, bytes: usize) {
        let turn = Turn { room, since: now, bytes, left_bytes: bytes, lingers: false };
        self.sums.count(self.window_bytes(), &turn, false);
        let flight = self.flights.entry(connection).or_default();
        flight.bytes += bytes;
        flight.turns.push_back(turn);
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.records.remove(&connection);
        self.flights.remove(&connection);
    }

    /// Returns the connections whose pace may have changed.
    pub(super) fn look(
        &mut self,
        now: Time,
        mut undelivered: impl FnMut(ConnectionId) -> Option<Undelivered>,
    ) -> Vec<ConnectionId> {
        let (looks_at_all, mut changed) = (now >= self.next_slow_look, Vec::new());
        if looks_at_all {
            self.next_slow_look = now + SLOW_LOOK_PERIOD;
        }
        self.flights.retain(|connection, flight| {
            if looks_at_all || flight.is_in_window() {
                let record = self.records.entry(*connection).or_default();
                let before = *record;
                flight.update(now, undelivered(*connection), record);
                changed.extend((*record != before).then_some(*connection));
            }
            !flight.turns.is_empty()
        });
        self.recount();
        changed
    }

    pub(super) fn recount(&mut self) {
        let (window_bytes, mut sums) = (self.window_bytes(), Sums::default());
        for Flight { turns, stalled_since, .. } in self.flights.values() {
            turns.iter().for_each(|turn| sums.count(window_bytes, turn, stalled_since.is_some()));
        }
        self.sums = sums;
    }

    /// The connection that must end, so that those who wait for this room can be served.
    pub(super) fn hoarder(&self, now: Time, room: Room) -> Option<ConnectionId> {
        let held = &self.sums.rooms[room];
        if self.has_memory(room) || 2 * held.stalled_bytes <= held.bytes {
            return None;
        }
        let in_room = self.flights.iter().filter(|(_, it)| it.turns.iter().any(|turn| turn.room == room));
        let (since, connection) = in_room.filter_map(|(id, it)| Some((it.stalled_since?, *id))).min()?;
        (now - since >= LINGER).then_some(connection)
    }
}
