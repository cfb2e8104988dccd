//! A value that is made at most once in its lifetime, however many ask for it and however soon they hang up.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

pub(super) struct Cache<T>(Arc<Mutex<Option<(Instant, T)>>>);

impl<T: Clone + Send + 'static> Cache<T> {
    pub(super) fn new() -> Self {
        Self(Arc::default())
    }

    /// Runs `make` only if there is no value that is younger than `life`.
    pub(super) async fn get(&self, life: Duration, make: impl Future<Output = T> + Send + 'static) -> T {
        let mut slot = self.0.clone().lock_owned().await;
        if let Some((_, value)) = slot.as_ref().filter(|(made, _)| made.elapsed() < life) {
            return value.clone();
        }
        // In a task of its own, or each asker who hung up would have the work begun anew.
        let making = tokio::spawn(async move {
            let value = make.await;
            slot.insert((Instant::now(), value)).1.clone()
        });
        making.await.expect("a panic aborts the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[tokio::test]
    async fn askers_who_hang_up_cause_no_more_work() {
        static BEGUN: AtomicU32 = AtomicU32::new(0);
        let make = || async {
            let nth = BEGUN.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_millis(50)).await;
            nth
        };
        let cache = Cache::new();
        for _ in 0..10 {
            let _ = tokio::time::timeout(Duration::from_millis(1), cache.get(Duration::MAX, make())).await;
        }
        assert_eq!(cache.get(Duration::MAX, make()).await, 0);
        assert_eq!(cache.get(Duration::ZERO, make()).await, 1);
    }
}
