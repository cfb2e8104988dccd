//! Places in a log, which name the same entry wherever they are equal.

use serde::{Deserialize, Serialize};

/// Drawn at random by each leader, to tell it from another that had the same term before a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reign(#[serde(with = "postcard::fixint::le")] pub u32);

/// A place in a log. Of two logs, the one that ends at the greater position is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Position {
    pub term: u64,
    pub index: u64,
    /// Of the leader that made the entry. Two positions that are equal in this too name the same entry.
    pub reign: Reign,
}

impl Position {
    /// Whether it is that entry, or a later one of the same leader. Every log that holds it then holds the other.
    pub fn covers(self, other: Self) -> bool {
        (self.term, self.reign) == (other.term, other.reign) && self.index >= other.index
    }
}
