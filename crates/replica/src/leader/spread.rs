//! No step of a move gives a zone or a host a majority of the voters, unless it has one already or the target gives it one.
//!
//! Such a zone could acknowledge pushes by itself, and they would be lost with it. Copies end in any order, so the order of
//! the steps must be chosen: a new voter displaces the one in its own zone, and a group that is short first fills the gap.

use embedps_protocol::{Address, ClusterMap, Membership};

/// A group on the way to its target.
pub(super) struct Spread<'a> {
    map: &'a ClusterMap,
    voters: Vec<&'a Address>,
    target: Vec<&'a Address>,
}

impl<'a> Spread<'a> {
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
        let leaving =
            (0..voters.len()).filter(|at| voters.len() > target.len() && !target.contains(&voters[*at]));
        (joining.map(|node| [voters, &[*node][..]].concat()))
            .chain(leaving.map(|at| [&voters[..at], &voters[at + 1..]].concat()))
            .any(|next| self.is_safe(&next))
    }
}

fn voters(members: &Membership) -> Vec<&Address> {
    members.voters.iter().map(|voter| &voter.node).collect()
}
