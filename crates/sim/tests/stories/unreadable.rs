//! Replicas that were given up for a failed read, and come back after `recover` has replaced them.

use embedps_admin::{RecoveryOptions, RecoveryPlan};
use embedps_protocol::{Op, Order, Phase};
use embedps_sim::{DiskHealth, Host, Plan, World, ms};

use crate::rollbacks::hide_from_workers;
use crate::{SHARD, cast, tell};

fn slow_copies(plan: &mut Plan) {
    (plan.settings.shards, plan.limits.copy_bytes_per_s) = (1, 4000);
}

/// Both followers start with disks that give errors. Returns the [`cast`], and the order for the leader.
fn lose_sight_of_the_followers(world: &mut World) -> ([usize; 3], Op) {
    let nodes @ [_, followers @ ..] = cast(world);
    for node in followers {
        world.crash(node);
        world.set_unreadable(node, Some(SHARD));
    }
    followers.into_iter().for_each(|node| world.start(node));
    world.run_for(ms(5000));
    world.expect_recover_of(SHARD);
    (nodes, order_in_spite_of_unreadable_replicas(world))
}

fn order_in_spite_of_unreadable_replicas(world: &World) -> Op {
    let reports = [0, 1, 2].map(|node| world.report(node).unwrap()).map(|it| (it.address.clone(), it));
    let map = world.map().unwrap();
    let plan = RecoveryPlan::draw_with(&map, &[reports.into()], &RecoveryOptions::emptying());
    plan.restarts[0].op(77, map)
}

/// Has `node` begin the history while the followers are cut off from it, and from the operator, whose order gives them up.
fn begin_unheard(world: &mut World, node: usize, followers: [usize; 2], order: &Op) {
    let Op::Recover(order) = order else { unreachable!() };
    let given_up = followers.map(|it| world.report(it).unwrap().address).into();
    let order = Op::Recover(Order { given_up, ..Order::clone(order) }.into());
    let cut = world.cut(&[Host::Node(node)], &followers.map(Host::Node), true, None);
    give_until(world, node, &order, |world| has_begun(world, node));
    world.mend(cut);
}

fn give_until(world: &mut World, node: usize, order: &Op, is_over: impl Fn(&World) -> bool) {
    for _ in 0..100 {
        world.ask(node, order.clone());
        if world.run_until(ms(100), &is_over) {
            return;
        }
    }
    panic!("the order is not carried out");
}

/// The first node's return would undo it.
fn assert_nothing_is_saved_without(world: &mut World, first: usize) {
    let since = world.now();
    world.run_for(ms(6000));
    assert_eq!(world.service(SHARD, since).pushes_saved, 0, "a replaced history saves pushes");
    assert!(world.leader(SHARD).is_none(), "a replaced history serves again");
    world.mend_all();
    world.start(first);
}

fn is_recorded(world: &World) -> bool {
    !world.map().unwrap().placement(SHARD).unwrap().members.history.replaced.is_empty()
}

fn has_begun(world: &World, node: usize) -> bool {
    world.replica(node, SHARD).unwrap().members.voters.len() == 1
}

fn draw_plan(world: &World) -> RecoveryPlan {
    let reports = [0, 1, 2].map(|node| world.report(node).unwrap()).map(|it| (it.address.clone(), it));
    RecoveryPlan::draw(&world.map().unwrap(), &[reports.into()])
}

/// That must lose no saved push.
fn carry_out(world: &mut World, plan: &RecoveryPlan) {
    for restart in &plan.restarts {
        let node = (0..3).find(|it| world.report(*it).unwrap().address == restart.node).unwrap();
        world.give_order(node, restart);
    }
}

/// The shard is to move to two new nodes, which are down. So no history invites the followers' nodes.
fn send_the_followers_away(world: &mut World) {
    let new = [(); 2].map(|()| world.add_node());
    assert!(world.run_until(ms(5000), |world| world.map().unwrap().nodes.len() == 5));
    new.into_iter().for_each(|node| world.crash(node));
    let [_, followers @ ..] = cast(world);
    followers.into_iter().for_each(|node| world.drain(node));
    let old = followers.map(|node| world.report(node).unwrap().address);
    assert!(world.run_until(ms(5000), |world| {
        world.map().unwrap().placement(SHARD).unwrap().target.iter().all(|node| !old.contains(node))
    }));
}

fn come_back_after_the_map(miss_the_roll_call: bool, prelude: fn(&mut World)) {
    tell(slow_copies, |world| {
        prelude(world);
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        // They keep the map that they have.
        let hidden = hide_from_workers(world, &[0, 1, 2]);
        if miss_the_roll_call {
            begin_unheard(world, a, followers, &order);
        }
        give_until(world, a, &order, is_recorded);
        world.run_for(ms(100));
        assert!(followers.iter().all(|it| world.replica(*it, SHARD).is_none_or(|it| !it.whole)));
        world.crash(a);
        world.run_for(ms(1000));
        for node in followers {
            world.crash(node);
            world.set_unreadable(node, None);
            world.start(node);
        }
        world.run_for(ms(4000));
        world.mend(hidden);
        assert_nothing_is_saved_without(world, a);
    });
}

#[test]
fn unreadable_replicas_that_the_map_has_replaced_save_nothing() {
    come_back_after_the_map(false, |_| {});
}

#[test]
fn unreadable_replicas_that_missed_the_roll_call_learn_from_the_map() {
    come_back_after_the_map(true, |_| {});
    come_back_after_the_map(true, send_the_followers_away);
}

#[test]
fn unreadable_replicas_that_missed_the_roll_call_learn_from_an_invitation() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        let hidden = hide_from_workers(world, &[0, 1, 2]);
        begin_unheard(world, a, followers, &order);
        let are_invited = |world: &World| followers.iter().all(|it| world.replica(*it, SHARD).is_some());
        assert!(world.run_until(ms(5000), are_invited));
        world.crash(a);
        followers.into_iter().for_each(|node| world.set_unreadable(node, None));
        world.run_for(ms(4000));
        world.mend(hidden);
        assert_nothing_is_saved_without(world, a);
    });
}

#[test]
fn unreadable_replicas_save_nothing_beside_a_new_history_that_nobody_has_heard_of() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        give_until(world, a, &order, |world| has_begun(world, a));
        world.cut(&[Host::Node(a)], &followers.map(Host::Node), true, None);
        assert!(world.run_until(ms(5000), |world| world.replica(a, SHARD).unwrap().phase == Phase::Leading));
        world.crash(a);
        followers.into_iter().for_each(|node| world.set_unreadable(node, None));
        assert_nothing_is_saved_without(world, a);
        // The crash came before the new replica's record was synced. So only checkpoints are left, which lack nothing.
        world.run_for(ms(5000));
        let plan = draw_plan(world);
        carry_out(world, &plan);
    });
}

#[test]
fn unreadable_replicas_stay_retired_over_a_restart_until_the_new_history_returns() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        give_until(world, a, &order, |world| has_begun(world, a));
        world.cut(&[Host::Node(a)], &followers.map(Host::Node), true, None);
        followers.into_iter().for_each(|node| world.crash(node));
        world.run_for(ms(2000));
        world.crash(a);
        for node in followers {
            world.set_unreadable(node, None);
            world.start(node);
        }
        assert_nothing_is_saved_without(world, a);
    });
}

#[test]
fn no_history_begins_until_unreadable_replicas_have_synced_that_they_retire() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        followers.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Full));
        for _ in 0..100 {
            world.ask(a, order.clone());
            assert!(!world.run_until(ms(100), |world| has_begun(world, a)), "it begins too early");
        }
        // A minority can save nothing.
        world.set_disk(followers[0], DiskHealth::Sound);
        give_until(world, a, &order, |world| has_begun(world, a));
    });
}

/// The operator reaches all three, so the plan gives none up. The two that are cut off go on once their disks read again.
#[test]
fn no_history_begins_beside_a_majority_that_only_the_operator_reaches() {
    for answers_at_first in [false, true] {
        tell(slow_copies, |world| {
            let ([a, b, c], order) = lose_sight_of_the_followers(world);
            world.cut(&[Host::Node(a)], &[Host::Node(b)], true, None);
            if answers_at_first {
                world.ask(a, order.clone());
                world.run_for(ms(100));
            }
            world.cut(&[Host::Node(a)], &[Host::Node(c)], true, None);
            let answer = (0..2000).find_map(|_| {
                world.run_for(ms(20));
                world.ask(a, order.clone())?.ok()
            });
            assert!(!has_begun(world, a), "it begins beside a majority that can save pushes");
            assert!(format!("{answer:?}").contains("Mend the network"), "{answer:?}");
            [b, c].into_iter().for_each(|node| world.set_unreadable(node, None));
            let since = world.now();
            assert!(world.run_until(ms(20_000), |world| world.service(SHARD, since).pushes_saved > 0));
        });
    }
}

/// A first `recover` has begun a history on a lagging node, and no map has heard of that. Then a better replica returns.
#[test]
fn a_second_recover_gives_up_the_dead_that_only_its_chosen_node_counts_on() {
    let five = |plan: &mut Plan| (plan.nodes, plan.settings.replicas, plan.settings.shards) = (5, 5, 1);
    tell(five, |world| {
        let restart = |world: &World| {
            let reports = (0..5).filter_map(|node| world.report(node)).map(|it| (it.address.clone(), it));
            let plan = RecoveryPlan::draw(&world.map().unwrap(), &[reports.collect()]);
            plan.restarts.into_iter().find(|it| it.shard == SHARD).expect("it needs recover")
        };
        let best = world.leader(SHARD).unwrap();
        let lagging = (best + 1) % 5;
        let behind = world.isolate(&[lagging]);
        world.run_for(ms(2000));
        hide_from_workers(world, &[0, 1, 2, 3, 4]);
        (0..5).filter(|node| *node != lagging).for_each(|node| world.crash(node));
        world.mend(behind);
        world.run_for(ms(5000));
        world.expect_recover_of(SHARD);
        let order = restart(world).op(77, world.map().unwrap());
        give_until(world, lagging, &order, |world| has_begun(world, lagging));
        world.run_for(ms(1000));
        world.power_off(lagging);
        [lagging, best].into_iter().for_each(|node| world.start(node));
        world.run_for(ms(5000));
        let again = restart(world);
        assert_eq!(again.node, world.report(best).unwrap().address);
        let order = again.op(78, world.map().unwrap());
        give_until(world, best, &order, |world| has_begun(world, best));
        world.mend_all();
        (0..5).for_each(|node| world.start(node));
    });
}

/// The source is only silent, so the copies that have yielded must begin again.
#[test]
fn copies_that_yield_while_their_source_is_silent_begin_again() {
    tell(slow_copies, |world| {
        let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
        give_until(world, a, &order, is_recorded);
        let is_copying = |world: &World, node| world.replica(node, SHARD).is_some_and(|it| !it.whole);
        assert!(world.run_until(ms(5000), |world| followers.iter().any(|it| is_copying(world, *it))));
        world.run_for(ms(100));
        world.isolate(&[a]);
        world.run_for(ms(1000));
        followers.into_iter().for_each(|node| world.set_unreadable(node, None));
        let since = world.now();
        world.run_for(ms(6000));
        assert!(world.coverage().contains_key("stranded copy yields to a replica that reads again"));
        assert_eq!(world.service(SHARD, since).pushes_saved, 0, "a replaced history saves pushes");
        world.mend_all();
    });
}

/// The chosen node lags, so the followers have pushes that it lacks. The command ends after `repeats`, and its second round has `reached` so many.
fn break_off_an_order(repeats: usize, reached: usize, reboot: bool) {
    tell(slow_copies, |world| {
        let [b, a, c] = cast(world);
        let behind = world.isolate(&[a]);
        world.run_for(ms(500));
        for node in [b, c] {
            world.crash(node);
            world.set_unreadable(node, Some(SHARD));
        }
        world.mend(behind);
        [b, c].into_iter().for_each(|node| world.start(node));
        world.run_for(ms(5000));
        let order = order_in_spite_of_unreadable_replicas(world);
        for repeat in 0..repeats {
            if repeat == 1 && reached == 1 {
                world.cut(&[Host::Node(a)], &[Host::Node(c)], true, None);
            }
            world.ask(a, order.clone());
            world.run_for(ms(50));
        }
        assert!(!has_begun(world, a));
        assert_eq!(world.coverage().contains_key("replica retires while it is given up"), repeats > 1);
        world.mend_all();
        for node in [b, c] {
            if reboot {
                world.crash(node);
            }
            world.set_unreadable(node, None);
            world.start(node);
        }
        world.run_for(ms(15_000));
        let plan = draw_plan(world);
        assert_eq!(plan.restarts.len(), usize::from(repeats > 1 && reached == 2));
        carry_out(world, &plan);
    });
}

#[test]
fn an_order_that_ends_in_its_first_round_stops_nobody() {
    break_off_an_order(1, 2, false);
}

#[test]
fn a_shard_heals_by_itself_if_a_broken_off_order_has_retired_a_minority() {
    [false, true].into_iter().for_each(|reboot| break_off_an_order(2, 1, reboot));
}

#[test]
fn a_second_recover_loses_nothing_after_a_broken_off_order_has_retired_a_majority() {
    [false, true].into_iter().for_each(|reboot| break_off_an_order(2, 2, reboot));
}

/// The followers come back at about the time of the order. They may vouch for its node's rows, and then retire.
#[test]
fn an_order_that_races_a_return_is_carried_out_or_leaves_the_shard_serving() {
    for head_start in [0, 40, 80, 120, 400].map(ms) {
        tell(slow_copies, |world| {
            let ([a, followers @ ..], order) = lose_sight_of_the_followers(world);
            for (x, y) in [(0, 1), (0, 2), (1, 2)] {
                world.delay(x, y, ms(60));
            }
            for node in followers {
                world.crash(node);
                world.set_unreadable(node, None);
                world.start(node);
            }
            world.run_for(head_start);
            let answer = (0..300).find_map(|_| {
                let answer = world.ask(a, order.clone()).and_then(Result::ok);
                world.run_for(ms(100));
                answer
            });
            world.mend_all();
            world.run_for(ms(12_000));
            assert!(answer.is_some(), "the order gets no answer");
            assert!(draw_plan(world).restarts.is_empty(), "the order has stopped the shard: {answer:?}");
        });
    }
}

/// The copier crashes at moments after its copy has become whole, and must then have the pushes without its source.
#[test]
fn a_copy_erases_an_unreadable_log_only_after_its_own_checkpoint() {
    for delay in [0, 60, 120, 200].map(ms) {
        tell(slow_copies, |world| {
            let ([a, b, c], order) = lose_sight_of_the_followers(world);
            world.crash(c);
            give_until(world, a, &order, |world| has_begun(world, a));
            world.slow_disk(b, ms(50));
            assert!(world.run_until(ms(20_000), |world| world.replica(b, SHARD).is_some_and(|it| it.whole)));
            world.run_for(delay);
            world.crash(b);
            world.set_unreadable(b, None);
            world.start(b);
            world.isolate(&[b]);
            world.run_for(ms(3000));
            let is_whole = world.replica(b, SHARD).is_some_and(|it| it.whole);
            let report = world.report(b).unwrap();
            let updates = world.replica(a, SHARD).unwrap().updates;
            let is_left =
                is_whole || report.relics.iter().any(|it| it.shard == SHARD && it.updates >= updates);
            assert!(is_left, "one disk holds the pushes");
            world.set_unreadable(c, None);
        });
    }
}

/// The new history lacks pushes of the replicas that its invitations retire, and then loses its only disk.
#[test]
fn replicas_that_an_invitation_has_retired_keep_their_pushes_for_another_recover() {
    for (invited_for, reboot) in [(0, false), (0, true), (100, false), (100, true)] {
        tell(slow_copies, |world| {
            let [b, a, c] = cast(world);
            let behind = world.isolate(&[a]);
            world.run_for(ms(500));
            for node in [b, c] {
                world.crash(node);
                world.set_unreadable(node, Some(SHARD));
            }
            world.mend(behind);
            [b, c].into_iter().for_each(|node| world.start(node));
            world.run_for(ms(5000));
            world.expect_recover_of(SHARD);
            let order = order_in_spite_of_unreadable_replicas(world);
            let hidden = hide_from_workers(world, &[0, 1, 2]);
            begin_unheard(world, a, [b, c], &order);
            let is_marked =
                |world: &World| world.coverage().get("replica retires while it is given up") == Some(&2);
            assert!(world.run_until(ms(5000), is_marked));
            world.run_for(ms(invited_for));
            world.wipe(a);
            world.start(a);
            for node in [b, c] {
                if reboot {
                    world.crash(node);
                }
                world.set_unreadable(node, None);
                world.start(node);
            }
            world.run_for(ms(15_000));
            let plan = draw_plan(world);
            // A crash at once may come before the marks are synced. The old history then goes on.
            assert!(plan.restarts.len() == 1 || (reboot && invited_for == 0));
            carry_out(world, &plan);
            world.mend(hidden);
        });
    }
}
