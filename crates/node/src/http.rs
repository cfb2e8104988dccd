//! `/healthz`, `/metrics` and a status page. They need no secret, so they show no rows and change nothing.

use std::fmt::Write;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use embedps_protocol::{NodeReport, Phase, ReplicaReport};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::inbox::Inbox;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Unwell = (StatusCode, &'static str);

pub(crate) async fn run(listener: TcpListener, inbox: Inbox) {
    let routes =
        Router::new().route("/", get(page)).route("/healthz", get(health)).route("/metrics", get(metrics));
    if let Err(error) = axum::serve(listener, routes.with_state(inbox)).await {
        tracing::warn!("the HTTP server has stopped: {error}");
    }
}

async fn report(inbox: &Inbox) -> Result<NodeReport, Unwell> {
    let report = tokio::time::timeout(REPORT_TIMEOUT, inbox.report()).await.ok().flatten();
    report.ok_or((StatusCode::SERVICE_UNAVAILABLE, "the node does not answer\n"))
}

/// About this node alone: restarting it would not bring back a peer, so a missing peer is no failure here.
async fn health(State(inbox): State<Inbox>) -> Result<&'static str, Unwell> {
    if report(&inbox).await?.disk_trouble {
        return Err((StatusCode::SERVICE_UNAVAILABLE, "the disk is full or does not answer\n"));
    }
    Ok("ok\n")
}

async fn page(State(inbox): State<Inbox>) -> Result<String, Unwell> {
    let node = report(&inbox).await?;
    let mut page = format!("embedps node {}, up for {} s\n", node.address, node.uptime.as_secs());
    if node.map_version == 0 {
        page += "It belongs to no cluster yet: run `embedps init`, or check --join.\n";
    }
    let (rows, limit, log) = (node.row_bytes >> 20, node.memory_limit_bytes >> 20, node.log_bytes >> 20);
    let _ = writeln!(page, "Rows take {rows} of {limit} MiB of memory, and the log {log} MiB of disk.\n");
    page += "SHARD    PHASE       FRESH  TERM      APPLIED         ROWS\n";
    for replica in &node.replicas {
        let ReplicaReport { shard, fresh, term, applied, .. } = replica;
        let phase = format!("{:?}", replica.phase).to_lowercase();
        let _ = writeln!(
            page,
            "{shard:<8} {phase:<11} {fresh:<5} {term:>5} {applied:>12} {:>12}",
            rows_of(replica)
        );
    }
    Ok(page)
}

async fn metrics(State(inbox): State<Inbox>) -> Result<impl IntoResponse, Unwell> {
    let node = report(&inbox).await?;
    let mut registry = Registry::with_prefix("embedps");
    register_node(&mut registry, &node);
    register_replicas(&mut registry, &node.replicas);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String accepts everything");
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}

#[rustfmt::skip]
fn register_node(registry: &mut Registry, node: &NodeReport) {
    let totals = &node.counters;
    for (name, value, help) in [
        ("pulls", totals.pulls, "Pulls answered"),
        ("pulled_rows", totals.pulled_rows, "Rows in those pulls"),
        ("declined_pulls", totals.declined_pulls, "Pulls that the client had to send again"),
        ("pushes", totals.pushes, "Pushes applied, as leader or follower"),
        ("pushed_rows", totals.pushed_rows, "Rows in those pushes"),
        ("declined_pushes", totals.declined_pushes, "Pushes that the client had to send again"),
        ("refused_pushes", totals.refused_pushes, "Pushes turned down for good"),
        ("repeated_pushes", totals.repeated_pushes, "Retries of pushes that had arrived before"),
        ("elections_won", totals.elections_won, "Elections that a replica here won"),
        ("full_recoveries", totals.full_recoveries, "Replicas that could not prove their disk current"),
        ("copies", totals.copies, "Shards copied from other replicas"),
        ("checkpoints", totals.checkpoints, "Checkpoints completed"),
        ("disk_written_bytes", totals.disk_written_bytes, "Written to the log and to checkpoints"),
        ("sent_bytes", totals.sent_bytes, "Sent to clients and nodes"),
        ("received_bytes", totals.received_bytes, "Received from clients and nodes"),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry.register("cpu_seconds", "CPU time of the process", ConstCounter::new(totals.cpu.as_secs_f64()));
    for (name, value, help) in [
        ("uptime_seconds", node.uptime.as_secs(), "Since the node started"),
        ("map_version", node.map_version, "Of the cluster map here; 0 before init"),
        ("row_bytes", node.row_bytes, "Memory held by rows and their indexes"),
        ("row_limit_bytes", node.memory_limit_bytes, "Memory that rows may take"),
        ("resident_bytes", totals.resident_bytes, "Memory held by the process"),
        ("log_bytes", node.log_bytes, "Log on disk that is still needed"),
        ("out_of_memory", node.out_of_memory.into(), "1 while pushes are refused for lack of memory"),
        ("disk_trouble", node.disk_trouble.into(), "1 while the disk is full or does not answer"),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn register_replicas(registry: &mut Registry, replicas: &[ReplicaReport]) {
    let mut register = |name, help, value: fn(&ReplicaReport) -> u64| {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for replica in replicas {
            family.get_or_create(&[("shard", replica.shard.to_string())]).set(value(replica) as i64);
        }
        registry.register(name, help, family);
    };
    register("replica_leads", "1 if it leads its shard", |replica| (replica.phase == Phase::Leading).into());
    register("replica_fresh", "1 if it has caught up and answers pulls", |replica| replica.fresh.into());
    register("replica_missing_voters", "Voters that it does not hear", |replica| {
        replica.missing.len() as u64
    });
    register("replica_applied_index", "How far it has applied its log", |replica| replica.applied);
    register("replica_rows", "Rows over all tables", rows_of);
    register("replica_sessions", "Open sessions", |replica| replica.sessions);
}

fn rows_of(replica: &ReplicaReport) -> u64 {
    replica.rows.iter().map(|(_, rows)| rows).sum()
}
