//! Keeps another cluster's checkpoints out. All clusters number their shards, tables and first entries alike, so such a file
//! would pass for proof of lost pushes, or bring its tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::{ClusterMap, ShardId};

use crate::context::Context;
use crate::disk::{CheckpointHead, CheckpointOp};
use crate::machine::map_in;

fn is_foreign(head: &CheckpointHead, map: &ClusterMap) -> bool {
    head.cluster.is_some_and(|cluster| cluster != map.cluster)
}

/// The map in the catalog's checkpoint, for a node that has lost its log. If the files disagree, any may be the stranger.
pub(super) fn agreed_map(checkpoints: &BTreeMap<ShardId, CheckpointHead>) -> Option<Arc<ClusterMap>> {
    let map = map_in(checkpoints.get(&ShardId::CATALOG)?)?;
    (!checkpoints.values().any(|head| is_foreign(head, &map))).then_some(map)
}

/// Whether the node may use a checkpoint that it has found. If not, that is set aside: it may be another cluster's last copy.
pub(super) fn admit(cx: &mut Context, shard: ShardId, head: &CheckpointHead) -> bool {
    let is_stranger = cx.map.as_ref().is_some_and(|map| is_foreign(head, map));
    if is_stranger {
        tracing::error!(%shard, "the checkpoint is of another cluster, and is set aside; check where this folder's files came from");
        cx.out.checkpoint(shard, CheckpointOp::SetAside);
    }
    !is_stranger
}
