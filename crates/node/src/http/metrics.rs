//! The node's metrics, in Prometheus's text format.
//!
//! No label names a shard or a connection, so a node has some 160 series, and a few for its largest tables and busiest clients.
//! Replicas are summed up, or the worst stands for all; `status` and the page then tell which one it is.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use embedps_net::SocketMemory;
use embedps_protocol::{Demand, Gauges, Load, NodeReport, Phase, ReplicaReport, ShardId, Trouble};
use embedps_table::Usage;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::readiness;
use crate::view::View;
use crate::watch::{Timed, Totals};

/// The slowest this many get a series.
const MAX_PEERS: usize = 8;
/// The largest this many do.
const MAX_TABLES: usize = 64;

pub(super) fn text(view: &View, inbox_bytes: usize, sockets: SocketMemory) -> String {
    let (mut registry, node) = (Registry::with_prefix("embedps"), &view.report);
    register_counters(&mut registry, node);
    register_totals(&mut registry, &view.totals);
    register_node(&mut registry, view);
    register_replicas(&mut registry, view);
    register_tables(&mut registry, view);
    register_demand(&mut registry, view);

    let sum =
        |bytes: fn(&Gauges) -> u64| node.replicas.iter().map(|at| bytes(&at.gauges)).sum::<u64>() as f64;
    let queues = [
        ("inbox", inbox_bytes as f64),
        ("pull_line", view.line_bytes as f64),
        ("pulls", sum(|gauges| gauges.pull_bytes)),
        ("pushes", sum(|gauges| gauges.push_bytes)),
        ("apply", sum(|gauges| gauges.apply_bytes)),
        ("changes", sum(|gauges| gauges.change_bytes)),
        ("to_clients", view.response_bytes as f64),
        ("to_peers", view.peer_bytes as f64),
    ];
    registry.register("queue_bytes", "Waiting in each of the node's queues", family("queue", queues));
    let sockets = [("send", sockets.send_bytes as f64), ("receive", sockets.receive_bytes as f64)];
    registry.register(
        "socket_bytes",
        "What the kernel holds in the node's sockets",
        family("buffer", sockets),
    );
    let help = "How often a client was told that its pulls wait in line";
    registry.register("pull_notices", help, ConstCounter::new(view.line_notices));

    let mut peers: Vec<_> = node.activity.round_trips.iter().collect();
    peers.sort_by_key(|(_, time)| Reverse(*time));
    let peers = peers.into_iter().take(MAX_PEERS).map(|(peer, time)| (peer, time.as_secs_f64()));
    let help = "The median of the last seconds, for the slowest peers";
    registry.register("peer_round_trip_seconds", help, family("peer", peers));

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String accepts everything");
    text
}

#[rustfmt::skip]
fn register_counters(registry: &mut Registry, node: &NodeReport) {
    let totals = &node.counters;
    for (name, value, help) in [
        ("pulls", totals.pulls, "Pulls answered"),
        ("pulled_rows", totals.pulled_rows, "Rows in those pulls"),
        ("pushes", totals.pushes, "Pushes applied, as leader or follower"),
        ("pushed_rows", totals.pushed_rows, "Rows in those pushes"),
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
}

fn register_totals(registry: &mut Registry, totals: &Totals) {
    for (name, what, help) in [
        ("pull_seconds", Timed::Pull, "From taking a pull to having its rows"),
        ("push_seconds", Timed::Push, "From taking a push to acknowledging it"),
        ("sync_seconds", Timed::Sync, "From writing to the log until that is synced"),
        ("stall_seconds", Timed::Stall, "How late timers run, which grows when CPU time is short"),
    ] {
        registry.register(name, help, totals.times[what as usize].clone());
    }
    registry.register("hedges", "Pulls that came because another replica was late", totals.hedges.clone());
    registry.register("offers", "Requests for room for a push", totals.offers.clone());
    registry.register("probes", "Questions whether the node runs, or who leads", totals.probes.clone());
    let help = "For how long some push had been waiting for over 0.25 s at a leader here";
    registry.register("overloaded_seconds", help, totals.overloaded_s.clone());
    registry.register("declines", "Requests that the client had to send again", totals.declines.clone());
}

#[rustfmt::skip]
fn register_node(registry: &mut Registry, view: &View) {
    let node = &view.report;
    let is_ready = readiness::judge(node, view.map.as_deref()).is_ok();
    let pulled = node.activity.loads.iter().map(|(shard, load)| (load.pulled_rows_per_s as u64, *shard));
    let (busiest_rows_per_s, busiest) = pulled.max().unwrap_or((0, ShardId(0)));
    let groups = view.map.as_ref().map_or(0, |map| map.placements().count() as u64);
    let replicas = view.map.as_ref().map_or(0, |map| u64::from(map.settings.replicas));
    let wanted_shards = view.map.as_ref().map_or(0, |map| map.splitting.wanted_shards);
    let splits = view.map.as_ref().map_or(0, |map| map.ranges.pending().count() as u64);
    for (name, value, help) in [
        ("cluster_shards", groups, "In the whole cluster, with the catalog and those being filled; 0 before init"),
        ("cluster_replicas", groups * replicas, "The least that all nodes together should have; 0 before init"),
        ("split_wanted_shards", wanted_shards.into(), "What `embedps split` has asked for; 0 once that is reached"),
        ("splits_under_way", splits, "New shards that are being filled, in the whole cluster"),
        ("certificate_expiry_timestamp_seconds", view.certificate_expiry_s.unwrap_or(0),
            "When the certificate in use ends; 0 without TLS"),
        ("credentials_rejected", view.are_credentials_rejected.into(),
            "1 while a renewed certificate or secret is of no use, so that the old one stays"),
        ("uptime_seconds", node.uptime.as_secs(), "Since the node started"),
        ("ready", is_ready.into(), "1 while /readyz says so"),
        ("map_version", node.map_version, "Of the cluster map here; 0 before init"),
        ("level", node.folder_levels.active.0.into(), "The level of the protocol that is active"),
        ("newest_level", node.levels.newest.0.into(), "The level that `embedps upgrade finalize` would make active"),
        ("row_bytes", node.row_bytes, "Memory held by or reserved for rows, their indexes, sessions and tables"),
        ("row_limit_bytes", node.memory_limit_bytes, "Memory that rows may take"),
        ("resident_bytes", node.counters.resident_bytes, "Memory held by the process"),
        ("log_bytes", node.log_bytes, "Log on disk that is still needed"),
        ("set_aside", node.set_aside.len() as u64, "Replicas and logs that may hold lost pushes, and are kept until `embedps purge`"),
        ("busiest_shard", busiest.0.into(), "The shard of which the most rows were pulled here lately"),
        ("busiest_shard_pulled_rows_per_second", busiest_rows_per_s, "How many that were"),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for Trouble { metric, advice, is_in } in Trouble::ALL {
        registry.register(metric, format!("1 while this holds: {advice}"), ConstGauge::new(i64::from(is_in(node))));
    }
    let help = "For how long the oldest request here has lately waited, counting pushes that wait for a grant";
    registry.register("backlog_seconds", help, ConstGauge::new(node.backlog.as_secs_f64()));
    let set = view.map.as_ref().and_then(|map| map.replica_sets().get(&node.address).map(ToString::to_string));
    let help = "As backlog_seconds, with the first node of this one's replica set";
    registry.register("set_backlog_seconds", help, family("set", set.map(|set| (set, node.backlog.as_secs_f64()))));
    let help = "Below 1 while the node is given fewer shards, because it has stayed behind";
    registry.register("replica_share_ratio", help, ConstGauge::new(node.relief.share()));
    let about = [("address", node.address.as_str()), ("zone", &node.zone), ("version", env!("CARGO_PKG_VERSION"))];
    // A gauge, because collectors that read the older text format reject a metric of the type "info".
    let info = Family::<_, Gauge>::default();
    info.get_or_create(&about.map(|(label, value)| (label, escaped(value)))).set(1);
    registry.register("node_info", "The node's name, zone and release", info);
}

#[rustfmt::skip]
fn register_replicas(registry: &mut Registry, view: &View) {
    let replicas = || view.report.replicas.iter();
    let count = |test: &dyn Fn(&ReplicaReport) -> bool| replicas().filter(|replica| test(replica)).count() as f64;
    let phases = [Phase::Loading, Phase::Recovering, Phase::Copying, Phase::Following, Phase::Leading, Phase::Halted];
    let phases = phases.map(|phase| (format!("{phase:?}").to_lowercase(), count(&|at| at.phase == phase)));
    registry.register("replicas", "On this node, that of the catalog included", family("phase", phases));

    let lack_majority = |at: &ReplicaReport| at.missing.len() + at.members.majority() > at.members.voters.len();
    let wanted = |shard| view.map.as_ref().and_then(|map| map.placement(shard)).map_or(0, |it| it.target.len());
    // A learner counts for nothing, and nor does a voter that has dropped its rows to copy them anew.
    let is_short = |at: &ReplicaReport| {
        at.members.is_voter(at.id) && (at.members.voters.len() < wanted(at.shard) || at.phase == Phase::Copying)
    };
    let age = replicas().filter_map(|at| at.gauges.proof_age).max().unwrap_or(Duration::ZERO);
    let progress: Vec<_> = replicas().filter_map(|at| at.gauges.progress).collect();
    let progress = if progress.is_empty() { 1.0 } else { progress.iter().sum::<f32>() / progress.len() as f32 };
    for (name, value, help) in [
        ("shards_led", count(&|at| at.phase == Phase::Leading && at.fresh), "Leaders here that a majority has lately confirmed"),
        ("replicas_not_serving", count(&|at| !at.fresh), "Replicas that answer no pulls"),
        ("replicas_missing_a_voter", count(&|at| !at.missing.is_empty()), "Replicas that do not hear all others"),
        ("replicas_short_of_voters", count(&is_short), "Voters whose shards have too few voters with rows"),
        ("replicas_without_majority", count(&lack_majority), "Replicas that hear too few others to go on"),
        ("replicas_refusing_tables", count(&|at| !at.lost_tables.is_empty()), "Replicas that refuse a table whose rows they have lost"),
        ("freshness_age_seconds", age.as_secs_f64(), "Of the oldest freshness proof; at 0.2 pulls stop"),
        ("replication_lag_entries", replicas().map(|at| at.gauges.lag_entries).max().unwrap_or(0) as f64,
            "Committed and not applied, on the replica that is furthest behind"),
        ("expiry_wait_seconds", replicas().map(|at| at.gauges.expiry_wait).max().unwrap_or_default().as_secs_f64(),
            "For how long a leader here has kept rows from expiring, for a push that has yet to be saved"),
        ("rebuild_progress_ratio", progress.into(), "Of the replicas being copied or loaded; 1 if there are none"),
        ("rows", replicas().map(ReplicaReport::rows).sum::<u64>() as f64, "In all replicas"),
        ("ceded_rows", replicas().map(|at| at.ceded_rows).sum::<u64>() as f64, "Handed over in splits, and not yet freed"),
        ("sessions", replicas().map(|at| at.sessions).sum::<u64>() as f64, "Open, in all replicas"),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}

/// They are sums over this node's replicas, so they jump when one comes or goes. That makes the totals gauges too.
fn register_tables(registry: &mut Registry, view: &View) {
    let usage = ReplicaReport::sum_tables(&view.report.replicas);
    let known = view.map.iter().flat_map(|map| map.tables.visible());
    let mut tables = Vec::from_iter(known.filter_map(|table| Some((&table.name, usage.get(&table.id)?))));
    tables.sort_by_key(|(_, usage)| Reverse(usage.bytes + usage.reserved_bytes));
    for (nth, (name, _)) in Usage::default().named().into_iter().enumerate() {
        let values =
            tables.iter().take(MAX_TABLES).map(|(table, usage)| (table, usage.named()[nth].1 as f64));
        registry.register(
            format!("table_{name}"),
            "As in Table.stats(), of the replicas here",
            family("table", values),
        );
    }
}

/// As among the other metrics, a table has a series only once it has rows here.
fn register_demand(registry: &mut Registry, view: &View) {
    let (demand, usage) = (&view.report.activity.demand, ReplicaReport::sum_tables(&view.report.replicas));
    let (mut tables, mut other_tables) = (BTreeMap::<&str, Load>::new(), Load::default());
    let mut loads = demand.tables.clone();
    loads.sort_by(|(_, a), (_, b)| b.rows_per_s().total_cmp(&a.rows_per_s()));
    for (id, load) in loads {
        let table = view.map.as_ref().and_then(|map| map.tables.get(id));
        match table.filter(|_| usage.contains_key(&id) && tables.len() < MAX_TABLES) {
            Some(table) => *tables.entry(&table.name).or_default() += load,
            None => other_tables += load,
        }
    }
    let tables = tables.into_iter().chain([(Demand::OTHERS, other_tables)]);
    let tables = tables.map(|(name, load)| (vec![("table", escaped(name))], load));
    registry.register("table_rows_per_second", "Lately asked for here, of the busiest tables", rates(tables));

    let labels = |name: &str, prefix: String| vec![("client", escaped(name)), ("prefix", escaped(&prefix))];
    let clients = demand.clients.iter().map(|it| {
        (labels(it.title(), it.prefix.as_ref().map(ToString::to_string).unwrap_or_default()), it.load)
    });
    let clients = clients.chain([(labels(Demand::OTHERS, String::new()), demand.other_clients)]);
    registry.register(
        "client_rows_per_second",
        "Lately asked for here, by the busiest clients",
        rates(clients),
    );
}

type Labels = Vec<(&'static str, String)>;

fn rates(
    loads: impl Iterator<Item = (Labels, Load)>,
) -> Family<Labels, Gauge<f64, std::sync::atomic::AtomicU64>> {
    let family = Family::<_, Gauge<f64, _>>::default();
    for (labels, load) in loads {
        for (kind, rate) in [("pull", load.pulled_rows_per_s), ("push", load.pushed_rows_per_s)] {
            family.get_or_create(&[&labels[..], &[("kind", kind.into())]].concat()).inc_by(rate);
        }
    }
    family
}

type Labelled = Family<[(&'static str, String); 1], Gauge<f64, std::sync::atomic::AtomicU64>>;

fn family(label: &'static str, values: impl IntoIterator<Item = (impl ToString, f64)>) -> Labelled {
    let family = Labelled::default();
    for (name, value) in values {
        family.get_or_create(&[(label, escaped(&name.to_string()))]).set(value);
    }
    family
}

/// One odd character in a zone's name must not spoil the whole scrape.
fn escaped(value: &str) -> String {
    value.replace(['"', '\\', '\n'], "_")
}
