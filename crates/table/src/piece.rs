//! A shard is copied and compared range by range, while pushes keep arriving.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::store::encoded_row_bytes;
use crate::{TableId, TableSpec, Tally};

/// A place in the order of all possible rows of a shard: by table, then by a hash of the row's ID.
///
/// The order is the same on every replica, however each has laid its rows out in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Cursor {
    pub table: TableId,
    pub hash: u32,
}

impl Cursor {
    /// No row comes before this.
    pub const START: Self = Self { table: TableId(0), hash: 0 };
    /// Every row comes before this.
    pub const END: Self = Self { table: TableId(u64::MAX), hash: 0 };

    /// The table that has hashes on both sides of it, if any.
    pub fn parted_table(self) -> Option<TableId> {
        (self.hash > 0).then_some(self.table)
    }
}

/// All the rows in `from..to` as they were at one log index, each with its optimizer state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Piece {
    /// Where the previous piece ended.
    pub from: Cursor,
    /// Where the next piece starts; [`Cursor::END`] in the last.
    pub to: Cursor,
    /// The rows hold every entry of the log up to this index, and no later one.
    pub stamp: u64,
    /// The one table that has rows in the range, if any has.
    pub table: Option<(TableId, Box<TableSpec>)>,
    /// The rows in cursor order, and the counts of the IDs in the range that await admission.
    /// They travel beside the other fields, uncopied.
    pub rows: Bytes,
    /// Of the whole table, at the stamp.
    pub tally: Tally,
}

#[derive(Serialize, Deserialize)]
struct Encoded(Cursor, Cursor, u64, Subject);

#[derive(Serialize, Deserialize)]
enum Subject {
    None,
    /// Only in checkpoints of earlier formats.
    Untallied(TableId, Box<TableSpec>),
    Table(TableId, Box<TableSpec>, Tally),
}

impl From<Piece> for Encoded {
    fn from(Piece { from, to, stamp, table, tally, .. }: Piece) -> Self {
        Self(from, to, stamp, table.map_or(Subject::None, |(id, spec)| Subject::Table(id, spec, tally)))
    }
}

impl From<Encoded> for Piece {
    fn from(Encoded(from, to, stamp, subject): Encoded) -> Self {
        let empty = Self::empty(from, to, stamp);
        match subject {
            Subject::None => empty,
            Subject::Untallied(id, spec) => Self { table: Some((id, spec)), ..empty },
            Subject::Table(id, spec, tally) => Self { table: Some((id, spec)), tally, ..empty },
        }
    }
}

impl Piece {
    /// For a range without rows.
    pub fn empty(from: Cursor, to: Cursor, stamp: u64) -> Self {
        Self { from, to, stamp, table: None, rows: Bytes::new(), tally: Tally::default() }
    }

    /// About the most memory that its rows take once they are installed.
    pub fn memory_bytes(&self) -> u64 {
        let spec = self.table.as_ref().map(|(_, spec)| **spec).filter(|spec| spec.validate().is_ok());
        spec.map_or(0, |spec| (self.rows.len() / encoded_row_bytes(&spec)) as u64 * spec.row_memory_bytes())
    }
}

/// Why a [`Piece`] was not installed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a piece of a shard was refused because {0}; the copy must start again")]
pub struct BadPiece(pub &'static str);

impl BadPiece {
    pub(crate) fn unless(sound: bool, flaw: &'static str) -> Result<(), Self> {
        if sound { Ok(()) } else { Err(Self(flaw)) }
    }
}

/// A fingerprint of the rows in a range, equal on replicas whose rows there are equal to the bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Where the range ends; [`Cursor::END`] for the last.
    pub to: Cursor,
    /// Rows in the range.
    pub rows: u64,
    /// Of their IDs, weights, optimizer state, ages and heats, and of the counts for admission.
    pub hash: u64,
}
