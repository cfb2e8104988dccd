//! Leadership that has to move though the other voters are, or have been, in poor shape.

use embedps_sim::{DiskHealth, World, ms};

use crate::{SHARD, cast, elections, tell};

/// For a second, in which the nodes freeze twice, as under a busy host or a CPU quota.
fn stutter(world: &mut World, nodes: &[usize]) {
    for _ in 0..2 {
        nodes.iter().for_each(|node| world.pause(*node));
        world.run_for(ms(130));
        nodes.iter().for_each(|node| world.resume(*node));
        world.run_for(ms(370));
    }
}

fn is_empty(world: &World, node: usize) -> bool {
    world.report(node).unwrap().replicas.is_empty()
}

#[test]
fn a_drain_ends_though_every_node_keeps_freezing() {
    tell(
        |plan| plan.nodes = 4,
        |world| {
            let nodes = world.running();
            (0..5).for_each(|_| stutter(world, &nodes));
            let leader = world.leader(SHARD).unwrap();
            world.drain(leader);
            let seconds = (0..120).position(|_| {
                stutter(world, &nodes);
                is_empty(world, leader)
            });
            assert!(seconds.is_some_and(|seconds| seconds < 20), "drained after {seconds:?} s");
        },
    );
}

#[test]
fn leadership_stays_put_when_every_node_keeps_freezing() {
    tell(
        |_| (),
        |world| {
            let (nodes, before) = (world.running(), elections(world));
            (0..60).for_each(|_| stutter(world, &nodes));
            assert!(elections(world) - before <= 12, "{} elections", elections(world) - before);
        },
    );
}

#[test]
fn a_drain_does_not_wait_for_a_leader_that_gave_way() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (4, 1),
        |world| {
            let [preferred, ..] = cast(world);
            world.set_disk(preferred, DiskHealth::Hung);
            assert!(world.run_until(ms(5000), |world| world.leader(SHARD).is_some_and(|it| it != preferred)));
            world.set_disk(preferred, DiskHealth::Sound);
            world.run_for(ms(1000));
            let (heir, began) = (cast(world)[0], world.now());
            world.drain(heir);
            assert!(world.run_until(ms(60_000), |world| is_empty(world, heir)));
            assert!(world.now() - began < ms(15_000), "drained after {:?}", world.now() - began);
        },
    );
}
