//! The nodes that have left the map. Their old disks may return, and only the catalog can tell them that they are old.
//!
//! They are part of the catalog's replicated state, and from level 2 on also of the map's [tombstones](crate::Tombstones).

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{Address, Change, ClusterMap, NodeInfo, NodeState};

/// Each costs the catalog's leader two attempts to connect a second.
const MAX_FORMER_NODES: usize = 256;

/// Oldest first, each with whether it was drained.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerNodes(VecDeque<(Address, bool)>);

impl FormerNodes {
    /// `nodes` are those of the map before the change.
    pub fn follow(&mut self, nodes: &BTreeMap<Address, NodeInfo>, change: &Change) {
        let Change::Node(node, info) = change else { return };
        self.0.retain(|(former, _)| former != node);
        let was_drained = nodes.get(node).is_some_and(|it| it.state == NodeState::Draining);
        self.0.extend(info.is_none().then(|| (node.clone(), was_drained)));
        self.0.drain(..self.0.len().saturating_sub(MAX_FORMER_NODES));
    }

    /// For a catalog that `embedps recover` starts with this map, which may be later than its own state.
    pub fn catch_up_with(&mut self, map: &ClusterMap) {
        let later = &map.tombstones.nodes;
        self.0.retain(|(node, _)| !map.nodes.contains_key(node) && later.iter().all(|other| other != node));
        self.0.extend(later.0.iter().cloned());
        self.0.drain(..self.0.len().saturating_sub(MAX_FORMER_NODES));
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Address> {
        self.0.iter().map(|(node, _)| node)
    }

    /// Whether it was draining when it left.
    pub fn was_drained(&self, node: &Address) -> bool {
        self.0.iter().any(|(former, was_drained)| *was_drained && former == node)
    }

    /// Whether no node has left.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
