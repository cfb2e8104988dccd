//! Replicas move: to replace a dead node, to fill a new one, or to empty an old one.

use embedps_protocol::{Answer, Durability, Op, Phase, ShardId};
use embedps_sim::{Moment, Plan, World, ms};
use embedps_table::{Init, Optimizer, TableSpec};

use crate::{SHARD, assert_no_errors, cast, short_log, tell};

/// One shard with spare nodes, whose copy takes about a second.
fn slow_rebuild(plan: &mut Plan) {
    short_log(plan);
    (plan.nodes, plan.settings.shards, plan.settings.grace) = (6, 1, ms(2000));
    plan.limits.copy_bytes_per_s = 8000;
}

/// Destroys a follower, and runs until its replacement is half way through its copy. Returns source and target.
fn begin_rebuild(world: &mut World) -> [usize; 2] {
    let [_, follower, _] = cast(world);
    world.destroy(follower);
    loop {
        let [source, target] = world.await_moment(Moment::Copying, ms(10_000)).expect("a rebuild begins");
        if world.replica(target, SHARD).is_some_and(|it| it.phase == Phase::Copying && it.row_bytes > 0) {
            return [source, target];
        }
    }
}

fn restart(world: &mut World, node: usize) {
    world.crash(node);
    world.run_for(ms(1000));
    world.start(node);
}

fn replicas_on(world: &World, node: usize) -> usize {
    world.shards().into_iter().filter(|shard| world.replica(node, *shard).is_some()).count()
}

#[test]
fn a_dead_node_is_rebuilt_elsewhere_under_load() {
    tell(slow_rebuild, |world| {
        assert_no_errors(world, |world| {
            begin_rebuild(world);
            world.settle();
        });
    });
}

#[test]
fn a_rebuild_ends_though_the_log_has_room_for_no_entry() {
    let stage = |plan: &mut Plan| {
        slow_rebuild(plan);
        (plan.settings.durability, plan.limits.log_cache_bytes) = (Durability::Memory, 1);
        (plan.workload.step, plan.limits.copy_bytes_per_s) = (ms(10), 2000);
    };
    tell(stage, |world| {
        let [_, target] = begin_rebuild(world);
        assert!(
            world.run_until(ms(30_000), |world| world.voters(SHARD).contains(&target)),
            "the rebuild never ends"
        );
    });
}

#[test]
fn a_rebuild_survives_the_loss_of_its_source() {
    tell(slow_rebuild, |world| {
        let [source, _] = begin_rebuild(world);
        restart(world, source);
    });
}

#[test]
fn a_rebuild_survives_the_loss_of_its_leader() {
    tell(slow_rebuild, |world| {
        begin_rebuild(world);
        restart(world, world.leader(SHARD).unwrap());
    });
}

#[test]
fn a_rebuild_survives_the_loss_of_its_target() {
    tell(slow_rebuild, |world| {
        let [_, target] = begin_rebuild(world);
        restart(world, target);
    });
}

#[test]
fn a_rebuild_survives_a_reboot_of_its_target() {
    tell(slow_rebuild, |world| {
        // It cannot prove its disk current, and the voter that it replaces will never answer.
        let [_, target] = begin_rebuild(world);
        world.power_off(target);
        world.start(target);
        world.settle();
    });
}

#[test]
fn a_rebuild_whose_target_stays_away_goes_elsewhere() {
    tell(slow_rebuild, |world| {
        let [_, target] = begin_rebuild(world);
        world.crash(target);
        world.eventually(|world| {
            let (voters, running) = (world.voters(SHARD), world.running());
            let is_whole = voters.len() == 3 && voters.iter().all(|node| running.contains(node));
            is_whole.then_some(()).ok_or(format!("the voters stay as they are: {voters:?}"))
        });
    });
}

#[test]
fn a_new_node_takes_its_share() {
    tell(
        |plan| plan.settings.shards = 8,
        |world| {
            assert_no_errors(world, |world| {
                let node = world.add_node();
                world.eventually(|world| match replicas_on(world, node) {
                    5..=7 => Ok(()),
                    count => Err(format!("a new node gets no fair share: {count} of 24 replicas")),
                });
                world.settle();
            });
        },
    );
}

#[test]
fn a_drained_node_can_be_taken_away() {
    tell(
        |plan| plan.nodes = 4,
        |world| {
            let [leader, ..] = cast(world);
            assert_no_errors(world, |world| {
                world.drain(leader);
                world.settle();
                assert!(world.report(leader).unwrap().replicas.is_empty());
                world.destroy(leader);
            });
        },
    );
}

#[test]
fn the_loss_of_a_zone_stops_no_shard() {
    tell(
        |plan| (plan.nodes, plan.zones, plan.settings.shards) = (7, 3, 8),
        |world| assert_no_errors(world, |world| [0, 3, 6].into_iter().for_each(|node| world.power_off(node))),
    );
}

/// Large enough for pushes to be relayed and announcements to be stretched.
#[test]
fn a_large_cluster_repairs_the_loss_of_a_zone() {
    let mut plan = Plan::calm(0);
    (plan.nodes, plan.zones, plan.settings.shards, plan.settings.grace) = (40, 4, 40, ms(5000));
    plan.workload.step = ms(300);
    let mut world = World::found(plan);
    assert_no_errors(&mut world, |world| {
        (0..40).step_by(4).for_each(|node| world.destroy(node));
        world.settle();
    });
    world.finish();
    assert!(world.coverage().contains_key("push answered through a relay"));
}

#[test]
fn the_nodes_in_join_find_the_cluster_again_after_all_coming_back_empty() {
    tell(
        |plan| plan.nodes = 6,
        |world| {
            (0..3).for_each(|node| world.drain(node));
            world.settle();
            world.run_for(ms(10_000));
            (0..3).for_each(|node| world.wipe(node));
        },
    );
}

#[test]
fn others_move_away_from_a_hot_shard_and_then_all_stays_put_even_under_a_new_catalog_leader() {
    let stage = |plan: &mut Plan| {
        (plan.nodes, plan.settings.shards, plan.limits.hot_rows_per_s) = (6, 16, 1000);
        (plan.workload.hot_shard, plan.workload.workers) = (true, 3);
    };
    tell(stage, |world| {
        let hot = cast(world);
        assert_eq!(hot.map(|node| replicas_on(world, node)), [8; 3]);
        assert_no_errors(world, |world| world.run_for(ms(25_000)));
        world.settle();
        assert_eq!((cast(world), hot.map(|node| replicas_on(world, node))), (hot, [6; 3]));
        assert_eq!(world.shards().into_iter().filter(|it| world.leader(*it) == Some(hot[0])).count(), 1);

        let placed = world.map().unwrap().shards.clone();
        restart(world, world.leader(ShardId::CATALOG).unwrap());
        world.run_for(ms(20_000));
        assert_eq!(world.map().unwrap().shards, placed);
    });
}

#[test]
fn tables_that_are_created_in_a_row_share_their_entries_in_a_shard() {
    tell(
        |plan| plan.workload.step = ms(500),
        |world| {
            let (catalog, leader) = (world.leader(ShardId::CATALOG).unwrap(), world.leader(SHARD).unwrap());
            let before = world.replica(leader, SHARD).unwrap().last.index;
            for number in 0..100 {
                let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0).into();
                let answer = world.ask(catalog, Op::CreateTable { name: format!("t{number}"), spec });
                assert!(matches!(answer, Some(Ok(Answer::Table { .. }))), "{answer:?}");
            }
            world.run_for(ms(200));
            let entries = world.replica(leader, SHARD).unwrap().last.index - before;
            assert!(entries < 40, "{entries} entries");
        },
    );
}

#[test]
fn a_node_without_time_to_spare_is_given_less_work() {
    let stage = |plan: &mut Plan| {
        (plan.nodes, plan.settings.shards, plan.workload.workers) = (3, 6, 3);
        // Its delay is no reason here to vote it out.
        plan.limits.slow_margin = ms(3_600_000);
    };
    tell(stage, |world| {
        world.slow_down(1, 90);
        let leads = |world: &World| world.shards().into_iter().any(|shard| world.leader(shard) == Some(1));
        assert!(world.run_until(ms(15_000), |world| !leads(world)));
    });
}
