//! A crowd of workers on many replica sets, where one fault strikes dozens of a worker's requests at once.

use std::time::Duration;

use embedps_protocol::{Answer, Op, ShardId};
use embedps_replica::LineLimits;
use embedps_sim::{Host, Plan, WorkersLink, World, ms};
use embedps_table::{Init, Optimizer, TableSpec};

use crate::crowds::crowd;
use crate::snapshots::insist;
use crate::{elections, tell};

/// Answers are too late to refill the workers' retry budgets, and the outage outlasts the grace period.
#[test]
fn a_zone_leaves_and_returns_with_no_failed_call_and_two_elections_for_each_of_its_leads() {
    let nodes = std::env::var("EMBEDPS_WIDE_NODES").map_or(45, |it| it.parse().expect("it is a number"));
    let mut plan = Plan::calm(0);
    crowd(&mut plan);
    (plan.nodes, plan.zones, plan.settings.shards) = (nodes, 3, nodes as u32);
    (plan.workload.step, plan.settings.grace) = (ms(5000), ms(20_000));
    let line = LineLimits { window_bytes: 1 << 20, bound_bytes: 1 << 24, key_bytes: 1 << 20 };
    plan.workers_link = Some(WorkersLink { bytes_per_s: 1e9, line: Some(line), takes_notices: true });
    let mut world = World::found(plan);
    world.delay_answers(ms(250));
    world.run_for(ms(15_000));
    let (since, before) = (world.now(), elections(&world));
    let cut = world.isolate(&Vec::from_iter((0..nodes).step_by(3)));
    world.run_for(ms(40_000));
    world.mend(cut);
    world.run_for(ms(20_000));
    let mut slowest = Duration::ZERO;
    for shard in world.shards() {
        let service = world.service(shard, since);
        assert!(service.pushes_saved > 0 && service.pulls_failed + service.pushes_failed == 0, "{service:?}");
        assert_eq!(world.voters(shard).len(), 3);
        slowest = slowest.max(service.slowest_push);
    }
    let elections = elections(&world) - before;
    println!("{nodes} nodes: {elections} elections, and the slowest push took {slowest:?}");
    assert!(elections <= 2 * (nodes as u64 / 3 + 1) && slowest < ms(8000));
}

#[test]
fn a_follower_of_the_catalog_shows_a_table_that_was_just_created_or_else_nothing() {
    tell(crowd, |world| {
        let leader = world.leader(ShardId::CATALOG).unwrap();
        let [lagging, other] = [1, 2].map(|it| (leader + it) % 3);
        let tables_at = |world: &mut World, node| match world.ask(node, Op::FreshWorkerMap { known: None }) {
            Some(Ok(Answer::WorkerMap(update))) => Some(update.apply(None).unwrap().tables.clone()),
            _ => None,
        };
        let create = |world: &mut World, name: &str| {
            let spec = Box::new(TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0));
            insist(world, ShardId::CATALOG, &Op::CreateTable { name: name.into(), spec });
        };
        world.delay(leader, lagging, ms(60));
        create(world, "first");
        assert!(tables_at(world, lagging).is_some_and(|it| it.named("first").is_some()));

        let cut = world.cut(&[leader, other].map(Host::Node), &[Host::Node(lagging)], true, None);
        create(world, "second");
        assert_eq!(tables_at(world, lagging), None);
        world.mend(cut);
    });
}
