/// Scrambles 64 bits one-to-one (the finalizer of SplitMix64).
///
/// Shard numbers, initial values and files on disk depend on it, so it can never change.
#[inline]
pub const fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// The inverse of [`mix`].
pub const fn unmix(mut x: u64) -> u64 {
    x = (x ^ x >> 31 ^ x >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
    x = (x ^ x >> 27 ^ x >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
    x ^ x >> 30 ^ x >> 60
}

/// An odd step that spreads a counter over all 64 bits before it is mixed.
pub(crate) const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// The order of a table's rows: a one-to-one hash of their IDs.
///
/// Its key is not the cluster's seed itself, which picks shards: the IDs of one shard would then share
/// their leading bits, and crowd into a few segments.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    key: u64,
}

impl Order {
    /// In the cluster with this seed.
    pub fn new(seed: u64) -> Self {
        Self { key: mix(seed.wrapping_add(STEP)) }
    }

    #[inline]
    pub(crate) fn hash(self, id: u64) -> u64 {
        mix(id ^ self.key)
    }

    /// The ID that has this hash.
    pub(crate) fn id(self, hash: u64) -> u64 {
        unmix(hash) ^ self.key
    }

    /// The part of the hash that a cursor holds.
    #[inline]
    pub fn cursor_hash(self, id: u64) -> u32 {
        (self.hash(id) >> 32) as u32
    }
}

/// The stripe, of `count`, that has a cursor's hash.
#[inline(always)]
pub(crate) fn stripe_of(cursor_hash: u32, count: usize) -> usize {
    ((u64::from(cursor_hash) * count as u64) >> u32::BITS) as usize
}

/// Of a table's name. Followers' records depend on it.
pub fn name_hash(name: &str) -> u64 {
    name.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte) ^ 0x100))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_saved_rows_never_changes() {
        // The first two outputs of SplitMix64 from the seed 0.
        assert_eq!([mix(STEP), mix(STEP.wrapping_mul(2))], [0xe220_a839_7b1d_cdaf, 0x6e78_9e6a_a1b9_65f4]);
        assert_eq!(Order::new(0).hash(0xe220_a839_7b1d_cdaf ^ STEP), 0xe220_a839_7b1d_cdaf);
    }
}
