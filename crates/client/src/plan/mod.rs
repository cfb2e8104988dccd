//! The work that grows with the size of a batch: deduplicating, splitting by shard, summing and scattering.
//!
//! It takes linear time and copies each row once. It needs only the map's seed and number of shards, which
//! never change, so it runs on the caller's thread, with help for a large batch, and under no lock.

mod edit;
mod pull;
mod push;
mod split;
#[cfg(test)]
mod tests;
mod threads;

use bytes::Bytes;
use embedps_protocol::ShardId;
use embedps_protocol::codec::MAX_PAYLOAD_BYTES;
use embedps_table::batch;

pub use self::edit::Edit;
pub(crate) use self::pull::row_bytes;
pub use self::pull::{Keys, PullPlan, Pulled, Rows};
pub use self::push::{Gradients, PushPlan};
use crate::Error;

const _: () = assert!(cfg!(target_endian = "little"), "rows are copied to and from the wire as they lie");

/// How many rows ahead of their use rows are fetched.
const AHEAD_ROWS: usize = 12;

/// The size of a section of `count` IDs with `words` each. Without IDs there is no section.
fn section_bytes(count: usize, words: u32) -> usize {
    if count == 0 { 0 } else { batch::HEADER_BYTES + count * (8 + 4 * words as usize) }
}

fn check_size(shard: usize, bytes: usize) -> Result<usize, Error> {
    if bytes > MAX_PAYLOAD_BYTES {
        return Err(Error::Invalid(format!(
            "shard {shard}'s part of the call is {bytes} bytes, over the limit of {MAX_PAYLOAD_BYTES}; split it"
        )));
    }
    Ok(bytes)
}

/// The batches that are not empty, with their shards.
fn parts(batches: Vec<Vec<u8>>) -> impl Iterator<Item = (ShardId, Bytes)> {
    (0..)
        .map(ShardId)
        .zip(batches)
        .filter(|(_, batch)| !batch.is_empty())
        .map(|(id, batch)| (id, batch.into()))
}
