//! A start holds all of the log in memory but the entries' payloads: the directories of its batches, with every command
//! and every map. So those have a bound of their own, whatever room the disk has.

use std::collections::VecDeque;

use crate::disk::{Found, Record};

/// The count is exact to within this part of the bound.
const MARKS_IN_BOUND: u64 = 64;

/// Counts what the log's records take without their payloads.
pub(crate) struct Directories {
    /// Of all that was found or has been written since.
    total_bytes: u64,
    /// Oldest first. The log starts at the first or after it.
    marks: VecDeque<Mark>,
}

struct Mark {
    log_offset: u64,
    total_bytes: u64,
}

impl Directories {
    pub(crate) fn new(found: &Found) -> Self {
        let entries = found.replicas.values().flat_map(|(_, entries)| entries);
        let total_bytes = entries.map(|entry| (entry.cost_bytes() - entry.payload.len()) as u64).sum();
        Self { total_bytes, marks: [Mark { log_offset: 0, total_bytes: 0 }].into() }
    }

    /// The record takes `bytes` in the log.
    pub(crate) fn add(&mut self, record: &Record, bytes: usize) {
        let payload_bytes = if let Record::Entry(_, entry) = record { entry.payload.len() } else { 0 };
        self.total_bytes += (bytes - payload_bytes) as u64;
    }

    /// At each tick. Returns what the part of the log that is still needed holds.
    pub(crate) fn measure(&mut self, start_offset: u64, log_offset: u64, bound_bytes: u64) -> u64 {
        let marked_bytes = self.marks.back().map_or(0, |mark| mark.total_bytes);
        if self.total_bytes - marked_bytes > bound_bytes / MARKS_IN_BOUND {
            self.marks.push_back(Mark { log_offset, total_bytes: self.total_bytes });
        }
        while self.marks.get(1).is_some_and(|next| next.log_offset <= start_offset) {
            self.marks.pop_front();
        }
        (self.total_bytes - self.marks[0].total_bytes).min(log_offset - start_offset)
    }
}
