//! More pushes than a shard can save, and who gets served.

use std::time::Duration;

use embedps_sim::{Host, Plan, World, ms};

use crate::{SHARD, cast, short_log, tell};

const WORKERS: usize = 8;
/// The smallest inbox holds two pushes, so most workers wait outside it, as thousands do at a real one.
const INBOXES_BYTES: [usize; 3] = [1 << 10, 4 << 10, 64 << 20];

fn crowd(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.step, plan.workload.workers) = (1, ms(10), WORKERS);
    (plan.limits.working_push_bytes, plan.client_limits.max_unacknowledged) = (4 << 10, 16);
    // Only the leader's links are narrowed here, so another leader would end the story.
    plan.limits.slow_margin = Duration::from_secs(3600);
}

fn crowd_with_inbox(bytes: usize) -> impl Fn(&mut Plan) {
    move |plan| {
        crowd(plan);
        plan.limits.pending_push_bytes = bytes;
    }
}

fn narrow_the_leaders_links(world: &mut World, bytes_per_s: f64) {
    let [leader, followers @ ..] = cast(world);
    followers.into_iter().for_each(|node| world.narrow(leader, node, bytes_per_s));
}

/// The times that each worker's acknowledgements take in the next 20 s, sorted.
fn acknowledgements(world: &mut World) -> Vec<Vec<Duration>> {
    let since = world.now();
    world.run_for(ms(20_000));
    (0..WORKERS).map(|worker| world.acknowledgements(worker, since)).collect()
}

/// Of the next 20 s. Returns how many pushes were saved in them, and how many were sent again.
fn assert_fair_service(world: &mut World) -> (u64, u64) {
    let copies = |world: &World| world.coverage().get("client: push sent again").copied().unwrap_or(0);
    let before = copies(world);
    let mut saved: Vec<_> = acknowledgements(world).iter().map(Vec::len).collect();
    saved.sort_unstable();
    let (all, copies) = (saved.iter().sum::<usize>(), copies(world) - before);
    println!("{saved:?}, {copies} copies");
    assert!(all < WORKERS * 2000 / 5, "the story needs five times the capacity");
    assert!(saved[0] > 0 && 2 * saved[0] >= saved[WORKERS / 2], "{saved:?}");
    (all as u64, copies)
}

#[test]
fn the_worst_served_of_equal_workers_gets_half_the_medians_pushes_and_sends_few_copies() {
    for inbox_bytes in INBOXES_BYTES {
        tell(crowd_with_inbox(inbox_bytes), |world| {
            narrow_the_leaders_links(world, 10e3);
            // What was granted before is more than fits now, and is sent twice.
            world.run_for(ms(5000));
            let (all, copies) = assert_fair_service(world);
            assert!(copies < all / 50, "{copies} copies for {all} pushes");
        });
    }
}

/// As above, but counted from the moment at which the links narrow.
#[test]
fn a_sudden_overload_starves_no_worker_and_costs_few_copies() {
    for inbox_bytes in INBOXES_BYTES {
        tell(crowd_with_inbox(inbox_bytes), |world| {
            narrow_the_leaders_links(world, 10e3);
            let (all, copies) = assert_fair_service(world);
            assert!(copies < all / 10, "{copies} copies for {all} pushes");
        });
    }
}

/// The turn of its joint offer comes later than it waits for an answer, since no follower tells it of the leader's queue.
#[test]
fn a_worker_that_pushes_through_a_follower_gets_its_share_of_a_long_line() {
    let stage = |plan: &mut Plan| {
        crowd_with_inbox(INBOXES_BYTES[0])(plan);
        (plan.client_limits.max_unacknowledged, plan.timeouts) = (64, true);
    };
    tell(stage, |world| {
        let [leader, ..] = cast(world);
        let cut = world.cut(&[Host::Worker(0)], &[Host::Node(leader)], true, None);
        narrow_the_leaders_links(world, 10e3);
        world.run_for(ms(20_000));
        let since = world.now();
        world.run_for(ms(90_000));
        let mut saved = Vec::from_iter((0..WORKERS).map(|it| world.acknowledgements(it, since).len()));
        println!("{saved:?}");
        let cut_off = saved.remove(0);
        saved.sort_unstable();
        assert_eq!(world.leader(SHARD), Some(leader));
        assert!(cut_off > 0 && 2 * cut_off >= saved[WORKERS / 2], "the worker that is cut off crawls");
        world.mend(cut);
        narrow_the_leaders_links(world, f64::INFINITY);
    });
}

/// The rows take several times the log, so that pushes get in only as fast as checkpoints make room.
#[test]
fn a_log_that_is_full_most_of_the_time_starves_no_worker() {
    let mut plan = Plan::calm(0);
    crowd_with_inbox(INBOXES_BYTES[1])(&mut plan);
    short_log(&mut plan);
    (plan.settings.shards, plan.workload.model_rows, plan.limits.piece_bytes) = (3, 5000, 1 << 10);
    plan.weather.rows_delay = ms(5);
    let mut world = World::found(plan);
    world.run_for(ms(5000));
    let full_ticks =
        |world: &World| world.coverage().get("pushes wait for checkpoints").copied().unwrap_or(0);
    let before = full_ticks(&world);
    assert_fair_service(&mut world);
    let (full, all) = (full_ticks(&world) - before, 3 * 20_000 / 25);
    assert!(full > all / 2, "the logs were full in {full} ticks of {all}");
    world.finish();
}

/// Beside a full log whose checkpoints are so slow that each worker gets a push saved every few seconds.
fn assert_new_pushes_are_saved_within_40_s(max_unacknowledged: usize, seed: u64) {
    let mut plan = Plan::calm(seed);
    crowd_with_inbox(INBOXES_BYTES[1])(&mut plan);
    short_log(&mut plan);
    (plan.workload.step, plan.workload.model_rows, plan.limits.piece_bytes) = (ms(500), 5000, 1 << 10);
    (plan.client_limits.max_unacknowledged, plan.timeouts) = (max_unacknowledged, false);
    plan.weather.rows_delay = ms(70);
    let mut world = World::found(plan);
    world.run_for(ms(60_000));
    let since = world.now();
    world.run_for(ms(90_000));
    let times = Vec::from_iter((0..WORKERS).flat_map(|worker| world.acknowledgements(worker, since)));
    assert!(times.len() >= 45, "the story needs a shard that goes on saving");
    let slowest = *times.iter().max().unwrap();
    println!("{} pushes, the slowest in {slowest:?}", times.len());
    assert!(slowest < ms(40_000), "a push has waited for {slowest:?}");
}

#[test]
fn a_new_push_is_saved_within_40_s_however_slowly_the_log_is_freed() {
    for seed in 0..12 {
        assert_new_pushes_are_saved_within_40_s(16, seed);
    }
}

#[test]
fn a_worker_that_keeps_few_pushes_under_way_waits_less_for_a_full_log() {
    assert_new_pushes_are_saved_within_40_s(2, 0);
}

/// Each opening ends another's session, and one that waits in line looks the least used.
#[test]
fn more_workers_than_sessions_are_all_served() {
    tell(
        |plan| {
            crowd_with_inbox(INBOXES_BYTES[0])(plan);
            plan.limits.sessions = 3;
        },
        |world| {
            narrow_the_leaders_links(world, 10e3);
            world.run_for(ms(5000));
            let saved: Vec<_> = acknowledgements(world).iter().map(Vec::len).collect();
            println!("{saved:?}");
            assert!(!saved.contains(&0), "a worker is starved: {saved:?}");
        },
    );
}

#[test]
fn workers_that_share_too_few_sessions_get_most_of_their_pushes_saved() {
    tell(
        |plan| (plan.settings.shards, plan.workload.workers, plan.limits.sessions) = (1, 5, 2),
        |world| {
            let since = world.now();
            world.run_for(ms(10_000));
            let service = world.service(SHARD, since);
            assert!(service.pushes_saved > 4 * service.pushes_in_doubt, "{service:?}");
        },
    );
}

#[test]
fn a_worker_with_small_steps_is_not_held_up_by_those_with_large_ones() {
    tell(
        |plan| {
            crowd(plan);
            (plan.workload.step, plan.workload.model_rows) = (ms(200), 5000);
            plan.workload.heavy_workers = WORKERS - 1;
            // The others must not shorten their backlog by themselves.
            plan.client_limits.push_target = Duration::from_secs(3600);
        },
        |world| {
            narrow_the_leaders_links(world, 200e3);
            let mut times = acknowledgements(world);
            let light = times.pop().unwrap();
            let (slowest, heavy) = (*light.last().unwrap(), times[0][times[0].len() / 2]);
            println!("{} pushes, the slowest in {slowest:?}, against {heavy:?}", light.len());
            assert!(heavy > ms(3000), "the story needs a backlog");
            assert!(light.len() > 80 && slowest < ms(800), "{} pushes, {slowest:?}", light.len());
        },
    );
}

/// Their connections stay, so the leader has no word of it. There is room for one of their pushes at a time.
#[test]
fn the_offers_of_frozen_workers_hold_up_a_newcomer_for_little_more_than_one_grant() {
    let stage = |plan: &mut Plan| {
        crowd_with_inbox(256)(plan);
        (plan.workload.workers, plan.limits.working_push_bytes) = (9, 100);
    };
    tell(stage, |world| {
        narrow_the_leaders_links(world, 10e3);
        world.run_for(ms(3000));
        let frozen = Vec::from_iter((0..9).map(Host::Worker));
        let cut = world.cut(&frozen, &[0, 1, 2].map(Host::Node), true, None);
        narrow_the_leaders_links(world, f64::INFINITY);
        let (newcomer, since) = (world.add_worker(), world.now());
        world.run_for(ms(10_000));
        let slowest = *world.acknowledgements(newcomer, since).last().unwrap();
        assert!(slowest < ms(2000), "{slowest:?}");
        world.mend(cut);
    });
}
