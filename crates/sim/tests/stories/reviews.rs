//! `recover` stops a group first, and chooses afterwards. On sound disks it loses no acknowledged push, wherever it is killed.

use embedps_admin::Review;
use embedps_protocol::peer::Lane;
use embedps_protocol::{Answer, Durability, Op, OrderStep, ShardId};
use embedps_sim::{Host, Plan, World, ms};
use embedps_table::{Init, Optimizer, TableSpec};

use crate::orders::forced;
use crate::snapshots::insist;
use crate::{SHARD, assert_serves_only_pulls, cast, tell};

fn one_shard(plan: &mut Plan) {
    plan.settings.shards = 1;
}

/// The node misses what happens `meanwhile`. Then small notes get through to it again, and no entries.
fn leave_behind(world: &mut World, node: usize, meanwhile: impl FnOnce(&mut World)) {
    let cut = world.isolate(&[node]);
    world.run_for(ms(2000));
    meanwhile(world);
    world.mend(cut);
    (0..3).for_each(|other| world.cut_lane(other, node, Lane::Log));
}

/// Whether it was done by then.
fn repeat(world: &mut World, node: usize, order: &Op, times: usize) -> bool {
    (0..times).any(|_| {
        world.run_for(ms(50));
        world.ask(node, order.clone()) == Some(Ok(Answer::Done))
    })
}

#[test]
fn a_forced_recover_of_a_lagging_replica_can_be_killed_at_any_moment() {
    for durability in [Durability::Disk, Durability::Memory] {
        for requests in 1..8 {
            tell(
                |plan| (plan.settings.shards, plan.settings.durability) = (1, durability),
                |world| {
                    let (node, restart) = forced(world, SHARD);
                    leave_behind(world, node, |_| ());
                    world.expect_recover_of(SHARD);
                    repeat(world, node, &restart.step(OrderStep::Stop, 77, world.map().unwrap()), requests);
                    if world.expect_refusal_if_stuck() {
                        world.recover_without_loss();
                    }
                },
            );
        }
    }
}

/// It has more pushes than any other, since it applies its whole log as it retires. The last of them were never committed.
#[test]
fn a_deposed_leader_that_has_retired_is_not_taken_for_the_best() {
    let stage = |plan: &mut Plan| (plan.settings.shards, plan.workload.workers) = (1, 4);
    tell(stage, |world| {
        let [deposed, b, c] = cast(world);
        let (one, rest) = ([Host::Worker(0)], [1, 2, 3].map(Host::Worker));
        let others = [b, c].map(Host::Node);
        let apart = world.cut(&[Host::Node(deposed)], &others, true, None);
        world.cut(&rest, &others, true, None);
        world.cut(&one, &[Host::Node(deposed)], true, None);
        world.run_for(ms(300));
        world.cut(&rest, &[Host::Node(deposed)], true, None);
        let updates = |world: &World| world.replica(b, SHARD).unwrap().updates;
        let (term, before) = (world.replica(b, SHARD).unwrap().last.term, updates(world));
        assert!(world.run_until(ms(10_000), |world| {
            world.replica(b, SHARD).unwrap().last.term > term && updates(world) > before + 1
        }));
        world.cut(&one, &others, false, None);
        world.run_for(ms(200));
        let (node, restart) = forced(world, SHARD);
        world.mend(apart);
        [b, c].into_iter().for_each(|other| world.cut_lane(other, deposed, Lane::Log));
        world.expect_recover_of(SHARD);
        assert!(repeat(world, node, &restart.step(OrderStep::Stop, 77, world.map().unwrap()), 100));
        world.run_for(ms(2000));
        let (_, again) = forced(world, SHARD);
        let most = again.remains.iter().max_by_key(|it| it.pushes).unwrap();
        assert_eq!(most.node, world.report(deposed).unwrap().address, "the story misses its point");
        assert!(world.expect_refusal_if_stuck());
        world.recover_without_loss();
    });
}

#[test]
fn a_forced_recover_of_the_catalog_keeps_a_table_that_its_node_has_missed_since_the_plan() {
    tell(one_shard, |world| {
        let (node, restart) = forced(world, ShardId::CATALOG);
        let map = world.map().unwrap();
        leave_behind(world, node, |world| {
            let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            insist(world, ShardId::CATALOG, &Op::CreateTable { name: "late".into(), spec: Box::new(spec) });
        });
        world.restart_group(restart, &map);
        world.mend_all();
        world.settle();
        assert!(world.map().unwrap().tables.named("late").is_some(), "the table is lost");
    });
}

#[test]
fn no_history_begins_while_a_stopped_replica_is_out_of_sight() {
    tell(one_shard, |world| {
        let (node, restart) = forced(world, SHARD);
        let map = world.map().unwrap();
        leave_behind(world, node, |_| ());
        world.expect_recover_of(SHARD);
        assert!(repeat(world, node, &restart.step(OrderStep::Stop, 77, map.clone()), 100));
        (0..3).filter(|other| *other != node).for_each(|other| world.power_off(other));
        assert!(matches!(Review::of([&restart], &map, &world.reports())[..], [Review::Wait(_)]));
        (0..3).for_each(|other| world.start(other));
        assert!(world.expect_refusal_if_stuck());
        world.recover_without_loss();
    });
}

#[test]
fn what_a_pull_has_shown_outlasts_the_first_replica_of_a_new_history() {
    tell(one_shard, |world| {
        let [first, others @ ..] = cast(world);
        others.into_iter().for_each(|other| world.cut_lane(first, other, Lane::Log));
        let since = world.now();
        world.run_for(ms(100));
        let (node, restart) = forced(world, SHARD);
        world.give_order(node, &restart);
        world.cut(&[Host::Node(first)], &others.map(Host::Node), true, None);
        world.run_for(ms(2000));
        assert_eq!(world.service(SHARD, since).pushes_saved, 0, "one disk has acknowledged a push");
        world.wipe(first);
        world.start(first);
        assert!(world.expect_refusal_if_stuck());
        world.recover_without_loss();
    });
}

/// Forces the shard onto its leader, which alone has the last pushes, and lets no second replica be built. Returns the [`cast`].
fn begin_in_doubt(world: &mut World) -> [usize; 3] {
    let nodes @ [first, others @ ..] = cast(world);
    others.into_iter().for_each(|other| world.cut_lane(first, other, Lane::Log));
    world.run_for(ms(100));
    let (node, restart) = forced(world, SHARD);
    world.give_order(node, &restart);
    world.cut(&[Host::Node(first)], &others.map(Host::Node), true, None);
    assert!(world.replica(first, SHARD).unwrap().members.history.began_in_doubt());
    nodes
}

#[test]
fn a_sole_voter_with_pushes_in_doubt_shows_nothing_after_a_crash_either() {
    tell(one_shard, |world| {
        let [first, ..] = begin_in_doubt(world);
        let since = world.now();
        world.crash(first);
        world.start(first);
        world.run_for(ms(10_000));
        assert!(world.replica(first, SHARD).unwrap().fresh, "the story misses its point");
        assert_eq!(world.service(SHARD, since).pulls_served, 0);
    });
}

#[test]
fn a_sole_voter_with_pushes_in_doubt_can_be_forced_to_show_them_once_the_others_are_lost() {
    tell(one_shard, |world| {
        let [_, others @ ..] = begin_in_doubt(world);
        others.into_iter().for_each(|node| world.wipe(node));
        for group in [ShardId::CATALOG, SHARD] {
            let (node, restart) = forced(world, group);
            world.give_order(node, &restart);
        }
        assert_serves_only_pulls(world);
        others.into_iter().for_each(|node| world.start(node));
    });
}

/// The first replica serves pulls at once if another has its whole log. That one must keep it while it is rebuilt.
#[test]
fn the_first_replica_of_a_forced_history_can_be_lost_at_any_moment() {
    for delay_ms in [0, 10, 30, 60, 120, 250, 500] {
        tell(one_shard, |world| {
            let (node, restart) = forced(world, SHARD);
            world.give_order(node, &restart);
            let first = world.leader(SHARD).unwrap();
            world.run_for(ms(delay_ms));
            world.wipe(first);
            world.start(first);
            if world.expect_refusal_if_stuck() {
                world.recover_without_loss();
            }
        });
    }
}
