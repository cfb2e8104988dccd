//! Keeps what the process really holds within its memory limit.
//!
//! The node counts its rows and bounds its buffers. But the allocator keeps what was freed, huge pages round
//! everything up, and each thread and each replica takes a little that nothing counts. Only the kernel knows the sum.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use embedps_protocol::Time;

use crate::limits::Budget;

/// With less slack, one burst of freed buffers and half-used huge pages would fill it between two looks.
const MIN_LAVISH_SLACK_BYTES: u64 = 512 << 20;
/// Even at 4 GB a second, the process takes only an eighth of its slack between two looks.
const SLACK_BYTES_PER_MS: u64 = 32 << 20;
const MAX_PERIOD_MS: u64 = 100;

pub(crate) struct Gauge {
    /// Kept open, since descriptors may run out.
    statm: Option<File>,
    period: Duration,
    due: Time,
    /// From here on the allocator keeps nothing that is free.
    frugal_bytes: u64,
    /// From here on pushes are refused. The rest is for those under way.
    full_bytes: u64,
    is_frugal: bool,
    set_frugal: fn(bool),
}

impl Gauge {
    /// Should come before the process takes much memory: huge pages that it has already are not split.
    pub(crate) fn new(budget: &Budget, set_frugal: fn(bool)) -> Self {
        let (limit_bytes, slack_bytes) = (budget.row_bytes + budget.slack_bytes, budget.slack_bytes);
        let is_small = slack_bytes < MIN_LAVISH_SLACK_BYTES;
        if is_small {
            // If the kernel refuses, pushes are only refused sooner.
            if rustix::thread::disable_transparent_huge_pages(true).is_ok() {
                embedps_table::count_small_pages();
            }
            set_frugal(true);
        }
        Self {
            statm: File::open("/proc/self/statm").ok(),
            period: Duration::from_millis((slack_bytes / SLACK_BYTES_PER_MS).min(MAX_PERIOD_MS)),
            due: Time::default(),
            frugal_bytes: if is_small { 0 } else { limit_bytes - slack_bytes / 2 },
            full_bytes: limit_bytes - slack_bytes / 4,
            is_frugal: is_small,
            set_frugal,
        }
    }

    /// What the process may take until it is too near its limit for pushes, if it is time for another look.
    pub(crate) fn look(&mut self, now: Time) -> Option<u64> {
        if now < self.due {
            return None;
        }
        self.due = now + self.period;
        let mut held_bytes = self.held_bytes()?;
        if self.is_frugal != (held_bytes >= self.frugal_bytes) {
            self.is_frugal = !self.is_frugal;
            (self.set_frugal)(self.is_frugal);
            held_bytes = self.held_bytes()?;
        }
        Some(self.full_bytes.saturating_sub(held_bytes))
    }

    /// What is resident, less the pages of files, which the kernel can take back.
    fn held_bytes(&self) -> Option<u64> {
        let mut line = [0; 160];
        let len = self.statm.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut pages = str::from_utf8(&line[..len]).ok()?.split(' ').skip(1).map(str::parse::<u64>);
        let (resident, of_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
        Some(resident.saturating_sub(of_files) * rustix::param::page_size() as u64)
    }
}
