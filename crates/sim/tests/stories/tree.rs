//! A large cluster talks to the catalog through a tree. No node pays for its size, and no fault in the tree costs a node its place.

use std::collections::BTreeSet;
use std::time::Duration;

use embedps_protocol::{Answer, Levels, NodeState, Op, ShardId};
use embedps_sim::{Host, Plan, World, ms};
use embedps_table::{Init, Optimizer, TableSpec};

use crate::snapshots::insist;

/// The least: four periods of announcements.
const GRACE: Duration = Duration::from_secs(2);
const NODES: usize = 21;
const CATALOG_NODES: usize = 5;

/// Three seeds, and a shard for each replica set.
fn found(seed: u64, nodes: usize, stage: impl Fn(&mut Plan)) -> World {
    let mut plan = Plan::calm(seed);
    (plan.nodes, plan.settings.shards, plan.workload.workers) = (nodes, nodes as u32 / 3, 1);
    plan.workload.step = ms(500);
    stage(&mut plan);
    let mut world = World::unstarted(plan);
    for node in 0..nodes {
        world.set_join(node, &["n0", "n1", "n2"]);
        world.start(node);
    }
    world.init()
}

/// A small cluster whose tree is four levels deep.
fn deep(seed: u64, grace: Duration) -> World {
    let mut world = found(seed, NODES, |plan| {
        (plan.limits.max_flat_nodes, plan.limits.tree_fan_in, plan.settings.grace) = (0, 2, grace);
    });
    world.run_for(ms(3000));
    assert!(world.coverage().contains_key("note gathered for the catalog"));
    world
}

fn outside_catalog(world: &World) -> Vec<usize> {
    let catalog = world.voters(ShardId::CATALOG);
    (0..NODES).filter(|node| !catalog.contains(node)).collect()
}

fn given_up(world: &World) -> Vec<String> {
    let map = world.map().unwrap();
    let is_active =
        |node: &String| map.nodes.get(&node.as_str().into()).is_some_and(|it| it.state == NodeState::Active);
    (0..NODES).map(|node| format!("n{node}")).filter(|node| !is_active(node)).collect()
}

/// The packets a second that the median node handles at rest, and the most that any node exchanges with nodes that share no group
/// with it. What its groups cost does not depend on the cluster's size.
fn packets_at_rest(nodes: usize, levels: Levels) -> (u64, u64) {
    const SECONDS: u64 = 15;
    let mut world = found(0, nodes, |plan| plan.limits.levels = levels);
    world.close_worker(0);
    world.run_for(ms(12_000));
    let groups =
        Vec::from_iter(world.shards().into_iter().chain([ShardId::CATALOG]).map(|it| world.voters(it)));
    let count = |world: &World, node: usize| {
        let peers = BTreeSet::from_iter(groups.iter().filter(|it| it.contains(&node)).flatten());
        let in_groups: u64 = peers.into_iter().map(|peer| world.packets_between(node, *peer)).sum();
        [world.packets(node), world.packets(node) - in_groups]
    };
    let before = Vec::from_iter((0..nodes).map(|node| count(&world, node)));
    world.run_for(Duration::from_secs(SECONDS));
    let [mut all, outside] = [0, 1].map(|kind| {
        Vec::from_iter((0..nodes).map(|node| (count(&world, node)[kind] - before[node][kind]) / SECONDS))
    });
    let (median, most) = (*all.select_nth_unstable(nodes / 2).1, *outside.iter().max().unwrap());
    let leader = outside[world.leader(ShardId::CATALOG).unwrap()];
    println!(
        "{nodes} nodes: median {median}; outside groups at most {most}, seeds {:?}, leader {leader}",
        &outside[..3]
    );
    (median, most)
}

#[test]
fn among_300_nodes_none_pays_half_of_a_median_nodes_packets_for_the_clusters_size() {
    let nodes = std::env::var("EMBEDPS_TREE_NODES").map_or(300, |it| it.parse().expect("it is a number"));
    let (median, most) = packets_at_rest(nodes, Levels::OURS);
    assert!(median > 0 && 2 * most <= median);
}

#[test]
fn at_level_2_all_nodes_still_call_the_catalogs_leader() {
    let (median, most) = packets_at_rest(66, Levels::new(1, 2));
    assert!(most > median);
}

#[test]
fn only_the_node_that_dies_is_given_up_wherever_it_is_in_the_tree() {
    for nth in 0..NODES - CATALOG_NODES {
        let mut world = deep(nth as u64, GRACE);
        let (victim, began) = (outside_catalog(&world)[nth], world.now());
        world.destroy(victim);
        assert!(world.run_until(2 * GRACE, |world| !given_up(world).is_empty()));
        assert!(world.now() - began <= GRACE + ms(1100), "it took {:?}", world.now() - began);
        for _ in 0..30 {
            assert_eq!(given_up(&world), [format!("n{victim}")]);
            world.run_for(ms(100));
        }
    }
}

/// Such a parent answers its children's pings, and loses all their notes.
#[test]
fn nobody_is_given_up_while_the_links_within_the_tree_are_cut_in_part() {
    for seed in 0..4 {
        let mut world = deep(seed, GRACE);
        let (others, map) = (outside_catalog(&world), world.map().unwrap());
        let sets = Vec::from_iter(map.shard_ids().map(|shard| world.voters(shard)));
        let mut cuts = Vec::new();
        for (&from, &to) in others.iter().flat_map(|from| others.iter().map(move |to| (from, to))) {
            let is_of_set = sets.iter().any(|set| set.contains(&from) && set.contains(&to));
            if !is_of_set && (from + to + seed as usize).is_multiple_of(2) {
                cuts.push(world.cut(&[Host::Node(from)], &[Host::Node(to)], false, None));
            }
        }
        world.run_for(5 * GRACE);
        assert_eq!(world.map().unwrap().version, map.version);
        cuts.into_iter().for_each(|cut| world.mend(cut));
        world.finish();
    }
}

#[test]
fn nobody_else_is_given_up_when_the_catalogs_leader_dies() {
    for seed in 0..4 {
        let mut world = deep(seed, GRACE);
        let leader = world.leader(ShardId::CATALOG).unwrap();
        world.destroy(leader);
        for _ in 0..80 {
            world.run_for(ms(100));
            assert!(given_up(&world).iter().all(|it| *it == format!("n{leader}")));
        }
        assert_eq!(given_up(&world).len(), 1);
        world.finish();
    }
}

/// Announcements are far apart here, so they cannot be what brings the table.
#[test]
fn a_new_table_reaches_every_node_at_once_though_a_third_of_the_tree_has_just_paused() {
    for (seed, patience) in [(0, ms(300)), (1, ms(2000)), (2, ms(2000)), (3, ms(2000))] {
        let mut world = found(seed, NODES, |plan| {
            (plan.limits.max_flat_nodes, plan.limits.tree_fan_in, plan.limits.announce) = (0, 2, ms(5000));
        });
        world.close_worker(0);
        world.run_for(ms(20_000));
        let sets = Vec::from_iter(world.shards().into_iter().map(|shard| world.voters(shard)));
        let mut paused = Vec::from_iter(sets.iter().map(|set| set[seed as usize % 3]));
        paused.retain(|node| seed > 0 && outside_catalog(&world).contains(node));
        paused.iter().for_each(|node| world.pause(*node));
        let spec = Box::new(TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0));
        let made = insist(&mut world, ShardId::CATALOG, &Op::CreateTable { name: "new".into(), spec });
        assert!(matches!(made, Answer::Table { .. }));
        let version = world.map().unwrap().version;
        let has_it = |world: &World, node| {
            paused.contains(&node) || world.report(node).unwrap().map_version >= version
        };
        assert!(world.run_until(patience, |world| (0..NODES).all(|node| has_it(world, node))), "seed {seed}");
    }
}

/// The catalog's members must hear half of all nodes themselves.
#[test]
fn a_cluster_with_a_tree_returns_from_a_reboot_of_the_catalog_and_of_all() {
    for seed in 0..2 {
        let mut world = deep(seed, ms(60_000));
        for nodes in [world.voters(ShardId::CATALOG), (0..NODES).collect()] {
            nodes.iter().for_each(|node| world.power_off(*node));
            world.run_for(ms(500));
            nodes.iter().for_each(|node| world.start(*node));
            assert!(world.run_until(ms(6000), |world| world.leader(ShardId::CATALOG).is_some()));
            world.settle();
        }
        world.finish();
    }
}

#[test]
fn a_sole_seed_that_returns_empty_hears_of_a_cluster_with_a_tree_before_init_could_use_it() {
    for seed in 0..4 {
        let mut world = deep(seed, ms(60_000));
        let victim = (0..3).find(|node| outside_catalog(&world).contains(node)).unwrap_or(0);
        world.wipe(victim);
        world.set_join(victim, &[&format!("n{victim}")]);
        world.start(victim);
        assert!(
            world.run_until(Plan::calm(0).limits.arrival_time, |world| world.cluster_of(victim).is_some())
        );
        world.finish();
    }
}

#[test]
fn random_faults_in_a_tree_break_no_promise() {
    let seeds = std::env::var("EMBEDPS_TREE_SEEDS").map_or(16, |it| it.parse().expect("it is a number"));
    let failures =
        Vec::from_iter((0..seeds).filter_map(|seed| Some((seed, embedps_sim::run_in_tree(seed).err()?))));
    assert!(failures.is_empty(), "{failures:#?}");
}
