//! Lets in one large request at a time for each thread, so that the node finishes old work before it takes on new.
//!
//! Bytes that are sent on and applied within a millisecond of being read are still in the CPU's cache, and are cheaper
//! to copy than those that have waited. If every connection were read in each round, a busy node would hold tens of megabytes, and its
//! clients would outnumber the few peers whose entries it must confirm. So a backlog is left in the clients' sockets.
//!
//! A turn is never held while its connection waits, so a slow sender holds up nobody.
//!
//! Smaller requests are let in by their bytes, so many for each *pass* over the tasks that are ready. Otherwise the rows would
//! wait for thousands of connections, and the node would spend its time on declining what it had read too soon. All that a
//! connection has buffered goes in together, so its answers share packets under a backlog too.
//!
//! Those who hold the secret have no [quota](crate::quota). So their requests of middling size take turns of their own. Otherwise
//! each of thousands of connections would hold one while it waits for the driver.
//!
//! Only so many requests of read tokens wait for the driver at once, on however many connections they come. So the
//! backlog of a flood stays in the readers' sockets, and is not ahead of the trainers. Nor is it ahead of them at the rows: read
//! tokens have only so many [`Place`]s in the shards' lines.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use embedps_protocol::{Op, ShardId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A smaller request takes none of these turns. So pulls and small pushes pass the large ones of other clients.
pub(crate) const LARGE_BYTES: usize = 64 << 10;

/// For each thread: some hundred small pushes, or a few milliseconds.
const PASS_BYTES: usize = 4 * LARGE_BYTES;
/// What it costs to attend to a connection at all.
const VISIT_BYTES: usize = 256;
/// For each thread: at least a pass's worth, and at most a megabyte.
const MIDDLING_TURNS: usize = 16;
/// The driver gets through these in under a millisecond.
const READERS_TURNS: usize = 32;
/// For each thread: the keys of 8,192 rows, which take a millisecond or two. A larger pull counts as that, and so does a page.
const PLACES_BYTES: usize = 64 << 10;
/// Places up to this size, some 500 IDs, come from a second such supply. So a lookup does not wait for every reader's large pull.
const SMALL_PLACE_BYTES: usize = VISIT_BYTES + (4 << 10);

/// Its clones share the turns and the bytes, which are given in order of asking.
#[derive(Clone)]
pub(crate) struct Intake {
    turns: Arc<Semaphore>,
    middling_turns: Arc<Semaphore>,
    readers_turns: Arc<Semaphore>,
    places: Arc<Semaphore>,
    small_places: Arc<Semaphore>,
    pass: Arc<Pass>,
}

struct Pass {
    room: Semaphore,
    /// Taken from the room, and not yet on their way back.
    spent_bytes: AtomicUsize,
}

/// To be kept until the driver has the request.
pub(crate) type Turn = OwnedSemaphorePermit;

/// A read token's request for rows keeps this until the shard is through with it.
pub(crate) struct Place {
    pub(crate) shard: ShardId,
    _room: OwnedSemaphorePermit,
}

/// The shard of a request that needs a [`Place`], and how large a one.
pub(crate) fn place_for(op: &Op) -> Option<(ShardId, usize)> {
    match op {
        Op::Pull { shard, keys, .. } => Some((*shard, PLACES_BYTES.min(VISIT_BYTES + keys.len()))),
        Op::Scan { shard, .. } | Op::Changes { shard, .. } => Some((*shard, PLACES_BYTES)),
        _ => None,
    }
}

impl Intake {
    pub(crate) fn new(threads: usize) -> Self {
        let pass = Pass { room: Semaphore::new(threads * PASS_BYTES), spent_bytes: AtomicUsize::new(0) };
        let [places, small_places] = [(); 2].map(|()| Arc::new(Semaphore::new(threads * PLACES_BYTES)));
        let [turns, middling_turns, readers_turns] =
            [threads, threads * MIDDLING_TURNS, READERS_TURNS].map(|count| Arc::new(Semaphore::new(count)));
        Self { turns, middling_turns, readers_turns, places, small_places, pass: Arc::new(pass) }
    }

    pub(crate) async fn place(&self, (shard, bytes): (ShardId, usize)) -> Place {
        let places = if bytes <= SMALL_PLACE_BYTES { &self.small_places } else { &self.places };
        let room = places.clone().acquire_many_owned(bytes as u32).await;
        Place { shard, _room: room.expect("it is never closed") }
    }

    /// For a request of a read token, which has been read.
    pub(crate) async fn readers_turn(&self) -> Turn {
        self.readers_turns.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Waits until so many bytes of smaller requests may come in. Nothing is held afterwards.
    pub(crate) async fn let_in(&self, bytes: usize) {
        let bytes = bytes.min(LARGE_BYTES) + VISIT_BYTES;
        self.pass.room.acquire_many(bytes as u32).await.expect("it is never closed").forget();
        if self.pass.spent_bytes.fetch_add(bytes, Relaxed) + bytes >= PASS_BYTES / 2 {
            let (pass, spent_bytes) = (self.pass.clone(), self.pass.spent_bytes.swap(0, Relaxed));
            tokio::spawn(async move {
                tokio::task::yield_now().await;
                pass.room.add_permits(spent_bytes);
            });
        }
    }

    /// Lets the `reading` of so many bytes go on only in a turn. Returns its result, with the turn in which it ended.
    pub(crate) async fn in_turns<T>(&self, bytes: usize, reading: impl Future<Output = T>) -> (T, Turn) {
        let turns = if bytes >= LARGE_BYTES { &self.turns } else { &self.middling_turns };
        let mut reading = pin!(reading);
        loop {
            let mut turn = Some(turns.clone().acquire_owned().await.expect("it is never closed"));
            // It is polled once more when the reading has woken the task.
            let step = poll_fn(|cx| match turn.take() {
                Some(turn) => reading.as_mut().poll(cx).map(|result| Some((result, turn))),
                None => Poll::Ready(None),
            });
            if let Some(ended) = step.await {
                return ended;
            }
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

    #[test]
    fn a_readers_small_pull_waits_only_for_other_small_ones() {
        let intake = Intake::new(1);
        let take = |bytes| poll(pin!(intake.place((ShardId(0), bytes))));
        let (large, mut next) = (take(PLACES_BYTES), pin!(intake.place((ShardId(0), PLACES_BYTES))));
        assert!(large.is_ready() && poll(next.as_mut()).is_pending());
        let small: Vec<_> = (0..PLACES_BYTES / SMALL_PLACE_BYTES).map(|_| take(SMALL_PLACE_BYTES)).collect();
        assert!(small.iter().all(Poll::is_ready), "a small pull waits behind large ones");
        assert!(take(SMALL_PLACE_BYTES).is_pending());
    }

    #[test]
    fn a_request_that_has_arrived_keeps_the_next_waiting_and_one_that_has_not_keeps_nobody() {
        let (intake, (sender, rest)) = (Intake::new(1), oneshot::channel());
        let mut slow = pin!(intake.in_turns(LARGE_BYTES, rest));
        assert!(poll(slow.as_mut()).is_pending());
        let Poll::Ready(((), turn)) = poll(pin!(intake.in_turns(LARGE_BYTES, async {}))) else {
            panic!("the slow sender has kept its turn");
        };

        sender.send(7).unwrap();
        assert!(poll(slow.as_mut()).is_pending());
        drop(turn);
        assert!(matches!(poll(slow.as_mut()), Poll::Ready((Ok(7), _))));
    }
}
