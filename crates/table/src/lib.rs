//! The rows of one shard: how they are stored, initialized, updated and copied.
//!
//! Everything here is a pure function of its arguments, to the bit and on any CPU. That is what keeps
//! replicas identical.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod batch;
mod hash;
mod piece;
mod spec;

pub use hash::mix;
pub use piece::{Cursor, Digest, Piece};
pub use spec::{Init, InvalidSpec, MAX_DIM, Optimizer, Table, TableId, TableSet, TableSpec};
