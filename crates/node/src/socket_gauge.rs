//! Measures what the kernel holds in the node's sockets, as rarely as the memory limit allows.
//!
//! A scan asks about every socket, and among thousands of clients two a second took over a hundredth of a small server. But
//! unsent bytes grow only by what the node writes, which it counts anyway. So a scan is due only once those might matter.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use embedps_net::{SocketMemory, now, socket_memory, traffic};
use embedps_protocol::Time;

/// The least time between two scans.
pub(crate) const PERIOD: Duration = Duration::from_millis(500);
/// The most time between two scans. The kernel's overhead for very short messages is not proportional to their bytes.
const MAX_PERIOD: Duration = Duration::from_secs(10);
/// What the kernel may take for each byte that is written.
const KERNEL_BYTES_PER_BYTE: u64 = 2;

#[derive(Debug)]
pub(crate) struct SocketGauge {
    /// What the slack keeps for unsent bytes.
    kept_bytes: u64,
    excess_bytes: AtomicU64,
    last: Mutex<Option<Scan>>,
}

#[derive(Clone, Copy, Debug)]
struct Scan {
    at: Time,
    /// All that the process had written by then.
    sent_bytes: u64,
    found: SocketMemory,
}

impl SocketGauge {
    pub(crate) fn new(kept_bytes: u64) -> Self {
        Self { kept_bytes, excess_bytes: AtomicU64::new(0), last: Mutex::default() }
    }

    /// The unsent bytes beyond those that the slack keeps, at the last scan.
    pub(crate) fn excess_bytes(&self) -> u64 {
        self.excess_bytes.load(Relaxed)
    }

    /// Call it in each [`PERIOD`], with how much the process may grow before it is near its limit.
    pub(crate) fn watch(&self, room_bytes: u64) {
        let last = *self.last();
        if last.is_none_or(|it| it.is_outdated(now(), traffic().sent_bytes, self.kept_bytes, room_bytes)) {
            self.measure();
        }
    }

    /// No more than a [`PERIOD`] old. It may take milliseconds, which is too long for the driver.
    pub(crate) fn measure(&self) -> SocketMemory {
        let mut last = self.last();
        last.take_if(|scan| now() - scan.at >= PERIOD);
        let scan = || Scan { at: now(), sent_bytes: traffic().sent_bytes, found: socket_memory() };
        let found = last.get_or_insert_with(scan).found;
        self.excess_bytes.store(found.send_bytes.saturating_sub(self.kept_bytes), Relaxed);
        found
    }

    fn last(&self) -> MutexGuard<'_, Option<Scan>> {
        self.last.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Scan {
    /// An excess that it has found may have gone, and a new one may have filled the room.
    fn is_outdated(&self, now: Time, sent_bytes: u64, kept_bytes: u64, room_bytes: u64) -> bool {
        let most_bytes = self.found.send_bytes + (sent_bytes - self.sent_bytes) * KERNEL_BYTES_PER_BYTE;
        self.found.send_bytes > kept_bytes
            || most_bytes.saturating_sub(kept_bytes) >= room_bytes
            || now - self.at >= MAX_PERIOD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_is_due_once_all_that_was_written_since_could_fill_the_room() {
        let is_due = |found_bytes, written_bytes: u64, room_bytes| {
            let found = SocketMemory { send_bytes: found_bytes, receive_bytes: 0 };
            let scan = Scan { at: Time::default(), sent_bytes: 5000, found };
            scan.is_outdated(scan.at + PERIOD, 5000 + written_bytes, 100, room_bytes)
        };
        assert!(!is_due(60, 500, 1000) && is_due(60, 520, 1000));
        assert!(is_due(0, 0, 0), "a node near its limit does not look");
        assert!(is_due(101, 0, 1000), "an excess that has gone still counts");
    }
}
