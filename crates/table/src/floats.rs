//! Comparing floats with the same bits on every CPU.

/// Unlike `f32::min`, this is one instruction, and which of two zeros it returns is defined.
#[inline(always)]
pub(crate) fn at_most(value: f32, limit: f32) -> f32 {
    if value < limit { value } else { limit }
}
