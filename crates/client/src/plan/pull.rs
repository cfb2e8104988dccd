//! From IDs to one request for each shard, and from their answers back to rows in the order asked.

use std::collections::BTreeMap;

use bytes::Bytes;
use embedps_protocol::{ClusterMap, ShardId};
use embedps_table::Table;

use super::{Split, check_size, parts};
use crate::{Error, Outage};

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
    /// For each table and shard, if the shard answered.
    sections: Vec<Vec<Option<Bytes>>>,
    outages: Vec<Outage>,
}

impl PullPlan {
    /// Deduplicates the IDs and splits them by shard.
    pub fn new(map: &ClusterMap, keys: &[Keys]) -> Result<Self, Error> {
        let splits = keys.iter().map(|keys| Split::new(map, keys.ids)).collect::<Result<Vec<_>, _>>()?;
        let mut batches = vec![Vec::new(); map.shards.len()];
        for (keys, split) in keys.iter().zip(&splits) {
            split.open_sections(keys.table, 0, &mut batches);
        }
        let tables: Vec<_> = keys.iter().map(|keys| keys.table.clone()).collect();
        let parts = parts(batches).map(|(shard, keys)| {
            let at = shard.0 as usize;
            let sizes =
                tables.iter().zip(&splits).map(|(table, split)| split.ids[at].len() * row_bytes(table));
            check_size(at, keys.len())?;
            Ok((shard, keys, check_size(at, sizes.sum())?))
        });
        Ok(Self { parts: parts.collect::<Result<_, Error>>()?, tables, splits })
    }

    /// Over all its tables.
    pub fn distinct_ids(&self) -> usize {
        self.splits.iter().flat_map(|split| &split.ids).map(Vec::len).sum()
    }

    /// Joins the plan with the answers that the core collected for it.
    pub fn assemble(self, mut pulled: Pulled) -> Rows {
        let mut sections = Vec::new();
        for (table, split) in self.tables.iter().zip(&self.splits) {
            let cut = |(shard, ids): (u32, &Vec<u64>)| {
                Some(pulled.rows.get_mut(&ShardId(shard))?.split_to(ids.len() * row_bytes(table)))
            };
            sections.push((0..).zip(&split.ids).map(cut).collect());
        }
        pulled.outages.sort_by_key(|outage| outage.shard);
        Rows { plan: self, sections, outages: pulled.outages }
    }
}

impl Rows {
    /// Fills `out` with a row for each ID, in the order asked. The rows of missing shards are NaN.
    ///
    /// # Panics
    /// If `out` does not hold exactly that many rows.
    pub fn write(&self, nth_keys: usize, out: &mut [f32]) {
        let (places, dim) =
            (&self.plan.splits[nth_keys].places, self.plan.tables[nth_keys].spec.dim as usize);
        assert_eq!(out.len(), places.len() * dim, "the output must hold one row for each ID");
        for (place, row) in places.iter().zip(out.chunks_exact_mut(dim)) {
            match &self.sections[nth_keys][place.shard as usize] {
                Some(section) => bytemuck::cast_slice_mut(row)
                    .copy_from_slice(&section[place.rank as usize * 4 * dim..][..4 * dim]),
                None => row.fill(f32::NAN),
            }
        }
    }

    /// As [`Rows::write`], into a new vector.
    pub fn to_vec(&self, nth_keys: usize) -> Vec<f32> {
        let dim = self.plan.tables[nth_keys].spec.dim as usize;
        let mut out = vec![0.0; self.plan.splits[nth_keys].places.len() * dim];
        self.write(nth_keys, &mut out);
        out
    }

    /// For each ID, whether its shard answered.
    pub fn available(&self, nth_keys: usize) -> Vec<bool> {
        let places = &self.plan.splits[nth_keys].places;
        places.iter().map(|place| self.sections[nth_keys][place.shard as usize].is_some()).collect()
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

fn row_bytes(table: &Table) -> usize {
    4 * table.spec.dim as usize
}
