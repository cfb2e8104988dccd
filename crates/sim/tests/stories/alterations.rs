//! Tables that are altered while a replica is rebuilt, a checkpoint is written or a shard is split, or while they are large.

use embedps_protocol::{Answer, Decline, Durability, Op, PushTag, ShardId};
use embedps_sim::{Moment, Plan, World, ms};
use embedps_table::{
    Alteration, Aspects, Capacity, Eviction, Init, Optimizer, TableEdit, TableId, TableSpec,
};

use crate::handovers::ask_leader;
use crate::rollbacks::hide_from_workers;
use crate::{SHARD, cast, tell};

/// The copy takes a few seconds.
fn slow_copies(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.model_rows) = (1, 5000);
    (plan.limits.piece_bytes, plan.limits.copy_bytes_per_s) = (1 << 10, 16_000);
}

const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

fn create(world: &mut World) -> TableId {
    let create = Op::CreateTable { name: "altered".into(), spec: SPEC.into() };
    let Answer::Table { table, .. } = ask_leader(world, ShardId::CATALOG, &create) else { panic!() };
    table.id
}

fn bounded(max_rows: u64) -> TableSpec {
    TableSpec { capacity: Some(Capacity { max_rows, evict: Eviction::Lru }), ..SPEC }
}

fn alteration(world: &World, id: TableId, model: TableSpec) -> Op {
    let aspects = Aspects { lifetime: true, ..Aspects::NONE };
    let version = world.map().unwrap().tables.get(id).unwrap().version;
    Op::EditTable { id, version, edit: TableEdit::Alter(Alteration { aspects, model }.into()) }
}

fn alter(world: &mut World, id: TableId, model: TableSpec) -> Option<Result<Answer, Decline>> {
    world.ask(world.leader(ShardId::CATALOG).unwrap(), alteration(world, id, model))
}

/// Each second, the table is given the next of these lifetimes. Returns how often that was put off.
fn rebuild_among(world: &mut World, id: TableId, models: [TableSpec; 2]) -> usize {
    world.run_for(ms(10_000));
    let ([.., copier], mut put_off) = (cast(world), 0);
    world.wipe(copier);
    world.start(copier);
    for model in models.repeat(30) {
        match alter(world, id, model) {
            Some(Ok(Answer::Edited { .. })) => {}
            Some(Err(Decline::Busy)) => put_off += 1,
            other => panic!("{other:?}"),
        }
        world.run_for(ms(1000));
        if world.replica(copier, SHARD).is_some_and(|it| it.whole) {
            return put_off;
        }
    }
    panic!("the replica is not rebuilt after a minute");
}

#[test]
fn a_rebuild_and_the_alterations_of_an_empty_table_do_not_hold_each_other_up() {
    tell(slow_copies, |world| {
        let id = create(world);
        assert_eq!(rebuild_among(world, id, [3000, 20_000].map(bounded)), 0);
    });
}

fn create_with_rows(world: &mut World, rows: u64) -> TableId {
    let id = create(world);
    fill(world, id, rows);
    id
}

fn fill(world: &mut World, id: TableId, rows: u64) {
    const PUSH_ROWS: u64 = 2000;
    let open = Op::OpenSession { shard: SHARD, key: 7 };
    let Answer::Session(session) = ask_leader(world, SHARD, &open) else { panic!() };
    for sequence in 0..rows / PUSH_ROWS {
        let mut batch = embedps_table::batch::header(id, 1, PUSH_ROWS as u32).to_vec();
        batch.extend((0..PUSH_ROWS).flat_map(|nth| (sequence * PUSH_ROWS + nth).to_le_bytes()));
        batch.extend(1f32.to_le_bytes().repeat(PUSH_ROWS as usize));
        let tag = PushTag { session, sequence, answered_below: sequence };
        let (claims, batch) = (Default::default(), batch.into());
        let push = Op::Push { shard: SHARD, tag, writer: None, claims, tables_version: id.0, batch };
        assert!(matches!(ask_leader(world, SHARD, &push), Answer::Saved { .. }));
    }
}

#[test]
fn a_replica_is_rebuilt_however_often_its_largest_table_is_altered() {
    tell(slow_copies, |world| {
        let id = create_with_rows(world, 6000);
        let put_off = rebuild_among(world, id, [TableSpec { expire_after_s: Some(9999), ..SPEC }, SPEC]);
        assert!(put_off > 0, "the copy is too quick for this story");
        world.run_for(ms(2000));
        assert!(matches!(alter(world, id, bounded(9000)), Some(Ok(_))), "the table stays pinned");
    });
}

fn slow_splits(plan: &mut Plan) {
    *plan = plan.clone().splitting(true);
    slow_copies(plan);
    (plan.workload.model_rows, plan.settings.grace) = (40, ms(600_000));
    plan.limits.checkpoint_period = ms(10_000);
}

/// Gives the table an expiry, or takes it away. Returns whether that was put off.
fn is_alteration_put_off(world: &mut World, id: TableId) -> bool {
    let expire_after_s = world.map().unwrap().tables.get(id).unwrap().spec.expire_after_s.xor(Some(9999));
    let answer = alter(world, id, TableSpec { expire_after_s, ..SPEC });
    assert!(matches!(answer, Some(Ok(_) | Err(Decline::Busy))), "{answer:?}");
    world.run_for(ms(1000));
    answer == Some(Err(Decline::Busy))
}

#[test]
fn a_shard_is_split_however_often_a_table_is_altered() {
    tell(slow_splits, |world| {
        let id = create_with_rows(world, 2000);
        world.want_shards(2);
        let mut put_off = 0;
        let is_split = (0..120).any(|_| {
            put_off += usize::from(is_alteration_put_off(world, id));
            world.shards().len() == 2
        });
        assert!(is_split && put_off > 0, "{put_off} alterations were put off");
    });
}

#[test]
fn a_split_that_waits_for_a_dead_node_lets_go_of_the_table() {
    tell(slow_splits, |world| {
        let id = create(world);
        world.want_shards(2);
        world.await_moment(Moment::Filling, ms(10_000)).expect("the split begins");
        let leaders = [SHARD, ShardId::CATALOG].map(|group| world.leader(group));
        let dead = cast(world).into_iter().find(|node| !leaders.contains(&Some(*node))).unwrap();
        world.crash(dead);
        assert!((0..10).any(|_| is_alteration_put_off(world, id)), "the table is never pinned");
        assert!((0..60).any(|_| !is_alteration_put_off(world, id)), "the table stays pinned");
        assert_eq!(world.shards().len(), 1);
        world.start(dead);
    });
}

/// A checkpoint takes seconds to get through the workers' tables.
fn slow_checkpoints(plan: &mut Plan) {
    (plan.settings.shards, plan.settings.durability, plan.workload.model_rows) =
        (1, Durability::Memory, 5000);
    (plan.limits.piece_bytes, plan.limits.checkpoint_period) = (1 << 10, ms(10_000));
}

fn checkpoints(world: &World, node: usize) -> u64 {
    world.replica(node, SHARD).unwrap().checkpoints
}

#[test]
fn recover_keeps_the_rows_of_a_table_that_was_enlarged_during_the_checkpoint() {
    const ROWS: u64 = 2000;
    tell(slow_checkpoints, |world| {
        let (id, [leader, node, other]) = (create(world), cast(world));
        world.run_for(ms(10_000));
        alter(world, id, bounded(ROWS / 2)).unwrap().unwrap();
        world.run_for(ms(5000));
        assert!(world.run_until(ms(60_000), |world| !world.has_draft(node, SHARD)));
        assert!(world.run_until(ms(60_000), |world| world.has_draft(node, SHARD)));
        let before = checkpoints(world, node);
        alter(world, id, bounded(10 * ROWS)).unwrap().unwrap();
        world.run_for(ms(300));
        fill(world, id, ROWS);
        assert!(world.run_until(ms(60_000), |world| checkpoints(world, node) > before));

        recover_from_checkpoint(world, node, [leader, other]);
        assert_eq!(world.replica(node, SHARD).unwrap().rows_of(id), ROWS);
    });
}

fn recover_from_checkpoint(world: &mut World, node: usize, lost: [usize; 2]) {
    hide_from_workers(world, &[0, 1, 2]);
    world.crash(node);
    lost.into_iter().for_each(|lost| world.wipe(lost));
    world.expect_refusal();
    (0..3).for_each(|node| world.start(node));
    world.run_for(ms(10_000));
    world.recover();
    world.mend_all();
    world.settle();
}

/// The checkpoint's head has the old expiry, and by then the rows have outlived that.
#[test]
fn recover_keeps_the_rows_of_a_table_whose_expiry_was_raised_during_the_checkpoint() {
    const ROWS: u64 = 2000;
    let expiring = |seconds| TableSpec { expire_after_s: Some(seconds), ..SPEC };
    tell(slow_checkpoints, |world| {
        let (id, [leader, node, other]) = (create(world), cast(world));
        alter(world, id, expiring(1)).unwrap().unwrap();
        world.run_for(ms(15_000));
        assert!(world.run_until(ms(60_000), |world| !world.has_draft(node, SHARD)));
        assert!(world.run_until(ms(60_000), |world| world.has_draft(node, SHARD)));
        let before = checkpoints(world, node);
        fill(world, id, ROWS);
        alter(world, id, expiring(9999)).unwrap().unwrap();
        assert!(world.run_until(ms(60_000), |world| checkpoints(world, node) > before));

        recover_from_checkpoint(world, node, [leader, other]);
        world.run_for(ms(30_000));
        assert_eq!(world.replica(node, SHARD).unwrap().rows_of(id), ROWS);
    });
}

#[test]
fn checkpoints_end_however_often_their_last_table_is_altered() {
    tell(slow_checkpoints, |world| {
        let (id, [.., node], mut put_off) = (create(world), cast(world), 0);
        world.run_for(ms(10_000));
        world.slow_disk(node, ms(50));
        let goal = checkpoints(world, node) + 3;
        let have_ended = [3000, 20_000].repeat(200).into_iter().any(|max_rows| {
            put_off += usize::from(matches!(alter(world, id, bounded(max_rows)), Some(Err(Decline::Busy))));
            world.run_until(ms(300), |world| checkpoints(world, node) >= goal)
        });
        assert!(have_ended, "alterations put off checkpoints for good");
        assert!(put_off > 0, "the disk is too quick for this story");
    });
}

/// Pushes wait for each entry, so none may do work that grows with the table.
#[test]
fn no_entry_evicts_much_when_a_large_table_is_halved() {
    const ROWS: u64 = 200_000;
    tell(slow_copies, |world| {
        let (id, [leader, ..]) = (create_with_rows(world, ROWS), cast(world));
        world.run_for(ms(1000));
        let op = alteration(world, id, bounded(ROWS / 2));
        world.tell(world.leader(ShardId::CATALOG).unwrap(), op);
        let mut rows = ROWS;
        for _ in 0..1000 {
            world.run_for(ms(5));
            let before = std::mem::replace(&mut rows, world.replica(leader, SHARD).unwrap().rows_of(id));
            assert!(before - rows < ROWS / 6, "{} rows are evicted at once", before - rows);
        }
        assert_eq!(rows, ROWS / 2);
    });
}
