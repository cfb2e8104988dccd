//! The value of a row that was never pushed: a pure function of the table's definition and the row's ID.
//!
//! Such rows are not stored, so these bits are part of the format and can never change. They come from
//! operations that IEEE 754 defines exactly; the platform's `ln` and `sin` differ between machines.

use std::array::from_fn;
use std::f32::consts::{FRAC_1_SQRT_2, LN_2, PI};

use crate::cpu::vectorized;
use crate::hash::STEP;
use crate::optimizer::at_most;
use crate::{Init, TableSpec, mix};

/// One draw of 64 bits yields two values. This many draws are made together, to fill a vector.
const DRAWS: usize = 8;

/// Writes the initial value of the row `id` to `out`, which should be `spec.dim` long.
pub fn initial_row(spec: &TableSpec, id: u64, out: &mut [f32]) {
    vectorized(
        #[inline(always)]
        || fill(spec, id, out),
    );
}

#[inline(always)]
fn fill(spec: &TableSpec, id: u64, out: &mut [f32]) {
    // Keyed unlike the row order, in case a table and its cluster have one seed.
    let mut counter = mix(id ^ mix(spec.seed.wrapping_sub(STEP)));
    for out in out.chunks_mut(2 * DRAWS) {
        let draws: [u64; DRAWS] = from_fn(|_| {
            counter = counter.wrapping_add(STEP);
            mix(counter)
        });
        let (lows, highs) = (draws.map(|draw| draw as u32), draws.map(|draw| (draw >> 32) as u32));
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
