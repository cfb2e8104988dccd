//! A push from matrices that have one gradient for each row of their layouts.
//!
//! What is in its wire form already is not copied: the kernel reads it from the matrix.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::Routing;
use embedps_table::cpu::vectorized;
use embedps_table::{Table, TableSpec, Wire};

use super::payload::{Draft, Loan};
use super::push::{Source, check, largest_bits};
use super::{Layout, PushPlan};
use crate::Error;

/// Gradients for the tables of a layout, which all have one `dim` and one `wire`.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct GradientMatrix<'a> {
    pub tables: &'a [Table],
    pub layout: &'a Layout,
    pub values: Bytes,
    /// Whether the values are in the tables' wire form. Otherwise they are float32.
    pub is_packed: bool,
    /// As for [`PushPlan::scheduled`].
    pub rate_factors: &'a [f32],
    /// The largest magnitude among the values. If it is given and finite, they are not checked.
    pub largest: Option<f32>,
}

struct Matrices<'a> {
    all: Vec<Matrix<'a>>,
    /// For each table, which of them it is in, and its position there.
    homes: Vec<(usize, usize)>,
}

struct Matrix<'a> {
    given: &'a GradientMatrix<'a>,
    spec: TableSpec,
    /// That of its values.
    form: Wire,
    row_bytes: usize,
    first_rows: Vec<usize>,
    is_lent: bool,
}

impl PushPlan {
    /// Checks the gradients, and splits them by shard. If it may `borrow`, a matrix is held until all shards have answered.
    ///
    /// The layouts may be from before splits that `routing` has.
    pub fn of_matrices(routing: &Routing, matrices: &[GradientMatrix], borrow: bool) -> Result<Self, Error> {
        if matrices.iter().all(|it| it.layout.routing == *routing) {
            return Self::of_like_matrices(routing, matrices, borrow);
        }
        let mut all = Self::empty(routing);
        for like in matrices.chunk_by(|one, next| one.layout.routing == next.layout.routing) {
            all.absorb(&Self::of_like_matrices(&like[0].layout.routing, like, borrow)?)?;
        }
        check(&all.tables, &vec![None; all.tables.len()]).map(|()| all)
    }

    fn of_like_matrices(routing: &Routing, matrices: &[GradientMatrix], borrow: bool) -> Result<Self, Error> {
        let (mut source, mut factors) = (Matrices { all: Vec::new(), homes: Vec::new() }, Vec::new());
        for given @ GradientMatrix { tables, layout, values, .. } in matrices {
            let form = |table: &Table| if given.is_packed { table.spec.wire } else { Wire::Float32 };
            let row_bytes =
                layout.check_matrix(tables, values.len(), |it| 4 * form(it).words(it.spec.dim) as usize)?;
            let Some((spec, form)) = tables.first().map(|table| (table.spec, form(table))) else { continue };
            factors.extend((0..tables.len()).map(|nth| given.rate_factors.get(nth).copied()));
            source.homes.extend((0..tables.len()).map(|nth| (source.all.len(), nth)));
            let (first_rows, is_lent) = (layout.first_rows(), borrow && form == spec.wire);
            source.all.push(Matrix { given, spec, form, row_bytes, first_rows, is_lent });
        }
        let tables = matrices.iter().flat_map(|it| it.tables).cloned().collect();
        Self::laid_out(tables, &factors, &Layout::join(routing, matrices.iter().map(|it| it.layout)), &source)
    }
}

impl Source for Matrices<'_> {
    fn appender(&self) -> impl FnMut(usize, usize, &mut Draft) -> f32 {
        let mut next_rows: Vec<_> = self.all.iter().map(|it| it.first_rows.clone()).collect();
        let mut row = Vec::new();
        move |nth, shard, draft| {
            let (home, nth) = self.homes[nth];
            let (matrix, first_row) = (&self.all[home], next_rows[home][shard]);
            next_rows[home][shard] += matrix.given.layout.splits[nth].rows_of(shard).len();
            let bytes = first_row * matrix.row_bytes..next_rows[home][shard] * matrix.row_bytes;
            if matrix.is_lent {
                draft.loans.push(Loan {
                    at: draft.own.len() as u32,
                    matrix: home as u32,
                    bytes: bytes.clone(),
                });
            }
            row.resize(matrix.spec.dim as usize, 0.0);
            vectorized(
                #[inline(always)]
                || matrix.check_and_copy(bytes, &mut row, &mut draft.own),
            )
        }
    }

    fn culprit(&self, nth: usize, shard: usize) -> Option<u64> {
        let (matrix, nth) = (&self.all[self.homes[nth].0], self.homes[nth].1);
        let rows = matrix.given.values.chunks(matrix.row_bytes).skip(matrix.first_rows[shard]);
        let keys =
            matrix.given.layout.sections(shard).flat_map(|(nth, ids)| ids.iter().map(move |id| (nth, *id)));
        let mut row = vec![0.0; matrix.spec.dim as usize];
        let mut own = keys.zip(rows).filter(|((table, _), _)| *table == nth);
        own.find(|(_, packed)| !matrix.largest(packed, &mut row).is_finite()).map(|((_, id), _)| id)
    }

    fn lends(&self, nth: usize) -> bool {
        self.all[self.homes[nth].0].is_lent
    }

    fn scanned_bytes(&self) -> usize {
        self.all.iter().filter(|it| it.given.largest.is_none()).map(|it| it.given.values.len()).sum()
    }

    fn matrices(&self) -> Arc<[Bytes]> {
        self.all.iter().map(|it| if it.is_lent { it.given.values.clone() } else { Bytes::new() }).collect()
    }
}

impl Matrix<'_> {
    /// Returns the largest magnitude in these bytes, and appends them in the wire's form unless they are lent.
    /// `row` is room for one.
    #[inline(always)]
    fn check_and_copy(&self, bytes: Range<usize>, row: &mut [f32], batch: &mut Vec<u8>) -> f32 {
        let values = &self.given.values[bytes];
        if self.form != self.spec.wire {
            for given in values.chunks_exact(self.row_bytes) {
                self.form.unpack(given.as_chunks().0, row, |value| value);
                self.spec.wire.pack(row, batch);
            }
        } else if !self.is_lent {
            batch.extend_from_slice(values);
        }
        match self.given.largest {
            Some(largest) if largest.is_finite() => largest,
            _ => self.largest(values, row),
        }
    }

    #[inline(always)]
    fn largest(&self, values: &[u8], row: &mut [f32]) -> f32 {
        if self.form == Wire::Float32 {
            return f32::from_bits(largest_bits(
                0,
                values.as_chunks().0.iter().map(|word| f32::from_le_bytes(*word)),
            ));
        }
        let mut largest = 0;
        for packed in values.chunks_exact(self.row_bytes) {
            self.form.unpack(packed.as_chunks().0, row, |value| value);
            largest = largest_bits(largest, row.iter().copied());
        }
        f32::from_bits(largest)
    }
}
