//! What lets any replica answer a read by itself: its proofs of [`freshness`], and the [`pulls`] and [`barriers`] that
//! wait for them.

mod barriers;
pub(crate) mod changes;

mod freshness;
mod line;
mod permit;
mod permits;
mod pulls;
mod reads;
mod redirects;
#[cfg(test)]
mod tests;

pub(crate) use self::barriers::Have;
pub use self::line::{
    LineLimits, MeasuredPull, Notice, Prospects, PullLine, Puller, QueueOutcome, TURN_COST_BYTES, Undelivered,
};
pub use self::permit::{PermittedPull, ReadPermit};
pub(crate) use self::permits::Permits;
pub(crate) use self::pulls::{Pull, Wanted};
pub(crate) use self::reads::Reads;
pub(crate) use self::redirects::{Redirects, may_redirect};
