//! What a replica costs a node in memory. `init`, splits, placement, imports and restores all go by this, so they agree.
//!
//! Only rows divide with a shard's range. Every replica holds all tables with their admission counts, all writers and all
//! sessions, and has a fixed cost besides. So a split into twice the shards doubles those.

use embedps_table::{Portion, TableId, TableSpec};
use serde::{Deserialize, Serialize};

use crate::room::slack_bytes;

/// A replica's Raft state, its task, and the least that each of its queues takes in.
const FIXED_BYTES: u64 = 64 << 10;
/// A node's slack pays the fixed costs up to this part of itself, or what the smallest node's has to spare. Rows pay the rest.
const SLACK_BYTES_PER_FIXED_BYTE: u64 = 8;
const MIN_COVERED_BYTES: u64 = 14 << 20;
/// A table's definition, in the state and in a checkpoint's head, and its stores with their first allocations.
const TABLE_BYTES: u64 = 1536;
/// A checkpoint's head also names members and histories. While it is this small, those make it as large as the state.
const SMALL_HEAD_BYTES: u64 = 16 << 10;

/// What the shards hold besides what the map says. A node judges by its own replicas, since all shards are alike in this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The rows of the larger tables, in all shards together.
    pub rows: Vec<(TableId, u64)>,
    /// Of one replica's sessions and writers.
    pub state_bytes: u64,
    /// A node divides its room for sessions and writers among its replicas. With this much of its limit for rows for each
    /// replica, all clients keep their sessions, and another writer is let in.
    pub limit_bytes_per_replica: u64,
}

/// The price list of some tables and their users.
#[derive(Clone, Debug, Default)]
pub struct Price {
    /// Each with its rows in all shards together.
    pub tables: Vec<(TableSpec, u64)>,
    /// Of further rows in all shards together, of which only the size is known.
    pub row_bytes: u64,
    /// Of one replica's sessions and writers.
    pub state_bytes: u64,
}

impl Price {
    /// What a replica with this part of the hashes takes. Its node adds [`Self::of_replica_count`].
    pub fn of_replica(&self, portion: Portion) -> u64 {
        let table = |(spec, all_rows): &(TableSpec, u64)| {
            let rows = portion.of(*all_rows);
            Self::of_table(spec, portion, rows).saturating_add(spec.likely_rounding_bytes(rows))
        };
        let rest_bytes = portion.of(self.row_bytes).saturating_add(Self::of_state(self.state_bytes));
        self.tables.iter().map(table).fold(rest_bytes, u64::saturating_add)
    }

    /// Likewise for a parent that has had the `former` part. It gives back less than its children take.
    pub fn of_narrowed_replica(&self, portion: Portion, former: Portion) -> u64 {
        let unused = |(spec, rows): &(TableSpec, u64)| {
            let all_rows = spec.capacity.map_or(*rows, |it| it.max_rows);
            spec.likely_unused_bytes(portion.of(all_rows), former.of(all_rows))
        };
        self.tables.iter().map(unused).fold(self.of_replica(portion), u64::saturating_add)
    }

    /// What one table takes in such a replica, with so many rows there.
    pub fn of_table(spec: &TableSpec, portion: Portion, rows: u64) -> u64 {
        let row_bytes = match spec.capacity {
            Some(_) if spec.suspended.capacity => {
                spec.reserved_bytes(portion).max(spec.likely_memory_bytes(rows))
            }
            Some(_) => spec.reserved_bytes(portion),
            None => spec.likely_memory_bytes(rows),
        };
        row_bytes.saturating_add(TABLE_BYTES + spec.count_bytes())
    }

    /// What so much state takes with the head of its checkpoint, which holds it once more, encoded.
    pub fn of_state(state_bytes: u64) -> u64 {
        state_bytes.saturating_add((state_bytes / 2).max(state_bytes.min(SMALL_HEAD_BYTES)))
    }

    /// What the fixed costs of so many replicas take from a node's limit for rows.
    pub fn of_replica_count(row_limit_bytes: u64, replicas: usize) -> u64 {
        let covered_bytes =
            (slack_bytes(row_limit_bytes) / SLACK_BYTES_PER_FIXED_BYTE).max(MIN_COVERED_BYTES);
        (replicas as u64 * FIXED_BYTES).saturating_sub(covered_bytes)
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer};

    use super::*;
    use crate::HashRange;

    #[test]
    fn a_split_divides_the_rows_and_multiplies_all_else() {
        let spec = TableSpec::new(64, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let total = |price: &Price, shards| {
            (0..shards).map(|nth| price.of_replica(HashRange::even(nth, shards).into())).sum::<u64>()
        };
        let rows = Price { row_bytes: 1 << 30, ..Price::default() };
        assert_eq!(total(&rows, 1), total(&rows, 48));
        let rest = Price { tables: vec![(spec, 0); 200], row_bytes: 0, state_bytes: 1 << 20 };
        assert_eq!(48 * total(&rest, 1), total(&rest, 48));
    }

    #[test]
    fn rows_pay_only_for_the_replicas_that_the_slack_does_not_cover() {
        let paid_mib = |limit_mib: u64, replicas| Price::of_replica_count(limit_mib << 20, replicas) >> 20;
        assert_eq!([paid_mib(32, 200), paid_mib(32, 700), paid_mib(512, 1000)], [0, 29, 0]);
    }
}
