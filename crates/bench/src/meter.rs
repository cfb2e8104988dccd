//! What the servers used in the timed window, from their own counters, so that it works on any cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::{Address, Counters, NodeReport, ShardId};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::cluster::Cluster;
use crate::job::Job;
use crate::lag::{Applied, Lag};

/// Counters die with their process, so they are also read on the way: this often in a small cluster, and
/// less often the more nodes there are to ask.
const MIN_READING_PERIOD: Duration = Duration::from_secs(2);
const READING_PERIOD_PER_NODE: Duration = Duration::from_millis(100);

/// No reading begins this near the end of the window, lest a silent node delay the last one.
const QUIET_END: Duration = Duration::from_secs(3);

/// Totals are over all nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ServerUse {
    /// Of each node.
    pub(crate) cpu_ns: Vec<u64>,
    /// Of each node: pulled and applied.
    pub(crate) rows: Vec<u64>,
    /// In and out.
    pub(crate) packets: u64,
    pub(crate) log_syncs: u64,
    pub(crate) sent_bytes: u64,
    pub(crate) received_bytes: u64,
    pub(crate) disk_written_bytes: u64,
    pub(crate) elections: u64,
    pub(crate) restarts: u64,
    pub(crate) full_recoveries: u64,
    pub(crate) copies: u64,
    /// Those that missed the first reading or the last, so that the totals are too low.
    pub(crate) partly_read_nodes: usize,
    /// The most that any reading found.
    pub(crate) peak_log_bytes: u64,
    /// Of each replica.
    pub(crate) lags: Vec<Lag>,
    /// At each reading, of the nodes that answered.
    pub(crate) resident_mb_readings: Vec<u64>,
    /// This and the rest are as of the end.
    pub(crate) log_bytes: u64,
    pub(crate) resident_bytes: u64,
    /// Since the run began; on a given cluster, since each node did.
    pub(crate) peak_resident_bytes: u64,
    pub(crate) row_bytes: u64,
    /// Counted once for each replica.
    pub(crate) stored_rows: u64,
    pub(crate) replicas: u64,
    pub(crate) checkpointed_replicas: u64,
}

#[derive(Default)]
struct Meter {
    nodes: BTreeMap<Address, Node>,
    /// Those that have been in the map, and those of them that were read at the start and at the end.
    known: BTreeSet<Address>,
    wholly_read: BTreeSet<Address>,
    total: ServerUse,
}

struct Node {
    last: NodeReport,
    cpu_ns: u64,
    rows: u64,
    checkpoints: BTreeMap<ShardId, u64>,
}

/// Returns when the window has closed.
pub(crate) fn measure(cluster: &Cluster, job: &Job, clock: &Clock) -> ServerUse {
    let mut meter = Meter::default();
    let (mut next, mut at_start) = (job.opens(), Applied::default());
    loop {
        clock.sleep_until(next);
        // A reading that fails on the way loses nothing: the next one covers its time too.
        let (mut answered, mut applied) = (BTreeSet::new(), Applied::default());
        if let Ok(survey) = cluster.runtime.block_on(cluster.admin.survey()) {
            meter.known.extend(survey.map.nodes.keys().cloned());
            answered.extend(survey.reports.keys().cloned());
            applied = Applied::read(&survey.reports);
            meter.read(survey.reports);
        }
        if next == job.opens() {
            (meter.wholly_read, at_start) = (answered, applied);
        } else if next == job.closes() {
            meter.wholly_read.retain(|node| answered.contains(node));
            meter.total.lags = at_start.lags_until(&applied, job.closes() - job.opens());
            return meter.finish();
        }
        next = clock.now() + MIN_READING_PERIOD.max(READING_PERIOD_PER_NODE * meter.nodes.len() as u32);
        if next + QUIET_END > job.closes() {
            next = job.closes();
        }
    }
}

impl Meter {
    fn read(&mut self, reports: BTreeMap<Address, NodeReport>) {
        let total = &mut self.total;
        total.peak_log_bytes = total.peak_log_bytes.max(reports.values().map(|node| node.log_bytes).sum());
        let resident_bytes: u64 = reports.values().map(|node| node.counters.resident_bytes).sum();
        total.resident_mb_readings.push(resident_bytes / 1_000_000);
        for (address, now) in reports {
            let fresh = || Node { last: now.clone(), cpu_ns: 0, rows: 0, checkpoints: BTreeMap::new() };
            let node = self.nodes.entry(address).or_insert_with(fresh);
            let last = &mut node.last;
            if now.uptime < last.uptime || now.counters.cpu < last.counters.cpu {
                total.restarts += 1;
                (last.counters, last.replicas) = Default::default();
            }
            let grown = |of: fn(&Counters) -> u64| of(&now.counters).saturating_sub(of(&last.counters));
            node.cpu_ns += grown(|counters| counters.cpu.as_nanos() as u64);
            node.rows += grown(|counters| counters.pulled_rows + counters.pushed_rows);
            total.packets += grown(|counters| counters.packets);
            total.log_syncs += grown(|counters| counters.log_syncs);
            total.sent_bytes += grown(|counters| counters.sent_bytes);
            total.received_bytes += grown(|counters| counters.received_bytes);
            total.disk_written_bytes += grown(|counters| counters.disk_written_bytes);
            total.elections += grown(|counters| counters.elections_won);
            total.full_recoveries += grown(|counters| counters.full_recoveries);
            total.copies += grown(|counters| counters.copies);
            for replica in &now.replicas {
                let before = last.replicas.iter().find(|before| before.id == replica.id);
                *node.checkpoints.entry(replica.shard).or_default() +=
                    replica.checkpoints.saturating_sub(before.map_or(0, |before| before.checkpoints));
            }
            *last = now;
        }
    }

    fn finish(self) -> ServerUse {
        let mut total = self.total;
        total.partly_read_nodes = self.known.difference(&self.wholly_read).count();
        for Node { last, cpu_ns, rows, checkpoints } in self.nodes.into_values() {
            total.cpu_ns.push(cpu_ns);
            total.rows.push(rows);
            total.log_bytes += last.log_bytes;
            total.resident_bytes += last.counters.resident_bytes;
            total.peak_resident_bytes += last.counters.peak_resident_bytes;
            total.row_bytes += last.row_bytes;
            for replica in last.replicas.iter().filter(|replica| replica.shard != ShardId::CATALOG) {
                total.stored_rows += replica.rows();
                total.replicas += 1;
                total.checkpointed_replicas += u64::from(checkpoints[&replica.shard] > 0);
            }
        }
        total
    }
}
