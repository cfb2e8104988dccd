//! The connections whose pulls wait, in the order of their tickets, and the bound on their keys.
//!
//! Nobody loses a place for lack of memory. If too many keys wait, the pulls at the back become *stubs*, which have no keys. Their
//! clients notice nothing of that. Once there is memory again, the first in line is *called*: it is told `Busy`, sends its pulls
//! again, and gets its old ticket back. Each [room](super::rooms) can keep some keys, whatever the others hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embedps_protocol::{Op, Request, ShardId, Time};

use super::flights::Flights;
use super::rooms::{ByRoom, Room};
use super::{ATTEMPT_BITS, MeasuredPull, Puller};
use crate::ConnectionId;
use crate::asker::REQUEST_COST_BYTES;

/// One connection may hold one part in this many of the bound, and so may all stubs together.
const CONNECTION_PARTS: usize = 8;
/// Each room may hold one part in this many, or else one connection's keys.
const OWN_PARTS: usize = 32;
/// A connection may have so many stubs, whatever the others have.
const OWN_STUBS: usize = 64;
/// For so long memory is kept for the keys that have been called for. Their place is kept until they come.
const CALL_PATIENCE: Duration = Duration::from_millis(500);

pub(super) struct Waiters {
    bound_bytes: usize,
    waiters: BTreeMap<ConnectionId, Waiter>,
    queues: ByRoom<Queue>,
    places: BTreeMap<ConnectionId, Place>,
    /// The places for which memory is kept, with the end of that.
    awaited: BTreeSet<(Time, ConnectionId)>,
    tickets: u64,
    key_bytes: usize,
    awaited_bytes: usize,
    stubs: usize,
}

#[derive(Default)]
struct Queue {
    /// By their tickets. A waiter may be in both.
    with_keys: BTreeMap<u64, ConnectionId>,
    with_stubs: BTreeMap<u64, ConnectionId>,
    waiters: usize,
    key_bytes: usize,
    awaited_bytes: usize,
}

/// It is changed only between [`Waiters::unfile`] and [`Waiters::file`].
struct Waiter {
    puller: Puller,
    ticket: u64,
    room: Room,
    pulls: VecDeque<MeasuredPull>,
    stubs: VecDeque<Stub>,
    /// Of the `pulls`.
    key_bytes: usize,
    /// Of the `stubs` too.
    answer_bytes: usize,
}

struct Stub {
    id: u64,
    shard: Option<ShardId>,
    key_bytes: usize,
    answer_bytes: usize,
}

/// What a connection that has been called may come back to.
struct Place {
    ticket: u64,
    room: Room,
    /// The place is good for so many keys.
    key_bytes: usize,
    awaited_until: Time,
}

fn key_bytes((request, _): &MeasuredPull) -> usize {
    let Op::Pull { keys, claims, .. } = &request.op else { return REQUEST_COST_BYTES };
    REQUEST_COST_BYTES + keys.len() + size_of_val(&**claims)
}

fn stub_of(pull: MeasuredPull) -> Stub {
    Stub { id: pull.0.id, shard: pull.0.op.shard(), key_bytes: key_bytes(&pull), answer_bytes: pull.1 }
}

impl Waiter {
    /// A worker that cannot be told to wait takes its pull for lost, sends it again, and waits for either answer.
    fn id_of_earlier_copy(&mut self, new: &Request) -> Option<&mut u64> {
        let gist = |request: &Request| {
            let Op::Pull { shard, claims, tables_version, hedge: _, keys } = request.op.clone() else {
                return None;
            };
            Some((request.epoch, shard, claims, tables_version, keys))
        };
        let is_akin = |id: u64| id >> ATTEMPT_BITS == new.id >> ATTEMPT_BITS;
        let pull = self.pulls.iter_mut().find(|(old, _)| is_akin(old.id) && gist(old) == gist(new));
        pull.map(|it| &mut it.0.id).or(self.stubs.iter_mut().map(|it| &mut it.id).find(|id| is_akin(**id)))
    }

    fn pop_pull(&mut self) -> Option<MeasuredPull> {
        let pull = self.pulls.pop_front()?;
        (self.key_bytes, self.answer_bytes) = (self.key_bytes - key_bytes(&pull), self.answer_bytes - pull.1);
        Some(pull)
    }

    /// The room of its next turn.
    fn room(&self, flights: &Flights) -> Room {
        let first_bytes = self.pulls.front().map(|it| it.1).or(self.stubs.front().map(|it| it.answer_bytes));
        let bytes = self.answer_bytes.min(flights.turn_bytes()).max(first_bytes.unwrap_or(0));
        flights.room_for(self.puller.connection, bytes, self.puller.is_reader)
    }
}

impl Waiters {
    pub(super) fn new(bound_bytes: usize) -> Self {
        let (waiters, queues, places, awaited) = Default::default();
        let (tickets, key_bytes, awaited_bytes, stubs) = Default::default();
        Self { bound_bytes, waiters, queues, places, awaited, tickets, key_bytes, awaited_bytes, stubs }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub(super) fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    pub(super) fn has_any(&self, room: Room) -> bool {
        self.queues[room].waiters > 0
    }

    /// Those that could be served, with their tickets, in order.
    pub(super) fn ready(&self, room: Room) -> impl Iterator<Item = (u64, ConnectionId)> {
        self.queues[room].with_keys.iter().map(|(ticket, connection)| (*ticket, *connection))
    }

    /// Where the connection waits, and for how many turns there at most.
    pub(super) fn position(&self, connection: ConnectionId) -> Option<(Room, usize)> {
        let Waiter { room, ticket, .. } = self.waiters.get(&connection)?;
        let queue = &self.queues[*room];
        let first = queue.with_keys.keys().take(1).chain(queue.with_stubs.keys().take(1)).min()?;
        Some((*room, queue.waiters.min((ticket - first + 1) as usize)))
    }

    /// The IDs of the connection's pulls.
    pub(super) fn ids(&self, connection: ConnectionId) -> Vec<u64> {
        let Some(Waiter { pulls, stubs, .. }) = self.waiters.get(&connection) else { return Vec::new() };
        pulls.iter().map(|it| it.0.id).chain(stubs.iter().map(|it| it.id)).collect()
    }

    /// Uses the connection's place for these pulls, if it has one, and returns its ticket.
    pub(super) fn use_place(&mut self, connection: ConnectionId, pulls: &[MeasuredPull]) -> Option<u64> {
        let (mut place, was_awaited) = self.take_place(connection)?;
        place.key_bytes = place.key_bytes.saturating_sub(pulls.iter().map(key_bytes).sum());
        let ticket = place.ticket;
        self.keep_place(connection, place, was_awaited);
        Some(ticket)
    }

    /// Returns the IDs of those for which not even a stub is left. Their connection has a place by its other pulls.
    pub(super) fn add(&mut self, flights: &Flights, puller: Puller, pulls: Vec<MeasuredPull>) -> Vec<u64> {
        let (place, mut declined) = (self.use_place(puller.connection, &pulls), Vec::new());
        let bytes = pulls.iter().map(|it| it.1).sum::<usize>();
        let mut waiter = self.unfile(puller.connection).unwrap_or_else(|| {
            let room = flights.room_for(puller.connection, bytes, puller.is_reader);
            let (pulls, stubs) = Default::default();
            Waiter { puller, ticket: self.next_ticket(), room, pulls, stubs, key_bytes: 0, answer_bytes: 0 }
        });
        waiter.ticket = waiter.ticket.min(place.unwrap_or(u64::MAX));
        let queue = &self.queues[waiter.room];
        // A newcomer must not take the memory for which others wait.
        let may_keep_keys = place.is_some()
            || !waiter.pulls.is_empty()
            || (queue.with_stubs.is_empty() && queue.awaited_bytes == 0)
            || self.has_memory(waiter.room, pulls.iter().map(key_bytes).sum());
        let most_stubs = self.bound_bytes / CONNECTION_PARTS / size_of::<Stub>();
        for pull in pulls {
            if !puller.takes_notices
                && let Some(id) = waiter.id_of_earlier_copy(&pull.0)
            {
                *id = pull.0.id;
            } else if may_keep_keys && waiter.key_bytes <= self.bound_bytes / CONNECTION_PARTS {
                waiter.key_bytes += key_bytes(&pull);
                waiter.answer_bytes += pull.1;
                waiter.pulls.push_back(pull);
            } else if waiter.stubs.len() < OWN_STUBS || self.stubs + waiter.stubs.len() < most_stubs {
                waiter.answer_bytes += pull.1;
                waiter.stubs.push_back(stub_of(pull));
            } else {
                declined.push(pull.0.id);
            }
        }
        self.file(flights, waiter);
        while self.key_bytes > self.bound_bytes
            && let Some(mut last) = self.last_of_fullest_room().and_then(|it| self.unfile(it))
        {
            last.pulls.drain(..).rev().for_each(|pull| last.stubs.push_front(stub_of(pull)));
            last.key_bytes = 0;
            self.file(flights, last);
        }
        declined
    }

    /// Takes the connection's first pulls, until they have so many bytes. With any others it goes to the back.
    pub(super) fn take_turn(
        &mut self,
        flights: &Flights,
        connection: ConnectionId,
        bytes: usize,
    ) -> Vec<MeasuredPull> {
        let Some(mut waiter) = self.unfile(connection) else { return Vec::new() };
        let (until_bytes, mut pulls) = (waiter.answer_bytes.saturating_sub(bytes), Vec::new());
        while (pulls.is_empty() || waiter.answer_bytes > until_bytes)
            && let Some(pull) = waiter.pop_pull()
        {
            pulls.push(pull);
        }
        if !waiter.pulls.is_empty() || !waiter.stubs.is_empty() {
            waiter.ticket = self.next_ticket();
            self.places.entry(connection).and_modify(|it| it.ticket = waiter.ticket);
            self.file(flights, waiter);
        }
        pulls
    }

    /// Removes the connection's pulls that the caller picks by ID and shard. Of stubs it returns the IDs.
    pub(super) fn take_out(
        &mut self,
        flights: &Flights,
        connection: ConnectionId,
        mut is_picked: impl FnMut(u64, Option<ShardId>) -> bool,
    ) -> (Vec<MeasuredPull>, Vec<u64>) {
        let Some(mut waiter) = self.unfile(connection) else { return Default::default() };
        let (pulls, kept): (Vec<_>, Vec<_>) =
            waiter.pulls.drain(..).partition(|it| is_picked(it.0.id, it.0.op.shard()));
        let (stubs, kept_stubs): (Vec<_>, Vec<_>) =
            waiter.stubs.drain(..).partition(|it| is_picked(it.id, it.shard));
        (waiter.pulls, waiter.stubs) = (kept.into(), kept_stubs.into());
        waiter.key_bytes -= pulls.iter().map(key_bytes).sum::<usize>();
        waiter.answer_bytes -=
            pulls.iter().map(|it| it.1).chain(stubs.iter().map(|it| it.answer_bytes)).sum::<usize>();
        self.file(flights, waiter);
        (pulls, stubs.iter().map(|it| it.id).collect())
    }

    /// The next pulls for whose keys there is memory again.
    pub(super) fn next_call(&mut self, flights: &Flights, now: Time) -> Option<(ConnectionId, Vec<u64>)> {
        while let Some(&(_, connection)) = self.awaited.first().filter(|(until, _)| *until <= now) {
            let (place, _) = self.take_place(connection)?;
            self.keep_place(connection, place, false);
        }
        let fronts = Room::all().filter(|_| self.stubs > 0).filter_map(|room| {
            let mut calls = self.queues[room].with_stubs.values().map(|it| (*it, self.callable(now, *it)));
            let (connection, (count, bytes)) = calls.find(|(_, (count, _))| *count > 0)?;
            self.has_memory(room, bytes).then_some((room, connection, count, bytes))
        });
        let (room, connection, count, key_bytes) =
            fronts.min_by_key(|(room, ..)| self.queues[*room].key_bytes)?;
        let mut waiter = self.unfile(connection)?;
        let stubs = Vec::from_iter(waiter.stubs.drain(..count));
        waiter.answer_bytes -= stubs.iter().map(|it| it.answer_bytes).sum::<usize>();
        let ticket =
            self.take_place(connection).map_or(waiter.ticket, |(old, _)| old.ticket.min(waiter.ticket));
        self.keep_place(
            connection,
            Place { ticket, room, key_bytes, awaited_until: now + CALL_PATIENCE },
            true,
        );
        self.file(flights, waiter);
        Some((connection, stubs.iter().map(|it| it.id).collect()))
    }

    /// Moves the connection to the room that fits it now. It keeps its ticket.
    pub(super) fn refile(&mut self, flights: &Flights, connection: ConnectionId) {
        if let Some(waiter) = self.unfile(connection) {
            self.file(flights, waiter);
        }
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.unfile(connection);
        self.take_place(connection);
    }

    /// For how many of its stubs the connection could be called, and the bytes of their keys.
    fn callable(&self, now: Time, connection: ConnectionId) -> (usize, usize) {
        let (waiter, mut count, mut bytes) = (&self.waiters[&connection], 0, 0);
        let is_awaited = self.places.get(&connection).is_some_and(|it| now < it.awaited_until);
        for stub in waiter.stubs.iter().filter(|_| !is_awaited) {
            if waiter.key_bytes + bytes > self.bound_bytes / CONNECTION_PARTS {
                break;
            }
            (count, bytes) = (count + 1, bytes + stub.key_bytes);
        }
        (count, bytes)
    }

    fn has_memory(&self, room: Room, bytes: usize) -> bool {
        let own_bytes = self.queues[room].key_bytes + self.queues[room].awaited_bytes;
        own_bytes == 0
            || own_bytes + bytes <= self.bound_bytes / OWN_PARTS
            || self.key_bytes + self.awaited_bytes + bytes <= self.bound_bytes
    }

    fn last_of_fullest_room(&self) -> Option<ConnectionId> {
        let queues = Room::all().map(|room| &self.queues[room]);
        let over = queues.filter(|it| it.with_keys.len() > 1 && it.key_bytes > self.bound_bytes / OWN_PARTS);
        over.max_by_key(|it| it.key_bytes)?.with_keys.values().next_back().copied()
    }

    fn next_ticket(&mut self) -> u64 {
        self.tickets += 1;
        self.tickets
    }

    fn file(&mut self, flights: &Flights, mut waiter: Waiter) {
        if waiter.pulls.is_empty() && waiter.stubs.is_empty() {
            return;
        }
        waiter.room = waiter.room(flights);
        let (queue, connection) = (&mut self.queues[waiter.room], waiter.puller.connection);
        queue.with_keys.extend(waiter.pulls.front().map(|_| (waiter.ticket, connection)));
        queue.with_stubs.extend(waiter.stubs.front().map(|_| (waiter.ticket, connection)));
        queue.waiters += 1;
        queue.key_bytes += waiter.key_bytes;
        self.key_bytes += waiter.key_bytes;
        self.stubs += waiter.stubs.len();
        self.waiters.insert(connection, waiter);
    }

    fn unfile(&mut self, connection: ConnectionId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&connection)?;
        let queue = &mut self.queues[waiter.room];
        queue.with_keys.remove(&waiter.ticket);
        queue.with_stubs.remove(&waiter.ticket);
        queue.waiters -= 1;
        queue.key_bytes -= waiter.key_bytes;
        self.key_bytes -= waiter.key_bytes;
        self.stubs -= waiter.stubs.len();
        Some(waiter)
    }

    fn keep_place(&mut self, connection: ConnectionId, place: Place, is_awaited: bool) {
        if place.key_bytes == 0 {
            return;
        }
        if is_awaited {
            self.awaited.insert((place.awaited_until, connection));
            self.awaited_bytes += place.key_bytes;
            self.queues[place.room].awaited_bytes += place.key_bytes;
        }
        self.places.insert(connection, place);
    }

    /// Also says whether memory was still kept for it.
    fn take_place(&mut self, connection: ConnectionId) -> Option<(Place, bool)> {
        let place = self.places.remove(&connection)?;
        let was_awaited = self.awaited.remove(&(place.awaited_until, connection));
        if was_awaited {
            self.awaited_bytes -= place.key_bytes;
            self.queues[place.room].awaited_bytes -= place.key_bytes;
        }
        Some((place, was_awaited))
    }
}
