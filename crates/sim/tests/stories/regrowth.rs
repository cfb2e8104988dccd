//! Old disks from just after `recover`, when a minority of the replicas were a majority of the voters.

use embedps_protocol::{Phase, ShardId};
use embedps_sim::{DiskHealth, Plan, World, ms};

use crate::{SHARD, recover_on_the_leader, tell};

/// A sole voter dies with its first promotion on the disk, and leaves that disk and its mark.
#[test]
fn a_stale_mark_from_just_before_the_second_voter_does_not_lead_by_itself() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [a, ..] = recover_on_the_leader(world);
            let has_learners = |world: &World| {
                let members = world.replica(a, SHARD).unwrap().members;
                members.voters.len() == 1 && !members.learners.is_empty()
            };
            assert!(world.run_until(ms(5000), has_learners));
            // The entry has been synced and applied; the write that says so has not been made.
            assert!(world.run_until(ms(5000), |world| world.voters(SHARD).len() == 2));
            world.set_disk(a, DiskHealth::Hung);
            let left = world.move_away(a);
            world.set_disk(a, DiskHealth::Sound);
            world.start(a);
            world.settle();
            world.await_service(&[SHARD]);

            let cut = world.isolate(&[a]);
            world.move_back(a, &left);
            let term = |world: &World| world.replica(a, SHARD).map(|it| it.term);
            let before = term(world);
            // It would lead only for a moment, until it has applied the promotion.
            assert!(!world.run_until(ms(4000), |world| term(world) > before), "an old disk elects itself");
            world.mend(cut);
        },
    );
}

fn five_replicas(plan: &mut Plan) {
    (plan.nodes, plan.settings.replicas, plan.settings.shards) = (5, 5, 1);
}

/// Starts the shard anew on node 0, and lets it grow as far as the first `nodes` allow.
fn regrow_on(world: &mut World, nodes: usize) {
    (1..5).for_each(|node| world.wipe(node));
    world.expect_refusal();
    (1..nodes).for_each(|node| world.start(node));
    world.recover();
    let has_grown = |world: &World| {
        world.map().is_some_and(|map| map.placements().all(|(_, it)| it.members.voters.len() == nodes))
    };
    assert!(world.run_until(ms(20_000), has_grown));
    world.await_service(&[SHARD]);
}

/// Brings all five nodes in, and lets the shard save pushes that the disks of before do not have.
fn grow_to_five(world: &mut World) {
    (0..5).for_each(|node| world.start(node));
    world.settle();
    assert_eq!(world.voters(SHARD).len(), 5);
    world.await_service(&[SHARD]);
    world.run_for(ms(1000));
}

#[test]
fn two_old_disks_of_five_from_when_they_were_the_only_voters_do_not_serve() {
    tell(five_replicas, |world| {
        (1..5).for_each(|node| world.wipe(node));
        world.expect_refusal();
        (1..5).for_each(|node| world.start(node));
        world.recover();
        assert!(world.run_until(ms(5000), |world| world.voters(SHARD).len() == 2));
        let pair = world.voters(SHARD);
        world.run_for(ms(15));
        assert_eq!(world.voters(SHARD), pair);
        let old: Vec<_> = pair.iter().map(|node| world.snapshot(*node)).collect();
        world.settle();
        world.await_service(&[SHARD]);
        world.run_for(ms(1000));

        world.isolate(&pair);
        for (node, old) in pair.iter().zip(old) {
            world.roll_back(*node, old);
            world.power_off(*node);
        }
        pair.iter().for_each(|node| world.start(*node));
        world.run_for(ms(5000));
    });
}

#[test]
fn two_voters_of_five_get_over_a_crash_by_themselves_and_over_a_reboot_by_recover() {
    tell(five_replicas, |world| {
        regrow_on(world, 2);
        (0..2).for_each(|node| world.crash(node));
        (0..2).for_each(|node| world.start(node));
        world.await_service(&[SHARD]);

        world.power_off(1);
        assert_eq!(world.expect_refusal(), [SHARD, ShardId::CATALOG]);
        world.start(1);
        world.run_for(ms(10_000));
        assert_eq!(world.replica(1, SHARD).unwrap().phase, Phase::Recovering);
        let problem = world.status().unwrap().problems.remove(0);
        assert!(problem.contains("only replicas") && problem.contains("embedps recover"), "{problem}");
        world.recover();
        world.await_service(&[SHARD]);
        grow_to_five(world);
    });
}

/// It looks like a crash of two of the three.
#[test]
fn two_stale_marks_of_five_from_when_there_were_three_voters_do_not_serve() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        let left = [0, 1].map(|node| world.move_away(node));
        grow_to_five(world);

        world.isolate(&[0, 1]);
        (0..2).for_each(|node| world.move_back(node, &left[node]));
        world.run_for(ms(5000));
    });
}

#[test]
fn three_voters_of_five_get_over_a_crash_once_all_three_are_back() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        (0..3).for_each(|node| world.crash(node));
        (0..3).for_each(|node| world.start(node));
        world.await_service(&[SHARD]);
        grow_to_five(world);
    });
}

#[test]
fn a_stale_mark_and_an_old_disk_of_five_from_when_there_were_three_voters_do_not_serve() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        let left = [0, 1].map(|node| world.move_away(node));
        grow_to_five(world);

        world.isolate(&[0, 1]);
        (0..2).for_each(|node| world.move_back(node, &left[node]));
        world.power_off(1);
        world.start(1);
        world.run_for(ms(5000));
    });
}

#[test]
fn two_stale_marks_of_five_from_when_there_were_four_voters_do_not_serve() {
    tell(five_replicas, |world| {
        regrow_on(world, 4);
        let left = [0, 1].map(|node| world.move_away(node));
        grow_to_five(world);

        world.isolate(&[0, 1]);
        (0..2).for_each(|node| world.move_back(node, &left[node]));
        world.run_for(ms(5000));
    });
}
