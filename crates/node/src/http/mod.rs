//! The HTTP port: metrics, probes and the status page. Nothing here changes anything, or shows a row.
//!
//! Anyone may ask, so asking must be cheap for the cluster. The server has a thread of its own, and answers
//! from caches: however many ask, the driver is asked a few times a second, and the other nodes every few
//! seconds. The hottest IDs are shown only for the page's key, which is derived from the cluster's secret.

mod cache;
mod metrics;
mod readiness;
mod survey;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use embedps_admin::Admin;
use embedps_net::Secret;
use embedps_protocol::{ClusterMap, NodeReport};
use tokio::net::TcpListener;

use self::cache::Cache;
use crate::inbox::Inbox;
use crate::watch::Totals;

const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(2);
const SNAPSHOT_LIFE: Duration = Duration::from_millis(250);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PAGE: &str = include_str!("page.html");
/// The page can load nothing, and talk to nobody but this node.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'";

/// The node at one moment, as its driver sees it.
pub(crate) struct Snapshot {
    pub(crate) report: NodeReport,
    pub(crate) map: Option<Arc<ClusterMap>>,
    pub(crate) totals: Totals,
    /// Waiting to be written to clients.
    pub(crate) response_bytes: usize,
    /// Waiting to be written to other nodes.
    pub(crate) peer_bytes: usize,
}

struct Site {
    inbox: Inbox,
    secret: Secret,
    is_loopback: bool,
    admin: Admin,
    snapshot: Cache<Option<Arc<Snapshot>>>,
    survey: Cache<survey::Pages>,
}

type Unwell = (StatusCode, String);

fn unwell(why: &str) -> Unwell {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n"))
}

/// Serves until the process ends.
pub(crate) fn spawn(listener: TcpListener, inbox: Inbox, secret: Secret) -> io::Result<()> {
    let is_loopback = listener.local_addr()?.ip().is_loopback();
    let admin = Admin::new(Vec::new(), secret.clone());
    let site = Site { inbox, secret, is_loopback, admin, snapshot: Cache::new(), survey: Cache::new() };
    let listener = listener.into_std()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("http".into()).spawn(move || {
        if let Err(error) = runtime.block_on(run(listener, site)) {
            tracing::warn!("the HTTP server has stopped: {error}");
        }
    })?;
    Ok(())
}

async fn run(listener: std::net::TcpListener, site: Site) -> io::Result<()> {
    let routes = Router::new()
        .route("/", get(([(CONTENT_SECURITY_POLICY, PAGE_POLICY)], Html(PAGE))))
        .route("/status.json", get(status))
        .route("/metrics", get(metrics))
        .route("/healthz", get(health))
        .route("/readyz", get(ready));
    axum::serve(TcpListener::from_std(listener)?, routes.with_state(Arc::new(site))).await
}

impl Site {
    async fn snapshot(&self) -> Result<Arc<Snapshot>, Unwell> {
        let inbox = self.inbox.clone();
        let take = async move {
            tokio::time::timeout(SNAPSHOT_TIMEOUT, inbox.snapshot()).await.ok().flatten().map(Arc::new)
        };
        self.snapshot.get(SNAPSHOT_LIFE, take).await.ok_or_else(|| unwell("the node does not answer"))
    }

    /// Anyone can derive the key of the empty secret, so without a secret only this machine sees IDs.
    fn may_see_ids(&self, headers: &HeaderMap) -> bool {
        if self.secret.is_empty() {
            return self.is_loopback;
        }
        let key = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        key.is_some_and(|key| self.secret.accepts_page_key(key))
    }
}

/// Whether the process works. A restart would bring back no peer and empty no disk, so neither counts here.
async fn health(State(site): State<Arc<Site>>) -> Result<&'static str, Unwell> {
    site.snapshot().await.map(|_| "ok\n")
}

async fn ready(State(site): State<Arc<Site>>) -> Result<&'static str, Unwell> {
    let snapshot = site.snapshot().await?;
    readiness::judge(&snapshot.report, snapshot.map.as_deref()).map_err(|why| unwell(&why))?;
    Ok("ready\n")
}

async fn metrics(State(site): State<Arc<Site>>) -> Result<impl IntoResponse, Unwell> {
    let snapshot = site.snapshot().await?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], metrics::text(&snapshot, site.inbox.queued_bytes())))
}

async fn status(State(site): State<Arc<Site>>, headers: HeaderMap) -> Result<impl IntoResponse, Unwell> {
    let map = site.snapshot().await?.map.clone().ok_or_else(|| unwell(readiness::NO_CLUSTER))?;
    let (life, surveyor) = (survey::life(&map), site.clone());
    let pages = site.survey.get(life, async move { survey::take(&surveyor.admin, map).await }).await;
    let json = if site.may_see_ids(&headers) { pages.with_ids } else { pages.for_strangers };
    Ok(([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], json))
}
