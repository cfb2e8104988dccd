//! The room that all writers of a shard have. It grows with their tables, and what a restore brings is let in beyond it.

use std::sync::Arc;

use embedps_protocol::{Refusal, Team, WriterOp, WriterState};
use embedps_table::{TableId, TableSet};

use super::{POSITION_BYTES, Writer, Writers};

/// Writers may take one part in so many of what the shard's sessions may...
const SHARE: usize = 4;
/// ...up to this.
const MAX_BYTES: usize = 16 << 20;
/// That leaves each name positions in so many tables.
const TABLES_WITHIN_SHARE: usize = 2;
/// For more tables the room grows, up to what the sessions may take, and up to this.
const MAX_GROWN_BYTES: usize = 3 * MAX_BYTES;
/// What a restore may raise them to. That still fits in the head of a checkpoint or a copy.
const MAX_RESTORED_BYTES: usize = 4 * MAX_BYTES;

impl Writers {
    pub(super) fn usual_room_bytes(session_bytes: usize, writers: usize, tables: usize) -> usize {
        let position_bytes = writers * tables.saturating_sub(TABLES_WITHIN_SHARE) * POSITION_BYTES;
        // A quarter must stay free, and a team gets only a part of the rest.
        let wanted_bytes = (session_bytes / SHARE).min(MAX_BYTES) + 2 * position_bytes;
        wanted_bytes.min(session_bytes).min(MAX_GROWN_BYTES)
    }

    /// The least `session_bytes` with which these and another like them are let in, even if they are all one team's.
    /// If no room is enough for that, it is the least that gives them all that they can have.
    pub(crate) fn least_room_bytes(&self, tables: &TableSet) -> usize {
        let (writers, tables) = (self.by_name.len(), tables.visible().count());
        let wanted_bytes = self.bytes + self.bytes.checked_div(writers).unwrap_or(0);
        let name_bytes =
            |session_bytes| Team::share(Self::usual_room_bytes(session_bytes, writers, tables) / 4 * 3, 0);
        let (mut low, mut high) = (0, SHARE * MAX_BYTES);
        let wanted_bytes = wanted_bytes.min(name_bytes(high));
        while low < high {
            let middle = low.midpoint(high);
            if name_bytes(middle) >= wanted_bytes { high = middle } else { low = middle + 1 }
        }
        low
    }

    /// The room that a leader gives all writers with this request, in a shard that has so much for sessions.
    ///
    /// A restore has checked the nodes' memory, so what it brings is let in. That does not count against the others until its
    /// tables are in place, and never if it fails. A team's has a [bound of its own](share).
    pub(crate) fn room_bytes(&self, op: &WriterOp, session_bytes: usize, tables: &TableSet) -> u32 {
        let exempt_bytes = match op {
            WriterOp::Raise { writers } => self.bytes + WriterState::room_bytes_of(writers),
            _ => self.exempt_bytes(tables, |_| true),
        };
        let usual_bytes = Self::usual_room_bytes(session_bytes, self.by_name.len(), tables.visible().count());
        // Names must find a quarter of the room free.
        (usual_bytes + exempt_bytes.div_ceil(3) * 4).min(MAX_RESTORED_BYTES) as u32
    }

    /// Of the positions in staged tables, of the names that have no others and were never taken, and of the unlisted writers.
    pub(super) fn exempt_bytes(&self, tables: &TableSet, counts: impl Fn(&str) -> bool) -> usize {
        // One restore's tables have IDs in a row.
        let mut staged = tables.tables.iter().filter(|table| table.staged.is_some()).map(|table| table.id);
        let ends = staged.next().map(|first| (first, staged.next_back().unwrap_or(first)));
        let bytes = |(name, writer @ Writer { holder, positions, .. }): (&Arc<str>, &Writer)| {
            let count = ends.map_or(0, |(first, last)| {
                positions.partition_point(|(id, _)| *id <= last)
                    - positions.partition_point(|(id, _)| *id < first)
            });
            if (holder.is_none() && count == positions.len()) || **name == *WriterState::UNLISTED {
                writer.bytes(name)
            } else {
                count * POSITION_BYTES
            }
        };
        self.by_name.iter().filter(|(name, _)| counts(name)).map(bytes).sum()
    }

    /// Those in which the writer has neither a position nor a reservation.
    pub(super) fn without_room(
        &self,
        name: &str,
        tables: impl Iterator<Item = TableId>,
    ) -> impl Iterator<Item = TableId> {
        let (writer, reserved) = (self.by_name.get(name), self.reserved.of(name));
        tables.filter(move |id| {
            writer.and_then(|it| it.position(*id)).is_none() && reserved.binary_search(id).is_err()
        })
    }

    pub(super) fn check_room_for(
        &self,
        name: &str,
        tables: impl Iterator<Item = TableId>,
    ) -> Result<(), Refusal> {
        let new = self.without_room(name, tables).count();
        let fits = new == 0 || self.bytes + new * POSITION_BYTES <= self.max_bytes;
        fits.then_some(()).ok_or(Refusal::TooManyWriters)
    }
}
