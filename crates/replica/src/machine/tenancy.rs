//! What the steps of a [split](crate::split) do to the state and to the rows.

use bytes::Bytes;
use embedps_protocol::{
    Answer, Bequest, Entry, HashRange, Holder, Loss, Position, ShardId, SplitStep, Tenancy,
};
use embedps_table::TableSet;

use super::apply::Step;
use super::state::{marked, take_marked};
use super::{Event, Machine, State};
use crate::context::{Env, Outbox};
use crate::push::Outcome;
use crate::split::chores::CleanupBudget;
use crate::{RowJob, SplitJob};

impl State {
    /// All that a child inherits besides the tables and the rows.
    pub(crate) fn encode_heritage(&self, parent: ShardId) -> Bytes {
        let heritage = (
            marked(self.sessions.teams()),
            self.level,
            &self.sessions,
            &self.writers,
            self.age_s,
            self.kept_until_s,
            &self.holds,
            self.writers.additions(),
            self.ancestors.with(parent, &self.members.history, &self.lineage),
            self.encode_additions(),
        );
        postcard::to_stdvec(&heritage).expect("a Vec accepts every state").into()
    }

    pub(super) fn inherit(&mut self, heritage: &[u8]) -> Option<()> {
        let (teams, heritage) = take_marked(heritage)?;
        let (level, mut rest);
        ((level, self.sessions, self.writers, self.age_s, self.kept_until_s), rest) =
            postcard::take_from_bytes(heritage).ok()?;
        // Some stored logs have none.
        (self.holds, self.load_marks) = Default::default();
        if !rest.is_empty() {
            (self.holds, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            let additions: Option<_>;
            ((additions, self.ancestors), rest) = postcard::take_from_bytes(rest).ok()?;
            self.take_additions(rest)?;
            additions.into_iter().for_each(|it| self.writers.set_additions(it));
        }
        self.level = self.level.max(level);
        // The parent may be at an earlier level.
        self.raise_level(self.level);
        self.sessions.set_teams(teams);
        Some(())
    }
}

impl Machine {
    pub(crate) fn tenancy(&self, env: &Env) -> Option<Tenancy> {
        self.state.tenancy(self.shard, env.map.as_deref())
    }

    /// No later entry has changed the tenancy, other than by bequests that leave a child as whole as it was.
    pub(crate) fn tenancy_index(&self) -> u64 {
        self.tenancy_index
    }

    pub(crate) fn opened_index(&self) -> u64 {
        self.opened_index
    }

    /// Before the rows of a child's first replica are reset.
    pub(crate) fn begin_as_child(&mut self, tenancy: Tenancy) {
        self.state.tenancy = Some(tenancy);
    }

    /// For `recover`, in a replica that has yet to found its history. It then owns this range, with those of its rows that it
    /// has, even ceded ones. It renounces every child so far, since the catalog may have its lost word for that.
    pub(crate) fn impose_range(&mut self, env: &Env, out: &mut Outbox, range: HashRange) {
        let next_child = ShardId(env.map.as_ref().map_or(0, |map| map.shards.len() as u32));
        if matches!(self.tenancy(env), Some(Tenancy::Filling { ready: None, .. })) {
            self.state.ancestors = Default::default();
        }
        if self.tenancy(env).and_then(Tenancy::range).is_some_and(|own| own.first < range.first) {
            self.state.forget_origin();
        }
        let ceded = match self.tenancy(env) {
            Some(Tenancy::Owns { range: own, ceded, .. }) if own == range => ceded,
            _ => {
                self.narrow(out, range);
                None
            }
        };
        self.state.tenancy = Some(Tenancy::Owns { range, ceded, next_child });
    }

    pub(super) fn narrow(&mut self, out: &mut Outbox, range: HashRange) {
        let ticket = out.ticket();
        self.rows.begin_applying(ticket, 0);
        out.rows(
            self.shard,
            RowJob::Split(SplitJob::Narrow { ticket, index: self.applied, portion: range.into() }),
        );
    }

    /// `previous` is the entry before.
    pub(super) fn apply_split(
        &mut self,
        step: &mut Step,
        entry: &Entry,
        split: &SplitStep,
        previous: Position,
    ) -> Outcome {
        let old = self.tenancy(step.env).unwrap_or(Tenancy::Cancelled);
        let new = old.take(split, previous).filter(|_| self.inherit(step, entry, split).is_some());
        if let Some(new) = new {
            self.state.tenancy = Some(new);
            self.state.updates += 1;
            if !matches!((old, new), (Tenancy::Filling { is_whole: true, .. }, Tenancy::Filling { .. })) {
                self.tenancy_index = self.applied;
            }
            if matches!(split, SplitStep::Open { .. }) {
                self.opened_index = self.applied;
            }
            if let Some(range) = new.range().filter(|it| Some(*it) != old.range()) {
                self.narrow(step.out, range);
                self.last_visible = self.applied;
                step.event = Some(Event::NewRange { old: old.range() });
            }
        } else if matches!(split, SplitStep::Open { .. }) && old.range().is_none() {
            // Its parent has ceded on a word that it has since lost, or that `recover` has taken back.
            step.out.cover("split: a child cannot open");
            step.event =
                Some(Event::Halt(Loss { claim: self.state.members.claim(), holder: Holder::Parent }));
        }
        Outcome::Other(Answer::Tenancy(new.unwrap_or(old).into()))
    }

    /// `None` if it is a bequest that cannot be read.
    fn inherit(&mut self, step: &mut Step, entry: &Entry, split: &SplitStep) -> Option<()> {
        let SplitStep::Inherit(serial, bequest) = split else { return Some(()) };
        match bequest {
            Bequest::Tables(claim, all) if serial.number == 0 => {
                let mut tables = TableSet::default();
                tables.apply(all);
                self.apply_tables(step, entry, &self.state.tables.changes_to(&tables), *claim);
            }
            Bequest::Tables(claim, changes) => self.apply_tables(step, entry, changes, *claim),
            Bequest::Rows { .. } => {
                let (ticket, payload) = (self.begin_applying(step, entry), entry.payload.clone());
                step.out.rows(
                    self.shard,
                    RowJob::Split(SplitJob::FlowIn { ticket, index: self.applied, payload }),
                );
            }
            Bequest::State { .. } => {
                self.state.inherit(&entry.payload)?;
                step.out.rows(self.shard, RowJob::Age(self.state.age_s));
            }
        }
        Some(())
    }

    /// At each tick, so that the rows take no pause when the shard cedes.
    pub(crate) fn prepare_to_cede(&self, env: &Env, out: &mut Outbox, chores: &mut CleanupBudget) {
        let pending = env.map.as_ref().and_then(|map| map.ranges.child_of(self.shard));
        if let Some(kept) = pending.and_then(|(_, end)| self.tenancy(env)?.range()?.without(end)) {
            out.rows(
                self.shard,
                RowJob::Split(SplitJob::Foresee { portion: kept.into(), max_bytes: chores.take_bytes(env) }),
            );
        }
    }

    /// At each tick. Once the map on the disk shows that the children serve, it frees some of the ceded rows, and returns true.
    pub(crate) fn purge(&mut self, env: &Env, out: &mut Outbox, chores: &mut CleanupBudget) -> bool {
        let is_recorded = || {
            env.map.as_ref().and_then(|map| map.ranges.of(self.shard))
                == self.tenancy(env).and_then(Tenancy::range)
        };
        let is_due =
            self.rows.ceded_rows() > 0 && self.rows.is_measured() && env.is_map_synced && is_recorded();
        if is_due {
            out.cover("split: ceded rows are freed");
            let ticket = out.ticket();
            self.rows.begin_applying(ticket, 0);
            out.rows(
                self.shard,
                RowJob::Split(SplitJob::Purge { ticket, max_bytes: chores.take_bytes(env) }),
            );
        }
        is_due
    }
}
