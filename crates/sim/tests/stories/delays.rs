//! Nodes that are slower than their peers, and clusters in which none is.

use std::time::Duration;

use embedps_sim::{DiskHealth, Plan, World, ms};

use crate::{SHARD, assert_still_leads, cast, elections, tell, terms_led_by};

/// The workers push several times this to each shard.
const TRICKLE_BYTES_PER_S: f64 = 20e3;
/// A node whose pushes are all acknowledged within this holds nobody up, and may go on leading.
const PROMPT: Duration = ms(100);
/// The same, if its peers are busy too.
const PROMPT_AMONG_BUSY: Duration = ms(200);

fn busy(shards: u32) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.settings.shards, plan.workload.step) = (shards, ms(10));
        plan.limits.working_push_bytes = 32 << 10;
    }
}

fn narrow_uplinks(world: &mut World, nodes: &[usize], bytes_per_s: f64) {
    nodes.iter().for_each(|node| world.narrow_uplink(*node, bytes_per_s));
}

fn slowest_push(world: &World, since: Duration) -> Duration {
    world.shards().into_iter().map(|shard| world.service(shard, since).slowest_push).max().unwrap()
}

/// A node that just keeps up may fall behind at any time. So pushes may be late only in the first second, and once more
/// if that costs the node its shards.
#[test]
fn a_slowed_node_loses_its_shards_before_a_push_has_waited_a_second() {
    for (shards, times, may_keep_up) in
        [(1, 100, false), (4, 20, true), (4, 40, true), (4, 60, true), (4, 80, false), (4, 100, false)]
    {
        tell(busy(shards), |world| {
            let ([slowed, ..], since) = (cast(world), world.now());
            world.slow_down(slowed, times);
            world.run_for(ms(1000));
            let leads = |world: &World| !terms_led_by(world, slowed).is_empty();
            let (mut keeps_up, mut prompt_since) = (leads(world), world.now());
            let first = slowest_push(world, since);
            assert!(!keeps_up || (may_keep_up && first < PROMPT_AMONG_BUSY), "{times} times: {first:?}");
            for _ in 0..50 {
                let has_returned = world.run_until(ms(100), |world| !keeps_up && leads(world));
                assert!(!has_returned, "slowed {times} times, it leads again");
                if keeps_up && slowest_push(world, prompt_since) >= PROMPT {
                    assert!(
                        world.run_until(ms(500), |world| !leads(world)),
                        "slowed {times} times, it stays"
                    );
                    world.run_for(ms(500));
                    (keeps_up, prompt_since) = (false, world.now());
                }
            }
            let (later, limit) = (slowest_push(world, prompt_since), if keeps_up { PROMPT } else { ms(400) });
            assert!(later < limit, "slowed {times} times, it holds a push up for {later:?}");
            for shard in world.shards() {
                let service = world.service(shard, since);
                assert!(service.slowest_push < ms(1000), "{service:?}");
                assert!(service.pushes_failed + service.pulls_failed == 0, "{service:?}");
            }
        });
    }
}

/// Open bug: A node with a mildly slow link, disk or CPU can remain a leader.
#[test]
#[should_panic(expected = "it still leads")]
fn a_slowed_node_that_holds_any_push_up_has_lost_its_shards_after_a_second() {
    // It shows with about one seed in three.
    for (seed, times) in (0..40).flat_map(|seed| [(seed, 40), (seed, 60)]) {
        let mut plan = Plan::calm(seed);
        busy(4)(&mut plan);
        let world = &mut World::found(plan);
        world.run_for(ms(1000));
        let ([slowed, ..], since) = (cast(world), world.now());
        world.slow_down(slowed, times);
        world.run_for(ms(1000));
        if !terms_led_by(world, slowed).is_empty() {
            world.run_for(ms(5000));
            let slowest = slowest_push(world, since);
            assert!(times < 60 && slowest < PROMPT, "slowed {times} times, it still leads: {slowest:?}");
        }
    }
}

/// With so little room at the leader, pushes wait at the workers, and its delay stays short.
#[test]
fn a_slowed_node_whose_backlog_waits_at_the_workers_keeps_up_or_loses_its_shards() {
    let stage = |plan: &mut Plan| {
        busy(4)(plan);
        plan.client_limits.max_unacknowledged = 16;
        (plan.limits.pending_push_bytes, plan.limits.working_push_bytes) = (4 << 10, 1 << 10);
    };
    tell(stage, |world| {
        world.running().into_iter().for_each(|node| world.slow_down(node, 2));
        world.run_for(ms(2000));
        let ([slowed, ..], since) = (cast(world), world.now());
        world.slow_down(slowed, 30);
        let has_lost = world.run_until(ms(4000), |world| terms_led_by(world, slowed).is_empty());
        for shard in world.shards() {
            let service = world.service(shard, since);
            assert!(
                service.slowest_push < if has_lost { ms(1000) } else { PROMPT_AMONG_BUSY },
                "{service:?}"
            );
        }
    });
}

#[test]
fn leaders_stay_when_all_nodes_are_equally_busy() {
    for times in [10, 20, 35] {
        tell(busy(6), |world| {
            world.running().into_iter().for_each(|node| world.slow_down(node, times));
            let before = elections(world);
            world.run_for(ms(20_000));
            assert_eq!(elections(world), before, "slowed {times} times");
        });
    }
}

/// Four nodes cannot share these shards evenly. The backlog gathers at the busiest, and would at its heir.
#[test]
fn leaders_stay_when_overload_gathers_at_the_node_that_has_a_little_more_work() {
    for (shards, workers, times) in [(2, 2, 30), (2, 8, 10), (5, 2, 20), (5, 8, 6)] {
        let stage = |plan: &mut Plan| {
            busy(shards)(plan);
            (plan.nodes, plan.workload.workers, plan.client_limits.max_unacknowledged) = (4, workers, 16);
        };
        tell(stage, |world| {
            world.running().into_iter().for_each(|node| world.slow_down(node, times));
            let before = elections(world);
            world.run_for(ms(5000));
            assert_eq!(elections(world), before, "{shards} shards and {workers} workers");
        });
    }
}

/// A neighbour takes half of the core of a node that had little to spare.
#[test]
fn a_node_that_loses_half_its_cpu_in_a_busy_cluster_keeps_up_or_loses_its_shards() {
    tell(busy(6), |world| {
        world.running().into_iter().for_each(|node| world.slow_down(node, 6));
        world.run_for(ms(3000));
        let ([robbed, ..], since) = (cast(world), world.now());
        world.slow_down(robbed, 12);
        let has_lost = world.run_until(ms(2000), |world| terms_led_by(world, robbed).is_empty());
        world.run_for(ms(1000));
        let before = elections(world);
        world.run_for(ms(15_000));
        assert_eq!(elections(world), before);
        for shard in world.shards() {
            let service = world.service(shard, since);
            assert!(
                has_lost || (service.slowest_push < PROMPT_AMONG_BUSY && service.pushes_failed == 0),
                "{service:?}"
            );
        }
    });
}

/// As above, but so near the limit that half a core is too little. If one follower has won both of its shards, the catalog may even that out.
#[test]
fn a_node_that_loses_half_its_cpu_near_the_limit_loses_its_shards() {
    tell(busy(6), |world| {
        world.running().into_iter().for_each(|node| world.slow_down(node, 14));
        world.run_for(ms(3000));
        let [robbed, others @ ..] = cast(world);
        world.slow_down(robbed, 28);
        assert!(world.run_until(ms(2000), |world| terms_led_by(world, robbed).is_empty()));
        world.run_for(ms(1000));
        let most_leads =
            |world: &World| others.iter().map(|it| terms_led_by(world, *it).len()).max().unwrap() as u64;
        let (before, most_before) = (elections(world), most_leads(world));
        assert!(!world.run_until(ms(15_000), |world| !terms_led_by(world, robbed).is_empty()));
        assert_eq!(
            elections(world) - before + most_leads(world),
            most_before,
            "an election has evened nothing out"
        );
    });
}

#[test]
fn a_leader_with_a_narrow_uplink_is_replaced_though_the_other_nodes_lead_nothing() {
    tell(busy(1), |world| {
        world.run_for(ms(4000));
        let [leader, ..] = cast(world);
        narrow_uplinks(world, &[leader], TRICKLE_BYTES_PER_S);
        world.run_for(ms(2000));
        assert!(world.leader(SHARD).is_some());
        assert!(!world.run_until(ms(10_000), |world| world.leader(SHARD) == Some(leader)));
    });
}

#[test]
fn of_two_nodes_with_narrow_uplinks_neither_keeps_a_shard() {
    tell(busy(3), |world| {
        world.run_for(ms(4000));
        narrow_uplinks(world, &[0, 1], TRICKLE_BYTES_PER_S);
        world.run_for(ms(10_000));
        assert!(!world.run_until(ms(10_000), |world| terms_led_by(world, 2).len() < 3));
        narrow_uplinks(world, &[0, 1], f64::INFINITY);
    });
}

#[test]
fn the_node_that_leads_the_most_stays_when_all_uplinks_are_equally_narrow() {
    for shards in [4, 5] {
        tell(busy(shards), |world| {
            world.run_for(ms(4000));
            let (nodes, before) = (world.running(), elections(world));
            narrow_uplinks(world, &nodes, TRICKLE_BYTES_PER_S);
            world.run_for(ms(70_000));
            assert_eq!(elections(world), before);
            narrow_uplinks(world, &nodes, f64::INFINITY);
        });
    }
}

#[test]
fn hung_disks_at_both_followers_cost_a_sound_leader_no_election() {
    for (nodes, shards) in [(3, 3), (4, 8), (5, 5)] {
        for hang in [300, 1500, 3000].map(Duration::from_millis) {
            let stage = |plan: &mut Plan| {
                busy(shards)(plan);
                (plan.nodes, plan.weather.disk_delay) = (nodes, ms(15));
            };
            tell(stage, |world| {
                world.run_for(ms(4000));
                let [leader, followers @ ..] = cast(world);
                let before = terms_led_by(world, leader);
                for (health, span) in [(DiskHealth::Hung, hang), (DiskHealth::Sound, ms(2000))] {
                    followers.into_iter().for_each(|node| world.set_disk(node, health));
                    world.run_for(span);
                }
                assert_still_leads(world, leader, &before);
            });
        }
    }
}

#[test]
fn replicas_that_have_all_restarted_elect_a_leader_though_they_are_far_apart() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            (0..3).for_each(|node| world.crash(node));
            (0..3).for_each(|node| world.delay(node, (node + 1) % 3, ms(300)));
            (0..3).for_each(|node| world.start(node));
            assert!(world.run_until(ms(10_000), |world| world.leader(SHARD).is_some()));
            let (since, leader) = (world.now(), world.leader(SHARD));
            assert!(!world.run_until(ms(10_000), |world| world.leader(SHARD) != leader));
            assert!(world.service(SHARD, since).pushes_saved > 0);
        },
    );
}
