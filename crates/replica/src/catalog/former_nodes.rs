//! The nodes that have left the map. Their old disks may return, and only the catalog can tell them that they are old.
//!
//! They are part of the catalog's replicated state, but not of the map.

use std::collections::{BTreeMap, VecDeque};

use embedps_protocol::{Address, Change, NodeInfo, NodeState};
use serde::{Deserialize, Serialize};

/// Each costs the catalog's leader two attempts to connect a second.
const MAX_FORMER_NODES: usize = 256;

/// Oldest first, each with whether it was drained.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerNodes(VecDeque<(Address, bool)>);

impl FormerNodes {
    /// `nodes` are those of the map before the change.
    pub(crate) fn follow(&mut self, nodes: &BTreeMap<Address, NodeInfo>, change: &Change) {
        let Change::Node(node, info) = change else { return };
        self.0.retain(|(former, _)| former != node);
        let was_drained = nodes.get(node).is_some_and(|it| it.state == NodeState::Draining);
        self.0.extend(info.is_none().then(|| (node.clone(), was_drained)));
        self.0.drain(..self.0.len().saturating_sub(MAX_FORMER_NODES));
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Address> {
        self.0.iter().map(|(node, _)| node)
    }

    pub(crate) fn was_drained(&self, node: &Address) -> bool {
        self.0.iter().any(|(former, was_drained)| *was_drained && former == node)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
