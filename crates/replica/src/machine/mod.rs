//! The state machine: the [`State`] that the log decides, and the jobs by which the rows follow it.
//!
//! It knows nothing of Raft, leaders or peers. It takes committed entries from a log ([`apply`]), puts jobs for the rows into
//! the outbox, and tells its replica what came of each entry. Others may read the state, but only this changes it.

mod additions;
mod ancestors;
mod ancestry;
mod apply;
mod cuts;
mod edit_keys;
mod expiry;
mod fill;
mod freezing;
#[cfg(test)]
mod golden;
mod load_marks;
mod map_changes;
mod outgrowth;
mod room;
mod row_work;
mod state;
mod tenancy;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use embedps_protocol::codec::list_bytes;
use embedps_protocol::{ClusterMap, Level, Membership, Position, ShardId, Tenancy, Time, WriterOp};
use embedps_table::{Portion, ShrinkStep, TableId};

pub(crate) use self::apply::{Applied, Event, Host};
use self::cuts::Cuts;
pub(crate) use self::room::RowGrowth;
use self::row_work::RowWork;
pub use self::state::lineage_in;
pub(crate) use self::state::{
    State, ancestry_in, describe_checkpoint, map_in, range_in, tables_in, tenancy_in, with_tenancy_of,
};
use crate::consensus::Log;
use crate::context::{Env, Outbox};
use crate::disk::Ticket;
use crate::memory::Promise;
use crate::push::sessions::Sessions;
use crate::{Limits, RowJob, RowResult, SplitJob};

pub(crate) struct Machine {
    shard: ShardId,
    state: State,
    applied: u64,
    last_visible: u64,
    tenancy_index: u64,
    /// Of the entry that opened it as a child, if this replica has applied that.
    opened_index: u64,
    /// The updates that it had when it was loaded or retired. It then also applies entries that may never have been committed.
    committed_updates: u64,
    /// What `applied` was at each tick of the last election timeout.
    applied_lately: VecDeque<u64>,
    rows: RowWork,
    cuts: Cuts,
    promise: Promise,
    /// Of the entry after `applied`.
    next_weight: RowGrowth,
    /// Since when that entry, or the next piece of its checkpoint, has waited for memory.
    short_of_room_since: Option<Time>,
}

impl Machine {
    pub(crate) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            state: State::default(),
            applied: 0,
            last_visible: 0,
            tenancy_index: 0,
            opened_index: 0,
            committed_updates: 0,
            applied_lately: VecDeque::new(),
            rows: RowWork::default(),
            cuts: Cuts::default(),
            promise: Promise::default(),
            next_weight: RowGrowth::Unknown,
            short_of_room_since: None,
        }
    }

    pub(crate) fn state(&self) -> &State {
        &self.state
    }

    /// As of the applied entry. Raft counts by these.
    pub(crate) fn members(&self) -> &Membership {
        &self.state.members
    }

    pub(crate) fn rows(&self) -> &RowWork {
        &self.rows
    }

    pub(crate) fn cuts(&self) -> &Cuts {
        &self.cuts
    }

    /// The last entry applied to the state and handed to the rows.
    pub(crate) fn applied(&self) -> u64 {
        self.applied
    }

    /// What that was an election timeout ago, or at the first tick.
    pub(crate) fn applied_earlier(&self) -> Option<u64> {
        self.applied_lately.front().copied()
    }

    /// For how many ticks it has been beyond that entry, up to an election timeout.
    pub(crate) fn ticks_beyond(&self, index: u64) -> usize {
        self.applied_lately.iter().rev().take_while(|it| **it > index).count()
    }

    /// No applied entry after this one has changed what clients see.
    pub(crate) fn last_visible(&self) -> u64 {
        self.last_visible
    }

    pub(crate) fn tick(&mut self, limits: &Limits) {
        if self.applied_lately.len() > limits.election_ticks {
            self.applied_lately.pop_front();
        }
        self.applied_lately.push_back(self.applied);
    }

    /// Goes on from the state of a checkpoint or a copy, or from none. [`Self::reset_rows`] must follow.
    pub(crate) fn replace(&mut self, state: State, applied: u64) {
        (self.state, self.applied, self.tenancy_index) = (state, applied, applied);
        (self.opened_index, self.committed_updates) = (0, 0);
    }

    /// How many leaders the state remembers.
    pub(crate) fn max_reigns(&self, limits: &Limits) -> usize {
        const AT_LEVEL_1: usize = 1024;
        if self.state.level() > Level::FIRST { limits.reigns } else { limits.reigns.min(AT_LEVEL_1) }
    }

    pub(crate) fn committed_updates(&self) -> u64 {
        self.committed_updates
    }

    pub(crate) fn note_committed_updates(&mut self, updates: u64) {
        self.committed_updates = updates;
    }

    /// Begins a history at `position`, with the rows that it has. The catalog's begins with a `map`.
    pub(crate) fn found(
        &mut self,
        limits: &Limits,
        position: Position,
        members: Membership,
        map: Option<Arc<ClusterMap>>,
    ) {
        // A session cannot tell which of its pushes were lost, so each must learn that they are in doubt.
        self.state.sessions = Sessions::default();
        self.state.writers.fence_all(position.index);
        // The new map may have undone any swap.
        self.state.edit_keys = edit_keys::EditKeys::default();
        map.iter().for_each(|map| self.state.former_nodes.catch_up_with(map));
        self.state.map = map.or(self.state.map.take());
        self.state.note_founding(position.index);
        self.state.lineage.extend(position, self.max_reigns(limits));
        (self.state.last_update, self.state.updated_reign) = (None, None);
        (self.state.members, self.applied) = (members, position.index);
    }

    /// Takes the result of a job that it has given to the rows itself.
    pub(crate) fn handle_rows(&mut self, ticket: Ticket, result: RowResult) {
        match result {
            RowResult::Applied => self.rows.handle_applied(ticket),
            RowResult::Digest(digest) => self.rows.handle_digest(ticket, digest),
            RowResult::Weighed(growth) => self.next_weight.hear(ticket, growth),
            RowResult::Measured {
                bytes,
                staged_bytes,
                largest_crowd,
                ceded_rows,
                has_chores,
                change_bytes,
                tables,
            } => {
                let crowd = (largest_crowd, !self.cuts.is_empty());
                if has_chores {
                    self.rows.note_changed_rows();
                }
                self.rows.note_ceded_rows(ceded_rows);
                self.rows.handle_measured(ticket, (bytes, staged_bytes), crowd, change_bytes, tables);
            }
            _ => {}
        }
    }

    /// Another part has given the rows a job that changes their size.
    pub(crate) fn note_changed_rows(&mut self) {
        self.rows.note_changed_rows();
    }

    /// Drops all rows. Unless they are `whole`, the pieces of a copy or a checkpoint follow.
    pub(crate) fn reset_rows(&mut self, env: &Env, out: &mut Outbox, whole: bool) {
        let (seed, tenancy) = (env.map.as_ref().map_or(0, |map| map.seed), self.tenancy(env));
        let portion = match tenancy {
            // A child keeps its parent's pools until it opens, since the heats of its rows go by their clocks.
            Some(Tenancy::Owns { range, .. } | Tenancy::Filling { parent_range: range, .. }) => range.into(),
            Some(Tenancy::Cancelled) | None => Portion::NONE,
        };
        (self.cuts, self.next_weight, self.short_of_room_since) = Default::default();
        self.last_visible = self.applied;
        out.rows(self.shard, RowJob::Reset { seed, portion, whole });
        if let Some(Tenancy::Filling { range, .. }) = tenancy {
            out.rows(self.shard, RowJob::Split(SplitJob::ReserveFor(range.into())));
        } else if let Some(range) = self.state.tenancy.and_then(Tenancy::range) {
            self.narrow(out, range);
        }
        out.rows(self.shard, RowJob::Tables((*self.state.tables).clone()));
        out.rows(self.shard, RowJob::Age(self.state.age_s));
        for (&table, &shrinking) in &self.state.shrinkings {
            let (ticket, step) = (out.ticket(), ShrinkStep::Advance(shrinking));
            out.rows(self.shard, RowJob::Shrink { ticket, index: 0, table, step });
        }
        self.rows.note_changed_tables();
        self.rows.note_changed_rows();
    }

    pub(crate) fn measure_rows(&mut self, env: &Env, out: &mut Outbox) {
        if let Some(ticket) =
            self.rows.measure(self.applied, || list_bytes(&self.state.tables.tables), || out.ticket())
        {
            out.rows(self.shard, RowJob::Measure { ticket, node_bytes: env.limits.row_bytes });
        }
    }

    /// See [`crate::push::writers::Writers::room_bytes`].
    pub(crate) fn writer_room_bytes(&self, op: &WriterOp, session_bytes: usize) -> u32 {
        self.state.writers.room_bytes(op, session_bytes, &self.state.tables)
    }

    /// What the replica holds besides its rows and its log.
    pub(crate) fn state_bytes(&self) -> u64 {
        (self.state.sessions.memory_bytes()
            + self.state.writers.memory_bytes()
            + self.state.lineage.memory_bytes()
            + self.rows.table_bytes()) as u64
    }

    /// That, its rows, and what is reserved for more of them.
    pub(crate) fn counted_bytes(&self) -> u64 {
        self.state_bytes() + self.rows.bytes() + self.rows.reserved_bytes()
    }

    /// The last table that a restore has staged here, and its key.
    pub(crate) fn staged_restore(&self) -> Option<(TableId, u64)> {
        self.state.tables.tables.iter().rev().find_map(|table| Some((table.id, table.staged?)))
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.shard
    }

    pub(crate) fn applied_position(&self, log: &Log) -> Position {
        log.position(self.applied).expect("the log reaches back to the applied entry")
    }
}
