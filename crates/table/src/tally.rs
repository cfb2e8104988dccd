//! How many rows a table has, and how many have come and gone.

use serde::{Deserialize, Serialize};

/// Totals since a table was created or restored. Pieces carry them, so they outlast restarts and moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Rows that a client has deleted.
    pub deleted: u64,
    /// Rows that made way for others.
    pub evicted: u64,
    /// Rows that went without a push for too long.
    pub expired: u64,
}

/// One table in one replica, or a sum of such.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Usage {
    pub rows: u64,
    /// The memory that the rows, their index and the counts for admission take.
    pub bytes: u64,
    /// What more is set aside for the rows that its capacity allows.
    pub reserved_bytes: u64,
    pub tally: Tally,
}

impl Usage {
    /// Under the names that users see.
    pub fn named(&self) -> [(&'static str, u64); 7] {
        let Self { rows, bytes, reserved_bytes, tally: Tally { deleted, evicted, expired } } = *self;
        [
            ("rows", rows),
            ("bytes", bytes),
            ("reserved_bytes", reserved_bytes),
            ("admitted", self.admitted()),
            ("evicted", evicted),
            ("expired", expired),
            ("deleted", deleted),
        ]
    }

    /// How many rows have been created.
    pub fn admitted(&self) -> u64 {
        let Tally { deleted, evicted, expired } = self.tally;
        [deleted, evicted, expired].into_iter().fold(self.rows, u64::saturating_add)
    }
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            deleted: self.deleted.saturating_add(other.deleted),
            evicted: self.evicted.saturating_add(other.evicted),
            expired: self.expired.saturating_add(other.expired),
        }
    }
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            rows: sum.rows.saturating_add(part.rows),
            bytes: sum.bytes.saturating_add(part.bytes),
            reserved_bytes: sum.reserved_bytes.saturating_add(part.reserved_bytes),
            tally: sum.tally + part.tally,
        })
    }
}
