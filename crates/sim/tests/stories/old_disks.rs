//! Old disks that nothing on their own machine gives away.

use embedps_protocol::{MAX_STALENESS, Phase, ReplicaReport, ShardId};
use embedps_sim::{DiskHealth, Host, LeftBehind, World, ms};

use crate::{SHARD, assert_serves_only_pulls, cast, recover_on_the_leader, tell};

/// The node runs on another machine until it has recovered there.
fn live_elsewhere(world: &mut World, node: usize) -> LeftBehind {
    let left = world.move_away(node);
    world.start(node);
    world.settle();
    left
}

/// Only A and B hold some pushes. B returns without them, to its stale mark, while A is cut off.
fn return_to_the_mark(world: &mut World, [a, b, c]: [usize; 3], left: &LeftBehind) {
    let without_c = world.isolate(&[c]);
    world.await_service(&[SHARD]);
    let without_a = world.isolate(&[a]);
    // A restart must not make the witness forget.
    world.crash(c);
    world.move_back(b, left);
    world.mend(without_c);
    world.start(c);
    world.run_for(MAX_STALENESS);
    for _ in 0..20 {
        world.run_for(ms(400));
        assert!(!world.read_from(b, SHARD) && !world.read_from(c, SHARD), "two that lack a push serve");
    }
    world.mend(without_a);
    world.await_service(&[SHARD]);
}

#[test]
fn two_that_lack_a_push_refuse_after_a_stale_mark() {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            let left = live_elsewhere(world, b);
            return_to_the_mark(world, [a, b, c], &left);
        },
    );
}

#[test]
fn a_stale_mark_is_found_out_though_the_witness_has_had_an_old_disk_too() {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            let old = world.snapshot(c);
            let left = live_elsewhere(world, b);
            world.roll_back(c, old);
            world.power_off(c);
            world.start(c);
            world.settle();
            return_to_the_mark(world, [a, b, c], &left);
        },
    );
}

#[test]
fn a_stale_mark_is_found_out_though_every_witness_has_been_replaced() {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            let left = live_elsewhere(world, b);
            for node in [a, c] {
                world.wipe(node);
                world.start(node);
                world.settle();
            }
            return_to_the_mark(world, [a, b, c], &left);
        },
    );
}

#[test]
fn a_stale_mark_is_found_out_by_a_new_member_that_never_met_the_later_life() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [a, b, c] = cast(world);
            let left = live_elsewhere(world, b);
            let d = world.add_node();
            let apart = world.cut(&[Host::Node(b)], &[Host::Node(d)], true, None);
            world.drain(c);
            let has_moved =
                |world: &World| world.replica(c, SHARD).is_none() && world.voters(SHARD).contains(&d);
            assert!(world.run_until(ms(20_000), has_moved));
            world.mend(apart);
            return_to_the_mark(world, [a, b, d], &left);
        },
    );
}

#[test]
fn a_rebooted_replica_recovers_though_another_voters_disk_hangs() {
    for leader_hangs in [true, false] {
        tell(
            |_| (),
            |world| {
                let [a, b, c] = cast(world);
                let hung = if leader_hangs { a } else { c };
                world.power_off(b);
                world.await_service(&[SHARD]);
                world.set_disk(hung, DiskHealth::Hung);
                world.run_for(ms(500));
                world.start(b);
                world.await_service(&world.shards());

                // Its mark is as good as before.
                world.crash(hung);
                world.set_disk(hung, DiskHealth::Sound);
                world.start(hung);
                world.settle();
                assert_eq!(world.report(hung).unwrap().counters.full_recoveries, 0);
            },
        );
    }
}

/// C never gets to sync the later life.
#[test]
fn a_stale_mark_is_found_out_though_the_witness_answered_from_memory() {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            world.set_disk(c, DiskHealth::Hung);
            let left = world.move_away(b);
            world.start(b);
            world.run_for(ms(1000));
            world.await_service(&[SHARD]);
            world.crash(c);
            world.set_disk(c, DiskHealth::Sound);
            return_to_the_mark(world, [a, b, c], &left);
        },
    );
}

/// The life elsewhere begins on a disk that is older still, and so cannot count on from the one that was left.
#[test]
fn a_stale_mark_is_found_out_though_the_later_life_began_on_an_older_disk() {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            let older = world.snapshot(b);
            live_elsewhere(world, b);
            let left = world.move_away(b);
            world.roll_back(b, older);
            world.start(b);
            world.settle();
            return_to_the_mark(world, [a, b, c], &left);
        },
    );
}

#[test]
fn one_restart_is_enough_after_earlier_reboots() {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            [a, b, c].into_iter().for_each(|node| _ = live_elsewhere(world, node));
            world.crash(b);
            // C alone hears of this life, which never gets as far as a promise.
            world.power_off(a);
            world.start(a);
            world.run_for(ms(1000));
            world.crash(a);
            world.start(b);
            world.await_service(&world.shards());
            assert_eq!(world.report(b).unwrap().counters.full_recoveries, 0);
        },
    );
}

fn is_alone(world: &World, node: usize) -> bool {
    let is_alone = |it: ReplicaReport| it.fresh && it.members.voters.len() == 1;
    world.replica(node, SHARD).is_some_and(is_alone)
}

#[test]
fn a_rebooted_disk_from_when_its_replica_was_alone_waits_for_its_group() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [a, ..] = recover_on_the_leader(world);
            assert!(world.run_until(ms(1000), |world| is_alone(world, a)));
            let old = world.snapshot(a);
            world.settle();
            world.await_service(&[SHARD]);

            world.roll_back(a, old);
            world.power_off(a);
            world.isolate(&[a]);
            world.start(a);
            assert!(!world.run_until(ms(10_000), |world| is_alone(world, a)), "an old disk elects itself");
        },
    );
}

#[test]
fn a_sole_voter_gets_over_a_crash_by_itself_and_over_a_reboot_by_recover() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [a, b, c] = cast(world);
            [b, c].into_iter().for_each(|node| world.destroy(node));
            world.expect_refusal();
            world.recover();
            assert_serves_only_pulls(world);
            world.crash(a);
            world.start(a);
            assert_serves_only_pulls(world);

            world.power_off(a);
            assert_eq!(world.expect_refusal(), [SHARD, ShardId::CATALOG]);
            world.start(a);
            world.run_for(ms(10_000));
            assert_eq!(world.replica(a, SHARD).unwrap().phase, Phase::Recovering);
            let problem = world.status().unwrap().problems.remove(0);
            assert!(problem.contains("only replica") && problem.contains("embedps recover"), "{problem}");
            world.recover();
            assert_serves_only_pulls(world);
            (0..2).for_each(|_| _ = world.add_node());
            world.await_service(&[SHARD]);
        },
    );
}
