//! Reading a checkpoint back from the disk, some pieces ahead of the rows.

use std::collections::{BTreeSet, VecDeque};

use embedps_protocol::ShardId;
use embedps_table::{Cursor, Piece, TableId};

use super::seal::Seal;
use super::{PiecesInFlight, Transfers};
use crate::Output;
use crate::consensus::Log;
use crate::context::{Env, Outbox};
use crate::disk::{AsideId, AsideOp, CheckpointHead, CheckpointOp, LogOp, Meta, Ticket, Trust};
use crate::push::writers::Gains;

/// Enough to keep all of the store's readers busy.
const MAX_READS: usize = 12;

pub(crate) struct Load {
    intake: PiecesInFlight,
    /// Of the first piece in `reading`.
    next_number: u64,
    reading: VecDeque<Ticket>,
    largest_piece_bytes: usize,
    head_index: u64,
    /// Whether a seal is to come, should any piece be later than the head.
    expects_seal: bool,
    seal: Option<Seal>,
    /// The tables of such pieces.
    later_tables: BTreeSet<TableId>,
}

impl Load {
    pub(crate) fn new(head: &CheckpointHead) -> Self {
        Self {
            intake: PiecesInFlight::new(head.position.index),
            next_number: 0,
            reading: VecDeque::new(),
            largest_piece_bytes: 0,
            head_index: head.position.index,
            expects_seal: head.is_sealed,
            seal: None,
            later_tables: BTreeSet::new(),
        }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.intake.is_complete() && !self.awaits_seal()
    }

    /// Whether that is what the next read brings.
    pub(crate) fn awaits_seal(&self) -> bool {
        self.intake.next() == Cursor::END && self.has_seal(self.intake.newest_stamp())
    }

    fn has_seal(&self, last_stamp: u64) -> bool {
        self.expects_seal && last_stamp > self.head_index
    }

    /// Returns whether it is one.
    pub(crate) fn take_seal(&mut self, piece: &Piece) -> bool {
        (self.seal, self.expects_seal) = (Seal::decode(piece), false);
        self.seal.is_some()
    }

    /// What stands in for everything from a damaged piece on, unless only the seal is damaged.
    pub(crate) fn skip_rest(&mut self) -> Option<Piece> {
        self.expects_seal = false;
        let (from, stamp) = (self.intake.next(), self.intake.newest_stamp());
        (from != Cursor::END).then(|| Piece::empty(from, Cursor::END, stamp))
    }

    /// Whether the log has the very entries that the pieces hold. An older one may have a deposed leader's in their place.
    pub(crate) fn goes_with(&self, log: &Log, meta: &Meta) -> bool {
        let stamp = self.intake.newest_stamp();
        match &self.seal {
            Some(seal) => seal.end.index == stamp && log.holds(seal.end),
            None if meta.trust == Trust::RolledBack => stamp <= meta.commit.max(self.head_index),
            None => stamp <= log.last().index,
        }
    }

    /// What the pieces hold of writers beyond the head, as far as that is known.
    pub(crate) fn take_gains(&mut self) -> Gains {
        let unknown = std::mem::take(&mut self.later_tables);
        self.seal.take().map_or(Gains { unknown, ..Gains::default() }, |seal| seal.gains)
    }

    pub(crate) fn intake(&self) -> &PiecesInFlight {
        &self.intake
    }

    pub(crate) fn intake_mut(&mut self) -> &mut PiecesInFlight {
        &mut self.intake
    }

    /// A piece's size is known only once it has been read, and so is whether it is the last.
    pub(crate) fn wants_piece(&self, env: &Env, transfers: &Transfers) -> bool {
        if self.awaits_seal() {
            return self.reading.is_empty();
        }
        let piece_bytes = self.largest_piece_bytes.max(env.limits.piece_bytes);
        self.reading.len() < MAX_READS.min(self.next_number as usize).max(1)
            && self.reading.len() * piece_bytes < self.intake.room_bytes(transfers.window_bytes)
    }

    pub(crate) fn read_next(&mut self, out: &mut Outbox, shard: ShardId, aside: Option<AsideId>) {
        let (ticket, number) = (out.ticket(), self.next_number + self.reading.len() as u64);
        self.reading.push_back(ticket);
        match aside {
            Some(id) => {
                out.outputs.push(Output::Log(LogOp::Aside(AsideOp::ReadPiece { shard, id, ticket, number })))
            }
            None => out.checkpoint(shard, CheckpointOp::Read { ticket, number }),
        }
    }

    /// Returns the number of the piece, if it waits for that read.
    pub(crate) fn finish_reading(
        &mut self,
        transfers: &mut Transfers,
        ticket: Ticket,
        piece: Option<&Piece>,
    ) -> Option<u64> {
        self.reading.pop_front_if(|ours| *ours == ticket)?;
        match piece.filter(|piece| piece.to != Cursor::END) {
            Some(piece) => self.largest_piece_bytes = self.largest_piece_bytes.max(piece.rows.len()),
            None => {
                let is_seal_next = !self.awaits_seal() && piece.is_some_and(|it| self.has_seal(it.stamp));
                let wanted = usize::from(is_seal_next).min(self.reading.len());
                transfers.unwanted_reads.extend(self.reading.drain(wanted..));
            }
        }
        let later = piece.filter(|piece| piece.stamp > self.head_index);
        self.later_tables.extend(later.and_then(|piece| Some(piece.table.as_ref()?.0)));
        self.next_number += 1;
        Some(self.next_number - 1)
    }
}
