//! What all tasks share: the time, their timers, the way out, and what is known of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Address, Epoch, LARGE_PADDING, Op, Request, ShardId, Time};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::budget::{Retry, RetryBudget};
use super::crowd::Crowd;
use super::entry::EntryNodes;
use super::map::MapState;
use super::nodes::Nodes;
use super::routes::{PathToLeader, Route};
use super::witnesses::Witnesses;
use super::{CallId, Output, Stats};
use crate::plan::Payload;
use crate::{Limits, QuickMap};

/// The pace at which news wakes tasks. It takes about a tenth of a core.
const WAKES_PER_MS: usize = 100;

pub(super) struct Context {
    pub now: Time,
    pub limits: Limits,
    pub rng: Xoshiro256PlusPlus,
    pub draw_key: Option<fn() -> u64>,
    pub timers: Timers,
    pub outputs: Vec<Output>,
    pub stats: Stats,
    pub map: MapState,
    pub nodes: Nodes,
    pub witnesses: Witnesses,
    pub routes: QuickMap<ShardId, Route>,
    pub entries: EntryNodes,
    pub budget: RetryBudget,
    pub crowd: Crowd,
    /// Makes clients differ in a choice that each keeps to.
    pub salt: u64,
    /// See [`super::Core::note_older_node`].
    pub has_met_older_node: bool,
    last_serial: u64,
    next_wake_all: Time,
}

impl Context {
    pub(super) fn new(seeds: Vec<Address>, limits: Limits, seed: u64, now: Time) -> Self {
        Self {
            now,
            limits,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            draw_key: None,
            timers: Timers::default(),
            outputs: Vec::new(),
            stats: Stats::default(),
            map: MapState::new(seeds),
            nodes: Nodes::default(),
            witnesses: Witnesses::default(),
            routes: QuickMap::default(),
            entries: EntryNodes::new(seed),
            budget: RetryBudget::default(),
            crowd: Crowd::default(),
            salt: embedps_table::mix(seed),
            has_met_older_node: false,
            last_serial: 0,
            next_wake_all: now,
        }
    }

    /// A number that this client has not used before.
    pub(super) fn serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    /// A key that no other client can guess.
    pub(super) fn draw_key(&mut self) -> u64 {
        self.draw_key.map_or_else(|| self.rng.random(), |draw| draw())
    }

    pub(super) fn send(&mut self, to: &Address, topic: Topic, attempt: Attempt, op: Op) {
        let request = self.request(false, topic.request_id(attempt), op);
        self.outputs.push(Output::Send(to.clone(), request));
    }

    pub(super) fn send_to_leader(&mut self, way: &PathToLeader, topic: Topic, attempt: Attempt, op: Op) {
        let request = self.request(way.relay.is_some(), topic.request_id(attempt), op);
        self.outputs.push(Output::Send(way.first_stop().clone(), request));
    }

    pub(super) fn send_push(
        &mut self,
        way: &PathToLeader,
        topic: Topic,
        attempt: Attempt,
        batch: &Payload,
        op: impl FnOnce(Bytes) -> Op,
    ) {
        match batch {
            Payload::Own(batch) => self.send_to_leader(way, topic, attempt, op(batch.clone())),
            Payload::Lent(lent) => {
                self.stats.bytes_sent += batch.len() as u64;
                let request = self.request(way.relay.is_some(), topic.request_id(attempt), op(Bytes::new()));
                self.outputs.push(Output::SendLent(way.first_stop().clone(), request, lent.clone()));
            }
        }
    }

    /// See [`super::Core::echo_for`].
    pub(super) fn echo(&mut self) -> Request {
        self.request(
            false,
            Topic::Echo.request_id(0),
            Op::Echo { padding: Bytes::from_static(&LARGE_PADDING) },
        )
    }

    fn request(&mut self, relay: bool, id: u64, op: Op) -> Request {
        if let Op::Pull { keys: payload, .. } | Op::Push { batch: payload, .. } = &op {
            self.stats.bytes_sent += payload.len() as u64;
        }
        let cluster = self.map.current.as_ref().map(|map| map.cluster);
        let epoch = match &self.map.current {
            Some(map) if relay && op.needs_fence() => Epoch(map.version),
            _ => self.map.epoch_for(&op),
        };
        Request { cluster, id, relay, epoch, op }
    }

    /// Has the task run in the next poll.
    pub(super) fn wake(&mut self, task: Task) {
        self.timers.set(task, self.now);
    }

    /// For news that may concern any task: a node has gone or come back, or the map has changed.
    ///
    /// News of hundreds of nodes may come at once, while hundreds of tasks wait. It is then passed on in batches.
    pub(super) fn wake_all(&mut self) {
        if self.now < self.next_wake_all {
            return self.timers.set(Task::All, self.next_wake_all);
        }
        self.timers.remove(Task::All);
        let waiting: Vec<_> = self.timers.by_task.keys().copied().collect();
        self.next_wake_all = self.now + Duration::from_millis((waiting.len() / WAKES_PER_MS) as u64);
        waiting.into_iter().for_each(|task| self.wake(task));
    }

    /// Asks the retry budget. Whoever is told yes must send, and whoever is told no asks again later.
    pub(super) fn may_retry(&mut self, retry: Retry) -> bool {
        self.budget.borrow(retry, &self.limits) || self.budget.trickle(self.now, retry, &self.limits)
    }

    pub(super) fn note_round_trip(&mut self, took: Duration) {
        if self.budget.answered(self.now, took, &self.limits) {
            self.wake_all();
        }
    }

    /// How long a push may take before entry nodes are left out.
    pub(super) fn relay_patience(&self) -> Duration {
        self.entries.patience(&self.limits).max(self.crowd.period(&self.limits))
    }

    /// Between half the span and all of it from now, so that many clients do not act in step.
    pub(super) fn jittered(&mut self, span: Duration) -> Time {
        self.now + span.mul_f64(self.rng.random_range(0.5..=1.0))
    }
}

/// Something that is woken by inputs and by time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    /// Wakes all the others.
    All,
    Map,
    /// Stands for the parts of a pull while they wait for their entry nodes.
    Call(CallId),
    Pull(u64),
    Window(ShardId),
    Table(CallId),
    /// A call about writers, and one of its requests.
    Writers(CallId),
    Writer(u64),
}

/// When each task is to run next.
#[derive(Default)]
pub(super) struct Timers {
    by_time: BTreeSet<(Time, Task)>,
    by_task: BTreeMap<Task, Time>,
}

impl Timers {
    pub(super) fn set(&mut self, task: Task, at: Time) {
        self.remove(task);
        self.by_task.insert(task, at);
        self.by_time.insert((at, task));
    }

    pub(super) fn remove(&mut self, task: Task) {
        if let Some(at) = self.by_task.remove(&task) {
            self.by_time.remove(&(at, task));
        }
    }

    pub(super) fn pop_due(&mut self, now: Time) -> Option<Task> {
        let &(_, task) = self.by_time.first().filter(|(at, _)| *at <= now)?;
        self.remove(task);
        Some(task)
    }

    pub(super) fn next(&self) -> Option<Time> {
        self.by_time.first().map(|(at, _)| *at)
    }

    pub(super) fn clear(&mut self) {
        *self = Self::default();
    }
}

/// Tells apart the copies of one request, so that the decline of an old copy is not taken for news. It wraps
/// round, which at worst costs a needless retry.
pub(super) type Attempt = u16;

/// What a request is about. It is packed into the request's ID, so an answer to any copy finds its way back
/// and nothing has to be remembered about requests that are never answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Topic {
    Map,
    /// A barrier that tells whether the shard makes progress.
    Progress(ShardId),
    Probe(ShardId),
    /// A question to a [witness](super::witnesses).
    Watch(ShardId),
    Echo,
    Session(ShardId),
    Close(ShardId),
    /// The serial number of a part.
    Pull(u64),
    /// The serial number of a part.
    Push(u64),
    Table(CallId),
    /// The serial number of a request.
    Writer(u64),
}

impl Topic {
    /// Bits of the subject, above those of a shard.
    const WATCH: u64 = 1 << 40;
    const ECHO: u64 = 1 << 41;

    /// `subject: 45 bits | kind: 3 | attempt: 16`. A million serial numbers a second last for a year, and a
    /// worker on 600 shards uses 12,000.
    fn request_id(self, attempt: Attempt) -> u64 {
        let (kind, subject) = match self {
            Self::Map => (0, 0),
            Self::Progress(shard) => (0, u64::from(shard.0) + 1),
            Self::Probe(shard) => (1, shard.0.into()),
            Self::Watch(shard) => (1, Self::WATCH | u64::from(shard.0)),
            Self::Echo => (1, Self::ECHO),
            Self::Session(shard) => (2, shard.0.into()),
            Self::Close(shard) => (3, shard.0.into()),
            Self::Pull(serial) => (4, serial),
            Self::Push(serial) => (5, serial),
            Self::Table(call) => (6, call.0),
            Self::Writer(serial) => (7, serial),
        };
        subject << 19 | kind << 16 | u64::from(attempt)
    }

    pub(super) fn parse(id: u64) -> (Self, Attempt) {
        let subject = id >> 19;
        let topic = match id >> 16 & 7 {
            0 => subject.checked_sub(1).map_or(Self::Map, |shard| Self::Progress(ShardId(shard as u32))),
            1 if subject == Self::ECHO => Self::Echo,
            1 if subject & Self::WATCH != 0 => Self::Watch(ShardId(subject as u32)),
            1 => Self::Probe(ShardId(subject as u32)),
            2 => Self::Session(ShardId(subject as u32)),
            3 => Self::Close(ShardId(subject as u32)),
            4 => Self::Pull(subject),
            5 => Self::Push(subject),
            6 => Self::Table(CallId(subject)),
            _ => Self::Writer(subject),
        };
        (topic, id as Attempt)
    }
}
