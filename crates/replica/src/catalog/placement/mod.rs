//! Decides which nodes should hold each group, and which of them should lead it.
//!
//! These are pure functions of the map and of what the nodes announce, so a new leader of the catalog carries on
//! where the last one left off. They only set targets. Each group moves itself, by its own log, so no decision
//! here can lose data.

mod facts;
mod heat;
mod initial;
mod layout;
mod leaders;
mod plan;
mod quarantine;
mod room;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use embedps_protocol::{Address, ClusterMap, NodeInfo};

pub(crate) use facts::{Facts, Usage};
pub(crate) use heat::{Heat, Weights};
pub(crate) use initial::initial;
pub(crate) use plan::{plan, shortfall};
pub(crate) use quarantine::Quarantine;

/// How many replicas the catalog should have: an odd number, and as many as a shard or more.
pub(crate) fn catalog_replicas(nodes: usize, replicas: u32) -> usize {
    match (replicas, nodes) {
        (5, _) => 5,
        (_, 3..) => 3,
        _ => 1,
    }
}

/// Whether the node holds no replica, and is to hold none.
pub(crate) fn is_empty(map: &ClusterMap, node: &Address) -> bool {
    map.placements().all(|(_, placement)| {
        !placement.target.contains(node) && placement.members.members().all(|member| member.node != *node)
    })
}

/// The zone of each node, by the node's number: its rank in the order of addresses.
struct Zones(Vec<usize>);

impl Zones {
    /// A zone is numbered like its first node. The nodes of one host that were given no zone count as one.
    fn new<'a>(nodes: impl IntoIterator<Item = (&'a Address, &'a NodeInfo)>) -> Self {
        let mut named = BTreeMap::new();
        let domains = nodes.into_iter().map(|(address, info)| info.failure_domain(address));
        Self(domains.enumerate().map(|(node, domain)| *named.entry(domain).or_insert(node)).collect())
    }

    /// The zones of these nodes alone, which are numbered anew in the order given.
    fn among(&self, nodes: &[usize]) -> Self {
        let first_of_zone =
            |node: &usize| nodes.iter().take_while(|it| self.0[**it] != self.0[*node]).count();
        Self(nodes.iter().map(first_of_zone).collect())
    }

    /// How many of `others` are in the zone of `node`.
    fn neighbours(&self, node: usize, others: impl IntoIterator<Item = usize>) -> usize {
        others.into_iter().filter(|other| self.0[*other] == self.0[node]).count()
    }

    /// How many pairs of these nodes share a zone. It is least when they are spread as evenly as can be.
    fn crowding(&self, nodes: &[usize]) -> usize {
        (0..nodes.len()).map(|at| self.neighbours(nodes[at], nodes[..at].iter().copied())).sum()
    }

    /// Up to `count` of the candidates, with the least crowding. Among equals, the earlier is taken.
    fn spread(&self, candidates: &[usize], count: usize) -> Vec<usize> {
        let mut chosen = Vec::new();
        for _ in 0..count {
            let rest = candidates.iter().copied().filter(|node| !chosen.contains(node));
            let best = rest.min_by_key(|node| self.neighbours(*node, chosen.iter().copied()));
            chosen.extend(best);
        }
        chosen
    }
}
