//! Stories of one core and three nodes, `a`, `b` and `c`, whose every answer the test writes.

mod backpressure;
mod catalog;
mod crowd;
mod detour;
mod entry;
mod in_place;
mod many_faults;
mod progress;
mod pulls;
mod pushes;
mod queued;
mod slow_link;
mod splits;
mod writers;

use std::collections::BTreeMap;

use embedps_protocol::{
    Claim, ClusterId, ClusterMap, Durability, HistoryId, LeaderHint, Member, Membership, Op, Placement,
    Position, Reign, ReplicaId, Settings, SignedClaim, WorkerMapUpdate,
};
use embedps_table::{Init, Optimizer, TableId, TableSet, TableSpec};

use super::*;
use crate::{Gradients, Keys};

const NODES: [&str; 3] = ["a", "b", "c"];
const FOREVER: Duration = Duration::MAX;

pub(crate) fn table(id: u64, dim: u32) -> Table {
    let spec = TableSpec::new(dim, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    Table::new(TableId(id), format!("t{id}"), spec)
}

/// Every group is on all three nodes, and `a` should lead it.
pub(crate) fn cluster_map(shards: u32) -> ClusterMap {
    let voters = (1..).zip(NODES).map(|(id, node)| Member { id: ReplicaId(id), node: node.into() }).collect();
    let members = Membership { index: 1, term: 1, voters, ..Membership::default() };
    let placement = Placement { members, target: NODES.map(Address::from).to_vec() };
    ClusterMap {
        tables: TableSet { version: 1, tables: vec![table(1, 1)] },
        ..ClusterMap::new(
            ClusterId(1),
            Settings { shards, replicas: 3, durability: Durability::Disk, grace: Duration::ZERO },
            vec![placement.clone(); shards as usize],
            placement,
        )
        .with_seed(5)
    }
}

pub(crate) fn map(shards: u32) -> Arc<WorkerMap> {
    WorkerMap::of(&cluster_map(shards)).unwrap()
}

type Sent = (Address, Request);

struct Story {
    core: Core,
    now: Time,
    /// These answer probes and requests for the map by themselves. Others swallow them.
    running: Vec<&'static str>,
    swallowed: Vec<Sent>,
    /// The questions that witnesses have yet to answer.
    watches: Vec<Sent>,
    /// The last question about each shard that each node has answered as a follower.
    enquiries: BTreeMap<(Address, ShardId), Request>,
    /// What the nodes say beside their answers.
    leader: LeaderHint,
    map: ClusterMap,
    clients: u32,
    maps_sent: usize,
    /// What the leaders answer to barriers.
    log_index: u64,
    /// All other requests, and all other outputs, since they were last taken.
    sent: Vec<Sent>,
    ended: Vec<Output>,
}

impl Story {
    fn new(shards: u32, limits: Limits) -> Self {
        let mut story = Self {
            core: Core::new(NODES.map(Address::from).to_vec(), limits, 1, Time::default()),
            now: Time::default(),
            running: NODES.to_vec(),
            swallowed: Vec::new(),
            watches: Vec::new(),
            enquiries: BTreeMap::new(),
            leader: LeaderHint { term: 1, node: "a".into() },
            map: cluster_map(shards),
            clients: 1,
            maps_sent: 0,
            log_index: 0,
            sent: Vec::new(),
            ended: Vec::new(),
        };
        story.settle();
        story
    }

    fn settle(&mut self) {
        for output in self.core.poll(self.now).collect::<Vec<_>>() {
            let Output::Send(node, request) = output else {
                self.ended.push(output);
                continue;
            };
            let answer = match request.op {
                Op::FindLeader { .. } | Op::WorkerMap { .. } if !self.running.contains(&node.as_str()) => {
                    self.swallowed.push((node, request));
                    continue;
                }
                Op::FindLeader { .. } => Answer::Done,
                Op::Watch { .. } => {
                    self.watches.push((node, request));
                    continue;
                }
                Op::WorkerMap { .. } => {
                    self.maps_sent += 1;
                    self.whole_map()
                }
                _ => {
                    self.sent.push((node, request));
                    continue;
                }
            };
            self.reply(&(node, request), Ok(answer));
        }
    }

    fn whole_map(&self) -> Answer {
        Answer::WorkerMap(WorkerMapUpdate::whole(&self.map).into())
    }

    fn routes(&self) -> Arc<WorkerMap> {
        WorkerMap::of(&self.map).unwrap()
    }

    fn reply(&mut self, (node, request): &Sent, result: Result<Answer, Decline>) {
        if let Op::FindLeader { shard } = request.op
            && self.leader.node != *node
        {
            self.enquiries.insert((node.clone(), shard), request.clone());
        }
        let (leader, map_version) = (Some(self.leader.clone()), self.map.version);
        self.core.handle_response(
            self.now,
            node,
            Response {
                id: request.id,
                leader,
                map_version,
                map_claim: None,
                clients: self.clients,
                result,
                avoid: None,
            },
        );
        self.settle();
    }

    /// The heir comes to lead the shard, and each follower that has been asked says so. Nodes of release 0.4.0 do not.
    fn elect(&mut self, shard: u32, heir: &LeaderHint) {
        let usual = std::mem::replace(&mut self.leader, heir.clone());
        for node in NODES.map(Address::from).into_iter().filter(|node| *node != usual.node || usual == *heir)
        {
            if let Some(request) = self.enquiries.remove(&(node.clone(), ShardId(shard))) {
                self.reply(&(node, request), Ok(Answer::Done));
            }
        }
        self.leader = usual;
    }

    /// The one witness that has been asked says that it misses the node.
    #[track_caller]
    fn report_silent(&mut self, node: &Address) -> Address {
        let [watch]: [Sent; 1] = std::mem::take(&mut self.watches).try_into().unwrap();
        assert!(watch.1.op == Op::Watch { node: node.clone() } && watch.0 != *node);
        self.reply(&watch, Ok(Answer::Silent(node.clone())));
        watch.0
    }

    fn wait_ms(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while let Some(next) = self.core.next_tick().filter(|next| *next <= end) {
            self.now = next;
            self.settle();
        }
        self.now = end;
    }

    fn pause(&mut self, node: &Address) {
        self.running.retain(|running| *running != node.as_str());
    }

    fn disconnect(&mut self, node: &Address) {
        self.core.handle_disconnect(self.now, node, "connection reset");
        self.settle();
    }

    fn take(&mut self) -> Vec<Sent> {
        std::mem::take(&mut self.sent)
    }

    /// Asserts that exactly `N` requests were sent.
    #[track_caller]
    fn expect<const N: usize>(&mut self) -> [Sent; N] {
        self.take().try_into().unwrap()
    }

    /// One ID on each of the shards.
    fn ids(&self, shards: &[u32]) -> Vec<u64> {
        shards.iter().map(|shard| (0..).find(|id| self.map.shard_of(*id).0 == *shard).unwrap()).collect()
    }

    fn pull(&mut self, shards: &[u32], skip: Skip, timeout: Duration) -> CallId {
        let plan =
            PullPlan::new(&self.routes(), &[Keys { table: &table(1, 1), ids: &self.ids(shards) }]).unwrap();
        let call = self.core.pull(self.now, &plan, skip, timeout);
        self.settle();
        call
    }

    /// Returns the shards left out.
    fn push(&mut self, shards: &[u32], skip: Skip) -> Result<Vec<u32>, Error> {
        let (table, ids, values) = (&table(1, 1), &self.ids(shards), &vec![1.0; shards.len()]);
        let result = self.core.push(
            self.now,
            &PushPlan::new(&self.routes(), &[Gradients { table, ids, values }])?,
            skip,
        );
        self.settle();
        Ok(result?.1.iter().map(|outage| outage.shard.0).collect())
    }
}

const fn claim(index: u64) -> SignedClaim {
    let position = Position { term: 2, index, reign: Reign(7) };
    SignedClaim { claim: Claim { history: HistoryId(0), position }, signature: [0; 16] }
}
