//! Files go only with proof. Whatever else is in the way is set aside, where `recover` finds it, until the operator purges it.

use embedps_admin::{RecoveryOptions, RecoveryPlan};
use embedps_protocol::{Answer, Op, PushTag, ShardId, Source};
use embedps_sim::{DiskHealth, Plan, World, ms};
use embedps_table::batch;

use crate::rollbacks::{apart, has_halted, hide_from_workers, reboot_onto, save, twelve_nodes};
use crate::snapshots::insist;
use crate::tables::{await_tables, create};
use crate::{SHARD, cast, tell};

/// Returns once the node has raised the alarm for the shard, and `status` shows it.
pub(crate) fn await_alarm(world: &mut World, node: usize) {
    let is_raised =
        |world: &World| world.report(node).unwrap().set_aside.iter().any(|it| it.shard == Some(SHARD));
    assert!(world.run_until(ms(30_000), is_raised), "a push is given up in silence");
    let alarms = world.status().unwrap().alarms;
    let is_told = |it: &String| it.contains(&format!("n{node}")) && it.contains("embedps purge");
    assert!(alarms.iter().any(is_told), "nobody is told: {alarms:?}");
}

pub(crate) fn purge(world: &mut World, node: usize) {
    // The catalog's replica may be in the same state.
    world.run_for(ms(6000));
    world.purge(node);
    world.run_for(ms(6000));
    assert_eq!(world.report(node).unwrap().set_aside, []);
}

/// The most that any of the node's checkpoints and set-aside replicas has, unless it goes with a replica.
pub(crate) fn pushes_left_on(world: &World, node: usize) -> Option<u64> {
    let (relics, is_vacant) = (world.report(node).unwrap().relics, world.replica(node, SHARD).is_none());
    relics.iter().filter(|it| it.shard == SHARD && (it.is_set_aside || is_vacant)).map(|it| it.updates).max()
}

fn draw_plan(world: &World, nodes: &[usize], options: &RecoveryOptions) -> RecoveryPlan {
    let reports = nodes.iter().map(|node| world.report(*node).unwrap()).map(|it| (it.address.clone(), it));
    RecoveryPlan::draw_with(&world.map().unwrap(), &[reports.collect()], options)
}

/// The node is away while the shard moves on, and then the members lose their disks. The map still lists them.
#[test]
fn the_last_copy_outlasts_a_map_whose_members_are_gone() {
    for is_unreadable in [false, true] {
        tell(
            |plan| (plan.nodes, plan.settings.shards) = (7, 1),
            |world| {
                let catalog = world.voters(ShardId::CATALOG);
                let away = world.voters(SHARD).into_iter().find(|it| !catalog.contains(it)).unwrap();
                let hidden = hide_from_workers(world, &Vec::from_iter(0..7));
                world.run_for(ms(1000));
                let last = world.replica(away, SHARD).unwrap().last;
                world.crash(away);
                world.drain(away);
                let has_moved = |voters: Vec<_>| voters.len() == 3 && !voters.contains(&away);
                assert!(world.run_until(ms(30_000), |world| has_moved(world.voters(SHARD))));
                world.run_for(ms(2000));
                world.voters(SHARD).into_iter().for_each(|node| world.wipe(node));
                world.expect_refusal();
                world.set_unreadable(away, is_unreadable.then_some(SHARD));
                (0..7).for_each(|node| world.start(node));
                world.run_for(ms(10_000));
                world.crash(away);
                world.set_unreadable(away, None);
                world.start(away);
                world.run_for(ms(2000));
                assert_eq!(world.replica(away, SHARD).map(|it| it.last), Some(last), "the last copy is gone");
                world.mend(hidden);
                world.recover_without_loss();
            },
        );
    }
}

fn rare_checkpoints(plan: &mut Plan) {
    (plan.settings.shards, plan.limits.checkpoint_period, plan.limits.log_bytes) =
        (1, ms(3_600_000), 1 << 30);
}

/// The operator forces the shard to start from a replica that lags, and its nodes get new replicas. Returns the [`cast`], whose second
/// has been chosen, and the pushes that the first had. The workers get no further.
fn recover_from_a_laggard(
    world: &mut World,
    before_the_order: impl Fn(&mut World, usize),
) -> ([usize; 3], u64) {
    let nodes @ [best, laggard, _] = cast(world);
    let behind = world.isolate(&[laggard]);
    world.run_for(ms(1000));
    hide_from_workers(world, &nodes);
    world.run_for(ms(500));
    let pushes = world.replica(best, SHARD).unwrap().updates;
    assert!(world.replica(laggard, SHARD).unwrap().updates < pushes);
    start_from_the_laggard(world, nodes, behind, before_the_order);
    (nodes, pushes)
}

fn start_from_the_laggard(
    world: &mut World,
    [best, laggard, third]: [usize; 3],
    behind: embedps_sim::Cut,
    before_the_order: impl Fn(&mut World, usize),
) {
    world.crash(best);
    world.wipe(third);
    world.mend(behind);
    world.start(third);
    world.run_for(ms(3000));
    before_the_order(world, best);
    let plan = draw_plan(world, &[laggard, third], &RecoveryOptions::forcing(SHARD));
    world.give_order(laggard, plan.restarts.iter().find(|it| it.shard == SHARD).unwrap());
    world.run_for(ms(3000));
    world.start(best);
}

fn await_new_replica(world: &mut World, node: usize) {
    let is_rebuilt = |world: &World| {
        world.voters(SHARD).len() == 3 && world.replica(node, SHARD).is_some_and(|it| it.fresh)
    };
    assert!(world.run_until(ms(30_000), is_rebuilt), "the repair is barred");
}

/// No saved push may be missing afterwards.
fn recover_from_what_is_set_aside(world: &mut World, node: usize, pushes: u64) {
    let relics = world.report(node).unwrap().relics;
    let index = relics.iter().find(|it| it.shard == SHARD && it.is_set_aside).unwrap().position.index;
    let keep = [(SHARD, format!("n{node}/aside-{index}"))].into();
    let plan = draw_plan(world, &[0, 1, 2], &RecoveryOptions { keep, ..RecoveryOptions::forcing(SHARD) });
    let restart = plan.restarts.iter().find(|it| it.shard == SHARD).unwrap();
    assert!(matches!(restart.source, Source::Relic(_)), "recover cannot use it: {plan}");
    world.expect_recover_of(SHARD);
    let order = restart.op(77, world.map().unwrap());
    world.eventually(|world| {
        world.ask(node, order.clone()).and_then(Result::ok).map(drop).ok_or("it does not begin".into())
    });
    assert_eq!(world.replica(node, SHARD).unwrap().updates, pushes);
    assert!(world.coverage().contains_key("recover starts from a replica that was set aside"));
    let is_dismissed = |world: &World| pushes_left_on(world, node) < Some(pushes);
    assert!(world.run_until(ms(30_000), is_dismissed), "it stays though the members hold its pushes");
}

#[test]
fn a_recover_that_has_lost_pushes_can_be_undone() {
    tell(rare_checkpoints, |world| {
        let ([best, ..], pushes) = recover_from_a_laggard(world, |_, _| {});
        await_new_replica(world, best);
        await_alarm(world, best);
        world.power_off(best);
        world.start(best);
        await_new_replica(world, best);
        assert_eq!(pushes_left_on(world, best), Some(pushes));
        recover_from_what_is_set_aside(world, best, pushes);
    });
}

/// Its pushes are in its log alone, and no last checkpoint can take them in.
#[test]
fn an_unreadable_replica_is_set_aside_with_its_log() {
    tell(rare_checkpoints, |world| {
        let ([best, ..], pushes) =
            recover_from_a_laggard(world, |world, best| world.set_unreadable(best, Some(SHARD)));
        await_new_replica(world, best);
        await_alarm(world, best);
        assert_eq!(pushes_left_on(world, best), None);
        world.crash(best);
        world.set_unreadable(best, None);
        world.start(best);
        await_new_replica(world, best);
        recover_from_what_is_set_aside(world, best, pushes);
    });
}

#[test]
fn a_purge_ends_the_alarm_and_frees_the_disk() {
    tell(rare_checkpoints, |world| {
        let ([best, ..], _) = recover_from_a_laggard(world, |_, _| {});
        world.begin_epoch(SHARD);
        await_new_replica(world, best);
        await_alarm(world, best);
        let status = world.status().unwrap();
        assert!(status.well, "the alarm holds something up: {status}");
        purge(world, best);
        world.crash(best);
        world.start(best);
        world.run_for(ms(6000));
        assert_eq!((pushes_left_on(world, best), world.status().unwrap().alarms), (None, Vec::new()));
    });
}

#[test]
fn a_copy_waits_while_the_disk_has_no_room_to_set_its_forerunner_aside() {
    tell(rare_checkpoints, |world| {
        let ([best, ..], _) = recover_from_a_laggard(world, |world, best| {
            world.set_unreadable(best, Some(SHARD));
            world.set_disk(best, DiskHealth::Cramped);
        });
        world.begin_epoch(SHARD);
        await_alarm(world, best);
        assert!(world.replica(best, SHARD).is_some_and(|it| !it.whole), "a push is given up in silence");
        world.set_disk(best, DiskHealth::Sound);
        await_new_replica(world, best);
        assert!(world.coverage().contains_key("replica is set aside"));
    });
}

/// The laggard holds all that the head names. The pieces have later pushes, and the log that would tell is lost.
#[test]
fn a_checkpoint_without_its_log_is_judged_by_its_newest_piece() {
    let stage = |plan: &mut Plan| (plan.settings.shards, plan.limits.piece_bytes) = (1, 64);
    tell(stage, |world| {
        let [leader, best, laggard] = cast(world);
        world.slow_disk(best, ms(40));
        for has_draft in [false, true] {
            assert!(world.run_until(ms(60_000), |world| world.has_draft(best, SHARD) == has_draft));
        }
        let (behind, last) = (world.isolate(&[laggard]), world.snapshot(best).span_of_checkpoint(SHARD));
        world.run_for(ms(500));
        world.slow_disk(best, ms(0));
        assert!(world.run_until(ms(60_000), |world| world.snapshot(best).span_of_checkpoint(SHARD) != last));
        hide_from_workers(world, &[0, 1, 2]);
        world.damage_log(best);
        let (head, newest) = world.snapshot(best).span_of_checkpoint(SHARD).unwrap();
        assert!((head..newest).contains(&world.replica(laggard, SHARD).unwrap().last.index));
        start_from_the_laggard(world, [best, laggard, leader], behind, |_, _| {});
        world.begin_epoch(SHARD);
        await_new_replica(world, best);
        await_alarm(world, best);
        recover_the_catalog(world);
    });
}

/// It has lost two of its three logs too.
fn recover_the_catalog(world: &mut World) {
    world.expect_refusal_of(ShardId::CATALOG);
    world.recover();
}

#[test]
fn a_checkpoint_whose_head_is_damaged_is_set_aside_unless_its_log_speaks_for_it() {
    tell(rare_checkpoints, |world| {
        let [_, rebuilt, _] = cast(world);
        world.damage_head(rebuilt, SHARD);
        world.start(rebuilt);
        await_new_replica(world, rebuilt);
        world.run_for(ms(6000));
        assert_eq!(world.report(rebuilt).unwrap().set_aside, []);

        let ([best, ..], _) = recover_from_a_laggard(world, |world, best| {
            world.damage_log(best);
            world.damage_head(best, SHARD);
        });
        world.begin_epoch(SHARD);
        await_new_replica(world, best);
        await_alarm(world, best);
        world.crash(best);
        world.start(best);
        world.run_for(ms(6000));
        await_alarm(world, best);
        purge(world, best);
        recover_the_catalog(world);
    });
}

/// No later entry has brought the commit index to any disk. All three go back to just before the push, and one disk then returns.
#[test]
fn the_last_push_before_a_lull_is_not_taken_for_that_of_a_deposed_leader() {
    for returning in 0..3 {
        tell(twelve_nodes, |world| {
            let (shard, nodes, catalog) = apart(world);
            hide_from_workers(world, &Vec::from_iter(0..12));
            let table = create(world, "quiet");
            await_tables(world, shard);
            let open = Op::OpenSession { shard, key: 1 };
            let Answer::Session(session) = insist(world, shard, &open) else { panic!("no session") };
            let (map, mut rows) = (world.map().unwrap(), batch::header(table.id, 1, 1).to_vec());
            let id = (0_u64..).find(|id| map.shard_of(*id) == shard).unwrap();
            rows.extend(id.to_le_bytes().into_iter().chain(1_f32.to_le_bytes()));
            world.run_for(ms(3000));
            // The catalog would remember the push.
            catalog.iter().for_each(|node| world.crash(*node));
            let before = save(world, &nodes);
            let (tag, claims) = (PushTag { session, sequence: 0, answered_below: 0 }, Default::default());
            let push = Op::Push { shard, tag, writer: None, claims, tables_version: 0, batch: rows.into() };
            assert!(matches!(insist(world, shard, &push), Answer::Saved { .. }));
            world.run_for(ms(5000));
            let after = save(world, &[nodes[returning]]);

            world.expect_rollback(false);
            reboot_onto(world, before);
            catalog.iter().for_each(|node| world.start(*node));
            assert!(world.run_until(ms(30_000), |world| world.leader(shard).is_some()));
            world.run_for(ms(2000));
            reboot_onto(world, after);
            let is_noticed = world.run_until(ms(10_000), |world| has_halted(world, shard));
            assert!(is_noticed, "a push is given up in silence");
            world.see_rollback_through();
        });
    }
}
