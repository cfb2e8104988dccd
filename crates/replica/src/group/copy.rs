//! Both ends of a [copy](crate::transfer::Copy): the replica that takes one, and the source that serves it.

use std::time::Duration;

use embedps_protocol::peer::{Body, Parcel, Start};
use embedps_protocol::{Position, ReplicaId, ShardId, Time};
use embedps_table::{Cursor, Piece};

use super::{Replica, Stage};
use crate::RowJob;
use crate::consensus::{Engine, Log, MAX_INDEX};
use crate::context::Context;
use crate::disk::{CheckpointHead, Origin, Ticket};
use crate::machine::State;
use crate::transfer::{Copy, Fetch};
use crate::view::{Peer, Standing};

/// A copier that has taken longer than an election timeout over a parcel next gets one this many times smaller. A whole one
/// could outlast its patience, and be sent again and again.
const SMALL_PARCELS_PER_PARCEL: usize = 16;
/// A copy starts over if the entries that it lacks outweigh the rows this many times, and would take the present
/// load this many election timeouts to write. So a copier that keeps up never does.
const STALE_ROW_WEIGHTS: usize = 2;
const STALE_TIMEOUTS: usize = 100;

impl Replica {
    /// Drops the log and the rows, to copy them anew from `committed` or later.
    ///
    /// A voter may do so because its log lacks that committed entry: a majority without it hold the entry,
    /// and so everything before it. A new member may, because a majority has committed that it is one. The checkpoint
    /// stays until that of the whole copy replaces it.
    pub(super) fn hollow_out(&mut self, cx: &mut Context, committed: Position) {
        tracing::info!(shard = %self.shard, "copying the shard from another replica");
        self.leave_group(cx);
        self.disown_checkpoints(cx);

        self.meta.commit = 0;
        self.engine = Engine::out(Log::default());
        self.machine.replace(State::default(), 0);
        self.stage = Stage::Copying(Copy::default());
        self.machine.reset_rows(&cx.env, &mut cx.out, false);
        self.restart_journal(cx, Origin::Copy(committed));
    }

    /// Such a copy ends only with a checkpoint.
    pub(crate) fn is_copying_to_disk(&self) -> bool {
        self.durable && matches!(self.stage, Stage::Copying(_))
    }

    pub(super) fn continue_copy(&mut self, cx: &mut Context, on_disk: Option<&CheckpointHead>) {
        let may_end = !self.spares(cx, on_disk) && self.secure_before_erasing(cx);
        let Stage::Copying(copy) = &mut self.stage else { return };
        if may_end && copy.becomes_whole(self.machine.applied()) {
            if self.checkpoints.covered() < self.machine.applied() {
                self.disown_checkpoints(cx);
            }
            self.restart_journal(cx, Origin::Draft(self.applied_position()));
        }
        let is_whole = self.is_whole();
        if is_whole && self.secure(cx) {
            tracing::info!(shard = %self.shard, index = self.machine.applied(), "the copy is complete");
            cx.out.counters.copies += 1;
            self.stage = Stage::Whole;
        } else if is_whole || !self.is_checkpointing() {
            self.fetch(cx);
        }
    }

    /// Whether the copy may erase its forerunner's record. While the voters are a minority, its checkpoint comes first.
    ///
    /// No log goes with that checkpoint yet, so nothing is fetched while it is written. Such a group saves nothing anyway.
    fn secure_before_erasing(&mut self, cx: &mut Context) -> bool {
        let is_needed = self.durable
            && cx.given_up.has_record(self.shard)
            && self.meta.members.voters.len() < cx.majority()
            && matches!(&self.stage, Stage::Copying(copy) if copy.is_exact(self.machine.applied()))
            && self.checkpoints.covered() < self.machine.applied();
        if is_needed {
            cx.cover("copy writes its checkpoint before it erases a log");
            self.hurry_checkpoint(cx);
        }
        !is_needed
    }

    fn fetch(&mut self, cx: &mut Context) {
        let (is_backlogged, fits) =
            (self.view(cx).is_backlogged(), self.machine.has_room_for_piece(cx, &cx.memory));
        let Stage::Copying(copy) = &mut self.stage else { return };
        let source = copy.source().and_then(|id| self.peers.get(id));
        let is_alive = source.is_some_and(|peer| peer.heard_within(cx.election_timeout(), cx.now));
        if is_backlogged || !copy.is_request_due(cx.now, &cx.limits, is_alive) {
            return;
        }
        // A voter takes all that the process can hold. Its group counts on it, and cannot even delete rows without a majority.
        let has_room = fits
            && (self.meta.members.is_voter(self.meta.id)
                || cx.has_room_to_join(self.shard, &self.meta.members));
        // The throttle holds back the rows, never the entries: a copy that fell behind the log would not end.
        let may_grow = self.shard == ShardId::CATALOG || (cx.now >= cx.next_piece_at && has_room);
        let Some(rows_from) = copy.wanted_rows(cx.now, &cx.limits, may_grow) else { return };
        let begun = copy.has_begun();
        let committed = if begun { self.engine.log().last() } else { self.meta.origin.position() };
        if copy.has_request() {
            cx.cover("copy changes its source");
        }
        let lively = |id| self.peers.get(id).is_some_and(|peer| peer.standing == Standing::InGroup);
        let voters = self.meta.members.voters.iter().map(|voter| voter.id).filter(|id| *id != self.meta.id);
        // The leader has the most to do, so a follower is asked first.
        let first_choice = voters.max_by_key(|id| (lively(*id), Some(*id) != self.last_leader));
        if let Some((source, nonce)) = copy.ask(cx.now, &self.meta, first_choice, is_alive, || cx.nonce()) {
            self.send(cx, source, Body::Fetch { nonce, committed, begun, rows_from });
        }
    }

    pub(super) fn handle_parcel(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        nonce: u64,
        parcel: Option<Box<Parcel>>,
    ) {
        let Stage::Copying(copy) = &mut self.stage else { return };
        if !copy.awaits(nonce) {
            return;
        }
        let must_start_over = match parcel {
            Some(parcel) => {
                let is_heard = |peer: &Peer| peer.heard_within(cx.election_timeout(), cx.now);
                let leader = self.last_leader.filter(|id| self.peers.get(*id).is_some_and(is_heard));
                copy.handle_parcel(cx.now, &cx.limits, &self.meta, from, leader);
                self.unpack(cx, *parcel).is_none()
            }
            None => copy.handle_refusal(cx.now, &cx.limits, &self.meta, from),
        };
        if must_start_over {
            self.restart_copy(cx);
        }
    }

    /// `None` if the parcel does not fit what has come before.
    fn unpack(&mut self, cx: &mut Context, parcel: Parcel) -> Option<()> {
        if let Some(Start { position, state }) = parcel.start {
            let Stage::Copying(copy) = &mut self.stage else { return None };
            (!copy.has_begun()).then_some(())?;
            let plausible = (self.meta.origin.position().index.max(1)..MAX_INDEX).contains(&position.index);
            let state =
                State::decode(&state).filter(|_| plausible && (1..MAX_INDEX).contains(&position.term))?;
            copy.begin(position.index);
            self.engine = Engine::out(Log::after(position));
            self.machine.replace(state, position.index);
            self.peers.meet_all(self.machine.members());
            self.adopt_members(cx, self.machine.members().clone());
            self.machine.reset_rows(&cx.env, &mut cx.out, false);
        }
        matches!(&self.stage, Stage::Copying(copy) if copy.has_begun()).then_some(())?;
        if let Some(piece) = parcel.piece {
            (piece.stamp >= self.machine.applied()).then_some(())?;
            let pace = Duration::from_secs_f64(piece.rows.len() as f64 / cx.limits.copy_bytes_per_s as f64);
            // Time left unused carries over for one tick, since a throttled copier only wakes that often.
            let slack = Time::default() + (cx.now - Time::default()).saturating_sub(cx.limits.tick);
            cx.next_piece_at = cx.next_piece_at.max(slack) + pace;
            self.install(cx, piece);
        }
        for entry in parcel.entries {
            // The source does not know how much room this log has. The rest is fetched again, or comes from the leader.
            if self.journal.is_open() && cx.disk.log_offset() >= cx.disk.log_overrun_at {
                cx.cover("parcel cut short by the log's bound");
                break;
            }
            (self.log().is_next(entry.position) && entry.position.term < MAX_INDEX).then_some(())?;
            cx.cover("copy taken under writes");
            self.append(cx, entry);
        }
        self.meta.commit = self.log().last().index;
        let Stage::Copying(copy) = &mut self.stage else { return None };
        copy.note_lag(parcel.applied.saturating_sub(self.meta.commit));
        Some(())
    }

    pub(super) fn restart_copy(&mut self, cx: &mut Context) {
        cx.cover("copy starts over");
        self.hollow_out(cx, self.meta.origin.position());
    }

    pub(super) fn handle_fetch(&mut self, cx: &Context, from: ReplicaId, fetch: Fetch) {
        let mut max_bytes = cx.limits.replication_bytes;
        if let Some(peer) = self.peers.get_mut(from) {
            if peer.progressed.is_none_or(|at| cx.now - at > cx.election_timeout()) {
                max_bytes = (max_bytes / SMALL_PARCELS_PER_PARCEL).max(cx.limits.piece_bytes).min(max_bytes);
            }
            peer.note_progress(
                if fetch.begun { fetch.committed.index } else { self.machine.applied() },
                cx.now,
            );
        }
        // With the leader gone, the copier may be the only one who knows it.
        self.learn_commit(fetch.committed);
        self.source.hold(from, fetch, max_bytes);
    }

    pub(super) fn serve_fetches(&mut self, cx: &mut Context) {
        let in_use = self.pulls.idle_time(cx.now) < cx.election_timeout();
        for (copier, (fetch, max_bytes)) in self.source.take_waiting() {
            if self.source.gives_way(cx.now, &cx.limits, copier, &fetch, in_use) {
                cx.cover("copy gives way to pulls");
                self.source.hold(copier, fetch, max_bytes);
                continue;
            }
            let after = if fetch.begun { fetch.committed.index } else { self.machine.applied() };
            if !matches!(self.stage, Stage::Whole | Stage::Joined { .. })
                || after < self.log().base().index
                || (fetch.begun && after <= self.machine.applied() && !self.log().holds(fetch.committed))
                || self.is_cheaper_to_start_over(cx, after)
            {
                self.send(cx, copier, Body::Parcel { nonce: fetch.nonce, parcel: None });
                continue;
            }
            let entries: Vec<_> = (self.log())
                .run(after.saturating_add(1), self.machine.applied(), max_bytes)
                .cloned()
                .collect();
            if self.machine.applied() < fetch.committed.index
                || (entries.is_empty() && after < self.machine.applied())
            {
                if self
                    .peers
                    .get(copier)
                    .is_some_and(|peer| peer.heard_within(cx.limits.parcel_timeout, cx.now))
                {
                    self.source.hold(copier, fetch, max_bytes);
                }
                continue;
            }
            let start = (!fetch.begun)
                .then(|| Start { position: self.applied_position(), state: self.machine.state().encode() });
            // A copier that is behind gets entries alone, or it would fall further behind with each piece.
            let level = after + entries.len() as u64 == self.machine.applied();
            let parcel = Parcel { start, entries, piece: None, applied: self.machine.applied() };
            if fetch.rows_from == Cursor::END || !level {
                self.send(cx, copier, Body::Parcel { nonce: fetch.nonce, parcel: Some(Box::new(parcel)) });
            } else {
                let ticket = cx.out.ticket();
                let max_bytes = self.source.size_piece(cx.now, &cx.limits, copier, cx.threads_per_shard());
                self.source.begin_cut(ticket, copier, fetch.nonce, parcel);
                cx.out.rows(
                    self.shard,
                    RowJob::Cut { ticket, from: fetch.rows_from, stamp: self.machine.applied(), max_bytes },
                );
            }
        }
    }

    fn is_cheaper_to_start_over(&self, cx: &Context, after: u64) -> bool {
        let bytes_since = |index| self.log().cached_bytes_between(index, self.machine.applied());
        let recent_bytes = bytes_since(self.machine.applied_earlier().unwrap_or(0));
        let row_bytes = (self.row_bytes() as usize).max(cx.limits.piece_bytes);
        bytes_since(after) > (row_bytes * STALE_ROW_WEIGHTS).max(recent_bytes * STALE_TIMEOUTS)
    }

    pub(super) fn send_piece(&mut self, cx: &mut Context, ticket: Ticket, piece: Piece) {
        if let Some((copier, nonce, parcel)) = self.source.finish_cut(ticket, piece) {
            self.send(cx, copier, Body::Parcel { nonce, parcel: Some(Box::new(parcel)) });
        }
    }

    /// Its checkpoint or its log may lead through more rows than the shard now has, so a replica that is stuck there takes a
    /// copy. Only if it lacks a committed entry do the others hold all that it has confirmed.
    fn is_stuck_behind(&self, cx: &Context, committed: Position) -> bool {
        let may_copy = self.leader.is_none() && self.floor().is_some();
        self.machine.lacks_room(cx) && may_copy && committed.index > self.log().last().index
    }

    /// One that is ahead may have gone another way from an old disk. It then halts at this question.
    pub(super) fn ask_if_held(&self, cx: &mut Context, to: ReplicaId, committed: Position) {
        if self.is_stuck_behind(cx, committed) {
            self.send(cx, to, Body::IsHeld(self.view(cx).proven_position()));
        }
    }

    pub(super) fn confirm_if_held(&self, cx: &mut Context, to: ReplicaId, position: Position) {
        if self.engine.is_in_group() && !self.view(cx).lacks_entry(&self.view(cx).claim_at(position)) {
            self.send(cx, to, Body::Held(position));
        }
    }

    /// The one that has `committed` so much has the entry at `held`.
    pub(super) fn skip_what_does_not_fit(&mut self, cx: &mut Context, held: Position, committed: Position) {
        if self.is_stuck_behind(cx, committed) && held == self.view(cx).proven_position() {
            cx.cover("replica without room for its log takes a copy");
            match self.stage {
                Stage::Loading(_) | Stage::Replaying | Stage::Joined { .. } => self.hollow_out(cx, committed),
                Stage::Copying(_) => self.restart_copy(cx),
                _ => {}
            }
        }
    }
}
