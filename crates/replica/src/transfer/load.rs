//! Reading a checkpoint back from the disk, one piece at a time.

use embedps_protocol::ShardId;

use super::Intake;
use crate::context::Outbox;
use crate::disk::{CheckpointOp, Ticket};

pub(crate) struct Load {
    intake: Intake,
    next_number: u64,
    reading: Option<Ticket>,
}

impl Load {
    pub(crate) fn new(index: u64) -> Self {
        Self { intake: Intake::new(index), next_number: 0, reading: None }
    }

    pub(crate) fn intake(&self) -> &Intake {
        &self.intake
    }

    pub(crate) fn intake_mut(&mut self) -> &mut Intake {
        &mut self.intake
    }

    pub(crate) fn wants_piece(&self) -> bool {
        self.intake.wants_piece() && self.reading.is_none()
    }

    /// Returns the number of the piece.
    pub(crate) fn read_next(&mut self, out: &mut Outbox, shard: ShardId) -> u64 {
        let ticket = *self.reading.insert(out.ticket());
        out.checkpoint(shard, CheckpointOp::Read { ticket, number: self.next_number });
        self.next_number
    }

    /// Returns whether that was the read that it waits for.
    pub(crate) fn finish_reading(&mut self, ticket: Ticket) -> bool {
        let is_ours = self.reading.take_if(|ours| *ours == ticket).is_some();
        self.next_number += u64::from(is_ours);
        is_ours
    }
}
