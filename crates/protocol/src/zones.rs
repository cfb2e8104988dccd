//! When a zone holds a majority, when it counts as away, and when nodes can be spared. Nodes and commands must agree on these.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Address, ClusterMap, FailureDomain, NodeState, Settings};

/// A zone with at most one of so many parts of the memory is cheap to rebuild. It may be just a machine with several nodes.
const SMALL_ZONE_PARTS: u128 = 8;

impl Settings {
    /// For how many grace periods the nodes of an [absent zone](ClusterMap::absent_zones) may be silent.
    pub const ZONE_GRACES: u32 = 10;
}

impl ClusterMap {
    /// How many of these nodes each zone and each host has.
    pub fn count_by_domain<'a>(
        &'a self,
        nodes: impl IntoIterator<Item = &'a Address>,
    ) -> BTreeMap<FailureDomain<'a>, usize> {
        let mut counts = BTreeMap::new();
        for node in nodes {
            let host = FailureDomain::Host(node.host());
            let zone = self.nodes.get(node).map(|info| info.failure_domain(node)).filter(|it| *it != host);
            zone.into_iter().chain([host]).for_each(|domain| *counts.entry(domain).or_default() += 1);
        }
        counts
    }

    /// The zone and the host that could save a push by themselves, in a group with these voters that should have `wanted`.
    pub fn majority_domains<'a>(&'a self, voters: &[&'a Address], wanted: usize) -> Vec<FailureDomain<'a>> {
        let counts = self.count_by_domain(voters.iter().copied()).into_iter();
        counts.filter(|(_, count)| *count > voters.len().max(wanted) / 2).map(|(domain, _)| domain).collect()
    }

    /// Why too few nodes or hosts would remain without these nodes, if they would.
    pub fn lacks_nodes_without(
        &self,
        nodes: &BTreeSet<Address>,
        is_up: impl Fn(&Address) -> bool,
    ) -> Option<String> {
        let usable = self.nodes.iter().filter(|(_, info)| info.state == NodeState::Active && !info.stalled);
        let left = Vec::from_iter(usable.map(|(node, _)| node).filter(|it| !nodes.contains(it) && is_up(it)));
        // The catalog has three replicas even where shards have one, and never shrinks below that.
        let (catalog, replicas) = (&self.catalog.target, self.settings.replicas as usize);
        let seats = catalog.len().min(3);
        let (who, needed) = if seats > replicas && catalog.iter().any(|node| nodes.contains(node)) {
            ("the catalog", seats)
        } else {
            ("each shard", replicas)
        };
        let (what, left) = match self.hosts().min(left.len()) >= needed {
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

    /// Why no repair can be made on the hosts that are left, however much memory they have.
    pub fn lacks_hosts(&self) -> Option<String> {
        let active = self.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
        let active = Vec::from_iter(active.map(|(node, _)| node.host()));
        let (left, needed) = (BTreeSet::from_iter(&active).len(), self.settings.replicas as usize);
        (left < needed && self.hosts().min(active.len()) >= needed).then(|| {
            format!(
                "Only {left} hosts have active nodes, and a shard's {needed} replicas need one each. Add a node on \
                 another host"
            )
        })
    }

    fn hosts(&self) -> usize {
        BTreeSet::from_iter(self.nodes.keys().map(Address::host)).len()
    }

    /// The large zones in which several active nodes are down, and those have most of its memory.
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
        let all_bytes: u128 = zones.values().map(|zone| zone.bytes).sum();
        zones.retain(|_, zone| zone.bytes * SMALL_ZONE_PARTS > all_bytes);
        zones.retain(|name, zone| !name.is_empty() && zone.down > 1 && zone.down_bytes * 2 > zone.bytes);
        zones.into_keys().collect()
    }
}
