//! What only the catalog's group decides and keeps: where each shard belongs, and how far it has got.

mod former_nodes;
pub(crate) mod placement;
mod records;
mod silences;
mod table_room;

pub(crate) use self::former_nodes::FormerNodes;
pub(crate) use self::records::Records;
pub(crate) use silences::EarlierSilences;
pub(crate) use table_room::{NewCounts, check_room};
