//! The way back to clients. One that does not read its responses costs bounded memory and holds up no other.
//!
//! First its requests are no longer read. But a few bytes can ask for many rows or a whole map, so the answers that
//! wait for all clients together have a bound too. At that bound, whoever is behind is told `Busy`. That and other
//! short answers need no room, and a connection for which a few hundred of them wait is not read either.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use embedps_net::Outbox;
use embedps_protocol::codec::{MAX_MESSAGE_BYTES, encode};
use embedps_protocol::{Answer, Decline, Refusal, Response, Role, Time};
use embedps_replica::ConnectionId;
use tokio::sync::OwnedSemaphorePermit;

use crate::allowance::Allowance;
use crate::quota::Pool;

/// While more than this waits for a client, none of its requests is read.
const MAX_UNREAD_BYTES: usize = 16 << 20;
/// An answer of this size is short. Acknowledgements and declines are, even with the longest name of a leader.
const SHORT_BYTES: usize = 320;
/// As [`MAX_UNREAD_BYTES`], for the chunks of short answers.
const MAX_UNREAD_SHORT_CHUNKS: usize = 512;
/// What a longer answer takes in an outbox beside its bytes.
const OVERHEAD_BYTES: usize = 256;

/// Where the responses go.
pub(crate) struct Clients {
    outlets: BTreeMap<ConnectionId, Outlet>,
    /// How many of them each role has.
    of_role: [u32; 3],
    /// For answers that have not been written yet.
    room: Pool,
    /// The part of it that read tokens cannot take.
    kept_bytes: usize,
    /// Of all connections with a read token together, and of each.
    readers_time: Allowance,
    reader_times: BTreeMap<ConnectionId, Allowance>,
}

/// The way back to one client.
#[derive(Clone)]
pub(crate) struct Outlet {
    pub(crate) outbox: Outbox,
    pub(crate) from: SocketAddr,
    role: Role,
    /// Its role's room for the answers to clients that keep up.
    reserve: Pool,
    /// How many chunks in the outbox have room.
    paid_chunks: Arc<AtomicUsize>,
}

/// An answer's room, until the last of it is written, or dropped with its connection.
struct Paid {
    chunks: usize,
    paid_chunks: Arc<AtomicUsize>,
    _room: OwnedSemaphorePermit,
}

impl Drop for Paid {
    fn drop(&mut self) {
        self.paid_chunks.fetch_sub(self.chunks, Relaxed);
    }
}

impl Outlet {
    pub(crate) fn new(from: SocketAddr, role: Role, reserve: Pool) -> Self {
        // There is room for acknowledgements even behind the largest answer.
        let outbox = Outbox::new(MAX_MESSAGE_BYTES + MAX_UNREAD_BYTES);
        Self { outbox, from, role, reserve, paid_chunks: Arc::default() }
    }

    fn pay(&self, chunks: usize, room: OwnedSemaphorePermit) -> Paid {
        self.paid_chunks.fetch_add(chunks, Relaxed);
        Paid { chunks, paid_chunks: self.paid_chunks.clone(), _room: room }
    }

    pub(crate) fn may_ask(&self) -> bool {
        let (bytes, chunks) = self.outbox.backlog();
        bytes <= MAX_UNREAD_BYTES && chunks <= self.paid_chunks.load(Relaxed) + MAX_UNREAD_SHORT_CHUNKS
    }
}

impl Clients {
    pub(crate) fn new(bound_bytes: usize) -> Self {
        let room = Pool::new(bound_bytes);
        Self {
            outlets: BTreeMap::new(),
            of_role: [0; 3],
            room,
            kept_bytes: bound_bytes / 2,
            readers_time: Allowance::of_all_readers(),
            reader_times: BTreeMap::new(),
        }
    }

    pub(crate) fn open(&mut self, id: ConnectionId, outlet: Outlet) {
        self.of_role[outlet.role as usize] += 1;
        if outlet.role == Role::Read {
            self.reader_times.insert(id, Allowance::of_one_reader());
        }
        self.outlets.insert(id, outlet);
    }

    pub(crate) fn close(&mut self, id: ConnectionId) {
        self.reader_times.remove(&id);
        if let Some(outlet) = self.outlets.remove(&id) {
            self.of_role[outlet.role as usize] -= 1;
        }
    }

    pub(crate) fn caller(&self, id: ConnectionId) -> Option<(SocketAddr, Role)> {
        self.outlets.get(&id).map(|outlet| (outlet.from, outlet.role))
    }

    /// Whether it must do without maps and reports for now. See [`crate::allowance`].
    pub(crate) fn has_had_its_time(&self, id: ConnectionId, now: Time) -> bool {
        self.reader_times.get(&id).is_some_and(|own| own.is_spent(now) || self.readers_time.is_spent(now))
    }

    /// The driver has spent so long on a map or a report for it.
    pub(crate) fn charge_time(&mut self, id: ConnectionId, now: Time, time: Duration) {
        if let Some(own) = self.reader_times.get_mut(&id) {
            own.charge(now, time);
            self.readers_time.charge(now, time);
        }
    }

    /// A client asks again for what it does not get.
    pub(crate) fn respond(&mut self, id: ConnectionId, response: Response) {
        let Some(outlet) = self.outlets.get(&id) else { return };
        let response = Response { clients: self.of_role[outlet.role as usize..].iter().sum(), ..response };
        let Response { id, map_version, clients, .. } = response;
        let instead =
            |result| _ = outlet.outbox.send(Response { map_version, clients, ..Response::bare(id, result) });
        let encoded = encode(response);
        let bytes = encoded.byte_len();
        if !encoded.is_sendable() {
            let why = format!("the answer would have {bytes} bytes, which are too many for one message");
            return instead(Ok(Answer::Refused(Refusal::Invalid(why))));
        }
        let paid = if bytes <= SHORT_BYTES {
            None
        } else if let Some(room) = self.room_for(outlet, bytes + OVERHEAD_BYTES) {
            Some(outlet.pay(encoded.chunks.len(), room))
        } else {
            return instead(Err(Decline::Busy));
        };
        let _ = outlet.outbox.send_encoded(encoded, paid);
    }

    fn room_for(&self, outlet: &Outlet, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let may_share = outlet.role > Role::Read || self.room.free_bytes() >= self.kept_bytes + bytes;
        // A client that keeps up is served whatever those of other roles do, and those who are behind.
        let keeps_up = || outlet.paid_chunks.load(Relaxed) == 0;
        (may_share.then(|| self.room.try_take(bytes)).flatten())
            .or_else(|| keeps_up().then(|| outlet.reserve.try_take(bytes)).flatten())
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.outlets.values().map(|outlet| outlet.outbox.queued_bytes()).sum()
    }

    pub(crate) async fn flush(self) {
        for Outlet { outbox, .. } in self.outlets.values() {
            outbox.drained_to(0).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows() -> Response {
        Response::bare(0, Ok(Answer::Rows(vec![0; 4000].into())))
    }

    fn open(clients: &mut Clients, id: u64, role: Role, reserve: &Pool) -> Outlet {
        let outlet = Outlet::new(([127, 0, 0, 1], 0).into(), role, reserve.clone());
        clients.open(ConnectionId(id), outlet.clone());
        outlet
    }

    #[test]
    fn a_client_that_does_not_read_is_bounded_and_starves_nobody() {
        let (mut clients, reserve) = (Clients::new(10_000), Pool::new(5000));
        let [stalled, prompt] = [1, 2].map(|id| open(&mut clients, id, Role::Owner, &reserve).outbox);

        (0..20).for_each(|_| clients.respond(ConnectionId(1), rows()));
        assert!((8000..10_000).contains(&stalled.queued_bytes()));
        clients.respond(ConnectionId(2), rows());
        assert!(prompt.queued_bytes() > 4000);

        stalled.clear();
        clients.respond(ConnectionId(2), rows());
        assert!(prompt.queued_bytes() > 8000, "the room has come back");
    }

    #[test]
    fn many_readers_that_do_not_read_are_bounded_together_and_leave_room_for_trainers() {
        let (mut clients, readers) = (Clients::new(20_000), Pool::new(10_000));
        for id in 1..=50 {
            open(&mut clients, id, Role::Read, &readers);
            clients.respond(ConnectionId(id), rows());
        }
        assert!((16_000..20_000).contains(&clients.queued_bytes()));

        let trainer = open(&mut clients, 0, Role::Train, &Pool::new(5000));
        (0..2).for_each(|_| clients.respond(ConnectionId(0), rows()));
        assert!(trainer.outbox.queued_bytes() > 8000);
    }

    #[test]
    fn a_client_is_read_while_rows_wait_for_it_but_not_once_short_answers_pile_up() {
        let mut clients = Clients::new(1 << 20);
        let outlet = open(&mut clients, 0, Role::Owner, &Pool::new(5000));
        (0..200).for_each(|_| clients.respond(ConnectionId(0), rows()));
        assert!(outlet.may_ask());
        (0..2000)
            .for_each(|_| clients.respond(ConnectionId(0), Response { result: Ok(Answer::Done), ..rows() }));
        assert!(!outlet.may_ask());
    }
}
