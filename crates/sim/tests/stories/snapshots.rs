//! Cuts under load and faults, and the last step of a restore.

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{
    Answer, CutFate, CutStep, Decline, MAX_STALENESS, Op, Phase, Refusal, RestoreStep, ShardId, SignedClaim,
};
use embedps_sim::{DiskHealth, Plan, World};
use embedps_table::{Cursor, Init, Optimizer, TableId, TableSpec};
use embedps_table::{Rate, batch::Page};

use crate::{SHARD, cast, tell};

/// Asks the group's leader until it answers.
pub(crate) fn insist(world: &mut World, group: ShardId, op: &Op) -> Answer {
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
        match world.ask(node, Op::Scan { shard: SHARD, claims: [claim].into(), from, then: Vec::new(), cut })
        {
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
    let stage = |plan: &mut Plan| {
        (plan.limits.checkpoint_period, plan.limits.piece_bytes) = (Duration::from_millis(300), 128);
    };
    tell(stage, |world| {
        let tables: Vec<_> = world.map().unwrap().tables.tables.iter().map(|table| table.id).collect();
        let read_all = |world: &mut World, node, claim| {
            tables.iter().map(|table| read(world, node, *table, claim)).collect::<Option<Vec<_>>>()
        };
        for round in 0..6 {
            let cut = |key| {
                let take = Op::Cut { shard: SHARD, step: CutStep::Take { key, tables: tables.clone() } };
                let Answer::Saved { claim, .. } = insist(world, SHARD, &take) else { panic!("no claim") };
                world.run_for(Duration::from_millis(200));
                (key, claim)
            };
            let cuts = [0, 1, 2, 3].map(cut);

            // It replays the cuts' entries over a checkpoint.
            let nodes = cast(world);
            let victim = nodes[round % 3];
            world.crash(victim);
            world.start(victim);
            world.run_for(Duration::from_secs(1));
            for (key, claim) in cuts {
                let first = read_all(world, nodes[(round + 1) % 3], claim).expect("a cut is lost");
                assert!(first.iter().any(|rows| !rows.is_empty()));
                for node in nodes {
                    let rows = read_all(world, node, claim);
                    assert!(rows.is_some() || node == victim, "n{node} has lost a cut");
                    assert!(rows.is_none_or(|rows| rows == first), "a cut is served wrongly");
                }
                insist(
                    world,
                    SHARD,
                    &Op::Cut { shard: SHARD, step: CutStep::Advance { key, to: Cursor::END } },
                );
                world.run_for(MAX_STALENESS);
                assert!(nodes.iter().all(|node| read_all(world, *node, claim).is_none()), "a cut is kept");
            }
        }
    });
}

#[test]
fn a_hung_or_full_disk_loses_a_cut_on_its_own_replica_and_no_spool_outlives_its_cut() {
    for (health, fate) in [(DiskHealth::Hung, CutFate::SlowDisk), (DiskHealth::Cramped, CutFate::FullDisk)] {
        let stage = |plan: &mut Plan| {
            (plan.settings.shards, plan.settings.durability) = (1, embedps_protocol::Durability::Memory);
            (plan.limits.overdraft_bytes, plan.workload.model_rows) = (16_000, 2000);
        };
        tell(stage, |world| {
            world.run_for(Duration::from_secs(10));
            let tables: Vec<_> = world.map().unwrap().tables.tables.iter().map(|table| table.id).collect();
            let take = Op::Cut { shard: SHARD, step: CutStep::Take { key: 7, tables: tables.clone() } };
            let Answer::Saved { claim, .. } = insist(world, SHARD, &take) else { panic!("no claim") };
            let nodes @ [leader, victim, other] = cast(world);
            assert!(world.run_until(Duration::from_secs(10), |world| world.spooled_bytes(victim) > 0));
            world.set_disk(victim, health);
            world.run_for(Duration::from_secs(10));
            world.set_disk(victim, DiskHealth::Sound);

            let writers = Op::CutWriters { shard: SHARD, key: 7, index: claim.claim.position.index, skip: 0 };
            let declines = nodes.map(|node| world.ask(node, writers.clone()).unwrap().err());
            assert_eq!(declines, [None, Some(Decline::NoCut(fate)), None]);
            for table in tables {
                let [rows, others] = [leader, other].map(|node| read(world, node, table, claim));
                assert!(rows.is_some() && rows == others, "a cut is lost, or served wrongly");
            }
            assert_eq!(nodes.map(|node| world.spooled_bytes(node) > 0), [true, false, true]);
            let are_gone = |world: &World| nodes.iter().all(|node| world.spooled_bytes(*node) == 0);
            assert!(world.run_until(Duration::from_secs(120), are_gone), "an abandoned cut keeps its spool");
        });
    }
}

#[test]
fn the_lease_of_a_cut_stands_still_while_its_shard_has_no_leader() {
    tell(
        |_| {},
        |world| {
            let (map, lease) = (world.map().unwrap(), world.map().unwrap().settings.lease());
            let table = map.tables.tables[0].id;
            let take = Op::Cut { shard: SHARD, step: CutStep::Take { key: 7, tables: vec![table] } };
            let Answer::Saved { claim, .. } = insist(world, SHARD, &take) else { panic!("no claim") };
            let [leader, survivor, other] = cast(world);
            let rows = read(world, survivor, table, claim).expect("it has taken the cut");
            [leader, other].into_iter().for_each(|node| world.crash(node));
            world.run_for(lease * 2);
            [leader, other].into_iter().for_each(|node| world.start(node));
            assert!(
                read(world, survivor, table, claim) == Some(rows),
                "a cut that nobody could renew is given up"
            );
            world.run_for(lease * 2);
            assert!(read(world, survivor, table, claim).is_none(), "an abandoned cut is kept");
        },
    );
}

#[test]
fn a_late_copy_of_the_request_for_a_cut_leaves_it_as_it_is() {
    tell(
        |_| {},
        |world| {
            let table = world.map().unwrap().tables.tables[0].id;
            let take = Op::Cut { shard: SHARD, step: CutStep::Take { key: 7, tables: vec![table] } };
            let Answer::Saved { claim, .. } = insist(world, SHARD, &take) else { panic!("no claim") };
            let nodes = cast(world);
            let rows = read(world, nodes[0], table, claim).expect("the leader has taken the cut");
            world.tell_as(nodes[1], true, take.clone());
            world.run_for(Duration::from_secs(1));
            let again = insist(world, SHARD, &take);
            assert!(matches!(again, Answer::Saved { claim: it, .. } if it == claim), "the cut is replaced");
            for node in nodes {
                assert!(read(world, node, table, claim).as_ref() == Some(&rows), "the cut is replaced");
            }
        },
    );
}

#[test]
fn a_replica_that_was_being_built_at_a_cut_does_not_serve_it() {
    tell(
        |plan| plan.limits.copy_bytes_per_s = 8000,
        |world| {
            let tables: Vec<_> = world.map().unwrap().tables.tables.iter().map(|table| table.id).collect();
            let [leader, rebuilt, _] = cast(world);
            world.wipe(rebuilt);
            world.start(rebuilt);
            let is_copying = |world: &World| {
                world.replica(rebuilt, SHARD).is_some_and(|it| it.phase == Phase::Copying && it.row_bytes > 0)
            };
            assert!(world.run_until(Duration::from_secs(30), is_copying));
            let take = Op::Cut { shard: SHARD, step: CutStep::Take { key: 7, tables: tables.clone() } };
            let Answer::Saved { claim, .. } = insist(world, SHARD, &take) else { panic!("no claim") };
            world.settle();
            for table in tables {
                let expected = read(world, leader, table, claim).expect("the leader has taken the cut");
                let rows = read(world, rebuilt, table, claim);
                assert!(rows.is_none_or(|rows| rows == expected), "a cut is served wrongly");
            }
        },
    );
}

#[test]
fn no_replica_serves_a_replaced_table_once_its_shard_has_confirmed_the_restore() {
    tell(
        |_| {},
        |world| {
            let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            let create = Op::CreateTable { name: "restored".into(), spec: Box::new(spec) };
            let Answer::Table { table: old, .. } = insist(world, ShardId::CATALOG, &create) else { panic!() };
            while world.map().unwrap().tables.staged_by(7).next().is_none() {
                let (tables_version, tables) =
                    (world.map().unwrap().tables.version, vec![(old.name.clone(), spec, Rate::chosen(1.0))]);
                let begin = RestoreStep::Begin { key: 7, tables_version, tables };
                insist(world, ShardId::CATALOG, &Op::Restore(begin));
            }
            let early = Op::AwaitTables { shard: SHARD, tables_version: u64::MAX };
            let answer = world.ask(cast(world)[0], early);
            assert!(answer == Some(Err(Decline::Behind)), "a shard confirms tables that it lacks");

            crate::tables::mark_loaded(world);
            insist(world, ShardId::CATALOG, &Op::Restore(RestoreStep::Finish { key: 7 }));
            let tables_version = world.map().unwrap().tables.successor(&old).unwrap().version;
            insist(world, SHARD, &Op::AwaitTables { shard: SHARD, tables_version });
            world.run_for(MAX_STALENESS);
            for node in cast(world) {
                let from = Cursor { table: old.id, hash: 0 };
                let answer = world.ask(
                    node,
                    Op::Scan { shard: SHARD, claims: [].into(), from, then: Vec::new(), cut: None },
                );
                assert_eq!(answer, Some(Ok(Answer::Refused(Refusal::TableDropped(old.id)))));
            }
        },
    );
}
