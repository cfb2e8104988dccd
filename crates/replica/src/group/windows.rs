//! How much a leader sends a follower before that has confirmed it.
//!
//! The library's window counts appends, and a follower's room counts bytes. What is beyond its room the follower drops, and
//! each drop idles it for two turns. But with much less than its room under way, it would not gain on its leader.

use embedps_protocol::{Entry, ReplicaId};

use super::Replica;
use crate::consensus::{MAX_APPENDS_IN_FLIGHT, max_append_bytes};
use crate::context::Context;

impl Replica {
    /// How many times the usual bytes are sent, or read back, at once. A follower must not be the limit where the majority has more room.
    pub(super) fn windows(&self, cx: &Context) -> usize {
        let room_bytes =
            self.leader.as_ref().map_or(1, |leader| leader.majority.room_bytes(self.pipe_bounds(cx)));
        room_bytes.div_ceil(cx.limits.replication_bytes)
    }

    /// As a turn ends, a leader sends its followers what they lack. Returns whether there was anything.
    pub(crate) fn send_entries(&mut self, cx: &mut Context) -> bool {
        if self.leader.is_none() {
            return false;
        }
        let mut has_sent = false;
        for follower in self.machine.members().others(self.meta.id).map(|member| member.id) {
            self.engine.limit_appends(follower, self.window_for(cx, follower, self.engine.matched(follower)));
            has_sent |= self.engine.send_entries(follower);
        }
        self.absorb(cx, Vec::new());
        has_sent
    }

    /// How many appends may be on their way to a follower that has the log up to `confirmed`.
    pub(super) fn window_for(&self, cx: &Context, follower: ReplicaId, confirmed: u64) -> usize {
        let (log, windows) = (self.log(), self.windows(cx));
        let leader = self.leader.as_ref().filter(|_| self.durable);
        let syncing = leader.map_or(usize::MAX, |leader| leader.followers.appends_for(follower));
        let newest_bytes = log.cached_after(log.synced.saturating_sub(1)).next().map_or(1, Entry::cost_bytes);
        let backlog_bytes = self.peers.get(follower).and_then(|peer| peer.backlog_bytes);
        let backlog_bytes = backlog_bytes.unwrap_or(cx.backlog_bytes());
        let lags = log.cached_bytes_after(confirmed) > cx.replication_bytes().min(backlog_bytes)
            || confirmed.saturating_add(1) < log.cached_from();
        if !lags {
            let window = (cx.replication_bytes() / newest_bytes).clamp(2, MAX_APPENDS_IN_FLIGHT) * windows;
            return window.min(syncing);
        }
        // The entries that it lacks need not be of the size of the newest.
        let full_bytes = max_append_bytes(&cx.limits);
        let sizes =
            log.append_sizes(confirmed, full_bytes).chain(std::iter::repeat(full_bytes.max(newest_bytes)));
        let sizes = sizes.take(syncing.min(MAX_APPENDS_IN_FLIGHT * windows));
        let (mut appends, mut bytes) = (0, 0);
        for append_bytes in sizes {
            // A follower takes an append, however large, unless those before it have filled its room.
            if bytes > backlog_bytes || (bytes >= cx.replication_bytes() * windows && appends >= 2 * windows)
            {
                break;
            }
            (appends, bytes) = (appends + 1, bytes + append_bytes);
        }
        appends
    }
}
