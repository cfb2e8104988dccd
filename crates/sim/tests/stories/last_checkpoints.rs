//! In memory mode a repair does not wait for room on a disk. `recover` must find a checkpoint all the same.

use embedps_protocol::{Durability, ReplicaReport};
use embedps_sim::{DiskHealth, Plan, World, ms};

use crate::{SHARD, cast, tell};

fn in_memory(plan: &mut Plan) {
    (plan.settings.durability, plan.settings.grace) = (Durability::Memory, ms(5000));
    (plan.settings.shards, plan.limits.checkpoint_period) = (1, ms(4000));
}

fn is_named(world: &World, node: usize) -> bool {
    world.report(node).is_some_and(|it| it.copy_lacks_room)
}

/// All disks are full. Two nodes return empty, and the third is given up and replaced before it returns.
fn replace_the_last_with_a_checkpoint(fail: fn(&mut World, usize), mend: fn(&mut World, usize)) {
    tell(in_memory, |world| {
        let old @ [one, other, last] = cast(world);
        assert!(
            world.run_until(ms(30_000), |world| old.iter().all(|node| world.has_checkpoint(*node, SHARD)))
        );
        for node in [one, other] {
            world.crash(node);
            world.put_back_checkpoint(node, SHARD, &Default::default());
            world.set_disk(node, DiskHealth::Cramped);
            world.start(node);
            await_voter(world, node);
        }
        fail(world, last);
        assert!(world.run_until(ms(30_000), |world| world.voters(SHARD).len() == 2));
        let new = world.add_node();
        world.set_disk(new, DiskHealth::Cramped);
        await_voter(world, new);
        mend(world, last);
        world.run_for(ms(5000));
        let voters = [one, other, new];
        assert!(!voters.iter().any(|node| world.has_checkpoint(*node, SHARD)));
        assert!(world.has_checkpoint(last, SHARD), "the shard's last checkpoint is deleted");
        assert!(voters.iter().all(|node| is_named(world, *node)), "nobody is told");

        voters.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
        let is_mended =
            |world: &World| voters.iter().all(|it| world.has_checkpoint(*it, SHARD) && !is_named(world, *it));
        assert!(world.run_until(ms(60_000), is_mended));
        assert!(world.run_until(ms(5000), |world| !world.has_checkpoint(last, SHARD)), "a useless one stays");
    });
}

fn await_voter(world: &mut World, node: usize) {
    let is_back = |it: ReplicaReport| it.fresh && it.members.is_voter(it.id);
    let is_rebuilt = |world: &World| world.replica(node, SHARD).is_some_and(is_back);
    assert!(world.run_until(ms(30_000), is_rebuilt), "the repair waits for the disk");
    world.run_for(ms(1000));
}

#[test]
fn a_crashed_node_keeps_its_checkpoint_until_a_successor_has_one() {
    replace_the_last_with_a_checkpoint(World::crash, World::start);
}

#[test]
fn a_paused_node_keeps_its_checkpoint_until_a_successor_has_one() {
    replace_the_last_with_a_checkpoint(World::pause, World::resume);
}

/// Its log spoke for it, and went when a new replica took its place. That one has found no room for a checkpoint of its own.
#[test]
fn a_checkpoint_that_could_not_be_read_is_kept_until_a_successor_has_one() {
    let rebuild_and_pause = |world: &mut World, node| {
        world.stop(node);
        assert!(world.run_until(ms(30_000), |world| !world.running().contains(&node)));
        world.set_unreadable(node, Some(SHARD));
        world.set_disk(node, DiskHealth::Cramped);
        world.start(node);
        await_voter(world, node);
        world.pause(node);
    };
    replace_the_last_with_a_checkpoint(rebuild_and_pause, World::resume);
}

/// A disk that fills up keeps the checkpoint that it had.
#[test]
fn the_newest_checkpoint_does_not_give_way_to_old_ones_on_full_disks() {
    tell(in_memory, |world| {
        let old @ [one, other, last] = cast(world);
        assert!(
            world.run_until(ms(30_000), |world| old.iter().all(|node| world.has_checkpoint(*node, SHARD)))
        );
        [one, other].into_iter().for_each(|node| world.set_disk(node, DiskHealth::Cramped));
        world.run_for(ms(10_000));
        world.crash(last);
        assert!(world.run_until(ms(30_000), |world| world.voters(SHARD).len() == 2));
        let new = world.add_node();
        world.set_disk(new, DiskHealth::Cramped);
        await_voter(world, new);
        world.start(last);
        let is_deleted = |world: &World| !world.has_checkpoint(last, SHARD);
        assert!(!world.run_until(ms(5000), is_deleted), "`recover` would go further back than it must");

        [one, other, new].into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
        assert!(world.run_until(ms(60_000), is_deleted), "a useless one stays");
    });
}

#[test]
fn a_repair_goes_to_the_disk_that_has_room() {
    let five_nodes = |plan: &mut Plan| {
        in_memory(plan);
        (plan.nodes, plan.settings.shards) = (5, 10);
    };
    for nth in 0..2 {
        tell(five_nodes, |world| {
            let voters @ [.., lost] = cast(world);
            let others = Vec::from_iter((0..5).filter(|node| !voters.contains(node)));
            let (full, roomy) = (others[nth], others[1 - nth]);
            world.set_disk(full, DiskHealth::Cramped);
            world.run_for(ms(10_000));
            world.crash(lost);
            let successor = |world: &World| world.voters(SHARD).into_iter().find(|it| others.contains(it));
            assert!(world.run_until(ms(60_000), |world| successor(world).is_some()));
            assert_eq!(successor(world), Some(roomy));
            assert!(world.has_checkpoint(roomy, SHARD));
        });
    }
}
