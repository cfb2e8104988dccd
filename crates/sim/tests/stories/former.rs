//! Nodes that were drained return, on old disks or on empty ones.

use embedps_admin::RecoveryPlan;
use embedps_protocol::{ClusterId, NodeState, Op, Phase, Placement, Settings, ShardId, Source};
use embedps_sim::{Cut, Host, LeftBehind, Plan, World, ms};

use crate::erasures::{await_alarm, purge, pushes_left_on};
use crate::rollbacks::{has_halted, hide_from_workers};
use crate::{SHARD, tell};

/// Returns what the first `count` nodes have left behind. They are down.
fn replace(world: &mut World, count: usize) -> Vec<LeftBehind> {
    let left = (0..count).map(|node| world.save_with_mark(node)).collect();
    (0..count).for_each(|_| _ = world.add_node());
    world.settle();
    (0..count).for_each(|node| world.drain(node));
    world.settle();
    world.await_service(&[SHARD]);
    (0..count).for_each(|node| world.crash(node));
    left
}

/// The present nodes name only each other in `--join`, and the map no others.
fn forget_the_first_three(world: &mut World) {
    for node in 3..6 {
        world.set_join(node, &["n3", "n4", "n5"]);
        world.crash(node);
        world.start(node);
    }
    world.eventually(|world| {
        (world.map().unwrap().nodes.len() == 3).then_some(()).ok_or("they are still listed".into())
    });
    world.await_service(&[SHARD]);
}

pub(crate) fn await_empty(world: &mut World, name: &str) {
    world.eventually(|world| {
        let is_listed = |it: &Placement| it.members.members().any(|member| member.node == name.into());
        let is_empty = !world.map().unwrap().placements().any(|(_, it)| is_listed(it));
        is_empty.then_some(()).ok_or("it has replicas".into())
    });
}

fn assert_nothing_old_is_served(world: &mut World) {
    for _ in 0..400 {
        world.run_for(ms(20));
        let is_old = |world: &World, node| world.replica(node, SHARD).is_some_and(|it| it.members.index <= 1);
        assert!((0..3).all(|it| !is_old(world, it) || !world.read_from(it, SHARD)), "an old state is served");
    }
}

#[test]
fn former_members_that_have_left_the_map_are_found_before_they_serve() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(3000)),
        |world| {
            let left = replace(world, 3);
            forget_the_first_three(world);
            (0..3).for_each(|node| world.move_back(node, &left[node]));
            assert_nothing_old_is_served(world);
            assert!(
                (0..3).all(|node| world.replica(node, SHARD).is_none()),
                "a drained node is given a replica"
            );
            assert!(world.status().unwrap().nodes.len() == 6);
        },
    );
}

/// Open bug: Removed nodes that return on old disks can form a second cluster.
#[test]
#[should_panic(expected = "an old state is served")]
fn former_members_that_are_cut_off_serve_nothing() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let left = replace(world, 3);
            hide_from_workers(world, &[0, 1, 2]);
            world.expect_rollback(false);
            world.isolate(&[0, 1, 2]);
            (0..3).for_each(|node| world.move_back(node, &left[node]));
            assert_nothing_old_is_served(world);
        },
    );
}

/// They boot from old disks, and the other four nodes of their map are out of reach.
#[test]
fn a_rebooted_catalog_serves_nothing_until_it_hears_half_of_the_nodes() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (7, 7),
        |world| {
            let former = world.voters(ShardId::CATALOG);
            let disks = Vec::from_iter(former.iter().map(|node| world.snapshot(*node)));
            former.iter().for_each(|node| world.drain(*node));
            world.settle();
            hide_from_workers(world, &former);
            world.expect_rollback(false);
            world.isolate(&former);
            for (node, disk) in former.iter().zip(disks) {
                world.roll_back(*node, disk);
                world.power_off(*node);
            }
            former.iter().for_each(|node| world.start(*node));
            let serves = |world: &World| {
                let mut replicas = former.iter().flat_map(|node| world.report(*node).unwrap().replicas);
                replicas.any(|it| it.fresh)
            };
            assert!(!world.run_until(ms(20_000), serves), "an old state is served");
            assert_eq!(world.see_rollback_through(), 0);
        },
    );
}

/// Most of the nodes stay down after a power cut, and none of those is the catalog's.
#[test]
fn a_rebooted_catalog_says_whom_it_waits_for() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (7, 2),
        |world| {
            let catalog = world.voters(ShardId::CATALOG);
            (0..7).for_each(|node| world.power_off(node));
            catalog.iter().for_each(|node| world.start(*node));
            world.run_for(ms(5000));
            let problems = world.status().unwrap().problems;
            assert!(problems.iter().any(|it| it.contains("half of all nodes")), "{problems:?}");
            world.start((0..7).find(|node| !catalog.contains(node)).unwrap());
            assert!(world.run_until(ms(5000), |world| world.leader(ShardId::CATALOG).is_some()));
        },
    );
}

/// Two of them still take the third for one of their own, or all three know only each other.
#[test]
fn former_members_that_have_only_elected_leaders_give_way() {
    for (count, apart_ms) in [(2, 4000), (3, 4000), (2, 15_000), (3, 15_000)] {
        tell(
            |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(6000)),
            |world| {
                let (left, former) = (replace(world, count), Vec::from_iter(0..count));
                let hidden = hide_from_workers(world, &former);
                world.expect_rollback(false);
                let hosts = |nodes: std::ops::Range<usize>| Vec::from_iter(nodes.map(Host::Node));
                let cut = world.cut(&hosts(0..count), &hosts(count..count + 3), true, None);
                former.iter().for_each(|node| world.move_back(*node, &left[*node]));
                world.run_for(ms(apart_ms));
                world.mend(cut);
                world.run_for(ms(5000));
                world.mend(hidden);
                let is_halted = [SHARD, ShardId::CATALOG].map(|group| has_halted(world, group));
                assert_eq!(is_halted, [false; 2], "a sound group halts: {count} for {apart_ms} ms");
                assert_eq!(world.see_rollback_through(), 0);
            },
        );
    }
}

/// It is a seed of the new cluster, and the old one calls on it before and after it has left the map.
#[test]
fn a_drained_node_with_an_empty_disk_is_not_called_back() {
    tell(
        |plan| (plan.nodes, plan.settings.grace) = (5, ms(3000)),
        |world| {
            world.drain(4);
            world.settle();
            world.wipe(4);
            world.set_join(4, &["n4"]);
            world.start(4);
            world.run_for(ms(10_000));
            assert!(world.cluster_of(4).is_none(), "it is called back");
            world.destroy(4);
        },
    );
}

#[test]
fn a_drained_node_with_an_empty_disk_is_not_called_back_by_an_old_map() {
    tell(
        |plan| (plan.nodes, plan.settings.grace) = (5, ms(3000)),
        |world| {
            world.crash(3);
            world.drain(4);
            await_empty(world, "n4");
            world.wipe(4);
            world.set_join(4, &["n4"]);
            world.start(4);
            world.run_for(ms(5000));
            assert!(world.cluster_of(4).is_none(), "the others call it");
            world.isolate(&[3, 4]);
            world.start(3);
            world.run_for(ms(10_000));
            assert!(world.cluster_of(4).is_none(), "it is called back");
            world.destroy(4);
        },
    );
}

/// It is a seed, and was a voter of the catalog. So the leader that it had announces itself, and says that it leads.
#[test]
fn a_drained_node_with_an_empty_disk_is_not_called_back_by_a_deposed_leader() {
    tell(
        |plan| (plan.nodes, plan.settings.grace) = (7, ms(3000)),
        |world| {
            // The nodes that were started first are the only seeds.
            let is_seed = |node: &usize| *node < 3;
            (0..2).for_each(|node| world.drain(node));
            world.settle();
            let away = world.leader(ShardId::CATALOG).unwrap();
            let voters = world.voters(ShardId::CATALOG);
            let drained = voters.into_iter().find(|node| *node != away && !is_seed(node)).unwrap();
            let name = format!("n{drained}");
            world.pause(away);
            world.run_for(ms(3000));
            world.drain(drained);
            await_empty(world, &name);
            world.wipe(drained);
            world.set_join(drained, &[&name]);
            let cut = world.isolate(&[away, drained]);
            world.start(drained);
            world.resume(away);
            world.run_for(ms(10_000));
            assert!(world.cluster_of(drained).is_none(), "it is called back");
            world.mend(cut);
            world.run_for(ms(5000));
            assert!(world.cluster_of(drained).is_none(), "it is called back");
            world.destroy(drained);
        },
    );
}

/// It has only lost its disk, and its `--join` leads only to a new node.
#[test]
fn an_empty_node_that_a_map_counts_on_makes_no_cluster_and_joins_on_the_leaders_word() {
    tell(
        |plan| (plan.nodes, plan.settings.grace) = (5, ms(60_000)),
        |world| {
            world.wipe(4);
            (4..6).for_each(|node| world.set_join(node, &["n5"]));
            world.add_node();
            let cut = world.isolate(&[3, 4, 5]);
            world.start(4);
            world.run_for(ms(3000));
            let settings = Settings { replicas: 1, ..Plan::calm(0).settings };
            for _ in 0..100 {
                world.tell_as(4, false, Op::Init { cluster: ClusterId(7), nodes: 2, settings });
                world.run_for(ms(100));
                assert!(world.cluster_of(4) != Some(ClusterId(7)), "it has made a second cluster");
            }
            world.mend(cut);
            assert!(world.run_until(ms(10_000), |world| world.cluster_of(4).is_some()), "it stays out");
        },
    );
}

/// The present members lack that push, so only an operator may choose.
#[test]
fn former_members_that_have_saved_a_push_are_not_dismissed() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let left = replace(world, 2);
            let hidden = hide_from_workers(world, &[0, 1]);
            world.expect_rollback(false);
            let hosts = |nodes: std::ops::Range<usize>| Vec::from_iter(nodes.map(Host::Node));
            let cut = world.cut(&hosts(0..2), &hosts(2..5), true, None);
            (0..2).for_each(|node| world.move_back(node, &left[node]));
            let new = [Host::Worker(world.add_worker() as _)];
            world.mend(hidden);
            let workers = Vec::from_iter((0..10).map(Host::Worker).filter(|it| *it != new[0]));
            world.cut(&workers, &hosts(0..2), true, None);
            world.cut(&new, &hosts(2..5), true, None);
            world.run_for(ms(12_000));
            // A new leader has no update of its own reign.
            world.crash(0);
            world.start(0);
            world.crash(1);
            world.cut(&new, &hosts(0..2), true, None);
            world.start(1);
            world.run_for(ms(4000));
            world.mend(cut);
            let has_halted =
                |world: &World| world.replica(2, SHARD).is_some_and(|it| it.phase == Phase::Halted);
            assert!(world.run_until(ms(5000), has_halted), "a push is given up in silence");
            world.see_rollback_through();
        },
    );
}

/// The first `count` nodes are back on old disks and cut off, with a new job. Returns its worker, and the cut.
pub(crate) fn return_with_a_new_job(world: &mut World, count: usize) -> (usize, Cut) {
    let left = replace(world, count);
    let hosts = |nodes: std::ops::Range<usize>| Vec::from_iter(nodes.map(Host::Node));
    let (former, present) = (hosts(0..count), hosts(count..count + 3));
    world.expect_rollback(false);
    let worker = world.add_worker();
    let new = [Host::Worker(worker as _)];
    let workers = Vec::from_iter((0..10).map(Host::Worker).filter(|it| *it != new[0]));
    world.cut(&workers, &former, true, None);
    world.cut(&new, &present, true, None);
    let cut = world.cut(&former, &present, true, None);
    (0..count).for_each(|node| world.move_back(node, &left[node]));
    (worker, cut)
}

pub(crate) fn end_job(world: &mut World, worker: usize, count: usize) {
    world.cut(&[Host::Worker(worker as _)], &Vec::from_iter((0..count).map(Host::Node)), true, None);
}

/// The job is gone when the cut ends.
fn push_to_former_members(world: &mut World, count: usize, apart_ms: u64) {
    let (worker, cut) = return_with_a_new_job(world, count);
    world.run_for(ms(apart_ms));
    end_job(world, worker, count);
    world.run_for(ms(500));
    world.mend(cut);
    world.run_for(ms(5000));
}

fn assert_that_one_of_the_first_three_halts(world: &mut World) {
    let has_halted =
        |world: &World, node| world.replica(node, SHARD).is_some_and(|it| it.phase == Phase::Halted);
    let is_noticed = world.run_until(ms(30_000), |world| (0..3).any(|node| has_halted(world, node)));
    assert!(is_noticed, "a push is given up in silence");
    world.see_rollback_through();
}

#[test]
fn former_members_that_have_saved_a_push_keep_their_rows_when_they_get_the_present_map() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            push_to_former_members(world, 3, 8000);
            let has_halted = |node| world.replica(node, SHARD).is_some_and(|it| it.phase == Phase::Halted);
            assert!((0..6).all(has_halted), "a push is given up in silence");
            world.see_rollback_through();
        },
    );
}

/// They give up the third voter late, so their catalog's members have the higher index.
#[test]
fn the_present_map_does_not_give_way_to_that_of_busy_former_members() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(40_000)),
        |world| {
            push_to_former_members(world, 2, 60_000);
            let is_kept =
                |node| [SHARD, ShardId::CATALOG].iter().all(|it| world.replica(node, *it).is_some());
            assert!((3..5).all(is_kept), "a present member is deleted");
            (0..2).for_each(|node| world.destroy(node));
            // The new job is slow to find the present members.
            world.mend_all();
            world.run_for(ms(20_000));
            world.see_rollback_through();
        },
    );
}

#[test]
fn former_members_keep_a_push_that_only_their_lost_leader_knew_to_be_committed() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let (worker, cut) = return_with_a_new_job(world, 3);
            [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(a, b)| world.delay(a, b, ms(10)));
            let is_saved = |world: &World| !world.acknowledgements(worker, ms(0)).is_empty();
            assert!(world.run_until(ms(20_000), is_saved));
            let leads = |node: &usize| world.replica(*node, SHARD).unwrap().phase == Phase::Leading;
            let (leader, followers): (Vec<_>, Vec<_>) = (0..3).partition(leads);
            end_job(world, worker, 3);
            world.destroy(leader[0]);
            followers.iter().for_each(|node| world.crash(*node));
            world.mend(cut);
            followers.iter().for_each(|node| world.start(*node));
            assert_that_one_of_the_first_three_halts(world);
        },
    );
}

#[test]
fn former_members_keep_their_pushes_while_they_cannot_read_them() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let (worker, cut) = return_with_a_new_job(world, 3);
            world.run_for(ms(8000));
            assert!(!world.acknowledgements(worker, ms(0)).is_empty());
            end_job(world, worker, 3);
            for node in 0..3 {
                world.crash(node);
                world.set_unreadable(node, Some(SHARD));
                world.start(node);
            }
            world.run_for(ms(500));
            world.mend(cut);
            world.run_for(ms(5000));
            (0..3).for_each(|node| world.set_unreadable(node, None));
            assert_that_one_of_the_first_three_halts(world);
        },
    );
}

#[test]
fn busy_former_members_leave_the_present_catalog_alone() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(40_000)),
        |world| {
            let shared = world.replica(2, ShardId::CATALOG).unwrap().id;
            push_to_former_members(world, 2, 60_000);
            let kept = world.replica(2, ShardId::CATALOG).map(|it| it.id);
            let phases =
                Vec::from_iter((0..5).map(|it| world.replica(it, ShardId::CATALOG).map(|it| it.phase)));
            let is_sound = kept == Some(shared) && !phases[2..].contains(&Some(Phase::Halted));
            assert!(is_sound, "the present catalog is harmed: {kept:?}, {phases:?}");
            (0..2).for_each(|node| world.destroy(node));
            world.mend_all();
            world.run_for(ms(20_000));
            world.see_rollback_through();
        },
    );
}

/// The present members want them back, since one of those is lost.
#[test]
fn no_copy_takes_the_place_of_pushes_that_former_members_cannot_read() {
    tell(
        |plan| (plan.settings.shards, plan.settings.grace) = (1, ms(3000)),
        |world| {
            let (worker, cut) = return_with_a_new_job(world, 3);
            world.run_for(ms(8000));
            end_job(world, worker, 3);
            for node in 0..3 {
                world.crash(node);
                world.set_unreadable(node, Some(SHARD));
                world.start(node);
            }
            world.mend(cut);
            world.run_for(ms(5000));
            let op = Op::SetNodeState { nodes: vec!["n0".into()], state: NodeState::Active };
            world.ask(world.leader(ShardId::CATALOG).unwrap(), op).unwrap().unwrap();
            world.destroy(3);
            world.run_for(ms(8000));
            assert!(world.replica(0, SHARD).is_none(), "a push is given up in silence");
            world.add_node();
            world.drain(0);
            (0..3).for_each(|node| world.set_unreadable(node, None));
            assert_that_one_of_the_first_three_halts(world);
        },
    );
}

/// The operator gives up what the present members have.
fn recover_from_former_members(world: &mut World) {
    (3..6).for_each(|node| world.wipe(node));
    (3..6).for_each(|node| world.start(node));
    world.run_for(ms(3000));
    let reports = (0..6).filter_map(|node| world.report(node)).map(|it| (it.address.clone(), it));
    let plan = RecoveryPlan::draw(&world.map().unwrap(), &[reports.collect()]);
    let source = plan.restarts.iter().find(|it| it.shard == SHARD).map(|it| it.source);
    assert!(source.is_some_and(|it| it != Source::Nothing), "recover cannot use them: {plan}");
    world.see_rollback_through();
}

#[test]
fn former_members_that_have_lost_their_logs_keep_their_checkpoints() {
    tell(
        |plan| (plan.settings.shards, plan.limits.checkpoint_period) = (1, ms(1000)),
        |world| {
            let (worker, cut) = return_with_a_new_job(world, 3);
            world.run_for(ms(5000));
            end_job(world, worker, 3);
            (0..3).for_each(|node| world.damage_log(node));
            world.mend(cut);
            world.run_for(ms(10_000));
            // A checkpoint goes only for members that were set after it.
            world.wipe(3);
            world.start(3);
            world.run_for(ms(3000));
            (0..3).for_each(|node| world.start(node));
            world.run_for(ms(5000));
            let is_kept = |node| world.report(node).unwrap().relics.iter().any(|it| it.shard == SHARD);
            assert!((0..3).all(is_kept), "a push is given up in silence");
            recover_from_former_members(world);
        },
    );
}

pub(crate) const REIGNS: usize = 8;

/// Has the shard go through more leaders than it remembers.
pub(crate) fn outlive_the_lineage(world: &mut World) {
    for _ in 0..2 * REIGNS {
        let leader = world.leader(SHARD).unwrap();
        world.crash(leader);
        world.start(leader);
        let is_back = |world: &World| world.replica(leader, SHARD).is_some_and(|it| it.fresh);
        assert!(world.run_until(ms(10_000), |world| is_back(world) && world.leader(SHARD).is_some()));
        world.run_for(ms(500));
    }
}

#[test]
fn former_members_keep_pushes_that_are_older_than_the_present_ones_remember() {
    tell(
        |plan| (plan.settings.shards, plan.limits.reigns) = (1, REIGNS),
        |world| {
            let (worker, cut) = return_with_a_new_job(world, 3);
            world.run_for(ms(8000));
            assert!(!world.acknowledgements(worker, ms(0)).is_empty());
            end_job(world, worker, 3);
            world.run_for(ms(500));
            let pushes = world.replica(0, SHARD).unwrap().updates;
            (0..3).for_each(|node| world.crash(node));
            outlive_the_lineage(world);
            world.mend(cut);
            (0..3).for_each(|node| world.start(node));
            world.run_for(ms(5000));
            (0..3).for_each(|node| await_alarm(world, node));
            assert!((0..3).all(|node| pushes_left_on(world, node) == Some(pushes)), "a push is given up");
            assert!(!has_halted(world, SHARD), "a sound group halts");
            let status = world.status().unwrap();
            assert!(!status.well && status.to_string().contains("MAY HAVE LOST PUSHES"), "{status}");
            recover_from_former_members(world);
        },
    );
}

/// The other two voters are still members, but may have gone back to old disks.
#[test]
fn a_replica_that_was_away_for_longer_than_the_members_remember_ends() {
    tell(
        |plan| {
            (plan.nodes, plan.settings.shards, plan.settings.grace) = (4, 1, ms(3000));
            // Otherwise their logs would still show that reign.
            (plan.limits.reigns, plan.limits.checkpoint_period) = (REIGNS, ms(1000));
        },
        |world| {
            let away = world.voters(SHARD)[0];
            let old = world.replica(away, SHARD).unwrap().id;
            world.crash(away);
            world.run_for(ms(8000));
            outlive_the_lineage(world);
            world.start(away);
            world.run_for(ms(3000));
            assert!(world.replica(away, SHARD).is_none_or(|it| it.id != old), "it stays for good");
            await_alarm(world, away);
            purge(world, away);
        },
    );
}
