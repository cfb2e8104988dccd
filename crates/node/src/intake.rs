//! The one [`Permit`] that requests need to enter the node. It stands for their bytes and for the work that they cause.
//!
//! Bytes that are sent on and applied within a millisecond of being read are still in the CPU's cache. If every connection
//! were read in each round, a busy node would hold tens of megabytes, and its clients would outnumber the few peers whose
//! entries it must confirm. So permits cover a millisecond or two of work, and a backlog is left in the clients' sockets.
//!
//! Permits are given in order of asking, from four lanes. Read tokens have their own, so the backlog of a flood is not ahead
//! of the trainers. And small requests have their own, so they pass the large ones of other clients.
//!
//! A permit is kept until the node has the requests, and a read token's until the rows are through with it. It is never
//! held while its connection waits, so a slow sender holds up nobody.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use embedps_protocol::{Request, Role, codec};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::huge_pulls::HugePullPermit;
use crate::uploads::UploadPermit;

/// Requests of this size or more come in one at a time for each thread. It is the size of 8,192 keys.
pub(crate) const LARGE_BYTES: usize = 64 << 10;
/// The small requests that each thread takes in at once: some hundred small pushes, or a few milliseconds of work.
const PASS_BYTES: usize = 4 * LARGE_BYTES;
/// A read token's request is small up to some 500 IDs. So a lookup does not wait for every reader's large pull.
pub(crate) const READERS_SMALL_BYTES: usize = OVERHEAD_BYTES + USUAL_HEAD_BYTES + (4 << 10);
/// How many small requests of read tokens come in at once. The driver handles that many in under a millisecond.
const READERS_SMALL_REQUESTS: usize = 32;
/// What a request costs beyond its bytes on the wire, once it is decoded and queued.
const OVERHEAD_BYTES: usize = 256;
/// A request's head is longer than this only if it holds lists, of which each byte may decode to [`HEAD_SWELLING`] bytes.
const USUAL_HEAD_BYTES: usize = 256;
const HEAD_SWELLING: usize = 64;
const KEY_BYTES_PER_PRICE: usize = 8;

pub(crate) struct Intake {
    /// The lane for small requests, and the lane for large ones.
    trainers: [Arc<Lane>; 2],
    readers: [Arc<Lane>; 2],
}

struct Lane {
    room: Semaphore,
    bound_bytes: usize,
    /// Small permits come back together, after a pass over all the tasks that are ready. Otherwise the rows would wait for
    /// thousands of connections, and the node would spend its time on declining what it had read too soon.
    spent_bytes: Option<AtomicUsize>,
}

pub(crate) struct Permit {
    lane: Arc<Lane>,
    bytes: usize,
    /// The request's share of the upload pool, if it did not fit in its connection's buffer.
    pub(crate) room: Option<UploadPermit>,
    /// Held by a read token's huge pull.
    pub(crate) turn: Option<HugePullPermit>,
}

/// The permit bytes that an encoded request needs, given its length and its first bytes. A head that may decode to much more costs
/// more, so that such heads are decoded one at a time.
pub(crate) fn price(length: usize, start: &[u8]) -> usize {
    let swelling_bytes =
        codec::head_bytes(start).min(length).saturating_sub(USUAL_HEAD_BYTES) * HEAD_SWELLING;
    LARGE_BYTES.min(OVERHEAD_BYTES + length) + swelling_bytes
}

/// As [`price`], but cheaper for pulls, since those of a crowd wait in a [line](crate::admission). The line must take pulls in far
/// faster than it serves them. Otherwise they would wait in their sockets, without a notice, and ahead of everybody's pushes and
/// probes.
pub(crate) fn price_in_crowd(length: usize, start: &[u8]) -> usize {
    let price = price(length, start);
    let is_plain_pull =
        price < LARGE_BYTES && codec::head_bytes(start) <= USUAL_HEAD_BYTES && Request::is_pull(start);
    if is_plain_pull { OVERHEAD_BYTES + length / KEY_BYTES_PER_PRICE } else { price }
}

impl Intake {
    pub(crate) fn new(threads: usize) -> Self {
        let lanes = |small_bytes| [Lane::new(small_bytes, true), Lane::new(threads * LARGE_BYTES, false)];
        Self {
            trainers: lanes(threads * PASS_BYTES),
            readers: lanes(READERS_SMALL_REQUESTS * READERS_SMALL_BYTES),
        }
    }

    /// Waits for a permit for requests whose [`price`]s add up to `price`.
    pub(crate) async fn permit(&self, role: Role, price: usize) -> Permit {
        let (lane, bytes) = match role {
            Role::Read if price <= READERS_SMALL_BYTES => (&self.readers[0], READERS_SMALL_BYTES),
            Role::Read => (&self.readers[1], price),
            _ => (&self.trainers[usize::from(price >= LARGE_BYTES)], price),
        };
        let bytes = bytes.min(lane.bound_bytes);
        lane.room.acquire_many(bytes as u32).await.expect("it is never closed").forget();
        Permit { lane: lane.clone(), bytes, room: None, turn: None }
    }

    /// A permit without a wait, for requests that have passed the intake once and have since waited in the line of pulls.
    pub(crate) fn free_permit(&self) -> Permit {
        Permit { lane: self.trainers[1].clone(), bytes: 0, room: None, turn: None }
    }

    /// Lets a `reading` go on only under a permit. Returns its result, with the permit under which it ended.
    pub(crate) async fn in_turns<T>(
        &self,
        role: Role,
        price: usize,
        reading: impl Future<Output = T>,
    ) -> (T, Permit) {
        let mut reading = pin!(reading);
        loop {
            let mut permit = Some(self.permit(role, price).await);
            // The permit is given back while `reading` waits. The next poll, after its wake-up, ends this step so that a new permit
            // is taken.
            let step = poll_fn(|cx| match permit.take() {
                Some(permit) => reading.as_mut().poll(cx).map(|result| Some((result, permit))),
                None => Poll::Ready(None),
            });
            if let Some(ended) = step.await {
                return ended;
            }
        }
    }

    /// The bytes of all permits that are held.
    pub(crate) fn held_bytes(&self) -> usize {
        let held_bytes = |lane: &Arc<Lane>| {
            let spent_bytes = lane.spent_bytes.as_ref().map_or(0, |it| it.load(Relaxed));
            lane.bound_bytes.saturating_sub(lane.room.available_permits() + spent_bytes)
        };
        self.trainers.iter().chain(&self.readers).map(held_bytes).sum()
    }
}

impl Lane {
    fn new(bound_bytes: usize, is_for_small: bool) -> Arc<Self> {
        let spent_bytes = is_for_small.then(AtomicUsize::default);
        Arc::new(Self { room: Semaphore::new(bound_bytes), bound_bytes, spent_bytes })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(spent_bytes) = &self.lane.spent_bytes else { return self.lane.room.add_permits(self.bytes) };
        // At most half of the lane is kept back. The other half holds any small request, so no request waits for spent bytes.
        if spent_bytes.fetch_add(self.bytes, Relaxed) + self.bytes
            >= self.lane.bound_bytes.min(PASS_BYTES) / 2
        {
            let (lane, bytes) = (self.lane.clone(), spent_bytes.swap(0, Relaxed));
            // The runtime is missing only while the process ends.
            let Ok(runtime) = Handle::try_current() else { return };
            runtime.spawn(async move {
                tokio::task::yield_now().await;
                lane.room.add_permits(bytes);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use tokio::sync::oneshot;

    use super::*;

    fn poll<F: Future>(future: std::pin::Pin<&mut F>) -> Poll<F::Output> {
        future.poll(&mut Context::from_waker(Waker::noop()))
    }

    #[tokio::test]
    async fn a_readers_small_pull_waits_only_for_other_small_ones_and_a_trainer_for_no_reader() {
        let intake = Intake::new(1);
        let take = |role, price| poll(pin!(intake.permit(role, price)));
        let (large, mut next) = (take(Role::Read, LARGE_BYTES), pin!(intake.permit(Role::Read, LARGE_BYTES)));
        assert!(large.is_ready() && poll(next.as_mut()).is_pending());
        let small: Vec<_> = (0..READERS_SMALL_REQUESTS).map(|_| take(Role::Read, 1)).collect();
        assert!(small.iter().all(Poll::is_ready), "a small pull waits behind large ones");
        assert!(take(Role::Read, 1).is_pending());
        assert!(take(Role::Train, 1).is_ready() && take(Role::Train, LARGE_BYTES).is_ready());
    }

    #[test]
    fn a_request_that_has_arrived_keeps_the_next_waiting_and_one_that_has_not_keeps_nobody() {
        let (intake, (sender, rest)) = (Intake::new(1), oneshot::channel());
        let mut slow = pin!(intake.in_turns(Role::Train, LARGE_BYTES, rest));
        assert!(poll(slow.as_mut()).is_pending());
        let Poll::Ready(((), permit)) = poll(pin!(intake.in_turns(Role::Train, LARGE_BYTES, async {})))
        else {
            panic!("the slow sender has kept its permit");
        };

        sender.send(7).unwrap();
        assert!(poll(slow.as_mut()).is_pending());
        drop(permit);
        assert!(matches!(poll(slow.as_mut()), Poll::Ready((Ok(7), _))));
    }

    #[tokio::test]
    async fn a_connection_that_never_waits_lets_other_tasks_run_after_one_pass() {
        let (intake, other, mut let_in_bytes) = (Intake::new(1), tokio::spawn(async {}), 0);
        while !other.is_finished() {
            drop(intake.permit(Role::Train, LARGE_BYTES / 2).await);
            let_in_bytes += LARGE_BYTES / 2;
        }
        assert_eq!(let_in_bytes, PASS_BYTES + LARGE_BYTES / 2);
    }

    #[test]
    fn a_long_head_takes_the_room_of_what_it_may_decode_to() {
        let intake = Intake::new(8);
        let take = |head_bytes: u32| {
            poll(pin!(intake.permit(Role::Train, price(2 << 20, &head_bytes.to_le_bytes()))))
        };
        assert!([take(50), take(50)].iter().all(Poll::is_ready));
        assert_eq!([take(60_000), take(60_000)].map(|it| it.is_ready()), [true, false]);
    }
}
