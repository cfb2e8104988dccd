//! From gradients to one batch for each shard, in which every value is finite and no table repeats an ID.

use bytes::Bytes;
use embedps_protocol::{ClusterMap, ShardId};
use embedps_table::Table;

use super::{Split, check_size, parts};
use crate::Error;

/// Gradients for one table. Those of a repeated ID are summed.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Gradients<'a> {
    pub table: &'a Table,
    pub ids: &'a [u64],
    /// A row for each ID.
    pub values: &'a [f32],
}

/// A push to one or more tables, checked and ready to send. It owns a copy of the gradients.
#[derive(Debug)]
pub struct PushPlan {
    pub(crate) tables: Vec<Table>,
    pub(crate) parts: Vec<(ShardId, Bytes)>,
}

impl PushPlan {
    /// Checks the gradients, sums those of repeated IDs, and splits them by shard.
    pub fn new(map: &ClusterMap, gradients: &[Gradients]) -> Result<Self, Error> {
        let mut splits = Vec::new();
        for (nth, Gradients { table, ids, values }) in gradients.iter().enumerate() {
            let (name, dim) = (&table.name, table.spec.dim);
            if values.len() != ids.len() * dim as usize {
                let (ids, values) = (ids.len(), values.len());
                return Err(Error::Invalid(format!(
                    "{ids} IDs of {name:?} need {dim} values each, not {values}"
                )));
            }
            if gradients[..nth].iter().any(|earlier| earlier.table.id == table.id) {
                return Err(Error::Invalid(format!(
                    "table {name:?} is in the push twice; join its gradients"
                )));
            }
            splits.push(Split::new(map, ids)?);
        }
        let mut batches = Vec::new();
        for shard in 0..map.shards.len() {
            let sizes =
                gradients.iter().zip(&splits).map(|(g, split)| split.section_bytes(shard, g.table.spec.dim));
            batches.push(Vec::with_capacity(check_size(shard, sizes.sum())?));
        }
        for (gradients, split) in gradients.iter().zip(&splits) {
            append_sections(gradients, split, &mut batches)?;
        }
        let tables = gradients.iter().map(|gradients| gradients.table.clone()).collect();
        Ok(Self { tables, parts: parts(batches).collect() })
    }
}

fn append_sections(gradients: &Gradients, split: &Split, batches: &mut [Vec<u8>]) -> Result<(), Error> {
    let Gradients { table, ids, values } = gradients;
    let dim = table.spec.dim as usize;
    split.open_sections(table, table.spec.dim, batches);
    let starts: Vec<_> = batches.iter().map(Vec::len).collect();
    for ((place, row), id) in split.places.iter().zip(values.chunks_exact(dim)).zip(*ids) {
        // Without an early exit the loop is vectorized.
        if !row.iter().fold(true, |all, value| all & value.is_finite()) {
            let name = &table.name;
            return Err(Error::Invalid(format!("the gradient of ID {id} in {name:?} is NaN or infinite")));
        }
        let batch = &mut batches[place.shard as usize];
        let at = starts[place.shard as usize] + place.rank as usize * 4 * dim;
        if at == batch.len() {
            batch.extend_from_slice(bytemuck::cast_slice(row));
        } else {
            for (sum, value) in batch[at..].as_chunks_mut().0.iter_mut().zip(row) {
                *sum = (f32::from_le_bytes(*sum) + value).clamp(f32::MIN, f32::MAX).to_le_bytes();
            }
        }
    }
    Ok(())
}
