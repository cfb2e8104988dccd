//! A small node has room for one piece at a time, so its copies take turns.

use embedps_protocol::{Durability, ReplicaReport};
use embedps_sim::{Plan, World, ms};

use crate::{cast, tell};

const SHARDS: u32 = 12;

fn rebuild_a_node(durability: Durability) {
    let small_nodes = |plan: &mut Plan| {
        (plan.settings.durability, plan.settings.shards) = (durability, SHARDS);
        (plan.limits.piece_bytes, plan.limits.all_piece_bytes) = (1 << 20, 1);
    };
    tell(small_nodes, |world| {
        let [.., node] = cast(world);
        world.wipe(node);
        world.start(node);
        let is_back = |it: ReplicaReport| it.fresh && it.members.is_voter(it.id);
        let is_rebuilt =
            |world: &World| world.shards().into_iter().all(|it| world.replica(node, it).is_some_and(is_back));
        assert!(world.run_until(ms(5000), is_rebuilt), "copies that have ended hold up the next");
    });
}

#[test]
fn in_memory_a_copy_that_has_ended_makes_room_for_the_next() {
    rebuild_a_node(Durability::Memory);
}

#[test]
fn on_disk_a_copy_that_has_ended_makes_room_for_the_next() {
    rebuild_a_node(Durability::Disk);
}
