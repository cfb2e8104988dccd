//! Real nodes in lockstep, with every frame open to the attacker for one round before it arrives.
//!
//! The limits are tiny, so that a short run has checkpoints, trimmed logs, copies and changes of members.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::peer::Frame;
use embedps_protocol::{Address, Identity, Levels, Op, Request, Response, ShardId, Time};
use embedps_replica::disk::{DiskEvent, Ticket, Trust};
use embedps_replica::{
    Config, ConnectionId, Limits, Node, Output, ReadPermit, RowJob, RowResult, RowWorker, Screened,
};
use embedps_table::Striping;

use crate::disk::Disk;
use crate::forge::NAMES;

/// Four rounds make a tick.
const ROUND: Duration = Duration::from_millis(5);
/// Far more than honest nodes ever ask for in a round. Beyond it, one message has set off an avalanche.
const MAX_OUTPUTS: usize = 5_000;

pub(crate) struct Cluster {
    pub(crate) now: Time,
    pub(crate) machines: Vec<Machine>,
    /// Each with the number of the node that it is for.
    pub(crate) in_flight: Vec<(usize, Frame)>,
    pub(crate) responses: Vec<Response>,
}

pub(crate) struct Machine {
    pub(crate) node: Node,
    /// It hears nothing for this many more rounds.
    pub(crate) deaf_rounds: usize,
    disk: Disk,
    rows: BTreeMap<ShardId, RowWorker>,
    permits: BTreeMap<ShardId, Option<ReadPermit>>,
    /// Work that is done, of which the node hears in the next round.
    disk_events: Vec<DiskEvent>,
    row_results: Vec<(ShardId, Ticket, RowResult)>,
}

impl Machine {
    fn start(number: usize, mut disk: Disk, trust: Trust, levels: Levels, now: Time) -> Self {
        let limits = Limits {
            levels,
            tick: 4 * ROUND,
            election_ticks: 4,
            announce: 8 * ROUND,
            apply_bytes: 512,
            replication_bytes: 2048,
            flight_bytes: 4096,
            log_cache_bytes: 1024,
            sessions: 4,
            min_checkpoint_log_bytes: 2048,
            log_bytes: 64 << 10,
            checkpoint_period: 64 * ROUND,
            piece_bytes: 256,
            ..Limits::default().with_long_waits_of(16 * ROUND)
        };
        let join = NAMES[..2].iter().map(|name| Address::from(*name)).collect();
        let config = Config { address: NAMES[number].into(), zone: String::new(), join, limits };
        let node = Node::new(config, disk.open(trust), now.as_nanos() + number as u64, now);
        let (rows, disk_events, row_results) = Default::default();
        Self { node, deaf_rounds: 0, disk, rows, permits: BTreeMap::new(), disk_events, row_results }
    }
}

impl Cluster {
    pub(crate) fn new(nodes: usize, levels: Levels) -> Self {
        let now = Time::default() + Duration::from_secs(1);
        let machines =
            (0..nodes).map(|number| Machine::start(number, Disk::default(), Trust::Unproven, levels, now));
        Self { now, machines: machines.collect(), in_flight: Vec::new(), responses: Vec::new() }
    }

    /// With this release and, without a `trust`, on an empty disk.
    pub(crate) fn restart(&mut self, number: usize, trust: Option<Trust>) {
        self.now = self.now + ROUND;
        let disk = trust.map(|_| std::mem::take(&mut self.machines[number].disk)).unwrap_or_default();
        self.machines[number] =
            Machine::start(number, disk, trust.unwrap_or_default(), Levels::OURS, self.now);
    }

    /// Restarts every node without its replica of this shard.
    pub(crate) fn lose(&mut self, shard: ShardId) {
        for number in 0..self.machines.len() {
            self.machines[number].disk.lose(shard);
            self.restart(number, Some(Trust::Current));
        }
    }

    pub(crate) fn begin_stop(&mut self, number: usize) {
        self.machines[number].node.begin_stop(self.now);
    }

    /// Every other node screens pushes first and uses its read permits, as a connection's task does.
    pub(crate) fn ask(&mut self, number: usize, request: Request) {
        let Machine { node, rows, permits, .. } = &mut self.machines[number];
        if let Op::Pull { shard, keys, .. } = &request.op
            && let Some(Some(permit)) = permits.get(shard).filter(|_| number.is_multiple_of(2))
            && let Some(pull) = permit.check(self.now, &request, 0)
        {
            let job = RowJob::Gather { ticket: Ticket(0), keys: keys.clone() };
            let Some((_, RowResult::Gathered(rows))) = rows.get_mut(shard).and_then(|it| it.run(job)) else {
                panic!("a shard without rows has a permit");
            };
            return self.responses.push(pull.response(rows));
        }
        let map = node.map().filter(|_| number.is_multiple_of(2));
        let screened = map.and_then(|map| Screened::new(&request.op, map.clone(), node.row_limit_bytes()));
        node.handle_screened_request(self.now, (ConnectionId(0), Default::default()), request, screened);
    }

    /// Delivers all that is on its way, and collects what the nodes do about it.
    pub(crate) fn round(&mut self) {
        self.now = self.now + ROUND;
        let (now, nodes) = (self.now, self.machines.len());
        for (to, frame) in self.in_flight.drain(..) {
            if self.machines[to].deaf_rounds == 0 {
                self.machines[to].node.handle_frame(now, frame);
            }
        }
        let identify = |(machine, name): (&Machine, &str)| Identity {
            name: name.into(),
            cluster: machine.node.map().map(|map| map.cluster),
        };
        let identities: Vec<_> = self.machines.iter().zip(NAMES).map(identify).collect();
        for (number, machine) in self.machines.iter_mut().enumerate() {
            let Machine { node, deaf_rounds, disk, rows, permits, disk_events, row_results } = machine;
            *deaf_rounds = deaf_rounds.saturating_sub(1);
            disk_events.drain(..).for_each(|event| node.handle_disk(now, event));
            row_results
                .drain(..)
                .for_each(|(shard, ticket, result)| node.handle_rows(now, shard, ticket, result));
            let (mut outputs, mut met) = (0, Vec::new());
            for output in node.poll(now) {
                outputs += 1;
                match output {
                    Output::Response(_, response) => self.responses.push(response),
                    Output::Frame(to, _, frame) => {
                        outputs += frame.notes.len();
                        let to = NAMES[..nodes].iter().position(|name| *name == to.as_str());
                        self.in_flight.extend(to.map(|to| (to, frame)));
                    }
                    Output::Meet(seed) => met.extend(identities.iter().find(|it| it.name == seed)),
                    Output::Log(op) => disk_events.extend(disk.log(op)),
                    Output::Checkpoint(shard, op) => disk_events.extend(disk.checkpoint(shard, op)),
                    Output::Rows(shard, job) => {
                        let striping = Striping { stripes: 1 << number, min_rows: 8 };
                        let done = rows.entry(shard).or_insert_with(|| RowWorker::new(striping)).run(job);
                        row_results.extend(done.map(|(ticket, result)| (shard, ticket, result)));
                    }
                    Output::Page(shard, ticket, draft) => {
                        row_results.push((shard, ticket, embedps_table::PageDraft::finish_all(draft).into()))
                    }
                    // A node that is told of another cluster may decide to stop, with an explanation.
                    Output::Fatal(_) => {}
                    Output::Permit(shard, permit) => drop(permits.insert(shard, permit)),
                    Output::MarkLife(_) => {}
                }
            }
            met.into_iter().for_each(|seed| node.handle_seed(now, &seed.name, vec![seed.clone()], true));
            assert!(outputs < MAX_OUTPUTS, "a node asked for {outputs} things at once");
        }
    }
}
