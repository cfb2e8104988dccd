//! Who is taken for a better leader, and for how long the past counts.

use std::time::Duration;

use embedps_protocol::peer::Lane;
use embedps_protocol::{Durability, ShardId};
use embedps_sim::{DiskHealth, Plan, World, ms};

use crate::{SHARD, cast, elections, tell};

fn one_shard(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.step) = (1, ms(10));
}

/// The followers' disks hang as the leader's fault begins, so at first they are no better. Returns the leader.
fn slow_the_leader_beside_hung_disks(world: &mut World, slow: impl Fn(&mut World, usize)) -> usize {
    let [leader, followers @ ..] = cast(world);
    followers.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Hung));
    world.run_for(ms(1000));
    slow(world, leader);
    world.run_for(ms(2000));
    followers.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
    leader
}

fn assert_replaced_for_good(world: &mut World, slow: usize) {
    let is_replaced = |world: &World| world.leader(SHARD).is_some_and(|it| it != slow);
    assert!(world.run_until(ms(20_000), is_replaced), "the slow leader keeps its shard");
    assert!(!world.run_until(ms(40_000), |world| !is_replaced(world)), "the shard elects again");
}

#[test]
fn a_shard_leaves_a_leader_with_a_slow_disk_though_its_followers_were_once_slower() {
    tell(one_shard, |world| {
        let leader = slow_the_leader_beside_hung_disks(world, |world, node| world.slow_disk(node, ms(500)));
        assert_replaced_for_good(world, leader);
    });
}

fn assert_prompt_within(world: &mut World, slow: usize, patience: Duration) {
    let is_replaced = |world: &World| world.leader(SHARD).is_some_and(|it| it != slow);
    assert!(world.run_until(patience, is_replaced), "the slow leader keeps its shard");
    world.run_for(ms(1000));
    let since = world.now();
    world.run_for(ms(20_000));
    let service = world.service(SHARD, since);
    assert!(service.pushes_saved > 0 && service.slowest_push < ms(1000), "{service:?}");
}

fn one_busy_shard(plan: &mut Plan) {
    one_shard(plan);
    plan.limits.working_push_bytes = 32 << 10;
}

#[test]
fn a_shard_leaves_a_leader_with_a_narrow_uplink_though_its_followers_disks_once_hung() {
    tell(one_busy_shard, |world| {
        let leader = slow_the_leader_beside_hung_disks(world, |world, node| world.narrow_uplink(node, 20e3));
        assert_prompt_within(world, leader, ms(50_000));
    });
}

/// Each has led in its turn, and cannot find out as a follower that its uplink is well again.
#[test]
fn a_shard_leaves_a_leader_with_a_narrow_uplink_though_its_followers_once_had_one_too() {
    tell(one_busy_shard, |world| {
        for _ in 0..3 {
            let [leader, ..] = cast(world);
            world.narrow_uplink(leader, 20e3);
            world.run_for(ms(5000));
        }
        world.run_for(ms(60_000));
        let [leader, followers @ ..] = cast(world);
        followers.into_iter().for_each(|node| world.narrow_uplink(node, f64::INFINITY));
        assert_prompt_within(world, leader, ms(140_000));
    });
}

/// The preferred node wins each election, and is heard from as the leader. Then it is too slow to stay.
#[test]
fn the_catalog_is_not_handed_again_and_again_to_a_node_that_loses_it_at_once() {
    tell(one_shard, |world| {
        let preferred = world.leader(ShardId::CATALOG).unwrap();
        let leads = |world: &World| world.leader(ShardId::CATALOG) == Some(preferred);
        let (end, mut reigns) = (world.now() + ms(50_000), 0);
        while world.run_until(end.saturating_sub(world.now()), leads) {
            world.run_for(ms(50));
            world.pause(preferred);
            world.run_for(ms(700));
            world.resume(preferred);
            assert!(world.run_until(ms(1000), |world| !leads(world)));
            reigns += 1;
        }
        assert!(reigns <= 5, "the catalog keeps electing: {reigns} times in vain");
        assert!(world.run_until(ms(40_000), leads), "the lead does not return to a node that is well again");
    });
}

/// They do not vote it out, but the catalog relieves it.
#[test]
fn a_shard_leaves_a_slowed_leader_though_its_followers_were_once_slower() {
    tell(
        |plan| (plan.settings.shards, plan.workload.step) = (1, ms(20)),
        |world| {
            let leader = slow_the_leader_beside_hung_disks(world, |world, node| world.slow_down(node, 40));
            assert_replaced_for_good(world, leader);
        },
    );
}

#[test]
fn leaders_stay_when_all_disks_are_equally_slow() {
    tell(
        |plan| (plan.nodes, plan.settings.shards, plan.workload.step) = (4, 2, ms(100)),
        |world| {
            world.running().into_iter().for_each(|node| world.slow_disk(node, ms(500)));
            world.run_for(ms(10_000));
            let before = elections(world);
            world.run_for(ms(40_000));
            assert_eq!(elections(world), before);
        },
    );
}

/// The first leader's log is longer than the third voter's, so only it can succeed the stuck one. It looks slow, for a disk
/// that this shard does not need. If it were voted out before the third had its log, the stuck one would win again.
#[test]
fn the_lead_does_not_fall_back_to_a_stuck_leader_because_its_successor_looks_slow() {
    let stage = |plan: &mut Plan| (plan.settings.shards, plan.settings.durability) = (1, Durability::Memory);
    tell(stage, |world| {
        let cut_entries = |world: &mut World, a, b| {
            world.cut_lane(a, b, Lane::Log);
            world.cut_lane(b, a, Lane::Log);
        };
        let [first, b, c] = cast(world);
        cut_entries(world, b, c);
        let cut = world.isolate(&[first]);
        assert!(world.run_until(ms(5000), |world| world.leader(SHARD).is_some_and(|it| it != first)));
        let stuck = world.leader(SHARD).unwrap();
        cut_entries(world, stuck, first);
        world.run_for(ms(100));
        world.mend(cut);
        world.set_disk(first, DiskHealth::Hung);
        world.delay(first, b + c - stuck, ms(30));
        assert!(world.run_until(ms(15_000), |world| world.leader(SHARD) == Some(first)));
        let leads_again = |world: &World| world.leader(SHARD) == Some(stuck);
        assert!(!world.run_until(ms(10_000), leads_again), "the stuck leader is back");
    });
}
