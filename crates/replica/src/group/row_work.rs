//! The jobs that a replica has handed to its rows, and what has come back.
//!
//! The rows live in a task of their own ([`crate::RowWorker`]), which does the jobs in the order given. A result
//! counts only if its ticket is still awaited.

use std::collections::VecDeque;

use embedps_protocol::codec::list_bytes;
use embedps_protocol::{Answer, Decline, Entry};
use embedps_table::{Cursor, Digest, TableId, mix};

use super::{Replica, Stage};
use crate::RowJob;
use crate::context::{Asker, Context};
use crate::disk::Ticket;

/// How many digests a replica keeps for `verify` to collect.
const MAX_DIGESTS: usize = 64;

#[derive(Default)]
pub(super) struct RowWork {
    applying: VecDeque<(Ticket, usize)>,
    pub(super) applying_bytes: usize,
    digests: VecDeque<TakenDigest>,
    /// Whether the rows may have changed since they were last measured.
    pub(super) changed: bool,
    measuring: Option<Ticket>,
    pub(super) bytes: u64,
    /// What the state's tables take, unless they have changed since they were measured.
    pub(super) table_bytes: Option<usize>,
    pub(super) counts: Vec<(TableId, u64)>,
}

struct TakenDigest {
    index: u64,
    state: u64,
    ticket: Ticket,
    rows: Option<Digest>,
}

impl Replica {
    pub(super) fn begin_applying(&mut self, cx: &mut Context, entry: &Entry) -> Ticket {
        let ticket = cx.ticket();
        self.row_work.applying.push_back((ticket, entry.cost_bytes()));
        self.row_work.applying_bytes += entry.cost_bytes();
        self.row_work.changed = true;
        ticket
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
        self.row_work.table_bytes = None;
        self.row_work.changed = true;
    }

    /// What the replica holds besides its rows and its log.
    pub(crate) fn state_bytes(&self) -> u64 {
        (self.state.sessions.memory_bytes() + self.row_work.table_bytes.unwrap_or(0)) as u64
    }

    pub(super) fn measure_rows(&mut self, cx: &mut Context) {
        self.row_work.table_bytes.get_or_insert_with(|| list_bytes(&self.state.tables.tables));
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

    pub(super) fn take_digest(&mut self, cx: &mut Context, from: Cursor) {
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
