//! When a replica writes a [checkpoint](crate::transfer::Checkpoints), and the way of its pieces to the disk.

use embedps_protocol::NodeState;
use embedps_table::Piece;

use super::{Replica, Stage};
use crate::RowJob;
use crate::context::Context;
use crate::disk::{CheckpointHead, CheckpointOp, Ticket};
use crate::transfer::CheckpointStep;

impl Replica {
    pub(crate) fn is_checkpointing(&self) -> bool {
        self.checkpoints.draft_index().is_some()
    }

    pub(crate) fn has_failed_checkpoint(&self) -> bool {
        self.checkpoints.has_failed()
    }

    pub(crate) fn take_finished_checkpoint(&mut self) -> Option<CheckpointHead> {
        self.checkpoints.take_finished()
    }

    /// How much the node has written to its log since what this replica's checkpoint covers.
    pub(crate) fn uncovered_log_bytes(&self, cx: &Context) -> u64 {
        self.log_bytes_after(cx, self.checkpoints.covered())
    }

    /// About what is left to write until the next checkpoint is finished.
    pub(crate) fn unwritten_row_bytes(&self) -> u64 {
        self.row_bytes().saturating_sub(self.checkpoints.cut_bytes())
    }

    /// What is left of the next checkpoint, and the whole of it. Its sync counts as one more piece.
    pub(crate) fn checkpoint_work_bytes(&self, cx: &Context) -> (u64, u64) {
        let sync_bytes = cx.limits.piece_bytes as u64;
        (self.unwritten_row_bytes() + sync_bytes, self.row_bytes() + sync_bytes)
    }

    /// About what its finished checkpoint takes on the disk.
    pub(crate) fn checkpoint_bytes(&self) -> u64 {
        self.checkpoints.covered_bytes().unwrap_or(self.row_bytes())
    }

    /// If a checkpoint is due, the log it would free and how long ago the last was begun.
    pub(crate) fn checkpoint_due(
        &self,
        cx: &Context,
        due_log_bytes: u64,
    ) -> Option<(u64, std::time::Duration)> {
        let (covered, age) = (self.checkpoints.covered(), self.checkpoints.age(cx.now));
        let log_bytes = self.uncovered_log_bytes(cx);
        let due = self.machine.applied() > covered
            && (log_bytes > due_log_bytes || age >= cx.limits.checkpoint_period / 8);
        ((due || self.owes_checkpoint(cx))
            && self.is_established()
            && !self.checkpoints.is_backing_off(cx.now))
        .then_some((log_bytes, age))
    }

    /// Whether it is neither loading nor copying, nor taking over the rows of another, nor retiring.
    pub(super) fn is_established(&self) -> bool {
        matches!(self.stage, Stage::Whole | Stage::Joined { .. })
            && self.takeover.is_none()
            && !self.is_retiring()
    }

    /// It hurries if it is overdue. At the usual pace, tables that take turns could have every draft given up.
    pub(crate) fn begin_paced_checkpoint(&mut self, cx: &mut Context) {
        let is_overdue = self.checkpoints.is_overdue(cx.now, cx.limits.checkpoint_period);
        self.begin_draft(cx, !is_overdue);
        // Only `recover` reads it, without a log. A stop disowns every checkpoint that began before the last entry.
        if is_overdue && !self.durable {
            let ticket = cx.out.ticket();
            self.checkpoints.leave_out_empty_tables(ticket);
            cx.out.rows(self.shard, RowJob::ListFilled { ticket });
        }
        self.continue_checkpoint(cx);
    }

    /// Whether the replica would survive a restart. If not, it works towards that.
    ///
    /// In memory mode none would, but a learner needs a checkpoint all the same. The voter whose place it takes deletes
    /// its own, and `recover` must still find one. But a group that has lost a voter does not wait for a disk that has no room.
    pub(super) fn secure(&mut self, cx: &mut Context) -> bool {
        let is_excused = self.meta.members.is_voter(self.meta.id)
            || (self.checkpoints.has_failed() && self.has_lost_a_voter(cx));
        let secured = (!self.durable && is_excused) || self.checkpoints.covered() > 0;
        if !secured {
            self.begin_urgent_checkpoint(cx);
        }
        secured
    }

    fn has_lost_a_voter(&self, cx: &Context) -> bool {
        let Some(map) = cx.map.as_ref().filter(|map| map.settings.replicas > 1) else { return false };
        let is_alive = |node| map.nodes.get(node).is_none_or(|info| info.state != NodeState::Dead);
        let voters = self.meta.members.voters.iter().filter(|voter| is_alive(&voter.node));
        voters.count() < map.settings.replicas as usize
    }

    /// Whether its copy has all rows, and cannot end because its checkpoint has failed.
    pub(crate) fn lacks_room_for_copy(&self) -> bool {
        matches!(&self.stage, Stage::Copying(copy) if copy.is_exact(self.machine.applied()))
            && self.checkpoints.has_failed()
    }

    /// Works towards a checkpoint of all that is applied, as fast as the disk allows.
    pub(super) fn hurry_checkpoint(&mut self, cx: &mut Context) {
        if !self.checkpoints.is_hurrying_from(self.machine.applied())
            && !self.checkpoints.is_backing_off(cx.now)
        {
            self.disown_checkpoints(cx);
            self.begin_checkpoint(cx, false);
        }
    }

    /// Unless one is under way.
    pub(super) fn begin_urgent_checkpoint(&mut self, cx: &mut Context) {
        if !self.is_checkpointing() && !self.checkpoints.is_backing_off(cx.now) {
            self.begin_checkpoint(cx, false);
        }
    }

    fn begin_checkpoint(&mut self, cx: &mut Context, paced: bool) {
        self.begin_draft(cx, paced);
        self.continue_checkpoint(cx);
    }

    fn begin_draft(&mut self, cx: &mut Context, paced: bool) {
        let head = CheckpointHead {
            replica: self.meta.id,
            position: self.applied_position(),
            state: self.machine.state().encode(),
            cluster: cx.map.as_ref().map(|map| map.cluster),
        };
        cx.out.checkpoint(self.shard, CheckpointOp::Begin(head.clone()));
        self.checkpoints.begin(cx.now, head, paced);
        self.abandon_bloated_checkpoint(cx);
    }

    pub(super) fn continue_checkpoint(&mut self, cx: &mut Context) {
        let synced = self.view(cx).is_meta_synced().then_some(self.log().synced);
        match self.checkpoints.poll(cx.disk.checkpoint_credit_bytes > 0, synced, || cx.out.ticket()) {
            Some(CheckpointStep::Cut { ticket, from }) => {
                let max_bytes = cx.limits.piece_bytes;
                cx.out
                    .rows(self.shard, RowJob::Cut { ticket, from, stamp: self.machine.applied(), max_bytes });
            }
            // It replaces the one before. That is this replica's older one, or was left by a replica whose place a
            // majority or the operator has given to this one, and that this one no longer spares.
            Some(CheckpointStep::Finish { ticket }) => {
                cx.out.checkpoint(self.shard, CheckpointOp::Finish { ticket })
            }
            None => {}
        }
        if let Some(is_working) = self.checkpoints.is_working() {
            cx.disk.checkpoint_speed.note_work(cx.now, self.shard, is_working);
        }
    }

    pub(super) fn add_to_checkpoint(&mut self, cx: &mut Context, mut piece: Piece) {
        if let Some(to) = piece.table.and_then(|(id, _)| self.checkpoints.skips_to(id)) {
            cx.cover("checkpoint leaves out newer tables");
            piece = Piece { to, table: None, rows: Default::default(), ..piece };
        }
        if self.checkpoints.draft_index().is_some_and(|index| piece.stamp > index) {
            cx.cover("checkpoint taken under writes");
        }
        let ticket = cx.out.ticket();
        cx.disk.checkpoint_credit_bytes -= self.checkpoints.add(ticket, &piece);
        cx.disk.checkpoint_speed.count(piece.rows.len() as u64);
        cx.out.checkpoint(self.shard, CheckpointOp::Add { ticket, piece });
    }

    pub(crate) fn handle_written(&mut self, cx: &mut Context, ticket: Ticket, ok: bool) {
        if !self.checkpoints.is_writing(ticket) {
            return;
        }
        let rest_bytes = self.checkpoint_work_bytes(cx).0;
        if !ok {
            cx.cover("checkpoint failed");
            self.checkpoints.fail(cx.now + cx.limits.checkpoint_backoff);
        } else if self.checkpoints.handle_written(ticket) {
            cx.disk.checkpoint_speed.count(rest_bytes);
            tracing::debug!(shard = %self.shard, index = self.checkpoints.covered(), "checkpoint finished");
            cx.out.counters.checkpoints += 1;
        }
    }

    /// Call it when the rows have been measured. Where one table replaces another, a draft could come to hold both.
    pub(super) fn abandon_bloated_checkpoint(&mut self, cx: &mut Context) {
        let tables = self.machine.rows().counts().iter().filter_map(|&(id, rows)| {
            Some((id, rows * self.machine.state().tables.get(id)?.spec.row_memory_bytes()))
        });
        if self.checkpoints.is_bloated(tables, cx.limits.piece_bytes as u64) {
            cx.cover("checkpoint of tables that took turns given up");
            self.abandon_uncut_checkpoint(cx);
        }
    }

    /// Gives up the one that is being written, unless it has all its pieces.
    pub(super) fn abandon_uncut_checkpoint(&mut self, cx: &mut Context) {
        if self.checkpoints.abandon_if_uncut() {
            cx.out.checkpoint(self.shard, CheckpointOp::Abandon);
        }
    }

    /// The rows or the log are about to be replaced, so no checkpoint so far belongs to them.
    pub(super) fn disown_checkpoints(&mut self, cx: &mut Context) {
        if self.checkpoints.disown() {
            cx.out.checkpoint(self.shard, CheckpointOp::Abandon);
        }
    }
}
