//! A node without a map is called on by a cluster that its seeds do not lead to.

use embedps_protocol::{ClusterId, Op, Settings, ShardId};
use embedps_sim::{Plan, World, ms};

use crate::former::await_empty;
use crate::{short_log, tell};

/// Every node has only itself in `--join` from now on, so no node is another's seed.
fn lose_the_seeds(world: &mut World) {
    for node in world.running() {
        world.set_join(node, &[&format!("n{node}")]);
        world.crash(node);
        world.start(node);
    }
    world.settle();
    world.await_service(&world.shards());
}

#[test]
fn wiped_voters_of_the_catalog_rejoin_through_recover() {
    for (nodes, wiped) in [(3, 2), (5, 2), (5, 3)] {
        tell(
            |plan| plan.nodes = nodes,
            |world| {
                lose_the_seeds(world);
                let lost = &world.voters(ShardId::CATALOG)[..wiped];
                lost.iter().for_each(|node| world.wipe(*node));
                world.expect_refusal();
                lost.iter().for_each(|node| world.start(*node));
                world.recover();
                let have_joined = |world: &World| lost.iter().all(|it| world.cluster_of(*it).is_some());
                assert!(world.run_until(ms(20_000), have_joined), "they stay out");
            },
        );
    }
}

/// `recover` keeps the tables that only checkpoints name, but hears of them only from nodes that have a map.
#[test]
fn a_node_that_has_lost_only_its_log_rejoins_while_the_catalog_is_down() {
    tell(
        |plan| {
            (plan.nodes, plan.settings.shards) = (5, 8);
            short_log(plan);
        },
        |world| {
            lose_the_seeds(world);
            let voters = world.voters(ShardId::CATALOG);
            let node = (0..5).find(|it| !voters.contains(it)).unwrap();
            world.run_for(ms(3000));
            voters.iter().for_each(|it| world.crash(*it));
            world.damage_log(node);
            world.start(node);
            assert!(world.run_until(ms(10_000), |world| world.cluster_of(node).is_some()), "it stays out");
        },
    );
}

/// The leader of so many calls only every 3.5 s, and this node holds nothing that others would call it for.
#[test]
fn init_does_not_slip_between_the_calls_of_a_large_cluster() {
    let mut plan = Plan::calm(0);
    (plan.nodes, plan.settings.shards) = (200, 1);
    let mut world = World::found(plan);
    let is_idle = |node: &usize| world.report(*node).unwrap().replicas.is_empty();
    let node = (3..200).rfind(is_idle).unwrap();
    world.wipe(node);
    world.set_join(node, &[&format!("n{node}")]);
    world.run_for(ms(10_000));
    world.start(node);
    let settings = Settings { replicas: 1, ..Plan::calm(0).settings };
    world.run_for(ms(3600));
    for _ in 0..150 {
        world.tell_as(node, false, Op::Init { cluster: ClusterId(7), nodes: 1, settings });
        world.run_for(ms(100));
        assert!(world.cluster_of(node) != Some(ClusterId(7)), "it has made a second cluster");
    }
}

/// A leader that was paused steps down only after some ticks. One of the two is paused again before that.
#[test]
fn two_calls_of_a_deposed_leader_with_a_pause_between_them_call_nobody_back() {
    for pauses_leader in [true, false] {
        tell(
            |plan| (plan.nodes, plan.settings.shards, plan.settings.grace) = (7, 1, ms(3000)),
            |world| {
                (0..2).for_each(|node| world.drain(node));
                world.settle();
                let away = world.leader(ShardId::CATALOG).unwrap();
                let voters = world.voters(ShardId::CATALOG);
                // The first three nodes are the seeds.
                let drained = voters.into_iter().find(|node| *node != away && *node >= 3).unwrap();
                let name = format!("n{drained}");
                // Or it would read of its successor as it wakes.
                let alone = world.isolate(&[away]);
                world.pause(away);
                world.run_for(ms(3000));
                world.drain(drained);
                await_empty(world, &name);
                world.wipe(drained);
                world.set_join(drained, &[&name]);
                let cut = world.isolate(&[away, drained]);
                world.mend(alone);
                world.start(drained);
                world.resume(away);
                let paused = if pauses_leader { away } else { drained };
                for _ in 0..4 {
                    world.run_for(ms(40));
                    world.pause(paused);
                    world.run_for(ms(2100));
                    world.resume(paused);
                }
                world.run_for(ms(3000));
                assert!(world.cluster_of(drained).is_none(), "it is called back");
                world.mend(cut);
                world.destroy(drained);
            },
        );
    }
}
