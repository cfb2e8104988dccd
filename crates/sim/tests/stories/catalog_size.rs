//! A large cluster's catalog has five replicas, whatever its shards have.

use embedps_protocol::{Answer, Op, ShardId};
use embedps_sim::{World, ms};
use embedps_table::{Init, Optimizer, TableSpec};

use crate::handovers::ask_leader;
use crate::tell;

fn create(world: &mut World, name: &str) {
    let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0).into();
    let answer = ask_leader(world, ShardId::CATALOG, &Op::CreateTable { name: name.into(), spec });
    assert!(matches!(answer, Answer::Table { .. }), "{answer:?}");
}

#[test]
fn a_cluster_that_has_grown_large_outlasts_two_lost_replicas_of_its_catalog() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (6, 1),
        |world| {
            (6..15).for_each(|_| _ = world.add_node());
            world.run_for(ms(3000));
            world.settle();
            let shard = world.voters(crate::SHARD);
            let mut voters = world.voters(ShardId::CATALOG);
            assert_eq!(voters.len(), 5);
            create(world, "before");
            voters.sort_by_key(|node| shard.contains(node));
            world.destroy(voters[0]);
            world.power_off(voters[1]);
            create(world, "without two");
            world.start(voters[1]);
            world.settle();
            assert_eq!(world.voters(ShardId::CATALOG).len(), 5);
            let map = world.map().unwrap();
            assert!(["before", "without two"].iter().all(|name| map.tables.named(name).is_some()));
        },
    );
}

#[test]
fn a_cluster_that_is_drained_to_three_nodes_keeps_its_catalog() {
    tell(
        |plan| plan.nodes = 15,
        |world| {
            assert_eq!(world.voters(ShardId::CATALOG).len(), 5);
            for node in 3..15 {
                world.drain(node);
                world.settle();
            }
            assert_eq!(world.voters(ShardId::CATALOG).len(), 3);
            create(world, "after");
        },
    );
}

#[test]
fn a_catalog_of_five_that_has_lost_its_majority_regrows_after_recover() {
    tell(
        |plan| (plan.nodes, plan.settings.shards) = (15, 1),
        |world| {
            create(world, "before");
            let lost = world.voters(ShardId::CATALOG)[..3].to_vec();
            lost.iter().for_each(|node| world.wipe(*node));
            world.expect_refusal();
            lost.iter().for_each(|node| world.start(*node));
            world.recover();
            world.settle();
            assert_eq!(world.voters(ShardId::CATALOG).len(), 5);
            assert!(world.map().unwrap().tables.named("before").is_some());
        },
    );
}
