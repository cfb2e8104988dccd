//! The pieces that a replica has handed to its rows, from a checkpoint or from another replica.

use std::collections::VecDeque;

use embedps_table::{Cursor, Piece};

use crate::disk::Ticket;

/// Pieces that may wait for the rows at once.
const MAX_PIECES_IN_FLIGHT: usize = 2;

pub(crate) struct Intake {
    next: Cursor,
    /// The rows are exact again once the log has been applied up to here.
    newest_stamp: u64,
    installing: VecDeque<Ticket>,
}

impl Intake {
    pub(crate) fn new(start_index: u64) -> Self {
        Self { next: Cursor::START, newest_stamp: start_index, installing: VecDeque::new() }
    }

    pub(crate) fn wants_piece(&self) -> bool {
        self.next != Cursor::END && self.installing.len() < MAX_PIECES_IN_FLIGHT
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
        self.installing.push_back(ticket);
    }

    /// Returns whether that piece was still awaited.
    pub(crate) fn handle_installed(&mut self, ticket: Ticket) -> bool {
        self.installing.pop_front_if(|ours| *ours == ticket).is_some()
    }
}
