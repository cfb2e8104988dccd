//! Damage on the disk costs no more than it must.

use embedps_protocol::{Durability, ReplicaReport};
use embedps_sim::{DiskHealth, World, ms};

use crate::{SHARD, cast, tell};

/// Both replicas that have a push find its entry damaged, as they read it for the third. Their rows still have it.
#[test]
fn a_damaged_entry_does_not_cost_the_rows_that_have_it() {
    tell(
        |plan| plan.limits.log_cache_bytes = 1 << 10,
        |world| {
            let [a, b, away] = cast(world);
            let end_of_log = |world: &World| world.replica(a, SHARD).unwrap().applied;
            let before = end_of_log(world);
            world.crash(away);
            world.run_for(ms(20_000));
            let missed = before.midpoint(end_of_log(world));
            [a, b].into_iter().for_each(|node| world.damage_entry_at(node, SHARD, missed));
            let ids = [a, b].map(|node| world.replica(node, SHARD).unwrap().id);
            world.start(away);
            world.settle();
            let now = [a, b].map(|node| world.replica(node, SHARD).unwrap().id);
            assert_eq!(now, ids, "a replica with sound rows was given up");
            assert!(world.coverage().contains_key("damaged entry replaced by a checkpoint"));
        },
    );
}

/// No disk has room for a checkpoint. Each node crashes in turn, and the third crash would be the end of the rows.
#[test]
fn in_memory_a_lost_replica_is_rebuilt_without_room_for_a_checkpoint() {
    tell(
        |plan| plan.settings.durability = Durability::Memory,
        |world| {
            let nodes = cast(world);
            nodes.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Cramped));
            for node in nodes {
                world.crash(node);
                world.start(node);
                let is_rebuilt = |world: &World| {
                    let is_back = |it: ReplicaReport| it.fresh && it.members.is_voter(it.id);
                    world.shards().into_iter().all(|shard| world.replica(node, shard).is_some_and(is_back))
                };
                assert!(world.run_until(ms(30_000), is_rebuilt), "the replica is not rebuilt");
            }
        },
    );
}

#[test]
fn a_move_waits_for_room_for_a_checkpoint_and_says_so() {
    tell(
        |plan| plan.settings.durability = Durability::Memory,
        |world| {
            let [.., leaving] = cast(world);
            let new = world.add_node();
            world.set_disk(new, DiskHealth::Cramped);
            // Once the node has found out, the drain would be refused.
            world.drain(leaving);
            world.run_for(ms(5000));
            assert!(!world.voters(SHARD).contains(&new));
            let problems = world.status().unwrap().problems;
            assert!(problems.iter().any(|it| it.contains("no room for its checkpoint")), "{problems:?}");
            world.set_disk(new, DiskHealth::Sound);
        },
    );
}
