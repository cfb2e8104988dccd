//! One node is dead or stuck, and another reboots.

use std::time::Duration;

use embedps_protocol::peer::Lane;
use embedps_protocol::{Membership, ShardId};
use embedps_sim::{DiskHealth, Host, Plan, World, ms};

use crate::{SHARD, cast, short_log, tell};

const GRACE: Duration = ms(3000);

fn one_shard(plan: &mut Plan) {
    (plan.settings.shards, plan.settings.grace) = (1, GRACE);
}

fn await_voters(world: &mut World, count: usize) {
    let has_shrunk =
        |world: &World| [SHARD, ShardId::CATALOG].iter().all(|it| world.voters(*it).len() == count);
    assert!(world.run_until(GRACE * 3, has_shrunk), "a node that is given up stays a voter");
    world.run_for(ms(500));
}

fn reboot(world: &mut World, nodes: &[usize]) {
    nodes.iter().for_each(|node| world.power_off(*node));
    nodes.iter().for_each(|node| world.start(*node));
}

#[test]
fn the_survivors_of_a_node_that_is_given_up_get_over_reboots_and_an_old_disk() {
    tell(one_shard, |world| {
        let [dead, b, c] = cast(world);
        let old_disk = world.snapshot(b);
        world.power_off(dead);
        await_voters(world, 2);
        assert!(world.status().unwrap().problems.iter().any(|it| it.contains("was given up")));
        for nodes in [&[b][..], &[c], &[b, c]] {
            reboot(world, nodes);
            world.await_service(&[SHARD]);
        }
        world.roll_back(b, old_disk);
        world.start(b);
        world.await_service(&[SHARD]);
    });
}

/// This is what the grace period buys: a voter that had lost its vote at once could not stand in for the next.
#[test]
fn a_voter_that_returns_within_the_grace_period_makes_a_majority_at_once() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, GRACE * 20),
        |world| {
            let [lost, paused, _] = cast(world);
            world.pause(paused);
            world.run_for(GRACE * 10);
            world.destroy(lost);
            world.resume(paused);
            world.await_service(&[SHARD]);
            world.add_node();
        },
    );
}

/// One node is paused until it is given up. As it resumes, another loses its disk.
fn lose_one_of_two_voters(world: &mut World) {
    let [paused, b, _] = cast(world);
    world.pause(paused);
    await_voters(world, 2);
    world.wipe(b);
    world.resume(paused);
    world.start(b);
}

/// Open bug: A disk that is lost while a given-up node is rebuilt makes their shards refuse.
#[test]
#[should_panic(expected = "a shard gives the workers no service")]
fn a_shard_serves_though_a_disk_is_lost_as_a_given_up_node_returns() {
    tell(one_shard, |world| {
        lose_one_of_two_voters(world);
        world.await_service(&[SHARD]);
    });
}

#[test]
fn recover_loses_nothing_if_a_disk_is_lost_as_a_given_up_node_returns() {
    tell(one_shard, |world| {
        lose_one_of_two_voters(world);
        world.run_for(GRACE * 3);
        world.expect_refusal();
        world.recover_without_loss();
    });
}

/// B's node says that it has no replica, though its disk has lost nothing. If C and A went on for that, B would never know.
/// It would then vouch for an old disk of C's, as it must after any reboot beside a dead node.
#[test]
fn one_of_two_voters_that_was_only_mislaid_makes_no_old_majority_with_one_old_disk() {
    for is_unreadable in [false, true] {
        tell(one_shard, |world| {
            let [a, b, c] = cast(world);
            world.pause(a);
            await_voters(world, 2);
            world.crash(b);
            let (own_disk, old_disk) = (world.snapshot(b), world.snapshot(c));
            match is_unreadable {
                true => world.set_unreadable(b, Some(SHARD)),
                false => world.wipe(b),
            }
            world.start(b);
            world.run_until(ms(3000), |world| world.voters(SHARD) == [c]);
            world.power_off(b);
            world.resume(a);
            world.run_for(ms(5000));

            world.isolate(&[a]);
            world.set_unreadable(b, None);
            if !is_unreadable {
                world.roll_back(b, own_disk);
            }
            world.roll_back(c, old_disk);
            reboot(world, &[b, c]);
            world.run_for(ms(5000));
            world.read_from(b, SHARD);
            world.await_service(&[SHARD]);
        });
    }
}

#[test]
fn the_voters_fall_only_one_short_however_many_nodes_are_given_up() {
    let stage = |plan: &mut Plan| {
        one_shard(plan);
        (plan.nodes, plan.settings.replicas) = (5, 5);
    };
    tell(stage, |world| {
        (0..2).for_each(|node| world.crash(node));
        world.run_for(GRACE * 3);
        assert_eq!(world.voters(SHARD).len(), 4, "the voters are not one short");
    });
}

/// The catalog is elsewhere, and so can give the node up.
#[test]
fn a_voter_that_is_given_up_stays_while_the_rest_cannot_save_anything() {
    for disk_hangs in [true, false] {
        tell(
            |plan| (plan.nodes, plan.settings.shards, plan.settings.grace) = (6, 2, GRACE),
            |world| {
                let catalog = world.voters(ShardId::CATALOG);
                let is_apart = |shard: &_| world.voters(*shard).iter().all(|node| !catalog.contains(node));
                let shard = world.shards().into_iter().find(is_apart).unwrap();
                let leader = world.leader(shard).unwrap();
                let followers: Vec<_> = world.voters(shard).into_iter().filter(|it| *it != leader).collect();
                match disk_hangs {
                    true => world.set_disk(followers[0], DiskHealth::Hung),
                    false => (0..6).for_each(|node| world.cut_lane(node, followers[0], Lane::Log)),
                }
                world.crash(followers[1]);
                world.run_for(GRACE * 3);
                world.start(followers[1]);
                world.run_for(ms(2000));
                world.await_service(&[shard]);
            },
        );
    }
}

/// Without a pause, a removed voter that returns needs a copy.
#[test]
fn a_pause_of_repairs_keeps_a_dead_voter() {
    tell(one_shard, |world| {
        let [_, dead, _] = cast(world);
        world.set_repairs(Some(true), None);
        world.crash(dead);
        world.run_for(GRACE * 3);
        assert_eq!(world.voters(SHARD).len(), 3);
        world.set_repairs(Some(false), None);
        await_voters(world, 2);
    });
}

#[test]
fn where_the_survivors_cannot_trust_their_disks_status_names_recover_and_that_loses_nothing() {
    for has_power_failed in [false, true] {
        tell(one_shard, |world| {
            let [dead, b, c] = cast(world);
            world.destroy(dead);
            reboot(world, &[b, c][..1 + usize::from(has_power_failed)]);
            world.run_for(GRACE * 3);
            let problems = world.status().unwrap().problems;
            assert!(problems[0].contains("run `embedps recover`, which loses nothing if"), "{problems:?}");
            world.expect_refusal();
            world.add_node();
            world.recover_without_loss();
        });
    }
}

/// A and B have saved pushes without C. B forgets them, and A's appends do not get through.
#[test]
fn an_old_disk_fetches_the_pushes_that_only_a_stuck_replica_has() {
    tell(
        |plan| {
            (plan.settings.shards, plan.settings.grace, plan.limits.replication_bytes) =
                (1, ms(600_000), 2000)
        },
        |world| {
            let [a, b, c] = cast(world);
            let old_disk = world.snapshot(b);
            world.crash(c);
            world.run_for(ms(500));
            world.roll_back(b, old_disk);
            (0..3).for_each(|node| world.cut_lane(a, node, Lane::Log));
            [b, c].into_iter().for_each(|node| world.start(node));
            world.await_service(&[SHARD]);
            assert!(world.coverage().contains_key("recovery fetches a tail"));
        },
    );
}

/// As above, but A can no longer read them: its log has been cut, or its disk hangs.
#[test]
fn an_old_disk_copies_a_stuck_replica_that_has_the_pushes_only_in_its_rows() {
    for disk_hangs in [false, true] {
        let stage = |plan: &mut Plan| {
            (plan.settings.shards, plan.limits.log_cache_bytes) = (1, 1 << 10);
            if !disk_hangs {
                short_log(plan);
            }
        };
        tell(stage, |world| {
            let [a, b, c] = cast(world);
            let old_disk = world.snapshot(b);
            world.crash(c);
            world.run_for(ms(5000));
            world.roll_back(b, old_disk);
            match disk_hangs {
                true => world.set_disk(a, DiskHealth::Hung),
                false => (0..3).for_each(|node| world.cut_lane(a, node, Lane::Log)),
            }
            [b, c].into_iter().for_each(|node| world.start(node));
            world.await_service(&[SHARD]);
            assert!(world.coverage().contains_key("recovery takes a copy"));
        });
    }
}

#[test]
fn a_rebooted_replica_fetches_the_entries_that_a_leader_synced_before_its_disk_hung() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(600_000)),
        |world| {
            let [hung, rebooted, sound] = cast(world);
            world.power_off(rebooted);
            world.crash(sound);
            world.run_for(ms(300));
            world.set_disk(hung, DiskHealth::Hung);
            world.run_for(ms(3000));
            [rebooted, sound].into_iter().for_each(|node| world.start(node));
            world.await_service(&[SHARD]);
            assert!(world.coverage().contains_key("recovery fetches a tail"));
        },
    );
}

/// The old leader's last entries reached nobody, and nor do those of the next.
#[test]
fn a_rebooted_leader_takes_the_tail_of_its_stuck_successor_in_place_of_its_own() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(600_000)),
        |world| {
            let [rebooted, stuck, sound] = cast(world);
            let cuts =
                [stuck, sound].map(|it| world.cut(&[Host::Node(rebooted)], &[Host::Node(it)], false, None));
            world.run_for(ms(200));
            world.power_off(rebooted);
            cuts.into_iter().for_each(|cut| world.mend(cut));
            assert!(world.run_until(ms(5000), |world| world.leader(SHARD).is_some()));
            let stuck = world.leader(SHARD).unwrap();
            (0..3).for_each(|node| world.cut_lane(stuck, node, Lane::Log));
            world.run_for(ms(200));
            world.start(rebooted);
            world.await_service(&[SHARD]);
        },
    );
}

/// B confirms the removal of A, and leaves its machine before it hears that committed. A never hears of B's next life.
#[test]
fn a_stale_mark_from_the_moment_of_a_removal_makes_no_majority_with_the_removed_voter() {
    tell(one_shard, |world| {
        let [c, a, b] = cast(world);
        world.crash(a);
        let (removal, before) = await_removal(world, c);
        let holds_it = |world: &World| world.replica(b, SHARD).unwrap().last.index >= removal;
        assert!(world.run_until(ms(1000), holds_it));
        let cut = world.cut(&[Host::Node(c)], &[Host::Node(b)], false, None);
        world.run_for(ms(100));
        assert_eq!(world.replica(b, SHARD).unwrap().members, before);
        let left = world.move_away(b);
        world.mend(cut);
        world.start(b);
        world.await_service(&[SHARD]);
        world.run_for(ms(2000));

        world.crash(c);
        world.move_back(b, &left);
        world.start(a);
        for _ in 0..20 {
            world.run_for(ms(500));
            assert!(!world.read_from(a, SHARD) && !world.read_from(b, SHARD), "an old majority serves");
        }
    });
}

/// The removal is in the leader's log alone, and may be committed for all that anybody can tell after a crash.
#[test]
fn recover_loses_nothing_where_one_of_the_rest_is_lost_in_the_middle_of_a_removal() {
    tell(one_shard, |world| {
        let [c, a, b] = cast(world);
        world.crash(a);
        await_removal(world, c);
        world.destroy(b);
        world.run_for(ms(100));
        world.start(a);
        world.add_node();
        assert!(world.expect_refusal_if_stuck());
        world.recover_without_loss();
    });
}

/// The removed voter returns on its own disk or on an older one, and may not stand in for the one that is wiped.
#[test]
fn recover_loses_nothing_where_one_of_two_voters_is_wiped() {
    for is_disk_old in [false, true] {
        tell(one_shard, |world| {
            let [removed, wiped, _] = cast(world);
            let old_disk = world.snapshot(removed);
            world.run_for(ms(500));
            world.crash(removed);
            await_voters(world, 2);
            world.wipe(wiped);
            if is_disk_old {
                world.roll_back(removed, old_disk);
            }
            [SHARD, ShardId::CATALOG].into_iter().for_each(|group| world.expect_refusal_of(group));
            [removed, wiped].into_iter().for_each(|node| world.start(node));
            world.recover_without_loss();
        });
    }
}

/// The removal is in the leader's log alone, and the others go on without it. Then that one needs the voter that it meant to remove.
#[test]
fn a_voter_counts_again_once_its_removal_is_overwritten() {
    for restarts in [false, true] {
        tell(one_shard, |world| {
            let [c, a, b] = cast(world);
            world.crash(a);
            await_removal(world, c);
            let cut = world.isolate(&[c]);
            world.start(a);
            world.await_service(&[SHARD]);
            if restarts {
                world.crash(c);
                world.start(c);
            }
            world.mend(cut);
            world.run_for(ms(2000));

            // Only C can be elected, since A falls behind.
            world.crash(a);
            world.await_service(&[SHARD]);
            world.crash(b);
            world.start(a);
            world.await_service(&[SHARD]);
        });
    }
}

/// Runs until the leader has a removal at the end of its log. Returns its index, and the members before.
fn await_removal(world: &mut World, leader: usize) -> (u64, Membership) {
    let removals = |world: &World| world.coverage().get("given-up voter removed").copied();
    let last = |world: &World| world.replica(leader, SHARD).unwrap().last.index;
    loop {
        let (before, mut index) = (removals(world), 0);
        let is_proposed = |world: &World| {
            removals(world) > before || {
                index = last(world);
                false
            }
        };
        assert!(world.run_until(GRACE * 3, is_proposed), "a node that is given up stays a voter");
        if last(world) > index {
            return (last(world), world.replica(leader, SHARD).unwrap().members);
        }
    }
}

/// The node that does not hear it leads both the catalog and the shard. It is the only faulty one, and then it dies.
#[test]
fn a_voter_that_is_given_up_stays_while_another_voter_hears_it() {
    tell(one_shard, |world| {
        let deaf = world.leader(ShardId::CATALOG).unwrap();
        let unheard = (deaf + 1) % 3;
        world.cut(&[Host::Node(unheard)], &[Host::Node(deaf)], false, None);
        world.run_for(GRACE * 4);
        world.crash(deaf);
        world.await_service(&[SHARD]);
    });
}

#[test]
fn two_replicas_serve_though_one_has_rebooted_since_nothing_large_leaves_the_leader() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [leader, rebooted, _] = cast(world);
            world.power_off(rebooted);
            for lane in [Lane::Log, Lane::Copy] {
                (0..3).for_each(|node| world.cut_lane(leader, node, lane));
            }
            world.run_for(ms(100));
            world.start(rebooted);
            world.await_service(&[SHARD]);
        },
    );
}

#[test]
fn two_replicas_serve_though_one_has_rebooted_and_only_a_hung_disk_has_the_last_entries() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(600_000)),
        |world| {
            let [hung, rebooted, sound] = cast(world);
            world.power_off(rebooted);
            world.crash(sound);
            world.run_for(ms(300));
            world.crash(hung);
            world.start(hung);
            assert!(world.run_until(ms(1000), |world| world.replica(hung, SHARD).is_some()));
            world.set_disk(hung, DiskHealth::Hung);
            [rebooted, sound].into_iter().for_each(|node| world.start(node));
            world.await_service(&[SHARD]);
        },
    );
}

#[test]
fn while_status_says_healthy_the_followers_can_pass_entries_to_each_other() {
    tell(one_shard, |world| {
        let [leader, b, c] = cast(world);
        for lane in [Lane::Log, Lane::Copy] {
            world.cut_lane(b, c, lane);
            world.cut_lane(c, b, lane);
        }
        world.run_for(ms(20_000));
        if world.status().unwrap().healthy {
            world.crash(leader);
            world.await_service(&[SHARD]);
        }
    });
}
