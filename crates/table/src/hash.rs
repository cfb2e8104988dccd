/// Scrambles 64 bits one-to-one (the finalizer of SplitMix64).
///
/// Shard numbers, initial values and files on disk depend on it, so it can never change.
#[inline]
pub const fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
