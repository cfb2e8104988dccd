//! The map as the planner sees it: nodes and groups by number, with counts that follow each decision.

use std::collections::BTreeMap;

use embedps_protocol::{Address, Change, ClusterMap, Member, NodeState, ShardId};

use super::room::{self, FULL_SIZE, Room};
use super::{Facts, Weights, Zones};

pub(super) struct Node<'a> {
    pub(super) address: &'a Address,
    pub(super) state: NodeState,
    pub(super) up: bool,
    /// See [`embedps_protocol::NodeInfo::stalled`].
    pub(super) stalled: bool,
    /// Its share of the replicas follows this.
    pub(super) size: usize,
    pub(super) room: Room,
    /// The shards that it has all rows of, in order, and what each takes.
    held: &'a [(ShardId, u64)],
    /// Shards whose target names it, each by its weight. The catalog is too small to count, here and below.
    pub(super) replicas: usize,
    /// Copies that it is receiving, or is about to.
    pub(super) inbound: usize,
}

impl Node<'_> {
    /// Whether it may be given replicas and leadership.
    pub(super) fn is_usable(&self) -> bool {
        self.up && self.state == NodeState::Active && !self.stalled
    }

    /// How busy it is with a replica of this weight that it has.
    pub(super) fn level(&self, weight: usize) -> usize {
        room::level(self.replicas, weight, self.size)
    }

    /// How busy it would be with one more.
    pub(super) fn level_with(&self, weight: usize) -> usize {
        room::level(self.replicas + weight, weight, self.size)
    }

    fn held_bytes(&self, shard: usize) -> Option<u64> {
        let at = self.held.binary_search_by_key(&shard, |(shard, _)| shard.0 as usize).ok()?;
        Some(self.held[at].1)
    }
}

pub(super) struct Group {
    pub(super) voters: Vec<usize>,
    pub(super) learners: Vec<usize>,
    /// Without a majority that elects a leader it cannot change its members, so there is no point in asking it to.
    pub(super) has_majority: bool,
    /// The nodes on which its replica is stalled.
    pub(super) stalled: Vec<usize>,
    /// Of its largest replica. The catalog is too small to count.
    pub(super) bytes: u64,
}

/// Groups are numbered like shards, and the catalog is the last.
pub(super) struct Layout<'a> {
    map: &'a ClusterMap,
    pub(super) weights: &'a Weights,
    pub(super) nodes: Vec<Node<'a>>,
    pub(super) zones: Zones,
    pub(super) groups: Vec<Group>,
    pub(super) targets: Vec<Vec<usize>>,
    /// How many groups each pair of nodes shares, the lesser first.
    partners: BTreeMap<(usize, usize), usize>,
    /// What all replicas take of the active nodes' memory.
    whole_percent: u128,
}

impl<'a> Layout<'a> {
    pub(super) fn new(map: &'a ClusterMap, facts: &'a Facts) -> Self {
        let weights = &facts.weights;
        let node = |address: &'a Address, size| {
            let (info, usage) = (map.nodes.get(address), facts.up.get(address));
            Node {
                address,
                state: info.map_or(NodeState::Dead, |info| info.state),
                up: usage.is_some(),
                stalled: info.is_some_and(|info| info.stalled),
                size,
                room: Room {
                    limit_bytes: info.map_or(0, |info| info.limit_bytes),
                    peak_bytes: usage.map_or(0, |usage| usage.used_bytes),
                    leaving_bytes: 0,
                },
                held: usage.map_or(&[], |usage| &usage.sizes),
                replicas: 0,
                inbound: 0,
            }
        };
        let sizes = room::sizes(&Vec::from_iter(map.nodes.values().map(|info| info.limit_bytes)));
        let mut nodes: Vec<Node> =
            map.nodes.keys().zip(sizes).map(|(address, size)| node(address, size)).collect();
        let mut numbers: BTreeMap<&Address, usize> = map.nodes.keys().zip(0..).collect();
        let (mut zones, mut groups, mut targets) = (Zones::new(&map.nodes), Vec::new(), Vec::new());
        for (shard, placement) in map.placements() {
            let mut number = |address: &'a Address| {
                *numbers.entry(address).or_insert_with(|| {
                    // A group may still name a node that has left the map.
                    zones.0.push(nodes.len());
                    nodes.push(node(address, FULL_SIZE));
                    nodes.len() - 1
                })
            };
            targets.push(placement.target.iter().map(&mut number).collect::<Vec<_>>());
            let mut numbers =
                |members: &'a [Member]| members.iter().map(|m| number(&m.node)).collect::<Vec<_>>();
            let (voters, learners) =
                (numbers(&placement.members.voters), numbers(&placement.members.learners));
            let has_majority = voters.iter().filter(|voter| nodes[**voter].up).count()
                >= placement.members.majority()
                && !facts.leaderless.contains(&shard);
            groups.push(Group { voters, learners, has_majority, stalled: Vec::new(), bytes: 0 });
        }
        let catalog = map.shards.len();
        for (shard, node) in &facts.stalled {
            let group = if *shard == ShardId::CATALOG { catalog } else { shard.0 as usize };
            groups.get_mut(group).into_iter().for_each(|group| group.stalled.extend(numbers.get(node)));
        }
        for (number, node) in nodes.iter_mut().enumerate() {
            for &(ShardId(shard), bytes) in node.held.iter().filter(|(shard, _)| (shard.0 as usize) < catalog)
            {
                let group = &mut groups[shard as usize];
                group.bytes = group.bytes.max(bytes);
                if !targets[shard as usize].contains(&number) {
                    node.room.leaving_bytes = node.room.leaving_bytes.saturating_add(bytes);
                }
            }
        }
        // Hashing makes shards alike, so one that is still being loaded everywhere is taken to be like the largest.
        let largest_bytes = groups.iter().map(|group| group.bytes).max().unwrap_or(0);
        groups[..catalog].iter_mut().filter(|it| it.bytes == 0).for_each(|it| it.bytes = largest_bytes);
        for (shard, (group, target)) in groups.iter().zip(&targets).take(map.shards.len()).enumerate() {
            for node in target {
                let node = &mut nodes[*node];
                node.replicas += weights.replicas.of(shard);
                if node.held_bytes(shard).is_none() {
                    node.room.peak_bytes = node.room.peak_bytes.saturating_add(group.bytes);
                }
            }
            let invited =
                target.iter().filter(|node| !group.voters.contains(node) && !group.learners.contains(node));
            if group.has_majority {
                invited.chain(&group.learners).for_each(|node| nodes[*node].inbound += 1);
            }
        }
        let pairs = targets
            .iter()
            .flat_map(|target| target.iter().flat_map(move |a| target.iter().map(|b| (*a, *b))));
        let mut partners = BTreeMap::new();
        pairs.filter(|(a, b)| a < b).for_each(|pair| *partners.entry(pair).or_default() += 1);
        let bytes =
            groups.iter().zip(&targets).map(|(it, target)| u128::from(it.bytes) * target.len() as u128);
        let active = nodes.iter().filter(|node| node.state == NodeState::Active);
        let limit_bytes: u128 = active.map(|node| u128::from(node.room.limit_bytes)).sum();
        let whole_percent = bytes.sum::<u128>() * 100 / limit_bytes.max(1);
        Self { map, weights, nodes, zones, groups, targets, partners, whole_percent }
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

    /// The replicas that a node of full size has in the busiest zone on average, rounded up. None unless there are
    /// several zones.
    pub(super) fn busiest_zone_mean(&self) -> Option<usize> {
        let mut zones: BTreeMap<&str, (usize, usize)> = BTreeMap::new();
        for (info, node) in self.map.nodes.values().zip(&self.nodes).filter(|(_, node)| node.is_usable()) {
            let (replicas, size) = zones.entry(&info.zone).or_default();
            (*replicas, *size) = (*replicas + node.replicas, *size + node.size);
        }
        let means = zones.values().map(|(replicas, size)| (replicas * FULL_SIZE).div_ceil(*size));
        means.max().filter(|_| zones.len() > 1)
    }

    /// Whether the group's replica on this node is given up. A node that is merely down is left to the grace period.
    pub(super) fn is_lost(&self, group: usize, node: usize) -> bool {
        let it = &self.nodes[node];
        it.state == NodeState::Dead || (it.stalled && self.groups[group].stalled.contains(&node))
    }

    /// Whether the node has room for the group. One that still has the rows needs only to be able to keep them.
    pub(super) fn fits(&self, group: usize, node: usize) -> bool {
        let (room, held_bytes) = (self.nodes[node].room, self.nodes[node].held_bytes(group));
        match held_bytes {
            _ if group == self.catalog() => true,
            Some(bytes) => Room { peak_bytes: room.peak_bytes.saturating_sub(room.leaving_bytes), ..room }
                .fits(bytes, room::MOST_PERCENT),
            None => room.fits(self.groups[group].bytes, room::MOST_PERCENT),
        }
    }

    /// Whether the node may stand in for a lost replica, though that leaves its rows little room to grow. It may become
    /// as full as the whole cluster will be, if all replicas fit there.
    pub(super) fn may_stand_in(&self, group: usize, node: usize) -> bool {
        let bytes = if self.targets[group].contains(&node) { 0 } else { self.groups[group].bytes };
        self.whole_percent < 100 && self.nodes[node].room.stays_near(self.whole_percent as u64, bytes)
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
        self.staying(group, leaving).filter(|other| self.shared(node, *other) == 0).count()
    }

    /// How many groups a member shares with the rest of this one. It is least for a stand-in from another replica set.
    pub(super) fn ties(&self, group: usize, member: usize) -> usize {
        self.staying(group, Some(member)).map(|other| self.shared(member, other)).sum()
    }

    fn shared(&self, a: usize, b: usize) -> usize {
        self.partners.get(&pair(a, b)).copied().unwrap_or(0)
    }

    /// Takes `leaving` out of the target, and puts `joining` last.
    pub(super) fn replace(&mut self, group: usize, leaving: Option<usize>, joining: usize) {
        self.targets[group].retain(|node| Some(*node) != leaving);
        for &other in &self.targets[group] {
            *self.partners.entry(pair(joining, other)).or_default() += 1;
            if let Some(shared) = leaving.and_then(|node| self.partners.get_mut(&pair(node, other))) {
                *shared = shared.saturating_sub(1);
            }
        }
        self.targets[group].push(joining);
        if group == self.catalog() {
            return;
        }
        let (weight, bytes) = (self.weight(group), self.groups[group].bytes);
        if let Some(node) = leaving.map(|node| &mut self.nodes[node]) {
            node.replicas -= weight;
            match node.held_bytes(group) {
                Some(bytes) => node.room.leaving_bytes = node.room.leaving_bytes.saturating_add(bytes),
                None => node.room.peak_bytes = node.room.peak_bytes.saturating_sub(bytes),
            }
        }
        let needs_copy = self.needs_copy(group, joining);
        let node = &mut self.nodes[joining];
        node.replicas += weight;
        node.inbound += usize::from(needs_copy);
        match node.held_bytes(group) {
            Some(bytes) => node.room.leaving_bytes = node.room.leaving_bytes.saturating_sub(bytes),
            None => node.room.peak_bytes = node.room.peak_bytes.saturating_add(bytes),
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
