//! One deadline for all that a call waits for: the check of its token, its own message, and the cluster.

use std::time::{Duration, Instant};

use axum::http::HeaderMap;
use tonic::Status;

#[derive(Clone, Copy)]
pub(crate) struct Deadline {
    began: Instant,
    patience: Duration,
}

impl Deadline {
    /// A fifth of the caller's time is left for the answer, which names the late shards or has the others' rows.
    pub(crate) fn new(headers: &HeaderMap, longest: Duration) -> Self {
        let given = headers.get("grpc-timeout").and_then(|it| parse_timeout(it.to_str().ok()?));
        Self {
            began: Instant::now(),
            patience: given.map_or(longest, |given| (given - given / 5).min(longest)),
        }
    }

    pub(crate) fn left(self) -> Duration {
        self.patience.saturating_sub(self.began.elapsed())
    }

    pub(crate) async fn limit<T>(
        self,
        if_late: &str,
        work: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        tokio::time::timeout(self.left(), work)
            .await
            .map_err(|_| Status::unavailable(format!("{if_late}; try again")))?
    }
}

/// As gRPC over HTTP/2 defines it: a number, and a letter for its unit.
fn parse_timeout(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_read_in_every_unit() {
        let nanos = |text| parse_timeout(text).map(|it| it.as_nanos() as f64);
        let read = ["2H", "2M", "2S", "2m", "2u", "2n"].map(nanos);
        assert_eq!(read, [7.2e12, 1.2e11, 2e9, 2e6, 2e3, 2.0].map(Some));
        assert_eq!(["", "S", "-1S", "5", "5s", "99999999999H"].map(nanos), [None; 6]);
    }
}
