//! The forms in which a table's pulled rows and pushed gradients travel, and its gradients lie in the log.
//!
//! Rows are stored and updated with a precision of their own, so steps too small for the wire still add up. Unpacking
//! is exact or one multiplication, and so the same on every CPU. What is finite stays finite both ways. A packed
//! row is a whole number of 4-byte *words*, padded with zeros, so a batch is laid out alike in every form.

use bytemuck::cast_slice;
use serde::{Deserialize, Serialize};

use crate::cpu::vectorized;
use crate::floats::{MAX_BFLOAT16, at_most, nearest_bfloat16, widen_bfloat16};

/// Times any byte, it is finite.
const MAX_STEP: f32 = f32::MAX / 128.0;
/// Adding this rounds a small number to the nearest integer, and leaves that in the low bits of the sum.
const ROUNDER: f32 = (3 << 22) as f32;

/// How many bits a value has on the way. Packing rounds to the nearest, and ties to even.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Wire {
    /// Nothing is lost.
    #[default]
    Float32,
    /// The upper half of a float32. Each value is within 1/256 of itself, however small gradients are.
    Bfloat16,
    /// A float32 step for the row, then a signed byte of steps for each value. Each value is within 1/254 of
    /// the row's largest.
    Int8,
}

impl Wire {
    /// The words that a row of `dim` values takes.
    #[inline(always)]
    pub const fn words(self, dim: u32) -> u32 {
        match self {
            Self::Float32 => dim,
            Self::Bfloat16 => dim.div_ceil(2),
            Self::Int8 => 1 + dim.div_ceil(4),
        }
    }

    /// Appends a row of finite values. Like [`Wire::unpack`], it is made to be inlined into [`vectorized`].
    #[inline(always)]
    pub fn pack(self, row: &[f32], out: &mut Vec<u8>) {
        if self == Self::Float32 {
            return out.extend_from_slice(cast_slice(row));
        }
        let start = out.len();
        out.resize(start + 4 * self.words(row.len() as u32) as usize, 0);
        self.pack_over_zeros(row, &mut out[start..]);
    }

    /// As [`Wire::pack`], into the start of `out`. It leaves the padding as it is.
    #[inline(always)]
    pub(crate) fn pack_over_zeros(self, row: &[f32], out: &mut [u8]) {
        let out = &mut out[..4 * self.words(row.len() as u32) as usize];
        if self == Self::Float32 {
            out.copy_from_slice(cast_slice(row));
        } else if self == Self::Bfloat16 {
            let halves = &mut out.as_chunks_mut().0[..row.len()];
            for at in 0..row.len() {
                halves[at] = nearest_bfloat16(row[at]).to_le_bytes();
            }
        } else {
            let largest = f32::from_bits(row.iter().fold(0, |most, value| value.abs().to_bits().max(most)));
            let step = at_most(largest / 127.0, MAX_STEP).max(f32::MIN_POSITIVE);
            let (scale, (head, bytes)) = (1.0 / step, out.split_at_mut(4));
            head.copy_from_slice(&step.to_le_bytes());
            let bytes = &mut bytes[..row.len()];
            for at in 0..row.len() {
                let steps = (row[at] * scale + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits());
                // CPUs narrow integers with saturation, so this clamp is cheaper than none.
                bytes[at] = steps.cast_signed().clamp(i8::MIN.into(), i8::MAX.into()) as u8;
            }
        }
    }

    /// Sets every element of `row`, from a packed row of as many values.
    #[inline(always)]
    pub fn unpack<T>(self, packed: &[[u8; 4]], row: &mut [T], wrap: impl Fn(f32) -> T) {
        let dim = row.len();
        match self {
            Self::Float32 => {
                let words = &packed[..dim];
                for at in 0..dim {
                    row[at] = wrap(f32::from_le_bytes(words[at]));
                }
            }
            Self::Bfloat16 => {
                let halves = &packed.as_flattened().as_chunks().0[..dim];
                for at in 0..dim {
                    row[at] = wrap(widen_bfloat16(u16::from_le_bytes(halves[at])));
                }
            }
            Self::Int8 => {
                let (step, bytes) = (f32::from_le_bytes(packed[0]), &packed[1..].as_flattened()[..dim]);
                for at in 0..dim {
                    row[at] = wrap(f32::from(bytes[at].cast_signed()) * step);
                }
            }
        }
    }

    /// Whether these rows, of `row_words` each, unpack to finite values.
    pub(crate) fn is_finite(self, rows: &[[u8; 4]], row_words: usize) -> bool {
        // Without an early exit the loops are vectorized.
        let magnitude = |word: &[u8; 4]| u32::from_le_bytes(*word) & !(1 << 31);
        vectorized(
            #[inline(always)]
            || match self {
                Self::Float32 => rows.iter().map(magnitude).fold(0, u32::max) <= f32::MAX.to_bits(),
                Self::Bfloat16 => {
                    let halves = rows.as_flattened().as_chunks().0.iter();
                    let largest = halves.map(|half| u16::from_le_bytes(*half) & !(1 << 15)).fold(0, u16::max);
                    u32::from(largest) << 16 <= MAX_BFLOAT16.to_bits()
                }
                Self::Int8 => {
                    rows.iter().step_by(row_words.max(1)).map(magnitude).fold(0, u32::max)
                        <= MAX_STEP.to_bits()
                }
            },
        )
    }
}

/// What people call it.
impl std::fmt::Display for Wire {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Float32 => "float32",
            Self::Bfloat16 => "bfloat16",
            Self::Int8 => "int8",
        })
    }
}

impl std::str::FromStr for Wire {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::Float32, Self::Bfloat16, Self::Int8].into_iter();
        all.find(|wire| wire.to_string() == text).ok_or("wire must be float32, bfloat16 or int8")
    }
}
