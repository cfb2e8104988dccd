//! A rebooted replica needs entries from a node that can hardly give any.

use embedps_protocol::peer::Lane;
use embedps_sim::{DiskHealth, Host, Plan, Weather, World, ms};

use crate::{SHARD, cast, short_log, tell};

fn nobody_is_given_up(plan: &mut Plan) {
    (plan.settings.shards, plan.settings.grace) = (1, ms(600_000));
}

fn lose_large_packets(world: &mut World, from: usize) {
    for lane in [Lane::Log, Lane::Copy] {
        (0..3).for_each(|node| world.cut_lane(from, node, lane));
    }
}

fn hang_while_loading(world: &mut World, node: usize) {
    world.crash(node);
    world.start(node);
    assert!(world.run_until(ms(1000), |world| world.replica(node, SHARD).is_some()));
    world.set_disk(node, DiskHealth::Hung);
}

/// A and B save pushes without C, and B forgets them. Returns the cast, of which only A runs.
fn leave_pushes_on_one_node(world: &mut World, for_ms: u64) -> [usize; 3] {
    let nodes @ [_, b, c] = cast(world);
    let old_disk = world.snapshot(b);
    world.crash(c);
    world.run_for(ms(for_ms));
    world.roll_back(b, old_disk);
    nodes
}

/// Requires that no push is saved, and that `status` names the cause and `recover`.
fn assert_refuses(world: &mut World, cause: &str) {
    let since = world.now();
    world.run_for(ms(25_000));
    let service = world.service(SHARD, since);
    assert_eq!(service.pushes_saved, 0, "a group goes on without saved pushes");
    let problems = world.status().unwrap().problems;
    assert!(problems.iter().any(|it| it.contains(cause) && it.contains("`embedps recover`")), "{problems:?}");
}

#[test]
fn an_old_disk_gets_the_saved_pushes_of_several_shards_in_fragments_however_those_are_mixed_up() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (3, ms(600_000)),
        |world| {
            let [a, b, c] = leave_pushes_on_one_node(world, 1500);
            lose_large_packets(world, a);
            world.weather = Weather { loss: 0.02, duplication: 0.05, reordering: 0.05, ..Weather::CALM };
            [b, c].into_iter().for_each(|node| world.start(node));
            world.await_service(&world.shards());
            assert!(world.coverage().contains_key("tail arrives in fragments"));
        },
    );
}

#[test]
fn a_rebooted_replica_that_lagged_gets_its_entries_from_a_sound_voter_and_from_one_that_cannot_load() {
    for lag_ms in [5, 50, 1000] {
        tell(nobody_is_given_up, |world| {
            let [hung, rebooted, sound] = cast(world);
            world.power_off(rebooted);
            world.run_for(ms(lag_ms));
            world.crash(sound);
            world.run_for(ms(300));
            hang_while_loading(world, hung);
            [rebooted, sound].into_iter().for_each(|node| world.start(node));
            world.await_service(&[SHARD]);
        });
    }
}

#[test]
fn saved_pushes_that_only_a_hung_disk_has_are_waited_for() {
    tell(nobody_is_given_up, |world| {
        let [a, b, c] = leave_pushes_on_one_node(world, 1500);
        hang_while_loading(world, a);
        [b, c].into_iter().for_each(|node| world.start(node));
        assert_refuses(world, "mend the disk");
    });
}

#[test]
fn saved_pushes_that_only_a_copy_could_bring_are_waited_for_while_large_packets_are_lost() {
    let stage = |plan: &mut Plan| {
        nobody_is_given_up(plan);
        short_log(plan);
    };
    tell(stage, |world| {
        let [a, b, c] = leave_pushes_on_one_node(world, 5000);
        lose_large_packets(world, a);
        [b, c].into_iter().for_each(|node| world.start(node));
        assert_refuses(world, "large packets");
    });
}

#[test]
fn status_names_a_link_that_loses_large_packets_for_as_long_as_it_does() {
    tell(nobody_is_given_up, |world| {
        let [_, b, c] = cast(world);
        world.cut_lane(b, c, Lane::Copy);
        world.run_for(ms(20_000));
        let problems = world.status().unwrap().problems;
        assert!(problems.len() == 1 && problems[0].contains("large packets from"), "{problems:?}");
        world.mend_all();
        assert!(world.run_until(ms(10_000), |world| world.status().unwrap().healthy));
    });
}

#[test]
fn two_replicas_of_one_shard_serve_though_one_has_rebooted_beside_a_wrong_mtu() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [stuck, rebooted, _] = cast(world);
            world.power_off(rebooted);
            world.limit_frames(stuck, 1400);
            world.run_for(ms(100));
            world.start(rebooted);
            world.await_service(&[SHARD]);
        },
    );
}

/// Nothing that a node sends reaches the others, but `status` hears it. Then another reboots. Returns the first.
fn reboot_beside_a_mute_node(world: &mut World) -> usize {
    let [mute, rebooted, sound] = cast(world);
    world.cut(&[Host::Node(mute)], &[rebooted, sound].map(Host::Node), false, None);
    world.power_off(rebooted);
    world.run_for(ms(100));
    world.start(rebooted);
    world.run_for(ms(1000));
    mute
}

/// Open bug: If a node reboots before a dead one is given up, their shards refuse.
#[test]
#[should_panic = "two sound nodes save nothing"]
fn two_replicas_serve_though_one_has_rebooted_beside_a_node_that_is_up_and_not_heard() {
    tell(nobody_is_given_up, |world| {
        reboot_beside_a_mute_node(world);
        let since = world.now();
        world.run_for(ms(60_000));
        assert!(world.service(SHARD, since).pushes_saved > 0, "two sound nodes save nothing");
    });
}

#[test]
fn beside_a_node_that_is_up_and_not_heard_status_names_recover_and_that_loses_nothing() {
    tell(nobody_is_given_up, |world| {
        let mute = reboot_beside_a_mute_node(world);
        assert_refuses(world, "stop the node whose links are at fault");
        world.destroy(mute);
        world.expect_refusal();
        world.add_node();
        world.recover_without_loss();
    });
}

/// The witnesses have kept far more for it than its log may hold, and no leader's entries reach it.
#[test]
fn a_rebooted_replica_that_fetches_a_long_tail_keeps_its_log_within_the_limit() {
    let stage = |plan: &mut Plan| {
        nobody_is_given_up(plan);
        plan.workload.step = ms(20);
        (plan.limits.log_bytes, plan.limits.min_checkpoint_log_bytes) = (256 << 10, 32 << 10);
    };
    tell(stage, |world| {
        let [a, rebooted, c] = cast(world);
        [a, c].into_iter().for_each(|node| world.cut_lane(node, rebooted, Lane::Log));
        world.run_for(ms(15_000));
        world.power_off(rebooted);
        world.start(rebooted);
        world.run_for(ms(100));
        let has_recovered = |world: &World| world.report(rebooted).unwrap().counters.full_recoveries == 2;
        assert!(world.run_until(ms(10_000), has_recovered), "the shard or the catalog still recovers");
        assert!(world.coverage().contains_key("recovery fetches a tail"));
    });
}
