//! Leaders that are never silent for an election timeout, and yet too slow to lead.

use std::time::Duration;

use embedps_sim::{DiskHealth, Plan, World, ms};

use crate::{SHARD, assert_still_leads, cast, elections, tell, terms_led_by};

/// One way. No probe is answered in time, and no gap is long enough for an election.
const CHOKED: Duration = ms(150);
const TRICKLE_BYTES_PER_S: f64 = 20e3;

fn one_shard(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.step) = (1, ms(10));
}

fn five_replicas(plan: &mut Plan) {
    one_shard(plan);
    (plan.nodes, plan.settings.replicas) = (5, 5);
}

fn choke(world: &mut World, node: usize, delay: Duration) {
    world.running().into_iter().filter(|it| *it != node).for_each(|other| world.delay(node, other, delay));
}

/// Requires that none of the nodes leads after a second, nor in the next ten.
fn assert_replaced(world: &mut World, slow: &[usize]) {
    let is_sound = |world: &World| world.leader(SHARD).is_some_and(|node| !slow.contains(&node));
    world.run_for(ms(1000));
    assert!(is_sound(world) && !world.run_until(ms(10_000), |world| !is_sound(world)));
}

#[test]
fn a_leader_behind_a_choked_link_is_replaced() {
    tell(one_shard, |world| {
        let [leader, ..] = cast(world);
        choke(world, leader, CHOKED);
        assert_replaced(world, &[leader]);
    });
}

#[test]
fn a_choked_leader_of_five_is_replaced_though_a_follower_is_choked_too() {
    tell(five_replicas, |world| {
        let leader = world.leader(SHARD).unwrap();
        let slow = [leader, (leader + 1) % 5];
        slow.into_iter().for_each(|node| choke(world, node, CHOKED));
        assert_replaced(world, &slow);
    });
}

#[test]
fn a_leader_stays_when_every_link_is_choked() {
    tell(one_shard, |world| {
        let before = elections(world);
        world.running().into_iter().for_each(|node| choke(world, node, CHOKED));
        world.run_for(ms(20_000));
        assert_eq!(elections(world), before);
    });
}

#[test]
fn one_follower_with_a_choked_link_to_the_leader_cannot_depose_it() {
    tell(one_shard, |world| {
        let ([leader, follower, _], before) = (cast(world), elections(world));
        world.delay(leader, follower, CHOKED);
        world.run_for(ms(20_000));
        assert_eq!(elections(world), before);
    });
}

#[test]
fn a_choked_leader_is_not_handed_the_lead_as_soon_as_it_keeps_up() {
    tell(one_shard, |world| {
        let [leader, ..] = cast(world);
        choke(world, leader, CHOKED);
        world.run_for(ms(2000));
        choke(world, leader, Duration::ZERO);
        assert_replaced(world, &[leader]);
        assert!(world.run_until(ms(30_000), |world| world.leader(SHARD) == Some(leader)));
    });
}

/// The follower hears from the other one of entries that its leader never sent it.
#[test]
fn a_follower_that_its_leader_left_short_keeps_the_shards_that_it_leads() {
    tell(
        |plan| (plan.settings.shards, plan.workload.step) = (3, ms(10)),
        |world| {
            let [leader, short, other] = cast(world);
            let before = [short, other].map(|node| terms_led_by(world, node));
            world.narrow(leader, short, 1.0);
            world.run_for(ms(50));
            world.pause(leader);
            world.run_for(ms(2000));
            assert_still_leads(world, short, &before[0]);
            assert_still_leads(world, other, &before[1]);
        },
    );
}

#[test]
fn a_freezing_leader_gives_way_though_a_follower_freezes_with_it() {
    for stage in [one_shard, five_replicas] {
        tell(stage, |world| {
            let leader = world.leader(SHARD).unwrap();
            let slow = [leader, *world.voters(SHARD).iter().find(|node| **node != leader).unwrap()];
            for _ in 0..8 {
                slow.into_iter().for_each(|node| world.pause(node));
                world.run_for(ms(130));
                slow.into_iter().for_each(|node| world.resume(node));
                world.run_for(ms(30));
            }
            assert!(
                world.run_until(ms(200), |world| world.leader(SHARD).is_some_and(|it| !slow.contains(&it)))
            );
        });
    }
}

/// Entries come so often that there is no gap as long as a trial vote between the followers.
#[test]
fn a_choked_leader_is_replaced_though_its_entries_keep_interrupting_the_trial_vote() {
    tell(one_shard, |world| {
        let [leader, b, c] = cast(world);
        world.delay(b, c, ms(30));
        choke(world, leader, CHOKED);
        let since = world.now();
        world.run_until(ms(20_000), |world| world.leader(SHARD).is_some_and(|it| it != leader));
        let took = world.now() - since;
        assert!(took < ms(1500), "the leader stayed for {took:?}");
    });
}

fn assert_freezing_costs_no_leader(world: &mut World, leader: usize, dead: usize) {
    world.crash(dead);
    world.run_for(ms(1000));
    let (before, mut leaderless) = (elections(world), Duration::ZERO);
    for _ in 0..20 {
        world.pause(leader);
        world.run_for(ms(130));
        world.resume(leader);
        for _ in 0..37 {
            world.run_for(ms(10));
            leaderless += ms(10) * u32::from(world.leader(SHARD).is_none());
        }
    }
    let held = elections(world) - before;
    assert!(leaderless < ms(200), "{held} elections, and no leader for {leaderless:?}");
}

/// The heir needs the leader's vote, and does not get it while entries are on their way.
#[test]
fn a_freezing_leader_with_one_follower_left_does_not_leave_its_shard_without_a_leader() {
    tell(one_shard, |world| {
        let [leader, heir, dead] = cast(world);
        world.delay(leader, heir, ms(3));
        assert_freezing_costs_no_leader(world, leader, dead);
    });
}

#[test]
fn a_leader_of_five_that_falls_behind_gives_way_though_a_follower_is_dead() {
    let five_shards = |plan: &mut Plan| {
        five_replicas(plan);
        plan.settings.shards = 5;
    };
    tell(five_shards, |world| {
        let leader = world.leader(SHARD).unwrap();
        world.crash((leader + 1) % 5);
        world.run_for(ms(1000));
        world.set_disk(leader, DiskHealth::Hung);
        assert!(world.run_until(ms(1000), |world| world.leader(SHARD).is_some_and(|it| it != leader)));
    });
}

#[test]
fn a_freezing_leader_is_replaced_as_soon_as_its_followers_have_synced() {
    tell(one_shard, |world| {
        let [leader, followers @ ..] = cast(world);
        for _ in 0..2 {
            world.run_for(ms(100));
            world.pause(leader);
            world.run_for(ms(130));
            world.resume(leader);
            followers.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Hung));
        }
        world.run_for(ms(30));
        followers.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
        assert!(world.run_until(ms(200), |world| world.leader(SHARD).is_some_and(|it| it != leader)));
    });
}

/// A group has two voters while an emptied node is being replaced.
#[test]
fn a_freezing_leader_of_two_voters_does_not_leave_its_shard_without_a_leader() {
    tell(one_shard, |world| {
        let [leader, heir, dead] = cast(world);
        world.delay(leader, heir, ms(3));
        world.wipe(dead);
        world.start(dead);
        assert!(world.run_until(ms(10_000), |world| world.voters(SHARD).len() == 2));
        assert_freezing_costs_no_leader(world, leader, dead);
    });
}

/// No pull can be served then, but pushes can be saved.
#[test]
fn a_leader_is_elected_though_every_round_trip_outlasts_the_timeout() {
    for stage in [one_shard, five_replicas] {
        tell(stage, |world| {
            let leader = world.leader(SHARD).unwrap();
            world.running().into_iter().for_each(|node| choke(world, node, ms(300)));
            world.run_for(ms(3000));
            world.crash(leader);
            assert!(world.run_until(ms(10_000), |world| world.leader(SHARD).is_some()));
            let (since, heir) = (world.now(), world.leader(SHARD));
            assert!(!world.run_until(ms(10_000), |world| world.leader(SHARD) != heir));
            assert!(world.service(SHARD, since).pushes_saved > 0);
        });
    }
}

/// The workers push several times [`TRICKLE_BYTES_PER_S`] to each node.
fn three_busy_shards(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.step) = (3, ms(10));
    plan.limits.working_push_bytes = 32 << 10;
}

#[test]
fn a_leader_whose_entries_alone_are_choked_gives_way() {
    tell(three_busy_shards, |world| {
        world.run_for(ms(4000));
        let [leader, ..] = cast(world);
        world.narrow_uplink(leader, TRICKLE_BYTES_PER_S);
        world.run_for(ms(1000));
        assert_replaced(world, &[leader]);
    });
}

#[test]
fn leaders_stay_when_the_entries_of_all_are_choked() {
    tell(three_busy_shards, |world| {
        world.run_for(ms(4000));
        let before = elections(world);
        world.running().into_iter().for_each(|node| world.narrow_uplink(node, TRICKLE_BYTES_PER_S));
        world.run_for(ms(20_000));
        assert_eq!(elections(world), before);
        world.running().into_iter().for_each(|node| world.narrow_uplink(node, f64::INFINITY));
    });
}

#[test]
fn two_choked_nodes_of_three_do_not_pass_the_lead_to_and_fro() {
    tell(three_busy_shards, |world| {
        world.run_for(ms(4000));
        (0..2).for_each(|node| world.narrow_uplink(node, TRICKLE_BYTES_PER_S));
        let before = elections(world);
        world.run_for(ms(60_000));
        assert!(elections(world) - before <= 12, "{} elections", elections(world) - before);
        (0..2).for_each(|node| world.narrow_uplink(node, f64::INFINITY));
    });
}

/// The sound node stands first. But the other follower often has a few more entries, and then may not vote for it.
#[test]
fn a_choked_leader_is_followed_by_the_only_sound_node() {
    tell(three_busy_shards, |world| {
        world.run_for(ms(4000));
        (0..2).for_each(|node| world.narrow_uplink(node, TRICKLE_BYTES_PER_S));
        let mut leaders = Vec::from_iter(world.shards().into_iter().map(|it| (it, world.leader(it))));
        for _ in 0..1000 {
            world.run_for(ms(20));
            for (shard, last) in &mut leaders {
                let Some(leader) = world.leader(*shard) else { continue };
                let pair = (last.replace(leader), leader);
                assert!(
                    !matches!(pair, (Some(0), 1) | (Some(1), 0)),
                    "the lead passes from one choked node to the other"
                );
            }
        }
        (0..2).for_each(|node| world.narrow_uplink(node, f64::INFINITY));
    });
}

#[test]
fn a_short_stall_of_both_followers_disks_deposes_no_sound_leader() {
    tell(three_busy_shards, |world| {
        world.run_for(ms(4000));
        let [leader, followers @ ..] = cast(world);
        let before = terms_led_by(world, leader);
        for (health, span) in [(DiskHealth::Hung, ms(1500)), (DiskHealth::Sound, ms(5000))] {
            followers.into_iter().for_each(|node| world.set_disk(node, health));
            world.run_for(span);
        }
        assert_still_leads(world, leader, &before);
    });
}

#[test]
fn distance_is_no_reason_to_hold_pushes_back() {
    tell(one_shard, |world| {
        world.running().into_iter().for_each(|node| choke(world, node, 2 * CHOKED));
        world.run_for(ms(30_000));
        assert!(!world.coverage().contains_key("congested node waits for a straggler"));
    });
}
