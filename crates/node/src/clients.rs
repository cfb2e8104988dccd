//! Clients' connections. One that does not read its responses costs bounded memory and holds up no other.
//!
//! First its requests are no longer read. But a few bytes of keys can ask for many rows, so the rows that
//! wait for all clients together have a bound too. At that bound, whoever is behind is told `Busy`.
//!
//! Every request passes through here, and one that its connection's role does not allow goes no further.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use embedps_net::{Error, Outbox, Reader, Writer};
use embedps_protocol::codec::{MAX_MESSAGE_BYTES, decode};
use embedps_protocol::{Answer, Decline, Refusal, Request, Response, Role};
use embedps_replica::ConnectionId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::inbox::Inbox;
use crate::quota::{Guest, Quota};

/// While more than this waits for a client, none of its requests is read.
const MAX_UNREAD_BYTES: usize = 16 << 20;

/// Where the responses go.
pub(crate) struct Clients {
    outlets: BTreeMap<ConnectionId, Outlet>,
    /// In bytes, for rows that have not been written yet.
    room: Arc<Semaphore>,
    /// The part of it that read tokens cannot take.
    kept_bytes: usize,
}

/// The way back to one client.
pub(crate) struct Outlet {
    outbox: Outbox,
    role: Role,
    quota: Option<Arc<Quota>>,
}

/// Rows that give their room back once the last of them is written, or dropped with its connection.
struct Counted {
    rows: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.rows
    }
}

impl Clients {
    pub(crate) fn new(bound_bytes: usize) -> Self {
        Self {
            outlets: BTreeMap::new(),
            room: Arc::new(Semaphore::new(bound_bytes)),
            kept_bytes: bound_bytes / 2,
        }
    }

    pub(crate) fn open(&mut self, id: ConnectionId, outlet: Outlet) {
        self.outlets.insert(id, outlet);
    }

    pub(crate) fn close(&mut self, id: ConnectionId) {
        self.outlets.remove(&id);
    }

    pub(crate) fn respond(&mut self, id: ConnectionId, mut response: Response) {
        let Some(Outlet { outbox, role, quota }) = self.outlets.get(&id) else { return };
        if let Ok(Answer::Rows(rows)) = &mut response.result {
            let may_share =
                *role > Role::Read || self.room.available_permits() >= self.kept_bytes + rows.len();
            let shared = may_share.then(|| self.room.clone().try_acquire_many_owned(rows.len() as u32).ok());
            // A client that keeps up is served whatever the others do, within its role's quota if it has one.
            let keeps_up = || outbox.queued_bytes() == 0;
            match shared
                .flatten()
                .or_else(|| quota.as_ref().filter(|_| keeps_up())?.room_for_rows(rows.len()))
            {
                Some(room) => *rows = Bytes::from_owner(Counted { rows: std::mem::take(rows), _room: room }),
                None if quota.is_none() && keeps_up() => {}
                None => response.result = Err(Decline::Busy),
            }
        }
        // A client asks again for what it does not get.
        let _ = outbox.send(response);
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

/// Tells the driver when a connection has ended, even if its task was cancelled.
struct Open<'a> {
    id: ConnectionId,
    outbox: Outbox,
    inbox: &'a Inbox,
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.outbox.close();
        self.inbox.closed(self.id);
    }
}

/// Serves one connection until it ends.
pub(crate) async fn serve(
    id: ConnectionId,
    mut reader: Reader,
    mut writer: Writer,
    guest: Guest,
    inbox: &Inbox,
) -> Result<(), Error> {
    // There is room for acknowledgements even behind the largest answer.
    let open = Open { id, outbox: Outbox::new(MAX_MESSAGE_BYTES + MAX_UNREAD_BYTES), inbox };
    inbox.opened(id, Outlet { outbox: open.outbox.clone(), role: guest.role, quota: guest.quota() });
    tokio::select! {
        result = read_requests(&open, &guest, &mut reader) => result,
        result = writer.drain(&open.outbox) => result,
    }
}

async fn read_requests(open: &Open<'_>, guest: &Guest, reader: &mut Reader) -> Result<(), Error> {
    loop {
        open.outbox.drained_to(MAX_UNREAD_BYTES).await;
        let (bytes, _quota) = guest.read(reader).await?;
        let room = open.inbox.room_for_request(&bytes).await;
        let request: Request = decode(bytes)?;
        let needed = request.op.needs();
        if guest.role >= needed {
            open.inbox.request(open.id, request, room);
        } else {
            let why = format!("this needs {needed}, and the client has {}", guest.role);
            let result = Ok(Answer::Refused(Refusal::Invalid(why)));
            let _ = open.outbox.send(Response { id: request.id, leader: None, map_version: 0, result });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_does_not_read_is_bounded_and_starves_nobody() {
        let mut clients = Clients::new(10_000);
        let (stalled, prompt) = (Outbox::new(usize::MAX), Outbox::new(usize::MAX));
        clients.open(ConnectionId(1), Outlet { outbox: stalled.clone(), role: Role::Owner, quota: None });
        clients.open(ConnectionId(2), Outlet { outbox: prompt.clone(), role: Role::Owner, quota: None });
        let rows = Ok(Answer::Rows(vec![0; 4000].into()));
        let rows = Response { id: 0, leader: None, map_version: 0, result: rows };

        (0..20).for_each(|_| clients.respond(ConnectionId(1), rows.clone()));
        assert!((8000..10_000).contains(&stalled.queued_bytes()));
        clients.respond(ConnectionId(2), rows.clone());
        assert!(prompt.queued_bytes() > 4000);

        stalled.clear();
        clients.respond(ConnectionId(2), rows);
        assert!(prompt.queued_bytes() > 8000, "the room has come back");
    }

    #[test]
    fn many_readers_that_do_not_read_are_bounded_together_and_leave_room_for_trainers() {
        let (mut clients, readers) = (Clients::new(20_000), Quota::new(0, 0, 10_000));
        let rows = Ok(Answer::Rows(vec![0; 4000].into()));
        let rows = Response { id: 0, leader: None, map_version: 0, result: rows };
        for id in (1..=50).map(ConnectionId) {
            let outbox = Outbox::new(usize::MAX);
            clients.open(id, Outlet { outbox, role: Role::Read, quota: Some(readers.clone()) });
            clients.respond(id, rows.clone());
        }
        assert!((16_000..20_000).contains(&clients.queued_bytes()));

        let (trainer, quota) = (Outbox::new(usize::MAX), Some(Quota::new(0, 0, 0)));
        clients.open(ConnectionId(0), Outlet { outbox: trainer.clone(), role: Role::Train, quota });
        (0..3).for_each(|_| clients.respond(ConnectionId(0), rows.clone()));
        assert!(trainer.queued_bytes() > 12_000);
    }
}
