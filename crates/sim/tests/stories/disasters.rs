//! More is lost than the cluster promises to survive. It must say so, and make nothing up.

use embedps_admin::{RecoveryOptions, RecoveryPlan};
use embedps_protocol::{Answer, Durability, MAX_STALENESS, ShardId};
use embedps_sim::{Moment, Plan, World, ms};

use crate::{SHARD, cast, short_log, tell};

/// Enough nodes for some shard to share none with [`SHARD`], and so short a grace that a rebuild would start.
fn wide(plan: &mut Plan) {
    short_log(plan);
    (plan.nodes, plan.settings.shards, plan.settings.grace) = (6, 4, ms(2000));
}

/// Starts what can be started. The shard must refuse, and others serve, until the operator steps in.
fn refuses_until_recovered(world: &mut World) {
    let doomed = world.expect_refusal();
    assert!(doomed.contains(&SHARD));
    (0..6).for_each(|node| world.start(node));
    world.run_for(MAX_STALENESS);
    let since = world.now();
    world.run_for(ms(10_000));
    let service = world.service(SHARD, since);
    assert!(
        service.pulls_failed > 0 && service.pulls_served == 0 && service.pushes_saved == 0,
        "{service:?}"
    );
    assert!(!world.status().unwrap().healthy);

    let spared: Vec<ShardId> = world.shards().into_iter().filter(|shard| !doomed.contains(shard)).collect();
    assert!(!spared.is_empty());
    world.await_service(&spared);

    world.recover();
    world.await_service(&world.shards());
}

#[test]
fn a_majority_is_destroyed() {
    tell(wide, |world| {
        let [a, b, _] = cast(world);
        world.destroy(a);
        world.destroy(b);
        refuses_until_recovered(world);
    });
}

#[test]
fn every_replica_comes_back_empty() {
    tell(wide, |world| {
        cast(world).into_iter().for_each(|node| world.wipe(node));
        refuses_until_recovered(world);
    });
}

#[test]
fn one_is_destroyed_while_another_reboots() {
    tell(wide, |world| {
        let [a, b, _] = cast(world);
        world.destroy(a);
        world.power_off(b);
        refuses_until_recovered(world);
    });
}

/// At first the promotion is only in the logs, and every replica still calls the newcomer a learner. They must hear
/// from it all the same, since it may have been a voter.
#[test]
fn a_new_voter_is_lost_during_a_move_while_the_others_reboot() {
    for (delay_ms, is_destroyed) in [(0, false), (0, true), (50, false)] {
        tell(
            |plan| (plan.nodes, plan.settings.shards) = (7, 1),
            |world| {
                let old @ [_, followers @ ..] = cast(world);
                let catalog = world.voters(ShardId::CATALOG);
                let leaving = followers.into_iter().find(|node| !catalog.contains(node));
                world.drain(leaving.expect("a follower can be drained without moving the catalog"));
                let learner = |world: &World, node| world.replica(node, SHARD)?.members.learners.pop();
                let is_added = |world: &World| old.iter().all(|node| learner(world, *node).is_some());
                assert!(world.run_until(ms(10_000), is_added));
                let address = learner(world, old[0]).unwrap().node;
                let newcomer = (0..7).find(|node| world.report(*node).unwrap().address == address).unwrap();
                // The learner is also sent the entry that added it.
                let mut changes =
                    std::iter::from_fn(|| world.await_moment(Moment::ChangingMembers, ms(5000)));
                assert!(changes.any(|[_, to]| followers.contains(&to)), "the promotion is sent");
                world.run_for(ms(delay_ms));
                assert_eq!(world.voters(SHARD).contains(&newcomer), delay_ms > 0);

                if is_destroyed {
                    world.destroy(newcomer)
                } else {
                    world.wipe(newcomer)
                }
                old.into_iter().for_each(|node| world.power_off(node));
                world.expect_refusal();
                world.expect_refusal_of(SHARD);
                (0..7).for_each(|node| world.start(node));
                world.run_for(ms(10_000));

                let problems = world.status().unwrap().problems;
                let problem = problems.iter().find(|problem| problem.contains("shard 0: ")).unwrap();
                let fact = if is_destroyed { "no answer from" } else { "the replica is lost on" };
                assert!(problem.contains(&format!("{fact} {address}")), "{problem}");
                world.recover_without_loss();
                world.await_service(&[SHARD]);
            },
        );
    }
}

#[test]
fn a_majority_comes_back_on_old_disks() {
    tell(wide, |world| {
        let [a, b, _] = cast(world);
        let old = [a, b].map(|node| (node, world.snapshot(node)));
        world.await_service(&world.shards());
        old.into_iter().for_each(|(node, image)| world.roll_back(node, image));
        refuses_until_recovered(world);
    });
}

#[test]
fn a_majority_loses_its_memory() {
    for lost in [2, 3] {
        tell(
            |plan| {
                wide(plan);
                plan.settings.durability = Durability::Memory;
            },
            |world| {
                cast(world).into_iter().take(lost).for_each(|node| world.crash(node));
                refuses_until_recovered(world);
            },
        );
    }
}

/// Orders what an operator would who sees none of the shard's nodes, and returns why that is refused.
fn order_blindly(world: &mut World, unseen: [usize; 3]) -> String {
    let seen = (0..6).filter(|node| !unseen.contains(node)).filter_map(|node| world.report(node));
    let (map, reports) = (world.map().unwrap(), seen.map(|it| (it.address.clone(), it)).collect());
    let plan = RecoveryPlan::draw_with(&map, &[reports], &RecoveryOptions::emptying());
    let restart = plan.restarts.iter().find(|it| it.shard == SHARD).expect("the shard seems lost");
    let node = (0..6).find(|node| world.report(*node).is_some_and(|it| it.address == restart.node)).unwrap();
    let order = restart.op(77, map);
    for _ in 0..200 {
        match world.ask(node, order.clone()) {
            Some(Ok(Answer::Refused(why))) => return why.to_string(),
            Some(Ok(_)) => break,
            _ => world.run_for(ms(50)),
        }
    }
    panic!("the order is not refused");
}

#[test]
fn a_shard_that_the_operator_cannot_see_refuses_recover() {
    tell(wide, |world| {
        let nodes @ [a, b, _] = cast(world);
        assert!(order_blindly(world, nodes).contains("it still serves"));
        // Now it does not serve, but the third has every row, and the order would start it empty.
        [a, b].into_iter().for_each(|node| world.crash(node));
        world.run_for(ms(1500));
        assert!(order_blindly(world, nodes).contains("is running and holds it"));
    });
}
