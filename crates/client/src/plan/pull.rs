//! From IDs to one request for each shard, and from their answers back to rows in the order asked.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;

use bytes::Bytes;
use embedps_protocol::{ClusterMap, ShardId};
use embedps_table::cpu::{prefetch_unaligned, vectorized};
use embedps_table::{Table, TableSet, TableSpec, batch};

use super::split::{Deal, Place};
use super::{AHEAD_ROWS, check_size, section_bytes, threads};
use crate::{Error, Outage};

/// Of the output, what a thread takes on at a time.
const TASK_BYTES: usize = 1 << 20;
/// Deduplicating an ID takes about as long as copying this much.
const ID_COST_BYTES: usize = 64;

/// The rows wanted from one table. IDs may repeat.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Keys<'a> {
    pub table: &'a Table,
    pub ids: &'a [u64],
}

/// A pull from one or more tables, ready to send.
#[derive(Debug)]
pub struct PullPlan {
    pub(crate) tables: Vec<Table>,
    /// Each shard's keys, and the size that its answer must have.
    pub(crate) parts: Vec<(ShardId, Bytes, usize)>,
    splits: Vec<Split>,
}

/// One table's way back from the shards' answers to the order asked.
#[derive(Debug)]
struct Split {
    places: Vec<Place>,
    shards: Vec<Section>,
}

/// One table's rows from one shard.
#[derive(Debug)]
struct Section {
    count: usize,
    /// For each turn, which row it gets.
    ranks: Vec<u32>,
    /// Once the shard has answered.
    rows: Option<Bytes>,
}

/// The shards' answers to a pull. Each shard that was asked has rows or an outage.
#[derive(Debug, Default)]
pub struct Pulled {
    pub(crate) rows: BTreeMap<ShardId, Bytes>,
    pub(crate) outages: Vec<Outage>,
}

/// The result of a pull. Its methods take the position of a table's [`Keys`] in the call.
#[derive(Debug)]
pub struct Rows {
    plan: PullPlan,
    outages: Vec<Outage>,
}

impl PullPlan {
    /// Deduplicates the IDs and splits them by shard.
    pub fn new(map: &ClusterMap, keys: &[Keys]) -> Result<Self, Error> {
        let deals = keys.iter().map(|keys| Deal::new(map, keys.ids)).collect::<Result<Vec<_>, _>>()?;
        let tables: Vec<_> = keys.iter().map(|keys| keys.table.clone()).collect();
        let cost_bytes = keys.iter().map(|keys| keys.ids.len() * ID_COST_BYTES).sum();
        let requests =
            threads::for_shards(cost_bytes, map.shards.len(), |shard| request(&tables, &deals, shard));
        let mut splits: Vec<_> =
            deals.into_iter().map(|deal| Split { places: deal.places, shards: Vec::new() }).collect();
        let mut parts = Vec::new();
        for (shard, (keys, sections)) in requests.into_iter().enumerate() {
            let answer_bytes =
                tables.iter().zip(&sections).map(|(table, it)| it.count * row_bytes(table)).sum();
            if check_size(shard, keys.len())? > 0 {
                parts.push((ShardId(shard as u32), keys.into(), check_size(shard, answer_bytes)?));
            }
            splits.iter_mut().zip(sections).for_each(|(split, section)| split.shards.push(section));
        }
        Ok(Self { tables, parts, splits })
    }

    /// Over all its tables.
    pub fn distinct_ids(&self) -> usize {
        self.splits.iter().flat_map(|split| &split.shards).map(|section| section.count).sum()
    }

    /// Asks for the same rows of the tables that restores have put in the places of its own. Says whether there are any.
    pub(crate) fn follow_restores(&mut self, known: &TableSet) -> bool {
        let successor = |id| self.tables.iter().find(|it| it.id == id).and_then(|it| known.successor(it));
        if self.tables.iter().all(|table| known.successor(table).is_none()) {
            return false;
        }
        for (_, keys, _) in &mut self.parts {
            let mut renamed = Vec::with_capacity(keys.len());
            for section @ batch::Section { table, ids, .. } in batch::sections(keys).flatten() {
                let table = successor(table).map_or(table, |it| it.id);
                renamed.extend(section.like_keys_header(table, ids.len() as u32));
                renamed.extend_from_slice(ids.as_flattened());
            }
            *keys = renamed.into();
        }
        for table in &mut self.tables {
            // The keys still ask for the old table's wire form.
            let new = known.successor(table).unwrap_or(table);
            *table = Table { spec: TableSpec { wire: table.spec.wire, ..new.spec }, ..new.clone() };
        }
        true
    }

    /// Joins the plan with the answers that the core collected for it.
    pub fn assemble(mut self, mut pulled: Pulled) -> Rows {
        for (ShardId(shard), mut answer) in pulled.rows {
            for (table, split) in self.tables.iter().zip(&mut self.splits) {
                let section = &mut split.shards[shard as usize];
                section.rows = Some(answer.split_to(section.count * row_bytes(table)));
            }
        }
        pulled.outages.sort_by_key(|outage| outage.shard);
        Rows { plan: self, outages: pulled.outages }
    }
}

/// A shard's keys, and its section of each table.
fn request(tables: &[Table], deals: &[Deal], shard: usize) -> (Vec<u8>, Vec<Section>) {
    let distinct: Vec<_> = deals.iter().map(|deal| deal.distinct(shard)).collect();
    let mut keys = Vec::with_capacity(distinct.iter().map(|it| section_bytes(it.ids.len(), 0)).sum());
    for (table, it) in tables.iter().zip(&distinct).filter(|(_, it)| !it.ids.is_empty()) {
        keys.extend(batch::keys_header(table, it.ids.len() as u32, false));
        keys.extend_from_slice(bytemuck::cast_slice(&it.ids));
    }
    (
        keys,
        distinct.into_iter().map(|it| Section { count: it.ids.len(), ranks: it.ranks, rows: None }).collect(),
    )
}

impl Rows {
    /// Fills `out` with a row for each ID, in the order asked. The rows of missing shards are NaN.
    ///
    /// # Panics
    /// If `out` does not hold exactly that many rows.
    pub fn write(&self, nth_keys: usize, out: &mut [f32]) {
        self.fill(nth_keys, out, |value| value);
    }

    /// As [`Rows::write`], into a new vector.
    #[allow(unsafe_code)]
    pub fn to_vec(&self, nth_keys: usize) -> Vec<f32> {
        // Zeroing it first would take one thread longer than filling it takes them all.
        let floats = self.plan.splits[nth_keys].places.len() * self.plan.tables[nth_keys].spec.dim as usize;
        let mut out = Vec::with_capacity(floats);
        self.fill(nth_keys, &mut out.spare_capacity_mut()[..floats], MaybeUninit::new);
        // SAFETY: `fill` has set every element.
        unsafe { out.set_len(floats) };
        out
    }

    /// Sets every element of `out`, or panics.
    fn fill<T: Send>(&self, nth_keys: usize, out: &mut [T], wrap: impl Fn(f32) -> T + Sync) {
        let (Split { places, shards }, spec) =
            (&self.plan.splits[nth_keys], &self.plan.tables[nth_keys].spec);
        let (dim, bytes) = (spec.dim as usize, size_of_val(out));
        assert_eq!(out.len(), places.len() * dim, "the output must hold one row for each ID");
        let task_rows = TASK_BYTES / (dim * size_of::<f32>());
        let tasks = places.chunks(task_rows).zip(out.chunks_mut(task_rows * dim));
        threads::share(bytes, tasks, |(places, out)| {
            vectorized(
                #[inline(always)]
                || scatter(shards, spec, places, out, &wrap),
            );
        });
    }

    /// The rows of the distinct IDs as they came, in the table's [`embedps_table::Wire`] form, shard after shard.
    /// Missing shards are left out.
    pub fn packed(&self, nth_keys: usize) -> impl Iterator<Item = &[u8]> {
        self.plan.splits[nth_keys].shards.iter().filter_map(|section| section.rows.as_deref())
    }

    /// For each ID, which of the [`Rows::packed`] rows is its own, provided that no shard is missing.
    pub fn packed_places(&self, nth_keys: usize) -> impl Iterator<Item = usize> {
        let Split { places, shards } = &self.plan.splits[nth_keys];
        let ends = shards.iter().scan(0, |end, section| {
            *end += section.count;
            Some(*end)
        });
        let starts: Vec<_> = [0].into_iter().chain(ends).collect();
        places.iter().map(move |&Place { shard, turn }| {
            starts[shard as usize] + shards[shard as usize].ranks[turn as usize] as usize
        })
    }

    /// For each ID, whether its shard answered.
    pub fn available(&self, nth_keys: usize) -> Vec<bool> {
        let Split { places, shards } = &self.plan.splits[nth_keys];
        places.iter().map(|place| shards[place.shard as usize].rows.is_some()).collect()
    }

    /// The shards that did not answer.
    pub fn outages(&self) -> &[Outage] {
        &self.outages
    }

    /// Over all its tables.
    pub fn distinct_ids(&self) -> usize {
        self.plan.distinct_ids()
    }
}

#[inline(always)]
fn scatter<T>(
    shards: &[Section],
    spec: &TableSpec,
    places: &[Place],
    out: &mut [T],
    wrap: impl Fn(f32) -> T,
) {
    let (dim, words) = (spec.dim as usize, spec.wire_words() as usize);
    let find = |place: &Place| {
        let Section { ranks, rows, .. } = &shards[place.shard as usize];
        Some(&rows.as_ref()?.as_chunks::<4>().0[ranks[place.turn as usize] as usize * words..][..words])
    };
    for (at, (place, row)) in places.iter().zip(out.chunks_exact_mut(dim)).enumerate() {
        if let Some(ahead) = places.get(at + AHEAD_ROWS).and_then(find) {
            prefetch_unaligned(ahead);
        }
        match find(place) {
            Some(packed) => spec.wire.unpack(packed, row, &wrap),
            None => row.fill_with(|| wrap(f32::NAN)),
        }
    }
}

pub(crate) fn row_bytes(table: &Table) -> usize {
    4 * table.spec.wire_words() as usize
}
