//! The nodes that have left the map. Their old disks may return, and only the catalog can tell them that they are old.
//!
//! They are part of the catalog's replicated state, but not of the map.

use std::collections::VecDeque;

use embedps_protocol::{Address, Change};
use serde::{Deserialize, Serialize};

/// Each costs the catalog's leader two attempts to connect a second.
const MAX_FORMER_NODES: usize = 256;

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerNodes(VecDeque<Address>);

impl FormerNodes {
    pub(crate) fn follow(&mut self, change: &Change) {
        let Change::Node(node, info) = change else { return };
        self.0.retain(|former| former != node);
        self.0.extend(info.is_none().then(|| node.clone()));
        self.0.drain(..self.0.len().saturating_sub(MAX_FORMER_NODES));
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Address> {
        self.0.iter()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
