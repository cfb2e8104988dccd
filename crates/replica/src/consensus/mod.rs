//! Raft: a group's log, who should lead it, and when to elect another.

mod complaints;
mod election;
pub(crate) mod engine;
pub(crate) mod log;
mod stalls;
mod voters;

pub(crate) use self::complaints::Complaints;
pub(crate) use self::election::{ElectionTimer, Situation, timeout};
pub(crate) use self::stalls::{Sighting, Stalls};
pub(crate) use self::voters::Voters;
