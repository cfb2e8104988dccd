//! Whether this node pulls its weight, so that another may be taken down.
//!
//! It goes by the map and not only by the replicas that the node has: a node that has come back with an
//! empty disk has none that are behind, and is far from ready.

use std::collections::BTreeSet;

use embedps_protocol::{ClusterMap, NodeReport};

pub(super) const NO_CLUSTER: &str = "the node belongs to no cluster. If the cluster is new, run `embedps init`; if not, check \
    --join, and the node's log: its disk is empty or damaged";

/// Says why not, if the node is not ready.
pub(super) fn judge(report: &NodeReport, map: Option<&ClusterMap>) -> Result<(), String> {
    let map = map.ok_or(NO_CLUSTER)?;
    if report.disk_trouble {
        return Err("the disk is full or does not answer".into());
    }
    let fresh = report.replicas.iter().filter(|replica| replica.fresh);
    let fresh: BTreeSet<_> = fresh.map(|replica| replica.shard).collect();
    // A shard that is being filled for a split has nothing that could be missed.
    let serving = map.placements().filter(|(shard, _)| map.ranges.parent_of(*shard).is_none());
    let expected = serving.filter(|(_, placement)| {
        placement.target.contains(&report.address)
            || placement.members.voters.iter().any(|voter| voter.node == report.address)
    });
    match expected.filter(|(shard, _)| !fresh.contains(shard)).count() {
        0 => Ok(()),
        behind => Err(format!("{behind} of its replicas have not caught up; see `embedps status`")),
    }
}
