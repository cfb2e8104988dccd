//! The map as the planner sees it: nodes and groups by number, with counts that follow each decision.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, Change, ClusterMap, Member, NodeState};

use super::{Weights, Zones};

pub(super) struct Node<'a> {
    pub(super) address: &'a Address,
    pub(super) state: NodeState,
    pub(super) up: bool,
    /// Shards whose target names it, each by its weight. The catalog is too small to count, here and below.
    pub(super) replicas: usize,
    /// Copies that it is receiving, or is about to.
    pub(super) inbound: usize,
}

impl Node<'_> {
    /// Whether it may be given replicas and leadership.
    pub(super) fn is_usable(&self) -> bool {
        self.up && self.state == NodeState::Active
    }
}

pub(super) struct Group {
    pub(super) voters: Vec<usize>,
    pub(super) learners: Vec<usize>,
    /// Without a majority it cannot change its members, so there is no point in asking it to.
    pub(super) has_majority: bool,
}

/// Groups are numbered like shards, and the catalog is the last.
pub(super) struct Layout<'a> {
    map: &'a ClusterMap,
    pub(super) weights: &'a Weights,
    pub(super) nodes: Vec<Node<'a>>,
    pub(super) zones: Zones,
    pub(super) groups: Vec<Group>,
    pub(super) targets: Vec<Vec<usize>>,
    /// Pairs of nodes that share a group, the lesser first.
    partners: BTreeSet<(usize, usize)>,
}

impl<'a> Layout<'a> {
    pub(super) fn new(map: &'a ClusterMap, up: &BTreeSet<Address>, weights: &'a Weights) -> Self {
        let node =
            |address, state| Node { address, state, up: up.contains(address), replicas: 0, inbound: 0 };
        let mut nodes: Vec<Node> =
            map.nodes.iter().map(|(address, info)| node(address, info.state)).collect();
        let mut numbers: BTreeMap<&Address, usize> = map.nodes.keys().zip(0..).collect();
        let (mut zones, mut groups, mut targets) = (Zones::new(&map.nodes), Vec::new(), Vec::new());
        for (_, placement) in map.placements() {
            let mut number = |address: &'a Address| {
                *numbers.entry(address).or_insert_with(|| {
                    // A group may still name a node that has left the map.
                    zones.0.push(nodes.len());
                    nodes.push(node(address, NodeState::Dead));
                    nodes.len() - 1
                })
            };
            targets.push(placement.target.iter().map(&mut number).collect::<Vec<_>>());
            let mut numbers =
                |members: &'a [Member]| members.iter().map(|m| number(&m.node)).collect::<Vec<_>>();
            let (voters, learners) =
                (numbers(&placement.members.voters), numbers(&placement.members.learners));
            let has_majority =
                voters.iter().filter(|voter| nodes[**voter].up).count() >= placement.members.majority();
            groups.push(Group { voters, learners, has_majority });
        }
        for (shard, (group, target)) in groups.iter().zip(&targets).take(map.shards.len()).enumerate() {
            target.iter().for_each(|node| nodes[*node].replicas += weights.replicas.of(shard));
            let invited =
                target.iter().filter(|node| !group.voters.contains(node) && !group.learners.contains(node));
            if group.has_majority {
                invited.chain(&group.learners).for_each(|node| nodes[*node].inbound += 1);
            }
        }
        let pairs = targets
            .iter()
            .flat_map(|target| target.iter().flat_map(move |a| target.iter().map(|b| (*a, *b))));
        let partners = pairs.filter(|(a, b)| a < b).collect();
        Self { map, weights, nodes, zones, groups, targets, partners }
    }

    pub(super) fn catalog(&self) -> usize {
        self.map.shards.len()
    }

    /// How many replicas each of the group's counts for.
    pub(super) fn weight(&self, group: usize) -> usize {
        self.weights.replicas.of(group)
    }

    pub(super) fn usable_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|node| self.nodes[*node].is_usable()).collect()
    }

    /// The replicas that a node of the busiest zone has on average, rounded up. None unless there are several zones.
    pub(super) fn busiest_zone_mean(&self) -> Option<usize> {
        let mut zones: BTreeMap<&str, (usize, usize)> = BTreeMap::new();
        for (info, node) in self.map.nodes.values().zip(&self.nodes).filter(|(_, node)| node.is_usable()) {
            let (replicas, nodes) = zones.entry(&info.zone).or_default();
            (*replicas, *nodes) = (*replicas + node.replicas, *nodes + 1);
        }
        zones.values().map(|(replicas, nodes)| replicas.div_ceil(*nodes)).max().filter(|_| zones.len() > 1)
    }

    /// Whether the group has yet to reach its target.
    pub(super) fn is_moving(&self, group: usize) -> bool {
        let (Group { voters, learners, .. }, target) = (&self.groups[group], &self.targets[group]);
        !learners.is_empty()
            || voters.len() != target.len()
            || target.iter().any(|node| !voters.contains(node))
    }

    /// Whether the group can afford a move that it does not need.
    pub(super) fn is_at_rest(&self, group: usize) -> bool {
        !self.is_moving(group) && self.targets[group].iter().all(|node| self.nodes[*node].is_usable())
    }

    /// Whether a place in the group would start a copy to the node.
    pub(super) fn needs_copy(&self, group: usize, node: usize) -> bool {
        !self.groups[group].voters.contains(&node) && !self.groups[group].learners.contains(&node)
    }

    /// How many of the target, not counting `leaving`, are in the zone of `node`.
    pub(super) fn neighbours(&self, group: usize, leaving: Option<usize>, node: usize) -> usize {
        self.zones.neighbours(node, self.staying(group, leaving))
    }

    /// How many partners `node` would gain in the place of `leaving`.
    pub(super) fn new_partners(&self, group: usize, leaving: Option<usize>, node: usize) -> usize {
        self.staying(group, leaving).filter(|other| !self.partners.contains(&pair(node, *other))).count()
    }

    /// Takes `leaving` out of the target, and puts `joining` last.
    pub(super) fn replace(&mut self, group: usize, leaving: Option<usize>, joining: usize) {
        self.targets[group].retain(|node| Some(*node) != leaving);
        self.partners.extend(self.targets[group].iter().map(|other| pair(joining, *other)));
        self.targets[group].push(joining);
        if group != self.catalog() {
            let weight = self.weight(group);
            leaving.into_iter().for_each(|node| self.nodes[node].replicas -= weight);
            self.nodes[joining].replicas += weight;
            self.nodes[joining].inbound += usize::from(self.needs_copy(group, joining));
        }
    }

    /// The targets that now differ from the map's.
    pub(super) fn changes(&self) -> Vec<Change> {
        let changes = self.map.placements().zip(&self.targets).filter_map(|((shard, placement), target)| {
            let target = target.iter().map(|node| self.nodes[*node].address);
            target.clone().ne(&placement.target).then(|| Change::Target(shard, target.cloned().collect()))
        });
        changes.collect()
    }

    fn staying(&self, group: usize, leaving: Option<usize>) -> impl Iterator<Item = usize> {
        self.targets[group].iter().copied().filter(move |node| Some(*node) != leaving)
    }
}

fn pair(a: usize, b: usize) -> (usize, usize) {
    (a.min(b), a.max(b))
}
