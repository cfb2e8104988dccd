//! `snapshot --keep`, `--every` and `--incremental`: the rounds of a series, and the metrics by which a missed one is noticed.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use embedps_export::{Job, Notes, Schedule, Series, Taken};
use embedps_protocol::Address;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::output::{Outcome, tell};
use crate::service::serve_metrics;

const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(60);
const TABLE_WATCH_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct Metrics(Arc<Mutex<Readings>>);

#[derive(Clone, Copy, Default)]
struct Readings {
    /// Of the newest complete snapshot.
    cut: Option<Cut>,
    bytes: u64,
    left_out: usize,
    failures: u64,
}

/// A moment by both clocks, since the wall clock can be set back, and the other stops while the machine sleeps.
#[derive(Clone, Copy)]
struct Cut {
    time: SystemTime,
    noted: Instant,
    age_when_noted: Duration,
}

impl Cut {
    /// There is no telling the age of one that the clock has yet to reach.
    fn at(time: SystemTime) -> Option<Self> {
        Some(Self { time, noted: Instant::now(), age_when_noted: time.elapsed().ok()? })
    }

    fn age(self) -> Duration {
        self.time.elapsed().unwrap_or_default().max(self.age_when_noted + self.noted.elapsed())
    }
}

/// With a period it ends only if the first snapshot fails, which is the sign of a mistake. Any part but 0 leaves that judgement, the
/// pace and the metrics to that one.
pub(crate) async fn run(
    job: &Job<'_>,
    (tables, notes): (Option<Vec<String>>, Notes),
    schedule: &Schedule,
    http: Option<Address>,
) -> Outcome<String> {
    let takes_all = tables.is_none();
    let series = Series::open(job, tables, schedule).map_err(|error| format!("{error:#}"))?;
    let (metrics, leads) = (Metrics::default(), job.part.is_first());
    let (shown, period) = (metrics.clone(), schedule.period.filter(|_| leads));
    if http.is_some() {
        // A storage that fails must not keep the metrics from showing it.
        serve_metrics(http, move || shown.text(period)).await?;
        metrics.lock().cut = series.last_time().await.unwrap_or(None).and_then(Cut::at);
    }
    if let Some(period) = period.filter(|_| takes_all) {
        await_first_table(job, period.min(TABLE_WATCH_PERIOD), &metrics).await?;
    }
    let take = async || {
        let (began, taken) =
            (Instant::now(), series.take(&notes, |it| tell(&format!("WARNING: {it}"))).await);
        metrics.note(began, taken.as_ref().ok());
        (began, taken.is_ok(), taken.and_then(|it| it.said).map_err(|error| format!("{error:#}")))
    };
    let (mut began, mut is_written, mut result) = take().await;
    if schedule.period.is_none() || (leads && !is_written) {
        return Ok(result?);
    }
    loop {
        let pause = period.map(|period| if is_written { period } else { period.min(LONGEST_RETRY_PAUSE) });
        tell(&result.unwrap_or_else(|error| format!("WARNING: this round has failed: {error}")));
        tokio::time::sleep(pause.unwrap_or_default().saturating_sub(began.elapsed())).await;
        (began, is_written, result) = take().await;
    }
}

/// A schedule may be started with its cluster, before any job. Until then no backup is missing.
async fn await_first_table(job: &Job<'_>, pause: Duration, metrics: &Metrics) -> Outcome {
    let mut notice = Some("There is no table yet. The first snapshot waits for one.");
    while job.client.tables(job.patience).await?.is_empty() {
        metrics.lock().cut = Cut::at(SystemTime::now());
        notice.take().into_iter().for_each(tell);
        tokio::time::sleep(pause).await;
    }
    Ok(())
}

impl Metrics {
    fn lock(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn note(&self, began: Instant, taken: Option<&Taken>) {
        let mut readings = self.lock();
        readings.failures += u64::from(taken.is_none_or(|it| it.said.is_err()));
        if let Some(&Taken { time, bytes, left_out, .. }) = taken {
            let cut = Cut::at(time).unwrap_or(Cut { time, noted: began, age_when_noted: Duration::ZERO });
            (readings.cut, readings.bytes, readings.left_out) = (Some(cut), bytes, left_out);
        }
    }

    /// The age is worked out now, so it grows even if a round is stuck.
    fn text(&self, period: Option<Duration>) -> String {
        let (Readings { cut, bytes, left_out, failures }, mut registry) =
            (*self.lock(), Registry::with_prefix("embedps_backup"));
        if let Some(period) = period {
            let age_s = cut.map_or(f64::INFINITY, |it| it.age().as_secs_f64());
            for (name, help, value) in [
                ("age_seconds", "Since the cut of the newest complete snapshot", age_s),
                ("period_seconds", "How often a snapshot is to be taken", period.as_secs_f64()),
                ("bytes", "Of the files of rows that the last snapshot wrote", bytes as f64),
                (
                    "tables_left_out",
                    "Of the last snapshot, since they went while it was written",
                    left_out as f64,
                ),
            ] {
                let gauge = Gauge::<f64, AtomicU64>::default();
                gauge.set(value);
                registry.register(name, help, gauge);
            }
            let counter = Counter::<u64>::default();
            counter.inc_by(failures);
            registry.register(
                "failures",
                "Rounds that wrote no snapshot, or could not delete old ones",
                counter,
            );
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String accepts everything");
        text
    }
}
