//! Calls that go on in the background.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use super::driver::Driver;
use super::matrices::Destinations;
use crate::{Error, PullPlan, Pulled, Rows, Skip};

/// A pull under way. It goes on until it is dropped, but follows a restore only while it is polled.
pub struct Prefetch(Pin<Box<dyn Future<Output = Result<Rows, Error>> + Send + Sync>>);

impl Prefetch {
    /// If a restore replaces one of its tables meanwhile, all of it is asked for again.
    pub(super) fn start(driver: Arc<Driver>, mut plan: PullPlan, skip: Skip, timeout: Duration) -> Self {
        plan.follow_restores(&driver.map().tables);
        let (started, mut pulling) = (Instant::now(), driver.pull(&plan, Destinations::new(), skip, timeout));
        Self(Box::pin(async move {
            let left = || timeout.saturating_sub(started.elapsed());
            let pulled = loop {
                match pulling.await {
                    Ok(pulled) => break pulled,
                    Err(error) => match driver.follow_restores(&mut plan, error, skip, left()).await {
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
        }))
    }
}

impl Future for Prefetch {
    type Output = Result<Rows, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.as_mut().poll(cx)
    }
}
