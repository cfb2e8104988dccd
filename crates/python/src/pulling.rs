//! A pull under way. A large one puts its rows in order as soon as they arrive, while the trainer computes.

use std::sync::{Arc, Mutex, PoisonError};

use embedps_client::{Error, Prefetch, Rows};
use tokio::runtime::Runtime;
use tokio::sync::SetOnce;
use tokio::task::{AbortHandle, spawn_blocking};

/// Fewer floats than this are put in order in well under a millisecond, when they are asked for.
const MIN_EARLY_FLOATS: usize = 1 << 19;

/// Dropping it cancels the pull.
pub(crate) struct Pulling {
    shared: Arc<Shared>,
    early: Option<AbortHandle>,
    /// Whether the one caller that can wait for it may also drive it.
    is_awaited: bool,
}

struct Shared {
    prefetch: tokio::sync::Mutex<Prefetch>,
    result: SetOnce<Result<Rows, Error>>,
    /// Locked while they are being filled.
    arrays: Mutex<Arrays>,
}

enum Arrays {
    Due,
    Ready(Vec<Vec<f32>>),
    Taken,
}

impl Pulling {
    /// `floats` is the size of all its rows. Unless it `is_awaited` at once, a task takes it through any restore.
    pub(crate) fn new(runtime: &Runtime, prefetch: Prefetch, floats: usize, is_awaited: bool) -> Self {
        let arrays = Mutex::new(Arrays::Due);
        let shared = Arc::new(Shared { prefetch: prefetch.into(), result: SetOnce::new(), arrays });
        let is_large = floats >= MIN_EARLY_FLOATS;
        let early = (is_large || !is_awaited)
            .then(|| runtime.spawn(shared.clone().see_through(is_large)).abort_handle());
        Self { shared, early, is_awaited }
    }

    /// Only its task drives a prefetch. A wait that a signal has interrupted is not polled while the handler runs, and the
    /// handler may wait too.
    pub(crate) async fn result(&self) -> &Result<Rows, Error> {
        if self.is_awaited { self.shared.drive().await } else { self.shared.result.wait().await }
    }

    /// The `rows` that [`Pulling::result`] gave, table by table. It may block.
    pub(crate) fn take(&self, rows: &Rows) -> Vec<Vec<f32>> {
        let arrays = std::mem::replace(&mut *self.shared.lock(), Arrays::Taken);
        if let Arrays::Ready(values) = arrays { values } else { rows.to_vecs() }
    }
}

impl Drop for Pulling {
    fn drop(&mut self) {
        self.early.iter().for_each(AbortHandle::abort);
    }
}

impl Shared {
    async fn drive(&self) -> &Result<Rows, Error> {
        let mut prefetch = self.prefetch.lock().await;
        if !self.result.initialized() {
            let _ = self.result.set((&mut *prefetch).await);
        }
        self.result.get().expect("it has just been set")
    }

    fn lock(&self) -> std::sync::MutexGuard<'_, Arrays> {
        self.arrays.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn see_through(self: Arc<Self>, fills_arrays: bool) {
        self.drive().await;
        if !fills_arrays {
            return;
        }
        spawn_blocking(move || {
            let Some(Ok(rows)) = self.result.get() else { return };
            let mut arrays = self.lock();
            if matches!(*arrays, Arrays::Due) {
                *arrays = Arrays::Ready(rows.to_vecs());
            }
        });
    }
}
