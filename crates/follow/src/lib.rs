//! A table's changes: for a program that keeps a cursor, or into the tables of a second cluster.

mod reader;

pub use self::reader::{Batch, Reader};

/// About the most that is read from all shards of a table at once.
const ROUND_BYTES: u32 = 64 << 20;
/// However many shards there are, each may send this much.
const MIN_PAGE_BYTES: u32 = 64 << 10;

fn page_bytes(shards: u32) -> u32 {
    (ROUND_BYTES / shards.max(1)).max(MIN_PAGE_BYTES)
}
