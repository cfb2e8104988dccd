//! Replicas that were away while their group moved on, and what nobody can judge of them.

use embedps_protocol::{NodeState, Op, ShardId};
use embedps_sim::{Cut, Host, Plan, World, ms};

use crate::erasures::{await_alarm, purge, pushes_left_on};
use crate::former::{REIGNS, end_job, outlive_the_lineage, return_with_a_new_job};
use crate::rollbacks::{go_past_the_third, has_halted, hide_from_workers};
use crate::{SHARD, tell};

fn short_memory(plan: &mut Plan) {
    (plan.settings.shards, plan.settings.grace) = (1, ms(3000));
    (plan.limits.reigns, plan.limits.checkpoint_period) = (REIGNS, ms(1000));
}

/// The first node is down while it and the second are replaced, under other leaders.
pub(crate) fn leave_the_first_behind(world: &mut World) {
    (0..3).for_each(|node| world.crash(node));
    (1..3).for_each(|node| world.start(node));
    (0..2).for_each(|_| _ = world.add_node());
    let await_without = |world: &mut World, node| {
        let is_replaced = |voters: Vec<_>| voters.len() == 3 && !voters.contains(&node);
        assert!(world.run_until(ms(30_000), |world| is_replaced(world.voters(SHARD))));
    };
    await_without(world, 0);
    world.drain(1);
    await_without(world, 1);
    world.run_for(ms(3000));
}

/// Of the first node's old replica.
pub(crate) fn assert_it_is_set_aside_and_rebuilt(world: &mut World) {
    assert!(world.run_until(ms(20_000), |world| world.voters(SHARD).contains(&0)), "the repair is barred");
    await_alarm(world, 0);
    assert!(pushes_left_on(world, 0).is_some(), "a push is given up");
    purge(world, 0);
}

/// The shard has no other node to go to.
#[test]
fn status_tells_how_to_be_rid_of_a_replica_that_nobody_can_judge() {
    tell(short_memory, |world| {
        leave_the_first_behind(world);
        outlive_the_lineage(world);
        world.start(0);
        world.destroy(2);
        assert_it_is_set_aside_and_rebuilt(world);
    });
}

/// The first three are former members, have saved pushes, and are down. Nothing is cut off from the present ones.
pub(crate) fn end_a_second_cluster(world: &mut World) {
    let (worker, cut) = return_with_a_new_job(world, 3);
    world.run_for(ms(8000));
    assert!(!world.acknowledgements(worker, ms(0)).is_empty());
    end_job(world, worker, 3);
    (0..3).for_each(|node| world.crash(node));
    world.mend(cut);
}

/// Nothing tells them from removed nodes that have saved nothing, so the shard goes on until their disks are mended.
#[test]
fn former_members_that_can_read_nothing_of_their_pushes_raise_the_alarm() {
    tell(short_memory, |world| {
        end_a_second_cluster(world);
        for node in 0..3 {
            world.damage_log(node);
            world.set_unreadable(node, Some(SHARD));
            world.start(node);
        }
        (0..3).for_each(|node| await_alarm(world, node));
        (0..3).for_each(|node| world.set_unreadable(node, None));
        let is_noticed = world.run_until(ms(10_000), |world| has_halted(world, SHARD));
        assert!(is_noticed, "the shard serves without a push");
        world.see_rollback_through();
    });
}

#[test]
fn former_members_that_cannot_read_their_pushes_halt_the_shard() {
    tell(short_memory, |world| {
        end_a_second_cluster(world);
        for node in 0..3 {
            world.set_unreadable(node, Some(SHARD));
            world.start(node);
        }
        world.run_for(ms(10_000));
        assert!(has_halted(world, SHARD), "the shard serves without a push");
        (0..3).for_each(|node| world.set_unreadable(node, None));
        world.see_rollback_through();
    });
}

#[test]
fn no_copy_takes_the_place_of_a_former_members_checkpoint() {
    tell(short_memory, |world| {
        end_a_second_cluster(world);
        for node in 0..3 {
            world.damage_log(node);
            world.start(node);
        }
        world.run_for(ms(5000));
        let kept = |world: &World| {
            world.report(0).unwrap().relics.iter().find(|it| it.shard == SHARD).map(|it| it.position)
        };
        let before = kept(world).unwrap();
        let op = Op::SetNodeState { nodes: vec!["n0".into()], state: NodeState::Active };
        world.ask(world.leader(ShardId::CATALOG).unwrap(), op).unwrap().unwrap();
        world.destroy(3);
        world.run_for(ms(10_000));
        assert!(kept(world) == Some(before), "a push is given up in silence");
        world.wipe(0);
        world.start(0);
        world.see_rollback_through();
    });
}

#[test]
fn former_members_whose_checkpoints_have_pushes_halt_the_shard() {
    tell(short_memory, |world| {
        end_a_second_cluster(world);
        for node in 0..3 {
            world.damage_log(node);
            world.start(node);
        }
        assert!(
            world.run_until(ms(10_000), |world| has_halted(world, SHARD)),
            "the shard serves without a push"
        );
        world.see_rollback_through();
    });
}

/// The shard has no other node to go to.
#[test]
fn a_copy_takes_the_place_of_a_checkpoint_whose_pushes_the_members_have() {
    tell(short_memory, |world| {
        world.run_for(ms(2000));
        leave_the_first_behind(world);
        world.damage_log(0);
        world.start(0);
        world.destroy(2);
        assert!(
            world.run_until(ms(20_000), |world| world.voters(SHARD).contains(&0)),
            "the repair is barred"
        );
    });
}

#[test]
fn status_tells_how_to_be_rid_of_a_checkpoint_that_nobody_can_judge() {
    tell(short_memory, |world| {
        world.run_for(ms(2000));
        leave_the_first_behind(world);
        outlive_the_lineage(world);
        world.damage_log(0);
        world.start(0);
        world.destroy(2);
        assert_it_is_set_aside_and_rebuilt(world);
    });
}

/// They have elected leaders and written checkpoints, with no job.
#[test]
fn checkpoints_of_former_members_without_a_push_halt_nothing() {
    tell(short_memory, |world| {
        let (worker, cut) = return_with_a_new_job(world, 3);
        end_job(world, worker, 3);
        world.run_for(ms(8000));
        (0..3).for_each(|node| world.damage_log(node));
        world.mend(cut);
        (0..3).for_each(|node| world.start(node));
        world.run_for(ms(10_000));
        assert!(!has_halted(world, SHARD), "a sound group halts");
        assert_eq!(world.see_rollback_through(), 0);
    });
}

/// It cannot be told from one that has merely lagged, so it takes a copy.
#[test]
fn a_replica_keeps_lost_pushes_that_are_older_than_the_others_remember() {
    tell(
        |plan| {
            (plan.settings.shards, plan.limits.overdraft_bytes) = (1, 0);
            // Otherwise the catalog's log would outlast its list of reigns.
            crate::short_log(plan);
        },
        |world| {
            let kept = go_past_the_third(world);
            let cut = world.isolate(&[2]);
            world.limits_for_next_starts().reigns = REIGNS;
            // Both must take the limit, whichever of them is elected from here on.
            (0..2).for_each(|node| world.crash(node));
            (0..2).for_each(|node| world.start(node));
            assert!(world.run_until(ms(10_000), |world| world.leader(SHARD).is_some()));
            outlive_the_lineage(world);
            world.mend(cut);
            await_alarm(world, 2);
            assert!(
                world.report(2).unwrap().relics.iter().any(|it| it.position == kept),
                "a push is given up"
            );
            world.begin_epoch(SHARD);
            world.crash(2);
            world.set_memory_limit(2, u64::MAX);
            world.start(2);
            world.see_rollback_through();
        },
    );
}

/// The first two are former members, and elect so many leaders before the cut ends.
fn elect_leaders_apart(count: u64, bring_back: impl Fn(&mut World) -> Cut) {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(3000 * count)),
        |world| {
            let cut = bring_back(world);
            let hidden = hide_from_workers(world, &[2, 3, 4]);
            for _ in 0..count {
                let apart = world.isolate(&[0]);
                world.run_for(ms(1000));
                world.mend(apart);
                world.run_for(ms(2000));
            }
            // They give up their third voter late, so their map has the higher version.
            world.run_for(ms(3000 * count + 10_000));
            world.mend(cut);
            world.run_for(ms(10_000));
            world.mend(hidden);
            assert!(!has_halted(world, SHARD) && !has_halted(world, ShardId::CATALOG), "a sound group halts");
            assert_eq!(world.see_rollback_through(), 0);
        },
    );
}

fn return_without_a_job(world: &mut World) -> Cut {
    let (worker, cut) = return_with_a_new_job(world, 2);
    end_job(world, worker, 2);
    cut
}

/// Nothing is pushed from before their disks are saved. Returns the cuts that keep the present members and the workers from them.
fn return_to_an_idle_shard(world: &mut World) -> (Cut, Cut) {
    hide_from_workers(world, &[2, 3, 4]);
    let hidden = hide_from_workers(world, &[0, 1]);
    world.run_for(ms(1000));
    let left = [0, 1].map(|node| world.save_with_mark(node));
    (0..2).for_each(|_| _ = world.add_node());
    world.settle();
    (0..2).for_each(|node| world.drain(node));
    world.settle();
    (0..2).for_each(|node| world.crash(node));
    world.expect_rollback(false);
    let cut = world.cut(&[0, 1].map(Host::Node), &[2, 3, 4].map(Host::Node), true, None);
    (0..2).for_each(|node| world.move_back(node, &left[node]));
    (cut, hidden)
}

#[test]
fn former_members_that_have_elected_many_leaders_give_way() {
    elect_leaders_apart(30, return_without_a_job);
}

#[test]
fn former_members_that_have_outgrown_a_shards_log_give_way() {
    elect_leaders_apart(130, return_without_a_job);
}

#[test]
fn former_members_that_have_outgrown_an_idle_shards_log_give_way() {
    elect_leaders_apart(30, |world| return_to_an_idle_shard(world).0);
}

/// The former members hold all that the present ones have, and more. Only an operator may choose them.
#[test]
fn an_idle_shard_does_not_give_way_to_former_members_with_more_pushes() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let (cut, hidden) = return_to_an_idle_shard(world);
            world.mend(hidden);
            let ids = |world: &World| [2, 3, 4].map(|node| world.replica(node, SHARD).map(|it| it.id));
            let (before, since) = (ids(world), world.now());
            world.run_for(ms(8000));
            assert!(world.service(SHARD, since).pushes_saved > 0);
            world.mend(cut);
            world.run_for(ms(5000));
            assert_eq!(ids(world), before, "a present member is deleted");
            world.see_rollback_through();
        },
    );
}

/// The second node is a member on both sides, so the present members speak to one that has all their pushes, and more.
#[test]
fn a_listed_member_stays_though_former_ones_have_more_pushes() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(6000)),
        |world| {
            hide_from_workers(world, &[2, 3]);
            let hidden = hide_from_workers(world, &[0, 1]);
            world.run_for(ms(1000));
            let left = [0, 1].map(|node| world.save_with_mark(node));
            world.add_node();
            // Each election adds an entry. After a restart a replica would no longer know its last update.
            for _ in 0..10 {
                let apart = world.isolate(&[world.leader(SHARD).unwrap()]);
                world.run_for(ms(2000));
                world.mend(apart);
                world.run_for(ms(2000));
            }
            world.drain(0);
            world.settle();
            (0..2).for_each(|node| world.crash(node));
            (2..4).for_each(|node| world.pause(node));
            world.expect_rollback(false);
            let cut = world.cut(&[0, 1].map(Host::Node), &[2, 3].map(Host::Node), true, None);
            (0..2).for_each(|node| world.move_back(node, &left[node]));
            assert!(world.run_until(ms(20_000), |world| {
                world.replica(1, SHARD).is_some_and(|it| it.members.voters.len() == 2)
            }));
            world.mend(hidden);
            world.run_for(ms(8000));
            let of = |world: &World, node| world.replica(node, SHARD);
            let ids = |world: &World| [2, 3].map(|node| of(world, node).map(|it| it.id));
            let before = ids(world);
            let [former, present] = [1, 2].map(|node| of(world, node).unwrap());
            assert!(former.updates > present.updates && present.members.is_newer_than(&former.members));
            world.mend(cut);
            // The last node has begun with a copy, so it names a later entry, which halts the former members.
            world.resume(2);
            world.run_for(ms(5000));
            world.resume(3);
            assert_eq!(ids(world), before, "a present member is deleted");
            world.see_rollback_through();
        },
    );
}
