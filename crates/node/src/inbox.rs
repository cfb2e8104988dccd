//! Everything that the driver is told, in four queues: urgent inputs, other nodes' bulk, requests, and applied entries.
//!
//! A frame pays for its place in bytes, and requests with their [`Permit`]. A connection that must wait is not read
//! meanwhile, so TCP pushes back on the sender. Disk events and row results need no bound here: each answers work that
//! the node has handed out under a bound of its own.

use std::sync::Arc;

use embedps_protocol::peer::{Frame, Lane, Note};
use embedps_protocol::{Address, ClusterMap, Identity, Request, ShardId, Time};
use embedps_replica::disk::Ticket;
use embedps_replica::{ConnectionId, RowResult, Screened};
use embedps_store::StoreEvent;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use crate::admission::PullAdmission;
use crate::huge_pulls::HugePulls;
use crate::intake::{Intake, Permit};
use crate::limits::MemoryBudget;
use crate::memory::MemoryGate;
use crate::outlets::{Answers, Outlet};
use crate::view::View;
use crate::watch::DemandMeter;

/// What a frame costs beyond its bytes on the wire, once it is decoded and queued.
const OVERHEAD_BYTES: usize = 512;

/// Inputs that the driver handles before all others.
pub(crate) enum Urgent {
    Frame(Frame, QueuePermit),
    Store(StoreEvent),
    Rows(ShardId, Ticket, RowResult),
    Seed(Address, Vec<Identity>, bool),
    View(oneshot::Sender<View>),
}

/// What happens on clients' connections, in order for each connection.
pub(crate) enum FromClient {
    Opened(ConnectionId, Outlet),
    Requests(ConnectionId, Requests),
    /// Since when an [upload](crate::slow_pushes) has lasted, or `None` at its end.
    Upload(ConnectionId, Option<Time>),
    /// Its request was turned away for being too slow.
    UploadFailed(ConnectionId),
    Closed(ConnectionId),
}

/// Requests that one connection has brought under one intake permit.
pub(crate) struct Requests {
    pub(crate) requests: Vec<(Request, Option<Screened>)>,
    pub(crate) queued: Time,
    pub(crate) permit: Permit,
}

/// A place in a queue, given back when it is dropped.
pub(crate) type QueuePermit = OwnedSemaphorePermit;

/// A frame, with the screening of each request that it relays.
pub(crate) type Bulk = (Frame, Vec<Option<Screened>>, QueuePermit);

/// The sending side of the driver's queues. Anything sent after the driver has ended is dropped.
#[derive(Clone)]
pub(crate) struct Inbox {
    urgent: UnboundedSender<Urgent>,
    applied: UnboundedSender<(ShardId, Ticket)>,
    bulk: UnboundedSender<Bulk>,
    clients: UnboundedSender<FromClient>,
    urgent_room: Arc<Semaphore>,
    bulk_room: Arc<Semaphore>,
    bound_bytes: u32,
    row_bytes: u64,
    threads: usize,
    address: Address,
    pub(crate) intake: Arc<Intake>,
    pub(crate) admission: Arc<PullAdmission>,
    pub(crate) answers: Arc<Answers>,
    pub(crate) huge_pulls: Arc<HugePulls>,
    pub(crate) gate: Arc<MemoryGate>,
    pub(crate) demand: Arc<DemandMeter>,
    map: watch::Receiver<Option<Arc<ClusterMap>>>,
}

/// The receiving side of the driver's queues.
pub(crate) struct Inputs {
    pub(crate) urgent: UnboundedReceiver<Urgent>,
    /// Entries that the rows have applied. Waking a thread costs more than a small push, so these wake the driver only if it needs
    /// them.
    pub(crate) applied: UnboundedReceiver<(ShardId, Ticket)>,
    pub(crate) bulk: UnboundedReceiver<Bulk>,
    pub(crate) clients: UnboundedReceiver<FromClient>,
    map: watch::Sender<Option<Arc<ClusterMap>>>,
}

impl Inputs {
    /// Publishes the map against which connections screen pushes.
    pub(crate) fn follow_map(&self, map: Option<&Arc<ClusterMap>>) {
        if self.map.borrow().as_ref().map(Arc::as_ptr) != map.map(Arc::as_ptr) {
            self.map.send_replace(map.cloned());
        }
    }
}

/// Each queue of frames holds at most its share of the budget, or a single frame that is larger.
pub(crate) fn new(
    address: Address,
    budget: &MemoryBudget,
    threads: usize,
    gate: Arc<MemoryGate>,
) -> (Inbox, Inputs) {
    let bound_bytes = budget.inbox_bytes();
    let (urgent, bulk, clients) = (unbounded_channel(), unbounded_channel(), unbounded_channel());
    let room = || Arc::new(Semaphore::new(bound_bytes as usize));
    let (map, applied) = (watch::channel(None), unbounded_channel());
    let inbox = Inbox {
        urgent: urgent.0,
        applied: applied.0,
        bulk: bulk.0,
        clients: clients.0,
        urgent_room: room(),
        bulk_room: room(),
        bound_bytes,
        row_bytes: budget.row_bytes,
        threads,
        address,
        intake: Arc::new(Intake::new(threads)),
        admission: PullAdmission::new(budget.line(threads)),
        answers: Answers::new(budget.response_bytes()),
        huge_pulls: Arc::default(),
        gate,
        demand: Arc::default(),
        map: map.1,
    };
    (inbox, Inputs { urgent: urgent.1, applied: applied.1, bulk: bulk.1, clients: clients.1, map: map.0 })
}

impl Inbox {
    pub(crate) fn post(&self, input: Urgent) {
        let _ = self.urgent.send(input);
    }

    pub(crate) fn upload_failed(&self, id: ConnectionId) {
        let _ = self.clients.send(FromClient::UploadFailed(id));
    }

    pub(crate) fn upload(&self, id: ConnectionId, since: Option<Time>) {
        let _ = self.clients.send(FromClient::Upload(id, since));
    }

    pub(crate) fn rows(&self, shard: ShardId, ticket: Ticket, result: RowResult) {
        match result {
            RowResult::Applied => drop(self.applied.send((shard, ticket))),
            result => self.post(Urgent::Rows(shard, ticket, result)),
        }
    }

    pub(crate) async fn frame(&self, lane: Lane, frame: Frame, bytes: usize) {
        // Decoded, a status takes ten times its encoding.
        let bytes = bytes + frame.notes.capacity() * size_of::<Note>();
        if lane == Lane::Control {
            self.post(Urgent::Frame(frame, self.room(&self.urgent_room, bytes).await));
        } else {
            let screened = self.map().map(|map| Screened::of_frame(&frame, &map, self.row_bytes));
            let _ = self.bulk.send((
                frame,
                screened.unwrap_or_default(),
                self.room(&self.bulk_room, bytes).await,
            ));
        }
    }

    pub(crate) fn opened(&self, id: ConnectionId, responses: Outlet) {
        let _ = self.clients.send(FromClient::Opened(id, responses));
    }

    /// Queues requests for the driver. Pushes are screened here, on the connection's task, so that the driver need not read their
    /// payloads.
    pub(crate) fn requests(&self, id: ConnectionId, requests: Vec<Request>, permit: Permit) {
        let map = self.map();
        let screen = |request: Request| {
            // Most relayed pushes are for other nodes to read, and one thread gains nothing by reading the rest early.
            let map = map
                .as_ref()
                .filter(|map| !request.relay || (self.threads > 1 && self.should_lead(map, &request)));
            let screened = map.and_then(|map| Screened::new(&request.op, map.clone(), self.row_bytes));
            (request, screened)
        };
        let requests = requests.into_iter().map(screen).collect();
        let requests = Requests { requests, queued: embedps_net::now(), permit };
        let _ = self.clients.send(FromClient::Requests(id, requests));
    }

    fn should_lead(&self, map: &ClusterMap, request: &Request) -> bool {
        let placement = request.op.shard().and_then(|shard| map.shards.get(shard.0 as usize));
        placement.is_some_and(|it| it.target.first() == Some(&self.address))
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

    /// The bytes that wait in all queues together.
    pub(crate) fn queued_bytes(&self) -> usize {
        let rooms = [&self.urgent_room, &self.bulk_room];
        let taken = rooms.iter().map(|room| self.bound_bytes as usize - room.available_permits());
        taken.sum::<usize>() + self.intake.held_bytes()
    }

    async fn room(&self, queue: &Arc<Semaphore>, bytes: usize) -> QueuePermit {
        let bytes = (bytes + OVERHEAD_BYTES).min(self.bound_bytes as usize) as u32;
        queue.clone().acquire_many_owned(bytes).await.expect("the semaphore is never closed")
    }
}
