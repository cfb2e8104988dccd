//! The map as the planner sees it: nodes and groups by number, with counts that follow each decision.

use std::collections::BTreeMap;

use embedps_protocol::peer::Relief;
use embedps_protocol::{
    Address, Change, ClusterMap, Durability, Member, NodeState, Placement, ShardId, Tenure,
};

use super::pricing::{Extent, Pricing};
use super::room::{self, FULL_SIZE, NodeMemory};
use super::{Facts, Weights, Zones};

pub(super) struct Node<'a> {
    pub(super) address: &'a Address,
    pub(super) state: NodeState,
    pub(super) up: bool,
    /// See [`embedps_protocol::NodeInfo::stalled`].
    pub(super) stalled: bool,
    is_given_up: bool,
    is_overdue: bool,
    pub(super) is_seed: bool,
    pub(super) relief: Relief,
    /// See [`super::Advice::busy`].
    pub(super) busy_percent: Option<u8>,
    /// Nodes that are alike in this go into one set.
    pub(super) memory_size: usize,
    /// Its share of the replicas follows this.
    pub(super) size: usize,
    pub(super) room: NodeMemory,
    /// The rows that may come, besides those of the pending children, before its disk makes it refuse new ones.
    disk_free_bytes: u64,
    /// Of the replicas and children that it has been given, and does not hold yet.
    coming_bytes: u64,
    /// In memory mode, the rows whose checkpoints its disk surely has room for.
    checkpoint_room_bytes: u64,
    /// The shards that it has all rows of, in order, and what each takes.
    held: &'a [(ShardId, u64)],
    /// Shards whose target names it, each by its weight. The catalog is too small to count, here and below.
    pub(super) replicas: usize,
    /// What those shards take.
    placed_bytes: u128,
    /// Copies that it is receiving, or is about to.
    pub(super) inbound: usize,
}

impl Node<'_> {
    pub(super) fn keep_room_for(&mut self, bytes: u64) {
        self.room.add_replica(bytes);
        self.coming_bytes = self.coming_bytes.saturating_add(bytes);
    }

    /// One of its replicas gives up so much.
    pub(super) fn free(&mut self, bytes: u64) {
        self.room.peak_bytes = self.room.peak_bytes.saturating_sub(bytes);
        self.disk_free_bytes = self.disk_free_bytes.saturating_add(bytes);
    }

    pub(super) fn has_disk_for(&self, bytes: u64) -> bool {
        self.coming_bytes.saturating_add(bytes) <= self.disk_free_bytes
    }

    /// Rows are planned for a quarter of a disk, but pushes fill a little more, and checkpoints still fit at a third.
    fn could_store(&self, bytes: u64) -> bool {
        if self.has_disk_for(bytes) {
            return true;
        }
        let planned_bytes =
            self.held.iter().map(|(_, bytes)| *bytes).fold(self.disk_free_bytes, u64::saturating_add);
        let spare_bytes = if self.disk_free_bytes == 0 { 0 } else { planned_bytes / 3 };
        self.coming_bytes.saturating_add(bytes) <= self.disk_free_bytes.saturating_add(spare_bytes)
    }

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

    /// What its shards would take with so much more, for its size.
    fn fill_with(&self, bytes: u64) -> f64 {
        (self.placed_bytes + u128::from(bytes)) as f64 / self.memory_size as f64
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
    /// A new leader would have to fill its child anew.
    is_splitting: bool,
    /// The nodes on which its replica is stalled.
    pub(super) stalled: Vec<usize>,
    /// Of its largest replica. The catalog is too small to count.
    pub(super) bytes: u64,
    /// The node to which [relief](super::relief) would pass its lead.
    pub(super) heir: Option<usize>,
}

/// Groups are numbered like shards, and the catalog is the last.
pub(super) struct Layout<'a> {
    map: &'a ClusterMap,
    facts: &'a Facts,
    pub(super) weights: Weights,
    pub(super) nodes: Vec<Node<'a>>,
    pub(super) zones: Zones,
    /// As many active nodes as a group can have, spread as well as can be. Those that are full or down count too.
    pub(super) best_spread: Vec<usize>,
    /// The greatest [fill](Node::fill_with) of a usable node, before this plan.
    most_fill: f64,
    pub(super) groups: Vec<Group>,
    pub(super) targets: Vec<Vec<usize>>,
    pub(super) sets: Vec<Vec<usize>>,
    /// By node. Only active nodes have one.
    pub(super) set_numbers: Vec<Option<usize>>,
    /// The set of each shard, unless the nodes are too few for any.
    pub(super) homes: Vec<usize>,
}

/// Abandoned shards keep their numbers, as groups without nodes.
fn numbered(map: &ClusterMap) -> impl Iterator<Item = (ShardId, &Placement)> {
    (0..).map(ShardId).zip(&map.shards).chain([(ShardId::CATALOG, &map.catalog)])
}

impl<'a> Layout<'a> {
    pub(super) fn new(map: &'a ClusterMap, facts: &'a Facts) -> Self {
        let [leaders, replicas] =
            [&facts.weights.leaders, &facts.weights.replicas].map(|it| it.with_ranges(&map.ranges));
        let weights = Weights { leaders, replicas };
        let limit_bytes_per_replica = facts.limit_bytes_per_replica(map);
        let node = |address: &'a Address, size| {
            let (info, usage) = (map.nodes.get(address), facts.up.get(address));
            let relief = usage.map(|usage| usage.relief).unwrap_or_default();
            Node {
                address,
                relief,
                busy_percent: facts.advice.busy.get(address).copied(),
                state: info.map_or(NodeState::Dead, |info| info.state),
                up: usage.is_some(),
                stalled: info.is_some_and(|info| info.is_stalled()),
                is_given_up: info.is_none_or(|info| info.is_given_up()),
                is_overdue: facts.overdue.contains(address),
                is_seed: usage.is_some_and(|usage| usage.is_seed),
                memory_size: size,
                size: (size as f64 * relief.share()).ceil() as usize,
                room: NodeMemory {
                    limit_bytes: info.map_or(0, |info| info.limit_bytes),
                    peak_bytes: usage.map_or(0, |usage| usage.used_bytes),
                    leaving_bytes: 0,
                    replicas: usage.map_or(0, |usage| usage.sizes.len()),
                    limit_bytes_per_replica,
                },
                disk_free_bytes: usage.and_then(|usage| usage.disk_free_bytes).unwrap_or(u64::MAX),
                coming_bytes: 0,
                checkpoint_room_bytes: usage
                    .and_then(|usage| usage.disk_free_bytes)
                    .filter(|_| map.settings.durability == Durability::Memory)
                    .unwrap_or(u64::MAX),
                held: usage.map_or(&[], |usage| &usage.sizes),
                replicas: 0,
                placed_bytes: 0,
                inbound: 0,
            }
        };
        let sizes = room::sizes(&Vec::from_iter(map.nodes.values().map(|info| info.limit_bytes)));
        let mut nodes: Vec<Node> =
            map.nodes.keys().zip(sizes).map(|(address, size)| node(address, size)).collect();
        let mut numbers: BTreeMap<&Address, usize> = map.nodes.keys().zip(0..).collect();
        let mut zones = Zones::new(&Vec::from_iter(&map.nodes), map.settings.replicas);
        let (mut groups, mut targets) = (Vec::new(), Vec::new());
        for (shard, placement) in numbered(map) {
            let mut number = |address: &'a Address| {
                *numbers.entry(address).or_insert_with(|| {
                    // A group may still name a node that has left the map.
                    zones.push();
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
                && !facts.leaderless.contains(&shard)
                && (shard == ShardId::CATALOG || map.ranges.of(shard).is_some());
            groups.push(Group {
                voters,
                learners,
                has_majority,
                is_splitting: false,
                stalled: Vec::new(),
                bytes: 0,
                heir: None,
            });
        }
        for tenure in map.ranges.tenures() {
            if let Tenure::Pending { parent, .. } = tenure
                && let Some(group) = groups.get_mut(parent.0 as usize)
            {
                group.is_splitting = true;
            }
        }
        let catalog = map.shards.len();
        for (shard, node) in &facts.stalled {
            let group = if *shard == ShardId::CATALOG { catalog } else { shard.0 as usize };
            groups.get_mut(group).into_iter().for_each(|group| group.stalled.extend(numbers.get(node)));
        }
        for (shard, node) in &facts.advice.heirs {
            groups[shard.0 as usize].heir = numbers.get(node).copied();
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
        for (shard, group) in (0..).map(ShardId).zip(&mut groups[..catalog]) {
            if group.bytes == 0 && map.ranges.of(shard).is_some() {
                group.bytes = largest_bytes;
            }
        }
        for (shard, (group, target)) in groups.iter().zip(&targets).take(map.shards.len()).enumerate() {
            for node in target {
                let node = &mut nodes[*node];
                node.replicas += weights.replicas.of(shard);
                node.placed_bytes += u128::from(group.bytes);
                if node.held_bytes(shard).is_none() {
                    node.keep_room_for(group.bytes);
                }
            }
            let invited =
                target.iter().filter(|node| !group.voters.contains(node) && !group.learners.contains(node));
            if group.has_majority {
                invited.chain(&group.learners).for_each(|node| nodes[*node].inbound += 1);
            }
        }
        let active =
            (0..nodes.len()).filter(|it| nodes[*it].state == NodeState::Active && !nodes[*it].stalled);
        let best_spread =
            zones.spread(&Vec::from_iter(active), targets.iter().map(Vec::len).max().unwrap_or(0));
        let most_fill =
            nodes.iter().filter(|it| it.is_usable()).map(|it| it.fill_with(0)).fold(0.0, f64::max);
        let mut layout = Self {
            map,
            facts,
            weights,
            nodes,
            zones,
            best_spread,
            most_fill,
            groups,
            targets,
            sets: Vec::new(),
            set_numbers: Vec::new(),
            homes: Vec::new(),
        };
        layout.keep_room_for_children();
        layout
    }

    fn keep_room_for_children(&mut self) {
        let mut pricing = None;
        for (ShardId(child), _, range) in self.map.ranges.pending() {
            let bytes = pricing.get_or_insert_with(|| self.pricing()).bytes(Extent::of_child(range.width()));
            for node in &self.targets[child as usize] {
                let node = &mut self.nodes[*node];
                // The node has been given the replica above, at its present size.
                let held_bytes = node.held_bytes(child as usize).unwrap_or(self.groups[child as usize].bytes);
                node.room.add(bytes.saturating_sub(held_bytes));
                node.coming_bytes = node.coming_bytes.saturating_add(bytes.saturating_sub(held_bytes));
            }
        }
    }

    pub(super) fn pricing(&self) -> Pricing {
        let size = |shard: ShardId| Some((self.map.ranges.of(shard)?, self.groups[shard.0 as usize].bytes));
        Pricing::new(self.map, &self.facts.contents, self.map.shard_ids().filter_map(size))
    }

    /// Frees the replicas that are to leave their nodes.
    pub(super) fn finish_moves(&mut self) {
        for (number, node) in self.nodes.iter_mut().enumerate() {
            for &(ShardId(shard), bytes) in node.held {
                if (shard as usize) < self.map.shards.len() && !self.targets[shard as usize].contains(&number)
                {
                    node.room.remove_replica(0);
                    node.free(bytes);
                }
            }
            node.room.leaving_bytes = 0;
        }
    }

    /// How many a shard should have.
    pub(super) fn replicas(&self) -> usize {
        self.map.settings.replicas.clamp(1, 5) as usize
    }

    pub(super) fn catalog(&self) -> usize {
        self.map.shards.len()
    }

    /// How many replicas each of the group's counts for.
    pub(super) fn weight(&self, group: usize) -> usize {
        if self.targets[group].is_empty() { 0 } else { self.weights.replicas.of(group) }
    }

    pub(super) fn usable_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|node| self.nodes[*node].is_usable()).collect()
    }

    /// Divides the active nodes into these sets.
    pub(super) fn form_sets(&mut self, sets: Vec<Vec<usize>>) {
        self.set_numbers = vec![None; self.nodes.len()];
        for (number, set) in sets.iter().enumerate() {
            set.iter().for_each(|node| self.set_numbers[*node] = Some(number));
        }
        self.sets = sets;
    }

    /// The nodes of this node's set, if it has one.
    pub(super) fn set_of(&self, node: usize) -> &[usize] {
        self.set_numbers[node].map_or(&[], |set| &self.sets[set])
    }

    /// The nodes of the set that should hold the group. The catalog has none.
    pub(super) fn home(&self, group: usize) -> &[usize] {
        self.homes.get(group).map_or(&[], |set| &self.sets[*set])
    }

    pub(super) fn is_at_home(&self, shard: usize) -> bool {
        self.targets[shard].iter().all(|node| self.home(shard).contains(node))
    }

    /// Of the nodes that could join the group, the one for which this is least does.
    pub(super) fn cost(&self, group: usize, node: usize) -> (bool, usize) {
        (group == self.catalog() && self.nodes[node].is_seed, self.nodes[node].level_with(1))
    }

    /// Whether the group's replica on this node is given up. A node that is merely down is left to the grace period.
    pub(super) fn is_lost(&self, group: usize, node: usize) -> bool {
        let it = &self.nodes[node];
        it.is_given_up
            || (it.stalled && self.groups[group].stalled.contains(&node))
            || (it.is_overdue && self.cannot_wait_for(group, node))
    }

    /// A group falls only one voter short. So it needs a new one before it can drop a second, be that silent too or lost on its
    /// node. Until then no other voter gets over a reboot.
    fn cannot_wait_for(&self, group: usize, node: usize) -> bool {
        let Group { voters, learners, .. } = &self.groups[group];
        voters.len() < self.targets[group].len()
            && voters.iter().any(|it| *it == node || learners.contains(it))
    }

    /// Whether that replica is lost, and no operator has asked for it to move.
    pub(super) fn is_repair(&self, group: usize, node: usize) -> bool {
        self.is_lost(group, node) && self.nodes[node].state != NodeState::Draining
    }

    /// Whether the node has room for the group. One that still has the rows needs only to be able to keep them.
    pub(super) fn fits(&self, group: usize, node: usize, percent: u64) -> bool {
        let (room, held_bytes) = (self.nodes[node].room, self.nodes[node].held_bytes(group));
        match held_bytes {
            _ if group == self.catalog() => true,
            Some(bytes) => {
                NodeMemory { peak_bytes: room.peak_bytes.saturating_sub(room.leaving_bytes), ..room }
                    .fits(bytes, room::MOST_PERCENT)
            }
            None => {
                room.fits(self.groups[group].bytes, percent)
                    && self.nodes[node].could_store(self.groups[group].bytes)
            }
        }
    }

    /// Whether a place in the group would leave the node's replicas all their room for sessions and writers.
    pub(super) fn keeps_writers(&self, group: usize, node: usize) -> bool {
        let node = &self.nodes[node];
        group == self.catalog() || node.held_bytes(group).is_some() || node.room.keeps_writers()
    }

    /// How busy the node would be if it held shards of this weight in all.
    pub(super) fn busy_percent_with(&self, node: usize, weight: usize) -> Option<usize> {
        let held = self.nodes[node].held.iter().filter(|(shard, _)| (shard.0 as usize) < self.catalog());
        let held_weight: usize = held.map(|(shard, _)| self.weight(shard.0 as usize)).sum();
        Some((usize::from(self.nodes[node].busy_percent?) * weight).checked_div(held_weight).unwrap_or(0))
    }

    pub(super) fn fits_disk(&self, shard: usize, node: usize) -> bool {
        self.nodes[node].held_bytes(shard).is_some()
            || self.nodes[node].has_disk_for(self.groups[shard].bytes)
    }

    /// Whether the group fits on the node, and leaves it no fuller than any of its other nodes. Those would stop the rows
    /// as soon, so a new node can replace a dead one however full the cluster is.
    pub(super) fn is_like_partners(&self, group: usize, node: usize) -> bool {
        let bytes = if self.targets[group].contains(&node) { 0 } else { self.groups[group].bytes };
        let (it, partners) =
            (&self.nodes[node], self.staying(group, Some(node)).map(|other| &self.nodes[other]));
        let least =
            partners.filter(|other| other.is_usable()).map(|other| other.fill_with(0)).reduce(f64::min);
        it.room.peak_bytes.saturating_add(bytes) < it.room.limit_bytes
            && Some(it.fill_with(bytes.saturating_add(it.room.leaving_bytes))) <= least
    }

    /// Whether the group fits on the node, and leaves it about as full as the fullest. Every step touches every shard, so that one
    /// would stop the rows as soon. Nodes with equal shares differ a little, and a margin of half the replica never adds up to one.
    pub(super) fn is_like_fullest(&self, group: usize, node: usize) -> bool {
        let it = &self.nodes[node];
        self.fits(group, node, room::MOST_PERCENT)
            && it.fill_with((self.groups[group].bytes / 2).saturating_add(it.room.leaving_bytes))
                < self.most_fill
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
        self.groups[group].has_majority
            && !self.groups[group].is_splitting
            && !self.is_moving(group)
            && self.targets[group].iter().all(|node| self.nodes[*node].is_usable())
    }

    /// Whether a place in the group would start a copy to the node.
    pub(super) fn needs_copy(&self, group: usize, node: usize) -> bool {
        !self.groups[group].voters.contains(&node) && !self.groups[group].learners.contains(&node)
    }

    /// Whether a new replica there might have to do without a checkpoint.
    pub(super) fn is_cramped(&self, group: usize, node: usize) -> bool {
        self.nodes[node].checkpoint_room_bytes <= self.groups[group].bytes && self.needs_copy(group, node)
    }

    /// How many of the target, not counting `leaving`, are in the zone of `node`.
    pub(super) fn neighbours(&self, group: usize, leaving: Option<usize>, node: usize) -> usize {
        self.zones.neighbours(node, self.staying(group, leaving))
    }

    /// Whether the move would crowd a zone though there are enough zones. That is better only than lacking a replica.
    pub(super) fn crowds_needlessly(&self, group: usize, leaving: usize, joining: usize) -> bool {
        let (Group { voters, stalled, .. }, seats) = (&self.groups[group], self.targets[group].len());
        let Some((last, rest)) = self.best_spread.get(..seats).and_then(<[_]>::split_last) else {
            return false;
        };
        let unavoidable = self.zones.neighbours(*last, rest.iter().copied());
        let neighbours = |node| self.neighbours(group, Some(leaving), node);
        let works =
            |node: &usize| self.nodes[*node].up && !self.is_lost(group, *node) && !stalled.contains(node);
        let fills_gap = || match voters.contains(&leaving) {
            // Its zone may yet return, and until then no other may save pushes by itself.
            _ if self.nodes[leaving].is_overdue => false,
            // Likewise during a pause, for a drained node that reboots with its zone.
            true if self.map.repairs_paused => self.is_lost(group, leaving),
            true => !works(&leaving),
            false => voters.iter().filter(|it| works(it) || self.targets[group].contains(it)).count() < seats,
        };
        neighbours(joining) > neighbours(leaving).max(unavoidable) && !fills_gap()
    }

    /// Takes `leaving` out of the target, and puts `joining` last.
    pub(super) fn replace(&mut self, group: usize, leaving: Option<usize>, joining: usize) {
        self.targets[group].retain(|node| Some(*node) != leaving);
        self.targets[group].push(joining);
        if group == self.catalog() {
            return;
        }
        let (weight, bytes) = (self.weight(group), self.groups[group].bytes);
        if let Some(node) = leaving.map(|node| &mut self.nodes[node]) {
            node.replicas -= weight;
            node.placed_bytes -= u128::from(bytes);
            match node.held_bytes(group) {
                Some(bytes) => node.room.leaving_bytes = node.room.leaving_bytes.saturating_add(bytes),
                None => {
                    node.room.remove_replica(bytes);
                    node.coming_bytes = node.coming_bytes.saturating_sub(bytes);
                }
            }
        }
        let needs_copy = self.needs_copy(group, joining);
        let node = &mut self.nodes[joining];
        node.replicas += weight;
        node.placed_bytes += u128::from(bytes);
        node.inbound += usize::from(needs_copy);
        match node.held_bytes(group) {
            Some(bytes) => node.room.leaving_bytes = node.room.leaving_bytes.saturating_sub(bytes),
            None => node.keep_room_for(bytes),
        }
    }

    /// The targets that now differ from the map's.
    pub(super) fn changes(&self) -> Vec<Change> {
        let changes = numbered(self.map).zip(&self.targets).filter_map(|((shard, placement), target)| {
            let target = target.iter().map(|node| self.nodes[*node].address);
            target.clone().ne(&placement.target).then(|| Change::Target(shard, target.cloned().collect()))
        });
        changes.collect()
    }

    pub(super) fn staying(&self, group: usize, leaving: Option<usize>) -> impl Iterator<Item = usize> {
        self.targets[group].iter().copied().filter(move |node| Some(*node) != leaving)
    }
}
