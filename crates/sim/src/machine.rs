//! A server: the real [`Node`] under a simulated driver, on a simulated disk.
//!
//! The driver takes every liberty that a real one may. It lets inputs pile up, hands over only the last of
//! several syncs, and finishes the jobs of different shards in any order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embedps_protocol::peer::{Frame, Lane};
use embedps_protocol::{
    Address, Answer, ClusterMap, Identity, Levels, NodeReport, Phase, Request, Response, ShardId, Tenancy,
    Time,
};
use embedps_replica::disk::{DiskEvent, LogOp, Ticket};
use embedps_replica::{
    Config, ConnectionId, Limits, Node, Output, RowJob, RowResult, RowWorker, Screened, SplitJob,
    check_levels,
};
use embedps_table::{PageDraft, Striping, Sweep};

use crate::cpu::Cpu;
use crate::cuts::Cuts;
use crate::dice::{ms, us};
use crate::disk::{Disk, Stream};
use crate::line::Line;
use crate::permits::Permits;
use crate::referee::Moment;
use crate::time::Clock;
use crate::worker::WorkerEvent;
use crate::world::{Event, Pid};
use crate::{Host, World, describe, trace};

/// The most requests that a node may have waiting for its disk, or for the rows of one shard.
const MAX_QUEUED_REQUESTS: usize = 10_000;
/// A report after every poll would cost more than the poll.
const INSPECTION_CHANCE: f64 = 0.2;
const OPERATOR: ConnectionId = ConnectionId(u64::MAX);

pub(crate) enum Input {
    Request(Host, Request),
    Frame(Frame),
    Seed(Address, Vec<Identity>, bool),
    Disk(DiskEvent),
    Rows(ShardId, Ticket, RowResult),
    Page(ShardId, Ticket, Vec<PageDraft>),
    Stop,
}

pub(crate) struct Machine {
    pub(crate) address: Address,
    pub(crate) zone: String,
    pub(crate) disk: Disk,
    /// When the steps that the disk has begun are over.
    pub(crate) disk_busy_until: Duration,
    pub(crate) cpu: Cpu,
    pub(crate) process: Option<Box<Process>>,
    /// Takes effect at the next start.
    pub(crate) row_bytes: u64,
    /// Likewise.
    pub(crate) levels: Levels,
    pub(crate) destroyed: bool,
    /// The operator has asked for it to be emptied.
    pub(crate) draining: bool,
    starts: u64,
}

pub(crate) struct Process {
    /// Its `--join`.
    seeds: Vec<Address>,
    pub(crate) node: Node,
    pub(crate) paused: bool,
    pub(crate) stopping: bool,
    clock: Clock,
    inbox: VecDeque<Input>,
    /// When each request in it arrived.
    arrivals: VecDeque<Duration>,
    /// The one [`Event::Wake`] that counts.
    wakes_at: Option<Duration>,
    rows: BTreeMap<ShardId, Rows>,
    permits: Permits,
    pub(crate) line: Option<Line>,
    pub(crate) cuts: Cuts,
    /// By [`Stream`].
    disk_is_busy: [bool; 2],
}

#[derive(Default)]
struct Rows {
    worker: RowWorker,
    age_s: u32,
    busy_until: Duration,
    /// Each with the time that it takes on a core that is not slowed, and that of earlier jobs which have no result.
    unanswered: VecDeque<(Ticket, Duration)>,
    /// The same, for the jobs after the last of those.
    later_time: Duration,
}

impl Process {
    /// Returns the job of a pull that is answered under a permit, with its place among the node's outputs.
    fn handle(
        &mut self,
        now: Time,
        from: ConnectionId,
        request: Request,
        coverage: &mut BTreeMap<&'static str, u64>,
    ) -> Option<(usize, Output)> {
        if let Some(job) = self.permits.begin(&mut self.node, now, from, &request) {
            *coverage.entry("pull answered under a permit").or_default() += 1;
            return Some((self.node.waiting_outputs(), job));
        }
        let row_bytes = self.node.row_limit_bytes();
        let screened = self.node.map().and_then(|map| Screened::new(&request.op, map.clone(), row_bytes));
        self.node.handle_screened_request(now, (from, Default::default()), request, screened);
        None
    }
}

impl Machine {
    /// With their age.
    pub(crate) fn rows(&mut self, shard: ShardId) -> Option<(&mut RowWorker, u32)> {
        self.process.as_mut()?.rows.get_mut(&shard).map(|it| (&mut it.worker, it.age_s))
    }

    pub(crate) fn coverage(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.process.iter().flat_map(|process| process.node.coverage()).map(|(name, count)| (*name, *count))
    }
}

impl World {
    /// Whether any frame from this node waits to be read at another.
    pub fn has_unread_frames_from(&self, node: usize) -> bool {
        let mut inputs = self.machines.iter().flat_map(|it| &it.process).flat_map(|it| &it.inbox);
        inputs.any(|it| matches!(it, Input::Frame(frame) if frame.from == self.machines[node].address))
    }

    pub(crate) fn install_machine(&mut self) {
        let number = self.machines.len();
        let address = Address::from(Host::Node(number).to_string().as_str());
        self.numbers.insert(address.clone(), number);
        self.machines.push(Machine {
            address,
            zone: number.checked_rem(self.plan.zones).map(|zone| format!("z{zone}")).unwrap_or_default(),
            disk: Disk::default(),
            disk_busy_until: Duration::ZERO,
            cpu: Cpu::default(),
            process: None,
            row_bytes: self.plan.memory_limit(number),
            levels: self.plan.limits.levels,
            destroyed: false,
            draining: false,
            starts: 0,
        });
    }

    /// What an operator would give to a process that starts now.
    pub(crate) fn contacts(&self) -> Vec<Address> {
        self.machines.iter().filter(|it| !it.destroyed).take(3).map(|it| it.address.clone()).collect()
    }

    /// Starts the node's process on whatever is on its disk, unless it runs or the machine is gone.
    pub fn start(&mut self, node: usize) {
        let join = self.joins.get(&node).cloned().unwrap_or_else(|| self.contacts());
        self.draw_release(node);
        let machine = &mut self.machines[node];
        if machine.process.is_some() || machine.destroyed {
            return;
        }
        trace::enter(self.now, Host::Node(node));
        let found = machine.disk.open(&mut self.dice);
        if let Err(why) = check_levels(&found, machine.levels) {
            return tracing::info!("REFUSES TO START: {why}");
        }
        tracing::info!(trust = ?found.trust, replicas = found.replicas.len(), "STARTS");
        // So a push may fit the share of one voter, and need a promise from another.
        let share_bytes = self.plan.limits.share_bytes.saturating_mul(1 + 3 * (node as u64 % 3));
        let limits = Limits {
            levels: machine.levels,
            row_bytes: machine.row_bytes,
            share_bytes,
            ..self.plan.limits.clone()
        };
        let seeds = join.clone();
        let config = Config { address: machine.address.clone(), zone: machine.zone.clone(), join, limits };
        let clock = Clock::new(self.now, &mut self.dice);
        machine.starts += 1;
        let program = Node::new(config, found, self.dice.bits(), clock.read(self.now));
        machine.process = Some(Box::new(Process {
            cuts: Cuts::new(program.spools()),
            node: program,
            seeds,
            paused: false,
            stopping: false,
            clock,
            inbox: VecDeque::new(),
            arrivals: VecDeque::new(),
            wakes_at: None,
            rows: BTreeMap::new(),
            permits: Permits::default(),
            line: self.plan.workers_link.map(Line::new),
            disk_is_busy: [false; 2],
        }));
        self.run_node(node);
    }

    /// Whether the node has no map, no group wants it, and every machine in its `--join` is destroyed.
    pub(crate) fn is_stranded(&self, node: usize) -> bool {
        let Machine { address, process, .. } = &self.machines[node];
        let is_wanted = |map: &ClusterMap| {
            map.placements().any(|(_, it)| {
                it.target.contains(address) || it.members.members().any(|m| m.node == *address)
            })
        };
        process.as_ref().is_some_and(|process| {
            process.node.map().is_none()
                && process
                    .seeds
                    .iter()
                    .flat_map(|seed| self.look_up(seed))
                    .all(|it| self.machines[it].destroyed)
                && !self.map().is_some_and(|map| is_wanted(&map))
        })
    }

    /// What the node would answer to `embedps status` now. `None` if it is down.
    pub fn report(&self, node: usize) -> Option<NodeReport> {
        let process = self.machines[node].process.as_ref()?;
        Some(process.node.report_with_ancestry(process.clock.read(self.now)))
    }

    /// Tells a running node how much more its whole process may take, as the kernel would. It holds until the next call.
    pub fn set_process_room(&mut self, node: usize, free_bytes: u64) {
        self.announce(node, "fault: new memory limit");
        self.process(node).node.note_process_room(free_bytes);
    }

    pub(crate) fn pid(&self, node: usize) -> Option<Pid> {
        let machine = &self.machines[node];
        machine.process.is_some().then_some(Pid { node, number: machine.starts })
    }

    pub(crate) fn is_alive(&self, pid: Pid) -> bool {
        self.pid(pid.node) == Some(pid)
    }

    fn process(&mut self, node: usize) -> &mut Process {
        self.machines[node].process.as_mut().expect("only a running node has events")
    }

    pub(crate) fn deliver(&mut self, node: usize, input: Input) {
        let (now, process) = (self.now, self.process(node));
        process.arrivals.extend(matches!(input, Input::Request(..)).then_some(now));
        process.inbox.push_back(input);
        if self.dice.chance(self.weather.batching) {
            let due = self.now + self.dice.span(us(10)..=ms(2));
            self.wake_by(node, due);
        } else {
            self.run_node(node);
        }
    }

    pub(crate) fn wake(&mut self, node: usize) {
        let now = self.now;
        if self.process(node).wakes_at.take_if(|due| *due == now).is_some() {
            self.run_node(node);
        }
    }

    fn wake_by(&mut self, node: usize, due: Duration) {
        if let Some(pid) = self.pid(node)
            && self.process(node).wakes_at.is_none_or(|planned| due < planned)
        {
            self.process(node).wakes_at = Some(due);
            self.agenda.add(due, Event::Wake(pid));
        }
    }

    /// Gives the node as many of its inputs as its core allows, and does what it then asks for.
    pub(crate) fn run_node(&mut self, node: usize) {
        let Some(pid) = self.pid(node) else { return };
        let clients = self.counted_clients();
        let Machine { process, cpu, .. } = &mut self.machines[node];
        let (process, busy_until) = (process.as_mut().expect("it is alive"), cpu.busy_until());
        if process.paused {
            return;
        }
        if self.now < busy_until {
            return self.wake_by(node, busy_until);
        }
        trace::enter(self.now, Host::Node(node));
        let now = process.clock.read(self.now);
        process.node.note_cpu_times(cpu.times());
        process.node.note_clients(clients);
        let (mut own_outputs, row_bytes) = (Vec::new(), process.node.row_limit_bytes());
        for input in cpu.take_batch(self.now, self.weather.packet_cost, &mut process.inbox) {
            describe::input(&input);
            match input {
                Input::Request(from, request) => {
                    self.referee.saw_request(self.now, node, from, &request);
                    let from = if let Host::Worker(it) = from { ConnectionId(it as u64) } else { OPERATOR };
                    let arrived = process.arrivals.pop_front().expect("it has arrived");
                    process.node.note_request_wait(self.now - arrived);
                    let request =
                        match process.line.as_mut().filter(|_| from != OPERATOR).zip(process.node.map()) {
                            Some((line, map)) => {
                                line.sift(now, from, request, &map.tables, &mut process.permits)
                            }
                            None => Some(request),
                        };
                    own_outputs
                        .extend(request.and_then(|it| process.handle(now, from, it, &mut self.coverage)));
                }
                Input::Frame(frame) => {
                    let screened = process.node.map().map(|map| Screened::of_frame(&frame, map, row_bytes));
                    process.node.handle_screened_frame(now, frame, screened.unwrap_or_default());
                }
                Input::Seed(seed, nodes, are_most) => process.node.handle_seed(now, &seed, nodes, are_most),
                Input::Disk(event) => process.node.handle_disk(now, event),
                Input::Rows(shard, ticket, result) => {
                    process.rows.entry(shard).or_default().unanswered.pop_front();
                    match process.permits.finish(ticket, &result) {
                        Some(response) => own_outputs.push((process.node.waiting_outputs(), response)),
                        None => process.node.handle_rows(now, shard, ticket, result),
                    }
                }
                Input::Page(shard, ticket, draft) => process.node.handle_rows(
                    now,
                    shard,
                    ticket,
                    process.cuts.finish_page(ticket, draft).into(),
                ),
                Input::Stop => process.node.begin_stop(now),
            }
        }
        let look_period =
            process.line.as_mut().and_then(|line| line.poll((self.now, now), &mut process.permits));
        let (admitted, said) = process.line.as_mut().map(Line::take_outputs).unwrap_or_default();
        for (from, request) in admitted {
            own_outputs.extend(process.handle(now, from, request, &mut self.coverage));
        }
        let mut outputs: Vec<_> = process.node.poll(now).collect();
        outputs.extend(said.into_iter().map(|(to, response)| Output::Response(to, response)));
        // Each takes its place among the node's, in the order of the inputs. Withdrawn permits come ahead of them all.
        let first = outputs.iter().take_while(|it| matches!(it, Output::Permit(_, None))).count();
        own_outputs.into_iter().rev().for_each(|(at, output)| outputs.insert(first + at, output));
        cpu.pay_for(self.weather.packet_cost, &outputs);
        if self.dice.chance(INSPECTION_CHANCE) {
            self.referee.saw_replicas(self.now, &process.node.replica_reports());
        }
        let steps = match self.plan.splits {
            true => self.referee.tenancies.saw(&process.node, !self.referee.is_rolled_back),
            false => Vec::new(),
        };
        let due = if process.inbox.is_empty() {
            process.clock.when(process.node.next_tick()).max(self.now + us(1))
        } else {
            cpu.busy_until()
        };
        if process.stopping && process.node.is_stopped() {
            self.agenda.add(self.now + us(100), Event::Exit(pid));
        }
        self.deafen_late_founder(node);
        steps.into_iter().for_each(|(moment, shard)| self.pass_step(moment, node, shard));
        outputs.into_iter().for_each(|output| self.carry_out(pid, output));
        self.drive_disk(node);
        self.write_spools(node);
        self.wake_by(node, look_period.map_or(due, |period| due.min(self.now + period)));
    }

    fn carry_out(&mut self, pid: Pid, output: Output) {
        describe::output(&output);
        self.add_to_fingerprint(&output);
        let node = pid.node;
        self.check_erasure(node, &output);
        match output {
            Output::Response(OPERATOR, response) => self.respond(node, Host::Operator, response),
            Output::Response(to, response) => self.respond(node, Host::Worker(to.0 as usize), response),
            Output::Frame(address, lane, frame) => {
                let to = self.numbers[&address];
                assert!(to != node, "a node sends a frame to itself: {frame:?}");
                self.referee.saw_frame(node, to, &frame);
                if let Some(pid) = self.pid(to) {
                    let route = (Host::Node(node), Host::Node(to), lane);
                    self.transmit(route, frame, |frame| Event::Input(pid, Input::Frame(frame)));
                }
            }
            Output::Meet(seed) => self.meet(pid, seed),
            Output::MarkLife(life) => self.machines[node].disk.mark_life(life),
            Output::Log(op) => {
                if let LogOp::Write { records, .. } = &op {
                    records.iter().for_each(|record| self.referee.saw_write(record));
                }
                self.referee.pass(Moment::Writing, [node; 2]);
                self.machines[node].disk.submit_log(op);
            }
            Output::Checkpoint(shard, op) => {
                self.referee.pass(Moment::Checkpointing, [node; 2]);
                self.machines[node].disk.submit_checkpoint(shard, op);
            }
            Output::Rows(shard, job) => self.run_rows(pid, shard, job),
            Output::Page(shard, ticket, draft) => {
                let delay = self.dice.latency(self.weather.disk_delay) + self.machines[node].disk.delay;
                self.count("page of a cut is read");
                self.agenda.add(self.now + delay, Event::Input(pid, Input::Page(shard, ticket, draft)));
            }
            Output::Permit(shard, permit) => self.process(node).permits.set(shard, permit),
            Output::Fatal(reason) => panic!("a node gives up: {reason}"),
        }
    }

    pub(crate) fn request(&mut self, from: Host, node: usize, request: Request) {
        if let Some(pid) = self.pid(node) {
            let route = (from, Host::Node(node), Lane::Control);
            self.transmit(route, request, |request| Event::Input(pid, Input::Request(from, request)));
        } else if let Host::Worker(worker) = from {
            self.break_connection(node, worker);
        }
    }

    /// A worker may learn that a node is down, or may just hear nothing.
    pub(crate) fn break_connection(&mut self, node: usize, worker: usize) {
        if self.machines[node].disk.mark.is_some()
            && !self.network.is_cut(Host::Node(node), Host::Worker(worker))
        {
            let due = self.now + self.dice.span(self.weather.delay..=ms(100));
            self.agenda.add(due, Event::Worker(worker, WorkerEvent::Disconnect(node)));
        }
    }

    fn respond(&mut self, node: usize, to: Host, response: Response) {
        let response = Response { clients: self.counted_clients(), ..response };
        match response.result {
            Ok(Answer::Queued { .. }) => self.count("a pull is told to wait"),
            _ => self.referee.saw_response(self.now, node, to, &response),
        }
        if let (Host::Worker(worker), Some(process)) = (to, &mut self.machines[node].process)
            && let Some(line) = &mut process.line
        {
            let leaves = line.send(self.now, ConnectionId(worker as u64), &response);
            self.network.hold_until((Host::Node(node), to, Lane::Control), leaves);
            if let Ok(Answer::Rows(_)) = response.result {
                self.count("rows are sent");
            }
        }
        self.transmit((Host::Node(node), to, Lane::Control), response, |response| match to {
            Host::Worker(worker) => Event::Worker(worker, WorkerEvent::Response(node, response)),
            _ => Event::Operator(response),
        });
    }

    /// The shard's rows on this node begin no job for so long.
    pub fn stall_rows(&mut self, node: usize, shard: ShardId, span: Duration) {
        let until = self.now() + span;
        self.process(node).rows.entry(shard).and_modify(|rows| rows.busy_until = rows.busy_until.max(until));
    }

    /// Nothing else sees a shard's rows, so doing the job at once and answering later is the same as doing it later.
    fn run_rows(&mut self, pid: Pid, shard: ShardId, job: RowJob) {
        let (now, slowdown) = (self.now, self.machines[pid.node].cpu.slowdown);
        let takes = self.dice.latency(self.weather.rows_delay);
        let opens_child = self.watch_job(pid.node, shard, &job);
        // The replicas of a shard divide their rows differently, and must be identical all the same.
        let striping = Striping { stripes: self.plan.stripes[pid.node % 3], min_rows: 10 };
        let Process { rows, cuts, .. } = self.process(pid.node);
        let rows = (rows.entry(shard))
            .or_insert_with(|| Rows { worker: RowWorker::new(striping), ..Rows::default() });
        rows.busy_until = rows.busy_until.max(now) + takes * slowdown;
        rows.later_time += takes;
        if let RowJob::Age(age_s) | RowJob::Sweep { sweep: Sweep { age_s, .. }, .. } = job {
            rows.age_s = age_s;
        }
        cuts.see_job(shard, &job, &rows.worker);
        let turn = if let RowJob::Cut { stamp, .. } = job { stamp } else { rows.unanswered.len() as u64 };
        let is_hot = turn % 2 == 1;
        let done = if is_hot { rows.worker.begin(job).finish() } else { rows.worker.run(job) };
        if let Some((ticket, result)) = done {
            rows.unanswered.push_back((ticket, std::mem::take(&mut rows.later_time)));
            assert!(rows.unanswered.len() < MAX_QUEUED_REQUESTS, "jobs on rows pile up: shard {shard}");
            let due = rows.busy_until;
            self.agenda.add(due, Event::Input(pid, Input::Rows(shard, ticket, result)));
        }
        if let (true, Some(rows)) = (opens_child, self.machines[pid.node].rows(shard))
            && self.referee.tenancies.saw_inheritance(shard, rows)
        {
            self.count("split: the child's rows are compared");
        }
    }

    /// Shows the job to the oracles before it runs. Returns whether it opens a child on its leader.
    fn watch_job(&mut self, node: usize, shard: ShardId, job: &RowJob) -> bool {
        match job {
            RowJob::Apply { batch, .. } => self.ledger.saw_applied(batch),
            RowJob::Split(SplitJob::ReserveFor(_)) => self.pass_step(Moment::Founding, node, shard),
            RowJob::Split(SplitJob::Purge { .. }) => self.pass_step(Moment::Purging, node, shard),
            RowJob::Split(SplitJob::Narrow { .. }) if !self.referee.is_rolled_back => {
                let leader = self.replica(node, shard).filter(|it| it.phase == Phase::Leading);
                match (leader.and_then(|it| it.tenancy), self.machines[node].rows(shard)) {
                    (Some(Tenancy::Owns { ceded: Some((child, _)), .. }), Some(rows)) => {
                        self.referee.tenancies.saw_bequest(child, rows, self.ledger.seed)
                    }
                    (tenancy, _) => return tenancy.is_some(),
                }
            }
            _ => {}
        }
        false
    }

    /// Jobs are timed as they are queued, so those of a slowed core would stay slow for minutes after it is mended.
    pub(crate) fn do_queued_rows_at_full_speed(&mut self, node: usize) {
        let (Some(pid), now) = (self.pid(node), self.now) else { return };
        let mut ends = BTreeMap::new();
        for rows in self.process(node).rows.values_mut() {
            let mut end = now;
            for (ticket, takes) in &rows.unanswered {
                end += *takes;
                ends.insert(*ticket, end);
            }
            rows.busy_until = rows.busy_until.min(end + rows.later_time);
        }
        self.agenda.hasten(|event| match event {
            Event::Input(theirs, Input::Rows(_, ticket, _)) if *theirs == pid => ends.get(ticket).copied(),
            _ => None,
        });
    }

    pub(crate) fn drive_disk(&mut self, node: usize) {
        let Some(pid) = self.pid(node) else { return };
        assert!(self.machines[node].disk.queued() < MAX_QUEUED_REQUESTS, "requests to the disk pile up");
        for stream in [Stream::Log, Stream::Checkpoints] {
            if self.process(node).disk_is_busy[stream as usize] {
                continue;
            }
            let count = self.machines[node].disk.ready(stream);
            if count > 0 {
                self.process(node).disk_is_busy[stream as usize] = true;
                let due =
                    self.now + self.dice.latency(self.weather.disk_delay) + self.machines[node].disk.delay;
                self.machines[node].disk_busy_until = due.max(self.machines[node].disk_busy_until);
                self.agenda.add(due, Event::Disk(pid, stream, count));
            }
        }
    }

    pub(crate) fn step_disk(&mut self, node: usize, stream: Stream, count: usize) {
        trace::enter(self.now, Host::Node(node));
        let pid = self.pid(node).expect("only a running node has events");
        let disk = &mut self.machines[node].disk;
        let events = disk.step(stream, count, &mut |record| self.referee.saw_durable(node, record));
        for event in &events {
            if let DiskEvent::Written { shard, ok: true, .. } = event
                && let Some((meta, checkpoint)) =
                    disk.image.meta(*shard).zip(disk.image.checkpoints.get(shard))
                && checkpoint.head.replica == meta.id
            {
                self.referee.saw_checkpoint(
                    node,
                    (*shard, meta.members.history.id),
                    checkpoint.head.position.index,
                );
            }
        }
        let (log_bytes, most) = (disk.image.log_bytes(), self.plan.most_log_bytes());
        assert!(log_bytes <= most, "the log outgrows its bound: {log_bytes} bytes, of {most}");
        let last_sync = events.iter().rposition(|event| matches!(event, DiskEvent::Synced(_)));
        for (at, event) in events.into_iter().enumerate() {
            let mut due = self.now;
            match event {
                DiskEvent::Synced(_) if Some(at) != last_sync && self.dice.chance(0.5) => continue,
                DiskEvent::Entries { .. } => due += self.dice.latency(self.weather.disk_delay),
                _ => {}
            }
            self.agenda.add(due, Event::Input(pid, Input::Disk(event)));
        }
        self.process(node).disk_is_busy[stream as usize] = false;
        self.drive_disk(node);
    }
}
