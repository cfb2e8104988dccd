//! From gradients to one batch for each shard, in which every value is finite and no table repeats an ID.
//!
//! A shard's batch is written once, from front to back, and each of the caller's rows is read once. The
//! gradients of an ID are added in the order given, so the sum does not depend on the number of threads. It is
//! rounded for the wire only once it is whole.

use std::sync::Arc;

use bytemuck::cast_slice;
use bytes::Bytes;
use embedps_protocol::{ClusterMap, ShardId, WriterTag};
use embedps_table::cpu::{prefetch_unaligned, vectorized};
use embedps_table::{Table, batch};

use super::split::{Deal, Groups};
use super::{AHEAD_ROWS, check_size, parts, section_bytes, threads};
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
    /// The magnitude of its largest gradient.
    pub(crate) largest: f32,
    pub(crate) number: Option<u64>,
    /// Whose push it is, if the client has no name of its own.
    pub(crate) writer: Option<Arc<WriterTag>>,
}

impl PushPlan {
    /// Checks the gradients, sums those of repeated IDs, and splits them by shard.
    pub fn new(map: &ClusterMap, gradients: &[Gradients]) -> Result<Self, Error> {
        Self::scheduled(map, gradients, &[])
    }

    /// As [`Self::new`], with a factor for the learning rate of each table, in their order. Those left out are 1.
    ///
    /// Even a factor of 1 is sent, so that a shard can refuse it on top of [an old rate](Table::has_old_rate).
    pub fn scheduled(map: &ClusterMap, gradients: &[Gradients], rate_factors: &[f32]) -> Result<Self, Error> {
        if let Some((Gradients { table, .. }, factor)) =
            gradients.iter().zip(rate_factors).find(|(_, factor)| !batch::is_rate_factor(**factor))
        {
            let name = &table.name;
            return Err(Error::Invalid(format!(
                "the factor for the learning rate of {name:?} must be finite and not negative, not {factor}"
            )));
        }
        let mut deals = Vec::new();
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
            deals.push(Deal::new(map, ids)?);
        }
        let bytes = gradients.iter().map(|it| size_of_val(it.values)).sum();
        let batches = threads::for_shards(bytes, map.shards.len(), |shard| {
            batch(gradients, rate_factors, &deals, shard)
        });
        let (batches, largest): (_, Vec<_>) = batches.into_iter().collect::<Result<_, _>>()?;
        Ok(Self {
            tables: gradients.iter().map(|gradients| gradients.table.clone()).collect(),
            parts: parts(batches).collect(),
            largest: largest.into_iter().fold(0.0, f32::max),
            number: None,
            writer: None,
        })
    }

    /// Makes it a writer's batch, which counts once on each shard. It goes to every shard, with rows or without, so that
    /// their positions move together.
    pub fn numbered(mut self, map: &ClusterMap, number: u64) -> Self {
        let mut parts = self.parts.into_iter().peekable();
        let part = |shard| parts.next_if(|(next, _)| *next == shard).unwrap_or((shard, Bytes::new()));
        self.parts = (0..map.shards.len() as u32).map(ShardId).map(part).collect();
        Self { number: Some(number), ..self }
    }
}

/// Also returns the largest magnitude among the shard's gradients.
fn batch(
    gradients: &[Gradients],
    rate_factors: &[f32],
    deals: &[Deal],
    shard: usize,
) -> Result<(Vec<u8>, f32), Error> {
    let distinct: Vec<_> = deals.iter().map(|deal| deal.distinct(shard)).collect();
    let factors = (0..).map(|nth| rate_factors.get(nth));
    let sections =
        gradients.iter().zip(deals).zip(factors).zip(&distinct).filter(|(_, it)| !it.ids.is_empty());
    let sizes = sections.clone().map(|(((gradients, _), factor), it)| {
        section_bytes(it.ids.len(), gradients.table.spec.wire_words()) + factor.map_or(0, size_of_val)
    });
    let mut batch = Vec::with_capacity(check_size(shard, sizes.sum())?);
    let mut largest = 0.0;
    for (((gradients, deal), factor), distinct) in sections {
        let (table, repeats) = (gradients.table, deal.repeats(shard, distinct));
        batch.extend(batch::gradient_header(table, distinct.ids.len() as u32, factor.is_some()));
        batch.extend_from_slice(cast_slice(&distinct.ids));
        let magnitude = vectorized(
            #[inline(always)]
            || append_sums(gradients, &repeats, &mut batch),
        );
        if !magnitude.is_finite() {
            return Err(not_finite(gradients));
        }
        batch.extend(factor.iter().flat_map(|factor| factor.to_le_bytes()));
        largest = magnitude.max(largest);
    }
    Ok((batch, largest))
}

/// Appends a row for each group of positions. Returns the largest magnitude, which is finite only if all are.
#[inline(always)]
fn append_sums(gradients: &Gradients, repeats: &Groups, batch: &mut Vec<u8>) -> f32 {
    let (dim, wire) = (gradients.table.spec.dim as usize, gradients.table.spec.wire);
    let row = |position: &u32| &gradients.values[*position as usize * dim..][..dim];
    let (mut sum, mut largest) = (vec![0.0; dim], 0);
    for bounds in repeats.starts.windows(2) {
        let (first, end) = (bounds[0] as usize, bounds[1] as usize);
        for at in first..end {
            if let Some(ahead) = repeats.members.get(at + AHEAD_ROWS) {
                prefetch_unaligned(row(ahead));
            }
            let values = row(&repeats.members[at]);
            largest = values.iter().fold(largest, |largest, value| value.abs().to_bits().max(largest));
            if at > first {
                for (sum, value) in sum.iter_mut().zip(values) {
                    *sum = (*sum + value).clamp(f32::MIN, f32::MAX);
                }
            } else if end > first + 1 {
                sum.copy_from_slice(values);
            }
        }
        let values = if end > first + 1 { &sum } else { row(&repeats.members[first]) };
        wire.pack(values, batch);
    }
    f32::from_bits(largest)
}

fn not_finite(Gradients { table, ids, values }: &Gradients) -> Error {
    // Another thread of a Python program may have changed the values since they were found at fault.
    let at = values.iter().position(|value| !value.is_finite()).unwrap_or(0);
    let (id, name) = (ids[at / table.spec.dim as usize], &table.name);
    Error::Invalid(format!("the gradient of ID {id} in {name:?} is NaN or infinite"))
}
