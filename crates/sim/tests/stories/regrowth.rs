//! Old disks from just after `recover`, when a minority of the replicas were a majority of the voters.

use embedps_protocol::{Decline, Op, Phase, ShardId};
use embedps_sim::{Cut, DiskHealth, Host, Moment, Plan, World, ms};

use crate::{SHARD, assert_saves_nothing, assert_serves_only_pulls, cast, recover_on_the_leader, tell};

/// A sole voter dies with its first promotion on the disk, and leaves that disk and its mark.
#[test]
fn a_stale_mark_from_just_before_the_second_voter_does_not_lead_by_itself() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [a, ..] = recover_on_the_leader(world);
            let has_learners = |world: &World| {
                let members = world.replica(a, SHARD).unwrap().members;
                members.voters.len() == 1 && !members.learners.is_empty()
            };
            assert!(world.run_until(ms(5000), has_learners));
            // The entry has been synced and applied; the write that says so has not been made.
            assert!(world.run_until(ms(5000), |world| world.voters(SHARD).len() == 2));
            world.set_disk(a, DiskHealth::Hung);
            let left = world.move_away(a);
            world.set_disk(a, DiskHealth::Sound);
            world.start(a);
            world.settle();
            world.await_service(&[SHARD]);

            let cut = world.isolate(&[a]);
            world.move_back(a, &left);
            let term = |world: &World| world.replica(a, SHARD).map(|it| it.term);
            let before = term(world);
            // It would lead only for a moment, until it has applied the promotion.
            assert!(!world.run_until(ms(4000), |world| term(world) > before), "an old disk elects itself");
            world.mend(cut);
        },
    );
}

pub(crate) fn five_replicas(plan: &mut Plan) {
    (plan.nodes, plan.settings.replicas, plan.settings.shards) = (5, 5, 1);
}

/// Starts the shard anew on node 0, and lets it grow as far as the first `nodes` allow.
pub(crate) fn regrow_on(world: &mut World, nodes: usize) {
    (1..5).for_each(|node| world.wipe(node));
    world.expect_refusal();
    (1..nodes).for_each(|node| world.start(node));
    world.recover();
    let has_grown = |world: &World| {
        world.map().is_some_and(|map| map.placements().all(|(_, it)| it.members.voters.len() == nodes))
    };
    assert!(world.run_until(ms(20_000), has_grown));
    if nodes < 3 { assert_serves_only_pulls(world) } else { world.await_service(&[SHARD]) }
}

/// Waits until the node's replicas of the shard and of the catalog have both recovered.
fn await_recovery(world: &mut World, node: usize) {
    let is_fresh = |world: &World, group| world.replica(node, group).is_some_and(|it| it.fresh);
    assert!(world.run_until(ms(5000), |world| is_fresh(world, SHARD) && is_fresh(world, ShardId::CATALOG)));
}

/// Returns when the leader of the shard has just proposed one.
fn await_promotion(world: &mut World) {
    let promotions = |world: &World| world.coverage().get("learner promoted").copied();
    let end = |world: &World| world.replica(world.leader(SHARD).unwrap(), SHARD).unwrap().last;
    // The catalog promotes too.
    loop {
        let (count, mut ends) = (promotions(world), [end(world); 2]);
        assert!(world.run_until(ms(20_000), |world| {
            ends = [ends[1], end(world)];
            promotions(world) > count
        }));
        if ends[1] > ends[0] {
            break;
        }
    }
}

/// Brings all five nodes in, and lets the shard save pushes that the disks of before do not have.
fn grow_to_five(world: &mut World) {
    (0..5).for_each(|node| world.start(node));
    world.settle();
    assert_eq!(world.voters(SHARD).len(), 5);
    world.await_service(&[SHARD]);
    world.run_for(ms(1000));
}

#[test]
fn two_old_disks_of_five_from_when_they_were_the_only_voters_do_not_serve() {
    tell(five_replicas, |world| {
        (1..5).for_each(|node| world.wipe(node));
        world.expect_refusal();
        (1..5).for_each(|node| world.start(node));
        world.recover();
        assert!(world.run_until(ms(5000), |world| world.voters(SHARD).len() == 2));
        let pair = world.voters(SHARD);
        world.run_for(ms(15));
        assert_eq!(world.voters(SHARD), pair);
        let old: Vec<_> = pair.iter().map(|node| world.snapshot(*node)).collect();
        world.settle();
        world.await_service(&[SHARD]);
        world.run_for(ms(1000));

        world.isolate(&pair);
        for (node, old) in pair.iter().zip(old) {
            world.roll_back(*node, old);
            world.power_off(*node);
        }
        pair.iter().for_each(|node| world.start(*node));
        world.run_for(ms(5000));
    });
}

#[test]
fn two_voters_of_five_get_over_a_crash_by_themselves_and_over_a_reboot_by_recover() {
    tell(five_replicas, |world| {
        regrow_on(world, 2);
        (0..2).for_each(|node| world.crash(node));
        (0..2).for_each(|node| world.start(node));
        assert_serves_only_pulls(world);

        world.power_off(1);
        assert_eq!(world.expect_refusal(), [SHARD, ShardId::CATALOG]);
        world.start(1);
        world.run_for(ms(10_000));
        assert_eq!(world.replica(1, SHARD).unwrap().phase, Phase::Recovering);
        let problem = world.status().unwrap().problems.remove(0);
        assert!(problem.contains("only replicas") && problem.contains("embedps recover"), "{problem}");
        world.recover();
        assert_serves_only_pulls(world);
        grow_to_five(world);
    });
}

/// One is away when a fourth voter is promoted, and the other dies before it has saved that this is committed.
#[test]
fn two_stale_marks_of_five_from_just_before_the_fourth_voter_elect_nobody() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        let leader = world.leader(SHARD).unwrap();
        let follower = (leader + 1) % 3;
        let first = world.move_away(follower);
        world.start(3);
        assert!(world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 4));
        world.set_disk(leader, DiskHealth::Hung);
        // The catalog grows at the same time, and may be a tick behind. Then two of its three voters reboot together.
        let is_catalog_behind = world.voters(ShardId::CATALOG).len() == 3;
        let second = world.move_away(leader);
        world.set_disk(leader, DiskHealth::Sound);
        if is_catalog_behind {
            [leader, follower].into_iter().for_each(|node| world.start(node));
            world.run_for(ms(5000));
            if world.leader(ShardId::CATALOG).is_none() {
                world.expect_refusal_of(ShardId::CATALOG);
                world.recover_without_loss();
            }
        }
        grow_to_five(world);

        world.isolate(&[leader, follower]);
        world.move_back(follower, &first);
        world.move_back(leader, &second);
        let term = |world: &World| world.replica(leader, SHARD).map(|it| it.term);
        let before = term(world);
        assert!(!world.run_until(ms(4000), |world| term(world) > before), "an old disk elects itself");
    });
}

#[test]
fn two_stale_marks_of_five_from_when_there_were_three_voters_do_not_serve() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        let left = [0, 1].map(|node| {
            let left = world.move_away(node);
            world.start(node);
            await_recovery(world, node);
            left
        });
        grow_to_five(world);

        world.isolate(&[0, 1]);
        (0..2).for_each(|node| world.move_back(node, &left[node]));
        world.run_for(ms(5000));
    });
}

#[test]
fn three_voters_of_five_get_over_crashes_and_one_reboot_by_themselves_and_over_two_by_recover() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        (0..3).for_each(|node| world.crash(node));
        (0..3).for_each(|node| world.start(node));
        world.await_service(&[SHARD]);
        world.power_off(0);
        world.start(0);
        await_recovery(world, 0);

        (0..2).for_each(|node| world.power_off(node));
        [SHARD, ShardId::CATALOG].into_iter().for_each(|group| world.expect_refusal_of(group));
        (0..2).for_each(|node| world.start(node));
        world.run_for(ms(10_000));
        world.recover_without_loss();
        world.await_service(&[SHARD]);
        grow_to_five(world);
    });
}

#[test]
fn a_stale_mark_and_an_old_disk_of_five_from_when_there_were_three_voters_do_not_serve() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        // Neither disk knows of a later life of the other.
        let (old, left) = (world.snapshot(1), world.move_away(0));
        grow_to_five(world);

        world.isolate(&[0, 1]);
        world.move_back(0, &left);
        world.roll_back(1, old);
        world.power_off(1);
        world.start(1);
        world.run_for(ms(5000));
    });
}

#[test]
fn two_stale_marks_of_five_from_when_there_were_four_voters_do_not_serve() {
    tell(five_replicas, |world| {
        regrow_on(world, 4);
        let left = [0, 1].map(|node| world.move_away(node));
        grow_to_five(world);

        world.isolate(&[0, 1]);
        (0..2).for_each(|node| world.move_back(node, &left[node]));
        world.run_for(ms(5000));
    });
}

/// Nodes 0 and 1 grow the group while `away` cuts node 2 off. Then they reboot on their present disks, and reach only it.
fn grow_and_forget_without_the_third(world: &mut World, away: Cut) {
    let old = [0, 1].map(|node| world.snapshot(node));
    (3..5).for_each(|node| world.start(node));
    assert!(world.run_until(ms(30_000), |world| world.voters(SHARD).len() == 5));
    world.await_service(&[SHARD]);
    world.run_for(ms(1000));

    world.isolate(&[0, 1, 2]);
    for (node, old) in old.into_iter().enumerate() {
        world.roll_back(node, old);
        world.power_off(node);
    }
    world.mend(away);
    (0..2).for_each(|node| world.start(node));
    world.run_for(ms(5000));
}

/// Two of three voters can promote a fourth while the third is away, which then bears witness to three voters.
#[test]
fn two_old_disks_of_five_do_not_serve_with_a_third_voter_that_missed_the_growth() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        let away = world.isolate(&[2]);
        grow_and_forget_without_the_third(world, away);
    });
}

/// The third voter is cut off before it hears of its promotion, which only one of the two old disks holds.
#[test]
fn two_old_disks_of_five_do_not_serve_with_a_learner_that_missed_its_promotion() {
    tell(five_replicas, |world| {
        regrow_on(world, 2);
        world.start(2);
        await_promotion(world);
        let away = world.isolate(&[2]);
        world.await_moment(Moment::ChangingMembers, ms(1000)).unwrap();
        grow_and_forget_without_the_third(world, away);
    });
}

/// The first old disk has its floor, and not yet the entries, when the second goes back too.
#[test]
fn an_old_disk_below_its_floor_does_not_vouch_for_another_among_three_voters_of_five() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        let away = world.isolate(&[2]);
        let [first, second] = [0, 1].map(|node| world.snapshot(node));
        // The two commit pushes, and pulls show them, though none is acknowledged.
        let updates = |world: &World| world.replica(0, SHARD).unwrap().updates;
        let before = updates(world);
        assert!(world.run_until(ms(5000), |world| updates(world) > before));
        world.run_for(ms(1000));

        let apart = world.cut(&[Host::Node(1)], &[Host::Node(2)], true, None);
        world.roll_back(0, first);
        world.power_off(0);
        world.mend(away);
        world.start(0);
        let term = world.replica(1, SHARD).unwrap().term;
        assert!(world.run_until(ms(5000), |world| world.replica(0, SHARD).is_some_and(|it| it.term > term)));
        world.roll_back(1, second);
        world.power_off(1);
        world.mend(apart);
        world.start(1);
        world.run_for(ms(5000));
        world.expect_refusal_of(SHARD);
        if world.leader(ShardId::CATALOG).is_none() {
            world.expect_refusal_of(ShardId::CATALOG);
        }
        world.recover();
    });
}

/// With one of its two voters out, the group has no leader to tell the old disk of the other.
#[test]
fn an_old_disk_from_when_it_was_alone_hears_of_the_second_voter_from_a_follower() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            (1..3).for_each(|node| world.wipe(node));
            world.expect_refusal();
            world.recover();
            world.start(1);
            let has_learner = |world: &World| !world.replica(0, SHARD).unwrap().members.learners.is_empty();
            assert!(world.run_until(ms(20_000), has_learner));
            world.run_for(ms(15));
            let old = world.snapshot(0);
            assert!(world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 2));
            world.await_service(&[SHARD]);

            world.roll_back(0, old);
            world.power_off(0);
            world.start(0);
            world.await_service(&[SHARD]);
        },
    );
}

/// The promotion may have been committed, so two are no majority. They must not pass for alive by serving pulls.
#[test]
fn two_that_wait_for_a_third_vote_refuse_until_recover() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        world.start(3);
        await_promotion(world);
        world.await_moment(Moment::ChangingMembers, ms(1000)).unwrap();
        let leader = world.leader(SHARD).unwrap();
        world.power_off(leader);
        world.wipe(3);
        [leader, 3].into_iter().for_each(|node| world.start(node));
        world.run_for(ms(5000));
        world.expect_refusal_of(SHARD);
        if world.leader(ShardId::CATALOG).is_none() {
            world.expect_refusal_of(ShardId::CATALOG);
        }
        world.recover_without_loss();
    });
}

/// Grows the shard to three voters, cuts one of them off, and returns when another has the promotion of a fourth in its log.
/// Returns the leader, that follower, the promotion's index and the cut.
fn promote_without_the_third(world: &mut World) -> ([usize; 2], u64, Cut) {
    regrow_on(world, 3);
    let leader = world.leader(SHARD).unwrap();
    let follower = (leader + 1) % 3;
    let away = world.isolate(&[(leader + 2) % 3]);
    world.start(3);
    await_promotion(world);
    let promotion = last_index(world, leader);
    assert!(world.run_until(ms(1000), |world| last_index(world, follower) >= promotion));
    ([leader, follower], promotion, away)
}

fn last_index(world: &World, node: usize) -> u64 {
    world.replica(node, SHARD).unwrap().last.index
}

/// If both forgot such entries, they would recover together, and nobody would know.
fn assert_two_commit_nothing_beyond(world: &mut World, promotion: u64, pair: [usize; 2]) {
    let apart = world.isolate(&[3]);
    assert!(last_index(world, 3) <= promotion, "the fourth is cut off too late for this story");
    pair.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
    let has_gone_on =
        |world: &World| pair.iter().any(|node| world.replica(*node, SHARD).unwrap().applied > promotion);
    assert!(!world.run_until(ms(2000), has_gone_on), "two of five commit beyond the promotion");
    assert!(pair.iter().any(|node| last_index(world, *node) > promotion));
    world.mend(apart);
}

#[test]
fn two_voters_commit_nothing_beyond_the_promotion_of_a_fourth() {
    tell(five_replicas, |world| {
        let (pair @ [leader, follower], promotion, away) = promote_without_the_third(world);
        let apart = world.isolate(&[3]);
        world.set_disk(follower, DiskHealth::Hung);
        assert!(world.run_until(ms(1000), |world| last_index(world, leader) > promotion));
        world.run_for(ms(50));
        assert_eq!(world.voters(SHARD).len(), 3, "the promotion is committed too soon for this story");
        assert_two_commit_nothing_beyond(world, promotion, pair);

        [apart, away].into_iter().for_each(|cut| world.mend(cut));
        grow_to_five(world);
    });
}

/// Dies before it hears that anybody has the promotion, and returns. Then runs until one of the two is elected.
fn elect_again_with_the_promotion_pending(world: &mut World, pair @ [leader, _]: [usize; 2]) -> usize {
    world.crash(leader);
    world.start(leader);
    let leads = |world: &World| world.leader(SHARD).filter(|node| pair.contains(node));
    assert!(world.run_until(ms(5000), |world| leads(world).is_some()));
    leads(world).unwrap()
}

/// Only an entry of the new leader's own can commit the promotion.
#[test]
fn two_voters_commit_nothing_beyond_the_promotion_of_a_fourth_from_an_earlier_term() {
    tell(five_replicas, |world| {
        let (pair, _, away) = promote_without_the_third(world);
        let before = last_index(world, pair[0]);
        let leader = elect_again_with_the_promotion_pending(world, pair);
        // Just before the new leader's first entry. The crash may have cut unsynced entries off the earlier term.
        let end = before.min(last_index(world, leader) - 1);
        assert_two_commit_nothing_beyond(world, end, pair);

        world.await_service(&[SHARD]);
        world.mend(away);
        grow_to_five(world);
    });
}

/// The fourth cannot stand, as it does not know that it votes. So its longer log must not keep the others from being elected.
#[test]
fn a_fourth_voter_with_the_longest_log_helps_to_elect_another() {
    tell(five_replicas, |world| {
        let (pair, _, away) = promote_without_the_third(world);
        let leader = elect_again_with_the_promotion_pending(world, pair);
        let opening = last_index(world, leader);
        let others = (0..3).filter(|node| *node != leader).map(Host::Node).collect::<Vec<_>>();
        world.cut(&[Host::Node(leader)], &others, true, None);
        assert!(world.run_until(ms(1000), |world| last_index(world, 3) >= opening));
        world.crash(leader);
        world.mend(away);
        world.await_service(&[SHARD]);
    });
}

/// Everybody would see the new map, though the two that hold it are a minority.
#[test]
fn two_of_three_voters_of_five_acknowledge_no_push_and_change_no_table() {
    tell(five_replicas, |world| {
        regrow_on(world, 3);
        let leaders = [SHARD, ShardId::CATALOG].map(|group| world.leader(group).unwrap());
        let third = (0..3).find(|node| !leaders.contains(node)).unwrap();
        world.crash(third);
        world.run_for(ms(1000));
        assert_saves_nothing(world);
        let id = embedps_table::TableId(u64::MAX);
        let answer = world.ask(leaders[1], Op::DropTable { id });
        assert!(
            matches!(answer, Some(Err(Decline::TooFewReplicas(_)))),
            "a minority drops a table: {answer:?}"
        );
        world.start(third);
        world.await_service(&[SHARD]);
    });
}

/// A worker's first pushes to the sole voter are declined. It gets their answer much later, from a new replica.
#[test]
fn pushes_that_wait_for_a_second_replica_are_not_left_in_doubt() {
    tell(
        |plan| (plan.settings.shards, plan.workload.step) = (1, ms(200)),
        |world| {
            let [a, followers @ ..] = cast(world);
            followers.into_iter().for_each(|node| world.crash(node));
            world.recover_by_force(a, SHARD);
            let since = world.now();
            world.run_for(ms(30_000));
            let (nodes, workers) = ([0, 1, 2].map(Host::Node), [0, 1].map(Host::Worker));
            let away = world.cut(&workers, &nodes, true, None);
            followers.into_iter().for_each(|node| world.start(node));
            assert!(world.run_until(ms(20_000), |world| world.voters(SHARD).len() == 3));
            world.crash(a);
            world.mend(away);
            world.await_service(&[SHARD]);
            assert_eq!(
                world.service(SHARD, since).pushes_in_doubt,
                0,
                "pushes made after recover are in doubt"
            );
        },
    );
}

/// Returns the leaders of the shard and of the catalog.
fn lose_the_third_voter_of_five(world: &mut World, fault: fn(&mut World, usize)) -> [usize; 2] {
    regrow_on(world, 3);
    let leaders = [SHARD, ShardId::CATALOG].map(|group| world.leader(group).unwrap());
    fault(world, (0..3).find(|node| !leaders.contains(node)).unwrap());
    leaders
}

fn answer_what_saves_nothing(fault: fn(&mut World, usize)) {
    tell(five_replicas, |world| {
        let leaders = lose_the_third_voter_of_five(world, fault);
        world.tell_as(leaders[1], false, Op::DropTable { id: embedps_table::TableId(u64::MAX) });
        world.run_for(ms(5000));
        world.set_repairs(Some(false), None);
        world.eventually(|world| {
            let leader = world.leader(SHARD).ok_or("no leader")?;
            match world.ask(leader, Op::StartDigest { shard: SHARD, from: embedps_table::Cursor::START }) {
                Some(Ok(_)) => Ok(()),
                other => Err(format!("a read through the log waits for pushes: {other:?}")),
            }
        });
    });
}

/// The two can never acknowledge the requests that were let in before the third was missed.
#[test]
fn two_of_three_voters_of_five_answer_what_saves_nothing() {
    answer_what_saves_nothing(World::crash);
    answer_what_saves_nothing(|world, node| world.set_disk(node, DiskHealth::Hung));
}

#[test]
fn two_of_three_voters_of_five_save_again_with_a_fourth() {
    tell(five_replicas, |world| {
        lose_the_third_voter_of_five(world, World::crash);
        world.run_for(ms(30_000));
        world.start(3);
        world.await_service(&[SHARD]);
    });
}
