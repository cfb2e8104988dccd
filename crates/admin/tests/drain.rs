//! `drain` against scripted nodes, whose maps lag for as long as a test likes.

mod fixtures;
mod scripted;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use embedps_admin::{Admin, Error};
use embedps_net::Credentials;
use embedps_protocol::{Address, Answer, ClusterMap, Decline, MapUpdate, NodeInfo, NodeState, Op};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

const DRAINED: &str = "127.0.0.1:1";
const NONE: [bool; 3] = [false; 3];
const ALL: [bool; 3] = [true; 3];
/// Longer than a drain used to wait for the maps.
const LAG: Duration = Duration::from_secs(12);
const PATIENCE: Duration = Duration::from_secs(90);

/// The shard has moved from the drained node to the third, which only the later map knows.
fn map(nodes: [&str; 3], drained: &str, is_later: bool, state: NodeState) -> ClusterMap {
    let mut map = fixtures::map(nodes);
    map.nodes.insert(drained.into(), NodeInfo { state, ..NodeInfo::new(String::new(), u64::MAX) });
    if is_later {
        map.version += 1;
    } else {
        map.shards[0].members.voters[2].node = drained.into();
    }
    map
}

async fn listen() -> (Vec<TcpListener>, [String; 3]) {
    let mut listeners = Vec::new();
    for _ in 0..3 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let names = [0, 1, 2].map(|node| listeners[node].local_addr().unwrap().to_string());
    (listeners, names)
}

/// Drains a node that is down. Those that `lag` get the later map only after a while, and it gives the node this `state`.
async fn drain(lag: [bool; 3], state: NodeState) -> Result<(), Error> {
    let (listeners, names) = listen().await;
    let (nodes, drained) = (names.each_ref().map(String::as_str), DRAINED);
    let is_over = Arc::new(AtomicBool::new(false));

    for ((listener, name), lags) in listeners.into_iter().zip(nodes).zip(lag) {
        let maps = [map(nodes, drained, false, NodeState::Draining), map(nodes, drained, true, state)];
        let (mut report, is_over) = (fixtures::well(nodes).remove(&name.into()).unwrap(), is_over.clone());
        report.replicas[0].members.index += 1;
        tokio::spawn(scripted::serve(listener, move |op| {
            let map = &maps[usize::from(!lags || is_over.load(Ordering::Relaxed))];
            let mut report = report.clone();
            report.map_version = map.version;
            Ok(match op {
                Op::Inspect => Answer::Report(report.into()),
                _ => Answer::Map(MapUpdate::Whole(map.clone().into())),
            })
        }));
    }
    let (admin, drained) =
        (Admin::new(vec![nodes[0].into()], Credentials::default()), [Address::from(drained)].into());
    let waits = AtomicBool::new(false);
    let mut draining = pin!(admin.drain(&drained, |_| waits.store(true, Ordering::Relaxed)));
    if lag != NONE {
        let lagging = async {
            sleep(LAG).await;
            while !waits.load(Ordering::Relaxed) {
                sleep(LAG / 100).await;
            }
        };
        tokio::select! {
            ended = &mut draining => panic!("it has ended while a map had a replica there: {ended:?}"),
            said = timeout(PATIENCE, lagging) => said.expect("it says what it waits for"),
        }
        is_over.store(true, Ordering::Relaxed);
    }
    timeout(PATIENCE, draining).await.expect("it ends").map(drop)
}

#[tokio::test]
async fn a_drain_waits_for_a_catalog_that_has_not_heard_of_the_last_move() {
    drain(ALL, NodeState::Draining).await.unwrap();
}

#[tokio::test]
async fn a_drain_waits_for_a_node_that_answers_with_an_old_map() {
    drain([false, false, true], NodeState::Draining).await.unwrap();
}

#[tokio::test]
async fn a_drain_does_not_wait_for_a_node_that_is_down() {
    drain(NONE, NodeState::Draining).await.unwrap();
}

#[tokio::test]
async fn a_drain_that_is_called_off_while_it_waits_fails() {
    let error = drain(ALL, NodeState::Active).await.unwrap_err();
    assert!(error.to_string().contains("called off"), "{error}");
}

/// Drains a node that is down. All have this map, but the last only says that it has a map of `last_version`.
async fn drain_at_once(is_later: bool, state: NodeState, last_version: u64) -> Result<(), Error> {
    let (listeners, names) = listen().await;
    let nodes = names.each_ref().map(String::as_str);
    for (listener, name) in listeners.into_iter().zip(nodes) {
        let map = map(nodes, DRAINED, is_later, state);
        let mut report = fixtures::well(nodes).remove(&name.into()).unwrap();
        report.map_version = if name == nodes[2] { last_version } else { map.version };
        tokio::spawn(scripted::serve(listener, move |op| {
            Ok(match op {
                Op::Inspect => Answer::Report(report.clone().into()),
                _ => Answer::Map(MapUpdate::Whole(map.clone().into())),
            })
        }));
    }
    let admin = Admin::new(vec![nodes[0].into()], Credentials::default());
    timeout(PATIENCE, admin.drain(&[DRAINED.into()].into(), |_| ())).await.expect("it ends").map(drop)
}

/// As one that was drained before, and waits with an empty folder for another cluster.
#[tokio::test]
async fn a_drain_does_not_wait_for_a_node_that_has_no_map() {
    drain_at_once(true, NodeState::Draining, 0).await.unwrap();
}

#[tokio::test]
async fn a_drain_that_is_called_off_before_its_first_look_fails() {
    let error = drain_at_once(false, NodeState::Active, 500).await.unwrap_err();
    assert!(error.to_string().contains("called off"), "{error}");
}

#[tokio::test]
async fn a_command_goes_on_through_the_map_once_the_node_that_it_was_given_has_left() {
    let (listeners, names) = listen().await;
    let (nodes, has_left) = (names.each_ref().map(String::as_str), Arc::new(AtomicBool::new(false)));
    for (nth, listener) in listeners.into_iter().enumerate() {
        let (map, has_left) = (Arc::new(fixtures::map(nodes)), has_left.clone());
        tokio::spawn(scripted::serve(listener, move |_| match has_left.load(Ordering::Relaxed) {
            true if nth == 0 => Err(Decline::NotHere),
            _ => Ok(Answer::Map(MapUpdate::Whole(map.clone()))),
        }));
    }
    let admin = Admin::new(vec![nodes[0].into()], Credentials::default());
    admin.latest_map().await.unwrap();
    has_left.store(true, Ordering::Relaxed);
    admin.latest_map().await.unwrap();
}
