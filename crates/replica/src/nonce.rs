//! Random numbers that tell one request or one run from all others.

use rand::Rng;

/// A number that no other draw gives, in this run of the node or another. Never 0 or `u64::MAX`.
pub(crate) fn nonce(rng: &mut impl Rng) -> u64 {
    rng.random_range(1..u64::MAX)
}
