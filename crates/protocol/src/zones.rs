//! When a zone counts as away, and when nodes can be spared. The catalog and the commands must agree on both.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Address, ClusterMap, NodeState, Settings};

impl Settings {
    /// For how many grace periods the nodes of an [absent zone](ClusterMap::absent_zones) may be silent.
    pub const ZONE_GRACES: u32 = 10;
}

impl ClusterMap {
    /// Why too few nodes or hosts would remain without these nodes, if they would.
    pub fn lacks_nodes_without(
        &self,
        nodes: &BTreeSet<Address>,
        is_up: impl Fn(&Address) -> bool,
    ) -> Option<String> {
        let usable = self.nodes.iter().filter(|(_, info)| info.state == NodeState::Active && !info.stalled);
        let left = Vec::from_iter(usable.map(|(node, _)| node).filter(|it| !nodes.contains(it) && is_up(it)));
        // The catalog has three replicas even where shards have one, and never shrinks.
        let (catalog, replicas) = (&self.catalog.target, self.settings.replicas as usize);
        let (who, needed) = if catalog.len() > replicas && catalog.iter().any(|node| nodes.contains(node)) {
            ("the catalog", catalog.len())
        } else {
            ("each shard", replicas)
        };
        let has_hosts = BTreeSet::from_iter(self.nodes.keys().map(Address::host)).len() >= needed;
        let (what, left) = match has_hosts && left.len() >= needed {
            true => ("hosts", BTreeSet::from_iter(left.into_iter().map(Address::host)).len()),
            false => ("nodes", left.len()),
        };
        let nodes = Address::name_all(nodes);
        (left < needed).then(|| {
            format!(
                "{who} needs {needed} {what}, and without {nodes} only {left} would be active and up; add a node first"
            )
        })
    }

    /// The zones in which several active nodes are down, and those have most of its memory.
    pub fn absent_zones(&self, is_down: impl Fn(&Address) -> bool) -> Vec<&str> {
        #[derive(Default)]
        struct Zone {
            down: usize,
            down_bytes: u128,
            bytes: u128,
        }
        let mut zones = BTreeMap::<&str, Zone>::new();
        for (node, info) in self.nodes.iter().filter(|(_, info)| info.state == NodeState::Active) {
            let (zone, bytes) = (zones.entry(&info.zone).or_default(), u128::from(info.limit_bytes));
            zone.bytes += bytes;
            if is_down(node) {
                (zone.down, zone.down_bytes) = (zone.down + 1, zone.down_bytes + bytes);
            }
        }
        zones.retain(|name, zone| !name.is_empty() && zone.down > 1 && zone.down_bytes * 2 > zone.bytes);
        zones.into_keys().collect()
    }
}
