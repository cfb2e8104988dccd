//! Comparing floats with the same bits on every CPU.

/// Unlike `f32::min`, this is one instruction, and which of two zeros it returns is defined.
#[inline(always)]
pub(crate) fn at_most(value: f32, limit: f32) -> f32 {
    if value < limit { value } else { limit }
}

pub(crate) const MAX_BFLOAT16: f32 = f32::from_bits(0x7f7f_0000);

#[inline(always)]
fn within(value: f32, limit: f32) -> f32 {
    let value = at_most(value, limit);
    if value > -limit { value } else { -limit }
}

#[inline(always)]
pub(crate) fn widen_bfloat16(half: u16) -> f32 {
    f32::from_bits(u32::from(half) << 16)
}

/// Adds 16 bits of `noise` to those that are dropped, and cuts them off. It saturates.
#[inline(always)]
pub(crate) fn round_bfloat16(value: f32, noise: u32) -> u16 {
    ((within(value, MAX_BFLOAT16).to_bits() + noise) >> 16) as u16
}

/// Ties go to the even one. It saturates.
#[inline(always)]
pub(crate) fn nearest_bfloat16(value: f32) -> u16 {
    round_bfloat16(value, 0x7fff + (value.to_bits() >> 16 & 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn over_all_noise_the_mean_bfloat16_is_the_value_and_none_is_infinite() {
        let mean = |value| {
            let rounded = (0..1 << 16).map(|noise| f64::from(widen_bfloat16(round_bfloat16(value, noise))));
            (rounded.sum::<f64>() / 65536.0) as f32
        };
        let values = [0.0, 1.0, 1f32.next_up(), -0.3, 1e-30, 1e-42, 3e38];
        assert_eq!(values.map(mean), values);
        assert_eq!([f32::MAX, f32::MIN].map(mean), [MAX_BFLOAT16, -MAX_BFLOAT16]);
    }
}
