//! What the holder of a token can try.

use std::time::{Duration, Instant};

use embedps_protocol::{Answer, CutStep, Op, PushTag, Role, SessionId, ShardId, WriterOp, WriterState};
use embedps_table::{TableId, batch};

use crate::harness::{Cluster, MIB, PATIENCE, scaled};

const SHARD: ShardId = ShardId(0);

#[tokio::test]
async fn refusals_that_nobody_reads_do_not_stop_a_copy() {
    let mut cluster = Cluster::start(3, 1, 1024 * MIB).await;
    // Each refusal names the table.
    let table = cluster.create_tables(1, 255, 4).await;
    for key in 0..10 {
        let opened = cluster.insist(SHARD, Role::Train, vec![Op::OpenSession { shard: SHARD, key }]).await;
        let [Answer::Session(session)] = opened[..] else { panic!("{opened:?}") };
        let push = |sequence| Op::Push {
            writer: None,
            claims: Default::default(),
            shard: SHARD,
            tag: PushTag { session, sequence, answered_below: 0 },
            tables_version: table.version,
            batch: batch::header(table.id, 5 + sequence as u32, 0).to_vec().into(),
        };
        let answers = cluster.insist(SHARD, Role::Train, (0..4000).map(push).collect()).await;
        assert!(
            answers.iter().all(|answer| matches!(answer, Answer::Refused(_) | Answer::SessionEnded { .. }))
        );
    }
    cluster.nodes.wipe(2).unwrap();
    cluster.nodes.restart(2).unwrap();
    cluster.assert_heals().await;
    cluster.assert_serves(&table).await;
}

#[tokio::test]
async fn answers_that_nobody_reads_stay_within_the_limit() {
    let (connections, memory_bytes) = scaled((60, 256 * MIB), (200, 1_000_000_000));
    let cluster = Cluster::start(1, scaled(16, 512), memory_bytes).await;
    let table = cluster.create_tables(100, 255, 4).await;
    let mut readers = Vec::new();
    for _ in 0..connections {
        readers.push(cluster.dial(0, Role::Read).await);
    }
    for _ in 0..1000 {
        for reader in &mut readers {
            reader.send(Op::Map { have: 0, claims: Default::default() }).await;
        }
    }
    // Connections take turns, so once this one has had as many, theirs have been answered or are no longer read.
    let mut trainer = cluster.dial(0, Role::Train).await;
    for _ in 0..1000 {
        assert!(trainer.send(Op::FindLeader { shard: SHARD }).await);
        let _ = trainer.receive().await;
    }
    cluster.assert_serves(&table).await;
    cluster.assert_within_memory().await;
}

#[tokio::test]
async fn a_read_token_writes_nothing_to_a_log() {
    let cluster = Cluster::start(1, 1, 256 * MIB).await;
    let table = cluster.create_tables(1, 1, 4).await;
    cluster.assert_serves(&table).await;
    let ends = async || Vec::from_iter(cluster.report(0).await.replicas.iter().map(|it| it.last.index));
    // The catalog writes by itself a moment after a push, to record how far the shard has got.
    let (began, mut before) = (Instant::now(), Vec::new());
    while std::mem::replace(&mut before, ends().await) != before {
        assert!(began.elapsed() < PATIENCE, "the logs never come to rest");
        tokio::time::sleep(Duration::from_secs(3)).await;
    }

    for answer in cluster.insist(SHARD, Role::Read, vec![Op::Barrier { shard: SHARD }; 100]).await {
        assert!(
            matches!(answer, Answer::Saved { claim, .. } if claim.claim.position.index >= before[0]),
            "{answer:?}"
        );
    }
    for answer in cluster.insist(ShardId::CATALOG, Role::Read, vec![Op::LatestMap { have: 0 }; 100]).await {
        assert!(matches!(answer, Answer::Map(_)), "{answer:?}");
    }
    assert_eq!(ends().await, before);
}

#[tokio::test]
async fn tiny_entries_are_not_kept_by_the_hundred_thousand_for_a_node_that_is_down() {
    let mut cluster = Cluster::start(3, 1, 64 * MIB).await;
    cluster.nodes.kill(2).unwrap();
    let close = Op::CloseSession { shard: SHARD, session: SessionId { index: 0, key: 0 } };
    cluster.insist(SHARD, Role::Train, vec![close; 200_000]).await;
    let began = Instant::now();
    // That is some 120,000 of them.
    while cluster.report(0).await.log_bytes > 16 * MIB {
        assert!(began.elapsed() < PATIENCE, "they are all still there");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    cluster.nodes.restart(2).unwrap();
    cluster.assert_heals().await;
}

#[tokio::test]
async fn pulls_that_were_held_must_find_room_for_their_rows() {
    let cluster = Cluster::start(1, 1, 256 * MIB).await;
    let wide = cluster.create_tables(1, 1, 1024).await;
    let keys = [&batch::header(wide.id, 0, 1000)[..], &[0; 8000]].concat();
    let mut reader = cluster.dial(0, Role::Read).await;
    // They wait for the next table, and are all let go when it comes. If it comes too late they are declined.
    let mut tables_version = wide.version + 1;
    for _ in 0..10 {
        let pull = Op::Pull {
            shard: SHARD,
            claims: Default::default(),
            tables_version,
            hedge: false,
            keys: keys.clone().into(),
        };
        for _ in 0..200 {
            assert!(reader.send(pull.clone()).await);
        }
        assert!(reader.send(Op::FindLeader { shard: SHARD }).await);
        let mut unanswered = 200;
        while reader.receive().await != Ok(Answer::Done) {
            unanswered -= 1;
        }
        tables_version = cluster.create_tables(1, 1, 1).await.version + 1;
        for _ in 0..unanswered {
            let _ = reader.receive().await;
        }
    }
    let gathered_bytes = cluster.report(0).await.counters.pulled_rows * 4096;
    assert!(gathered_bytes < 10 * 32 * MIB, "{} MiB were gathered in ten goes", gathered_bytes / MIB);
}

#[tokio::test]
async fn a_cut_takes_no_memory_for_the_tables_that_it_named_in_vain() {
    let mut cluster = Cluster::start(3, 1, 256 * MIB).await;
    // The leader keeps the entries for it.
    cluster.nodes.kill(2).unwrap();
    // Each takes one byte in the request, and eight in memory.
    let step = CutStep::Take { key: 0, tables: vec![TableId(0); 60_000] };
    for _ in 0..100 {
        cluster.insist(SHARD, Role::Train, vec![Op::Cut { shard: SHARD, step: step.clone() }; 8]).await;
    }
    cluster.nodes.restart(2).unwrap();
    cluster.assert_within_memory().await;
}

#[tokio::test]
async fn small_questions_about_a_large_writer_stay_within_the_limit() {
    let mut cluster = Cluster::start(3, 1, 256 * MIB).await;
    // A token could get there too, with a batch for each of as many tables.
    let positions = (0..4096).map(|nth| (TableId(u64::MAX - nth), 1)).collect();
    let writers = vec![WriterState { name: "w".into(), holder: None, positions }];
    let op = |op| Op::Writers { shard: SHARD, op };
    let raised = cluster.insist(SHARD, Role::Owner, vec![op(WriterOp::Raise { writers })]).await;
    assert!(matches!(raised[..], [Answer::Writers(_)]), "{raised:?}");
    let leader = cluster.leader(SHARD).await;
    let mut trainers = Vec::new();
    for _ in 0..20 {
        trainers.push(cluster.dial(leader, Role::Train).await);
    }
    // So that all that is let into the log is then applied at once.
    let followers = (0..3).filter(|node| *node != leader);
    followers.clone().for_each(|node| cluster.nodes.pause(node).unwrap());
    for _ in 0..300 {
        for trainer in &mut trainers {
            trainer.send(op(WriterOp::Look { name: "w".into() })).await;
        }
    }
    tokio::time::sleep(Duration::from_millis(100)).await;
    followers.for_each(|node| cluster.nodes.resume(node).unwrap());
    cluster.insist(SHARD, Role::Train, vec![op(WriterOp::Look { name: "w".into() })]).await;
    // At least half of the limit is for rows, and there are none.
    let peak_bytes = cluster.report(leader).await.counters.peak_resident_bytes;
    assert!(peak_bytes < 128 * MIB, "the leader has taken {} MiB", peak_bytes / MIB);
}
