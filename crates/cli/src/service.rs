//! What the commands share that run until they are stopped, and are no nodes.

use embedps_net::signals::Signals;
use embedps_protocol::Address;

use crate::output::Outcome;

/// Is ready after Ctrl-C or SIGTERM, from this call on.
pub(crate) fn stop_signal() -> Outcome<impl Future<Output = ()>> {
    let mut signals = Signals::of_stop()?;
    Ok(async move {
        signals.next().await;
    })
}

pub(crate) async fn serve_metrics(
    address: Option<Address>,
    text: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Outcome {
    let Some(address) = address else { return Ok(()) };
    let listener = tokio::net::TcpListener::bind(address.as_str()).await;
    let listener = listener.map_err(|error| format!("cannot listen on {address}: {error}"))?;
    Ok(embedps_node::serve_metrics(listener, text)?)
}
