//! Runs the node's [line of pulls](PullLine) on its sockets.
//!
//! One task frees the room of delivered answers and gives out turns, and only once in each pass over all the tasks that are ready.
//! So pulls get a small part of each pass, however many wait, and pushes, probes and entries never queue behind them.
//! A connection's own task serves its turn, so the rows are still in that thread's cache when they are written.

use std::collections::BTreeMap;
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

/// A socket may hold unsent one part in so many of the bound on answers.
const UNSENT_PARTS: usize = 64;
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
        let unsent_bytes = (self.limits.bound_bytes / UNSENT_PARTS).clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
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

    /// Takes the pulls that must wait out of `requests`, and the cancellations.
    pub(crate) fn sift(
        &self,
        id: ConnectionId,
        outlet: &Outlet,
        (inbox, shards): (&Inbox, &Shards),
        requests: &mut Vec<Request>,
    ) {
        for cancel in requests.extract_if(.., |it| matches!(it.op, Op::CancelPull)) {
            self.state().line.cancel(id, cancel.id);
        }
        if !requests.iter().any(|it| matches!(it.op, Op::Pull { .. })) {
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
        let was_idle = state.line.look_period().is_none();
        state.line.note_crowd(outlet.is_in_crowd());
        match state.line.enter(now, puller, pulls) {
            QueueOutcome::Admitted(pulls) => requests.extend(outlet.promise(now, pulls)),
            QueueOutcome::Queued(declined) => {
                declined.into_iter().for_each(|it| outlet.say(it, Err(Decline::Busy)))
            }
        }
        if was_idle || state.line.needs_look() {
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
                (state.give_turns(&shards), state.line.look_period())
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
    /// Hands waiting pulls to their connections, as many as one pass may. Returns whether it handed out any.
    fn give_turns(&mut self, shards: &Shards) -> bool {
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
        while given_bytes < line.window_bytes() / PASSES_PER_WINDOW
            && let Some((id, pulls)) = line.next_turn(now)
        {
            given_bytes += TURN_COST_BYTES + pulls.iter().map(|it| it.1).sum::<usize>();
            if let Some(seat) = seats.get(&id) {
                seat.give(now, pulls);
            }
        }
        while let Some((id, notice)) = line.next_notice(now, |shard| shards.has_lapsed(now, shard)) {
            let (Some(seat), Notice { waiting, wait, called, hopeless }) = (seats.get(&id), notice) else {
                continue;
            };
            *notices += u64::from(!waiting.is_empty());
            seat.give(now, hopeless);
            waiting.into_iter().for_each(|pull| seat.outlet.say(pull, Ok(Answer::Queued { wait })));
            called.into_iter().for_each(|pull| seat.outlet.say(pull, Err(Decline::Busy)));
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
