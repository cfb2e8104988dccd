//! A push from a gradient for each ID as it was given.
//!
//! Each of the caller's rows is read once. The gradients of an ID are added in the order given, so the sum does not depend
//! on the number of threads. It is rounded for the wire only once it is whole.

use std::ops::Range;

use embedps_protocol::WorkerMap;
use embedps_table::Table;
use embedps_table::cpu::{prefetch_unaligned, vectorized};

use super::payload::Draft;
use super::push::{Source, largest_bits};
use super::split::Repeats;
use super::{AHEAD_ROWS, Layout, PushPlan};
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

struct Sums<'a> {
    gradients: &'a [Gradients<'a>],
    layout: &'a Layout,
    repeats: Vec<Repeats>,
}

impl PushPlan {
    /// Checks and copies the gradients, sums those of repeated IDs, and splits them by shard.
    pub fn new(map: &WorkerMap, gradients: &[Gradients]) -> Result<Self, Error> {
        Self::scheduled(map, gradients, &[])
    }

    /// As [`Self::new`], with a factor for the learning rate of each table, in their order. Those left out are 1.
    ///
    /// Even a factor of 1 is sent, so that a shard can refuse it on top of [an old rate](Table::has_old_rate).
    pub fn scheduled(map: &WorkerMap, gradients: &[Gradients], rate_factors: &[f32]) -> Result<Self, Error> {
        for Gradients { table, ids, values } in gradients {
            let (name, dim, ids, values) = (&table.name, table.spec.dim, ids.len(), values.len());
            if values != ids * dim as usize {
                return Err(Error::Invalid(format!(
                    "{ids} IDs of {name:?} need {dim} values each, not {values}"
                )));
            }
        }
        let tables = Vec::from_iter(gradients.iter().map(|it| map.tables.with_present_wire(it.table)));
        let gradients =
            &Vec::from_iter(tables.iter().zip(gradients).map(|(table, it)| Gradients { table, ..*it }));
        let layout = &Layout::of(map, gradients.iter().map(|it| it.ids))?;
        let sums =
            Sums { gradients, layout, repeats: layout.splits.iter().map(|split| split.repeats()).collect() };
        let factors: Vec<_> = (0..gradients.len()).map(|nth| rate_factors.get(nth).copied()).collect();
        Self::laid_out(gradients.iter().map(|it| it.table.clone()).collect(), &factors, layout, &sums)
    }
}

impl Source for Sums<'_> {
    fn appender(&self) -> impl FnMut(usize, usize, &mut Draft) -> f32 {
        let mut sum = Vec::new();
        move |nth, shard, draft| {
            let (gradients, rows) = (&self.gradients[nth], self.layout.splits[nth].rows_of(shard));
            sum.resize(gradients.table.spec.dim as usize, 0.0);
            vectorized(
                #[inline(always)]
                || append_sums(gradients, &self.repeats[nth], rows, &mut sum, &mut draft.own),
            )
        }
    }

    fn culprit(&self, nth: usize, _shard: usize) -> Option<u64> {
        let Gradients { table, ids, values } = self.gradients[nth];
        values.iter().position(|value| !value.is_finite()).map(|at| ids[at / table.spec.dim as usize])
    }
}

/// Appends the sum for each of these rows, and returns the largest magnitude. `sum` is room for one.
#[inline(always)]
fn append_sums(
    gradients: &Gradients,
    repeats: &Repeats,
    rows: Range<usize>,
    sum: &mut [f32],
    batch: &mut Vec<u8>,
) -> f32 {
    let (dim, wire, mut largest) = (sum.len(), gradients.table.spec.wire, 0);
    let given = |position: &u32| &gradients.values[*position as usize * dim..][..dim];
    for bounds in repeats.starts[rows.start..=rows.end].windows(2) {
        let (first, end) = (bounds[0] as usize, bounds[1] as usize);
        for at in first..end {
            if let Some(ahead) = repeats.positions.get(at + AHEAD_ROWS) {
                prefetch_unaligned(given(ahead));
            }
            let values = given(&repeats.positions[at]);
            largest = largest_bits(largest, values.iter().copied());
            if at > first {
                for (sum, value) in sum.iter_mut().zip(values) {
                    *sum = (*sum + value).clamp(f32::MIN, f32::MAX);
                }
            } else if end > first + 1 {
                sum.copy_from_slice(values);
            }
        }
        wire.pack(if end > first + 1 { sum } else { given(&repeats.positions[first]) }, batch);
    }
    f32::from_bits(largest)
}
