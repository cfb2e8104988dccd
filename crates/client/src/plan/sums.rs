//! A push from a gradient for each ID as it was given.
//!
//! Each of the caller's rows is read once. The gradients of an ID are added in the order given, so the sum does not depend
//! on the number of threads. It is rounded for the wire only once it is whole.

use embedps_protocol::WorkerMap;
use embedps_table::cpu::{prefetch_unaligned, vectorized};
use embedps_table::{Table, Wire};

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

impl Sums<'_> {
    /// Where the positions of each of a section's rows begin, and last where they all end.
    #[inline(always)]
    fn starts(&self, nth: usize, shard: usize) -> &[u32] {
        let rows = self.layout.splits[nth].rows_of(shard);
        &self.repeats[nth].starts[rows.start..=rows.end]
    }
}

impl Source for Sums<'_> {
    fn appender(&self, shard: usize) -> impl FnMut(usize, &mut Draft) -> f32 {
        // One list for the whole shard, so that fetching ahead does not stop at the end of each small section.
        let mut given = Vec::new();
        for (nth, _) in self.layout.sections(shard) {
            let (Gradients { table, values, .. }, starts) = (self.gradients[nth], self.starts(nth, shard));
            let positions =
                &self.repeats[nth].positions[starts[0] as usize..starts[starts.len() - 1] as usize];
            let dim = table.spec.dim as usize;
            given.extend(positions.iter().map(|position| &values[*position as usize * dim..][..dim]));
        }
        given.iter().take(AHEAD_ROWS).for_each(|values| prefetch_unaligned(values));
        let (mut next, mut sum) = (0, Vec::new());
        move |nth, draft| {
            let (wire, starts) = (self.gradients[nth].table.spec.wire, self.starts(nth, shard));
            let given = &given[next..];
            next += (starts[starts.len() - 1] - starts[0]) as usize;
            vectorized(
                #[inline(always)]
                || append_sums(given, starts, wire, &mut sum, &mut draft.own),
            )
        }
    }

    fn culprit(&self, nth: usize, _shard: usize) -> Option<u64> {
        let Gradients { table, ids, values } = self.gradients[nth];
        values.iter().position(|value| !value.is_finite()).map(|at| ids[at / table.spec.dim as usize])
    }
}

/// Appends the sum of each group of the `given` rows, whose first is that of `starts[0]`. Returns their largest magnitude.
#[inline(always)]
fn append_sums(given: &[&[f32]], starts: &[u32], wire: Wire, sum: &mut Vec<f32>, batch: &mut Vec<u8>) -> f32 {
    let mut largest = 0;
    for bounds in starts.windows(2) {
        let (first, end) = ((bounds[0] - starts[0]) as usize, (bounds[1] - starts[0]) as usize);
        for at in first..end {
            if let Some(ahead) = given.get(at + AHEAD_ROWS) {
                prefetch_unaligned(ahead);
            }
            let values = given[at];
            largest = largest_bits(largest, values.iter().copied());
            if at > first {
                for (sum, value) in sum.iter_mut().zip(values) {
                    *sum = (*sum + value).clamp(f32::MIN, f32::MAX);
                }
            } else if end > first + 1 {
                values.clone_into(sum);
            }
        }
        wire.pack(if end > first + 1 { sum } else { given[first] }, batch);
    }
    f32::from_bits(largest)
}
