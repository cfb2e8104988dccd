//! What the workers of one run do, with every default filled in. All parts of a run have the same job.

use std::time::Duration;

use anyhow::{Result, ensure};
use embedps_table::{Init, Optimizer, TableSpec, Wire};
use serde::{Deserialize, Serialize};

use crate::options::{RunOptions, Workload};

/// Floats in a row of the table under load.
pub(crate) const DIM: usize = 64;

/// The definition of the table under load.
pub(crate) const TABLE_SPEC: TableSpec = TableSpec::new(
    DIM as u32,
    Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 },
    Init::Uniform { low: -0.01, high: 0.01 },
    0,
);

/// The table keeps its name and IDs from run to run, so that one preload serves them all.
pub(crate) fn table_name(rows: u64, wire: Wire) -> String {
    if wire == Wire::Float32 { format!("bench-{rows}") } else { format!("bench-{rows}-{wire}") }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(crate) workload: Workload,
    pub(crate) workers: u32,
    pub(crate) rows: u64,
    pub(crate) wire: Wire,
    pub(crate) ids_per_step: u32,
    /// How many times its share of the distinct IDs the hot shard gets, if the workload has one.
    pub(crate) hot_factor: u32,
    /// Zero when steps follow each other with no pause.
    pub(crate) period_ms: f64,
    pub(crate) warmup_s: f64,
    pub(crate) seconds: u32,
    pub(crate) drop_overdue: bool,
    pub(crate) soak: bool,
    pub(crate) seed: u64,
    /// In seconds since 1970. Only runs from many machines have one.
    pub(crate) start_at: Option<u64>,
}

impl Job {
    pub(crate) fn new(options: &RunOptions) -> Result<Job> {
        ensure!(options.period >= Duration::from_millis(1), "--period must be at least 1ms; see --no-pause");
        let full_step = options.workload == Workload::FullStep;
        let default_workers = match (options.no_pause, full_step) {
            (true, _) => 12,
            (false, true) => 1,
            (false, false) => 4,
        };
        Ok(Job {
            workload: options.workload,
            workers: options.workers.unwrap_or(default_workers),
            rows: options.rows,
            wire: options.wire,
            ids_per_step: options.ids_per_step.unwrap_or(if full_step { 600_000 } else { 16_384 }),
            hot_factor: options.hot_factor,
            period_ms: if options.no_pause { 0.0 } else { options.period.as_secs_f64() * 1e3 },
            warmup_s: options.warmup.as_secs_f64(),
            seconds: options.seconds,
            drop_overdue: options.drop_overdue,
            soak: options.soak,
            // 53 bits, so that every reader of the JSON gets it back exactly.
            seed: options.seed.unwrap_or_else(|| embedps_net::random() >> 11),
            start_at: options.start_at,
        })
    }

    pub(crate) fn period(&self) -> Duration {
        Duration::from_secs_f64(self.period_ms / 1e3)
    }

    /// When the timed window opens. Like every time in a run, it counts from the start of the warm-up.
    pub(crate) fn opens(&self) -> Duration {
        Duration::from_secs_f64(self.warmup_s)
    }

    pub(crate) fn closes(&self) -> Duration {
        self.opens() + Duration::from_secs(self.seconds.into())
    }

    /// When a worker's step is due, unless it is due as soon as the last is done.
    pub(crate) fn due(&self, worker: u32, step: u32) -> Option<Duration> {
        let stagger = if self.workload == Workload::Lockstep { 0 } else { worker };
        (self.period_ms > 0.0).then(|| self.period() * step + self.period() * stagger / self.workers)
    }

    /// Of each pull and push.
    pub(crate) fn call_timeout(&self) -> Duration {
        Duration::from_secs(if self.soak { 2 } else { 10 })
    }

    /// For what comes before and after the steps: connecting, the last acknowledgements, the final checks.
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_secs(if self.soak { 600 } else { 120 })
    }
}
