//! How much a leader sends a follower before that has confirmed it.
//!
//! The library's window counts appends, and a follower's room counts bytes. What is beyond its room the follower drops, and
//! each drop idles it for two turns. But with much less than its room under way, it would not gain on its leader.

use embedps_protocol::{Entry, ReplicaId};

use super::Leader;
use super::bounds::pipe_bounds;
use crate::consensus::{MAX_APPENDS_IN_FLIGHT, max_append_bytes};
use crate::view::View;

impl Leader {
    /// How many times the usual bytes are sent, or read back, at once. A follower must not be the limit where the majority has more room.
    pub(crate) fn windows(&self, view: &View) -> usize {
        self.majority.room_bytes(pipe_bounds(view)).div_ceil(view.env.limits.replication_bytes)
    }

    /// The follower has confirmed further entries.
    pub(crate) fn handle_confirmation(&mut self, follower: ReplicaId) {
        self.followers.confirm(follower);
    }

    /// How many appends may be on their way to a follower that has the log up to `confirmed`.
    pub(crate) fn window_for(&self, view: &View, follower: ReplicaId, confirmed: u64) -> usize {
        let (log, windows) = (view.log(), self.windows(view));
        let syncing = if view.is_durable { self.followers.appends_for(follower) } else { usize::MAX };
        let newest_bytes = log.cached_after(log.synced.saturating_sub(1)).next().map_or(1, Entry::cost_bytes);
        let backlog_bytes = view.peers.get(follower).and_then(|peer| peer.backlog_bytes);
        let backlog_bytes = backlog_bytes.unwrap_or(view.env.backlog_bytes());
        let lags = log.cached_bytes_after(confirmed) > view.env.replication_bytes().min(backlog_bytes)
            || confirmed.saturating_add(1) < log.cached_from();
        if !lags {
            let window =
                (view.env.replication_bytes() / newest_bytes).clamp(2, MAX_APPENDS_IN_FLIGHT) * windows;
            return window.min(syncing);
        }
        // The entries that it lacks need not be of the size of the newest.
        let full_bytes = max_append_bytes(&view.env.limits);
        let sizes =
            log.append_sizes(confirmed, full_bytes).chain(std::iter::repeat(full_bytes.max(newest_bytes)));
        let sizes = sizes.take(syncing.min(MAX_APPENDS_IN_FLIGHT * windows));
        let (mut appends, mut bytes) = (0, 0);
        for append_bytes in sizes {
            // A follower takes an append, however large, unless those before it have filled its room.
            if bytes > backlog_bytes
                || (bytes >= view.env.replication_bytes() * windows && appends >= 2 * windows)
            {
                break;
            }
            (appends, bytes) = (appends + 1, bytes + append_bytes);
        }
        appends
    }
}
