//! Replicas that were given up for a failed read, and come back after `recover` has replaced them.

use embedps_admin::{Force, RecoveryPlan};
use embedps_protocol::{Op, Phase};
use embedps_sim::{Host, Plan, World, ms};

use crate::rollbacks::hide_from_workers;
use crate::{SHARD, cast, tell};

fn slow_copies(plan: &mut Plan) {
    (plan.settings.shards, plan.limits.copy_bytes_per_s) = (1, 4000);
}

/// Both followers start with disks that give errors. Returns the [`cast`], and the order for the leader.
fn lose_sight_of_the_followers(world: &mut World) -> ([usize; 3], Op) {
    let nodes @ [_, followers @ ..] = cast(world);
    for node in followers {
        world.crash(node);
        world.set_unreadable(node, Some(SHARD));
    }
    followers.into_iter().for_each(|node| world.start(node));
    world.run_for(ms(5000));
    world.expect_recover_of(SHARD);
    let reports = nodes.map(|node| world.report(node).unwrap()).map(|it| (it.address.clone(), it));
    let map = world.map().unwrap();
    let plan = RecoveryPlan::draw_with(&map, &[reports.into()], &Force::Groups(Vec::new()));
    (nodes, plan.restarts[0].op(77, map))
}

fn give_until(world: &mut World, node: usize, order: &Op, is_over: impl Fn(&World) -> bool) {
    for _ in 0..100 {
        world.ask(node, order.clone());
        if world.run_until(ms(100), &is_over) {
            return;
        }
    }
    panic!("the order is not carried out");
}

/// The first node's return would undo it.
fn assert_nothing_is_saved_without(world: &mut World, first: usize) {
    let since = world.now();
    world.run_for(ms(6000));
    assert_eq!(world.service(SHARD, since).pushes_saved, 0, "a replaced history saves pushes");
    assert!(world.leader(SHARD).is_none(), "a replaced history serves again");
    world.mend_all();
    world.start(first);
}

fn is_recorded(world: &World) -> bool {
    !world.map().unwrap().placement(SHARD).unwrap().members.history.replaced.is_empty()
}

#[test]
fn unreadable_replicas_that_the_map_has_replaced_save_nothing() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        // They keep the map that they have.
        let hidden = hide_from_workers(world, &[0, 1, 2]);
        give_until(world, a, &order, is_recorded);
        world.run_for(ms(100));
        assert!(followers.iter().all(|it| world.replica(*it, SHARD).is_none_or(|it| !it.whole)));
        world.crash(a);
        world.run_for(ms(1000));
        for node in followers {
            world.crash(node);
            world.set_unreadable(node, None);
            world.start(node);
        }
        world.run_for(ms(4000));
        world.mend(hidden);
        assert_nothing_is_saved_without(world, a);
    });
}

/// Open bug: Unreadable replicas can come back beside a `recover` that nobody has heard of.
#[test]
#[should_panic = "a replaced history saves pushes"]
fn unreadable_replicas_save_nothing_beside_a_new_history_that_nobody_has_heard_of() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        give_until(world, a, &order, |world| world.replica(a, SHARD).unwrap().members.voters.len() == 1);
        world.cut(&[Host::Node(a)], &followers.map(Host::Node), true, None);
        assert!(world.run_until(ms(5000), |world| world.replica(a, SHARD).unwrap().phase == Phase::Leading));
        world.crash(a);
        followers.into_iter().for_each(|node| world.set_unreadable(node, None));
        assert_nothing_is_saved_without(world, a);
    });
}

/// The source is only silent, so the copies that have yielded must begin again.
#[test]
fn copies_that_yield_while_their_source_is_silent_begin_again() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        give_until(world, a, &order, is_recorded);
        let is_copying = |world: &World, node| world.replica(node, SHARD).is_some_and(|it| !it.whole);
        assert!(world.run_until(ms(5000), |world| followers.iter().any(|it| is_copying(world, *it))));
        world.run_for(ms(100));
        world.isolate(&[a]);
        world.run_for(ms(1000));
        followers.into_iter().for_each(|node| world.set_unreadable(node, None));
        let since = world.now();
        world.run_for(ms(6000));
        assert!(world.coverage().contains_key("stranded copy yields to a replica that reads again"));
        assert_eq!(world.service(SHARD, since).pushes_saved, 0, "a replaced history saves pushes");
        world.mend_all();
    });
}
