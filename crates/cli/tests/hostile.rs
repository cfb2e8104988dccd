//! Well-formed requests that no honest client would send. A node checks them for itself and changes nothing.

use std::process::Command;
use std::time::Duration;

use embedps_client::{Client, Config, Keys};
use embedps_local::{Launch, LocalCluster};
use embedps_net::{Callee, Connection, Credentials, Purpose};
use embedps_protocol::{
    Answer, Decline, Op, PushTag, Ranges, Refusal, Request, Response, SessionId, ShardId,
};
use embedps_table::{Init, Optimizer, TableId, TableSpec, batch};

const EMBEDPS: &str = env!("CARGO_BIN_EXE_embedps");
const PATIENCE: Duration = Duration::from_secs(90);
const SPEC: TableSpec = TableSpec::new(2, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

struct Raw(Connection, u64);

impl Raw {
    /// Asks again while the node is merely not ready.
    async fn ask(&mut self, op: Op) -> Result<Answer, Decline> {
        let epoch = Ranges::even(2).epoch_for(&op);
        let answer = async {
            loop {
                self.1 += 1;
                self.0
                    .writer
                    .write(Request { cluster: None, relay: false, id: self.1, epoch, op: op.clone() })
                    .await
                    .unwrap();
                match self.0.reader.read::<Response>().await.unwrap().result {
                    Err(Decline::Behind | Decline::Busy | Decline::DiskTrouble | Decline::NotLeader) => {
                        tokio::time::sleep(Duration::from_millis(20)).await;
                    }
                    result => return result,
                }
            }
        };
        tokio::time::timeout(PATIENCE, answer).await.unwrap_or_else(|_| panic!("no answer to {op:?}"))
    }

    async fn assert_refuses(&mut self, op: Op) {
        let result = self.ask(op).await;
        assert!(
            matches!(
                result,
                Ok(Answer::Refused(
                    Refusal::Invalid(_) | Refusal::TableDropped(_) | Refusal::TooLarge { .. }
                ))
            ),
            "{result:?}"
        );
    }
}

fn section(table: TableId, dim: u32, ids: &[u64], values: &[f32]) -> Vec<u8> {
    let header = batch::header(table, dim, ids.len() as u32);
    let ids = ids.iter().flat_map(|id| id.to_le_bytes());
    header.into_iter().chain(ids).chain(values.iter().flat_map(|value| value.to_le_bytes())).collect()
}

#[tokio::test]
async fn a_node_refuses_what_the_client_would_have_caught() {
    let cluster = LocalCluster::start(Launch::new(vec![EMBEDPS.into()], 1)).unwrap();
    let node = &cluster.addresses()[0];
    let init = ["init", "--address", node.as_str(), "--nodes", "1", "--shards", "2", "--replicas", "1"];
    assert!(Command::new(EMBEDPS).args(init).output().unwrap().status.success());
    let client = Client::connect(Config::new(vec![node.clone()]), PATIENCE).await.unwrap();
    let table = client.create_table("t", SPEC, PATIENCE).await.unwrap();
    let wide = client.create_table("wide", TableSpec { dim: 1024, ..SPEC }, PATIENCE).await.unwrap();
    let (shard, tables_version) = (client.map().shard_of(7), wide.id.0);

    let mut raw = Raw(
        embedps_net::connect(node, Callee::Seed, Purpose::Client, &Credentials::from_env().unwrap())
            .await
            .unwrap(),
        0,
    );
    let Ok(Answer::Session(session)) = raw.ask(Op::OpenSession { shard, key: 1 }).await else { panic!() };
    let push = |session, sequence, batch: &[u8]| {
        let tag = PushTag { session, sequence, answered_below: 0 };
        Op::Push {
            shard,
            tag,
            writer: None,
            claims: Default::default(),
            tables_version,
            batch: batch.to_vec().into(),
        }
    };
    let pull = |shard, keys: &[u8]| Op::Pull {
        shard,
        claims: Default::default(),
        tables_version,
        hedge: false,
        keys: keys.to_vec().into(),
    };

    // Each starts with a good section, which must not be applied either.
    let good = section(table.id, 2, &[7], &[1.0, 1.0]);
    let foreign = (0..).find(|id| client.map().shard_of(*id) != shard).unwrap();
    let bad_sections = [
        section(table.id, 2, &[7, foreign], &[1.0; 4]),
        section(table.id, 2, &[7], &[1.0, f32::NAN]),
        section(table.id, 2, &[7], &[f32::NEG_INFINITY, 1.0]),
        section(table.id, 1, &[7], &[1.0]),
        section(table.id, 0, &[7], &[]),
        section(table.id, 2, &[7], &[1.0]),
        section(TableId(99), 2, &[7], &[1.0, 1.0]),
        batch::header(table.id, u32::MAX, u32::MAX).to_vec(),
        vec![0; 3],
    ];
    for (sequence, bad) in (0..).zip(&bad_sections) {
        raw.assert_refuses(push(session, sequence, &[&good[..], bad].concat())).await;
    }
    assert_eq!(raw.ask(push(session, u64::MAX, &good)).await, Err(Decline::Gap));
    let forged = SessionId { key: 2, ..session };
    assert_eq!(
        raw.ask(push(forged, 0, &good)).await,
        Ok(Answer::SessionEnded { session: forged, recovered: None })
    );

    let four_gigabytes = section(wide.id, 0, &vec![7; 1 << 20], &[]);
    for keys in [&good[..], &[0; 3], &section(TableId(99), 0, &[7], &[]), &four_gigabytes] {
        raw.assert_refuses(pull(shard, keys)).await;
    }
    for shard in [ShardId(2), ShardId::CATALOG] {
        let result = raw.ask(pull(shard, &section(table.id, 0, &[7], &[]))).await;
        assert!(matches!(result, Err(Decline::NotHere) | Ok(Answer::Refused(_))), "{result:?}");
    }
    let no_rate = TableSpec { optimizer: Optimizer::Sgd { lr: f32::NAN }, ..SPEC };
    for spec in [TableSpec { dim: 0, ..SPEC }, TableSpec { dim: u32::MAX, ..SPEC }, no_rate] {
        raw.assert_refuses(Op::CreateTable { name: "bad".into(), spec: Box::new(spec) }).await;
    }

    let saved = raw.ask(push(session, bad_sections.len() as u64, &good)).await;
    assert!(matches!(saved, Ok(Answer::Saved { .. })), "{saved:?}");
    tokio::time::sleep(embedps_protocol::MAX_STALENESS).await;
    let rows = client.pull_many(&[Keys { table: &table, ids: &[7] }], PATIENCE).await.unwrap();
    assert_eq!(rows.to_vec(0), [-1.0, -1.0]);
    assert_eq!(client.tables(PATIENCE).await.unwrap().len(), 2);
}
