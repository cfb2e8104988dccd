//! The parts that a push passes, in order: [`screening`] as it arrives, a [`proposal`] at the leader,
//! and the verdicts of its session and its writer as it is applied ([`sessions`], [`writers`]). Meanwhile the leader keeps it among the
//! [`unanswered`], and [`aging`] keeps its rows from expiring.

mod aging;
mod awaited;
mod bundles;

mod proposal;
mod refusals;
pub(crate) mod screening;
pub(crate) mod sessions;
pub(crate) mod stairs;
mod unanswered;
mod uploads;
pub(crate) mod writers;

pub(crate) use self::aging::{Aging, AgingFacts, Granted};
pub(crate) use self::awaited::{Attempt, Grant};
pub use self::awaited::{MIN_UPLOAD_BYTES_PER_S, RETRY_PATIENCE};
pub(crate) use self::bundles::Bundles;
pub(crate) use self::proposal::Proposal;
pub(crate) use self::unanswered::{Outcome, Pending, Unanswered};
pub(crate) use self::uploads::Uploads;
