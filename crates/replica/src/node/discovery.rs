//! How a node finds its cluster, keeps out of any other, and tells the catalog that it is alive.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::{Frame, Note};
use embedps_protocol::{Address, ClusterId, Membership, NodeInfo, NodeState, ShardId, Time};

use super::Node;
use crate::Output;
use crate::context::Context;
use crate::replica::Sender;

/// After this many announcements without a word, a node counts as down.
pub(super) const SILENT_ANNOUNCEMENTS: u32 = 4;
/// For this many announcements after its start, a node checks that its seeds are of its own cluster.
const PROBATION_ANNOUNCEMENTS: u32 = 20;
/// Every so many announcements go to the seeds as well. If they have all come back empty, they know of nobody
/// but each other.
const SEED_ANNOUNCEMENTS: u64 = 8;
/// The first announcements of a node without a cluster come this many times as often, and are this many.
const EAGER_ANNOUNCEMENTS: u32 = 4;
const MAX_LOBBY: usize = 65_536;

pub(super) struct Discovery {
    pub(super) seeds: Vec<Address>,
    /// Tells this run of the node from every other.
    pub(super) process: u64,
    last_announcement: Option<Time>,
    announcements: u64,
    catalog_leader: Option<(Address, Time)>,
    /// For each seed that has answered, whether it is of this node's cluster.
    seed_agrees: BTreeMap<Address, bool>,
    /// Before `init`: the nodes heard from, and when.
    pub(super) lobby: BTreeMap<Address, (NodeInfo, Time)>,
}

impl Discovery {
    pub(super) fn new(cx: &mut Context, seeds: Vec<Address>) -> Self {
        Self {
            seeds,
            process: cx.nonce(),
            last_announcement: None,
            announcements: 0,
            catalog_leader: None,
            seed_agrees: BTreeMap::new(),
            lobby: BTreeMap::new(),
        }
    }

    /// The node has its first map, so the catalog should hear of it at once.
    pub(super) fn joined(&mut self) {
        self.lobby.clear();
        self.last_announcement = None;
    }

    pub(super) fn welcomed(&mut self, by: &Address, leads: bool, now: Time) {
        if self.seeds.contains(by) {
            self.seed_agrees.insert(by.clone(), true);
        }
        if leads {
            self.catalog_leader = Some((by.clone(), now));
        } else {
            self.catalog_leader.take_if(|(leader, _)| leader == by);
        }
    }
}

impl Node {
    /// Whether the frame is of this node's cluster.
    pub(super) fn screen(&mut self, frame: &Frame) -> bool {
        if let Some((ours, theirs)) = self.cx.map.as_ref().map(|map| map.cluster).zip(frame.cluster)
            && ours != theirs
        {
            if frame.notes.contains(&Note::WrongCluster) {
                self.handle_wrong_cluster(&frame.from, ours, theirs);
            } else {
                self.cx.send(&frame.from, Note::WrongCluster);
            }
            return false;
        }
        true
    }

    fn handle_wrong_cluster(&mut self, node: &Address, ours: ClusterId, theirs: ClusterId) {
        let discovery = &mut self.discovery;
        if !discovery.seeds.contains(node) || discovery.seed_agrees.insert(node.clone(), false) == Some(false)
        {
            return;
        }
        let problem = format!(
            "this data folder belongs to cluster {ours}, but {node} in --join to another cluster, {theirs}"
        );
        let others = discovery.seeds.iter().filter(|seed| **seed != self.cx.address).count();
        let foreign = discovery.seed_agrees.values().filter(|agrees| !**agrees).count();
        if 2 * foreign > others && self.is_on_probation() {
            self.cx.outputs.push(Output::Fatal(format!("{problem}; check --data and --join")));
        } else {
            tracing::error!("{problem}; it is ignored");
        }
    }

    fn is_on_probation(&self) -> bool {
        self.cx.now - self.started < self.cx.limits.announce * PROBATION_ANNOUNCEMENTS
    }

    /// Tells the catalog's leader that this node is alive, or if that is unknown, all who might know.
    pub(super) fn announce(&mut self) {
        let on_probation = self.is_on_probation();
        let (cx, discovery) = (&mut self.cx, &mut self.discovery);
        let is_eager = cx.map.is_none() && discovery.announcements < EAGER_ANNOUNCEMENTS.into();
        let has_waited = |span| discovery.last_announcement.is_none_or(|last| cx.now - last >= span);
        if !has_waited(cx.limits.announce / if is_eager { EAGER_ANNOUNCEMENTS } else { 1 }) {
            return;
        }
        let mut groups = Vec::new();
        for (shard, replica) in &self.replicas {
            let listed =
                cx.map.as_ref().and_then(|map| map.placement(*shard)).map_or(0, |known| known.members.index);
            let newer = replica.members_to_announce(cx).filter(|members| members.index > listed);
            groups.extend(newer.map(|members| (*shard, members.clone())));
        }
        let period = cx.announce_period(cx.map.as_ref().map_or(0, |map| map.nodes.len()));
        if !is_eager && groups.is_empty() && !has_waited(period) {
            return;
        }
        let span = discovery.last_announcement.replace(cx.now).map_or(period, |last| cx.now - last);
        let rows = self.replicas.iter_mut().map(|(shard, replica)| (*shard, replica.take_client_rows()));
        let per_s = |(shard, rows)| (shard, (rows as f64 / span.as_secs_f64()) as u32);
        let loads = rows.filter(|(_, rows)| *rows > 0).map(per_s).collect();
        discovery.catalog_leader.take_if(|(_, heard)| cx.now - *heard > period * 2);

        let mut recipients = BTreeSet::new();
        discovery.announcements += 1;
        if discovery.announcements.is_multiple_of(SEED_ANNOUNCEMENTS) {
            recipients.extend(discovery.seeds.iter().cloned());
        }
        match (&cx.map, &discovery.catalog_leader) {
            (Some(_), Some((leader, _))) => {
                let unchecked =
                    discovery.seeds.iter().filter(|seed| !discovery.seed_agrees.contains_key(seed));
                recipients.extend(unchecked.filter(|_| on_probation).chain([leader]).cloned());
            }
            (Some(map), None) => {
                let catalog =
                    map.catalog.members.members().map(|member| &member.node).chain(&map.catalog.target);
                recipients.extend(catalog.chain(&discovery.seeds).cloned());
            }
            (None, _) => recipients.extend(discovery.seeds.iter().chain([&cx.address]).cloned()),
        }
        let note = Note::Announce { zone: self.zone.clone(), process: discovery.process, groups, loads };
        recipients.iter().for_each(|node| cx.send(node, note.clone()));
    }

    pub(super) fn handle_announce(
        &mut self,
        sender @ &Sender { node, .. }: &Sender,
        zone: String,
        process: u64,
        groups: Vec<(ShardId, Membership)>,
        loads: Vec<(ShardId, u32)>,
    ) {
        if self.cx.map.is_some() {
            self.cx.send(node, Note::Welcome { leads: self.steward.is_some() });
            if let Some(steward) = &mut self.steward {
                steward.hear(self.cx.now, sender, zone, groups, loads);
            }
        } else if self.discovery.lobby.len() < MAX_LOBBY {
            let info = NodeInfo { zone, state: NodeState::Active, founder: Some(process) };
            self.discovery.lobby.insert(node.clone(), (info, self.cx.now));
        }
    }
}
