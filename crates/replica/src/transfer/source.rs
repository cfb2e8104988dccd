//! The requests that a replica holds as the source of others' [copies](super::copy).

use std::collections::BTreeMap;

use embedps_protocol::peer::Parcel;
use embedps_protocol::{Position, ReplicaId, Time};
use embedps_table::{Cursor, Piece};

use super::pace::CopyPace;
use crate::Limits;
use crate::disk::Ticket;

/// At most one request of each copier, in one of the two.
#[derive(Default)]
pub(crate) struct Source {
    /// For this replica to apply more, or for entries from the disk. Each with the most bytes of entries to send.
    waiting: BTreeMap<ReplicaId, (Fetch, usize)>,
    /// For the piece to be cut.
    cutting: BTreeMap<ReplicaId, (Ticket, u64, Parcel)>,
    pace: CopyPace,
}

pub(crate) struct Fetch {
    pub(crate) nonce: u64,
    pub(crate) committed: Position,
    pub(crate) begun: bool,
    pub(crate) rows_from: Cursor,
}

impl Source {
    /// In place of the copier's last request.
    pub(crate) fn hold(&mut self, copier: ReplicaId, fetch: Fetch, max_bytes: usize) {
        self.cutting.remove(&copier);
        self.waiting.insert(copier, (fetch, max_bytes));
    }

    pub(crate) fn take_waiting(&mut self) -> BTreeMap<ReplicaId, (Fetch, usize)> {
        std::mem::take(&mut self.waiting)
    }

    /// Whether the request must wait so that pulls get through. `in_use` is whether there have lately been any.
    pub(crate) fn gives_way(
        &mut self,
        now: Time,
        limits: &Limits,
        copier: ReplicaId,
        fetch: &Fetch,
        in_use: bool,
    ) -> bool {
        self.pace.fetched(now, limits, copier, in_use);
        fetch.rows_from != Cursor::END && self.pace.is_resting(now)
    }

    /// How many bytes of rows to cut for the copier now.
    pub(crate) fn size_piece(
        &mut self,
        now: Time,
        limits: &Limits,
        copier: ReplicaId,
        threads: usize,
    ) -> usize {
        self.pace.begin_piece(now, limits, copier, threads)
    }

    /// Keeps the rest of a parcel while its piece is cut.
    pub(crate) fn begin_cut(&mut self, ticket: Ticket, copier: ReplicaId, nonce: u64, parcel: Parcel) {
        self.cutting.insert(copier, (ticket, nonce, parcel));
    }

    /// The copier, its nonce and its whole parcel, unless it has asked again meanwhile.
    pub(crate) fn finish_cut(&mut self, ticket: Ticket, piece: Piece) -> Option<(ReplicaId, u64, Parcel)> {
        let (&copier, _) = self.cutting.iter().find(|(_, (ours, ..))| *ours == ticket)?;
        let (_, nonce, parcel) = self.cutting.remove(&copier)?;
        Some((copier, nonce, Parcel { piece: Some(piece), ..parcel }))
    }
}
