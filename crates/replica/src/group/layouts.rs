//! What starts over when a table's layout changes: a copy that is in the middle of that table, a checkpoint that is not through with it,
//! and a split.

use std::collections::BTreeSet;

use embedps_protocol::{Command, Entry, Level};
use embedps_table::{ShrinkStep, TableId};

use super::Replica;
use crate::context::Context;
use crate::stage::Stage;

impl Replica {
    /// See [`Event::NewLayouts`](crate::machine::Event::NewLayouts).
    pub(super) fn follow_layouts(&mut self, cx: &mut Context, entry: &Entry, tables: &[TableId]) {
        self.checkpoints.follow_layouts(tables);
        let mut culprits = BTreeSet::from_iter(self.checkpoints.torn_table());
        // Without a log, `recover` holds the rows to the lifetimes in the checkpoint's head, which would evict rows and forget counts
        // that a later one keeps. A shrinking keeps nothing more than before.
        if !matches!(entry.command, Command::Shrink(..)) {
            culprits.extend(tables.iter().filter(|table| self.checkpoints.awaits_rows_of(**table)));
        }
        // A program of level 1 reads no piece with another layout than its checkpoint's head gives.
        if !culprits.is_empty() || self.machine.state().level() < Level::SECOND {
            self.checkpoints.abandon_uncut(self.shard, &mut cx.out);
        }
        // The rounds of a shrinking are few, and must not keep its user from calling it off.
        let is_setback = !matches!(entry.command, Command::Shrink(_, ShrinkStep::Advance(_)));
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.giving.is_filling()) {
            leader.giving.end_run(&mut cx.out, self.shard);
            if is_setback {
                tables.iter().for_each(|table| leader.giving.setbacks.count(cx.now, *table));
            }
        }
        if let Stage::Copying(copy) = &self.stage
            && let Some(table) = copy.intake().and_then(|it| it.table_parted_by(entry.position.index))
            && tables.contains(&table)
        {
            self.restart_copy(cx);
            culprits.insert(table);
        }
        if is_setback {
            culprits.into_iter().for_each(|table| self.setbacks.count(cx.now, table));
        }
    }

    /// Where a piece ends is known only once it is cut, and its table may have been altered meanwhile.
    pub(super) fn abandon_torn_draft(&mut self, cx: &mut Context) {
        if let Some(table) = self.checkpoints.torn_table() {
            self.checkpoints.abandon_uncut(self.shard, &mut cx.out);
            self.setbacks.count(cx.now, table);
        }
    }

    /// No piece so far goes with those to come.
    pub(super) fn restart_transfers(&mut self, cx: &mut Context) {
        self.checkpoints.abandon_uncut(self.shard, &mut cx.out);
        self.leader.iter_mut().for_each(|leader| leader.giving.end_run(&mut cx.out, self.shard));
        if !self.is_whole() {
            self.restart_copy(cx);
        }
    }

    pub(super) fn tick_setbacks(&mut self, cx: &Context) {
        // A copy that starts over takes no pieces while it waits for its turn.
        let has_work = !self.is_whole()
            || self.checkpoints.is_hurrying()
            || self.checkpoints.is_overdue(cx.now, cx.limits.checkpoint_period)
            || (self.checkpoints.is_owed() && cx.disk.log_full);
        self.setbacks.tick(cx.now, has_work);
        self.leader.iter_mut().for_each(|leader| leader.giving.tick_setbacks(cx.now));
    }

    /// See [`Setbacks`](crate::transfer::Setbacks).
    pub(crate) fn pinned_tables(&self) -> impl Iterator<Item = TableId> {
        let for_split = self.leader.iter().flat_map(|leader| leader.giving.setbacks.pinned_tables());
        self.setbacks.pinned_tables().chain(for_split)
    }
}
