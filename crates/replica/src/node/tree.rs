//! A node's place in the tree by which a large cluster talks to the catalog's leader. See [`super::gathering`].
//!
//! The tree follows from the map alone, so it takes no message to build, and has no cycle among nodes with the same map.
//! The catalog's members are not in it: they have links to their leader anyway, and one of them is the root.

use std::time::Duration;

use embedps_protocol::{Address, ClusterMap, Level, NodeState};
use embedps_table::name_hash;

use crate::context::Env;

pub(super) struct Place {
    /// Among all nodes in the tree, counted level by level.
    pub(super) rank: usize,
    /// Those that the map takes for working, from its parent up.
    pub(super) ancestors: Vec<Address>,
    /// The number of the tree's levels below the root.
    pub(super) depth: u32,
}

/// Nodes of level 2 would pass each note on by itself, and straight to the leader.
pub(super) fn has_tree(env: &Env, map: &ClusterMap) -> bool {
    map.nodes.len() > env.limits.max_flat_nodes && env.levels.active >= Level::THIRD
}

pub(super) fn is_of_catalog(map: &ClusterMap, node: &Address) -> bool {
    map.catalog.members.members().any(|member| member.node == *node)
}

impl Place {
    /// `None` if the node is not in the tree.
    pub(super) fn of(node: &Address, map: &ClusterMap, fan_in: usize) -> Option<Self> {
        let mut nodes = Vec::from_iter(map.nodes.iter().filter(|(it, _)| !is_of_catalog(map, it)));
        // Neighbours by name tend to share a zone or a replica set, and so would fail together.
        nodes.sort_by_cached_key(|(it, _)| name_hash(it.as_str()));
        let rank = nodes.iter().position(|(it, _)| *it == node)?;
        let above = ranks_above(rank, fan_in).map(|rank| nodes[rank]);
        let working = above.filter(|(_, info)| info.state == NodeState::Active && !info.stalled);
        let depth = 1 + ranks_above(nodes.len() - 1, fan_in).count() as u32;
        Some(Self { rank, ancestors: working.map(|(it, _)| it.clone()).collect(), depth })
    }
}

/// The first `fan_in` ranks are the root's children.
fn ranks_above(rank: usize, fan_in: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(rank), move |rank| (rank / fan_in).checked_sub(1)).skip(1)
}

/// Of announcements.
pub(super) fn period(env: &Env) -> Duration {
    env.announce_period(env.map.as_ref().map_or(0, |map| map.nodes.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_1536_nodes_none_has_over_six_children_or_three_ancestors() {
        let mut children = [0; 1536];
        for rank in 0..children.len() {
            assert!(ranks_above(rank, 6).count() <= 3);
            ranks_above(rank, 6).take(1).for_each(|parent| children[parent] += 1);
        }
        assert_eq!((children.iter().max(), children.iter().sum::<usize>()), (Some(&6), 1536 - 6));
    }
}
