//! Keeps a token's requests to the tables and writers whose names begin with its prefix.
//!
//! Requests name tables by ID, and the node's map says whose they are. To a request for rows, a table outside the prefix is one
//! that has been dropped, as it is in the maps that the token is shown. A dropped table is barred too: a replica may still have it.
//!
//! A rename can bring a table into the prefix. So a node bars none while its map is older than the tables that the request names.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::ControlFlow::{Break, Continue};
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use embedps_table::{TableEdit, TableId, TableSet, batch};
use serde::{Deserialize, Serialize};

use super::{Admission, Team, refuse};
use crate::{Answer, CutStep, Decline, Op, Refusal, RestoreStep, WriterOp, WriterState, WriterTag, codec};

/// The start of some names, such as `ads.`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Prefix(Arc<str>);

impl Prefix {
    /// It leaves room for the rest of a name.
    pub const MAX_BYTES: usize = 128;

    /// Whether the name begins with it, and goes on.
    pub fn covers(&self, name: &str) -> bool {
        name.len() > self.0.len() && name.starts_with(&*self.0)
    }

    /// Whether the name begins with it, or is it. No token has the rights to the latter.
    pub fn begins(&self, name: &str) -> bool {
        name.starts_with(&*self.0)
    }

    /// That of all tokens with this prefix.
    pub fn team(&self) -> Team {
        Team::of(&self.0)
    }

    /// Whether some name has both.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.starts_with(&*other.0) || other.0.starts_with(&*self.0)
    }

    /// Says why it must not get a quota, if it is a pattern that was taken for a prefix, and so would bind nothing.
    pub fn check_literal(&self, tables: &TableSet) -> Result<(), String> {
        match self.0.split_once('*') {
            Some((start, _)) if !tables.tables.iter().any(|table| self.covers(&table.name)) => {
                let instead = if start.is_empty() { "ads." } else { start };
                Err(format!(
                    "a prefix is no pattern, and no table's name begins with {:?}; give just the start of the names, such as {instead:?}",
                    self.0
                ))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn has(&self, id: TableId, tables: &TableSet) -> bool {
        tables.get(id).is_some_and(|table| self.covers(&table.name))
    }

    /// Takes the names of writers outside away. It must stay known that tables have their batches, or those could count twice.
    pub(super) fn unlist_strangers(&self, writers: &mut [WriterState]) {
        for stranger in writers.iter_mut().filter(|writer| !self.covers(&writer.name)) {
            *stranger = WriterState::unlisted(&stranger.positions.iter().map(|(id, _)| *id).collect());
        }
    }

    pub(super) fn confine(&self, op: &mut Op, tables: &TableSet) -> Admission {
        let named_version = if let Op::Pull { tables_version: version, .. }
        | Op::SetRate { version, .. }
        | Op::Restore(RestoreStep::Vacate { version, .. })
        | Op::EditTable { version, .. } = *op
        {
            version
        } else if let Op::Push { tables_version, .. } = *op {
            embedps_table::PushVersion::from(tables_version).tables_version
        } else if let Op::KeyedEdit(edit) = op {
            edit.version
        } else {
            0
        };
        let within = Within { prefix: self, tables, named_version };
        match op {
            // It has no keys left, and its shard says that it was too large.
            Op::Pull { keys, .. } if codec::left_out(keys).is_some() => Continue(()),
            Op::Pull { keys, .. } => tables_in(keys).try_for_each(|id| within.read(id)),
            Op::Scan { from, then, .. } => {
                [&from.table].into_iter().chain(&*then).try_for_each(|id| within.read(*id))
            }
            Op::Changes { queries, .. } => queries.iter().try_for_each(|query| within.read(query.table)),
            Op::Push { writer, batch, .. } => within.push(writer.as_deref(), batch),
            Op::Writers { op, .. } => within.writers(op),
            Op::Restore(step) => within.restore(step),
            Op::MarkLoaded { key, tables_version, .. } => {
                within.await_version(*tables_version)?;
                within.load(*key)
            }
            Op::CreateTable { name, .. } => within.name(name),
            Op::CreateTables(tables) => tables.iter().try_for_each(|(name, _)| within.name(name)),
            Op::WriterForgotten { name } | Op::WriterIdForgotten { name, .. } => within.name(name),
            Op::SetRate { id, .. } => within.table(*id),
            Op::DropTable { id } => {
                within.table(*id)?;
                tables.get(*id).and_then(|it| it.staged).into_iter().try_for_each(|key| within.load(key))
            }
            Op::EditTable { id, edit, .. } => within.edit(*id, edit),
            Op::KeyedEdit(keyed) => within.edit(keyed.id, &keyed.edit),
            Op::Cut { step: CutStep::Take { tables, .. }, .. } => {
                tables.iter().try_for_each(|id| within.table(*id))
            }
            // Their answers are redacted.
            Op::Map { .. }
            | Op::LatestMap { .. }
            | Op::WorkerMap { .. }
            | Op::LatestWorkerMap { .. }
            | Op::FreshWorkerMap { .. }
            | Op::Inspect
            | Op::InspectAncestry
            | Op::CutWriters { .. }
            | Op::CutOrigin { .. }
            | Op::Barrier { .. } => Continue(()),
            // These concern no table, or need a key that only their owner knows.
            Op::Cut { step: CutStep::Advance { .. }, .. }
            | Op::OpenSession { .. }
            | Op::CloseSession { .. }
            | Op::Offer { .. }
            | Op::CancelPull
            | Op::Watch { .. }
            | Op::Echo { .. }
            | Op::Introduce { .. }
            | Op::FindLeader { .. }
            | Op::DiskSize
            | Op::AwaitTables { .. } => Continue(()),
            Op::StartDigest { .. }
            | Op::ReadDigest { .. }
            | Op::SetNodeState { .. }
            | Op::SetRepairs { .. }
            | Op::SetQuota { .. }
            | Op::Rule { .. }
            | Op::SetShards { .. }
            | Op::Split { .. }
            | Op::Init { .. }
            | Op::Turn { .. }
            | Op::Purge(_)
            | Op::RaiseFloor(_)
            | Op::RaiseLevel { .. }
            | Op::Fill(_)
            | Op::Recover(_) => refuse("no token may operate the cluster".into()),
        }
    }
}

/// A shard reads no further than a malformed section either.
fn tables_in(batch: &[u8]) -> impl Iterator<Item = TableId> {
    batch::sections(batch).flatten().map(|section| section.table)
}

struct Within<'a> {
    prefix: &'a Prefix,
    tables: &'a TableSet,
    /// Of the tables, as far as the request says which its sender knows.
    named_version: u64,
}

impl Within<'_> {
    fn require(&self, is_within: bool, what: impl fmt::Display) -> Admission {
        if is_within {
            return Continue(());
        }
        refuse(format!("{what} is not for this token, whose names must begin with {:?}", self.prefix.0))
    }

    fn name(&self, name: &str) -> Admission {
        self.require(self.prefix.covers(name), format_args!("the name {name:?}"))
    }

    /// Declines until the node's map has this version of the tables, or can tell whose this ID is.
    fn await_version(&self, version: u64) -> Admission {
        if version > self.tables.version { Break(Err(Decline::Behind)) } else { Continue(()) }
    }

    /// Declines if the table is not the token's in the node's map, but may be in the sender's.
    fn await_owner(&self, id: TableId) -> Admission {
        let is_own = self.prefix.has(id, self.tables);
        self.await_version(if is_own { 0 } else { id.0.max(self.named_version) })
    }

    /// For a request that does nothing to a dropped table.
    fn table(&self, id: TableId) -> Admission {
        self.await_owner(id)?;
        self.require(self.prefix.has(id, self.tables) || self.tables.has_dropped(id), "the table")
    }

    fn edit(&self, id: TableId, edit: &TableEdit) -> Admission {
        self.table(id)?;
        edit.other_name().into_iter().try_for_each(|name| self.name(name))
    }

    fn read(&self, id: TableId) -> Admission {
        self.await_owner(id)?;
        if self.prefix.has(id, self.tables) {
            Continue(())
        } else {
            Break(Ok(Answer::Refused(Refusal::TableDropped(id))))
        }
    }

    /// A push is refused only through the log, so that its session goes on, and a copy that was applied is not called refused.
    fn push(&self, writer: Option<&WriterTag>, payload: &mut Bytes) -> Admission {
        writer.iter().try_for_each(|writer| self.name(&writer.name))?;
        let rows = codec::named_rows(payload);
        let numbered = writer.iter().flat_map(|it| &it.batch).flat_map(|it| &it.tables).map(|(id, _)| *id);
        let barred = tables_in(rows).chain(numbered).find(|id| !self.prefix.has(*id, self.tables));
        // It keeps its own rows alive, and nobody else's.
        let own = || {
            let unread = codec::kept_ids(payload)
                .map_or_else(BTreeSet::new, |it| batch::unread_tables(it, self.tables));
            batch::keeping_only(rows, &unread, |id| self.prefix.has(id, self.tables))
        };
        if let Some(id) = barred {
            self.await_owner(id)?;
            *payload = codec::bar(id, &own());
        } else if let Some(id) = codec::barred(payload) {
            *payload = codec::bar(id, &own());
        } else if let Some(max_bytes) = codec::left_out(payload)
            && batch::sections(rows).any(|section| section.is_err())
        {
            *payload = codec::leave_out(&[], max_bytes as usize, own());
        }
        Continue(())
    }

    fn writers(&self, op: &mut WriterOp) -> Admission {
        match op {
            WriterOp::Look { name } if **name == *WriterState::UNLISTED => Continue(()),
            WriterOp::Forget { name, .. } | WriterOp::ForgetId { name, .. }
                if **name == *WriterState::UNLISTED =>
            {
                let own = self.tables.visible().filter(|table| self.prefix.covers(&table.name));
                *op = WriterOp::ForgetUnlisted { tables: own.map(|table| table.id).collect() };
                Continue(())
            }
            WriterOp::ForgetUnlisted { tables } => tables.iter().try_for_each(|id| self.table(*id)),
            WriterOp::Look { name }
            | WriterOp::Take { name, .. }
            | WriterOp::Forget { name, .. }
            | WriterOp::TakeId { name, .. }
            | WriterOp::ForgetId { name, .. } => self.name(name),
            // A table that has left the prefix fails its first batch, and not this.
            WriterOp::Reserve { name, tables, .. } => {
                tables.retain(|id| self.tables.get(*id).is_none_or(|table| self.prefix.covers(&table.name)));
                self.name(name)
            }
            WriterOp::List { after } => {
                if !self.prefix.covers(after) {
                    after.clone_from(&self.prefix.0);
                }
                Continue(())
            }
            // A snapshot that was taken under another token may name any writer.
            WriterOp::Raise { writers } => {
                self.prefix.unlist_strangers(writers);
                writers.iter().flat_map(|it| &it.positions).try_for_each(|(id, _)| self.table(*id))?;
                // Nearly every number is the ID of a dropped table, and the unlisted writers have room for each.
                writers
                    .iter_mut()
                    .for_each(|it| it.positions.retain(|(id, _)| !self.tables.has_dropped(*id)));
                Continue(())
            }
        }
    }

    /// A restore ends as a whole, so one that also loads others' tables must be left alone.
    fn load(&self, key: u64) -> Admission {
        let is_own = self.tables.staged_by(key).all(|table| self.prefix.covers(&table.name));
        self.require(is_own, "a restore that is under way")
    }

    fn restore(&self, step: &RestoreStep) -> Admission {
        match step {
            RestoreStep::Begin { key, tables_version, tables }
            | RestoreStep::BeginAlone { key, tables_version, tables } => {
                self.await_version(*tables_version)?;
                tables.iter().try_for_each(|(name, ..)| self.name(name))?;
                let names: BTreeSet<_> = tables.iter().map(|(name, ..)| name).collect();
                let rivals = self
                    .tables
                    .tables
                    .iter()
                    .filter(|it| names.contains(&it.name))
                    .filter_map(|it| it.staged);
                BTreeSet::from_iter(rivals.chain([*key])).into_iter().try_for_each(|key| self.load(key))
            }
            RestoreStep::Finish { key }
            | RestoreStep::FinishAsNew { key }
            | RestoreStep::Replace { key, .. }
            | RestoreStep::Abandon { key }
            | RestoreStep::Renew { key } => self.load(*key),
            RestoreStep::Vacate { id, .. } => self.table(*id),
            RestoreStep::Release { name } => self.name(name),
        }
    }
}

impl FromStr for Prefix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.is_empty() || text.len() > Self::MAX_BYTES || text.chars().any(char::is_control) {
            return Err(format!("a prefix has 1 to {} bytes, and no control characters", Self::MAX_BYTES));
        }
        Ok(Self(text.into()))
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
