mod catalog_size;
mod fleet;
mod slow_nodes;

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::search::MAX_INBOUND_COPIES;
use super::{Advice, Facts, Planner, Usage, Weights, initial};

fn address(node: usize) -> Address {
    format!("n{node:03}:7400").as_str().into()
}

fn info(zone: &str) -> NodeInfo {
    NodeInfo::new(zone.into(), u64::MAX)
}

fn membership(nodes: &[Address]) -> Membership {
    let voters = nodes.iter().map(|node| Member { id: ReplicaId(0), node: node.clone() }).collect();
    Membership { index: 1, term: 1, voters, ..Membership::default() }
}

fn voters(placement: &Placement) -> BTreeSet<&Address> {
    placement.members.voters.iter().map(|member| &member.node).collect()
}

fn gap(counts: &[usize]) -> usize {
    counts.iter().max().unwrap() - counts.iter().min().unwrap()
}

/// A map whose groups move when they are told to, if they can.
struct Cluster {
    map: ClusterMap,
    up: BTreeSet<Address>,
    copies: usize,
    weights: Weights,
    shard_bytes: u64,
    /// What each shard takes beyond that.
    extra_bytes: fn(ShardId) -> u64,
    planner: Planner,
    seeds: BTreeSet<Address>,
    reliefs: BTreeMap<Address, peer::Relief>,
    advice: Advice,
    contents: embedps_protocol::Contents,
}

impl Cluster {
    fn new(zones: &[&str], shards: u32, replicas: u32) -> Self {
        Self::of(
            zones.iter().enumerate().map(|(n, zone)| (address(n), info(zone))).collect(),
            shards,
            replicas,
        )
    }

    /// With three replicas, each of which takes 100 bytes.
    fn with_limits(limits: &[u64], shards: u32) -> Self {
        let nodes =
            limits.iter().enumerate().map(|(n, limit)| (address(n), NodeInfo::new(String::new(), *limit)));
        Self { shard_bytes: 100, ..Self::of(nodes.collect(), shards, 3) }
    }

    fn of(nodes: BTreeMap<Address, NodeInfo>, shards: u32, replicas: u32) -> Self {
        let (targets, catalog) = initial(&nodes, &BTreeSet::new(), shards, replicas);
        let placement = |target: Vec<Address>| Placement { members: membership(&target), target };
        let map = ClusterMap {
            nodes,
            ..ClusterMap::new(
                ClusterId(1),
                Settings { shards, replicas, durability: Durability::Disk, grace: Settings::DEFAULT_GRACE },
                targets.into_iter().map(placement).collect(),
                placement(catalog),
            )
            .with_seed(1)
        };
        Self {
            up: map.nodes.keys().cloned().collect(),
            map,
            copies: 0,
            weights: Weights::default(),
            shard_bytes: 0,
            extra_bytes: |_| 0,
            planner: Planner::default(),
            seeds: BTreeSet::new(),
            reliefs: BTreeMap::new(),
            advice: Advice::default(),
            contents: Default::default(),
        }
    }

    fn facts(&self) -> Facts {
        let mut up: BTreeMap<_, _> = self.up.iter().map(|node| (node.clone(), Usage::default())).collect();
        for (shard, placement) in self.map.placements().filter(|(shard, _)| *shard != ShardId::CATALOG) {
            for node in voters(placement) {
                if let Some(usage) = up.get_mut(node) {
                    let bytes = self.shard_bytes + (self.extra_bytes)(shard);
                    usage.used_bytes += bytes;
                    usage.sizes.push((shard, bytes));
                }
            }
        }
        for (node, usage) in &mut up {
            usage.is_seed = self.seeds.contains(node);
            usage.relief = self.reliefs.get(node).copied().unwrap_or_default();
        }
        let (weights, advice, contents) = (self.weights.clone(), self.advice.clone(), self.contents.clone());
        Facts { up, weights, advice, contents, ..Facts::default() }
    }

    fn set_limit(&mut self, node: usize, limit_bytes: u64) {
        self.map.nodes.get_mut(&address(node)).unwrap().limit_bytes = limit_bytes;
    }

    fn add(&mut self, zone: &str) {
        let node = address(self.map.nodes.len());
        self.map.nodes.insert(node.clone(), info(zone));
        self.up.insert(node);
    }

    fn set(&mut self, node: usize, state: NodeState, up: bool) {
        self.map.nodes.get_mut(&address(node)).unwrap().state = state;
        let _ = if up { self.up.insert(address(node)) } else { self.up.remove(&address(node)) };
    }

    fn is_usable(&self, node: &Address) -> bool {
        self.up.contains(node) && self.map.nodes[node].state == NodeState::Active
    }

    fn has_majority(&self, placement: &Placement) -> bool {
        voters(placement).iter().filter(|node| self.up.contains(**node)).count()
            >= placement.members.majority()
    }

    /// For each usable node, the shards of which this holds.
    fn count(&self, holds: impl Fn(&Placement, &Address) -> bool) -> Vec<usize> {
        let usable = self.map.nodes.keys().filter(|node| self.is_usable(node));
        usable.map(|node| self.map.shards.iter().filter(|shard| holds(shard, node)).count()).collect()
    }

    fn replicas(&self) -> Vec<usize> {
        self.count(|shard, node| shard.target.contains(node))
    }

    fn leads(&self) -> Vec<usize> {
        self.count(|shard, node| shard.target[0] == *node)
    }

    fn inbound(&self) -> Vec<usize> {
        self.count(|shard, node| {
            shard.target.contains(node) && !voters(shard).contains(node) && self.has_majority(shard)
        })
    }

    fn most_partners(&self) -> usize {
        let partners = |node| {
            let shared = self.map.shards.iter().filter(|shard| shard.target.contains(node));
            shared
                .flat_map(|shard| &shard.target)
                .filter(|other| *other != node)
                .collect::<BTreeSet<_>>()
                .len()
        };
        self.map.nodes.keys().map(partners).max().unwrap()
    }

    /// Applies one plan, checks what must hold after any, and says whether it changed anything.
    fn plan(&mut self) -> bool {
        let facts = self.facts();
        let (changes, inbound) = (self.planner.plan(&self.map, &facts), self.inbound());
        let mut receivers = Vec::new();
        for change in &changes {
            let Change::Target(shard, target) = change else { panic!("{change:?}") };
            let old = self.map.placement(*shard).unwrap();
            assert_eq!(BTreeSet::from_iter(target).len(), target.len());
            assert!(
                target.len() == old.target.len()
                    || *shard == ShardId::CATALOG && [3, 5].contains(&target.len())
            );
            let is_repair = old.target.iter().any(|node| self.map.nodes[node].state == NodeState::Dead);
            for node in target.iter().filter(|node| !old.target.contains(node)) {
                assert!(self.is_usable(node) || voters(old).contains(node));
                if *shard != ShardId::CATALOG && !voters(old).contains(node) {
                    receivers.push((node, [&old.target[..], target].concat(), is_repair));
                }
            }
            self.map.edit(change);
        }
        let bytes = |node: &Address| {
            let holds = |shard: &&Placement| shard.target.contains(node) || voters(shard).contains(node);
            self.map.shards.iter().filter(holds).count() as u64 * self.shard_bytes
        };
        let limit = |node: &Address| self.map.nodes[node].limit_bytes;
        let share = |node: &Address| bytes(node) as f64 / limit(node) as f64;
        let active = self.map.nodes.values().filter(|info| info.state == NodeState::Active).count();
        for (node, partners, is_repair) in receivers {
            // Only a repair may go beyond 90%: on one of the last three nodes, or as far as another of the shard's nodes,
            // whose limit can be a fifth more.
            let mut partners = partners.iter().filter(|it| *it != node && self.is_usable(it));
            let is_like = partners.any(|it| share(it) >= 0.79 * share(node));
            let is_excused = is_repair && (is_like || active == 3);
            assert!(
                bytes(node) * 10 / 9 <= limit(node) || (is_excused && share(node) < 1.0),
                "a move fills {node}"
            );
        }
        assert!(
            self.inbound().iter().zip(inbound).all(|(now, before)| *now <= before.max(MAX_INBOUND_COPIES))
        );
        for (_, Placement { target, .. }) in self.map.placements() {
            let is_active = |node| self.map.nodes[node].state == NodeState::Active;
            assert!(is_active(&target[0]) || !target.iter().any(is_active));
        }
        !changes.is_empty()
    }

    /// Completes the moves that can be completed, and says whether there were any.
    fn finish_moves(&mut self) -> bool {
        let mut changes = Vec::new();
        for (shard, placement) in self.map.placements().filter(|(_, placement)| self.has_majority(placement))
        {
            let new: Vec<_> =
                placement.target.iter().filter(|node| !voters(placement).contains(node)).collect();
            if !new.is_empty() && new.iter().all(|node| self.up.contains(*node)) {
                let members =
                    Membership { index: placement.members.index + 1, ..membership(&placement.target) };
                changes.push((shard, members, if shard == ShardId::CATALOG { 0 } else { new.len() }));
            }
        }
        for (shard, members, copies) in &changes {
            self.map.edit(&Change::Members(*shard, members.clone()));
            self.copies += copies;
        }
        !changes.is_empty()
    }

    fn settle(&mut self) {
        assert!((0..200).any(|_| !(self.plan() | self.finish_moves())), "the plan never comes to rest");
    }

    /// No usable node outside a target would have fewer neighbours in it than a member has.
    fn assert_spread(&self) {
        for (shard, Placement { target, .. }) in self.map.placements() {
            let zone = |node| &self.map.nodes[node].zone;
            for member in target {
                let others = || target.iter().filter(|other| *other != member);
                let neighbours = |node| {
                    others().filter(|other| zone(*other) == zone(node) && !zone(node).is_empty()).count()
                };
                let mut outside =
                    self.map.nodes.keys().filter(|node| self.is_usable(node) && !target.contains(node));
                assert!(
                    outside.all(|node| neighbours(node) >= neighbours(member)),
                    "shard {shard}: {target:?}"
                );
            }
        }
    }
}

#[test]
fn large_clusters_start_even_and_with_few_partners() {
    for (nodes, shards, zones) in [(4, 8, 1), (128, 512, 1), (600, 600, 1), (600, 600, 3), (124, 496, 4)] {
        let names = if zones == 1 { &[""][..] } else { &["a", "b", "c", "d"][..zones] };
        let mut cluster = Cluster::new(&names.repeat(nodes / zones), shards as u32, 3);
        assert_eq!(cluster.replicas(), vec![shards * 3 / nodes; nodes]);
        assert_eq!(cluster.leads(), vec![shards / nodes; nodes]);
        assert!(cluster.most_partners() <= 4);
        assert!(!cluster.plan());
    }
}

/// For every size up to 1,000 nodes, which are dealt to the zones in turn.
fn assert_whole_sets(zones: &[&str], shards_for: fn(usize) -> usize) {
    for nodes in 3..=1000 {
        let (shards, names) = (shards_for(nodes), Vec::from_iter(zones.iter().copied().cycle().take(nodes)));
        let mut cluster = Cluster::new(&names, shards as u32, 3);
        // For each node: its replicas, the shards that it leads, and the nodes that it shares a group with.
        let mut held: BTreeMap<&Address, (usize, usize, BTreeSet<&Address>)> = BTreeMap::new();
        for (shard, Placement { target, .. }) in cluster.map.placements() {
            for node in target {
                let (replicas, leads, set) = held.entry(node).or_default();
                *replicas += usize::from(shard != ShardId::CATALOG);
                *leads += usize::from(shard != ShardId::CATALOG && *node == target[0]);
                // A catalog of five cannot keep to one set.
                set.extend(target.iter().filter(|_| target.len() == 3));
            }
            let used: BTreeSet<_> = target.iter().map(|node| &cluster.map.nodes[node].zone).collect();
            assert_eq!(used.len(), zones.len().min(target.len()), "{nodes} nodes");
            assert_eq!(
                target.len(),
                if shard == ShardId::CATALOG && cluster.map.nodes.len() >= 15 { 5 } else { 3 }
            );
        }
        let is_whole = |set: &BTreeSet<&Address>| set.len() == 3 && set.iter().all(|it| held[it].2 == *set);
        assert!(held.values().filter(|(.., set)| !is_whole(set)).count() <= 5, "{nodes} nodes");
        for (replicas, leads, _) in held.values().filter(|(.., set)| is_whole(set)) {
            assert!((replicas / 3..=replicas.div_ceil(3)).contains(leads), "{nodes} nodes");
        }
        // No placement can split a replica, or spare the smallest of three zones its copy of every shard.
        // In four zones, a set of five has two nodes that share one place.
        let least = match zones.len() {
            3 => shards.div_ceil(nodes / 3),
            4 if nodes % 3 == 2 && nodes > 5 => (3 * shards).div_ceil(nodes - 1),
            _ => (3 * shards).div_ceil(nodes),
        };
        let busiest = held.values().map(|(replicas, ..)| *replicas).max().unwrap();
        let limit = least.max(3 * shards * 115 / (100 * nodes));
        assert!(busiest <= limit, "{nodes} nodes: one has {busiest} replicas, and {limit} would do");
        assert!((nodes > 200 && nodes % 50 > 2) || !cluster.plan(), "{nodes} nodes are not at rest");
    }
}

#[test]
fn any_number_of_nodes_starts_in_whole_replica_sets() {
    assert_whole_sets(&[""], |nodes| 2 * nodes);
    assert_whole_sets(&[""], |_| 512);
}

#[test]
fn any_number_of_nodes_in_three_zones_starts_in_whole_replica_sets() {
    assert_whole_sets(&["a", "b", "c"], |nodes| 2 * nodes);
    assert_whole_sets(&["a", "b", "c"], |_| 512);
}

#[test]
fn any_number_of_nodes_in_two_or_four_zones_starts_in_whole_replica_sets() {
    assert_whole_sets(&["a", "b"], |_| 512);
    assert_whole_sets(&["a", "b", "c", "d"], |_| 512);
}

#[test]
fn new_nodes_in_zones_relieve_every_busy_node() {
    let mut cluster = Cluster::new(&["a", "b", "c"].repeat(3), 120, 3);
    ["a", "b", "c"].into_iter().for_each(|zone| cluster.add(zone));
    cluster.settle();
    assert!(
        cluster.replicas().iter().all(|replicas| (20..=35).contains(replicas)),
        "{:?}",
        cluster.replicas()
    );
}

#[test]
fn a_new_node_takes_its_share_and_nothing_else_moves() {
    let mut cluster = Cluster::new(&[""; 4], 40, 3);
    cluster.add("");
    cluster.settle();
    assert_eq!((cluster.replicas(), cluster.leads(), cluster.copies), (vec![24; 5], vec![8; 5], 24));
}

#[test]
fn a_hot_shard_stays_and_its_neighbours_leave() {
    let mut cluster = Cluster::new(&[""; 12], 96, 3);
    let hot = cluster.map.shards[7].target.clone();
    cluster.weights.leaders.hot.insert(7, 11);
    cluster.settle();
    let leads = cluster.map.shards.iter().filter(|shard| shard.target[0] == hot[0]).count();
    assert_eq!((cluster.map.shards[7].target == hot, leads, cluster.copies), (true, 2, 0));

    cluster.weights.replicas.hot.insert(7, 11);
    cluster.settle();
    assert_eq!(cluster.map.shards[7].target, hot);
    let usable = cluster.map.nodes.keys().zip(cluster.replicas());
    let weighed: Vec<_> =
        usable.map(|(node, count)| count + if hot.contains(node) { 10 } else { 0 }).collect();
    assert!(gap(&weighed) <= 1 && cluster.copies <= 24, "{weighed:?} after {} copies", cluster.copies);

    // As under a new leader of the catalog, which has yet to be sure of the heat.
    cluster.weights = Weights::default();
    (cluster.weights.leaders.is_rising, cluster.weights.replicas.is_rising) = (true, true);
    assert!(!cluster.plan());
}

#[test]
fn hot_shards_get_away_from_each_other() {
    let mut cluster = Cluster::new(&[""; 6], 12, 3);
    let first = cluster.map.shards[0].target.clone();
    let twin = (1..12).find(|shard| cluster.map.shards[*shard].target[0] == first[0]).unwrap();
    cluster.weights.leaders.hot.extend([(0, 9), (twin, 9)]);
    cluster.settle();
    assert_ne!(cluster.map.shards[0].target[0], cluster.map.shards[twin].target[0]);
    cluster.weights.replicas = cluster.weights.leaders.clone();
    cluster.settle();
    assert!(voters(&cluster.map.shards[0]).is_disjoint(&voters(&cluster.map.shards[twin])));
}

#[test]
fn replica_sets_stay_few_as_nodes_come_and_go() {
    let mut cluster = Cluster::new(&[""; 128], 512, 3);
    for node in [5, 50, 100] {
        cluster.set(node, NodeState::Dead, false);
        cluster.settle();
        cluster.add("");
        cluster.settle();
    }
    assert!(cluster.most_partners() <= 20, "{}", cluster.most_partners());
    assert!(gap(&cluster.replicas()) <= 1 && gap(&cluster.leads()) <= 1);
}

#[test]
fn a_node_that_is_down_keeps_its_shards_still() {
    let mut cluster = Cluster::new(&[""; 3], 12, 3);
    cluster.set(0, NodeState::Active, false);
    cluster.add("");
    assert!(!cluster.plan());
}

#[test]
fn the_dead_are_replaced_before_the_draining() {
    let mut cluster = Cluster::new(&[""; 3], 6, 3);
    cluster.set(0, NodeState::Draining, true);
    cluster.set(1, NodeState::Dead, false);
    cluster.add("");
    cluster.settle();
    assert!(cluster.map.placements().all(|(_, placement)| !placement.target.contains(&address(1))));
    assert_eq!((cluster.leads(), cluster.copies), (vec![3, 3], 6));
}

#[test]
fn a_repair_does_not_wait_for_a_node_whose_memory_is_full() {
    let mut cluster = Cluster::new(&[""; 5], 1, 3);
    let first = cluster.map.shards[0].target.clone();
    let dead = (0..5).find(|node| address(*node) == first[2]).unwrap();
    cluster.set(dead, NodeState::Dead, false);
    cluster.plan();
    let newcomer =
        |map: &ClusterMap| map.shards[0].target.iter().find(|node| !first.contains(node)).cloned().unwrap();
    let full = newcomer(&cluster.map);
    cluster.shard_bytes = 100;
    cluster.map.nodes.get_mut(&full).unwrap().limit_bytes = 100;
    cluster.plan();
    assert_ne!(newcomer(&cluster.map), full);
    assert!(!cluster.plan());
}

#[test]
fn the_last_three_nodes_are_not_filled_by_a_repair_that_they_cannot_finish() {
    let mut cluster = Cluster::with_limits(&[1530; 4], 16);
    cluster.shard_bytes = 100;
    cluster.set(3, NodeState::Dead, false);
    cluster.plan();
    let targets = cluster.map.shards.iter().flat_map(|it| &it.target);
    assert_eq!(targets.filter(|node| **node != address(3)).count(), 3 * 12);
}

#[test]
fn nodes_start_with_shares_by_their_memory_and_in_whole_sets() {
    let mut cluster = Cluster::with_limits(&[9000, 4000, 10_000, 4400, 8200, 4100], 60);
    assert_eq!((cluster.replicas(), cluster.most_partners()), (vec![40, 20, 40, 20, 40, 20], 2));
    assert!(!cluster.plan());
}

#[test]
fn a_node_that_comes_for_a_dead_one_makes_its_set_whole_again() {
    for zones in [[""; 3], ["a", "b", "c"]] {
        let mut cluster = Cluster::new(&zones.repeat(8), 96, 3);
        cluster.set(6, NodeState::Dead, false);
        cluster.settle();
        cluster.add(zones[0]);
        cluster.settle();
        assert_eq!((cluster.most_partners(), cluster.copies), (2, 2 * 12), "{zones:?}");
    }
}

#[test]
fn replicas_leave_a_full_node_though_it_counts_as_equal() {
    let mut cluster = Cluster::with_limits(&[2000, 2400, 2400, 2400, 2400, 2400], 40);
    cluster.settle();
    assert_eq!((cluster.replicas()[0], cluster.copies), (19, 1));
}

#[test]
fn a_move_that_no_longer_fits_is_called_off_and_counted_as_lacking() {
    let mut cluster = Cluster::with_limits(&[1000; 4], 4);
    cluster.set(0, NodeState::Dead, false);
    assert!(cluster.plan() && cluster.planner.shortfall(&cluster.map, &cluster.facts()).is_none());
    cluster.shard_bytes = 270;
    cluster.settle();
    let shortfall = cluster.planner.shortfall(&cluster.map, &cluster.facts()).unwrap();
    assert_eq!(
        (cluster.copies, shortfall.shards.len(), shortfall.nodes, shortfall.limit_bytes),
        (0, 3, 1, 1158)
    );
}

#[test]
fn a_drain_leaves_writers_their_room_and_a_repair_goes_on_without_it() {
    let mut cluster = Cluster::with_limits(&[10_000; 4], 8);
    cluster.contents.limit_bytes_per_replica = 10_000 / 7;
    cluster.set(0, NodeState::Draining, true);
    let shortfall = cluster.planner.shortfall(&cluster.map, &cluster.facts()).unwrap();
    assert!(shortfall.limit_bytes / shortfall.shards.len() as u64 >= 10_000 / 7, "{shortfall:?}");
    cluster.settle();
    assert_eq!(cluster.replicas().iter().max(), Some(&7));
    cluster.set(0, NodeState::Dead, false);
    cluster.settle();
    assert_eq!(cluster.replicas(), [8; 3]);
}

#[test]
fn a_nearly_full_cluster_repairs_itself_on_a_node_of_the_same_size_and_a_full_one_does_not() {
    for (shard_bytes, is_whole) in [(155, true), (166, true), (170, false)] {
        let mut cluster = Cluster::with_limits(&[1000; 3], 6);
        cluster.shard_bytes = shard_bytes;
        // The new node comes in the grace period.
        cluster.set(0, NodeState::Active, false);
        cluster.add("");
        cluster.set_limit(3, 1000);
        cluster.settle();
        cluster.set(0, NodeState::Dead, false);
        cluster.settle();
        assert_eq!(cluster.replicas() == [6; 3], is_whole, "with {shard_bytes} bytes a shard");
    }
}

#[test]
fn an_equal_node_replaces_any_lost_one_at_the_advised_fill_though_shards_differ_a_little() {
    for (nodes, shards) in [(4, 16), (5, 20), (5, 16)] {
        for victim in 0..nodes {
            let mut cluster = Cluster::with_limits(&vec![1_000_000; nodes], shards);
            cluster.shard_bytes = 840_000 / *cluster.replicas().iter().max().unwrap() as u64;
            cluster.extra_bytes = |shard| u64::from(shard.0 * 37 % 100);
            cluster.set(victim, NodeState::Dead, false);
            cluster.settle();
            cluster.add("");
            cluster.set_limit(nodes, 1_000_000);
            cluster.settle();
            assert_eq!(cluster.replicas().iter().sum::<usize>(), 3 * shards as usize, "{victim} of {nodes}");
        }
    }
}

#[test]
fn a_repair_leaves_the_last_three_nodes_room_though_all_shards_would_fit() {
    let mut cluster = Cluster::with_limits(&[1000; 4], 12);
    cluster.shard_bytes = 78;
    cluster.set(0, NodeState::Dead, false);
    cluster.settle();
    assert_eq!(cluster.replicas(), [10; 3]);
    assert_eq!(cluster.planner.shortfall(&cluster.map, &cluster.facts()).unwrap().shards.len(), 6);
}

#[test]
fn without_zones_a_shards_replicas_are_on_different_hosts() {
    let node = |n: usize| (Address::from(format!("host{}:{n}", n / 3).as_str()), info(""));
    let mut cluster = Cluster::of((0..9).map(node).collect(), 18, 3);
    assert!(cluster.most_partners() == 2 && !cluster.plan());
    cluster.map.nodes.get_mut(&node(0).0).unwrap().state = NodeState::Draining;
    cluster.settle();
    for (_, placement) in cluster.map.placements() {
        assert_eq!(BTreeSet::from_iter(placement.target.iter().map(Address::host)).len(), 3);
    }
}

#[test]
fn a_node_that_returns_in_time_gets_its_places_back() {
    let mut cluster = Cluster::new(&[""; 5], 20, 3);
    let catalog = cluster.map.catalog.clone();
    cluster.set(0, NodeState::Dead, false);
    assert!(cluster.plan());
    cluster.set(0, NodeState::Active, true);
    cluster.settle();
    assert_eq!((cluster.copies, cluster.leads()), (0, vec![4; 5]));
    // The catalog's move goes through, since the newcomer is as good. It is the only one.
    let now = voters(&cluster.map.catalog);
    assert_eq!(now.len(), 3);
    assert!(voters(&catalog).into_iter().all(|node| *node == address(0) || now.contains(node)));
}

#[test]
fn a_move_to_a_node_that_dies_is_called_off() {
    for state in [NodeState::Active, NodeState::Draining] {
        let mut cluster = Cluster::new(&[""; 3], 8, 3);
        cluster.set(0, state, true);
        cluster.add("");
        assert!(cluster.plan());
        cluster.set(3, NodeState::Dead, false);
        cluster.plan();
        assert!(
            cluster
                .map
                .placements()
                .all(|(_, placement)| voters(placement) == placement.target.iter().collect())
        );
    }
}

#[test]
fn groups_without_a_majority_do_not_hold_up_the_others() {
    let mut cluster = Cluster::new(&[""; 2], 8, 1);
    cluster.set(0, NodeState::Draining, true);
    cluster.set(1, NodeState::Draining, true);
    cluster.add("");
    cluster.plan();
    assert_eq!(
        cluster.count(|shard, node| shard.target[0] == *node && voters(shard).contains(&address(0))),
        [2]
    );
    cluster.set(0, NodeState::Dead, false);
    cluster.settle();
    assert_eq!(cluster.copies, 4);
}

#[test]
fn the_catalog_grows_once_there_are_three_nodes() {
    let mut cluster = Cluster::new(&[""], 2, 1);
    for replicas in [1, 3, 3] {
        cluster.add("");
        cluster.settle();
        assert_eq!(cluster.map.catalog.members.voters.len(), replicas);
    }
}

fn shapes() -> impl Strategy<Value = (Vec<&'static str>, u32, u32)> {
    (prop::sample::select(&[1, 3, 5][..]), 1..=6usize).prop_flat_map(|(replicas, zones)| {
        let zone = prop::sample::select(&["", "a", "b", "c", "d", "e"][..zones]);
        let named = prop::sample::select(&["a", "b", "c", "d", "e", "f"][..zones]);
        (prop_oneof![vec(zone, replicas..14), vec(named, replicas..14)], 1..50u32, Just(replicas as u32))
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_new_cluster_is_spread_even_and_at_rest((zones, shards, replicas) in shapes()) {
        let mut cluster = Cluster::new(&zones, shards, replicas);
        let distinct = |placement: &Placement| voters(placement).len();
        prop_assert!(cluster.map.shards.iter().all(|shard| distinct(shard) == replicas as usize));
        prop_assert_eq!(distinct(&cluster.map.catalog), replicas.max(if zones.len() >= 3 { 3 } else { 1 }) as usize);
        cluster.assert_spread();
        if zones.iter().all(|zone| *zone == zones[0]) {
            prop_assert!(gap(&cluster.replicas()) <= 1 && gap(&cluster.leads()) <= 1);
        }
        prop_assert!(!cluster.plan());
    }

    #[test]
    fn any_history_ends_repaired_spread_and_even(
        (mut zones, shards, replicas) in shapes(),
        events in vec((0..9u8, any::<usize>()), 0..40),
    ) {
        let mut cluster = Cluster::new(&zones, shards, replicas);
        for (event, pick) in events {
            let node = pick % zones.len();
            match event {
                0 => cluster.set(node, NodeState::Dead, false),
                1 => cluster.set(node, NodeState::Draining, true),
                2 => cluster.set(node, NodeState::Active, false),
                3 => cluster.set(node, NodeState::Active, true),
                4 => {
                    zones.push(zones[node]);
                    cluster.add(zones[node]);
                }
                5 => cluster.settle(),
                6 => prop_assert!((0..20).any(|_| !cluster.plan()), "the plan flaps while moves are under way"),
                _ => drop(cluster.finish_moves()),
            }
            cluster.plan();
        }
        // Every group gets a majority back, and enough nodes come to take over from those that leave.
        for node in 0..zones.len() {
            let state = cluster.map.nodes[&address(node)].state;
            cluster.set(node, if state == NodeState::Dead { NodeState::Draining } else { state }, true);
        }
        while cluster.replicas().len() < replicas.max(3) as usize {
            cluster.add(zones[0]);
        }
        cluster.settle();
        for (_, placement) in cluster.map.placements() {
            prop_assert!(voters(placement).iter().all(|node| cluster.is_usable(node)));
        }
        cluster.assert_spread();
        if zones.iter().all(|zone| *zone == zones[0]) {
            prop_assert!(gap(&cluster.replicas()) <= 1);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_weights_come_to_rest(
        zones in vec(prop::sample::select(&["", "a", "b"][..]), 3..10),
        weights in vec(vec(prop_oneof![4 => Just(1_usize), 1 => 2..12_usize], 24), 1..4),
    ) {
        let mut cluster = Cluster::new(&zones, 24, 3);
        for weights in weights {
            cluster.weights.leaders.hot = weights.into_iter().enumerate().filter(|(_, it)| *it > 1).collect();
            cluster.weights.replicas = cluster.weights.leaders.clone();
            cluster.plan();
        }
        cluster.settle();
        cluster.assert_spread();
    }

    /// [`Cluster::plan`] checks that no move fills a node.
    #[test]
    fn any_history_with_little_memory_comes_to_rest(
        limits in vec(500..4000_u64, 3..9),
        events in vec((0..7u8, any::<usize>(), 500..4000_u64), 0..25),
    ) {
        let mut cluster = Cluster::with_limits(&limits, 24);
        for (event, pick, limit_bytes) in events {
            let node = pick % cluster.map.nodes.len();
            match event {
                0 => cluster.set(node, NodeState::Dead, false),
                1 => cluster.set(node, NodeState::Draining, true),
                2 => cluster.set(node, NodeState::Active, true),
                3 => cluster.set_limit(node, limit_bytes),
                4 => {
                    cluster.add(["", "a", "b"][pick % 3]);
                    cluster.set_limit(cluster.map.nodes.len() - 1, limit_bytes);
                }
                5 => cluster.shard_bytes = limit_bytes / 20,
                _ => drop(cluster.finish_moves()),
            }
            prop_assert!((0..30).any(|_| !cluster.plan()), "the plan flaps while moves are under way");
        }
        cluster.settle();
    }

    /// A map can come from any peer, and from `embedps recover`.
    #[test]
    fn no_map_makes_the_plan_panic(
        groups in vec((vec(0..5_usize, 0..5), vec(0..5_usize, 0..5), any::<bool>()), 4),
        up in vec(any::<bool>(), 4),
    ) {
        let mut cluster = Cluster::new(&["a", "a", "b", ""], 3, 3);
        let placements = cluster.map.shards.iter_mut().chain([&mut cluster.map.catalog]);
        for (placement, (target, voters, at_rest)) in placements.zip(groups) {
            let [target, voters] = [target, voters].map(|nodes| Vec::from_iter(nodes.into_iter().map(address)));
            *placement = Placement { members: membership(if at_rest { &target } else { &voters }), target };
        }
        up.into_iter().enumerate().for_each(|(node, up)| cluster.set(node, NodeState::Active, up));
        Planner::default().plan(&cluster.map, &cluster.facts());
    }
}
