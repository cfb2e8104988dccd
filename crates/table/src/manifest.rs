//! Which rows a shard had at one moment, so that pieces which are cut later can leave the newer ones out.
//!
//! It never misses a row. It knows rows by their cursors' hashes, so it mistakes a few newer ones for old.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::hash::Order;
use crate::store::retain_encoded;
use crate::{Cursor, Piece, TableId};

const GAP_BITS: u32 = 7;
const HAS_MORE: u8 = 1 << GAP_BITS;

/// See [`crate::Rows::manifest`].
pub struct Manifest {
    pub(crate) order: Order,
    pub(crate) tables: BTreeMap<TableId, Hashes>,
}

/// Ascending, as the gaps between them in a variable number of bytes. A large table takes one or two for each row.
#[derive(Default)]
pub(crate) struct Hashes {
    gaps: Vec<u8>,
    read_bytes: usize,
    last_read: Option<u32>,
}

impl Manifest {
    /// The piece without the rows that came later. Pieces must come in order.
    pub fn filter(&mut self, piece: Piece) -> Piece {
        let Some((id, spec)) = &piece.table else { return piece };
        let Some(hashes) = self.tables.get_mut(id) else {
            let next = self.tables.range((Excluded(*id), Unbounded)).next();
            let to = next.map_or(Cursor::END, |(&table, _)| Cursor { table, hash: 0 });
            return Piece::empty(piece.from, to, piece.stamp);
        };
        let rows = retain_encoded(spec, &piece.rows, |id| hashes.advance_to(self.order.cursor_hash(id)));
        Piece { rows, ..piece }
    }

    /// Whether the table had any rows.
    pub fn has_table(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// What it takes itself.
    pub fn memory_bytes(&self) -> u64 {
        self.tables.values().map(|hashes| hashes.gaps.len() as u64).sum()
    }
}

impl std::fmt::Debug for Manifest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.tables.keys()).finish()
    }
}

impl Hashes {
    pub(crate) fn new(ascending: impl Iterator<Item = u32>) -> Self {
        let (mut gaps, mut last) = (Vec::new(), 0);
        for hash in ascending {
            let mut gap = hash - std::mem::replace(&mut last, hash);
            while gap >= HAS_MORE.into() {
                gaps.push(gap as u8 | HAS_MORE);
                gap >>= GAP_BITS;
            }
            gaps.push(gap as u8);
        }
        gaps.shrink_to_fit();
        Self { gaps, ..Self::default() }
    }

    /// Passes over the lesser ones, and returns whether this is one of them.
    fn advance_to(&mut self, hash: u32) -> bool {
        while self.last_read < Some(hash)
            && let Some(bytes) = self.gaps[self.read_bytes..].split_inclusive(|byte| *byte < HAS_MORE).next()
        {
            let gap = bytes.iter().rfold(0, |gap, byte| gap << GAP_BITS | u32::from(byte & !HAS_MORE));
            self.last_read = Some(self.last_read.unwrap_or(0) + gap);
            self.read_bytes += bytes.len();
        }
        self.last_read == Some(hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_listed_hashes_are_found() {
        let listed = [0, 0, 127, 255, 255, 16_639, 1 << 30, u32::MAX];
        let mut hashes = Hashes::new(listed.into_iter());
        for hash in [0, 0, 1, 128, 255, 255, 16_638, 16_639, 1 << 30, u32::MAX - 1, u32::MAX] {
            assert_eq!(hashes.advance_to(hash), listed.contains(&hash), "{hash}");
        }
        assert!(!Hashes::default().advance_to(0));
    }
}
