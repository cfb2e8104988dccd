//! The ways in which thousands of workers have kept a replica set overloaded. Here each worker counts for hundreds.

use std::time::Duration;

use embedps_protocol::Op;
use embedps_sim::{DiskHealth, Plan, WorkersLink, World, ms};

use crate::{SHARD, cast, elections, tell, terms_led_by};

pub(crate) const WORKERS: usize = 8;
/// What a worker counts for. Together they are 3,000.
const WEIGHT: u32 = 375;

pub(crate) fn crowd(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.workers, plan.workload.step) = (3, WORKERS, ms(100));
    (plan.client_limits.max_unacknowledged, plan.timeouts) = (16, true);
    plan.client_limits.probe_spacing *= WEIGHT;
    plan.limits.time_per_client *= WEIGHT;
    (plan.limits.crowd_clients, plan.client_limits.crowd_clients) = (1, 1);
}

/// How often the path is taken `during` that.
pub(crate) fn count(world: &mut World, path: &str, during: impl FnOnce(&mut World)) -> u64 {
    let count = |world: &World| world.coverage().get(path).copied().unwrap_or(0);
    let before = count(world);
    during(world);
    count(world) - before
}

pub(crate) fn saved(world: &World, since: Duration) -> u64 {
    (0..WORKERS).map(|worker| world.acknowledgements(worker, since).len() as u64).sum()
}

fn saturate(world: &mut World) {
    world.running().into_iter().for_each(|node| world.slow_down(node, 60));
    world.run_for(ms(3000));
}

#[test]
fn workers_that_seldom_push_offer_their_parts_and_busy_ones_need_not() {
    for (step, offers_most) in [(ms(5000), true), (ms(20), false)] {
        let stage = |plan: &mut Plan| {
            crowd(plan);
            plan.workload.step = step;
            (plan.client_limits.first_credit_bytes, plan.client_limits.idle_credit_bytes) = (0, 0);
        };
        tell(stage, |world| {
            world.run_for(step * 4);
            let since = world.now();
            let offers = count(world, "an offer is granted", |world| world.run_for(step * 20));
            let saved = saved(world, since);
            assert!(saved > 0 && (2 * offers > saved) == offers_most, "{offers} offers for {saved} parts");
        });
    }
}

/// The leaders read each push later than its grant would lapse, and have room for one at a time.
#[test]
fn a_saturated_leader_does_not_take_its_own_lateness_for_dead_workers() {
    let stage = |plan: &mut Plan| {
        crowd(plan);
        (plan.limits.pending_push_bytes, plan.limits.grant_lifetime) = (256, ms(20));
    };
    tell(stage, |world| {
        saturate(world);
        let since = world.now();
        let doubts = count(world, "an offer is asked for again", |world| world.run_for(ms(20_000)));
        let saved = saved(world, since);
        assert!(saved > 100 && doubts < saved / 20, "{doubts} offers are repeated for {saved} parts");
    });
}

/// Each push takes longer to arrive than a grant lasts, and the leader has room for half of the workers.
#[test]
fn a_leader_does_not_take_a_narrow_link_at_the_workers_for_dead_workers() {
    let stage = |plan: &mut Plan| {
        crowd(plan);
        (plan.settings.shards, plan.workload.step, plan.workload.heavy_workers) = (1, ms(500), WORKERS);
        (plan.limits.pending_push_bytes, plan.limits.grant_lifetime) = (160 << 10, ms(500));
    };
    tell(stage, |world| {
        world.narrow_workers(30e3);
        world.run_for(ms(10_000));
        let since = world.now();
        let doubts = count(world, "an offer is asked for again", |world| world.run_for(ms(20_000)));
        let saved = saved(world, since);
        assert!(saved > 50 && doubts < saved / 20, "{doubts} offers are repeated for {saved} parts");
        world.narrow_workers(f64::INFINITY);
    });
}

/// Each node leads four shards, whose logs are slow, and every part is offered.
#[test]
fn a_node_with_a_line_grants_a_workers_offers_to_all_its_shards_together() {
    let stage = |plan: &mut Plan| {
        crowd(plan);
        (plan.settings.shards, plan.workload.step, plan.client_limits.max_unacknowledged) = (12, ms(200), 1);
        (plan.client_limits.first_credit_bytes, plan.client_limits.idle_credit_bytes) = (0, 0);
        (plan.client_limits.credit_lifetime, plan.limits.working_push_bytes) = (Duration::ZERO, 64);
        plan.limits.slow_margin = Duration::from_secs(3600);
    };
    tell(stage, |world| {
        let narrow = |world: &mut World, rate| (0..3).for_each(|node| world.narrow_uplink(node, rate));
        narrow(world, 5e3);
        let mut together = 0;
        let all = count(world, "an offer is granted", |world| {
            together =
                count(world, "an offer is granted with another of its client", |it| it.run_for(ms(10_000)));
        });
        // Each message arrives by itself here, so only offers that find the node's window full can go together.
        assert!(together >= 5, "{together} of {all} grants went with another");
        narrow(world, f64::INFINITY);
    });
}

/// No push of theirs has been late before, and they pull too seldom to hear of the election that way.
#[test]
fn workers_that_have_never_asked_who_leads_hear_of_the_heir_within_a_second() {
    for fault in [World::pause, World::crash, World::power_off] {
        let stage = |plan: &mut Plan| {
            crowd(plan);
            plan.settings.shards = 1;
        };
        tell(stage, |world| {
            world.run_for(ms(2000));
            world.set_step(ms(10_000));
            world.run_for(ms(10_000));
            let ([leader, ..], since) = (cast(world), world.now());
            fault(world, leader);
            world.step_together();
            world.run_for(ms(1000));
            let saved = (0..WORKERS).filter(|worker| !world.acknowledgements(*worker, since).is_empty());
            assert_eq!(saved.count(), WORKERS);
            world.set_step(ms(100));
        });
    }
}

#[test]
fn a_crowd_hears_of_the_heir_to_a_paused_or_dead_leader_within_a_second() {
    for fault in [World::pause, World::crash, World::power_off] {
        tell(crowd, |world| {
            world.run_for(ms(2000));
            let ([leader, ..], since) = (cast(world), world.now());
            fault(world, leader);
            world.run_for(ms(2000));
            let service = world.service(SHARD, since);
            assert!(service.pushes_saved > 50 && service.pushes_failed == 0, "{service:?}");
            assert!(service.slowest_push < ms(1000), "{service:?}");
        });
    }
}

#[test]
fn saturated_nodes_serve_a_crowds_hedges_only_while_one_of_them_is_silent() {
    tell(crowd, |world| {
        const DECLINED: &str = "a saturated node declines a hedge";
        // Pulls that were quick are suddenly late.
        assert!(count(world, DECLINED, saturate) > 0);
        let hedge = |world: &mut World, node| {
            let (claims, keys) = Default::default();
            world.ask(node, Op::Pull { shard: SHARD, claims, tables_version: 0, hedge: true, keys });
        };
        let [paused, others @ ..] = cast(world);
        // While one of the three counts as slow, its partners rightly take hedges. The pause begins when none does.
        let are_declined = |world: &mut World| {
            world.run_for(ms(100));
            others.into_iter().all(|node| count(world, DECLINED, |world| hedge(world, node)) > 0)
        };
        assert!((0..100).any(|_| are_declined(world)));
        world.pause(paused);
        // Its silence begins when the slow nodes have read its last frames, and shows after an election timeout and a tick.
        world.run_for(ms(10));
        assert!(world.run_until(ms(1000), |world| !world.has_unread_frames_from(paused)));
        world.run_for(ms(450));
        // The workers hear of the pause, and may need no hedge of their own.
        let hedges = |world: &mut World| {
            others.into_iter().for_each(|node| hedge(world, node));
            world.run_for(ms(5000));
        };
        assert_eq!(count(world, DECLINED, hedges), 0);
    });
}

#[test]
fn a_crowds_saturated_leader_stays_through_slow_seconds_and_goes_if_they_last() {
    tell(crowd, |world| {
        saturate(world);
        let ([robbed, ..], before) = (cast(world), elections(world));
        for _ in 0..4 {
            world.slow_down(robbed, 120);
            world.run_for(ms(3000));
            saturate(world);
        }
        assert_eq!(elections(world), before);
        world.slow_down(robbed, 300);
        assert!(world.run_until(ms(15_000), |world| terms_led_by(world, robbed).is_empty()));
    });
}

/// The leaders' uplinks are so narrow that pushes wait for seconds. Only pulls whose timeout nobody has chosen may be held.
#[test]
fn a_crowd_does_not_pull_ahead_of_pushes_that_wait_in_line() {
    for may_wait in [false, true] {
        let stage = |plan: &mut Plan| {
            crowd(plan);
            plan.limits.slow_margin = Duration::from_secs(3600);
            (plan.settings.shards, plan.workload.heavy_workers) = (1, WORKERS);
            (plan.limits.pending_push_bytes, plan.limits.working_push_bytes) = (32 << 10, 4 << 10);
            // These workers push on while their pulls are held, and a whole window would take minutes.
            plan.client_limits.max_unacknowledged = 2;
            plan.workers_link =
                may_wait.then_some(WorkersLink { bytes_per_s: 1e9, line: None, takes_notices: true });
        };
        tell(stage, |world| {
            let [leader, followers @ ..] = cast(world);
            let narrow = |world: &mut World, rate| followers.map(|node| world.narrow(leader, node, rate));
            narrow(world, 30e3);
            world.run_for(ms(20_000));
            let since = world.now();
            world.run_for(ms(20_000));
            let service = world.service(SHARD, since);
            assert!(service.slowest_push > ms(2000) && service.pushes_saved > 0, "{service:?}");
            assert_eq!(service.pulls_served < 20 * WORKERS * 10 / 3, may_wait, "{service:?}");
            assert!(service.pulls_failed == 0 || !may_wait, "{service:?}");
            narrow(world, f64::INFINITY);
        });
    }
}

/// No node has time to spare, and one has a narrow uplink. Its line holds the others back only for as long as it moves.
#[test]
fn saturated_leaders_yield_to_a_partner_whose_line_is_longer() {
    const YIELDS: &str = "a leader yields to a partner's longer line";
    let stage = |plan: &mut Plan| {
        crowd(plan);
        (plan.client_limits.first_credit_bytes, plan.workload.heavy_workers) = (0, WORKERS);
        (plan.limits.pending_push_bytes, plan.limits.working_push_bytes) = (64 << 10, 4 << 10);
        plan.limits.slow_margin = Duration::from_secs(3600);
    };
    tell(stage, |world| {
        let [behind, followers @ ..] = cast(world);
        let narrow = |world: &mut World, rate| followers.map(|node| world.narrow(behind, node, rate));
        narrow(world, 50e3);
        assert_eq!(count(world, YIELDS, |world| world.run_for(ms(10_000))), 0, "they have time to spare");
        (0..3).for_each(|node| world.fill_cores(node, 100));
        assert!(count(world, YIELDS, |world| world.run_for(ms(20_000))) > 0);
        world.set_disk(behind, DiskHealth::Hung);
        world.run_for(ms(3000));
        // The line moves again under the next leader.
        let has_given_way = |world: &World| world.leader(SHARD) != Some(behind);
        let since = world.now();
        assert_eq!(count(world, YIELDS, |world| _ = world.run_until(ms(5000), has_given_way)), 0);
        assert!(world.now() - since > ms(2000), "the story needs a line that stands still");
        world.set_disk(behind, DiskHealth::Sound);
        (0..3).for_each(|node| world.fill_cores(node, 0));
        narrow(world, f64::INFINITY);
    });
}
