//! Lets other threads answer ordinary pulls, so that the one which decides need not see them.
//!
//! A [`ReadPermit`] is a copy of what a replica would judge a pull by. It stays true when it is out of date: the
//! [proof](super::freshness) in it ends by itself, and later pushes only make the rows fresher. Any other change
//! withdraws it before the rows or anybody else can see that change ([`super::permits`]).
//!
//! A permit never declines or refuses. What it does not cover goes to the node, as every other request does.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{
    Answer, Claim, ClusterId, Epoch, LeaderHint, Op, Request, Response, SignedClaim, Time,
};
use embedps_table::TableSet;

use super::may_redirect;
use super::pulls::measure_keys;
use crate::trust::MAX_CLAIMS;

/// Covers those pulls of one shard whose jobs run after all jobs that came before its [`crate::Output::Permit`].
#[derive(Clone, Debug)]
pub struct ReadPermit {
    pub(super) cluster: ClusterId,
    pub(super) epoch: Epoch,
    pub(super) lease_end: Time,
    pub(super) applied: Claim,
    pub(super) tables: Arc<TableSet>,
    pub(super) leader: Option<LeaderHint>,
    pub(super) map_version: u64,
    pub(super) takes_hedges: bool,
    pub(super) redirects: bool,
    /// The bound on the keys and rows of all pulls that wait under this permit.
    pub(super) queue_bytes: usize,
}

/// A pull that may be answered with the result of a [`crate::RowJob::Gather`] of its keys.
#[derive(Debug)]
pub struct PermittedPull {
    /// How many rows the pull asks for.
    pub rows: usize,
    /// The size of its keys and of those rows.
    pub bytes: usize,
    id: u64,
    leader: Option<LeaderHint>,
    map_version: u64,
}

impl ReadPermit {
    /// `now` must be read after the request arrived. `waiting_bytes` are those of the permitted pulls that have no answer yet.
    pub fn check(&self, now: Time, request: &Request, waiting_bytes: usize) -> Option<PermittedPull> {
        let Op::Pull { shard: _, claims, tables_version, hedge: _, keys } = &request.op else { return None };
        let is_applied =
            |it: &SignedClaim| it.claim.history == self.applied.history && self.applied.covers(&it.claim);
        let is_covered = now <= self.lease_end
            && !self.is_declined(request)
            && request.cluster.is_none_or(|theirs| theirs == self.cluster)
            && request.epoch == self.epoch
            && *tables_version <= self.tables.version
            && claims.len() <= MAX_CLAIMS
            && claims.iter().all(is_applied);
        let room_bytes = self.queue_bytes.checked_sub(waiting_bytes).filter(|_| is_covered)?;
        let (rows, row_bytes) = measure_keys(keys, &self.tables, room_bytes).ok()?;
        let (leader, map_version) = (self.leader.clone(), self.map_version);
        Some(PermittedPull { rows, bytes: keys.len() + row_bytes, id: request.id, leader, map_version })
    }

    /// Whether the node would decline the pull to spare itself.
    pub(super) fn is_declined(&self, request: &Request) -> bool {
        (!self.takes_hedges && matches!(request.op, Op::Pull { hedge: true, .. }))
            || (self.redirects && may_redirect(request))
    }

    /// Whether this permit still holds for the rows that the `later` one is for.
    pub(super) fn lasts_until(&self, later: &Self) -> bool {
        Arc::ptr_eq(&self.tables, &later.tables)
            && (self.epoch, self.applied.history) == (later.epoch, later.applied.history)
    }

    /// Whether the `later` permit, until which this one lasts, would allow nothing more.
    pub(super) fn is_as_good_as(&self, later: &Self) -> bool {
        (self.lease_end, self.applied, &self.leader, self.map_version, self.queue_bytes)
            == (later.lease_end, later.applied, &later.leader, later.map_version, later.queue_bytes)
            && (self.takes_hedges, self.redirects) == (later.takes_hedges, later.redirects)
    }
}

impl PermittedPull {
    /// The response that carries the gathered `rows`.
    pub fn response(self, rows: Bytes) -> Response {
        let Self { id, leader, map_version, .. } = self;
        Response { leader, map_version, ..Response::bare(id, Ok(Answer::Rows(rows))) }
    }
}
