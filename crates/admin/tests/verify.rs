//! `verify` against scripted nodes, because real replicas cannot be made to differ.

mod fixtures;
mod scripted;

use std::time::Duration;

use embedps_admin::{Admin, Verdict};
use embedps_net::Credentials;
use embedps_protocol::{Answer, Decline, MapUpdate, Op};
use embedps_table::{Cursor, Digest, TableId};
use tokio::net::TcpListener;

/// What a node makes of the digest of the range with this number.
type Script = fn(u64, Digest) -> Result<Answer, Decline>;

const FAITHFUL: Script = |_, rows| Ok(Answer::Digest { rows, state: 0 });

/// The shard has three ranges of ten rows, and each is digested at the index that is its number.
async fn verdict_with(third_node: Script) -> Verdict {
    let mut listeners = Vec::new();
    for _ in 0..3 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let names = [0, 1, 2].map(|node| listeners[node].local_addr().unwrap().to_string());
    let nodes = names.each_ref().map(String::as_str);

    for ((listener, name), script) in listeners.into_iter().zip(nodes).zip([FAITHFUL, FAITHFUL, third_node]) {
        let (map, report) = (fixtures::map(nodes), fixtures::well(nodes).remove(&name.into()).unwrap());
        tokio::spawn(scripted::serve(listener, move |op| match op {
            Op::Map { .. } => Ok(Answer::Map(MapUpdate::Whole(map.clone().into()))),
            Op::Inspect => Ok(Answer::Report(report.clone().into())),
            Op::StartDigest { from, .. } => {
                let mut claim = embedps_protocol::SignedClaim::default();
                claim.claim.position.index = from.table.0;
                Ok(Answer::Saved { claim, credit_bytes: 0 })
            }
            Op::ReadDigest { index, .. } => {
                let to = if index < 2 { Cursor { table: TableId(index + 1), hash: 0 } } else { Cursor::END };
                script(index, Digest { to, rows: 10, hash: index })
            }
            other => panic!("verify has no need of {other:?}"),
        }));
    }
    let admin = Admin::new(vec![nodes[0].into()], Credentials::default());
    let verification = admin.verify(Duration::ZERO).await.unwrap();
    let verdict = verification.shards[&fixtures::SHARD].clone();
    assert_eq!(verification.is_identical(), matches!(verdict, Verdict::Identical { .. }));
    verdict
}

#[tokio::test]
async fn equal_replicas_pass() {
    assert_eq!(verdict_with(FAITHFUL).await, Verdict::Identical { rows: 30 });
}

#[tokio::test]
async fn a_difference_in_the_last_range_is_found() {
    let in_rows: Script = |range, rows| FAITHFUL(range, Digest { hash: rows.hash.min(1), ..rows });
    let in_state: Script = |range, rows| Ok(Answer::Digest { rows, state: range / 2 });
    for script in [in_rows, in_state] {
        assert!(matches!(verdict_with(script).await, Verdict::Different(how) if how.contains("index 2")));
    }
}

#[tokio::test]
async fn a_replica_that_stops_answering_does_not_pass() {
    let gone: Script = |range, rows| if range < 2 { FAITHFUL(range, rows) } else { Err(Decline::NotHere) };
    assert!(matches!(verdict_with(gone).await, Verdict::NotCompared(_)));
}
