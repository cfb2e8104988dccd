//! One node's part of the status.

use embedps_protocol::{Address, Counters, Load, NodeInfo, NodeReport, NodeState};
use serde::Serialize;

/// One node of the map. What only the node itself knows is zero while it is down.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct NodeStatus {
    pub address: Address,
    /// Whether it answered.
    pub up: bool,
    /// If not, why not.
    pub why_silent: Option<String>,
    /// Whether it runs, and would not talk to this command.
    pub turned_away: bool,
    /// Whether other nodes hear it, though it has not answered this command. That is asked only if a shard's state depends on it.
    pub out_of_reach: bool,
    /// The release that it runs.
    pub version: Option<String>,
    pub zone: String,
    pub state: NodeState,
    /// Whether it gets no new replicas, because one has lagged there and gained nothing.
    pub stalled: bool,
    /// The shards that count it among their members.
    pub replicas: usize,
    /// The shards that it leads.
    pub leads: usize,
    /// For how long its oldest request has lately waited. It is 0 before level 3.
    pub backlog_s: f64,
    /// Of the replicas that its memory would earn it. It is below 1 if the node has stayed behind.
    pub share: f64,
    pub uptime_s: f64,
    /// The version of its own copy of the map.
    pub map_version: u64,
    /// How long ago the catalog's leader heard it announce its sizes. `None` if it has yet to, and before level 3.
    pub heard_s: Option<f64>,
    pub row_bytes: u64,
    pub memory_limit_bytes: u64,
    pub out_of_memory: bool,
    pub log_bytes: u64,
    pub disk_trouble: bool,
    /// Whether a new replica waits there, because the disk has no room for its checkpoint.
    pub copy_lacks_room: bool,
    /// Whether its disk is too small for more rows.
    pub disk_is_outgrown: bool,
    /// Whether it has given up replicas after an error of the disk, and nothing has replaced them yet.
    pub unreadable: bool,
    pub counters: Counters,
    pub load: Load,
    pub times: Times,
    /// Whether some of its times are far above those of the other nodes.
    pub slow: bool,
}

impl NodeStatus {
    pub(crate) fn of(address: &Address, info: &NodeInfo, report: Option<&NodeReport>) -> Self {
        let mut load = Load::default();
        report.iter().flat_map(|report| &report.activity.loads).for_each(|(_, shard)| load += *shard);
        Self {
            address: address.clone(),
            up: report.is_some(),
            why_silent: None,
            turned_away: false,
            out_of_reach: false,
            version: report.map(|report| report.activity.version.clone()),
            zone: info.zone.clone(),
            state: if info.is_given_up() { NodeState::Dead } else { info.state },
            stalled: info.is_stalled(),
            replicas: 0,
            leads: 0,
            backlog_s: report.map_or(0.0, |report| report.backlog.as_secs_f64()),
            share: report.map_or(1.0, |report| report.relief.share()),
            uptime_s: report.map_or(0.0, |report| report.uptime.as_secs_f64()),
            map_version: report.map_or(0, |report| report.map_version),
            heard_s: None,
            row_bytes: report.map_or(0, |report| report.row_bytes),
            memory_limit_bytes: report.map_or(0, |report| report.memory_limit_bytes),
            out_of_memory: report.is_some_and(|report| report.out_of_memory),
            log_bytes: report.map_or(0, |report| report.log_bytes),
            disk_trouble: report.is_some_and(|report| report.disk_trouble),
            disk_is_outgrown: report.is_some_and(|report| report.disk_is_outgrown),
            copy_lacks_room: report.is_some_and(|report| report.copy_lacks_room),
            unreadable: report.is_some_and(|report| !report.unreadable.is_empty()),
            counters: report.map(|report| report.counters.clone()).unwrap_or_default(),
            load,
            times: Times::default(),
            slow: false,
        }
    }
}

/// A node's times over the last seconds. One is `None` if too little happened to tell.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Times {
    /// In which it answers other nodes, as seen by the one that finds it fastest.
    pub round_trip_ms: Option<f64>,
    /// How late its timers run.
    pub stall_ms: Option<f64>,
    /// From taking a pull to having its rows.
    pub pull_ms: Option<f64>,
    /// From taking a push to acknowledging it. It depends on other nodes, so it is no sign.
    pub push_ms: Option<f64>,
    /// Until a write to its log is synced.
    pub sync_ms: Option<f64>,
}
