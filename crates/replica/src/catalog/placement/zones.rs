//! Which nodes may fail together: those of one host, and those of one zone.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, NodeInfo};

/// Two replicas on one host are worse than any number in one zone.
pub(super) const SAME_HOST: usize = 32;

/// The zone and the host of each node, by the node's number. Each is numbered like its first node.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Zones {
    pub(super) zone: Vec<usize>,
    pub(super) host: Vec<usize>,
}

impl Zones {
    /// A host lies in the zone of its first node, whatever the others say, or else is a zone of its own. Where the hosts
    /// are too few to keep replicas apart, as in a local cluster, only the zones count.
    pub(super) fn new(nodes: &[(&Address, &NodeInfo)], replicas: u32) -> Self {
        let zone = numbered(nodes.iter().map(|(address, info)| info.failure_domain(address)));
        let host = numbered(nodes.iter().map(|(address, _)| address.host()));
        match BTreeSet::from_iter(&host).len() >= replicas.max(3) as usize {
            true => Self { zone: host.iter().map(|first| zone[*first]).collect(), host },
            false => Self { zone, host: (0..nodes.len()).collect() },
        }
    }

    /// Adds a node that fails alone.
    pub(super) fn push(&mut self) {
        self.zone.push(self.host.len());
        self.host.push(self.host.len());
    }

    /// The zones of these nodes alone, which are numbered anew in the order given.
    pub(super) fn among(&self, nodes: &[usize]) -> Self {
        let among = |numbers: &[usize]| numbered(nodes.iter().map(|node| numbers[*node]));
        Self { zone: among(&self.zone), host: among(&self.host) }
    }

    /// How many of `others` are in the zone of `node`. One on its host adds [`SAME_HOST`].
    pub(super) fn neighbours(&self, node: usize, others: impl IntoIterator<Item = usize>) -> usize {
        let nearness = |other: usize| {
            usize::from(self.zone[other] == self.zone[node])
                + usize::from(self.host[other] == self.host[node]) * SAME_HOST
        };
        others.into_iter().map(nearness).sum()
    }

    /// How many pairs of these nodes are neighbours. It is least when they are spread as evenly as can be.
    pub(super) fn crowding(&self, nodes: &[usize]) -> usize {
        (0..nodes.len()).map(|at| self.neighbours(nodes[at], nodes[..at].iter().copied())).sum()
    }

    /// Up to `count` of the candidates, with the least crowding. Among equals, the earlier is taken.
    pub(super) fn spread(&self, candidates: &[usize], count: usize) -> Vec<usize> {
        let mut chosen = Vec::new();
        for _ in 0..count {
            let rest = candidates.iter().copied().filter(|node| !chosen.contains(node));
            let best = rest.min_by_key(|node| self.neighbours(*node, chosen.iter().copied()));
            chosen.extend(best);
        }
        chosen
    }
}

/// Gives each the position of the first that equals it.
fn numbered<T: Ord>(names: impl Iterator<Item = T>) -> Vec<usize> {
    let mut firsts = BTreeMap::new();
    names.enumerate().map(|(at, name)| *firsts.entry(name).or_insert(at)).collect()
}
