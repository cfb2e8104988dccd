//! What each entry does to the state and to the rows.
//!
//! The result depends on the entry and the state alone, never on a row, a clock or the node. So a replica
//! whose rows are still arriving reaches the same verdicts as every other.

use std::borrow::Cow;
use std::sync::Arc;

use embedps_protocol::{
    Answer, Change, Claim, Command, Entry, HashRange, History, HistoryAge, Level, Loss, Position, PushTag,
    Refusal, SessionId, ShardId, Team, WriterTag,
};
use embedps_table::{Cursor, Table, TableChanges, TableId, batch, mix};

use super::Machine;
use crate::RowJob;
use crate::consensus::{Log, is_sound};
use crate::context::{Env, Outbox};
use crate::disk::Ticket;
use crate::memory::Memory;
use crate::push::Outcome;
use crate::push::sessions::{Intent, Verdict};

/// What the machine must know of its replica. It bears on answers, cuts and digests, but never on the state or the rows.
pub(crate) struct Host<'a> {
    pub(crate) commit: u64,
    pub(crate) history: &'a History,
    pub(crate) history_age: HistoryAge,
    /// Until the replica joins its group, some rows may be ahead of the applied entry, or missing.
    pub(crate) is_exact: bool,
}

pub(crate) struct Applied {
    pub(crate) entry: Entry,
    pub(crate) outcome: Outcome,
    pub(crate) event: Option<Event>,
}

/// What the replica must act on before the next entry is applied.
#[derive(Debug, PartialEq)]
pub(crate) enum Event {
    Pushed {
        rows: u64,
    },
    NewMembers,
    /// These tables' pieces from after the entry do not go with their pieces from before it.
    NewLayouts(Vec<TableId>),
    /// No piece from after the entry goes with a state or pieces from before it. `recover` has brought a table back, whose pieces
    /// would pass for those of a dropped one.
    RevivedTable,
    /// Likewise, because the shard has ceded a part of the `old` range, or is a child that has opened.
    NewRange {
        old: Option<HashRange>,
    },
    Halt(Loss),
}

/// The application of one entry.
pub(super) struct Step<'a> {
    pub(super) env: &'a Env,
    pub(super) out: &'a mut Outbox,
    pub(super) memory: &'a Memory,
    pub(super) host: &'a Host<'a>,
    log: &'a mut Log,
    pub(super) event: Option<Event>,
}

impl Machine {
    /// Applies the next entry if it is committed, the rows keep up, and there is memory for it.
    pub(crate) fn apply_next(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        memory: &mut Memory,
        log: &mut Log,
        host: &Host,
    ) -> Option<Applied> {
        if self.applied >= host.commit {
            return None;
        }
        if self.rows.applying_bytes() >= env.limits.apply_bytes * env.threads_per_shard() {
            out.rows_lagged_in = Some(env.ticks);
            return None;
        }
        let entry = log.get(self.applied + 1)?.clone();
        if !self.take_room_for_entry(env, out, memory, &entry) {
            return None;
        }
        self.applied += 1;
        let previous = self.state.lineage.last();
        let before = self.state.last_update.unwrap_or(previous);
        self.state.last_update = Some(if self.is_update(&entry.command) { entry.position } else { before });
        self.state.note_entry(entry.position.index, entry.command.is_update());
        self.state.lineage.extend(entry.position, self.max_reigns(&env.limits));
        if self.shard != ShardId::CATALOG && entry.command.is_update() {
            self.state.updated_reign = Some(self.state.lineage.start_of_last_reign());
        }
        if is_visible(&entry.command) {
            self.last_visible = self.applied;
        }
        let mut step = Step { env, out, memory, host, log, event: None };
        let outcome = self.apply(&mut step, &entry, previous);
        Some(Applied { entry, outcome, event: step.event })
    }

    /// Of an entry that has yet to be applied.
    pub(crate) fn is_update(&self, command: &Command) -> bool {
        match command {
            Command::Members { voters, .. } => {
                voters.iter().any(|voter| !self.state.members.is_voter(voter.id))
            }
            _ => command.is_update(),
        }
    }

    fn apply(&mut self, step: &mut Step, entry: &Entry, previous: Position) -> Outcome {
        let index = entry.position.index;
        match &entry.command {
            Command::Noop => return Outcome::Saved,
            Command::KeepAll => self.state.keep_all(),
            Command::KeepTables(tables) => self.state.keep_tables(tables),
            &Command::Sweep(sweep) => self.apply_sweep(step, entry, sweep, 0, &[]),
            Command::LaggingSweep { sweep, lag_s, table_lags_s } => {
                self.apply_sweep(step, entry, *sweep, *lag_s, table_lags_s)
            }
            &Command::Shrink(table, shrink) => {
                step.out.cover("a table shrinks by a step");
                let is_new = shrink.apply(table, &mut self.state.shrinkings);
                step.event = is_new.then(|| Event::NewLayouts(vec![table]));
                let ticket = self.begin_applying(step, entry);
                step.out.rows(self.shard, RowJob::Shrink { ticket, index, table, step: shrink });
            }
            Command::Push(tag) => return self.apply_push(step, entry, tag, Intent::Apply),
            Command::Write(tag, writer) => return self.apply_write(step, entry, tag, writer),
            Command::Refuse(tag, refusal) => return self.apply_refusal(step, entry, tag, refusal),
            Command::Repeat(tag) => return self.apply_push(step, entry, tag, Intent::Repeat),
            Command::OpenSession { key, max_sessions, max_refusal_bytes } => {
                self.state.sessions.limit_refusals(*max_refusal_bytes);
                let session = SessionId { index, key: *key };
                if self.state.sessions.open(
                    session,
                    Team::from_payload(&entry.payload),
                    *max_sessions as usize,
                ) {
                    step.out.cover("session evicted");
                }
                return Outcome::Other(Answer::Session(session));
            }
            Command::CloseSession(session) => self.state.sessions.close(*session),
            Command::Writers { op, max_bytes } => {
                let page = self.state.writers.apply_at(self.state.level, index, op, *max_bytes);
                return Outcome::Other(page.map_or_else(Answer::Refused, Answer::Writers));
            }
            Command::Level(level) => self.state.raise_level(*level),
            Command::Loaded(tables) => {
                self.state.load_marks.iter_mut().for_each(|it| it.loaded.extend(tables))
            }
            Command::LoadsMissing(tables) => {
                self.state.load_marks.iter_mut().for_each(|it| it.note_missing(tables))
            }
            Command::GapsAccepted(tables) => {
                self.state.load_marks.iter_mut().for_each(|it| it.accept_gaps(tables))
            }
            Command::ForgetStrays => self.state.writers.forget_strays(&self.state.tables),
            Command::Tables(changes) => self.apply_tables(step, entry, changes, None),
            Command::TablesOf(claim, changes) => self.apply_tables(step, entry, changes, Some(**claim)),
            Command::Members { .. } => self.apply_members(step),
            Command::Digest(from) => {
                self.take_digest(step, *from);
                return Outcome::Saved;
            }
            Command::Cut(cut) => return self.apply_cut(step, entry, cut),
            Command::Catalog(changes) => {
                return Outcome::Other(self.apply_catalog(step, entry.position, changes));
            }
            Command::AddTables(change) => {
                return Outcome::Other(self.add_tables(step, entry, change));
            }
            Command::KeyedEdit(edit) => return Outcome::Other(self.apply_keyed_edit(step, entry, edit)),
            Command::CreateTables(tables) => return Outcome::Other(self.create_tables(step, entry, tables)),
            Command::Record(reports) => {
                reports.iter().for_each(|(shard, progress)| self.state.records.update(*shard, progress));
            }
            Command::Split(split) => return self.apply_split(step, entry, split, previous),
            Command::Halt(loss) => step.event = Some(Event::Halt(loss.clone())),
        }
        Outcome::Other(Answer::Done)
    }

    /// The entry's payload only keeps rows from expiring.
    fn apply_refusal(&mut self, step: &mut Step, entry: &Entry, tag: &PushTag, refusal: &Refusal) -> Outcome {
        if !entry.payload.is_empty() {
            let (ticket, kept) = (self.begin_applying(step, entry), entry.payload.clone());
            step.out.rows(self.shard, RowJob::Apply { ticket, index: entry.position.index, batch: kept });
        }
        self.apply_push(step, entry, tag, Intent::Refuse(refusal))
    }

    /// The writer's verdict says what is left of the entry, and the session's whether it is new.
    fn apply_write(&mut self, step: &mut Step, entry: &Entry, tag: &PushTag, writer: &WriterTag) -> Outcome {
        let verdict = self.state.writers.judge(writer);
        let is_skipped = |table| verdict.as_ref().map_or(true, |held| held.contains(&table));
        let mut left = Cow::Borrowed(entry);
        if batch::sections(&entry.payload).flatten().any(|section| is_skipped(section.table)) {
            step.out.cover(if verdict.is_ok() { "batch skipped" } else { "writer's push refused" });
            left.to_mut().payload = batch::skipping(&entry.payload, &self.state.tables, is_skipped).into();
        }
        if let Err(refusal) = &verdict {
            return self.apply_refusal(step, &left, tag, refusal);
        }
        let stairs = &self.state.writers.stairs;
        if let Some(numbered) = writer.batch.as_ref().filter(|_| !stairs.is_empty()) {
            let held_from = |table| stairs.held_from(table, &writer.name, numbered.number);
            if numbered.tables.iter().any(|(table, _)| held_from(*table).is_some()) {
                step.out.cover("batch skipped in the later pieces of a checkpoint");
                let seed = step.env.map.as_ref().map_or(0, |map| map.seed);
                left.to_mut().payload =
                    batch::skipping_from(&left.payload, &self.state.tables, seed, held_from).into();
            }
        }
        let updates = self.state.updates;
        let outcome = self.apply_push(step, &left, tag, Intent::Apply);
        if self.state.updates > updates {
            self.state.writers.advance(writer);
        }
        outcome
    }

    fn apply_push(&mut self, step: &mut Step, entry: &Entry, tag: &PushTag, intent: Intent) -> Outcome {
        let index = entry.position.index;
        let has_rows = matches!(intent, Intent::Apply);
        match self.state.sessions.judge(index, tag, intent) {
            Verdict::Apply => {
                step.out.counters.pushes += 1;
                self.state.updates += 1;
                let rows = batch::sections(&entry.payload)
                    .flatten()
                    .map(|section| section.each_id().count() as u64)
                    .sum::<u64>();
                step.out.counters.pushed_rows += rows;
                step.event = Some(Event::Pushed { rows });
                let ticket = self.begin_applying(step, entry);
                step.out.rows(self.shard, RowJob::Apply { ticket, index, batch: entry.payload.clone() });
                Outcome::Saved
            }
            Verdict::AppliedBefore => {
                step.out.cover("retry of an applied push");
                Outcome::Saved
            }
            Verdict::Refused(refusal) => Outcome::Other(Answer::Refused(refusal)),
            Verdict::OutOfOrder => Outcome::OutOfOrder,
            Verdict::SessionEnded => {
                step.out.cover("push after its session ended");
                if has_rows && self.state.level() >= Level::SECOND {
                    let kept = batch::keeping(&entry.payload, &self.state.tables).into();
                    let ticket = self.begin_applying(step, entry);
                    step.out.rows(self.shard, RowJob::Apply { ticket, index, batch: kept });
                }
                // No split outlives its parent's history, so a child is younger than any `recover` of its ancestors.
                let is_recovered = tag.session.index < step.host.history.first_index
                    || History::has_begun_between(tag.session.index, self.applied);
                let recovered = is_recovered.then_some(step.host.history_age);
                Outcome::Other(Answer::SessionEnded { session: tag.session, recovered })
            }
        }
    }

    pub(super) fn apply_tables(
        &mut self,
        step: &mut Step,
        entry: &Entry,
        changes: &TableChanges,
        claim: Option<Claim>,
    ) {
        if changes.defined.iter().any(|new| changes.dropped.contains(&new.id)) {
            // The table that takes a rival's ID must not get its writers' positions.
            Arc::make_mut(&mut self.state.tables).tables.retain(|old| !changes.dropped.contains(&old.id));
            self.state.writers.follow_tables(&self.state.tables);
        }
        let known = &self.state.tables;
        let has_new_layout =
            |new: &&Table| known.get(new.id).is_some_and(|old| !new.spec.has_layout_of(&old.spec));
        let altered = Vec::from_iter(changes.defined.iter().filter(has_new_layout).map(|new| new.id));
        if changes.defined.iter().any(|new| known.get(new.id).is_none() && new.id.0 <= known.version) {
            step.event = Some(Event::RevivedTable);
        } else if !altered.is_empty() {
            step.event = Some(Event::NewLayouts(altered));
        }
        Arc::make_mut(&mut self.state.tables).apply(changes);
        self.state.tables_claim = claim;
        self.state.writers.follow_tables(&self.state.tables);
        self.state.load_marks.iter_mut().for_each(|marks| marks.forget(&changes.dropped));
        self.rows.note_changed_tables();
        let (ticket, index) = (self.begin_applying(step, entry), entry.position.index);
        let (changes, spares_rows) = (changes.clone(), self.state.level >= Level::SECOND);
        step.out.rows(self.shard, RowJob::ChangeTables { ticket, index, changes, spares_rows });
    }

    pub(super) fn begin_applying(&mut self, step: &mut Step, entry: &Entry) -> Ticket {
        let ticket = step.out.ticket();
        self.rows.begin_applying(ticket, entry.cost_bytes());
        ticket
    }

    fn take_digest(&mut self, step: &mut Step, from: Cursor) {
        if step.host.is_exact {
            let state =
                self.state.encode_agreed().iter().fold(0, |hash, byte| mix(hash ^ u64::from(*byte) ^ 0x100));
            let ticket = step.out.ticket();
            self.rows.begin_digest(ticket, self.applied, state);
            step.out.rows(self.shard, RowJob::Digest { ticket, from });
        }
    }

    fn apply_members(&mut self, step: &mut Step) {
        let members = step.log.memberships.pop_front().expect("the log outlines each change");
        if is_sound(&members) {
            (self.state.members, step.event) = (members, Some(Event::NewMembers));
        }
    }
}

/// Whether a client could see what this does to rows, writers or tables.
fn is_visible(command: &Command) -> bool {
    let is_of_tables = |change: &Change| {
        matches!(
            change,
            Change::CreateTable(..)
                | Change::DropTable(_)
                | Change::EditTable { edit: embedps_table::TableEdit::Drop, .. }
                | Change::SetRate { .. }
                | Change::Restore(_)
        )
    };
    match command {
        Command::Push(_)
        | Command::Write(..)
        | Command::Sweep(_)
        | Command::LaggingSweep { .. }
        | Command::Shrink(..)
        | Command::AddTables(_)
        | Command::KeyedEdit(_)
        | Command::CreateTables(_) => true,
        Command::Writers { op, .. } => op.is_update(),
        Command::Catalog(changes) => changes.iter().any(is_of_tables),
        _ => false,
    }
}
