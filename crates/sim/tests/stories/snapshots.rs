//! Cuts under load and faults, and the last step of a restore.

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{
    Answer, CutStep, Decline, MAX_STALENESS, Op, Refusal, RestoreStep, ShardId, SignedClaim,
};
use embedps_sim::World;
use embedps_table::batch::Page;
use embedps_table::{Cursor, Init, Optimizer, TableId, TableSpec};

use crate::{SHARD, cast, short_log, tell};

/// Asks the group's leader until it answers.
fn insist(world: &mut World, group: ShardId, op: &Op) -> Answer {
    for _ in 0..200 {
        if let Some(Ok(answer)) = world.leader(group).and_then(|leader| world.ask(leader, op.clone())) {
            return answer;
        }
        world.run_for(Duration::from_millis(50));
    }
    panic!("{op:?} gets no answer");
}

/// The table's rows at the cut, in order of ID. `None` if this node does not hold the cut.
fn read(world: &mut World, node: usize, table: TableId, claim: SignedClaim) -> Option<Vec<(u64, Bytes)>> {
    let (mut rows, mut next_hash, mut tries) = (Vec::new(), Some(0), 0);
    while let Some(hash) = next_hash {
        let (from, cut) = (Cursor { table, hash }, Some(claim.claim.position.index));
        match world.ask(node, Op::Scan { shard: SHARD, claims: [claim].into(), from, cut }) {
            Some(Ok(Answer::Rows(bytes))) => {
                let page = Page::parse(&bytes).expect("a cut is served wrongly");
                let values = page.rows.values.chunks(page.rows.dim as usize).map(|row| row.concat().into());
                rows.extend(page.rows.ids.iter().copied().map(u64::from_le_bytes).zip(values));
                next_hash = page.next_hash;
            }
            Some(Err(Decline::NoCut(_))) => return None,
            other => {
                tries += 1;
                assert!(tries < 200, "n{node} does not serve: {other:?}");
                world.run_for(Duration::from_millis(50));
            }
        }
    }
    rows.sort();
    Some(rows)
}

#[test]
fn a_cut_is_the_same_on_every_replica_that_serves_it() {
    tell(short_log, |world| {
        let table = world.map().unwrap().tables.tables[0].id;
        for key in 0..12 {
            let take = Op::Cut { shard: SHARD, step: CutStep::Take { key, tables: vec![table] } };
            let Answer::Saved { claim, .. } = insist(world, SHARD, &take) else { panic!("no claim") };
            let nodes @ [leader, ..] = cast(world);
            let first = read(world, leader, table, claim).expect("the leader has taken the cut");
            assert!(!first.is_empty());

            // It replays the entry over a checkpoint, some of whose pieces may be newer.
            let victim = nodes[key as usize % 3];
            world.run_for(Duration::from_millis(40 * key));
            world.crash(victim);
            world.start(victim);
            world.run_for(Duration::from_secs(1));
            for node in nodes {
                let rows = read(world, node, table, claim);
                assert!(rows.is_some() || node == victim, "n{node} has lost the cut");
                assert!(rows.is_none_or(|rows| rows == first), "a cut is served wrongly");
            }
            insist(world, SHARD, &Op::Cut { shard: SHARD, step: CutStep::Advance { key, to: Cursor::END } });
            world.run_for(Duration::from_millis(500));
            assert!(nodes.iter().all(|node| read(world, *node, table, claim).is_none()), "a cut is kept");
        }
    });
}

#[test]
fn no_replica_serves_a_replaced_table_once_its_shard_has_confirmed_the_restore() {
    tell(
        |_| {},
        |world| {
            let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            let create = Op::CreateTable { name: "restored".into(), spec };
            let Answer::Table { table: old, .. } = insist(world, ShardId::CATALOG, &create) else { panic!() };
            while world.map().unwrap().tables.staged_by(7).next().is_none() {
                let (tables_version, tables) =
                    (world.map().unwrap().tables.version, vec![(old.name.clone(), spec, 1.0)]);
                let begin = RestoreStep::Begin { key: 7, tables_version, tables };
                insist(world, ShardId::CATALOG, &Op::Restore(Some(begin)));
            }
            let early = Op::AwaitTables { shard: SHARD, tables_version: u64::MAX };
            let answer = world.ask(cast(world)[0], early);
            assert!(answer == Some(Err(Decline::Behind)), "a shard confirms tables that it lacks");

            insist(world, ShardId::CATALOG, &Op::Restore(Some(RestoreStep::Finish { key: 7 })));
            let tables_version = world.map().unwrap().tables.successor(&old).unwrap().version;
            insist(world, SHARD, &Op::AwaitTables { shard: SHARD, tables_version });
            world.run_for(MAX_STALENESS);
            for node in cast(world) {
                let from = Cursor { table: old.id, hash: 0 };
                let answer = world.ask(node, Op::Scan { shard: SHARD, claims: [].into(), from, cut: None });
                assert_eq!(answer, Some(Ok(Answer::Refused(Refusal::TableDropped(old.id)))));
            }
        },
    );
}
