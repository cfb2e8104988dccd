//! From gradients to one batch for each shard, in which every value is finite and no table repeats an ID.
//!
//! A shard's batch is written once, from front to back. This file frames its sections, and the values come from
//! [`super::sums`] or [`super::matrix`].

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytemuck::cast_slice;
use bytes::Bytes;
use embedps_protocol::{Routing, ShardId, WriterTag};
use embedps_table::{Table, TableId, batch};

use super::payload::{Draft, Payload};
use super::{AHEAD_SHARDS, Layout, check_size, prefetch_end, section_bytes, threads};
use crate::Error;

/// A push to one or more tables, checked and ready to send. It holds on to its gradients.
#[derive(Clone, Debug)]
pub struct PushPlan {
    pub(crate) routing: Routing,
    pub(crate) tables: Vec<Table>,
    /// Those of them that it has gradients for.
    pub(crate) trained: Vec<TableId>,
    pub(crate) parts: Vec<(ShardId, Payload)>,
    /// The magnitude of its largest gradient.
    pub(crate) largest: f32,
    pub(crate) number: Option<u64>,
    /// Whose push it is, if the client has no name of its own.
    pub(crate) writer: Option<Arc<WriterTag>>,
}

/// The gradients of a push's tables, which it knows by their positions.
pub(super) trait Source: Sync {
    /// It appends a table's rows for a shard, and returns their largest magnitude, which is finite only if all are.
    /// Each shard's tables must come in order.
    fn appender(&self) -> impl FnMut(usize, usize, &mut Draft) -> f32;
    /// An ID of the table whose gradient is not finite, if it has any on this shard.
    fn culprit(&self, nth: usize, shard: usize) -> Option<u64>;
    /// Whether the table's rows are appended as loans.
    fn lends(&self, _nth: usize) -> bool {
        false
    }
    /// How much is read besides what is copied.
    fn scanned_bytes(&self) -> usize {
        0
    }
    /// What the loans are from.
    fn matrices(&self) -> Arc<[Bytes]> {
        Arc::default()
    }
}

impl PushPlan {
    /// The largest magnitude among the gradients as they were given. A huge one can freeze a row.
    pub fn largest_gradient(&self) -> f32 {
        self.largest
    }

    pub(super) fn empty(routing: &Routing) -> Self {
        let (tables, trained, parts) = Default::default();
        Self { routing: routing.clone(), tables, trained, parts, largest: 0.0, number: None, writer: None }
    }

    /// `factors` has the factor for each table's learning rate, if there is one.
    pub(super) fn laid_out(
        tables: Vec<Table>,
        factors: &[Option<f32>],
        layout: &Layout,
        source: &impl Source,
    ) -> Result<Self, Error> {
        check(&tables, factors)?;
        let sizes = |with_loans: bool| {
            layout.sum_by_shard(|nth| {
                let words = if with_loans || !source.lends(nth) { tables[nth].spec.wire_words() } else { 0 };
                let factor_bytes = factors[nth].as_ref().map_or(0, size_of_val);
                move |count| section_bytes(count, words) + count.min(1) * factor_bytes
            })
        };
        let (own_sizes, matrices) = (sizes(false), source.matrices());
        let whole_sizes = if matrices.is_empty() { own_sizes.clone() } else { sizes(true) };
        for (shard, bytes) in whole_sizes.into_iter().enumerate() {
            check_size(shard, bytes)?;
        }
        let loans = layout.sum_by_shard(|nth| {
            let most = usize::from(source.lends(nth));
            move |count| count.min(most)
        });
        let cost_bytes = own_sizes.iter().sum::<usize>() + source.scanned_bytes();
        let groups = threads::divide(cost_bytes, layout.shards, |shards| {
            let draft = |shard: usize| Draft {
                own: Vec::with_capacity(own_sizes[shard]),
                loans: Vec::with_capacity(loans[shard]),
            };
            let mut drafts: Vec<_> = shards.clone().map(draft).collect();
            write(&tables, factors, layout, source, shards, &mut drafts).map(|largest| (drafts, largest))
        });
        let (drafts, largest): (Vec<_>, Vec<_>) = groups.into_iter().collect::<Result<_, _>>()?;
        let parts = (0..).zip(drafts.into_iter().flatten()).filter(|(_, draft)| !draft.own.is_empty());
        let parts = parts.map(|(shard, draft)| (ShardId(shard), draft.finish(&matrices))).collect();
        let trained = tables.iter().zip(&layout.splits).filter(|(_, split)| !split.ids.is_empty());
        let (trained, largest) =
            (trained.map(|(table, _)| table.id).collect(), largest.into_iter().fold(0.0, f32::max));
        Ok(Self { tables, trained, parts, largest, ..Self::empty(&layout.routing) }.without_overflow())
    }

    /// Makes it a writer's batch, which counts once on each shard. It goes to every shard, with rows or without, so that
    /// their positions move together.
    pub fn numbered(mut self, number: u64) -> Self {
        let mut parts = self.parts.into_iter().peekable();
        let part =
            |shard| parts.next_if(|(next, _)| *next == shard).unwrap_or((shard, Payload::Own(Bytes::new())));
        self.parts = self.routing.shard_ids().map(part).collect();
        Self { number: Some(number), ..self }
    }
}

/// Writes the batches of these shards, and returns the largest magnitude in them.
///
/// It goes table by table, since a table's IDs and gradients lie together, and with hundreds of tables a section is short.
fn write(
    tables: &[Table],
    factors: &[Option<f32>],
    layout: &Layout,
    source: &impl Source,
    shards: Range<usize>,
    drafts: &mut [Draft],
) -> Result<f32, Error> {
    let (mut append, mut largest) = (source.appender(), 0.0);
    let mut linkers: Vec<_> = shards.clone().map(|_| batch::Linker::default()).collect();
    for (nth, (table, factor)) in tables.iter().zip(factors).enumerate() {
        for (shard, ids) in layout.splits[nth].sections(shards.clone()) {
            if let Some(Draft { own, loans }) = drafts.get(shard - shards.start + AHEAD_SHARDS) {
                prefetch_end(own);
                prefetch_end(loans);
            }
            let draft = &mut drafts[shard - shards.start];
            let header = batch::gradient_header(table, ids.len() as u32, factor.is_some());
            let bytes =
                section_bytes(ids.len(), table.spec.wire_words()) + factor.as_ref().map_or(0, size_of_val);
            linkers[shard - shards.start].open(&mut draft.own, header, bytes);
            draft.own.extend_from_slice(cast_slice(ids));
            let magnitude = append(nth, shard, draft);
            if !magnitude.is_finite() {
                // Another thread of a Python program may have changed the values since they were found at fault.
                let (id, name) = (source.culprit(nth, shard).unwrap_or(ids[0]), &table.name);
                return Err(Error::Invalid(format!(
                    "the gradient of ID {id} in {name:?} is NaN or infinite"
                )));
            }
            factor.iter().for_each(|factor| draft.own.extend_from_slice(&factor.to_le_bytes()));
            largest = magnitude.max(largest);
        }
    }
    Ok(largest)
}

pub(super) fn check(tables: &[Table], factors: &[Option<f32>]) -> Result<(), Error> {
    let mut seen = BTreeSet::new();
    for (Table { id, name, .. }, factor) in tables.iter().zip(factors) {
        if let Some(factor) = factor.filter(|factor| !batch::is_rate_factor(*factor)) {
            return Err(Error::Invalid(format!(
                "the factor for the learning rate of {name:?} must be finite and not negative, not {factor}"
            )));
        }
        if !seen.insert(id) {
            return Err(Error::Invalid(format!("table {name:?} is in the push twice; join its gradients")));
        }
    }
    Ok(())
}

/// The bits of the largest magnitude so far. As bits, NaN is larger than any number.
#[inline(always)]
pub(super) fn largest_bits(before: u32, values: impl Iterator<Item = f32>) -> u32 {
    values.fold(before, |largest, value| value.abs().to_bits().max(largest))
}
