//! Shares a large copy among a few threads, because one core cannot move a large step in time.
//!
//! The threads last for one call. That costs far less than such a copy, and leaves nothing behind that a fork
//! could break. Which thread does a task never changes its result.

use std::num::NonZero;
use std::ops::Range;
use std::sync::Mutex;
use std::thread;

/// The rest of the machine is the trainer's.
const MAX_THREADS: usize = 4;
/// About a millisecond of copying.
const MIN_THREAD_BYTES: usize = 4 << 20;

/// Does all the tasks, which copy `bytes` between them.
pub(super) fn share<T>(bytes: usize, tasks: impl Iterator<Item = T> + Send, work: impl Fn(T) + Sync) {
    let wanted = wanted(bytes);
    if wanted < 2 {
        return tasks.for_each(work);
    }
    let tasks = Mutex::new(tasks);
    let next = || tasks.lock().expect("taking a task does not panic").next();
    let help = || std::iter::from_fn(next).for_each(&work);
    thread::scope(|scope| {
        for _ in 1..thread::available_parallelism().map_or(1, NonZero::get).min(wanted) {
            // If no thread can be had, the others do its share.
            let _ = thread::Builder::new().name("embedps-copy".into()).spawn_scoped(scope, help);
        }
        help();
    });
}

/// As [`share`], with a task and a result for each number below `count`.
pub(super) fn map<T: Send>(bytes: usize, count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let mut results: Vec<_> = (0..count).map(|_| None).collect();
    share(bytes, results.iter_mut().enumerate(), |(nth, result)| *result = Some(work(nth)));
    results.into_iter().flatten().collect()
}

/// As [`map`], with one run of those numbers for each thread.
pub(super) fn divide<T: Send>(bytes: usize, count: usize, work: impl Fn(Range<usize>) -> T + Sync) -> Vec<T> {
    let runs = wanted(bytes);
    map(bytes, runs, |nth| work(count * nth / runs..count * (nth + 1) / runs))
}

fn wanted(bytes: usize) -> usize {
    (bytes / MIN_THREAD_BYTES).clamp(1, MAX_THREADS)
}
