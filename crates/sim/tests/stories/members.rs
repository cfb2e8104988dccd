//! The members change at a bad time. There must never be two majorities.

use embedps_protocol::ShardId;
use embedps_sim::{Host, Moment, World, ms};

use crate::{SHARD, cast, tell};

/// The leader commits a change, but the two old followers never hear that. Then it is left with the newcomer.
#[test]
fn a_group_that_splits_during_a_move_has_one_majority() {
    for changes_before in 0..4 {
        tell(
            |plan| plan.settings.shards = 1,
            |world| {
                let leaders = [SHARD, ShardId::CATALOG].map(|group| world.leader(group));
                let leaving = (0..3).find(|node| !leaders.contains(&Some(*node))).unwrap();
                let newcomer = world.add_node();
                world.drain(leaving);
                let changes =
                    (0..=changes_before).map(|_| world.await_moment(Moment::ChangingMembers, ms(10_000)));
                let [leader, _] = changes.last().flatten().expect("the shard and the catalog both move");
                let followers: Vec<_> = (0..3).filter(|node| *node != leader).map(Host::Node).collect();
                world.cut(&[leader, newcomer].map(Host::Node), &followers, false, None);
                world.run_for(ms(20));
                world.isolate(&[leader, newcomer]);
                world.run_for(ms(4000));
            },
        );
    }
}

/// A follower knows that a voter is removed, but has not applied that when the leader goes.
#[test]
fn a_replica_whose_rows_lag_does_not_stand_under_old_members() {
    tell(
        |plan| (plan.settings.shards, plan.limits.apply_bytes) = (1, 1),
        |world| {
            let [leader, _, lost] = cast(world);
            world.weather.rows_delay = ms(1000);
            world.run_for(ms(300));
            world.wipe(lost);
            world.start(lost);
            world.await_moment(Moment::ChangingMembers, ms(5000)).unwrap();
            world.run_for(ms(100));
            world.pause(leader);
            world.run_for(ms(3000));
        },
    );
}

/// As above, but from four voters to three. That makes the majority smaller, so it does not count before it is applied.
#[test]
fn a_replica_whose_rows_lag_does_not_stand_among_the_four_of_a_move() {
    tell(
        |plan| (plan.nodes, plan.settings.shards, plan.limits.apply_bytes) = (7, 1, 1),
        |world| {
            let [leader, followers @ ..] = cast(world);
            let catalog = world.voters(ShardId::CATALOG);
            let leaving = followers.into_iter().find(|node| !catalog.contains(node));
            world.drain(leaving.expect("a follower can be drained without moving the catalog"));
            assert!(world.run_until(ms(10_000), |world| world.voters(SHARD).len() == 4));
            world.weather.rows_delay = ms(1000);
            world.await_moment(Moment::ChangingMembers, ms(5000)).expect("the removal is sent");
            world.run_for(ms(100));
            world.pause(leader);
            world.run_for(ms(3000));
        },
    );
}

/// The leader commits a removal, can tell only the removed voter, and loses its disk. The two that stay still
/// count four voters, so they need the vote of the one that was removed.
#[test]
fn a_removed_voter_stays_until_the_others_know_of_its_removal() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (7, 1),
        |world| {
            let [leader, followers @ ..] = cast(world);
            let catalog = world.voters(ShardId::CATALOG);
            let leaving = followers.into_iter().find(|node| !catalog.contains(node));
            let leaving = leaving.expect("a follower can be drained without moving the catalog");
            world.drain(leaving);
            assert!(world.run_until(ms(10_000), |world| world.voters(SHARD).len() == 4));
            world.await_moment(Moment::ChangingMembers, ms(1000)).expect("the removal is sent");

            let deaf = (0..7).filter(|node| ![leader, leaving].contains(node));
            let deaf: Vec<_> = deaf.map(Host::Node).collect();
            world.cut(&[leader, leaving].map(Host::Node), &deaf, false, None);
            world.run_for(ms(300));
            let voters_at = |node| Some(world.replica(node, SHARD)?.members.voters.len());
            assert_eq!(voters_at(leader), Some(3));
            assert_eq!(world.voters(SHARD).into_iter().filter(|node| voters_at(*node) == Some(4)).count(), 2);
            world.wipe(leader);
        },
    );
}

#[test]
fn replicas_that_were_moved_away_stay_gone() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (6, 1),
        |world| {
            let old = cast(world);
            old.into_iter().for_each(|node| world.drain(node));
            world.settle();
            world.isolate(&old);
            for node in old {
                world.crash(node);
                world.start(node);
            }
            world.run_for(ms(3000));
            assert!(old.into_iter().all(|node| !world.read_from(node, SHARD)));
        },
    );
}

/// A promotion reaches only the learner, and the leader forgets the entries after it. The learner has the longest
/// log but cannot stand, and no voter can win without the vote of a recovering one.
#[test]
fn a_promotion_that_only_the_learner_holds_does_not_stop_the_recovery() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (7, 1),
        |world| {
            let [leader, b, c] = cast(world);
            let catalog = world.voters(ShardId::CATALOG);
            let leaving = [b, c].into_iter().find(|node| !catalog.contains(node));
            world.drain(leaving.expect("a follower can be drained without moving the catalog"));
            let has_learner = |world: &World| {
                [leader, b, c]
                    .iter()
                    .all(|node| !world.replica(*node, SHARD).unwrap().members.learners.is_empty())
            };
            assert!(world.run_until(ms(10_000), has_learner));
            // The learner is also sent the entry that added it.
            let mut changes = std::iter::from_fn(|| world.await_moment(Moment::ChangingMembers, ms(5000)));
            assert!(changes.any(|[_, to]| [b, c].contains(&to)), "the promotion is sent");
            let (old, cut) = (world.snapshot(leader), world.isolate(&[b, c]));
            world.run_for(ms(200));
            assert_eq!(world.voters(SHARD).len(), 3);

            world.roll_back(leader, old);
            world.power_off(b);
            world.mend(cut);
            [leader, b].into_iter().for_each(|node| world.start(node));
            world.await_service(&[SHARD]);
        },
    );
}

/// As above, but the group is a voter short. So the leader and the learner are a majority after the promotion, and
/// could commit entries that the other voter never sees.
#[test]
fn a_promotion_does_not_stop_the_recovery_of_a_group_that_is_a_voter_short() {
    tell(
        |plan| {
            (plan.nodes, plan.settings.shards, plan.weather.delay, plan.workload.step) = (7, 1, ms(5), ms(10))
        },
        |world| {
            let [leader, mut followers @ ..] = cast(world);
            followers.sort_by_key(|node| world.voters(ShardId::CATALOG).contains(node));
            let [learner, b] = followers;
            world.wipe(learner);
            world.start(learner);
            let is_whole =
                |world: &World| world.replica(learner, SHARD).is_some_and(|it| it.whole && it.applied > 0);
            assert!(world.run_until(ms(10_000), is_whole));
            world.await_moment(Moment::ChangingMembers, ms(5000)).expect("the promotion is sent");
            let old = world.snapshot(leader);
            let first = world.cut(&[Host::Node(leader)], &[Host::Node(b)], false, None);
            world.run_for(ms(7));
            let second = world.cut(&[Host::Node(leader)], &[Host::Node(learner)], false, None);
            world.run_for(ms(50));

            world.roll_back(leader, old);
            world.power_off(b);
            [first, second].into_iter().for_each(|cut| world.mend(cut));
            [leader, b].into_iter().for_each(|node| world.start(node));
            world.await_service(&[SHARD]);
        },
    );
}
