//! What the map says of one node.

use serde::{Deserialize, Serialize};

use crate::Address;

/// Whether a node should hold replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It takes its share.
    Active,
    /// An operator asked for it to be emptied. It leaves the map once it is empty and silent, and returns as it left.
    Draining,
    /// It was silent for the grace period. It leaves the map once it is empty, or is active again if it returns.
    Dead,
}

/// What the catalog knows of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Nodes that may fail together. Empty if none was given.
    pub zone: String,
    /// Whether it should hold replicas.
    pub state: NodeState,
    /// The process that `embedps init` found here, which alone may create the node's first replicas.
    pub founder: Option<u64>,
    /// The memory that its rows may take.
    pub limit_bytes: u64,
    /// Whether a replica here has lagged and gained nothing for the grace period. The node then gets no others
    /// until it has worked for a while. A draining node gets none anyway, and there this says that it is [given up](Self::is_given_up).
    pub stalled: bool,
}

impl NodeInfo {
    /// Of a node that has just joined.
    pub fn new(zone: String, limit_bytes: u64) -> Self {
        Self { zone, state: NodeState::Active, founder: None, limit_bytes, stalled: false }
    }

    /// Whether the cluster no longer waits for it. That is apart from whether it is drained, which only an operator changes.
    pub fn is_given_up(&self) -> bool {
        self.state == NodeState::Dead || (self.state == NodeState::Draining && self.stalled)
    }

    /// Whether it is there, and [gets no replicas](Self::stalled) until it has worked for a while.
    pub fn is_stalled(&self) -> bool {
        self.stalled && self.state != NodeState::Draining
    }

    /// The node once it is made active, drained or given up. Neither of the last two undoes the other.
    pub fn with_state(&self, state: NodeState) -> Self {
        let (state, stalled) = match (self.state, state) {
            (NodeState::Draining, NodeState::Dead) => (NodeState::Draining, true),
            (_, NodeState::Draining) => (state, self.is_given_up()),
            _ => (state, self.is_stalled()),
        };
        Self { state, stalled, ..self.clone() }
    }

    /// The name of the nodes that may fail together with this one: its zone, or without one its host.
    pub fn failure_domain<'a>(&'a self, address: &'a Address) -> FailureDomain<'a> {
        match self.zone.as_str() {
            "" => FailureDomain::Host(address.host()),
            zone => FailureDomain::Zone(zone),
        }
    }
}

/// Nodes that may fail together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum FailureDomain<'a> {
    Zone(&'a str),
    Host(&'a str),
}
