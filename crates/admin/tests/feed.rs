//! A feed against scripted nodes, because a real replica is behind another for too short a time to be caught at it.

#[allow(dead_code)]
mod fixtures;
mod scripted;

use std::sync::Arc;
use std::time::Duration;

use embedps_admin::{Admin, Feed, FeedPage, FeedRequest};
use embedps_net::Credentials;
use embedps_protocol::{Answer, Claim, ClaimFate, Decline, Op, SignedClaim};
use embedps_table::*;
use futures_util::future::join_all;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

const TABLE: TableId = TableId(1);

#[derive(Clone, Copy)]
enum Voter {
    /// It has applied the log to here, and keeps the changes after the second index.
    At(u64, u64),
    /// As `recover` leaves it, with no entry that a reader can have seen.
    Recovered,
}

fn claim(index: u64) -> SignedClaim {
    SignedClaim { claim: Claim { position: fixtures::at(index), ..Claim::default() }, ..Default::default() }
}

fn page(kept_after: u64, applied: u64, after: Option<Bookmark>) -> Option<ChangePage> {
    let (mut rows, spec) = (Rows::new(0), TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0));
    rows.set_tables(&TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] });
    let query =
        ChangeQuery { table: TABLE, after, wire: Wire::Float32, max_bytes: 0, to_check: Default::default() };
    rows.changes(&query, kept_after);
    rows.changes(&query, applied)
}

/// The page for a reader whose bookmark is at index 10, and which has seen index 20.
async fn read(voters: [Voter; 3]) -> FeedPage {
    let mut names = Vec::new();
    for voter in voters {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        names.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(scripted::serve(listener, move |op| {
            let Op::Changes { claims, queries, .. } = op else { panic!("a feed has no need of {op:?}") };
            let (applied, kept_after) = match (voter, claims.first()) {
                (Voter::Recovered, Some(old)) => return Err(Decline::Outdated(old.claim, ClaimFate::Lost)),
                (Voter::Recovered, None) => (1000, 0),
                (Voter::At(applied, _), Some(it)) if it.claim.position.index > applied => {
                    return Err(Decline::Behind);
                }
                (Voter::At(applied, kept_after), _) => (applied, kept_after),
            };
            Ok(Answer::Changes {
                claim: claim(applied),
                pages: queries.iter().map(|query| page(kept_after, applied, query.after)).collect(),
            })
        }));
    }
    let map = embedps_protocol::WorkerMap::of(&fixtures::map([0, 1, 2].map(|nth| &*names[nth]))).unwrap();
    let admin = Arc::new(Admin::new(Vec::new(), Credentials::default()));
    let (shard, wire, to_check) = (fixtures::SHARD, Wire::Float32, Default::default());
    let request = FeedRequest {
        shard,
        epoch: map.ranges.epoch(shard),
        table: TABLE,
        wire,
        max_bytes: 0,
        to_check,
        is_exact: false,
    };
    let feed = Feed::at(Some(claim(20)), page(0, 10, None).map(|page| page.next));
    feed.read(&admin, || map.clone(), &request, Duration::from_secs(60)).await.unwrap()
}

#[tokio::test]
async fn no_page_is_older_than_one_that_was_seen() {
    let next = read([Voter::At(19, 0), Voter::At(21, 0), Voter::At(19, 0)]).await;
    assert!(next.feed.seen == Some(claim(21)) && !next.begins, "an older page was read");
}

#[tokio::test]
async fn it_starts_over_only_if_no_voter_reaches_back() {
    assert!(!read([Voter::At(21, 15), Voter::At(21, 15), Voter::At(21, 0)]).await.begins);
    let anew = read([Voter::At(19, 0), Voter::At(21, 15), Voter::At(21, 15)]).await;
    assert!(anew.feed.seen == Some(claim(21)) && anew.begins);
}

#[tokio::test]
async fn it_starts_over_when_what_it_has_seen_is_lost() {
    assert!(read([Voter::Recovered; 3]).await.begins, "the rows of a lost history stay");
}

/// A node serves all barriers that wait with one round, so a reader that sends few at a time makes it do many.
#[tokio::test]
async fn many_barriers_wait_at_a_node_together() {
    const FEEDS: usize = 32;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let name = listener.local_addr().unwrap().to_string();
    let map = embedps_protocol::WorkerMap::of(&fixtures::map([&name, "127.0.0.1:1", "127.0.0.1:2"])).unwrap();
    let admin = Arc::new(Admin::new(Vec::new(), Credentials::default()));
    let (shard, wire, to_check) = (fixtures::SHARD, Wire::Float32, Default::default());
    let request = FeedRequest {
        shard,
        epoch: map.ranges.epoch(shard),
        table: TABLE,
        wire,
        max_bytes: 0,
        to_check,
        is_exact: true,
    };
    let read = |_| Feed::default().read(&admin, || map.clone(), &request, Duration::from_secs(60));
    let all_wait = async {
        let mut open = JoinSet::new();
        while open.len() < FEEDS {
            let (mut socket, _) = listener.accept().await.unwrap();
            open.spawn(async move { socket.read_to_end(&mut Vec::new()).await });
            while open.try_join_next().is_some() {}
        }
    };
    tokio::select! {
        () = all_wait => {}
        _ = join_all((0..FEEDS).map(read)) => panic!("the barriers were sent a few at a time"),
    }
}
