//! Rides out the errors that S3 gives in ordinary use: resets, throttling, timeouts and conflicts.
//!
//! The library's own retries are off. They leave out conflicts, idle uploads, and any write that may have arrived. But each request
//! that a [folder](crate::folder) makes has the same effect when it is repeated.

use std::time::Duration;

use object_store::Error;
use object_store::client::HttpError;
use tokio::time::{Instant, sleep};

use super::transport::passing;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(5);

/// S3 may fail a copy after it has sent the status 200, and not say why.
pub(crate) fn missing_copy() -> Error {
    let source = passing("the storage has confirmed a copy that it has not made".into());
    Error::Generic { store: "S3", source: source.into() }
}

/// Whether the same request may succeed later, as the [transport](super::transport) has judged.
pub(crate) fn may_pass(error: &Error) -> bool {
    std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source())
        .any(|it| it.is::<HttpError>())
}

/// The pauses between the tries of one request.
pub(crate) struct Backoff {
    patience: Duration,
    /// The patience counts from here, since an upload may have been moving for long.
    first_failure: Option<Instant>,
}

impl Backoff {
    pub(crate) fn new(patience: Duration) -> Self {
        Self { patience, first_failure: None }
    }

    /// Waits for the next try, or gives the error back if there is to be none.
    pub(crate) async fn after(&mut self, error: Error) -> Result<(), Error> {
        let failing_for = self.first_failure.get_or_insert_with(Instant::now).elapsed();
        if !may_pass(&error) || failing_for >= self.patience {
            return Err(error);
        }
        tracing::warn!("trying again: {error}");
        let jitter = 0.5 + (embedps_net::random() % 512) as f32 / 1024.0;
        sleep(failing_for.clamp(FIRST_PAUSE, MAX_PAUSE).mul_f32(jitter).min(self.patience - failing_for))
            .await;
        Ok(())
    }

    pub(crate) async fn run<T, F>(mut self, request: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            match request().await {
                Err(error) => self.after(error).await?,
                answer => return answer,
            }
        }
    }
}
