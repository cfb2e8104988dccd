//! How many requests a command sends at once, and how long it waits for them.

use std::time::Duration;

/// Time for a node to be restarted. After that, another plan is better than waiting.
pub(crate) const MAX_SILENCE: Duration = Duration::from_secs(20);

/// How many shards are asked at once. Each request takes a connection.
pub const PARALLEL_REQUESTS: usize = 64;

/// However short a caller's patience is, a request has this long, so that a cluster that is well has time to answer.
pub const MIN_PATIENCE: Duration = Duration::from_secs(1);

/// The wait before something is tried again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);
