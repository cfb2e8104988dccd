//! How much a leader sends a follower before that has confirmed it.
//!
//! The library's window counts appends, and a follower's room counts bytes. What is beyond its room the follower drops, and
//! each drop idles it for two turns. But with much less than its room under way, it would not gain on its leader.

use embedps_protocol::{Entry, Position, ReplicaId};

use super::Leader;
use super::bounds::pipe_bounds;
use crate::consensus::{MAX_APPENDS_IN_FLIGHT, max_append_bytes};
use crate::view::{Peer, View};

impl Leader {
    /// How many times the usual bytes are sent, or read back, at once. A follower must not be the limit where the majority has more room.
    pub(crate) fn windows(&self, view: &View) -> usize {
        self.majority.room_bytes(pipe_bounds(view)).div_ceil(view.env.limits.replication_bytes)
    }

    /// The follower has confirmed further entries.
    pub(crate) fn handle_confirmation(&mut self, follower: ReplicaId) {
        self.followers.confirm(follower);
    }

    /// At each tick. [Paces](crate::grants::Replays) the followers that are far behind, unless a majority needs them. Returns those
    /// that should [take a copy](crate::grants::CopyOrders) instead, each with a committed entry that it lacks.
    pub(crate) fn plan_catching_up(
        &mut self,
        view: &View,
        extra_bytes_per_s: Option<f64>,
    ) -> Vec<(ReplicaId, Position)> {
        let limits = &view.env.limits;
        let keeps_up = |id| {
            let is_heard = |peer: &Peer| peer.heard_within(limits.straggler_timeout, view.env.now);
            id == view.meta.id
                || (view.peers.get(id).is_some_and(is_heard) && view.engine.matched(id) >= view.meta.commit)
        };
        let followers = view.members().others(view.meta.id).map(|it| (it.id, view.engine.matched(it.id)));
        let dispensable = followers.filter(|(id, confirmed)| {
            !view.is_level(*id)
                && lags(view, *id, *confirmed)
                && view.members().is_majority(|other| other != *id && keeps_up(other))
        });
        let dispensable = Vec::from_iter(dispensable);
        // While a member is behind, a node leads about half of its shards.
        let leads = (view.env.replicas as f64 / 2.0).max(1.0);
        let extra_bytes = extra_bytes_per_s.map(|it| it * limits.tick.as_secs_f64() / leads);
        let paced = dispensable.iter().filter_map(|&(id, confirmed)| {
            Some((id, confirmed, extra_bytes? / mean_entry_bytes(view, confirmed) as f64))
        });
        self.replays.tick(view.log().last().index, paced);
        self.copy_orders.tick(view, dispensable.into_iter())
    }

    /// How many appends may be on their way to a follower that has the log up to `confirmed`.
    pub(crate) fn window_for(&self, view: &View, follower: ReplicaId, confirmed: u64) -> usize {
        if self.copy_orders.is_open(view.env, follower) {
            return 0;
        }
        let (log, windows) = (view.log(), self.windows(view));
        let syncing = if view.is_durable { self.followers.appends_for(follower) } else { usize::MAX };
        let newest_bytes = log.cached_after(log.synced.saturating_sub(1)).next().map_or(1, Entry::cost_bytes);
        if !lags(view, follower, confirmed) {
            let window =
                (view.env.replication_bytes() / newest_bytes).clamp(2, MAX_APPENDS_IN_FLIGHT) * windows;
            return window.min(syncing);
        }
        // The entries that it lacks need not be of the size of the newest.
        let full_bytes = max_append_bytes(&view.env.limits);
        let sizes =
            log.append_sizes(confirmed, full_bytes).chain(std::iter::repeat(full_bytes.max(newest_bytes)));
        let sizes = sizes.take(syncing.min(MAX_APPENDS_IN_FLIGHT * windows));
        let due_entries = self.replays.entries_due(follower, confirmed);
        let due_bytes = due_entries.map(|due| due.saturating_mul(mean_entry_bytes(view, confirmed)));
        let backlog_bytes = room_of(view, follower);
        let (mut appends, mut bytes) = (0, 0);
        for append_bytes in sizes {
            // A follower takes an append, however large, unless those before it have filled its room.
            if bytes > backlog_bytes
                || due_bytes.is_some_and(|due| bytes >= due)
                || (bytes >= view.env.replication_bytes() * windows && appends >= 2 * windows)
            {
                break;
            }
            (appends, bytes) = (appends + 1, bytes + append_bytes);
        }
        appends
    }
}

/// Of those after `confirmed` that are in memory, or of a full append if none is.
fn mean_entry_bytes(view: &View, confirmed: u64) -> usize {
    let log = view.log();
    let entries = log.last().index.saturating_sub(confirmed.max(log.cached_from() - 1)) as usize;
    let mean_bytes = log.cached_bytes_after(confirmed).checked_div(entries);
    mean_bytes.unwrap_or_else(|| max_append_bytes(&view.env.limits)).max(1)
}

/// The bytes of entries that the follower has room for.
fn room_of(view: &View, follower: ReplicaId) -> usize {
    view.peers.get(follower).and_then(|peer| peer.backlog_bytes).unwrap_or(view.env.backlog_bytes())
}

/// Whether it lacks more than can be sent at once.
fn lags(view: &View, follower: ReplicaId, confirmed: u64) -> bool {
    view.log().cached_bytes_after(confirmed) > view.env.replication_bytes().min(room_of(view, follower))
        || confirmed.saturating_add(1) < view.log().cached_from()
}
