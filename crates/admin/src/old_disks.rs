//! The shards that have gone back unnoticed, together with a group that has halted.
//!
//! All replicas of a node share one log. So a halt proves that a majority of some disks are old, and every shard with a majority on
//! those has gone back as far. It serves all the same if nobody remembers its later pushes, as when the catalog is among the victims.
//! `embedps recover` restarts it too. Only a new history fences its writers, and lets a worker that remembers a lost push go on.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use embedps_protocol::{Address, Holder, Membership, ShardId};

use crate::group::Group;
use crate::words::{group_names, listed};

/// Disks that a halt has shown to be old, and the shards on them that have not halted.
#[derive(Clone, Debug, PartialEq)]
pub struct OldDisks {
    /// Their nodes.
    pub nodes: Vec<Address>,
    /// Those that have a majority there.
    pub shards: Vec<ShardId>,
}

impl OldDisks {
    /// `None` if there is no such shard.
    pub(crate) fn find(groups: &BTreeMap<ShardId, Group>) -> Option<Self> {
        let nodes = BTreeSet::from_iter(groups.values().flat_map(suspects));
        let is_struck = |members: &Membership| {
            members.voters.iter().filter(|voter| nodes.contains(&voter.node)).count() >= members.majority()
        };
        let unnoticed =
            groups.values().filter(|it| it.id != ShardId::CATALOG && it.halted().next().is_none());
        // Repairs may have moved it since it went back, which the map need not show yet.
        let struck = unnoticed.filter(|group| {
            group.memberships().chain(group.map.placement(group.id).map(|it| &it.members)).any(is_struck)
        });
        let shards = Vec::from_iter(struck.map(|group| group.id));
        (!shards.is_empty()).then(|| Self { nodes: nodes.into_iter().cloned().collect(), shards })
    }
}

/// The nodes of a halted group's voters, but for those that are known to have the entry that it has lost.
fn suspects<'a>(group: &Group<'a>) -> Vec<&'a Address> {
    let lacks_an_entry = |node: &&Address| {
        let mut own = group.replicas.iter().filter(|(at, _)| at == node);
        let last = own.next().map(|(_, replica)| replica.last);
        group.halted().any(|(_, loss)| {
            loss.holder != Holder::Node((*node).clone())
                && !last.is_some_and(|it| it.covers(loss.claim.position))
        })
    };
    // A sound voter may know newer members than the old disks do.
    let halted = group.replicas.iter().filter(|(_, replica)| replica.halted.is_some());
    let memberships = halted.map(|(_, replica)| &replica.members).chain([group.members]);
    memberships.flat_map(|it| &it.voters).map(|voter| &voter.node).filter(lacks_an_entry).collect()
}

impl fmt::Display for OldDisks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "ROLLED BACK TOO: {}, with a majority on the same old disks ({}).\n    \
             MAY HAVE LOST: every push since those disks were saved, though no node can tell. Put newer disks back if \
             you have them. Otherwise replay those pushes, or restore a later snapshot.",
            group_names(&self.shards),
            listed(&self.nodes)
        )
    }
}
