//! A majority goes back to old disks, and somebody knows. Or somebody only says so.

use embedps_admin::RecoveryOptions;
use embedps_protocol::{Claim, ClaimKeys, Decline, HistoryId, Op, Position, Reign, ShardId, SignedClaim};
use embedps_replica::Limits;
use embedps_sim::{Host, Image, Plan, World, ms};

use crate::regrowth::five_replicas;
use crate::{SHARD, assert_no_errors, cast, tell};

/// One shard, and a catalog on other nodes.
pub(crate) fn apart(world: &mut World) -> (ShardId, Vec<usize>, Vec<usize>) {
    let catalog = world.voters(ShardId::CATALOG);
    let is_apart = |shard: &ShardId| world.voters(*shard).iter().all(|node| !catalog.contains(node));
    let shard = world
        .shards()
        .into_iter()
        .find(is_apart)
        .expect("the catalog is in at most three of the four replica sets");
    (shard, world.voters(shard), catalog)
}

pub(crate) fn twelve_nodes(plan: &mut Plan) {
    (plan.nodes, plan.settings.shards) = (12, 4);
}

pub(crate) fn save(world: &World, nodes: &[usize]) -> Vec<(usize, Image)> {
    nodes.iter().map(|node| (*node, world.snapshot(*node))).collect()
}

pub(crate) fn reboot_onto(world: &mut World, disks: Vec<(usize, Image)>) {
    let nodes: Vec<_> = disks.iter().map(|(node, _)| *node).collect();
    for (node, image) in disks {
        world.roll_back(node, image);
        world.power_off(node);
    }
    nodes.into_iter().for_each(|node| world.start(node));
}

pub(crate) fn has_halted(world: &World, shard: ShardId) -> bool {
    world.status().unwrap().groups().any(|group| group.id == shard && group.halted)
}

/// Keeps the workers and their claims away from these nodes.
pub(crate) fn hide_from_workers(world: &mut World, nodes: &[usize]) -> embedps_sim::Cut {
    let (workers, nodes): (Vec<_>, Vec<_>) =
        ((0..10).map(Host::Worker).collect(), nodes.iter().copied().map(Host::Node).collect());
    world.cut(&workers, &nodes, true, None)
}

#[test]
fn the_workers_halt_a_cluster_that_has_gone_back_whole() {
    tell(
        |_| (),
        |world| {
            let disks = save(world, &[0, 1, 2]);
            world.await_service(&world.shards());
            world.expect_rollback(false);
            reboot_onto(world, disks);
            assert!(world.run_until(ms(5000), |world| has_halted(world, SHARD)));
            assert_eq!(world.see_rollback_through(), 1);
        },
    );
}

/// The third has never restarted, and lacks the pushes too.
#[test]
fn a_shard_serves_nothing_older_than_the_catalog_has_recorded() {
    tell(twelve_nodes, |world| {
        let (shard, nodes, _) = apart(world);
        let (third, disks) = (nodes[2], save(world, &nodes[..2]));
        let cut = world.isolate(&[third]);
        world.run_for(ms(4000));
        hide_from_workers(world, &nodes);
        world.expect_rollback(true);
        // Its answer comes after the shard has elected a leader.
        for node in &nodes {
            (0..12)
                .filter(|other| !nodes.contains(other))
                .for_each(|other| world.delay(*node, other, ms(1000)));
        }
        reboot_onto(world, disks);
        world.mend(cut);
        for _ in 0..100 {
            world.run_for(ms(50));
            assert!(nodes.iter().all(|node| !world.read_from(*node, shard)), "an old state is served");
        }
        assert!(has_halted(world, shard));
        world.see_rollback_through();
    });
}

/// With two, the third has never restarted, and lacks the pushes too.
#[test]
fn old_disks_wait_for_a_silent_catalog_even_through_another_restart() {
    for count in [3, 2] {
        tell(twelve_nodes, |world| {
            let (shard, nodes, catalog) = apart(world);
            let (disks, cut) = (save(world, &nodes[..count]), world.isolate(&nodes[count..]));
            world.run_for(ms(4000));
            hide_from_workers(world, &nodes);
            catalog.iter().for_each(|node| world.crash(*node));
            world.expect_rollback(count == 2);
            reboot_onto(world, disks);
            world.mend(cut);
            for key in 1..3 {
                world.run_for(ms(8000));
                for &node in &nodes {
                    assert!(!world.read_from(node, shard), "an old state is served");
                    let answer = world.ask(node, Op::OpenSession { shard, key });
                    assert!(!matches!(answer, Some(Ok(_))), "an old state acknowledges");
                }
                for &node in &nodes[..count] {
                    world.crash(node);
                    world.start(node);
                }
            }
            catalog.iter().for_each(|node| world.start(*node));
            assert!(world.run_until(ms(15_000), |world| has_halted(world, shard)), "the loss goes unnoticed");
            world.see_rollback_through();
        });
    }
}

#[test]
fn a_replica_that_restarts_before_it_is_checked_needs_no_lost_voter() {
    for durability in [embedps_protocol::Durability::Disk, embedps_protocol::Durability::Memory] {
        let plan = |plan: &mut Plan| {
            twelve_nodes(plan);
            plan.settings.durability = durability;
        };
        tell(plan, |world| {
            let (shard, nodes, catalog) = apart(world);
            let stop = |world: &mut World, nodes: &[usize]| {
                nodes.iter().for_each(|node| world.stop(*node));
                assert!(
                    world.run_until(ms(60_000), |world| world.running().iter().all(|it| !nodes.contains(it)))
                );
            };
            catalog.iter().for_each(|node| world.pause(*node));
            stop(world, &nodes);
            nodes.iter().for_each(|node| world.power_off(*node));
            nodes.iter().for_each(|node| world.start(*node));
            world.run_for(ms(3000));
            world.wipe(nodes[0]);
            stop(world, &nodes[1..2]);
            nodes[..2].iter().for_each(|node| world.start(*node));
            world.run_for(ms(8000));
            assert!(!world.read_from(nodes[1], shard), "the restart has passed for a check");
            catalog.iter().for_each(|node| world.resume(*node));
            world.run_for(ms(10_000));
            assert!(world.read_from(nodes[1], shard), "it waits for the lost voter");
        });
    }
}

#[test]
fn one_replica_that_has_rebooted_serves_without_the_catalog() {
    tell(twelve_nodes, |world| {
        let (shard, nodes, catalog) = apart(world);
        catalog.iter().for_each(|node| world.crash(*node));
        for node in nodes {
            world.power_off(node);
            world.start(node);
            world.run_for(ms(10_000));
            assert!(world.read_from(node, shard), "it waits for the catalog, though the others vouch for it");
        }
        catalog.iter().for_each(|node| world.start(*node));
    });
}

/// Its marks have gone back with its disks.
#[test]
fn a_shard_that_started_without_the_catalog_is_checked_when_that_returns() {
    tell(twelve_nodes, |world| {
        let (shard, nodes, catalog) = apart(world);
        let left = Vec::from_iter(nodes.iter().map(|node| (*node, world.save_with_mark(*node))));
        world.run_for(ms(3000));
        hide_from_workers(world, &nodes);
        catalog.iter().for_each(|node| world.power_off(*node));
        world.expect_rollback(false);
        left.iter().for_each(|(node, left)| world.move_back(*node, left));
        world.run_for(ms(8000));
        assert!(world.read_from(nodes[0], shard), "the shard waits for the catalog without end");
        catalog.iter().for_each(|node| world.start(*node));
        assert!(world.run_until(ms(5000), |world| has_halted(world, shard)), "the loss goes unnoticed");
        world.see_rollback_through();
    });
}

#[test]
fn the_nodes_halt_a_catalog_that_has_gone_back() {
    tell(twelve_nodes, |world| {
        let (_, _, catalog) = apart(world);
        let disks = save(world, &catalog);
        world.add_node();
        world.settle();
        world.expect_rollback(false);
        reboot_onto(world, disks);
        assert!(
            world.run_until(ms(5000), |world| has_halted(world, ShardId::CATALOG)),
            "the loss goes unnoticed"
        );
        world.see_rollback_through();
    });
}

/// Two return to marks on former machines, after one of them was drained, while the rest are down.
#[test]
fn marks_left_behind_by_a_former_majority_cost_no_push_in_silence() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (4, 1),
        |world| {
            let [a, b, _] = cast(world);
            let left = [a, b].map(|node| {
                let left = world.move_away(node);
                world.start(node);
                world.settle();
                left
            });
            world.drain(a);
            world.settle();
            world.await_service(&[SHARD]);
            world.expect_rollback(false);
            (0..4).for_each(|node| world.crash(node));
            [a, b].into_iter().zip(&left).for_each(|(node, left)| world.move_back(node, left));
            world.run_for(ms(10_000));
            world.see_rollback_through();
        },
    );
}

/// All three are restored twice, and then one gets its disk from the first time, when the same term had another leader.
#[test]
fn logs_of_one_term_and_two_reigns_are_not_spliced() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let first = [0, 1, 2].map(|node| world.save_with_mark(node));
            hide_from_workers(world, &[0, 1, 2]);
            world.expect_rollback(false);
            let [between, _] = [1, 3].map(|entries| {
                (0..3).for_each(|node| world.crash(node));
                (0..3).for_each(|node| world.move_back(node, &first[node]));
                assert!(world.run_until(ms(5000), |world| world.leader(SHARD).is_some()));
                let leader = world.leader(SHARD).unwrap();
                world.run_for(ms(entries));
                let between = (leader, world.save_with_mark(leader));
                world.run_for(ms(500));
                between
            });
            world.move_back(between.0, &between.1);
            world.run_for(ms(3000));
            world.see_rollback_through();
        },
    );
}

/// Its last term is the highest, so it wins every election. But the two have committed other entries, and take none of its.
#[test]
fn a_leader_that_can_commit_nothing_halts_when_it_is_elected_again() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [a, b, c] = cast(world);
            hide_from_workers(world, &[a, b, c]);
            world.run_for(ms(1000));
            let left = [b, c].map(|node| (node, world.save_with_mark(node)));
            // The leader moves on by two terms for it.
            world.power_off(b);
            world.start(b);
            world.run_for(ms(500));
            world.expect_rollback(false);
            let apart = world.isolate(&[a]);
            [a, b, c].into_iter().for_each(|node| world.crash(node));
            left.iter().for_each(|(node, left)| world.move_back(*node, left));
            // It no longer knows that the entry of its last term was committed.
            world.start(a);
            world.run_for(ms(5000));
            world.mend(apart);
            assert!(world.run_until(ms(5000), |world| has_halted(world, SHARD)), "the elections never end");
            world.see_rollback_through();
        },
    );
}

#[test]
fn a_forged_claim_halts_nothing() {
    tell(
        |_| (),
        |world| {
            let [leader, ..] = cast(world);
            let position = Position { term: 9, index: 1 << 30, reign: Reign(9) };
            let forged = SignedClaim { claim: Claim { history: HistoryId(0), position }, signature: [9; 16] };
            assert_no_errors(world, |world| {
                let (claims, keys) = ([forged].into(), Default::default());
                let pull = Op::Pull { shard: SHARD, claims, tables_version: 0, hedge: false, keys };
                assert_eq!(world.ask(leader, pull), Some(Err(Decline::LacksPush)), "a forgery is believed");
                (0..3).for_each(|node| _ = world.ask(node, Op::Map { have: 0, claims: [forged].into() }));
            });
        },
    );
}

/// The claim names an entry that only two of five hold, while their proofs still last.
#[test]
fn a_forged_claim_commits_nothing() {
    tell(five_replicas, |world| {
        let leader = world.leader(SHARD).unwrap();
        let follower = (leader + 1) % 5;
        let others = [2, 3, 4].map(|nth| Host::Node((leader + nth) % 5));
        world.cut(&[leader, follower].map(Host::Node), &others, true, None);
        let shared = world.replica(leader, SHARD).unwrap().last.index;
        assert!(
            world.run_until(ms(100), |world| world.replica(follower, SHARD).unwrap().last.index > shared)
        );
        let position = world.replica(follower, SHARD).unwrap().last;
        let forged = SignedClaim { claim: Claim { history: HistoryId(0), position }, signature: [9; 16] };
        let (claims, keys) = ([forged].into(), Default::default());
        world.ask(follower, Op::Pull { shard: SHARD, claims, tables_version: 0, hedge: false, keys });
        assert!(world.replica(follower, SHARD).unwrap().applied <= shared, "a forgery is believed");
    });
}

/// `recover` gives up two nodes that are only cut off, and that go on acknowledging pushes.
#[test]
fn what_given_up_nodes_acknowledge_halts_nothing_and_its_worker_is_told() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [a, b, c] = cast(world);
            world.expect_rollback(false);
            let hidden = hide_from_workers(world, &[c]);
            let apart = world.isolate(&[c]);
            world.run_for(ms(2000));
            world.recover_blindly(c);
            world.await_service(&[SHARD]);
            // The operator has accepted the loss of all that the two acknowledge, until they hear of it.
            world.begin_epoch(SHARD);
            let given_up = hide_from_workers(world, &[a, b]);
            world.mend(apart);
            world.run_for(ms(2000));
            [hidden, given_up].into_iter().for_each(|cut| world.mend(cut));
            world.forbid_halts();
            assert!(world.run_until(ms(10_000), |world| world.are_all_warned(SHARD)), "a worker is not told");
            assert_eq!(world.see_rollback_through(), 0);
        },
    );
}

/// The whole cluster has moved to new nodes, and the old ones return with a catalog of their own.
#[test]
fn former_members_hear_their_seeds_before_they_serve() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let left = [1, 2].map(|node| world.save_with_mark(node));
            (0..2).for_each(|_| _ = world.add_node());
            [1, 2].into_iter().for_each(|node| world.drain(node));
            world.settle();
            world.await_service(&[SHARD]);
            world.expect_rollback(false);
            [1, 2].into_iter().for_each(|node| world.crash(node));
            for (former, present) in
                [1, 2].into_iter().flat_map(|former| [0, 3, 4].map(|present| (former, present)))
            {
                world.delay(former, present, ms(250));
            }
            [1, 2].into_iter().zip(&left).for_each(|(node, left)| world.move_back(node, left));
            let until = world.now() + Limits::default().arrival_time + ms(2000);
            while world.now() < until {
                world.run_for(ms(20));
                assert!(!world.read_from(1, SHARD) && !world.read_from(2, SHARD), "an old state is served");
            }
            world.mend_all();
            world.see_rollback_through();
        },
    );
}

/// The same, but all have moved, and their `--join` names only each other. Nothing is lost, so nothing may halt.
#[test]
fn former_members_that_know_only_each_other_are_found_before_they_serve() {
    for has_marks in [false, true] {
        tell(
            |plan| plan.settings.shards = 1,
            |world| {
                let left = [0, 1, 2].map(|node| world.save_with_mark(node));
                let disks = save(world, &[0, 1, 2]);
                (0..3).for_each(|_| _ = world.add_node());
                world.settle();
                (0..3).for_each(|node| world.drain(node));
                world.settle();
                world.await_service(&[SHARD]);
                (0..3).for_each(|node| world.crash(node));
                if has_marks {
                    (0..3).for_each(|node| world.move_back(node, &left[node]));
                } else {
                    reboot_onto(world, disks);
                }
                for _ in 0..250 {
                    world.run_for(ms(20));
                    assert!((0..3).all(|node| !world.read_from(node, SHARD)), "an old state is served");
                }
            },
        );
    }
}

/// A replica that has halted hears that `recover` has replaced it, just when it is due to tell the others of its halt.
#[test]
fn a_replaced_replica_does_not_pass_its_halt_on_to_the_new_history() {
    for ticks in 0..8 {
        tell(
            |plan| plan.settings.shards = 1,
            |world| {
                let disks = save(world, &[0, 1, 2]);
                world.await_service(&[SHARD]);
                world.expect_rollback(false);
                reboot_onto(world, disks);
                assert!(world.run_until(ms(5000), |world| has_halted(world, SHARD)));
                world.run_for(ms(500));
                hide_from_workers(world, &[0, 1, 2]);
                let apart = world.isolate(&[0]);
                world.recover_blindly(0);
                world.begin_epoch(SHARD);
                world.run_for(ms(25 * ticks));
                // The new leader's invitation and the next tick then come in one batch.
                (1..3).for_each(|node| world.pause(node));
                world.mend(apart);
                world.run_for(ms(100));
                (1..3).for_each(|node| world.resume(node));
                world.run_for(ms(1000));
                assert!(!has_halted(world, SHARD), "the new history halts for the old one's loss");
                world.see_rollback_through();
            },
        );
    }
}

/// The other two have gone back, and on past the end of its log. Its workers are out of reach.
pub(crate) fn go_past_the_third(world: &mut World) -> Position {
    let left = [0, 1].map(|node| world.save_with_mark(node));
    world.run_for(ms(1000));
    world.expect_rollback(false);
    let new = Host::Worker(world.add_worker() as _);
    let workers = Vec::from_iter((0..10).map(Host::Worker).filter(|it| *it != new));
    world.cut(&workers, &[0, 1, 2].map(Host::Node), true, None);
    let cut = world.isolate(&[2]);
    world.crash(2);
    world.set_memory_limit(2, 100);
    world.start(2);
    (0..2).for_each(|node| world.move_back(node, &left[node]));
    world.run_for(ms(15_000));
    let last = |node| world.replica(node, SHARD).unwrap().last;
    let kept = last(2);
    assert!(last(0).index > kept.index);
    world.mend(cut);
    kept
}

fn go_past_a_replica_without_room(before_they_meet: impl Fn(&mut World)) {
    tell(
        |plan| (plan.settings.shards, plan.limits.overdraft_bytes) = (1, 0),
        |world| {
            let kept = go_past_the_third(world);
            let last = |world: &World, node| world.replica(node, SHARD).unwrap().last;
            before_they_meet(world);
            world.run_for(ms(3000));
            assert!(last(world, 2) == kept && has_halted(world, SHARD), "a push is given up in silence");
            world.crash(2);
            world.set_memory_limit(2, u64::MAX);
            world.start(2);
            world.mend_all();
            world.see_rollback_through();
        },
    );
}

#[test]
fn a_replica_without_room_to_load_keeps_the_pushes_that_the_others_have_lost() {
    go_past_a_replica_without_room(|_| {});
}

/// Its links work one way at a time, so the others echo its rounds and have read none of its answers.
#[test]
fn a_replica_without_room_keeps_its_pushes_though_its_answers_are_lost() {
    go_past_a_replica_without_room(|world| {
        let (own, others) = (&[Host::Node(2)][..], &[0, 1].map(Host::Node)[..]);
        for (from, to) in [(own, others), (others, own), (own, others)] {
            let cut = world.cut(from, to, false, None);
            world.run_for(ms(1500));
            let both = world.isolate(&[2]);
            world.run_for(ms(100));
            [cut, both].into_iter().for_each(|cut| world.mend(cut));
        }
    });
}

/// The nodes hear the claim when it is too late to halt the old history, and still hold it when the new one begins.
#[test]
fn a_claim_that_a_client_has_shown_before_a_leap_halts_nothing_after_it() {
    tell(twelve_nodes, |world| {
        let (plan, map) = world.watch_and_plan(&RecoveryOptions::forcing(ShardId::CATALOG)).unwrap();
        let restart = plan.restarts[0].leaping(ms(0));
        let node = (0..12).find(|node| !world.voters(ShardId::CATALOG).contains(node)).unwrap();
        let position = Position { index: 1 << 40, ..map.claim().position };
        let claim = ClaimKeys::default().sign(
            map.cluster,
            ShardId::CATALOG,
            Claim { history: HistoryId(7), position },
        );
        let cut = world.isolate(&[node]);
        world.ask(node, Op::WorkerMap { known: None, claims: [claim].into() }).unwrap().unwrap();
        world.restart_group(restart, &map);
        world.mend(cut);
        assert!(!world.run_until(ms(10_000), |world| has_halted(world, ShardId::CATALOG)));
    });
}

/// The map shows a majority of the later history, which no disk has any more.
#[test]
fn replicas_from_before_a_recover_do_not_give_way_to_a_map() {
    tell(twelve_nodes, |world| {
        let (shard, nodes, _) = apart(world);
        hide_from_workers(world, &world.running());
        world.run_for(ms(1000));
        let disks = save(world, &nodes);
        world.recover_by_force(world.leader(shard).unwrap(), shard);
        let has_regrown = |world: &World| {
            let members = world.map().unwrap().placement(shard).unwrap().members.clone();
            !members.history.replaced.is_empty() && members.voters.len() == 3
        };
        assert!(world.run_until(ms(30_000), has_regrown));
        world.expect_refusal_of(shard);
        reboot_onto(world, disks);
        world.run_for(ms(3000));
        assert!(nodes.iter().all(|node| world.has_checkpoint(*node, shard)), "the last rows are deleted");
        world.recover_without_loss();
    });
}
