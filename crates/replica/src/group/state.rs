//! Applying the log: the replicated state, and what each entry does to it and to the rows.
//!
//! The result depends on the entry and the state alone, never on a row, a clock or the node. So a replica
//! whose rows are still arriving reaches the same verdicts as every other.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::codec::list_bytes;
use embedps_protocol::{
    Answer, Change, Claim, ClusterMap, Command, Decline, Entry, Lineage, MapDelta, Membership, Position,
    PushTag, Refusal, SessionId, ShardId, WriterOp, WriterTag,
};
use embedps_table::{Cursor, TableChanges, TableSet, batch, mix};
use serde::{Deserialize, Serialize};

use super::{Replica, Stage};
use crate::RowJob;
use crate::asker::Asker;
use crate::catalog::{FormerNodes, Records, check_room};
use crate::consensus::{Role, is_sound};
use crate::context::Context;
use crate::disk::{CheckpointHead, Ticket};
use crate::push::Outcome;
use crate::push::sessions::{Intent, Sessions, Verdict};
use crate::push::writers::Writers;

/// Everything that the log decides, except the rows. A copy or a checkpoint starts with it.
/// [`super::describe_checkpoint`] reads the first three fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct State {
    pub(super) members: Membership,
    pub(super) lineage: Lineage,
    /// Pushes applied, or changes to the map. Where two branches of a log exist, `recover` keeps that with more.
    pub(super) updates: u64,
    pub(super) sessions: Sessions,
    pub(super) writers: Writers,
    pub(super) tables: TableSet,
    /// See [`crate::push::Aging`].
    pub(super) age_s: u32,
    /// In the catalog's group alone.
    pub(super) map: Option<Arc<ClusterMap>>,
    /// Likewise.
    pub(super) records: Records,
    /// Of the map that the tables are from. It is encoded behind the rest, where release 0.2.0 wrote nothing.
    #[serde(skip)]
    pub(super) tables_claim: Option<Claim>,
    /// No row expires before this age, by [`Command::KeepAll`]. It is encoded behind the rest too.
    #[serde(skip)]
    kept_until_s: u32,
    /// See [`super::former`]. It is not encoded, so any entry of a checkpoint or a copy may have been one.
    #[serde(skip)]
    pub(super) last_update: Option<Position>,
    /// In the catalog's group alone. It is encoded behind the rest, unless it is empty and nothing follows.
    #[serde(skip)]
    pub(super) former_nodes: FormerNodes,
    /// In a shard, the first entry of the leader that logged the last update, and so had committed that entry. It is encoded last.
    #[serde(skip)]
    pub(super) updated_reign: Option<Position>,
}

impl State {
    pub(super) fn encode(&self) -> Bytes {
        let mut bytes = self.encode_agreed();
        if !self.former_nodes.is_empty() || self.updated_reign.is_some() {
            bytes.extend(postcard::to_stdvec(&self.former_nodes).expect("a Vec accepts every list"));
        }
        if let Some(reign) = &self.updated_reign {
            bytes.extend(postcard::to_stdvec(reign).expect("a Vec accepts every position"));
        }
        // A checkpoint's head stays in memory, where it must take no more than its length says.
        bytes.into_boxed_slice().into()
    }

    /// Without the last two fields, of which a checkpoint of release 0.2.0 lacks what another replica replays.
    fn encode_agreed(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, self.tables_claim, self.kept_until_s)).expect("a Vec accepts every state")
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut state, mut rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        if !rest.is_empty() {
            ((state.tables_claim, state.kept_until_s), rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            (state.former_nodes, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            state.updated_reign = Some(postcard::from_bytes(rest).ok()?);
        }
        state.tables.tables.iter().all(|table| table.spec.validate().is_ok()).then_some(state)
    }
}

/// The map that a checkpoint of the catalog holds.
pub(crate) fn map_in(head: &CheckpointHead) -> Option<Arc<ClusterMap>> {
    State::decode(&head.state)?.map.filter(|map| !map.shards.is_empty())
}

/// The tables of a shard's checkpoint, and the claim of the map that they are from.
pub(crate) fn tables_in(head: &CheckpointHead) -> Option<(TableSet, Option<Claim>)> {
    State::decode(&head.state).map(|state| (state.tables, state.tables_claim))
}

impl Replica {
    /// Applies committed entries, as far as the rows keep up.
    pub(super) fn apply_committed(&mut self, cx: &mut Context) {
        while self.applied < self.meta.commit
            && self.row_work.applying_bytes() < cx.limits.apply_bytes * cx.threads_per_shard()
            && let Some(entry) = self.log().get(self.applied + 1).cloned()
            && self.take_room_for_entry(cx, &entry)
        {
            self.applied += 1;
            let before = self.state.last_update.unwrap_or(self.state.lineage.last());
            self.state.last_update =
                Some(if self.is_update(&entry.command) { entry.position } else { before });
            self.state.lineage.extend(entry.position, cx.limits.reigns);
            if self.shard != ShardId::CATALOG && entry.command.is_update() {
                self.state.updated_reign = Some(self.state.lineage.start_of_last_reign());
            }
            if super::showing::is_visible(&entry.command) {
                self.last_visible = self.applied;
            }
            let outcome = self.apply(cx, &entry);
            if let Some(leader) = &mut self.leader {
                leader.applied(self.applied, &entry.command, outcome);
            }
        }
    }

    fn apply(&mut self, cx: &mut Context, entry: &Entry) -> Outcome {
        let index = entry.position.index;
        match &entry.command {
            Command::Noop => return Outcome::Saved,
            Command::KeepAll => {
                let lifetimes = self.state.tables.tables.iter().filter_map(|it| it.spec.expire_after_s);
                let until_s =
                    lifetimes.max().map_or(0, |it| self.state.age_s.saturating_add(it).saturating_add(1));
                self.state.kept_until_s = self.state.kept_until_s.max(until_s);
            }
            Command::Sweep(sweep) if sweep.age_s < self.state.kept_until_s => {
                self.state.age_s = sweep.age_s;
                cx.out.rows(self.shard, RowJob::Age(sweep.age_s));
            }
            Command::Sweep(sweep) => {
                self.state.age_s = sweep.age_s;
                let ticket = self.begin_applying(cx, entry);
                cx.out.rows(self.shard, RowJob::Sweep { ticket, index, sweep: *sweep });
            }
            Command::Push(tag) => return self.apply_push(cx, entry, tag, Intent::Apply),
            Command::Write(tag, writer) => return self.apply_write(cx, entry, tag, writer),
            Command::Refuse(tag, refusal) => return self.apply_refusal(cx, entry, tag, refusal),
            Command::Repeat(tag) => return self.apply_push(cx, entry, tag, Intent::Repeat),
            Command::OpenSession { key, max_sessions, max_refusal_bytes } => {
                self.state.sessions.limit_refusals(*max_refusal_bytes);
                let session = SessionId { index, key: *key };
                if self.state.sessions.open(session, *max_sessions as usize) {
                    cx.cover("session evicted");
                }
                return Outcome::Other(Answer::Session(session));
            }
            Command::CloseSession(session) => self.state.sessions.close(*session),
            Command::Writers { op, max_bytes } => {
                let page = self.state.writers.apply(index, op, *max_bytes);
                return Outcome::Other(page.map_or_else(Answer::Refused, Answer::Writers));
            }
            Command::ForgetStrays => self.state.writers.forget_strays(&self.state.tables),
            Command::Tables(changes) => self.apply_tables(cx, entry, changes, None),
            Command::TablesOf(claim, changes) => self.apply_tables(cx, entry, changes, Some(**claim)),
            Command::Members { .. } => self.apply_members(cx),
            Command::Digest(from) => {
                self.take_digest(cx, *from);
                return Outcome::Saved;
            }
            Command::Cut(step) => return self.apply_cut(cx, entry.position, step),
            Command::Catalog(changes) => {
                return Outcome::Other(self.apply_catalog(cx, entry.position, changes));
            }
            Command::AddTables(change) => {
                return Outcome::Other(self.add_tables(cx, entry.position, change));
            }
            Command::Record(reports) => {
                reports.iter().for_each(|(shard, progress)| self.state.records.update(*shard, progress));
            }
            Command::Halt(loss) => self.halt(cx, loss.clone()),
        }
        Outcome::Other(Answer::Done)
    }

    /// The entry's payload only keeps rows from expiring.
    fn apply_refusal(
        &mut self,
        cx: &mut Context,
        entry: &Entry,
        tag: &PushTag,
        refusal: &Refusal,
    ) -> Outcome {
        if !entry.payload.is_empty() {
            let (ticket, kept) = (self.begin_applying(cx, entry), entry.payload.clone());
            cx.out.rows(self.shard, RowJob::Apply { ticket, index: entry.position.index, batch: kept });
        }
        self.apply_push(cx, entry, tag, Intent::Refuse(refusal))
    }

    /// The writer's verdict says what is left of the entry, and the session's whether it is new.
    fn apply_write(&mut self, cx: &mut Context, entry: &Entry, tag: &PushTag, writer: &WriterTag) -> Outcome {
        let verdict = self.state.writers.judge(writer);
        let is_skipped = |table| verdict.as_ref().map_or(true, |held| held.contains(&table));
        let mut left = Cow::Borrowed(entry);
        if batch::sections(&entry.payload).flatten().any(|section| is_skipped(section.table)) {
            cx.cover(if verdict.is_ok() { "batch skipped" } else { "writer's push refused" });
            left.to_mut().payload = batch::skipping(&entry.payload, &self.state.tables, is_skipped).into();
        }
        if let Err(refusal) = &verdict {
            return self.apply_refusal(cx, &left, tag, refusal);
        }
        let updates = self.state.updates;
        let outcome = self.apply_push(cx, &left, tag, Intent::Apply);
        if self.state.updates > updates {
            self.state.writers.advance(writer);
        }
        outcome
    }

    fn apply_push(&mut self, cx: &mut Context, entry: &Entry, tag: &PushTag, intent: Intent) -> Outcome {
        let index = entry.position.index;
        match self.state.sessions.judge(index, tag, intent) {
            Verdict::Apply => {
                cx.out.counters.pushes += 1;
                self.state.updates += 1;
                let rows = batch::sections(&entry.payload)
                    .flatten()
                    .map(|section| section.ids.len() as u64)
                    .sum::<u64>();
                cx.out.counters.pushed_rows += rows;
                self.client_rows += if self.leader.is_some() { rows } else { 0 };
                let ticket = self.begin_applying(cx, entry);
                cx.out.rows(self.shard, RowJob::Apply { ticket, index, batch: entry.payload.clone() });
                Outcome::Saved
            }
            Verdict::AppliedBefore => {
                cx.cover("retry of an applied push");
                Outcome::Saved
            }
            Verdict::Refused(refusal) => Outcome::Other(Answer::Refused(refusal)),
            Verdict::OutOfOrder => Outcome::OutOfOrder,
            Verdict::SessionEnded => {
                cx.cover("push after its session ended");
                let is_recovered = tag.session.index < self.history().first_index;
                let recovered = is_recovered.then(|| self.history_age(cx));
                Outcome::Other(Answer::SessionEnded { session: tag.session, recovered })
            }
        }
    }

    fn apply_tables(
        &mut self,
        cx: &mut Context,
        entry: &Entry,
        changes: &TableChanges,
        claim: Option<Claim>,
    ) {
        let known = &self.state.tables;
        let comes_back =
            changes.defined.iter().any(|it| it.id.0 <= known.version && known.get(it.id).is_none());
        self.state.tables.apply(changes);
        self.state.tables_claim = claim;
        self.state.writers.follow_tables(&self.state.tables);
        self.row_work.note_changed_tables();
        let ticket = self.begin_applying(cx, entry);
        cx.out.rows(self.shard, RowJob::ChangeTables { ticket, changes: changes.clone() });
        // Only `recover` brings one back. From an earlier state, pieces of it would pass for those of a dropped table.
        if comes_back {
            self.abandon_uncut_checkpoint(cx);
            if !self.is_whole() {
                self.restart_copy(cx);
            }
        }
    }

    fn apply_members(&mut self, cx: &mut Context) {
        let members = self.engine.log_mut().memberships.pop_front().expect("the log outlines each change");
        if !is_sound(&members) {
            return;
        }
        self.state.members = members.clone();
        self.peers.meet_all(&members);
        if let Some((role, term)) = self.engine.role().zip(self.engine.term()) {
            if !members.is_voter(self.meta.id) && role != Role::Follower {
                cx.cover("leader or candidate removed");
                self.engine.step_down(term);
            }
            self.recount(cx);
            self.absorb(cx, Vec::new());
        }
        self.adopt_members(cx, members);
    }

    /// Only a change that is made gets into a delta, so whoever follows those judges nothing.
    fn add_tables(&mut self, cx: &mut Context, to: Position, change: &Change) -> Answer {
        match self.state.map.as_ref().map_or(Ok(()), |map| check_room(map, change)) {
            Ok(()) => self.apply_catalog(cx, to, std::slice::from_ref(change)),
            Err(why) => Answer::Refused(Refusal::Invalid(why)),
        }
    }

    fn apply_catalog(&mut self, cx: &mut Context, to: Position, changes: &[Change]) -> Answer {
        let Some(map) = &mut self.state.map else { return Answer::Done };
        let delta = MapDelta { from: map.lineage.last(), to, changes: changes.to_vec() };
        changes.iter().for_each(|change| self.state.former_nodes.follow(&map.nodes, change));
        Arc::make_mut(map).apply(&delta);
        self.state.updates += 1;
        cx.out.deltas.push(delta);
        let created =
            if let [Change::CreateTable(name, _)] = changes { map.tables.named(name) } else { None };
        created.map_or(Answer::Done, |table| Answer::Table {
            table: table.clone().into(),
            tables_version: map.tables.version,
        })
    }

    fn begin_applying(&mut self, cx: &mut Context, entry: &Entry) -> Ticket {
        let ticket = cx.out.ticket();
        self.row_work.begin_applying(ticket, entry.cost_bytes());
        ticket
    }

    /// Drops all rows. Unless they are `whole`, the pieces of a copy or a checkpoint follow.
    pub(super) fn reset_rows(&mut self, cx: &mut Context, whole: bool) {
        let seed = cx.map.as_ref().map_or(0, |map| map.seed);
        (self.cuts, self.next_weight, self.short_of_room_since) = Default::default();
        self.last_visible = self.applied;
        cx.out.rows(self.shard, RowJob::Reset { seed, whole });
        cx.out.rows(self.shard, RowJob::Tables(self.state.tables.clone()));
        cx.out.rows(self.shard, RowJob::Age(self.state.age_s));
        self.row_work.note_changed_tables();
        self.row_work.note_changed_rows();
    }

    /// See [`Writers::room_bytes`].
    pub(crate) fn writer_room_bytes(&self, op: &WriterOp, session_bytes: usize) -> u32 {
        self.state.writers.room_bytes(op, session_bytes, &self.state.tables)
    }

    pub(crate) fn former_nodes(&self) -> &FormerNodes {
        &self.state.former_nodes
    }

    /// What the replica holds besides its rows and its log.
    pub(crate) fn state_bytes(&self) -> u64 {
        (self.state.sessions.memory_bytes() + self.state.writers.memory_bytes() + self.row_work.table_bytes())
            as u64
    }

    pub(super) fn measure_rows(&mut self, cx: &mut Context) {
        if let Some(ticket) =
            self.row_work.measure(self.applied, || list_bytes(&self.state.tables.tables), || cx.out.ticket())
        {
            cx.out.rows(self.shard, RowJob::Measure { ticket, node_bytes: cx.limits.row_bytes });
        }
    }

    fn take_digest(&mut self, cx: &mut Context, from: Cursor) {
        // Before that, some rows may be ahead of this entry, or missing.
        if matches!(self.stage, Stage::Joined { .. }) {
            let state =
                self.state.encode_agreed().iter().fold(0, |hash, byte| mix(hash ^ u64::from(*byte) ^ 0x100));
            let ticket = cx.out.ticket();
            self.row_work.begin_digest(ticket, self.applied, state);
            cx.out.rows(self.shard, RowJob::Digest { ticket, from });
        }
    }

    pub(crate) fn read_digest(&self, cx: &mut Context, asker: Asker, index: u64) {
        let answer = self.row_work.digest(index).map(|(rows, state)| Answer::Digest { rows, state });
        self.respond(cx, asker, answer.ok_or(Decline::Behind));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_reads_back_with_each_tail_and_with_none() {
        let plain = State { updates: 7, age_s: 300, ..State::default() };
        assert_eq!(State::decode(&postcard::to_stdvec(&plain).unwrap()), Some(plain.clone()), "as of 0.2.0");
        for tables_claim in [None, Some(Claim::default())] {
            for kept_until_s in [0, 1, u32::MAX] {
                let mut state = State { tables_claim, kept_until_s, ..plain.clone() };
                assert_eq!(State::decode(&state.encode()), Some(state.clone()));
                let of_shard = State { updated_reign: Some(Position::default()), ..state.clone() };
                assert_eq!(State::decode(&of_shard.encode()), Some(of_shard));
                state.former_nodes.follow(&Default::default(), &Change::Node("a".into(), None));
                assert_eq!(State::decode(&state.encode()), Some(state));
            }
        }
    }
}
