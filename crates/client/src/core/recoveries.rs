//! Tells from the indexes in shards' answers that `embedps recover` has begun a new history. The map may show that only later.

use std::collections::BTreeMap;

use embedps_protocol::{History, ShardId};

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
}
