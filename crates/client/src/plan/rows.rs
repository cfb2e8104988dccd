//! From the shards' answers back to a row for each ID, in the order asked.

use std::collections::BTreeSet;
use std::mem::MaybeUninit;
use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::ShardId;
use embedps_table::Table;
use embedps_table::batch::ABSENT;
use embedps_table::cpu::{prefetch_unaligned, vectorized};

use super::split::Place;
use super::{AHEAD_ROWS, Layout, Pulled, threads};
use crate::Outage;

/// Of the output, what a thread takes on at a time.
const TASK_BYTES: usize = 1 << 20;

/// The result of a pull. Its methods take the position of a table's [`Keys`](super::Keys) in the call.
#[derive(Debug)]
pub struct Rows {
    tables: Arc<[Table]>,
    layout: Layout,
    /// For each shard. Empty if it has not answered.
    answers: Vec<Bytes>,
    /// For each table and shard, the word of the answer at which the table's row 0 would lie. It wraps round.
    origins: Vec<u32>,
    /// The IDs that lack rows though others of their part have them, since that was divided by a split.
    missing: BTreeSet<u64>,
    outages: Vec<Outage>,
    map_version: u64,
}

impl Rows {
    pub(super) fn new(
        tables: Arc<[Table]>,
        layout: Layout,
        mut pulled: Pulled,
        missing: BTreeSet<u64>,
    ) -> Self {
        let (outages, Pulled { rows, map_version, .. }) = (pulled.take_outages(), pulled);
        let mut answers = vec![Bytes::new(); layout.shards];
        rows.into_iter().for_each(|(ShardId(shard), rows)| answers[shard as usize] = rows);
        let (mut origins, mut ends) =
            (Vec::with_capacity(tables.len() * layout.shards), vec![0u32; layout.shards]);
        for (table, split) in tables.iter().zip(&layout.splits) {
            let words = table.spec.wire_words();
            origins.extend(
                ends.iter().zip(&split.starts).map(|(at, row)| at.wrapping_sub(row.wrapping_mul(words))),
            );
            ends.iter_mut().zip(split.counts()).for_each(|(end, count)| *end += count as u32 * words);
        }
        Self { tables, layout, answers, origins, missing, outages, map_version }
    }

    /// Fills each of `outs` with a row for each ID of one table, from the first on. The rows of missing shards are NaN.
    ///
    /// # Panics
    /// If one does not hold exactly that many rows.
    pub fn write<'a>(&self, outs: impl IntoIterator<Item = &'a mut [f32]>) {
        self.fill(outs.into_iter().enumerate(), |value| value);
    }

    /// As [`Rows::write`] for one table, into a new vector.
    pub fn to_vec(&self, nth_keys: usize) -> Vec<f32> {
        self.collect(nth_keys..nth_keys + 1).remove(0)
    }

    /// As [`Rows::write`], into a new vector for each table.
    pub fn to_vecs(&self) -> Vec<Vec<f32>> {
        self.collect(0..self.tables.len())
    }

    #[allow(unsafe_code)]
    fn collect(&self, tables: std::ops::Range<usize>) -> Vec<Vec<f32>> {
        // Zeroing them first would take one thread longer than filling them takes them all.
        let mut outs: Vec<_> = tables.clone().map(|nth| Vec::with_capacity(self.floats(nth))).collect();
        let rooms = tables.clone().zip(&mut outs);
        self.fill(
            rooms.map(|(nth, out)| (nth, &mut out.spare_capacity_mut()[..self.floats(nth)])),
            MaybeUninit::new,
        );
        for (nth, out) in tables.zip(&mut outs) {
            // SAFETY: `fill` has set every element.
            unsafe { out.set_len(self.floats(nth)) };
        }
        outs
    }

    fn floats(&self, nth_keys: usize) -> usize {
        self.layout.splits[nth_keys].places.len() * self.tables[nth_keys].spec.dim as usize
    }

    /// Sets every element of each table's output, or panics.
    fn fill<'a, T: Send + 'a>(
        &self,
        outs: impl Iterator<Item = (usize, &'a mut [T])>,
        wrap: impl Fn(f32) -> T + Sync,
    ) {
        let (mut tasks, mut bytes) = (Vec::new(), 0);
        for (nth, out) in outs {
            assert_eq!(out.len(), self.floats(nth), "the output must hold one row for each ID");
            let (places, dim) = (&self.layout.splits[nth].places, self.tables[nth].spec.dim as usize);
            let task_rows = TASK_BYTES / (dim * size_of::<f32>());
            bytes += size_of_val(out);
            tasks.extend(
                places.chunks(task_rows).zip(out.chunks_mut(task_rows * dim)).map(|task| (nth, task)),
            );
        }
        threads::share(bytes, tasks.into_iter(), |(nth, (places, out))| {
            vectorized(
                #[inline(always)]
                || self.scatter(nth, places, out, &wrap),
            );
        });
    }

    /// Finds one of the table's IDs in its shard's answer, if there is one.
    #[inline(always)]
    fn finder<'a>(&'a self, nth: usize) -> impl Fn(&Place) -> Option<&'a [[u8; 4]]> {
        let (words, rows) = (self.tables[nth].spec.wire_words(), &self.layout.splits[nth].rows);
        let origins = &self.origins[nth * self.layout.shards..];
        move |&Place { shard, turn }: &Place| {
            let at = origins[shard as usize].wrapping_add(rows[turn as usize].wrapping_mul(words)) as usize;
            self.answers[shard as usize].as_chunks::<4>().0.get(at..at + words as usize)
        }
    }

    #[inline(always)]
    fn scatter<T>(&self, nth: usize, places: &[Place], out: &mut [T], wrap: impl Fn(f32) -> T) {
        let (spec, find) = (&self.tables[nth].spec, self.finder(nth));
        // In a loop of their own, these lookups miss the cache side by side.
        let mut found: Vec<_> = places.iter().map(find).collect();
        if !self.missing.is_empty() {
            found
                .iter_mut()
                .zip(places)
                .for_each(|(row, place)| _ = row.take_if(|_| self.is_missing(nth, place)));
        }
        for (at, (packed, row)) in found.iter().zip(out.chunks_exact_mut(spec.dim as usize)).enumerate() {
            if let Some(Some(ahead)) = found.get(at + AHEAD_ROWS) {
                prefetch_unaligned(ahead);
            }
            match packed {
                Some([ABSENT, ..]) => row.fill_with(|| wrap(0.0)),
                Some(packed) => spec.wire.unpack(packed, row, &wrap),
                None => row.fill_with(|| wrap(f32::NAN)),
            }
        }
    }

    fn is_missing(&self, nth: usize, place: &Place) -> bool {
        let split = &self.layout.splits[nth];
        !self.missing.is_empty()
            && self.missing.contains(&split.ids[split.rows[place.turn as usize] as usize])
    }

    /// For each ID, whether its shard answered.
    pub fn available(&self, nth_keys: usize) -> Vec<bool> {
        let places = self.layout.splits[nth_keys].places.iter();
        places
            .map(|place| !self.answers[place.shard as usize].is_empty() && !self.is_missing(nth_keys, place))
            .collect()
    }

    /// For each ID of a lookup, whether its shard answered and has a row for it.
    pub fn found(&self, nth_keys: usize) -> Vec<bool> {
        let find = self.finder(nth_keys);
        let is_found =
            |place| find(place).is_some_and(|row| row[0] != ABSENT) && !self.is_missing(nth_keys, place);
        self.layout.splits[nth_keys].places.iter().map(is_found).collect()
    }

    /// The newest version of the map that a node had when it sent rows.
    pub fn map_version(&self) -> u64 {
        self.map_version
    }

    /// The shards that did not answer.
    pub fn outages(&self) -> &[Outage] {
        &self.outages
    }

    /// Over all its tables.
    pub fn distinct_ids(&self) -> usize {
        self.layout.rows()
    }
}
