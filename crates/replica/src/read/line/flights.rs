//! Counts the answers that are on their way to clients, until those have confirmed them.
//!
//! Answers that move share a *window*, which is enough to keep a link busy. One that has stalled, or has lingered for a second,
//! leaves the window to others, and counts only towards the bound on them all. At that bound, the client that has kept its
//! answer stalled for longest loses its connection. So no client can hold room against the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::Time;

use super::LineLimits;
use crate::ConnectionId;

const LINGER: Duration = Duration::from_secs(1);
/// How often the answers outside the window are looked at.
pub(super) const SLOW_LOOK_PERIOD: Duration = Duration::from_millis(20);
/// A larger answer is written bit by bit, so one connection counts for at most this part of the window, and of the bound.
const WINDOW_PARTS: usize = 4;
const BOUND_PARTS: usize = 8;

/// What a connection has yet to deliver.
#[derive(Clone, Copy, Debug, Default)]
pub struct Undelivered {
    /// Being gathered, queued, or in the socket.
    pub bytes: usize,
    /// The client does not read them, or does not confirm them.
    pub is_stalled: bool,
}

#[derive(Default)]
pub(super) struct Flights {
    flights: BTreeMap<ConnectionId, Flight>,
    /// Those whose last answer lingered. They share half of the window, so a slow link holds up only those behind it.
    slow: BTreeSet<ConnectionId>,
    sums: Sums,
    next_slow_look: Time,
}

#[derive(Clone, Copy, Default)]
struct Flight {
    left: Undelivered,
    since: Time,
    is_in_window: bool,
    is_slow: bool,
}

#[derive(Default)]
struct Sums {
    window_bytes: usize,
    slow_bytes: usize,
    all_bytes: usize,
}

impl Sums {
    fn count(&mut self, limits: &LineLimits, flight: &Flight, apply: fn(usize, usize) -> usize) {
        let bytes = flight.left.bytes.min(limits.window_bytes / WINDOW_PARTS);
        let is_slow = flight.is_slow && !flight.left.is_stalled;
        self.window_bytes = apply(self.window_bytes, bytes * usize::from(flight.is_in_window));
        self.slow_bytes = apply(self.slow_bytes, bytes * usize::from(is_slow));
        self.all_bytes = apply(self.all_bytes, flight.left.bytes.min(limits.bound_bytes / BOUND_PARTS));
    }
}

impl Flights {
    pub(super) fn is_slow(&self, connection: ConnectionId) -> bool {
        self.slow.contains(&connection)
    }

    pub(super) fn has_room(&self, limits: &LineLimits, is_slow: bool) -> bool {
        self.sums.window_bytes < limits.window_bytes
            && self.sums.all_bytes < limits.bound_bytes
            && (!is_slow || self.sums.slow_bytes < limits.window_bytes / 2)
    }

    pub(super) fn is_half_full(&self, limits: &LineLimits) -> bool {
        self.sums.window_bytes >= limits.window_bytes / 2 || self.sums.all_bytes >= limits.bound_bytes / 2
    }

    /// How much more the connection may be given now.
    pub(super) fn room_of(&self, limits: &LineLimits, connection: ConnectionId) -> usize {
        let left = self.flights.get(&connection).map(|it| it.left).unwrap_or_default();
        if left.is_stalled { 0 } else { (limits.window_bytes / WINDOW_PARTS).saturating_sub(left.bytes) }
    }

    pub(super) fn add(&mut self, limits: &LineLimits, now: Time, connection: ConnectionId, bytes: usize) {
        let flight = self.flights.entry(connection).or_default();
        self.sums.count(limits, flight, usize::saturating_sub);
        let left = Undelivered { bytes: flight.left.bytes + bytes, is_stalled: false };
        *flight = Flight { left, since: now, is_in_window: true, is_slow: self.slow.contains(&connection) };
        self.sums.count(limits, flight, usize::saturating_add);
    }

    pub(super) fn forget(&mut self, limits: &LineLimits, connection: ConnectionId) {
        self.slow.remove(&connection);
        if let Some(flight) = self.flights.remove(&connection) {
            self.sums.count(limits, &flight, usize::saturating_sub);
        }
    }

    pub(super) fn look(
        &mut self,
        limits: &LineLimits,
        now: Time,
        mut undelivered: impl FnMut(ConnectionId) -> Option<Undelivered>,
    ) {
        let looks_at_all = now >= self.next_slow_look;
        if looks_at_all {
            self.next_slow_look = now + SLOW_LOOK_PERIOD;
        }
        self.sums = Sums::default();
        self.flights.retain(|connection, flight| {
            if flight.is_in_window || looks_at_all {
                let Some(left) = undelivered(*connection) else {
                    // One that is only looked at late has not been seen to linger.
                    if flight.is_in_window {
                        self.slow.remove(connection);
                    }
                    return false;
                };
                let lingers = now - flight.since >= LINGER;
                if lingers {
                    self.slow.insert(*connection);
                }
                (flight.left, flight.is_in_window) = (left, !lingers && !left.is_stalled);
                flight.is_slow |= lingers;
            }
            self.sums.count(limits, flight, usize::saturating_add);
            true
        });
    }

    /// The connection that must end, so that others can be served.
    pub(super) fn hoarder(&self, limits: &LineLimits, now: Time) -> Option<ConnectionId> {
        let stalled = self.flights.iter().filter(|(_, it)| it.left.is_stalled && now - it.since >= LINGER);
        let is_full = self.sums.all_bytes >= limits.bound_bytes;
        is_full.then(|| stalled.min_by_key(|(_, it)| it.since).map(|(connection, _)| *connection))?
    }
}
