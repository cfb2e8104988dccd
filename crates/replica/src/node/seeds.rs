//! What is known of the addresses in `--join`.
//!
//! A seed is spelled as the operator likes, and may lead to several nodes or to this one. It serves only to learn
//! who is there. Everything else is said to those nodes by their own names.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, ClusterId, Identity};

pub(super) struct Seeds {
    own_name: Address,
    /// Whom each led to when it last led to anybody.
    nodes: BTreeMap<Address, Vec<Identity>>,
    /// Those that have several addresses, of which no majority answered then.
    mostly_silent: BTreeSet<Address>,
    /// The last cluster that has announced itself here, as it does to the nodes in its own `--join`.
    claimant: Option<ClusterId>,
}

impl Seeds {
    pub(super) fn new(own_name: Address, join: Vec<Address>) -> Self {
        let nodes = join.into_iter().map(|seed| (seed, Vec::new())).collect();
        let mut seeds = Self { nodes, own_name, mostly_silent: BTreeSet::new(), claimant: None };
        let name = seeds.own_name.clone();
        seeds.met(&name, vec![Identity { name: name.clone(), cluster: None }], true);
        seeds
    }

    /// The seeds to meet: all that may be other nodes, or only those that have never answered, or not enough `for_init`.
    pub(super) fn to_meet(&self, all: bool, for_init: bool) -> impl Iterator<Item = &Address> {
        let due = (self.nodes.iter()).filter(move |(seed, nodes)| {
            all || nodes.is_empty() || (for_init && self.mostly_silent.contains(*seed))
        });
        due.map(|(seed, _)| seed).filter(|seed| **seed != self.own_name)
    }

    /// Returns the nodes that are news, or whose cluster is.
    pub(super) fn met(&mut self, seed: &Address, nodes: Vec<Identity>, are_most: bool) -> Vec<Identity> {
        let Some(known) = self.nodes.get_mut(seed) else { return Vec::new() };
        // A node's own name stands for that node alone, however many addresses its machine has.
        if are_most || nodes.iter().any(|node| node.name == *seed) {
            self.mostly_silent.remove(seed);
        } else {
            self.mostly_silent.insert(seed.clone());
        }
        let before = std::mem::replace(known, nodes);
        known.iter().filter(|node| !before.contains(node) && node.name != self.own_name).cloned().collect()
    }

    /// The other nodes that the seeds lead to, unless they are of another cluster than `ours`.
    pub(super) fn names(&self, ours: Option<ClusterId>) -> impl Iterator<Item = &Address> {
        let nodes = self.nodes.values().flatten().filter(move |node| !is_foreign(node, ours));
        nodes.map(|node| &node.name).filter(|name| **name != self.own_name)
    }

    /// A node that they lead to, of another cluster than this one if one is given, and its cluster.
    pub(super) fn cluster_besides(&self, ours: Option<ClusterId>) -> Option<(&Address, ClusterId)> {
        let nodes = self.nodes.values().flatten();
        nodes.filter_map(|node| Some((&node.name, node.cluster?))).find(|(_, theirs)| Some(*theirs) != ours)
    }

    /// A node of this cluster has announced itself to this one, which has none. Returns whether it is a seed.
    ///
    /// A seed belongs to it if the sender has it in its `--join` too, because such nodes may be all that is left of its
    /// cluster. Another node does not: it may have been moved here from a cluster that still calls on it.
    pub(super) fn hear_claim(&mut self, cluster: ClusterId, is_to_seed: bool) -> bool {
        let is_seed = self.nodes.is_empty() || self.lead_to(&self.own_name);
        self.claimant = is_to_seed.then_some(cluster).or(self.claimant).filter(|_| is_seed);
        is_seed
    }

    /// Whether a node without a cluster should join the one that `from` has shown it. The catalog's mere call on a
    /// former node is no reason.
    pub(super) fn vouch_for(&self, from: &Address, cluster: ClusterId) -> bool {
        (self.lead_to(from) || self.claimant == Some(cluster))
            && self.cluster_besides(Some(cluster)).is_none()
    }

    /// Whether this node is a seed, or could yet turn out to be one.
    pub(super) fn may_lead_here(&self) -> bool {
        self.nodes.is_empty()
            || self.lead_to(&self.own_name)
            || !self.mostly_silent.is_empty()
            || self.nodes.values().any(Vec::is_empty)
    }

    pub(super) fn lead_to(&self, name: &Address) -> bool {
        self.nodes.values().flatten().any(|node| node.name == *name)
    }

    /// Whether most of the seeds that are not this node lead to other clusters alone.
    pub(super) fn are_mostly_foreign(&self, ours: ClusterId) -> bool {
        let (mut others, mut foreign) = (0, 0);
        for nodes in self.nodes.values() {
            let strangers: Vec<_> = nodes.iter().filter(|node| node.name != self.own_name).collect();
            others += usize::from(nodes.is_empty() || !strangers.is_empty());
            foreign +=
                usize::from(!strangers.is_empty() && strangers.iter().all(|it| is_foreign(it, Some(ours))));
        }
        2 * foreign > others
    }

    /// Unless a majority of the seeds lead, by most of their addresses, to nodes that are all `present`, says which do not.
    /// The first in order breaks a tie, so any two majorities still share a seed, and a node behind it.
    pub(super) fn check_majority(&self, present: impl Fn(&Address) -> bool) -> Result<(), Vec<Address>> {
        let is_missing = |(seed, nodes): &(&Address, &Vec<Identity>)| {
            nodes.is_empty()
                || self.mostly_silent.contains(*seed)
                || !nodes.iter().all(|node| present(&node.name))
        };
        let missing = self.nodes.iter().filter(is_missing);
        let missing: Vec<_> = missing.map(|(seed, _)| seed.clone()).collect();
        let tie_breaker = self.nodes.iter().next().is_some_and(|first| is_missing(&first));
        if 2 * missing.len() + usize::from(tie_breaker) <= self.nodes.len() { Ok(()) } else { Err(missing) }
    }
}

fn is_foreign(node: &Identity, ours: Option<ClusterId>) -> bool {
    ours.zip(node.cluster).is_some_and(|(ours, theirs)| ours != theirs)
}
