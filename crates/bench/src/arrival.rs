//! Notes when a future could go on, though nobody awaits it until later. That is when a prefetch's rows had come.

use std::future::Future;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

/// For a future that is woken only once, when its answer is there.
pub(crate) struct Watched<F: Future> {
    future: F,
    early: Option<F::Output>,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken(OnceLock<Instant>);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.get_or_init(Instant::now);
    }
}

impl<F: Future + Unpin> Watched<F> {
    pub(crate) fn new(mut future: F) -> Self {
        let woken = Arc::<Woken>::default();
        let waker = Waker::from(Arc::clone(&woken));
        let early = match Pin::new(&mut future).poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(output) => Some(output),
            Poll::Pending => None,
        };
        early.iter().for_each(|_| waker.wake_by_ref());
        Watched { future, early, woken }
    }

    /// Its output, and since when that could have been had.
    pub(crate) async fn finish(self) -> (F::Output, Instant) {
        let output = match self.early {
            Some(output) => output,
            None => self.future.await,
        };
        (output, *self.woken.0.get_or_init(Instant::now))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn an_answer_counts_from_when_it_came_and_not_from_when_it_was_taken() {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let watched = Watched::new(receiver);
        let before = Instant::now();
        sender.send(7).unwrap();
        let after = Instant::now();
        let (answer, came) = watched.finish().now_or_never().unwrap();
        assert_eq!(answer, Ok(7));
        assert!((before..=after).contains(&came));
    }
}
