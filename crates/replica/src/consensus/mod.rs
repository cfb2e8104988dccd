//! Raft: a group's log, who should lead it, and when to elect another.
//!
//! Only [`engine`], with its [`log`] and its [`messages`], knows the library. No type of the library leaves this module.

mod complaints;
mod election;
mod engine;
mod impasses;
mod log;
mod messages;
mod stalls;
mod voters;

pub(crate) use self::complaints::Complaints;
pub(crate) use self::election::{ElectionTimer, Situation, timeout};
pub(crate) use self::engine::{
    Decisions, Engine, MAX_APPENDS_IN_FLIGHT, Role, is_sound, is_valid_id, max_append_bytes,
};
pub(crate) use self::impasses::{CampaignBackoff, Impasses, Obstacle, Patience};
pub(crate) use self::log::Log;
pub(crate) use self::stalls::{Sighting, Stalls};
pub(crate) use self::voters::Voters;

/// No honest term or index comes near this, and arithmetic below it cannot overflow.
pub(crate) const MAX_INDEX: u64 = 1 << 62;
