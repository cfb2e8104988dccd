//! A node goes quiet, or its disk does.

use embedps_protocol::{MAX_STALENESS, Op, ShardId};
use embedps_sim::{DiskHealth, Moment, World, ms};

use crate::{SHARD, assert_no_errors, cast, tell};

#[test]
fn pulls_go_on_while_the_leader_is_paused() {
    // No election comes to the rescue.
    tell(
        |plan| plan.limits.election_ticks = 400,
        |world| {
            let [leader, ..] = cast(world);
            world.await_moment(Moment::Acknowledged, ms(1000)).unwrap();
            world.pause(leader);
            let since = world.now();
            world.run_for(ms(1500));
            assert_eq!(world.leader(SHARD), Some(leader));
            let service = world.service(SHARD, since);
            assert!(service.pulls_served > 10 && service.pulls_failed == 0, "{service:?}");
            assert_eq!(service.pushes_saved, 0);
        },
    );
}

#[test]
fn a_killed_leader_costs_the_workers_no_error() {
    tell(
        |_| (),
        |world| {
            let [leader, _] = world.await_moment(Moment::Acknowledged, ms(1000)).unwrap();
            assert_no_errors(world, |world| world.crash(leader));
        },
    );
}

#[test]
fn a_replica_that_is_cut_off_stops_serving_within_200_ms() {
    for role in [0, 1] {
        tell(
            |_| (),
            |world| {
                let node = cast(world)[role];
                assert!(world.read_from(node, SHARD));
                let cut = world.isolate(&[node]);
                world.run_for(MAX_STALENESS);
                assert!((0..20).all(|_| !world.read_from(node, SHARD)));
                world.await_service(&[SHARD]);
                world.mend(cut);
                world.settle();
                assert!(world.read_from(node, SHARD));
            },
        );
    }
}

/// Its proof is still good for pulls, which may be 200 ms behind. A barrier may not be behind at all.
#[test]
fn a_leader_that_has_just_lost_its_majority_passes_no_barrier() {
    tell(
        |_| (),
        |world| {
            let [leader, followers @ ..] = cast(world);
            let barrier = Op::Barrier { shard: SHARD };
            assert!(matches!(world.ask(leader, barrier.clone()), Some(Ok(_))));
            followers.into_iter().for_each(|node| world.pause(node));
            assert!(
                !matches!(world.ask(leader, barrier), Some(Ok(_))),
                "a barrier is passed on an old proof"
            );
            followers.into_iter().for_each(|node| world.resume(node));
        },
    );
}

#[test]
fn a_leader_that_wakes_from_a_pause_serves_nothing_old() {
    tell(
        |_| (),
        |world| {
            let [leader, ..] = cast(world);
            world.pause(leader);
            world.await_service(&[SHARD]);
            world.run_for(ms(500));
            // All it has to go on are the answers that were waiting for it.
            world.isolate(&[leader]);
            world.resume(leader);
            assert!(!world.read_from(leader, SHARD));
        },
    );
}

/// The pull is read before the node has had a turn, and so meets the read permit from before the pause.
#[test]
fn a_pull_that_waits_for_a_paused_replica_is_not_answered_under_its_old_permit() {
    tell(
        |_| (),
        |world| {
            for node in cast(world) {
                let (claims, keys) = Default::default();
                let pull = Op::Pull { shard: SHARD, claims, tables_version: 0, hedge: false, keys };
                world.settle();
                assert!(world.ask(node, pull.clone()).unwrap().is_ok());
                world.run_for(MAX_STALENESS / 2);
                world.pause(node);
                let cut = world.isolate(&[node]);
                world.run_for(MAX_STALENESS);
                world.tell(node, pull);
                world.run_for(ms(10));
                world.resume(node);
                assert!(world.await_response().unwrap().is_err(), "n{node} answers without a majority");
                world.mend(cut);
            }
        },
    );
}

#[test]
fn shards_elect_leaders_while_the_catalog_is_down() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (7, 8),
        |world| {
            let catalog = world.voters(ShardId::CATALOG);
            let pairs = [[0, 1], [0, 2], [1, 2]].map(|pair| pair.map(|nth| catalog[nth]));
            let spares =
                |pair: &[usize; 2], shard| world.voters(shard).iter().all(|node| !pair.contains(node));
            let mut choices =
                pairs.iter().flat_map(|pair| world.shards().into_iter().map(move |it| (*pair, it)));
            let (pair, shard) = choices.find(|(pair, shard)| spares(pair, *shard)).unwrap();
            pair.into_iter().for_each(|node| world.crash(node));
            world.run_for(ms(2000));
            for _ in 0..3 {
                let leader = world.leader(shard).unwrap();
                world.crash(leader);
                world.await_service(&[shard]);
                world.start(leader);
                world.run_for(ms(2000));
                assert_eq!(world.leader(ShardId::CATALOG), None);
            }
        },
    );
}

#[test]
fn a_shard_does_not_move_out_of_its_workers_sight_while_the_catalog_is_down() {
    tell(
        |plan| (plan.nodes, plan.settings.shards, plan.settings.replicas) = (6, 6, 1),
        |world| {
            let catalog = world.voters(ShardId::CATALOG);
            let shard =
                world.shards().into_iter().find(|it| !catalog.contains(&world.voters(*it)[0])).unwrap();
            let old = world.voters(shard)[0];
            let holders = |world: &World| {
                Vec::from_iter(world.running().into_iter().filter(|it| world.replica(*it, shard).is_some()))
            };
            world.drain(old);
            assert!(world.run_until(ms(20_000), |world| holders(world).len() == 2));
            let bystanders = catalog.iter().filter(|it| !holders(world).contains(it));
            let down = Vec::from_iter(bystanders.copied().take(2));
            down.iter().for_each(|node| world.crash(*node));
            world.run_for(ms(10_000));
            assert!(world.replica(old, shard).is_some_and(|it| it.fresh), "no node in the map serves it");
            world.await_service(&[shard]);
            down.iter().for_each(|node| world.start(*node));
            assert!(world.run_until(ms(30_000), |world| !world.voters(shard).contains(&old)));
        },
    );
}

#[test]
fn a_leader_whose_disk_hangs_or_fills_gives_way() {
    for health in [DiskHealth::Hung, DiskHealth::Full] {
        tell(
            |_| (),
            |world| {
                let [leader, ..] = cast(world);
                world.set_disk(leader, health);
                world.await_service(&world.shards());
                assert_ne!(world.leader(SHARD), Some(leader));
                world.run_for(ms(3000));
                assert!(world.report(leader).unwrap().disk_trouble);
                assert_no_errors(world, |_| ());
            },
        );
    }
}

/// With more shards its node would also fall behind in those that it follows, and give way for that.
#[test]
fn a_leader_whose_disk_hangs_gives_way_though_it_follows_no_shard() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [leader, ..] = cast(world);
            world.set_disk(leader, DiskHealth::Hung);
            world.await_service(&[SHARD]);
            assert_ne!(world.leader(SHARD), Some(leader));
        },
    );
}

#[test]
fn a_leader_that_gave_way_gets_the_lead_back_late_and_one_that_was_stopped_soon() {
    tell(
        |_| (),
        |world| {
            let [leader, ..] = cast(world);
            let leads = |world: &World| world.leader(SHARD) == Some(leader);
            world.set_disk(leader, DiskHealth::Hung);
            assert!(world.run_until(ms(5000), |world| !leads(world)));
            world.set_disk(leader, DiskHealth::Sound);
            assert!(!world.run_until(ms(20_000), leads));
            assert!(world.run_until(ms(20_000), leads));

            world.stop(leader);
            assert!(world.run_until(ms(5000), |world| !world.running().contains(&leader)));
            world.start(leader);
            assert!(world.run_until(ms(10_000), leads));
        },
    );
}

#[test]
fn a_leader_that_keeps_freezing_too_briefly_for_an_election_gives_way() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [leader, ..] = cast(world);
            for _ in 0..4 {
                world.pause(leader);
                world.run_for(ms(250));
                world.resume(leader);
                world.run_for(ms(30));
            }
            assert!(world.leader(SHARD).is_some_and(|node| node != leader));
        },
    );
}

#[test]
fn pushes_wait_while_every_disk_is_full() {
    tell(
        |_| (),
        |world| {
            (0..3).for_each(|node| world.set_disk(node, DiskHealth::Full));
            let since = world.now();
            world.run_for(ms(5000));
            assert_eq!(world.service(SHARD, since).pushes_saved, 0);
        },
    );
}

#[test]
fn a_node_at_its_memory_limit_has_pushes_refused_until_it_is_raised() {
    tell(
        |_| (),
        |world| {
            let [_, follower, _] = cast(world);
            let restart_with = |world: &mut embedps_sim::World, row_bytes| {
                world.crash(follower);
                world.set_memory_limit(follower, row_bytes);
                world.start(follower);
                world.run_for(ms(2000));
            };
            restart_with(world, 1);
            let rows = |world: &embedps_sim::World| {
                Vec::from_iter(
                    world.replica(follower, SHARD).unwrap().tables.iter().map(|(id, it)| (*id, it.rows)),
                )
            };
            let (since, before) = (world.now(), rows(world));
            world.run_for(ms(1000));
            let service = world.service(SHARD, since);
            assert!(service.pushes_failed > 0 && service.pushes_saved > 0, "{service:?}");
            let had = |(table, rows): &(_, u64)| {
                *rows == 0 || before.iter().any(|it| it.0 == *table && it.1 >= *rows)
            };
            assert!(rows(world).iter().all(had), "rows are added: {before:?}, then {:?}", rows(world));
            assert!(service.pulls_served > 0 && service.pulls_failed == 0, "{service:?}");
            restart_with(world, u64::MAX);
            assert_no_errors(world, |_| ());
        },
    );
}

#[test]
fn a_voter_that_must_copy_does_so_at_its_memory_limit() {
    tell(crate::short_log, |world| {
        let [_, full, other] = cast(world);
        world.crash(full);
        world.run_for(ms(4000));
        world.set_memory_limit(full, 1);
        world.start(full);
        let is_whole =
            |world: &embedps_sim::World| world.replica(full, SHARD).is_some_and(|replica| replica.whole);
        world.run_until(ms(5000), is_whole);
        assert!(world.run_until(ms(5000), |world| !is_whole(world)), "the story needs a copy");
        world.crash(other);
        world.run_for(ms(5000));
        let since = world.now();
        world.run_for(ms(3000));
        let service = world.service(SHARD, since);
        assert!(service.pulls_served > 0 && service.pulls_failed == 0, "{service:?}");
        world.crash(full);
        world.set_memory_limit(full, u64::MAX);
    });
}

#[test]
fn no_election_takes_a_second_timeout() {
    // Messages as slow as on a busy node, so that two followers often stand at once.
    tell(
        |plan| (plan.weather.delay, plan.settings.shards, plan.workload.workers) = (ms(5), 1, 1),
        |world| {
            for _ in 0..25 {
                let [leader, ..] = cast(world);
                world.pause(leader);
                let elected = |world: &World| world.leader(SHARD).is_some_and(|new| new != leader);
                assert!(world.run_until(ms(800), elected));
                world.resume(leader);
                world.run_for(ms(4000));
            }
        },
    );
}
