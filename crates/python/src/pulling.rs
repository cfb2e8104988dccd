//! A pull under way. A large one puts its rows in order as soon as they arrive, while the trainer computes.

use std::sync::{Arc, Mutex, PoisonError};

use embedps_client::{Error, Prefetch, Rows};
use tokio::runtime::Runtime;
use tokio::sync::OnceCell;
use tokio::task::{AbortHandle, spawn_blocking};

/// Fewer floats than this are put in order in well under a millisecond, when they are asked for.
const MIN_EARLY_FLOATS: usize = 1 << 19;

/// Dropping it cancels the pull.
pub(crate) struct Pulling {
    shared: Arc<Shared>,
    early: Option<AbortHandle>,
}

struct Shared {
    prefetch: tokio::sync::Mutex<Prefetch>,
    result: OnceCell<Result<Rows, Error>>,
    /// One for each table. Each is locked while it is being filled.
    arrays: Vec<Mutex<Array>>,
}

enum Array {
    Due,
    Ready(Vec<f32>),
    Taken,
}

impl Pulling {
    /// `floats` is the size of each table's rows. Those that are to stay `packed` are not put in order early.
    pub(crate) fn new(runtime: &Runtime, prefetch: Prefetch, floats: &[usize], packed: bool) -> Self {
        let arrays = floats.iter().map(|_| Mutex::new(Array::Due)).collect();
        let shared = Arc::new(Shared { prefetch: prefetch.into(), result: OnceCell::new(), arrays });
        let is_large = floats.iter().sum::<usize>() >= MIN_EARLY_FLOATS;
        let early = (is_large && !packed).then(|| runtime.spawn(shared.clone().fill_early()).abort_handle());
        Self { shared, early }
    }

    pub(crate) async fn result(&self) -> &Result<Rows, Error> {
        self.shared.result().await
    }

    /// One table's part of the `rows` that [`Pulling::result`] gave. It may block.
    pub(crate) fn take(&self, rows: &Rows, nth: usize) -> Vec<f32> {
        let array = std::mem::replace(&mut *self.shared.lock(nth), Array::Taken);
        if let Array::Ready(values) = array { values } else { rows.to_vec(nth) }
    }
}

impl Drop for Pulling {
    fn drop(&mut self) {
        self.early.iter().for_each(AbortHandle::abort);
    }
}

impl Shared {
    async fn result(&self) -> &Result<Rows, Error> {
        self.result.get_or_init(async || (&mut *self.prefetch.lock().await).await).await
    }

    fn lock(&self, nth: usize) -> std::sync::MutexGuard<'_, Array> {
        self.arrays[nth].lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn fill_early(self: Arc<Self>) {
        self.result().await;
        spawn_blocking(move || {
            let Some(Ok(rows)) = self.result.get() else { return };
            for nth in 0..self.arrays.len() {
                let mut array = self.lock(nth);
                if matches!(*array, Array::Due) {
                    *array = Array::Ready(rows.to_vec(nth));
                }
            }
        });
    }
}
