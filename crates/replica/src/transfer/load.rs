//! Reading a checkpoint back from the disk, some pieces ahead of the rows.

use std::collections::VecDeque;

use embedps_protocol::ShardId;
use embedps_table::{Cursor, Piece};

use super::{Intake, Transfers};
use crate::context::{Env, Outbox};
use crate::disk::{CheckpointOp, Ticket};

/// Enough to keep all of the store's readers busy.
const MAX_READS: usize = 12;

pub(crate) struct Load {
    intake: Intake,
    /// Of the first piece in `reading`.
    next_number: u64,
    reading: VecDeque<Ticket>,
    largest_piece_bytes: usize,
}

impl Load {
    pub(crate) fn new(index: u64) -> Self {
        Self { intake: Intake::new(index), next_number: 0, reading: VecDeque::new(), largest_piece_bytes: 0 }
    }

    pub(crate) fn intake(&self) -> &Intake {
        &self.intake
    }

    pub(crate) fn intake_mut(&mut self) -> &mut Intake {
        &mut self.intake
    }

    /// A piece's size is known only once it has been read, and so is whether it is the last.
    pub(crate) fn wants_piece(&self, env: &Env, transfers: &Transfers) -> bool {
        let piece_bytes = self.largest_piece_bytes.max(env.limits.piece_bytes);
        self.reading.len() < MAX_READS.min(self.next_number as usize).max(1)
            && self.reading.len() * piece_bytes < self.intake.room_bytes(transfers.window_bytes)
    }

    pub(crate) fn read_next(&mut self, out: &mut Outbox, shard: ShardId) {
        let (ticket, number) = (out.ticket(), self.next_number + self.reading.len() as u64);
        self.reading.push_back(ticket);
        out.checkpoint(shard, CheckpointOp::Read { ticket, number });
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
            None => transfers.unwanted_reads.extend(self.reading.drain(..)),
        }
        self.next_number += 1;
        Some(self.next_number - 1)
    }
}
