//! How long a client's callers have been kept waiting. Work that goes on in the background does not count.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

thread_local!(static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) });

/// Says that this thread is one of the package's own, whose waits hold no caller up.
#[pyo3::pyfunction]
pub(crate) fn enter_background() {
    IS_BACKGROUND.set(true);
}

pub(crate) fn is_background() -> bool {
    IS_BACKGROUND.get()
}

/// A total over all threads. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Wait(Arc<AtomicU64>);

impl Wait {
    /// Adds the time that `blocking` takes.
    pub(crate) fn time<T>(&self, blocking: impl FnOnce() -> T) -> T {
        if IS_BACKGROUND.get() {
            return blocking();
        }
        let began = Instant::now();
        let result = blocking();
        self.0.fetch_add(began.elapsed().as_nanos() as u64, Ordering::Relaxed);
        result
    }

    pub(crate) fn seconds(&self) -> f64 {
        self.0.load(Ordering::Relaxed) as f64 / 1e9
    }
}
