//! Where a snapshot's rows come from, so that `embedps recover --from` can compare it with what the nodes have.

use embedps_protocol::{ClusterId, ClusterMap, CutOrigin, HashRange, ShardId};
use embedps_table::TableId;

/// What a snapshot's manifests say of its shards. The default is for one that says nothing, as before level 3.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SnapshotCuts {
    /// The one that it was taken of.
    pub cluster: Option<ClusterId>,
    /// The IDs that its tables had there, unless the operator gives some table another's rows.
    pub tables: Vec<TableId>,
    /// Each shard, with the range that it owned then.
    pub shards: Vec<(ShardId, HashRange, CutOrigin)>,
}

/// A snapshot as a source of one shard.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SnapshotCut {
    /// That of the shard, or of the one that it has been split from since. `None` if it is not known.
    pub origin: Option<CutOrigin>,
    /// Whether it is the shard's own, and has each of the present tables.
    is_whole: bool,
}

impl SnapshotCuts {
    /// For a shard of this map.
    pub(crate) fn of(&self, map: &ClusterMap, shard: ShardId) -> SnapshotCut {
        let range = map.ranges.of(shard).filter(|_| self.cluster == Some(map.cluster));
        let covers = |own: HashRange| range.is_some_and(|it| own.contains(it.first) && own.contains(it.last));
        let Some((source, _, origin)) = self.shards.iter().find(|(_, own, _)| covers(*own)) else {
            return SnapshotCut::default();
        };
        let has_all_tables =
            !origin.has_parked_tables && map.tables.visible().all(|table| self.tables.contains(&table.id));
        SnapshotCut { origin: Some(origin.clone()), is_whole: *source == shard && has_all_tables }
    }
}

impl SnapshotCut {
    /// Its origin, if loading it gives the shard every push up to there. Only then may it stand for those entries.
    pub(crate) fn whole_origin(&self) -> Option<&CutOrigin> {
        self.origin.as_ref().filter(|_| self.is_whole)
    }
}
