//! A bound on the memory of the tables under a prefix.
//!
//! No shard knows what the others hold, so rows are not counted as they come. Instead each such table must have a capacity,
//! which its shards keep by evicting, and the catalog bounds the sum of the capacities. The verdict depends on the map alone.

use std::collections::BTreeMap;

use embedps_table::{TableSet, TableSpec};

use crate::{Change, ClusterMap, Prefix};

/// What some tables may take. The order is that of the fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reserved {
    /// How many of them have no capacity.
    pub unbounded_tables: usize,
    /// For one copy of the others, when they are full.
    pub bytes: u64,
}

impl Prefix {
    /// A table that a restore is loading counts in place of its namesake, if it is larger. Otherwise a team that uses its
    /// quota could not load its own checkpoint.
    pub fn reserved(&self, tables: &TableSet, shards: usize) -> Reserved {
        let mut by_name = BTreeMap::<_, Reserved>::new();
        for table in tables.tables.iter().filter(|table| self.covers(&table.name)) {
            let most = by_name.entry(&table.name).or_default();
            *most = reserved_by(&table.spec, shards as u64).max(*most);
        }
        by_name.into_values().fold(Reserved::default(), |sum, it| Reserved {
            unbounded_tables: sum.unbounded_tables + it.unbounded_tables,
            bytes: sum.bytes.saturating_add(it.bytes),
        })
    }
}

fn reserved_by(spec: &TableSpec, shards: u64) -> Reserved {
    let row_bytes = spec.capacity.map_or(0, |it| it.max_rows.saturating_mul(spec.row_memory_bytes()));
    let count_bytes = spec.count_bytes() * shards;
    Reserved {
        unbounded_tables: spec.capacity.is_none().into(),
        bytes: row_bytes.saturating_add(count_bytes),
    }
}

impl ClusterMap {
    /// Says why the change may not be made, if it would take some prefix over its quota, or further over.
    pub fn check_quotas(&self, change: &Change) -> Result<(), String> {
        if self.quotas.is_empty() && !matches!(change, Change::Quota(..)) {
            return Ok(());
        }
        let (mut changed, shards) =
            (self.clone(), self.shard_ids().count().max(self.splitting.wanted_shards as usize));
        changed.edit(change);
        for (prefix, max_bytes) in &changed.quotas {
            let (before, after) =
                (prefix.reserved(&self.tables, shards), prefix.reserved(&changed.tables, shards));
            // Only `recover` or a split can have left it over, and the team must then be able to shrink its tables.
            let allowed =
                if self.quotas.get(prefix) == Some(max_bytes) { before } else { Reserved::default() };
            if after.unbounded_tables > allowed.unbounded_tables {
                return Err(format!(
                    "under a quota, each table whose name begins with \"{prefix}\" needs a Lifetime with max_rows"
                ));
            } else if after > allowed && after.bytes > *max_bytes {
                return Err(format!(
                    "the tables whose names begin with \"{prefix}\" could take {} MiB, and their quota is {} MiB; lower a \
                     max_rows, drop a table, or raise it with `embedps quota`",
                    after.bytes.div_ceil(1 << 20),
                    max_bytes >> 20
                ));
            }
        }
        Ok(())
    }
}
