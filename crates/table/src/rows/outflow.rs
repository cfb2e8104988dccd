//! Brings a child's rows level with a part of its parent's, while pushes keep arriving.
//!
//! A pass sends every row once. The IDs that change behind it are noted, and their rows are sent again as they are by then.
//! So a row that is pushed often costs little, and the child needs neither the pushes nor the parent's other rows, on which
//! eviction and admission depend.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use super::Rows;
use crate::admission::ENCODED_BUCKET_BYTES;
use crate::hash::Order;
use crate::store::{Chunk, Owned, encoded_row_bytes};
use crate::{Cursor, Portion, TableId, TableSpec};

/// So many noted IDs are sorted at once, which takes a millisecond. The pass waits while there are more.
const ROUND_IDS: usize = 32 << 10;
/// To look at a row, a bucket of counts and a table counts as so much of a delivery, even if nothing is sent.
const ROW_LOOK_BYTES: usize = 16;
const BUCKET_LOOK_BYTES: usize = 1;
const TABLE_LOOK_BYTES: usize = 48;

/// The next bytes for [`Rows::flow_in`].
#[derive(Debug, Default)]
pub struct Delivery {
    /// It may be empty.
    pub payload: Bytes,
    /// The most that it adds to the child's rows.
    pub growth_bytes: u64,
    /// The work that it has done for the pass.
    pub scanned_bytes: usize,
    /// Whether the pass has more to send.
    pub is_scanning: bool,
    /// If more changes are due at once. With neither, the child is now level.
    pub backlog: Option<Backlog>,
}

/// The changes that a [`Delivery`] has left.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// An ID may count several times.
    pub ids: usize,
    /// How many more there were before it.
    pub sent_ids: usize,
}

impl Backlog {
    /// What each ID takes.
    pub const ID_BYTES: usize = size_of::<(TableId, u64)>();
}

pub(super) struct Outflow {
    leaving: Owned,
    order: Order,
    scanned_to: Cursor,
    /// The table and the hash of each ID that has changed, oldest first.
    noted: VecDeque<(TableId, u64)>,
    max_noted: usize,
    /// Some of those, distinct and in order.
    round: VecDeque<(TableId, u64)>,
    /// The tables whose pools' clocks may have moved.
    ticking: BTreeSet<TableId>,
}

impl Outflow {
    /// The rows or the counts of these IDs may have changed. It ends if it falls too far behind.
    pub(super) fn note(it: &mut Option<Box<Self>>, (table, spec): (TableId, &TableSpec), ids: &[[u8; 8]]) {
        let Some(outflow) = it.as_mut().filter(|it| table <= it.scanned_to.table) else { return };
        outflow.ticking.extend(spec.capacity.map(|_| table));
        // Any ID can push another's count out of their bucket.
        let ids = ids
            .iter()
            .map(|id| u64::from_le_bytes(*id))
            .filter(|id| spec.admission.is_some() || outflow.leaving.contains(*id));
        let is_sent = |hash: &u64| Cursor { table, hash: (hash >> u32::BITS) as u32 } < outflow.scanned_to;
        outflow.noted.extend(ids.map(|id| outflow.order.hash(id)).filter(is_sent).map(|hash| (table, hash)));
        it.take_if(|it| it.noted.len() > it.max_noted);
    }

    fn len(&self) -> usize {
        self.noted.len() + self.round.len()
    }

    fn has_backlog(&self) -> bool {
        let patience = if self.scanned_to == Cursor::END { 0 } else { ROUND_IDS.min(self.max_noted / 4) };
        !self.round.is_empty() || self.noted.len() > patience
    }

    /// The table of the next changes.
    fn next_table(&mut self) -> Option<TableId> {
        if self.round.is_empty() && self.has_backlog() {
            let mut round = Vec::from_iter(self.noted.drain(..self.noted.len().min(ROUND_IDS)));
            round.sort_unstable();
            round.dedup();
            self.round = round.into();
        }
        let ticking = self.ticking.first().filter(|_| self.scanned_to == Cursor::END);
        self.round.front().map(|(table, _)| table).or(ticking).copied()
    }
}

#[derive(Default)]
struct Draft {
    payload: Vec<u8>,
    growth_bytes: u64,
}

impl Draft {
    fn add(&mut self, spec: &TableSpec, chunk: &Chunk) {
        self.growth_bytes += (chunk.piece.len() / encoded_row_bytes(spec)) as u64 * spec.row_memory_bytes();
        chunk.write(&mut self.payload);
    }
}

impl Rows {
    /// Begins to send this part of the rows. The IDs that have changed since they were sent may take so much.
    pub fn begin_outflow(&mut self, portion: Portion, max_backlog_bytes: usize) {
        let (leaving, max_noted) =
            (Owned { seed: self.seed, portion }, max_backlog_bytes / Backlog::ID_BYTES);
        let (noted, round, ticking) = Default::default();
        self.outflow = Some(
            Outflow {
                leaving,
                order: self.order,
                scanned_to: Cursor::START,
                noted,
                max_noted,
                round,
                ticking,
            }
            .into(),
        );
    }

    /// Frees what that takes.
    pub fn end_outflow(&mut self) {
        self.outflow = None;
    }

    /// About `max_bytes` of changes or, if it `may_scan`, of the pass. `None` if it has fallen too far behind. It must begin anew
    /// then, and also when a table's [layout](TableSpec::has_layout_of) changes.
    pub fn flow_out(&mut self, max_bytes: usize, may_scan: bool) -> Option<Delivery> {
        self.collect_evicted();
        let (mut outflow, mut draft, mut scanned_bytes) = (self.outflow.take()?, Draft::default(), 0);
        // The pass gets at least half.
        let (may_scan, ids_before) = (may_scan && outflow.scanned_to < Cursor::END, outflow.len());
        let change_bytes = if may_scan { max_bytes / 2 } else { max_bytes };
        while draft.payload.len() < change_bytes
            && let Some(table) = outflow.next_table()
        {
            self.add_changes(&mut outflow, table, change_bytes - draft.payload.len(), &mut draft);
        }
        let scan_bytes = if may_scan { max_bytes - draft.payload.len().min(change_bytes) } else { 0 };
        while scanned_bytes < scan_bytes && outflow.scanned_to < Cursor::END {
            scanned_bytes += self.add_span(&mut outflow, scan_bytes - scanned_bytes, &mut draft);
        }
        let backlog = outflow
            .next_table()
            .map(|_| Backlog { ids: outflow.len(), sent_ids: ids_before - outflow.len() });
        let is_scanning = outflow.scanned_to < Cursor::END;
        self.outflow = Some(outflow);
        Some(Delivery {
            payload: draft.payload.into(),
            growth_bytes: draft.growth_bytes,
            scanned_bytes,
            is_scanning,
            backlog,
        })
    }

    fn add_changes(&self, outflow: &mut Outflow, table: TableId, max_bytes: usize, draft: &mut Draft) {
        outflow.ticking.remove(&table);
        let count = outflow.round.partition_point(|(id, _)| *id == table);
        let Some(mut whole) = self.tables.get(&table).map(|it| it.whole()) else {
            return drop(outflow.round.drain(..count));
        };
        let id_bytes =
            encoded_row_bytes(whole.spec()) + whole.spec().admission.map_or(0, |_| ENCODED_BUCKET_BYTES);
        let hashes = Vec::from_iter(
            outflow.round.drain(..count.min(max_bytes.div_ceil(id_bytes))).map(|(_, hash)| hash),
        );
        let (named, piece) = whole.encode_ids(&hashes, |id| outflow.leaving.contains(id));
        let clocks = whole.take_clock_moves();
        draft.add(whole.spec(), &Chunk { table, clocks, replaced: 0..0, named, piece: &piece });
    }

    /// Returns its work. Even an empty range is sent, since the child may have rows there from an earlier pass.
    fn add_span(&self, outflow: &mut Outflow, max_bytes: usize, draft: &mut Draft) -> usize {
        let Some((&table, stripes)) = self.tables.range(outflow.scanned_to.table..Cursor::END.table).next()
        else {
            outflow.scanned_to = Cursor::END;
            return 0;
        };
        let from = if table == outflow.scanned_to.table { outflow.scanned_to.hash } else { 0 };
        let [leaving, all] =
            [outflow.leaving.portion, self.portion].map(|it| u128::from(it.of(u64::MAX)).max(1));
        let look_bytes =
            ((encoded_row_bytes(stripes.spec()) as u128 * leaving / all) as usize).max(ROW_LOOK_BYTES);
        let mut whole = stripes.whole();
        let mut span = whole.span(from, max_bytes / look_bytes);
        let work_bytes = span.slots.len() * look_bytes + span.buckets.len() * BUCKET_LOOK_BYTES;
        span.slots.retain(|slot| outflow.leaving.contains(slot.id));
        let (piece, replaced) =
            (whole.encode(&span), from.into()..span.to_hash.map_or(1 << u32::BITS, u64::from));
        let clocks = whole.take_clock_moves();
        draft.add(stripes.spec(), &Chunk { table, clocks, replaced, named: Vec::new(), piece: &piece });
        outflow.scanned_to = span
            .to_hash
            .map_or(Cursor { table: TableId(table.0 + 1), hash: 0 }, |hash| Cursor { table, hash });
        TABLE_LOOK_BYTES + work_bytes.max(piece.len())
    }

    /// As [`Rows::apply`], for a [`Delivery`] of a parent that has the same tables and the same portion. It evicts nothing.
    pub fn flow_in(&mut self, index: u64, mut payload: &[u8]) {
        self.reach(index);
        while let Some(chunk) = Chunk::read(&mut payload) {
            let table = self.tables.range_mut(chunk.table..=chunk.table).next();
            let Some((_, table)) = table.filter(|_| chunk.table <= self.live_to.table) else { continue };
            table.prepare_for(chunk.piece.len() / encoded_row_bytes(table.spec()), self.striping);
            let below =
                if chunk.table == self.live_to.table { self.live_to.hash.into() } else { 1 << u32::BITS };
            table.whole().take_in(&chunk, below);
        }
    }
}
