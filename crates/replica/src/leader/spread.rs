//! No step of a move gives a zone or a host a majority of the voters, unless it has one already or the target gives it one.
//!
//! Such a zone could acknowledge pushes by itself, and they would be lost with it. Copies end in any order, so the order of
//! the steps must be chosen: a new voter displaces the one in its own zone, and a group that is short first fills the gap.

use embedps_protocol::{Address, ClusterMap, Membership};

/// A group on the way to its target.
pub(super) struct VoterSpread<'a> {
    map: &'a ClusterMap,
    voters: Vec<&'a Address>,
    target: Vec<&'a Address>,
}

impl<'a> VoterSpread<'a> {
    pub(super) fn new(map: &'a ClusterMap, members: &'a Membership, target: &'a [Address]) -> Self {
        Self { map, voters: voters(members), target: target.iter().collect() }
    }

    /// Whether these may be the next members.
    pub(super) fn allows(&self, next: &Membership) -> bool {
        self.is_safe(&voters(next)) || !self.has_safe_step()
    }

    /// It is least for the voters that are spread best.
    pub(super) fn crowding(&self, next: &Membership) -> usize {
        self.map.count_by_domain(voters(next)).values().map(|count| count * count).sum()
    }

    fn is_safe(&self, next: &[&Address]) -> bool {
        let [next, now, wanted] =
            [next, &self.voters, &self.target].map(|it| self.map.majority_domains(it, self.target.len()));
        next.iter().all(|domain| now.contains(domain) || wanted.contains(domain))
    }

    /// There is one, now or once a copy has ended, unless a host's nodes claim different zones.
    fn has_safe_step(&self) -> bool {
        let Self { voters, target, .. } = self;
        let joining = target.iter().filter(|node| !voters.contains(node));
        // Of two voters on one node, the earlier is lost.
        let is_spare = |at: usize| !target.contains(&voters[at]) || voters[at + 1..].contains(&voters[at]);
        let leaving = (0..voters.len()).filter(|at| voters.len() > target.len() && is_spare(*at));
        (joining.map(|node| [voters, &[*node][..]].concat()))
            .chain(leaving.map(|at| [&voters[..at], &voters[at + 1..]].concat()))
            .any(|next| self.is_safe(&next))
    }
}

fn voters(members: &Membership) -> Vec<&Address> {
    members.voters.iter().map(|voter| &voter.node).collect()
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Member, NodeInfo, ReplicaId};

    use super::*;
    use crate::testing::Scene;

    fn members(nodes: &[&str]) -> Membership {
        let voters = (1..).zip(nodes).map(|(id, node)| Member { id: ReplicaId(id), node: (*node).into() });
        Membership { voters: voters.collect(), ..Membership::default() }
    }

    #[test]
    fn a_lost_voter_beside_its_successor_leaves_before_their_zone_gets_a_majority() {
        let mut map = Scene::new().map_mut().clone();
        let target = ["a1", "a2", "a3", "b1", "b2"].map(Address::from);
        for node in &target {
            map.nodes.insert(node.clone(), NodeInfo::new(node.as_str()[..1].into(), u64::MAX));
        }
        let now = members(&["b1", "a1", "a2", "a3", "b2", "b1"]);
        let spread = VoterSpread::new(&map, &now, &target);
        assert!(!spread.allows(&members(&["b1", "a1", "a2", "b2", "b1"])));
        assert!(spread.allows(&members(&["a1", "a2", "a3", "b2", "b1"])));
    }
}
