//! The rows of one shard: how they are stored, initialized, updated, deleted and copied.
//!
//! Everything here is a pure function of its arguments, to the bit and on any CPU. That is what keeps
//! replicas identical.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
// Loops over a row count. The compiler may leave a `zip` as a call, and then neither knows the length nor unrolls.
#![allow(clippy::needless_range_loop)]

#[cfg(target_endian = "big")]
compile_error!("rows are sent and saved as they lie in memory, which must be little-endian");

mod admission;
mod alter;
mod answer;
pub mod batch;
mod capacity;
mod changes;
mod convert;
pub mod cpu;
mod crowds;
mod cut;
mod division;
mod doubt;
mod edit;
mod expiry;
mod fence;
mod floats;
mod hash;
mod index;
mod init;
mod keeper;
mod links;
mod manifest;
mod occupancy;
mod optimizer;
mod packed;
mod page;
mod pass;
mod piece;
mod rate;
#[cfg(test)]
mod replay;
mod rows;
mod settings;
mod shrinking;
mod slab;
mod spec;
mod spec_encoding;
mod spool;
mod state;
mod storage;
mod store;
mod stripes;
mod suspension;
mod table_map;
mod tally;
mod wire;
mod work;

pub use alter::{Alteration, Aspects, NamedSettings};
pub use capacity::{Capacity, Eviction, Portion};
pub use changes::{Bookmark, ChangePage, ChangeQuery, Changes};
pub use convert::Conversion;
pub use crowds::{FULL_CROWD, crowd_bytes, most_crowding};
pub use doubt::Doubt;
pub use edit::TableEdit;
pub use expiry::{Grace, Reprieve, Sweep};
pub use fence::{NameFence, PushVersion};
pub use hash::{Order, mix, name_hash, unmix};
pub use init::initial_row;
pub use manifest::Manifest;
pub use occupancy::Occupancy;
pub use pass::Pass;
pub use piece::{BadPiece, Cursor, Digest, Piece};
pub use rate::Rate;
pub use rows::{Backlog, Census, Cutting, Delivery, Growth, Rows};
pub use settings::SettingSet;
pub use shrinking::{ShrinkStep, Shrinking, Shrinkings};
pub use slab::count_small_pages;
pub use spec::{
    Admission, Init, InvalidSpec, MAX_DIM, Optimizer, Table, TableChanges, TableId, TableSet, TableSpec,
    USE_FLOATS,
};
pub use spool::{Charge, Loss, MemoryDisk, PageDraft, Spool, SpoolBounds, SpoolDisk, Spools};
pub use state::StateStorage;
pub use storage::Storage;
pub use stripes::Striping;
pub use suspension::Suspension;
pub use tally::{Tally, Usage};
pub use wire::Wire;
