//! Says who loads the cluster, how each replica set bears it, and whether waits have risen.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Activity, Address, ClientLoad, ClusterMap, Demand, Load, ShardId, Tail};
use serde::Serialize;

use crate::outliers::median;
use crate::words::{Age, Count, group_names, listed};
use crate::{GroupStatus, NodeStatus, Reports};

/// By what factor a tail must have risen, and to how many milliseconds. A node cannot time a pull's wait in its socket, so workers
/// wait several times as long as it finds.
const RISEN_PULLS: (f64, f64) = (3.0, 2.0);
/// Most of a push's usual time is a sync and a round trip, which load does not lengthen.
const RISEN_PUSHES: (f64, f64) = (2.0, 20.0);
/// A set whose requests wait so long does not keep up, whatever is usual.
const MIN_BACKLOG_S: f64 = 1.0;
/// In one warning.
const MAX_BLAMED_CLIENTS: usize = 3;
/// No push waits so long in a cluster that works.
const MIN_EXPIRY_WAIT: Duration = Duration::from_secs(60);

/// All connections with one name and one prefix, such as the workers of a job.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ClientStatus {
    /// As the clients give it.
    pub name: String,
    /// Of their tokens.
    pub prefix: Option<String>,
    /// Some of the addresses that they call from.
    pub hosts: Vec<String>,
    /// Whether there may be more.
    pub more_hosts: bool,
    /// Without a pause of over a few seconds.
    pub active_s: f64,
    pub load: Load,
}

/// Nodes that hold the same shards.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct SetStatus {
    pub nodes: Vec<Address>,
    pub shards: usize,
    pub load: Load,
    /// The longest of its nodes'.
    pub backlog_s: f64,
}

/// The sums over all nodes.
pub(crate) fn total(reports: &Reports) -> Demand {
    let (mut tables, mut clients) = (BTreeMap::<_, Load>::new(), BTreeMap::<_, ClientLoad>::new());
    let mut other_clients = Load::default();
    for demand in reports.values().map(|report| &report.activity.demand) {
        demand.tables.iter().for_each(|(table, load)| *tables.entry(*table).or_default() += *load);
        other_clients += demand.other_clients;
        for client in &demand.clients {
            let add = |sum: &mut ClientLoad| {
                sum.load += client.load;
                sum.active_for = sum.active_for.max(client.active_for);
                sum.hosts.extend_from_slice(&client.hosts);
                sum.hosts.sort();
                sum.hosts.dedup();
                sum.hosts.truncate(ClientLoad::MAX_HOSTS);
            };
            clients.entry((&client.name, &client.prefix)).and_modify(add).or_insert_with(|| client.clone());
        }
    }
    let mut total =
        Demand { tables: Vec::from_iter(tables), clients: clients.into_values().collect(), other_clients };
    total.keep_busiest_clients();
    total
}

/// The busiest first, and last all others together.
pub(crate) fn clients(total: &Demand) -> Vec<ClientStatus> {
    let describe = |client: &ClientLoad| ClientStatus {
        name: client.title().into(),
        prefix: client.prefix.as_ref().map(ToString::to_string),
        hosts: client.hosts.iter().take(ClientLoad::MAX_HOSTS - 1).cloned().collect(),
        more_hosts: client.hosts.len() >= ClientLoad::MAX_HOSTS,
        active_s: client.active_for.as_secs_f64(),
        load: client.load,
    };
    let others = (total.other_clients.rows_per_s() > 0.0).then(|| ClientStatus {
        name: Demand::OTHERS.into(),
        prefix: None,
        hosts: Vec::new(),
        more_hosts: false,
        active_s: 0.0,
        load: total.other_clients,
    });
    total.clients.iter().map(describe).chain(others).collect()
}

impl ClientStatus {
    pub(crate) fn hosts_text(&self) -> String {
        self.hosts.join(", ") + if self.more_hosts { " and more" } else { "" }
    }
}

pub(crate) fn sets(map: &ClusterMap, nodes: &[NodeStatus], shards: &[GroupStatus]) -> Vec<SetStatus> {
    let (firsts, mut sets) = (map.replica_sets(), BTreeMap::<_, SetStatus>::new());
    for (node, first) in nodes.iter().filter_map(|node| Some((node, firsts.get(&node.address)?))) {
        let set = sets.entry(first).or_default();
        set.nodes.push(node.address.clone());
        set.backlog_s = set.backlog_s.max(node.backlog_s);
    }
    for (shard, first) in shards.iter().filter_map(|shard| Some((shard, firsts.get(shard.target.first()?)?)))
    {
        let set = sets.entry(first).or_default();
        set.shards += 1;
        set.load += shard.load;
    }
    sets.into_values().collect()
}

/// The warning, if the usual node's waits have risen, or some set does not keep up. One slow node has a warning of its own.
pub(crate) fn slowdown(reports: &Reports, sets: &[SetStatus], clients: &[ClientStatus]) -> Option<String> {
    let risen = |what: &str, (factor, floor_ms): (f64, f64), tail: fn(&Activity) -> Option<Tail>| {
        let tails = || reports.values().filter_map(|report| tail(&report.activity));
        let now_ms = median(tails().map(|it| it.now.as_secs_f64() * 1e3));
        let usual_ms = median(tails().map(|it| it.usual.as_secs_f64() * 1e3));
        (now_ms >= floor_ms.max(factor * usual_ms))
            .then(|| format!("the slowest {what} take {now_ms:.0} ms (usual: {usual_ms:.1})"))
    };
    let behind = Vec::from_iter(sets.iter().map(|set| set.backlog_s).filter(|it| *it >= MIN_BACKLOG_S));
    let backlog = behind.iter().copied().reduce(f64::max).map(|most_s| {
        format!("{} of {} replica sets have a backlog, of up to {most_s:.1} s", behind.len(), sets.len())
    });
    let signs = [
        risen("pulls", RISEN_PULLS, |it| it.pull_tail),
        risen("pushes", RISEN_PUSHES, |it| it.push_tail),
        backlog,
    ];
    let signs = Some(Vec::from_iter(signs.into_iter().flatten())).filter(|it| !it.is_empty())?;
    let blame = |it: &ClientStatus| {
        format!("{:?} ({} rows/s for {})", it.name, Count(it.load.rows_per_s()), Age(it.active_s))
    };
    let blamed = Vec::from_iter(clients.iter().take(MAX_BLAMED_CLIENTS).map(blame));
    let blamed = if blamed.is_empty() {
        String::new()
    } else {
        format!(" Most rows are asked for by {}.", listed(&blamed))
    };
    Some(format!("Waits have risen: {}.{blamed} Slow down a job that can wait, or add nodes", listed(&signs)))
}

/// The warning, if rows outlive their lifetime because a push does not come.
pub(crate) fn held_expiry(reports: &Reports) -> Option<String> {
    let replicas = reports.values().flat_map(|report| &report.replicas);
    let waits =
        replicas.map(|it| (it.shard, it.gauges.expiry_wait)).filter(|(_, wait)| *wait >= MIN_EXPIRY_WAIT);
    let waits = BTreeMap::<ShardId, _>::from_iter(waits);
    let longest = Age(waits.values().max()?.as_secs_f64());
    Some(format!(
        "{}: for {longest}, rows have been kept from expiring for a push that was announced or declined, and has not been saved. \
         Look for a worker whose pushes do not get through. If a token's holder never sends them, replace the secret",
        group_names(&Vec::from_iter(waits.into_keys()))
    ))
}
