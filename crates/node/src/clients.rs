//! Clients' connections. One that does not read its responses costs bounded memory and holds up no other.
//!
//! First its requests are no longer read. But a few bytes of keys can ask for many rows, so the rows that
//! wait for all clients together have a bound too. At that bound, whoever is behind is told `Busy`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use embedps_net::{Connection, Error, Outbox, Reader};
use embedps_protocol::codec::{MAX_MESSAGE_BYTES, decode};
use embedps_protocol::{Answer, Decline, Response};
use embedps_replica::ConnectionId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::inbox::Inbox;

/// While more than this waits for a client, none of its requests is read.
const MAX_UNREAD_BYTES: usize = 16 << 20;

/// Where the responses go.
pub(crate) struct Clients {
    outboxes: BTreeMap<ConnectionId, Outbox>,
    /// In bytes, for rows that have not been written yet.
    room: Arc<Semaphore>,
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
        Self { outboxes: BTreeMap::new(), room: Arc::new(Semaphore::new(bound_bytes)) }
    }

    pub(crate) fn open(&mut self, id: ConnectionId, outbox: Outbox) {
        self.outboxes.insert(id, outbox);
    }

    pub(crate) fn close(&mut self, id: ConnectionId) {
        self.outboxes.remove(&id);
    }

    pub(crate) fn respond(&mut self, id: ConnectionId, mut response: Response) {
        let Some(outbox) = self.outboxes.get(&id) else { return };
        if let Ok(Answer::Rows(rows)) = &mut response.result {
            match self.room.clone().try_acquire_many_owned(rows.len() as u32) {
                Ok(room) => *rows = Bytes::from_owner(Counted { rows: std::mem::take(rows), _room: room }),
                // A client that keeps up is served whatever the others do, and however much it asks for.
                Err(_) if outbox.queued_bytes() == 0 => {}
                Err(_) => response.result = Err(Decline::Busy),
            }
        }
        // A client asks again for what it does not get.
        let _ = outbox.send(response);
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.outboxes.values().map(Outbox::queued_bytes).sum()
    }

    pub(crate) async fn flush(self) {
        for outbox in self.outboxes.values() {
            outbox.drained_to(0).await;
        }
    }
}

/// Serves one connection until it ends.
pub(crate) async fn serve(id: ConnectionId, connection: Connection, inbox: &Inbox) -> Result<(), Error> {
    let Connection { mut reader, mut writer } = connection;
    // There is room for acknowledgements even behind the largest answer.
    let outbox = Outbox::new(MAX_MESSAGE_BYTES + MAX_UNREAD_BYTES);
    inbox.opened(id, outbox.clone());
    let result = tokio::select! {
        result = read_requests(id, &mut reader, &outbox, inbox) => result,
        result = writer.drain(&outbox) => result,
    };
    outbox.close();
    inbox.closed(id);
    result
}

async fn read_requests(
    id: ConnectionId,
    reader: &mut Reader,
    outbox: &Outbox,
    inbox: &Inbox,
) -> Result<(), Error> {
    loop {
        outbox.drained_to(MAX_UNREAD_BYTES).await;
        let bytes = reader.read_bytes().await?;
        let size = bytes.len();
        inbox.request(id, decode(bytes)?, size).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_does_not_read_is_bounded_and_starves_nobody() {
        let mut clients = Clients::new(10_000);
        let (stalled, prompt) = (Outbox::new(usize::MAX), Outbox::new(usize::MAX));
        clients.open(ConnectionId(1), stalled.clone());
        clients.open(ConnectionId(2), prompt.clone());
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
}
