//! A node announces itself and yet does not work, and an operator holds repairs back.

use std::time::Duration;

use embedps_protocol::Placement;
use embedps_sim::{DiskHealth, Host, Plan, World, ms};

use crate::{SHARD, assert_no_errors, cast, short_log, tell};

const GRACE: Duration = ms(3000);

fn five_nodes(plan: &mut Plan) {
    (plan.nodes, plan.settings.shards, plan.settings.grace) = (5, 5, GRACE);
}

fn is_wanted(world: &World, node: usize) -> bool {
    let address = Host::Node(node).to_string();
    world.map().unwrap().shards.iter().any(|it| it.target.iter().any(|it| it.as_str() == address))
}

fn holders(world: &World) -> Vec<Vec<String>> {
    let sorted = |placement: &Placement| {
        let mut nodes: Vec<_> = placement.target.iter().map(ToString::to_string).collect();
        nodes.sort();
        nodes
    };
    world.map().unwrap().shards.iter().map(sorted).collect()
}

/// `ail` lets half a second pass with the node's fault. The node must lose its replicas, and get them back only after.
fn assert_replaced(begin: impl Fn(&mut World, usize), ail: impl Fn(&mut World, usize)) {
    tell(five_nodes, |world| {
        let [_, node, other] = cast(world);
        begin(world, node);
        (0..40).for_each(|_| ail(world, node));
        for _ in 0..30 {
            assert!(!is_wanted(world, node), "a node that does not work keeps or gets replicas");
            ail(world, node);
        }
        assert!(world.status().unwrap().warnings.iter().any(|it| it.contains("gained nothing")));
        world.crash(other);
        world.await_service(&world.shards());
        world.mend_all();
        world
            .eventually(|world| is_wanted(world, node).then_some(()).ok_or("it never gets its share".into()));
    });
}

fn wait(world: &mut World, _: usize) {
    world.run_for(ms(500));
}

#[test]
fn the_replicas_on_a_full_disk_are_rebuilt_elsewhere() {
    assert_replaced(|world, node| world.set_disk(node, DiskHealth::Full), wait);
}

#[test]
fn the_replicas_of_a_node_that_cannot_be_called_are_rebuilt_elsewhere() {
    let deafen = |world: &mut World, node| {
        let others: Vec<_> = (0..5).filter(|it| *it != node).map(Host::Node).collect();
        world.cut(&others, &[Host::Node(node)], false, None);
    };
    assert_replaced(deafen, wait);
}

#[test]
fn the_replicas_of_a_node_that_dies_at_every_start_are_rebuilt_elsewhere() {
    assert_replaced(World::crash, |world, node| {
        // Long enough to announce itself, and too short to take an entry.
        world.start(node);
        world.crash(node);
        world.run_for(ms(500));
    });
}

#[test]
fn a_node_that_refills_many_shards_in_turn_is_left_alone() {
    let stage = |plan: &mut Plan| {
        (plan.settings.shards, plan.settings.grace, plan.workload.step) = (128, GRACE, ms(500));
    };
    tell(stage, |world| {
        world.run_for(GRACE);
        let began = world.now();
        world.wipe(0);
        (1..3).for_each(|other| world.delay(0, other, ms(120)));
        world.start(0);
        world.eventually(|world| {
            assert!(world.map().unwrap().nodes.values().all(|it| !it.stalled), "a sound node is blamed");
            let is_whole = |shard| world.replica(0, shard).is_some_and(|it| it.whole);
            world.shards().into_iter().all(is_whole).then_some(()).ok_or("the copies do not end".into())
        });
        assert!(world.now() - began > GRACE * 2, "the copies are not slow enough");
    });
}

#[test]
fn a_slow_copy_is_left_alone() {
    let stage = |plan: &mut Plan| {
        five_nodes(plan);
        short_log(plan);
        (plan.settings.shards, plan.limits.copy_bytes_per_s) = (1, 800);
    };
    tell(stage, |world| {
        let ([_, node, _], before) = (cast(world), holders(world));
        world.wipe(node);
        world.start(node);
        world.run_for(GRACE * 2);
        assert!(world.replica(node, SHARD).is_some_and(|it| !it.whole), "the copy is not slow enough");
        world.settle();
        assert_eq!(holders(world), before);
    });
}

#[test]
fn a_fault_of_all_nodes_moves_nothing() {
    tell(five_nodes, |world| {
        let before = holders(world);
        for health in [DiskHealth::Full, DiskHealth::Sound] {
            for node in 0..5 {
                world.set_disk(node, health);
                world.run_for(ms(100));
            }
            world.run_for(GRACE * 4);
        }
        assert_eq!(holders(world), before);
        assert!(!world.coverage().contains_key("node with a stalled replica"));
    });
}

#[test]
fn nothing_moves_while_repairs_are_paused_or_the_grace_period_is_longer() {
    for (paused, grace) in [(true, GRACE), (false, GRACE * 100)] {
        tell(five_nodes, |world| {
            let ([_, node, _], before) = (cast(world), holders(world));
            world.set_repairs(Some(paused), Some(grace));
            world.crash(node);
            world.run_for(GRACE * 3);
            assert_no_errors(world, |_| {});
            assert_eq!(holders(world), before);
            world.set_repairs(Some(false), Some(GRACE));
            world.eventually(|world| (!is_wanted(world, node)).then_some(()).ok_or("no repair".into()));
        });
    }
}

#[test]
fn a_handover_that_cannot_succeed_is_not_repeated_every_second() {
    tell(
        |plan| (plan.nodes, plan.settings.shards, plan.settings.replicas) = (5, 5, 5),
        |world| {
            let heir = world.leader(SHARD).unwrap();
            world.pause(heir);
            world.run_for(ms(2000));
            let leader = world.leader(SHARD).unwrap();
            for node in (0..5).filter(|node| ![heir, leader].contains(node)) {
                world.cut_lane(node, heir, embedps_protocol::peer::Lane::Control);
            }
            world.resume(heir);
            let term = |world: &World| world.replica(leader, SHARD).unwrap().term;
            let before = term(world);
            world.run_for(ms(20_000));
            let terms = term(world) - before;
            assert!(terms <= 10, "the leader hands over again and again: {terms} terms");
        },
    );
}

#[test]
fn an_heir_that_got_no_votes_gets_the_lead_once_its_links_are_mended() {
    tell(
        |plan| (plan.nodes, plan.settings.shards, plan.settings.replicas) = (5, 5, 5),
        |world| {
            let heir = world.leader(SHARD).unwrap();
            world.pause(heir);
            world.run_for(ms(2000));
            let leader = world.leader(SHARD).unwrap();
            for node in (0..5).filter(|node| ![heir, leader].contains(node)) {
                world.cut_lane(node, heir, embedps_protocol::peer::Lane::Control);
            }
            world.resume(heir);
            world.run_for(ms(25_000));
            world.mend_all();
            world.run_for(ms(35_000));
            assert_eq!(world.leader(SHARD), Some(heir));
        },
    );
}

#[test]
fn a_handover_is_not_repeated_every_second_to_an_heir_whose_requests_for_votes_are_lost() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let catalog = embedps_protocol::ShardId::CATALOG;
            let heir = world.leader(catalog).unwrap();
            (0..3).for_each(|node| world.cut_lane(heir, node, embedps_protocol::peer::Lane::Control));
            world.run_for(ms(20_000));
            let term = |world: &World| world.replica(heir, catalog).unwrap().term;
            let before = term(world);
            world.run_for(ms(30_000));
            let terms = term(world) - before;
            assert!(terms <= 8, "the leader hands over again and again: {terms} terms");
        },
    );
}
