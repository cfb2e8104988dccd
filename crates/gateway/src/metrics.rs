//! What the gateway says about itself, in Prometheus's text format. Anybody may read it, so it names no table.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tonic::{Code, Status};

use crate::proto::Rows;

/// Of all calls but health checks and reflection.
pub struct Metrics {
    calls: Family<[(&'static str, String); 1], Counter>,
    call_seconds: Histogram,
    ids: Family<[(&'static str, &'static str); 1], Counter>,
}

/// Counts a call when it is dropped, so also one that its caller has given up.
struct Call {
    metrics: Arc<Metrics>,
    began: Instant,
    code: Code,
}

impl Default for Metrics {
    fn default() -> Self {
        let call_seconds = Histogram::new(exponential_buckets(0.000_125, 2.0, 17));
        Self { calls: Family::default(), call_seconds, ids: Family::default() }
    }
}

impl Metrics {
    /// For `/metrics`.
    pub fn text(&self) -> String {
        let (mut registry, mut text) = (Registry::with_prefix("embedps_gateway"), String::new());
        registry.register("calls", "By their gRPC status", self.calls.clone());
        registry.register(
            "call_seconds",
            "From a call's arrival until its answer is ready",
            self.call_seconds.clone(),
        );
        registry.register("ids", "Those looked up, as found, absent or unavailable", self.ids.clone());
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String accepts everything");
        text
    }

    pub(crate) fn count_ids(&self, rows: &Rows) {
        let [found, available] =
            [&rows.found, &rows.available].map(|mask| mask.iter().filter(|it| **it).count());
        let counts =
            [("found", found), ("absent", available - found), ("unavailable", rows.found.len() - available)];
        for (outcome, count) in counts {
            self.ids.get_or_create(&[("outcome", outcome)]).inc_by(count as u64);
        }
    }
}

pub(crate) async fn observe(State(metrics): State<Arc<Metrics>>, request: Request, next: Next) -> Response {
    let mut call = Call { metrics, began: Instant::now(), code: Code::Cancelled };
    let response = next.run(request).await;
    // A failed call has its status among the headers.
    call.code = Status::from_header_map(response.headers()).map_or(Code::Ok, |status| status.code());
    response
}

impl Drop for Call {
    fn drop(&mut self) {
        self.metrics.calls.get_or_create(&[("code", format!("{:?}", self.code))]).inc();
        self.metrics.call_seconds.observe(self.began.elapsed().as_secs_f64());
    }
}
