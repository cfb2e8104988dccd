//! One role's room for the requests that are still arriving. Slow senders cannot keep it from quick ones.
//!
//! Half of the room may be held for any time. In the other half a request is on trial: if it has not arrived after some
//! seconds while others wait, and the first half has no room for it, it must give way. Its bytes are passed over and its
//! client is told `Busy`. That connection's next request of such a size waits for the first half, where nothing gives way.
//! So no request has a deadline, and a link that stays slow carries little twice.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::pool::Pool;

/// For how many checks an upload may be slow. Checks are counted, and not time, so that a node that was paused does not blame the
/// senders.
const TRIAL_LOOKS: u32 = 8;
const LOOK_PERIOD: Duration = Duration::from_millis(250);

pub(crate) struct UploadPool {
    all: Pool,
    /// The part of `all` that an upload may hold for any time. An upload that needs both takes this first.
    lasting: Pool,
    /// Large requests queue here first, so that a smaller request has at most one of them ahead of it.
    door: Pool,
    large_bytes: usize,
}

/// The size from which one connection's requests are likely to arrive slowly.
pub(crate) struct UploadSpeed(AtomicUsize);

/// One request's share of the pool, given back when it is dropped.
pub(crate) struct UploadPermit {
    bytes: usize,
    _all: Option<OwnedSemaphorePermit>,
    lasting: Option<OwnedSemaphorePermit>,
}

impl Default for UploadSpeed {
    fn default() -> Self {
        Self(AtomicUsize::new(usize::MAX))
    }
}

impl UploadSpeed {
    pub(crate) fn is_slow_with(&self, bytes: usize) -> bool {
        bytes >= self.0.load(Relaxed)
    }
}

impl UploadPool {
    /// Each half of the pool holds one request of the largest size.
    pub(crate) fn new(max_request_bytes: usize) -> Self {
        let (all, lasting) = (Pool::new(2 * max_request_bytes), Pool::new(max_request_bytes));
        Self { all, lasting, door: Pool::new(1), large_bytes: max_request_bytes / 16 }
    }

    pub(crate) async fn take(&self, bytes: usize, is_lasting: bool) -> UploadPermit {
        let lasting = if is_lasting { self.lasting.take(bytes).await } else { None };
        let _door = if bytes > self.large_bytes { self.door.take(1).await } else { None };
        UploadPermit { bytes, _all: self.all.take(bytes).await, lasting }
    }

    /// Drives `reading` while it holds `room`. `None` if the upload is too slow, and must give way to others.
    pub(crate) async fn try_out<T>(
        &self,
        room: &mut UploadPermit,
        speed: &UploadSpeed,
        reading: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut reading, mut looks) = (pin!(reading), 0u32);
        loop {
            if let Ok(read) = timeout(LOOK_PERIOD, &mut reading).await {
                if looks == 0 {
                    speed.0.fetch_max(2 * room.bytes, Relaxed);
                }
                return Some(read);
            }
            looks = looks.saturating_add(1);
            // An empty pool shows that other uploads wait, since a waiter is given every byte that is free.
            if looks >= TRIAL_LOOKS && room.lasting.is_none() && self.all.free_bytes() == 0 {
                room.lasting = self.lasting.try_take(room.bytes);
                if room.lasting.is_none() {
                    speed.0.store(room.bytes / 2, Relaxed);
                    return None;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::{Instant, sleep};

    use super::*;

    const MAX_BYTES: usize = 1700;
    const SLOW: Duration = Duration::from_secs(100);
    const TRIAL: Duration = LOOK_PERIOD.saturating_mul(TRIAL_LOOKS + 1);

    /// Sends a request until it has arrived, and returns how often that was.
    async fn send(uploads: Arc<UploadPool>, speed: Arc<UploadSpeed>, bytes: usize, time: Duration) -> u32 {
        let mut tries = 1;
        loop {
            let mut room = uploads.take(bytes, speed.is_slow_with(bytes)).await;
            if uploads.try_out(&mut room, &speed, sleep(time)).await.is_some() {
                return tries;
            }
            tries += 1;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn quick_requests_pass_slow_ones_and_none_is_sent_more_than_twice() {
        let uploads = Arc::new(UploadPool::new(MAX_BYTES));
        let slow: JoinSet<_> = (0..40).map(|_| send(uploads.clone(), Arc::default(), 1000, SLOW)).collect();
        // A large one waits until those ahead of it have had their trial, and only the first time.
        for (bytes, trials) in [(100, 1), (MAX_BYTES, 40), (MAX_BYTES, 0), (100, 0)] {
            sleep(LOOK_PERIOD).await;
            let began = Instant::now();
            assert_eq!(send(uploads.clone(), Arc::default(), bytes, Duration::ZERO).await, 1);
            assert!(began.elapsed() <= TRIAL * trials, "{bytes} bytes have waited {:?}", began.elapsed());
        }
        assert_eq!(slow.join_all().await.into_iter().max(), Some(2));
    }

    #[tokio::test(start_paused = true)]
    async fn no_request_gives_way_while_none_waits() {
        let uploads = Arc::new(UploadPool::new(MAX_BYTES));
        let slow: JoinSet<_> = (0..3).map(|_| send(uploads.clone(), Arc::default(), 1000, SLOW)).collect();
        assert_eq!(slow.join_all().await, [1; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_has_become_quick_waits_for_slow_ones_no_more() {
        let speed = Arc::new(UploadSpeed(AtomicUsize::new(500)));
        for (bytes, time, is_slow) in
            [(100, Duration::ZERO, true), (1000, SLOW, true), (1000, Duration::ZERO, false)]
        {
            send(Arc::new(UploadPool::new(MAX_BYTES)), speed.clone(), bytes, time).await;
            assert_eq!(speed.is_slow_with(1000), is_slow);
        }
    }
}
