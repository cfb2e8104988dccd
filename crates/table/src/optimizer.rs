//! Applies one gradient to one row, with the same bits on every CPU, and never leaves a value that is not finite.

use crate::Optimizer;
use crate::cpu::vectorized;

/// Squares are summed in this many running sums, whatever the width of the CPU's vectors. Rounding depends
/// on it, so it can never change.
const LANES: usize = 16;

impl Optimizer {
    /// How many floats of state it keeps for a row.
    pub(crate) fn state_floats(&self) -> usize {
        match self {
            Self::Sgd { .. } => 0,
            Self::RowwiseAdagrad { .. } => 1,
        }
    }

    #[inline]
    pub(crate) fn update(&self, weights: &mut [f32], state: &mut f32, gradient: &[[u8; 4]]) {
        vectorized(
            #[inline(always)]
            || update(self, weights, state, gradient),
        );
    }
}

#[inline(always)]
fn update(optimizer: &Optimizer, weights: &mut [f32], state: &mut f32, gradient: &[[u8; 4]]) {
    let rate = match *optimizer {
        Optimizer::Sgd { lr } => lr,
        Optimizer::RowwiseAdagrad { lr, eps } => {
            *state = saturate(*state + sum_of_squares(gradient) / gradient.len() as f32);
            // An infinite rate would turn a gradient of 0 into NaN.
            saturate(lr / (state.sqrt() + eps))
        }
    };
    for (weight, value) in weights.iter_mut().zip(gradient) {
        *weight = saturate(*weight - rate * f32::from_le_bytes(*value));
    }
}

#[inline(always)]
fn sum_of_squares(values: &[[u8; 4]]) -> f32 {
    let square = |value: [u8; 4]| f32::from_le_bytes(value) * f32::from_le_bytes(value);
    let (blocks, rest) = values.as_chunks::<LANES>();
    let mut sums = [0.0; LANES];
    for block in blocks {
        for lane in 0..LANES {
            sums[lane] += square(block[lane]);
        }
    }
    rest.iter().fold(sums.iter().sum(), |sum, value| sum + square(*value))
}

#[inline(always)]
fn saturate(value: f32) -> f32 {
    let value = at_most(value, f32::MAX);
    if value > f32::MIN { value } else { f32::MIN }
}

/// Unlike `f32::min`, this is one instruction, and which of two zeros it returns is defined.
#[inline(always)]
pub(crate) fn at_most(value: f32, limit: f32) -> f32 {
    if value < limit { value } else { limit }
}
