//! Tables that are altered while a replica is rebuilt.

use embedps_protocol::{Answer, Op, ShardId};
use embedps_sim::{Plan, ms};
use embedps_table::{Alteration, Aspects, Capacity, Eviction, Init, Optimizer, TableEdit, TableSpec};

use crate::handovers::ask_leader;
use crate::{SHARD, cast, tell};

/// The copy takes a few seconds. Each second, an empty table is given the next of these `max_rows`.
fn assert_is_rebuilt_among(sizes: [u64; 2]) {
    let stage = |plan: &mut Plan| {
        (plan.settings.shards, plan.workload.model_rows) = (1, 5000);
        (plan.limits.piece_bytes, plan.limits.copy_bytes_per_s) = (1 << 10, 16_000);
    };
    tell(stage, |world| {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let create = Op::CreateTable { name: "bounded".into(), spec: spec.into() };
        let Answer::Table { table, .. } = ask_leader(world, ShardId::CATALOG, &create) else { panic!() };
        world.run_for(ms(10_000));
        let [.., copier] = cast(world);
        world.wipe(copier);
        world.start(copier);
        for max_rows in sizes.repeat(30) {
            let model = TableSpec { capacity: Some(Capacity { max_rows, evict: Eviction::Lru }), ..spec };
            let aspects = Aspects { lifetime: true, ..Aspects::NONE };
            let edit = TableEdit::Alter(Alteration { aspects, model }.into());
            let version = world.map().unwrap().tables.get(table.id).unwrap().version;
            ask_leader(world, ShardId::CATALOG, &Op::EditTable { id: table.id, version, edit });
            world.run_for(ms(1000));
            if world.replica(copier, SHARD).is_some_and(|it| it.whole) {
                return;
            }
        }
        panic!("the replica is not rebuilt after a minute");
    });
}

#[test]
fn a_replica_is_rebuilt_among_alterations_that_change_nothing() {
    assert_is_rebuilt_among([3000, 3000]);
}

/// Open bug: Altering a lifetime can restart every rebuild.
#[test]
#[should_panic(expected = "is not rebuilt")]
fn a_replica_is_rebuilt_however_often_a_lifetime_is_altered() {
    assert_is_rebuilt_among([3000, 20_000]);
}
