//! Growth and drains. The referee checks that no change of members gives a zone a majority.

use embedps_protocol::{NodeInfo, NodeState};
use embedps_sim::{Plan, World, ms};

use crate::{assert_no_errors, tell};

const GRACE_MS: u64 = 2000;

fn in_three_zones(nodes: usize, replicas: u32) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.nodes, plan.zones, plan.workload.step) = (nodes, 3, ms(200));
        (plan.settings.shards, plan.settings.replicas, plan.settings.grace) = (6, replicas, ms(GRACE_MS));
    }
}

fn info(world: &World, node: usize) -> Option<NodeInfo> {
    world.map()?.nodes.get(&format!("n{node}").as_str().into()).cloned()
}

fn votes(world: &World, node: usize) -> bool {
    world.shards().into_iter().any(|shard| world.voters(shard).contains(&node))
}

#[test]
fn no_step_of_growing_or_shrinking_gives_a_zone_a_majority() {
    for (nodes, replicas) in [(3, 3), (6, 5)] {
        tell(in_three_zones(nodes, replicas), |world| {
            let new = Vec::from_iter((0..nodes).map(|_| world.add_node()));
            new.iter().for_each(|node| world.slow_disk(*node, ms(*node as u64 % 3 * 20)));
            assert!(world.run_until(ms(60_000), |world| new.iter().all(|node| votes(world, *node))));
            (0..nodes).for_each(|node| world.drain(node));
            assert!(world.run_until(ms(90_000), |world| !(0..nodes).any(|node| votes(world, node))));
        });
    }
}

#[test]
fn a_drained_node_returns_drained_unless_its_folder_is_empty() {
    type Step = fn(&mut World, usize);
    let absences: [(Step, Step, NodeState); 3] = [
        (World::pause, World::resume, NodeState::Draining),
        (World::power_off, World::start, NodeState::Draining),
        (World::wipe, World::start, NodeState::Active),
    ];
    tell(in_three_zones(6, 3), |world| {
        world.drain(5);
        world.settle();
        for (leave, come_back, state) in absences {
            leave(world, 5);
            assert!(world.run_until(ms(5 * GRACE_MS), |world| info(world, 5).is_none()));
            world.run_for(ms(GRACE_MS));
            come_back(world, 5);
            assert!(world.run_until(ms(10_000), |world| info(world, 5).is_some()));
            assert_eq!(info(world, 5).unwrap().state, state);
        }
    });
}

#[test]
fn a_node_that_was_added_and_never_restarted_stays_drained_through_a_pause() {
    tell(
        |plan| plan.settings.grace = ms(GRACE_MS),
        |world| {
            let added = world.add_node();
            assert!(world.run_until(ms(10_000), |world| info(world, added).is_some()));
            world.settle();
            world.drain(added);
            world.settle();
            world.pause(added);
            assert!(world.run_until(ms(5 * GRACE_MS), |world| info(world, added).is_none()));
            world.resume(added);
            assert!(world.run_until(ms(10_000), |world| info(world, added).is_some()));
            assert_eq!(info(world, added).unwrap().state, NodeState::Draining);
        },
    );
}

#[test]
fn a_node_that_dies_while_it_is_drained_is_given_up_and_stays_drained() {
    tell(in_three_zones(4, 3), |world| {
        world.drain(0);
        world.power_off(0);
        world.power_off(3);
        let is_given_up = |world: &World| !votes(world, 0) && !votes(world, 3);
        assert!(world.run_until(ms(20 * GRACE_MS), is_given_up), "a dead node stays a voter");
        world.run_for(ms(GRACE_MS));
        world.power_off(1);
        world.start(1);
        world.run_for(ms(10_000));
        assert_no_errors(world, |_| {});
        world.start(0);
        world.start(3);
        world.settle();
        assert_eq!(info(world, 0).unwrap().state, NodeState::Draining);
    });
}
