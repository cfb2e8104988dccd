//! A bound on the rows of a table, each shard's part of it, and the memory that it stands for.

use serde::{Deserialize, Serialize};

use crate::store::{Division, most_by_chance};
use crate::{Shrinking, Table, TableSpec};

/// A table never has more rows than this. A new row takes the place of cold ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// In all shards together.
    pub max_rows: u64,
    /// Which rows are cold.
    pub evict: Eviction,
}

/// Only pushes count as uses, since pulls are not in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Eviction {
    /// The least recently used rows go first.
    Lru,
    /// The least frequently used rows go first. A use counts for less as new rows come.
    Lfu,
}

impl std::fmt::Display for Eviction {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl std::str::FromStr for Eviction {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = [Self::Lru, Self::Lfu].into_iter().find(|it| it.to_string() == name);
        known.ok_or_else(|| format!("evict must be \"lru\" or \"lfu\", not {name:?}"))
    }
}

/// The hashes whose IDs belong to one shard, from the first to the last. It gets that part of each capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Portion {
    pub first: u64,
    pub last: u64,
}

impl Portion {
    /// Of a cluster's only shard.
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    /// Of a shard that owns no hashes.
    pub const NONE: Self = Self { first: 1, last: 0 };

    /// The parts of shards that have all hashes between them add up to the whole.
    pub fn of(self, whole: u64) -> u64 {
        let before = |hash: u128| ((hash * u128::from(whole)) >> u64::BITS) as u64;
        before(u128::from(self.last) + 1).saturating_sub(before(self.first.into()))
    }

    /// About what all shards have together, if this one has so much.
    pub fn whole_of(self, part: u64) -> u64 {
        ((u128::from(part) << 32) / u128::from(self.of(1 << 32).max(1))).try_into().unwrap_or(u64::MAX)
    }
}

impl TableSpec {
    /// Without a capacity that is applied, the greatest number.
    pub fn max_rows(&self) -> u64 {
        self.applied_capacity().map_or(u64::MAX, |it| it.max_rows)
    }

    /// What a shard can keep at most while its pools are above their parts, as after a restore. It is 0 without a capacity.
    pub fn most_spared_rows(&self, portion: Portion) -> u64 {
        self.division(portion, None).map_or(0, |it| u64::from(most_by_chance(it.rows_of(0))) << it.bits)
    }

    pub(crate) fn division(&self, portion: Portion, shrinking: Option<&Shrinking>) -> Option<Division> {
        let (least_rows, now) = (self.capacity?.max_rows, shrinking.copied().unwrap_or_default());
        let [former_rows, max_rows] =
            [now.max_rows, now.next_max_rows].map(|it| portion.of(it.max(least_rows)));
        Some(Division::new(self, max_rows, shrinking.map(|_| (former_rows, now.hash))))
    }

    /// The memory that each replica of a shard sets aside for the table's rows. It is 0 without a capacity.
    pub fn reserved_bytes(&self, portion: Portion) -> u64 {
        let rows =
            self.division(portion, None).map_or(0, |it| it.max_rows.saturating_add(it.stride().into()));
        // Sums over all tables of all replicas must not overflow.
        rows.saturating_mul(self.row_memory_bytes()).min(1 << 44)
    }
}

impl Table {
    /// Whether its pushes need no memory. What a restore is loading gives way to others, so that has none reserved.
    pub fn has_reserved_room(&self) -> bool {
        self.spec.applied_capacity().is_some() && self.staged.is_none()
    }
}
