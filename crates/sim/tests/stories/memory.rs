//! The cluster is nearly full, or its nodes are unequal. No move may stop the pushes.

use embedps_protocol::peer::Lane;
use embedps_protocol::{Answer, Decline, Durability, Op, Phase, PushTag, Refusal, RestoreStep, ShardId};
use embedps_sim::{Plan, World, ms};
use embedps_table::{Init, Optimizer, Rate, TableSpec, batch};

use crate::snapshots::insist;
use crate::{SHARD, assert_no_errors, cast, tell};

/// Time enough for the workers to have pushed to every row.
fn fill(world: &mut World) {
    world.run_for(ms(6000));
}

/// Tells the story of a cluster whose fullest node is at `percent` of its limit, once the rows have stopped growing.
fn tell_at(percent: u64, stage: impl Fn(&mut Plan), story: impl Fn(&mut World)) {
    let stage = |plan: &mut Plan| {
        // Shards this small are mostly the overhead of their stripes.
        (plan.settings.grace, plan.stripes) = (ms(2000), [1; 3]);
        stage(plan);
        let mut rehearsal = World::found(plan.clone());
        rehearsal.run_for(ms(1000));
        fill(&mut rehearsal);
        let used = rehearsal.running().into_iter().map(|node| rehearsal.report(node).unwrap().row_bytes);
        plan.limits.row_bytes = used.max().unwrap() * 100 / percent;
    };
    tell(stage, |world| {
        fill(world);
        story(world);
    });
}

fn replicas_on(world: &World, node: usize) -> usize {
    world.shards().into_iter().filter(|shard| world.voters(*shard).contains(&node)).count()
}

/// Starts a node on a new machine, with so many times the usual memory.
fn add_node(world: &mut World, times: f64) -> usize {
    let usual = world.report(world.running()[0]).unwrap().memory_limit_bytes;
    world.add_node_with((usual as f64 * times) as u64)
}

#[test]
fn a_repair_leaves_its_zone_rather_than_fill_the_last_node_there() {
    tell_at(
        56,
        |plan| (plan.nodes, plan.zones, plan.settings.shards) = (6, 3, 24),
        |world| {
            assert_no_errors(world, |world| {
                world.destroy(0);
                world.run_for(ms(15_000));
            });
            let status = world.status().unwrap();
            assert!(status.healthy && replicas_on(world, 0) == 0, "{status}");
            assert!(status.warnings.iter().any(|it| it.contains("holds a majority")), "{status}");
            // Of the same zone, so that the shards can be spread again.
            world.add_node();
        },
    );
}

#[test]
fn repairs_that_fit_nowhere_wait_for_the_memory_that_status_asks_for() {
    tell_at(
        75,
        |plan| (plan.nodes, plan.zones, plan.settings.shards) = (9, 3, 24),
        |world| {
            assert_no_errors(world, |world| {
                [0, 3, 6].into_iter().for_each(|node| world.destroy(node));
                world.run_for(ms(15_000));
                let status = world.status().unwrap();
                assert!(
                    status.problems.iter().any(|it| it.contains("Add a node with --memory-limit")),
                    "{status}"
                );
                world.add_node_with(status.shortfall.unwrap().limit_bytes);
                world.eventually(|world| {
                    world.status().unwrap().healthy.then_some(()).ok_or("it is too little".into())
                });
            });
            (0..3).for_each(|_| _ = add_node(world, 4.0));
        },
    );
}

#[test]
fn a_hot_shard_fills_no_node() {
    let stage = |plan: &mut Plan| {
        (plan.nodes, plan.settings.shards, plan.limits.hot_rows_per_s) = (6, 16, 1000);
        (plan.workload.hot_shard, plan.workload.workers) = (true, 3);
    };
    tell_at(84, stage, |world| assert_no_errors(world, |world| world.run_for(ms(20_000))));
}

#[test]
fn a_drain_that_does_not_fit_beside_another_is_refused() {
    tell_at(
        60,
        |plan| (plan.nodes, plan.settings.shards) = (5, 20),
        |world| {
            assert_no_errors(world, |world| {
                world.drain(0);
                let why = world.try_drain(1).expect_err("three nodes cannot hold it all");
                assert!(why.contains("--memory-limit"), "{why}");
                world.add_node();
                world.run_for(ms(2000));
                world.drain(1);
                world.settle();
            });
        },
    );
}

#[test]
fn new_nodes_take_shares_by_their_memory() {
    tell_at(
        84,
        |plan| plan.settings.shards = 24,
        |world| {
            assert_no_errors(world, |world| {
                let small = add_node(world, 0.25);
                world.run_for(ms(8000));
                assert!((4..=6).contains(&replicas_on(world, small)));
                let large = add_node(world, 3.0);
                world.run_for(ms(15_000));
                assert_eq!(replicas_on(world, large), 24);
            });
        },
    );
}

#[test]
fn a_node_that_returns_empty_at_its_limit_takes_back_what_it_held() {
    tell(
        |plan| plan.settings.shards = 8,
        |world| {
            fill(world);
            // As if the pushes that were under way had taken it well beyond.
            let used = world.report(0).unwrap().row_bytes;
            world.wipe(0);
            world.set_memory_limit(0, used / 2);
            world.start(0);
            world.run_for(ms(1000));
            world.settle();
            assert!(world.report(0).unwrap().out_of_memory);

            // Replicas leave it as soon as another node has room.
            world.add_node();
            world.await_service(&world.shards());
        },
    );
}

#[test]
fn a_voter_with_no_room_for_its_rows_stays_behind_and_returns_once_it_has() {
    tell(
        |plan| (plan.settings.shards, plan.stripes) = (4, [1; 3]),
        |world| {
            fill(world);
            let used = world.report(0).unwrap().row_bytes;
            world.crash(0);
            world.limits_for_next_starts().overdraft_bytes = used / 16;
            world.set_memory_limit(0, used / 4);
            world.start(0);
            world.run_for(ms(8000));
            let report = world.report(0).unwrap();
            assert!(
                report.out_of_memory && report.row_bytes < used * 3 / 4,
                "{} of {used}",
                report.row_bytes
            );

            world.crash(0);
            world.set_memory_limit(0, 4 * used);
            world.start(0);
            world.settle();
        },
    );
}

#[test]
fn a_shard_whose_majority_needs_a_copy_without_room_returns_when_the_limit_is_raised() {
    tell(
        |plan| {
            (plan.nodes, plan.settings.shards, plan.stripes) = (3, 1, [1; 3]);
            plan.settings.durability = Durability::Memory;
        },
        |world| {
            fill(world);
            let (shard, used) = (ShardId(0), world.report(0).unwrap().row_bytes);
            let restart_with = |world: &mut World, row_bytes| {
                world.stop(0);
                assert!(world.run_until(ms(10_000), |world| world.report(0).is_none()));
                world.set_memory_limit(0, row_bytes);
                world.start(0);
            };
            let limits = world.limits_for_next_starts();
            limits.overdraft_bytes = limits.piece_bytes as u64;
            restart_with(world, used / 4);
            let is_copying =
                |world: &World| world.replica(0, shard).is_some_and(|it| it.phase == Phase::Copying);
            assert!(world.run_until(ms(10_000), |world| is_copying(world)));
            world.run_for(ms(500));

            world.crash(1);
            world.start(1);
            world.run_for(ms(8000));
            assert!(is_copying(world) && world.leader(shard).is_none());
            assert!(world.report(0).unwrap().out_of_memory);

            world.limits_for_next_starts().overdraft_bytes = u64::MAX;
            restart_with(world, u64::MAX);
            world.settle();
        },
    );
}

/// Every push must ask for room. One follower gets the entries, and so keeps up, but never gets the question.
#[test]
fn a_follower_that_does_not_say_whether_it_has_room_does_not_hold_up_every_push() {
    tell(
        |plan| {
            (plan.settings.shards, plan.limits.share_bytes) = (1, 0);
            (plan.workload.step, plan.workload.model_rows) = (ms(300), 100_000);
        },
        |world| {
            let [leader, deaf, _] = cast(world);
            world.cut_lane(leader, deaf, Lane::Control);
            let since = world.now();
            world.run_for(ms(8000));
            let service = world.service(SHARD, since);
            assert!(service.pushes_saved > 30 && service.slowest_push < ms(2000), "{service:?}");
        },
    );
}

#[test]
fn a_table_is_refused_for_memory_only_if_the_lack_of_it_lasts() {
    tell(
        |_| {},
        |world| {
            let leader = world.leader(ShardId::CATALOG).unwrap();
            let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            let create = |world: &mut World| {
                world.ask(leader, Op::CreateTable { name: "late".into(), spec: Box::new(spec) })
            };
            world.set_process_room(leader, 0);
            assert_eq!(create(world), Some(Err(Decline::Busy)));
            world.run_for(ms(3000));
            assert_eq!(create(world), Some(Ok(Answer::Refused(Refusal::OutOfMemory))));
            world.set_process_room(leader, u64::MAX);
            world.run_for(ms(100));
            assert!(matches!(create(world), Some(Ok(Answer::Table { .. }))));
        },
    );
}

/// The rows of a restore do not count towards the limit, since they give way to pushes. No push comes here.
#[test]
fn status_says_that_a_copy_lacks_memory_though_the_rows_are_those_of_a_restore() {
    tell(
        |plan| (plan.settings.shards, plan.workload.workers, plan.stripes) = (1, 1, [1; 3]),
        |world| {
            world.close_worker(0);
            let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            let (tables_version, tables) =
                (world.map().unwrap().tables.version, vec![("new".into(), spec, Rate::chosen(1.0))]);
            insist(
                world,
                ShardId::CATALOG,
                &Op::Restore(RestoreStep::Begin { key: 7, tables_version, tables }),
            );
            world.run_for(ms(500));
            let table = world.map().unwrap().tables.staged_by(7).next().unwrap().id;
            let Answer::Session(session) = insist(world, SHARD, &Op::OpenSession { shard: SHARD, key: 1 })
            else {
                panic!()
            };
            for sequence in 0..100 {
                let ids = (0..500).flat_map(|id: u64| (sequence * 500 + id).to_le_bytes());
                let batch = batch::header(table, 1, 500).into_iter().chain(ids).chain([0; 2000]).collect();
                let (tag, claims) =
                    (PushTag { session, sequence, answered_below: sequence }, Default::default());
                insist(
                    world,
                    SHARD,
                    &Op::Push { shard: SHARD, tag, writer: None, claims, tables_version: table.0, batch },
                );
            }
            world.run_for(ms(500));
            let before = world.report(0).unwrap();
            let limits = world.limits_for_next_starts();
            limits.overdraft_bytes = limits.piece_bytes as u64;
            world.wipe(0);
            world.set_memory_limit(0, before.row_bytes / 2);
            world.start(0);
            world.run_for(ms(10_000));
            assert_eq!(world.replica(0, SHARD).unwrap().phase, Phase::Copying);
            let problems = world.status().unwrap().problems;
            assert!(problems.iter().any(|it| it.starts_with("n0: at the memory limit")), "{problems:?}");
            world.crash(0);
            world.set_memory_limit(0, before.memory_limit_bytes);
            world.add_worker();
        },
    );
}
