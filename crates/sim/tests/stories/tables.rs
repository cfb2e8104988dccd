//! A shard takes its tables only from a map that descends from the one that gave it those that it has.

use embedps_admin::{RecoveryOptions, RecoveryPlan};
use embedps_protocol::{Answer, Levels, Op, PushTag, RestoreStep, Ruling, ShardId};
use embedps_sim::{Plan, World, ms};
use embedps_table::{Cursor, Init, Optimizer, Rate, Table, TableSpec, batch};

use crate::rollbacks::{has_halted, hide_from_workers, reboot_onto, save};
use crate::snapshots::insist;
use crate::{SHARD, tell};

/// By a map.
const REMEMBERED_REIGNS: usize = 32;
/// More than that.
const MANY_REIGNS: usize = 40;

pub(crate) fn five_nodes(plan: &mut Plan) {
    (plan.nodes, plan.settings.shards, plan.settings.grace) = (5, 10, ms(3_600_000));
}

pub(crate) fn create(world: &mut World, name: &str) -> Table {
    let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    match insist(world, ShardId::CATALOG, &Op::CreateTable { name: name.into(), spec: Box::new(spec) }) {
        Answer::Table { table, .. } => *table,
        other => panic!("no table is made: {other:?}"),
    }
}

pub(crate) fn await_tables(world: &mut World, shard: ShardId) {
    let tables_version = world.map().unwrap().tables.version;
    insist(world, shard, &Op::AwaitTables { shard, tables_version });
}

fn has_table(world: &mut World, shard: ShardId, table: &Table) -> bool {
    let from = Cursor { table: table.id, hash: 0 };
    let answer =
        insist(world, shard, &Op::Scan { shard, claims: [].into(), from, then: Vec::new(), cut: None });
    !matches!(answer, Answer::Refused(_))
}

/// Gives it so many rows on every shard.
pub(crate) fn fill(world: &mut World, table: &Table, count: u32) {
    for shard in world.shards() {
        assert!(matches!(push(world, shard, table, count), Answer::Saved { .. }));
    }
}

pub(crate) fn push(world: &mut World, shard: ShardId, table: &Table, count: u32) -> Answer {
    await_tables(world, shard);
    let open = Op::OpenSession { shard, key: table.id.0 ^ u64::from(count) << 48 };
    let Answer::Session(session) = insist(world, shard, &open) else { panic!("no session") };
    let (map, mut rows) = (world.map().unwrap(), batch::header(table.id, 1, count).to_vec());
    let ids = (0_u64..).filter(|id| map.shard_of(*id) == shard).take(count as usize);
    rows.extend(ids.flat_map(u64::to_le_bytes).chain(1_f32.to_le_bytes().repeat(count as usize)));
    let (tag, claims) = (PushTag { session, sequence: 0, answered_below: 0 }, Default::default());
    let push = Op::Push { shard, tag, writer: None, claims, tables_version: 0, batch: rows.into() };
    insist(world, shard, &push)
}

/// Each of the catalog's next leaders changes the map.
fn pass_reigns(world: &mut World, reigns: usize) {
    for nth in 0..reigns {
        create(world, &format!("of reign {nth}"));
        let leader = world.leader(ShardId::CATALOG).expect("it has just answered");
        world.crash(leader);
        world.start(leader);
    }
}

/// The nodes outside the catalog, and the shards that have their majority there.
pub(crate) fn apart_from_the_catalog(world: &World) -> (Vec<usize>, Vec<ShardId>) {
    let catalog = world.voters(ShardId::CATALOG);
    let others: Vec<_> = (0..5).filter(|node| !catalog.contains(node)).collect();
    let mut shards = world.shards();
    shards.retain(|shard| others.iter().all(|node| world.voters(*shard).contains(node)));
    assert!(!shards.is_empty());
    (others, shards)
}

/// Begins a restore of a table that is there. Returns the step that ends it.
fn begin_restore(world: &mut World, name: &str) -> Op {
    let old = create(world, name);
    let (tables_version, tables) =
        (world.map().unwrap().tables.version, vec![(old.name, old.spec, old.rate)]);
    let begin = RestoreStep::Begin { key: 7, tables_version, tables };
    insist(world, ShardId::CATALOG, &Op::Restore(begin));
    mark_loaded(world);
    Op::Restore(RestoreStep::Finish { key: 7 })
}

/// The step before the last of the restore with key 7.
pub(crate) fn mark_loaded(world: &mut World) {
    world.eventually(|world| {
        world.map().unwrap().tables.staged_by(7).next().map(drop).ok_or("no table is staged".into())
    });
    let tables_version = world.map().unwrap().tables.version;
    for shard in world.shards() {
        insist(world, shard, &Op::MarkLoaded { shard, key: 7, tables_version });
    }
}

/// The catalog goes back to before a table, and goes its own way for so many reigns.
fn go_another_way(world: &mut World, reigns: usize) {
    let apart = apart_from_the_catalog(world);
    forget_table(world, reigns, |world| {
        let table = create(world, "forgotten");
        fill(world, &table, 3);
        table
    });
    let table = world.map().unwrap().tables.named("forgotten").unwrap().id;
    for shard in apart.1 {
        let replica = world.leader(shard).and_then(|leader| world.replica(leader, shard)).unwrap();
        assert!(replica.rows_of(table) == 3, "recover has dropped rows that shard {shard} held");
    }
}

fn forget_table(world: &mut World, reigns: usize, make: impl FnOnce(&mut World) -> Table) {
    forget_table_and(world, make, |_| (), reigns);
}

/// The catalog does `first` as soon as it has gone back. The operator keeps the true line if a node has it, unless the story
/// names another, and otherwise adopts the table.
fn forget_table_and(
    world: &mut World,
    make: impl FnOnce(&mut World) -> Table,
    first: impl FnOnce(&mut World),
    reigns: usize,
) {
    let (table, sound) = recover_two_lines(world, make, first, reigns);
    if !world.map().unwrap().tables.has_in_place(table.id) {
        assert!(sound.iter().all(|shard| !has_table(world, *shard, &table)), "a parked table is served");
        adopt(world, &table);
    }
    let later = create(world, "later");
    for shard in sound {
        await_tables(world, shard);
        assert!(has_table(world, shard, &later));
        assert!(has_table(world, shard, &table), "recover has dropped a table that a shard held");
    }
    let map = world.map().unwrap();
    assert!(
        map.tables.visible().any(|it| it.id == table.id),
        "a restored table is staged again, and will be dropped"
    );
}

/// Returns the table that was made, and the shards that have followed its line.
fn recover_two_lines(
    world: &mut World,
    make: impl FnOnce(&mut World) -> Table,
    first: impl FnOnce(&mut World),
    reigns: usize,
) -> (Table, Vec<ShardId>) {
    let (catalog, (others, sound)) = (world.voters(ShardId::CATALOG), apart_from_the_catalog(world));
    let disks = save(world, &catalog);
    let table = make(world);
    sound.iter().for_each(|shard| await_tables(world, *shard));
    let true_map = world.map().unwrap();
    world.kept_line.get_or_insert(others[1]);

    hide_from_workers(world, &[0, 1, 2, 3, 4]);
    world.expect_rollback(false);
    others.iter().for_each(|node| world.crash(*node));
    reboot_onto(world, disks);
    first(world);
    for nth in 0.. {
        let map = world.map().unwrap();
        if map.version > true_map.version && map.tables.version > true_map.tables.version {
            break;
        }
        create(world, &format!("new {nth}"));
    }
    pass_reigns(world, reigns);

    others.iter().for_each(|node| world.start(*node));
    world.run_for(ms(10_000));
    // Each of the two is away in turn, so that the lead goes round.
    for node in others {
        world.crash(node);
        world.run_for(ms(2000));
        world.start(node);
        world.run_for(ms(5000));
    }
    assert!(sound.iter().all(|shard| has_table(world, *shard, &table)), "a sound shard has dropped a table");
    assert!(has_halted(world, ShardId::CATALOG), "the loss goes unnoticed");

    world.see_rollback_through();
    (table, sound)
}

/// It waits until the catalog has given up a restore of that table, if it takes it for staged.
fn adopt(world: &mut World, table: &Table) {
    if let Some(key) = world.map().unwrap().tables.get(table.id).and_then(|it| it.staged) {
        insist(world, ShardId::CATALOG, &Op::Restore(RestoreStep::Abandon { key }));
    }
    create(world, "meanwhile");
    world.shards().into_iter().for_each(|shard| await_tables(world, shard));
    let parked = world.status().unwrap().parked.into_iter().find(|it| it.table.id == table.id);
    let parked = parked.expect("recover has dropped a table that a shard held");
    let is_taken = world.map().unwrap().tables.named(&table.name).is_some();
    let name = if is_taken { "adopted".into() } else { table.name.clone() };
    let ruling = parked.adoption(Table { name, ..parked.table.clone() }, true).unwrap();
    rule(world, ruling);
}

pub(crate) fn rule(world: &mut World, ruling: Ruling) {
    let tables_version = world.map().unwrap().tables.version;
    assert_eq!(insist(world, ShardId::CATALOG, &Op::Rule { tables_version, ruling }), Answer::Done);
    world.shards().into_iter().for_each(|shard| await_tables(world, shard));
}

#[test]
fn a_shard_drops_no_table_for_a_catalog_that_has_gone_another_way() {
    tell(five_nodes, |world| go_another_way(world, 0));
}

#[test]
fn a_shard_parks_a_table_if_the_operator_keeps_the_other_line() {
    tell(five_nodes, |world| {
        world.kept_line = Some(world.voters(ShardId::CATALOG)[0]);
        go_another_way(world, 0);
    });
}

/// Returns a table with three rows in a shard, which has parked it.
pub(crate) fn park(world: &mut World) -> (Table, ShardId) {
    world.kept_line = Some(world.voters(ShardId::CATALOG)[0]);
    let make = |world: &mut World| {
        let table = create(world, "parked");
        fill(world, &table, 3);
        table
    };
    let (table, sound) = recover_two_lines(world, make, |_| (), 0);
    await_tables(world, sound[0]);
    (table, sound[0])
}

/// Whether the shard serves the table, and how many rows each of its replicas has.
pub(crate) fn holding(world: &mut World, shard: ShardId, table: &Table) -> (bool, Vec<u64>) {
    world.run_for(ms(2000));
    let rows = |node: &usize| world.replica(*node, shard).unwrap().rows_of(table.id);
    let rows = world.voters(shard).iter().map(rows).collect();
    (has_table(world, shard, table), rows)
}

#[test]
fn a_shard_parks_a_table_before_an_upgrade_is_finalized() {
    let stage = |plan: &mut Plan| {
        five_nodes(plan);
        plan.limits.levels = Levels::new(1, 2);
    };
    tell(stage, |world| {
        for node in world.running() {
            assert!(world.restart_as(node, Levels::new(2, 3)));
            world.settle();
        }
        let (table, shard) = park(world);
        assert_eq!(world.map().unwrap().level.0, 2);
        assert_eq!(holding(world, shard, &table), (false, vec![3; 3]));
        let node = world.voters(shard)[0];
        assert!(!world.restart_as(node, Levels::new(1, 2)), "the old release opens the parked rows");
        assert!(world.restart_as(node, Levels::new(2, 3)));
    });
}

/// No seed gives two lines one ID, so an adoption puts the other table into the map.
#[test]
fn a_table_with_a_parked_ones_id_gets_none_of_its_rows() {
    tell(five_nodes, |world| {
        let (parked, shard) = park(world);
        let other =
            Table { name: "other".into(), spec: TableSpec { seed: 1, ..parked.spec }, ..parked.clone() };
        rule(world, Ruling::Adopt(other.clone().into()));
        assert_eq!(holding(world, shard, &other), (false, vec![3; 3]), "the two tables are mixed");
        assert_eq!(world.status().unwrap().parked[0].blocks.as_deref(), Some("other"));

        rule(world, Ruling::Discard(parked.id));
        assert_eq!(holding(world, shard, &other), (true, vec![0; 3]));
        let node = world.voters(shard)[0];
        world.crash(node);
        world.start(node);
        world.settle();
        assert_eq!(
            holding(world, shard, &other),
            (true, vec![0; 3]),
            "a restart brings the parked rows back"
        );
    });
}

#[test]
fn a_shard_drops_no_table_for_a_map_that_has_forgotten_where_it_went_another_way() {
    tell(five_nodes, |world| go_another_way(world, MANY_REIGNS));
}

#[test]
fn recover_keeps_a_restored_table_that_the_catalog_takes_for_staged() {
    for reigns in [0, MANY_REIGNS] {
        tell(five_nodes, |world| {
            let finish = begin_restore(world, "restored");
            forget_table(world, reigns, |world| {
                insist(world, ShardId::CATALOG, &finish);
                world.map().unwrap().tables.named("restored").unwrap().clone()
            });
        });
    }
}

/// A snapshot has fewer rows than the table that went on from it, which is gone from the shards that saw the restore end.
#[test]
fn a_restored_table_does_not_lose_its_name_to_what_is_left_of_the_old_one() {
    tell(five_nodes, |world| {
        let finish = begin_restore(world, "restored");
        let tables = world.map().unwrap().tables.clone();
        let staged = tables.staged_by(7).next().unwrap();
        fill(world, tables.named("restored").unwrap(), 20);
        fill(world, staged, 1);
        forget_table(world, 0, |world| {
            // The shards that this node shares with two of the catalog's will be left with no trace of the last step.
            world.crash(apart_from_the_catalog(world).0[0]);
            insist(world, ShardId::CATALOG, &finish);
            staged.clone()
        });
        let named = world.map().unwrap().tables.named("restored").map(|table| table.id);
        assert_eq!(named, Some(staged.id), "the name leads to a part of the old table");
        for shard in world.shards() {
            let replica = world.leader(shard).and_then(|leader| world.replica(leader, shard)).unwrap();
            assert!(replica.rows_of(staged.id) == 1, "shard {shard} has lost a restored row");
        }
    });
}

/// The line of maps that sets `0.5` gives it the higher version. The operator keeps the other.
fn set_a_rate_on_each_side_of_a_rollback(earlier: f32, later: f32) {
    tell(five_nodes, |world| {
        let table = create(world, "slowed");
        world.kept_line = (later == 0.25).then(|| world.voters(ShardId::CATALOG)[0]);
        let set = |world: &mut World, lr| {
            if lr == 0.5 {
                create(world, "between");
            }
            let op = Op::SetRate { id: table.id, version: table.version, rate: Rate::chosen(lr) };
            insist(world, ShardId::CATALOG, &op);
            world.run_for(ms(1000));
            assert_eq!(world.map().unwrap().tables.named("slowed").unwrap().rate, Rate::chosen(lr));
        };
        let before = |world: &mut World| {
            set(world, earlier);
            table.clone()
        };
        forget_table_and(world, before, |world| set(world, later), 0);
        let kept = world.map().unwrap().tables.named("slowed").map(|table| table.rate);
        assert_eq!(kept, Some(Rate::chosen(0.25)), "a rate is kept for its version");
    });
}

#[test]
fn recover_keeps_the_rate_that_was_set_after_a_rollback() {
    set_a_rate_on_each_side_of_a_rollback(0.5, 0.25);
}

#[test]
fn recover_offers_the_rate_from_before_a_rollback_though_its_version_is_lower() {
    set_a_rate_on_each_side_of_a_rollback(0.25, 0.5);
}

#[test]
fn a_shard_that_has_missed_more_reigns_than_a_map_remembers_takes_its_tables() {
    tell(five_nodes, |world| {
        let (others, shards) = apart_from_the_catalog(world);
        let dropped = create(world, "dropped");
        await_tables(world, shards[0]);
        others.iter().for_each(|node| world.crash(*node));
        insist(world, ShardId::CATALOG, &Op::DropTable { id: dropped.id });
        pass_reigns(world, MANY_REIGNS);
        let new = create(world, "new");
        others.iter().for_each(|node| world.start(*node));
        await_tables(world, shards[0]);
        assert!(has_table(world, shards[0], &new) && !has_table(world, shards[0], &dropped));
    });
}

#[test]
fn a_shard_takes_a_table_without_the_catalog_from_the_first_map_that_has_forgotten_its_last() {
    tell(five_nodes, |world| {
        let (catalog, (_, shards)) = (world.voters(ShardId::CATALOG), apart_from_the_catalog(world));
        create(world, "first");
        let first = world.map().unwrap().claim().position;
        for nth in 1.. {
            let grace = Some(ms(3_600_000 + nth));
            insist(world, ShardId::CATALOG, &Op::SetRepairs { paused: None, grace });
            let leader = world.leader(ShardId::CATALOG).expect("it has just answered");
            let reigns = world.map().unwrap().lineage.reigns_since(first);
            world.crash(leader);
            world.start(leader);
            if reigns == Some(REMEMBERED_REIGNS - 1) {
                break;
            }
        }
        world.run_for(ms(5000));
        let new = create(world, "new");
        world.run_for(ms(50));
        let map = world.map().unwrap();
        assert!(map.lineage.has_forgotten(first));
        catalog.iter().for_each(|node| world.crash(*node));
        let (shard, tables_version) = (shards[0], map.tables.version);
        insist(world, shard, &Op::AwaitTables { shard, tables_version });
        assert!(has_table(world, shard, &new));
        catalog.iter().for_each(|node| world.start(*node));
    });
}

/// The catalog is lost, and the shard's last replica has been away since before a drop, and for more reigns than a map remembers.
fn recover_from_a_replica_that_has_missed_a_drop(newest_level: u16) {
    let stage = |plan: &mut Plan| {
        five_nodes(plan);
        (plan.settings.shards, plan.limits.levels) = (1, Levels::new(1, newest_level));
    };
    tell(stage, |world| {
        // `recover` wants this release on the nodes. The cluster stays at its level.
        for node in world.running().into_iter().filter(|_| newest_level < Levels::OURS.newest.0) {
            assert!(world.restart_as(node, Levels::OURS));
            world.settle();
        }
        let (table, voters, catalog) =
            (create(world, "dropped"), world.voters(SHARD), world.voters(ShardId::CATALOG));
        let pick = |is_voter| {
            (0..5).filter(|it| voters.contains(it) == is_voter).min_by_key(|it| catalog.contains(it)).unwrap()
        };
        let (away, witness) = (pick(true), pick(false));
        fill(world, &table, 1);
        world.run_for(ms(1000));
        world.crash(away);
        insist(world, ShardId::CATALOG, &Op::DropTable { id: table.id });
        pass_reigns(world, MANY_REIGNS);
        let lost = Vec::from_iter((0..5).filter(|it| ![away, witness].contains(it)));
        lost.iter().for_each(|node| world.crash(*node));
        world.start(away);
        world.run_for(ms(5000));

        let (map, reports, options) =
            (world.map().unwrap(), world.reports(), RecoveryOptions::forcing(ShardId::CATALOG));
        assert!(reports.values().any(|it| !it.stray_tables.is_empty()));
        let (plan, map) = RecoveryPlan::draw_among(&map, &[], std::slice::from_ref(&reports), &options);
        assert!(plan.lines.parked.contains_key(&table.id), "the plan does not name the table");
        world.allow_halts();
        world.restart_group(plan.restarts[0].clone(), &map);
        world.run_for(ms(3000));
        let recovered = world.map().unwrap();
        assert!(recovered.claim().history != map.claim().history);
        assert!(recovered.tables.get(table.id).is_none(), "a dropped table returns");
        lost.iter().for_each(|node| world.start(*node));
    });
}

#[test]
fn recover_brings_back_no_table_that_has_a_tombstone() {
    recover_from_a_replica_that_has_missed_a_drop(Levels::OURS.newest.0);
}

#[test]
fn recover_brings_back_no_table_whose_drop_has_left_no_tombstone() {
    recover_from_a_replica_that_has_missed_a_drop(1);
}
