//! A bound on what calls hold together, from before they take it until the last byte of their answers is sent.
//!
//! Nobody queues for room, since calls that wait for a shard that is down would then make all others late. Instead a waiting
//! call gives way to a newcomer, if it is late or far larger. The oldest never do, as far as they fit in half of the room. So
//! those that wait keep nobody out, and in an overload some calls still finish.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout};
use tonic::Status;

/// A room for lookups holds at least so many of the largest.
pub(crate) const LARGEST_AT_ONCE: usize = 8;
const LATE_AFTER: Duration = Duration::from_millis(100);
/// For calls that give way to free their shares, which takes them only a turn on a thread.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct BytePool(Arc<Shared>);

struct Shared {
    bytes: usize,
    free: Arc<Semaphore>,
    /// In the order in which they began to wait.
    waiters: Mutex<BTreeMap<u64, Waiter>>,
    next_number: AtomicU64,
}

struct Waiter {
    bytes: usize,
    since: Instant,
    /// The call gives way when this is dropped.
    _stay: oneshot::Sender<()>,
}

/// Ends a wait when it is dropped.
struct Waiting<'a> {
    room: &'a BytePool,
    number: u64,
}

/// One call's part of a room.
pub(crate) struct BytePermit {
    room: BytePool,
    permit: OwnedSemaphorePermit,
}

struct Unsent {
    bytes: Bytes,
    _share: Arc<BytePermit>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl BytePool {
    pub(crate) fn new(bytes: usize) -> Self {
        let (waiters, next_number) = Default::default();
        Self(Arc::new(Shared { bytes, free: Semaphore::new(bytes).into(), waiters, next_number }))
    }

    pub(crate) async fn take(&self, bytes: usize) -> Result<BytePermit, Status> {
        let (free, count) = (&self.0.free, u32::try_from(bytes).map_err(|_| overloaded())?);
        let mut permit = free.clone().try_acquire_many_owned(count).ok();
        if permit.is_none() && self.make_way(bytes) {
            let handed_over = timeout(HANDOVER_PATIENCE, free.clone().acquire_many_owned(count)).await;
            permit = handed_over.ok().and_then(Result::ok);
        }
        Ok(BytePermit { room: self.clone(), permit: permit.ok_or_else(overloaded)? })
    }

    /// Nobody gives way in vain.
    fn make_way(&self, bytes: usize) -> bool {
        let (mut waiters, mut chosen) = (self.waiters(), Vec::new());
        let (mut held, mut freed) = (0, self.0.free.available_permits());
        for (number, waiter) in waiters.iter() {
            held += waiter.bytes;
            if freed >= bytes {
                break;
            } else if held > self.0.bytes / 2
                && (waiter.bytes > 2 * bytes || waiter.since.elapsed() > LATE_AFTER)
            {
                freed += waiter.bytes;
                chosen.push(*number);
            }
        }
        if freed >= bytes {
            chosen.iter().for_each(|number| drop(waiters.remove(number)));
        }
        freed >= bytes
    }

    fn waiters(&self) -> MutexGuard<'_, BTreeMap<u64, Waiter>> {
        self.0.waiters.lock().expect("nothing panics under it")
    }
}

impl BytePermit {
    /// Waits for `work`, or drops it and fails if the call has to give way.
    pub(crate) async fn wait_for<T>(&self, work: impl Future<Output = T>) -> Result<T, Status> {
        let (stay, must_give_way) = oneshot::channel();
        let waiting = Waiting { room: &self.room, number: self.room.0.next_number.fetch_add(1, Relaxed) };
        let waiter = Waiter { bytes: self.permit.num_permits(), since: Instant::now(), _stay: stay };
        self.room.waiters().insert(waiting.number, waiter);
        tokio::select! {
            biased;
            _ = must_give_way => Err(overloaded()),
            done = work => Ok(done),
        }
    }

    /// A connection takes a response's bytes at once, and keeps them for as long as its caller does not read. So they carry the share.
    pub(crate) fn hold_until_sent(self: Arc<Self>, response: Response) -> Response {
        let hold = move |bytes| Bytes::from_owner(Unsent { bytes, _share: self.clone() });
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&hold))))
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.room.waiters().remove(&self.number);
    }
}

/// For a service that puts its share among its response's extensions.
pub(crate) async fn hold_until_sent(mut response: Response) -> Response {
    match response.extensions_mut().remove::<Arc<BytePermit>>() {
        Some(share) => share.hold_until_sent(response),
        None => response,
    }
}

fn overloaded() -> Status {
    Status::unavailable("the gateway is overloaded; try again, or add gateways")
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::task::{JoinHandle, yield_now};

    use super::*;

    async fn full_of_waiters() -> (BytePool, Vec<JoinHandle<Result<(), Status>>>) {
        let (room, mut calls) = (BytePool::new(400), Vec::new());
        for _ in 0..4 {
            let share = room.take(100).await.unwrap();
            calls.push(tokio::spawn(async move { share.wait_for(pending()).await }));
            yield_now().await;
        }
        (room, calls)
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_is_not_late_gives_way_only_to_a_far_smaller_one() {
        let (room, calls) = full_of_waiters().await;
        assert!(room.take(100).await.is_err());
        assert!(room.take(10).await.is_ok());
        assert!(calls.iter().map(JoinHandle::is_finished).eq([false, false, true, false]));
    }

    #[tokio::test(start_paused = true)]
    async fn late_calls_keep_half_of_the_room() {
        let (room, calls) = full_of_waiters().await;
        tokio::time::advance(2 * LATE_AFTER).await;
        assert!(room.take(201).await.is_err());
        assert_eq!(room.waiters().len(), 4);
        let _share = room.take(200).await.unwrap();
        assert!(room.take(1).await.is_err());
        assert!(calls.iter().map(JoinHandle::is_finished).eq([false, false, true, true]));
    }
}
