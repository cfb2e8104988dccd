//! Bounds the bytes that wait in the kernel to be read from clients.
//!
//! A node that is behind stops reading, and each connection's buffer then fills, however large it has grown while the node kept up.
//! So the clients get equal shares of one bound, and TCP leaves the rest at the workers.
//!
//! Among thousands such a share is smaller than one push, which then arrives in pieces and costs more packets. So the clients also
//! get the memory that the process is not using, for as long as it is not.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use embedps_net::SendQueue;
use embedps_replica::ConnectionId;

/// A buffer grows only if more than this is read in a round trip, so smaller requests are looked after in bulk.
const CHECKED_BYTES: usize = 64 << 10;
/// A larger buffer saves a crowd no more packets.
const MAX_SPARE_SHARE_BYTES: usize = 1 << 20;
const SPARE_SHARE_STEP_BYTES: usize = 128 << 10;

#[derive(Debug)]
pub(crate) struct Unread {
    bound_bytes: usize,
    /// A client's share of the bound, and of the memory that is spare. The larger one holds.
    share_bytes: AtomicUsize,
    spare_share_bytes: AtomicUsize,
    sockets: Mutex<BTreeMap<ConnectionId, SendQueue>>,
}

/// One connection's. It must be dropped before the socket is closed.
pub(crate) struct ReceiveShare<'a> {
    all: &'a Unread,
    id: ConnectionId,
    socket: SendQueue,
    unchecked_bytes: usize,
}

impl Unread {
    pub(crate) fn new(bound_bytes: usize) -> Self {
        let (share_bytes, spare_share_bytes) = (bound_bytes.into(), 0.into());
        Self { bound_bytes, share_bytes, spare_share_bytes, sockets: Mutex::default() }
    }

    pub(crate) fn open(&self, id: ConnectionId, socket: SendQueue) -> ReceiveShare<'_> {
        let mut sockets = self.sockets();
        sockets.insert(id, socket);
        let share_bytes = self.bound_bytes / sockets.len().next_power_of_two();
        let has_fallen = share_bytes < self.share_bytes.fetch_min(share_bytes, Relaxed);
        socket.widen_unread(self.limit_bytes());
        if has_fallen {
            sockets.values().for_each(|socket| socket.limit_unread(self.limit_bytes()));
        } else {
            socket.limit_unread(self.limit_bytes());
        }
        ReceiveShare { all: self, id, socket, unchecked_bytes: 0 }
    }

    /// The process may take so much more before it is full.
    pub(crate) fn note_spare(&self, spare_bytes: u64) {
        let (sockets, before_bytes) = (self.sockets(), self.limit_bytes());
        let share_bytes = spare_share(self.spare_share_bytes.load(Relaxed), spare_bytes, sockets.len());
        self.spare_share_bytes.store(share_bytes, Relaxed);
        if self.limit_bytes() < before_bytes {
            sockets.values().for_each(|socket| socket.limit_unread(self.limit_bytes()));
        }
    }

    pub(crate) fn connections(&self) -> usize {
        self.sockets().len()
    }

    fn limit_bytes(&self) -> usize {
        self.share_bytes.load(Relaxed).max(self.spare_share_bytes.load(Relaxed))
    }

    fn sockets(&self) -> MutexGuard<'_, BTreeMap<ConnectionId, SendQueue>> {
        self.sockets.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// It falls at once and rises a step late, since each fall visits all sockets.
fn spare_share(last_bytes: usize, spare_bytes: u64, clients: usize) -> usize {
    let steps = spare_bytes as usize / clients.max(1) / SPARE_SHARE_STEP_BYTES;
    let [least_bytes, most_bytes] = [steps.saturating_sub(1), steps].map(|it| it * SPARE_SHARE_STEP_BYTES);
    last_bytes.clamp(least_bytes, most_bytes).min(MAX_SPARE_SHARE_BYTES)
}

impl ReceiveShare<'_> {
    pub(crate) fn note_read(&mut self, bytes: usize) {
        self.unchecked_bytes += bytes;
        if self.unchecked_bytes >= CHECKED_BYTES {
            self.unchecked_bytes = 0;
            self.socket.limit_unread(self.all.limit_bytes());
        }
    }
}

impl Drop for ReceiveShare<'_> {
    /// The shares rise only well after they have fallen, so that one client's coming and going does not visit all sockets each time.
    fn drop(&mut self) {
        let mut sockets = self.all.sockets();
        sockets.remove(&self.id);
        self.all
            .share_bytes
            .fetch_max(self.all.bound_bytes / (2 * sockets.len()).next_power_of_two(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_gets_no_more_than_the_spare_memory_and_a_wavering_amount_lowers_its_share_once() {
        let mut share_bytes = 0;
        let shares_kib = [64_000, 3000, 1499, 1501, 1499, 1501, 300, 0, 1500].map(|spare_mib: u64| {
            share_bytes = spare_share(share_bytes, spare_mib << 20, 3000);
            assert!(3000 * share_bytes as u64 <= spare_mib << 20);
            share_bytes >> 10
        });
        assert_eq!(shares_kib, [1024, 1024, 384, 384, 384, 384, 0, 0, 384]);
    }
}
