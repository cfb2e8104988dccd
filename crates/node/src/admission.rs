//! Runs the node's [line of pulls](PullLine) on its sockets.
//!
//! One task frees the room of delivered answers and gives out turns, and only once in each pass over all the tasks that are ready.
//! So pulls get a small part of each pass, however many wait, and pushes, probes and entries never queue behind them.
//! A connection's own task serves its turn, so the rows are still in that thread's cache when they are written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use embedps_net::{SendQueue, now};
use embedps_protocol::{Answer, Decline, Op, Request, Role, Time};
use embedps_replica::{
    ConnectionId, LineLimits, MeasuredPull, Notice, PullLine, Puller, QueueOutcome, TURN_COST_BYTES,
    Undelivered,
};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::inbox::Inbox;
use crate::outlets::Outlet;
use crate::rows::Shards;

/// Up to this many clients, each socket may have its share of the bound on answers, and no pull waits in line.
const FEW_CLIENTS: usize = 64;
/// The least that a socket may hold unsent. With less, a large answer would take many more system calls.
const MIN_UNSENT_BYTES: usize = 128 << 10;
const MAX_UNSENT_BYTES: usize = 2 << 20;
/// The line's window is given out over this many passes of the runtime, so that pulls get about as many bytes in a pass as pushes
/// do.
const PASSES_PER_WINDOW: usize = 16;

pub(crate) struct PullAdmission {
    limits: LineLimits,
    state: Mutex<State>,
    wanted: Notify,
}

struct State {
    line: PullLine,
    seats: BTreeMap<ConnectionId, PullConnection>,
    notices: u64,
}

struct PullConnection {
    outlet: Outlet,
    socket: Option<SendQueue>,
    /// Bounded by the line's window. The connection ends when this is dropped.
    turns: UnboundedSender<Vec<Request>>,
}

impl PullAdmission {
    pub(crate) fn new(limits: LineLimits) -> Arc<Self> {
        let state = Mutex::new(State { line: PullLine::new(limits), seats: BTreeMap::new(), notices: 0 });
        Arc::new(Self { limits, state, wanted: Notify::new() })
    }

    /// Returns where the connection's turns arrive. [`Self::close`] must follow before its socket is closed.
    pub(crate) fn open(
        &self,
        id: ConnectionId,
        outlet: Outlet,
        socket: Option<SendQueue>,
    ) -> UnboundedReceiver<Vec<Request>> {
        let unsent_bytes = (self.limits.bound_bytes / FEW_CLIENTS).clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
        socket.into_iter().for_each(|socket| socket.limit_unsent(unsent_bytes));
        let (turns, receiver) = unbounded_channel();
        self.state().seats.insert(id, PullConnection { outlet, socket, turns });
        receiver
    }

    pub(crate) fn close(&self, id: ConnectionId) {
        let mut state = self.state();
        state.seats.remove(&id);
        state.line.forget(id);
    }

    /// Whether the node of this outlet has so many clients that their pulls may have to wait.
    pub(crate) fn has_line(outlet: &Outlet) -> bool {
        outlet.all_clients() as usize > FEW_CLIENTS
    }

    /// Takes the pulls that must wait out of `requests`, and the cancellations.
    pub(crate) fn sift(
        &self,
        id: ConnectionId,
        outlet: &Outlet,
        (inbox, shards): (&Inbox, &Shards),
        requests: &mut Vec<Request>,
    ) {
        for cancel in requests.extract_if(.., |it| matches!(it.op, Op::CancelPull)) {
            self.state().line.take_out(id, |pull| pull.id == cancel.id);
        }
        if !Self::has_line(outlet) || !requests.iter().any(|it| matches!(it.op, Op::Pull { .. })) {
            return;
        }
        let Some(map) = inbox.map() else { return };
        let (now, mut pulls) = (now(), Vec::new());
        for request in std::mem::take(requests) {
            match shards.answer_bytes(now, &map.tables, &request) {
                Some(bytes) => pulls.push((request, bytes)),
                None => requests.push(request),
            }
        }
        if pulls.is_empty() {
            return;
        }
        let puller = Puller {
            connection: id,
            is_reader: outlet.role == Role::Read,
            takes_notices: outlet.takes_notices(),
        };
        let mut state = self.state();
        match state.line.enter(now, puller, pulls) {
            QueueOutcome::Admitted(pulls) => requests.extend(outlet.promise(now, pulls)),
            QueueOutcome::Queued => {}
            QueueOutcome::Full(pulls) => pulls.iter().for_each(|it| outlet.say(it.0.id, Err(Decline::Busy))),
        }
        if state.line.needs_look() {
            self.wanted.notify_one();
        }
    }

    /// The bytes of the keys that wait, and how many notices have been sent.
    pub(crate) fn figures(&self) -> (usize, u64) {
        let state = self.state();
        (state.line.key_bytes(), state.notices)
    }

    pub(crate) async fn run(self: Arc<Self>, shards: Arc<Shards>) {
        loop {
            tokio::task::yield_now().await;
            let (has_given_turns, period) = {
                let mut state = self.state();
                let has_given_turns = state.give_turns(self.limits.window_bytes / PASSES_PER_WINDOW, &shards);
                (has_given_turns, state.line.needs_look().then(|| state.line.look_period()))
            };
            match period {
                _ if has_given_turns => {}
                Some(period) => drop(tokio::time::timeout(period, self.wanted.notified()).await),
                None => self.wanted.notified().await,
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic aborts the process")
    }
}

impl State {
    /// Hands waiting pulls to their connections, up to `most_bytes` of answers. Returns whether it handed out any.
    fn give_turns(&mut self, most_bytes: usize, shards: &Shards) -> bool {
        let (now, Self { line, seats, notices }) = (now(), self);
        let hoarder = line.look(now, |id| seats.get(&id)?.undelivered(now));
        if let Some(PullConnection { outlet, socket, .. }) = hoarder.and_then(|id| seats.remove(&id)) {
            embedps_net::strangers::complain(format_args!(
                "dropped {}, which does not read its rows while others wait for theirs",
                outlet.from
            ));
            socket.into_iter().for_each(SendQueue::discard_at_close);
        }
        let mut given_bytes = 0;
        while given_bytes < most_bytes
            && let Some((id, pulls)) = line.next_turn(now)
        {
            given_bytes += TURN_COST_BYTES + pulls.iter().map(|it| it.1).sum::<usize>();
            if let Some(seat) = seats.get(&id) {
                seat.give(now, pulls);
            }
        }
        while let Some(Notice { connection, mut pulls, wait }) = line.next_notice(now) {
            let Some(seat) = seats.get(&connection) else { continue };
            // Pulls for a shard that has stopped serving leave the line, so that they are declined at once.
            let hopeless = line.take_out(connection, |pull| shards.has_lapsed(now, pull));
            let ids = BTreeSet::from_iter(hopeless.iter().map(|it| it.0.id));
            pulls.retain(|id| !ids.contains(id));
            seat.give(now, hopeless);
            pulls.into_iter().for_each(|pull| seat.outlet.say(pull, Ok(Answer::Queued { wait })));
            *notices += 1;
        }
        given_bytes > 0
    }
}

impl PullConnection {
    fn give(&self, now: Time, pulls: Vec<MeasuredPull>) {
        if !pulls.is_empty() {
            let _ = self.turns.send(self.outlet.promise(now, pulls).collect());
        }
    }

    fn undelivered(&self, now: Time) -> Option<Undelivered> {
        // The stages are read in the order in which bytes pass through them, so that no byte is missed.
        let promised_bytes = self.outlet.promised_bytes(now);
        let queued_bytes = self.outlet.outbox.queued_bytes();
        let (socket_bytes, is_stalled) = self.socket.map_or((0, false), SendQueue::look);
        let bytes = promised_bytes.unwrap_or(0) + queued_bytes + socket_bytes;
        (bytes > 0 || promised_bytes.is_some()).then_some(Undelivered { bytes, is_stalled })
    }
}
