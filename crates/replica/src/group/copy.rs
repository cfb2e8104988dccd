//! Copying the shard from another replica while pushes keep arriving.
//!
//! The copier asks any whole replica, again and again, for the committed entries after its own and for the
//! next piece of rows. A piece is stamped with the source's applied index, which no entry sent so far is
//! beyond. So the copier applies each entry at once, to the rows it has and whose stamp is older, and keeps
//! no backlog: the rows it lacks will arrive with that entry in them. The source keeps nothing between
//! requests, so when it fails another carries on from the same place.
//!
//! All this is outside Raft. A copier confirms no entry and casts no vote until it is whole and, on disk,
//! has a checkpoint of its own.

use std::time::Duration;

use embedps_protocol::peer::{Body, Parcel, Start};
use embedps_protocol::{Position, ReplicaId, ShardId, Time};
use embedps_table::Cursor;

use super::load::Intake;
use super::peers::{Peer, Standing};
use super::state::State;
use super::{Replica, Stage};
use crate::consensus::{Engine, Log, MAX_INDEX};
use crate::context::Context;
use crate::disk::{Meta, Origin};

/// However long the last parcel took, another source is asked after this many times the usual patience.
const MAX_PATIENCES: u32 = 8;
/// After this many slow parcels in a row, a source is left. One may be chance, and a leader needs time to slow down.
const SLOW_PARCELS_OF_FOLLOWER: u32 = 2;
const SLOW_PARCELS_OF_LEADER: u32 = 16;

#[derive(Default)]
pub(super) struct Copy {
    /// From the first parcel on.
    pub(super) intake: Option<Intake>,
    source: Option<ReplicaId>,
    request: Option<Request>,
    /// How long the last parcel took to come.
    parcel_time: Duration,
    /// How many of its source's entries the last parcel left to fetch, and whether that was no fewer than before.
    lag_entries: u64,
    lost_ground: bool,
    slow_parcels: u32,
    next_request_at: Time,
    /// The sources that have said no since the last parcel.
    refusers: Vec<ReplicaId>,
    /// Whether the last parcel brought all that its source had applied.
    level: bool,
    /// Whether the rows are exact, and entries go to the disk.
    pub(super) whole: bool,
}

/// It keeps its nonce when it is repeated. On a slow link every answer may be late, and none would ever count.
#[derive(Clone, Copy)]
struct Request {
    nonce: u64,
    first_sent: Time,
    last_sent: Time,
}

impl Copy {
    /// A slow follower may not keep up with the shard, and only the leader can slow that down.
    fn leave_slow_source(&mut self, cx: &Context, meta: &Meta, source: ReplicaId, leader: Option<ReplicaId>) {
        // Any source loses ground to a burst of pushes. If its parcels are prompt, no other would do better.
        let lost_ground = self.lost_ground && self.parcel_time > cx.limits.tick;
        let is_slow = (self.parcel_time > cx.limits.peer_patience / 2 || lost_ground) && leader.is_some();
        // A quick parcel that leaves it behind may only have been a small one.
        if is_slow || self.level {
            self.slow_parcels = if is_slow { self.slow_parcels + 1 } else { 0 };
        }
        let (enough, next) = if leader == Some(source) {
            (SLOW_PARCELS_OF_LEADER, next_source(meta, leader))
        } else {
            (SLOW_PARCELS_OF_FOLLOWER, leader)
        };
        if is_slow && self.slow_parcels >= enough {
            (self.source, self.slow_parcels) = (next, 0);
        }
    }
}

impl Replica {
    /// Drops the log and the rows, to copy them anew from `committed` or later.
    ///
    /// A voter may do so because its log lacks that committed entry: a majority without it hold the entry,
    /// and so everything before it.
    pub(super) fn hollow_out(&mut self, cx: &mut Context, committed: Position) {
        tracing::info!(shard = %self.shard, "copying the shard from another replica");
        self.leave_group(cx);
        self.disown_checkpoints(cx);

        self.meta.commit = 0;
        (self.engine, self.state, self.applied) = (Engine::out(Log::default()), State::default(), 0);
        self.stage = Stage::Copying(Copy::default());
        self.reset_rows(cx, false);
        self.restart_journal(cx, Origin::Copy(committed));
    }

    pub(super) fn continue_copy(&mut self, cx: &mut Context) {
        let Stage::Copying(copy) = &mut self.stage else { return };
        let exact = |intake: &Intake| intake.is_complete() && self.applied >= intake.newest_stamp;
        if !copy.whole && copy.intake.as_ref().is_some_and(exact) {
            copy.whole = true;
            self.restart_journal(cx, Origin::Draft(self.applied_position()));
        }
        if matches!(self.stage, Stage::Copying(Copy { whole: true, .. })) && self.secure(cx) {
            tracing::info!(shard = %self.shard, index = self.applied, "the copy is complete");
            cx.counters.copies += 1;
            self.stage = Stage::Whole;
        } else {
            self.fetch(cx);
        }
    }

    fn fetch(&mut self, cx: &mut Context) {
        let swamped = self.is_swamped(cx);
        let Stage::Copying(copy) = &mut self.stage else { return };
        let usual = cx.limits.peer_patience;
        let patience = (2 * copy.parcel_time).clamp(usual, usual * MAX_PATIENCES);
        let is_awaited = copy.request.is_some_and(|request| cx.now - request.last_sent < patience);
        if is_awaited || swamped || cx.now < copy.next_request_at {
            return;
        }
        // The memory limit holds back no voter. Its group counts on it, and cannot even delete rows without a
        // majority. It takes only the memory that it would have taken by following the log.
        let has_room =
            self.meta.members.is_voter(self.meta.id) || cx.has_room_to_join(self.shard, &self.meta.members);
        // The throttle holds back the rows, never the entries: a copy that fell behind the log would not end.
        let may_grow = self.shard == ShardId::CATALOG || (cx.now >= cx.next_piece_at && has_room);
        let (committed, rows_from) = match &copy.intake {
            None if !may_grow => return,
            None => (self.meta.origin.position(), Cursor::START),
            Some(intake) => {
                let wants_piece = intake.wants_piece() && may_grow;
                if !wants_piece && copy.level && cx.now < copy.next_request_at + cx.limits.tick {
                    return;
                }
                let rows_from = if wants_piece { intake.next } else { Cursor::END };
                (self.engine.log().last(), rows_from)
            }
        };
        if copy.request.is_some() {
            cx.cover("copy changes its source");
            copy.source = next_source(&self.meta, copy.source);
        }
        let lively = |id| self.peers.get(id).is_some_and(|peer| peer.standing == Standing::InGroup);
        let voters = self.meta.members.voters.iter().map(|voter| voter.id).filter(|id| *id != self.meta.id);
        // The leader has the most to do, so a follower is asked first.
        let first_choice = || voters.clone().max_by_key(|id| (lively(*id), Some(*id) != self.last_leader));
        copy.source = copy.source.filter(|id| self.meta.members.is_voter(*id)).or_else(first_choice);
        if let Some(source) = copy.source {
            let (nonce, first_sent) =
                copy.request.map_or_else(|| (cx.nonce(), cx.now), |it| (it.nonce, it.first_sent));
            copy.request = Some(Request { nonce, first_sent, last_sent: cx.now });
            let begun = copy.intake.is_some();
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
        let Some(request) = copy.request.take_if(|request| request.nonce == nonce) else { return };
        match parcel {
            Some(parcel) => {
                (copy.next_request_at, copy.parcel_time) = (cx.now, cx.now - request.first_sent);
                copy.refusers.clear();
                let is_heard = |peer: &Peer| peer.heard_within(cx.election_timeout(), cx.now);
                let leader = self.last_leader.filter(|id| self.peers.get(*id).is_some_and(is_heard));
                copy.leave_slow_source(cx, &self.meta, from, leader);
                if self.unpack(cx, *parcel).is_none() {
                    self.restart_copy(cx);
                }
            }
            None => {
                // Asked a second time, it still cannot go on from here, and no other source has in between.
                let exhausted = copy.refusers.contains(&from);
                copy.refusers.push(from);
                copy.source = next_source(&self.meta, Some(from));
                copy.next_request_at = cx.now + cx.limits.tick;
                if exhausted && copy.intake.is_some() && !copy.whole {
                    self.restart_copy(cx);
                } else if exhausted {
                    copy.refusers.clear();
                }
            }
        }
    }

    /// `None` if the parcel does not fit what has come before.
    fn unpack(&mut self, cx: &mut Context, parcel: Parcel) -> Option<()> {
        if let Some(Start { position, state }) = parcel.start {
            let Stage::Copying(copy @ Copy { intake: None, .. }) = &mut self.stage else { return None };
            let plausible = (self.meta.origin.position().index.max(1)..MAX_INDEX).contains(&position.index);
            self.state =
                State::decode(&state).filter(|_| plausible && (1..MAX_INDEX).contains(&position.term))?;
            copy.intake = Some(Intake::new(position.index));
            (self.engine, self.applied) = (Engine::out(Log::after(position)), position.index);
            self.peers.meet_all(&self.state.members);
            self.adopt_members(cx, self.state.members.clone());
            self.reset_rows(cx, false);
        }
        let Stage::Copying(Copy { intake: Some(intake), .. }) = &mut self.stage else { return None };
        if let Some(piece) = parcel.piece {
            (piece.stamp >= self.applied).then_some(())?;
            let pace = Duration::from_secs_f64(piece.rows.len() as f64 / cx.limits.copy_bytes_per_s as f64);
            // Time left unused carries over for one tick, since a throttled copier only wakes that often.
            let slack = Time::default() + (cx.now - Time::default()).saturating_sub(cx.limits.tick);
            cx.next_piece_at = cx.next_piece_at.max(slack) + pace;
            intake.install(cx, self.shard, piece);
            self.row_work.changed = true;
        }
        for entry in parcel.entries {
            (self.log().is_next(entry.position) && entry.position.term < MAX_INDEX).then_some(())?;
            cx.cover("copy taken under writes");
            self.append(cx, entry);
        }
        self.meta.commit = self.log().last().index;
        let Stage::Copying(copy) = &mut self.stage else { return None };
        let lag_entries = parcel.applied.saturating_sub(self.meta.commit);
        copy.lost_ground = (1..=lag_entries).contains(&copy.lag_entries);
        (copy.level, copy.lag_entries) = (lag_entries == 0, lag_entries);
        Some(())
    }

    pub(super) fn restart_copy(&mut self, cx: &mut Context) {
        cx.cover("copy starts over");
        self.hollow_out(cx, self.meta.origin.position());
    }
}

/// The voter after `current`, round and round.
fn next_source(meta: &Meta, current: Option<ReplicaId>) -> Option<ReplicaId> {
    let others = meta.members.voters.iter().map(|voter| voter.id).filter(|id| *id != meta.id);
    others.clone().skip_while(|id| Some(*id) != current).nth(1).or_else(|| others.clone().next())
}
