//! A starting worker asks one seed at a time for the map.
//!
//! The core turns to the next seed within a moment, since it cannot tell a dead one from one that thousands are calling. So the
//! handshakes race, and their connections will be needed anyway. But the winner has shown that it runs. While it owes the map, the
//! requests for the others are dropped, which would only have each seed send the whole map to every worker.

use std::time::Duration;

use embedps_protocol::{Address, Time};

/// A slow seed takes about this long to serve its share of 3,000 workers.
const MAX_PATIENCE: Duration = Duration::from_secs(4);
const PATIENCES_PER_TIMEOUT: u32 = 8;

#[derive(Default)]
pub(super) struct FirstMap {
    patience: Duration,
    asked: Option<(Address, Time)>,
}

impl FirstMap {
    /// A seed that hangs after its handshake must leave the others most of the caller's timeout.
    pub(super) fn fit_into(&mut self, timeout: Duration) {
        self.patience = MAX_PATIENCE.min(timeout / PATIENCES_PER_TIMEOUT);
    }

    /// Whether a request may go out. `is_awaited` says whether a seed is still connected, and has answered nothing.
    pub(super) fn is_due(&self, now: Time, is_awaited: impl FnOnce(&Address) -> bool) -> bool {
        !self.asked.as_ref().is_some_and(|(seed, at)| now - *at < self.patience && is_awaited(seed))
    }

    pub(super) fn note_asked(&mut self, now: Time, seed: &Address) {
        self.asked = Some((seed.clone(), now));
    }
}
