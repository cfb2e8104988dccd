//! Twelve nodes in three zones, whose CPUs are about half busy, are given more than they can do.

use std::time::Duration;

use embedps_sim::{Plan, World, ms};

use crate::tell;

const NODES: usize = 12;
const WORKERS: usize = 8;
const STEP: Duration = ms(400);

fn half_busy(plan: &mut Plan) {
    (plan.nodes, plan.zones, plan.settings.shards) = (NODES, 3, 12);
    (plan.workload.workers, plan.workload.step) = (WORKERS, STEP);
    (plan.client_limits.max_unacknowledged, plan.timeouts) = (16, true);
    // These CPUs are far slower than real ones, so the share of probes is cut too.
    (plan.weather.packet_cost, plan.client_limits.probe_spacing) = (ms(2), ms(50));
    plan.client_limits.crowd_clients = 1;
}

/// How many parts of each worker's pushes are saved `during` that, in rising order, and how long the slowest took.
fn watch(world: &mut World, during: impl FnOnce(&mut World)) -> (Vec<usize>, Duration) {
    let since = world.now();
    during(world);
    let times = Vec::from_iter((0..WORKERS).map(|worker| world.acknowledgements(worker, since)));
    let mut saved = Vec::from_iter(times.iter().map(Vec::len));
    saved.sort_unstable();
    let slowest = times.into_iter().flatten().max().expect("nothing is saved");
    println!("{saved:?}, the slowest in {slowest:?}");
    (saved, slowest)
}

/// Requires that no worker starves in the `trouble`, and that 15 s later every call is served promptly. Returns its slowest push.
fn assert_recovers(world: &mut World, trouble: impl FnOnce(&mut World)) -> Duration {
    let calm = |world: &mut World| watch(world, |world| world.run_for(ms(15_000)));
    calm(world);
    let (during, slowest) = watch(world, trouble);
    assert!(during[0] > 0 && 3 * during[0] >= during[WORKERS / 2], "a worker starves: {during:?}");
    calm(world);
    let since = world.now();
    let (after, still) = calm(world);
    assert!(still < ms(1000) && after[0] > 0, "the cluster has not recovered");
    for shard in world.shards() {
        let service = world.service(shard, since);
        assert_eq!(service.pulls_failed + service.pushes_failed, 0, "shard {shard}: {service:?}");
    }
    slowest
}

/// Doubles the load for 16 s, by steps that all workers take at the same moment.
fn bunch_steps(world: &mut World) {
    for _ in 0..4 {
        (0..10).for_each(|_| world.step_together());
        world.run_for(10 * STEP);
    }
}

fn assert_recovers_from_a_surge(world: &mut World) {
    let slowest = assert_recovers(world, |world| {
        world.set_step(STEP / 10);
        world.run_for(ms(20_000));
        world.set_step(STEP);
    });
    assert!(slowest > ms(1000), "the story needs an overload");
}

#[test]
fn a_cluster_recovers_from_a_tenfold_surge() {
    tell(half_busy, assert_recovers_from_a_surge);
}

#[test]
fn a_cluster_recovers_from_a_surge_though_probes_alone_could_fill_its_cpus() {
    let stage = |plan: &mut Plan| {
        half_busy(plan);
        let embedps_client::Limits { probe_spacing, crowd_clients, .. } = Default::default();
        (plan.client_limits.probe_spacing, plan.client_limits.crowd_clients) = (probe_spacing, crowd_clients);
    };
    tell(stage, assert_recovers_from_a_surge);
}

#[test]
fn a_cluster_recovers_from_steps_that_fall_together() {
    tell(half_busy, |world| _ = assert_recovers(world, bunch_steps));
}

#[test]
fn a_cluster_recovers_from_the_loss_and_return_of_a_zone_under_bunched_steps() {
    tell(half_busy, |world| {
        assert_recovers(world, |world| {
            (0..NODES).step_by(3).for_each(|node| world.power_off(node));
            bunch_steps(world);
            (0..NODES).step_by(3).for_each(|node| world.start(node));
        });
        world.settle();
    });
}
