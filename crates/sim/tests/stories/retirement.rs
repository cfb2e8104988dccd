//! `recover` has replaced sound replicas, and its one disk is lost before the first copy ends.

use embedps_protocol::{Durability, ShardId};
use embedps_sim::{DiskHealth, Host, Moment, Plan, World, ms};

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
