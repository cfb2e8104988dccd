//! The value of a row that was never pushed: a pure function of the table's definition and the row's ID.
//!
//! Such rows are not stored, so these bits are part of the format and can never change. They come from
//! operations that IEEE 754 defines exactly; the platform's `ln` and `sin` differ between machines.

use std::f32::consts::{FRAC_1_SQRT_2, LN_2, PI};

use crate::cpu::vectorized;
use crate::floats::at_most;
use crate::hash::STEP;
use crate::{Init, TableSpec, mix};

/// One draw of 64 bits yields two values. This many draws are made together, to fill a vector.
const DRAWS: usize = 8;

/// Writes the initial value of the row `id` to `out`, which should be `spec.dim` long.
pub fn initial_row(spec: &TableSpec, id: u64, out: &mut [f32]) {
    vectorized(
        #[inline(always)]
        || fill(spec, id, out),
    );
    spec.storage.round(out);
}

#[inline(always)]
fn fill(spec: &TableSpec, id: u64, out: &mut [f32]) {
    // Keyed unlike the row order, in case a table and its cluster have one seed.
    let mut counter = mix(id ^ mix(spec.seed.wrapping_sub(STEP)));
    for out in out.chunks_mut(2 * DRAWS) {
        let (mut lows, mut highs) = ([0; DRAWS], [0; DRAWS]);
        for i in 0..DRAWS {
            counter = counter.wrapping_add(STEP);
            (lows[i], highs[i]) = (mix(counter) as u32, (mix(counter) >> 32) as u32);
        }
        let mut values = [0.0; 2 * DRAWS];
        match spec.init {
            Init::Zeros => {}
            Init::Uniform { low, high } => {
                let scale = |bits| at_most(low + (high - low) * unit(bits), high);
                for i in 0..DRAWS {
                    (values[i], values[DRAWS + i]) = (scale(lows[i]), scale(highs[i]));
                }
            }
            Init::Normal { mean, std } => {
                for i in 0..DRAWS {
                    let (x, y) = normal_pair(lows[i], highs[i]);
                    (values[i], values[DRAWS + i]) = (mean + std * x, mean + std * y);
                }
            }
        }
        match out.first_chunk_mut() {
            Some(whole) => *whole = values,
            None => out.copy_from_slice(&values[..out.len()]),
        }
    }
}

/// Uniform in `0.0..1.0`, from the leading 24 bits.
#[inline(always)]
fn unit(bits: u32) -> f32 {
    (bits >> 8) as f32 / (1 << 24) as f32
}

/// Two independent standard normal values, by the Box-Muller transform. Neither is beyond 5.8.
#[inline(always)]
fn normal_pair(radius_bits: u32, angle_bits: u32) -> (f32, f32) {
    let radius = (-2.0 * ln(1.0 - unit(radius_bits))).sqrt();
    // The series are accurate on half of the circle. A spare bit mirrors it.
    let (sin, cos) = sin_cos((unit(angle_bits) - 0.5) * PI);
    (radius * sin, radius * f32::from_bits(cos.to_bits() ^ angle_bits << 31))
}

/// For a positive, normal `x`: splits off the power of two, and sums the series of `2 atanh` for the rest.
#[inline(always)]
fn ln(x: f32) -> f32 {
    let exponent = (x.to_bits() as i32 - FRAC_1_SQRT_2.to_bits() as i32) >> 23;
    let rest = f32::from_bits((x.to_bits() as i32 - (exponent << 23)) as u32);
    let z = (rest - 1.0) / (rest + 1.0);
    exponent as f32 * LN_2 + z * polynomial(z * z, [2.0 / 9.0, 2.0 / 7.0, 2.0 / 5.0, 2.0 / 3.0, 2.0])
}

/// Taylor series, for `x` within a right angle of 0.
#[inline(always)]
fn sin_cos(x: f32) -> (f32, f32) {
    let sin = [-1.0 / 39_916_800.0, 1.0 / 362_880.0, -1.0 / 5040.0, 1.0 / 120.0, -1.0 / 6.0, 1.0];
    let cos = [-1.0 / 3_628_800.0, 1.0 / 40_320.0, -1.0 / 720.0, 1.0 / 24.0, -1.0 / 2.0, 1.0];
    (x * polynomial(x * x, sin), polynomial(x * x, cos))
}

/// The highest power comes first.
#[inline(always)]
fn polynomial<const N: usize>(x: f32, coefficients: [f32; N]) -> f32 {
    coefficients[1..].iter().fold(coefficients[0], |sum, coefficient| sum * x + coefficient)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Optimizer;

    const UNIFORM: Init = Init::Uniform { low: -1.0, high: 3.0 };
    const NORMAL: Init = Init::Normal { mean: 1.0, std: 2.0 };

    fn rows(init: Init, dim: u32, count: u64, write: fn(&TableSpec, u64, &mut [f32])) -> Vec<f32> {
        let spec = TableSpec::new(dim, Optimizer::Sgd { lr: 1.0 }, init, 42);
        let mut values = vec![f32::NAN; dim as usize * count as usize];
        values.chunks_mut(dim as usize).zip(0..).for_each(|(row, id)| write(&spec, id, row));
        values
    }

    #[test]
    fn the_bits_never_change_with_or_without_wide_vectors() {
        for write in [initial_row, fill] {
            let hash =
                |init| rows(init, 37, 1000, write).iter().fold(0, |sum, v| mix(sum ^ u64::from(v.to_bits())));
            assert_eq!(
                [Init::Zeros, UNIFORM, NORMAL].map(hash),
                [0, 0x67f5_9f31_e779_d85d, 0xe222_41b3_3c82_df98]
            );
        }
    }

    #[test]
    fn values_have_the_moments_of_their_distribution_and_are_uncorrelated() {
        for (init, variance, kurtosis) in [(UNIFORM, 4.0 / 3.0, 1.8), (NORMAL, 4.0, 3.0)] {
            let values = rows(init, 20, 50_000, initial_row);
            let z: Vec<f64> =
                values.iter().map(|value| (f64::from(*value) - 1.0) / f64::sqrt(variance)).collect();
            for (power, expected) in [(1, 0.0), (2, 1.0), (3, 0.0), (4, kurtosis)] {
                let moment = z.iter().map(|z| z.powi(power)).sum::<f64>() / z.len() as f64;
                assert!((moment - expected).abs() < 0.008 * f64::from(power), "{init:?}: {power}: {moment}");
            }
            for lag in [1, DRAWS, 2 * DRAWS, 20] {
                let correlation = z.iter().zip(&z[lag..]).map(|(a, b)| a * b).sum::<f64>() / z.len() as f64;
                assert!(correlation.abs() < 0.005, "{init:?}: {lag}: {correlation}");
            }
        }
    }

    #[test]
    fn the_series_are_accurate() {
        for bits in (0..=u32::MAX).step_by(65_537) {
            let (x, angle) = (1.0 - unit(bits), (unit(bits) - 0.5) * PI);
            assert!(ln(x) <= 0.0 && (ln(x) - x.ln()).abs() < 2e-6, "{x}");
            let (sin, cos) = sin_cos(angle);
            assert!((sin - angle.sin()).abs() < 1e-6 && (cos - angle.cos()).abs() < 1e-6, "{angle}");
        }
    }
}
