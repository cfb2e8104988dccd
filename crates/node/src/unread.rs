//! Bounds the bytes that wait in the kernel to be read from clients.
//!
//! A node that is behind stops reading, and each connection's buffer then fills, however large it has grown while the node kept up.
//! So the clients get equal shares of one bound, and TCP leaves the rest at the workers.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use embedps_net::SendQueue;
use embedps_replica::ConnectionId;

/// A buffer grows only if more than this is read in a round trip, so smaller requests are looked after in bulk.
const CHECKED_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(crate) struct Unread {
    bound_bytes: usize,
    share_bytes: AtomicUsize,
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
        Self { bound_bytes, share_bytes: bound_bytes.into(), sockets: Mutex::default() }
    }

    pub(crate) fn open(&self, id: ConnectionId, socket: SendQueue) -> ReceiveShare<'_> {
        let mut sockets = self.sockets();
        sockets.insert(id, socket);
        let share_bytes = self.bound_bytes / sockets.len().next_power_of_two();
        if share_bytes < self.share_bytes.load(Relaxed) {
            self.share_bytes.store(share_bytes, Relaxed);
            sockets.values().for_each(|socket| socket.limit_unread(share_bytes));
        } else {
            socket.limit_unread(self.share_bytes.load(Relaxed));
        }
        ReceiveShare { all: self, id, socket, unchecked_bytes: 0 }
    }

    fn sockets(&self) -> MutexGuard<'_, BTreeMap<ConnectionId, SendQueue>> {
        self.sockets.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ReceiveShare<'_> {
    pub(crate) fn note_read(&mut self, bytes: usize) {
        self.unchecked_bytes += bytes;
        if self.unchecked_bytes >= CHECKED_BYTES {
            self.unchecked_bytes = 0;
            self.socket.limit_unread(self.all.share_bytes.load(Relaxed));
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
