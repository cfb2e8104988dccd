//! The catalog's leader at work: it notes who is alive, and repairs and balances placement.
//!
//! It only sets targets. Each group's own leader gets there one safe step at a time, so a mistake here can
//! cost time, but no data.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::Note;
use embedps_protocol::{
    Address, Change, ClusterMap, Membership, NodeInfo, NodeState, Progress, ShardId, Time,
};

use super::Node;
use super::discovery::SILENT_ANNOUNCEMENTS;
use crate::context::Context;
use crate::placement::{self, Heat, Weights};
use crate::replica::Sender;

pub(super) struct Steward {
    /// Silence counts only from here, when this node began to listen without a break.
    since: Time,
    last_round: Time,
    /// The zone of each node that has announced itself, and when it last did.
    heard: BTreeMap<Address, (String, Time)>,
    groups: BTreeMap<ShardId, Membership>,
    /// What the shards' leaders have reported since the last round.
    pub(super) progress: BTreeMap<ShardId, Progress>,
    /// What each node that is up last announced.
    loads: BTreeMap<Address, Vec<(ShardId, u32)>>,
    /// The nodes that last said that they are at their memory limit.
    full: BTreeSet<Address>,
    heat: Heat,
    next_sample: Time,
    /// When the nodes that have not been heard are next called on.
    next_call: Time,
    /// A version of the map, the nodes that were up and the weights, for which there was nothing to do.
    settled: (u64, BTreeSet<Address>, Weights),
}

impl Steward {
    pub(super) fn hear(
        &mut self,
        now: Time,
        &Sender { node, out_of_memory, .. }: &Sender,
        zone: String,
        groups: Vec<(ShardId, Membership)>,
        loads: Vec<(ShardId, u32)>,
    ) {
        self.heard.insert(node.clone(), (zone, now));
        self.groups.extend(groups);
        let is_news = if out_of_memory { self.full.insert(node.clone()) } else { self.full.remove(node) };
        if is_news {
            self.settled = Default::default();
        }
        self.loads.insert(node.clone(), loads);
    }

    /// Samples the shards' loads once in each period of announcements.
    fn weigh(&mut self, cx: &Context, map: &ClusterMap, up: &BTreeSet<Address>) -> Weights {
        if cx.now >= self.next_sample {
            self.next_sample = cx.now + cx.announce_period(map.nodes.len());
            self.loads.retain(|node, _| up.contains(node));
            let mut sums = vec![0; map.shards.len()];
            for (shard, rows_per_s) in self.loads.values().flatten() {
                sums.get_mut(shard.0 as usize).into_iter().for_each(|sum| *sum += u64::from(*rows_per_s));
            }
            self.heat.sample(&sums, cx.limits.hot_rows_per_s);
        }
        self.heat.weights()
    }

    fn decide(&mut self, cx: &Context, map: &ClusterMap) -> Vec<Change> {
        let down_after = cx.announce_period(map.nodes.len()) * SILENT_ANNOUNCEMENTS;
        let grace = map.settings.grace.max(down_after);
        self.heard.retain(|_, (_, heard)| cx.now - *heard <= grace);
        let up: BTreeSet<Address> = self
            .heard
            .iter()
            .filter(|(_, (_, heard))| cx.now - *heard <= down_after)
            .map(|(node, _)| node.clone())
            .collect();

        let mut changes = Vec::new();
        for (shard, members) in std::mem::take(&mut self.groups) {
            if map.placement(shard).is_some_and(|placement| members.is_newer_than(&placement.members)) {
                changes.push(Change::Members(shard, members));
            }
        }
        for node in &up {
            let (zone, known) = (&self.heard[node].0, map.nodes.get(node));
            if known.is_none_or(|info| info.state == NodeState::Dead || info.zone != *zone) {
                let state = known.map(|info| info.state).filter(|state| *state == NodeState::Draining);
                tracing::info!(%node, "a node has joined or returned");
                let info =
                    NodeInfo { zone: zone.clone(), state: state.unwrap_or(NodeState::Active), founder: None };
                changes.push(Change::Node(node.clone(), Some(info)));
            }
        }
        if cx.now - self.since > grace {
            for (node, info) in map.nodes.iter().filter(|(node, _)| !self.heard.contains_key(node)) {
                if info.state == NodeState::Active {
                    tracing::warn!(%node, ?grace, "silent for the grace period; rebuilding its replicas elsewhere");
                    changes.push(Change::Node(
                        node.clone(),
                        Some(NodeInfo { state: NodeState::Dead, ..info.clone() }),
                    ));
                } else if is_empty(map, node) {
                    changes.push(Change::Node(node.clone(), None));
                }
            }
        }
        let weights = self.weigh(cx, map, &up);
        let situation = (map.version, up, weights);
        // Until every node has had time to find this leader, the ones that are up are not known.
        let is_settled = changes.is_empty() && self.settled == situation;
        if cx.now - self.since >= down_after && !is_settled {
            let mut next = map.clone();
            changes.iter().for_each(|change| next.edit(change));
            changes.extend(placement::plan(&next, &situation.1, &self.full, &situation.2));
            if changes.is_empty() {
                self.settled = situation;
            }
        }
        changes
    }
}

fn is_empty(map: &ClusterMap, node: &Address) -> bool {
    map.placements().all(|(_, placement)| {
        !placement.target.contains(node) && placement.members.members().all(|member| member.node != *node)
    })
}

impl Node {
    pub(super) fn tend_cluster(&mut self) {
        let cx = &mut self.cx;
        let Some(catalog) = self.replicas.get_mut(&ShardId::CATALOG).filter(|catalog| catalog.is_leader())
        else {
            self.steward = None;
            return;
        };
        let steward = self.steward.get_or_insert_with(|| Steward {
            since: cx.now,
            last_round: cx.now,
            heard: BTreeMap::new(),
            groups: BTreeMap::new(),
            progress: BTreeMap::new(),
            loads: BTreeMap::new(),
            full: BTreeSet::new(),
            heat: Heat::default(),
            next_sample: cx.now,
            next_call: cx.now,
            settled: Default::default(),
        });
        if cx.now - steward.last_round < cx.limits.announce {
            return;
        }
        // After a pause of this node, the others' silence is its own fault.
        if cx.now - std::mem::replace(&mut steward.last_round, cx.now) > cx.limits.announce * 2 {
            steward.since = cx.now;
        }
        if let Some(map) = catalog.settled_map() {
            // An idle node may know only of a catalog that has since been recovered elsewhere.
            if cx.now >= steward.next_call {
                steward.next_call = cx.now + cx.announce_period(map.nodes.len());
                let unheard = map.nodes.keys().filter(|node| !steward.heard.contains_key(node));
                unheard.for_each(|node| cx.send(node, Note::Welcome { leads: true }));
            }
            let changes = steward.decide(cx, map);
            if !changes.is_empty() {
                catalog.change_map(cx, changes);
            }
            if !steward.progress.is_empty() && !cx.log_full {
                catalog.record(cx, std::mem::take(&mut steward.progress).into_iter().collect());
            }
        }
    }
}
