//! How much a leader keeps waiting for its log, and how much it has under way to a majority.

use crate::context::Env;
use crate::grants::{InboxBounds, PipeBounds};
use crate::view::View;

/// An entry waits for the leader's disk and then a follower's, each time behind a sync that is under way.
pub(super) const SYNCS_PER_ENTRY: u32 = 3;
/// A longer sync is taken for a queue of our own making. Making room for it would make it longer still.
const USUAL_SYNC_TICKS: u32 = 2;
/// With a longer sync, even the working bytes are cut down, in proportion.
const LONG_SYNC_TICKS: u32 = 8;
/// An entry waits for a turn on each of two nodes, too.
pub(super) const TURNS_PER_ENTRY: u32 = 2;
/// On disk, a node's replicas share the working bytes of this many. A slow sync is known only afterwards.
const WORKING_REPLICAS: usize = 8;
/// A node leads about one of so many replicas, if the catalog's is among them.
const REPLICAS_PER_LEAD: usize = 4;

/// A leader has one share of its node's queues: half for what waits, and half for what is in the log.
fn half_share(env: &Env, at_most_bytes: usize) -> usize {
    env.queue_bound(at_most_bytes.saturating_mul(2)).div_ceil(2)
}

pub(super) fn inbox_bounds(env: &Env) -> InboxBounds {
    InboxBounds {
        bytes: half_share(env, env.limits.pending_push_bytes),
        grant_lifetime: env.limits.grant_lifetime,
        sharers: env.crowd_time().map_or(1, |_| env.replicas.div_ceil(REPLICAS_PER_LEAD).max(1)),
    }
}

pub(super) fn pipe_bounds(view: &View) -> PipeBounds {
    let sharers = if view.is_durable { view.env.replicas.div_ceil(WORKING_REPLICAS).max(1) } else { 1 };
    // What is under way still enters a log that has become full.
    let log_share_bytes = if view.is_durable {
        view.env.limits.log_bytes as usize / view.env.replicas.max(1)
    } else {
        usize::MAX
    };
    PipeBounds {
        working_bytes: view.env.limits.working_push_bytes / sharers,
        max_bytes: half_share(view.env, view.env.limits.flight_bytes.min(log_share_bytes)),
        travel_time: view.env.turn() * (TURNS_PER_ENTRY + 1)
            + view.sync_time().min(view.env.limits.tick * USUAL_SYNC_TICKS) * SYNCS_PER_ENTRY,
        period: view.env.limits.rate_period,
        excess: view.sync_time().div_duration_f64(view.env.limits.tick * LONG_SYNC_TICKS).max(1.0),
    }
}
