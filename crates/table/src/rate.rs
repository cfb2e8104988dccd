//! A table's learning rate, and whether it is known to be the user's.
//!
//! Release 0.2.0 let PyTorch's schedulers write into the rate, with the very request that a user's `set_lr` makes. A schedule's
//! factor now comes with each push, and would count twice on top of such a rate.

use serde::{Deserialize, Serialize};

/// Release 0.2.0 took -0 for a rate, so the sign of a zero says nothing.
const CHOSEN_ZERO: f32 = f32::NEG_INFINITY;

/// A learning rate. No valid one is negative, so it is encoded as one float whose sign says `is_chosen`. Those in the logs and
/// checkpoints of release 0.2.0 thus read as not chosen.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "f32", into = "f32")]
pub struct Rate {
    /// What the optimizer goes by.
    pub lr: f32,
    /// Whether a user has set it since release 0.2.0.
    pub is_chosen: bool,
}

impl Rate {
    /// One that a user sets.
    pub const fn chosen(lr: f32) -> Self {
        Self { lr, is_chosen: true }
    }
}

impl From<f32> for Rate {
    fn from(encoded: f32) -> Self {
        Self { lr: if encoded == CHOSEN_ZERO { 0.0 } else { encoded.abs() }, is_chosen: encoded < 0.0 }
    }
}

impl From<Rate> for f32 {
    fn from(rate: Rate) -> Self {
        match rate {
            Rate { lr: 0.0, is_chosen: true } => CHOSEN_ZERO,
            Rate { lr, is_chosen } => lr.copysign(if is_chosen { -1.0 } else { 1.0 }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_keeps_its_mark_and_a_plain_float_has_none() {
        for lr in [0.0, -0.0, 0.5, f32::MAX] {
            for rate in [Rate::chosen(lr), Rate { lr, is_chosen: false }] {
                assert_eq!(Rate::from(f32::from(rate)), rate);
            }
        }
        for lr in [0.5, 0.0, -0.0] {
            assert_eq!(Rate::from(lr), Rate { lr, is_chosen: false });
        }
    }
}
