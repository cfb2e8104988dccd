//! Logs that take pushes only as fast as checkpoints make room.

use std::time::Duration;

use embedps_sim::{Plan, World, ms};

use crate::{short_log, tell};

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
    let full_ticks = |world: &World| world.coverage().get("log at its bound").copied().unwrap_or(0);
    let (since, before) = (world.now(), full_ticks(world));
    world.run_for(span);
    let full = u128::from(full_ticks(world) - before);
    assert!(full > span.as_millis() / 25 / 4, "the story needs full logs, and had {full} ticks of them");
    (0..WORKERS).map(|worker| world.acknowledgements(worker, since).len()).sum()
}

/// Open bug: Nodes whose logs are full most of the time copy their shards again and again.
#[test]
#[should_panic(expected = "replicas go from one copy into the next")]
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
