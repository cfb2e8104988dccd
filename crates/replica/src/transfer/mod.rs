//! Moving a whole shard piece by piece, while pushes go on: to [`checkpoints`], by their [`deadlines`], and as a [`copy`]
//! from a [`source`], at its [`pace`]. Either way the pieces come back to the rows through an [`intake`].

mod checkpoints;
mod copy;
pub(crate) mod deadlines;
mod intake;
mod pace;
mod source;
mod speed;

pub(crate) use self::checkpoints::{CheckpointStep, Checkpoints};
pub(crate) use self::copy::Copy;
pub(crate) use self::intake::Intake;
pub(crate) use self::source::{Fetch, Source};
pub(crate) use self::speed::CheckpointSpeed;
