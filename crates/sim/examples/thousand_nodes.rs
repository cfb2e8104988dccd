//! A large cluster forms, loses a zone for good under load, and repairs itself. Every promise is checked.
//!
//! `cargo run --release -p embedps-sim --example thousand_nodes [NODES]`. It takes minutes.

use std::time::Instant;

use embedps_protocol::Member;
use embedps_sim::{Plan, World, ms};

const ZONES: usize = 5;

fn main() {
    let nodes = std::env::args().nth(1).map_or(1000, |nodes| nodes.parse().expect("NODES is a number"));
    let mut plan = Plan::calm(1);
    (plan.nodes, plan.zones, plan.settings.shards) = (nodes, ZONES, nodes as u32);
    (plan.workload.step, plan.workload.model_rows) = (ms(1000), 20 * nodes as u64);
    let began = Instant::now();
    let say = |world: &World, what: &str| {
        let version = world.map().map_or(0, |map| map.version);
        println!(
            "| {:.1} | {version} | {:.0} | {what} |",
            world.now().as_secs_f64(),
            began.elapsed().as_secs_f64()
        );
    };
    println!(
        "{nodes} nodes in {ZONES} zones, with as many shards of 3 replicas, and the default grace of 60 s.\n"
    );
    println!("| simulated s | map version | real s | |\n|---|---|---|---|");

    let mut world = World::found(plan);
    say(&world, "formed and healthy; every shard has served the workers");
    world.run_for(ms(3000));

    let (lost_at, zone) = (world.now(), (0..nodes).step_by(ZONES));
    let replicas: usize =
        zone.clone().filter_map(|node| world.report(node)).map(|it| it.replicas.len()).sum();
    zone.clone().for_each(|node| world.destroy(node));
    say(&world, &format!("a zone is destroyed: {} nodes with {replicas} replicas", zone.len()));

    world.await_service(&world.shards());
    say(&world, "every shard has served a pull and saved a push again");
    world.eventually(|world| {
        let (map, running) = (world.map().expect("a node runs"), world.running());
        let is_running =
            |voter: &&Member| running.contains(&voter.node.as_str()[1..].parse().expect("n0, n1 ..."));
        let is_whole =
            map.placements().all(|(_, it)| it.members.voters.iter().filter(is_running).count() >= 3);
        is_whole.then_some(()).ok_or("a group lacks a replica".into())
    });
    say(&world, "every group has three replicas again");
    world.settle();
    say(&world, "all moves have ended, and every node has the map without the lost ones");

    for shard in world.shards() {
        let service = world.service(shard, lost_at);
        assert!(service.pulls_failed == 0 && service.pushes_failed == 0, "shard {shard}: {service:?}");
    }
    world.finish();
    say(&world, "no call failed, the history keeps the promises, and all replicas are identical");
}
