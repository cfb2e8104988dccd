//! A new replica meets a fault before it has become a voter.

use embedps_sim::{DiskHealth, Host, Plan, World, ms};

use crate::{SHARD, assert_still_leads, cast, tell, terms_led_by};

fn one_shard(plan: &mut Plan) {
    (plan.settings.shards, plan.settings.grace) = (1, ms(3000));
}

/// Pauses the node until it is given up, and the shard has only that many voters left.
fn give_up(world: &mut World, node: usize, left: usize) {
    world.pause(node);
    assert!(world.run_until(ms(10_000), |world| world.voters(SHARD).len() == left), "it stays a voter");
    world.run_for(ms(500));
}

#[test]
fn a_replica_is_rebuilt_at_the_first_try_beside_a_slow_disk() {
    for sync_ms in [600, 1000, 1800] {
        tell(
            |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(600_000)),
            |world| {
                let [leader, slow, lost] = cast(world);
                let led = terms_led_by(world, leader);
                world.wipe(lost);
                world.slow_disk(slow, ms(sync_ms));
                world.start(lost);
                let old = world.replica(leader, SHARD).unwrap().members.voters;
                let is_rebuilt = |world: &World| {
                    let voters = world.replica(leader, SHARD).unwrap().members.voters;
                    voters.len() == 3 && voters != old
                };
                assert!(world.run_until(ms(60_000), is_rebuilt), "the rebuild does not end");
                assert!(!world.coverage().contains_key("learner removed"), "the rebuild starts over");
                assert_still_leads(world, leader, &led);
            },
        );
    }
}

/// The copier has no memory for more unsynced entries, so it fetches nothing, and its source keeps all that it misses.
/// The sync ends before the checkpoint, and all that comes in one parcel.
#[test]
fn a_copier_that_has_waited_for_its_disk_keeps_its_log_within_the_limit() {
    let stage = |plan: &mut Plan| {
        (plan.settings.shards, plan.settings.grace) = (1, ms(600_000));
        (plan.workload.step, plan.limits.flight_bytes) = (ms(20), 16 << 10);
        (plan.limits.log_bytes, plan.limits.min_checkpoint_log_bytes) = (256 << 10, 32 << 10);
    };
    tell(stage, |world| {
        let [_, copier, _] = cast(world);
        world.wipe(copier);
        world.start(copier);
        world.set_disk(copier, DiskHealth::Hung);
        world.run_for(ms(15_000));
        world.set_disk(copier, DiskHealth::Sound);
        // The simulator holds every disk to the limit.
        world.settle();
        assert_eq!(
            world.report(copier).unwrap().counters.copies,
            2,
            "one of the shard, and one of the catalog"
        );
    });
}

#[test]
fn a_learner_that_cannot_reach_one_of_two_voters_becomes_the_third() {
    for (outward, inward) in [(true, true), (true, false), (false, true)] {
        tell(one_shard, |world| {
            let [_, returned, _] = cast(world);
            give_up(world, returned, 2);
            let leader = world.leader(SHARD).unwrap();
            let faulty = 3 - leader - returned;
            let (near, far) = ([Host::Node(returned)], [Host::Node(faulty)]);
            outward.then(|| world.cut(&near, &far, false, None));
            inward.then(|| world.cut(&far, &near, false, None));
            world.resume(returned);
            let has_grown = world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 3);
            assert!(has_grown, "the shard goes on needing both of its voters");
            world.run_for(ms(500));
            world.pause(faulty);
            world.await_service(&[SHARD]);
        });
    }
}

/// The learner's time runs out while the voter's disk hangs, or just after its power has gone.
#[test]
fn a_voter_that_cannot_reach_the_learner_gets_over_a_reboot_before_the_promotion() {
    for (sound_ms, hung_ms) in [(1000, 2500), (1800, 0)] {
        tell(one_shard, |world| {
            let [_, returned, _] = cast(world);
            give_up(world, returned, 2);
            let rebooted = 3 - world.leader(SHARD).unwrap() - returned;
            world.cut(&[Host::Node(returned)], &[Host::Node(rebooted)], true, None);
            world.resume(returned);
            world.run_for(ms(sound_ms));
            world.set_disk(rebooted, DiskHealth::Hung);
            world.run_for(ms(hung_ms));
            world.power_off(rebooted);
            world.run_for(ms(1000));
            world.set_disk(rebooted, DiskHealth::Sound);
            world.start(rebooted);
            world.await_service(&[SHARD]);
        });
    }
}

#[test]
fn a_shard_gets_over_a_power_cut_though_its_new_voter_cannot_reach_another() {
    tell(one_shard, |world| {
        let [_, returned, _] = cast(world);
        give_up(world, returned, 2);
        let other = 3 - world.leader(SHARD).unwrap() - returned;
        world.cut(&[Host::Node(returned)], &[Host::Node(other)], true, None);
        world.resume(returned);
        world.run_for(ms(10_000));
        (0..3).for_each(|node| world.power_off(node));
        (0..3).for_each(|node| world.start(node));
        world.await_service(&[SHARD]);
    });
}

/// One node of five is given up. Before it has its rows again, a second loses its disk and a third reboots.
fn lose_one_of_four_voters_and_reboot_another(story: impl Fn(&mut World)) {
    let stage = |plan: &mut Plan| {
        one_shard(plan);
        (plan.nodes, plan.settings.replicas) = (5, 5);
    };
    tell(stage, |world| {
        give_up(world, 0, 4);
        world.wipe(1);
        world.power_off(2);
        world.resume(0);
        world.start(1);
        world.start(2);
        story(world);
    });
}

/// Open bug: A disk that is lost while a given-up node is rebuilt makes their shards refuse.
#[test]
#[should_panic(expected = "a shard gives the workers no service")]
fn a_shard_of_five_serves_though_a_disk_is_lost_and_a_node_reboots_as_a_given_up_node_returns() {
    lose_one_of_four_voters_and_reboot_another(|world| world.await_service(&[SHARD]));
}

#[test]
fn recover_loses_nothing_if_one_of_four_voters_is_lost_and_another_reboots() {
    lose_one_of_four_voters_and_reboot_another(|world| {
        world.run_for(ms(9000));
        world.expect_refusal();
        world.recover_without_loss();
    });
}
