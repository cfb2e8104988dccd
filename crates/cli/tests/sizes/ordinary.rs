//! What honest clients do.

use embedps_client::{Edit, Gradients, Keys};
use embedps_protocol::{Op, Role, ShardId};
use embedps_table::Rate;

use crate::harness::{Cluster, MIB, PATIENCE, scaled};

#[tokio::test]
async fn hundreds_of_tables_on_hundreds_of_shards_take_pushes() {
    let (shards, tables, name_bytes) = scaled((96, 2500, 255), (512, 700, 16));
    let cluster = Cluster::start(3, shards, 2048 * MIB).await;
    let table = cluster.create_tables(tables, name_bytes, 4).await;
    cluster.assert_serves(&table).await;
    cluster.assert_within_memory().await;
}

#[tokio::test]
async fn the_sessions_of_killed_workers_are_counted_and_bounded_and_a_node_is_rebuilt_with_them() {
    let (shards, workers, memory_bytes) = scaled((16, 30_000, 128 * MIB), (256, 9000, 2048 * MIB));
    let mut cluster = Cluster::start(3, shards, memory_bytes).await;
    let table = cluster.create_tables(1, 1, 4).await;
    for shard in (0..shards).map(ShardId) {
        let openings = (0..workers).map(|nth| Op::OpenSession { shard, key: u64::MAX - nth });
        cluster.insist(shard, Role::Train, openings.collect()).await;
    }
    cluster.nodes.wipe(2).unwrap();
    cluster.nodes.restart(2).unwrap();
    cluster.assert_heals().await;
    cluster.assert_within_memory().await;
    let report = cluster.report(2).await;
    let sessions: u64 = report.replicas.iter().map(|replica| replica.sessions).sum();
    assert!(sessions > 3000 * u64::from(shards) && report.row_bytes > 40 * sessions, "{sessions} sessions");
    cluster.assert_serves(&table).await;
}

#[tokio::test]
async fn a_node_catches_up_after_missing_many_changes_of_a_rate() {
    let (shards, name_bytes, changes, memory_bytes) =
        scaled((16, 255, 300, 256 * MIB), (24, 16, 5000, 1024 * MIB));
    let mut cluster = Cluster::start(3, shards, memory_bytes).await;
    let mut table = cluster.create_tables(200, name_bytes, 4).await;
    cluster.nodes.kill(2).unwrap();
    for nth in 0..changes {
        table = cluster.client.set_rate(&table, Rate::chosen(nth as f32 + 2.0), PATIENCE).await.unwrap();
    }
    cluster.assert_serves(&table).await;
    cluster.assert_within_memory().await;
    cluster.nodes.restart(2).unwrap();
    cluster.assert_heals().await;
    cluster.assert_within_memory().await;
}

#[tokio::test]
async fn a_pull_larger_than_its_node_is_answered() {
    let (shards, rows) = scaled((2, 100_000), (4, 250_000));
    let cluster = Cluster::start(1, shards, 256 * MIB).await;
    let (table, client) = (&cluster.create_tables(1, 1, 1024).await, &cluster.client);
    let (ids, marked) = (&Vec::from_iter(0..rows), Vec::from_iter((0..rows).step_by(97)));
    let marks = Vec::from_iter(marked.iter().flat_map(|id| [*id as f32; 1024]));
    client.edit(table, &marked, Edit::Weights(&marks), PATIENCE).await.unwrap();
    client.flush(PATIENCE).await.unwrap();

    let pulled = client.pull_many(&[Keys { table, ids }], PATIENCE).await.unwrap().to_vec(0);
    for (id, row) in ids.iter().zip(pulled.chunks(1024)) {
        assert!(row == [if id % 97 == 0 { *id as f32 } else { 0.0 }; 1024], "row {id} is wrong");
    }
    cluster.assert_within_memory().await;
}

#[tokio::test]
async fn a_push_larger_than_its_node_is_refused_and_the_next_is_saved() {
    let cluster = Cluster::start(1, 1, 256 * MIB).await;
    let (table, client) = (&cluster.create_tables(1, 1, 1024).await, &cluster.client);
    let (ids, values) = (&Vec::from_iter(0..60_000), &vec![1.0; 60_000 * 1024]);
    client.push_many(&[Gradients { table, ids, values }], PATIENCE).await.unwrap();
    let outcome = client.flush(PATIENCE).await;
    cluster.assert_within_memory().await;
    assert!(outcome.unwrap_err().to_string().contains("split the call"));
    cluster.assert_serves(table).await;
}
