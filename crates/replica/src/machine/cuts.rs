//! The cuts that a replica holds for snapshots: its tables and writers as they were at one entry of the log.
//!
//! They are no part of the replicated state. A replica that applies the entry while it serves holds the same rows as
//! every other that does, so a reader can go on at any of them. Each may give a cut up by itself, at any time, and then
//! says so: that costs a snapshot at worst.

use std::time::Duration;

use embedps_protocol::{CutFate, Position, Time, WriterPage, WriterState};
use embedps_table::{Cursor, TableId, mix};

/// Each adds to the work of a push to its tables. Beyond so many of the same tables, the oldest of those gives way, and so
/// not another job's.
const MAX_LIKE_CUTS: usize = 4;
/// Beyond them, the oldest of all gives way.
const MAX_CUTS: usize = 64;
/// A page ends with the writer that takes it beyond this.
const PAGE_BYTES: usize = 64 << 10;

/// Oldest first. The methods that end cuts return their indexes, so that their rows can be thawed.
#[derive(Default)]
pub(crate) struct Cuts(Vec<Cut>);

struct Cut {
    key: u64,
    position: Position,
    tables_hash: u64,
    /// The rows before this have been let go.
    from: Cursor,
    heard: Time,
    writers: Vec<WriterState>,
    writer_bytes: u64,
    /// When they were last measured.
    row_bytes: u64,
    is_out_of_room: bool,
}

impl Cuts {
    /// Of the entry at which the cut with this key was taken.
    pub(crate) fn position_of(&self, key: u64) -> Option<Position> {
        self.0.iter().find(|cut| cut.key == key).map(|cut| cut.position)
    }

    pub(crate) fn take(
        &mut self,
        now: Time,
        key: u64,
        position: Position,
        tables: &[TableId],
        writers: Vec<WriterState>,
    ) -> Option<u64> {
        let tables_hash = tables.iter().fold(0, |hash, table| mix(hash ^ table.0));
        let mut alike = (0..self.0.len()).filter(|at| self.0[*at].tables_hash == tables_hash);
        let ousted = if alike.clone().count() >= MAX_LIKE_CUTS {
            alike.next()
        } else {
            (self.0.len() >= MAX_CUTS).then_some(0)
        };
        let ended = ousted.map(|at| self.0.remove(at).position.index);
        let writer_bytes = writers.iter().map(bytes_of).sum::<usize>() as u64;
        self.0.push(Cut {
            key,
            position,
            tables_hash,
            from: Cursor::START,
            heard: now,
            writers,
            writer_bytes,
            row_bytes: 0,
            is_out_of_room: false,
        });
        ended
    }

    /// The index of the cut, if there is one with this key.
    pub(crate) fn advance(&mut self, now: Time, key: u64, to: Cursor) -> Option<u64> {
        let cut = self.0.iter_mut().find(|cut| cut.key == key)?;
        (cut.from, cut.heard) = (cut.from.max(to), now);
        let index = cut.position.index;
        self.0.retain(|cut| cut.from < Cursor::END);
        Some(index)
    }

    pub(crate) fn end_silent(&mut self, now: Time, lease: Duration) -> Vec<u64> {
        self.0.extract_if(.., |cut| now - cut.heard > lease).map(|cut| cut.position.index).collect()
    }

    /// It is remembered, so that its reader learns why. Returns whether it was held until now.
    pub(crate) fn end_for_room(&mut self, index: u64) -> bool {
        let held = self.0.iter_mut().find(|cut| cut.position.index == index && !cut.is_out_of_room);
        held.map(|cut| (cut.is_out_of_room, cut.writers) = (true, Vec::new())).is_some()
    }

    pub(crate) fn handle_measured(&mut self, sizes: &[(u64, u64)]) {
        for cut in &mut self.0 {
            cut.row_bytes =
                sizes.iter().find(|(index, _)| *index == cut.position.index).map_or(0, |(_, bytes)| *bytes);
        }
    }

    /// The bytes and the index of each.
    pub(crate) fn sizes(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0
            .iter()
            .filter(|cut| !cut.is_out_of_room)
            .map(|cut| (cut.row_bytes + cut.writer_bytes, cut.position.index))
    }

    pub(crate) fn writers(&self, key: u64, index: u64, skip: usize) -> Result<WriterPage, CutFate> {
        let cut = self
            .0
            .iter()
            .find(|cut| (cut.key, cut.position.index) == (key, index))
            .ok_or(CutFate::Unknown)?;
        self.check(index, cut.from)?;
        let (mut rest, mut writers, mut bytes) = (cut.writers.iter().skip(skip), Vec::new(), 0);
        while bytes < PAGE_BYTES
            && let Some(writer) = rest.next()
        {
            bytes += bytes_of(writer);
            writers.push(writer.clone());
        }
        Ok(WriterPage { index, writers, more: rest.next().is_some() })
    }

    /// Whether the cut at this index can be read from there on.
    pub(crate) fn check(&self, index: u64, from: Cursor) -> Result<(), CutFate> {
        match self.0.iter().find(|cut| cut.position.index == index && cut.from <= from) {
            Some(cut) if cut.is_out_of_room => Err(CutFate::OutOfRoom),
            Some(_) => Ok(()),
            None => Err(CutFate::Unknown),
        }
    }
}

fn bytes_of(writer: &WriterState) -> usize {
    size_of::<WriterState>() + writer.name.len() + size_of_val(&*writer.positions)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_gives_way_only_to_those_of_its_tables_until_there_are_too_many_in_all() {
        let mut cuts = Cuts::default();
        let mut take = |index, table| {
            let position = Position { index, ..Position::default() };
            cuts.take(Time::default(), index, position, &[TableId(table)], Vec::new())
        };
        take(1, 1);
        assert_eq!(Vec::from_iter((2..8).filter_map(|index| take(index, 2))), [2, 3]);
        let others = (100..).take(MAX_CUTS - MAX_LIKE_CUTS);
        assert_eq!(Vec::from_iter(others.filter_map(|index| take(index, index))), [1]);
    }
}
