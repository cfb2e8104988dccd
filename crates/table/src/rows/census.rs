//! What is asked of all of a shard's tables at once. A node may have a hundred thousand, so each must cost little.

use super::{Range, Rows};
use crate::cpu::prefetch_whole;
use crate::store::encoded_row_bytes;
use crate::stripes::Stripes;
use crate::{Cursor, Digest, TableId, TableSpec, Usage, mix};

/// Keeps a digest to a few milliseconds. A row, a table and a bucket of counts each count as at least so much of it.
const MAX_DIGEST_BYTES: usize = 5 << 20;
const DIGEST_ROW_BYTES: usize = 320;
const DIGEST_TABLE_BYTES: usize = 4 << 10;
const DIGEST_BUCKET_BYTES: usize = 16;
/// How many tables ahead a store is fetched.
const AHEAD_TABLES: usize = 6;

/// What a shard's rows take.
#[derive(Clone, Debug, Default)]
pub struct Census {
    /// The memory that the rows and their indexes occupy.
    pub bytes: u64,
    /// The part of that which is in the tables that a restore is loading.
    pub staged_bytes: u64,
    /// No rows that a piece cannot part are more than this part of [`crate::FULL_CROWD`].
    pub largest_crowd: u64,
    /// Those that it has [given away](Rows::narrow) and not yet freed. They count only in the bytes.
    pub ceded_rows: u64,
    /// Of each table, in order.
    pub tables: Vec<(TableId, Usage)>,
}

impl Rows {
    /// `node_bytes` is what all rows of the node may take.
    pub fn census(&self, node_bytes: u64) -> Census {
        let tables = Vec::from_iter(self.tables.iter());
        let mut census = Census { tables: Vec::with_capacity(tables.len()), ..Census::default() };
        for (at, &(id, table)) in tables.iter().enumerate() {
            tables.get(at + 2 * AHEAD_TABLES).into_iter().for_each(|(_, later)| prefetch_whole(*later));
            tables
                .get(at + AHEAD_TABLES)
                .into_iter()
                .for_each(|(_, later)| prefetch_whole(&later.stores()[0]));
            let (usage, crowd) = self.census_of(*id, table, node_bytes);
            census.staged_bytes += if self.staged.contains(id) { usage.bytes } else { 0 };
            census.bytes += usage.bytes;
            census.ceded_rows += self.narrowed_at.map_or(0, |_| table.ceded_rows() as u64);
            census.largest_crowd = census.largest_crowd.max(crowd);
            census.tables.push((*id, usage));
        }
        census.bytes += self.dropped.iter().map(|table| table.memory_bytes() as u64).sum::<u64>();
        census
    }

    /// One table's usage, and its largest crowd.
    #[inline]
    pub(super) fn census_of(&self, id: TableId, table: &Stripes, node_bytes: u64) -> (Usage, u64) {
        let (usage, crowd) = table.census(node_bytes);
        let row_bytes = usage.bytes.saturating_sub(table.spec().count_bytes());
        (Usage { reserved_bytes: self.reserved_bytes(id, table).saturating_sub(row_bytes), ..usage }, crowd)
    }

    /// See [`crate::Table::has_reserved_room`].
    pub(super) fn reserved_bytes(&self, id: TableId, table: &Stripes) -> u64 {
        if self.staged.contains(&id) || table.spec().suspended.capacity {
            0
        } else {
            table.spec().reserved_bytes(self.reserved_portion.unwrap_or(self.portion))
        }
    }

    /// See [`Census::bytes`].
    pub fn memory_bytes(&self) -> u64 {
        self.census(0).bytes
    }

    /// See [`Census::tables`].
    pub fn usage(&self) -> Vec<(TableId, Usage)> {
        self.census(0).tables
    }

    /// How many rows there are, for each table in order.
    pub fn row_counts(&self) -> Vec<(TableId, u64)> {
        self.tables.iter().map(|(id, table)| (*id, table.len() as u64)).collect()
    }

    /// A fingerprint of the next range of rows, which may span many tables. Shards with equal rows choose equal ranges.
    pub fn digest(&self, from: Cursor) -> Digest {
        let row_bytes = |spec: &TableSpec| encoded_row_bytes(spec).max(DIGEST_ROW_BYTES);
        let (mut digest, mut left_bytes) = (Digest { to: from, rows: 0, hash: 0 }, MAX_DIGEST_BYTES);
        loop {
            let range = self.range(digest.to, false, |spec| left_bytes / row_bytes(spec));
            let Some(Range { table, store, span, to }) = range else {
                return Digest { to: Cursor::END, ..digest };
            };
            let (rows, hash) =
                (span.slots.len(), mix(digest.hash ^ table.0) ^ store.whole().fingerprint(&span));
            digest = Digest { to, rows: digest.rows + rows as u64, hash };
            let bytes = rows * row_bytes(store.spec()) + span.buckets.len() * DIGEST_BUCKET_BYTES;
            left_bytes = left_bytes.saturating_sub(DIGEST_TABLE_BYTES + bytes);
            if left_bytes == 0 || to.table == table {
                return digest;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::header;
    use crate::{Init, Optimizer, Table, TableSet};

    /// With 300 tables of 100 rows, whose gradients this gives by their table.
    fn digests(gradient: impl Fn(u64) -> f32) -> Vec<Digest> {
        let (spec, mut rows) = (TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0), Rows::new(1));
        let tables = (1..=300).map(|id| Table::new(TableId(id), id.to_string(), spec)).collect();
        rows.set_tables(&TableSet { version: 300, tables });
        let ids = Vec::from_iter((0..100u64).flat_map(u64::to_le_bytes));
        for id in 1..=300 {
            let values = gradient(id).to_le_bytes().repeat(100);
            rows.apply(id, &[&header(TableId(id), 1, 100)[..], &ids, &values].concat());
        }
        let next = |last: &Digest| (last.to != Cursor::END).then(|| rows.digest(last.to));
        std::iter::successors(Some(rows.digest(Cursor::START)), next).collect()
    }

    #[test]
    fn a_few_digests_cover_many_small_tables_and_notice_a_change_in_any() {
        let all = digests(|table| table as f32);
        assert_eq!((all.len(), all.iter().map(|digest| digest.rows).sum()), (3, 30_000));
        for changed in [1, 2, all[0].to.table.0, 299, 300] {
            assert_ne!(digests(|table| if table == changed { 0.5 } else { table as f32 }), all);
        }
        assert_ne!(digests(|table| if table <= 2 { 3 - table } else { table } as f32), all);
    }
}
