//! The calls to the catalog, which alone says what a name stands for.
//!
//! A call by name first gets the latest map from the catalog. A change names its table's ID and version, and the catalog
//! ignores it at any other. So neither a late copy nor a race can hit a table that has another name or definition by then.

mod copies;
mod spread;

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use embedps_protocol::{Answer, Decline, KeyedEdit, Level, Op, RestoreStep, ShardId, Time};
use embedps_table::{Rate, Table, TableEdit, TableId, TableSet, TableSpec};

use self::copies::{ChangeOutcome, Copies};
use self::spread::LookupBalancer;
use super::asking::Asking;
use super::context::{Attempt, Context, Task, Topic};
use super::{CallId, Output};
use crate::{Error, Outage};

/// A call to the catalog.
#[derive(Clone, Debug, PartialEq)]
pub enum TableCall {
    /// Creates the table, or opens it if it has this definition.
    Create(String, TableSpec),
    /// Opens these tables whatever their definitions, and first creates those that are missing.
    CreateMissing(Vec<(String, TableSpec)>),
    /// Opens the table whatever its definition.
    Open(String),
    /// Lists all tables.
    List,
    /// Lists all tables for a worker that is about to open some. As with `Open`, a crowd may ask the catalog's followers.
    Find,
    /// Frees a name that is reserved for a table which a restore has dropped, or which is outside the token's prefix.
    Release(String),
    /// Changes the learning rate, for all of this client's later pushes and soon for everyone's.
    SetRate(Table, Rate),
    /// Sends a change of this table, with effect as for the learning rate. If that or an earlier copy is applied, it gives
    /// the table as it now is, or as it was if it is gone. It gives none if another change has come first.
    Edit(Table, Box<KeyedEdit>),
    /// Records that every shard has forgotten this writer, and the ID that its name has since. A cluster of level 1 keeps no such record.
    WriterForgotten(Arc<str>, u64),
}

impl TableCall {
    pub(super) fn validate(&self) -> Result<(), Error> {
        match self {
            Self::Create(name, spec) => validate(name, spec),
            Self::CreateMissing(tables) => tables.iter().try_for_each(|(name, spec)| validate(name, spec)),
            Self::SetRate(Table { name, spec, .. }, rate) => validate(name, &spec.with_lr(rate.lr)),
            Self::Edit(Table { name, spec, .. }, keyed) => {
                keyed.edit.altered(spec).transpose().map(drop).map_err(|why| invalid(name, why))
            }
            _ => Ok(()),
        }
    }
}

fn validate(name: &str, spec: &TableSpec) -> Result<(), Error> {
    if name.is_empty() {
        return Err(Error::Invalid("a table needs a name".into()));
    }
    spec.validate().map_err(|why| invalid(name, why))
}

fn invalid(name: &str, why: embedps_table::InvalidSpec) -> Error {
    Error::Invalid(format!("table {name:?}: {why}"))
}

/// Fails unless the table has this definition, its altered settings aside.
pub fn check_definition(table: &Table, asked: &TableSpec) -> Result<(), Error> {
    let asked = asked.aligned_with(&table.spec);
    if asked == table.spec {
        return Ok(());
    }
    Err(Error::TableConflict { name: table.name.clone(), existing: table.spec.into(), asked: asked.into() })
}

/// The table that has this name in a map from the catalog's leader.
pub fn resolve<'a>(tables: &'a TableSet, name: &str) -> Result<&'a Table, Error> {
    tables.named(name).ok_or_else(|| match tables.formerly_named(name) {
        Some(table) => Error::TableRenamed { old: name.into(), new: table.name.clone() },
        None => Error::NoSuchTable(name.into()),
    })
}

type Step = ControlFlow<Result<Vec<Table>, Error>, Stage>;

#[derive(Default)]
pub(super) struct TableCalls {
    calls: BTreeMap<CallId, Call>,
    /// The versions for which a call has sent a change and then given up. It can still happen until the table has a later one.
    in_doubt: BTreeMap<TableId, u64>,
}

enum Stage {
    Look,
    Create(String, TableSpec),
    CreateMany(Vec<(String, TableSpec)>),
    Release(String),
    WriterForgotten(Arc<str>, u64),
    SetRate(Table, Rate),
    /// Fetches the map in which the table has a later version than this. If another client's change came first,
    /// ours was ignored. If that was of the rate, it is as if ours had come just before. Otherwise ours is made again,
    /// as it is if that change may have been an earlier one of this client.
    RateSet(Table),
    Edit(Box<KeyedEdit>),
    /// Fetches the map in which the edit is no longer current.
    Edited(Box<KeyedEdit>),
}

struct Call {
    what: TableCall,
    stage: Stage,
    deadline: Time,
    asking: Asking,
    spread: LookupBalancer,
    /// Of the last change that it has sent.
    copies: Copies,
    /// That of its requests. It falls to level 2 if the cluster refuses one for its level.
    level: Level,
    /// That of the tables once the last one that it has created by itself existed.
    created_version: u64,
}

impl TableCalls {
    pub(super) fn start(&mut self, cx: &mut Context, id: CallId, what: TableCall, deadline: Time) {
        let asking = Asking::new(ShardId::CATALOG, cx.now);
        let stage =
            if let TableCall::Edit(_, edit) = &what { Stage::Edit(edit.clone()) } else { Stage::Look };
        let copies = Copies::new(known(cx).version);
        let level = Level::THIRD;
        let spread = match what {
            TableCall::Create(..) | TableCall::CreateMissing(_) | TableCall::Open(_) | TableCall::Find => {
                LookupBalancer::Untried
            }
            _ => LookupBalancer::Over,
        };
        self.calls
            .insert(id, Call { what, stage, deadline, asking, spread, copies, level, created_version: 0 });
        cx.wake(Task::Table(id));
    }

    pub(super) fn wake(&self, cx: &mut Context, shard: ShardId) {
        if shard == ShardId::CATALOG {
            self.calls.keys().for_each(|id| cx.wake(Task::Table(*id)));
        }
    }

    pub(super) fn drive(&mut self, cx: &mut Context, id: CallId) -> Option<Time> {
        let (now, call) = (cx.now, self.calls.get_mut(&id)?);
        if now >= call.deadline {
            let mut outage = cx.outage(ShardId::CATALOG);
            if !matches!(call.stage, Stage::Look) {
                outage.reason += "; the change may have been made, or may yet be";
            }
            let late = Error::Unavailable(vec![outage]);
            self.cancel(id);
            cx.outputs.push(Output::Tables(id, Err(late)));
            return None;
        }
        Some(call.advance(cx, id).min(call.deadline))
    }

    pub(super) fn handle(
        &mut self,
        cx: &mut Context,
        id: CallId,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        cx.wake(Task::Table(id));
        call.spread = LookupBalancer::Over;
        if attempt == spread::ATTEMPT && !matches!(result, Ok(Answer::WorkerMap(_))) {
            return;
        }
        if matches!(result, Ok(Answer::Edited { is_applied }) if !call.copies.hear(attempt, is_applied)) {
            return;
        }
        let result = result.map(|answer| match answer {
            Answer::Refused(it) if call.copies.hear_refusal(attempt, &it) => Answer::Done,
            other => other,
        });
        let is_latest = matches!(&result, Ok(Answer::WorkerMap(update)) if cx.update_map(update));
        let is_awaited = attempt == call.asking.attempt;
        let next = match (&call.stage, result) {
            // A late answer may be from before a table that this call has created.
            (Stage::Look, _) if is_latest && known(cx).version >= call.created_version => {
                self.in_doubt.retain(|id, _| !known(cx).has_dropped(*id));
                call.decide(cx, &self.in_doubt)
            }
            (Stage::Create(name, _), Ok(Answer::Table { table, tables_version })) if table.name == *name => {
                cx.map.own_tables_version = cx.map.own_tables_version.max(tables_version);
                call.created_version = tables_version;
                match &call.what {
                    TableCall::Create(_, asked) => {
                        Break(check_definition(&table, asked).map(|()| vec![*table]))
                    }
                    _ => Continue(Stage::Look),
                }
            }
            (Stage::CreateMany(_), Ok(Answer::Done)) => Continue(Stage::Look),
            (Stage::SetRate(table, _), Ok(Answer::Done | Answer::Edited { .. })) => {
                Continue(Stage::RateSet(table.clone()))
            }
            (Stage::RateSet(old), _) if is_latest && present(cx, old).ok().as_ref() != Some(old) => {
                match present(cx, old) {
                    Ok(table) => {
                        let shows =
                            table.rate != old.rate && self.in_doubt.get(&old.id) != Some(&old.version);
                        match call.copies.fate(Some(table.version), shows) {
                            ChangeOutcome::Ignored if !shows => call.decide(cx, &self.in_doubt),
                            ChangeOutcome::Unknown => Break(Err(overtaken())),
                            _ => Break(Ok(adopt(cx, table))),
                        }
                    }
                    Err(error) => Break(Err(error)),
                }
            }
            (Stage::Edit(edit), Ok(Answer::Done | Answer::Edited { .. })) => {
                Continue(Stage::Edited(edit.clone()))
            }
            (Stage::Edited(edit), _) if is_latest && !edit.is_current(known(cx)) => {
                Break(call.conclude_edit(cx))
            }
            (Stage::RateSet(_) | Stage::Edited(_), _)
                if is_latest && is_awaited && call.copies.refusal.is_some() =>
            {
                Break(Err(Error::Refused(call.copies.refusal.take().expect("there is one"))))
            }
            (Stage::Release(_) | Stage::WriterForgotten(..), Ok(Answer::Done)) => Break(Ok(Vec::new())),
            (Stage::Release(name), Ok(Answer::Refused(_))) => Break(Err(Error::NoSuchTable(name.clone()))),
            (_, Ok(Answer::Refused(it))) if it.is_for_level() && !is_awaited => return,
            (Stage::WriterForgotten(..), Ok(Answer::Refused(it))) if it.is_for_level() => {
                Break(Ok(Vec::new()))
            }
            (Stage::CreateMany(_), Ok(Answer::Refused(it))) if it.is_for_level() => {
                call.level = Level::SECOND;
                call.decide(cx, &self.in_doubt)
            }
            (Stage::Edit(edit), Ok(Answer::Refused(it)))
                if it.is_for_level() && call.level > Level::SECOND && edit.is_safe_at_second_level() =>
            {
                call.level = Level::SECOND;
                Continue(Stage::Edit(edit.clone()))
            }
            (_, Ok(Answer::Refused(refusal))) => Break(Err(Error::Refused(refusal))),
            _ => return call.asking.declined(cx, attempt),
        };
        match next {
            Continue(stage) => {
                if matches!(stage, Stage::SetRate(..)) {
                    call.copies = Copies::new(known(cx).version);
                }
                call.stage = stage;
                call.asking.answered();
            }
            Break(result) => self.end(cx, id, result),
        }
    }

    pub(super) fn cancel(&mut self, id: CallId) {
        let (table, version) = match self.calls.remove(&id).map(|call| call.stage) {
            Some(Stage::SetRate(table, _)) => (table.id, table.version),
            Some(Stage::Edit(edit)) => (edit.id, edit.version),
            _ => return,
        };
        let in_doubt = self.in_doubt.entry(table).or_default();
        *in_doubt = version.max(*in_doubt);
    }

    pub(super) fn close(&mut self, cx: &mut Context) {
        let calls = std::mem::take(&mut self.calls).into_keys();
        cx.outputs.extend(calls.map(|id| Output::Tables(id, Err(Error::Closed))));
    }

    fn end(&mut self, cx: &mut Context, id: CallId, result: Result<Vec<Table>, Error>) {
        self.calls.remove(&id);
        cx.outputs.push(Output::Tables(id, result));
    }
}

impl Call {
    /// With a map in which the edit is no longer current.
    fn conclude_edit(&self, cx: &mut Context) -> Result<Vec<Table>, Error> {
        let TableCall::Edit(old, keyed) = &self.what else { return Ok(Vec::new()) };
        let (now, shows) = (present(cx, old).ok(), keyed.edit.shows_for(old, known(cx)));
        let fate = match keyed.edit {
            // Nobody can undo a drop, so the map tells all that matters of it.
            TableEdit::Drop => {
                if shows {
                    ChangeOutcome::Applied
                } else {
                    ChangeOutcome::Ignored
                }
            }
            // A rival's swap shows too, and only the answer to a request with the key tells the two apart.
            _ if keyed.edit.is_swap() => self.copies.fate(None, false),
            _ => self.copies.fate(now.as_ref().map(|it| it.version), shows),
        };
        match fate {
            ChangeOutcome::Ignored => Ok(Vec::new()),
            ChangeOutcome::Unknown => Err(overtaken()),
            ChangeOutcome::Applied => {
                let gone = Table { version: known(cx).version, ..old.clone() };
                Ok(adopt(cx, now.unwrap_or(gone)))
            }
        }
    }

    /// With the latest map: the next stage, or else the call's result.
    fn decide(&self, cx: &mut Context, in_doubt: &BTreeMap<TableId, u64>) -> Step {
        match &self.what {
            TableCall::Create(name, spec) => match resolve(known(cx), name) {
                Err(Error::NoSuchTable(_)) => Continue(Stage::Create(name.clone(), *spec)),
                found => {
                    Break(found.and_then(|table| check_definition(table, spec).map(|()| vec![table.clone()])))
                }
            },
            TableCall::CreateMissing(tables) => self.create_missing(known(cx), tables),
            TableCall::Open(name) => Break(resolve(known(cx), name).map(|table| vec![table.clone()])),
            TableCall::List | TableCall::Find => Break(Ok(known(cx).visible().cloned().collect())),
            TableCall::Release(name) => Continue(Stage::Release(name.clone())),
            TableCall::SetRate(table, rate) => {
                match Error::refuse_displaced(table, known(cx)).and_then(|()| present(cx, table)) {
                    Ok(table)
                        if table.rate.lr != rate.lr
                            || (table.has_old_rate() && rate.is_chosen)
                            || in_doubt.get(&table.id) == Some(&table.version) =>
                    {
                        Continue(Stage::SetRate(table, *rate))
                    }
                    same => Break(same.map(|table| adopt(cx, table))),
                }
            }
            TableCall::Edit(_, edit) => Continue(Stage::Edit(edit.clone())),
            TableCall::WriterForgotten(name, id) => Continue(Stage::WriterForgotten(name.clone(), *id)),
        }
    }

    fn create_missing(&self, known: &TableSet, wanted: &[(String, TableSpec)]) -> Step {
        let by_name = BTreeMap::from_iter(known.visible().map(|table| (&table.name, table)));
        let missing = wanted.iter().filter(|(name, _)| !by_name.contains_key(name));
        let missing = Vec::from_iter(missing.take(Op::MAX_CREATED_TABLES).cloned());
        if let Some((name, _)) = missing.iter().find(|(name, _)| known.formerly_named(name).is_some()) {
            return Break(resolve(known, name).map(|_| Vec::new()));
        }
        match missing.first() {
            None => Break(Ok(wanted.iter().map(|(name, _)| by_name[name].clone()).collect())),
            Some((name, spec)) if self.level < Level::THIRD || missing.len() == 1 => {
                Continue(Stage::Create(name.clone(), *spec))
            }
            Some(_) => Continue(Stage::CreateMany(missing)),
        }
    }

    fn advance(&mut self, cx: &mut Context, id: CallId) -> Time {
        if let Some(until) = self.spread.drive(cx, Topic::Table(id)) {
            return until;
        }
        let before = self.asking.attempt;
        let next = self.asking.drive(cx, Topic::Table(id), |cx| match &self.stage {
            Stage::Look | Stage::RateSet(_) | Stage::Edited(_) => {
                Op::LatestWorkerMap { known: cx.map.known() }
            }
            Stage::Create(name, spec) => Op::CreateTable { name: name.clone(), spec: Box::new(*spec) },
            Stage::CreateMany(tables) => Op::CreateTables(tables.clone()),
            Stage::Edit(edit) => edit.request(self.level),
            Stage::Release(name) => Op::Restore(RestoreStep::Release { name: name.clone() }),
            Stage::WriterForgotten(name, id) => Op::WriterIdForgotten { name: name.clone(), next_id: *id },
            Stage::SetRate(table, rate) => Op::SetRate { id: table.id, version: table.version, rate: *rate },
        });
        match &self.stage {
            _ if self.asking.attempt == before => {}
            Stage::SetRate(..) => self.copies.note_sent(self.asking.attempt, false),
            Stage::Edit(it) => self.copies.note_sent(self.asking.attempt, it.has_key_at(self.level)),
            _ => {}
        }
        next
    }
}

fn overtaken() -> Error {
    let reason = "it has not said whether it made the change, and the table has been changed since";
    Error::Unavailable(vec![Outage { shard: ShardId::CATALOG, reason: reason.into() }])
}

fn known(cx: &Context) -> &TableSet {
    &cx.map.current.as_ref().expect("no call begins without a map").tables
}

/// The table as the client's map has it now.
fn present(cx: &Context, table: &Table) -> Result<Table, Error> {
    known(cx).in_place(table.id).cloned().ok_or_else(|| Error::of_missing(table, known(cx)))
}

/// Makes the client's later requests wait for this version of the table.
fn adopt(cx: &mut Context, table: Table) -> Vec<Table> {
    cx.map.own_tables_version = cx.map.own_tables_version.max(table.version);
    vec![table]
}
