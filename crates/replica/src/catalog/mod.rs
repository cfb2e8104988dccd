//! What only the catalog's group decides and keeps: where each shard belongs, and how far it has got.

mod absent_zones;
mod first_map;
pub(crate) mod placement;
mod records;
mod requests;
mod reservations;
mod roster;
mod shared_disks;
mod silences;
mod split_ranges;
mod split_watch;
mod splits;
mod steward;
mod table_room;

pub(crate) use embedps_protocol::FormerNodes;

pub(crate) use self::first_map::first_map;
pub(crate) use self::records::Records;
pub(crate) use self::requests::{Checked, Requests};
pub(crate) use self::splits::Splits;
pub(crate) use self::steward::Steward;
pub(crate) use self::table_room::check_room;
