//! Links too narrow for the load, and who waits for whom.

use std::time::Duration;

use embedps_protocol::Durability;
use embedps_protocol::peer::Lane;
use embedps_sim::{Plan, World, ms};

use crate::{SHARD, cast, short_log, tell};

/// The workers of [`busy`] push about three times this.
const NARROW_BYTES_PER_S: f64 = 20e3;
const WAITS: &str = "congested node waits for a straggler";

fn busy(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.step) = (1, ms(10));
    (plan.limits.working_push_bytes, plan.limits.replication_bytes) = (4 << 10, 16 << 10);
}

/// For stories that narrow both links of the leader and no others. Another leader would end them.
fn busy_with_a_fixed_leader(plan: &mut Plan) {
    busy(plan);
    plan.limits.slow_margin = Duration::from_secs(3600);
}

fn three_busy_shards(plan: &mut Plan) {
    busy(plan);
    (plan.settings.shards, plan.workload.model_rows, plan.limits.piece_bytes) = (3, 5000, 1 << 10);
}

/// How many entries the leader applies in this time.
fn entries_in(world: &mut World, span: Duration) -> u64 {
    let applied = |world: &World| world.replica(cast(world)[0], SHARD).unwrap().applied;
    let before = applied(world);
    world.run_for(span);
    applied(world) - before
}

#[test]
fn a_congested_leader_lets_a_follower_with_half_the_bandwidth_catch_up() {
    tell(busy_with_a_fixed_leader, |world| {
        let [leader, fast, slow] = cast(world);
        world.narrow(leader, fast, NARROW_BYTES_PER_S);
        world.narrow(leader, slow, NARROW_BYTES_PER_S / 2.0);
        let is_fresh = |world: &World| world.replica(slow, SHARD).unwrap().fresh;
        world.run_for(ms(3000));
        assert!(!is_fresh(world), "the story needs a straggler");
        assert!(
            world.run_until(ms(30_000), is_fresh),
            "it gains a sixth of the pace, so one period of congestion is enough"
        );
        assert_eq!(world.leader(SHARD), Some(leader));
    });
}

#[test]
fn a_congested_leader_soon_stops_waiting_for_a_follower_that_does_not_gain() {
    tell(busy_with_a_fixed_leader, |world| {
        let [leader, fast, slow] = cast(world);
        world.narrow(leader, fast, NARROW_BYTES_PER_S);
        world.narrow(leader, slow, NARROW_BYTES_PER_S / 10.0);
        world.run_for(ms(1000));
        let in_three_seconds = entries_in(world, ms(3000));
        assert!(entries_in(world, ms(60_000)) > in_three_seconds * 20 * 8 / 10);
        assert!(world.coverage().contains_key(WAITS));
    });
}

#[test]
fn a_congested_leader_does_not_wait_for_a_follower_that_has_no_cpu_to_spare() {
    tell(busy_with_a_fixed_leader, |world| {
        let [leader, fast, slow] = cast(world);
        world.narrow(leader, fast, NARROW_BYTES_PER_S);
        world.narrow(leader, slow, NARROW_BYTES_PER_S / 2.0);
        world.slow_down(slow, 150);
        world.run_for(ms(15_000));
        assert!(!world.coverage().contains_key(WAITS));
        assert!(!world.replica(slow, SHARD).unwrap().fresh, "the story needs a straggler");
    });
}

#[test]
fn a_leader_that_is_not_congested_waits_for_no_follower() {
    tell(busy, |world| {
        let [leader, _, slow] = cast(world);
        world.narrow(leader, slow, NARROW_BYTES_PER_S * 2.0);
        world.run_for(ms(15_000));
        assert!(!world.replica(slow, SHARD).unwrap().fresh, "the story needs a straggler");
        assert!(!world.coverage().contains_key(WAITS));
    });
}

/// As on a node with more replicas than the leader's, or with some less of ample memory.
#[test]
fn a_slow_follower_with_less_room_is_not_waited_for_if_that_holds_all_it_is_sent() {
    tell(busy, |world| {
        let [leader, _, slow] = cast(world);
        world.crash(slow);
        world.limits_for_next_starts().flight_bytes /= 4;
        world.start(slow);
        world.narrow(leader, slow, NARROW_BYTES_PER_S * 2.0);
        world.run_for(ms(15_000));
        assert!(!world.coverage().contains_key(WAITS), "one slow node slows the workers");
        assert!(!world.replica(slow, SHARD).unwrap().fresh, "the story needs a straggler");
    });
}

/// Two workers fill the leader's room for entries, and one does not.
fn filling_the_leader(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.step) = (1, ms(10));
    (plan.limits.flight_bytes, plan.limits.replication_bytes) = (2000, 8000);
}

#[test]
fn a_slow_follower_with_an_eighth_of_the_room_leaves_the_workers_half_their_pace() {
    assert_is_not_waited_for(|world, [leader, _, slow]| world.narrow(leader, slow, NARROW_BYTES_PER_S * 2.0));
}

#[test]
fn a_follower_with_an_eighth_of_the_room_and_a_slower_disk_leaves_the_workers_half_their_pace() {
    assert_is_not_waited_for(|world, [_, _, slow]| world.slow_disk(slow, ms(30)));
}

/// From there it would stay behind with its leader's room too.
#[test]
fn a_follower_with_an_eighth_of_the_room_that_is_far_away_leaves_the_workers_half_their_pace() {
    assert_is_not_waited_for(|world, [leader, _, slow]| world.delay(leader, slow, ms(20)));
}

fn assert_is_not_waited_for(slow_down: impl Fn(&mut World, [usize; 3])) {
    tell(filling_the_leader, |world| {
        let nodes @ [_, _, slow] = cast(world);
        let usual = entries_in(world, ms(10_000));
        world.crash(slow);
        world.limits_for_next_starts().flight_bytes /= 8;
        world.start(slow);
        slow_down(world, nodes);
        world.run_for(ms(30_000));
        let meanwhile = entries_in(world, ms(10_000));
        assert!(meanwhile > usual / 2, "one slow node slows the workers: {meanwhile} for {usual}");
        world.close_worker(1);
        // It is waited for again once it is only small. At one entry a turn, it needs longer than the usual healing.
        world.mend_all();
        assert!(world.run_until(ms(180_000), |world| world.replica(slow, SHARD).unwrap().fresh));
    });
}

#[test]
fn a_follower_with_its_leaders_room_catches_up_under_a_load_that_fills_it() {
    // Only about one restart in ten begins a chain of drops.
    for outage_ms in (0..600).step_by(30) {
        tell(filling_the_leader, |world| {
            let [_, _, follower] = cast(world);
            world.run_for(ms(5000));
            world.crash(follower);
            world.run_for(ms(outage_ms));
            world.start(follower);
            // Some are watched for a whole minute, in case a chain begins later.
            for _ in 0..if outage_ms % 150 == 0 { 6 } else { 1 } {
                world.run_for(ms(10_000));
                let [ahead, own] =
                    [cast(world)[0], follower].map(|node| world.replica(node, SHARD).unwrap().applied);
                assert!(ahead < own + 200, "a sound follower stays behind: at {own} of {ahead}");
            }
            world.close_worker(1);
        });
    }
}

#[test]
fn a_follower_that_answers_is_sent_from_memory_what_a_small_disk_has_dropped() {
    tell(
        |plan| {
            short_log(plan);
            busy(plan);
            plan.limits.log_cache_bytes = 16 << 20;
        },
        |world| {
            let [leader, _, slow] = cast(world);
            world.narrow(leader, slow, NARROW_BYTES_PER_S);
            world.run_for(ms(5000));
            let [ahead, behind] = [leader, slow].map(|node| world.replica(node, SHARD).unwrap().applied);
            assert!(ahead > behind + 300, "the story needs more lag than the disk's log holds");
            world.mend_all();
            assert!(world.run_until(ms(5000), |world| world.replica(slow, SHARD).unwrap().fresh));
            assert_eq!(world.report(slow).unwrap().counters.copies, 0);
        },
    );
}

#[test]
fn the_pace_of_a_brownout_does_not_outlast_it() {
    tell(busy_with_a_fixed_leader, |world| {
        let [leader, fast, slow] = cast(world);
        world.narrow(leader, slow, NARROW_BYTES_PER_S);
        world.run_for(ms(10_000));
        let usual = entries_in(world, ms(5000));
        world.narrow(leader, fast, NARROW_BYTES_PER_S / 10.0);
        world.run_for(ms(6000));
        world.narrow(leader, fast, f64::INFINITY);
        world.run_for(ms(5000));
        let afterwards = entries_in(world, ms(5000));
        assert!(afterwards > usual / 3, "{afterwards} entries, against {usual} before");
    });
}

#[test]
fn a_follower_that_does_not_gain_earns_no_new_wait_by_pausing() {
    tell(busy_with_a_fixed_leader, |world| {
        let [leader, fast, slow] = cast(world);
        world.narrow(leader, fast, NARROW_BYTES_PER_S);
        world.narrow(leader, slow, NARROW_BYTES_PER_S / 10.0);
        world.run_for(ms(1000));
        let in_three_seconds = entries_in(world, ms(3000));
        let mut in_a_minute = 0;
        for _ in 0..15 {
            in_a_minute += entries_in(world, ms(3400));
            world.pause(slow);
            in_a_minute += entries_in(world, ms(600));
            world.resume(slow);
        }
        assert!(world.coverage().contains_key(WAITS));
        assert!(in_a_minute > in_three_seconds * 20 * 8 / 10, "{in_a_minute}, {in_three_seconds}");
    });
}

#[test]
fn a_follower_that_was_too_slow_before_the_congestion_is_not_waited_for() {
    tell(busy_with_a_fixed_leader, |world| {
        let [leader, fast, slow] = cast(world);
        world.narrow(leader, slow, NARROW_BYTES_PER_S / 2.0);
        world.run_for(ms(10_000));
        world.narrow(leader, fast, NARROW_BYTES_PER_S);
        world.run_for(ms(15_000));
        assert!(!world.coverage().contains_key(WAITS));
        world.run_for(ms(25_000));
        assert!(world.coverage().contains_key(WAITS), "if the congestion lasts, it gets another chance");
    });
}

/// The source of a copy is a follower, whose link is taken up by the shards that it leads.
#[test]
fn a_congested_node_slows_its_own_shards_for_a_copy_of_another() {
    tell(three_busy_shards, |world| {
        let [a, b, copier] = cast(world);
        world.wipe(copier);
        world.run_for(ms(1000));
        [a, b].into_iter().for_each(|node| world.narrow_uplink(node, NARROW_BYTES_PER_S * 2.0));
        world.start(copier);
        assert!(world.run_until(ms(10_000), |world| world.coverage().contains_key(WAITS)));
        assert!(world.shards().into_iter().all(|shard| !world.replica(copier, shard).unwrap().whole));
        assert!(world.run_until(ms(90_000), |world| world.report(copier).unwrap().counters.copies >= 3));
    });
}

#[test]
fn the_pace_of_a_brownout_is_not_kept_for_a_follower_that_returned_during_it() {
    // With a wider link than the majority's it would catch up by itself, and not be waited for.
    for [fast_share, slow_share] in [[0.1, 0.075], [1.0, 1.0]] {
        tell(busy_with_a_fixed_leader, |world| {
            let [leader, fast, slow] = cast(world);
            world.crash(slow);
            let usual = entries_in(world, ms(10_000));
            world.narrow(leader, fast, NARROW_BYTES_PER_S * fast_share);
            world.narrow(leader, slow, NARROW_BYTES_PER_S * slow_share);
            world.start(slow);
            assert!(world.run_until(ms(10_000), |world| world.coverage().contains_key(WAITS)));
            world.narrow(leader, fast, f64::INFINITY);
            world.narrow(leader, slow, NARROW_BYTES_PER_S);
            world.run_for(ms(5000));
            let afterwards = entries_in(world, ms(10_000));
            assert!(afterwards > usual / 3, "{afterwards} entries, against {usual} before");
        });
    }
}

#[test]
fn a_congested_leader_does_not_wait_for_a_follower_that_catches_up_anyway() {
    tell(busy_with_a_fixed_leader, |world| {
        let [leader, fast, slow] = cast(world);
        world.crash(slow);
        let usual = entries_in(world, ms(10_000));
        world.narrow(leader, fast, NARROW_BYTES_PER_S / 10.0);
        world.narrow(leader, slow, NARROW_BYTES_PER_S);
        world.start(slow);
        world.run_for(ms(10_000));
        assert!(!world.coverage().contains_key(WAITS));
        world.narrow(leader, fast, f64::INFINITY);
        world.run_for(ms(5000));
        let afterwards = entries_in(world, ms(10_000));
        assert!(afterwards > usual / 3, "{afterwards} entries, against {usual} before");
    });
}

#[test]
fn a_copy_turns_to_the_leader_when_its_source_cannot_keep_up_with_the_shard() {
    tell(busy, |world| {
        let [_, source, copier] = cast(world);
        world.wipe(copier);
        world.run_for(ms(1000));
        world.narrow_uplink(source, NARROW_BYTES_PER_S / 2.0);
        world.start(copier);
        assert!(world.run_until(ms(20_000), |world| world.replica(copier, SHARD).is_some_and(|it| it.fresh)));
    });
}

/// Each link to the copier carries less than the shards' own pace.
#[test]
fn copies_end_though_every_link_is_too_narrow_for_the_load() {
    tell(three_busy_shards, |world| {
        let [a, b, copier] = cast(world);
        world.wipe(copier);
        world.run_for(ms(1000));
        for (from, to) in [(a, b), (b, a)] {
            world.narrow(from, to, NARROW_BYTES_PER_S);
            world.narrow(from, copier, NARROW_BYTES_PER_S / 1.5);
        }
        world.start(copier);
        assert!(world.run_until(ms(90_000), |world| world.report(copier).unwrap().counters.copies >= 3));
    });
}

/// It cannot tell a lane that is cut from a narrow one, on which each repeat would queue another parcel.
#[test]
fn a_copier_asks_living_sources_ever_more_rarely_for_a_late_parcel() {
    tell(long_copy, |world| {
        let [leader, source, copier] = cast(world);
        world.run_for(ms(8000));
        world.wipe(copier);
        world.start(copier);
        world.run_for(ms(2000));
        assert!(!world.replica(copier, SHARD).unwrap().whole, "the story needs a copy under way");
        [leader, source].into_iter().for_each(|node| world.cut_lane(node, copier, Lane::Copy));
        world.run_for(ms(25_000));
        let repeats = world.coverage()["copy changes its source"];
        assert!(repeats <= 6, "it has asked {repeats} times for the same parcel");
        world.mend_all();
        assert_copy_ends(world, copier);
    });
}

/// Sends a voter into a copy of some seconds, and returns the [`cast`] once that is under way.
fn begin_a_copy_in_place(world: &mut World) -> [usize; 3] {
    let nodes @ [_, _, copier] = cast(world);
    let cut = world.isolate(&[copier]);
    world.run_for(ms(8000));
    world.mend(cut);
    assert!(world.run_until(ms(5000), |world| !world.replica(copier, SHARD).unwrap().whole));
    world.run_for(ms(200));
    nodes
}

fn long_copy(plan: &mut Plan) {
    busy(plan);
    plan.workload.model_rows = 5000;
    (plan.limits.log_cache_bytes, plan.limits.copy_bytes_per_s) = (300 << 10, 20_000);
}

fn hiccup(world: &mut World, node: usize) {
    world.pause(node);
    world.run_for(ms(1200));
    world.resume(node);
}

fn assert_copy_ends(world: &mut World, copier: usize) {
    assert!(world.run_until(ms(30_000), |world| world.replica(copier, SHARD).unwrap().whole));
}

/// The shard has no majority until the copy ends, so no new leader takes the dead one's place.
#[test]
fn a_copy_does_not_keep_turning_to_a_dead_leader() {
    tell(
        |plan| {
            long_copy(plan);
            short_log(plan);
        },
        |world| {
            let [leader, source, copier] = begin_a_copy_in_place(world);
            world.crash(leader);
            hiccup(world, source);
            assert_copy_ends(world, copier);
        },
    );
}

#[test]
fn one_late_parcel_does_not_tie_a_copy_to_a_leader_with_a_narrow_link() {
    tell(long_copy, |world| {
        let [leader, source, copier] = cast(world);
        world.run_for(ms(8000));
        world.wipe(copier);
        world.start(copier);
        world.narrow(leader, copier, NARROW_BYTES_PER_S);
        world.run_for(ms(2000));
        assert!(!world.replica(copier, SHARD).unwrap().whole, "the story needs a copy under way");
        hiccup(world, source);
        assert_copy_ends(world, copier);
    });
}

#[test]
fn a_copy_that_is_far_behind_starts_over_when_that_is_cheaper() {
    tell(
        |plan| {
            busy(plan);
            plan.settings.durability = Durability::Memory;
        },
        |world| {
            let [leader, source, copier] = cast(world);
            world.crash(copier);
            [leader, source]
                .into_iter()
                .for_each(|node| world.narrow(node, copier, NARROW_BYTES_PER_S / 4.0));
            world.start(copier);
            world.run_for(ms(60_000));
            assert!(
                !world.replica(copier, SHARD).unwrap().whole,
                "the story needs a copy that cannot keep up"
            );
            assert!(world.coverage().contains_key("copy starts over"));
        },
    );
}

/// Pushes end with the majority, so the last source finds any long backlog stale.
#[test]
fn a_voter_whose_only_source_makes_it_start_over_restores_the_majority() {
    tell(
        |plan| {
            long_copy(plan);
            (plan.workload.model_rows, plan.limits.copy_bytes_per_s) = (400, 5000);
            (plan.limits.log_bytes, plan.limits.min_checkpoint_log_bytes) = (32 << 10, 4 << 10);
            plan.limits.checkpoint_period = ms(300);
        },
        |world| {
            let [leader, source, copier] = begin_a_copy_in_place(world);
            [leader, source]
                .into_iter()
                .for_each(|node| world.narrow(node, copier, NARROW_BYTES_PER_S / 4.0));
            world.run_for(ms(3000));
            world.crash(leader);
            assert_copy_ends(world, copier);
            world.await_service(&[SHARD]);
        },
    );
}

#[test]
fn pushes_that_queue_for_seconds_at_their_leader_are_not_sent_again() {
    tell(
        |plan| {
            busy_with_a_fixed_leader(plan);
            plan.workload.workers = 8;
        },
        |world| {
            let [leader, followers @ ..] = cast(world);
            followers.into_iter().for_each(|node| world.narrow(leader, node, NARROW_BYTES_PER_S / 8.0));
            let copies =
                |world: &World| world.coverage().get("client: push sent again").copied().unwrap_or(0);
            let before = copies(world);
            world.run_for(ms(10_000));
            assert_eq!(world.leader(SHARD), Some(leader));
            assert_eq!(copies(world), before);
        },
    );
}

#[test]
fn a_straggler_whose_answers_are_late_is_still_waited_for() {
    for one_way in [ms(140), ms(200)] {
        tell(busy_with_a_fixed_leader, |world| {
            let [leader, fast, slow] = cast(world);
            world.narrow(leader, fast, NARROW_BYTES_PER_S);
            world.narrow(leader, slow, NARROW_BYTES_PER_S / 2.0);
            world.delay(leader, slow, one_way);
            assert!(world.run_until(ms(60_000), |world| world.coverage().contains_key(WAITS)));
        });
    }
}
