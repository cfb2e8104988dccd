//! `recover` is run twice, and the second does not know of the first.

use embedps_admin::{RecoveryPlan, Restart};
use embedps_protocol::ShardId;
use embedps_sim::{Plan, World, ms};

use crate::regrowth::five_replicas;
use crate::{SHARD, assert_no_errors, cast, tell};

/// Two of five forget a `recover`, so that no node that is there knows its index. Then their disks from between come back.
#[test]
fn rebooted_disks_from_a_forgotten_recover_do_no_harm() {
    let stage = |plan: &mut Plan| {
        five_replicas(plan);
        // Changes of the learning rate raise the map's version.
        plan.workload.lifetimes = true;
    };
    tell(stage, |world| {
        let before = [0, 1].map(|node| world.snapshot(node));
        (1..5).for_each(|node| world.wipe(node));
        world.expect_refusal();
        world.recover();
        world.run_for(ms(60_000));
        world.start(1);
        assert!(world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 2));
        world.run_for(ms(2000));
        let between = world.snapshot(0);
        for (node, old) in before.into_iter().enumerate() {
            world.roll_back(node, old);
            world.power_off(node);
        }
        (0..5).for_each(|node| world.start(node));
        [SHARD, ShardId::CATALOG].into_iter().for_each(|group| world.expect_refusal_of(group));
        // The workers still hold claims from the first, of which the second knows nothing. So that halts, once.
        world.allow_halts();
        world.recover();
        world.run_for(ms(3000));
        [SHARD, ShardId::CATALOG].into_iter().for_each(|group| world.expect_refusal_of(group));
        world.recover_without_loss();
        assert!(world.run_until(ms(30_000), |world| world.voters(SHARD).len() == 5));
        world.settle();
        world.forbid_halts();

        world.roll_back(0, between);
        world.power_off(0);
        world.start(0);
        world.run_for(ms(5000));
        world.await_service(&[SHARD]);
        assert_no_errors(world, |world| world.run_for(ms(20_000)));
    });
}

/// Two operators draw the same plan. The order of one is held up, and is repeated until it arrives.
fn two_operators(world: &mut World, forced: bool) {
    let [first, followers @ ..] = cast(world);
    followers.into_iter().for_each(|node| world.wipe(node));
    world.expect_refusal();
    followers.into_iter().for_each(|node| world.start(node));
    world.run_for(ms(4000));
    let map = world.map().unwrap();
    let reports = (0..3).filter_map(|node| world.report(node)).map(|it| (it.address.clone(), it)).collect();
    let plan = RecoveryPlan::draw(&map, &[reports]);
    let restart = plan.restarts.iter().find(|it| it.shard == SHARD).unwrap();
    world.recover();
    let order = Restart { forced, ..restart.clone() }.op(77, map);

    assert!(world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 3));
    world.run_for(ms(1000));
    world.crash(first);
    world.run_for(ms(3000));
    world.start(first);
    for _ in 0..20 {
        if let Some(Ok(_)) = world.ask(first, order.clone()) {
            break;
        }
        world.run_for(ms(50));
    }
    world.run_for(ms(3000));
}

#[test]
fn a_second_operators_order_is_not_carried_out_on_a_group_that_has_been_recovered() {
    tell(|plan| plan.settings.shards = 1, |world| two_operators(world, false));
}

/// Nobody asks then whether the group serves.
#[test]
fn a_second_operators_order_is_not_carried_out_even_if_it_is_forced() {
    tell(|plan| plan.settings.shards = 1, |world| two_operators(world, true));
}
