//! Orders to recover that come late, and tables that come back or take turns during a checkpoint.

use std::time::Duration;

use embedps_admin::{RecoveryOptions, RecoveryPlan, Restart};
use embedps_protocol::peer::Lane;
use embedps_protocol::{Answer, Durability, Op, Phase, PushTag, Refusal, Ruling, ShardId, Source};
use embedps_sim::{Host, Plan, World, ms};
use embedps_table::{Cursor, Init, Optimizer, Table, TableSpec, batch};

use crate::rollbacks::hide_from_workers;
use crate::snapshots::insist;
use crate::{SHARD, assert_no_errors, cast, tell};

/// The chosen node, and what `recover --force` has it do.
pub(crate) fn forced(world: &World, shard: ShardId) -> (usize, Restart) {
    let reports = (0..3).filter_map(|node| world.report(node)).map(|it| (it.address.clone(), it)).collect();
    let mut plan =
        RecoveryPlan::draw_with(&world.map().unwrap(), &[reports], &RecoveryOptions::forcing(shard));
    let restart = plan.restarts.remove(0);
    ((0..3).find(|node| world.report(*node).is_some_and(|it| it.address == restart.node)).unwrap(), restart)
}

/// As when it has waited in the socket of a paused node, and the command has long given up.
#[test]
fn a_forced_order_that_nobody_repeats_changes_nothing() {
    tell(
        |_| (),
        |world| {
            let (node, restart) = forced(world, SHARD);
            let order = restart.op(77, world.map().unwrap());
            assert_no_errors(world, |world| {
                world.ask(node, order);
                world.run_for(ms(1000));
                let is_as_it_was = |node| {
                    world.replica(node, SHARD).is_some_and(|it| it.members.history.replaced.is_empty())
                };
                assert!((0..3).all(is_as_it_was), "an order that nobody stands behind is carried out");
            });
        },
    );
}

/// `recover` looks at the node again before its last step, but the disk may go just after that.
#[test]
fn a_node_that_lacks_the_source_of_its_order_refuses_it_even_if_it_is_forced() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let (node, mut restart) = forced(world, SHARD);
            let Source::Replica(last) = &mut restart.source else { panic!("no replica is chosen") };
            last.index += 1_000_000;
            let answer = world.ask(node, restart.op(77, world.map().unwrap()));
            let is_refused = |why: &Refusal| why.to_string().contains("no longer has");
            assert!(
                matches!(&answer, Some(Ok(Answer::Refused(why))) if is_refused(why)),
                "it goes on with less: {answer:?}"
            );
        },
    );
}

#[test]
fn a_forced_order_keeps_the_pushes_that_its_node_has_missed_since_the_plan() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let (node, restart) = forced(world, SHARD);
            world.run_for(ms(500));
            let cut = world.isolate(&[node]);
            world.run_for(ms(2000));
            world.mend(cut);
            // Small notes get through to it again, and no entries.
            (0..3).for_each(|other| world.cut_lane(other, node, Lane::Log));
            world.give_order(node, &restart);
            world.run_for(ms(5000));
        },
    );
}

fn one_slow_shard(plan: &mut Plan) {
    plan.settings.shards = 1;
    (plan.limits.piece_bytes, plan.limits.checkpoint_period) = (128, ms(40_000));
}

fn await_tables(world: &mut World) {
    let tables_version = world.map().unwrap().tables.version;
    insist(world, SHARD, &Op::AwaitTables { shard: SHARD, tables_version });
}

fn new_table(world: &mut World) -> Table {
    named_table(world, "twice")
}

fn named_table(world: &mut World, name: &str) -> Table {
    let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    let create = Op::CreateTable { name: name.into(), spec: Box::new(spec) };
    let Answer::Table { table, .. } = insist(world, ShardId::CATALOG, &create) else { panic!("no table") };
    *table
}

fn dropped_table(world: &mut World) -> Table {
    let table = new_table(world);
    insist(world, ShardId::CATALOG, &Op::DropTable { id: table.id });
    await_tables(world);
    table
}

/// As an operator does for a table that other shards have parked. The table then gets a row.
fn bring_back(world: &mut World, table: &Table) {
    let (node, restart) = forced(world, ShardId::CATALOG);
    world.give_order(node, &restart);
    let (tables_version, ruling) = (world.map().unwrap().tables.version, Ruling::Adopt(table.clone().into()));
    assert_eq!(insist(world, ShardId::CATALOG, &Op::Rule { tables_version, ruling }), Answer::Done);
    add_rows(world, table, 1);
}

fn add_rows(world: &mut World, table: &Table, count: u32) {
    add_rows_in_session(world, table, count, table.id.0);
}

fn add_rows_in_session(world: &mut World, table: &Table, count: u32, key: u64) {
    await_tables(world);
    let open = Op::OpenSession { shard: SHARD, key };
    let Answer::Session(session) = insist(world, SHARD, &open) else { panic!("no session") };
    let mut rows = batch::header(table.id, 1, count).to_vec();
    rows.extend((5_u64..).take(count as usize).flat_map(u64::to_le_bytes));
    rows.extend(1_f32.to_le_bytes().repeat(count as usize));
    let push = Op::Push {
        shard: SHARD,
        tag: PushTag { session, sequence: 0, answered_below: 0 },
        writer: None,
        claims: Default::default(),
        tables_version: world.map().unwrap().tables.version,
        batch: rows.into(),
    };
    assert!(matches!(insist(world, SHARD, &push), Answer::Saved { .. }));
}

fn assert_has_the_row(world: &mut World, node: usize, table: &Table) {
    world.settle();
    let from = Cursor { table: table.id, hash: 0 };
    let scan = Op::Scan { shard: SHARD, claims: [].into(), from, then: Vec::new(), cut: None };
    let Some(Ok(Answer::Rows(page))) = world.ask(node, scan) else { panic!("n{node} does not serve") };
    assert_eq!(batch::Page::parse(&page).unwrap().rows.ids.len(), 1, "a saved row is lost");
}

#[test]
fn a_table_that_comes_back_during_a_checkpoint_keeps_its_rows_over_a_restart() {
    tell(one_slow_shard, |world| {
        let (table, [_, node, _]) = (dropped_table(world), cast(world));
        let finish_checkpoint = |world: &mut World| {
            let count = |world: &World| world.replica(node, SHARD).unwrap().checkpoints;
            let before = count(world);
            assert!(world.run_until(ms(60_000), |world| count(world) > before));
        };
        finish_checkpoint(world);
        world.run_for(ms(1000));
        bring_back(world, &table);
        finish_checkpoint(world);
        world.crash(node);
        world.start(node);
        assert_has_the_row(world, node, &table);
    });
}

#[test]
fn a_table_that_comes_back_during_a_copy_has_its_rows_there() {
    tell(
        |plan| (plan.settings.shards, plan.limits.copy_bytes_per_s) = (1, 4000),
        |world| {
            let (table, [_, node, _]) = (dropped_table(world), cast(world));
            world.wipe(node);
            world.start(node);
            let is_copying = |world: &World| {
                world.replica(node, SHARD).is_some_and(|it| it.phase == Phase::Copying && it.row_bytes > 0)
            };
            assert!(world.run_until(ms(30_000), is_copying));
            bring_back(world, &table);
            assert!(world.replica(node, SHARD).is_some_and(|it| !it.whole), "the copy has ended too soon");
            assert_has_the_row(world, node, &table);
        },
    );
}

#[test]
fn of_two_forced_orders_on_two_nodes_at_once_only_one_is_carried_out() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let [one, other, _] = cast(world);
            // Whichever wins then has every saved push.
            hide_from_workers(world, &[0, 1, 2]);
            world.run_for(ms(500));
            let ((_, restart), map) = (forced(world, SHARD), world.map().unwrap());
            let source = Source::Replica(world.replica(other, SHARD).unwrap().last);
            world.expect_recover_of(SHARD);
            let restart = Restart { source, ..restart };
            let mut orders = vec![(one, restart.op(78, map.clone())), (other, restart.op(77, map))];
            let mut done = 0;
            while !orders.is_empty() {
                orders.retain(|(node, order)| {
                    let answer = world.ask(*node, order.clone()).and_then(Result::ok);
                    done += usize::from(answer == Some(Answer::Done));
                    answer.is_none()
                });
                world.run_for(ms(100));
            }
            assert_eq!(done, 1, "the orders spoil each other");
        },
    );
}

#[test]
fn tables_that_take_turns_do_not_put_off_checkpoints_for_good() {
    take_turns(Duration::ZERO);
}

#[test]
fn tables_that_take_turns_faster_than_the_disk_do_not_put_off_checkpoints() {
    take_turns(ms(20));
}

fn often_in_memory(plan: &mut Plan) {
    plan.settings.durability = Durability::Memory;
    one_slow_shard(plan);
    plan.limits.checkpoint_period = ms(4000);
}

fn fill_and_drop(world: &mut World, table: &Table) {
    add_rows(world, table, 1000);
    world.run_for(ms(250));
    insist(world, ShardId::CATALOG, &Op::DropTable { id: table.id });
}

fn take_turns(disk_delay: Duration) {
    tell(often_in_memory, |world| {
        let [_, node, _] = cast(world);
        world.slow_disk(node, disk_delay);
        let counts = [0; 64].map(|_| {
            let table = new_table(world);
            fill_and_drop(world, &table);
            world.replica(node, SHARD).unwrap().checkpoints
        });
        assert!(counts[63] > counts[16], "no checkpoint in over two periods: {counts:?}");
    });
}

#[test]
fn tables_that_were_made_ahead_of_their_turns_do_not_put_off_checkpoints() {
    tell(often_in_memory, |world| {
        let [_, node, _] = cast(world);
        world.slow_disk(node, ms(20));
        let tables: [_; 64] = std::array::from_fn(|nth| named_table(world, &format!("t{nth}")));
        let counts = tables.map(|table| {
            fill_and_drop(world, &table);
            world.replica(node, SHARD).unwrap().checkpoints
        });
        assert!(counts[63] > counts[16], "no checkpoint in over two periods: {counts:?}");
    });
}

#[test]
fn tables_that_have_a_row_ahead_of_their_turns_do_not_put_off_checkpoints() {
    tell(often_in_memory, |world| {
        let [_, node, _] = cast(world);
        world.slow_disk(node, ms(20));
        let tables: [_; 64] = std::array::from_fn(|nth| named_table(world, &format!("t{nth}")));
        tables.iter().for_each(|table| add_rows_in_session(world, table, 1, !table.id.0));
        let counts = tables.map(|table| {
            fill_and_drop(world, &table);
            world.replica(node, SHARD).unwrap().checkpoints
        });
        assert!(counts[63] > counts[16], "no checkpoint in over two periods: {counts:?}");
    });
}

#[test]
fn a_checkpoint_that_leaves_tables_out_has_the_rows_of_those_around_them() {
    recover_from_overdue_checkpoint(false, "checkpoint leaves out newer tables");
}

#[test]
fn a_checkpoint_that_leaves_newer_rows_out_has_the_older_ones() {
    recover_from_overdue_checkpoint(true, "checkpoint leaves out newer rows");
}

fn recover_from_overdue_checkpoint(has_early_rows: bool, event: &str) {
    tell(often_in_memory, |world| {
        let [leader, node, other] = cast(world);
        world.slow_disk(node, ms(20));
        let mut turns: Vec<_> = (0..66).map(|nth| named_table(world, &format!("t{nth}"))).collect();
        let kept = [65, 64, 0].map(|nth| turns.remove(nth));
        kept.iter().for_each(|table| add_rows(world, table, 20));
        turns.iter().filter(|_| has_early_rows).for_each(|it| add_rows_in_session(world, it, 1, !it.id.0));
        let count = |world: &World| world.replica(node, SHARD).unwrap().checkpoints;
        let mut before = None;
        let has_left_out = turns.iter().any(|table| {
            if !world.coverage().contains_key(event) {
                before = Some(count(world));
            }
            fill_and_drop(world, table);
            world.coverage().contains_key(event) && Some(count(world)) > before
        });
        assert!(has_left_out);
        hide_from_workers(world, &[0, 1, 2]);
        world.crash(node);
        world.slow_disk(node, Duration::ZERO);
        for lost in [leader, other] {
            world.wipe(lost);
        }
        world.expect_refusal();
        (0..3).for_each(|node| world.start(node));
        world.run_for(ms(10_000));
        world.recover();
        world.mend_all();
        world.settle();
        let rows =
            Vec::from_iter(world.replica(node, SHARD).unwrap().tables.iter().map(|(id, it)| (*id, it.rows)));
        assert!(kept.iter().all(|table| rows.contains(&(table.id, 20))), "older rows are lost: {rows:?}");
    });
}

#[test]
fn no_checkpoint_that_goes_with_a_log_leaves_a_table_out() {
    let on_disk = |plan: &mut Plan| {
        one_slow_shard(plan);
        plan.limits.checkpoint_period = ms(4000);
    };
    tell(on_disk, |world| {
        let [_, node, _] = cast(world);
        world.slow_disk(node, ms(20));
        for _ in 0..40 {
            let table = new_table(world);
            fill_and_drop(world, &table);
        }
        assert!(
            !world.coverage().contains_key("checkpoint leaves out newer tables"),
            "a start would lose rows"
        );
    });
}

/// A start replays the log on its checkpoint, so that must not be one which has left the table out.
#[test]
fn a_table_that_a_checkpoint_has_left_out_keeps_its_rows_over_a_stop() {
    tell(often_in_memory, |world| {
        let [_, node, _] = cast(world);
        world.slow_disk(node, ms(20));
        let is_left_out = |world: &World| world.coverage().contains_key("checkpoint leaves out newer tables");
        let kept = (0..200).find_map(|_| {
            let table = new_table(world);
            add_rows(world, &table, 1000);
            if world.run_until(ms(250), is_left_out) {
                return Some(table);
            }
            insist(world, ShardId::CATALOG, &Op::DropTable { id: table.id });
            None
        });
        let table = kept.expect("no table is left out");
        hide_from_workers(world, &[0, 1, 2]);
        world.run_for(ms(150));
        world.stop(node);
        world.slow_disk(node, Duration::ZERO);
        assert!(world.run_until(ms(30_000), |world| !world.running().contains(&node)));
        world.start(node);
        world.mend_all();
        world.settle();
        let replica = world.replica(node, SHARD).unwrap();
        assert!(replica.rows_of(table.id) == 1000, "a saved row is lost");
        assert_eq!(world.report(node).unwrap().counters.copies, 0);
    });
}

/// A leader that is cut off with a copier retires for an order that is then given up. Its slow disk has made it hold a request.
#[test]
fn a_replica_that_retires_passes_on_no_entry_that_was_never_committed() {
    retire_beside_a_copier(|_| ());
}

/// The entries do not fit in one parcel, so they go without a piece of the rows.
#[test]
fn a_replica_that_retires_sends_no_parcel_of_entries_alone() {
    retire_beside_a_copier(|plan| plan.limits.replication_bytes = 1000);
}

fn retire_beside_a_copier(shape: impl Fn(&mut Plan)) {
    let stage = |plan: &mut Plan| {
        shape(plan);
        plan.settings.shards = 1;
        (plan.limits.copy_bytes_per_s, plan.limits.log_cache_bytes) = (1000, 1);
    };
    for lead in [50, 100, 200, 400].map(ms) {
        tell(stage, |world| {
            let ([leader, b, c], copier) = (cast(world), world.add_node());
            assert!(world.run_until(ms(5000), |world| world.map().unwrap().nodes.len() == 4));
            let others = [b, c].map(Host::Node);
            world.drain(c);
            let of = |world: &World, node| world.replica(node, SHARD);
            assert!(
                world.run_until(ms(30_000), |world| of(world, copier).is_some_and(|it| it.row_bytes > 0))
            );
            world.cut(&[Host::Node(copier)], &others, true, None);
            world.run_for(ms(2000));
            assert_eq!(world.leader(SHARD), Some(leader));
            world.slow_disk(leader, ms(500));
            world.run_for(lead);
            let restart = Restart { source: Source::Nothing, ..forced(world, SHARD).1 };
            let order = restart.op(77, world.map().unwrap());
            world.cut(&[Host::Node(leader)], &others, true, None);
            let mut committed = 0;
            for _ in 0..10 {
                if of(world, leader).unwrap().phase != Phase::Recovering {
                    committed = of(world, leader).unwrap().applied;
                    world.ask(copier, order.clone());
                    world.run_for(ms(50));
                }
            }
            assert!(world.coverage().contains_key("replica retires"));
            world.run_for(ms(3000));
            assert!(of(world, copier).unwrap().last.index <= committed, "the copy has uncommitted entries");
            world.slow_disk(leader, Duration::ZERO);
        });
    }
}

/// Likewise, but its rows are slow to cut a piece. Meanwhile the copier gets other entries from the others.
#[test]
fn a_piece_that_is_cut_while_its_replica_retires_halts_nobody() {
    let stage = |plan: &mut Plan| (plan.settings.shards, plan.limits.copy_bytes_per_s) = (1, 1000);
    for lead in [50, 200, 400].map(ms) {
        tell(stage, |world| {
            let ([leader, b, c], copier) = (cast(world), world.add_node());
            assert!(world.run_until(ms(5000), |world| world.map().unwrap().nodes.len() == 4));
            let others = [b, c].map(Host::Node);
            world.drain(c);
            let of = |world: &World, node| world.replica(node, SHARD);
            assert!(
                world.run_until(ms(30_000), |world| of(world, copier).is_some_and(|it| it.row_bytes > 0))
            );
            let apart = world.cut(&[Host::Node(copier)], &others, true, None);
            world.run_for(ms(2000));
            assert_eq!(world.leader(SHARD), Some(leader));
            let restart = Restart { source: Source::Nothing, ..forced(world, SHARD).1 };
            let order = restart.op(77, world.map().unwrap());
            world.stall_rows(leader, SHARD, ms(8000));
            world.run_for(lead);
            world.cut(&[Host::Node(leader)], &others, true, None);
            for _ in 0..10 {
                if of(world, leader).unwrap().phase != Phase::Recovering {
                    world.ask(copier, order.clone());
                    world.run_for(ms(50));
                }
            }
            assert!(world.coverage().contains_key("replica retires"));
            world.cut(&[Host::Node(copier)], &[Host::Node(leader)], false, None);
            world.mend(apart);
            world.run_for(ms(10_000));
            assert!(!world.coverage().contains_key("replica halts"), "a sound group halts");
        });
    }
}
