//! Applies one gradient to one row, with the same bits on every CPU, and never leaves a value that is not finite.

use crate::floats::at_most;
use crate::{Optimizer, TableSpec};

/// Squares are summed in this many running sums, whatever the width of the CPU's vectors. Rounding depends
/// on it, so it can never change.
const LANES: usize = 16;

impl Optimizer {
    /// How many floats of state it keeps for each weight. The last of them is a sum of squares.
    pub(crate) fn state_per_weight(&self) -> usize {
        match self {
            Self::Sgd { .. } | Self::RowwiseAdagrad { .. } => 0,
            Self::Adagrad { .. } => 1,
            Self::Adam { .. } | Self::Ftrl { .. } => 2,
        }
    }

    /// How many it keeps for the row as a whole.
    pub(crate) fn state_per_row(&self) -> usize {
        matches!(self, Self::RowwiseAdagrad { .. } | Self::Adam { .. }).into()
    }

    /// FTRL solves each weight anew from `z` and `n`, and so would forget one that was assigned, is initial, or was reached at another
    /// rate. This gives such a weight the `z` of which it is the solution. A state that fits already keeps its bits.
    pub(crate) fn refit_state(&self, weights: &[f32], columns: &mut [f32]) {
        let Self::Ftrl { lr, beta, l1, l2 } = *self else { return };
        let (sums, squares) = columns.split_at_mut(weights.len());
        for ((w, z), n) in weights.iter().zip(sums).zip(squares) {
            let curvature = (beta + n.sqrt()) / lr + l2;
            // Zero is the solution of every `z` up to `l1`, so it gets the nearest.
            let fitting =
                if *w == 0.0 { l1.copysign(*z) } else { -saturate(w * curvature + l1.copysign(*w)) };
            *z = if *w == ftrl_weight(*z, curvature, l1) { *z } else { fitting };
        }
    }

    /// `columns` has a run like the weights for each float of their state. The learning rate is multiplied by `factor`.
    #[inline(always)]
    pub(crate) fn update(
        &self,
        weights: &mut [f32],
        columns: &mut [f32],
        state: &mut f32,
        gradient: &[[u8; 4]],
        factor: f32,
    ) {
        update(self, weights, columns, state, gradient, factor);
    }
}

/// The gradient after clipping and then weight decay, in `buffer` if the table has either.
#[inline(always)]
pub(crate) fn regularize<'a>(
    spec: &TableSpec,
    weights: &[f32],
    gradient: &'a [[u8; 4]],
    buffer: &'a mut Vec<[u8; 4]>,
) -> &'a [[u8; 4]] {
    if spec.max_gradient.is_none() && spec.weight_decay == 0.0 {
        return gradient;
    }
    let (limit, decay) = (spec.max_gradient.unwrap_or(f32::MAX), spec.weight_decay);
    buffer.clear();
    buffer.extend(gradient.iter().zip(weights).map(|(value, weight)| {
        let clipped = -at_most(-at_most(f32::from_le_bytes(*value), limit), limit);
        saturate(clipped + decay * weight).to_le_bytes()
    }));
    buffer
}

#[inline(always)]
fn update(
    optimizer: &Optimizer,
    weights: &mut [f32],
    columns: &mut [f32],
    state: &mut f32,
    gradient: &[[u8; 4]],
    factor: f32,
) {
    let (dim, g) = (gradient.len(), |at: usize| f32::from_le_bytes(gradient[at]));
    let weights = &mut weights[..dim];
    let lr = saturate(optimizer.lr() * factor);
    let rate = match *optimizer {
        Optimizer::Sgd { .. } => lr,
        Optimizer::RowwiseAdagrad { eps, .. } => {
            *state = saturate(*state + sum_of_squares(gradient) / gradient.len() as f32);
            // An infinite rate would turn a gradient of 0 into NaN.
            saturate(lr / (state.sqrt() + eps))
        }
        Optimizer::Adagrad { eps, decay, .. } => {
            let squares = &mut columns[..dim];
            for at in 0..dim {
                let (w, g, s) = (&mut weights[at], g(at), &mut squares[at]);
                *s = saturate(decay * *s + g * g);
                *w = saturate(*w - lr * saturate(g / (s.sqrt() + eps)));
            }
            return;
        }
        Optimizer::Adam { beta1, beta2, eps, .. } => {
            // The count stops at 2^24, long after the corrections have faded.
            *state += 1.0;
            let rate = saturate(lr / one_minus_power(beta1, *state as u32));
            let scale = 1.0 / one_minus_power(beta2, *state as u32).sqrt();
            let (means, squares) = columns[..2 * dim].split_at_mut(dim);
            for at in 0..dim {
                let (w, g, m, v) = (&mut weights[at], g(at), &mut means[at], &mut squares[at]);
                *m = saturate(beta1 * *m + (1.0 - beta1) * g);
                *v = saturate(beta2 * *v + (1.0 - beta2) * g * g);
                *w = saturate(*w - rate * saturate(*m / (v.sqrt() * scale + eps)));
            }
            return;
        }
        // Even without a step, its weights would be solved anew from its sums.
        Optimizer::Ftrl { .. } if factor == 0.0 => return,
        // Its weights are proportional to its rate. So the factor scales what this step adds, and not all steps so far.
        Optimizer::Ftrl { lr, beta, l1, l2 } => {
            let (sums, squares) = columns[..2 * dim].split_at_mut(dim);
            for at in 0..dim {
                let (w, g, z, n) = (&mut weights[at], g(at), &mut sums[at], &mut squares[at]);
                let old_root = n.sqrt();
                *n = saturate(*n + g * g);
                *z = saturate(*z + saturate(factor * g) - saturate((n.sqrt() - old_root) / lr) * *w);
                *w = ftrl_weight(*z, (beta + n.sqrt()) / lr + l2, l1);
            }
            return;
        }
    };
    for at in 0..dim {
        let (w, g) = (&mut weights[at], g(at));
        *w = saturate(*w - rate * g);
    }
}

#[inline(always)]
fn ftrl_weight(z: f32, curvature: f32, l1: f32) -> f32 {
    let solution = saturate((l1.copysign(z) - z) / curvature);
    if z.abs() <= l1 { 0.0 } else { solution }
}

/// By squaring, because `powi` may round differently from one platform to the next.
#[inline(always)]
fn one_minus_power(base: f32, mut exponent: u32) -> f32 {
    let (mut power, mut square) = (1.0, f64::from(base));
    while exponent > 0 {
        power *= if exponent & 1 == 1 { square } else { 1.0 };
        (square, exponent) = (square * square, exponent >> 1);
    }
    (1.0 - power) as f32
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
    // A compiler that sees how the lanes are added up computes them two at a time.
    let mut sums = std::hint::black_box(sums);
    // In pairs, since a chain of fifteen additions would take longer than the rest of the update.
    for half in [8, 4, 2, 1] {
        for lane in 0..half {
            sums[lane] += sums[lane + half];
        }
    }
    rest.iter().fold(sums[0], |sum, value| sum + square(*value))
}

#[inline(always)]
fn saturate(value: f32) -> f32 {
    let value = at_most(value, f32::MAX);
    if value > f32::MIN { value } else { f32::MIN }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::cpu::vectorized;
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
            (lr, eps, state, which) in (finite(), finite(), finite(), 0..5usize),
            factor in prop_oneof![Just(1.0), finite().prop_map(f32::abs)],
            (first, second) in (vec(finite(), 1024), vec(finite(), 1024)),
        ) {
            let (lr, eps) = (lr.abs(), eps.abs().max(f32::from_bits(1)));
            let optimizer = [
                Optimizer::Sgd { lr },
                Optimizer::RowwiseAdagrad { lr, eps },
                Optimizer::Adagrad { lr, eps, decay: 0.9 },
                Optimizer::Adam { lr, beta1: 0.9, beta2: 0.999, eps },
                Optimizer::Ftrl { lr: eps, beta: lr, l1: 0.1, l2: 0.0 },
            ][which];
            let (mut weights, gradient): (Vec<_>, Vec<_>) = row.iter().map(|(w, g)| (*w, g.to_le_bytes())).unzip();
            weights.extend(first.iter().take(if optimizer.state_per_weight() == 2 { row.len() } else { 0 }));
            weights.extend(second[..row.len()].iter().map(|square| square.abs()));
            let (mut plain, mut wide) = ((weights.clone(), state.abs()), (weights, state.abs()));
            let (weights, columns) = plain.0.split_at_mut(row.len());
            optimizer.refit_state(weights, columns);
            update(&optimizer, weights, columns, &mut plain.1, &gradient, factor);
            let (weights, columns) = wide.0.split_at_mut(row.len());
            vectorized(#[inline(always)] || optimizer.refit_state(weights, columns));
            vectorized(#[inline(always)] || optimizer.update(weights, columns, &mut wide.1, &gradient, factor));
            prop_assert_eq!(bits(&plain.0, plain.1), bits(&wide.0, wide.1));
            prop_assert!(wide.0.iter().chain([&wide.1]).all(|value| value.is_finite()));
        }
    }

    #[test]
    fn a_factor_scales_its_own_step_and_no_other() {
        for optimizer in [
            Optimizer::Sgd { lr: 0.5 },
            Optimizer::RowwiseAdagrad { lr: 0.5, eps: 1e-8 },
            Optimizer::Adagrad { lr: 0.5, eps: 1e-8, decay: 0.9 },
            Optimizer::Adam { lr: 0.5, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
            Optimizer::Ftrl { lr: 0.5, beta: 1.0, l1: 0.1, l2: 0.1 },
        ] {
            let second_step = |factor| {
                let (mut weight, mut columns, mut state) = ([0.0], [0.0; 2], 0.0);
                optimizer.update(&mut weight, &mut columns, &mut state, &[3f32.to_le_bytes()], 1.0);
                let before = weight[0];
                optimizer.update(&mut weight, &mut columns, &mut state, &[2f32.to_le_bytes()], factor);
                weight[0] - before
            };
            for factor in [0.0, 0.01, 4.0] {
                assert!((second_step(factor) - factor * second_step(1.0)).abs() < 1e-6, "{optimizer:?}");
            }
        }
    }

    #[test]
    fn overflow_saturates() {
        let gradient = [f32::MAX, f32::MIN, 0.0].map(f32::to_le_bytes);
        let (mut weights, mut state) = ([1.0; 3], 0.0);
        Optimizer::Sgd { lr: 2.0 }.update(&mut weights, &mut [], &mut state, &gradient, 1.0);
        assert_eq!(weights, [f32::MIN, f32::MAX, 1.0]);

        let adagrad = Optimizer::RowwiseAdagrad { lr: 1e30, eps: 1e-30 };
        adagrad.update(&mut weights, &mut [], &mut state, &[[0; 4]; 3], 1.0);
        adagrad.update(&mut weights, &mut [], &mut state, &gradient, 1.0);
        assert_eq!((weights, state), ([f32::MIN, f32::MAX, 1.0], f32::MAX));
    }

    /// The expected bits come from the same steps done one float at a time in another language.
    #[test]
    fn the_rounding_of_adagrad_never_changes() {
        let (mut weights, mut state) = ([0.0; 70], 0.0);
        for step in 0..20 {
            let gradient: Vec<_> =
                (0..70).map(|at| (((step * 70 + at) % 97 - 48) as f32 / 7.0).to_le_bytes()).collect();
            Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 }.update(
                &mut weights,
                &mut [],
                &mut state,
                &gradient,
                1.0,
            );
        }
        assert_eq!(
            bits(&weights, state).into_iter().fold(0, |sum, bits| mix(sum ^ u64::from(bits))),
            0x444e_ca11_b8f8_a1a0
        );
    }
}
