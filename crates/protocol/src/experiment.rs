//! Chooses one of the alternatives under trial, by `EMBEDPS_EXPERIMENT`.

use std::sync::LazyLock;
use std::time::Duration;

/// Of the 200 ms, what a worker's cache may use up. The replicas keep within the rest.
pub const CACHE_SPAN: Duration = Duration::from_millis(110);

/// `cache`, `cache-without-own-writes`, `leader-pulls`, `merge-MS`, `ignore-heat`, `move-leaders-only`, or empty.
pub static EXPERIMENT: LazyLock<String> =
    LazyLock::new(|| std::env::var("EMBEDPS_EXPERIMENT").unwrap_or_default());

/// How long a leader collects pushes to merge.
pub fn merge_window() -> Option<Duration> {
    EXPERIMENT.strip_prefix("merge-")?.parse().ok().map(Duration::from_millis)
}
