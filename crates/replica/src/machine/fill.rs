//! Builds a state from a snapshot. No log leads to it, so this is only for a replica that has yet to found its history.

use bytes::Bytes;
use embedps_protocol::{Refusal, WriterOp, WriterState};
use embedps_table::batch;

use super::Machine;
use crate::RowJob;
use crate::context::{Env, Outbox};
use crate::memory::Memory;

impl Machine {
    /// Applies a screened batch. Returns false if the rows are still busy with the last, or it may not fit.
    pub(crate) fn fill_rows(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        memory: &mut Memory,
        batch: Bytes,
    ) -> bool {
        let growth_bytes = batch::most_growth_bytes(&batch, &self.state.tables);
        if self.rows.applying_bytes() >= env.limits.apply_bytes || !memory.has_room(&env.limits, growth_bytes)
        {
            return false;
        }
        self.take_room(memory, growth_bytes);
        self.state.updates += 1;
        let ticket = out.ticket();
        self.rows.begin_applying(ticket, batch.len());
        out.rows(self.shard, RowJob::Apply { ticket, index: self.state.updates, batch });
        true
    }

    pub(crate) fn fill_writers(
        &mut self,
        writers: Vec<WriterState>,
        session_bytes: usize,
    ) -> Result<(), Refusal> {
        let op = WriterOp::Raise { writers };
        let max_bytes = self.writer_room_bytes(&op, session_bytes);
        self.state.writers.apply(self.applied, &op, max_bytes).map(drop)
    }
}
