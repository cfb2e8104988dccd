//! Machines of unequal speed, of which the slowest must not set the pace.

use std::collections::BTreeSet;
use std::time::Duration;

use embedps_sim::{Host, Plan, World, ms};

use crate::crowds::{WORKERS, count, crowd, saved};
use crate::{SHARD, cast, elections, tell, terms_led_by};

const REDIRECT: &str = "a strained node redirects a pull";

fn slow_all(world: &mut World, times: u32) {
    world.running().into_iter().for_each(|node| world.slow_down(node, times));
}

fn copies(world: &World) -> u64 {
    world.reports().values().map(|it| it.counters.copies).sum()
}

fn held_by(world: &World, node: usize) -> usize {
    world.shards().into_iter().filter(|shard| world.voters(*shard).contains(&node)).count()
}

fn longest_backlog(world: &World) -> Duration {
    world.reports().values().map(|it| it.backlog).max().unwrap()
}

fn two_sets(plan: &mut Plan) {
    crowd(plan);
    (plan.nodes, plan.zones, plan.settings.shards) = (6, 3, 8);
}

fn slow_first_set(world: &mut World, times: u32) -> [usize; 3] {
    let set = cast(world);
    set.into_iter().for_each(|node| world.slow_down(node, times));
    set
}

fn saved_within(world: &mut World, span: Duration) -> u64 {
    let since = world.now();
    world.run_for(span);
    saved(world, since)
}

fn pulls_served(world: &World, node: usize) -> u64 {
    world.report(node).unwrap().counters.pulls
}

/// Between two steps, each has forgotten whatever it has learned of the nodes' speeds.
fn seldom_pulling(plan: &mut Plan) {
    crowd(plan);
    (plan.workload.step, plan.timeouts) = (ms(4000), false);
}

/// How many pulls the node and all nodes serve in that time, and how many are redirected.
fn pulls_within(world: &mut World, node: usize, span: Duration) -> [u64; 3] {
    let served = |world: &World| [pulls_served(world, node), (0..3).map(|it| pulls_served(world, it)).sum()];
    let before = served(world);
    let redirects = count(world, REDIRECT, |world| world.run_for(span));
    [served(world)[0] - before[0], served(world)[1] - before[1], redirects]
}

#[test]
fn a_strained_node_redirects_workers_that_seldom_pull_until_they_are_told_to_avoid_it() {
    tell(seldom_pulling, |world| {
        let [strained, ..] = cast(world);
        let [own, _, redirects] = pulls_within(world, strained, ms(20_000));
        assert!(own > 0 && redirects == 0);

        world.fill_cores(strained, 100);
        world.run_for(ms(5000));
        let [own, all, redirects] = pulls_within(world, strained, ms(12_000));
        assert!(redirects > 0 && 6 * own < all, "it serves {own} pulls of {all}");

        world.run_for(ms(30_000));
        // A worker that has slept through all that has yet to be told.
        let [own, all, redirects] = pulls_within(world, strained, ms(20_000));
        assert!(
            own == 0 && 10 * redirects < all,
            "{own} pulls of {all} are served there, and {redirects} redirected"
        );

        world.fill_cores(strained, 0);
        world.run_for(ms(15_000));
        assert!(pulls_within(world, strained, ms(20_000))[0] > 0, "workers do not come back");
    });
}

#[test]
fn a_worker_that_reaches_only_a_strained_node_is_served_there() {
    let stage = |plan: &mut Plan| {
        crowd(plan);
        (plan.workload.step, plan.timeouts) = (ms(500), false);
    };
    tell(stage, |world| {
        let [_, strained, other] = cast(world);
        let unreached = [3 - strained - other, other].map(Host::Node);
        world.fill_cores(strained, 100);
        let cut = world.cut(&Vec::from_iter((0..WORKERS).map(Host::Worker)), &unreached, true, None);
        world.run_for(ms(10_000));
        let since = world.now();
        let [own, _, redirects] = pulls_within(world, strained, ms(30_000));
        assert!(own > 0 && redirects > 0, "it serves {own} pulls, and redirects {redirects}");
        assert_eq!(world.service(SHARD, since).pulls_failed, 0);
        world.mend(cut);
    });
}

/// Once it leads nothing it looks well, and its groups would hand the leads back.
#[test]
fn a_slow_member_gives_up_its_lead_once_and_gets_it_back_when_it_is_quick() {
    tell(crowd, |world| {
        slow_all(world, 30);
        let [slow, ..] = cast(world);
        world.slow_down(slow, 75);
        assert!(world.run_until(ms(40_000), |world| terms_led_by(world, slow).is_empty()));
        world.run_for(ms(5000));
        // The catalog's own lead may leave it too.
        let leads = |world: &World| [0, 1, 2].map(|node| terms_led_by(world, node));
        let before = leads(world);
        world.run_for(ms(70_000));
        assert_eq!(leads(world), before, "the leads go to and fro");
        slow_all(world, 20);
        // A new leader of the catalog begins the minute anew.
        assert!(world.run_until(ms(150_000), |world| terms_led_by(world, slow).len() == 1));
    });
}

#[test]
fn a_member_that_returns_to_a_saturated_set_soon_leads_its_share_again() {
    // These entries are tiny. With the usual bound, all that it has missed would wait at its rows and count as applied.
    let stage = |plan: &mut Plan| {
        crowd(plan);
        plan.limits.apply_bytes = 4 << 10;
    };
    tell(stage, |world| {
        slow_all(world, 40);
        let [away, ..] = cast(world);
        let cut = world.isolate(&[away]);
        world.run_for(ms(30_000));
        // All its clients connect anew, which leaves it a long delay to remember.
        world.slow_down(away, 200);
        world.mend(cut);
        world.run_for(ms(5000));
        world.slow_down(away, 40);
        let serves = |world: &World| {
            world.shards().iter().all(|it| world.replica(away, *it).is_some_and(|it| it.fresh))
        };
        assert!(world.run_until(ms(60_000), serves), "the member does not catch up");
        let is_even = |world: &World| (0..3).all(|node| terms_led_by(world, node).len() == 1);
        assert!(world.run_until(ms(15_000), is_even), "the leads stay uneven");
        world.run_for(ms(5000));
        let before = elections(world);
        world.run_for(ms(30_000));
        assert_eq!(elections(world), before);
    });
}

#[test]
fn a_slow_set_sheds_shards_within_a_minute_and_no_longer_sets_the_pace() {
    tell(two_sets, |world| {
        slow_all(world, 18);
        let usual = saved_within(world, ms(5000));
        let set = slow_first_set(world, 67);
        world.run_for(ms(15_000));
        let slowed = saved_within(world, ms(5000));
        assert!(
            3 * slowed < 2 * usual && longest_backlog(world) > ms(500),
            "the story needs a set that is behind"
        );
        assert!(world.run_until(ms(40_000), |world| set.iter().all(|node| held_by(world, *node) <= 2)));
        world.run_for(ms(15_000));
        let (relieved, copied) = (saved_within(world, ms(5000)), copies(world));
        assert!(10 * relieved > 8 * usual, "{relieved} parts are saved, and {usual} were");
        let zones =
            |shard| BTreeSet::from_iter(world.voters(shard).iter().map(|it| world.report(*it).unwrap().zone));
        assert!(copied <= 9 && world.shards().into_iter().all(|shard| zones(shard).len() == 3));
        slow_all(world, 1);
    });
}

#[test]
fn no_shard_is_copied_off_a_set_that_is_slow_for_twenty_seconds() {
    tell(two_sets, |world| {
        slow_all(world, 12);
        slow_first_set(world, 67);
        world.run_for(ms(20_000));
        slow_first_set(world, 12);
        world.run_for(ms(20_000));
        assert_eq!(copies(world), 0);
    });
}

/// Workers wait for the set that is a little slower, so the whole backlog gathers there.
#[test]
fn no_shard_is_copied_among_sets_that_are_overloaded_nearly_alike() {
    tell(two_sets, |world| {
        slow_all(world, 60);
        slow_first_set(world, 63);
        world.run_for(ms(60_000));
        assert!(longest_backlog(world) > ms(500), "the story needs an overload");
        assert_eq!(copies(world), 0);
        slow_all(world, 1);
    });
}
