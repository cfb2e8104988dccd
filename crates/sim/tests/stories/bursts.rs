//! Workers ask for more rows than their link carries. Each counts for hundreds.

use embedps_replica::LineLimits;
use embedps_sim::{Plan, WorkersLink, World, ms};

use crate::{SHARD, cast, elections, tell};

const WORKERS: usize = 8;
const WIDE: f64 = 1e9;
/// Some ten answers a second, so the pulls that the workers keep open take about as long as their timeout.
const NARROW: f64 = 1500.0;
const LINE: LineLimits = LineLimits { window_bytes: 200, bound_bytes: 2000, key_bytes: 1 << 20 };

fn behind_link(line: Option<LineLimits>, takes_notices: bool) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.settings.shards, plan.workload.workers, plan.workload.step) = (3, WORKERS, ms(200));
        plan.client_limits.probe_spacing *= 375;
        plan.client_limits.crowd_clients = 1;
        plan.workers_link = Some(WorkersLink { bytes_per_s: WIDE, line, takes_notices });
    }
}

fn count(world: &World, path: &str) -> u64 {
    world.coverage().get(path).copied().unwrap_or(0)
}

fn narrow(world: &mut World) {
    world.run_for(ms(1000));
    world.set_workers_link(NARROW);
    world.run_for(ms(3000));
}

/// The most that waits for one node's link, and the answers gathered and the pulls served in that time.
fn watch(world: &mut World) -> (usize, u64, u64) {
    let counts = |world: &World| ["rows are sent", "worker: pull served"].map(|path| count(world, path));
    let (before, mut most_bytes) = (counts(world), 0);
    for _ in 0..100 {
        world.run_for(ms(100));
        most_bytes =
            world.running().into_iter().map(|it| world.unsent_bytes(it)).fold(most_bytes, usize::max);
    }
    let after = counts(world);
    (most_bytes, after[0] - before[0], after[1] - before[1])
}

#[test]
fn without_a_line_every_answer_lies_in_the_link_until_it_has_left() {
    tell(behind_link(None, true), |world| {
        narrow(world);
        let (most_bytes, ..) = watch(world);
        assert!(most_bytes > LINE.bound_bytes, "{most_bytes} bytes wait for the link");
        world.set_workers_link(WIDE);
        assert!(
            world
                .run_until(ms(60_000), |world| world.running().iter().all(|it| world.unsent_bytes(*it) == 0))
        );
    });
}

#[test]
fn in_line_a_pull_is_gathered_once_and_does_not_fail() {
    tell(behind_link(Some(LINE), true), |world| {
        narrow(world);
        let (since, before) = (world.now(), elections(world));
        let (most_bytes, gathered, served) = watch(world);
        assert!(count(world, "a pull is told to wait") > gathered / 2);
        assert!(most_bytes <= LINE.bound_bytes, "{most_bytes} bytes wait for the link");
        assert!(10 * served > 9 * gathered && served > 200, "{served} of {gathered} answers are of use");
        let service = world.service(SHARD, since);
        assert!(service.pulls_failed == 0 && service.slowest_push < ms(1000), "{service:?}");
        assert_eq!(elections(world), before);
        world.set_workers_link(WIDE);
    });
}

#[test]
fn workers_that_take_no_notices_cannot_fill_the_link_either() {
    tell(behind_link(Some(LINE), false), |world| {
        narrow(world);
        let (most_bytes, ..) = watch(world);
        assert!(most_bytes <= LINE.bound_bytes, "{most_bytes} bytes wait for the link");
        assert_eq!(count(world, "a pull is told to wait"), 0);
        world.set_workers_link(WIDE);
    });
}

#[test]
fn pulls_leave_the_line_of_a_node_that_has_stopped() {
    for fault in [World::pause, World::crash, World::power_off] {
        tell(behind_link(Some(LINE), true), |world| {
            narrow(world);
            let ([_, victim, _], since) = (cast(world), world.now());
            fault(world, victim);
            world.run_for(ms(10_000));
            let before = count(world, "worker: pull served");
            world.run_for(ms(10_000));
            assert!(count(world, "worker: pull served") > before + 50);
            assert_eq!(world.service(SHARD, since).pulls_failed, 0);
            world.set_workers_link(WIDE);
        });
    }
}

#[test]
fn pulls_in_line_at_a_silent_node_hear_of_that_from_the_others_and_no_busy_node_is_called_silent() {
    const TOLD: &str = "a client is told of a silent node";
    for fault in [World::pause, World::power_off] {
        tell(behind_link(Some(LINE), true), |world| {
            narrow(world);
            world.running().into_iter().for_each(|node| world.fill_cores(node, 100));
            world.run_for(ms(5000));
            world.running().into_iter().for_each(|node| world.fill_cores(node, 0));
            assert_eq!(count(world, TOLD), 0);
            let [_, victim, _] = cast(world);
            fault(world, victim);
            world.set_workers_link(WIDE);
            world.run_for(ms(1200));
            assert!(count(world, TOLD) > 0);
            assert_eq!(world.oldest_open_pull().filter(|age| *age > ms(1200)), None);
        });
    }
}

#[test]
fn pulls_in_line_fail_in_time_once_their_shard_has_no_majority() {
    tell(behind_link(Some(LINE), true), |world| {
        narrow(world);
        let ([_, first, second], since) = (cast(world), world.now() + ms(20_000));
        [first, second].into_iter().for_each(|node| world.pause(node));
        world.run_for(ms(32_000));
        // A worker makes new pulls only once its old ones have ended.
        let service = world.service(SHARD, since);
        assert!(service.pulls_served == 0 && service.pulls_failed > WORKERS, "{service:?}");
        world.set_workers_link(WIDE);
    });
}

/// Two members are busier than the third, and would each send a pull on.
#[test]
fn a_pull_is_not_sent_round_the_members_lines() {
    let stage = |plan: &mut Plan| {
        behind_link(Some(LINE), true)(plan);
        plan.limits.time_per_client *= 375;
        plan.limits.crowd_clients = 1;
    };
    tell(stage, |world| {
        [0, 1].into_iter().for_each(|node| world.fill_cores(node, 100));
        narrow(world);
        world.run_for(ms(10_000));
        let (since, before) = (world.now(), count(world, "a strained node redirects a pull"));
        let (.., served) = watch(world);
        let redirects = count(world, "a strained node redirects a pull") - before;
        assert!(redirects > 0 && redirects <= served, "{redirects} redirects for {served} pulls");
        assert_eq!(world.service(SHARD, since).pulls_failed, 0);
        world.set_workers_link(WIDE);
        [0, 1].into_iter().for_each(|node| world.fill_cores(node, 0));
    });
}
