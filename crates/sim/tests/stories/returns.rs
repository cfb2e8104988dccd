//! A member that was cut off returns to a busy set, and its replay must not hold up the pushes.

use std::time::Duration;

use embedps_protocol::peer::Lane;
use embedps_sim::{Plan, World, ms};

use crate::crowds::{WORKERS, count};
use crate::{SHARD, cast, elections, tell, terms_led_by};

const WAITS: &str = "congested node waits for a straggler";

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
