//! More workers for a while: what an overloaded cluster gets done, and how soon it is itself again.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::Serialize;

use crate::figures::{self, Latency, MAX_ACK_MS, MAX_STEP_WAIT_MS};
use crate::job::{Job, Surge};
use crate::record::Step;
use crate::text::{Ms, row};

/// Waits are normal again once all steps of so long a time have met the targets.
const CALM: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub(crate) struct SurgeFigures {
    pub(crate) rows_per_s: f64,
    /// From its end until a second began in which every step met the targets.
    pub(crate) normal_after_s: f64,
    /// Of the steps from then on.
    pub(crate) afterwards: Latency,
}

impl SurgeFigures {
    pub(crate) fn of(steps: &[Step], surge: &Surge, job: &Job) -> SurgeFigures {
        let span = surge.span(job);
        let is_calm = |from: &Duration| {
            let latency = Latency::of(steps, |due| (*from..*from + CALM).contains(&due));
            latency.step_wait_ms.max <= MAX_STEP_WAIT_MS && latency.ack_ms.max <= MAX_ACK_MS
        };
        let starts = (0..).map(|nth| span.end + figures::TIMELINE_SLOT * nth);
        let normal = starts.take_while(|from| *from + CALM <= job.closes()).find(is_calm);
        SurgeFigures {
            rows_per_s: figures::completed_in(steps, &span).1 as f64 / surge.lasts_s,
            normal_after_s: normal.map_or(f64::INFINITY, |from| (from - span.end).as_secs_f64()),
            afterwards: Latency::of(steps, |due| normal.is_some_and(|from| due >= from)),
        }
    }
}

impl Display for SurgeFigures {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        row!(f, "surge", "{:.0} rows a second while it lasted", self.rows_per_s)?;
        if self.normal_after_s.is_infinite() {
            return row!(f, "  after its end", "waits were never normal again");
        }
        let (wait, ack) = (Ms(self.afterwards.step_wait_ms.p99), Ms(self.afterwards.ack_ms.p99));
        row!(
            f,
            "  after its end",
            "normal in {:.1} s; from then on p99 step wait {wait}, p99 acknowledgement {ack}",
            self.normal_after_s
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_are_normal_after_the_last_late_step_that_a_calm_second_follows() {
        let surge = Surge { steady_workers: 1, after_s: 1.0, lasts_s: 2.0 };
        let job = Job { warmup_s: 0.0, seconds: 10, ..Job::small() };
        let step = |n: u32| Step {
            wait_us: Some(if n < 35 || n == 41 || n == 80 { 60_000 } else { 5_000 }),
            ack_us: Some(10_000),
            done_us: Some(70_000),
            distinct_ids: 1000,
            ..Step::due_at(job.period() * n)
        };
        let figures = SurgeFigures::of(&(0..100).map(step).collect::<Vec<_>>(), &surge, &job);
        assert_eq!((figures.rows_per_s, figures.normal_after_s), (10_000.0, 1.2));
        assert_eq!(figures.afterwards.step_wait_ms.max, 60.0);
    }
}
