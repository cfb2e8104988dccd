//! What a fleet's events cost in copies, and how many replica sets they leave.

use super::*;

const ZONES: [&str; 3] = ["a", "b", "c"];

impl Cluster {
    /// The combinations of nodes that hold a shard.
    fn sets(&self) -> usize {
        BTreeSet::from_iter(self.map.shards.iter().map(voters)).len()
    }

    /// The same, where shards that share two nodes count as one. So a set that has lost a node may borrow from several.
    fn sets_with_orphans(&self) -> usize {
        let mut sets = Vec::<BTreeSet<&Address>>::new();
        for nodes in self.map.shards.iter().map(voters) {
            if sets.iter().all(|it| it.intersection(&nodes).count() < 2) {
                sets.push(nodes);
            }
        }
        sets.len()
    }

    /// Comes to rest within a tenth of the fewest sets that give every node a share, even under a new leader of the
    /// catalog. Returns the copies that it took.
    #[track_caller]
    fn mend(&mut self) -> usize {
        self.settle();
        self.assert_spread();
        let fewest = self.replicas().len().div_ceil(3);
        let sets =
            if self.replicas().len().is_multiple_of(3) { self.sets() } else { self.sets_with_orphans() };
        assert!(sets * 10 <= fewest * 11, "{sets} sets where {fewest} would do");
        assert!(!self.replicas().contains(&0), "a node is not used");
        self.planner = Planner::default();
        assert!(!self.plan(), "a new leader moves replicas");
        std::mem::take(&mut self.copies)
    }

    fn places(&self) -> BTreeSet<(usize, Address)> {
        let shards = self.map.shards.iter().enumerate();
        shards.flat_map(|(shard, it)| it.target.iter().map(move |node| (shard, node.clone()))).collect()
    }

    /// Each host has four nodes.
    fn on_hosts(hosts: usize, zone: fn(usize) -> &'static str) -> Self {
        Self::of((0..4 * hosts).map(|node| (on_host(node), info(zone(node)))).collect(), 48, 3)
    }

    fn settle_on_distinct_hosts(&mut self) {
        for _ in 0..100 {
            self.plan();
            for (shard, it) in self.map.placements() {
                let seats = if shard == ShardId::CATALOG { it.target.len().max(3) } else { 3 };
                assert_eq!(BTreeSet::from_iter(it.target.iter().map(Address::host)).len(), seats, "{it:?}");
            }
            self.finish_moves();
        }
        assert!(!self.plan());
    }
}

fn on_host(node: usize) -> Address {
    format!("host{}:{}", node / 4, node % 4).as_str().into()
}

#[test]
fn the_sets_are_whole_without_a_zone_and_after_its_return() {
    for zones in [&ZONES[..], &["a", "b", "c", "d", "e"]] {
        let mut cluster = Cluster::new(&zones.repeat(150 / zones.len()), 512, 3);
        let zone_replicas = 512 * 3 / zones.len();
        for (state, up) in [(NodeState::Dead, false), (NodeState::Active, true)] {
            (0..150).step_by(zones.len()).for_each(|node| cluster.set(node, state, up));
            let copies = cluster.mend();
            assert!(copies <= 2 * zone_replicas, "{copies} copies for {zone_replicas} replicas");
        }
    }
}

#[test]
fn the_repair_of_a_zone_leaves_the_survivors_room_to_grow() {
    for nodes in [6, 9, 30] {
        let mut cluster = Cluster::new(&ZONES.repeat(nodes / 3), 16 * nodes as u32, 3);
        cluster.shard_bytes = 100;
        (0..nodes).for_each(|node| cluster.set_limit(node, 7500));
        (0..nodes).step_by(3).for_each(|node| cluster.set(node, NodeState::Dead, false));
        cluster.settle();
        assert_eq!(cluster.replicas(), vec![60; nodes / 3 * 2]);
        let shortfall = cluster.planner.shortfall(&cluster.map, &cluster.facts()).unwrap();
        assert_eq!(shortfall.shards.len(), 8 * nodes);
    }
}

#[test]
fn neither_a_full_node_nor_a_drained_one_crowds_a_zone() {
    let mut cluster = Cluster::new(&ZONES.repeat(2), 24, 3);
    cluster.shard_bytes = 100;
    (0..6).for_each(|node| cluster.set_limit(node, 1200));
    cluster.add("a");
    cluster.set_limit(6, 10_000);
    for state in [NodeState::Active, NodeState::Draining] {
        cluster.set(1, state, true);
        cluster.settle();
        for (_, it) in cluster.map.placements() {
            let zones = BTreeSet::from_iter(it.target.iter().map(|node| &cluster.map.nodes[node].zone));
            assert_eq!(zones.len(), 3, "{it:?}");
        }
    }
    assert!(cluster.planner.shortfall(&cluster.map, &cluster.facts()).is_some(), "such a drain is accepted");
}

#[test]
fn doubling_moves_half_of_the_shards_however_few_a_node_has() {
    for (nodes, shards) in [(12, 8), (75, 500), (768, 512)] {
        let mut cluster = Cluster::new(&ZONES.repeat(nodes / 3), shards as u32, 3);
        ZONES.repeat(nodes / 3).into_iter().for_each(|zone| cluster.add(zone));
        assert_eq!(cluster.mend(), shards * 3 / 2);
    }
}

#[test]
fn the_sets_are_whole_after_each_loss_and_replacement() {
    for zones in [ZONES, [""; 3]] {
        let mut cluster = Cluster::new(&zones.repeat(50), 512, 3);
        for round in 0..12 {
            let victims = [round * 7, 149 - round * 4];
            for node in victims {
                cluster.set(node, NodeState::Dead, false);
                cluster.mend();
            }
            for node in victims {
                cluster.add(zones[node % 3]);
                cluster.mend();
            }
            assert_eq!(cluster.sets(), 50);
        }
    }
}

#[test]
fn among_513_nodes_each_lost_replica_is_copied_once_and_at_once_to_the_least_busy_sets() {
    for zones in [ZONES, [""; 3]] {
        let mut cluster = Cluster::new(&zones.repeat(171), 513, 3);
        let set = |shard: usize| cluster.map.shards[shard].target.clone();
        let (lost, idle, seeds) = (set(300), [90, 210, 420].map(set).concat(), set(30));
        cluster.seeds.insert(seeds[0].clone());
        let serving = [seeds, cluster.map.catalog.target.clone()].concat();
        let busy = |node| match (serving.contains(node), idle.contains(node)) {
            (true, _) => 10,
            (_, true) => 50,
            _ => 70,
        };
        cluster.advice.busy = cluster.map.nodes.keys().map(|node| (node.clone(), busy(node))).collect();
        let (victim, before) = ((0..513).find(|it| address(*it) == lost[0]).unwrap(), cluster.places());
        cluster.set(victim, NodeState::Dead, false);
        cluster.plan();
        let takers = BTreeSet::from_iter(cluster.places().difference(&before).map(|(_, node)| node.clone()));
        assert!(takers.len() == 3 && takers.iter().all(|node| idle.contains(node)), "{takers:?}");
        assert_eq!(cluster.mend(), 3);
        cluster.add(zones[victim % 3]);
        assert_eq!((cluster.mend(), cluster.sets()), (3, 171));
    }
}

#[test]
fn a_drain_of_several_nodes_copies_each_replica_once() {
    for nodes in [&[0, 1, 2][..], &[0, 40, 80], &[7], &[3, 4, 17, 18, 100, 101]] {
        let mut cluster = Cluster::new(&ZONES.repeat(50), 512, 3);
        let before = cluster.places();
        nodes.iter().for_each(|node| cluster.set(*node, NodeState::Draining, true));
        assert_eq!(cluster.mend(), cluster.places().difference(&before).count(), "{nodes:?}");
    }
}

#[test]
fn no_host_gets_two_replicas_of_a_shard_whatever_the_zones_say() {
    let zones: [fn(usize) -> &'static str; 4] = [|_| "", |_| "a", |it| ZONES[it % 3], |it| ZONES[it / 4 % 2]];
    for (zone, hosts) in zones.into_iter().flat_map(|zone| [(zone, 3), (zone, 4), (zone, 7)]) {
        let mut cluster = Cluster::on_hosts(hosts, zone);
        for state in [NodeState::Active, NodeState::Dead, NodeState::Active] {
            (0..4).for_each(|node| cluster.map.nodes.get_mut(&on_host(node)).unwrap().state = state);
            cluster.settle_on_distinct_hosts();
            let waits = hosts == 3 && state == NodeState::Dead;
            assert_eq!(cluster.replicas().iter().sum::<usize>(), if waits { 96 } else { 144 });
            assert_eq!(cluster.map.lacks_hosts().is_some(), waits);
        }
    }
}

#[test]
fn the_catalog_keeps_away_from_the_seeds() {
    let mut cluster = Cluster::new(&ZONES, 12, 3);
    let seeds = BTreeSet::from_iter((0..3).map(address));
    cluster.seeds = seeds.clone();
    ZONES.repeat(2).into_iter().for_each(|zone| cluster.add(zone));
    cluster.mend();
    for catalog in [initial(&cluster.map.nodes, &seeds, 12, 3).1, cluster.map.catalog.target] {
        assert!(catalog.iter().all(|node| !seeds.contains(node)), "{catalog:?}");
    }
}

#[test]
fn nodes_get_equal_shares_of_the_hashes_though_the_ranges_are_unequal() {
    let mut cluster = Cluster::new(&ZONES.repeat(4), 24, 3);
    // The first eight are twice as wide as the others.
    let first = |shard: u64| (shard + shard.min(8)).wrapping_mul(1 << 59);
    let owns =
        |shard| Tenure::Owns(HashRange { first: first(shard), last: first(shard + 1).wrapping_sub(1) });
    cluster.map.ranges = Ranges::new((0..24).map(owns).collect()).unwrap();
    cluster.mend();
    for node in cluster.map.nodes.keys() {
        let held = cluster.places().into_iter().filter(|(_, holder)| holder == node);
        assert_eq!(held.map(|(shard, _)| if shard < 8 { 2 } else { 1 }).sum::<usize>(), 8);
    }
}

#[test]
fn neither_one_node_nor_one_of_many_machines_is_waited_for_as_a_zone() {
    let is_awaited = |zones: &[&str], down: &[usize]| {
        let is_down = |node: &Address| down.iter().any(|it| address(*it) == *node);
        !Cluster::new(zones, 12, 3).map.absent_zones(is_down).is_empty()
    };
    assert!(is_awaited(&ZONES.repeat(3), &[0, 3]));
    assert!(!is_awaited(&ZONES, &[0]) && !is_awaited(&ZONES.repeat(4), &[0, 3]));
    assert!(!is_awaited(&["a", "b", "c", "d", "e", "f", "g", "h"].repeat(2), &[0, 8]));
}

/// Open bug: among nodes of unequal memory, the sets that are derived from a placement can differ from those that made it.
#[test]
#[should_panic = "every new leader moves replicas"]
fn new_leaders_come_to_agree_on_the_sets_of_unequal_nodes() {
    let hosts = [3, 2, 2, 3, 0, 4, 2, 0, 3, 4, 3, 4];
    let node = |(number, host)| {
        let limit_bytes = if host == 2 || number == 11 { 2000 } else { 1000 };
        (format!("h{host}:{number}").as_str().into(), NodeInfo::new(String::new(), limit_bytes))
    };
    let mut cluster = Cluster::of(hosts.into_iter().enumerate().map(node).collect(), 24, 3);
    let moves_nothing = |_| {
        (cluster.planner, cluster.copies) = Default::default();
        cluster.settle();
        cluster.copies == 0
    };
    assert!((0..10).any(moves_nothing), "every new leader moves replicas");
}
