//! Counts the bytes that the process moves, and keeps one busy connection from holding its thread.

use std::sync::atomic::{AtomicU64, Ordering};

static SENT_BYTES: AtomicU64 = AtomicU64::new(0);
static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// What a connection may move before other tasks get a turn: well under a millisecond of copying.
pub(crate) const TURN_BYTES: usize = 1 << 20;

/// Totals over all connections of the process, without their handshakes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// The totals so far.
pub fn traffic() -> Traffic {
    Traffic {
        sent_bytes: SENT_BYTES.load(Ordering::Relaxed),
        received_bytes: RECEIVED_BYTES.load(Ordering::Relaxed),
    }
}

/// One direction of one connection.
pub(crate) struct Meter {
    total: &'static AtomicU64,
    turn_bytes: usize,
}

impl Meter {
    pub(crate) fn sending() -> Self {
        Self { total: &SENT_BYTES, turn_bytes: 0 }
    }

    pub(crate) fn receiving() -> Self {
        Self { total: &RECEIVED_BYTES, turn_bytes: 0 }
    }

    pub(crate) fn count(&mut self, bytes: usize) {
        self.total.fetch_add(bytes as u64, Ordering::Relaxed);
        self.turn_bytes += bytes;
    }

    /// Yields if the turn is used up. Tokio's own budget counts calls, whatever their size.
    pub(crate) async fn share_thread(&mut self) {
        if self.turn_bytes >= TURN_BYTES {
            self.turn_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
}
