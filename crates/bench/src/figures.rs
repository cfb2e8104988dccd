//! Turns steps into figures. An endless wait is infinity here, and `null` in JSON.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use embedps_checker::Push;
use serde::Serialize;

use crate::fault::FaultTimes;
use crate::job::Job;
use crate::options::FaultKind;
use crate::record::Step;

/// The targets, for the 99th percentile.
pub(crate) const MAX_STEP_WAIT_MS: f64 = 50.0;
pub(crate) const MAX_ACK_MS: f64 = 200.0;
/// During a fault or a split, for the longest.
const MAX_DISTURBED_WAIT_MS: f64 = 100.0;
const MAX_DISTURBED_ACK_MS: f64 = 1000.0;

/// How long after a fault, and after its end, steps are reported apart from the rest.
const AFTERMATH: Duration = Duration::from_secs(10);

pub(crate) const TIMELINE_SLOT: Duration = Duration::from_millis(100);

/// A backlog grows if the median step takes this much longer, from due to acknowledged, in the last quarter of
/// the window than in the first. Both must hold, so that neither noise nor a slow but steady cluster counts.
const BACKLOG_GROWTH_MS: f64 = 20.0;
const BACKLOG_GROWTH_FACTOR: f64 = 1.25;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Spread {
    pub(crate) p50: f64,
    pub(crate) p99: f64,
    pub(crate) p999: f64,
    pub(crate) max: f64,
}

/// Of the steps due in some span of time.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Latency {
    pub(crate) steps: usize,
    pub(crate) step_wait_ms: Spread,
    pub(crate) in_pull_ms: Spread,
    pub(crate) in_push_ms: Spread,
    pub(crate) ack_ms: Spread,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct FaultFigures {
    pub(crate) kind: FaultKind,
    pub(crate) node: String,
    pub(crate) shards_led: usize,
    /// This and the next count from the opening of the timed window.
    pub(crate) began_s: f64,
    pub(crate) ended_s: f64,
    pub(crate) after_fault: Latency,
    pub(crate) after_return: Latency,
    /// From the fault's end until every shard had all its replicas.
    pub(crate) replicated_after_s: f64,
}

fn ms(micros: Option<u32>) -> f64 {
    micros.map_or(f64::INFINITY, |micros| f64::from(micros) / 1e3)
}

impl Spread {
    fn of(values: impl Iterator<Item = f64>) -> Spread {
        let mut values: Vec<f64> = values.collect();
        values.sort_by(f64::total_cmp);
        let at = |permille: usize| {
            let rank = (values.len() * permille).div_ceil(1000);
            rank.checked_sub(1).map_or(f64::NAN, |index| values[index])
        };
        Spread { p50: at(500), p99: at(990), p999: at(999), max: at(1000) }
    }
}

impl Latency {
    pub(crate) fn of(steps: &[Step], due: impl Fn(Duration) -> bool) -> Latency {
        let steps = || steps.iter().filter(|step| due(step.due()));
        Latency {
            steps: steps().count(),
            step_wait_ms: Spread::of(steps().map(|step| ms(step.wait_us))),
            in_pull_ms: Spread::of(steps().map(|step| ms(step.in_pull_us))),
            in_push_ms: Spread::of(steps().map(|step| ms(step.in_push_us))),
            ack_ms: Spread::of(steps().map(|step| ms(step.ack_us))),
        }
    }
}

/// The steps that an event may have touched: those under way when it came, and those in its aftermath.
fn around(event: Duration, job: &Job) -> Range<Duration> {
    event.saturating_sub(job.period().max(TIMELINE_SLOT))..event + AFTERMATH
}

/// Whether a step due at this time belongs to the fault's figures, and so not to the run's.
pub(crate) fn is_disturbed(due: Duration, fault: &FaultTimes, job: &Job) -> bool {
    (around(fault.began, job).start..around(fault.ended, job).end).contains(&due)
}

impl FaultFigures {
    pub(crate) fn of(steps: &[Step], fault: &FaultTimes, job: &Job) -> FaultFigures {
        let (onset, end) = (around(fault.began, job), around(fault.ended, job));
        // A long fault's middle belongs to its onset, or no figure would hold those steps.
        let onset = onset.start..onset.end.max(end.start);
        FaultFigures {
            kind: fault.kind,
            node: fault.node.clone(),
            shards_led: fault.shards_led,
            began_s: (fault.began - job.opens()).as_secs_f64(),
            ended_s: (fault.ended - job.opens()).as_secs_f64(),
            after_fault: Latency::of(steps, |due| onset.contains(&due)),
            after_return: Latency::of(steps, |due| end.contains(&due)),
            replicated_after_s: fault.healed.map_or(f64::INFINITY, |at| (at - fault.ended).as_secs_f64()),
        }
    }

    pub(crate) fn missed_targets(&self) -> Vec<&'static str> {
        let longest = |ms: fn(&Latency) -> f64| ms(&self.after_fault).max(ms(&self.after_return));
        let targets = [
            (longest(|it| it.step_wait_ms.max) > MAX_DISTURBED_WAIT_MS, "every step wait within 100 ms"),
            (longest(|it| it.ack_ms.max) > MAX_DISTURBED_ACK_MS, "every acknowledgement within 1 s"),
        ];
        targets.into_iter().filter_map(|(is_missed, target)| is_missed.then_some(target)).collect()
    }
}

/// The steps whose acknowledgement fell inside the window, and their distinct IDs. Counting by due time would
/// credit an overloaded cluster with work that it finished later.
pub(crate) fn completed(steps: &[Step], job: &Job) -> (u64, u64) {
    completed_in(steps, &(job.opens()..job.closes()))
}

pub(crate) fn completed_in(steps: &[Step], window: &Range<Duration>) -> (u64, u64) {
    done_in(steps, window)
        .fold((0, 0), |(steps, rows), step| (steps + 1, rows + u64::from(step.distinct_ids)))
}

/// The IDs of those same steps, with their repeats.
pub(crate) fn completed_ids(steps: &[Step], job: &Job) -> u64 {
    done_in(steps, &(job.opens()..job.closes())).map(|step| u64::from(step.ids)).sum()
}

/// How many of those steps the worst served worker has, over the median worker's.
pub(crate) fn worst_served_share(steps: &[Step], job: &Job) -> f64 {
    let mut saved: BTreeMap<_, _> = steps.iter().map(|step| (step.worker, 0)).collect();
    done_in(steps, &(job.opens()..job.closes())).for_each(|step| *saved.entry(step.worker).or_default() += 1);
    let mut saved: Vec<u32> = saved.into_values().collect();
    saved.sort_unstable();
    saved.first().map_or(0.0, |least| f64::from(*least) / f64::from(saved[saved.len() / 2].max(1)))
}

/// For each worker, from when its first step was due until that was saved.
pub(crate) fn first_steps(steps: &[Step]) -> Spread {
    let of_workers = steps.chunk_by(|a, b| a.worker == b.worker);
    Spread::of(of_workers.map(|steps| ms(steps[0].done_us)))
}

fn done_in<'a>(steps: &'a [Step], window: &Range<Duration>) -> impl Iterator<Item = &'a Step> {
    steps.iter().filter(|step| {
        let done = step.done_us.map(|micros| step.due() + Duration::from_micros(micros.into()));
        done.is_some_and(|done| window.contains(&done))
    })
}

pub(crate) fn backlog_grows(steps: &[Step], job: &Job) -> bool {
    let quarter = (job.closes() - job.opens()) / 4;
    let median_from = |from: Duration| {
        let steps = steps.iter().filter(|step| (from..from + quarter).contains(&step.due()));
        Spread::of(steps.map(|step| ms(step.done_us))).p50
    };
    let (first, last) = (median_from(job.opens()), median_from(job.closes() - quarter));
    last == f64::INFINITY || (last > first + BACKLOG_GROWTH_MS && last > first * BACKLOG_GROWTH_FACTOR)
}

/// How many more rows were pushed within the window than were saved in it, as a share of the latter. Their pulls took the
/// servers' time, and count for nothing.
pub(crate) fn backlog_growth(steps: &[Step], job: &Job) -> f64 {
    let is_pushed_within =
        |step: &&Step| step.pushed().is_some_and(|at| (job.opens()..job.closes()).contains(&at));
    let pushed: u64 = steps.iter().filter(is_pushed_within).map(|step| u64::from(step.distinct_ids)).sum();
    pushed as f64 / completed(steps, job).1 as f64 - 1.0
}

/// The longest wait of the steps due in each slot of the window; zero where none was due.
pub(crate) fn timeline(steps: &[Step], job: &Job) -> Vec<f64> {
    worst_in_slots(steps.iter().map(|step| (step.due(), ms(step.wait_us))), job)
}

/// The same for the acknowledgements of the pushes made in each slot.
pub(crate) fn ack_timeline(steps: &[Step], job: &Job) -> Vec<f64> {
    worst_in_slots(steps.iter().map(|step| (step.pushed().unwrap_or(step.due()), ms(step.ack_us))), job)
}

/// What became of steps in one second of the window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Second {
    /// Acknowledged in it.
    pub(crate) saved: u32,
    /// Pushed before its end, and acknowledged after that.
    pub(crate) backlog: u32,
    /// These two count when they were due, and those of the warm-up in the first second.
    pub(crate) failed: u32,
    pub(crate) skipped: u32,
}

pub(crate) fn by_second(steps: &[Step], job: &Job) -> Vec<Second> {
    let mut seconds = vec![Second::default(); job.seconds as usize];
    let slot =
        |time: Duration| (time.saturating_sub(job.opens()).as_secs() as usize).min(job.seconds as usize);
    for step in steps {
        if let Some((pushed, done_us)) = step.pushed().zip(step.done_us) {
            let done = step.due() + Duration::from_micros(done_us.into());
            seconds[slot(pushed)..slot(done)].iter_mut().for_each(|second| second.backlog += 1);
            let saved_in = seconds.get_mut(slot(done)).filter(|_| done >= job.opens());
            saved_in.into_iter().for_each(|second| second.saved += 1);
        } else if let Some(second) = seconds.get_mut(slot(step.due())) {
            *if step.skipped { &mut second.skipped } else { &mut second.failed } += 1;
        }
    }
    seconds
}

fn worst_in_slots(values: impl Iterator<Item = (Duration, f64)>, job: &Job) -> Vec<f64> {
    let slot = |time: Duration| (time.as_micros() / TIMELINE_SLOT.as_micros()) as usize;
    let mut worst = vec![0.0_f64; slot(job.closes() - job.opens())];
    for (time, value) in values {
        if let Some(worst) = time.checked_sub(job.opens()).and_then(|time| worst.get_mut(slot(time))) {
            *worst = worst.max(value);
        }
    }
    worst
}

/// Of the pushes made after the warm-up.
pub(crate) fn acks_by_shard<'a>(pushes: impl Iterator<Item = &'a Push>, job: &Job) -> BTreeMap<u32, Spread> {
    let mut by_shard = BTreeMap::<u32, Vec<f64>>::new();
    for push in pushes.filter(|push| Duration::from_nanos(push.sent_ns) >= job.opens()) {
        let took_ms = push.acked_ns.map_or(f64::INFINITY, |ns| ns.saturating_sub(push.sent_ns) as f64 / 1e6);
        by_shard.entry(push.shard).or_default().push(took_ms);
    }
    by_shard.into_iter().map(|(shard, times)| (shard, Spread::of(times.into_iter()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job() -> Job {
        Job { warmup_s: 0.0, seconds: 10, ..Job::small() }
    }

    /// 100 steps of 1,000 rows. Step n waits as long as `wait_ms` says, and is done 60 ms after that.
    fn steps(wait_ms: impl Fn(u32) -> Option<u32>) -> Vec<Step> {
        let step = |n: u32| Step {
            wait_us: wait_ms(n).map(|ms| ms * 1000),
            ack_us: wait_ms(n).map(|_| 10_000),
            done_us: wait_ms(n).map(|ms| (ms + 60) * 1000),
            distinct_ids: 1000,
            ..Step::due_at(job().period() * n)
        };
        (0..100).map(step).collect()
    }

    #[test]
    fn a_failed_step_is_an_endless_wait_and_moves_no_rows() {
        let one_failed = steps(|n| (n != 7).then_some(5));
        let wait = Latency::of(&one_failed, |_| true).step_wait_ms;
        assert_eq!((wait.p99, wait.max), (5.0, f64::INFINITY));
        assert_eq!(completed(&one_failed, &job()), (99, 99_000));
        assert_eq!(timeline(&one_failed, &job())[6..9], [5.0, f64::INFINITY, 5.0]);
        assert_eq!(Latency::of(&steps(|n| (n > 1).then_some(5)), |_| true).step_wait_ms.p99, f64::INFINITY);
    }

    #[test]
    fn an_acknowledgement_counts_when_its_push_was_made() {
        let late = steps(|n| Some(if n == 7 { 150 } else { 5 }));
        assert_eq!(ack_timeline(&late, &job())[6..10], [10.0, 0.0, 10.0, 10.0]);
    }

    #[test]
    fn work_finished_after_the_window_does_not_count() {
        assert_eq!(completed(&steps(|n| Some(n * 100)), &job()).0, 50);
    }

    #[test]
    fn a_stall_late_in_a_long_fault_is_reported() {
        let (began, ended) = (Duration::from_secs(1), Duration::from_secs(30));
        let fault =
            FaultTimes { kind: FaultKind::Slow, node: "a".into(), shards_led: 1, began, ended, healed: None };
        let stall = Step { wait_us: Some(900_000), ..Step::due_at(Duration::from_secs(20)) };
        assert!(is_disturbed(stall.due(), &fault, &job()));
        let figures = FaultFigures::of(&[Step { ack_us: Some(900_000), ..stall }], &fault, &job());
        assert_eq!(figures.after_fault.step_wait_ms.max, 900.0);
        assert_eq!(figures.missed_targets(), ["every step wait within 100 ms"]);
    }

    #[test]
    fn a_steady_climb_is_a_backlog_and_a_spike_is_not() {
        assert!(backlog_grows(&steps(|n| Some(n / 2)), &job()));
        assert!(!backlog_grows(&steps(|n| Some(if n > 95 { 900 } else { 5 })), &job()));
        assert!(!backlog_grows(&steps(|_| Some(400)), &job()));
    }

    #[test]
    fn pushes_that_outrun_their_acknowledgements_are_counted_and_a_steady_backlog_is_not() {
        let job = Job { warmup_s: 3.0, seconds: 6, ..job() };
        let growth = |ack_ms: fn(u32) -> u32| {
            let (ack_us, distinct_ids) = (|n| Some(ack_ms(n) * 1000), 1000);
            let step = |n| Step {
                ack_us: ack_us(n),
                done_us: ack_us(n),
                distinct_ids,
                ..Step::due_at(job.period() * n)
            };
            backlog_growth(&Vec::from_iter((0..100).map(step)), &job)
        };
        assert_eq!([growth(|n| 100 * n), growth(|_| 2000)], [1.0, 0.0]);
    }

    #[test]
    fn a_worker_that_is_never_answered_is_the_worst_served() {
        let step = |worker, done_us| Step { worker, done_us, ..Step::due_at(job().opens()) };
        let mut steps = [0, 0, 1, 2, 2].map(|worker| step(worker, Some(1))).to_vec();
        assert_eq!(worst_served_share(&steps, &job()), 0.5);
        steps.push(step(3, None));
        assert_eq!(worst_served_share(&steps, &job()), 0.0);
    }
}
