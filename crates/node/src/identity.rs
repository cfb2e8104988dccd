//! Who this node is, for the tasks that make and accept connections.

use std::sync::{Arc, OnceLock};

use embedps_net::Credentials;
use embedps_protocol::{Address, ClusterId, Identity};
use embedps_replica::Node;

/// Clones share it. A process joins a cluster once, and never leaves it.
#[derive(Clone)]
pub(crate) struct OwnIdentity {
    name: Address,
    cluster: Arc<OnceLock<ClusterId>>,
    credentials: Credentials,
}

impl OwnIdentity {
    pub(crate) fn new(name: Address, credentials: Credentials, node: &Node) -> Self {
        let own = Self { name, cluster: Arc::default(), credentials };
        own.follow(node);
        own
    }

    pub(crate) fn follow(&self, node: &Node) {
        self.credentials.offer_levels(node.level_offer());
        if let Some(map) = node.map() {
            self.cluster.get_or_init(|| map.cluster);
        }
    }

    pub(crate) fn get(&self) -> Identity {
        Identity { name: self.name.clone(), cluster: self.cluster.get().copied() }
    }
}
