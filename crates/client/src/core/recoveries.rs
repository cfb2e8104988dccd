//! Tells from the indexes in shards' answers that `embedps recover` has begun a new history. The map may show that only later.

use std::collections::BTreeMap;

use embedps_protocol::{History, Ranges, ShardId};

/// By the first hash of each shard's range, an index that its log has reached.
pub type LogIndexes = BTreeMap<u64, u64>;

/// Whether `recover` has restarted a shard between two readings. A child is compared with its parent, and a missing reading counts as yes.
pub fn is_recovered_between(earlier: &LogIndexes, later: &LogIndexes) -> bool {
    later.iter().any(|(first, index)| {
        let before = earlier.range(..=first).next_back();
        before.is_none_or(|(_, before)| History::has_begun_between(*before, *index))
    })
}

#[derive(Default)]
pub(super) struct Recoveries {
    /// The greatest of each shard.
    indexes: BTreeMap<ShardId, u64>,
    /// A shard's first answer counts if it, or an ancestor, has ever been recovered.
    pub count: u64,
}

impl Recoveries {
    pub(super) fn hear(&mut self, shard: ShardId, index: u64) {
        let known = self.indexes.entry(shard).or_default();
        self.count += u64::from(History::has_begun_between(*known, index));
        *known = index.max(*known);
    }

    /// It is `None` until each shard has answered.
    pub(super) fn log_indexes(&self, ranges: &Ranges) -> Option<LogIndexes> {
        ranges.owners().map(|shard| Some((ranges.of(shard)?.first, *self.indexes.get(&shard)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::HistoryId;

    use super::*;

    #[test]
    fn a_new_history_counts_once_even_beside_late_answers() {
        let (mut recoveries, new) =
            (Recoveries::default(), History::after(HistoryId(1), 900, []).first_index);
        let counts = [5, 900, new, 800, new + 1].map(|index| {
            recoveries.hear(ShardId(0), index);
            recoveries.count
        });
        assert_eq!(counts, [0, 0, 1, 1, 1]);
    }

    #[test]
    fn readings_show_each_recovery_and_no_split() {
        let read = |indexes: &[u64]| {
            let mut recoveries = Recoveries::default();
            (0..).zip(indexes).for_each(|(shard, index)| recoveries.hear(ShardId(shard), *index));
            assert_eq!(recoveries.log_indexes(&Ranges::even(indexes.len() + 1)), None);
            recoveries.log_indexes(&Ranges::even(indexes.len())).unwrap()
        };
        let once = History::after(HistoryId(1), 900, []).first_index;
        let twice = History::after(HistoryId(2), once, []).first_index;
        let earlier = read(&[5, once]);
        assert!(!is_recovered_between(&earlier, &read(&[7, 1 << 32, once + 3, once + (1 << 32)])));
        for later in [&[once, once][..], &[5, twice], &[7, once, once, once]] {
            assert!(is_recovered_between(&earlier, &read(later)));
        }
        assert!(is_recovered_between(&LogIndexes::new(), &earlier));
    }
}
