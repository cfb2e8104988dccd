//! How large a [reader](crate::Reader)'s pages are. The link may be too slow for full ones within a call's timeout.

use std::time::Duration;

const HALVINGS_PER_TIMEOUT: u32 = 4;
const MAX_HALVINGS: u32 = 12;

#[derive(Default)]
pub(crate) struct Paging {
    halvings: u32,
    /// The quickest call since the last timeout. Round trips and barriers take that long, however small the pages are.
    quickest: Option<Duration>,
}

impl Paging {
    pub(crate) fn page_bytes(&self, full_bytes: u32) -> u32 {
        full_bytes >> self.halvings
    }

    pub(crate) fn note_timeout(&mut self) {
        *self = Self { halvings: MAX_HALVINGS.min(self.halvings + HALVINGS_PER_TIMEOUT), quickest: None };
    }

    /// Pages double if they took little of the time that the call had for them.
    pub(crate) fn note_success(&mut self, taken: Duration, allowed: Duration) {
        let quickest = *self.quickest.insert(self.quickest.unwrap_or(taken).min(taken));
        if taken - quickest < allowed.saturating_sub(quickest) / 4 {
            self.halvings = self.halvings.saturating_sub(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_BYTES: u32 = 1 << 24;
    const ALLOWED: Duration = Duration::from_secs(2);

    /// After a long outage. Returns the size at which the pages settle, and how many calls fail on the way.
    fn settle(latency: Duration, bytes_per_s: f64) -> (u32, usize) {
        let (mut paging, mut failures) = (Paging::default(), 0);
        (0..10).for_each(|_| paging.note_timeout());
        for _ in 0..100 {
            let bytes = f64::from(paging.page_bytes(FULL_BYTES));
            let taken = latency + Duration::from_secs_f64(bytes / bytes_per_s);
            if taken < ALLOWED {
                paging.note_success(taken, ALLOWED);
            } else {
                paging.note_timeout();
                failures += 1;
            }
        }
        (paging.page_bytes(FULL_BYTES), failures)
    }

    #[test]
    fn pages_grow_back_after_an_outage_though_no_call_is_quick() {
        assert_eq!(settle(ALLOWED * 3 / 4, 1e9), (FULL_BYTES, 0));
    }

    #[test]
    fn pages_grow_no_further_than_a_slow_link_allows() {
        assert_eq!(settle(Duration::ZERO, 250e3), (1 << 17, 0));
        assert_eq!(settle(ALLOWED * 3 / 4, 250e3), (1 << 16, 0));
    }
}
