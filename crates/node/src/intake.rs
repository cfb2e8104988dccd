//! Lets in one large request at a time for each thread, so that the node finishes old work before it takes on new.
//!
//! Bytes that are sent on and applied within a millisecond of being read are still in the CPU's cache, and are cheaper
//! to copy than those that have waited. If every connection were read in each round, a busy node would hold tens of megabytes, and its
//! clients would outnumber the few peers whose entries it must confirm. So a backlog is left in the clients' sockets.
//!
//! A turn is never held while its connection waits, so a slow sender holds up nobody.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A smaller request takes no turn. So pulls and small pushes pass the large ones of other clients.
pub(crate) const LARGE_BYTES: usize = 64 << 10;

/// Its clones share the turns, which are given in order of asking.
#[derive(Clone)]
pub(crate) struct Intake(Arc<Semaphore>);

/// To be kept until the driver has the request.
pub(crate) type Turn = OwnedSemaphorePermit;

impl Intake {
    pub(crate) fn new(threads: usize) -> Self {
        Self(Arc::new(Semaphore::new(threads)))
    }

    /// Lets `reading` go on only in a turn. Returns its result, with the turn in which it ended.
    pub(crate) async fn in_turns<T>(&self, reading: impl Future<Output = T>) -> (T, Turn) {
        let mut reading = pin!(reading);
        loop {
            let mut turn = Some(self.0.clone().acquire_owned().await.expect("it is never closed"));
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
    fn a_request_that_has_arrived_keeps_the_next_waiting_and_one_that_has_not_keeps_nobody() {
        let (intake, (sender, rest)) = (Intake::new(1), oneshot::channel());
        let mut slow = pin!(intake.in_turns(rest));
        assert!(poll(slow.as_mut()).is_pending());
        let Poll::Ready(((), turn)) = poll(pin!(intake.in_turns(async {}))) else {
            panic!("the slow sender has kept its turn");
        };

        sender.send(7).unwrap();
        assert!(poll(slow.as_mut()).is_pending());
        drop(turn);
        assert!(matches!(poll(slow.as_mut()), Poll::Ready((Ok(7), _))));
    }
}
