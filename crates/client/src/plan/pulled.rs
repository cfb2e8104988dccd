//! What the shards have answered to a pull.

use std::collections::BTreeMap;

use bytes::Bytes;
use embedps_protocol::{HashRange, ShardId};

use crate::Outage;

/// The shards' answers to a pull. Each shard that was asked has rows or an outage.
#[derive(Debug, Default)]
pub struct Pulled {
    /// Empty for a shard whose rows have [landed](crate::Core::begin_landing) in the caller's matrices.
    pub(crate) rows: BTreeMap<ShardId, Bytes>,
    /// Of the parts that splits have divided: the rows of the keys that have these hashes.
    pub(crate) pieces: Vec<(HashRange, Bytes)>,
    pub(crate) outages: Vec<Outage>,
    /// See [`Rows::map_version`].
    pub(crate) map_version: u64,
}

impl Pulled {
    /// How many parts and pieces have ended.
    pub(crate) fn len(&self) -> usize {
        self.rows.len() + self.pieces.len() + self.outages.len()
    }

    /// One for each shard, in order.
    pub(crate) fn take_outages(&mut self) -> Vec<Outage> {
        self.outages.sort_by_key(|outage| outage.shard);
        self.outages.dedup_by_key(|outage| outage.shard);
        std::mem::take(&mut self.outages)
    }
}
