//! Makes sure that all the given addresses lead to one cluster.
//!
//! The first node to send a map decides which cluster a client uses. If the list spans two, that is chance, and the
//! workers of one job would train different tables. So every seed is asked for its cluster until it has named one.

use std::sync::Arc;
use std::time::Duration;

use embedps_net::{Purpose, TwoClusters};
use embedps_protocol::{Address, ClusterId};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::driver::Driver;

/// How long a seed that hangs holds up `connect`. It doubles with each later try, and so does the pause.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const MAX_PATIENCE: Duration = Duration::from_secs(32);

/// `first_verdict` gets what the first try shows, or is dropped if that is nothing wrong.
pub(super) async fn compare(
    driver: Arc<Driver>,
    mut seeds: Vec<Address>,
    ours: ClusterId,
    first_verdict: oneshot::Sender<TwoClusters>,
) {
    let (mut first_verdict, mut patience) = (Some(first_verdict), FIRST_PATIENCE);
    while !seeds.is_empty() {
        let met = embedps_net::meet(seeds.clone(), Purpose::Client, &driver.credentials, patience).await;
        let waiter = first_verdict.take();
        if let Err(error) = TwoClusters::check(ours, &met) {
            driver.act(|state, _| state.core.refuse_calls(error.to_string()));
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
