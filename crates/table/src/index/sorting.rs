//! Rows in the order of their hashes, as every checkpoint and copy takes them out and puts them back.

use super::{Index, MAX_LOAD_SIXTEENTHS, MAX_SEGMENT_SLOTS};

/// With more rows than this, a range of twice the width would all but surely be split.
const OVER_HALF_ROWS: u32 = (MAX_SEGMENT_SLOTS * MAX_LOAD_SIXTEENTHS / 16 * 9 / 16) as u32;
/// If more rows than this share their leading bits, they were chosen to, and an ordinary sort is faster.
const MAX_BUCKET_ROWS: u32 = 16;

impl Index {
    /// Rows that come in order would each be moved once or twice by splits. So if a split would end the segment between
    /// the last row and the next, it is ended there now, when no row has to move.
    #[inline(always)]
    pub(crate) fn part_between(&mut self, last_id: u64, next_id: u64) {
        let (last, next) = (self.order.hash(last_id), self.order.hash(next_id));
        let (number, step) = (self.segment_of(last), 1 << ((last ^ next) | 1).ilog2());
        let (segment, middle) = (self.segments[number as usize], last | (step - 1));
        if middle - segment.first_hash < step
            && segment.used_slots > OVER_HALF_ROWS
            && middle < segment.last_hash
            && self.used(number).all(|slot| self.order.hash(slot.id) <= middle)
        {
            self.split_range(number, middle);
            self.segments.last_mut().into_iter().for_each(|upper| upper.used_slots = 0);
            self.slots.push();
        }
    }
}

/// Hashes are spread evenly, so their leading bits put each row within a place or two of where it belongs.
pub(super) fn by_hash<T: Copy>(mut rows: Vec<(u64, T)>) -> Vec<(u64, T)> {
    let (least, most) = rows.iter().fold((u64::MAX, 0), |(a, b), (hash, _)| (a.min(*hash), b.max(*hash)));
    let Some(span_bits) = most.saturating_sub(least).checked_ilog2() else { return rows };
    let shift = span_bits.saturating_sub(rows.len().ilog2() + 1);
    let bucket = |hash: u64| ((hash - least) >> shift) as usize;
    let mut starts = vec![0u32; bucket(most) + 1];
    rows.iter().for_each(|(hash, _)| starts[bucket(*hash)] += 1);
    if starts.iter().copied().fold(0, u32::max) > MAX_BUCKET_ROWS {
        rows.sort_unstable_by_key(|(hash, _)| *hash);
        return rows;
    }
    starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    // The places that are still empty hold the least hash, so no row moves past one.
    let mut sorted = vec![(least, rows[0].1); rows.len()];
    for row in rows {
        let mut at = starts[bucket(row.0)] as usize;
        starts[bucket(row.0)] += 1;
        while at > 0 && sorted[at - 1].0 > row.0 {
            sorted[at] = sorted[at - 1];
            at -= 1;
        }
        sorted[at] = row;
    }
    sorted
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::Order;
    use crate::mix;

    #[test]
    fn rows_that_come_in_order_are_all_found_and_take_no_more_segments_than_splits_make() {
        let order = Order::new(1);
        for rows in [1000, 26_000, 27_000, 40_000, 53_500] {
            let mut ids = Vec::from_iter(0..rows);
            ids.sort_by_key(|id| order.hash(*id));
            let [parted, split] = [true, false].map(|parts| {
                let mut index = Index::new(order, 0);
                // One that is there already must not be cut off.
                index.find_or_insert(ids[ids.len() / 3], || 0);
                index.find_or_insert(ids[0], || 0);
                for pair in ids.windows(2) {
                    if parts {
                        index.part_between(pair[0], pair[1]);
                    }
                    index.find_or_insert(pair[1], || 0);
                }
                assert!(ids.iter().all(|id| index.search(*id).is_ok()));
                assert!(index.ordered(0).map(|slot| slot.id).eq(ids.iter().copied()));
                index.segments.len()
            });
            assert!(parted <= split, "{parted} segments for {split}, with {rows} rows");
        }
    }

    #[test]
    fn it_agrees_with_an_ordinary_sort_however_the_hashes_are_spread() {
        let spreads: [fn(u64) -> u64; 4] = [
            mix,
            |nth| u64::MAX - nth,
            |nth| mix(nth + 1) >> (12 + nth % 30) << 12 | nth,
            |nth| 7 << 50 | mix(nth) >> 20,
        ];
        for (spread, rows) in spreads.iter().flat_map(|it| [0, 1, 2, 3, 17, 3328].map(|rows| (it, rows))) {
            let mut rows = Vec::from_iter((0..rows).map(|nth| (spread(nth), nth)));
            let sorted = by_hash(rows.clone());
            rows.sort_unstable();
            assert_eq!(sorted, rows);
        }
    }
}
