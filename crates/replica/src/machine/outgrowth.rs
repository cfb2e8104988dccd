//! A table whose capacity is [suspended](embedps_table::Suspension) can outgrow its pools, which no piece may part.
//!
//! So it is held at twice its rows whenever it has doubled, which divides them further. It evicts nothing in any case.

use embedps_table::{Portion, ShrinkStep, TableId};

use super::Machine;
use crate::RowJob;
use crate::context::{Env, Outbox};

/// A smaller table does as one piece. It is left alone, since no shard is split while a table is held.
const MAX_UNHELD_PIECES: u64 = 2;

impl Machine {
    /// The step that is due for this table, going by the last count of its rows.
    pub(crate) fn outgrown(&self, env: &Env, table: TableId) -> Option<ShrinkStep> {
        let spec = &self.state.tables.get(table).filter(|it| it.spec.suspended.capacity)?.spec;
        let (_, usage) = self.rows.usage().iter().find(|(id, _)| *id == table)?;
        let held_rows = self.state.shrinkings.get(&table).map_or(0, |it| it.next_max_rows);
        let portion = self.tenancy(env).and_then(|it| it.range()).map_or(Portion::ALL, Portion::from);
        let rows = portion.whole_of(usage.rows);
        let is_large =
            usage.rows * spec.row_memory_bytes() > MAX_UNHELD_PIECES * env.limits.piece_bytes as u64;
        (is_large && rows / 2 > held_rows.max(spec.capacity?.max_rows))
            .then(|| ShrinkStep::Hold(rows.saturating_mul(2)))
    }

    /// For a state that is [filled](super::fill), and so has no leader to log the step.
    pub(super) fn hold_outgrown(&mut self, env: &Env, out: &mut Outbox, table: TableId) {
        if let Some(step) = self.outgrown(env, table) {
            step.apply(table, &mut self.state.shrinkings);
            let (ticket, index) = (out.ticket(), self.state.updates);
            out.rows(self.shard, RowJob::Shrink { ticket, index, table, step });
        }
    }
}
