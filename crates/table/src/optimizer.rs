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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::mix;

    fn finite() -> impl Strategy<Value = f32> {
        let any_bits = any::<u32>().prop_map(|bits| saturate(f32::from_bits(bits)));
        prop_oneof![6 => -2.0..2.0f32, 2 => any_bits, 1 => Just(0.0), 1 => Just(f32::MAX), 1 => Just(f32::MIN)]
    }

    fn bits(weights: &[f32], state: f32) -> Vec<u32> {
        weights.iter().chain([&state]).map(|value| value.to_bits()).collect()
    }

    proptest! {
        #[test]
        fn rows_stay_finite_and_are_the_same_with_and_without_wide_vectors(
            row in prop_oneof![vec((finite(), finite()), 1..100), vec((-2.0..2.0f32, -2.0..2.0f32), 1..1025)],
            (lr, eps, state, sgd) in (finite(), finite(), finite(), any::<bool>()),
        ) {
            let (lr, eps) = (lr.abs(), eps.abs().max(f32::from_bits(1)));
            let optimizer = if sgd { Optimizer::Sgd { lr } } else { Optimizer::RowwiseAdagrad { lr, eps } };
            let (weights, gradient): (Vec<_>, Vec<_>) = row.iter().map(|(w, g)| (*w, g.to_le_bytes())).unzip();
            let (mut plain, mut wide) = ((weights.clone(), state.abs()), (weights, state.abs()));
            update(&optimizer, &mut plain.0, &mut plain.1, &gradient);
            optimizer.update(&mut wide.0, &mut wide.1, &gradient);
            prop_assert_eq!(bits(&plain.0, plain.1), bits(&wide.0, wide.1));
            prop_assert!(wide.0.iter().chain([&wide.1]).all(|value| value.is_finite()));
        }
    }

    #[test]
    fn overflow_saturates() {
        let gradient = [f32::MAX, f32::MIN, 0.0].map(f32::to_le_bytes);
        let (mut weights, mut state) = ([1.0; 3], 0.0);
        Optimizer::Sgd { lr: 2.0 }.update(&mut weights, &mut state, &gradient);
        assert_eq!(weights, [f32::MIN, f32::MAX, 1.0]);

        let adagrad = Optimizer::RowwiseAdagrad { lr: 1e30, eps: 1e-30 };
        adagrad.update(&mut weights, &mut state, &[[0; 4]; 3]);
        adagrad.update(&mut weights, &mut state, &gradient);
        assert_eq!((weights, state), ([f32::MIN, f32::MAX, 1.0], f32::MAX));
    }

    /// The expected bits come from the same steps done one float at a time in another language.
    #[test]
    fn the_rounding_of_adagrad_never_changes() {
        let (mut weights, mut state) = ([0.0; 70], 0.0);
        for step in 0..20 {
            let gradient: Vec<_> =
                (0..70).map(|at| (((step * 70 + at) % 97 - 48) as f32 / 7.0).to_le_bytes()).collect();
            Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 }.update(&mut weights, &mut state, &gradient);
        }
        assert_eq!(
            bits(&weights, state).into_iter().fold(0, |sum, bits| mix(sum ^ u64::from(bits))),
            0x444e_ca11_b8f8_a1a0
        );
    }
}
