//! Builds a state from a snapshot, or from a checkpoint alone. No log leads to it, so this is only for a replica that has yet to found its history.

use bytes::Bytes;
use embedps_protocol::{ClusterMap, Level, Lineage, Refusal, Tenancy, WriterOp, WriterState};
use embedps_table::{TableId, batch};

use super::Machine;
use crate::RowJob;
use crate::context::{Env, Outbox};
use crate::memory::Memory;
use crate::push::stairs::Stairs;
use crate::push::writers::Gains;

impl Machine {
    /// The state is that of a checkpoint's head, and no log leads from there to its pieces.
    pub(crate) fn take_in_gains(&mut self, mut gains: Gains) {
        let tables = self.state.tables.tables.iter();
        // Until a child is ready, its rows and its writers are of different moments of its parent.
        let is_child =
            matches!(self.state.tenancy, Some(Tenancy::Filling { ready: None, .. } | Tenancy::Cancelled));
        gains.unknown.extend(tables.filter(|table| is_child || table.staged.is_some()).map(|table| table.id));
        // Even a child that was ready may have been given more before it opened.
        if self.state.tenancy.is_some_and(|it| it.range().is_none()) {
            self.state.lineage = Lineage::default();
        }
        let max_steps = if self.state.level() > Level::FIRST { Stairs::MAX_STEPS } else { 0 };
        self.state.writers.take_in(gains, max_steps);
    }

    /// Gives the rows the state's definitions. They would keep their pieces' layouts until a log had led to those, and none will.
    pub(crate) fn impose_tables(&mut self, out: &mut Outbox) {
        out.rows(self.shard, RowJob::Tables((*self.state.tables).clone()));
        self.rows.note_changed_tables();
    }

    /// Rows are missing from this table on, so the state may vouch for no earlier push.
    pub(crate) fn lose_rows_from(&mut self, first: TableId) {
        self.state.lineage = Lineage::default();
        self.state.writers.lose_track(|table| table >= first);
    }

    /// A name that has been forgotten since this state may have a new job, which would skip the batches below the old positions.
    pub(crate) fn stop_forgotten_writers(&mut self, map: &ClusterMap) {
        let (forgotten_at, version) = (map.tombstones.forgotten_at(), self.state.tables.version);
        self.state.writers.stop(|name| forgotten_at(name) > version);
    }

    /// Applies a screened batch. Returns false if the rows are still busy with the last, or it may not fit.
    pub(crate) fn fill_rows(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        memory: &mut Memory,
        batch: Bytes,
    ) -> bool {
        let growth_bytes = batch::most_growth(&batch, &self.state.tables, 0).all_bytes();
        if self.rows.applying_bytes() >= env.limits.apply_bytes || !memory.has_room(&env.limits, growth_bytes)
        {
            return false;
        }
        self.take_room(memory, growth_bytes);
        batch::sections(&batch).flatten().for_each(|section| self.hold_outgrown(env, out, section.table));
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
