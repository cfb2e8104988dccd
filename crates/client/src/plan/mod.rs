//! The work that grows with the size of a batch: deduplicating, splitting by shard, summing and scattering.
//!
//! It takes linear time and copies each row at most once. It runs on the caller's thread, with help for a large
//! batch, and under no lock. A plan remembers the routing that it was made for, and stays good if shards are split meanwhile.

mod edit;
mod join;
mod layout;
mod matrix;
mod overflow;
mod payload;
mod pull;
mod pulled;
mod push;
mod reroute;
mod rows;
mod split;
mod sums;
#[cfg(test)]
mod tests;
mod threads;

use embedps_protocol::codec::MAX_PAYLOAD_BYTES;
use embedps_table::cpu::{Spot, prefetch_near};
use embedps_table::{Table, batch};

pub use self::edit::Edit;
pub use self::layout::Layout;
pub use self::matrix::GradientMatrix;
pub use self::payload::Lent;
pub(crate) use self::payload::Payload;
pub use self::pull::{Keys, PullPlan};
pub use self::pulled::Pulled;
pub use self::push::PushPlan;
pub(crate) use self::reroute::{Share, check_cluster, divide, wanted_rows};
pub use self::rows::Rows;
pub use self::sums::Gradients;
use crate::Error;

const _: () = assert!(cfg!(target_endian = "little"), "rows are copied to and from the wire as they lie");

/// How many rows ahead of their use rows are fetched.
const AHEAD_ROWS: usize = 12;
/// Likewise for the ends of the shards' batches, which a table's sections are appended to in turn.
const AHEAD_SHARDS: usize = 6;

#[inline(always)]
fn prefetch_end<T>(written: &[T]) {
    // An empty vector may lie nowhere, and fetching from there takes a walk through the page tables.
    if !written.is_empty() {
        prefetch_near(Spot::of(written, written.len()), 128);
    }
}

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

pub(crate) fn row_bytes(table: &Table) -> usize {
    4 * table.spec.wire_words() as usize
}
