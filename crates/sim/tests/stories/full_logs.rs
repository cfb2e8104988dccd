//! Logs that take pushes only as fast as checkpoints make room.

use std::time::Duration;

use embedps_sim::{DiskHealth, Plan, World, ms};

use crate::{SHARD, cast, short_log, tell};

const WORKERS: usize = 8;

/// The rows take several times the log, and the workers offer about three times what is saved.
fn full_logs(plan: &mut Plan) {
    short_log(plan);
    (plan.settings.shards, plan.workload.step, plan.workload.workers) = (6, ms(200), WORKERS);
    (plan.workload.model_rows, plan.weather.rows_delay) = (5000, ms(10));
    plan.client_limits.max_unacknowledged = 64;
    let limits = &mut plan.limits;
    (limits.piece_bytes, limits.log_cache_bytes, limits.checkpoint_period) = (1 << 10, 20 << 10, ms(45_000));
    (limits.replication_bytes, limits.flight_bytes) = (2000, 1000);
}

fn copies(world: &World) -> u64 {
    world.running().into_iter().map(|node| world.report(node).unwrap().counters.copies).sum()
}

fn are_all_fresh(world: &World) -> bool {
    let is_fresh = |node, shard| world.replica(node, shard).is_some_and(|it| it.fresh);
    world.shards().into_iter().all(|shard| (0..3).all(|node| is_fresh(node, shard)))
}

/// Returns how many pushes were sent and saved in this time.
fn run_with_full_logs(world: &mut World, span: Duration) -> usize {
    let full_ticks =
        |world: &World| world.coverage().get("pushes wait for checkpoints").copied().unwrap_or(0);
    let (since, before) = (world.now(), full_ticks(world));
    world.run_for(span);
    let full = u128::from(full_ticks(world) - before);
    assert!(full > span.as_millis() / 25 / 4, "the story needs full logs, and had {full} ticks of them");
    (0..WORKERS).map(|worker| world.acknowledgements(worker, since).len()).sum()
}

#[test]
fn equal_nodes_whose_logs_are_full_by_turns_heal_and_need_no_more_copies() {
    tell(full_logs, |world| {
        world.run_for(ms(10_000));
        world.pause(0);
        world.run_for(ms(3000));
        world.resume(0);
        world.run_for(ms(20_000));
        let before = copies(world);
        assert!(run_with_full_logs(world, ms(30_000)) > 0);
        assert_eq!(copies(world) - before, 0, "replicas go from one copy into the next");
        assert!(world.run_until(ms(10_000), are_all_fresh));
    });
}

/// Some of five nodes have more replicas than others, and so need longer for a round of checkpoints.
#[test]
fn nodes_with_unequal_loads_keep_all_their_replicas_fresh() {
    let stage = |plan: &mut Plan| {
        full_logs(plan);
        plan.nodes = 5;
    };
    tell(stage, |world| {
        world.run_for(ms(10_000));
        assert!(run_with_full_logs(world, ms(20_000)) > 0);
        assert_eq!(copies(world), 0);
    });
}

#[test]
fn one_follower_that_cannot_free_its_log_does_not_stop_its_shard() {
    let faults: [fn(&mut World, usize); 6] = [
        |world, node| world.slow_down(node, 3),
        |world, node| world.slow_down(node, 10),
        |world, node| world.slow_disk(node, ms(500)),
        |world, node| world.set_disk(node, DiskHealth::Hung),
        |world, node| world.set_disk(node, DiskHealth::Cramped),
        |world, node| world.narrow(cast(world)[0], node, 200.0),
    ];
    for (seed, fault) in (0..).zip(faults) {
        let mut plan = Plan::calm(seed);
        full_logs(&mut plan);
        let world = &mut World::found(plan);
        world.run_for(ms(10_000));
        let [leader, follower, _] = cast(world);
        fault(world, follower);
        for _ in 0..10 {
            let before = world.replica(leader, SHARD).unwrap().applied;
            world.run_for(ms(2500));
            assert!(world.replica(leader, SHARD).unwrap().applied > before, "fault {seed} stops the shard");
        }
        world.finish();
    }
}

#[test]
fn a_log_that_may_grow_with_the_rows_slows_no_push_for_long() {
    let stage = |plan: &mut Plan| {
        full_logs(plan);
        plan.limits.log_grows_with_rows = true;
    };
    tell(stage, |world| {
        world.run_for(ms(20_000));
        let since = world.now();
        world.run_for(ms(10_000));
        let slowest = (0..WORKERS).flat_map(|worker| world.acknowledgements(worker, since)).max().unwrap();
        assert!(slowest < ms(3000), "pushes pile up: one has waited for {slowest:?}");
        assert_eq!(copies(world), 0);
        for report in (0..3).map(|node| world.report(node).unwrap()) {
            assert!(report.log_bytes <= 2 * report.row_bytes, "the log has no bound");
        }
    });
}
