//! One timed run, or one machine's part of it: the workers, the meters, the fault, and the final checks.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use embedps_client::{Client, Gradients, Keys};
use embedps_protocol::MAX_STALENESS;
use embedps_table::Table;
use futures_util::future::try_join_all;
use rand::SeedableRng;

use crate::batches::{Batches, Random};
use crate::clock::{Clock, nanos, process_cpu};
use crate::cluster::{Cluster, Processes};
use crate::fault::Fault;
use crate::job::Job;
use crate::options::{Part, Workload};
use crate::record::{Record, Trace};
use crate::tables::Definition;
use crate::worker::{Progress, Shared, Worker, recorded_pull};
use crate::{bystander, meter, oracle, preload};

/// From when the last worker has its thread until the first step is due.
const HEAD_START: Duration = Duration::from_millis(100);

/// The worker number of the final read. It pushes nothing, so only the 200 ms bound makes its read exact.
const AUDITOR: u32 = u32::MAX;

/// A cluster with its table loaded, ready for any number of runs.
pub(crate) struct Rig {
    pub(crate) cluster: Cluster,
    pub(crate) processes: Option<Processes>,
    pub(crate) part: Part,
    pub(crate) clock_error: Duration,
    pub(crate) clock_ahead_ms: f64,
}

impl Rig {
    pub(crate) fn run(&mut self, job: &Job, fault: Option<Fault>) -> Result<Record> {
        let Rig { cluster, processes, part, clock_error, clock_ahead_ms } = self;
        let (cluster, runtime, patience) = (&*cluster, &cluster.runtime, job.patience());
        let auditor = cluster.connect(1, patience)?.remove(0);
        let oracle_name = oracle::table_name(job);
        let tables = open_tables(cluster, &auditor, job, *part, &oracle_name)?;
        let oracle_table =
            runtime.block_on(auditor.create_table(&oracle_name, oracle::TABLE_SPEC, patience))?;
        let (map, layout) = (auditor.map(), cluster.layout()?);
        let batches = Batches::new(job, layout.shards, |id| map.shard_of(id).0)?;

        // Dealt out in turn, so that each team of workers spans machines and checks them against each other.
        // Part 0 comes last, as it also meters the servers, which delays its steps on a large cluster.
        let first = part.count - 1 - part.index;
        let numbers: Vec<u32> = (first..job.workers).step_by(part.count as usize).collect();
        let connected = if job.cold { 0 } else { numbers.len() };
        let clients = cluster.connect_with(connected, &job.client_limits(), patience)?;
        runtime.block_on(try_join_all(clients.iter().map(|it| it.open_table(&oracle_name, patience))))?;
        let clock = job.start_at.map(|at| Clock::starting_at(at as f64 + *clock_ahead_ms / 1e3));
        let clock = clock.transpose()?.unwrap_or_default();
        let (runtime, progress) = (runtime.handle().clone(), Progress::default());
        let shared = &Shared {
            job,
            batches,
            tables,
            oracle_table,
            routing: map.routing.clone(),
            clock,
            runtime,
            progress,
            tensors: Default::default(),
        };
        let clock = &shared.clock;
        if let Some(span_s) = job.prime_s {
            shared.runtime.block_on(prime(shared, &clients, Duration::from_secs_f64(span_s)))?;
        }

        processes.iter().for_each(Processes::forget_peak_memory);
        let count = numbers.len();
        let mut record = thread::scope(|scope| {
            let mut clients = clients.into_iter();
            let work = |number| match clients.next() {
                Some(client) => scope.spawn(move || Worker::new(shared, number, client).run()),
                None => scope
                    .spawn(move || Worker::run_cold(shared, number, cluster.config(&job.client_limits()))),
            };
            let workers: Vec<_> = numbers.into_iter().map(work).collect();
            let servers = (part.index == 0).then(|| scope.spawn(|| meter::measure(cluster, job, clock)));
            let auditor = &auditor;
            let bystander =
                shared.batches.hot_shard.map(|hot| scope.spawn(move || bystander::run(shared, auditor, hot)));
            let own_use = scope.spawn(|| watch(shared));
            clock.start_in(HEAD_START, job.starts());
            eprintln!("running {count} workers for {} s", job.seconds);
            let nodes = processes.as_mut().map(|local| &mut local.nodes);
            let fault = fault.map(|fault| fault.inflict(cluster, nodes, job, clock)).transpose()?;

            let mut trace = Trace::default();
            workers.into_iter().for_each(|worker| trace.absorb(worker.join().expect("a worker panicked")));
            trace
                .bystander
                .extend(bystander.into_iter().flat_map(|it| it.join().expect("the bystander panicked")));
            let (client_cpu, client_wire_bytes) = own_use.join().expect("the progress thread panicked");
            let servers = servers.map(|meter| meter.join().expect("the meter panicked"));
            let (job, part) = (job.clone(), *part);
            anyhow::Ok(Record {
                job,
                part,
                layout,
                trace,
                client_cpu,
                client_wire_bytes,
                servers,
                replicas: None,
                fault,
            })
        })?;

        eprintln!(
            "reading the oracle rows back{}",
            if part.index == 0 { " and comparing the replicas" } else { "" }
        );
        read_back(shared, &auditor, &mut record.trace);
        record.trace.history.clock_error_ns = nanos(*clock_error);
        // Pulls that are near in time hold nearly the same values, which makes the file much smaller.
        record.trace.history.pulls.sort_by_key(|pull| pull.begin_ns);
        if let Some(processes) = processes {
            processes.check_alive()?;
        }
        record.replicas = (part.index == 0).then(|| cluster.compare_replicas(patience));
        // Of several parts none knows when the others are done with the run's own tables, so they stay.
        let empty_name = (job.workload == Workload::Empty).then(|| empty_table_name(&oracle_name));
        for name in empty_name.iter().chain([&oracle_name]).filter(|_| part.count == 1) {
            if let Err(error) =
                cluster.runtime.block_on(auditor.drop_table(name.as_str(), job.call_timeout()))
            {
                eprintln!("the table {name} is left behind: {error}");
            }
        }
        Ok(record)
    }
}

/// Leaves each client as a long job would: connected to every node, with its sessions and its standing grants.
async fn prime(
    Shared { job, batches, tables, .. }: &Shared<'_>,
    clients: &[Client],
    span: Duration,
) -> Result<()> {
    let push_once = async |(nth, client): (u32, &Client)| {
        tokio::time::sleep(span * nth / clients.len() as u32).await;
        let mut random = Random::seed_from_u64(!job.seed ^ u64::from(nth));
        let ids = batches.draw_ids(&mut random, job.ids_per_step as usize, Duration::ZERO);
        let gradients = Vec::from_iter(tables.iter().zip(&ids).map(|(table, ids)| {
            let values = batches.draw_gradients(&mut random, ids.len() * table.spec.dim as usize);
            Gradients { table, ids, values }
        }));
        client.push_many(&gradients, job.patience()).await?;
        client.flush(job.patience()).await
    };
    try_join_all((0..).zip(clients).map(push_once)).await.context("the pushes of --prime have failed")?;
    Ok(())
}

/// Like the oracle's, a table that must start empty belongs to one run.
fn empty_table_name(oracle_name: &str) -> String {
    format!("{oracle_name}-load")
}

fn open_tables(
    cluster: &Cluster,
    client: &Client,
    job: &Job,
    part: Part,
    oracle_name: &str,
) -> Result<Vec<Table>> {
    let open = |Definition { name, spec, rows }| {
        if job.workload == Workload::Empty {
            let name = empty_table_name(oracle_name);
            return Ok(cluster.runtime.block_on(client.create_table(&name, spec, job.patience()))?);
        }
        let table = cluster.runtime.block_on(client.open_table(&name, job.patience()));
        let table = table.context(
            "run `embedps bench preload` with the same --rows, --tables, --wire and --workload first",
        )?;
        if part.index == 0 && part.count > 1 && !job.soak {
            let held = preload::rows_held(cluster, &table)?;
            ensure!(held >= rows, "{name} has only {held} rows; finish `embedps bench preload` first");
        }
        Ok(table)
    };
    job.tables().into_iter().map(open).collect()
}

/// Prints progress until the window closes. Returns the CPU and the wire bytes that this process used in it.
fn watch(Shared { job, clock, progress, .. }: &Shared) -> (Duration, u64) {
    let used = || {
        let traffic = embedps_net::traffic();
        (process_cpu(), traffic.sent_bytes + traffic.received_bytes)
    };
    let take = || {
        let Progress { acknowledged_rows, longest_wait_ns, failed_steps } = progress;
        [acknowledged_rows, longest_wait_ns, failed_steps].map(|counter| counter.swap(0, Relaxed))
    };
    clock.sleep_until(job.opens());
    let before = used();
    take();
    let (mut printed_s, period_s) = (0, (job.seconds / 30).clamp(2, 10));
    while printed_s < job.seconds {
        let span_s = period_s.min(job.seconds - printed_s);
        printed_s += span_s;
        clock.sleep_until(job.opens() + Duration::from_secs(printed_s.into()));
        let [rows, longest_wait_ns, failed] = take();
        let failed = if failed == 0 { String::new() } else { format!(", {failed} steps failed or skipped") };
        let (rate, wait_ms) = (rows / u64::from(span_s), longest_wait_ns as f64 / 1e6);
        eprintln!("{printed_s:>6} s {rate:>10} rows/s, longest step wait {wait_ms:.1} ms{failed}");
    }
    let after = used();
    (after.0 - before.0, after.1 - before.1)
}

/// Reads every oracle row that this part pushed to, late enough that the values must be exact. If that fails,
/// the verdict counts the pushes that were never read back.
fn read_back(Shared { job, oracle_table, clock, runtime, .. }: &Shared, auditor: &Client, trace: &mut Trace) {
    let ids: BTreeSet<u64> = trace.history.pushes.iter().flat_map(|push| &push.rows).copied().collect();
    let ids = Vec::from_iter(ids);
    thread::sleep(MAX_STALENESS + Duration::from_millis(1));
    let begin = clock.now();
    match runtime.block_on(auditor.pull_many(&[Keys { table: oracle_table, ids: &ids }], job.patience())) {
        Ok(rows) => trace.history.pulls.push(recorded_pull(AUDITOR, (begin, clock.now()), &ids, &rows, 0)),
        Err(error) => trace.errors.push(format!("the final read failed: {error}")),
    }
}
