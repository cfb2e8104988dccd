//! A bound on the rows of a table.

use serde::{Deserialize, Serialize};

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
