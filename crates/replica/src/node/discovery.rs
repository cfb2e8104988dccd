//! How a node finds its cluster, and keeps its copy of the map current.
//!
//! Every frame carries its sender's version of the map, and whoever sees a newer one asks for it. So the
//! map reaches a node from any peer, also while the catalog is down.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use embedps_protocol::peer::{Frame, Note};
use embedps_protocol::{
    Address, Change, ClusterId, ClusterMap, MapDelta, MapUpdate, Membership, NodeInfo, NodeState, Placement,
    ShardId, Time,
};

use super::Node;
use crate::Output;
use crate::context::Context;
use crate::disk::Record;
use crate::replica::Replica;
use crate::replica::Sender;

/// Whoever is more versions behind than this gets the whole map.
const MAX_DELTAS: usize = 256;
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
    next_map_request: Time,
    catalog_leader: Option<(Address, Time)>,
    /// For each seed that has answered, whether it is of this node's cluster.
    seed_agrees: BTreeMap<Address, bool>,
    /// Before `init`: the nodes heard from, and when.
    pub(super) lobby: BTreeMap<Address, (NodeInfo, Time)>,
    deltas: VecDeque<MapDelta>,
}

impl Discovery {
    pub(super) fn new(cx: &mut Context, seeds: Vec<Address>) -> Self {
        Self {
            seeds,
            process: cx.nonce(),
            last_announcement: None,
            announcements: 0,
            next_map_request: cx.now,
            catalog_leader: None,
            seed_agrees: BTreeMap::new(),
            lobby: BTreeMap::new(),
            deltas: VecDeque::new(),
        }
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
    /// Whether the frame is of this node's cluster. Asks for the sender's map if that is newer.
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
        let brings_map = frame.notes.iter().any(|note| matches!(note, Note::Map(_)));
        if frame.map_version > self.cx.map_version()
            && self.cx.now >= self.discovery.next_map_request
            && !brings_map
        {
            // A whole map is large, and after `init` every node wants one from the same few.
            let patience = if self.cx.map.is_some() { self.cx.limits.tick } else { self.cx.limits.announce };
            self.discovery.next_map_request = self.cx.now + patience;
            self.cx.send(&frame.from, Note::WantMap);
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

    /// What one who has version `have` lacks.
    pub(super) fn map_update(&self, map: &Arc<ClusterMap>, have: u64) -> MapUpdate {
        let deltas = &self.discovery.deltas;
        match deltas.iter().position(|delta| delta.from == have) {
            _ if have >= map.version => MapUpdate::Deltas(Vec::new()),
            Some(first) => MapUpdate::Deltas(deltas.range(first..).cloned().collect()),
            None => MapUpdate::Whole(map.clone()),
        }
    }

    pub(super) fn send_map(&mut self, to: &Address, have: u64) {
        if let Some(update) = self.cx.map.as_ref().map(|map| self.map_update(map, have)) {
            self.cx.send(to, Note::Map(update));
        }
    }

    pub(super) fn handle_map(&mut self, from: &Address, update: MapUpdate) {
        match update {
            MapUpdate::Deltas(deltas) => self.apply_deltas(deltas),
            // A node with no cluster joins the one that it was sent to, or one that it has been part of.
            MapUpdate::Whole(map) => {
                if self.cx.map.is_some()
                    || self.discovery.seeds.contains(from)
                    || map.nodes.contains_key(&self.cx.address)
                {
                    self.adopt_map(map);
                }
            }
        }
    }

    /// Takes over what this node's replica of the catalog has applied.
    pub(super) fn follow_catalog(&mut self) {
        let tables_version = self.cx.map.as_ref().map(|map| map.tables.version);
        let deltas = std::mem::take(&mut self.cx.deltas);
        let Some(newest) = self.replicas.get(&ShardId::CATALOG).and_then(Replica::map).cloned() else {
            return;
        };
        // A client waits for a new table, and a repair for its group to hear of its target. So those concerned
        // are told now, and not at their next announcement.
        let mut concerned = BTreeSet::new();
        if self.steward.is_some() {
            for change in deltas.iter().flat_map(|delta| &delta.changes) {
                if let Change::Target(shard, _) = change {
                    let members = newest.placement(*shard).into_iter().flat_map(|it| it.members.members());
                    concerned.extend(members.map(|member| &member.node));
                }
            }
            if tables_version < Some(newest.tables.version) {
                concerned.extend(newest.nodes.keys());
            }
        }
        self.apply_deltas(deltas);
        self.adopt_map(newest.clone());
        concerned.into_iter().for_each(|node| self.cx.send(node, Note::Welcome { leads: true }));
    }

    fn apply_deltas(&mut self, deltas: Vec<MapDelta>) {
        let before = self.cx.map_version();
        for delta in deltas {
            if let Some(map) = self.cx.map.as_mut().filter(|map| map.version == delta.from)
                && Arc::make_mut(map).apply(&delta)
            {
                self.discovery.deltas.push_back(delta);
            }
        }
        let excess = self.discovery.deltas.len().saturating_sub(MAX_DELTAS);
        self.discovery.deltas.drain(..excess);
        if self.cx.map_version() > before {
            self.map_changed();
        }
    }

    pub(super) fn adopt_map(&mut self, map: Arc<ClusterMap>) {
        let is_first = self.cx.map.is_none();
        let same_cluster =
            self.cx.map.as_ref().is_none_or(|ours| (ours.cluster, ours.seed) == (map.cluster, map.seed));
        if map.version <= self.cx.map_version() || !same_cluster || map.shards.is_empty() {
            return;
        }
        self.cx.map = Some(map.clone());
        self.discovery.deltas.clear();
        self.map_changed();
        if is_first {
            tracing::info!(cluster = %map.cluster, "joined the cluster");
            self.discovery.lobby.clear();
            self.discovery.last_announcement = None;
            self.create_first_replicas(&map);
        }
    }

    fn map_changed(&mut self) {
        let Some(map) = self.cx.map.clone() else { return };
        self.cx.write(Record::Map(map.clone()));
        for (shard, replica) in &mut self.replicas {
            if let Some(placement) = map.placement(*shard) {
                replica.hear_members(&mut self.cx, placement.members.clone());
                self.touched.insert(*shard);
            }
        }
        let moved_away = |shard: &ShardId, index| {
            map.placement(*shard).is_some_and(|Placement { members, target }| {
                let mut nodes = members.members().map(|member| &member.node).chain(target);
                members.index > index && nodes.all(|node| *node != self.cx.address)
            })
        };
        let relics = self.checkpoints.iter().filter(|(shard, _)| !self.replicas.contains_key(shard));
        let useless: Vec<_> =
            relics.filter(|(shard, head)| moved_away(shard, head.position.index)).map(|(s, _)| *s).collect();
        useless.into_iter().for_each(|shard| self.delete_checkpoint(shard));
    }
}
