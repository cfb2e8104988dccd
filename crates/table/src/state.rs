//! The forms in which the optimizer's state for each weight is stored. What it keeps for a whole row is float32 in any case.
//!
//! Bfloat16 has float32's range, so no sum of squares underflows or overflows sooner. But it has only 8 significant bits, and
//! rounded to the nearest, a sum would stop growing after 256 like terms. So updates round it at random, as they do
//! [float16 weights](crate::storage). The expected value is then exact, and a sum strays by about 5%, however long it runs.

use bytemuck::{cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};

use crate::floats::{nearest_bfloat16, round_bfloat16, widen_bfloat16};
use crate::storage::Noise;

/// How many bits such a value has in memory, in checkpoints and in copies. Clients get and give it as float32.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StateStorage {
    /// Nothing is lost.
    #[default]
    Float32,
    /// The upper half of a float32.
    Bfloat16,
}

impl StateStorage {
    #[inline(always)]
    pub(crate) fn is_float32(&self) -> bool {
        *self == Self::Float32
    }

    /// The 4-byte words that so many values take.
    #[inline(always)]
    pub(crate) const fn words(self, floats: usize) -> usize {
        match self {
            Self::Float32 => floats,
            Self::Bfloat16 => floats.div_ceil(2),
        }
    }

    /// Exactly the first `floats` stored values, in `buffer` unless they are float32.
    pub(crate) fn read<'a>(self, stored: &'a [u8], floats: usize, buffer: &'a mut Vec<f32>) -> &'a [[u8; 4]] {
        if self.is_float32() {
            return &stored.as_chunks().0[..floats];
        }
        buffer.resize(floats, 0.0);
        cast_slice(widen_state(stored, buffer))
    }

    /// Stores the nearest that it can hold of `floats` values: those that are given, and after them `initial`.
    #[inline(always)]
    pub(crate) fn write(self, given: &[[u8; 4]], initial: f32, floats: usize, stored: &mut [f32]) {
        if self.is_float32() {
            cast_slice_mut(&mut stored[..given.len()]).copy_from_slice(given);
            return stored[given.len()..floats].fill(initial);
        }
        let halves = cast_slice_mut::<_, u16>(stored);
        for at in 0..given.len() {
            halves[at] = nearest_bfloat16(f32::from_le_bytes(given[at]));
        }
        halves[given.len()..floats].fill(nearest_bfloat16(initial));
    }
}

/// What people call it.
impl std::fmt::Display for StateStorage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Float32 => "float32",
            Self::Bfloat16 => "bfloat16",
        })
    }
}

impl std::str::FromStr for StateStorage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::Float32, Self::Bfloat16].into_iter();
        all.find(|state| state.to_string() == text)
            .ok_or("state must be float32 or bfloat16, since squared gradients need their range")
    }
}

/// Fills `values` from bfloat16 ones.
#[inline(always)]
pub(crate) fn widen_state<'a>(stored: &[u8], values: &'a mut [f32]) -> &'a mut [f32] {
    let halves = &stored.as_chunks().0[..values.len()];
    for at in 0..values.len() {
        values[at] = widen_bfloat16(u16::from_le_bytes(halves[at]));
    }
    values
}

/// Stores values as bfloat16, rounding each at random.
#[inline(always)]
pub(crate) fn narrow_state(values: &[f32], stored: &mut [f32], noise: Noise) {
    let halves = &mut cast_slice_mut::<_, u16>(stored)[..values.len()];
    for at in 0..values.len() {
        halves[at] = round_bfloat16(values[at], noise.bits(at, u16::BITS));
    }
}
