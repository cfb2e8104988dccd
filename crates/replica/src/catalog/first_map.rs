//! The map with which `embedps init` begins a cluster.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{
    Address, ClusterId, ClusterMap, Lineage, Member, Membership, NodeInfo, Placement, ReplicaId, Settings,
};

use super::placement;
use crate::group::FIRST_POSITION;

pub(crate) fn first_map(
    cluster: ClusterId,
    nodes: BTreeMap<Address, NodeInfo>,
    seeds: &BTreeSet<Address>,
    settings: Settings,
    mut nonce: impl FnMut() -> u64,
) -> ClusterMap {
    let (shards, catalog) = placement::initial(&nodes, seeds, settings.shards, settings.replicas);
    let seed = nonce();
    let mut place = |target: Vec<Address>| {
        let voters =
            target.iter().map(|node| Member { id: ReplicaId(nonce()), node: node.clone() }).collect();
        Placement {
            members: Membership {
                index: FIRST_POSITION.index,
                term: FIRST_POSITION.term,
                voters,
                ..Membership::default()
            },
            target,
        }
    };
    let (shards, catalog) = (shards.into_iter().map(&mut place).collect(), place(catalog));
    ClusterMap {
        version: FIRST_POSITION.index,
        lineage: Lineage::starting_at(FIRST_POSITION),
        nodes,
        ..ClusterMap::new(cluster, settings, shards, catalog).with_seed(seed)
    }
}
