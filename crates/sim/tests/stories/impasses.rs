//! A leader that gets nothing done gives way if others can do better, and only then.

use std::time::Duration;

use embedps_protocol::peer::Lane;
use embedps_protocol::{Answer, Decline, Op, PushTag, ShardId};
use embedps_sim::{DiskHealth, Host, Plan, World, ms};

use crate::{
    SHARD, assert_still_leads, cast, elections, recover_on_the_leader, short_log, tell, terms_led_by,
};

fn one_shard(plan: &mut Plan) {
    plan.settings.shards = 1;
}

fn one_shard_with_a_short_log(plan: &mut Plan) {
    one_shard(plan);
    short_log(plan);
}

fn term(world: &World) -> u64 {
    world.running().into_iter().filter_map(|node| Some(world.replica(node, SHARD)?.term)).max().unwrap()
}

fn assert_status_tells(world: &World, why: &str) {
    let status = world.status().unwrap();
    assert!(!status.healthy && !status.shards[0].takes_pushes, "{status}");
    assert!(status.problems.iter().any(|problem| problem.contains(why)), "{status}");
}

/// In how many of the next so many seconds no push is saved.
fn seconds_without_pushes(world: &mut World, seconds: u32) -> usize {
    let is_lost = |_: &u32| {
        let saved = |world: &World| world.service(SHARD, Duration::ZERO).pushes_saved;
        let before = saved(world);
        world.run_for(ms(1000));
        saved(world) == before
    };
    (0..seconds).filter(is_lost).count()
}

#[test]
fn a_leader_that_cannot_free_its_log_gives_way_and_is_not_handed_the_lead_again() {
    tell(one_shard_with_a_short_log, |world| {
        let [leader, ..] = cast(world);
        world.set_disk(leader, DiskHealth::Cramped);
        assert!(world.run_until(ms(20_000), |world| world.leader(SHARD).is_some_and(|it| it != leader)));
        world.await_service(&[SHARD]);
        assert!(world.report(leader).unwrap().disk_trouble);
        assert!(!world.run_until(ms(70_000), |world| world.leader(SHARD) == Some(leader)));
    });
}

#[test]
fn a_leader_that_lacks_the_map_hands_over_though_a_follower_is_dead() {
    let stage = |plan: &mut Plan| (plan.nodes, plan.settings.shards) = (6, 2);
    tell(stage, |world| {
        let catalog = world.voters(ShardId::CATALOG);
        let is_apart = |shard: &_| world.voters(*shard).iter().all(|node| !catalog.contains(node));
        let shard = world.shards().into_iter().find(is_apart).unwrap();
        let leader = world.leader(shard).unwrap();
        world.crash(world.voters(shard).into_iter().find(|node| *node != leader).unwrap());
        (0..6).for_each(|node| world.cut_lane(node, leader, Lane::Copy));
        world.set_repairs(Some(true), None);
        assert!(world.run_until(ms(8000), |world| world.leader(shard).is_some_and(|it| it != leader)));
        world.await_service(&[shard]);
        assert!(!world.run_until(ms(40_000), |world| world.leader(shard) == Some(leader)));
        world.set_repairs(Some(false), None);
    });
}

/// Delays then tell nothing, and no follower complains.
#[test]
fn a_leader_whose_disk_hangs_gives_way_though_no_node_has_time_to_spare() {
    let stage = |plan: &mut Plan| (plan.settings.shards, plan.workload.step) = (1, ms(10));
    tell(stage, |world| {
        world.running().into_iter().for_each(|node| world.slow_down(node, 100));
        world.run_for(ms(5000));
        let [leader, ..] = cast(world);
        world.set_disk(leader, DiskHealth::Hung);
        assert!(world.run_until(ms(15_000), |world| world.leader(SHARD).is_some_and(|it| it != leader)));
    });
}

/// As a follower it keeps up, and the catalog prefers it. No follower complains, as if none had time to spare.
#[test]
fn a_node_that_is_stuck_whenever_it_leads_gets_the_lead_ever_more_rarely() {
    let stage = |plan: &mut Plan| {
        (plan.settings.shards, plan.workload.step) = (1, ms(400));
        plan.limits.slow_margin = Duration::from_secs(3600);
    };
    tell(stage, |world| {
        let ([leader, ..], before) = (cast(world), term(world));
        (0..3).for_each(|node| world.cut_lane(leader, node, Lane::Log));
        let lost = seconds_without_pushes(world, 240);
        assert!(lost <= 32 && term(world) - before <= 7, "{lost} s lost, in {} terms", term(world) - before);
    });
}

/// The catalog prefers A, which can be elected only with B, whose disk hangs.
#[test]
fn the_lead_is_not_handed_to_a_node_that_hears_no_majority_that_can_write() {
    let stage = |plan: &mut Plan| (plan.nodes, plan.settings.replicas, plan.settings.shards) = (5, 5, 1);
    tell(stage, |world| {
        world.set_repairs(Some(true), None);
        let a = world.leader(SHARD).unwrap();
        let [b, _, d, e] = [1, 2, 3, 4].map(|step| (a + step) % 5);
        world.set_disk(b, DiskHealth::Hung);
        world.cut(&[Host::Node(a)], &[d, e].map(Host::Node), true, None);
        world.run_for(ms(15_000));
        let before = term(world);
        assert_eq!((seconds_without_pushes(world, 60), term(world)), (0, before));
        world.mend_all();
        world.set_repairs(Some(false), None);
    });
}

/// It saves a few pushes, so it is at no impasse. And only one follower can see that it is slow.
#[test]
fn a_slow_leader_is_voted_out_though_a_follower_is_cut_off_from_it() {
    tell(one_shard, |world| {
        let [leader, cut_off, _] = cast(world);
        world.cut(&[Host::Node(leader)], &[Host::Node(cut_off)], true, None);
        world.slow_disk(leader, ms(500));
        assert!(world.run_until(ms(5000), |world| world.leader(SHARD).is_some_and(|it| it != leader)));
        world.await_service(&[SHARD]);
        assert!(!world.run_until(ms(40_000), |world| world.leader(SHARD) == Some(leader)));
    });
}

/// The deaf follower has no leader, but is no help in electing one.
#[test]
fn a_slow_leader_that_its_only_follower_cannot_replace_is_not_voted_out() {
    tell(one_shard, |world| {
        let ([leader, follower, deaf], before) = (cast(world), term(world));
        world.cut(&[leader, follower].map(Host::Node), &[Host::Node(deaf)], false, None);
        world.run_for(ms(1000));
        world.slow_disk(leader, ms(300));
        world.run_for(ms(10_000));
        assert_eq!(term(world), before);
    });
}

#[test]
fn the_catalog_is_not_handed_again_and_again_to_a_node_whose_votes_come_too_late() {
    let stage = |plan: &mut Plan| (plan.nodes, plan.settings.shards) = (4, 3);
    tell(stage, |world| {
        let preferred = world.leader(ShardId::CATALOG).unwrap();
        world.crash(preferred);
        world.run_for(ms(2000));
        world.slow_disk(preferred, ms(450));
        world.start(preferred);
        world.run_for(ms(15_000));
        let term = |world: &World| world.replica(preferred, ShardId::CATALOG).unwrap().term;
        let before = term(world);
        world.run_for(ms(30_000));
        assert!(term(world) <= before + 2, "{} terms", term(world) - before);
    });
}

#[test]
fn a_group_whose_disks_are_all_full_is_not_kept_electing_and_status_says_so() {
    for health in [DiskHealth::Cramped, DiskHealth::Full] {
        tell(one_shard_with_a_short_log, |world| {
            let before = term(world);
            world.running().into_iter().for_each(|node| world.set_disk(node, health));
            world.run_for(ms(60_000));
            assert!(term(world) - before <= 1, "{} terms", term(world) - before);
            assert_status_tells(world, "holds pushes up");
        });
    }
}

#[test]
fn a_leader_is_not_blamed_for_the_time_in_which_no_other_could_write() {
    tell(one_shard, |world| {
        let [leader, followers @ ..] = cast(world);
        let before = terms_led_by(world, leader);
        followers.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Hung));
        world.run_for(ms(30_000));
        followers.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
        world.await_service(&[SHARD]);
        assert_still_leads(world, leader, &before);
    });
}

#[test]
fn a_group_that_is_overloaded_everywhere_keeps_its_leaders() {
    let stage = |plan: &mut Plan| (plan.settings.shards, plan.workload.step) = (3, ms(10));
    tell(stage, |world| {
        world.running().into_iter().for_each(|node| world.slow_down(node, 100));
        world.weather.disk_delay = ms(100);
        world.run_for(ms(30_000));
        assert!(!world.coverage().contains_key("stuck leader gives way"));
    });
}

/// Each push is too large for its shard's queue, and a node's reserve has room for one at a time.
fn pushes_that_need_the_reserve(plan: &mut Plan) {
    (plan.workload.workers, plan.workload.heavy_workers) = (6, 6);
    (plan.workload.step, plan.workload.model_rows) = (ms(300), 5000);
    (plan.limits.pending_push_bytes, plan.limits.reserve_bytes) = (4000, 1000);
    plan.client_limits.max_unacknowledged = 16;
}

#[test]
fn shards_that_wait_their_turn_for_the_reserve_keep_their_leaders() {
    let stage = |plan: &mut Plan| {
        pushes_that_need_the_reserve(plan);
        plan.settings.shards = 12;
    };
    tell(stage, |world| {
        world.running().into_iter().for_each(|node| world.narrow_uplink(node, 60e3));
        world.run_for(ms(40_000));
        assert_eq!(world.coverage().get("stuck leader gives way"), None);
    });
}

#[test]
fn a_client_that_names_tables_which_do_not_exist_leaves_status_healthy() {
    tell(one_shard, |world| {
        let [leader, ..] = cast(world);
        let opened = world.ask(leader, Op::OpenSession { shard: SHARD, key: 1 });
        let Some(Ok(Answer::Session(session))) = opened else { panic!("{opened:?}") };
        let tag = PushTag { session, sequence: 0, answered_below: 0 };
        let (claims, batch) = Default::default();
        let push = Op::Push { shard: SHARD, tag, writer: None, claims, tables_version: u64::MAX, batch };
        for _ in 0..10 {
            assert_eq!(world.ask(leader, push.clone()), Some(Err(Decline::Behind)));
            world.run_for(ms(1000));
        }
        let status = world.status().unwrap();
        assert!(status.healthy && status.shards[0].takes_pushes, "{status}");
    });
}

/// Only the workers can tell it that there are newer tables.
#[test]
fn status_tells_of_a_lone_replica_that_cannot_get_the_map() {
    let stage = |plan: &mut Plan| {
        (plan.nodes, plan.settings.replicas, plan.settings.shards) = (4, 1, 4);
        plan.workload.scratch = true;
    };
    tell(stage, |world| {
        let catalog = world.voters(ShardId::CATALOG);
        let cut = world.isolate(&[(0..4).find(|node| !catalog.contains(node)).unwrap()]);
        world.drop_scratch_table();
        world.run_for(ms(10_000));
        let status = world.status().unwrap();
        assert!(status.problems.iter().any(|problem| problem.contains("newest map")), "{status}");
        world.mend(cut);
    });
}

/// Every leader needs several times the least patience to pass one push on.
#[test]
fn pushes_that_outlast_the_patience_of_any_leader_are_saved_after_a_few_elections() {
    let stage = |plan: &mut Plan| {
        (plan.settings.shards, plan.workload.workers, plan.workload.step) = (1, 1, ms(1000));
        (plan.workload.heavy_workers, plan.workload.model_rows) = (1, 5000);
        plan.limits.working_push_bytes = 100;
    };
    tell(stage, |world| {
        world.run_for(ms(3000));
        world.running().into_iter().for_each(|node| world.narrow_uplink(node, 3000.0));
        world.run_for(ms(200_000));
        assert!(seconds_without_pushes(world, 200) < 197);
        let gave_way = world.coverage()["stuck leader gives way"];
        assert!(gave_way <= 5, "{gave_way} gave way");
    });
}

#[test]
fn a_lone_replica_that_cannot_free_its_log_stays_and_status_says_so() {
    let stage = |plan: &mut Plan| {
        one_shard_with_a_short_log(plan);
        (plan.nodes, plan.settings.replicas) = (1, 1);
    };
    tell(stage, |world| {
        let before = elections(world);
        world.set_disk(0, DiskHealth::Cramped);
        world.run_for(ms(40_000));
        assert_eq!(elections(world), before);
        assert_status_tells(world, "its log is full");
    });
}

#[test]
fn a_leader_whose_only_follower_cannot_do_without_it_stays_and_status_says_so() {
    tell(one_shard, |world| {
        let ([leader, follower, dead], before) = (cast(world), term(world));
        world.crash(dead);
        world.cut_lane(leader, follower, Lane::Log);
        world.run_for(ms(40_000));
        assert_eq!((world.leader(SHARD), term(world)), (Some(leader), before));
        assert_status_tells(world, "its entries are not committed");
    });
}

#[test]
fn a_leader_that_waits_for_its_second_replica_after_recover_stays() {
    tell(one_shard, |world| {
        let [leader, followers @ ..] = recover_on_the_leader(world);
        followers.into_iter().for_each(|node| world.crash(node));
        assert!(world.run_until(ms(5000), |world| world.leader(SHARD) == Some(leader)));
        assert_eq!(world.voters(SHARD), [leader]);
        let before = terms_led_by(world, leader);
        world.run_for(ms(40_000));
        assert_still_leads(world, leader, &before);
    });
}

#[test]
fn two_replicas_serve_though_one_has_rebooted_since_the_leaders_entries_got_stuck() {
    tell(one_shard, |world| {
        let [leader, rebooted, _] = cast(world);
        world.power_off(rebooted);
        (0..3).for_each(|node| world.cut_lane(leader, node, Lane::Log));
        world.run_for(ms(100));
        world.start(rebooted);
        world.await_service(&[SHARD]);
    });
}

#[test]
fn two_replicas_serve_though_one_has_rebooted_since_the_leaders_disk_hung() {
    tell(one_shard, |world| {
        let [leader, rebooted, _] = cast(world);
        world.power_off(rebooted);
        world.set_disk(leader, DiskHealth::Hung);
        world.run_for(ms(100));
        world.start(rebooted);
        world.await_service(&[SHARD]);
    });
}

#[test]
fn a_leader_that_no_push_reaches_gives_way() {
    tell(
        |plan| (plan.settings.shards, plan.timeouts) = (1, true),
        |world| {
            let [leader, followers @ ..] = cast(world);
            world.cut(&[0, 1].map(Host::Worker), &[Host::Node(leader)], true, None);
            followers.into_iter().for_each(|node| world.cut_lane(node, leader, Lane::Log));
            world.await_service(&[SHARD]);
        },
    );
}

#[test]
fn a_worker_goes_round_the_followers_that_cannot_pass_its_pushes_on() {
    tell(
        |plan| (plan.nodes, plan.settings.replicas, plan.settings.shards, plan.timeouts) = (5, 5, 1, true),
        |world| {
            let leader = world.leader(SHARD).unwrap();
            world.cut(&[0, 1].map(Host::Worker), &[Host::Node(leader)], true, None);
            (0..5)
                .filter(|node| *node != leader)
                .skip(2)
                .for_each(|node| world.cut_lane(node, leader, Lane::Log));
            world.run_for(ms(15_000));
            let before = terms_led_by(world, leader);
            assert_eq!(seconds_without_pushes(world, 30), 0);
            assert_still_leads(world, leader, &before);
        },
    );
}

#[test]
fn one_follower_that_can_pass_nothing_on_deposes_no_leader() {
    tell(
        |plan| (plan.settings.shards, plan.timeouts) = (1, true),
        |world| {
            let [leader, follower, _] = cast(world);
            let before = terms_led_by(world, leader);
            (0..3).for_each(|node| world.cut_lane(follower, node, Lane::Log));
            world.cut(&[Host::Worker(0)], &[Host::Node(leader)], true, None);
            world.run_for(ms(40_000));
            assert_still_leads(world, leader, &before);
        },
    );
}
