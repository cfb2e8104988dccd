//! Applying the log: the replicated state, and what each entry does to it and to the rows.
//!
//! The result depends on the entry and the state alone, never on a row, a clock or the node. So a replica
//! whose rows are still arriving reaches the same verdicts as every other.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{
    Answer, Change, ClusterMap, Command, Decline, Entry, MapDelta, MapUpdate, Membership, PushTag, SessionId,
};
use embedps_table::{Cursor, Digest, TableId, TableSet, batch, mix};
use serde::{Deserialize, Serialize};

use super::sessions::{Intent, Sessions, Verdict};
use super::{Replica, Stage, engine};
use crate::RowJob;
use crate::context::{Asker, Context};
use crate::disk::Ticket;

/// How many digests a replica keeps for `verify` to collect.
const MAX_DIGESTS: usize = 64;

/// Everything that the log decides, except the rows. A copy or a checkpoint starts with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct State {
    pub(super) members: Membership,
    pub(super) sessions: Sessions,
    pub(super) tables: TableSet,
    /// See [`super::aging`].
    pub(super) age_s: u32,
    /// In the catalog's group alone.
    pub(super) map: Option<Arc<ClusterMap>>,
}

impl State {
    pub(super) fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a Vec accepts every state").into()
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let state: Self = postcard::from_bytes(bytes).ok()?;
        state.tables.tables.iter().all(|table| table.spec.validate().is_ok()).then_some(state)
    }
}

/// What came of an entry. The leader makes of it the response to the client that asked for the entry.
pub(super) enum Outcome {
    Saved,
    /// The push was not the next of its session.
    OutOfOrder,
    Other(Answer),
}

/// What the replica has handed to its rows, and last heard from them.
#[derive(Default)]
pub(super) struct RowWork {
    applying: VecDeque<(Ticket, usize)>,
    pub(super) applying_bytes: usize,
    digests: VecDeque<TakenDigest>,
    /// Whether the rows may have changed since they were last measured.
    pub(super) changed: bool,
    measuring: Option<Ticket>,
    pub(super) bytes: u64,
    pub(super) counts: Vec<(TableId, u64)>,
}

struct TakenDigest {
    index: u64,
    state: u64,
    ticket: Ticket,
    rows: Option<Digest>,
}

impl Replica {
    /// Applies committed entries, as far as the rows keep up.
    pub(super) fn apply_committed(&mut self, cx: &mut Context) {
        while self.applied < self.meta.commit
            && self.row_work.applying_bytes < cx.limits.apply_bytes
            && let Some(entry) = self.log().get(self.applied + 1).cloned()
        {
            self.applied += 1;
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
            Command::Sweep(sweep) => {
                self.state.age_s = sweep.age_s;
                let ticket = self.begin_applying(cx, entry);
                cx.rows(self.shard, RowJob::Sweep { ticket, index, sweep: *sweep });
            }
            Command::Push(tag) => return self.apply_push(cx, entry, tag, Intent::Apply),
            Command::Refuse(tag, refusal) => return self.apply_push(cx, entry, tag, Intent::Refuse(refusal)),
            Command::Repeat(tag) => return self.apply_push(cx, entry, tag, Intent::Repeat),
            Command::OpenSession { key, max_sessions } => {
                let session = SessionId { index, key: *key };
                if self.state.sessions.open(session, *max_sessions as usize) {
                    cx.cover("session evicted");
                }
                return Outcome::Other(Answer::Session(session));
            }
            Command::CloseSession(session) => self.state.sessions.close(*session),
            Command::Tables(tables) => {
                self.state.tables.clone_from(tables);
                self.row_work.changed = true;
                cx.rows(self.shard, RowJob::Tables(tables.clone()));
            }
            Command::Members { .. } => self.apply_members(cx),
            Command::Digest(from) => {
                self.take_digest(cx, *from);
                return Outcome::Saved;
            }
            Command::Catalog(changes) => return Outcome::Other(self.apply_catalog(cx, changes)),
        }
        Outcome::Other(Answer::Done)
    }

    fn apply_push(
        &mut self,
        cx: &mut Context,
        entry: &Entry,
        tag: &PushTag,
        intent: Intent,
    ) -> Outcome {
        let index = entry.position.index;
        match self.state.sessions.judge(index, tag, intent) {
            Verdict::Apply => {
                cx.counters.pushes += 1;
                let rows = batch::sections(&entry.payload)
                    .flatten()
                    .map(|section| section.ids.len() as u64)
                    .sum::<u64>();
                cx.counters.pushed_rows += rows;
                self.client_rows += if self.leader.is_some() { rows } else { 0 };
                let ticket = self.begin_applying(cx, entry);
                cx.rows(self.shard, RowJob::Apply { ticket, index, batch: entry.payload.clone() });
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
                Outcome::Other(Answer::SessionEnded)
            }
        }
    }

    fn begin_applying(&mut self, cx: &mut Context, entry: &Entry) -> Ticket {
        let ticket = cx.ticket();
        self.row_work.applying.push_back((ticket, entry.cost_bytes()));
        self.row_work.applying_bytes += entry.cost_bytes();
        self.row_work.changed = true;
        ticket
    }

    fn apply_members(&mut self, cx: &mut Context) {
        let members = self.engine.log_mut().memberships.pop_front().expect("the log outlines each change");
        if !engine::is_sound(&members.voters, &members.learners) {
            return;
        }
        let old = std::mem::replace(&mut self.state.members, members.clone());
        self.peers.meet_all(&members);
        if let Some(raft) = self.engine.raft_mut() {
            if !members.is_voter(self.meta.id) && raft.state != raft::StateRole::Follower {
                cx.cover("leader or candidate removed");
                let term = raft.term;
                raft.become_follower(term, raft::INVALID_ID);
            }
            engine::change_members(raft, &old, &members);
            self.absorb(cx, Vec::new());
        }
        self.adopt_members(cx, members);
    }

    fn apply_catalog(&mut self, cx: &mut Context, changes: &[Change]) -> Answer {
        let Some(map) = &mut self.state.map else { return Answer::Done };
        if changes.is_empty() {
            return Answer::Map(MapUpdate::Whole(map.clone()));
        }
        let delta = MapDelta { from: map.version, to: self.applied, changes: changes.to_vec() };
        Arc::make_mut(map).apply(&delta);
        cx.deltas.push(delta);
        let created =
            if let [Change::CreateTable(name, _)] = changes { map.tables.named(name) } else { None };
        created.map_or(Answer::Done, |table| Answer::Table {
            table: table.clone(),
            tables_version: map.tables.version,
        })
    }

    pub(super) fn handle_applied(&mut self, ticket: Ticket) {
        if let Some((_, bytes)) = self.row_work.applying.pop_front_if(|(ours, _)| *ours == ticket) {
            self.row_work.applying_bytes -= bytes;
        }
    }

    /// Drops all rows. Unless they are `whole`, the pieces of a copy or a checkpoint follow.
    pub(super) fn reset_rows(&mut self, cx: &mut Context, whole: bool) {
        let seed = cx.map.as_ref().map_or(0, |map| map.seed);
        cx.rows(self.shard, RowJob::Reset { seed, whole });
        cx.rows(self.shard, RowJob::Tables(self.state.tables.clone()));
        cx.rows(self.shard, RowJob::Age(self.state.age_s));
        self.row_work.changed = true;
    }

    pub(super) fn measure_rows(&mut self, cx: &mut Context) {
        if self.row_work.measuring.is_none() && std::mem::take(&mut self.row_work.changed) {
            let ticket = cx.ticket();
            self.row_work.measuring = Some(ticket);
            cx.rows(self.shard, RowJob::Measure { ticket });
        }
    }

    pub(super) fn handle_measured(&mut self, ticket: Ticket, bytes: u64, counts: Vec<(TableId, u64)>) {
        if self.row_work.measuring.take_if(|ours| *ours == ticket).is_some() {
            (self.row_work.bytes, self.row_work.counts) = (bytes, counts);
        }
    }

    fn take_digest(&mut self, cx: &mut Context, from: Cursor) {
        // Before that, some rows may be ahead of this entry, or missing.
        if matches!(self.stage, Stage::Joined { .. }) {
            let state = self.state.encode().iter().fold(0, |hash, byte| mix(hash ^ u64::from(*byte) ^ 0x100));
            let ticket = cx.ticket();
            self.row_work.digests.truncate(MAX_DIGESTS - 1);
            self.row_work.digests.push_front(TakenDigest { index: self.applied, state, ticket, rows: None });
            cx.rows(self.shard, RowJob::Digest { ticket, from });
        }
    }

    pub(super) fn handle_digest(&mut self, ticket: Ticket, rows: Digest) {
        if let Some(taken) = self.row_work.digests.iter_mut().find(|taken| taken.ticket == ticket) {
            taken.rows = Some(rows);
        }
    }

    pub(crate) fn read_digest(&self, cx: &mut Context, asker: Asker, index: u64) {
        let taken = self.row_work.digests.iter().find(|taken| taken.index == index);
        let answer = taken.and_then(|taken| Some(Answer::Digest { rows: taken.rows?, state: taken.state }));
        self.respond(cx, asker, answer.ok_or(Decline::Behind));
    }
}
