//! Nodes find each other through seeds that are spelled in any way, and `init` makes at most one cluster of them.

use std::collections::BTreeSet;

use embedps_protocol::{Answer, ClusterId, Decline, Op};
use embedps_sim::{Host, Plan, World, ms};

use crate::SEEDS;

/// Nodes that wait for `init`, each with its own `--join`.
fn waiting(seed: u64, joins: &[&[&str]], aliases: &[(&str, &[usize])]) -> World {
    let mut plan = Plan::calm(seed);
    (plan.nodes, plan.settings.grace) = (joins.len(), ms(3000));
    let mut world = World::unstarted(plan);
    aliases.iter().for_each(|(name, nodes)| world.set_alias(name, nodes));
    for (node, join) in joins.iter().enumerate() {
        world.set_join(node, join);
        world.start(node);
    }
    world
}

fn init(cluster: u64) -> Op {
    Op::Init { cluster: ClusterId(cluster), nodes: 3, settings: Plan::calm(0).settings }
}

/// Each of the nodes is asked again and again, by an `init` of its own.
fn init_at_each(world: &mut World, nodes: &[usize]) {
    for _ in 0..60 {
        nodes.iter().for_each(|node| world.tell_as(*node, false, init(*node as u64)));
        world.run_for(ms(100));
    }
}

fn count_clusters(world: &World) -> usize {
    let clusters: BTreeSet<_> =
        world.running().into_iter().filter_map(|node| Some(world.cluster_of(node)?.0)).collect();
    assert!(clusters.len() <= 1, "the nodes have made two clusters: {clusters:?}");
    clusters.len()
}

#[test]
fn nodes_form_and_join_a_cluster_through_a_services_name() {
    for seed in 0..SEEDS {
        let mut world = waiting(seed, &[&["service"][..]; 3], &[("service", &[0, 1, 2])]).init();
        world.set_join(3, &["service"]);
        world.add_node();
        world.finish();
    }
}

/// Members that have it in their `--join` call on it as regularly as it calls on its seed.
#[test]
fn a_node_gets_its_seeds_map_though_it_is_shown_others_first() {
    for seed in 0..SEEDS {
        for lag_ms in (0..500).step_by(50) {
            let joins = [&["n0"][..], &["n0", "late"], &["n0", "late"]];
            let mut world = waiting(seed, &joins, &[("late", &[0])]).init();
            world.set_join(3, &["n0"]);
            let cut = world.cut(&[Host::Node(3)], &[Host::Node(0)], true, None);
            world.run_for(ms(lag_ms));
            world.add_node();
            world.set_alias("late", &[3]);
            world.run_for(ms(5000));
            world.mend(cut);
            assert!(world.run_until(ms(5000), |world| world.cluster_of(3).is_some()), "{lag_ms} ms");
        }
    }
}

/// As behind a load balancer.
#[test]
fn nodes_find_one_host_though_each_is_shown_another_node() {
    for seed in 0..SEEDS {
        let aliases = [("a", &[3][..]), ("b", &[2]), ("c", &[4]), ("d", &[3])];
        waiting(seed, &[&["a"], &["b"], &["c"], &["d"], &["a"]], &aliases).init().finish();
    }
}

#[test]
fn a_sole_seed_that_was_forgotten_rejoins_and_makes_no_second_cluster() {
    for seed in 0..SEEDS {
        let mut world = waiting(seed, &[&["ip"][..]; 4], &[("ip", &[0])]).init();
        world.wipe(0);
        world.eventually(|world| {
            (world.map().unwrap().nodes.len() == 3).then_some(()).ok_or("the seed is not forgotten".into())
        });
        world.start(0);
        init_at_each(&mut world, &[0]);
        assert_eq!(count_clusters(&world), 1);
        world.finish();
    }
}

/// The two hosts cannot hear each other, and each hears enough nodes.
#[test]
fn two_hosts_that_share_nodes_make_one_cluster() {
    for seed in 0..SEEDS {
        let mut world = waiting(seed, &[&["n0"], &["n1"], &["n0", "n1"], &["n0", "n1"]], &[]);
        let [one, other] = [0, 1].map(Host::Node);
        let cut = world.cut(&[one], &[other], true, None);
        world.run_for(ms(1000));
        // Whoever loses at first must let its nodes go.
        world.delay(0, 2, ms(20));
        world.delay(1, 3, ms(20 * (seed % 2)));
        init_at_each(&mut world, &[0, 1]);
        count_clusters(&world);
        world.mend(cut);
        init_at_each(&mut world, &[0, 1]);
        assert_eq!(count_clusters(&world), 1);
    }
}

#[test]
fn a_split_network_makes_no_cluster_without_a_majority_of_the_seeds() {
    for seed in 0..SEEDS {
        let mut world = waiting(seed, &[&["n0", "n1", "n2"][..]; 6], &[]);
        let cut = world.isolate(&[0, 3, 4]);
        init_at_each(&mut world, &[0, 1]);
        assert_eq!(count_clusters(&world), 1);
        assert!(matches!(world.ask(0, init(0)), Some(Err(Decline::TooFewSeeds { .. }))));
        world.mend(cut);
        world.run_for(ms(3000));
        assert!((0..6).all(|node| world.cluster_of(node) == Some(ClusterId(1))));
    }
}

#[test]
fn nodes_are_let_go_by_an_init_that_was_broken_off() {
    for seed in 0..SEEDS {
        let mut world = waiting(seed, &[&["n1"][..]; 4], &[]);
        world.run_for(ms(1000));
        assert!(matches!(world.ask(0, init(0)), Some(Err(Decline::Enlisting { .. }))));
        world.run_for(ms(5000));
        world.destroy(0);
        init_at_each(&mut world, &[1]);
        assert!(matches!(world.ask(1, init(1)), Some(Ok(Answer::Map(_)))));
    }
}

/// As `init` would find it if it ran again, beside two new nodes.
fn empty_seed_beside_new_nodes(seed: u64) -> World {
    let mut world = waiting(seed, &[&["n0"][..]; 4], &[]).init();
    world.wipe(0);
    for node in [4, 5] {
        world.set_join(node, &["n0"]);
        world.add_node();
    }
    world
}

#[test]
fn a_sole_seed_that_returns_empty_listens_for_its_cluster_before_init() {
    for seed in 0..SEEDS {
        let mut world = empty_seed_beside_new_nodes(seed);
        (1..4).for_each(|node| world.pause(node));
        world.start(0);
        for _ in 0..15 {
            world.tell_as(0, false, init(0));
            world.run_for(ms(100));
        }
        (1..4).for_each(|node| world.resume(node));
        init_at_each(&mut world, &[0]);
        assert_eq!(count_clusters(&world), 1);
    }
}

/// Open bug: A second `init` makes a second cluster if the seeds are empty and the first is out of reach.
#[test]
// The referee sees it first, since both clusters have the same shards.
#[should_panic(expected = "a term has two leaders")]
fn a_sole_seed_that_returns_empty_and_cut_off_makes_no_second_cluster() {
    let mut world = empty_seed_beside_new_nodes(0);
    world.isolate(&[0, 4, 5]);
    world.start(0);
    for _ in 0..60 {
        world.tell_as(0, false, init(0));
        world.run_for(ms(100));
        count_clusters(&world);
    }
}

#[test]
fn two_halves_of_a_service_make_at_most_one_cluster() {
    for seed in 0..SEEDS {
        let mut world = waiting(seed, &[&["service"][..]; 6], &[("service", &[0, 1, 2, 3, 4, 5])]);
        let cut = world.isolate(&[0, 1, 2]);
        // Nothing that they have heard of each other at the start is left.
        (0..6).for_each(|node| world.wipe(node));
        (0..6).for_each(|node| world.start(node));
        init_at_each(&mut world, &[0, 3]);
        count_clusters(&world);
        world.mend(cut);
        init_at_each(&mut world, &[0, 3]);
        assert_eq!(count_clusters(&world), 1);
    }
}

/// Node 1 is in both majorities of the seeds. It and the first host lose power at each moment of the first `init`.
#[test]
fn no_restart_during_init_makes_a_second_cluster() {
    for moment_ms in 0..120 {
        let mut world = waiting(moment_ms, &[&["n0", "n1", "n2"][..]; 6], &[]);
        [2, 4, 5].into_iter().for_each(|node| world.crash(node));
        (0..2).for_each(|node| world.slow_disk(node, ms(20)));
        world.run_for(ms(4000));
        for _ in 0..moment_ms {
            world.tell_as(0, false, init(0));
            world.run_for(ms(1));
        }
        (0..2).for_each(|node| world.power_off(node));
        world.run_for(ms(50));
        let apart: &[usize] = if moment_ms % 2 == 0 { &[0, 3] } else { &[3] };
        world.isolate(apart);
        [0, 1, 2, 4, 5].into_iter().for_each(|node| world.start(node));
        for _ in 0..60 {
            (0..2).for_each(|node| world.tell_as(node, false, init(7)));
            world.run_for(ms(100));
            count_clusters(&world);
        }
    }
}
