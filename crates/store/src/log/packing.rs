//! Makes a run of floats an eighth smaller, at about the cost of copying it. Any bytes come back exactly.
//!
//! The exponents of neighbouring gradients are close together, so four bits tell each from the least of them.
//!
//! ```text
//! block:  least exponent: u8 | 64 words of 28 bits      or, if they are too far apart,      WHOLE | 64 words
//! end:    WHOLE | less than a block of bytes
//! ```
//!
//! A packed block is seven rows of eight words. The spare four bits of each hold a seventh of the word in its column
//! of the eighth row. So no bit leaves its lane, and the compiler makes vector instructions of it all.

use embedps_table::cpu::{Spot, prefetch_near, vectorized};

const LANES: usize = 8;
const ROW_BYTES: usize = 4 * LANES;
const BLOCK_BYTES: usize = 8 * ROW_BYTES;
const PACKED_BYTES: usize = 7 * ROW_BYTES;
const KEPT_BITS: u32 = 28;
/// The exponents of a packed block differ by at most this.
const RANGE: u32 = 15;
/// No packed block starts with it, since its least exponent leaves room for the range.
const WHOLE: u8 = u8::MAX;
/// A payload has left the nearer caches by the time of its turn, and waiting for it is most of the cost.
const AHEAD_BYTES: usize = 2 << 10;

type Row = [u32; LANES];

/// What so many bytes take at worst.
pub(super) fn max_packed_bytes(bytes: usize) -> usize {
    bytes + bytes / BLOCK_BYTES + 1
}

pub(super) fn max_unpacked_bytes(packed_bytes: usize) -> usize {
    packed_bytes + packed_bytes / 7
}

/// Returns how much of `room` it has used, which must be [`max_packed_bytes`] or more.
pub(super) fn pack(bytes: &[u8], room: &mut [u8]) -> usize {
    let (blocks, rest) = bytes.as_chunks();
    let mut used = 0;
    vectorized(
        #[inline(always)]
        || {
            for block in blocks {
                prefetch_near(Spot::of(block, AHEAD_BYTES), BLOCK_BYTES);
                used += pack_block(block, room[used..].first_chunk_mut().expect("there is room"));
            }
        },
    );
    room[used] = WHOLE;
    room[used + 1..][..rest.len()].copy_from_slice(rest);
    used + 1 + rest.len()
}

/// `None` if [`pack`] did not write it.
pub(super) fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(max_unpacked_bytes(packed.len()));
    let mut rest = packed;
    vectorized(
        #[inline(always)]
        || loop {
            let (&first, body) = rest.split_first()?;
            if first != WHOLE {
                let (block, after) = body.split_first_chunk()?;
                bytes.extend_from_slice(&unpack_block(first, block));
                rest = after;
            } else if let Some((block, after)) = body.split_first_chunk::<BLOCK_BYTES>() {
                bytes.extend_from_slice(block);
                rest = after;
            } else {
                bytes.extend_from_slice(body);
                return Some(());
            }
        },
    )?;
    Some(bytes)
}

#[inline(always)]
fn pack_block(block: &[u8; BLOCK_BYTES], room: &mut [u8; 1 + BLOCK_BYTES]) -> usize {
    // With the sign at the bottom, the exponent is the top byte, and words compare as their magnitudes do.
    let (mut least, mut most) = (u32::MAX, 0);
    for word in block.as_chunks::<4>().0 {
        let word = u32::from_le_bytes(*word).rotate_left(1);
        (least, most) = (least.min(word), most.max(word));
    }
    let exponent = (most >> 24).saturating_sub(RANGE);
    if least >> 24 < exponent {
        room[0] = WHOLE;
        room[1..].copy_from_slice(block);
        return 1 + BLOCK_BYTES;
    }
    room[0] = exponent as u8;
    let narrow = |word: u32| word.rotate_left(1) - (exponent << 24);
    let last = read_row(block, 7);
    for nth in 0..7 {
        let mut row = read_row(block, nth);
        for lane in 0..LANES {
            row[lane] = narrow(row[lane]) | narrow(last[lane]) >> (4 * nth) << KEPT_BITS;
        }
        write_row(&mut room[1..], nth, row);
    }
    1 + PACKED_BYTES
}

#[inline(always)]
fn unpack_block(exponent: u8, packed: &[u8; PACKED_BYTES]) -> [u8; BLOCK_BYTES] {
    let widen = |word: u32| word.wrapping_add(u32::from(exponent) << 24).rotate_right(1);
    let (mut block, mut last) = ([0; BLOCK_BYTES], [0; LANES]);
    for nth in 0..7 {
        let mut row = read_row(packed, nth);
        for lane in 0..LANES {
            last[lane] |= row[lane] >> KEPT_BITS << (4 * nth);
            row[lane] = widen(row[lane] & ((1 << KEPT_BITS) - 1));
        }
        write_row(&mut block, nth, row);
    }
    for word in &mut last {
        *word = widen(*word);
    }
    write_row(&mut block, 7, last);
    block
}

#[inline(always)]
fn read_row(bytes: &[u8], nth: usize) -> Row {
    let mut row: Row = bytemuck::cast(bytes.as_chunks::<ROW_BYTES>().0[nth]);
    for word in &mut row {
        *word = u32::from_le(*word);
    }
    row
}

#[inline(always)]
fn write_row(bytes: &mut [u8], nth: usize, mut row: Row) {
    for word in &mut row {
        *word = word.to_le();
    }
    bytes.as_chunks_mut::<ROW_BYTES>().0[nth] = bytemuck::cast(row);
}

#[cfg(test)]
mod tests {
    use embedps_table::mix;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn packed(bytes: &[u8]) -> Vec<u8> {
        let mut room = vec![0; max_packed_bytes(bytes.len())];
        let used = pack(bytes, &mut room);
        room.truncate(used);
        room
    }

    #[test]
    fn gradients_of_any_scale_lose_nearly_an_eighth() {
        let uniform = |n: u64| (mix(n) >> 40) as f32 / (1 << 24) as f32 - 0.5;
        for scale in [1e-20, 1e-4, 1.0, 1e20] {
            // Bell-shaped, and each row of 32 has a scale of its own.
            let value =
                |n: u64| (0..4).map(|k| uniform(4 * n + k)).sum::<f32>() * 10f32.powf(uniform(!(n / 32)));
            let bytes = Vec::from_iter((0..64_000).flat_map(|n| (value(n) * scale).to_le_bytes()));
            let packed = packed(&bytes);
            assert!(packed.len() < bytes.len() * 885 / 1000, "{} of {}", packed.len(), bytes.len());
            assert_eq!(unpack(&packed), Some(bytes));
        }
    }

    proptest! {
        /// Exponents span about the range, anywhere from zeros to NaNs, so blocks of both kinds meet their edges.
        #[test]
        fn all_bytes_come_back(
            least in prop_oneof![Just(0), 236..=255u32, 0..=255u32],
            span in 14..=18u32,
            words in vec(any::<u32>(), 0..300),
            cut in 0..4usize,
        ) {
            let float = |word: &u32| word & !(255 << 23) | (least + (word >> 23 & 255) % span).min(255) << 23;
            let mut bytes = Vec::from_iter(words.iter().map(float).flat_map(u32::to_le_bytes));
            bytes.truncate(bytes.len().saturating_sub(cut));
            prop_assert_eq!(unpack(&packed(&bytes)), Some(bytes));
        }

        #[test]
        fn no_bytes_cause_a_panic(bytes in vec(any::<u8>(), 0..1000)) {
            unpack(&bytes);
            prop_assert_eq!(unpack(&packed(&bytes)), Some(bytes));
        }
    }
}
