//! Creates, opens, lists, alters, renames and drops tables, and changes their learning rates.
//!
//! Each call first gets the latest map from the catalog's leader, and changes something only if that map
//! calls for it. A change names the table's ID and version in that map, and the catalog ignores it at any other. So neither a
//! late copy nor a race can hit a table that has another name or definition by then.

mod copies;

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use embedps_protocol::{Answer, Decline, Op, RestoreStep, ShardId, Time};
use embedps_table::{Rate, Table, TableEdit, TableId, TableSpec};

use self::copies::{Copies, Fate};
use super::asking::Asking;
use super::context::{Attempt, Context, Task, Topic};
use super::{CallId, Output};
use crate::{Error, Outage};

/// A call to the catalog. Tables are given by name.
#[derive(Clone, Debug, PartialEq)]
pub enum TableCall {
    /// Creates the table, or opens it if it has this definition.
    Create(String, TableSpec),
    /// Opens the table whatever its definition.
    Open(String),
    /// Lists all tables.
    List,
    /// Deletes the table and its rows, or frees a reserved name. It gives no table if the client's map has none for that name.
    Drop(String),
    /// Changes the learning rate, for all of this client's later pushes and soon for everyone's.
    SetRate(Table, Rate),
    /// Alters or renames the table, with effect as for the learning rate.
    Edit(Table, TableEdit),
    /// As [`Self::Edit`], but only to this version of the table. It gives no table if another change has come first.
    EditVersion(Table, TableEdit),
    /// Records that every shard has forgotten this writer. A cluster of level 1 keeps no such record.
    WriterForgotten(Arc<str>),
}

impl TableCall {
    pub(super) fn validate(&self) -> Result<(), Error> {
        match self {
            Self::Create(name, _) if name.is_empty() => Err(Error::Invalid("a table needs a name".into())),
            Self::Create(name, spec) => {
                spec.validate().map_err(|why| Error::Invalid(format!("table {name:?}: {why}")))
            }
            Self::SetRate(Table { name, spec, .. }, rate) => {
                Self::Create(name.clone(), spec.with_lr(rate.lr)).validate()
            }
            Self::Edit(Table { name, spec, .. }, TableEdit::Alter(alteration))
            | Self::EditVersion(Table { name, spec, .. }, TableEdit::Alter(alteration)) => alteration
                .apply(spec)
                .map(drop)
                .map_err(|why| Error::Invalid(format!("table {name:?}: {why}"))),
            _ => Ok(()),
        }
    }

    fn opens(&self, table: Table) -> Result<Vec<Table>, Error> {
        match self {
            Self::Create(_, asked) if !asked.is_like(&table.spec) => Err(Error::TableConflict {
                name: table.name,
                existing: table.spec.into(),
                asked: asked.aligned_with(&table.spec).into(),
            }),
            _ => Ok(vec![table]),
        }
    }
}

#[derive(Default)]
pub(super) struct TableCalls {
    calls: BTreeMap<CallId, Call>,
    /// The versions for which a call has sent a change and then given up. It can still happen until the table has a later one.
    in_doubt: BTreeMap<TableId, u64>,
}

enum Stage {
    Look,
    Create(String, TableSpec),
    Drop(Table),
    /// A catalog of level 1 cannot check the version of a table that it drops.
    DropAtFirstLevel(Table),
    /// Fetches the map without the table, so that its handles fail from now on. If it has changed instead, this begins again.
    Dropped(Table),
    /// No table has the name, but it may be reserved for one that a restore has dropped, or that is outside the token's prefix.
    Release(String),
    WriterForgotten(Arc<str>),
    SetRate(Table, Rate),
    /// Fetches the map in which the table has a later version than this. If another client's change came first,
    /// ours was ignored. If that was of the rate, it is as if ours had come just before. Otherwise ours is made again,
    /// as it is if that change may have been an earlier one of this client.
    RateSet(Table),
    Edit(Table, TableEdit),
    /// Fetches the map in which the table has a later version than this, and begins again if the edit was [ignored](copies).
    Edited(Table, TableEdit),
}

struct Call {
    what: TableCall,
    stage: Stage,
    deadline: Time,
    asking: Asking,
    /// Of the last change that it has sent.
    copies: Copies,
}

impl TableCalls {
    pub(super) fn start(&mut self, cx: &mut Context, id: CallId, what: TableCall, deadline: Time) {
        let asking = Asking::new(ShardId::CATALOG, cx.now);
        self.calls.insert(id, Call { what, stage: Stage::Look, deadline, asking, copies: Copies::default() });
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
        if matches!(result, Ok(Answer::Edited { is_applied }) if !call.copies.hear(attempt, is_applied)) {
            return;
        }
        let result = result.map(|answer| match answer {
            Answer::Refused(it) if !it.is_for_level() && call.copies.hear_refusal(attempt, &it) => {
                Answer::Done
            }
            other => other,
        });
        let is_latest = matches!(&result, Ok(Answer::WorkerMap(update)) if cx.update_map(update));
        let next = match (&call.stage, result) {
            (Stage::Look, _) if is_latest => {
                self.in_doubt
                    .retain(|id, _| cx.map.current.as_ref().is_some_and(|map| !map.tables.has_dropped(*id)));
                call.decide(cx, &self.in_doubt)
            }
            (Stage::Create(..), Ok(Answer::Table { table, tables_version })) => {
                cx.map.own_tables_version = cx.map.own_tables_version.max(tables_version);
                Break(call.what.opens(*table))
            }
            (Stage::Drop(table) | Stage::DropAtFirstLevel(table), Ok(Answer::Done)) => {
                Continue(Stage::Dropped(table.clone()))
            }
            (Stage::Drop(table), Ok(Answer::Refused(refusal))) if refusal.is_for_level() => {
                Continue(Stage::DropAtFirstLevel(table.clone()))
            }
            (Stage::DropAtFirstLevel(_) | Stage::Dropped(_), Ok(Answer::Refused(late)))
                if late.is_for_level() =>
            {
                return;
            }
            (Stage::Dropped(old), _)
                if is_latest && present(cx, old).is_ok_and(|it| it.version != old.version) =>
            {
                call.decide(cx, &self.in_doubt)
            }
            (Stage::Dropped(table), _) if is_latest && present(cx, table).is_err() => {
                let version = cx.map.current.as_ref().map_or(0, |map| map.tables.version);
                cx.map.own_tables_version = cx.map.own_tables_version.max(version);
                Break(Ok(vec![table.clone()]))
            }
            (Stage::SetRate(table, _), Ok(Answer::Done | Answer::Edited { .. })) => {
                Continue(Stage::RateSet(table.clone()))
            }
            (Stage::RateSet(old), _) if is_latest && present(cx, old).ok().as_ref() != Some(old) => {
                match present(cx, old) {
                    Ok(table) => {
                        let shows =
                            table.rate != old.rate && self.in_doubt.get(&old.id) != Some(&old.version);
                        match call.copies.fate(Some(table.version), shows) {
                            Fate::Ignored if !shows => call.decide(cx, &self.in_doubt),
                            Fate::Unknown => Break(Err(overtaken())),
                            _ => Break(Ok(adopt(cx, table))),
                        }
                    }
                    Err(error) => Break(Err(error)),
                }
            }
            (Stage::Edit(table, edit), Ok(Answer::Done | Answer::Edited { .. })) => {
                Continue(Stage::Edited(table.clone(), edit.clone()))
            }
            (Stage::Edited(old, edit), _) if is_latest && present(cx, old).ok().as_ref() != Some(old) => {
                call.conclude_edit(cx, old, edit)
            }
            (Stage::Dropped(_) | Stage::RateSet(_) | Stage::Edited(..), _)
                if is_latest && attempt == call.asking.attempt && call.copies.refusal.is_some() =>
            {
                Break(Err(Error::Refused(call.copies.refusal.take().expect("there is one"))))
            }
            (Stage::Release(_) | Stage::WriterForgotten(_), Ok(Answer::Done)) => Break(Ok(Vec::new())),
            (Stage::Release(name), Ok(Answer::Refused(_))) => Break(Err(Error::NoSuchTable(name.clone()))),
            (Stage::WriterForgotten(_), Ok(Answer::Refused(it))) if it.is_for_level() => {
                Break(Ok(Vec::new()))
            }
            (_, Ok(Answer::Refused(refusal))) => Break(Err(Error::Refused(refusal))),
            _ => return call.asking.declined(cx, attempt),
        };
        match next {
            Continue(stage) => {
                if stage.is_change() {
                    let version = cx.map.current.as_ref().map_or(0, |map| map.tables.version);
                    call.copies = Copies::new(version, matches!(&stage, Stage::Edit(_, it) if it.is_keyed()));
                }
                call.stage = stage;
                call.asking.answered();
            }
            Break(result) => self.end(cx, id, result),
        }
    }

    pub(super) fn cancel(&mut self, id: CallId) {
        if let Some(Stage::SetRate(table, _) | Stage::Edit(table, _)) =
            self.calls.remove(&id).map(|call| call.stage)
        {
            let version = self.in_doubt.entry(table.id).or_default();
            *version = table.version.max(*version);
        }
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

impl Stage {
    fn is_change(&self) -> bool {
        matches!(self, Self::SetRate(..) | Self::Edit(..) | Self::Drop(_) | Self::DropAtFirstLevel(_))
    }
}

impl Call {
    /// With a map in which the table is no longer the `old` one that the edit was for.
    fn conclude_edit(
        &self,
        cx: &mut Context,
        old: &Table,
        edit: &TableEdit,
    ) -> ControlFlow<Result<Vec<Table>, Error>, Stage> {
        let (now, is_for_version) = (present(cx, old), matches!(self.what, TableCall::EditVersion(..)));
        let shows = now.as_ref().is_ok_and(|it| edit.shows_in(it));
        match (self.copies.fate(now.as_ref().ok().map(|it| it.version), shows), now) {
            (Fate::Ignored, _) if is_for_version => Break(Ok(Vec::new())),
            (_, Err(error)) if !is_for_version => Break(Err(error)),
            (Fate::Unknown, _) => Break(Err(overtaken())),
            // To decide again could drop a table that has since taken the name.
            (Fate::Ignored, Ok(table)) if !shows => Continue(Stage::Edit(table, edit.clone())),
            (_, now) => Break(Ok(adopt(cx, now.unwrap_or_else(|_| old.clone())))),
        }
    }

    /// With the latest map: the next stage, or else the call's result.
    fn decide(
        &self,
        cx: &mut Context,
        in_doubt: &BTreeMap<TableId, u64>,
    ) -> ControlFlow<Result<Vec<Table>, Error>, Stage> {
        if let TableCall::SetRate(table, rate) = &self.what {
            return match present(cx, table) {
                Ok(table)
                    if table.rate.lr != rate.lr
                        || (table.has_old_rate() && rate.is_chosen)
                        || in_doubt.get(&table.id) == Some(&table.version) =>
                {
                    Continue(Stage::SetRate(table, *rate))
                }
                same => Break(same.map(|table| adopt(cx, table))),
            };
        }
        if let TableCall::WriterForgotten(name) = &self.what {
            return Continue(Stage::WriterForgotten(name.clone()));
        }
        if let TableCall::EditVersion(table, edit) = &self.what {
            return match present(cx, table) {
                Ok(now) if now.version == table.version => Continue(Stage::Edit(now, edit.clone())),
                _ if edit.is_keyed() => Continue(Stage::Edit(table.clone(), edit.clone())),
                _ => Break(Ok(Vec::new())),
            };
        }
        if let TableCall::Edit(table, edit) = &self.what {
            return match present(cx, table) {
                Ok(table) => Continue(Stage::Edit(table, edit.clone())),
                Err(error) => Break(Err(error)),
            };
        }
        let (TableCall::Create(name, _) | TableCall::Open(name) | TableCall::Drop(name)) = &self.what else {
            return Break(Ok(cx
                .map
                .current
                .as_ref()
                .map_or(Vec::new(), |map| map.tables.visible().cloned().collect())));
        };
        let renamed = cx.map.current.as_ref().and_then(|map| map.tables.formerly_named(name)).cloned();
        match (&self.what, named(cx, name), renamed) {
            (TableCall::Drop(_), Some(table), _) => Continue(Stage::Drop(table)),
            (_, Some(table), _) => Break(self.what.opens(table)),
            (TableCall::Drop(_), None, Some(table)) => {
                Continue(Stage::Edit(table, TableEdit::Free(name.clone())))
            }
            (_, None, Some(table)) => Break(Err(Error::TableRenamed { old: name.clone(), new: table.name })),
            (TableCall::Create(_, spec), None, None) => Continue(Stage::Create(name.clone(), *spec)),
            (TableCall::Drop(_), None, None) => Continue(Stage::Release(name.clone())),
            (_, None, None) => Break(Err(Error::NoSuchTable(name.clone()))),
        }
    }

    fn advance(&mut self, cx: &mut Context, id: CallId) -> Time {
        let before = self.asking.attempt;
        let next = self.asking.drive(cx, Topic::Table(id), |cx| match &self.stage {
            Stage::Look | Stage::Dropped(_) | Stage::RateSet(_) | Stage::Edited(..) => {
                Op::LatestWorkerMap { known: cx.map.known() }
            }
            Stage::Create(name, spec) => Op::CreateTable { name: name.clone(), spec: Box::new(*spec) },
            Stage::Edit(table, edit) => {
                Op::EditTable { id: table.id, version: table.version, edit: edit.clone() }
            }
            Stage::Drop(table) => {
                Op::EditTable { id: table.id, version: table.version, edit: TableEdit::Drop }
            }
            Stage::Release(name) => Op::Restore(RestoreStep::Release { name: name.clone() }),
            Stage::WriterForgotten(name) => Op::WriterForgotten { name: name.clone() },
            Stage::DropAtFirstLevel(table) => Op::DropTable { id: table.id },
            Stage::SetRate(table, rate) => Op::SetRate { id: table.id, version: table.version, rate: *rate },
        });
        if self.stage.is_change() && self.asking.attempt != before {
            self.copies.note_sent(self.asking.attempt);
        }
        next
    }
}

fn overtaken() -> Error {
    let reason = "it has not said whether it made the change, and the table has been changed since";
    Error::Unavailable(vec![Outage { shard: ShardId::CATALOG, reason: reason.into() }])
}

/// The table as the client's map has it now.
fn present(cx: &Context, table: &Table) -> Result<Table, Error> {
    let known = &cx.map.current.as_ref().expect("no call begins without a map").tables;
    known
        .get(table.id)
        .filter(|it| it.staged.is_none())
        .cloned()
        .ok_or_else(|| Error::of_missing(table, known))
}

/// Makes the client's later requests wait for this version of the table.
fn adopt(cx: &mut Context, table: Table) -> Vec<Table> {
    cx.map.own_tables_version = cx.map.own_tables_version.max(table.version);
    vec![table]
}

fn named(cx: &Context, name: &str) -> Option<Table> {
    cx.map.current.as_ref()?.tables.named(name).cloned()
}
