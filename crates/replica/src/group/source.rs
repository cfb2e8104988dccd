//! Serving another replica's copy. See [`super::copy`].

use std::collections::BTreeMap;

use embedps_protocol::peer::{Body, Parcel, Start};
use embedps_protocol::{Position, ReplicaId};
use embedps_table::{Cursor, Piece};

use super::{Replica, Stage};
use crate::RowJob;
use crate::context::Context;
use crate::disk::Ticket;
use crate::transfer::pace::CopyPace;

/// A copier that takes longer than an election timeout over a parcel gets this fraction of one next. A whole one
/// could outlast its patience, and be sent again and again.
const SMALL_PARCELS_PER_PARCEL: usize = 16;
/// A copy starts over if the entries that it lacks outweigh the rows this many times, and would take the present
/// load this many election timeouts to write. So a copier that keeps up never does.
const STALE_ROW_WEIGHTS: usize = 2;
const STALE_TIMEOUTS: usize = 100;

/// At most one request of each copier, in one of the two.
#[derive(Default)]
pub(super) struct Source {
    /// For this replica to apply more, or for entries from the disk. Each with the most bytes of entries to send.
    waiting: BTreeMap<ReplicaId, (Fetch, usize)>,
    /// For the piece to be cut.
    cutting: BTreeMap<ReplicaId, (Ticket, u64, Parcel)>,
    pace: CopyPace,
}

pub(super) struct Fetch {
    pub(super) nonce: u64,
    pub(super) committed: Position,
    pub(super) begun: bool,
    pub(super) rows_from: Cursor,
}

impl Replica {
    pub(super) fn handle_fetch(&mut self, cx: &Context, from: ReplicaId, fetch: Fetch) {
        let mut max_bytes = cx.limits.replication_bytes;
        if let Some(peer) = self.peers.get_mut(from) {
            if peer.progressed.is_none_or(|at| cx.now - at > cx.election_timeout()) {
                max_bytes = (max_bytes / SMALL_PARCELS_PER_PARCEL).max(cx.limits.piece_bytes).min(max_bytes);
            }
            peer.note_progress(if fetch.begun { fetch.committed.index } else { self.applied }, cx.now);
        }
        // With the leader gone, the copier may be the only one who knows it.
        self.learn_commit(fetch.committed);
        self.source.cutting.remove(&from);
        self.source.waiting.insert(from, (fetch, max_bytes));
    }

    pub(super) fn serve_fetches(&mut self, cx: &mut Context) {
        let in_use = cx.now - self.pulls.last_arrival < cx.election_timeout();
        for (copier, (fetch, max_bytes)) in std::mem::take(&mut self.source.waiting) {
            self.source.pace.fetched(cx.now, &cx.limits, copier, in_use);
            if fetch.rows_from != Cursor::END && self.source.pace.is_resting(cx.now) {
                cx.cover("copy gives way to pulls");
                self.source.waiting.insert(copier, (fetch, max_bytes));
                continue;
            }
            let after = if fetch.begun { fetch.committed.index } else { self.applied };
            if !matches!(self.stage, Stage::Whole | Stage::Joined { .. })
                || after < self.log().base().index
                || (fetch.begun && after <= self.applied && !self.log().holds(fetch.committed))
                || self.is_cheaper_to_start_over(cx, after)
            {
                self.send(cx, copier, Body::Parcel { nonce: fetch.nonce, parcel: None });
                continue;
            }
            let entries: Vec<_> =
                (self.log()).run(after.saturating_add(1), self.applied, max_bytes).cloned().collect();
            if self.applied < fetch.committed.index || (entries.is_empty() && after < self.applied) {
                if self
                    .peers
                    .get(copier)
                    .is_some_and(|peer| peer.heard_within(cx.limits.peer_patience, cx.now))
                {
                    self.source.waiting.insert(copier, (fetch, max_bytes));
                }
                continue;
            }
            let start = (!fetch.begun)
                .then(|| Start { position: self.applied_position(), state: self.state.encode() });
            // A copier that is behind gets entries alone, or it would fall further behind with each piece.
            let level = after + entries.len() as u64 == self.applied;
            let parcel = Parcel { start, entries, piece: None, applied: self.applied };
            if fetch.rows_from == Cursor::END || !level {
                self.send(cx, copier, Body::Parcel { nonce: fetch.nonce, parcel: Some(Box::new(parcel)) });
            } else {
                let ticket = cx.ticket();
                let max_bytes =
                    self.source.pace.begin_piece(cx.now, &cx.limits, copier, cx.threads_per_shard());
                self.source.cutting.insert(copier, (ticket, fetch.nonce, parcel));
                cx.rows(
                    self.shard,
                    RowJob::Cut { ticket, from: fetch.rows_from, stamp: self.applied, max_bytes },
                );
            }
        }
    }

    fn is_cheaper_to_start_over(&self, cx: &Context, after: u64) -> bool {
        let bytes_since = |index| self.log().cached_bytes_between(index, self.applied);
        let recent_bytes = bytes_since(self.applied_lately.front().copied().unwrap_or(0));
        let row_bytes = (self.row_bytes() as usize).max(cx.limits.piece_bytes);
        bytes_since(after) > (row_bytes * STALE_ROW_WEIGHTS).max(recent_bytes * STALE_TIMEOUTS)
    }

    pub(super) fn send_piece(&mut self, cx: &mut Context, ticket: Ticket, piece: Piece) {
        let copier = self.source.cutting.iter().find(|(_, (ours, ..))| *ours == ticket).map(|(id, _)| *id);
        if let Some((copier, (_, nonce, parcel))) =
            copier.and_then(|id| self.source.cutting.remove_entry(&id))
        {
            let parcel = Some(Box::new(Parcel { piece: Some(piece), ..parcel }));
            self.send(cx, copier, Body::Parcel { nonce, parcel });
        }
    }
}
