//! Everything that the driver is told, in three queues: urgent inputs, other nodes' bulk, and requests.
//!
//! What comes from the network pays for its place in bytes, and a connection that must wait for room is not
//! read meanwhile, so TCP pushes back on the sender. Room is granted in order of asking, which gives each
//! connection its turn. Disk events and row results need no bound here: each answers work that the node has
//! handed out under a bound of its own.

use std::sync::Arc;

use embedps_protocol::peer::{Frame, Lane};
use embedps_protocol::{Request, ShardId};
use embedps_replica::disk::Ticket;
use embedps_replica::{ConnectionId, RowResult};
use embedps_store::StoreEvent;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::clients::Outlet;
use crate::http::Snapshot;

/// What a message costs beyond its bytes on the wire, once it is decoded and queued.
const OVERHEAD_BYTES: usize = 512;

/// Handled before anything else.
pub(crate) enum Urgent {
    Frame(Frame, Room),
    Store(StoreEvent),
    Rows(ShardId, Ticket, RowResult),
    Snapshot(oneshot::Sender<Snapshot>),
}

/// In the order in which it happened on each connection.
pub(crate) enum FromClient {
    Opened(ConnectionId, Outlet),
    Request(ConnectionId, Request, Room),
    Closed(ConnectionId),
}

/// A place in a queue, given back when it is dropped.
pub(crate) type Room = OwnedSemaphorePermit;

/// The sending side. What is sent after the driver has ended is dropped.
#[derive(Clone)]
pub(crate) struct Inbox {
    urgent: UnboundedSender<Urgent>,
    bulk: UnboundedSender<(Frame, Room)>,
    clients: UnboundedSender<FromClient>,
    urgent_room: Arc<Semaphore>,
    bulk_room: Arc<Semaphore>,
    client_room: Arc<Semaphore>,
    bound_bytes: u32,
}

/// The driver's side.
pub(crate) struct Inputs {
    pub(crate) urgent: UnboundedReceiver<Urgent>,
    pub(crate) bulk: UnboundedReceiver<(Frame, Room)>,
    pub(crate) clients: UnboundedReceiver<FromClient>,
}

/// Each queue holds at most `bound_bytes`, or one message that is larger.
pub(crate) fn new(bound_bytes: u32) -> (Inbox, Inputs) {
    let (urgent, bulk, clients) = (unbounded_channel(), unbounded_channel(), unbounded_channel());
    let room = || Arc::new(Semaphore::new(bound_bytes as usize));
    let inbox = Inbox {
        urgent: urgent.0,
        bulk: bulk.0,
        clients: clients.0,
        urgent_room: room(),
        bulk_room: room(),
        client_room: room(),
        bound_bytes,
    };
    (inbox, Inputs { urgent: urgent.1, bulk: bulk.1, clients: clients.1 })
}

impl Inbox {
    pub(crate) fn post(&self, input: Urgent) {
        let _ = self.urgent.send(input);
    }

    pub(crate) async fn frame(&self, lane: Lane, frame: Frame, bytes: usize) {
        if lane == Lane::Control {
            self.post(Urgent::Frame(frame, self.room(&self.urgent_room, bytes).await));
        } else {
            let _ = self.bulk.send((frame, self.room(&self.bulk_room, bytes).await));
        }
    }

    pub(crate) fn opened(&self, id: ConnectionId, responses: Outlet) {
        let _ = self.clients.send(FromClient::Opened(id, responses));
    }

    pub(crate) async fn request(&self, id: ConnectionId, request: Request, bytes: usize) {
        let _ =
            self.clients.send(FromClient::Request(id, request, self.room(&self.client_room, bytes).await));
    }

    pub(crate) fn closed(&self, id: ConnectionId) {
        let _ = self.clients.send(FromClient::Closed(id));
    }

    /// `None` if the driver has ended.
    pub(crate) async fn snapshot(&self) -> Option<Snapshot> {
        let (reply, snapshot) = oneshot::channel();
        self.post(Urgent::Snapshot(reply));
        snapshot.await.ok()
    }

    /// In all three queues.
    pub(crate) fn queued_bytes(&self) -> usize {
        let rooms = [&self.urgent_room, &self.bulk_room, &self.client_room];
        rooms.iter().map(|room| self.bound_bytes as usize - room.available_permits()).sum()
    }

    async fn room(&self, queue: &Arc<Semaphore>, bytes: usize) -> Room {
        let bytes = (bytes + OVERHEAD_BYTES).min(self.bound_bytes as usize) as u32;
        queue.clone().acquire_many_owned(bytes).await.expect("the semaphore is never closed")
    }
}
