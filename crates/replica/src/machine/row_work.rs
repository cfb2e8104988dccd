//! The jobs that a replica has handed to its rows, and what has come back.
//!
//! The rows live in a task of their own ([`crate::RowWorker`]), which does the jobs in the order given. A result
//! counts only if its ticket is still awaited.

use std::collections::VecDeque;

use embedps_table::{Digest, TableId, Usage};

use crate::disk::Ticket;

/// How many digests a replica keeps for `verify` to collect.
const MAX_DIGESTS: usize = 64;

#[derive(Default)]
pub(crate) struct RowWork {
    applying: VecDeque<(Ticket, usize)>,
    applying_bytes: usize,
    digests: VecDeque<TakenDigest>,
    /// Whether the rows may have changed since they were last measured.
    changed: bool,
    measuring: Option<Measuring>,
    /// The entries up to here are in `bytes`.
    measured_index: u64,
    /// The most that the jobs since the last measure began can add.
    charged_bytes: u64,
    bytes: u64,
    /// The part of them that a restore is loading.
    staged_bytes: u64,
    largest_crowd: u64,
    ceded_rows: u64,
    change_bytes: u64,
    /// What the state's tables take, unless they have changed since they were measured.
    table_bytes: Option<usize>,
    usage: Vec<(TableId, Usage)>,
    /// The sums of those.
    count: u64,
    reserved_bytes: u64,
}

struct Measuring {
    ticket: Ticket,
    index: u64,
    charged_bytes: u64,
}

struct TakenDigest {
    index: u64,
    state: u64,
    ticket: Ticket,
    rows: Option<Digest>,
}

impl RowWork {
    pub(super) fn begin_applying(&mut self, ticket: Ticket, bytes: usize) {
        self.applying.push_back((ticket, bytes));
        self.applying_bytes += bytes;
        self.changed = true;
    }

    pub(super) fn handle_applied(&mut self, ticket: Ticket) {
        if let Some((_, bytes)) = self.applying.pop_front_if(|(ours, _)| *ours == ticket) {
            self.applying_bytes -= bytes;
        }
    }

    pub(crate) fn applying_bytes(&self) -> usize {
        self.applying_bytes
    }

    pub(super) fn note_changed_rows(&mut self) {
        self.changed = true;
    }

    pub(super) fn note_changed_tables(&mut self) {
        self.table_bytes = None;
    }

    /// Measures what has changed. Returns the ticket of a job that is to measure the rows, if one is due.
    pub(super) fn measure(
        &mut self,
        index: u64,
        table_bytes: impl FnOnce() -> usize,
        ticket: impl FnOnce() -> Ticket,
    ) -> Option<Ticket> {
        self.table_bytes.get_or_insert_with(table_bytes);
        if self.measuring.is_some() {
            return None;
        }
        let charged_bytes = std::mem::take(&mut self.charged_bytes);
        if !std::mem::take(&mut self.changed) {
            self.measured_index = index;
            return None;
        }
        Some(self.measuring.insert(Measuring { ticket: ticket(), index, charged_bytes }).ticket)
    }

    pub(super) fn charge(&mut self, bytes: u64) {
        self.charged_bytes += bytes;
    }

    pub(crate) fn unmeasured_bytes(&self) -> u64 {
        self.charged_bytes + self.measuring.as_ref().map_or(0, |it| it.charged_bytes)
    }

    pub(crate) fn measured_index(&self) -> u64 {
        self.measured_index
    }

    pub(super) fn handle_measured(
        &mut self,
        ticket: Ticket,
        (bytes, staged_bytes): (u64, u64),
        (largest_crowd, is_frozen): (u64, bool),
        change_bytes: u64,
        usage: Vec<(TableId, Usage)>,
    ) {
        if let Some(measuring) = self.measuring.take_if(|ours| ours.ticket == ticket) {
            (self.measured_index, self.staged_bytes) = (measuring.index, staged_bytes);
            // A cut may still have a crowd that has been deleted.
            self.largest_crowd = largest_crowd.max(if is_frozen { self.largest_crowd } else { 0 });
            self.count = usage.iter().map(|(_, it)| it.rows).sum();
            self.reserved_bytes = usage.iter().map(|(_, it)| it.reserved_bytes).sum();
            (self.bytes, self.change_bytes, self.usage) = (bytes, change_bytes, usage);
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// See [`embedps_table::Rows::largest_crowd`].
    pub(crate) fn largest_crowd(&self) -> u64 {
        self.largest_crowd
    }

    pub(super) fn note_ceded_rows(&mut self, rows: u64) {
        self.ceded_rows = rows;
    }

    /// See [`embedps_table::Census::ceded_rows`].
    pub(crate) fn ceded_rows(&self) -> u64 {
        self.ceded_rows
    }

    /// Whether the last measure has come back.
    pub(super) fn is_measured(&self) -> bool {
        self.measuring.is_none()
    }

    pub(crate) fn staged_bytes(&self) -> u64 {
        self.staged_bytes
    }

    pub(crate) fn change_bytes(&self) -> u64 {
        self.change_bytes
    }

    pub(crate) fn table_bytes(&self) -> usize {
        self.table_bytes.unwrap_or(0)
    }

    pub(crate) fn reserved_bytes(&self) -> u64 {
        self.reserved_bytes
    }

    pub(crate) fn usage(&self) -> &[(TableId, Usage)] {
        &self.usage
    }

    pub(super) fn begin_digest(&mut self, ticket: Ticket, index: u64, state: u64) {
        self.digests.truncate(MAX_DIGESTS - 1);
        self.digests.push_front(TakenDigest { index, state, ticket, rows: None });
    }

    pub(super) fn handle_digest(&mut self, ticket: Ticket, rows: Digest) {
        if let Some(taken) = self.digests.iter_mut().find(|taken| taken.ticket == ticket) {
            taken.rows = Some(rows);
        }
    }

    /// Of the rows and of the state, as of the entry at `index`.
    pub(crate) fn digest(&self, index: u64) -> Option<(Digest, u64)> {
        let taken = self.digests.iter().find(|taken| taken.index == index)?;
        Some((taken.rows?, taken.state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_crowd_counts_for_as_long_as_rows_are_frozen() {
        let mut work = RowWork::default();
        let counted = [(9, false), (1, true), (2, true), (2, false)].map(|crowd| {
            work.note_changed_rows();
            let ticket = work.measure(0, || 0, || Ticket(0)).unwrap();
            work.handle_measured(ticket, (0, 0), crowd, 0, Vec::new());
            work.largest_crowd()
        });
        assert_eq!(counted, [9, 9, 9, 2]);
    }
}
