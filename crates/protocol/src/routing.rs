//! From an ID to its shard. The nodes' map and the workers' each hold a [`Routing`], and dereference to it.

use std::ops::{Deref, DerefMut};

use embedps_table::{mix, unmix};

use crate::{ClusterMap, Ranges, ShardId, WorkerMap};

/// What picks an ID's shard, in every table. `seed` is the cluster's.
#[inline]
pub fn routing_hash(seed: u64, id: u64) -> u64 {
    mix(id ^ seed)
}

/// Who owns which IDs at one time. A clone shares its memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Routing {
    /// Seeds the hashes that spread IDs over shards and segments, for the cluster's whole life.
    pub seed: u64,
    /// They change with each split.
    pub ranges: Ranges,
}

impl Routing {
    /// See [`routing_hash`].
    #[inline]
    pub fn hash_of(&self, id: u64) -> u64 {
        routing_hash(self.seed, id)
    }

    /// The one ID that has this hash.
    pub fn id_with_hash(&self, hash: u64) -> u64 {
        unmix(hash) ^ self.seed
    }

    /// The shard that holds the row with this ID, in every table.
    #[inline]
    pub fn shard_of(&self, id: u64) -> ShardId {
        self.ranges.shard_at(self.hash_of(id))
    }

    /// The shards that have rows.
    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.ranges.owners()
    }
}

macro_rules! routes {
    ($($map:ty),*) => {$(
        impl Deref for $map {
            type Target = Routing;

            #[inline]
            fn deref(&self) -> &Routing {
                &self.routing
            }
        }

        impl DerefMut for $map {
            fn deref_mut(&mut self) -> &mut Routing {
                &mut self.routing
            }
        }
    )*};
}

routes!(ClusterMap, WorkerMap);
