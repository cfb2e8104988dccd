//! A step's distinct IDs in the order of the wire: shard after shard, and within a shard table after table.
//!
//! Every pull and push is planned from one. A caller that keeps its rows in a matrix in that order needs no more than
//! one for both, and no copies, since each shard's rows are one piece of that matrix.

use std::sync::Arc;

use embedps_protocol::Routing;
use embedps_table::Table;

use super::split::{Split, counts_to_starts};
use super::threads;
use crate::Error;

/// The most IDs in one call, so that they can be counted in 32 bits with a sign.
const MAX_IDS: usize = 1 << 30;
/// Deduplicating an ID takes about as long as copying this much.
const ID_COST_BYTES: usize = 64;

/// The distinct IDs of some tables. It knows the tables only by their positions. Clones share the IDs.
#[derive(Clone, Debug)]
pub struct Layout {
    pub(crate) routing: Routing,
    /// Also those that own nothing.
    pub(super) shards: usize,
    /// One for each table.
    pub(super) splits: Vec<Arc<Split>>,
}

impl Layout {
    /// Each run is the position of a table, and IDs for it. A table may have any number of runs, and IDs may repeat.
    pub fn new(routing: &Routing, tables: usize, runs: &[(usize, &[u64])]) -> Result<Self, Error> {
        let count: usize = runs.iter().map(|(_, ids)| ids.len()).sum();
        if count > MAX_IDS {
            return Err(Error::Invalid(format!("{count} IDs are too many for one call; split it")));
        }
        let mut by_table = vec![Vec::new(); tables];
        for (nth, ids) in runs {
            let missing = || Error::Invalid(format!("there is no table {nth} among {tables}"));
            by_table.get_mut(*nth).ok_or_else(missing)?.push(*ids);
        }
        let split = |nth: usize| Arc::new(Split::new(routing, by_table[nth].concat()));
        Ok(Self::of_splits(routing, threads::map(count * ID_COST_BYTES, tables, split)))
    }

    fn of_splits(routing: &Routing, splits: Vec<Arc<Split>>) -> Self {
        Self { routing: routing.clone(), shards: routing.ranges.tenures().len(), splits }
    }

    /// With one run for each table.
    pub(super) fn of<'a>(routing: &Routing, ids: impl Iterator<Item = &'a [u64]>) -> Result<Self, Error> {
        let runs: Vec<_> = ids.enumerate().collect();
        Self::new(routing, runs.len(), &runs)
    }

    /// One that has the tables of them all, which were all made for this routing.
    pub(crate) fn join<'a>(routing: &Routing, layouts: impl Iterator<Item = &'a Self>) -> Self {
        Self::of_splits(routing, layouts.flat_map(|it| &it.splits).cloned().collect())
    }

    /// How many IDs are distinct, over all its tables.
    pub fn rows(&self) -> usize {
        self.splits.iter().map(|split| split.ids.len()).sum()
    }

    /// The ID of each row, and the position of its table.
    pub fn keys(&self) -> (Vec<u64>, Vec<i32>) {
        let (mut all_ids, mut tables) = (Vec::with_capacity(self.rows()), Vec::with_capacity(self.rows()));
        for (nth, ids) in (0..self.shards).flat_map(|shard| self.sections(shard)) {
            all_ids.extend_from_slice(ids);
            tables.resize(all_ids.len(), nth as i32);
        }
        (all_ids, tables)
    }

    /// Sets the row of each ID of the runs that it was made from, run after run.
    ///
    /// # Panics
    /// If they are other runs, or `out` is too short for them.
    pub fn write_places(&self, runs: &[(usize, &[u64])], mut out: &mut [i32]) {
        let mut by_table = Vec::from_iter(self.splits.iter().map(|_| Vec::new()));
        for (nth, ids) in runs {
            by_table[*nth].push(out.split_off_mut(..ids.len()).expect("each ID needs a place"));
        }
        let (mut next_rows, mut shifts) = (self.first_rows(), vec![0; self.shards]);
        for (split, outs) in self.splits.iter().zip(by_table) {
            for (shard, count) in split.counts().enumerate() {
                shifts[shard] = next_rows[shard] as u32 - split.starts[shard];
                next_rows[shard] += count;
            }
            let mut places = split.places.iter();
            for out in outs {
                for (out, place) in out.iter_mut().zip(&mut places) {
                    *out = (shifts[place.shard as usize] + split.rows[place.turn as usize]) as i32;
                }
            }
        }
    }

    /// Each shard's first row, and last where they all end.
    pub(crate) fn first_rows(&self) -> Vec<usize> {
        let mut rows = self.sum_by_shard(|_| |count| count);
        rows.push(0);
        counts_to_starts(&mut rows);
        rows
    }

    /// The size of a row in a matrix of so many bytes, if that is what `row_bytes` says of each of these tables.
    pub(crate) fn check_matrix(
        &self,
        tables: &[Table],
        bytes: usize,
        row_bytes: impl Fn(&Table) -> usize,
    ) -> Result<usize, Error> {
        let form = |table: &Table| (table.spec.dim, table.spec.wire);
        if tables.len() != self.splits.len() || tables.iter().any(|table| form(table) != form(&tables[0])) {
            let count = self.splits.len();
            return Err(Error::Invalid(format!("the layout needs {count} tables with one dim and one wire")));
        }
        let (rows, row_bytes) = (self.rows(), tables.first().map_or(0, row_bytes));
        if bytes != rows * row_bytes {
            return Err(Error::Invalid(format!(
                "the layout needs {rows} rows of {row_bytes} bytes, not {bytes} bytes"
            )));
        }
        Ok(row_bytes)
    }

    /// The tables that have IDs on the shard, with those.
    pub(super) fn sections(&self, shard: usize) -> impl Iterator<Item = (usize, &[u64])> {
        let ids = self.splits.iter().map(move |split| &split.ids[split.rows_of(shard)]);
        ids.enumerate().filter(|(_, ids)| !ids.is_empty())
    }

    /// For each shard, the sum over the tables of what a table's `size` makes of its number of rows there.
    pub(super) fn sum_by_shard<F: Fn(usize) -> usize>(&self, size: impl Fn(usize) -> F) -> Vec<usize> {
        let mut sums = vec![0; self.shards];
        for (size, split) in (0..self.splits.len()).map(size).zip(&self.splits) {
            sums.iter_mut().zip(split.counts()).for_each(|(sum, count)| *sum += size(count));
        }
        sums
    }
}
