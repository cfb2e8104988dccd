//! The result of a run, as `--json` prints it. Fields may be added, but never renamed.
//!
//! A run that did not prove its answers right has no speed: its `speed` is `null`.

use std::collections::BTreeMap;

use embedps_checker::Verdict;
use serde::Serialize;

use crate::cluster::{Comparison, Layout};
use crate::figures::{self, FaultFigures, Latency, MAX_ACK_MS, MAX_STEP_WAIT_MS, Spread};
use crate::floor::{Floor, Limit};
use crate::job::Job;
use crate::lag::{self, Lag};
use crate::meter::ServerUse;
use crate::options::Workload;
use crate::record::{Record, Trace};
use crate::surge::SurgeFigures;

#[derive(Serialize)]
pub(crate) struct Report {
    pub(crate) job: Job,
    pub(crate) exponent: f64,
    pub(crate) parts: usize,
    pub(crate) cluster: Layout,
    /// The promises held, every saved push was read back, and the replicas were identical.
    pub(crate) correct: bool,
    pub(crate) promises: Verdict,
    pub(crate) oldest_data_ms: f64,
    pub(crate) replicas: Comparison,
    /// Steps of the timed window that met an error.
    pub(crate) errors: usize,
    pub(crate) skipped_steps: usize,
    /// The first few, from any time in the run.
    pub(crate) error_messages: Vec<String>,
    pub(crate) speed: Option<Speed>,
    pub(crate) servers: ServerUse,
    pub(crate) restart_s: Option<f64>,
    pub(crate) floor: Option<Floor>,
    /// What the floor allows a cluster of this shape.
    pub(crate) limit: Option<Limit>,
    /// Every run of the search, if this report is of a capacity.
    pub(crate) capacity_trials: Option<Vec<Trial>>,
    /// The further run at 70% of that capacity.
    pub(crate) fault_run: Option<Box<Report>>,
}

#[derive(Serialize)]
pub(crate) struct Speed {
    pub(crate) rows_per_s: f64,
    pub(crate) ids_per_s: f64,
    pub(crate) rows_per_step: f64,
    /// Leaves out the steps that a fault may have touched.
    #[serde(flatten)]
    pub(crate) latency: Latency,
    /// On `hot-shard`: of small pulls that touch only the other shards.
    pub(crate) other_shards_pull_ms: Option<Spread>,
    /// On `bursts`: of the workers with the smallest steps.
    pub(crate) smallest_steps: Option<Latency>,
    /// With `--cold`: from the start until a worker's first step was saved.
    pub(crate) first_step_ms: Option<Spread>,
    pub(crate) backlog_grows: bool,
    /// See [`figures::backlog_growth`].
    pub(crate) backlog_growth: f64,
    /// The replica that fell furthest behind, if any did without a fault. The cluster cannot keep this rate then.
    pub(crate) growing_lag: Option<Lag>,
    /// Empty if this load is within capacity.
    pub(crate) missed_targets: Vec<&'static str>,
    pub(crate) per_row: PerRow,
    /// Copies of late pulls, over all pulls.
    pub(crate) hedged_share: f64,
    pub(crate) push_resends: u64,
    /// The steps saved for the worst served worker, over the median worker's.
    pub(crate) worst_served_share: f64,
    /// Over the mean of the nodes.
    pub(crate) busiest_node_cpu: f64,
    pub(crate) busiest_node_rows: f64,
    /// Of the mean node: TCP segments in and out, and syncs of its log.
    pub(crate) node_packets_per_s: f64,
    pub(crate) node_syncs_per_s: f64,
    pub(crate) fault: Option<FaultFigures>,
    pub(crate) surge: Option<SurgeFigures>,
    pub(crate) worst_wait_ms_per_100_ms: Vec<f64>,
    /// By when the push was made.
    pub(crate) worst_ack_ms_per_100_ms: Vec<f64>,
    pub(crate) steps_by_second: Vec<figures::Second>,
    #[serde(flatten)]
    pub(crate) breakdown: Breakdown,
}

/// Shows which machine is slow, if one is.
#[derive(Serialize)]
pub(crate) struct Breakdown {
    pub(crate) step_wait_ms_by_part: Vec<Spread>,
    /// Of the pushes that carried oracle rows to that shard.
    pub(crate) ack_ms_by_shard: BTreeMap<u32, Spread>,
}

/// For each row pulled and acknowledged, but memory: that is for each row stored, and each replica of it.
#[derive(Serialize)]
pub(crate) struct PerRow {
    pub(crate) server_cpu_ns: f64,
    pub(crate) client_cpu_ns: f64,
    pub(crate) server_sent_bytes: f64,
    pub(crate) server_received_bytes: f64,
    pub(crate) client_wire_bytes: f64,
    pub(crate) disk_bytes: f64,
    pub(crate) table_memory_bytes: f64,
    pub(crate) resident_memory_bytes: f64,
    pub(crate) peak_memory_bytes: f64,
}

/// One run of the search for a capacity.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Trial {
    pub(crate) workers: u32,
    pub(crate) seconds: u32,
    pub(crate) rows_per_s: f64,
    pub(crate) p99_step_wait_ms: f64,
    pub(crate) p99_ack_ms: f64,
    pub(crate) meets_targets: bool,
}

impl Report {
    /// Judges all parts of a run, given in order.
    pub(crate) fn new(records: Vec<Record>) -> Report {
        let parts = records.len();
        let waits =
            |part: &Record| Latency::of(&part.trace.steps, |due| due >= part.job.opens()).step_wait_ms;
        let breakdown = Breakdown {
            step_wait_ms_by_part: records.iter().map(waits).collect(),
            ack_ms_by_shard: figures::acks_by_shard(
                records.iter().flat_map(|part| &part.trace.history.pushes),
                &records[0].job,
            ),
        };
        let mut records = records.into_iter();
        let mut run = records.next().expect("a run has a part");
        let mut histories = vec![std::mem::take(&mut run.trace.history)];
        for mut other in records {
            histories.push(std::mem::take(&mut other.trace.history));
            run.trace.absorb(other.trace);
            run.client_cpu += other.client_cpu;
            run.client_wire_bytes += other.client_wire_bytes;
        }
        let promises = embedps_checker::check(&histories);
        let replicas = run.replicas.take().expect("part 0 compares the replicas");
        let servers = run.servers.take().expect("part 0 meters the servers");
        let correct = promises.passed() && promises.unread_pushes == 0 && replicas.identical;

        let timed = || run.trace.steps.iter().filter(|step| step.due() >= run.job.opens());
        let skipped_steps = timed().filter(|step| step.skipped).count();
        let failed_steps = timed().filter(|step| step.done_us.is_none()).count();
        Report {
            exponent: crate::batches::exponent(&run.job),
            parts,
            cluster: run.layout,
            correct,
            oldest_data_ms: promises.oldest_data_ns as f64 / 1e6,
            promises,
            replicas,
            errors: failed_steps - skipped_steps,
            skipped_steps,
            speed: correct.then(|| Speed::new(&run, &servers, failed_steps, breakdown)),
            error_messages: run.trace.errors,
            job: run.job,
            servers,
            restart_s: None,
            floor: None,
            limit: None,
            capacity_trials: None,
            fault_run: None,
        }
    }

    pub(crate) fn all_correct(&self) -> bool {
        self.correct && self.fault_run.as_ref().is_none_or(|run| run.correct)
    }

    pub(crate) fn meets_targets(&self) -> bool {
        self.speed.as_ref().is_some_and(|speed| speed.missed_targets.is_empty())
    }
}

impl Speed {
    fn new(run: &Record, servers: &ServerUse, failed_steps: usize, breakdown: Breakdown) -> Speed {
        let Record { job, fault, trace: Trace { steps, pulls, hedges, push_resends, .. }, .. } = run;
        let disturbed = |due| fault.as_ref().is_some_and(|fault| figures::is_disturbed(due, fault, job));
        let counts = |due| due >= job.opens() && !disturbed(due);
        let (latency, bystander) = (Latency::of(steps, counts), Latency::of(&run.trace.bystander, counts));
        let backlog_grows = figures::backlog_grows(steps, job);
        let growing_lag = lag::growing(&servers.lags, job.closes() - job.opens()).filter(|_| fault.is_none());
        let targets = [
            (latency.step_wait_ms.p99 <= MAX_STEP_WAIT_MS, "p99 step wait within 50 ms"),
            (latency.ack_ms.p99 <= MAX_ACK_MS, "p99 acknowledgement within 200 ms"),
            (failed_steps == 0, "no error or skipped step"),
            (!backlog_grows, "no growing backlog"),
            (growing_lag.is_none(), "no replica falls behind"),
        ];
        let (completed, rows) = figures::completed(steps, job);
        let per_row = |total: u64| total as f64 / rows as f64;
        let per_stored_row = |total: u64| total as f64 / servers.stored_rows as f64;
        let per_node_s = |total: u64| total as f64 / servers.cpu_ns.len() as f64 / f64::from(job.seconds);
        let busiest = |loads: &[u64]| {
            loads.iter().max().map_or(0.0, |most| *most as f64) * loads.len() as f64
                / loads.iter().sum::<u64>() as f64
        };
        Speed {
            rows_per_s: rows as f64 / f64::from(job.seconds),
            ids_per_s: figures::completed_ids(steps, job) as f64 / f64::from(job.seconds),
            rows_per_step: rows as f64 / completed as f64,
            latency,
            other_shards_pull_ms: (bystander.steps > 0).then_some(bystander.step_wait_ms),
            smallest_steps: (job.workload == Workload::Bursts).then(|| {
                let least = steps.iter().map(|step| step.ids).min();
                Latency::of(
                    &Vec::from_iter(steps.iter().filter(|step| Some(step.ids) == least).copied()),
                    counts,
                )
            }),
            first_step_ms: job.cold.then(|| figures::first_steps(steps)),
            backlog_grows,
            backlog_growth: figures::backlog_growth(steps, job),
            growing_lag: growing_lag.cloned(),
            missed_targets: targets.into_iter().filter(|(met, _)| !met).map(|(_, target)| target).collect(),
            per_row: PerRow {
                server_cpu_ns: per_row(servers.cpu_ns.iter().sum()),
                client_cpu_ns: per_row(run.client_cpu.as_nanos() as u64),
                server_sent_bytes: per_row(servers.sent_bytes),
                server_received_bytes: per_row(servers.received_bytes),
                client_wire_bytes: per_row(run.client_wire_bytes),
                disk_bytes: per_row(servers.disk_written_bytes),
                table_memory_bytes: per_stored_row(servers.row_bytes),
                resident_memory_bytes: per_stored_row(servers.resident_bytes),
                peak_memory_bytes: per_stored_row(servers.peak_resident_bytes),
            },
            hedged_share: *hedges as f64 / *pulls as f64,
            push_resends: *push_resends,
            worst_served_share: figures::worst_served_share(steps, job),
            busiest_node_cpu: busiest(&servers.cpu_ns),
            busiest_node_rows: busiest(&servers.rows),
            node_packets_per_s: per_node_s(servers.packets),
            node_syncs_per_s: per_node_s(servers.log_syncs),
            fault: fault.as_ref().map(|fault| FaultFigures::of(steps, fault, job)),
            surge: job.surge.map(|surge| SurgeFigures::of(steps, &surge, job)),
            worst_wait_ms_per_100_ms: figures::timeline(steps, job),
            worst_ack_ms_per_100_ms: figures::ack_timeline(steps, job),
            steps_by_second: figures::by_second(steps, job),
            breakdown,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use embedps_checker::{Outcome, Pull, Push};
    use embedps_protocol::Durability;

    use super::*;
    use crate::options::Part;

    /// A run of one push of weight 5, after which a final read finds `row`, if it succeeds.
    fn report(row: Option<[f32; 2]>, identical: bool) -> Report {
        let mut trace = Trace::default();
        let (worker, rows, outcome) = (0, vec![7], Outcome::Saved);
        let pull =
            |row: [f32; 2]| Pull { worker, rows: vec![7], begin_ns: 3, end_ns: 4, values: row.to_vec() };
        trace.history.pulls.extend(row.map(pull));
        trace.history.pushes.push(Push {
            batch: None,
            worker,
            shard: 0,
            rows,
            weight: 5,
            sent_ns: 1,
            acked_ns: Some(2),
            outcome,
        });
        Report::new(vec![Record {
            job: Job::small(),
            part: Part::WHOLE,
            layout: Layout {
                nodes: 3,
                shards: 1,
                replicas: 3,
                durability: Durability::Disk,
                cores_per_node: None,
            },
            trace,
            client_cpu: Duration::ZERO,
            client_wire_bytes: 0,
            servers: Some(ServerUse::default()),
            replicas: Some(Comparison { identical, detail: String::new() }),
            fault: None,
        }])
    }

    #[test]
    fn only_a_run_shown_to_be_right_has_a_speed() {
        assert!(report(Some([1.0, 5.0]), true).speed.is_some());
        for wrong in [report(Some([2.0, 10.0]), true), report(None, true), report(Some([1.0, 5.0]), false)] {
            assert!(!wrong.all_correct() && wrong.speed.is_none());
            assert!(wrong.to_string().contains("NO SPEED") && !wrong.to_string().contains("rows/s"));
        }
    }
}
