//! Writing the shard to disk while pushes keep arriving: no pause, and no second copy of the rows.
//!
//! A checkpoint is the state as of the index at which it began, and then the rows piece by piece, each
//! stamped with the index at which it was cut. Replay starts at the first index, and the rows skip every
//! entry that their stamp already covers. So a checkpoint counts only once the log is synced up to its
//! newest stamp.

use embedps_protocol::Time;
use embedps_table::{Cursor, Piece};

use super::{Replica, Stage};
use crate::RowJob;
use crate::context::Context;
use crate::disk::{CheckpointHead, CheckpointOp, Ticket};

/// Pieces that may wait for the disk at once.
const MAX_PIECES_IN_FLIGHT: usize = 2;

pub(super) struct Checkpoints {
    draft: Option<Draft>,
    /// The index at which this replica's finished checkpoint began, or 0.
    covered: u64,
    last_begun: Time,
    retry_at: Time,
    pub(super) count: u64,
    /// For the node to collect.
    finished: Option<CheckpointHead>,
}

struct Draft {
    head: CheckpointHead,
    next: Cursor,
    newest_stamp: u64,
    cut_bytes: u64,
    cutting: Option<Ticket>,
    writing: Vec<Ticket>,
    finishing: bool,
    /// Whether it waits for the node's credit. One that a replica needs before it can serve does not.
    paced: bool,
}

impl Checkpoints {
    pub(super) fn new(covered: u64, now: Time) -> Self {
        Self { draft: None, covered, last_begun: now, retry_at: now, count: 0, finished: None }
    }

    /// The rows before this are in the checkpoint that is being written.
    pub(super) fn next(&self) -> Cursor {
        self.draft.as_ref().map_or(Cursor::START, |draft| draft.next)
    }

    pub(super) fn covered(&self) -> u64 {
        self.covered
    }
}

impl Replica {
    pub(crate) fn is_checkpointing(&self) -> bool {
        self.checkpoints.draft.is_some()
    }

    pub(crate) fn take_finished_checkpoint(&mut self) -> Option<CheckpointHead> {
        self.checkpoints.finished.take()
    }

    /// How much the node has written to its log since what this replica's checkpoint covers.
    pub(crate) fn uncovered_log_bytes(&self, cx: &Context) -> u64 {
        self.log_bytes_after(cx, self.checkpoints.covered)
    }

    /// About what is left to write until the next checkpoint is finished.
    pub(crate) fn unwritten_row_bytes(&self) -> u64 {
        self.row_bytes().saturating_sub(self.checkpoints.draft.as_ref().map_or(0, |draft| draft.cut_bytes))
    }

    /// If a checkpoint is due, the log it would free and how long ago the last was begun.
    pub(crate) fn checkpoint_due(
        &self,
        cx: &Context,
        due_log_bytes: u64,
    ) -> Option<(u64, std::time::Duration)> {
        let Checkpoints { covered, last_begun, retry_at, .. } = self.checkpoints;
        let (log_bytes, age) = (self.uncovered_log_bytes(cx), cx.now - last_begun);
        let due =
            self.applied > covered && (log_bytes > due_log_bytes || age >= cx.limits.checkpoint_period / 8);
        ((due || self.owes_checkpoint(cx)) && self.is_established() && cx.now >= retry_at)
            .then_some((log_bytes, age))
    }

    /// Whether it is neither loading nor copying, nor taking over the rows of another.
    pub(super) fn is_established(&self) -> bool {
        matches!(self.stage, Stage::Whole | Stage::Joined { .. }) && self.takeover.is_none()
    }

    pub(crate) fn begin_paced_checkpoint(&mut self, cx: &mut Context) {
        self.begin_checkpoint(cx, true);
    }

    /// Whether the replica would survive a restart. If not, it works towards that.
    pub(super) fn secure(&mut self, cx: &mut Context) -> bool {
        let secured = !self.durable || self.checkpoints.covered > 0;
        if !secured && !self.is_checkpointing() && cx.now >= self.checkpoints.retry_at {
            self.begin_checkpoint(cx, false);
        }
        secured
    }

    fn begin_checkpoint(&mut self, cx: &mut Context, paced: bool) {
        let head = CheckpointHead {
            replica: self.meta.id,
            position: self.applied_position(),
            state: self.state.encode(),
        };
        cx.checkpoint(self.shard, CheckpointOp::Begin(head.clone()));
        self.checkpoints.last_begun = cx.now;
        self.checkpoints.draft = Some(Draft {
            head,
            next: Cursor::START,
            newest_stamp: self.applied,
            cut_bytes: 0,
            cutting: None,
            writing: Vec::new(),
            finishing: false,
            paced,
        });
        self.continue_checkpoint(cx);
    }

    pub(super) fn continue_checkpoint(&mut self, cx: &mut Context) {
        let is_meta_synced = self.is_meta_synced(cx);
        let Some(draft) = self.checkpoints.draft.as_mut().filter(|draft| draft.cutting.is_none()) else {
            return;
        };
        if draft.next != Cursor::END {
            if draft.writing.len() < MAX_PIECES_IN_FLIGHT && (!draft.paced || cx.checkpoint_credit_bytes > 0)
            {
                let ticket = cx.ticket();
                draft.cutting = Some(ticket);
                let max_bytes = cx.limits.piece_bytes;
                cx.rows(self.shard, RowJob::Cut { ticket, from: draft.next, stamp: self.applied, max_bytes });
            }
        } else if draft.writing.is_empty() && is_meta_synced && self.engine.log().synced >= draft.newest_stamp
        {
            let ticket = cx.ticket();
            draft.writing.push(ticket);
            draft.finishing = true;
            cx.checkpoint(self.shard, CheckpointOp::Finish { ticket });
        }
    }

    pub(super) fn is_checkpoint_cut(&self, ticket: Ticket) -> bool {
        self.checkpoints.draft.as_ref().is_some_and(|draft| draft.cutting == Some(ticket))
    }

    pub(super) fn add_to_checkpoint(&mut self, cx: &mut Context, piece: Piece) {
        let Some(draft) = &mut self.checkpoints.draft else { return };
        if piece.stamp > draft.head.position.index {
            cx.cover("checkpoint taken under writes");
        }
        let ticket = cx.ticket();
        (draft.cutting, draft.next, draft.newest_stamp) = (None, piece.to, piece.stamp);
        draft.cut_bytes += piece.rows.len() as u64;
        draft.writing.push(ticket);
        cx.checkpoint_credit_bytes -= if draft.paced { piece.rows.len() as i64 } else { 0 };
        cx.checkpoint(self.shard, CheckpointOp::Add { ticket, piece });
    }

    pub(crate) fn handle_written(&mut self, cx: &mut Context, ticket: Ticket, ok: bool) {
        let checkpoints = &mut self.checkpoints;
        let Some(draft) = checkpoints.draft.as_mut().filter(|draft| draft.writing.contains(&ticket)) else {
            return;
        };
        draft.writing.retain(|writing| *writing != ticket);
        if !ok {
            cx.cover("checkpoint failed");
            checkpoints.draft = None;
            checkpoints.retry_at = cx.now + cx.limits.peer_patience;
        } else if let Some(Draft { head, .. }) = checkpoints.draft.take_if(|draft| draft.finishing) {
            tracing::debug!(shard = %self.shard, index = head.position.index, "checkpoint finished");
            cx.counters.checkpoints += 1;
            checkpoints.count += 1;
            checkpoints.covered = head.position.index;
            checkpoints.finished = Some(head);
        }
    }

    /// The rows or the log are about to be replaced, so no checkpoint so far belongs to them.
    pub(super) fn disown_checkpoints(&mut self, cx: &mut Context) {
        if self.checkpoints.draft.take().is_some() {
            cx.checkpoint(self.shard, CheckpointOp::Abandon);
        }
        self.checkpoints.covered = 0;
    }
}
