//! In memory mode, nodes are stopped in good order. That loses nothing, and what they leave is a disk like any other.

use std::time::Duration;

use embedps_protocol::{Durability, MAX_STALENESS, Phase, ShardId};
use embedps_replica::Limits;
use embedps_sim::{DiskHealth, Image, Moment, Plan, World, ms};

use crate::{SHARD, cast, short_log, tell};

fn in_memory(plan: &mut Plan) {
    plan.settings.durability = Durability::Memory;
}

/// Returns once they have all exited.
fn stop(world: &mut World, nodes: &[usize]) {
    nodes.iter().for_each(|node| world.stop(*node));
    let have_exited = |world: &World| world.running().iter().all(|node| !nodes.contains(node));
    assert!(world.run_until(ms(10_000), have_exited), "a stop does not end");
}

/// Returns what the node's disk held while it was stopped.
fn restart(world: &mut World, node: usize) -> Image {
    stop(world, &[node]);
    let stopped = world.snapshot(node);
    world.start(node);
    world.settle();
    stopped
}

#[test]
fn in_memory_the_whole_cluster_stops_and_comes_back() {
    for (replicas, reboots) in [(1, false), (1, true), (3, false), (3, true), (5, false), (5, true)] {
        let stage = |plan: &mut Plan| {
            in_memory(plan);
            (plan.nodes, plan.settings.replicas) = (replicas, replicas as u32);
        };
        tell(stage, |world| {
            for _ in 0..2 {
                world.await_moment(Moment::Acknowledged, ms(1000)).unwrap();
                stop(world, &world.running());
                for node in 0..replicas {
                    if reboots {
                        world.power_off(node);
                    }
                    world.run_for(ms(700));
                    world.start(node);
                }
                world.await_service(&world.shards());
            }
        });
    }
}

/// With a short log some stop in the middle of a copy, and with no pause while they load.
#[test]
fn in_memory_a_rolling_restart_need_not_wait() {
    for pause in [0, 5, 50, 500] {
        let stage = |plan: &mut Plan| {
            in_memory(plan);
            short_log(plan);
            plan.limits.replication_bytes = 500;
        };
        tell(stage, |world| {
            for node in [0, 1, 2, 2, 1, 0, 0] {
                stop(world, &[node]);
                world.run_for(ms(pause));
                world.start(node);
                world.run_for(ms(pause));
            }
        });
    }
}

#[test]
fn a_stop_keeps_entries_that_are_not_known_to_be_committed() {
    tell(in_memory, |world| {
        let [a, b, c] = cast(world);
        world.isolate(&[c]);
        world.delay(a, b, ms(60));
        world.run_for(ms(1000));
        // B's last confirmations reach A, which commits and serves those entries. B never hears of that.
        stop(world, &[b]);
        world.run_for(ms(100));
        world.crash(a);
        world.mend_all();
        world.await_service(&[SHARD]);
    });
}

/// Of three voters, a follower commits an entry as it confirms it. Of five, it must be told.
#[test]
fn a_stop_keeps_entries_that_two_followers_of_five_have_only_confirmed() {
    let stage = |plan: &mut Plan| {
        in_memory(plan);
        (plan.nodes, plan.settings.replicas) = (5, 5);
    };
    tell(stage, |world| {
        let a = world.leader(SHARD).unwrap();
        let [b, c, d, e] = [1, 2, 3, 4].map(|step| (a + step) % 5);
        world.isolate(&[d, e]);
        [b, c].into_iter().for_each(|node| world.delay(a, node, ms(60)));
        world.run_for(ms(1000));
        stop(world, &[b, c]);
        world.run_for(ms(100));
        world.crash(a);
        world.mend_all();
        world.await_service(&[SHARD]);
    });
}

#[test]
fn a_crash_after_the_next_start_does_not_bring_back_what_a_stop_left() {
    tell(in_memory, |world| {
        (0..3).for_each(|node| _ = restart(world, node));
        world.await_service(&world.shards());
        (0..3).for_each(|node| world.crash(node));
        assert!(world.expect_refusal().contains(&SHARD), "what a stop left outlives the next start");
        (0..3).for_each(|node| world.start(node));
        world.run_for(Limits::default().arrival_time + ms(3000));
        world.recover();
    });
}

/// The only node starts on a full disk, which cannot forget the stop, and then crashes.
fn crash_after_a_start_on_a_full_disk(catalog_patience: Duration) {
    let stage = |plan: &mut Plan| {
        in_memory(plan);
        (plan.nodes, plan.settings.replicas, plan.limits.catalog_patience) = (1, 1, catalog_patience);
    };
    tell(stage, |world| {
        stop(world, &[0]);
        world.set_disk(0, DiskHealth::Full);
        world.start(0);
        world.run_for(Limits::default().arrival_time + ms(3000));
        world.crash(0);
    });
}

#[test]
fn a_start_serves_nothing_until_the_disk_has_forgotten_the_stop() {
    crash_after_a_start_on_a_full_disk(Limits::default().catalog_patience);
}

/// The catalog is on the same full disk, and at first the replica waits for its answer anyway.
#[test]
fn a_start_waits_for_the_disk_to_forget_the_stop_for_longer_than_for_the_catalog() {
    crash_after_a_start_on_a_full_disk(ms(500));
}

#[test]
fn a_crash_while_waiting_for_the_others_loses_nothing() {
    tell(in_memory, |world| {
        stop(world, &[0, 1, 2]);
        for node in 0..3 {
            world.power_off(node);
            world.start(node);
            world.run_for(ms(1000));
            assert_eq!(world.replica(node, SHARD).unwrap().phase, Phase::Recovering);
            world.power_off(node);
        }
    });
}

#[test]
fn a_crash_of_each_node_while_it_is_alone_loses_nothing() {
    tell(in_memory, |world| {
        stop(world, &[0, 1, 2]);
        for node in 0..3 {
            world.start(node);
            world.run_for(Limits::default().arrival_time + ms(2000));
            world.crash(node);
        }
    });
}

#[test]
fn a_stop_that_is_cut_short_counts_as_a_crash() {
    tell(in_memory, |world| {
        let [_, b, c] = cast(world);
        for node in [b, c] {
            world.stop(node);
            let is_half_done = |world: &World| world.snapshot(node).names_a_replica_of(SHARD);
            assert!(world.run_until(ms(5000), is_half_done));
            world.set_disk(node, DiskHealth::Hung);
            world.run_for(ms(5000));
            assert!(world.running().contains(&node), "a node exits before it has saved its replicas");
            world.crash(node);
            world.set_disk(node, DiskHealth::Sound);
        }
        assert!(world.expect_refusal().contains(&SHARD));
        [b, c].into_iter().for_each(|node| world.start(node));
        world.run_for(Limits::default().arrival_time + ms(3000));
        world.recover();
    });
}

/// Only A and B hold some pushes. B comes back to what an earlier stop left, while A is cut off.
#[test]
fn two_that_lack_a_push_refuse_after_the_disk_of_an_earlier_stop() {
    #[derive(Clone, Copy, PartialEq)]
    enum Mark {
        Kept,
        Erased,
        LeftBehind,
    }
    for mark in [Mark::Kept, Mark::Erased, Mark::LeftBehind] {
        tell(in_memory, |world| {
            let [a, b, c] = cast(world);
            stop(world, &[b]);
            let old = world.snapshot(b);
            let left = (mark == Mark::LeftBehind).then(|| world.move_away(b));
            world.start(b);
            world.settle();
            let without_c = world.isolate(&[c]);
            world.await_service(&[SHARD]);

            let without_a = world.isolate(&[a]);
            match &left {
                Some(left) => world.move_back(b, left),
                None => world.roll_back(b, old),
            }
            if mark == Mark::Erased {
                world.power_off(b);
            }
            world.start(b);
            world.mend(without_c);
            world.run_for(MAX_STALENESS);
            for _ in 0..10 {
                world.run_for(ms(400));
                assert!(
                    !world.read_from(b, SHARD) && !world.read_from(c, SHARD),
                    "two that lack a push serve"
                );
            }
            world.mend(without_a);
            world.await_service(&[SHARD]);
        });
    }
}

/// The stop comes before, while and after a learner writes the checkpoint that ends its copy.
#[test]
fn in_memory_all_stop_while_a_learner_writes_its_checkpoint() {
    for pause in [0, 20, 200] {
        tell(in_memory, |world| {
            let [.., crashed] = cast(world);
            world.crash(crashed);
            world.set_disk(crashed, DiskHealth::Cramped);
            world.start(crashed);
            let is_whole = |world: &World| world.replica(crashed, SHARD).is_some_and(|it| it.whole);
            assert!(world.run_until(ms(10_000), is_whole));
            world.set_disk(crashed, DiskHealth::Sound);
            world.run_for(ms(pause));
            let nodes = world.running();
            stop(world, &nodes);
            nodes.into_iter().for_each(|node| world.start(node));
            world.await_service(&world.shards());
        });
    }
}

/// As on a small node, there is memory for the pieces of one checkpoint only.
#[test]
fn checkpoints_that_must_take_turns_all_come_and_a_stop_misses_none() {
    let stage = |plan: &mut Plan| {
        in_memory(plan);
        (plan.settings.shards, plan.limits.all_piece_bytes) = (12, 1);
        (plan.limits.piece_bytes, plan.limits.checkpoint_period) = (1 << 20, ms(2000));
    };
    tell(stage, |world| {
        let counts = |world: &World| {
            let count = |shard| world.replica(0, shard).unwrap().checkpoints;
            Vec::from_iter(world.shards().into_iter().map(count))
        };
        let before = counts(world);
        let mut last: u64 = before.iter().sum();
        for _ in 0..400 {
            world.run_for(ms(10));
            let now = counts(world).iter().sum();
            assert!(now - std::mem::replace(&mut last, now) <= 1, "several are written at once");
        }
        assert!(counts(world).iter().zip(&before).all(|(now, before)| now > before), "a shard gets no turn");
        stop(world, &[0, 1, 2]);
        (0..3).for_each(|node| world.start(node));
        world.await_service(&world.shards());
    });
}

#[test]
fn in_memory_mode_a_hung_disk_shows_on_any_node_and_fails_no_call() {
    let stage = |plan: &mut Plan| {
        (plan.nodes, plan.settings.shards, plan.settings.durability) = (6, 6, Durability::Memory);
    };
    tell(stage, |world| {
        let node = (0..6).find(|node| !world.voters(ShardId::CATALOG).contains(node)).unwrap();
        crate::assert_no_errors(world, |world| {
            world.set_disk(node, DiskHealth::Hung);
            assert!(world.run_until(ms(10_000), |world| world.report(node).unwrap().disk_trouble));
        });
        world.set_disk(node, DiskHealth::Sound);
    });
}
