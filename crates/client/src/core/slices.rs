//! A shard's part of a pull that is more than its node takes at once, asked for one slice after the other.

use std::collections::VecDeque;

use bytes::Bytes;
use embedps_table::{Table, batch};

use crate::plan::row_bytes;

const ID_BYTES: usize = size_of::<u64>();

/// Empty for a part that is asked for whole.
#[derive(Clone, Default)]
pub(super) struct Slices {
    /// The keys of those that have not been asked for, and the size that each answer must have.
    rest: VecDeque<(Bytes, usize)>,
    /// The answers so far.
    rows: Vec<u8>,
}

impl Slices {
    /// With one slice, which has yet to be asked for.
    pub(super) fn of(keys: Bytes, answer_bytes: usize) -> Self {
        Self { rest: [(keys, answer_bytes)].into(), rows: Vec::new() }
    }

    /// Puts `keys` in front of the rest, in slices that take at most `max_bytes` with their rows, or hold one key.
    /// Says whether they could be cut at all.
    pub(super) fn cut(&mut self, keys: &[u8], tables: &[Table], max_bytes: usize) -> bool {
        let mut slices = vec![(Vec::new(), 0)];
        for section in batch::sections(keys).flatten() {
            let Some(table) = tables.iter().find(|table| table.id == section.table) else { return false };
            let mut ids = section.ids;
            while !ids.is_empty() {
                let (keys, answer_bytes) = slices.last_mut().expect("there is always one");
                let room_bytes = max_bytes.saturating_sub(keys.len() + *answer_bytes + batch::HEADER_BYTES);
                let fitting = (room_bytes / (ID_BYTES + row_bytes(table))).max(usize::from(keys.is_empty()));
                if fitting == 0 {
                    slices.push((Vec::new(), 0));
                    continue;
                }
                let taken = ids.split_off(..fitting.min(ids.len())).expect("no more than there are");
                keys.extend(section.like_keys_header(table.id, taken.len() as u32));
                keys.extend_from_slice(taken.as_flattened());
                *answer_bytes += taken.len() * row_bytes(table);
            }
        }
        let is_cut = slices.len() > 1;
        if is_cut {
            slices.into_iter().rev().for_each(|(keys, bytes)| self.rest.push_front((keys.into(), bytes)));
        }
        is_cut
    }

    pub(super) fn is_whole(&self) -> bool {
        self.rest.is_empty() && self.rows.is_empty()
    }

    /// The keys to ask for next, and the size that their answer must have.
    pub(super) fn take_next(&mut self) -> Option<(Bytes, usize)> {
        self.rest.pop_front()
    }

    /// Takes the answer to the keys that were asked for. After the last, returns the rows of the whole part.
    pub(super) fn add(&mut self, rows: Bytes) -> Option<Bytes> {
        if self.is_whole() {
            return Some(rows);
        }
        self.rows.reserve_exact(rows.len() + self.rest.iter().map(|(_, bytes)| bytes).sum::<usize>());
        self.rows.extend_from_slice(&rows);
        self.rest.is_empty().then(|| std::mem::take(&mut self.rows).into())
    }
}
