//! Has the rows follow the [cuts](crate::read::Cuts) that snapshots take.

use embedps_protocol::{Answer, CutFate, CutStep, Decline, Position};
use embedps_table::Cursor;

use super::{Replica, Stage};
use crate::RowJob;
use crate::asker::Asker;
use crate::context::Context;
use crate::disk::Ticket;
use crate::push::Outcome;

impl Replica {
    pub(super) fn apply_cut(&mut self, cx: &mut Context, position: Position, step: &CutStep) -> Outcome {
        if let CutStep::Take { key, .. } = step
            && let Some(earlier) = self.cuts.position_of(*key)
        {
            let claim = cx.sign(self.shard, self.claim_at(earlier));
            return Outcome::Other(Answer::Saved { claim, credit_bytes: 0 });
        }
        match *step {
            // Before that, some rows may be ahead of this entry, or missing.
            CutStep::Take { key, ref tables } if matches!(self.stage, Stage::Joined { .. }) => {
                let writers = self.state.writers.after("").collect();
                if let Some(ended) = self.cuts.take(cx.now, key, position, writers) {
                    self.thaw(cx, ended, Cursor::END);
                }
                let room = cx.memory.cut_room.clone();
                cx.out
                    .rows(self.shard, RowJob::Freeze { index: position.index, tables: tables.clone(), room });
                self.row_work.note_changed_rows();
            }
            CutStep::Take { .. } => {}
            CutStep::Advance { key, to } => {
                if let Some(index) = self.cuts.advance(cx.now, key, to) {
                    self.thaw(cx, index, to);
                }
            }
        }
        Outcome::Saved
    }

    pub(crate) fn read_cut_writers(
        &self,
        cx: &mut Context,
        asker: Asker,
        (key, index): (u64, u64),
        skip: u32,
    ) {
        if !self.may_show(cx, self.last_visible.min(index)) {
            return self.respond(cx, asker, Err(Decline::Behind));
        }
        let why_not = |fate| if self.applied < index { Decline::Behind } else { Decline::NoCut(fate) };
        self.respond(
            cx,
            asker,
            self.cuts.writers(key, index, skip as usize).map(Answer::Writers).map_err(why_not),
        );
    }

    /// At each tick.
    pub(super) fn end_silent_cuts(&mut self, cx: &mut Context) {
        let Some(lease) = cx.map.as_ref().map(|map| map.settings.lease()) else { return };
        for index in self.cuts.end_silent(cx.now, lease) {
            tracing::warn!(shard = %self.shard, ?lease, "giving up a snapshot whose writer is silent");
            self.thaw(cx, index, Cursor::END);
        }
    }

    /// The bytes and the index of each cut.
    pub(crate) fn cut_sizes(&self) -> impl Iterator<Item = (u64, u64)> {
        self.cuts.sizes()
    }

    pub(crate) fn end_cut_for_room(&mut self, cx: &mut Context, index: u64) {
        if self.cuts.end_for_room(index) {
            tracing::warn!(shard = %self.shard, "giving up a snapshot, whose old rows take too much memory");
            self.thaw(cx, index, Cursor::END);
        }
    }

    /// The rows have lost the cut since they were last measured.
    pub(super) fn handle_lost_scan(&mut self, cx: &mut Context, ticket: Ticket) {
        if let Some((asker, _room)) = self.pulls.finish_gathering(ticket) {
            self.respond(cx, asker, Err(Decline::NoCut(CutFate::OutOfRoom)));
        }
    }

    fn thaw(&mut self, cx: &mut Context, index: u64, to: Cursor) {
        cx.out.rows(self.shard, RowJob::Thaw { index, to });
        self.row_work.note_changed_rows();
    }
}
