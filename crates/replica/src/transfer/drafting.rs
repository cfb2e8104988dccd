//! When a replica writes a [checkpoint](crate::transfer::Checkpoints), and the way of its pieces to the disk.

use embedps_protocol::ShardId;
use embedps_table::Piece;

use super::checkpoints::{CheckpointStep, MAX_PIECES_IN_FLIGHT};
use super::{Checkpoints, MAX_PIECE_SCALE, Transfers, room_for_piece};
use crate::RowJob;
use crate::context::Outbox;
use crate::disk::{CheckpointHead, CheckpointOp, Origin, Ticket};
use crate::view::View;

impl Checkpoints {
    pub(crate) fn is_under_way(&self) -> bool {
        self.draft_index().is_some()
    }

    /// About what is left to write until the next checkpoint is finished.
    pub(crate) fn unwritten_row_bytes(&self, view: &View) -> u64 {
        view.machine.rows().bytes().saturating_sub(self.cut_bytes())
    }

    /// What is left of the next checkpoint, and the whole of it. Its sync counts as one more piece.
    pub(crate) fn work_bytes(&self, view: &View) -> (u64, u64) {
        let sync_bytes = view.env.limits.piece_bytes as u64;
        (self.unwritten_row_bytes(view) + sync_bytes, view.machine.rows().bytes() + sync_bytes)
    }

    /// It hurries if it is overdue. At the usual pace, tables that take turns could have every draft given up.
    pub(crate) fn begin_paced(&mut self, view: &View, out: &mut Outbox, transfers: &mut Transfers) {
        let is_overdue = self.is_overdue(view.env.now, view.env.limits.checkpoint_period);
        self.begin_draft(view, out, !is_overdue);
        // Only `recover` reads it, without a log. A stop disowns every checkpoint that began before the last entry.
        if is_overdue && !view.is_durable {
            let ticket = out.ticket();
            self.leave_out_newer_rows(ticket);
            out.rows(view.shard(), RowJob::ListRows { ticket });
        }
        self.advance(view, out, transfers);
    }

    /// Whether the replica would survive a restart. If not, it works towards that.
    ///
    /// In memory mode none would, but a learner needs a checkpoint all the same. The voter whose place it takes deletes
    /// its own, and `recover` must still find one. But a group that has lost a voter does not wait for a disk that has no room.
    pub(crate) fn secure(&mut self, view: &View, out: &mut Outbox, transfers: &mut Transfers) -> bool {
        let is_excused =
            view.meta.members.is_voter(view.meta.id) || (self.has_failed() && has_lost_a_voter(view));
        let secured = (!view.is_durable && is_excused) || self.covered() > 0;
        if !secured {
            self.begin_urgently(view, out, transfers);
        }
        secured
    }

    /// Works towards a checkpoint of all that is applied, as fast as the disk allows.
    pub(crate) fn hurry(&mut self, view: &View, out: &mut Outbox, transfers: &mut Transfers) {
        if !self.is_hurrying_from(view.machine.applied()) && !self.is_backing_off(view.env.now) {
            self.disown_all(view.shard(), out);
            self.begin_now(view, out, transfers);
        }
    }

    /// Unless one is under way.
    pub(crate) fn begin_urgently(&mut self, view: &View, out: &mut Outbox, transfers: &mut Transfers) {
        if !self.is_under_way() && !self.is_backing_off(view.env.now) {
            self.begin_now(view, out, transfers);
        }
    }

    fn begin_now(&mut self, view: &View, out: &mut Outbox, transfers: &mut Transfers) {
        self.begin_draft(view, out, false);
        self.advance(view, out, transfers);
    }

    fn begin_draft(&mut self, view: &View, out: &mut Outbox, paced: bool) {
        let head = CheckpointHead {
            replica: view.meta.id,
            position: view.machine.applied_position(view.log()),
            state: view.machine.state().encode(),
            cluster: view.env.map.as_ref().map(|map| map.cluster),
            is_committed: !matches!(view.meta.origin, Origin::Retiring(_)),
            is_sealed: true,
            committed_updates: view.machine.committed_updates(),
            end: None,
        };
        out.checkpoint(view.shard(), CheckpointOp::Begin(head.clone()));
        self.begin(view.env.now, head, view.machine.state().tables.version, paced);
        self.abandon_if_bloated(view, out);
    }

    pub(crate) fn advance(&mut self, view: &View, out: &mut Outbox, transfers: &mut Transfers) {
        let may_finish = view.is_meta_synced() && !view.env.awaits_heirs.contains(&view.shard());
        let synced = may_finish.then_some(view.log().synced);
        let scale = if self.is_hurrying() { view.env.threads_per_shard().min(MAX_PIECE_SCALE) } else { 1 };
        let max_bytes = view.env.limits.piece_bytes * scale;
        let room = || room_for_piece(&transfers.checkpoint_room, view, MAX_PIECES_IN_FLIGHT * max_bytes);
        match self.poll(transfers.checkpoint_credit_bytes > 0, synced, room, || out.ticket()) {
            Some(CheckpointStep::Cut { ticket, from }) => {
                self.begin_cut(view);
                out.rows(
                    view.shard(),
                    RowJob::Cut { ticket, from, stamp: view.machine.applied(), max_bytes },
                );
            }
            // It replaces the one before. That is this replica's older one, or there is a proof that it may go.
            Some(CheckpointStep::Finish { ticket }) => {
                out.checkpoint(view.shard(), CheckpointOp::Finish { ticket })
            }
            None => {}
        }
        if let Some(is_working) = self.is_working() {
            transfers.checkpoint_speed.note_work(view.env.now, view.shard(), is_working);
        }
    }

    pub(crate) fn write_piece(
        &mut self,
        shard: ShardId,
        out: &mut Outbox,
        transfers: &mut Transfers,
        piece: Piece,
    ) {
        let had_table = piece.table.is_some();
        let Some(piece) = self.filter(piece) else { return out.cover("checkpoint leaves out newer rows") };
        if had_table && piece.table.is_none() {
            out.cover("checkpoint leaves out newer tables");
        }
        if self.draft_index().is_some_and(|index| piece.stamp > index) {
            out.cover("checkpoint taken under writes");
        }
        let ticket = out.ticket();
        transfers.checkpoint_credit_bytes -= self.add(ticket, &piece);
        transfers.checkpoint_speed.count(piece.rows.len() as u64);
        out.checkpoint(shard, CheckpointOp::Add { ticket, piece });
        if let Some((ticket, piece)) = self.seal(|| out.ticket()) {
            out.checkpoint(shard, CheckpointOp::Add { ticket, piece });
        }
    }

    pub(crate) fn finish_write(
        &mut self,
        view: &View,
        out: &mut Outbox,
        transfers: &mut Transfers,
        ticket: Ticket,
        ok: bool,
    ) {
        if !self.is_writing(ticket) {
            return;
        }
        let rest_bytes = self.work_bytes(view).0;
        if !ok {
            out.cover("checkpoint failed");
            self.fail(view.env.now + view.env.limits.checkpoint_backoff);
        } else if self.handle_written(ticket) {
            transfers.checkpoint_speed.count(rest_bytes);
            tracing::debug!(shard = %view.shard(), index = self.covered(), "checkpoint finished");
            out.counters.checkpoints += 1;
        }
    }

    /// Call it when the rows have been measured. Where one table replaces another, a draft could come to hold both.
    pub(crate) fn abandon_if_bloated(&mut self, view: &View, out: &mut Outbox) {
        self.note_rows(view.machine.rows().bytes());
        let tables = view.machine.rows().usage().iter().filter_map(|&(id, usage)| {
            Some((id, usage.rows * view.machine.state().tables.get(id)?.spec.row_memory_bytes()))
        });
        if self.is_bloated(tables, view.env.limits.piece_bytes as u64) {
            out.cover("checkpoint of tables that took turns given up");
            self.abandon_uncut(view.shard(), out);
        }
    }

    /// Gives up the one that is being written, unless it has all its pieces.
    pub(crate) fn abandon_uncut(&mut self, shard: ShardId, out: &mut Outbox) {
        if self.abandon_if_uncut() {
            out.checkpoint(shard, CheckpointOp::Abandon);
        }
    }

    /// The rows or the log are about to be replaced, so no checkpoint so far belongs to them.
    pub(crate) fn disown_all(&mut self, shard: ShardId, out: &mut Outbox) {
        if self.disown() {
            out.checkpoint(shard, CheckpointOp::Abandon);
        }
    }
}

fn has_lost_a_voter(view: &View) -> bool {
    let Some(map) = view.env.map.as_ref().filter(|map| map.settings.replicas > 1) else { return false };
    let is_alive = |node| map.nodes.get(node).is_none_or(|info| !info.is_given_up());
    let voters = view.meta.members.voters.iter().filter(|voter| is_alive(&voter.node));
    voters.count() < map.settings.replicas as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Output;
    use crate::testing::Scene;

    #[test]
    fn only_a_paced_checkpoint_waits_for_credit() {
        let mut scene = Scene::new();
        let (view, out, _) = scene.parts();
        let (mut checkpoints, mut transfers) =
            (Checkpoints::new(0, view.env.now), Transfers::new(&view.env.limits));
        checkpoints.begin_paced(&view, out, &mut transfers);
        assert!(matches!(out.outputs[..], [Output::Checkpoint(_, CheckpointOp::Begin(_))]));
        checkpoints.hurry(&view, out, &mut transfers);
        assert!(matches!(
            out.outputs[1..],
            [Output::Checkpoint(_, CheckpointOp::Abandon), _, Output::Rows(_, RowJob::Cut { stamp: 1, .. })]
        ));
    }
}
