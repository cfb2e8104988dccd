//! Copying the shard from another replica while pushes keep arriving.
//!
//! The copier asks any whole replica for parcels, each with the committed entries after the last one's and the
//! next piece of rows. A piece is stamped with the source's applied index, which no entry sent so far is
//! beyond. So the copier applies each entry at once, to the rows it has and whose stamp is older, and keeps
//! no backlog: the rows it lacks will arrive with that entry in them.
//!
//! Several parcels may be under way. Each says where it starts, and is taken only by a copy that has got exactly so far. So it
//! does not matter which source has sent it, or how often, and when one source fails another carries on from the same place.
//!
//! All this is outside Raft. A copier confirms no entry and casts no vote until it is whole and, on disk,
//! has a checkpoint of its own.

use std::time::Duration;

use embedps_protocol::peer::{Fetch, Parcel, Reached};
use embedps_protocol::{Position, ReplicaId, Time};
use embedps_table::Cursor;

use super::{MAX_PARCELS_UNDER_WAY, PiecesInFlight};
use crate::Limits;
use crate::disk::Meta;

/// However long the last parcel took, a request is first repeated after this many times the usual timeout.
const MAX_TIMEOUT_FACTOR: u32 = 8;
/// Each repeat brings another parcel, which fills a narrow link. So while the sources are alive, the timeout doubles up to this.
const MAX_REPEAT_FACTOR: u32 = 32;
/// After this many slow parcels in a row, a source is left. One may be chance, and a leader needs time to slow down.
const SLOW_PARCELS_OF_FOLLOWER: u32 = 2;
const SLOW_PARCELS_OF_LEADER: u32 = 16;

#[derive(Default)]
pub(crate) struct Copy {
    /// From the first parcel on.
    intake: Option<PiecesInFlight>,
    source: Option<ReplicaId>,
    /// From the first request on.
    nonce: Option<u64>,
    /// The number of the last request.
    requests: u64,
    /// Whether its further requests are numbered, and not [single](Fetch::SINGLE).
    may_chain: bool,
    request: Option<Request>,
    /// Those that have overtaken the parcel before them.
    early: Vec<Parcel>,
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
    whole: bool,
}

/// It keeps its number when it is repeated. On a slow link every answer may be late, and none would ever count.
#[derive(Clone, Copy)]
struct Request {
    first_sent: Time,
    last_sent: Time,
    /// How often it has been late though its source was alive.
    doublings: u32,
}

impl Copy {
    pub(crate) fn intake(&self) -> Option<&PiecesInFlight> {
        self.intake.as_ref()
    }

    pub(crate) fn intake_mut(&mut self) -> Option<&mut PiecesInFlight> {
        self.intake.as_mut()
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.intake.is_some()
    }

    /// The first parcel has brought the state as of `index`.
    pub(crate) fn begin(&mut self, index: u64) {
        assert!(self.intake.replace(PiecesInFlight::new(index)).is_none(), "a copy begins once");
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.whole
    }

    /// Whether all pieces are there, and the log is applied up to their stamps.
    pub(crate) fn is_exact(&self, applied: u64) -> bool {
        self.intake().is_some_and(|it| it.is_complete() && applied >= it.newest_stamp())
    }

    /// True once, when it is exact.
    pub(crate) fn becomes_whole(&mut self, applied: u64) -> bool {
        self.is_exact(applied) && !std::mem::replace(&mut self.whole, true)
    }

    /// When it first sent the request that is open.
    pub(crate) fn asked_at(&self) -> Option<Time> {
        self.request.map(|request| request.first_sent)
    }

    /// Whether it has yet to ask for anything. See [`super::Turns`].
    pub(crate) fn awaits_turn(&self) -> bool {
        self.nonce.is_none()
    }

    pub(crate) fn source(&self) -> Option<ReplicaId> {
        self.source
    }

    /// Whether the last request is answered or late, and any pause is over.
    pub(crate) fn is_request_due(&self, now: Time, limits: &Limits, is_source_alive: bool) -> bool {
        let usual = limits.parcel_timeout;
        let timeout = (2 * self.parcel_time).clamp(usual, usual * MAX_TIMEOUT_FACTOR);
        let is_late = |request: Request| {
            let factor = if is_source_alive { 2u32.saturating_pow(request.doublings) } else { 1 };
            now - request.last_sent >= timeout.saturating_mul(factor).min(usual * MAX_REPEAT_FACTOR)
        };
        self.request.is_none_or(is_late) && now >= self.next_request_at
    }

    /// Given the end of its log.
    pub(crate) fn reached(&self, meta: &Meta, last: Position) -> Reached {
        match &self.intake {
            Some(intake) => Reached { committed: last, has_begun: true, rows: intake.next() },
            None => Reached { committed: meta.origin.position(), has_begun: false, rows: Cursor::START },
        }
    }

    /// How much of the rows to ask for, which is 0 for entries alone. `None` if nothing is worth asking for yet.
    pub(crate) fn wanted_row_bytes(
        &self,
        now: Time,
        limits: &Limits,
        window_bytes: usize,
        may_grow: bool,
    ) -> Option<usize> {
        match self.intake().map(|intake| intake.room_bytes(window_bytes)) {
            None => may_grow.then_some(1),
            Some(bytes @ 1..) if may_grow => Some(bytes),
            Some(_) if self.level && now < self.next_request_at + limits.tick => None,
            Some(_) => Some(0),
        }
    }

    /// Has the next repeat pass over these voters, unless there are no others.
    pub(crate) fn skip_sources(&mut self, meta: &Meta, is_useless: impl Fn(ReplicaId) -> bool) {
        for _ in meta.members.voters.iter().filter(|voter| voter.id != meta.id) {
            self.source = next_source(meta, self.source).filter(|id| is_useless(*id)).or(self.source);
        }
    }

    /// From level 2 on, several parcels may be under way.
    pub(crate) fn allow_chains(&mut self) {
        self.may_chain = true;
    }

    /// Whom to ask, and with which nonce and number. A request that was not answered goes to the next source.
    pub(crate) fn ask(
        &mut self,
        now: Time,
        meta: &Meta,
        first_choice: Option<ReplicaId>,
        is_source_alive: bool,
        new_nonce: impl FnOnce() -> u64,
    ) -> Option<(ReplicaId, u64, u64)> {
        if self.request.is_some() {
            self.source = next_source(meta, self.source);
        }
        self.source = self.source.filter(|id| meta.members.is_voter(*id)).or(first_choice);
        let source = self.source?;
        if self.request.is_none() {
            self.nonce.take_if(|_| self.requests == Fetch::SINGLE);
            self.requests += u64::from(self.may_chain);
        }
        let first_sent = self.request.map_or(now, |it| it.first_sent);
        let doublings = self.request.map_or(0, |it| it.doublings + u32::from(is_source_alive));
        self.request = Some(Request { first_sent, last_sent: now, doublings });
        Some((source, *self.nonce.get_or_insert_with(new_nonce), self.requests))
    }

    pub(crate) fn has_nonce(&self, nonce: u64) -> bool {
        self.nonce == Some(nonce)
    }

    pub(crate) fn awaits(&self, number: u64) -> bool {
        self.request.is_some() && number == self.requests
    }

    /// Keeps a parcel until it is [taken](Self::take_parcel), or the window's worth that came after it pushes it out.
    pub(crate) fn keep_parcel(&mut self, limits: &Limits, parcel: Parcel) {
        self.early.retain(|kept| kept.from != parcel.from);
        while self.early.len() >= MAX_PARCELS_UNDER_WAY
            || self.early.iter().map(Parcel::cost_bytes).sum::<usize>() > limits.transfer_window_bytes()
        {
            self.early.remove(0);
        }
        self.early.push(parcel);
    }

    /// The parcel that goes on from there, if it has come.
    pub(crate) fn take_parcel(&mut self, reached: Reached) -> Option<Parcel> {
        self.early.retain(|Parcel { from, .. }| {
            from.has_begun >= reached.has_begun
                && from.committed.index >= reached.committed.index
                && from.rows >= reached.rows
        });
        Some(self.early.remove(self.early.iter().position(|parcel| parcel.from == reached)?))
    }

    /// A parcel has been taken. `leader` is the group's, if that is heard from.
    pub(crate) fn handle_parcel(
        &mut self,
        now: Time,
        limits: &Limits,
        meta: &Meta,
        from: ReplicaId,
        leader: Option<ReplicaId>,
    ) {
        self.next_request_at = now;
        self.refusers.clear();
        if let Some(request) = self.request.take() {
            self.parcel_time = now - request.first_sent;
            self.leave_slow_source(limits, meta, from, leader);
        }
    }

    /// How many of its source's entries the parcel has left to fetch.
    pub(crate) fn note_lag(&mut self, lag_entries: u64) {
        self.lost_ground = (1..=lag_entries).contains(&self.lag_entries);
        (self.level, self.lag_entries) = (lag_entries == 0, lag_entries);
    }

    /// The source has said no. Returns whether the copy must start over.
    pub(crate) fn handle_refusal(
        &mut self,
        now: Time,
        limits: &Limits,
        meta: &Meta,
        from: ReplicaId,
    ) -> bool {
        // Asked a second time, it still cannot go on from here, and no other source has in between.
        let exhausted = self.refusers.contains(&from);
        if exhausted {
            self.refusers.clear();
        } else {
            self.refusers.push(from);
        }
        (self.request, self.next_request_at) = (None, now + limits.tick);
        self.source = next_source(meta, Some(from));
        exhausted && self.has_begun() && !self.whole
    }

    /// A slow follower may not keep up with the shard, and only the leader can slow that down.
    fn leave_slow_source(
        &mut self,
        limits: &Limits,
        meta: &Meta,
        source: ReplicaId,
        leader: Option<ReplicaId>,
    ) {
        // Any source loses ground to a burst of pushes. If its parcels are prompt, no other would do better.
        let lost_ground = self.lost_ground && self.parcel_time > limits.tick;
        let is_slow = (self.parcel_time > limits.slow_parcel_time() || lost_ground) && leader.is_some();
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

/// The voter after `current`, in a circle.
fn next_source(meta: &Meta, current: Option<ReplicaId>) -> Option<ReplicaId> {
    let others = meta.members.voters.iter().map(|voter| voter.id).filter(|id| *id != meta.id);
    others.clone().skip_while(|id| Some(*id) != current).nth(1).or_else(|| others.clone().next())
}
