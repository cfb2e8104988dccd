//! Moving a whole shard piece by piece, while pushes go on: to [`checkpoints`], by their [`deadlines`], and as a [`copy`]
//! from a [`source`], at its [`pace`]. Either way the pieces come back to the rows through an [`intake`].

mod checkpoints;
mod copy;
pub(crate) mod deadlines;
mod drafting;
mod fetching;
mod filling;
mod intake;
mod load;
mod pace;
mod seal;
mod setbacks;
mod source;
mod speed;
#[cfg(test)]
mod tests;
mod throttle;
mod turns;

use std::collections::BTreeSet;
use std::time::Duration;

use embedps_protocol::ShardId;

pub(crate) use self::checkpoints::Checkpoints;
pub(crate) use self::copy::Copy;
pub(crate) use self::filling::Filling;
pub(crate) use self::intake::PiecesInFlight;
pub(crate) use self::load::Load;
pub(crate) use self::setbacks::Setbacks;
pub(crate) use self::source::{Source, SourceResources};
pub(crate) use self::speed::CheckpointSpeed;
pub(crate) use self::throttle::Throttle;
pub(crate) use self::turns::{Build, BuildSlots};
use crate::Limits;
use crate::context::Env;
use crate::disk::Ticket;
use crate::memory::Memory;
use crate::reserve::{Loan, Reserve};
use crate::view::View;

/// Each table takes a parcel, however small it is.
const MAX_PARCELS_UNDER_WAY: usize = 64;
/// A shard with several threads hurries with pieces of up to this many times the usual size. Pulls wait while one is cut.
const MAX_PIECE_SCALE: usize = 4;
/// Narrow rows take up to this many times their piece once they are installed.
const MEMORY_PER_PIECE_BYTE: u64 = 4;
/// However long pushes wait, copies may move so much for each byte that the node logs. A replay gains as much.
const ROW_BYTES_PER_LOG_BYTE: f64 = 0.25;
const LOG_RATE_SPAN: Duration = Duration::from_secs(1);

/// The pace at which all of a node's checkpoints and copies go.
pub(crate) struct Transfers {
    /// What paced checkpoints may still write.
    pub(crate) checkpoint_credit_bytes: i64,
    pub(crate) checkpoint_speed: CheckpointSpeed,
    pub(crate) sending: Throttle,
    pub(crate) receiving: Throttle,
    pub(crate) turns: BuildSlots,
    /// What may be under way to each replica that copies or loads, besides one piece.
    pub(crate) window_bytes: usize,
    /// Pieces that were read ahead, beyond the end of a checkpoint or a damaged piece. How those reads end says nothing.
    pub(crate) unwanted_reads: BTreeSet<Ticket>,
    /// For the pieces that have been cut, and have yet to be written.
    pub(crate) checkpoint_room: Reserve,
    /// Likewise for those that copiers have yet to confirm. It is apart, so that no other node can hold up a checkpoint.
    pub(crate) parcel_room: Reserve,
    /// See [`crate::grants::catch_up_bytes_per_s`].
    pub(crate) catch_up_bytes_per_s: Option<f64>,
    /// Of the entries of about the last [`LOG_RATE_SPAN`].
    recent_log_bytes: f64,
}

/// Room for a piece of up to so many bytes, unless the node's other replicas have taken it. The catalog has no rows.
fn room_for_piece(reserve: &Reserve, view: &View, max_bytes: usize) -> Option<Loan> {
    let rows = view.machine.rows();
    let bytes = (rows.bytes().saturating_add(rows.unmeasured_bytes()) as usize).clamp(1, max_bytes);
    reserve.cover(if view.shard() == ShardId::CATALOG { 0 } else { bytes }, 0)
}

impl Transfers {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            checkpoint_credit_bytes: 0,
            checkpoint_speed: CheckpointSpeed::default(),
            sending: Throttle::default(),
            receiving: Throttle::default(),
            turns: BuildSlots::default(),
            window_bytes: 0,
            unwanted_reads: BTreeSet::new(),
            checkpoint_room: Reserve::new(limits.all_piece_bytes),
            parcel_room: Reserve::new(limits.all_piece_bytes),
            catch_up_bytes_per_s: None,
            recent_log_bytes: 0.0,
        }
    }

    pub(crate) fn count_logged(&mut self, bytes: usize) {
        self.recent_log_bytes += bytes as f64;
    }

    /// So many replicas wait for pieces. See [`Throttle::tick`] for `busy_share`.
    pub(crate) fn tick(&mut self, env: &Env, memory: &Memory, replicas: usize, busy_share: Option<f64>) {
        let bytes = env.limits.transfer_window_bytes();
        let has_room = memory.has_room(&env.limits, bytes as u64 * MEMORY_PER_PIECE_BYTE);
        self.window_bytes = bytes.checked_div(replicas).filter(|_| has_room).unwrap_or(0);
        self.recent_log_bytes *= 1.0 - env.limits.tick.div_duration_f64(LOG_RATE_SPAN).min(1.0);
        let least = ROW_BYTES_PER_LOG_BYTE * self.recent_log_bytes / LOG_RATE_SPAN.as_secs_f64();
        // A piece is charged at the rate of its moment, so a rate near 0 would stop all copies long after the load has gone.
        let ceiling =
            self.catch_up_bytes_per_s.map(|extra| (least + extra).max(env.limits.piece_bytes as f64));
        self.sending.tick(env, busy_share, ceiling);
        self.receiving.tick(env, busy_share, ceiling);
    }
}
