//! Which rows of a shard have changed lately, for those who keep a copy of a table level with it.
//!
//! Only IDs are kept, in the order of the log, and only for tables that somebody has asked about. A reader gets the rows
//! that those IDs have *now*, so it may pass an ID twice without harm, and a row that is pushed often is sent once. The
//! order is the same on every replica, so a [`Bookmark`] from one is good at any other that reaches back to it.
//!
//! The oldest IDs make way for new ones. A reader that has missed some is told so, and starts over with a scan.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::{Action, HEADER_BYTES, Malformed, sections};
use crate::cpu::vectorized;
use crate::store::Whole;
use crate::{TableId, Wire};

/// However narrow the rows, a page takes a few milliseconds at most.
const MAX_PAGE_ROWS: usize = 32 << 10;

/// How far a reader has got in one shard's part of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// It has read the changes of all entries before this one...
    index: u64,
    /// ...and so many of the IDs of this one.
    passed: u64,
    /// The cursor's hash from which it has yet to get every row, changed or not.
    scan_from: Option<u32>,
}

/// What a reader asks of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeQuery {
    /// Whose rows.
    pub table: TableId,
    /// Without one it starts over, and this page and the next ones bring every row.
    pub after: Option<Bookmark>,
    /// The form in which it wants the weights.
    pub wire: Wire,
    /// About how much it wants at once.
    pub max_bytes: u32,
    /// IDs that its copy has. Those that have no row come back as deleted.
    #[serde(skip)]
    pub to_check: Bytes,
}

/// Some changes, all as of one entry of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangePage {
    /// Where to go on.
    pub next: Bookmark,
    /// Whether it has left out changes up to that entry, or rows of a scan.
    pub more: bool,
    /// A deletion, and then an assignment in the wire form that was asked for.
    #[serde(skip)]
    pub batch: Bytes,
}

/// The contents of some pages. No ID of one page is both assigned and deleted.
#[derive(Debug, Default, PartialEq)]
#[allow(missing_docs)]
pub struct Changes {
    pub ids: Vec<u64>,
    /// A row for each of `ids`.
    pub weights: Vec<f32>,
    pub deleted: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct ChangeLog {
    /// Those that have been asked about.
    tables: BTreeMap<TableId, TableLog>,
    /// The table of each run, oldest first.
    order: VecDeque<TableId>,
    bytes: usize,
    max_bytes: usize,
}

struct TableLog {
    /// The first entry from which all of the table's changes are here.
    from: u64,
    runs: VecDeque<Run>,
}

/// IDs that one entry has touched.
struct Run {
    index: u64,
    ids: Box<[[u8; 8]]>,
}

impl Bookmark {
    /// Whether rows are still to come that have not changed.
    pub fn is_scanning(&self) -> bool {
        self.scan_from.is_some()
    }
}

impl ChangePage {
    /// Whether it names no row.
    pub fn is_empty(&self) -> bool {
        self.batch.len() <= 2 * HEADER_BYTES
    }

    /// What `read` gives for the first queries, up to about `max_bytes` in all.
    pub fn join(
        queries: Vec<ChangeQuery>,
        max_bytes: usize,
        mut read: impl FnMut(&ChangeQuery) -> Option<Self>,
    ) -> Vec<Option<Self>> {
        let (mut pages, mut left_bytes) = (Vec::new(), max_bytes);
        for query in queries {
            let page =
                read(&ChangeQuery { max_bytes: left_bytes.min(query.max_bytes as usize) as u32, ..query });
            left_bytes = left_bytes.saturating_sub(page.as_ref().map_or(0, |page| page.batch.len()));
            pages.push(page);
            if left_bytes == 0 {
                break;
            }
        }
        pages
    }
}

impl Changes {
    /// Adds a page of rows that have `dim` weights.
    pub fn extend(&mut self, page: &ChangePage, dim: u32, wire: Wire) -> Result<(), Malformed> {
        let sections = sections(&page.batch).collect::<Result<Vec<_>, _>>()?;
        let [deleted, assigned] = sections[..] else { return Err(Malformed) };
        if assigned.dim != wire.words(dim) {
            return Err(Malformed);
        }
        self.deleted.extend(deleted.ids.iter().map(|id| u64::from_le_bytes(*id)));
        self.ids.extend(assigned.ids.iter().map(|id| u64::from_le_bytes(*id)));
        let start = self.weights.len();
        self.weights.resize(start + assigned.ids.len() * dim as usize, 0.0);
        let rows = self.weights[start..].chunks_exact_mut(dim as usize);
        vectorized(
            #[inline(always)]
            || {
                for (row, packed) in rows.zip(assigned.values.chunks_exact(assigned.dim as usize)) {
                    wire.unpack(packed, row, |weight| weight);
                }
            },
        );
        Ok(())
    }
}

impl Run {
    /// With the allocator's rounding, and its places in two lists that may be half empty.
    fn cost_bytes(ids: usize) -> usize {
        2 * size_of::<(Self, TableId)>() + ids * 10
    }
}

impl ChangeLog {
    /// The entry at `index` may have changed the rows of these IDs.
    pub(crate) fn note(&mut self, index: u64, table: TableId, ids: &[[u8; 8]]) {
        let kept = self.tables.get_mut(&table).filter(|kept| index >= kept.from && !ids.is_empty());
        let Some(TableLog { runs, .. }) = kept else { return };
        self.bytes += Run::cost_bytes(ids.len());
        // Evictions are noted late.
        let is_last = runs.back().is_none_or(|last| last.index <= index);
        let at = if is_last { runs.len() } else { runs.partition_point(|run| run.index <= index) };
        runs.insert(at, Run { index, ids: ids.into() });
        self.order.push_back(table);
        self.forget_oldest();
    }

    /// Each ID comes with the entry that evicted it. The stripes have found them in an order of their own.
    pub(crate) fn note_evicted(&mut self, table: TableId, mut evicted: Vec<(u64, u64)>) {
        evicted.sort_unstable();
        for run in evicted.chunk_by(|one, next| one.0 == next.0) {
            self.note(run[0].0, table, &Vec::from_iter(run.iter().map(|(_, id)| id.to_le_bytes())));
        }
    }

    pub(crate) fn keeps(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// With 0 it keeps nothing until it is asked again.
    pub(crate) fn limit(&mut self, max_bytes: usize) {
        self.max_bytes = max_bytes;
        self.forget_oldest();
        if max_bytes == 0 {
            *self = Self::default();
        }
    }

    pub(crate) fn retain_tables(&mut self, exists: impl Fn(&TableId) -> bool) {
        let dropped = self.tables.extract_if(.., |table, _| !exists(table)).flat_map(|(_, kept)| kept.runs);
        let freed_bytes: usize = dropped.map(|run| Run::cost_bytes(run.ids.len())).sum();
        if freed_bytes > 0 {
            self.bytes -= freed_bytes;
            self.order.retain(exists);
            trim(&mut self.order);
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.bytes
    }

    fn forget_oldest(&mut self) {
        while self.bytes > self.max_bytes
            && let Some(kept) = self.order.pop_front().and_then(|table| self.tables.get_mut(&table))
            && let Some(run) = kept.runs.pop_front()
        {
            self.bytes -= Run::cost_bytes(run.ids.len());
            kept.from = run.index + 1;
            trim(&mut kept.runs);
        }
        trim(&mut self.order);
    }

    /// `None` if some changes since the bookmark are not here. Those from now on will be, in any case.
    ///
    /// `stamp` is the index of the last entry that was applied to `rows`.
    pub(crate) fn page(&mut self, query: &ChangeQuery, stamp: u64, rows: &Whole) -> Option<ChangePage> {
        let kept =
            self.tables.entry(query.table).or_insert(TableLog { from: stamp + 1, runs: VecDeque::new() });
        let level = Bookmark { index: stamp + 1, passed: 0, scan_from: Some(0) };
        let after = query.after.unwrap_or(level);
        if after.index < kept.from || after.index > level.index {
            return None;
        }
        let words = query.wire.words(rows.spec().dim);
        let row_bytes = size_of::<u64>() + words as usize * size_of::<f32>();
        let max_rows = (query.max_bytes as usize / row_bytes).clamp(2, MAX_PAGE_ROWS);

        // Changes go on during a scan, which may take far longer than they are kept. Neither starves the other.
        let (mut ids, rest) = kept.ids_after(after, max_rows >> u8::from(after.is_scanning()));
        let mut next = rest.unwrap_or(level);
        next.scan_from = after.scan_from.and_then(|hash| {
            let (slots, next_hash) = rows.first_slots(hash, max_rows - ids.len());
            ids.extend(slots.iter().map(|slot| slot.id));
            next_hash
        });

        let to_check = query.to_check.as_chunks().0.iter().map(|id| u64::from_le_bytes(*id));
        let (found, mut deleted) = rows.look_up(&ids);
        deleted.extend(rows.look_up(&to_check.collect::<Vec<_>>()).1);
        let more = rest.is_some() || next.is_scanning();
        let mut batch =
            Vec::with_capacity(2 * HEADER_BYTES + size_of_val(&*deleted) + found.len() * row_bytes);
        batch.extend(Action::Delete.header(query.table, 0, deleted.len() as u32));
        batch.extend(deleted.iter().flat_map(|id| id.to_le_bytes()));
        batch.extend(Action::Assign.header(query.table, words, found.len() as u32));
        batch.extend(found.iter().flat_map(|(id, _)| id.to_le_bytes()));
        rows.pack_weights(&found, query.wire, &mut batch);
        Some(ChangePage { next, more, batch: batch.into() })
    }
}

fn trim<T>(list: &mut VecDeque<T>) {
    if list.capacity() > 2 * list.len() + 4 {
        list.shrink_to(list.len() * 3 / 2);
    }
}

impl TableLog {
    /// At most `max_ids`, and where the rest begins if there is any.
    fn ids_after(&self, after: Bookmark, max_ids: usize) -> (Vec<u64>, Option<Bookmark>) {
        let first = self.runs.partition_point(|run| run.index < after.index);
        let (mut ids, mut at) = (Vec::new(), Bookmark { passed: 0, ..after });
        for run in self.runs.range(first..) {
            if run.index != at.index {
                (at.index, at.passed) = (run.index, 0);
            }
            let read_before =
                if run.index == after.index { after.passed.saturating_sub(at.passed) } else { 0 };
            let start = run.ids.len().min(read_before as usize);
            let end = run.ids.len().min(start + max_ids - ids.len());
            ids.extend(run.ids[start..end].iter().map(|id| u64::from_le_bytes(*id)));
            at.passed += end as u64;
            if end < run.ids.len() {
                return (ids, Some(at));
            }
        }
        (ids, None)
    }
}
