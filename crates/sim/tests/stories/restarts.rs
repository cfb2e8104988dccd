//! A node comes back, with the disk it had or with a worse one.

use embedps_protocol::{Durability, MAX_STALENESS, ReplicaReport, ShardId};
use embedps_sim::{DiskHealth, Host, Image, Moment, World, ms};

use crate::{SHARD, assert_no_errors, cast, recover_on_the_leader, short_log, tell};

/// Only A and B hold some pushes. B comes back without them while A is cut off.
fn the_hard_case(forget: impl Fn(&mut World, usize, Image)) {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            let without_c = world.isolate(&[c]);
            let old = world.snapshot(b);
            world.await_service(&[SHARD]);

            let without_a = world.isolate(&[a]);
            forget(world, b, old);
            world.start(b);
            world.mend(without_c);
            world.run_for(MAX_STALENESS);
            let since = world.now();
            for _ in 0..20 {
                world.run_for(ms(400));
                assert!(
                    !world.read_from(b, SHARD) && !world.read_from(c, SHARD),
                    "two that lack a push serve"
                );
            }
            let service = world.service(SHARD, since);
            assert!(service.pulls_served == 0 && service.pushes_saved == 0, "{service:?}");

            world.mend(without_a);
            world.await_service(&[SHARD]);
        },
    );
}

#[test]
fn two_that_lack_a_push_refuse_after_an_empty_disk() {
    the_hard_case(|world, b, _| world.wipe(b));
}

#[test]
fn two_that_lack_a_push_refuse_after_a_damaged_log() {
    the_hard_case(|world, b, _| world.damage_log(b));
}

#[test]
fn two_that_lack_a_push_refuse_after_an_old_disk() {
    the_hard_case(World::roll_back);
}

#[test]
fn two_that_lack_a_push_refuse_after_an_old_disk_and_a_reboot() {
    the_hard_case(|world, b, old| {
        world.roll_back(b, old);
        world.power_off(b);
    });
}

/// As above, but B has just had A's answer when A is cut off.
#[test]
fn hearing_of_a_push_is_not_holding_it() {
    tell(
        |_| (),
        |world| {
            let [a, b, c] = cast(world);
            world.cut(&[Host::Node(a)], &[Host::Node(c)], true, None);
            let old = world.snapshot(b);
            world.await_service(&[SHARD]);
            let term = world.replica(a, SHARD).unwrap().term;
            world.roll_back(b, old);
            world.power_off(b);
            world.start(b);
            assert!(
                world.run_until(ms(1000), |world| world.replica(b, SHARD).is_some_and(|it| it.term > term))
            );
            world.isolate(&[a]);
            for _ in 0..20 {
                world.run_for(ms(400));
                assert!(
                    !world.read_from(b, SHARD) && !world.read_from(c, SHARD),
                    "two that lack a push serve"
                );
            }
        },
    );
}

/// Of five, only A and B hold some entries. B forgets them and asks A, and then C syncs them.
#[test]
fn a_leader_does_not_count_what_a_recovering_replica_once_confirmed() {
    tell(
        |plan| (plan.nodes, plan.settings.replicas) = (5, 5),
        |world| {
            let a = world.leader(SHARD).unwrap();
            let [b, c, d, e] = [1, 2, 3, 4].map(|step| (a + step) % 5);
            let applied = |world: &World| world.replica(a, SHARD).unwrap().applied;
            let old = world.snapshot(b);
            [c, d, e].into_iter().for_each(|node| world.set_disk(node, DiskHealth::Hung));
            world.run_for(ms(200));
            let before = applied(world);
            assert!(world.replica(b, SHARD).unwrap().last.index > before);

            world.roll_back(b, old);
            world.power_off(b);
            world.start(b);
            world.run_for(ms(200));
            world.set_disk(c, DiskHealth::Sound);
            world.run_for(ms(500));
            assert_eq!(applied(world), before, "entries that two of five hold are committed");

            [d, e].into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
            world.await_service(&[SHARD]);
        },
    );
}

#[test]
fn the_whole_cluster_comes_back_from_a_power_cut() {
    for replicas in [1, 3, 5] {
        tell(
            |plan| {
                short_log(plan);
                (plan.nodes, plan.settings.replicas) = (replicas, replicas as u32);
            },
            |world| {
                world.await_moment(Moment::Acknowledged, ms(1000)).unwrap();
                (0..replicas).for_each(|node| world.power_off(node));
                for node in 0..replicas {
                    world.run_for(ms(700));
                    world.start(node);
                }
                world.await_service(&world.shards());
            },
        );
    }
}

#[test]
fn two_of_three_are_killed_and_one_restart_is_enough() {
    tell(
        |_| (),
        |world| {
            let [a, b, _] = cast(world);
            world.crash(a);
            world.crash(b);
            world.run_for(ms(3000));
            world.start(b);
            world.await_service(&world.shards());
            assert_eq!(world.report(b).unwrap().counters.full_recoveries, 0);
        },
    );
}

#[test]
fn one_restart_is_enough_even_if_the_log_has_moved_on() {
    tell(short_log, |world| {
        let [a, b, _] = cast(world);
        world.crash(b);
        world.run_for(ms(8000));
        world.crash(a);
        world.run_for(ms(1000));
        world.start(b);
        world.await_service(&world.shards());
        assert!(world.report(b).unwrap().counters.copies > 0);
    });
}

#[test]
fn a_damaged_checkpoint_is_replaced_from_the_others() {
    tell(short_log, |world| {
        let [leader, ..] = cast(world);
        world.run_for(ms(3000));
        world.damage_checkpoint(leader, SHARD);
        world.start(leader);
        world.settle();
        assert!(world.report(leader).unwrap().counters.copies > 0);
    });
}

/// A node learns in one batch of inputs that its checkpoint is damaged, and that the group has new members.
#[test]
fn a_replica_that_is_given_up_leaves_nothing_in_the_log() {
    tell(
        |plan| {
            short_log(plan);
            (plan.nodes, plan.settings.shards) = (4, 1);
        },
        |world| {
            // The catalog's checkpoint is one piece, so the first read finds the damage.
            let group = ShardId::CATALOG;
            world.run_for(ms(3000));
            let node = world.voters(group).into_iter().find(|it| world.leader(group) != Some(*it)).unwrap();
            world.damage_checkpoint(node, group);
            world.drain(node);
            world.run_for(ms(5000));
            assert!(!world.voters(group).contains(&node));

            // It hears that there is a newer map, and asks for it, while the read hangs.
            world.set_disk(node, DiskHealth::Hung);
            world.start(node);
            world.pause(node);
            world.run_for(ms(200));
            let others: Vec<_> = (0..4).filter(|it| *it != node).map(Host::Node).collect();
            world.cut(&others, &[Host::Node(node)], false, Some(world.now() + ms(50)));
            world.resume(node);

            // The damaged piece comes first, and the map behind it.
            world.pause(node);
            world.set_disk(node, DiskHealth::Sound);
            world.run_for(ms(100));
            world.resume(node);
            world.run_for(ms(100));
            assert!(world.replica(node, group).is_none());
            assert!(world.coverage().contains_key("damaged replica given up"));
        },
    );
}

#[test]
fn a_rolling_restart_costs_the_workers_no_error() {
    for durability in [Durability::Disk, Durability::Memory] {
        tell(
            |plan| plan.settings.durability = durability,
            |world| {
                assert_no_errors(world, |world| {
                    for node in 0..3 {
                        world.stop(node);
                        assert!(world.run_until(ms(1000), |world| !world.running().contains(&node)));
                        // It has handed over, so no shard waits for an election.
                        world.run_for(ms(20));
                        assert!(world.shards().into_iter().all(|shard| world.leader(shard).is_some()));
                        world.start(node);
                        world.settle();
                    }
                });
            },
        );
    }
}

#[test]
fn in_memory_any_two_of_five_may_crash() {
    tell(
        |plan| (plan.nodes, plan.settings.replicas, plan.settings.durability) = (5, 5, Durability::Memory),
        |world| {
            let [leader, _] = world.await_moment(Moment::Acknowledged, ms(1000)).unwrap();
            assert_no_errors(world, |world| {
                world.power_off(leader);
                world.power_off((leader + 1) % 5);
            });
        },
    );
}

/// The disk names nobody to ask, so only the mark or the others can give it away.
#[test]
fn a_disk_from_when_its_replica_was_alone_is_found_out_by_the_mark_or_by_the_others() {
    for reboots in [false, true] {
        tell(
            |plan| plan.settings.shards = 1,
            |world| {
                let [a, ..] = recover_on_the_leader(world);
                let is_alone = |it: ReplicaReport| it.fresh && it.members.voters.len() == 1;
                assert!(world.run_until(ms(1000), |world| world.replica(a, SHARD).is_some_and(is_alone)));
                let old = world.snapshot(a);
                world.settle();
                world.await_service(&[SHARD]);
                world.run_for(ms(1000));

                world.roll_back(a, old);
                if reboots {
                    world.power_off(a);
                } else {
                    world.isolate(&[a]);
                }
                world.start(a);
                assert!(!world.run_until(ms(4000), |world| world.replica(a, SHARD).is_some_and(is_alone)));
            },
        );
    }
}
