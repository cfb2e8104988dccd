//! What `recover` needs of a snapshot, from which it refills lost shards.

use std::collections::BTreeSet;

use embedps_protocol::{ClusterMap, FillContent, ShardId, WriterState};
use embedps_table::{TableId, TableSet};
use futures_util::stream::LocalBoxStream;

/// A snapshot that can be read shard by shard.
pub trait Backup {
    /// The writers' positions that the shard of this map has in these tables.
    fn writers(&self, map: &ClusterMap, tables: &TableSet, shard: ShardId) -> Vec<WriterState>;

    /// Those of the tables that it gives rows, and that a restore has made under another name than they have in it.
    fn restored_under_other_names(&self, map: &ClusterMap, tables: &TableSet) -> BTreeSet<TableId>;

    /// The index at which that shard or its ancestor was cut, or an earlier one, if it is of this cluster.
    fn cut(&self, map: &ClusterMap, shard: ShardId) -> Option<u64>;

    /// A version that this cluster's tables had before any shard was cut, or 0 if it cannot tell.
    fn tables_version(&self, map: &ClusterMap) -> u64;

    /// The shard's rows in these tables. An error ends the load.
    fn rows<'a>(
        &'a self,
        map: &'a ClusterMap,
        tables: &'a TableSet,
        shard: ShardId,
    ) -> LocalBoxStream<'a, Result<FillContent, String>>;
}
