//! What a node pays for besides bytes. The workers' parts are a few rows each, so these are the counts that do not
//! depend on the size of a step.

use std::time::Duration;

use embedps_sim::{Plan, World, ms};

use crate::tell;

const WORKERS: u64 = 8;
const SECONDS: u64 = 3;

/// Three nodes with three shards and eight workers.
fn with_steps_per_s(steps: u32) -> impl Fn(&mut Plan) {
    move |plan| {
        plan.settings.shards = 3;
        (plan.workload.workers, plan.workload.step) =
            (WORKERS as usize, Duration::from_secs(WORKERS) / steps);
    }
}

fn assert_each_second_at_most(world: &mut World, most_packets: u64, most_syncs: u64) {
    let counts = |world: &World| {
        [0, 1, 2].map(|node| (world.packets(node), world.report(node).expect("it runs").counters.log_syncs))
    };
    world.run_for(Duration::from_secs(1));
    let before = counts(world);
    world.run_for(Duration::from_secs(SECONDS));
    for (after, before) in counts(world).into_iter().zip(before) {
        let (packets, syncs) = ((after.0 - before.0) / SECONDS, (after.1 - before.1) / SECONDS);
        println!("{packets} packets and {syncs} syncs a second");
        assert!(packets <= most_packets && syncs <= most_syncs);
    }
}

#[test]
fn a_cluster_at_rest_sends_little_and_syncs_nothing() {
    tell(
        |plan| (plan.settings.shards, plan.workload.workers) = (3, 1),
        |world| {
            world.close_worker(0);
            world.run_for(Duration::from_secs(2));
            assert_each_second_at_most(world, 120, 0);
            world.add_worker();
        },
    );
}

#[test]
fn packets_and_syncs_are_bounded_at_80_steps_a_second() {
    tell(with_steps_per_s(80), |world| assert_each_second_at_most(world, 800, 100));
}

#[test]
fn packets_and_syncs_are_bounded_at_800_steps_a_second() {
    tell(with_steps_per_s(800), |world| assert_each_second_at_most(world, 4000, 100));
}

#[test]
fn a_lone_workers_pushes_wait_for_no_turn() {
    tell(
        |plan| (plan.workload.workers, plan.workload.step) = (1, ms(20)),
        |world| {
            world.run_for(Duration::from_secs(1));
            let since = world.now();
            world.run_for(Duration::from_secs(SECONDS));
            let times = world.acknowledgements(0, since);
            let median = times[times.len() / 2];
            println!("a median of {median:?}");
            assert!(median < ms(8));
        },
    );
}
