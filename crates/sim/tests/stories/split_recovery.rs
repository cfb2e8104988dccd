//! `recover`, and old disks, before, during and after a split.

use embedps_admin::{RecoveryOptions, RecoveryPlan};
use embedps_protocol::{
    Answer, Doubt, Durability, Fill, FillContent, Op, OrderStep, ReplicaId, ShardId, Source,
};
use embedps_sim::{Host, Image, LeftBehind, Moment, Plan, World, ms};

use crate::tell;

const PARENT: ShardId = ShardId(0);
const CHILD: ShardId = ShardId(1);

/// With nine nodes the parent, the child and the catalog need share none.
fn one_shard_on(nodes: usize) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.nodes, plan.settings.shards, plan.settings.grace) = (nodes, 1, ms(8000));
        (plan.codec, plan.workload.model_rows, plan.workload.step) = (false, 40, ms(150));
        *plan = plan.clone().splitting(true);
    }
}

fn in_memory_on(nodes: usize) -> impl Fn(&mut Plan) {
    move |plan| {
        one_shard_on(nodes)(plan);
        plan.settings.durability = Durability::Memory;
    }
}

fn split_until(world: &mut World, moment: Moment) {
    world.want_shards(2);
    world.await_moment(moment, ms(10_000)).expect("the split gets that far");
}

fn split_into(world: &mut World, shards: u32) {
    world.want_shards(shards);
    world.settle();
}

/// Leaves the group one voter that did not lead.
fn destroy_majority(world: &mut World, group: ShardId) {
    let (leader, mut voters) = (world.leader(group), world.voters(group));
    voters.sort_by_key(|node| Some(*node) != leader);
    voters[..2].iter().for_each(|node| world.destroy(*node));
}

/// Leaves the shards' checkpoints, unless they are of the `lost` one, and the catalog's `old` ones.
fn lose_logs_and_maps(world: &mut World, old: &[Image; 3], lost: Option<ShardId>) {
    world.run_for(ms(50_000));
    [PARENT, ShardId::CATALOG].into_iter().for_each(|group| world.expect_refusal_of(group));
    for (node, old) in old.iter().enumerate() {
        world.damage_log(node);
        lost.into_iter()
            .chain([ShardId::CATALOG])
            .for_each(|group| world.put_back_checkpoint(node, group, old));
    }
    (0..3).for_each(|node| world.start(node));
    world.run_for(ms(3000));
}

fn save_disks(world: &World, group: ShardId) -> Vec<(usize, LeftBehind)> {
    world.voters(group).into_iter().map(|node| (node, world.save_with_mark(node))).collect()
}

/// Two of the three elect a leader before they are found, and the third then dismisses them.
#[test]
fn former_members_from_before_a_split_keep_the_rows_of_a_lost_child() {
    tell(one_shard_on(12), |world| {
        let disks = save_disks(world, PARENT).split_off(1);
        let former = Vec::from_iter(disks.iter().map(|(node, _)| *node));
        former.iter().for_each(|node| world.drain(*node));
        world.settle();
        split_into(world, 2);
        crate::rollbacks::hide_from_workers(world, &former);
        let cut = world.isolate(&former);
        // Only the parent's members are in reach at first.
        let others = (0..12).filter(|node| !former.contains(node) && !world.voters(PARENT).contains(node));
        let [near, far] =
            [former.clone(), others.collect()].map(|it| Vec::from_iter(it.into_iter().map(Host::Node)));
        let late = world.cut(&near, &far, true, None);
        go_back(world, &disks);
        world.run_for(ms(4000));
        let lost = world.voters(CHILD);
        assert!(world.voters(PARENT).iter().all(|it| !lost.contains(it)), "the parent must go on");
        lost.into_iter().for_each(|node| world.destroy(node));
        world.mend(cut);
        world.run_for(ms(3000));
        world.mend(late);
        world.run_for(ms(12_000));
        let keeps = |node: &usize| world.report(*node).unwrap().relics.iter().any(|it| it.shard == PARENT);
        assert!(former.iter().all(keeps), "the last copy of the child's rows is erased");
        world.see_rollback_through();
    });
}

fn go_back(world: &mut World, disks: &[(usize, LeftBehind)]) {
    world.expect_rollback(false);
    disks.iter().for_each(|(node, _)| world.crash(*node));
    disks.iter().for_each(|(node, disk)| world.move_back(*node, disk));
}

fn plan(world: &mut World) -> RecoveryPlan {
    world.run_for(ms(1000));
    world.watch_and_plan(&RecoveryOptions::default()).expect("a node has a map").0
}

#[test]
fn a_parent_that_is_lost_under_its_seal_keeps_its_whole_range() {
    tell(one_shard_on(9), |world| {
        split_until(world, Moment::Sealed);
        destroy_majority(world, PARENT);
        world.expect_refusal();
        let text = plan(world).to_string();
        assert!(text.contains("It keeps its whole range, and the new shard 1 is deleted"), "{text}");
        let holders = world.voters(CHILD);
        world.recover();
        assert!(world.ranges().is_abandoned(CHILD));
        // The parent may have started from less than its child had been sent.
        world.run_for(ms(6000));
        for report in holders.into_iter().filter_map(|node| world.report(node)) {
            let kept = Vec::from_iter(report.set_aside.iter().map(|it| (it.shard, it.doubt)));
            assert!(kept.contains(&(Some(CHILD), Doubt::AbandonedChild)), "its rows are erased: {kept:?}");
        }
    });
}

#[test]
fn a_child_that_is_lost_as_its_parent_cedes_loses_no_push() {
    tell(one_shard_on(9), |world| {
        split_until(world, Moment::Deciding);
        destroy_majority(world, CHILD);
        world.expect_refusal();
        world.recover_without_loss();
        world.settle();
        assert_eq!(world.shards(), [PARENT, CHILD]);
    });
}

#[test]
fn a_child_that_is_lost_while_it_fills_needs_no_operator() {
    tell(in_memory_on(9), |world| {
        split_until(world, Moment::Filling);
        for node in world.voters(CHILD) {
            world.crash(node);
            world.start(node);
        }
        world.settle();
        assert!(world.ranges().is_abandoned(CHILD) && world.shards().len() == 2);
    });
}

#[test]
fn a_minority_with_disks_from_before_the_splits_catches_up() {
    tell(one_shard_on(3), |world| {
        let old = world.save_with_mark(0);
        split_into(world, 4);
        world.move_back(0, &old);
    });
}

#[test]
fn a_parent_that_goes_back_to_before_its_splits_halts_and_is_narrowed() {
    tell(one_shard_on(9), |world| {
        let old = save_disks(world, PARENT);
        split_into(world, 3);
        let ranges = world.ranges();
        go_back(world, &old);
        assert_eq!((world.see_rollback_through(), world.ranges()), (1, ranges));
    });
}

/// No worker has pushed since, and the catalog has had no report, so nobody has a claim against it.
#[test]
fn a_group_that_forgets_only_the_last_step_of_its_split_halts() {
    for group in [PARENT, CHILD] {
        tell(one_shard_on(9), |world| {
            world.want_shards(2);
            world.await_moment(Moment::Founding, ms(10_000));
            let nodes = Vec::from_iter(world.running().into_iter().map(Host::Node));
            world.cut(&[Host::Worker(0), Host::Worker(1)], &nodes, true, None);
            world.await_moment(Moment::Filling, ms(10_000));
            let old = save_disks(world, group);
            world.await_moment(Moment::Opened, ms(10_000));
            go_back(world, &old);
            world.eventually(|world| {
                let has_halted = world
                    .voters(group)
                    .iter()
                    .any(|node| world.replica(*node, group).is_some_and(|it| it.halted.is_some()));
                has_halted.then_some(()).ok_or("it does not halt".into())
            });
            if group == PARENT {
                world.expect_refusal_of(PARENT);
            }
            world.recover();
            world.see_rollback_through();
        });
    }
}

#[test]
fn splits_that_only_checkpoints_know_of_enter_the_map() {
    tell(in_memory_on(3), |world| {
        let old = [0, 1, 2].map(|node| world.snapshot(node));
        split_into(world, 3);
        let ranges = world.ranges();
        lose_logs_and_maps(world, &old, None);
        let plan = plan(world);
        assert!(plan.to_string().contains("the catalog takes in shards 1, 2"), "{plan}");
        assert!(plan.restarts.iter().all(|it| matches!(it.source, Source::Relic(_))), "{plan}");
        world.recover();
        assert_eq!(world.ranges(), ranges);
    });
}

#[test]
fn a_range_of_whose_owner_no_trace_is_left_gets_a_new_shard() {
    tell(in_memory_on(3), |world| {
        let old = [0, 1, 2].map(|node| world.snapshot(node));
        split_into(world, 3);
        let kept = world.ranges().of(PARENT);
        lose_logs_and_maps(world, &old, Some(CHILD));
        assert_eq!(Vec::from_iter(plan(world).closed.iter().map(|it| it.shard)), [ShardId(3)]);
        world.expect_rollback(false);
        world.recover();
        assert_eq!((world.shards(), world.ranges().of(PARENT)), ([0, 2, 3].map(ShardId).into(), kept));
        world.see_rollback_through();
    });
}

#[test]
fn a_child_that_goes_back_to_its_fill_stays_closed_until_a_snapshot_is_given() {
    tell(one_shard_on(9), |world| {
        split_until(world, Moment::Filling);
        let old = save_disks(world, CHILD);
        world.settle();
        go_back(world, &old);
        world.run_for(ms(8000));
        assert_eq!(Vec::from_iter(plan(world).closed.iter().map(|it| it.shard)), [CHILD]);

        let options = RecoveryOptions { snapshot: Some(Default::default()), ..RecoveryOptions::default() };
        let (plan, map) = world.watch_and_plan(&options).unwrap();
        let mut restart = plan.restarts.into_iter().find(|it| it.shard == CHILD).unwrap();
        // There the snapshot must take the place of a replica.
        restart.node = restart.remains[0].node.clone();
        world.expect_recover_of(CHILD);
        world.begin_epoch(CHILD);
        let node = old
            .iter()
            .map(|(node, _)| *node)
            .find(|it| world.report(*it).unwrap().address == restart.node)
            .unwrap();
        let end = Op::Fill(
            Fill { shard: CHILD, replica: ReplicaId(7), number: 0, content: FillContent::End }.into(),
        );
        let insist = |world: &mut World, op: Op| {
            world.eventually(|world| match world.ask(node, op.clone()) {
                Some(Ok(Answer::Done)) => Ok(()),
                other => Err(format!("the snapshot is not taken: {other:?}")),
            })
        };
        insist(world, restart.step(OrderStep::Stop, 7, map.clone()));
        let early = world.ask(node, restart.op(7, map.clone()));
        assert!(matches!(early, Some(Ok(Answer::Refused(_)))), "it begins before its last rows: {early:?}");
        insist(world, end);
        insist(world, restart.op(7, map));
        world.see_rollback_through();
    });
}

#[test]
fn a_child_of_a_parent_that_went_back_serves_nobody_who_lost_a_push() {
    tell(one_shard_on(9), |world| {
        let old = save_disks(world, PARENT);
        world.run_for(ms(300));
        (0..2).for_each(|worker| world.put_worker_to_sleep(worker, ms(10_000)));
        world.run_for(ms(50));
        go_back(world, &old);
        world.want_shards(2);
        world.run_for(ms(12_000));
        world.see_rollback_through();
    });
}

/// These groups go back to before a split into `shards`, while all other nodes are down. Returns the latter.
fn forget_a_split(world: &mut World, groups: &[ShardId], shards: u32) -> Vec<usize> {
    let mut old = Vec::from_iter(groups.iter().flat_map(|group| save_disks(world, *group)));
    old.sort_by_key(|(node, _)| *node);
    old.dedup_by_key(|(node, _)| *node);
    split_into(world, shards);
    let mut others = world.running();
    others.retain(|node| old.iter().all(|(went_back, _)| node != went_back));
    crate::rollbacks::hide_from_workers(world, &world.running());
    others.iter().for_each(|node| world.crash(*node));
    go_back(world, &old);
    others
}

#[test]
fn a_catalog_that_has_gone_back_splits_nothing_while_a_shard_is_silent() {
    let stage = |plan: &mut Plan| {
        one_shard_on(6)(plan);
        plan.settings.shards = 2;
    };
    tell(stage, |world| {
        let others = forget_a_split(world, &[ShardId::CATALOG], 3);
        world.want_shards(4);
        world.run_for(ms(6000));
        assert_eq!(world.map().unwrap().shards.len(), 2, "a child's number is given out again");
        world.kept_line = Some(others[0]);
        world.see_rollback_through();
    });
}

/// The first child is left behind with the pushes that the rollback has undone.
#[test]
fn of_two_lines_that_have_split_differently_only_that_of_the_parent_can_be_kept() {
    tell(one_shard_on(9), |world| {
        let others = forget_a_split(world, &[ShardId::CATALOG, PARENT], 2);
        world.want_shards(3);
        world.run_for(ms(30_000));
        let (map, went_back) = (world.map().unwrap(), world.running()[0]);
        assert_eq!(map.shard_ids().count(), 3);
        others.iter().for_each(|node| world.start(*node));
        world.run_for(ms(5000));
        let verdicts = [others[0], went_back].map(|node| {
            world.kept_line = Some(node);
            let options = RecoveryOptions::emptying();
            world.watch_and_plan(&options).unwrap().0.lines.check(&options).is_ok()
        });
        assert_eq!(verdicts, [false, true], "a line is kept that strands the rows of a child");
        world.see_rollback_through();
        assert_eq!(world.ranges(), map.ranges);
    });
}
