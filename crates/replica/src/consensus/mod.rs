//! Who should lead a group, and when to elect another.

mod complaints;
mod election;
mod stalls;
mod voters;

pub(crate) use self::complaints::Complaints;
pub(crate) use self::election::{ElectionTimer, Situation, timeout};
pub(crate) use self::stalls::{Sighting, Stalls};
pub(crate) use self::voters::Voters;
