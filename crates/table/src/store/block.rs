//! Finds a block of rows, in any tables and stripes, and lends them to the loops that gather and update.
//!
//! The time goes to misses, one for the slot and then the record, and most of all to finding their pages. A CPU looks
//! several pages up at once only if the requests follow each other closely. So each kind of miss is started for the whole
//! block by a loop that does nothing else. The rest is instructions, and to work out a row's addresses with their bounds
//! at each stage took more of those than its arithmetic (journal 1660). So a block keeps pointers.
//!
//! They are followed only within [`Block::visit`], which borrows the stores exclusively, and lends one row at a time.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::MutexGuard;

use super::window::Run;
use super::{AHEAD_ROWS, Store};
use crate::TableSpec;
use crate::cpu::{CACHE_LINE_BYTES, Spot, prefetch_each, vectorized};
use crate::hash::stripe_of;
use crate::index::{BLOCK_IDS, Line, Place, Slot, likeliest};

/// An ID that has been looked up.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub(super) id: u64,
    /// At first the line where its search starts.
    slot: *mut Slot,
    /// Null if it has no row.
    record: *mut f32,
    /// That of its record, if it has one.
    number: u32,
    /// In its section.
    pub(super) position: u32,
    /// Among those of all runs.
    pub(super) store: u32,
}

impl Row {
    /// The number of its record.
    #[inline(always)]
    pub(super) fn found(&self) -> Option<usize> {
        (!self.record.is_null()).then_some(self.number as usize)
    }
}

/// A run's part of a block.
struct Span {
    run: usize,
    first_store: usize,
    /// Among those of the run.
    ids: Range<usize>,
    /// Among those of the block.
    rows: Range<usize>,
}

/// Goes through the IDs of some runs, in order.
pub(super) struct Block<'a> {
    runs: &'a [Run<'a>],
    /// All blocks are about equally long.
    max_ids: usize,
    spans: Vec<Span>,
    rows: Vec<Row>,
    /// The searches that go beyond their first line.
    later: Vec<u16>,
    lacks_rows: bool,
}

impl<'a> Block<'a> {
    /// It stands before the first block.
    pub(super) fn new(runs: &'a [Run<'a>]) -> Self {
        let ids: usize = runs.iter().map(Run::len).sum();
        let max_ids = ids.div_ceil(ids.div_ceil(BLOCK_IDS).max(1));
        let (spans, rows) = (Vec::with_capacity(runs.len()), Vec::with_capacity(max_ids));
        Self { runs, max_ids, spans, rows, later: vec![0; max_ids], lacks_rows: false }
    }

    /// Goes on to the next IDs, if there are any.
    pub(super) fn advance(&mut self) -> bool {
        let last = self.spans.last();
        let (mut run, mut first_store, mut from) =
            last.map_or((0, 0, 0), |it| (it.run, it.first_store, it.ids.end));
        self.spans.clear();
        let mut taken = 0;
        while taken < self.max_ids && run < self.runs.len() {
            let count = (self.runs[run].len() - from).min(self.max_ids - taken);
            if count > 0 {
                self.spans.push(Span {
                    run,
                    first_store,
                    ids: from..from + count,
                    rows: taken..taken + count,
                });
            }
            (run, first_store, from, taken) =
                (run + 1, first_store + self.runs[run].stores.len(), 0, taken + count);
        }
        taken > 0
    }

    /// Looks its IDs up, and shows `work` the rows of each run. `floats` says how much of a store's records it needs.
    #[inline(always)]
    pub(super) fn visit(
        &mut self,
        stores: &mut [MutexGuard<Store>],
        floats: impl Fn(&Store) -> usize,
        mut work: impl FnMut(&Run, &TableSpec, Stretch),
    ) {
        self.look_up(stores);
        let floats = |span: &Span| floats(&stores[span.first_store]);
        for alike in self.spans.chunk_by(|one, next| floats(one) == floats(next)) {
            let rows = &self.rows[alike[0].rows.start..alike[alike.len() - 1].rows.end];
            prefetch_each(rows.iter().map(record_spot), floats(&alike[0]) * size_of::<f32>());
        }
        for span in &self.spans {
            let (rows, store) = (&self.rows[span.rows.start..], &stores[span.first_store]);
            let stretch =
                Stretch { rows, len: span.rows.len(), floats: store.records.width(), lent: PhantomData };
            work(&self.runs[span.run], &store.spec, stretch);
        }
    }

    /// Whether any ID of the last visit had no row.
    pub(super) fn lacks_rows(&self) -> bool {
        self.lacks_rows
    }

    /// The IDs of the last visit, with the number of each run.
    pub(super) fn rows(&self) -> impl Iterator<Item = (usize, &[Row])> {
        self.spans.iter().map(|span| (span.run, &self.rows[span.rows.clone()]))
    }

    fn look_up(&mut self, stores: &[MutexGuard<Store>]) {
        vectorized(
            #[inline(always)]
            || {
                self.find_lines(stores);
                self.find_slots(stores);
                self.find_records(stores);
            },
        );
    }

    #[inline(always)]
    fn find_lines(&mut self, stores: &[MutexGuard<Store>]) {
        let nothing = Row { id: 0, slot: null_mut(), record: null_mut(), number: 0, position: 0, store: 0 };
        self.rows.resize(self.spans.last().map_or(0, |span| span.rows.end), nothing);
        for span in &self.spans {
            let (run, rows) = (&self.runs[span.run], &mut self.rows[span.rows.clone()]);
            let (ids, positions, first) = (run.section.ids, run.positions, span.first_store);
            let key = |nth: usize| {
                let position = positions.map_or(nth as u32, |positions| positions[nth]);
                (u64::from_le_bytes(ids[position as usize]), position)
            };
            match &stores[first..][..run.stores.len()] {
                [only] => {
                    let lines = only.index.lines();
                    for (nth, row) in rows.iter_mut().enumerate() {
                        (row.id, row.position) = key(span.ids.start + nth);
                        (row.store, row.slot) = (first as u32, lines(row.id).cast());
                    }
                }
                stripes => {
                    let order = stripes[0].order;
                    for (nth, row) in rows.iter_mut().enumerate() {
                        (row.id, row.position) = key(span.ids.start + nth);
                        let stripe = stripe_of(order.cursor_hash(row.id), stripes.len());
                        (row.store, row.slot) =
                            ((first + stripe) as u32, stripes[stripe].index.lines()(row.id).cast());
                    }
                }
            }
        }
    }

    /// An ID without a row gets an empty slot.
    #[inline(always)]
    fn find_slots(&mut self, stores: &[MutexGuard<Store>]) {
        let (rows, later, mut count) = (&mut self.rows[..], &mut self.later[..], 0);
        prefetch_each(rows.iter().map(|row| Spot::at(row.slot)), CACHE_LINE_BYTES);
        // Prefetches may be dropped. Loads are not, and in a loop this short they still overlap.
        // SAFETY: each is a line of one of these stores.
        std::hint::black_box(rows.iter().fold(0, |all, row| all ^ unsafe { (*row.slot).id }));
        // Which slot of a line has an ID is a coin's toss, so nothing branches on that.
        for (at, row) in rows.iter_mut().enumerate() {
            // SAFETY: as above.
            let line = unsafe { &*row.slot.cast::<Line>() };
            let nth = likeliest(line, row.id);
            (row.slot, later[count]) = (row.slot.wrapping_add(nth), at as u16);
            count += usize::from(!line[nth].has(row.id));
        }
        let next_line = |at: &u16| Spot::at(rows[usize::from(*at)].slot.cast::<Line>().wrapping_add(1));
        prefetch_each(later[..count].iter().map(next_line), CACHE_LINE_BYTES);
        self.lacks_rows = false;
        for at in &later[..count] {
            let row = &mut rows[usize::from(*at)];
            let index = &stores[row.store as usize].index;
            let (Ok(place) | Err(place)) = index.search(row.id).inspect_err(|_| self.lacks_rows = true);
            row.slot = index.slot_address(place);
        }
    }

    #[inline(always)]
    fn find_records(&mut self, stores: &[MutexGuard<Store>]) {
        #[inline(always)]
        fn find(row: &mut Row, address: impl Fn(usize) -> *mut f32) {
            // SAFETY: it is a slot of one of these stores.
            let number = unsafe { &*row.slot }.record();
            (row.number, row.record) =
                number.map_or((0, null_mut()), |number| (number as u32, address(number)));
        }
        for span in &self.spans {
            let rows = self.rows[span.rows.clone()].iter_mut();
            if self.runs[span.run].stores.len() == 1 {
                let addresses = stores[span.first_store].records.addresses();
                rows.for_each(|row| find(row, addresses));
            } else {
                rows.for_each(|row| find(row, stores[row.store as usize].records.addresses()));
            }
        }
    }
}

/// A prefetch of null would walk the page tables each time.
#[inline(always)]
fn record_spot(row: &Row) -> Spot {
    if row.record.is_null() { Spot::at(row.slot) } else { Spot::at(row.record) }
}

/// The rows of one run, within a block. An ID may repeat.
pub(super) struct Stretch<'a> {
    /// Up to the block's end.
    rows: &'a [Row],
    len: usize,
    /// Of a record, which are as many in all stripes of a table.
    floats: usize,
    lent: PhantomData<&'a mut Store>,
}

impl<'a> Stretch<'a> {
    /// Shows `work` the one row that has this slot.
    pub(super) fn visit_one(
        store: &mut Store,
        place: Place,
        position: u32,
        work: impl FnOnce(&TableSpec, Stretch),
    ) {
        let slot = *store.index.slot_mut(place);
        let (number, record) = (slot.row() as u32, store.records.addresses()(slot.row()));
        let rows =
            &[Row { id: slot.id, slot: store.index.slot_address(place), record, number, position, store: 0 }];
        work(&store.spec, Stretch { rows, len: 1, floats: store.records.width(), lent: PhantomData });
    }

    #[inline(always)]
    pub(super) fn rows(&self) -> &'a [Row] {
        &self.rows[..self.len]
    }

    /// The state in the slot of one of [its rows](Self::rows), and the record.
    #[inline(always)]
    pub(super) fn get(&mut self, nth: usize) -> Option<(&mut f32, &mut [f32])> {
        let Row { slot, record, .. } = self.rows()[nth];
        // SAFETY: the stores are borrowed exclusively and no row has moved since it was found. Slots and records lie in
        // slabs of their own, apart from the definition that is lent beside them, and the last row lent has been returned.
        (!record.is_null())
            .then(|| unsafe { (&mut (*slot).state, std::slice::from_raw_parts_mut(record, self.floats)) })
    }

    /// The record that is needed some rows later, and that row's position. Beyond the run it counts on, since the next
    /// sections follow.
    #[inline(always)]
    pub(super) fn ahead(&self, nth: usize) -> (Spot, usize) {
        let later = &self.rows[(nth + AHEAD_ROWS).min(self.rows.len() - 1)];
        let is_ours = nth + AHEAD_ROWS < self.len;
        let position =
            if is_ours { later.position as usize } else { self.rows[nth].position as usize + AHEAD_ROWS };
        (record_spot(later), position)
    }
}
