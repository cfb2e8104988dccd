//! Makes sure that all the given addresses lead to one cluster.
//!
//! The first node to send a map decides which cluster a client uses. If the list spans two, that is chance, and the
//! workers of one job would train different tables. So every seed is asked for its cluster until it has named one.
//! Those that the map names as members will hardly name another, and thousands of workers may be calling them just now,
//! so they are asked later, and only if they have not answered by then.

use std::sync::Arc;
use std::time::Duration;

use embedps_net::{Purpose, TwoClusters};
use embedps_protocol::{Address, ClusterId, WorkerMap};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::driver::Driver;

/// How long a seed that hangs holds up `connect`. It doubles with each later try, and so does the pause.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const MAX_PATIENCE: Duration = Duration::from_secs(32);
/// Members are asked at a random time within this, after a crowd's own connections have been made.
const MEMBERS_SPREAD: Duration = Duration::from_secs(45);
const MEMBERS_DELAY: Duration = Duration::from_secs(15);

/// Starts the comparison. The result gets what the first try shows, or is dropped if that is nothing wrong.
pub(super) fn start(
    driver: &Arc<Driver>,
    seeds: Vec<Address>,
    map: &WorkerMap,
) -> oneshot::Receiver<TwoClusters> {
    let (mut members, strangers): (Vec<_>, _) =
        seeds.into_iter().partition(|seed| map.nodes.contains_key(seed));
    let (sender, verdict) = oneshot::channel();
    driver.spawn(compare(driver.clone(), strangers, map.cluster, Some(sender)));
    let delay = Duration::from_millis(embedps_net::random() % MEMBERS_SPREAD.as_millis() as u64);
    let (later, ours) = (driver.clone(), map.cluster);
    members.retain(|seed| !driver.lock().has_heard(seed));
    driver.spawn(async move {
        sleep(MEMBERS_DELAY + delay).await;
        members.retain(|seed| !later.lock().has_met(seed, ours));
        compare(later, members, ours, None).await;
    });
    verdict
}

async fn compare(
    driver: Arc<Driver>,
    mut seeds: Vec<Address>,
    ours: ClusterId,
    mut first_verdict: Option<oneshot::Sender<TwoClusters>>,
) {
    let mut patience = FIRST_PATIENCE;
    while !seeds.is_empty() {
        let met = embedps_net::meet(seeds.clone(), Purpose::Client, &driver.credentials, patience).await;
        let waiter = first_verdict.take();
        if let Err(error) = TwoClusters::check(ours, &met) {
            let _ = driver.act(|state, _| state.core.refuse_calls(error.to_string()));
            return drop(waiter.map(|waiter| waiter.send(error)));
        }
        drop(waiter);
        let agrees = |seed: &Address| {
            met.iter()
                .any(|(it, reached)| it == seed && reached.as_ref().is_ok_and(|node| node.cluster.is_some()))
        };
        seeds.retain(|seed| !agrees(seed));
        patience = MAX_PATIENCE.min(2 * patience);
        sleep(patience).await;
    }
}
