//! `recover` has replaced sound replicas, and its one disk is lost before the first copy ends.

use embedps_protocol::{Durability, ShardId};
use embedps_sim::{DiskHealth, Host, Moment, Plan, World, ms};

use crate::regrowth::five_replicas;
use crate::{SHARD, cast, tell};

/// No checkpoint is written in passing, so the pushes are only in the logs.
fn stage(plan: &mut Plan, durability: Durability) {
    (plan.settings.shards, plan.settings.durability) = (1, durability);
    (plan.limits.checkpoint_period, plan.limits.min_checkpoint_log_bytes) = (ms(3_600_000), 1 << 30);
    plan.limits.log_bytes = 1 << 32;
}

/// Keeps the workers away from now on, stops both followers, and starts the shard anew on the leader. Returns the [`cast`].
fn replace_the_followers(world: &mut World) -> [usize; 3] {
    let nodes @ [a, followers @ ..] = cast(world);
    world.await_moment(Moment::Acknowledged, ms(1000)).unwrap();
    // Requests only, so that this acknowledgement arrives.
    world.cut(&[0, 1].map(Host::Worker), &nodes.map(Host::Node), false, None);
    for node in followers {
        match world.map().unwrap().settings.durability {
            Durability::Disk => world.crash(node),
            Durability::Memory => world.stop(node),
        }
    }
    assert!(world.run_until(ms(10_000), |world| followers.iter().all(|it| !world.running().contains(it))));
    world.recover_by_force(a, SHARD);
    nodes
}

fn count(world: &World, path: &str) -> u64 {
    world.coverage().get(path).copied().unwrap_or(0)
}

/// The run's last check then requires every acknowledged push.
fn lose_the_new_history(world: &mut World, node: usize) {
    assert_eq!(world.voters(SHARD), [node], "the shard regrows too soon for this story");
    world.wipe(node);
    world.expect_refusal_of(SHARD);
    world.start(node);
    world.run_for(ms(3000));
    assert!(world.leader(SHARD).is_none(), "a replaced history serves again");
    world.recover_without_loss();
}

/// The shard is to move to two new nodes, which are down. So the map shows no place for the old replicas.
fn replace_replicas_that_are_to_move_away(world: &mut World) {
    let new = [(); 2].map(|()| world.add_node());
    assert!(world.run_until(ms(5000), |world| world.map().unwrap().nodes.len() == 5));
    new.into_iter().for_each(|node| world.crash(node));
    let [_, followers @ ..] = cast(world);
    followers.into_iter().for_each(|node| world.drain(node));
    let has_new_target = |world: &World| {
        let (map, old) = (world.map().unwrap(), followers.map(|node| world.report(node).unwrap().address));
        map.placement(SHARD).unwrap().target.iter().all(|node| !old.contains(node))
    };
    assert!(world.run_until(ms(5000), has_new_target));

    let [a, followers @ ..] = replace_the_followers(world);
    followers.into_iter().for_each(|node| world.start(node));
    let is_recorded =
        |world: &World| world.map().unwrap().placement(SHARD).unwrap().members.voters.len() == 1;
    assert!(world.run_until(ms(10_000), is_recorded));
    world.run_for(ms(500));
    // A change to the map is when a node looks for checkpoints that it can delete.
    world.set_repairs(Some(false), None);
    world.run_for(ms(500));
    for node in followers {
        let report = world.report(node).unwrap();
        assert!(world.replica(node, SHARD).is_none(), "a replaced replica stays in the node's log");
        assert!(report.relics.iter().any(|it| it.shard == SHARD), "a copy is deleted for one disk");
        world.crash(node);
        world.start(node);
    }
    assert!(world.run_until(ms(10_000), |world| world.leader(ShardId::CATALOG).is_some()));
    lose_the_new_history(world, a);

    world.mend_all();
    world.settle();
    world.run_for(ms(1000));
    let relics = followers.map(|node| world.report(node).unwrap().relics);
    assert!(relics.iter().flatten().all(|it| it.shard != SHARD), "a copy is kept for ever");
}

#[test]
fn replaced_replicas_that_come_back_keep_their_rows_until_the_shard_has_a_majority() {
    for durability in [Durability::Disk, Durability::Memory] {
        tell(|plan| stage(plan, durability), replace_replicas_that_are_to_move_away);
    }
}

#[test]
fn replaced_replicas_that_restart_before_their_last_checkpoint_keep_their_rows_and_serve_nothing() {
    tell(
        |plan| {
            stage(plan, Durability::Disk);
            (plan.limits.piece_bytes, plan.weather.disk_delay) = (256, ms(5));
        },
        |world| {
            let [a, followers @ ..] = replace_the_followers(world);
            followers.into_iter().for_each(|node| world.start(node));
            assert!(world.run_until(ms(10_000), |world| count(world, "replica retires") == 2));
            world.run_for(ms(40));
            assert_eq!(count(world, "retired replica leaves its checkpoint"), 0, "too late for this story");
            for node in followers {
                world.crash(node);
                world.start(node);
            }
            lose_the_new_history(world, a);
        },
    );
}

/// If every ID in its log counted as a new row for good, they would be several times its limit.
#[test]
fn a_replaced_replica_that_restarts_has_room_to_replay_its_log() {
    tell(
        |plan| {
            stage(plan, Durability::Disk);
            (plan.weather.disk_delay, plan.limits.overdraft_bytes, plan.stripes) = (ms(5), 0, [1; 3]);
            plan.workload.model_rows = 2000;
        },
        |world| {
            world.run_for(ms(20_000));
            let [a, followers @ ..] = replace_the_followers(world);
            let used = world.report(a).unwrap().row_bytes;
            followers.into_iter().for_each(|node| world.start(node));
            assert!(world.run_until(ms(10_000), |world| count(world, "replica retires") == 2));
            world.run_for(ms(40));
            assert_eq!(count(world, "retired replica leaves its checkpoint"), 0, "too late for this story");
            for node in followers {
                world.crash(node);
                world.set_memory_limit(node, used * 3 / 2);
                world.start(node);
            }
            let has_retired = |world: &World| count(world, "retired replica leaves its checkpoint") == 2;
            assert!(world.run_until(ms(20_000), has_retired), "a replica waits for room that it has");
        },
    );
}

/// The second `recover` applies that entry. Its plan was drawn without it, and must be carried out all the same.
#[test]
fn a_lost_history_that_is_only_in_the_catalogs_log_does_not_stop_the_next_recover() {
    tell(
        |plan| stage(plan, Durability::Disk),
        |world| {
            let survivor = world.leader(ShardId::CATALOG).unwrap();
            let others @ [chosen, _] = [1, 2].map(|step| (survivor + step) % 3);
            world.cut(&[0, 1].map(Host::Worker), &[0, 1, 2].map(Host::Node), false, None);
            world.run_for(ms(200));
            world.recover_by_force(chosen, SHARD);
            others.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Hung));
            world.run_for(ms(2000));
            let listed = world.map().unwrap().placement(SHARD).unwrap().members.voters.len();
            assert_eq!(listed, 3, "the catalog commits it too soon for this story");
            for node in others {
                world.wipe(node);
                world.set_disk(node, DiskHealth::Sound);
            }
            [SHARD, ShardId::CATALOG].into_iter().for_each(|group| world.expect_refusal_of(group));
            world.recover_without_loss();
        },
    );
}

/// Node 0 misses pushes, and is all that the operator sees. The others are stopped, and the workers are kept away.
fn start_five_anew_from_one_that_lags(world: &mut World) {
    world.settle();
    let behind = world.isolate(&[0]);
    world.run_for(ms(3000));
    world.await_service(&[SHARD]);
    world.cut(&[0, 1].map(Host::Worker), &[0, 1, 2, 3, 4].map(Host::Node), false, None);
    world.run_for(ms(500));
    (1..5).for_each(|node| world.stop(node));
    assert!(world.run_until(ms(10_000), |world| world.running() == [0]));
    world.mend(behind);
    [ShardId::CATALOG, SHARD].into_iter().for_each(|group| world.recover_by_force(0, group));
}

/// Its copy would make two of five, and take the place of the last checkpoint that has every push.
#[test]
fn of_five_a_checkpoint_with_more_pushes_outlives_the_first_copy() {
    for durability in [Durability::Disk, Durability::Memory] {
        let stage = |plan: &mut Plan| {
            five_replicas(plan);
            stage(plan, durability);
        };
        tell(stage, |world| {
            start_five_anew_from_one_that_lags(world);
            (2..5).for_each(|node| world.wipe(node));
            world.start(1);
            world.run_for(ms(10_000));
            let updates = |node| world.replica(node, SHARD).unwrap().updates;
            assert_eq!(updates(1), updates(0), "the copy is too slow for this story");

            world.wipe(0);
            [SHARD, ShardId::CATALOG].into_iter().for_each(|group| world.expect_refusal_of(group));
            world.recover_without_loss();
        });
    }
}

/// Each spares its checkpoint for the lack of the other, and the first does so for longer than the grace period.
#[test]
fn of_five_two_copies_together_replace_checkpoints_with_more_pushes() {
    let stage = |plan: &mut Plan| {
        five_replicas(plan);
        plan.settings.grace = ms(3000);
    };
    tell(stage, |world| {
        start_five_anew_from_one_that_lags(world);
        world.begin_epoch(SHARD);
        world.start(1);
        world.run_for(ms(10_000));
        world.start(2);
        assert!(
            world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 3),
            "the shard never regrows"
        );
    });
}

/// The followers' disks have no room for their last checkpoints.
fn retire_without_room(world: &mut World) -> [usize; 3] {
    let nodes @ [_, followers @ ..] = replace_the_followers(world);
    for node in followers {
        world.set_disk(node, DiskHealth::Cramped);
        world.start(node);
    }
    world.run_for(ms(10_000));
    assert_eq!(
        (count(world, "replica retires"), count(world, "retired replica leaves its checkpoint")),
        (2, 0)
    );
    nodes
}

#[test]
fn a_replica_without_room_to_retire_is_named_and_goes_once_the_others_are_a_majority() {
    tell(
        |plan| stage(plan, Durability::Disk),
        |world| {
            let [_, b, c] = retire_without_room(world);
            let (problems, cramped) = (world.status().unwrap().problems, world.report(b).unwrap().address);
            let is_named = |it: &String| it.contains("disk") && it.contains(&cramped.to_string());
            assert!(problems.iter().any(is_named), "status hides the full disk: {problems:?}");
            let retiring = world.replica(c, SHARD).unwrap().id;
            world.set_disk(b, DiskHealth::Sound);
            assert!(world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 2));
            assert!(
                world.run_until(ms(5000), |world| world.replica(c, SHARD).is_none_or(|it| it.id != retiring))
            );
        },
    );
}

#[test]
fn recover_starts_from_a_replica_that_is_still_retiring() {
    tell(
        |plan| stage(plan, Durability::Disk),
        |world| {
            let [a, followers @ ..] = retire_without_room(world);
            world.wipe(a);
            let best =
                followers.into_iter().max_by_key(|node| world.replica(*node, SHARD).unwrap().last).unwrap();
            world.set_disk(best, DiskHealth::Sound);
            world.recover_by_force(best, SHARD);
            assert_eq!(count(world, "retired replica leaves its checkpoint"), 0, "too late for this story");
        },
    );
}
