//! Calls that go on in the background.

use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::FutureExt;

use super::driver::Driver;
use super::matrices::Destinations;
use super::panics::error_of;
use crate::{Error, Patience, PullPlan, Pulled, Rows, Skip};

/// A pull under way. It goes on until it is dropped, but follows a restore only while it is polled.
pub struct Prefetch(Pin<Box<dyn Future<Output = Result<Rows, Error>> + Send + Sync>>);

impl Prefetch {
    /// If a restore replaces one of its tables meanwhile, all of it is asked for again.
    pub(super) fn start(driver: Arc<Driver>, mut plan: PullPlan, skip: Skip, patience: Patience) -> Self {
        plan.follow_restores(&driver.map().tables);
        let (left, mut pulling) =
            (patience.countdown(), driver.pull(&plan, Destinations::new(), skip, patience));
        let pull = AssertUnwindSafe(async move {
            let pulled = loop {
                match pulling.await {
                    Ok(pulled) => break pulled,
                    Err(error) => match driver.follow_restores(&mut plan, error, skip, left().span()).await {
                        Err(Error::Unavailable(outages)) => break Pulled { outages, ..Pulled::default() },
                        followed => followed?,
                    },
                }
                pulling = driver.pull(&plan, Destinations::new(), skip, left());
            };
            let rows = plan.assemble(pulled);
            if skip == Skip::Nothing && !rows.outages().is_empty() {
                return Err(Error::Unavailable(rows.outages().to_vec()));
            }
            Ok(rows)
        });
        // Whoever polls it may not be who waits for it.
        Self(Box::pin(pull.catch_unwind().map(|ended| ended.unwrap_or_else(|panic| Err(error_of(panic))))))
    }
}

impl Future for Prefetch {
    type Output = Result<Rows, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.as_mut().poll(cx)
    }
}
