//! A shard keeps the rows of a table in doubt, and refuses a table whose rows it has lost, until the operator decides.

use embedps_admin::{RecoveryOptions, RecoveryPlan};
use embedps_protocol::{Answer, Decline, Levels, Op, RestoreStep, Ruling, ShardId};
use embedps_sim::{Plan, World, ms};
use embedps_table::{Capacity, Cursor, Eviction, Table, TableSpec};

use crate::rollbacks::{hide_from_workers, reboot_onto, save};
use crate::snapshots::insist;
use crate::tables::{
    apart_from_the_catalog, await_tables, create, fill, five_nodes, holding, park, push, rule,
};
use crate::{SHARD, tell};

/// Whether the shard's leader refuses to read the table, since it lacks its rows.
fn refuses(world: &mut World, shard: ShardId, table: &Table) -> bool {
    await_tables(world, shard);
    world.run_for(ms(1000));
    let from = Cursor { table: table.id, hash: 0 };
    let scan = Op::Scan { shard, claims: [].into(), from, then: Vec::new(), cut: None };
    match world.ask(world.leader(shard).unwrap(), scan) {
        Some(Err(Decline::LoadMissing)) => true,
        Some(Ok(answer)) if !matches!(answer, Answer::Refused(_)) => false,
        other => panic!("{other:?}"),
    }
}

/// To the shards this is a restore whose rows they have lost. Returns the new table.
fn restore_without_marks(world: &mut World, old: &Table) -> Table {
    let (key, tables_version) = (old.id.0, world.map().unwrap().tables.version);
    let tables = vec![(old.name.clone(), old.spec, old.rate)];
    for step in [RestoreStep::Begin { key, tables_version, tables }, RestoreStep::Finish { key }] {
        insist(world, ShardId::CATALOG, &Op::Restore(step));
        world.run_for(ms(500));
    }
    world.map().unwrap().tables.named(&old.name).unwrap().clone()
}

#[test]
fn a_shard_parks_every_table_that_an_unmarked_load_replaces() {
    tell(
        |_| (),
        |world| {
            for name in ["first", "second"] {
                let old = create(world, name);
                fill(world, &old, 3);
                let new = restore_without_marks(world, &old);
                assert!(refuses(world, SHARD, &new));
                assert_eq!(holding(world, SHARD, &old), (false, vec![3; 3]), "the {name} table is gone");
                insist(world, ShardId::CATALOG, &Op::DropTable { id: new.id });
            }
        },
    );
}

#[test]
fn a_team_that_leaves_marks_out_cannot_park_rows_without_bound() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let other = create(world, "other");
            let capacity = Some(Capacity { max_rows: 2000, evict: Eviction::Lru });
            let spec = TableSpec { capacity, ..other.spec };
            let max_bytes = Some(world.map().unwrap().table_price(1)(&spec));
            insist(world, ShardId::CATALOG, &Op::SetQuota { prefix: "ads.".parse().unwrap(), max_bytes });
            let mut parked = Vec::new();
            let refused = loop {
                assert!(parked.len() < 12, "the quota bounds nothing");
                let op = Op::CreateTable { name: "ads.t".into(), spec: spec.into() };
                let Answer::Table { table, .. } = insist(world, ShardId::CATALOG, &op) else { panic!() };
                if let Answer::Refused(why) = push(world, SHARD, &table, 1000) {
                    assert!(why.to_string().contains("exceed their quota") && parked.len() >= 2, "{why}");
                    break *table;
                }
                let new = restore_without_marks(world, &table);
                insist(world, ShardId::CATALOG, &Op::DropTable { id: new.id });
                world.run_for(ms(500));
                parked.push(table.id);
            };
            fill(world, &other, 1);
            parked.into_iter().for_each(|id| rule(world, Ruling::Discard(id)));
            world.run_for(ms(500));
            fill(world, &refused, 1);
        },
    );
}

#[test]
fn a_table_that_is_adopted_with_its_gaps_is_refused_no_more() {
    tell(
        |_| (),
        |world| {
            let first = create(world, "restored");
            let second = restore_without_marks(world, &first);
            rule(world, Ruling::Discard(first.id));
            let third = restore_without_marks(world, &second);
            insist(world, ShardId::CATALOG, &Op::DropTable { id: third.id });
            world.run_for(ms(1000));
            let parked = world.status().unwrap().parked.remove(0);
            let adoption = |accepts_gaps| parked.adoption(parked.table.clone(), accepts_gaps);
            let needs_consent = adoption(false).is_err();
            rule(world, adoption(true).unwrap());
            assert!(!refuses(world, SHARD, &second), "the shard goes on refusing");
            assert!(needs_consent);
        },
    );
}

/// The catalog goes back to before the drop, and is recovered while the shard is away.
#[test]
fn a_shard_refuses_a_table_that_it_has_dropped_in_another_line() {
    tell(five_nodes, |world| {
        let (catalog, (others, shards)) = (world.voters(ShardId::CATALOG), apart_from_the_catalog(world));
        hide_from_workers(world, &[0, 1, 2, 3, 4]);
        let (dropped, shard) = (create(world, "dropped"), shards[0]);
        fill(world, &dropped, 3);
        world.run_for(ms(2000));
        catalog.iter().for_each(|node| world.crash(*node));
        let disks = save(world, &catalog);
        catalog.iter().for_each(|node| world.start(*node));
        insist(world, ShardId::CATALOG, &Op::DropTable { id: dropped.id });
        await_tables(world, shard);
        world.run_for(ms(1000));
        world.expect_rollback(false);
        others.iter().for_each(|node| world.crash(*node));
        reboot_onto(world, disks);
        let new = create(world, "new");
        world.run_for(ms(1000));
        let (map, reports) = (world.map().unwrap(), world.reports());
        let options = RecoveryOptions::forcing(ShardId::CATALOG);
        let (plan, map) = RecoveryPlan::draw_among(&map, &[], &[reports], &options);
        let restart = plan.restarts.iter().find(|it| it.shard == ShardId::CATALOG).unwrap();
        world.restart_group(restart.clone(), &map);
        world.run_for(ms(3000));
        others.iter().for_each(|node| world.start(*node));
        world.run_for(ms(10_000));

        assert!(refuses(world, shard, &dropped), "it serves initial values");
        assert!(!refuses(world, shard, &new));
        let problems = world.status().unwrap().problems;
        assert!(
            problems.iter().any(|it| it.contains("\"dropped\"") && it.contains("confirm")),
            "{problems:?}"
        );
        rule(world, Ruling::AcceptGaps(dropped.id));
        assert!(!refuses(world, shard, &dropped));
        world.see_rollback_through();
    });
}

/// Release 0.4.0 would delete the rows as soon as it led the shard.
#[test]
fn a_shard_with_a_parked_table_takes_no_node_of_the_old_release() {
    let (old, new) = (Levels::new(1, 2), Levels::new(2, 3));
    let stage = |plan: &mut Plan| {
        five_nodes(plan);
        plan.limits.levels = old;
    };
    tell(stage, |world| {
        for node in world.running() {
            assert!(world.restart_as(node, new));
            world.settle();
        }
        let (table, shard) = park(world);
        let (voters, late) = (world.voters(shard), world.add_node());
        assert!(world.restart_as(late, old));
        world.run_for(ms(2000));
        (0..5).filter(|node| !voters[..2].contains(node)).for_each(|node| world.drain(node));
        let has_moved = |world: &World| world.voters(shard).contains(&late);
        assert!(!world.run_until(ms(30_000), has_moved), "the old release can lead the parked rows");
        assert!(world.restart_as(late, new));
        assert!(world.run_until(ms(60_000), has_moved));
        world.settle();
        assert_eq!(holding(world, shard, &table), (false, vec![3; 3]));
    });
}
