//! A report as people read it. The last line has the headline figures, for scripts to match.

use std::fmt::{self, Display, Formatter};

use embedps_protocol::Durability;

use crate::figures::{FaultFigures, Latency, Spread};
use crate::lag::Lag;
use crate::options::FaultKind;
use crate::options::name;
use crate::report::{Report, Speed, Trial};
use crate::text::{Ms, row};

/// Of an error. The JSON has all of it.
const MAX_MESSAGE_CHARS: usize = 200;

/// A backlog that changes by no more than this share of the rows saved is not worth a word.
const STEADY_BACKLOG: f64 = 0.05;

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "median {}, p99 {}, p99.9 {}, longest {}",
            Ms(self.p50),
            Ms(self.p99),
            Ms(self.p999),
            Ms(self.max)
        )
    }
}

impl Display for FaultFigures {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let FaultFigures { node, shards_led, began_s, ended_s, .. } = self;
        let what = match self.kind {
            FaultKind::Split(shards) => format!("split into {shards} shards"),
            kind => format!("{} {node}, leader of {shards_led} shards", name(kind)),
        };
        row!(f, "fault", "{what}, from {began_s:.1} s to {ended_s:.1} s")?;
        for (label, latency) in [("  after it", self.after_fault), ("  after its end", self.after_return)] {
            let Latency { step_wait_ms: wait, ack_ms: ack, .. } = latency;
            let (longest, p99, ack) = (Ms(wait.max), Ms(wait.p99), Ms(ack.max));
            row!(f, label, "step wait: longest {longest}, p99 {p99}; longest acknowledgement {ack}")?;
            let (pull, push) = (Ms(latency.in_pull_ms.max), Ms(latency.in_push_ms.max));
            row!(f, "", "longest in pull {pull}, in push {push}")?;
        }
        row!(f, "  all replicas", "back {:.1} s after its end", self.replicated_after_s)
    }
}

impl Display for Trial {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Trial { workers, seconds, rows_per_s, .. } = self;
        let (wait, ack) = (Ms(self.p99_step_wait_ms), Ms(self.p99_ack_ms));
        let outcome = if self.meets_targets { "met" } else { "missed" };
        write!(
            f,
            "{workers} workers, {seconds} s: {rows_per_s:.0} rows a second, p99 wait {wait}, ack {ack}: {outcome}"
        )
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(run) = &self.fault_run {
            writeln!(f, "At 70% of capacity:\n{run}\nAt capacity:")?;
        }
        self.write_setting(f)?;
        if let Some(speed) = &self.speed {
            self.write_speed(f, speed)?;
            self.write_costs(f, speed)?;
        }
        self.write_verdict(f)?;
        let Some(speed) = self.speed.as_ref().filter(|_| self.all_correct()) else {
            return row!(f, "result", "NO SPEED: the answers were not shown to be right");
        };
        let Speed { rows_per_s, latency, per_row, .. } = speed;
        let longest = |fault: &FaultFigures| {
            fault.after_fault.step_wait_ms.max.max(fault.after_return.step_wait_ms.max)
        };
        let at_fault = speed
            .fault
            .iter()
            .chain(self.fault_run.iter().flat_map(|run| &run.speed).flat_map(|speed| &speed.fault));
        let at_fault: String =
            at_fault.map(|fault| format!(", longest wait around the fault {}", Ms(longest(fault)))).collect();
        let caveat = if speed.growing_lag.is_some() { ", NOT SUSTAINED: a replica fell behind" } else { "" };
        let is_capacity = self.capacity_trials.is_some() && self.meets_targets();
        row!(
            f,
            if is_capacity { "capacity" } else { "result" },
            "{rows_per_s:.0} rows/s, p99 step wait {}, p99 acknowledgement {}, \
             {:.0} server ns/row, {} workers{at_fault}{caveat}",
            Ms(latency.step_wait_ms.p99),
            Ms(latency.ack_ms.p99),
            per_row.server_cpu_ns,
            self.job.workers,
        )
    }
}

impl Report {
    fn write_setting(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report { job, cluster, exponent, parts, .. } = self;
        let (workload, rows, ids) = (name(job.workload), job.rows, job.ids_per_step);
        row!(
            f,
            "workload",
            "{workload}: {rows} rows sent as {}, {ids} IDs a step, exponent {exponent:.3}, seed {}",
            job.wire,
            job.seed
        )?;
        let pace = if let Some(pushes) = job.max_unacknowledged {
            format!("no pause, up to {pushes} pushes unacknowledged")
        } else if job.period_ms == 0.0 {
            "no pause".into()
        } else {
            format!("a step every {} ms", job.period_ms)
        };
        let parts = if *parts == 1 { String::new() } else { format!(" in {parts} parts") };
        let ahead = if job.prefetch { ", pulled one step ahead" } else { "" };
        row!(f, "workers", "{}{parts}, {pace}{ahead}, timed for {} s", job.workers, job.seconds)?;
        let cores = cluster.cores_per_node.map_or(String::new(), |cores| format!(" (cores each: {cores})"));
        let place = if cluster.durability == Durability::Disk { "on disk" } else { "in memory" };
        row!(
            f,
            "cluster",
            "{} nodes{cores}, {} shards x {} {place}",
            cluster.nodes,
            cluster.shards,
            cluster.replicas
        )?;
        self.capacity_trials.iter().flatten().try_for_each(|trial| row!(f, "trial", "{trial}"))
    }

    fn write_speed(&self, f: &mut Formatter<'_>, speed: &Speed) -> fmt::Result {
        let Speed { rows_per_s, ids_per_s, rows_per_step, latency, .. } = speed;
        let per_shard = rows_per_step / f64::from(self.cluster.shards);
        row!(f, "rows a second", "{rows_per_s:.0} distinct, of {ids_per_s:.0} IDs")?;
        if speed.backlog_growth.abs() > STEADY_BACKLOG {
            let (percent, grows) = (100.0 * speed.backlog_growth.abs(), speed.backlog_growth > 0.0);
            let [trend, count, rate] =
                if grows { ["growing", "more", "low"] } else { ["shrinking", "fewer", "high"] };
            row!(f, "", "the backlog was still {trend}: {percent:.0}% {count} rows were pushed than saved")?;
            row!(f, "", "so this rate may be too {rate}; give a longer --warmup or more --seconds")?;
        }
        row!(f, "rows a step", "{rows_per_step:.0}, or {per_shard:.0} for each shard")?;
        let apart = if speed.fault.is_some() { " (away from the fault)" } else { "" };
        row!(f, "step wait", "{}{apart}", latency.step_wait_ms)?;
        row!(f, "  in pull", "{}", latency.in_pull_ms)?;
        row!(f, "  in push", "{}", latency.in_push_ms)?;
        row!(f, "acknowledgement", "{}{apart}", latency.ack_ms)?;
        self.write_lags(f, speed)?;
        if let Some(wait) = speed.other_shards_pull_ms {
            row!(f, "other shards", "pulls that avoid the hot shard: {wait}{apart}")?;
        }
        if let Some(small) = speed.smallest_steps {
            row!(f, "smallest steps", "wait: {}{apart}", small.step_wait_ms)?;
            row!(f, "", "acknowledgement: {}{apart}", small.ack_ms)?;
        }
        if let Some(fault) = &speed.fault {
            write!(f, "{fault}")?;
        }
        if let Some(surge) = &speed.surge {
            write!(f, "{surge}")?;
            row!(f, "  resident MB", "{:?}, through the window", self.servers.resident_mb_readings)?;
        }
        let under_fault = speed.fault.as_ref().map_or(Vec::new(), FaultFigures::missed_targets);
        match &[&speed.missed_targets[..], &under_fault].concat()[..] {
            _ if self.job.period_ms == 0.0 => Ok(()),
            [] => row!(f, "targets", "met{apart}"),
            missed => row!(f, "targets", "missed: {}", missed.join("; ")),
        }
    }

    fn write_lags(&self, f: &mut Formatter<'_>, speed: &Speed) -> fmt::Result {
        let lags = &self.servers.lags;
        let longest = |ms: fn(&Lag) -> f64| Ms(lags.iter().map(ms).fold(0.0, f64::max));
        let (at_start, at_end) = (longest(|lag| lag.at_start_ms), longest(|lag| lag.at_end_ms));
        row!(f, "replica lag", "at most {at_start} at the start, and {at_end} at the end")?;
        let Some(Lag { shard, node, at_start_ms, at_end_ms }) = &speed.growing_lag else { return Ok(()) };
        row!(f, "", "that of shard {shard} on {node} grew from {} to {}", Ms(*at_start_ms), Ms(*at_end_ms))?;
        row!(f, "", "so the rate is too high to last, and the servers' costs are too low")
    }

    fn write_costs(&self, f: &mut Formatter<'_>, speed: &Speed) -> fmt::Result {
        let (cost, servers) = (&speed.per_row, &self.servers);
        row!(f, "CPU a row", "servers {:.0} ns, client {:.0} ns", cost.server_cpu_ns, cost.client_cpu_ns)?;
        if servers.partly_read_nodes > 0 {
            let nodes = servers.partly_read_nodes;
            row!(f, "  TOO LOW", "the servers' costs lack part of the window on {nodes} of the nodes")?;
        }
        if let Some(limit) = &self.limit {
            let times = cost.server_cpu_ns / limit.server_cpu_ns;
            row!(f, "floor", "{:.0} ns a row; the servers used {times:.2} times that", limit.server_cpu_ns)?;
            if let Some(most) = limit.disk_rows_per_s {
                row!(
                    f,
                    "",
                    "the disk allows {most:.0} rows a second; {:.0}% used",
                    speed.rows_per_s / most * 100.0
                )?;
            }
        }
        let (sent, received, client) =
            (cost.server_sent_bytes, cost.server_received_bytes, cost.client_wire_bytes);
        row!(
            f,
            "wire a row",
            "servers sent {sent:.0} and received {received:.0} bytes; clients moved {client:.0}"
        )?;
        row!(f, "disk a row", "{:.0} bytes written", cost.disk_bytes)?;
        let (table, resident) = (cost.table_memory_bytes, cost.resident_memory_bytes);
        row!(
            f,
            "memory a row",
            "{table:.0} bytes in each replica, {resident:.0} counting all that is resident"
        )?;
        let peak = cost.peak_memory_bytes;
        row!(
            f,
            "peak memory",
            "{peak:.0} bytes a row, {:.0}% above the rows' own",
            (peak / table - 1.0) * 100.0
        )?;
        row!(f, "worst served", "{:.2} of the median worker's steps were saved", speed.worst_served_share)?;
        let (cpu, rows) = (speed.busiest_node_cpu, speed.busiest_node_rows);
        row!(f, "busiest node", "{cpu:.2} times the mean in CPU, {rows:.2} in rows")?;
        let (packets, syncs) = (speed.node_packets_per_s, speed.node_syncs_per_s);
        row!(f, "mean node", "{packets:.0} packets and {syncs:.0} syncs a second")?;
        let (hedged, resends) = (speed.hedged_share * 100.0, speed.push_resends);
        row!(f, "second tries", "{hedged:.2}% of pulls hedged, {resends} pushes resent")?;
        row!(
            f,
            "cluster events",
            "{} elections, {} restarts, {} full recoveries, {} copies",
            servers.elections,
            servers.restarts,
            servers.full_recoveries,
            servers.copies,
        )?;
        let (done, all) = (servers.checkpointed_replicas, servers.replicas);
        row!(f, "checkpoints", "{done} of {all} replicas completed one in the window")?;
        let (end_mb, peak_mb) = (servers.log_bytes / 1_000_000, servers.peak_log_bytes / 1_000_000);
        row!(f, "log", "{end_mb} MB on all nodes at the end, {peak_mb} MB at most")?;
        self.restart_s
            .map_or(Ok(()), |seconds| row!(f, "restart", "{seconds:.1} s until all replicas served again"))
    }

    pub(crate) fn write_verdict(&self, f: &mut impl fmt::Write) -> fmt::Result {
        row!(f, "errors", "{} steps failed, {} were skipped", self.errors, self.skipped_steps)?;
        self.error_messages.iter().try_for_each(|message| row!(f, "", "{message:.MAX_MESSAGE_CHARS$}"))?;
        let replicas = if self.replicas.identical { "identical" } else { &self.replicas.detail };
        row!(f, "replicas", "{replicas}")?;
        self.promises.to_string().lines().try_for_each(|line| row!(f, "verdict", "{line}"))
    }
}
