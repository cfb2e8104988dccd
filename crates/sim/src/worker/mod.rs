//! A training process: the real client core under a simulated driver.
//!
//! A worker never waits for a call, so its pulls and pushes overlap in every way.

mod alterations;
mod evictions;
mod steps;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_client::{CallId, Core, Error, Output};
use embedps_protocol::{Address, Response, ShardId, routing_hash};
use embedps_table::Table;
use tracing::{info, trace};

use self::alterations::Dial;
use self::evictions::Cache;
pub(crate) use self::steps::{ORACLE, Signatures, TABLES, outcome_of};
use self::steps::{OpenPull, SCRATCH};
pub(crate) use self::trials::MORTAL;
use self::trials::Trials;
use crate::dice::{ms, us};
use crate::ledger::MAX_WORKERS;
use crate::time::Clock;
use crate::world::Event;
use crate::{Host, World};

const TABLE_TIMEOUT: Duration = ms(3000);

pub(crate) enum WorkerEvent {
    Response(usize, Response),
    Disconnect(usize),
    /// What it sent to the node across a partition has gone unconfirmed for too long, unless that has ended.
    Unconfirmed(usize),
    Wake,
    Step,
    DropScratch,
    Close,
    End,
}

pub(crate) struct Worker {
    number: u32,
    core: Core,
    seeds: Vec<Address>,
    clock: Clock,
    wakes_at: Option<Duration>,
    asleep_until: Duration,
    /// The nodes for which [`WorkerEvent::Unconfirmed`] is on the agenda.
    unconfirmed: BTreeSet<usize>,
    tables: [Option<Table>; 3],
    /// The open call for a table, and which.
    opening: Option<(CallId, usize)>,
    pulls: BTreeMap<CallId, OpenPull>,
    /// For each lane in the push, one of its IDs and its number in the ledger.
    pushes: BTreeMap<CallId, Vec<(u64, usize)>>,
    pushes_made: u64,
    trials: Trials,
    dial: Dial,
    cache: Cache,
    /// It takes no more steps.
    pub(crate) resting: bool,
    pub(crate) closed: bool,
    /// The shards that it has been told have lost its pushes.
    pub(crate) warned: BTreeSet<ShardId>,
}

impl Worker {
    pub(crate) fn open_pushes(&self) -> usize {
        self.pushes.len() + self.trials.open_pushes() + self.dial.open_pushes() + self.cache.open_pushes()
    }

    /// The shards that the ledger's push waits for, if it is this worker's. Unless it is saved, it ends only with all its parts.
    pub(crate) fn awaited(&self, push: usize) -> impl Iterator<Item = ShardId> {
        let calls = self.pushes.iter().filter(move |(_, parts)| parts.iter().any(|(_, it)| *it == push));
        calls.flat_map(|(call, _)| self.core.unanswered(*call)).map(|outage| outage.shard)
    }

    pub(crate) fn coverage(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let stats = self.core.stats();
        [
            ("client: hedge", stats.hedges),
            ("client: pull sent again", stats.pull_retries),
            ("client: push sent again", stats.push_resends),
        ]
        .into_iter()
    }

    fn table(&self, which: usize) -> &Table {
        self.tables[which].as_ref().expect("a step uses only the tables that are open")
    }
}

impl World {
    /// Starts a training process, and returns its number.
    pub fn add_worker(&mut self) -> usize {
        let number = self.workers.len();
        assert!(number < MAX_WORKERS, "the oracle table has no columns for another worker");
        info!("w{number} STARTS");
        let clock = Clock::new(self.now, &mut self.dice);
        let limits = self.plan.client_limits.clone();
        self.workers.push(Some(Box::new(Worker {
            number: number as u32,
            core: Core::new(self.contacts(), limits, self.dice.bits(), clock.read(self.now)),
            seeds: self.contacts(),
            clock,
            wakes_at: None,
            asleep_until: Duration::ZERO,
            unconfirmed: BTreeSet::new(),
            tables: Default::default(),
            opening: None,
            pulls: BTreeMap::new(),
            pushes: BTreeMap::new(),
            pushes_made: 0,
            trials: Trials::default(),
            dial: Dial::default(),
            cache: Cache::default(),
            resting: false,
            closed: false,
            warned: BTreeSet::new(),
        })));
        self.agenda.add(self.now, Event::Worker(number, WorkerEvent::Step));
        number
    }

    /// Has every worker take a step now, besides its usual ones.
    pub fn step_together(&mut self) {
        for number in 0..self.workers.len() {
            let Some(mut worker) = self.workers[number].take_if(|it| !it.resting) else { continue };
            self.step(&mut worker);
            self.poll_worker(&mut worker);
            self.workers[number] = Some(worker);
        }
    }

    /// Changes [`crate::Workload::step`].
    pub fn set_step(&mut self, step: Duration) {
        self.plan.workload.step = step;
    }

    /// Has the first worker push once, and all of them rest from then on.
    pub fn begin_lone_push(&mut self) {
        self.workers.iter_mut().flatten().for_each(|worker| worker.resting = true);
        let mut worker = self.workers[0].take().expect("the first worker runs");
        self.push(&mut worker);
        self.poll_worker(&mut worker);
        self.workers[0] = Some(worker);
    }

    /// The same, and requires that all its pushes are answered within `patience`.
    pub fn push_alone(&mut self, patience: Duration) {
        self.begin_lone_push();
        let is_answered =
            self.run_until(patience, |world| world.workers.iter().flatten().all(|it| it.open_pushes() == 0));
        assert!(is_answered, "a lone push gets no answer\n{}", self.picture());
    }

    /// Freezes the training process. Its inputs pile up, and its clock runs on.
    pub fn put_worker_to_sleep(&mut self, number: usize, span: Duration) {
        if let Some(worker) = &mut self.workers[number] {
            info!("w{number} SLEEPS for {span:?}");
            worker.asleep_until = worker.asleep_until.max(self.now + span);
            self.count("fault: worker sleeps");
        }
    }

    /// Has the training process close its client and end.
    pub fn close_worker(&mut self, number: usize) {
        self.run_worker(number, WorkerEvent::Close);
    }

    /// A worker cannot find the cluster once every machine that it has heard of is destroyed. It is restarted.
    pub(crate) fn replace_stranded_workers(&mut self) {
        for number in 0..self.workers.len() {
            let is_stranded = self.workers[number].as_ref().is_some_and(|worker| {
                let listed = worker.core.map().into_iter().flat_map(|map| map.nodes.keys());
                listed.chain(&worker.seeds).all(|node| self.machines[self.numbers[node]].destroyed)
            });
            if let Some(worker) = self.workers[number].as_mut().filter(|_| is_stranded) {
                worker.asleep_until = self.now;
                self.run_worker(number, WorkerEvent::End);
            }
        }
        if self.workers.iter().flatten().all(|worker| worker.closed) {
            self.add_worker();
        }
    }

    /// The workers then make it anew.
    pub fn drop_scratch_table(&mut self) {
        self.run_worker(0, WorkerEvent::DropScratch);
    }

    /// For how long the oldest pull that has yet to end has waited.
    pub fn oldest_open_pull(&self) -> Option<Duration> {
        self.workers.iter().flatten().flat_map(|it| it.pulls.values()).map(|it| self.now - it.began).max()
    }

    fn is_cut_off(&self, worker: usize, node: usize) -> bool {
        let (worker, node) = (Host::Worker(worker), Host::Node(node));
        self.network.is_cut(worker, node) || self.network.is_cut(node, worker)
    }

    pub(crate) fn run_worker(&mut self, number: usize, event: WorkerEvent) {
        if let Some(sleeper) = self.workers[number].as_ref().filter(|it| self.now < it.asleep_until) {
            return self.agenda.add(sleeper.asleep_until, Event::Worker(number, event));
        }
        let Some(mut worker) = self.workers[number].take() else { return };
        crate::trace::enter(self.now, Host::Worker(number));
        let now = worker.clock.read(self.now);
        match event {
            WorkerEvent::Response(node, response) => {
                worker.core.handle_response(now, &self.machines[node].address, response);
            }
            WorkerEvent::Disconnect(node) => {
                worker.core.handle_disconnect(now, &self.machines[node].address, "connection refused");
            }
            WorkerEvent::Unconfirmed(node) => {
                if worker.unconfirmed.remove(&node) && self.is_cut_off(number, node) {
                    worker.core.handle_disconnect(now, &self.machines[node].address, "timed out");
                }
            }
            WorkerEvent::Wake => drop(worker.wakes_at.take_if(|due| *due <= self.now)),
            WorkerEvent::Step if !worker.resting => {
                self.step(&mut worker);
                let usual = self.dice.latency(self.plan.workload.step);
                let pause = if self.dice.chance(0.2) { usual / 50 } else { usual };
                self.agenda.add(self.now + pause, Event::Worker(number, WorkerEvent::Step));
            }
            WorkerEvent::DropScratch if !worker.resting && worker.tables[SCRATCH].is_some() => {
                self.count("fault: table dropped");
                let table = worker.table(SCRATCH).clone();
                worker.edit(self.now, &table, embedps_table::TableEdit::Drop);
            }
            WorkerEvent::Close => {
                info!("CLOSES");
                self.count("fault: worker closes");
                (worker.resting, worker.closed) = (true, true);
                worker.core.close(now);
                self.agenda.add(self.now + ms(500), Event::Worker(number, WorkerEvent::End));
            }
            WorkerEvent::End => {
                info!("ENDS");
                worker.coverage().for_each(|(name, count)| *self.coverage.entry(name).or_default() += count);
                return;
            }
            WorkerEvent::Step | WorkerEvent::DropScratch => {}
        }
        self.poll_worker(&mut worker);
        self.workers[number] = Some(worker);
    }

    fn poll_worker(&mut self, worker: &mut Worker) {
        let (number, now) = (worker.number as usize, worker.clock.read(self.now));
        let mut read_back = false;
        for output in worker.core.poll(now).collect::<Vec<_>>() {
            match output {
                Output::Send(address, request) => {
                    let node = self.numbers[&address];
                    if self.plan.timeouts && self.is_cut_off(number, node) && worker.unconfirmed.insert(node)
                    {
                        let due = self.now + 2 * self.plan.client_limits.outage;
                        self.agenda.add(due, Event::Worker(number, WorkerEvent::Unconfirmed(node)));
                    }
                    self.request(Host::Worker(number), node, request)
                }
                output if worker.cache.awaits(&output) => self.judge_cache(worker, output),
                output if worker.dial.awaits(&output) => self.judge_dial(worker, output),
                Output::Pulled(call, result) if !worker.pulls.contains_key(&call) => {
                    self.judge_trial(worker, call, result)
                }
                Output::Pulled(call, result) => {
                    self.record_pull(worker, call, result);
                }
                Output::Saved { call, shard, range } => {
                    trace!(%shard, "{call:?} is saved");
                    let seed = self.ledger.seed;
                    let parts = worker.pushes.get(&call).into_iter().flatten();
                    for (_, push) in parts.filter(|(id, _)| range.contains(routing_hash(seed, *id))) {
                        self.ledger.settle(self.now, *push, embedps_checker::Outcome::Saved);
                        read_back |= self.dice.chance(0.1);
                    }
                }
                Output::Pushed(call, report) if !worker.pushes.contains_key(&call) => {
                    worker.trials.answered(self.now, call, &report)
                }
                Output::Pushed(call, report) => self.record_push(worker, call, &report),
                Output::Lost(shard) => {
                    // A catalog that has gone back may have lost a child.
                    let has_lost_child = self.plan.splits
                        && self.referee.is_rolled_back
                        && self.was_recovered(ShardId::CATALOG);
                    assert!(
                        self.was_recovered(shard) || has_lost_child,
                        "a worker is warned for no reason: shard {shard}"
                    );
                    worker.warned.insert(shard);
                }
                Output::SendLent(..) => unreachable!("its pushes borrow nothing"),
                Output::Writers(..) => {}
                Output::Tables(call, result) => {
                    assert!(
                        !matches!(result, Err(Error::TableConflict { .. })),
                        "a worker cannot open its table: {result:?}"
                    );
                    worker.trials.opened(call, &result);
                    if let Some((_, which)) = worker.opening.take_if(|(opening, _)| *opening == call) {
                        worker.tables[which] = result.ok().and_then(|mut tables| tables.pop());
                    }
                }
            }
        }
        // Straight after an acknowledgement is when a replica is most likely to lack the push.
        if read_back && !worker.resting {
            self.pull(worker);
            return self.poll_worker(worker);
        }
        if let Some(tick) = worker.core.next_tick() {
            let due = worker.clock.when(tick).max(self.now + us(1));
            if worker.wakes_at.is_none_or(|planned| due < planned) {
                worker.wakes_at = Some(due);
                self.agenda.add(due, Event::Worker(number, WorkerEvent::Wake));
            }
        }
    }
}
