//! Who should lead a group, and when to elect another.

mod election;
mod voters;

pub(crate) use self::election::{ElectionTimer, Situation, timeout};
pub(crate) use self::voters::Voters;
