//! When a follower that is far behind takes a [copy](crate::transfer) of the rows in place of the log that it has missed.
//!
//! Training writes the same rows again and again, so a few minutes of log can outweigh them many times. A copy also comes from
//! another follower, and spares the leader. The price is that the follower gives up its stale rows first. Another fault costs no
//! more for that:
//!
//! - It lacks an entry that a majority without it has committed, so those hold all that it had.
//! - Pushes would have to wait until it had caught up either way, and the copy ends sooner.
//! - Pulls go on, since it [still answers](crate::trust::Trust::commit_while_copying) the others' proofs.
//!
//! The follower goes by the same rules as when the leader's log no longer reaches it. So nothing here bears on safety.

use std::collections::BTreeMap;

use embedps_protocol::{Level, Position, ReplicaId, Time};

use crate::context::Env;
use crate::view::View;

/// A copy moves the rows, and then writes them to a checkpoint.
const LOG_BYTES_PER_ROW_BYTE: u64 = 2;

/// Those of one leader, each with the time at which it was first given.
#[derive(Default)]
pub(crate) struct CopyOrders(BTreeMap<ReplicaId, Time>);

impl CopyOrders {
    /// At each tick, with the followers that a majority can do without, and what each has confirmed. Returns the orders to send.
    pub(crate) fn tick(
        &mut self,
        view: &View,
        followers: impl Iterator<Item = (ReplicaId, u64)>,
    ) -> Vec<(ReplicaId, Position)> {
        let (before, mut orders) = (std::mem::take(&mut self.0), Vec::new());
        for (id, confirmed) in followers.filter(|&(id, confirmed)| should_copy(view, id, confirmed)) {
            self.0.insert(id, before.get(&id).copied().unwrap_or(view.env.now));
            // Not the newest, which it would lack even just after that copy, when the leader has yet to hear of it.
            let halfway =
                view.log().position(confirmed.midpoint(view.meta.commit).max(view.log().base().index));
            orders.extend(halfway.filter(|_| self.is_open(view.env, id)).map(|entry| (id, entry)));
        }
        orders
    }

    /// Whether the follower must be sent no entries, since it gives up only a log that stands still. One that has not done so
    /// in time may have its reasons, and gets the log after all.
    pub(crate) fn is_open(&self, env: &Env, follower: ReplicaId) -> bool {
        self.0.get(&follower).is_some_and(|since| env.now - *since < env.limits.parcel_timeout)
    }
}

fn should_copy(view: &View, follower: ReplicaId, confirmed: u64) -> bool {
    let (env, rows) = (view.env, view.machine.rows());
    let Some(peer) = view.peers.get(follower) else { return false };
    // Only a node whose checkpoints work names a rate for its log.
    let can_finish = view.prospects_of(follower).can_write
        && peer.log_rate.is_some()
        && !(peer.out_of_memory || peer.disk_shortage.for_pushes);
    let reached = confirmed.max(peer.progress);
    let (missed_bytes, lag) = view.journal.written_after(env.now, reached);
    let node_bytes = view.journal.offset_after(reached).map_or(0, |offset| view.disk.log_offset() - offset);
    let row_bytes = rows.bytes().saturating_add(rows.unmeasured_bytes()).max(env.limits.piece_bytes as u64);
    env.levels.active >= Level::FOURTH
        && can_finish
        // Until it has confirmed anything to this leader, its place is not known.
        && confirmed > 0
        && lag >= env.limits.least_lag_for_copy
        && node_bytes >= env.limits.min_checkpoint_log_bytes
        && missed_bytes / LOG_BYTES_PER_ROW_BYTE > row_bytes
}
