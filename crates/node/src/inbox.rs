//! Everything that the driver is told, in three queues: urgent inputs, other nodes' bulk, and requests.
//!
//! What comes from the network pays for its place in bytes, and a connection that must wait for room is not
//! read meanwhile, so TCP pushes back on the sender. Room is granted in order of asking, which gives each
//! connection its turn. Disk events and row results need no bound here: each answers work that the node has
//! handed out under a bound of its own.

use std::sync::Arc;

use embedps_protocol::peer::{Frame, Lane};
use embedps_protocol::{Address, ClusterMap, Identity, Request, ShardId, Time, codec};
use embedps_replica::disk::Ticket;
use embedps_replica::{ConnectionId, RowResult, Screened};
use embedps_store::StoreEvent;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use crate::huge_pulls::HugePulls;
use crate::intake::{Intake, Place, Turn};
use crate::memory::Gate;
use crate::outlets::Outlet;
use crate::view::View;

/// What a message costs beyond its bytes on the wire, once it is decoded and queued.
const OVERHEAD_BYTES: usize = 512;
/// A longer head holds lists, and each of its bytes may decode to [`HEAD_SWELLING`] in a request.
const USUAL_HEAD_BYTES: usize = 256;
const HEAD_SWELLING: usize = 64;

/// Handled before anything else.
pub(crate) enum Urgent {
    Frame(Frame, Room),
    Store(StoreEvent),
    Rows(ShardId, Vec<(Ticket, RowResult)>),
    Seed(Address, Vec<Identity>, bool),
    View(oneshot::Sender<View>),
}

/// In the order in which it happened on each connection.
#[allow(clippy::large_enum_variant, reason = "nearly all are requests")]
pub(crate) enum FromClient {
    Opened(ConnectionId, Outlet),
    /// With the time at which it was queued.
    Request(ConnectionId, Request, Option<Screened>, Time, Held),
    Closed(ConnectionId),
}

/// A place in a queue, given back when it is dropped.
pub(crate) type Room = OwnedSemaphorePermit;

/// What a request holds while it waits for the driver.
pub(crate) type Held = (Room, Option<Turn>, Option<Place>);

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
    pub(crate) intake: Intake,
    pub(crate) huge_pulls: Arc<HugePulls>,
    pub(crate) gate: Arc<Gate>,
    map: watch::Receiver<Option<Arc<ClusterMap>>>,
}

/// The driver's side.
pub(crate) struct Inputs {
    pub(crate) urgent: UnboundedReceiver<Urgent>,
    pub(crate) bulk: UnboundedReceiver<(Frame, Room)>,
    pub(crate) clients: UnboundedReceiver<FromClient>,
    map: watch::Sender<Option<Arc<ClusterMap>>>,
}

impl Inputs {
    /// Has pushes screened by this map from now on.
    pub(crate) fn follow_map(&self, map: Option<&Arc<ClusterMap>>) {
        if self.map.borrow().as_ref().map(Arc::as_ptr) != map.map(Arc::as_ptr) {
            self.map.send_replace(map.cloned());
        }
    }
}

/// Each queue holds at most `bound_bytes`, or one message that is larger.
pub(crate) fn new(bound_bytes: u32, threads: usize, gate: Arc<Gate>) -> (Inbox, Inputs) {
    let (urgent, bulk, clients) = (unbounded_channel(), unbounded_channel(), unbounded_channel());
    let room = || Arc::new(Semaphore::new(bound_bytes as usize));
    let map = watch::channel(None);
    let inbox = Inbox {
        urgent: urgent.0,
        bulk: bulk.0,
        clients: clients.0,
        urgent_room: room(),
        bulk_room: room(),
        client_room: room(),
        bound_bytes,
        intake: Intake::new(threads),
        huge_pulls: Arc::default(),
        gate,
        map: map.1,
    };
    (inbox, Inputs { urgent: urgent.1, bulk: bulk.1, clients: clients.1, map: map.0 })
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

    /// Room for a request, to be had before it is decoded. So heads that swell are decoded one at a time.
    pub(crate) async fn room_for_request(&self, encoded: &[u8]) -> Room {
        let swelling_bytes = codec::head_bytes(encoded).saturating_sub(USUAL_HEAD_BYTES) * HEAD_SWELLING;
        self.room(&self.client_room, encoded.len() + swelling_bytes).await
    }

    /// The caller's task reads a push's payload, so that the driver need not.
    pub(crate) fn request(&self, id: ConnectionId, request: Request, held: Held) {
        let screened = self.map().and_then(|map| Screened::new(&request.op, map));
        let _ = self.clients.send(FromClient::Request(id, request, screened, embedps_net::now(), held));
    }

    pub(crate) fn map(&self) -> Option<Arc<ClusterMap>> {
        self.map.borrow().clone()
    }

    pub(crate) fn closed(&self, id: ConnectionId) {
        let _ = self.clients.send(FromClient::Closed(id));
    }

    /// `None` if the driver has ended.
    pub(crate) async fn view(&self) -> Option<View> {
        let (reply, view) = oneshot::channel();
        self.post(Urgent::View(reply));
        view.await.ok()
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;
    use crate::limits::Budget;

    #[tokio::test]
    async fn a_long_head_takes_the_room_of_what_it_may_decode_to() {
        let (inbox, _inputs) = new(32 << 20, 1, Arc::new(Gate::new(&Budget::new(1 << 30))));
        let message = |head_bytes: u32| [&head_bytes.to_le_bytes()[..], &vec![0; 1 << 20]].concat();
        let (push, swelling) = (message(50), message(1 << 20));
        let pushes = (inbox.room_for_request(&push).await, inbox.room_for_request(&push).await);
        drop(pushes);
        let _first = inbox.room_for_request(&swelling).await;
        assert!(timeout(Duration::from_millis(10), inbox.room_for_request(&swelling)).await.is_err());
    }
}
