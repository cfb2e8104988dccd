//! Lowers the capacity of a large table a few pools at a time, since to evict its surplus at once would hold up its shard.
//!
//! Until the last step a shard lets the table keep more than its definition says. A round goes through the hashes, and at most
//! halves that. So no pool, and no piece, ever has more than twice its usual rows. The steps are entries of the log.

use serde::{Deserialize, Serialize};

use crate::TableId;

/// How far a table has got. Like a [capacity](crate::Capacity), the rows are of all shards together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shrinking {
    /// Before this round.
    pub max_rows: u64,
    /// After it.
    pub next_max_rows: u64,
    /// The round is through with the pools that end before this cursor's hash.
    pub hash: u32,
}

/// What a leader logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShrinkStep {
    /// The table may keep at least so many rows, whatever its next definition says.
    Hold(u64),
    /// Evicts what is beyond these bounds.
    Advance(Shrinking),
    /// The definition holds again.
    End,
}

/// Those of one shard's tables.
pub type Shrinkings = std::collections::BTreeMap<TableId, Shrinking>;

impl ShrinkStep {
    /// Returns whether pieces may end elsewhere from here on, as after a change of [layout](crate::TableSpec::has_layout_of).
    pub fn apply(self, table: TableId, all: &mut Shrinkings) -> bool {
        let old = all.remove(&table).unwrap_or_default();
        let new = match self {
            Self::Hold(rows) => Shrinking {
                max_rows: old.max_rows.max(rows),
                next_max_rows: old.next_max_rows.max(rows),
                ..old
            },
            Self::Advance(new) => new,
            Self::End => return true,
        };
        all.insert(table, new);
        new.hash < old.hash || Shrinking { hash: new.hash, ..old } != new
    }
}
