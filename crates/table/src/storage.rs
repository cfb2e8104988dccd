//! The forms in which a table's weights are stored. Arithmetic is float32 in any case.
//!
//! A float16 weight is widened, updated, and rounded up or down at random, with odds that make the expected result
//! exact. So steps far smaller than the distance between two float16 values still add up. The random bits are a
//! function of the entry's index and the row's ID, and the conversions use no instruction that CPUs may lack or
//! differ in, so replicas stay identical.

use bytemuck::{cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};

use crate::floats::at_most;
use crate::hash::STEP;
use crate::mix;

const MAX_FLOAT16: f32 = 65504.0;
/// Below this, float16 values are evenly spaced.
const MIN_NORMAL: f32 = 1.0 / (1 << 14) as f32;
/// The bits of a float32's fraction that a float16 lacks.
const DROPPED_BITS: u32 = 13;
/// The difference of the two exponents' biases, in the place of a float16's exponent.
const REBIAS: u32 = (127 - 15) << 10;
const MIN_NORMAL_BITS: u32 = 1 << 10;
const SIGN: u32 = 1 << 15;

/// How many bits a weight has in memory, in checkpoints and in copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Storage {
    /// Nothing is lost.
    #[default]
    Float32,
    /// IEEE 754's half precision: 11 significant bits, up to 65,504, beyond which a weight saturates.
    Float16,
}

impl Storage {
    /// The 4-byte words that the weights of a row take.
    #[inline(always)]
    pub(crate) const fn words(self, dim: usize) -> usize {
        match self {
            Self::Float32 => dim,
            Self::Float16 => dim.div_ceil(2),
        }
    }

    /// The weights at the start of a record, in `buffer` unless they are stored as float32.
    #[inline(always)]
    pub(crate) fn read<'a>(self, record: &'a [f32], dim: usize, buffer: &'a mut Vec<f32>) -> &'a [f32] {
        buffer.resize(dim, 0.0);
        self.read_into(record, buffer)
    }

    /// As [`Storage::read`], with a buffer that is as long as a row.
    #[inline(always)]
    pub(crate) fn read_into<'a>(self, record: &'a [f32], buffer: &'a mut [f32]) -> &'a [f32] {
        match self {
            Self::Float32 => &record[..buffer.len()],
            Self::Float16 => widen_row(record, buffer),
        }
    }

    /// Sets the weights at the start of a record to the nearest that it can hold.
    pub(crate) fn write(self, weights: &[[u8; 4]], record: &mut [f32]) {
        match self {
            Self::Float32 => cast_slice_mut(&mut record[..weights.len()]).copy_from_slice(weights),
            Self::Float16 => {
                let pairs = cast_slice_mut::<_, u16>(record).iter_mut().zip(weights);
                pairs.for_each(|(half, weight)| *half = nearest(f32::from_le_bytes(*weight)));
            }
        }
    }

    /// Rounds as [`Storage::write`] does.
    pub(crate) fn round(self, weights: &mut [f32]) {
        if self == Self::Float16 {
            weights.iter_mut().for_each(|weight| *weight = widen(nearest(*weight)));
        }
    }

    /// Whether none of these stored weights is NaN or infinite.
    pub(crate) fn is_finite(self, words: &[[u8; 4]]) -> bool {
        // Without an early exit the loops are vectorized.
        match self {
            Self::Float32 => words.iter().fold(true, |all, word| all & f32::from_le_bytes(*word).is_finite()),
            Self::Float16 => {
                let halves = words.as_flattened().as_chunks().0.iter();
                halves.fold(true, |all, half| all & (u16::from_le_bytes(*half) & 0x7c00 != 0x7c00))
            }
        }
    }
}

/// What people call it.
impl std::fmt::Display for Storage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Float32 => "float32",
            Self::Float16 => "float16",
        })
    }
}

impl std::str::FromStr for Storage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::Float32, Self::Float16].into_iter();
        all.find(|storage| storage.to_string() == text).ok_or("storage must be float32 or float16")
    }
}

/// The float16 weights at the start of a record, exactly.
#[inline(always)]
pub(crate) fn widen_row<'a>(record: &[f32], weights: &'a mut [f32]) -> &'a mut [f32] {
    let halves = &cast_slice::<_, u16>(record)[..weights.len()];
    for column in 0..weights.len() {
        weights[column] = widen(halves[column]);
    }
    weights
}

/// The random bits with which the log's entry `index` rounds the values of the row `id`.
///
/// A log is replayed by later programs too, so the choice of bits can never change.
#[derive(Clone, Copy)]
pub(crate) struct Noise {
    first: u32,
    step: u32,
}

impl Noise {
    #[inline(always)]
    pub(crate) fn new(index: u64, id: u64) -> Self {
        let key = mix(mix(id).wrapping_add(index.wrapping_mul(STEP)));
        Self { first: key as u32, step: (key >> 32) as u32 | 1 }
    }

    /// For the values that come after so many.
    #[inline(always)]
    pub(crate) fn after(self, values: usize) -> Self {
        Self { first: self.first.wrapping_add(self.step.wrapping_mul(values as u32)), ..self }
    }

    #[inline(always)]
    pub(crate) fn bits(self, at: usize, count: u32) -> u32 {
        let counter = self.after(at).first;
        (counter ^ counter >> 16).wrapping_mul(0x7feb_352d) >> (u32::BITS - count)
    }
}

/// Stores weights as float16, rounding each at random.
#[inline(always)]
pub(crate) fn narrow_row(weights: &[f32], record: &mut [f32], noise: Noise) {
    let halves = &mut cast_slice_mut::<_, u16>(record)[..weights.len()];
    for column in 0..weights.len() {
        halves[column] = round_with(weights[column], noise.bits(column, DROPPED_BITS));
    }
}

/// No step makes a subnormal float32, which some CPUs take a hundred times as long over.
#[inline(always)]
fn widen(half: u16) -> f32 {
    let (sign, size) = (u32::from(half) & SIGN, u32::from(half) & !SIGN);
    let normal = f32::from_bits((size + REBIAS) << DROPPED_BITS);
    let small = size.cast_signed() as f32 * (MIN_NORMAL / MIN_NORMAL_BITS as f32);
    f32::from_bits(if size < MIN_NORMAL_BITS { small } else { normal }.to_bits() | sign << 16)
}

/// Adds `noise` to the bits that are dropped, and cuts them off.
#[inline(always)]
fn round_with(value: f32, noise: u32) -> u16 {
    let size = at_most(value.abs(), MAX_FLOAT16);
    // Raised by the least normal value, a small one has the same spacing and the same bits to drop.
    let (raise, lower) = if size < MIN_NORMAL { (MIN_NORMAL, MIN_NORMAL_BITS) } else { (0.0, 0) };
    let bits = (((size + raise).to_bits() + noise) >> DROPPED_BITS) - REBIAS - lower;
    (bits | value.to_bits() >> 16 & SIGN) as u16
}

/// Ties go to the even one.
#[inline(always)]
fn nearest(value: f32) -> u16 {
    // Next to a half, float32 is spaced as the small float16 values are, so the addition does the rounding.
    let value = if value.abs() < MIN_NORMAL { (value.abs() + 0.5 - 0.5).copysign(value) } else { value };
    round_with(value, (1 << (DROPPED_BITS - 1)) - 1 + (value.to_bits() >> DROPPED_BITS & 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cpu::vectorized;

    const MAX_NOISE: u32 = (1 << DROPPED_BITS) - 1;

    #[test]
    fn every_float16_widens_exactly_and_comes_back_whatever_the_noise() {
        for half in (0..=u16::MAX).filter(|half| half & 0x7c00 != 0x7c00) {
            let (exponent, fraction) = (i32::from(half >> 10 & 31), f64::from(half & 1023));
            let size = (fraction + if exponent > 0 { 1024.0 } else { 0.0 }) * 2f64.powi(exponent.max(1) - 25);
            let value = widen(half);
            assert_eq!((f64::from(value.abs()), value.is_sign_negative()), (size, half >> 15 == 1));
            assert_eq!([nearest(value), round_with(value, 0), round_with(value, MAX_NOISE)], [half; 3]);
        }
    }

    #[test]
    fn the_nearest_is_nearest_with_ties_to_even_and_saturates() {
        for lower in 0..0x7bff {
            let middle = widen(lower).midpoint(widen(lower + 1));
            let around = [middle.next_down(), middle, middle.next_up()];
            assert_eq!(around.map(nearest), [lower, lower + (lower & 1), lower + 1]);
        }
        assert_eq!([f32::MAX, -70_000.0].map(|value| widen(nearest(value))), [MAX_FLOAT16, -MAX_FLOAT16]);
        assert_eq!(widen(round_with(f32::MAX, MAX_NOISE)), MAX_FLOAT16);
    }

    #[test]
    fn over_all_noise_the_mean_is_the_value() {
        for value in [1.000_123, -0.3, 2047.9, 65_500.0, 6.1e-5, 6.2e-5, -1e-6, 1e-8] {
            let sum: f64 = (0..=MAX_NOISE).map(|noise| f64::from(widen(round_with(value, noise)))).sum();
            let error = sum / f64::from(MAX_NOISE + 1) - f64::from(value);
            assert!(error.abs() <= 2f64.powi(-38), "{value}: {error}");
        }
    }

    #[test]
    fn the_random_bits_never_change_with_or_without_wide_vectors() {
        let weights: Vec<f32> = (0..71).map(|at| (at as f32 - 30.3) / (1 << (at % 25)) as f32).collect();
        let (mut plain, mut wide, mut hash) = ([0.0; 36], [0.0; 36], 0);
        for index in 0..100 {
            narrow_row(&weights, &mut plain, Noise::new(index, index % 3));
            vectorized(
                #[inline(always)]
                || narrow_row(&weights, &mut wide, Noise::new(index, index % 3)),
            );
            assert_eq!(plain.map(f32::to_bits), wide.map(f32::to_bits));
            hash = plain.iter().fold(hash, |hash, word| mix(hash ^ u64::from(word.to_bits())));
        }
        assert_eq!(hash, 0xedc9_2745_3306_d7ca);
    }
}
