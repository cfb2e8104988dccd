//! Applies one gradient to one row, with the same bits on every CPU, and never leaves a value that is not finite.
//!
//! Each optimizer's rule is a type, so that a loop over rows is compiled for it. Logs are replayed by later releases, so
//! no rule's rounding can ever change.

use crate::cpu::add_lanes;
use crate::floats::at_most;
use crate::{Optimizer, TableSpec};

/// Squares are summed in this many running sums, whatever the width of the CPU's vectors. Rounding depends
/// on it, so it can never change.
const LANES: usize = 16;

/// Evaluates `work` with the optimizer's [`Rule`], for a section with this factor, that does or does not refit the state.
macro_rules! with_rule {
    ($optimizer:expr, $factor:expr, $refits_state:expr, |$rule:ident| $work:expr) => {{
        use $crate::Optimizer;
        use $crate::optimizer::{Adagrad, Adam, Ftrl, RowwiseAdagrad, Sgd, scheduled};
        let (factor, refits_state) = ($factor, $refits_state);
        match $optimizer {
            Optimizer::Sgd { lr } => {
                let $rule = Sgd { lr: scheduled(lr, factor) };
                $work
            }
            Optimizer::RowwiseAdagrad { lr, eps } => {
                let $rule = RowwiseAdagrad { lr: scheduled(lr, factor), eps };
                $work
            }
            Optimizer::Adagrad { lr, eps, decay } => {
                let $rule = Adagrad { lr: scheduled(lr, factor), eps, decay };
                $work
            }
            Optimizer::Adam { lr, beta1, beta2, eps } => {
                let $rule = Adam { lr: scheduled(lr, factor), beta1, beta2, eps };
                $work
            }
            Optimizer::Ftrl { lr, beta, l1, l2 } => {
                let $rule = Ftrl { lr, factor, beta, l1, l2, refits_state };
                $work
            }
        }
    }};
}
pub(crate) use with_rule;

impl Optimizer {
    /// How many floats of state it keeps for each weight. The last of them is a sum of squares.
    pub(crate) fn state_per_weight(&self) -> usize {
        with_rule!(*self, 1.0, false, |rule| rule.state_per_weight())
    }

    /// How many it keeps for the row as a whole.
    pub(crate) fn state_per_row(&self) -> usize {
        matches!(self, Self::RowwiseAdagrad { .. } | Self::Adam { .. }).into()
    }
}

/// An optimizer, with all that is the same for the rows of one section.
pub(crate) trait Rule: Copy {
    /// What is the same for the weights of one row.
    type Step: Copy + Default;
    /// See [`Optimizer::state_per_weight`].
    const STATE_PER_WEIGHT: usize = 0;

    fn state_per_weight(self) -> usize {
        Self::STATE_PER_WEIGHT
    }

    /// Advances the row's own state. That needs no weights.
    #[inline(always)]
    fn advance(self, _state: &mut f32, _gradient: &[[u8; 4]]) {}

    /// From the state that has been advanced.
    #[inline(always)]
    fn step(self, _state: f32) -> Self::Step {
        Self::Step::default()
    }

    /// `columns` has a run like the weights for each float of their state. The gradient is as long as the weights.
    fn take(self, step: Self::Step, weights: &mut [f32], columns: &mut [f32], gradient: &[[u8; 4]]);
}

#[derive(Clone, Copy)]
pub(crate) struct Sgd {
    pub(crate) lr: f32,
}

impl Rule for Sgd {
    type Step = ();

    #[inline(always)]
    fn take(self, (): (), weights: &mut [f32], _: &mut [f32], gradient: &[[u8; 4]]) {
        for at in 0..weights.len() {
            weights[at] = saturate(weights[at] - self.lr * f32::from_le_bytes(gradient[at]));
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct RowwiseAdagrad {
    pub(crate) lr: f32,
    pub(crate) eps: f32,
}

impl Rule for RowwiseAdagrad {
    type Step = f32;

    #[inline(always)]
    fn advance(self, state: &mut f32, gradient: &[[u8; 4]]) {
        *state = saturate(*state + sum_of_squares(gradient) / gradient.len() as f32);
    }

    #[inline(always)]
    fn step(self, state: f32) -> f32 {
        // An infinite rate would turn a gradient of 0 into NaN.
        saturate(self.lr / (state.sqrt() + self.eps))
    }

    #[inline(always)]
    fn take(self, lr: f32, weights: &mut [f32], columns: &mut [f32], gradient: &[[u8; 4]]) {
        Sgd { lr }.take((), weights, columns, gradient);
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Adagrad {
    pub(crate) lr: f32,
    pub(crate) eps: f32,
    pub(crate) decay: f32,
}

impl Rule for Adagrad {
    type Step = ();
    const STATE_PER_WEIGHT: usize = 1;

    #[inline(always)]
    fn take(self, (): (), weights: &mut [f32], columns: &mut [f32], gradient: &[[u8; 4]]) {
        let (Self { lr, eps, decay }, squares) = (self, &mut columns[..weights.len()]);
        for at in 0..weights.len() {
            let (w, g, s) = (&mut weights[at], f32::from_le_bytes(gradient[at]), &mut squares[at]);
            *s = saturate(decay * *s + g * g);
            *w = saturate(*w - lr * saturate(g / (s.sqrt() + eps)));
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Adam {
    pub(crate) lr: f32,
    pub(crate) beta1: f32,
    pub(crate) beta2: f32,
    pub(crate) eps: f32,
}

impl Rule for Adam {
    type Step = (f32, f32);
    const STATE_PER_WEIGHT: usize = 2;

    #[inline(always)]
    fn advance(self, state: &mut f32, _: &[[u8; 4]]) {
        // The count stops at 2^24, long after the corrections have faded.
        *state += 1.0;
    }

    #[inline(always)]
    fn step(self, state: f32) -> (f32, f32) {
        let Self { lr, beta1, beta2, .. } = self;
        let rate = saturate(lr / one_minus_power(beta1, state as u32));
        (rate, 1.0 / one_minus_power(beta2, state as u32).sqrt())
    }

    #[inline(always)]
    fn take(self, (rate, scale): (f32, f32), weights: &mut [f32], columns: &mut [f32], gradient: &[[u8; 4]]) {
        let (Self { beta1, beta2, eps, .. }, dim) = (self, weights.len());
        let (means, squares) = columns[..2 * dim].split_at_mut(dim);
        for at in 0..dim {
            let (w, m, v) = (&mut weights[at], &mut means[at], &mut squares[at]);
            let g = f32::from_le_bytes(gradient[at]);
            *m = saturate(beta1 * *m + (1.0 - beta1) * g);
            *v = saturate(beta2 * *v + (1.0 - beta2) * g * g);
            *w = saturate(*w - rate * saturate(*m / (v.sqrt() * scale + eps)));
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Ftrl {
    /// Its weights are proportional to its rate. So the factor scales what this step adds, and not all steps so far.
    pub(crate) lr: f32,
    pub(crate) factor: f32,
    pub(crate) beta: f32,
    pub(crate) l1: f32,
    pub(crate) l2: f32,
    pub(crate) refits_state: bool,
}

impl Ftrl {
    /// FTRL solves each weight anew from `z` and `n`, and so would forget one that was assigned, is initial, or was reached at another
    /// rate. This gives such a weight the `z` of which it is the solution. A state that fits already keeps its bits.
    #[inline(always)]
    fn refit(self, weights: &[f32], sums: &mut [f32], squares: &[f32]) {
        let Self { lr, beta, l1, l2, .. } = self;
        for at in 0..weights.len() {
            let (w, z, curvature) = (weights[at], &mut sums[at], (beta + squares[at].sqrt()) / lr + l2);
            // Zero is the solution of every `z` up to `l1`, so it gets the nearest.
            let fitting = if w == 0.0 { l1.copysign(*z) } else { -saturate(w * curvature + l1.copysign(w)) };
            *z = if w == ftrl_weight(*z, curvature, l1) { *z } else { fitting };
        }
    }
}

impl Rule for Ftrl {
    type Step = ();
    const STATE_PER_WEIGHT: usize = 2;

    #[inline(always)]
    fn take(self, (): (), weights: &mut [f32], columns: &mut [f32], gradient: &[[u8; 4]]) {
        let (Self { lr, factor, beta, l1, l2, refits_state }, dim) = (self, weights.len());
        let (sums, squares) = columns[..2 * dim].split_at_mut(dim);
        if refits_state {
            self.refit(weights, sums, squares);
        }
        // Even without a step, its weights would be solved anew from its sums.
        if factor == 0.0 {
            return;
        }
        for at in 0..dim {
            let (w, z, n) = (&mut weights[at], &mut sums[at], &mut squares[at]);
            let (g, old_root) = (f32::from_le_bytes(gradient[at]), n.sqrt());
            *n = saturate(*n + g * g);
            *z = saturate(*z + saturate(factor * g) - saturate((n.sqrt() - old_root) / lr) * *w);
            *w = ftrl_weight(*z, (beta + n.sqrt()) / lr + l2, l1);
        }
    }
}

/// What comes before the rule: clipping, and then both kinds of weight decay.
#[derive(Clone, Copy)]
pub(crate) struct Regularizer {
    limit: f32,
    decay: f32,
    /// The part of a weight that decoupled decay takes off.
    shrinkage: f32,
}

impl Regularizer {
    /// `None` for a table that has none of them.
    #[inline(always)]
    pub(crate) fn of(spec: &TableSpec, factor: f32) -> Option<Self> {
        let (limit, decay) = (spec.max_gradient.unwrap_or(f32::MAX), spec.weight_decay);
        let shrinkage = saturate(scheduled(spec.optimizer.lr(), factor) * spec.decoupled_weight_decay);
        (spec.max_gradient.is_some() || decay != 0.0 || shrinkage != 0.0).then_some(Self {
            limit,
            decay,
            shrinkage,
        })
    }

    /// Writes the gradient that the rule is to get, and shrinks the weights. All three are equally long.
    #[inline(always)]
    pub(crate) fn apply(self, weights: &mut [f32], gradient: &[[u8; 4]], out: &mut [[u8; 4]]) {
        let Self { limit, decay, shrinkage } = self;
        for at in 0..weights.len() {
            let clipped = -at_most(-at_most(f32::from_le_bytes(gradient[at]), limit), limit);
            out[at] = saturate(clipped + decay * weights[at]).to_le_bytes();
        }
        // Even a shrinkage of 0 would change the sign of a weight of -0.
        if shrinkage != 0.0 {
            for weight in weights {
                *weight = saturate(*weight - shrinkage * *weight);
            }
        }
    }
}

/// The learning rate where a schedule stands.
#[inline(always)]
pub(crate) fn scheduled(lr: f32, factor: f32) -> f32 {
    saturate(lr * factor)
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
    rest.iter().fold(add_lanes(sums), |sum, value| sum + square(*value))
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

    impl Optimizer {
        #[inline(always)]
        #[allow(clippy::unit_arg)]
        fn update(
            self,
            weights: &mut [f32],
            columns: &mut [f32],
            state: &mut f32,
            gradient: &[[u8; 4]],
            factor: f32,
        ) {
            with_rule!(self, factor, true, |rule| {
                rule.advance(state, gradient);
                rule.take(rule.step(*state), weights, columns, gradient)
            });
        }
    }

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
            optimizer.update(weights, columns, &mut plain.1, &gradient, factor);
            let (weights, columns) = wide.0.split_at_mut(row.len());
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
