//! A member that was cut off returns to a busy set, and must catch up soon, by a replay or a copy, without holding up the pushes.

use std::time::Duration;

use embedps_protocol::peer::Lane;
use embedps_sim::{Plan, World, ms};

use crate::crowds::{WORKERS, count};
use crate::{SHARD, cast, elections, tell, terms_led_by};

const WAITS: &str = "congested node waits for a straggler";
const ORDERS: &str = "leader orders a copy in place of a replay";

/// A replay's window holds about as many entries as on real machines.
fn busy(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.workers, plan.workload.step) = (1, WORKERS, ms(100));
    (plan.limits.working_push_bytes, plan.limits.replication_bytes) = (2 << 10, 32 << 10);
    // In a crowd, a leader is not voted out so soon.
    plan.limits.slow_margin = Duration::from_secs(3600);
}

fn slowest_push(world: &World, since: Duration) -> Duration {
    (0..WORKERS).filter_map(|worker| world.acknowledgements(worker, since).pop()).max().unwrap()
}

/// Returns the [`cast`], whose last member has just returned after 20 s.
fn return_to_a_leader_with(world: &mut World, entry_cost: Duration) -> [usize; 3] {
    let nodes @ [leader, _, absent] = cast(world);
    world.charge_for_entries(leader, entry_cost);
    let cut = world.isolate(&[absent]);
    world.run_for(ms(20_000));
    world.mend(cut);
    nodes
}

fn await_replay(world: &mut World, node: usize, within: Duration) {
    assert!(world.run_until(within, |world| world.replica(node, SHARD).unwrap().fresh));
}

#[test]
fn a_replay_gets_the_time_that_pushes_leave_and_no_leader_rests_for_it() {
    tell(busy, |world| {
        let [leader, _, absent] = return_to_a_leader_with(world, ms(4));
        let since = world.now();
        let waits = count(world, WAITS, |world| await_replay(world, absent, ms(60_000)));
        let took = world.now() - since;
        world.run_for(ms(10_000));
        let slowest = slowest_push(world, since);
        println!("the replay took {took:?}, and the slowest push {slowest:?}; {waits} waits");
        assert!(waits == 0 && slowest < ms(1500));
        assert_eq!(world.leader(SHARD), Some(leader));
    });
}

/// The log would reach a member that is away for a minute, and soon outweighs the rows.
fn few_rows(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.step) = (1, ms(10));
    (plan.limits.min_checkpoint_log_bytes, plan.limits.replication_bytes) = (256 << 10, 8 << 10);
    plan.limits.least_lag_for_copy = ms(1000);
}

fn copies(world: &World, node: usize) -> u64 {
    world.report(node).unwrap().counters.copies
}

#[test]
fn a_member_takes_a_copy_only_if_that_is_far_smaller_than_the_log_that_it_has_missed() {
    for (rows, expected) in [(400, 1), (1_000_000, 0)] {
        let stage = |plan: &mut Plan| {
            few_rows(plan);
            plan.workload.model_rows = rows;
        };
        tell(stage, |world| {
            let [.., absent] = cast(world);
            let orders = count(world, ORDERS, |world| return_after(world, absent, ms(6000)));
            await_replay(world, absent, ms(10_000));
            world.run_for(ms(3000));
            assert_eq!((copies(world, absent), orders.min(1)), (expected, expected));
        });
    }
}

fn return_after(world: &mut World, node: usize, absence: Duration) {
    let cut = world.isolate(&[node]);
    world.run_for(absence);
    world.mend(cut);
    world.run_for(ms(500));
}

#[test]
fn another_fault_during_that_copy_stops_no_pull() {
    for victim in [0, 1] {
        let stage = |plan: &mut Plan| {
            few_rows(plan);
            plan.limits.copy_bytes_per_s = 4000;
        };
        tell(stage, |world| {
            let nodes @ [.., absent] = cast(world);
            assert!(count(world, ORDERS, |world| return_after(world, absent, ms(6000))) > 0);
            world.crash(nodes[victim]);
            world.run_for(ms(500));
            let since = world.now();
            world.run_for(ms(500));
            assert_eq!(copies(world, absent), 0, "the story needs a longer copy");
            assert!(world.read_from(nodes[1 - victim], SHARD), "the replica that stays serves no pull");
            assert_eq!(world.service(SHARD, since).pushes_saved, 0, "a minority saves pushes");
            assert!(world.run_until(ms(20_000), |world| world.service(SHARD, since).pushes_saved > 0));
        });
    }
}

#[test]
fn a_busy_source_does_not_take_its_own_delay_for_a_narrow_link() {
    tell(busy, |world| {
        let [leader, follower, wiped] = cast(world);
        world.run_for(ms(2000));
        [leader, follower].into_iter().for_each(|node| world.slow_down(node, 60));
        world.run_for(ms(2000));
        world.wipe(wiped);
        world.start(wiped);
        let rests = count(world, "copy gives way to pulls", |world| {
            assert!(world.run_until(ms(60_000), |world| copies(world, wiped) == 2));
        });
        assert_eq!(rests, 0);
    });
}

#[test]
fn those_who_stay_share_the_leads_of_a_member_that_is_away() {
    assert_leads_are_shared(ms(60_000), 3);
}

#[test]
fn they_do_so_after_it_has_lost_its_vote_too() {
    assert_leads_are_shared(ms(4000), 2);
}

fn assert_leads_are_shared(grace: Duration, voters: usize) {
    let stage = |plan: &mut Plan| {
        (plan.zones, plan.settings.shards, plan.settings.grace) = (3, 6, grace);
        plan.limits.slow_margin = Duration::from_secs(3600);
    };
    tell(stage, |world| {
        let [absent, winner, loser] = cast(world);
        // It lacks the last entries, and so loses both elections.
        world.cut_lane(absent, loser, Lane::Log);
        world.run_for(ms(200));
        world.isolate(&[absent]);
        world.run_for(ms(3000));
        let leads = |world: &World| [winner, loser].map(|node| terms_led_by(world, node).len());
        assert_eq!(leads(world), [4, 2], "the story needs uneven leads");
        [winner, loser].into_iter().for_each(|node| world.charge_for_entries(node, ms(6)));
        world.run_for(ms(12_000));
        assert_eq!((leads(world), world.voters(SHARD).len()), ([3, 3], voters));
        let before = elections(world);
        world.charge_for_entries(winner, ms(1));
        world.run_for(ms(15_000));
        assert_eq!(elections(world), before, "a lead goes to and fro");
    });
}
