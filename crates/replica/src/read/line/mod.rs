//! Admits pulls: rows are gathered only when their answer can be sent, and nobody who waits for that is passed for ever.
//!
//! An answer is some thirty times as large as its keys. So workers that pull at once could fill the node's memory and its link, and
//! everybody's probes and pushes would wait behind that. Here the pulls [wait](waiters) instead, while [flights] has no room.
//!
//! A pull meets its replica only when its turn has come, so its rows are as fresh as any, and one that was cancelled costs nothing.
//! Connections take turns, in [lanes](rooms) that get equal bytes. So small pulls pass large ones, and readers and trainers pass
//! each other. Within a lane, only those who wait behind slow links are passed. A client that waits gets [notices].
//!
//! The driver owns the line, since it knows the sockets.

mod flights;
mod notices;
mod prospects;
mod rooms;
#[cfg(test)]
mod tests;
mod waiters;

use std::time::Duration;

use embedps_protocol::{Request, ShardId, Time};

pub use self::flights::Undelivered;
use self::flights::{Flights, SLOW_LOOK_PERIOD};
use self::notices::Notices;
pub use self::prospects::Prospects;
use self::rooms::{LANES, Room};
use self::waiters::Waiters;
use crate::ConnectionId;

/// What a connection's turn is charged beside its bytes.
pub const TURN_COST_BYTES: usize = 8 << 10;
/// The bits of an ID in which a client's copies of one pull differ.
pub(super) const ATTEMPT_BITS: u32 = 16;

/// The bounds of a [`PullLine`].
#[derive(Clone, Copy, Debug)]
pub struct LineLimits {
    /// The bound on answers that are moving towards a crowd.
    pub window_bytes: usize,
    /// The bound on the undelivered answers of one kind, stalled ones included. All kinds together have twice as much.
    pub bound_bytes: usize,
    /// The bound on the keys of waiting pulls.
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
    /// They wait, except those with these IDs. They are to be declined, since their client has too many others waiting.
    Queued(Vec<u64>),
}

/// What the driver is to do for a connection whose pulls wait.
#[derive(Debug, Default, PartialEq)]
pub struct Notice {
    /// The client is to be told that these wait, and that it will hear more within `wait`.
    pub waiting: Vec<u64>,
    #[allow(missing_docs)]
    pub wait: Duration,
    /// These are to be declined as `Busy`, so that the client sends their keys again.
    pub called: Vec<u64>,
    /// These are to be handed to the node, which will decline them, since their shard has stopped serving.
    pub hopeless: Vec<MeasuredPull>,
}

/// The pulls that wait at one node.
pub struct PullLine {
    flights: Flights,
    waiters: Waiters,
    notices: Notices,
    /// What each lane has been served, and that count for the lane of the last turn, as that began.
    served_bytes: [u64; LANES],
    last_served_bytes: u64,
}

impl PullLine {
    /// An empty line.
    pub fn new(limits: LineLimits) -> Self {
        let (flights, waiters) = (Flights::new(limits), Waiters::new(limits.key_bytes));
        Self { flights, waiters, notices: Notices::default(), served_bytes: [0; LANES], last_served_bytes: 0 }
    }

    /// Whether the node has a crowd of clients. That changes only the size of the window.
    pub fn note_crowd(&mut self, is_crowd: bool) {
        self.flights.is_crowd = is_crowd;
    }

    /// The bound on answers that are moving towards their clients.
    pub fn window_bytes(&self) -> usize {
        self.flights.window_bytes()
    }

    /// Takes the pulls that have come together on one connection.
    pub fn enter(&mut self, now: Time, puller: Puller, pulls: Vec<MeasuredPull>) -> QueueOutcome {
        let (connection, bytes) = (puller.connection, pulls.iter().map(|it| it.1).sum());
        let room = self.flights.room_for(connection, bytes, puller.is_reader);
        // A turn ends with the pull that fills it.
        let is_one_turn = bytes - pulls.last().map_or(0, |it| it.1) < self.flights.spare_bytes(connection);
        if self.waiters.is_empty() && is_one_turn && self.flights.is_open(room) {
            self.waiters.use_place(connection, &pulls);
            self.flights.add(now, connection, room, bytes);
            return QueueOutcome::Admitted(pulls);
        }
        if !self.waiters.has_any(room) {
            self.notices.note_first(now, room);
        }
        let ids = Vec::from_iter(pulls.iter().map(|it| it.0.id));
        let declined = self.waiters.add(&self.flights, puller, pulls);
        if let Some(wait) = self.expected_wait(connection).filter(|_| puller.takes_notices) {
            self.notices.add(now, connection, ids, wait);
        }
        QueueOutcome::Queued(declined)
    }

    /// Drops a pull that nobody waits for any more.
    pub fn cancel(&mut self, connection: ConnectionId, id: u64) {
        self.waiters.take_out(&self.flights, connection, |pull, _| pull == id);
        self.end_notices_if_done(connection);
    }

    /// Drops the pulls of a connection that has ended.
    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiters.forget(connection);
        self.notices.forget(connection);
        self.flights.forget(connection);
    }

    /// Whether the driver should [look](Self::look) at once, now that pulls have entered.
    pub fn needs_look(&self) -> bool {
        !self.waiters.is_empty() || self.flights.is_half_full()
    }

    /// The longest that the driver may let pass before it looks, and gives out turns and notices.
    pub fn look_period(&self) -> Option<Duration> {
        match self.waiters.is_empty() {
            true => (!self.flights.is_empty()).then_some(SLOW_LOOK_PERIOD),
            false => Some(Duration::from_millis(1)),
        }
    }

    /// Frees the room of what has been delivered. Returns a connection that the driver must end, since it keeps others waiting.
    pub fn look(
        &mut self,
        now: Time,
        undelivered: impl FnMut(ConnectionId) -> Option<Undelivered>,
    ) -> Option<ConnectionId> {
        for connection in self.flights.look(now, undelivered) {
            self.waiters.refile(&self.flights, connection);
        }
        let hoarder = Room::all()
            .find_map(|room| self.flights.hoarder(now, room).filter(|_| self.front(room).is_some()))?;
        self.forget(hoarder);
        self.flights.recount();
        Some(hoarder)
    }

    /// The pulls that are to be served next, if there is room.
    pub fn next_turn(&mut self, now: Time) -> Option<(ConnectionId, Vec<MeasuredPull>)> {
        let fronts = (0..LANES).filter(|_| !self.waiters.is_empty()).filter_map(|lane| self.next_of(lane));
        let (room, connection) = fronts.min_by_key(|(room, _)| self.served_bytes[room.lane])?;
        let mut pulls =
            self.waiters.take_turn(&self.flights, connection, self.flights.spare_bytes(connection));
        // Marked as relayed, so that a pull is not redirected after it has waited.
        pulls.iter_mut().for_each(|it| it.0.relay = true);
        let bytes = pulls.iter().map(|it| it.1).sum();
        self.flights.add(now, connection, room, bytes);
        self.last_served_bytes = self.last_served_bytes.max(self.served_bytes[room.lane]);
        self.served_bytes[room.lane] = self.last_served_bytes + (bytes + TURN_COST_BYTES) as u64;
        self.notices.note_turn(now, room);
        self.end_notices_if_done(connection);
        Some((connection, pulls))
    }

    /// The next notice that is due. Call it after the turns. `has_lapsed` says whether a shard has stopped serving.
    pub fn next_notice(
        &mut self,
        now: Time,
        mut has_lapsed: impl FnMut(ShardId) -> bool,
    ) -> Option<(ConnectionId, Notice)> {
        let (connection, notice) = if let Some(connection) = self.notices.next_due(now) {
            let expected_wait = self.expected_wait(connection).unwrap_or_default();
            let (hopeless, called) = self
                .waiters
                .take_out(&self.flights, connection, |_, shard| shard.is_none_or(&mut has_lapsed));
            let mut waiting = self.waiters.ids(connection);
            let wait = self.notices.tell(now, connection, &mut waiting, expected_wait)?;
            (connection, Notice { waiting, wait, called, hopeless })
        } else {
            let (connection, called) = self.waiters.next_call(&self.flights, now)?;
            (connection, Notice { called, ..Notice::default() })
        };
        self.end_notices_if_done(connection);
        Some((connection, notice))
    }

    /// The bytes of the keys of all waiting pulls.
    pub fn key_bytes(&self) -> usize {
        self.waiters.key_bytes()
    }

    /// The room's first connection that could take an answer, with its ticket.
    fn front(&self, room: Room) -> Option<(u64, ConnectionId)> {
        self.waiters.ready(room).find(|(_, connection)| self.flights.spare_bytes(*connection) > 0)
    }

    fn next_of(&self, lane: usize) -> Option<(Room, ConnectionId)> {
        let rooms = Room::of_lane(lane).into_iter();
        let hopeful = rooms.filter(|room| self.flights.is_open(*room) || !self.flights.is_held_up(*room));
        let (room, (_, connection)) =
            hopeful.filter_map(|it| Some((it, self.front(it)?))).min_by_key(|it| it.1)?;
        self.flights.is_open(room).then_some((room, connection))
    }

    fn expected_wait(&self, connection: ConnectionId) -> Option<Duration> {
        self.waiters.position(connection).map(|it| self.notices.expected_wait(it))
    }

    fn end_notices_if_done(&mut self, connection: ConnectionId) {
        if self.waiters.position(connection).is_none() {
            self.notices.forget(connection);
        }
    }
}
