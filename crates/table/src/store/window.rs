//! Collects small sections, so that their misses overlap as those of one large section do.
//!
//! With hundreds of tables in each of hundreds of replicas, a section finds nothing of its store in the cache. So what
//! a lookup needs of the stores is fetched in stages too, before the [blocks](super::block) of their rows.

use std::sync::{Mutex, MutexGuard};

use super::Store;
use crate::batch::Section;
use crate::cpu::{CACHE_LINE_BYTES, Spot, prefetch_each, prefetch_near};
use crate::index::BLOCK_IDS;

/// Enough for their misses to overlap, and few enough to look through for each that is added.
const MAX_RUNS: usize = 64;

/// Some IDs of one section.
pub(crate) struct Run<'a> {
    pub(crate) section: Section<'a>,
    /// All stripes of its table, or the one that has all of these IDs.
    pub(crate) stores: &'a [Mutex<Store>],
    /// Of the IDs in the section, in rising order. Without them, it is all IDs.
    pub(crate) positions: Option<&'a [u32]>,
    /// Where the section's rows start in the answer to a pull.
    pub(crate) row_bytes: usize,
}

impl Run<'_> {
    #[inline(always)]
    pub(super) fn len(&self) -> usize {
        self.positions.map_or(self.section.ids.len(), <[u32]>::len)
    }
}

/// Runs of different tables, which can be worked on in any order.
#[derive(Default)]
pub(crate) struct Window<'a> {
    pub(super) runs: Vec<Run<'a>>,
    ids: usize,
    /// No run's table has a greater ID.
    last_table: u64,
}

impl<'a> Window<'a> {
    pub(crate) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    #[inline(always)]
    pub(crate) fn has_room_for(&self, run: &Run) -> bool {
        let table = run.section.table;
        let is_new = table.0 > self.last_table || self.runs.iter().all(|it| it.section.table != table);
        is_new && self.runs.len() < MAX_RUNS && self.ids + run.len() <= BLOCK_IDS
    }

    /// It must be empty, or [have room](Self::has_room_for).
    #[inline(always)]
    pub(crate) fn add(&mut self, run: Run<'a>) {
        // They are asked for again later, since a CPU drops requests when it has many.
        prefetch_near(Spot::of(run.stores, 0), super::HOT_BYTES);
        prefetch_near(Spot::of(run.section.ids, 0), 2 * CACHE_LINE_BYTES);
        self.ids += run.len();
        self.last_table = self.last_table.max(run.section.table.0);
        self.runs.push(run);
    }

    pub(crate) fn clear(&mut self) {
        self.runs.clear();
        (self.ids, self.last_table) = (0, 0);
    }

    /// The stores of all runs, in order.
    pub(super) fn lock(&self) -> Vec<MutexGuard<'a, Store>> {
        let mut locks: Vec<&Mutex<Store>> =
            Vec::with_capacity(self.runs.iter().map(|run| run.stores.len()).sum());
        self.runs.iter().for_each(|run| locks.extend(run.stores));
        prefetch_each(locks.iter().map(|store| Spot::at(*store)), super::HOT_BYTES);
        prefetch_each(self.runs.iter().map(|run| Spot::of(run.section.ids, 0)), 4 * CACHE_LINE_BYTES);
        let stores: Vec<_> = locks.into_iter().map(Store::lock).collect();
        // A lock may wait for all that comes before it, so this is a loop of its own.
        for store in &stores {
            store.index.prefetch_layout();
            store.records.prefetch_layout();
        }
        stores
    }
}
