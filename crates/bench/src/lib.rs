//! The benchmark: workers that pull, compute and push on a schedule, while the promises are checked.
//!
//! crates/bench/README.md defines the job and its terms. A run goes from `job` through `run` and `worker` to a
//! `record` of every step, which `report` judges and sums up, alone or merged with those of other machines.

mod arrival;
mod batches;
mod bystander;
mod capacity;
mod check;
mod clock;
mod cluster;
mod cut;
mod demo;
mod fault;
mod figures;
mod floor;
mod job;
mod lag;
mod meter;
mod options;
mod oracle;
mod preload;
mod record;
mod report;
mod run;
mod stub;
mod surge;
mod table;
mod tables;
mod text;
mod worker;
mod zipf;

use std::ffi::OsString;
use std::fmt::Display;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use embedps_protocol::Durability;
use serde::Serialize;

pub use check::{CheckOptions, check};
pub use demo::demo;
pub use options::Options;

use crate::cluster::Cluster;
use crate::cut::Cut;
use crate::fault::Fault;
use crate::floor::Floor;
use crate::job::Job;
use crate::options::{Action, FaultKind, Part, RunOptions};
use crate::preload::preload;
use crate::report::Report;
use crate::run::Rig;

/// The share of capacity at which a fault is measured.
const FAULT_LOAD: f64 = 0.7;
/// Likewise for a split.
const SPLIT_LOAD: f64 = 0.5;

/// Runs `embedps bench`, with any nodes started by the command `this`. Says whether all answers were right.
pub fn bench(options: &Options, this: &[OsString]) -> Result<bool> {
    match &options.action {
        None => measure(&options.run, this),
        Some(Action::Merge { files, histories, steps, json }) => {
            merge(files, histories.as_deref(), steps.as_deref(), *json)
        }
        Some(Action::Preload { address, rows, wire, workload, model, part }) => {
            preload(&Cluster::given(address)?, *workload, *model, *rows, *wire, *part).map(|()| true)
        }
        Some(Action::Stub(options)) => stub::run(options).map(|()| true),
        Some(Action::Floor { data, seconds, json }) => {
            print(&Floor::measure(data.as_deref(), *seconds)?, *json).map(|()| true)
        }
    }
}

fn measure(options: &RunOptions, this: &[OsString]) -> Result<bool> {
    let (job, fault) = (Job::new(options)?, Fault::new(options));
    ensure!(job.starts() <= job.opens(), "--underway needs a --warmup of at least half the --period");
    let fits = |fault: Fault| job.opens() + fault.after + fault.lasts < job.closes();
    ensure!(
        fault.is_none_or(fits),
        "the fault would outlast the run; raise --seconds, or lower --fault-after or --fault-for"
    );
    ensure!(
        job.surge.is_none_or(|surge| surge.span(&job).end < job.closes()),
        "the surge would outlast the run; raise --seconds, or lower --fault-after or --fault-for"
    );
    if options.fault.is_some_and(FaultKind::cuts) {
        Cut::check()?;
    }
    // Made first, so that a wrong path cannot cost a whole run.
    let create =
        |path: &PathBuf| File::create(path).with_context(|| format!("cannot create {}", path.display()));
    let out = options.out.as_ref().map(create).transpose()?;
    let mut rig = prepare(options, &job, this)?;

    let mut report = if options.capacity {
        capacity::find(&mut rig, &job, options.probe_seconds)?
    } else {
        let record = rig.run(&job, fault)?;
        out.map(|file| record.write(file)).transpose().context("cannot write the file of --out")?;
        if options.part.is_some() {
            eprintln!("this part is done; `embedps bench merge` judges it together with the others");
            return Ok(true);
        }
        Report::new(vec![record])
    };
    let layout = report.cluster;
    let survives_restart = layout.replicas > 1 || layout.durability == Durability::Disk;
    if let Some(processes) = &mut rig.processes
        && (options.restart || options.capacity)
        && survives_restart
        && report.correct
    {
        report.restart_s =
            Some(fault::time_restart(&rig.cluster, &mut processes.nodes, job.patience())?.as_secs_f64());
    }
    if options.capacity && fault.is_some() && report.meets_targets() {
        let load = if options.split.is_some() { SPLIT_LOAD } else { FAULT_LOAD };
        let workers = (f64::from(report.job.workers) * load).round() as u32;
        let job = Job { workers, seed: report.job.seed.wrapping_add(1), ..job };
        report.fault_run = Some(Box::new(Report::new(vec![rig.run(&job, fault)?])));
    }
    // Last, because many disks are slower for a while after so much writing.
    drop(rig);
    let floor =
        options.floor.then(|| Floor::measure(options.cluster.data.as_deref(), job.seconds)).transpose();
    report.floor = floor.as_ref().ok().copied().flatten();
    report.limit = report.floor.map(|floor| floor.limit(options.wire, layout.replicas, layout.durability));
    print(&report, options.json)?;
    floor?;
    Ok(report.all_correct())
}

fn prepare(options: &RunOptions, job: &Job, this: &[OsString]) -> Result<Rig> {
    let (cluster, processes) = match &options.cluster.address[..] {
        [] => Cluster::start(this, &options.cluster, job, options.fault)
            .map(|(cluster, local)| (cluster, Some(local)))?,
        addresses => (Cluster::given(addresses)?, None),
    };
    if let Some(part) = options.part {
        let (clock_error, clock_ahead_ms) = (options.clock_error, options.clock_ahead);
        return Ok(Rig { cluster, processes, part, clock_error, clock_ahead_ms });
    }
    preload(&cluster, job.workload, job.model, job.rows, job.wire, Part::WHOLE)?;
    Ok(Rig { cluster, processes, part: Part::WHOLE, clock_error: Duration::ZERO, clock_ahead_ms: 0.0 })
}

fn merge(files: &[PathBuf], histories: Option<&Path>, steps: Option<&Path>, json: bool) -> Result<bool> {
    let records = record::read_parts(files)?;
    if let Some(folder) = histories {
        std::fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        for record in &records {
            let path = folder.join(format!("part-{}.jsonl", record.part.index));
            check::write(&record.trace.history, &path)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    if let Some(path) = steps {
        let by_part = Vec::from_iter(records.iter().map(|record| &record.trace.steps));
        std::fs::write(path, serde_json::to_vec(&by_part)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let report = Report::new(records);
    print(&report, json)?;
    Ok(report.correct)
}

fn print(result: &(impl Display + Serialize), json: bool) -> Result<()> {
    if json {
        println!("{}", serde_json::to_string(result)?)
    } else {
        print!("{result}")
    }
    Ok(())
}
