//! A swap that is sent again learns what became of it, or that the catalog no longer knows.

use embedps_protocol::{Answer, Op, ShardId};
use embedps_sim::{World, ms};
use embedps_table::{Init, Optimizer, TableEdit, TableSpec};

use crate::handovers::ask_leader;
use crate::tell;

fn swap(world: &World, key: u64) -> Op {
    let map = world.map().unwrap();
    let (table, edit) =
        (map.tables.named("a").unwrap(), TableEdit::KeyedSwap { name: "b".into(), key, since: map.version });
    Op::EditTable { id: table.id, version: table.version, edit }
}

fn is_applied(world: &mut World, swap: &Op) -> Option<bool> {
    let answer = ask_leader(world, ShardId::CATALOG, swap);
    world.run_for(ms(200));
    match answer {
        Answer::Edited { is_applied } => Some(is_applied),
        Answer::Refused(why) if why.to_string().contains("no longer knows") => None,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_catalog_tells_two_identical_swaps_apart_or_says_that_it_cannot() {
    tell(
        |_| (),
        |world| {
            let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            for name in ["a", "b"] {
                ask_leader(
                    world,
                    ShardId::CATALOG,
                    &Op::CreateTable { name: name.into(), spec: spec.into() },
                );
            }
            world.run_for(ms(200));
            let rivals = [0, 1].map(|key| swap(world, key));
            for key in 2..257 {
                assert_eq!(rivals.each_ref().map(|it| is_applied(world, it)), [Some(true), Some(false)]);
                assert_eq!(is_applied(world, &swap(world, key)), Some(true));
            }
            // For the loser, the winner's swap is one of 256 others.
            assert_eq!(rivals.each_ref().map(|it| is_applied(world, it)), [Some(true), None]);
            assert_eq!(is_applied(world, &swap(world, 257)), Some(true));
            assert_eq!(rivals.each_ref().map(|it| is_applied(world, it)), [None, None]);
        },
    );
}
