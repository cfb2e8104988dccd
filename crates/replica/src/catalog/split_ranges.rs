//! Into which ranges the shards are divided, to reach a number of shards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use embedps_protocol::{HashRange, Ranges, ShardId};

/// A shard that is to become at most so many gives them away one by one, so each row moves once. Others are halved first,
/// and the halves go on side by side.
const MAX_PEELED_PARTS: u128 = 8;

/// How many of so many parts a parent keeps in its next split.
pub(super) fn kept_parts(count: u128) -> u128 {
    if count > MAX_PEELED_PARTS { count.div_ceil(2) } else { count - 1 }
}

/// Each owner's range, and into how many equal parts it is divided, so that the widest of `shards` is as narrow as can be.
pub(super) fn parts(ranges: &Ranges, shards: u32) -> BTreeMap<ShardId, (HashRange, u128)> {
    let left = |shard, range: HashRange| {
        ranges.child_of(shard).and_then(|(_, end)| range.without(end)).unwrap_or(range)
    };
    let owned = ranges.owners().filter_map(|shard| Some((shard, left(shard, ranges.of(shard)?))));
    let all = owned.chain(ranges.pending().map(|(child, _, range)| (child, range)));
    // Ranges that differ only by rounding count as equal.
    let entry =
        |shard, range: HashRange, parts: u128| ((range.width() / parts + (1 << 15)) >> 16, Reverse(shard));
    let mut parts = BTreeMap::from_iter(all.map(|(shard, range)| (shard, (range, 1))));
    let mut widest = BinaryHeap::from_iter(parts.iter().map(|(shard, (range, _))| entry(*shard, *range, 1)));
    for _ in parts.len()..shards as usize {
        let Some((_, Reverse(shard))) = widest.pop() else { break };
        parts.entry(shard).and_modify(|(range, count)| {
            *count += 1;
            widest.push(entry(shard, *range, *count));
        });
    }
    parts
}

/// How many hashes the narrowest range has, once there are so many shards.
pub(super) fn narrowest_width(ranges: &Ranges, shards: u32) -> u128 {
    parts(ranges, shards).values().map(|(range, count)| range.width() / count).min().unwrap_or(0)
}

/// The parents that could begin a split now, widest first, each with what it would give away.
pub(super) fn next_splits(ranges: &Ranges, shards: u32) -> Vec<(ShardId, HashRange)> {
    let is_free = |shard| ranges.of(shard).is_some() && ranges.child_of(shard).is_none();
    let mut due = Vec::from_iter(
        parts(ranges, shards)
            .into_iter()
            .filter(|(shard, (range, count))| (2..=range.width()).contains(count) && is_free(*shard)),
    );
    due.sort_by_key(|(_, (range, _))| Reverse(range.width()));
    let end = |(shard, (range, count)): (ShardId, (HashRange, u128))| {
        (
            shard,
            HashRange { first: range.first + (range.width() * kept_parts(count) / count) as u64, ..range },
        )
    };
    due.into_iter().map(end).collect()
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Tenure;

    use super::*;

    /// The widest range over the narrowest, and how often a row has moved on average.
    fn outcome(from: usize, to: u32) -> (f64, f64) {
        let (mut ranges, mut moved) = (Ranges::even(from), 0.0);
        loop {
            for (parent, range) in next_splits(&ranges, to).into_iter().take(3) {
                ranges =
                    Ranges::new([ranges.tenures(), &[Tenure::Pending { parent, range }]].concat()).unwrap();
                moved += range.width() as f64 / 2f64.powi(64);
            }
            let Some((child, ..)) = ranges.pending().last() else { break };
            ranges = ranges.with_opened(child).unwrap();
        }
        assert_eq!(ranges.owners().count(), to as usize);
        let widest = ranges.owners().map(|it| ranges.of(it).unwrap().width()).max().unwrap();
        let round = |value: f64| (value * 1000.0).round() / 1000.0;
        (round(widest as f64 / narrowest_width(&ranges, to) as f64), round(moved))
    }

    #[test]
    fn a_multiple_gives_even_ranges_and_moves_rows_once_if_it_is_small() {
        let outcomes =
            [(8, 24), (8, 64), (3, 15), (1, 32), (8, 12), (8, 20)].map(|(from, to)| outcome(from, to));
        assert_eq!(
            outcomes,
            [(1.0, 0.667), (1.0, 0.875), (1.0, 0.8), (1.0, 1.875), (2.0, 0.25), (1.5, 0.583)]
        );
    }
}
