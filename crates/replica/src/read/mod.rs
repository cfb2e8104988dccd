//! What lets any replica answer a read by itself: its proofs of [`freshness`], and the [`pulls`] and [`barriers`] that
//! wait for them. And the [`cuts`] that snapshots read.

mod barriers;
pub(crate) mod changes;
mod cuts;
mod freshness;
mod pulls;

pub(crate) use self::barriers::{Barrier, Barriers};
pub(crate) use self::cuts::Cuts;
pub(crate) use self::freshness::Proofs;
pub(crate) use self::pulls::{Pull, Pulls, Room, Wanted};
