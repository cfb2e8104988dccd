//! `embedps demo`: the benchmark with a killed server, small enough for a laptop, and told in few words.

use std::ffi::OsString;
use std::fmt::{self, Write};
use std::time::Duration;

use anyhow::Result;

use crate::cluster::Cluster;
use crate::fault::Fault;
use crate::job::Job;
use crate::options::{ClusterOptions, FaultKind, Part};
use crate::preload::preload;
use crate::report::Report;
use crate::run::Rig;
use crate::text::row;

const FAULT: Fault =
    Fault { kind: FaultKind::Kill, after: Duration::from_secs(5), lasts: Duration::from_secs(4) };

/// Runs the demo, with nodes started by the command `this`. Says whether the promises held and no step failed.
pub fn demo(this: &[OsString]) -> Result<bool> {
    let job = Job::small();
    eprintln!(
        "{} workers will each pull and push {} embeddings ten times a second, while a server is killed.\n",
        job.workers, job.ids_per_step
    );
    let options = ClusterOptions { no_pin: true, ..ClusterOptions::default() };
    let (cluster, processes) = Cluster::start(this, &options, &job, Some(FAULT.kind))?;
    preload(&cluster, job.workload, job.model, job.rows, job.wire, Part::WHOLE)?;
    let mut rig = Rig {
        cluster,
        processes: Some(processes),
        part: Part::WHOLE,
        clock_error: Duration::ZERO,
        clock_ahead_ms: 0.0,
    };
    let report = Report::new(vec![rig.run(&job, Some(FAULT))?]);
    let mut text = String::new();
    summarize(&mut text, &report)?;
    print!("\n{text}");
    Ok(report.correct && report.errors == 0)
}

fn summarize(f: &mut String, report: &Report) -> fmt::Result {
    if let Some(speed) = &report.speed {
        row!(
            f,
            "speed",
            "{:.0} rows a second, a fixed load; `embedps bench --capacity` finds the limit",
            speed.rows_per_s
        )?;
        row!(f, "step wait", "{} before the fault", speed.latency.step_wait_ms)?;
        speed.fault.iter().try_for_each(|fault| write!(f, "{fault}"))?;
    }
    report.write_verdict(f)
}
