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
mod source;
mod speed;

use std::time::Duration;

use embedps_protocol::Time;
use embedps_table::Piece;

pub(crate) use self::checkpoints::Checkpoints;
pub(crate) use self::copy::Copy;
pub(crate) use self::fetching::spares;
pub(crate) use self::filling::Filling;
pub(crate) use self::intake::Intake;
pub(crate) use self::load::Load;
pub(crate) use self::source::{Fetch, Source};
pub(crate) use self::speed::CheckpointSpeed;
use crate::context::Env;

/// The pace at which all of a node's checkpoints and copies go.
#[derive(Default)]
pub(crate) struct Transfers {
    /// What paced checkpoints may still write.
    pub(crate) checkpoint_credit_bytes: i64,
    pub(crate) checkpoint_speed: CheckpointSpeed,
    /// When the node may next ask for a piece of a copy.
    pub(crate) next_piece_at: Time,
}

impl Transfers {
    pub(crate) fn count_copied(&mut self, env: &Env, piece: &Piece) {
        let pace = Duration::from_secs_f64(piece.rows.len() as f64 / env.limits.copy_bytes_per_s as f64);
        // Time left unused carries over for one tick, since a throttled copier only wakes that often.
        let slack = Time::default() + (env.now - Time::default()).saturating_sub(env.limits.tick);
        self.next_piece_at = self.next_piece_at.max(slack) + pace;
    }
}
