//! Everything in a run, and the loop that moves it through true time, one event after another.
//!
//! Nothing here depends on anything but the [`Plan`] and the calls made on the [`World`], so the same plan and
//! calls give the same run. Every oracle is an assertion: a broken promise is a panic.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::ops::RangeInclusive;
use std::time::Duration;

use embedps_protocol::codec::{self, Message};
use embedps_protocol::peer::Lane;
use embedps_protocol::{Address, Response, ShardId};
use embedps_replica::Output;
use embedps_replica::disk::LogOp;
use embedps_table::mix;

use crate::command::FIRST_ID;
use crate::dice::{Dice, ms};
use crate::disk::Stream;
use crate::ledger::Ledger;
use crate::machine::{Input, Machine};
use crate::network::Network;
use crate::operator::LateFounder;
use crate::packets::Packets;
use crate::referee::Referee;
use crate::splits::Splits;
use crate::time::Agenda;
use crate::worker::{Signatures, Worker, WorkerEvent};
use crate::writers::{FIRST_PROCESS, Writers};
use crate::{Host, Plan, Weather, trace};

/// More events than this waiting, or run within [`STORM_WINDOW`], mean that something feeds on itself.
const MAX_EVENTS: usize = 300_000;
const STORM_WINDOW: Duration = ms(100);

/// How often each rare path was taken, and each fault dealt.
pub type Coverage = BTreeMap<&'static str, u64>;

/// One process of a machine. What is addressed to it is lost if it has died, as under TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pid {
    pub(crate) node: usize,
    pub(crate) number: u64,
}

pub(crate) enum Event {
    Input(Pid, Input),
    Wake(Pid),
    /// The disk finishes this many requests.
    Disk(Pid, Stream, usize),
    /// A graceful stop ends.
    Exit(Pid),
    Worker(usize, WorkerEvent),
    Operator(Response),
    /// The operator asks for more shards.
    Grow,
    /// Somebody takes, reads or releases a cut.
    Cut,
}

/// A cluster, its workers and an operator.
pub struct World {
    /// The weather from now on.
    pub weather: Weather,
    pub(crate) plan: Plan,
    pub(crate) now: Duration,
    pub(crate) dice: Dice,
    pub(crate) agenda: Agenda<Event>,
    pub(crate) network: Network,
    packets: Packets,
    pub(crate) machines: Vec<Machine>,
    pub(crate) numbers: BTreeMap<Address, usize>,
    pub(crate) aliases: BTreeMap<Address, Vec<usize>>,
    /// Of the nodes that a story has given a `--join` of their own.
    pub(crate) joins: BTreeMap<usize, Vec<Address>>,
    pub(crate) late_founder: LateFounder,
    /// `None` once its process has ended.
    pub(crate) workers: Vec<Option<Box<Worker>>>,
    pub(crate) writers: Writers,
    pub(crate) splits: Splits,
    pub(crate) ledger: Ledger,
    pub(crate) referee: Referee,
    /// The groups that the operator has started anew.
    pub(crate) recovered: BTreeSet<ShardId>,
    /// From then on, workers make no more random alterations.
    pub(crate) alterations_end: Duration,
    /// Whether a majority has ever gone back to old disks.
    pub(crate) has_rolled_back: bool,
    /// The node whose line of maps the operator keeps, if `recover` asks.
    pub kept_line: Option<usize>,
    pub(crate) signatures: Signatures,
    pub(crate) coverage: Coverage,
    /// The operator's latest request, and its response.
    pub(crate) question: (u64, Option<Response>),
    /// For the [command](crate::command) that runs.
    pub(crate) command_responses: Vec<Response>,
    fingerprint: u64,
    /// The start of the present [`STORM_WINDOW`], and the events in it.
    storm: (Duration, usize),
    /// In a run with an upgrade, when the operator begins to finalize it.
    pub(crate) finalize_from: Option<Duration>,
}

impl World {
    /// Nodes that run, and know nothing of each other yet.
    pub(crate) fn new(plan: Plan) -> Self {
        let mut world = Self::unstarted(plan);
        (0..world.plan.nodes).for_each(|node| world.start(node));
        world
    }

    /// Machines on which nothing runs yet.
    pub fn unstarted(plan: Plan) -> Self {
        let plan = plan.with_forced_line();
        let mut world = Self {
            weather: plan.weather,
            now: Duration::ZERO,
            dice: Dice::new(mix(plan.seed)),
            agenda: Agenda::default(),
            network: Network::default(),
            packets: Packets::default(),
            machines: Vec::new(),
            numbers: BTreeMap::new(),
            aliases: BTreeMap::new(),
            finalize_from: None,
            joins: BTreeMap::new(),
            late_founder: LateFounder::None,
            workers: Vec::new(),
            writers: Writers::default(),
            splits: Splits::default(),
            ledger: Ledger::default(),
            referee: Referee::new(plan.settings),
            recovered: BTreeSet::new(),
            alterations_end: Duration::MAX,
            has_rolled_back: false,
            kept_line: None,
            signatures: Signatures::default(),
            coverage: Coverage::new(),
            question: (0, None),
            command_responses: Vec::new(),
            fingerprint: 0,
            storm: (Duration::ZERO, 0),
            plan,
        };
        trace::enter(world.now, Host::Operator);
        tracing::info!("{:?}", world.plan);
        (0..world.plan.nodes).for_each(|_| world.install_machine());
        world
    }

    /// True time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Of the nodes' outputs so far, of the time of every message, and of its bytes if the plan uses the codec.
    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// Covers the order of all outputs, and the size of each write, which no message need show.
    pub(crate) fn add_to_fingerprint(&mut self, output: &Output) {
        let mut hasher = DefaultHasher::new();
        discriminant(output).hash(&mut hasher);
        match output {
            Output::Log(LogOp::Write { ticket, records }) => {
                (ticket.0, codec::encoded_bytes(records)).hash(&mut hasher)
            }
            Output::Checkpoint(shard, op) => (shard.0, discriminant(op)).hash(&mut hasher),
            Output::Rows(shard, job) => (shard.0, discriminant(job)).hash(&mut hasher),
            _ => {}
        }
        self.fingerprint = mix(self.fingerprint ^ hasher.finish());
    }

    /// What the node has sent and received so far, with bare acknowledgements, if the plan uses the codec.
    pub fn packets(&self, node: usize) -> u64 {
        self.packets.of(Host::Node(node))
    }

    /// Those of them that it has exchanged with one other node.
    pub fn packets_between(&self, node: usize, other: usize) -> u64 {
        self.packets.between(Host::Node(node), Host::Node(other))
    }

    /// Of the simulator and of every process so far.
    pub fn coverage(&self) -> Coverage {
        let mut coverage = self.coverage.clone();
        let mut add = |(name, count): (&'static str, u64)| *coverage.entry(name).or_default() += count;
        self.machines.iter().flat_map(Machine::coverage).for_each(&mut add);
        self.workers.iter().flatten().flat_map(|worker| worker.coverage()).for_each(&mut add);
        coverage
    }

    /// A span of the seed's choice.
    pub fn draw_span(&mut self, range: RangeInclusive<Duration>) -> Duration {
        self.dice.span(range)
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Lets time pass until `done`, which is asked after every event, or for `patience`. Says whether `done`.
    pub fn run_until(&mut self, patience: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + patience;
        let mut is_done = done(self);
        while !is_done {
            let Some((due, event)) = self.agenda.take(deadline) else {
                self.now = deadline;
                break;
            };
            self.now = due;
            self.watch_for_storm();
            self.dispatch(event);
            is_done = done(self);
        }
        trace::enter(self.now, Host::Operator);
        is_done
    }

    fn watch_for_storm(&mut self) {
        if self.now > self.storm.0 + STORM_WINDOW {
            self.storm = (self.now, 0);
        }
        self.storm.1 += 1;
        let (run, waiting) = (self.storm.1, self.agenda.len());
        assert!(run.max(waiting) < MAX_EVENTS, "a storm of events: {run} just run, and {waiting} waiting");
    }

    fn dispatch(&mut self, event: Event) {
        match event {
            Event::Input(pid, input) if self.is_alive(pid) => self.deliver(pid.node, input),
            Event::Wake(pid) if self.is_alive(pid) => self.wake(pid.node),
            Event::Disk(pid, stream, count) if self.is_alive(pid) => self.step_disk(pid.node, stream, count),
            Event::Exit(pid) if self.is_alive(pid) => self.crash(pid.node),
            Event::Worker(process, event) if process >= FIRST_PROCESS => self.run_writer(process, event),
            Event::Worker(worker, event) => self.run_worker(worker, event),
            Event::Grow => self.grow(),
            Event::Cut => self.use_cuts(),
            Event::Operator(response) if response.id >= FIRST_ID => self.command_responses.push(response),
            Event::Operator(response) if response.id == self.question.0 => self.question.1 = Some(response),
            _ => {}
        }
    }

    pub(crate) fn count(&mut self, name: &'static str) {
        *self.coverage.entry(name).or_default() += 1;
        if name.starts_with("fault") {
            self.count_hit();
        }
    }

    /// Sends a message, which becomes an event each time that it arrives.
    pub(crate) fn transmit<M: Message + Clone>(
        &mut self,
        route: (Host, Host, Lane),
        mut message: M,
        arrival: impl Fn(M) -> Event,
    ) {
        let bytes = || codec::encode(message.clone()).byte_len();
        let max_bytes = self.network.max_bytes.get(&route.0).filter(|_| matches!(route.1, Host::Node(_)));
        if max_bytes.is_some_and(|max_bytes| bytes() > *max_bytes) {
            return tracing::trace!("(what was just sent to {} is too large)", route.1);
        }
        let leaves = self.network.departure(self.now, route, bytes);
        let Some((arrives, again)) = self.network.route(leaves, route, &self.weather, &mut self.dice) else {
            tracing::trace!("(what was just sent to {} is lost)", route.1);
            return;
        };
        self.fingerprint = mix(self.fingerprint ^ arrives.as_nanos() as u64);
        if self.plan.codec {
            let bytes = codec::encode(message).to_bytes();
            self.packets.send(self.now, route, bytes.len());
            let word = |bytes: &[u8]| bytes.iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
            self.fingerprint = bytes.chunks(8).fold(self.fingerprint, |hash, bytes| mix(hash ^ word(bytes)));
            message = codec::decode(bytes).expect("what was encoded decodes");
        }
        if let Some(again) = again {
            self.agenda.add(again, arrival(message.clone()));
        }
        self.agenda.add(arrives, arrival(message));
    }
}
