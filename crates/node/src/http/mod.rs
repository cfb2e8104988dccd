//! The HTTP port: metrics, health checks and the status page. Nothing here changes anything, or shows a row.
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
use embedps_net::Credentials;
use embedps_net::strangers;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};

use self::cache::Cache;
use crate::inbox::Inbox;
use crate::view::View;

/// From the first byte of the request to the last of the response.
const CONNECTION_LIFE: Duration = Duration::from_secs(30);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const USE_HTTPS: &[u8] = b"HTTP/1.0 400 Bad Request\r\n\r\nThis node uses TLS; use https://\n";
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);
const VIEW_LIFE: Duration = Duration::from_millis(250);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PAGE: &str = include_str!("page.html");
/// The page can load nothing, and talk to nobody but this node.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'";

struct Site {
    inbox: Inbox,
    credentials: Credentials,
    is_loopback: bool,
    admin: Admin,
    view: Cache<Option<Arc<View>>>,
    survey: Cache<survey::Pages>,
}

type Unhealthy = (StatusCode, String);

fn unwell(why: &str) -> Unhealthy {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n"))
}

/// Serves until the process ends.
pub(crate) fn spawn(
    listener: TcpListener,
    connections: usize,
    inbox: Inbox,
    credentials: Credentials,
) -> io::Result<()> {
    let site = Site {
        inbox,
        credentials: credentials.clone(),
        is_loopback: listener.local_addr()?.ip().is_loopback(),
        admin: Admin::new(Vec::new(), credentials.clone()),
        view: Cache::new(),
        survey: Cache::new(),
    };
    let routes = Router::new()
        .route("/", get(([(CONTENT_SECURITY_POLICY, PAGE_POLICY)], Html(PAGE))))
        .route("/status.json", get(status))
        .route("/metrics", get(metrics))
        .route("/healthz", get(health))
        .route("/readyz", get(ready))
        .with_state(Arc::new(site));
    serve(listener, connections, credentials, routes)
}

/// Serves `/metrics` alone, without TLS, until the process ends. It is for a command that runs long and is no node.
pub fn serve_metrics(
    listener: TcpListener,
    text: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> io::Result<()> {
    const CONNECTIONS: usize = 64;
    let metrics = get(move || std::future::ready(([(CONTENT_TYPE, OPEN_METRICS)], text())));
    serve(listener, CONNECTIONS, Credentials::default(), Router::new().route("/metrics", metrics))
}

fn serve(
    listener: TcpListener,
    connections: usize,
    credentials: Credentials,
    routes: Router,
) -> io::Result<()> {
    strangers::spawn("http", listener, connections, move |stream, _, _| {
        let answering = answer(stream, credentials.clone(), routes.clone());
        // Anybody may ask here, so an answer shows nothing about the caller.
        async {
            let _ = tokio::time::timeout(CONNECTION_LIFE, answering).await;
            false
        }
    })
    .map(drop)
}

/// One request to a connection, so that none is ever idle.
async fn answer(stream: TcpStream, credentials: Credentials, routes: Router) {
    let Ok(stream) = embedps_net::accept_anybody(stream, &credentials, USE_HTTPS).await else { return };
    let mut server = http1::Builder::new();
    server.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    let _ = server.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)).await;
}

impl Site {
    async fn view(&self) -> Result<Arc<View>, Unhealthy> {
        let inbox = self.inbox.clone();
        let take = async move {
            tokio::time::timeout(VIEW_TIMEOUT, inbox.view()).await.ok().flatten().map(Arc::new)
        };
        self.view.get(VIEW_LIFE, take).await.ok_or_else(|| unwell("the node does not answer"))
    }

    /// Anyone can derive the key of the empty secret, so without a secret only this machine sees IDs.
    fn may_see_ids(&self, headers: &HeaderMap) -> bool {
        if self.credentials.is_open() {
            return self.is_loopback;
        }
        let key = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        key.is_some_and(|key| self.credentials.accepts_page_key(key))
    }
}

/// Whether the process works. A restart would bring back no peer and empty no disk, so neither counts here.
async fn health(State(site): State<Arc<Site>>) -> Result<&'static str, Unhealthy> {
    site.view().await.map(|_| "ok\n")
}

async fn ready(State(site): State<Arc<Site>>) -> Result<&'static str, Unhealthy> {
    let view = site.view().await?;
    readiness::judge(&view.report, view.map.as_deref()).map_err(|why| unwell(&why))?;
    Ok("ready\n")
}

async fn metrics(State(site): State<Arc<Site>>) -> Result<impl IntoResponse, Unhealthy> {
    let view = site.view().await?;
    let text = metrics::text(&view, site.inbox.queued_bytes(), site.inbox.gate.sockets.measure());
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}

async fn status(State(site): State<Arc<Site>>, headers: HeaderMap) -> Result<impl IntoResponse, Unhealthy> {
    let map = site.view().await?.map.clone().ok_or_else(|| unwell(readiness::NO_CLUSTER))?;
    let (life, surveyor) = (survey::life(&map), site.clone());
    let pages = site.survey.get(life, async move { survey::take(&surveyor.admin, map).await }).await;
    let json = if site.may_see_ids(&headers) { pages.with_ids } else { pages.for_strangers };
    Ok(([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], json))
}
