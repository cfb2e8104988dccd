//! How a shard is copied from one replica to another.

use bytes::Bytes;
use embedps_table::{Cursor, Piece};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Entry, Position, layout};

/// How far a copy has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    /// The end of its log. If it has not begun, it is to begin there or later.
    pub committed: Position,
    /// Whether it has its [`Start`].
    pub has_begun: bool,
    /// It has the rows before this.
    pub rows: Cursor,
}

impl Default for Reached {
    fn default() -> Self {
        Self { committed: Position::default(), has_begun: false, rows: Cursor::START }
    }
}

/// Confirms the parcels that a copier has taken, and asks for at least one more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Fetch {
    /// Drawn anew for each copy.
    pub nonce: u64,
    /// Counts its requests, unless it is [`Self::SINGLE`]. A repeat has the same.
    pub number: u64,
    /// Where the next parcel must start.
    pub reached: Reached,
    /// Further parcels may follow while less than this is under way.
    pub window_bytes: u32,
    /// A parcel may have a piece while less than this is under way in pieces. With 0, it asks for entries alone.
    pub row_bytes: u32,
}

impl Fetch {
    /// The number of every request at level 1. Each has a nonce of its own, and gets one parcel, which need not say where it starts.
    pub const SINGLE: u64 = 0;
}

/// A [`Fetch`] in the first [layout].
#[derive(Serialize, Deserialize)]
struct SingleFetch {
    nonce: u64,
    committed: Position,
    begun: bool,
    /// [`Cursor::END`] asks for entries alone.
    rows_from: Cursor,
}

impl Serialize for Fetch {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if !layout::is_first() {
            return Self::serialize(self, to);
        }
        let Reached { committed, has_begun: begun, rows } = self.reached;
        let rows_from = if self.row_bytes == 0 { Cursor::END } else { rows };
        SingleFetch { nonce: self.nonce, committed, begun, rows_from }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Fetch {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !layout::is_first() {
            return Self::deserialize(from);
        }
        let SingleFetch { nonce, committed, begun, rows_from } = SingleFetch::deserialize(from)?;
        let reached = Reached { committed, has_begun: begun, rows: rows_from };
        Ok(Self { nonce, number: Self::SINGLE, reached, window_bytes: 0, row_bytes: u32::MAX })
    }
}

/// The next part of a copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    /// It fits only a copy that has got exactly this far.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub from: Reached,
    /// In the first parcel.
    pub start: Option<Start>,
    /// Committed entries that follow the asker's log.
    pub entries: Vec<Entry>,
    /// The next rows, unless the asker has them all.
    pub piece: Option<Piece>,
    /// How far the sender has applied its log.
    pub applied: u64,
}

impl Parcel {
    /// How far it takes a copy.
    pub fn end(&self) -> Reached {
        let start = self.start.as_ref().map_or(self.from.committed, |start| start.position);
        Reached {
            committed: self.entries.last().map_or(start, |entry| entry.position),
            has_begun: true,
            rows: self.piece.as_ref().map_or(self.from.rows, |piece| piece.to),
        }
    }

    /// About what it takes in memory.
    pub fn cost_bytes(&self) -> usize {
        self.start.as_ref().map_or(0, |start| start.state.len())
            + self.entries.iter().map(Entry::cost_bytes).sum::<usize>()
            + self.piece.as_ref().map_or(0, |piece| piece.rows.len())
    }
}

/// Where a copy starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// Of the last entry that is in the state.
    pub position: Position,
    /// Everything but the rows.
    #[serde(skip)]
    pub state: Bytes,
}
