//! The settings that hold for a whole cluster.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Where a push must be before it is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// Synced to the disks of a majority.
    Disk,
    /// In the memory of a majority.
    Memory,
}

/// What `embedps init` sets. Only the grace period can be changed later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many the cluster began with: from 1 to [`Settings::MAX_SHARDS`].
    pub shards: u32,
    /// Of each shard: 1, 3 or 5.
    pub replicas: u32,
    /// Of the shards. The catalog is always on disk.
    pub durability: Durability,
    /// How long a node may be silent, or a replica stalled, before replicas are rebuilt elsewhere.
    pub grace: Duration,
}

impl Settings {
    /// The most shards a cluster may have.
    pub const MAX_SHARDS: u32 = 16_384;
    /// The default of [`Settings::grace`]: time enough for a reboot.
    pub const DEFAULT_GRACE: Duration = Duration::from_secs(60);

    /// How long a snapshot or a restore may be silent before it is given up. It outlasts a few elections.
    pub fn lease(&self) -> Duration {
        self.grace.max(Duration::from_secs(10))
    }

    /// Says why no cluster of that many nodes can be formed like this, if none can.
    pub fn check(&self, nodes: u32) -> Result<(), String> {
        let Self { shards, replicas, .. } = *self;
        if !(1..=Self::MAX_SHARDS).contains(&shards) {
            Err(format!("--shards must be from 1 to {}, not {shards}", Self::MAX_SHARDS))
        } else if ![1, 3, 5].contains(&replicas) {
            Err(format!("--replicas must be 1, 3 or 5, not {replicas}"))
        } else if nodes < replicas {
            Err(format!("--replicas {replicas} needs as many nodes, but --nodes is {nodes}"))
        } else {
            Ok(())
        }
    }

    /// In place of [`Self::shards`], it has `init` choose them.
    pub const SHARDS_BY_CORES: u32 = 0;

    /// Makes that choice, for so many nodes with so many threads each. A thread gets about one replica, which costs less
    /// than sharing a shard among threads. Four shards for each node leave room to even out the load, and to add nodes.
    pub fn sized_for(self, nodes: u32, threads: usize) -> Self {
        let each = (threads as u32).div_ceil(self.replicas.max(1)).max(4);
        let chosen = nodes.saturating_mul(each).clamp(1, Self::MAX_SHARDS);
        if self.shards == Self::SHARDS_BY_CORES { Self { shards: chosen, ..self } } else { self }
    }

    /// How many are a majority of the replicas that a group should have. After `recover` it has fewer voters than that.
    pub fn majority(&self) -> usize {
        self.replicas as usize / 2 + 1
    }

    /// Whether so many voters are a majority of the replicas, while a majority of them is not: three of five.
    pub fn is_bare_majority(&self, voters: usize) -> bool {
        let minority = self.replicas as usize / 2;
        voters > minority && voters / 2 < minority
    }
}
