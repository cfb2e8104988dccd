//! Turns the rows of one table into those of a clone with another width or optimizer.
//!
//! Further columns start from their initial values, and surplus ones are cut off. State is kept only by an optimizer of the same
//! kind, since it means nothing to another.

use std::mem::discriminant;
use std::ops::Range;

use crate::batch::Section;
use crate::store::rank_by_age;
use crate::{TableSpec, initial_row};

/// From one valid definition to another.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Conversion<'a> {
    pub from: &'a TableSpec,
    pub to: &'a TableSpec,
}

impl Conversion<'_> {
    /// Of the [uses](crate::USE_FLOATS) of some rows.
    pub fn uses(&self, uses: &[[u8; 4]]) -> Vec<f32> {
        let mut uses = Vec::from_iter(uses.iter().copied().map(f32::from_le_bytes));
        if self.from.capacity.is_none() {
            uses.as_chunks_mut().0.iter_mut().for_each(rank_by_age);
        }
        uses
    }

    /// The IDs at these positions among [whole rows](TableSpec::whole_row_floats), and the whole rows to assign to them.
    pub fn apply(&self, rows: &Section, positions: Range<usize>) -> (Vec<u64>, Vec<f32>) {
        let (old_dim, dim) = (self.from.dim as usize, self.to.dim as usize);
        let keeps_state = discriminant(&self.from.optimizer) == discriminant(&self.to.optimizer);
        let runs = if keeps_state { 1 + self.to.optimizer.state_per_weight() } else { 1 };
        let width = self.to.whole_row_floats() as usize;
        let copy = |old: &[[u8; 4]], new: &mut [f32]| {
            new.iter_mut().zip(old).for_each(|(new, old)| *new = f32::from_le_bytes(*old));
        };
        let ids = Vec::from_iter(rows.ids[positions.clone()].iter().map(|id| u64::from_le_bytes(*id)));
        let mut values = vec![self.to.initial_accumulator; ids.len() * width];
        for ((position, id), new) in positions.zip(&ids).zip(values.chunks_exact_mut(width)) {
            if dim > old_dim {
                initial_row(self.to, *id, &mut new[..dim]);
            }
            let (old_runs, old_rest) = rows.row(position as u32).split_at(runs * old_dim);
            let (new_runs, new_rest) = new.split_at_mut(runs * dim);
            old_runs.chunks(old_dim).zip(new_runs.chunks_mut(dim)).for_each(|(old, new)| copy(old, new));
            if keeps_state {
                copy(old_rest, new_rest);
            }
        }
        (ids, values)
    }
}
