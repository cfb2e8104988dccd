//! Blocking that yields to Ctrl-C, and state that a forked child leaves alone.
//!
//! A child inherits its parent's memory and sockets, but not its threads. Using a client there would send
//! under the parent's sessions, and even dropping one could wait for a lock that nobody will release, or shut
//! down the parent's connections. So whatever belongs to a runtime is marked with its process, and in any
//! other it is refused and leaked.

use std::num::NonZero;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use embedps_client::catch_panic;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::errors;

/// The threads only move bytes, and the rest of the machine is the trainer's.
const MAX_THREADS: usize = 4;
/// How long a signal may go unnoticed.
const SIGNAL_PERIOD: Duration = Duration::from_millis(50);
/// As good as endless, and it overflows no clock.
const ENDLESS: Duration = Duration::from_secs(1_000_000_000);

/// A number alone is not enough: a child can have that of an ancestor, as in a new PID namespace.
pub(crate) type Process = (u32, u64);

/// How many forks lie between the process that loaded this module and this one.
static FORKS: AtomicU64 = AtomicU64::new(0);

/// Differs from that of every ancestor.
#[pyfunction]
pub(crate) fn this_process() -> Process {
    (std::process::id(), FORKS.load(Ordering::Relaxed))
}

/// For a child to call first of all.
#[pyfunction]
pub(crate) fn note_fork() {
    FORKS.fetch_add(1, Ordering::Relaxed);
}

/// A value that only the process that made it may use or drop.
pub(crate) struct Local<T> {
    process: Process,
    value: Option<T>,
}

impl<T> Local<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { process: this_process(), value: Some(value) }
    }

    pub(crate) fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.process == this_process()).ok_or_else(errors::inherited)
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        if self.process != this_process() {
            std::mem::forget(self.value.take());
        }
    }
}

/// The runtime that this process's clients share. Python forks only while holding the GIL, and the lock is
/// taken only while holding it too, so no child inherits it locked.
pub(crate) fn runtime(_gil: Python) -> PyResult<&'static Runtime> {
    static RUNTIME: Mutex<Option<(Process, &Runtime)>> = Mutex::new(None);
    let mut current = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((_, runtime)) = current.filter(|(process, _)| *process == this_process()) {
        return Ok(runtime);
    }
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
    let runtime =
        Builder::new_multi_thread().worker_threads(threads).thread_name("embedps").enable_all().build()?;
    Ok(current.insert((this_process(), Box::leak(Box::new(runtime)))).1)
}

/// Does the work without the GIL. A panic becomes an `embedps.Error`.
pub(crate) fn detach<T: Send>(py: Python, work: impl FnOnce() -> T + Send) -> PyResult<T> {
    py.detach(|| catch_panic(work)).map_err(errors::exception)
}

/// Runs the future on this thread, without the GIL. A signal handler that raises drops it.
pub(crate) fn block_on<T: Send>(py: Python, future: impl Future<Output = T> + Send) -> PyResult<T> {
    let mut future = pin!(future);
    loop {
        let runtime = runtime(py)?;
        match detach(py, || {
            runtime.block_on(async { tokio::time::timeout(SIGNAL_PERIOD, &mut future).await })
        })? {
            Ok(output) => return Ok(output),
            Err(_) => py.check_signals()?,
        }
    }
}

/// The package has checked that it is not negative, so only infinity is left to go wrong.
pub(crate) fn seconds(timeout: f64) -> Duration {
    Duration::try_from_secs_f64(timeout).map_or(ENDLESS, |it| it.min(ENDLESS))
}
