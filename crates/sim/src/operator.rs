//! The operator: founds the cluster, asks nodes questions over the network, and looks at their reports.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_admin::Status;
use embedps_protocol::{
    Address, Answer, ClusterId, ClusterMap, Decline, Epoch, Membership, NodeReport, NodeState, Op, Phase,
    Ranges, ReplicaReport, Request, ShardId,
};
use embedps_table::batch;

use crate::dice::ms;
use crate::ledger::{MAX_WORKERS, ORACLE_DIM};
use crate::worker::{ORACLE, TABLES};
use crate::{Cut, Host, Plan, World};

/// How long the operator waits for one response.
const RESPONSE_PATIENCE: Duration = ms(1000);
/// How long the operator repeats a request that must succeed.
const PATIENCE: Duration = ms(60_000);
/// How long the catalog may take to count a node that has just been added.
const JOINING_TIME: Duration = ms(3000);
const RETRY_PAUSE: Duration = ms(50);

/// The last node may agree to `init` and then hear nothing, until the others have gone on without it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LateFounder {
    None,
    Planned,
    Deaf(Cut),
}

impl World {
    /// A cluster that has been initialized, and whose workers have had service from every shard.
    pub fn found(plan: Plan) -> Self {
        Self::new(plan).init()
    }

    /// The second half of [`Self::found`], for nodes that a story has prepared.
    pub fn init(self) -> Self {
        let mut world = self;
        let (nodes, settings) = (world.plan.nodes, world.plan.settings);
        let init = Op::Init { cluster: ClusterId(world.dice.bits()), nodes: nodes as u32, settings };
        if world.plan.late_founder && nodes > 1 {
            world.late_founder = LateFounder::Planned;
        }
        let asked = world.dice.below(nodes - usize::from(world.late_founder == LateFounder::Planned));
        world.insist("init", |_| Some(asked), &init);
        let map = world.map().expect("a node has answered with it");
        for hashes in world.plan.lanes(&map) {
            world.ledger.add_lane(map.seed, hashes, world.plan.workload.oracle_rows);
        }
        (0..world.plan.workload.workers).for_each(|_| _ = world.add_worker());
        if let LateFounder::Deaf(cut) = world.late_founder {
            let span = world.dice.span(ms(200)..=ms(6000));
            world.run_for(span);
            world.mend(cut);
        }
        // `embedps init` waits likewise. A founder that dies before it has made its replicas has lost them.
        let weather = std::mem::replace(&mut world.weather, crate::Weather::CALM);
        world.settle();
        world.await_service(&world.shards());
        world.weather = weather;
        world
    }

    /// Once the node has made the first map, and before that has left it.
    pub(crate) fn deafen_late_founder(&mut self, node: usize) {
        if self.late_founder == LateFounder::Planned && self.cluster_of(node).is_some() {
            let (last, others) = self.sides(&[self.plan.nodes - 1]);
            self.late_founder = LateFounder::Deaf(self.cut(&others, &last, false, None));
        }
    }

    /// `None` if the node is down, or has none.
    pub fn cluster_of(&self, node: usize) -> Option<ClusterId> {
        Some(self.machines[node].process.as_ref()?.node.map()?.cluster)
    }

    /// Every shard that owns a range.
    pub fn shards(&self) -> Vec<ShardId> {
        self.ranges().owners().collect()
    }

    /// By the newest map in any process or on any disk.
    pub fn ranges(&self) -> Ranges {
        self.newest_map()
            .map_or_else(|| Ranges::even(self.plan.settings.shards as usize), |map| map.ranges.clone())
    }

    pub(crate) fn newest_map(&self) -> Option<Arc<ClusterMap>> {
        let stored = self.machines.iter().filter_map(|machine| machine.disk.image.map.clone());
        stored.chain(self.map()).max_by_key(|map| map.version)
    }

    /// The nodes whose process runs, even if it is paused.
    pub fn running(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|node| self.machines[*node].process.is_some()).collect()
    }

    /// The newest that a running node holds.
    pub fn map(&self) -> Option<Arc<ClusterMap>> {
        let maps = self.machines.iter().filter_map(|machine| machine.process.as_ref()?.node.map());
        maps.max_by_key(|map| map.version).cloned()
    }

    /// Of every running node.
    pub fn reports(&self) -> BTreeMap<Address, NodeReport> {
        let reports = (0..self.machines.len()).filter_map(|node| self.report(node));
        reports.map(|report| (report.address.clone(), report)).collect()
    }

    /// What `embedps status` would say if it reached every running node.
    pub fn status(&self) -> Option<Status> {
        Some(Status::assemble(&*self.map()?, &self.reports()))
    }

    /// The node's replica of the shard, if the node runs and has one.
    pub fn replica(&self, node: usize, shard: ShardId) -> Option<ReplicaReport> {
        let replicas = self.machines[node].process.as_ref()?.node.replica_reports();
        replicas.into_iter().find(|replica| replica.shard == shard)
    }

    /// The node that leads the shard in the highest term.
    pub fn leader(&self, shard: ShardId) -> Option<usize> {
        let replicas = (0..self.machines.len()).filter_map(|node| Some((node, self.replica(node, shard)?)));
        let leaders = replicas.filter(|(_, replica)| replica.phase == Phase::Leading);
        leaders.max_by_key(|(_, replica)| replica.term).map(|(node, _)| node)
    }

    /// The nodes of the shard's voters, in the newest membership that a running node knows.
    pub fn voters(&self, shard: ShardId) -> Vec<usize> {
        self.newest_members(shard).voters.iter().map(|voter| self.numbers[&voter.node]).collect()
    }

    pub(crate) fn newest_members(&self, shard: ShardId) -> Membership {
        let known = (0..self.machines.len()).filter_map(|node| Some(self.replica(node, shard)?.members));
        known.max_by_key(|members| members.index).unwrap_or_default()
    }

    /// Sends a request, and does not wait for the response.
    pub fn tell(&mut self, node: usize, op: Op) {
        self.question = (self.question.0 + 1, None);
        let cluster = self.map().map(|map| map.cluster).filter(|_| !matches!(op, Op::Init { .. }));
        let epoch = self.epoch_for(&op);
        self.request(Host::Operator, node, Request { cluster, relay: false, id: self.question.0, epoch, op });
    }

    /// Sends a request that may ask to be relayed, and does not wait for the response.
    pub fn tell_as(&mut self, node: usize, relay: bool, op: Op) {
        let epoch = self.epoch_for(&op);
        self.request(Host::Operator, node, Request { cluster: None, relay, id: 0, epoch, op });
    }

    /// Asks the node to pass on a request that [needs a fence](Op::needs_fence), and was made for this version of the map.
    pub fn tell_fenced(&mut self, node: usize, map_version: u64, op: Op) {
        let epoch = Epoch(map_version);
        self.request(Host::Operator, node, Request { cluster: None, relay: true, id: 0, epoch, op });
    }

    fn epoch_for(&self, op: &Op) -> Epoch {
        self.map().map_or(Epoch::NONE, |map| map.ranges.epoch_for(op))
    }

    /// `None` if no response comes.
    pub fn ask(&mut self, node: usize, op: Op) -> Option<Result<Answer, Decline>> {
        self.tell(node, op);
        self.await_response()
    }

    /// To the last request that was [told](Self::tell).
    pub fn await_response(&mut self) -> Option<Result<Answer, Decline>> {
        self.run_until(RESPONSE_PATIENCE, |world| world.question.1.is_some());
        self.question.1.take().map(|response| response.result)
    }

    /// Repeats a request until it is answered, and takes no refusal.
    pub(crate) fn insist(&mut self, what: &str, whom: impl Fn(&Self) -> Option<usize>, op: &Op) -> Answer {
        let answer = self.repeat(what, whom, op);
        assert!(!matches!(answer, Answer::Refused(_)), "{what} is refused: {answer:?}");
        answer
    }

    fn repeat(&mut self, what: &str, whom: impl Fn(&Self) -> Option<usize>, op: &Op) -> Answer {
        let (deadline, mut last) = (self.now + PATIENCE, None);
        while self.now < deadline {
            let node = match &last {
                Some(Err(Decline::Redirect(address))) => Some(self.numbers[address]),
                _ => whom(self),
            };
            last = node.and_then(|node| self.ask(node, op.clone()));
            if let Some(Ok(answer)) = last {
                return answer;
            }
            self.run_for(RETRY_PAUSE);
        }
        panic!("{what} gets no answer: the last response was {last:?}");
    }

    /// As `embedps drain`, but does not wait for the node to be empty.
    pub fn drain(&mut self, node: usize) {
        self.try_drain(node).unwrap_or_else(|why| panic!("a drain is refused: {why}"));
    }

    /// As [`Self::drain`], where the catalog may refuse.
    pub fn try_drain(&mut self, node: usize) -> Result<(), String> {
        self.machines[node].draining = true;
        let op =
            Op::SetNodeState { nodes: vec![self.machines[node].address.clone()], state: NodeState::Draining };
        let deadline = self.now + JOINING_TIME;
        loop {
            match self.repeat("a drain", |world| world.leader(ShardId::CATALOG), &op) {
                Answer::Refused(why)
                    if why.to_string().contains("add a node first") && self.now < deadline =>
                {
                    self.run_for(RETRY_PAUSE)
                }
                Answer::Refused(refusal) => return Err(refusal.to_string()),
                _ => return Ok(()),
            }
        }
    }

    /// Tells the catalog's leader once to drain the node, which may come to nothing.
    pub(crate) fn begin_drain(&mut self, leader: usize, node: usize) {
        tracing::info!("DRAINS n{node}");
        self.count("fault: drain");
        self.machines[node].draining = true;
        let op =
            Op::SetNodeState { nodes: vec![self.machines[node].address.clone()], state: NodeState::Draining };
        self.tell(leader, op);
    }

    /// As `embedps repairs`.
    pub fn set_repairs(&mut self, paused: Option<bool>, grace: Option<Duration>) {
        self.insist(
            "a change to repairs",
            |world| world.leader(ShardId::CATALOG),
            &Op::SetRepairs { paused, grace },
        );
    }

    /// As `embedps recover`. The catalog may refuse only because it has given the node up, and forgotten it.
    pub(crate) fn give_up(&mut self, node: Address) {
        let op = Op::SetNodeState { nodes: vec![node.clone()], state: NodeState::Dead };
        let answer = self.repeat("giving up a node", |world| world.leader(ShardId::CATALOG), &op);
        let state = self.map().expect("a node has answered").nodes.get(&node).cloned();
        let is_refused = matches!(answer, Answer::Refused(_));
        assert!(
            state.as_ref().is_none_or(|state| state.is_given_up() && !is_refused),
            "a node is not given up: {node} is {state:?} after {answer:?}"
        );
    }

    /// Pulls all the shard's oracle rows from this very node, for the checker. Says whether it got them.
    pub fn read_from(&mut self, node: usize, shard: ShardId) -> bool {
        let ids =
            Vec::from_iter(self.lanes_of(shard).into_iter().flat_map(|lane| self.ledger.rows(lane)).copied());
        let began = self.now;
        let Some(values) = self.read_rows(node, shard, &ids) else { return false };
        self.ledger.pulled(
            (began, self.now),
            MAX_WORKERS as u32,
            ids.into_iter().zip(values.chunks(ORACLE_DIM)),
        );
        true
    }

    /// Rows of the oracle table, as a client that has pushed nothing would get them from this node.
    pub(crate) fn read_rows(&mut self, node: usize, shard: ShardId, ids: &[u64]) -> Option<Vec<f32>> {
        let tables = self.map().expect("a node runs").tables.clone();
        let table = tables.named(TABLES[ORACLE].0).expect("the oracle table is never dropped");
        let header = batch::header(table.id, 0, ids.len() as u32);
        let keys: Bytes = header.into_iter().chain(ids.iter().flat_map(|id| id.to_le_bytes())).collect();
        let pull =
            Op::Pull { shard, claims: Default::default(), tables_version: table.id.0, hedge: false, keys };
        let Answer::Rows(bytes) = self.ask(node, pull)?.ok()? else { panic!("a pull gets no rows") };
        let values: Vec<_> = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
        assert!(values.len() == ids.len() * ORACLE_DIM, "a pull returns too much or too little");
        Some(values)
    }
}
