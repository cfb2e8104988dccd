//! Tables that are altered while a replica is rebuilt.

use embedps_protocol::{Answer, Decline, Op, ShardId};
use embedps_sim::{Plan, World, ms};
use embedps_table::{
    Alteration, Aspects, Capacity, Eviction, Init, Optimizer, TableEdit, TableId, TableSpec,
};

use crate::handovers::ask_leader;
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

/// Each second, the table is given the next of these lifetimes. Returns how often that was put off.
fn rebuild_among(world: &mut World, id: TableId, models: [TableSpec; 2]) -> usize {
    world.run_for(ms(10_000));
    let ([.., copier], mut put_off) = (cast(world), 0);
    world.wipe(copier);
    world.start(copier);
    for model in models.repeat(30) {
        let aspects = Aspects { lifetime: true, ..Aspects::NONE };
        let edit = TableEdit::Alter(Alteration { aspects, model }.into());
        ask_leader(world, ShardId::CATALOG, &Op::LatestMap { have: 0 });
        let version = world.map().unwrap().tables.get(id).unwrap().version;
        match world.ask(world.leader(ShardId::CATALOG).unwrap(), Op::EditTable { id, version, edit }) {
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
    let bounded =
        |max_rows| TableSpec { capacity: Some(Capacity { max_rows, evict: Eviction::Lru }), ..SPEC };
    tell(slow_copies, |world| {
        let id = create(world);
        assert_eq!(rebuild_among(world, id, [3000, 20_000].map(bounded)), 0);
    });
}

#[test]
fn a_replica_is_rebuilt_however_often_its_largest_table_is_altered() {
    const ROWS: u32 = 6000;
    tell(slow_copies, |world| {
        let (id, open) = (create(world), Op::OpenSession { shard: SHARD, key: 7 });
        let Answer::Session(session) = ask_leader(world, SHARD, &open) else { panic!() };
        let mut batch = embedps_table::batch::header(id, 1, ROWS).to_vec();
        batch.extend((0..u64::from(ROWS)).flat_map(u64::to_le_bytes));
        batch.extend(1f32.to_le_bytes().repeat(ROWS as usize));
        let tag = embedps_protocol::PushTag { session, sequence: 0, answered_below: 0 };
        let (claims, batch) = (Default::default(), batch.into());
        let push = Op::Push { shard: SHARD, tag, writer: None, claims, tables_version: id.0, batch };
        assert!(matches!(ask_leader(world, SHARD, &push), Answer::Saved { .. }));
        rebuild_among(world, id, [TableSpec { expire_after_s: Some(9999), ..SPEC }, SPEC]);
    });
}
