//! A catalog whose majority has rebooted hears at least half of all nodes in its map, before any of its voters trusts its disk.
//!
//! Three former voters on old disks agree with each other in everything, and would run a second cluster. Any node that has gone
//! on has a later map, which ends them. So with this rule that takes old disks on half of the nodes, and not on three.
//!
//! Every node announces itself to each member of the catalog, so the rule needs no message of its own. The price is that a cluster
//! of which most stays down after a power cut waits for `embedps recover`, which vouches for the disk that it starts from.

use std::collections::BTreeSet;

use embedps_protocol::Address;
use embedps_protocol::peer::Frame;

use crate::context::Env;

/// Since the process started.
#[derive(Default)]
pub(crate) struct Census {
    /// Of the nodes in the map, until they are enough.
    heard: BTreeSet<Address>,
    is_complete: bool,
}

impl Census {
    pub(crate) fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// A node with a later map counts only once this one has that map. One without any has lost what it could tell.
    pub(crate) fn hear(&mut self, env: &Env, frame: &Frame) {
        let Some(map) = env.map.as_ref().filter(|_| !self.is_complete) else { return };
        if (1..=map.version).contains(&frame.map_version)
            && map.nodes.contains_key(&frame.from)
            && !self.heard.contains(&frame.from)
        {
            self.heard.insert(frame.from.clone());
        }
    }

    /// At each tick of a node with a replica of the catalog. Nodes that are drained or given up may never return, and are not awaited.
    pub(crate) fn count(&mut self, env: &Env) {
        let Some(map) = env.map.as_ref().filter(|_| !self.is_complete) else { return };
        if map.is_half_of_its_nodes(|node| *node == env.address || self.heard.contains(node)) {
            *self = Self { heard: BTreeSet::new(), is_complete: true };
        }
    }
}
