//! The pieces that a replica has handed to its rows, from a checkpoint or from another replica.

use std::collections::VecDeque;

use embedps_table::{Cursor, Piece, TableId};

use crate::disk::Ticket;

/// Pieces that may wait for the rows at once, however small the window is.
const MAX_PIECES_IN_FLIGHT: usize = 2;

pub(crate) struct PiecesInFlight {
    next: Cursor,
    /// The rows are exact again once the log has been applied up to here.
    newest_stamp: u64,
    /// Each with its size.
    installing: VecDeque<(Ticket, usize)>,
    /// The stamp and the end of each.
    ends: Vec<(u64, Cursor)>,
}

impl PiecesInFlight {
    pub(crate) fn new(start_index: u64) -> Self {
        Self { next: Cursor::START, newest_stamp: start_index, installing: VecDeque::new(), ends: Vec::new() }
    }

    /// What the rows leave of the window for further pieces. It is at least 1 if they take another.
    pub(crate) fn room_bytes(&self, window_bytes: usize) -> usize {
        let free_bytes = window_bytes.saturating_sub(self.installing.iter().map(|(_, bytes)| bytes).sum());
        let least_bytes = usize::from(self.installing.len() < MAX_PIECES_IN_FLIGHT);
        if self.next == Cursor::END { 0 } else { free_bytes.max(least_bytes) }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.next == Cursor::END && self.installing.is_empty()
    }

    pub(crate) fn next(&self) -> Cursor {
        self.next
    }

    pub(crate) fn newest_stamp(&self) -> u64 {
        self.newest_stamp
    }

    pub(crate) fn install(&mut self, ticket: Ticket, piece: &Piece) {
        (self.next, self.newest_stamp) = (piece.to, self.newest_stamp.max(piece.stamp));
        self.installing.push_back((ticket, size_of::<Piece>() + piece.rows.len()));
        self.ends.push((piece.stamp, piece.to));
    }

    /// The table of which it has only a part from before the entry at `index`.
    pub(crate) fn table_parted_by(&self, index: u64) -> Option<TableId> {
        self.ends.iter().rfind(|(stamp, _)| *stamp < index)?.1.parted_table()
    }

    /// The table that the piece which the rows have just dealt with goes on with.
    pub(crate) fn continued_table(&self) -> Option<TableId> {
        self.ends.iter().nth_back(self.installing.len() + 1)?.1.parted_table()
    }

    /// Returns whether that piece was still awaited.
    pub(crate) fn handle_installed(&mut self, ticket: Ticket) -> bool {
        self.installing.pop_front_if(|(ours, _)| *ours == ticket).is_some()
    }
}
