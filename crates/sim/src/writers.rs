//! Runs in which named writers train from streams, and are killed, doubled and resumed while the nemesis is at work.
//!
//! A stream's batches depend on their numbers alone. Each has a few rows of two oracle tables, or none, and goes to them in
//! one push or in two. The checker holds the rows to "each batch once", and these are asserted beside it:
//!
//! - A resume passes no batch that was never sent, and falls short of none that was saved.
//! - Of two processes that have both taken a name, one is the later, and from then on no push of the other is saved.
//! - A process is fenced only by one that may be the later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_checker::{History, Pull, Push, Resume, check, oracle};
use embedps_client::{
    CallId, Core, Error, Gradients, Keys, Outcome, Output, PullPlan, PushPlan, PushReport, Skip, TableCall,
    WriterCall,
};
use embedps_protocol::{MAX_STALENESS, Refusal};
use embedps_table::{Init, Optimizer, Table, TableSpec, mix};
use tracing::info;

use crate::dice::{ms, us};
use crate::nemesis::Nemesis;
use crate::time::Clock;
use crate::worker::{WorkerEvent, outcome_of};
use crate::world::Event;
use crate::{Host, Plan, World};

/// The writers' processes are the hosts from `Host::Worker` of this number on.
pub(crate) const FIRST_PROCESS: usize = 100;
const STREAMS: usize = 2;
const DIM: usize = 2 * STREAMS;
const TABLES: [&str; 2] = ["clicks", "views"];
const SPEC: TableSpec = TableSpec::new(DIM as u32, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
/// The IDs of each table. The checker sees one table, so they differ.
const IDS: [[u64; 5]; 2] = [[0, 1, 2, 3, 4], [5, 6, 7, 8, 9]];
/// Batches are numbered like offsets, with gaps.
const STRIDE: u64 = 3;
/// Pulls are recorded as a stranger's, since a process need not see at once what was acknowledged to an earlier one.
const READER: u32 = STREAMS as u32;
const TIMEOUT: Duration = ms(3000);

#[derive(Default)]
pub(crate) struct Writers {
    processes: BTreeMap<usize, Process>,
    started: usize,
    streams: [Stream; STREAMS],
    history: History,
    /// The chance at each step that a process is killed, and that it gets a rival.
    mortality: f64,
    /// When the last pull began that got all rows.
    read_at: Duration,
}

#[derive(Default)]
struct Stream {
    /// For each table: one past the last batch that was sent, and that is known to be on every shard.
    sent: [u64; 2],
    saved: [u64; 2],
    /// Where it ends, once that is decided.
    end: Option<u64>,
    /// By process: when it began to take the name, and when it had.
    takes: BTreeMap<usize, (Duration, Option<Duration>)>,
    /// Pairs of processes of which the second has shown itself the later.
    order: BTreeSet<(usize, usize)>,
}

struct Process {
    number: usize,
    stream: usize,
    core: Core,
    clock: Clock,
    wakes_at: Option<Duration>,
    tables: Vec<Table>,
    stage: Stage,
    /// The stage's call is under way.
    is_waiting: bool,
    has_failed: bool,
    is_fenced: bool,
    /// When each was made, and its parts' places in the history.
    pushes: BTreeMap<CallId, (Duration, Vec<usize>)>,
    pull: Option<(PullPlan, Duration)>,
}

#[derive(Clone, Copy)]
enum Stage {
    Opening,
    Taking,
    /// With the least answer that would do.
    Resuming(u64),
    /// With each table's next batch.
    Pushing([u64; 2]),
}

pub(crate) fn suffer_restarts(seed: u64, splits: bool) -> World {
    let mut world = World::found(Plan::draw(seed).splitting(splits)).growing();
    world.writers.mortality = world.dice.pick(&[0.003, 0.02, 0.06]);
    (0..STREAMS).for_each(|stream| world.start_writer(stream));
    Nemesis::torment(&mut world);

    info!("THE STREAMS END");
    // The machines that the processes know of may all be gone.
    (world.writers.mortality, world.writers.processes) = (0.0, BTreeMap::new());
    for stream in 0..STREAMS {
        let Stream { sent, end, .. } = &mut world.writers.streams[stream];
        *end = Some(sent[0].max(sent[1]).next_multiple_of(STRIDE) + 2 * STRIDE + 1);
        world.start_writer(stream);
    }
    world.eventually(|world| {
        let behind =
            world.writers.streams.iter().find(|it| it.saved.iter().any(|saved| Some(*saved) != it.end));
        behind.map_or(Ok(()), |it| Err(format!("a writer does not get on: {:?} of {:?}", it.saved, it.end)))
    });
    let end_ns = world.now.as_nanos() as u64;
    let due = world.now + MAX_STALENESS;
    world.eventually(|world| {
        (world.writers.read_at > due).then_some(()).ok_or("the writers get no rows".into())
    });
    let Writers { mut history, streams, .. } = std::mem::take(&mut world.writers);
    let verdict = check(std::slice::from_ref(&history));
    assert!(verdict.passed(), "{verdict}");
    // No batch overtakes another, so the last pulls must show them all, even one whose every copy ended in doubt.
    for (worker, stream) in (0..).zip(&streams) {
        history.resumes.push(Resume { worker, batch: stream.end.expect("it was set above"), end_ns });
    }
    let verdict = check(&[history]);
    assert!(verdict.passed(), "{verdict}");
    assert!(verdict.unread_pushes + verdict.uncertain_pushes == 0, "batches are missing: {verdict}");
    world
}

impl World {
    fn start_writer(&mut self, stream: usize) {
        let (number, clock) = (FIRST_PROCESS + self.writers.started, Clock::new(self.now, &mut self.dice));
        info!("w{number} STARTS as writer {stream}");
        let limits = self.plan.client_limits.clone();
        let process = Process {
            number,
            stream,
            core: Core::new(self.contacts(), limits, self.dice.bits(), clock.read(self.now)),
            clock,
            wakes_at: None,
            tables: Vec::new(),
            stage: Stage::Opening,
            is_waiting: false,
            has_failed: false,
            is_fenced: false,
            pushes: BTreeMap::new(),
            pull: None,
        };
        self.writers.started += 1;
        self.writers.processes.insert(number, process);
        self.agenda.add(self.now, Event::Worker(number, WorkerEvent::Step));
    }

    pub(crate) fn run_writer(&mut self, number: usize, event: WorkerEvent) {
        let Some(mut process) = self.writers.processes.remove(&number) else { return };
        crate::trace::enter(self.now, Host::Worker(number));
        let (now, stream) = (process.clock.read(self.now), process.stream);
        match event {
            WorkerEvent::Response(node, response) => {
                process.core.handle_response(now, &self.machines[node].address, response);
            }
            WorkerEvent::Disconnect(node) => {
                process.core.handle_disconnect(now, &self.machines[node].address, "connection refused");
            }
            WorkerEvent::Step => {
                let rivals = self.writers.processes.values().filter(|it| it.stream == stream).count();
                if process.is_fenced || self.dice.chance(self.writers.mortality) {
                    info!("ENDS");
                    self.count(if process.is_fenced { "writer: fenced" } else { "fault: writer killed" });
                    let successors = if rivals > 0 { 0 } else { self.dice.pick(&[1, 1, 1, 2]) };
                    return (0..successors).for_each(|_| self.start_writer(stream));
                }
                if rivals == 0 && self.dice.chance(self.writers.mortality / 2.0) {
                    self.start_writer(stream);
                }
                self.step_writer(&mut process);
                let pause = self.dice.latency(self.plan.workload.step) / self.dice.pick(&[1, 2, 50]);
                self.agenda.add(self.now + pause, Event::Worker(number, WorkerEvent::Step));
            }
            _ => drop(process.wakes_at.take_if(|due| *due == self.now)),
        }
        for output in process.core.poll(now).collect::<Vec<_>>() {
            self.take_output(&mut process, output);
        }
        let due = process.core.next_tick().map(|tick| process.clock.when(tick).max(self.now + us(1)));
        if let Some(due) = due.filter(|due| process.wakes_at.is_none_or(|planned| *due < planned)) {
            process.wakes_at = Some(due);
            self.agenda.add(due, Event::Worker(number, WorkerEvent::Wake));
        }
        self.writers.processes.insert(number, process);
    }

    fn step_writer(&mut self, process: &mut Process) {
        let (now, stream) = (process.clock.read(self.now), &mut self.writers.streams[process.stream]);
        let Some(map) = process.core.map().cloned().filter(|_| !process.is_waiting) else { return };
        let least = stream.saved[0].min(stream.saved[1]);
        match process.stage {
            Stage::Opening => {
                process.core.table(
                    now,
                    TableCall::Create(TABLES[process.tables.len()].into(), SPEC),
                    TIMEOUT,
                );
            }
            Stage::Taking => {
                stream.takes.entry(process.number).or_insert((self.now, None));
                process.core.writers(now, WriterCall::Take(process.stream.to_string().into()), TIMEOUT);
            }
            // After a failure it goes on for a while, so that later batches try to overtake.
            Stage::Pushing(next) if !self.dice.chance(if process.has_failed { 0.2 } else { 0.01 }) => {
                if process.pull.is_none() {
                    let keys = [0, 1].map(|at| Keys { table: &process.tables[at], ids: &IDS[at] });
                    let plan = PullPlan::new(&map, &keys).expect("the keys are valid");
                    process.core.pull(now, &plan, Skip::Nothing, TIMEOUT);
                    process.pull = Some((plan, self.now));
                }
                return self.push_batch(process, next);
            }
            Stage::Pushing(_) | Stage::Resuming(_) => {
                (process.stage, process.has_failed) = (Stage::Resuming(least), false);
                process.core.writers(
                    now,
                    WriterCall::Resume(process.tables.iter().map(|it| it.id).collect()),
                    TIMEOUT,
                );
            }
        }
        process.is_waiting = true;
    }

    fn push_batch(&mut self, process: &mut Process, mut next: [u64; 2]) {
        let (worker, number) = (process.stream as u32, next[0].min(next[1]));
        let stream = &mut self.writers.streams[process.stream];
        if stream.end.is_some_and(|end| number >= end) {
            return;
        }
        let mut due: Vec<_> = (0..2).filter(|at| next[*at] == number).collect();
        due.truncate(self.dice.pick(&[1, 2, 2]));
        let (weight, bits) = (oracle::weight(worker, number / STRIDE), mix(2 * number + u64::from(worker)));
        let ids = IDS.map(|ids| ids.into_iter().filter(|id| bits >> (2 * id) & 3 == 0).collect::<Vec<_>>());
        let mut values = [0.0; DIM * IDS[0].len()];
        values.chunks_mut(DIM).for_each(|row| oracle::gradient(worker, weight, row));
        let gradients = |at: &usize| Gradients {
            table: &process.tables[*at],
            ids: &ids[*at],
            values: &values[..DIM * ids[*at].len()],
        };
        let map = process.core.map().expect("a step waits for the map").clone();
        let plan =
            PushPlan::new(&map, &due.iter().map(gradients).collect::<Vec<_>>()).expect("the batch is valid");
        let call =
            match process.core.push(process.clock.read(self.now), &plan.numbered(number), Skip::Nothing) {
                Ok((call, _)) => call,
                Err(Error::Unavailable(_)) => return,
                Err(error) => return self.fence(process, &error),
            };
        let (pushes, sent_ns) = (&mut self.writers.history.pushes, self.now.as_nanos() as u64);
        let first = pushes.len();
        for at in due {
            (next[at], stream.sent[at]) = (number + STRIDE, stream.sent[at].max(number + 1));
            // A split may part any two rows.
            let lane_of = |id: &u64| if self.plan.splits { *id as u32 } else { map.shard_of(*id).0 };
            for lane in ids[at].iter().map(lane_of).collect::<BTreeSet<_>>() {
                let rows = ids[at].iter().copied().filter(|id| lane_of(id) == lane).collect();
                // The tables are pushed apart, so to the checker each shard is two.
                let (shard, batch, outcome) =
                    (2 * lane + at as u32, Some(number), embedps_checker::Outcome::Pending);
                pushes.push(Push { worker, shard, batch, rows, weight, sent_ns, acked_ns: None, outcome });
            }
        }
        process.pushes.insert(call, (self.now, (first..pushes.len()).collect()));
        process.stage = Stage::Pushing(next);
    }

    fn take_output(&mut self, process: &mut Process, output: Output) {
        let (stream, now_ns) = (&mut self.writers.streams[process.stream], self.now.as_nanos() as u64);
        process.is_waiting &= !matches!(output, Output::Tables(..) | Output::Writers(..));
        match (output, process.stage) {
            (Output::Send(address, request), _) => {
                self.request(Host::Worker(process.number), self.numbers[&address], request);
            }
            (Output::Tables(_, Ok(tables)), _) => {
                process.tables.extend(tables);
                process.stage =
                    if process.tables.len() < TABLES.len() { Stage::Opening } else { Stage::Taking };
            }
            (Output::Writers(_, Ok(_)), Stage::Taking) => {
                let (began, _) = stream.takes[&process.number];
                let earlier =
                    stream.takes.iter().filter(|(_, (_, took))| took.is_some_and(|took| took < began));
                stream.order.extend(earlier.map(|(earlier, _)| (*earlier, process.number)));
                stream.takes.insert(process.number, (began, Some(self.now)));
                process.stage = Stage::Resuming(0);
            }
            (Output::Writers(_, Ok(positions)), Stage::Resuming(least)) => {
                let position = |table: &Table| positions.values().find_map(|own| own.get(&table.id).copied());
                let batch = process.tables.iter().map(position).min().flatten().unwrap_or(0);
                info!("RESUMES at batch {batch}");
                assert!(batch >= least, "a resume falls short: {batch}, though all below {least} were saved");
                assert!(
                    stream.sent.iter().all(|sent| batch <= *sent),
                    "a resume passes an unsent batch: {batch}"
                );
                stream.saved = stream.saved.map(|saved| saved.max(batch));
                self.writers.history.resumes.push(Resume {
                    worker: process.stream as u32,
                    batch,
                    end_ns: now_ns,
                });
                // A stream's own offset may be older.
                let back = self.dice.pick(&[0, 0, 1, 4]) * STRIDE;
                process.stage = Stage::Pushing([batch.next_multiple_of(STRIDE).saturating_sub(back); 2]);
            }
            (Output::Writers(_, Err(error)), _) if !matches!(error, Error::Unavailable(_)) => {
                self.fence(process, &error)
            }
            (Output::Pushed(call, report), _) => self.record_batch(process, call, &report),
            (Output::Pulled(_, result), _) => {
                let (plan, began) = process.pull.take().expect("a pull has a sender");
                let rows = plan.assemble(result.expect("the tables are never dropped"));
                if rows.outages().is_empty() {
                    let (begin_ns, values) =
                        (began.as_nanos() as u64, [rows.to_vec(0), rows.to_vec(1)].concat());
                    self.writers.history.pulls.push(Pull {
                        worker: READER,
                        rows: IDS.concat(),
                        begin_ns,
                        end_ns: now_ns,
                        values,
                    });
                    self.writers.read_at = self.writers.read_at.max(began);
                }
            }
            _ => {}
        }
    }

    fn record_batch(&mut self, process: &mut Process, call: CallId, report: &PushReport) {
        let (sent, parts) = process.pushes.remove(&call).expect("a push ends once");
        let Writers { streams, history, .. } = &mut self.writers;
        let stream = &mut streams[process.stream];
        for at in parts {
            let push = &mut history.pushes[at];
            push.outcome = outcome_of(report, push.rows[0]);
            push.acked_ns =
                (push.outcome == embedps_checker::Outcome::Saved).then_some(self.now.as_nanos() as u64);
        }
        if report.shards.iter().any(|(_, outcome)| matches!(outcome, Outcome::Saved { .. })) {
            let others = stream.takes.iter().filter(|(other, _)| **other != process.number);
            for (other, _) in others.filter(|(_, (_, took))| took.is_some_and(|took| took < sent)) {
                stream.order.insert((*other, process.number));
                assert!(
                    !stream.order.contains(&(process.number, *other)),
                    "a fenced writer's push is saved: w{other}"
                );
            }
        }
        let batch = report.batch.as_ref().expect("every push has a number");
        for (saved, table) in stream.saved.iter_mut().zip(&process.tables) {
            if report.is_saved() && batch.tables.iter().any(|(id, _)| *id == table.id) {
                *saved = (*saved).max(batch.number + 1);
            }
        }
        process.has_failed |= !report.is_saved();
        for (_, outcome) in &report.shards {
            match outcome {
                Outcome::Saved { .. } => self.count("writer: part saved"),
                Outcome::InDoubt => self.count("writer: part in doubt"),
                Outcome::Refused(Refusal::OutOfMemory) => self.count("writer: part refused for memory"),
                Outcome::Refused(Refusal::LacksBatch { .. }) => self.count("writer: part may not overtake"),
                Outcome::Refused(_) => self.fence(process, &Error::Push(vec![report.clone()])),
            }
        }
    }

    fn fence(&mut self, process: &mut Process, error: &Error) {
        assert!(error.is_fenced(), "a writer's call fails for no reason: {error}");
        let Stream { takes, order, .. } = &self.writers.streams[process.stream];
        let may_be_later = |other: &usize| {
            *other != process.number && takes[other].1.is_none_or(|took| took >= takes[&process.number].0)
        };
        assert!(takes.keys().any(may_be_later), "a writer is fenced by an earlier process: {order:?}");
        process.is_fenced = true;
    }
}
