//! What checkpoints write to a disk, where many rows change slowly.

use embedps_protocol::Durability;
use embedps_sim::{Plan, World, ms};

use crate::{SHARD, tell};

const PERIOD_MS: u64 = 1000;

fn with_many_rows(durability: Durability) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.settings.shards, plan.settings.durability) = (2, durability);
        (plan.workload.model_rows, plan.workload.heavy_workers) = (20_000, 1);
        (plan.limits.checkpoint_period, plan.limits.min_checkpoint_log_bytes) = (ms(PERIOD_MS), 4 << 10);
        plan.limits.piece_bytes = 4 << 10;
    }
}

/// Leaves only the light worker.
fn fill(world: &mut World) {
    world.run_for(ms(5000));
    world.close_worker(0);
    world.run_for(ms(2 * PERIOD_MS));
}

fn checkpoints(world: &World) -> u64 {
    world.replica(0, SHARD).expect("it runs").checkpoints
}

#[test]
fn checkpoints_write_little_more_than_the_log_and_keep_it_near_the_size_of_the_rows() {
    tell(with_many_rows(Durability::Disk), |world| {
        fill(world);
        let await_round = |world: &mut World| {
            let before = checkpoints(world);
            assert!(world.run_until(ms(300_000), |world| checkpoints(world) > before), "no checkpoint comes");
            let report = world.report(0).expect("it runs");
            assert!(report.log_bytes < 2 * report.row_bytes, "a restart would replay too much");
            world.snapshot(0).wear_bytes()
        };
        let [before, _, after] = [(); 3].map(|()| await_round(world));
        let [logged, checkpointed] = [0, 1].map(|kind| after[kind] - before[kind]);
        println!("{checkpointed} bytes of checkpoints for {logged} of log");
        assert!(checkpointed > 0 && checkpointed * 10 <= logged * 12);
    });
}

#[test]
fn in_memory_mode_checkpoints_keep_their_period() {
    tell(with_many_rows(Durability::Memory), |world| {
        fill(world);
        let before = checkpoints(world);
        world.run_for(ms(5 * PERIOD_MS));
        assert!(checkpoints(world) >= before + 4);
    });
}
