//! The replica sets as an operator sees them: nodes that share a shard are of one set.

use std::collections::BTreeMap;

use crate::{Address, ClusterMap};

impl ClusterMap {
    /// For each node that is to hold a shard, the first node of its set.
    pub fn replica_sets(&self) -> BTreeMap<&Address, &Address> {
        fn root<'a>(links: &BTreeMap<&'a Address, &'a Address>, mut node: &'a Address) -> &'a Address {
            while let Some(next) = links.get(node).filter(|next| **next != node) {
                node = next;
            }
            node
        }
        let mut links = BTreeMap::new();
        for target in self.shards.iter().map(|it| &it.target) {
            let roots = Vec::from_iter(target.iter().map(|node| root(&links, node)));
            if let Some(first) = roots.iter().copied().min() {
                links.extend(roots.into_iter().chain(target).map(|node| (node, first)));
            }
        }
        links.keys().map(|node| (*node, root(&links, node))).collect()
    }
}
