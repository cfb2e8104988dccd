//! What the workers of one run do, with every default filled in. All parts of a run have the same job.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use embedps_table::Wire;
use serde::{Deserialize, Serialize};

use crate::options::{Model, RunOptions, Workload};
use crate::tables::{self, Definition};

/// Of every fault but a pause, and of a surge.
pub(crate) const USUAL_LENGTH: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(crate) workload: Workload,
    pub(crate) workers: u32,
    pub(crate) rows: u64,
    pub(crate) model: Model,
    pub(crate) wire: Wire,
    pub(crate) ids_per_step: u32,
    /// How many times its share of the distinct IDs the hot shard gets, if the workload has one.
    pub(crate) hot_factor: u32,
    /// Zero when steps follow each other with no pause.
    pub(crate) period_ms: f64,
    /// In place of the client's default.
    pub(crate) max_unacknowledged: Option<u32>,
    pub(crate) warmup_s: f64,
    pub(crate) seconds: u32,
    /// Whether a step's rows are pulled during the step before.
    pub(crate) prefetch: bool,
    pub(crate) drop_overdue: bool,
    /// The time over which the workers each push once before the run.
    pub(crate) prime_s: Option<f64>,
    /// Whether the clock starts at half a period.
    pub(crate) underway: bool,
    /// Whether all workers connect and take their first step when the window opens. Half a period later the usual steps begin.
    pub(crate) cold: bool,
    pub(crate) soak: bool,
    pub(crate) seed: u64,
    /// In seconds since 1970. Only runs from many machines have one.
    pub(crate) start_at: Option<u64>,
    pub(crate) new_ids_percent: u32,
    pub(crate) surge: Option<Surge>,
}

/// More workers for a while.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Surge {
    /// The workers that step all the time. The others step only in the surge.
    pub(crate) steady_workers: u32,
    /// From the opening of the timed window.
    pub(crate) after_s: f64,
    pub(crate) lasts_s: f64,
}

impl Surge {
    /// By the run's clock.
    pub(crate) fn span(&self, job: &Job) -> Range<Duration> {
        let begins = job.opens() + Duration::from_secs_f64(self.after_s);
        begins..begins + Duration::from_secs_f64(self.lasts_s)
    }
}

impl Job {
    pub(crate) fn new(options: &RunOptions) -> Result<Job> {
        ensure!(options.period >= Duration::from_millis(1), "--period must be at least 1ms; see --no-pause");
        ensure!(
            options.model.tables.is_none()
                || !matches!(options.workload, Workload::Empty | Workload::HotShard),
            "this workload has one table; leave out --tables"
        );
        let full_step = options.workload.has_full_steps();
        let one_set = options.workload == Workload::OneSet;
        let default_ids = if full_step {
            600_000
        } else if one_set {
            1200
        } else {
            16_384
        };
        let default_workers = match (options.no_pause, full_step) {
            _ if one_set => 56,
            (true, _) => 12,
            (false, true) => 1,
            (false, false) => 4,
        };
        let steady_workers = options.workers.unwrap_or(default_workers);
        let workers = options.surge.unwrap_or(steady_workers);
        ensure!(workers >= steady_workers, "--surge counts all workers, so it cannot be below --workers");
        let (after_s, lasts_s) =
            (options.fault_after.as_secs_f64(), options.fault_for.unwrap_or(USUAL_LENGTH).as_secs_f64());
        let surge = options.surge.map(|_| Surge { steady_workers, after_s, lasts_s });
        Ok(Job {
            workload: options.workload,
            workers,
            rows: options.rows,
            model: options.model,
            wire: options.wire,
            ids_per_step: options.ids_per_step.unwrap_or(default_ids),
            hot_factor: options.hot_factor,
            period_ms: if options.no_pause || one_set { 0.0 } else { options.period.as_secs_f64() * 1e3 },
            max_unacknowledged: options.max_unacknowledged,
            warmup_s: options.warmup.as_secs_f64(),
            seconds: options.seconds,
            prefetch: options.prefetch || full_step,
            drop_overdue: options.drop_overdue || surge.is_some(),
            prime_s: options.prime.map(|span| span.as_secs_f64()),
            underway: options.underway,
            cold: options.cold,
            soak: options.soak,
            // 53 bits, so that every reader of the JSON gets it back exactly.
            seed: options.seed.unwrap_or_else(|| embedps_net::random() >> 11),
            start_at: options.start_at,
            new_ids_percent: options.new_ids,
            surge,
        })
    }

    pub(crate) fn client_limits(&self) -> embedps_client::Limits {
        let usual = embedps_client::Limits::default();
        let max_unacknowledged = self.max_unacknowledged.map_or(usual.max_unacknowledged, |it| it as usize);
        embedps_client::Limits { max_unacknowledged, ..usual }
    }

    /// Small enough for a laptop.
    pub(crate) fn small() -> Job {
        Job {
            wire: Wire::Float32,
            workload: Workload::Standard,
            workers: 4,
            rows: 200_000,
            model: Model::default(),
            ids_per_step: 4096,
            hot_factor: 10,
            period_ms: 100.0,
            max_unacknowledged: None,
            warmup_s: 1.0,
            seconds: 16,
            prefetch: false,
            drop_overdue: false,
            prime_s: None,
            underway: false,
            cold: false,
            soak: false,
            seed: embedps_net::random(),
            start_at: None,
            new_ids_percent: 0,
            surge: None,
        }
    }

    pub(crate) fn tables(&self) -> Vec<Definition> {
        tables::definitions(self.workload, self.model, self.rows, self.wire)
    }

    pub(crate) fn period(&self) -> Duration {
        Duration::from_secs_f64(self.period_ms / 1e3)
    }

    /// Whether it stands for thousands of workers, whose periods take minutes.
    pub(crate) fn is_crowd(&self) -> bool {
        self.prime_s.is_some() || self.cold
    }

    /// What the clock shows when the workers start.
    pub(crate) fn starts(&self) -> Duration {
        if self.underway { self.period() / 2 } else { Duration::ZERO }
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
        let steady = self.surge.map_or(self.workers, |surge| surge.steady_workers);
        let (nth, of) =
            if worker < steady { (worker, steady) } else { (worker - steady, self.workers - steady) };
        let stagger = if self.workload == Workload::Lockstep { 0 } else { nth };
        let first = self.shift(worker).start + self.period() * stagger / of;
        (self.period_ms > 0.0).then(|| match (self.cold, step) {
            (false, _) => first + self.period() * step,
            (true, 0) => self.opens(),
            (true, _) => self.opens() + first + self.period() * step - self.period() / 2,
        })
    }

    /// The time in which a worker's steps are due.
    pub(crate) fn shift(&self, worker: u32) -> Range<Duration> {
        let surge = self.surge.filter(|surge| worker >= surge.steady_workers);
        surge.map_or(Duration::ZERO..self.closes(), |surge| surge.span(self))
    }

    /// Of each pull and push. Outside a soak it is the Python client's default.
    pub(crate) fn call_timeout(&self) -> Duration {
        Duration::from_secs(if self.soak { 2 } else { 30 })
    }

    /// For what comes before and after the steps: connecting, the last acknowledgements, the final checks.
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_secs(if self.soak { 600 } else { 120 })
    }
}
