//! The work that grows with the size of a batch: deduplicating, splitting by shard, summing and scattering.
//!
//! It takes linear time and copies each row once. It needs only the map's seed and number of shards, which
//! never change, so it runs on the caller's thread and under no lock.

mod edit;
mod pull;
mod push;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use embedps_protocol::codec::MAX_PAYLOAD_BYTES;
use embedps_protocol::{ClusterMap, ShardId};
use embedps_table::{Table, batch, mix};

pub use self::edit::Edit;
pub use self::pull::{Keys, PullPlan, Pulled, Rows};
pub use self::push::{Gradients, PushPlan};
use crate::Error;

const _: () = assert!(cfg!(target_endian = "little"), "rows are copied to and from the wire as they lie");

/// The most IDs of one table in one call, so that they can be counted in 32 bits.
const MAX_IDS: usize = 1 << 30;

/// Where an ID's row is: its shard, and its rank among that shard's distinct IDs.
#[derive(Clone, Copy, Debug)]
struct Place {
    shard: u32,
    rank: u32,
}

/// One table's IDs, deduplicated and split by shard. Ranks follow the order of first occurrence.
#[derive(Debug)]
struct Split {
    /// For each ID as it was given.
    places: Vec<Place>,
    /// The distinct IDs of each shard.
    ids: Vec<Vec<u64>>,
}

impl Split {
    fn new(map: &ClusterMap, ids: &[u64]) -> Result<Self, Error> {
        const VACANT: u32 = u32::MAX;
        if ids.len() > MAX_IDS {
            return Err(Error::Invalid(format!("{} IDs are too many for one call; split it", ids.len())));
        }
        // Open addressing over positions in `ids`: at 4 bytes a slot, a usual step's index stays in the cache.
        let mut firsts = vec![VACANT; (2 * ids.len()).next_power_of_two()];
        let mask = firsts.len() - 1;
        let mut split =
            Self { places: Vec::with_capacity(ids.len()), ids: vec![Vec::new(); map.shards.len()] };
        for (position, &id) in ids.iter().enumerate() {
            let mut slot = mix(id ^ map.seed) as usize & mask;
            while firsts[slot] != VACANT && ids[firsts[slot] as usize] != id {
                slot = (slot + 1) & mask;
            }
            let place = if firsts[slot] == VACANT {
                firsts[slot] = position as u32;
                let ShardId(shard) = map.shard_of(id);
                let distinct = &mut split.ids[shard as usize];
                distinct.push(id);
                Place { shard, rank: distinct.len() as u32 - 1 }
            } else {
                split.places[firsts[slot] as usize]
            };
            split.places.push(place);
        }
        Ok(split)
    }

    /// The size of this table's section in a shard's batch.
    fn section_bytes(&self, shard: usize, dim: u32) -> usize {
        match self.ids[shard].len() {
            0 => 0,
            count => batch::HEADER_BYTES + count * (8 + 4 * dim as usize),
        }
    }

    /// Appends a section's header and IDs to the batch of each shard that has any.
    fn open_sections(&self, table: &Table, dim: u32, batches: &mut [Vec<u8>]) {
        for (ids, batch) in self.ids.iter().zip(batches).filter(|(ids, _)| !ids.is_empty()) {
            batch.extend(batch::header(table.id, dim, ids.len() as u32));
            batch.extend_from_slice(bytemuck::cast_slice(ids));
        }
    }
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
