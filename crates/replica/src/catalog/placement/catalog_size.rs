//! How many replicas the catalog has: an odd number, and as many as a shard or more.
//!
//! No table can be opened without the catalog. In a large cluster two nodes are often down at once, so there it has five.

use embedps_protocol::NodeState;

use super::layout::Layout;
use super::room::MOST_PERCENT;
use super::search::{Found, Search};
use super::zones::{SAME_HOST, Zones};

/// From so many nodes on, a cluster is large.
pub(super) const LARGE_NODES: usize = 15;
/// It stays so down to this many, so that a few lost nodes do not cost the catalog two more replicas.
const STILL_LARGE_NODES: usize = 9;

/// For a cluster of these nodes, which is large from `large_nodes` on.
pub(super) fn catalog_replicas(zones: &Zones, nodes: &[usize], replicas: u32, large_nodes: usize) -> usize {
    match nodes.len() {
        count if replicas == 5 || (count >= large_nodes && can_spread_five(zones, nodes)) => 5,
        3.. => 3,
        _ => 1,
    }
}

/// Whether five replicas get a host each, and outlast the loss of a zone if three would.
///
/// A group falls only one voter short. So if a zone has two, a sixth host must be able to take one without giving its own zone a
/// majority. Otherwise a lost zone would keep a vote, and no other voter would get over a reboot.
fn can_spread_five(zones: &Zones, nodes: &[usize]) -> bool {
    let seats = zones.spread(nodes, 6);
    let neighbours = |at: usize| zones.neighbours(seats[at], seats[..at].iter().copied());
    neighbours(4) < SAME_HOST && (neighbours(4) == 0 || neighbours(5) < 2 || neighbours(2) > 0)
}

/// Gives the catalog more seats in a cluster that has grown, and goes back to three in one that has become small.
pub(super) fn resize(layout: &mut Layout, search: &mut Search) {
    let (catalog, replicas, usable) =
        (layout.catalog(), layout.replicas() as u32, layout.usable_nodes().len());
    let stays = |node: &usize| layout.nodes[*node].state == NodeState::Active;
    let staying = Vec::from_iter((0..layout.nodes.len()).filter(stays));
    let wanted = |large_nodes| catalog_replicas(&layout.zones, &staying, replicas, large_nodes);
    if layout.targets[catalog].len() > wanted(STILL_LARGE_NODES).max(3) {
        let sound = Vec::from_iter(
            layout.targets[catalog].iter().copied().filter(|it| layout.nodes[*it].is_usable()),
        );
        let mut seats = layout.zones.spread(&sound, 3);
        let others = Vec::from_iter(layout.targets[catalog].iter().copied().filter(|it| !sound.contains(it)));
        seats.extend(others.into_iter().take(3 - seats.len()));
        layout.targets[catalog].retain(|node| seats.contains(node));
        return;
    }
    let wanted = if replicas == 5 || usable >= 3 { wanted(LARGE_NODES) } else { 1 };
    while layout.targets[catalog].len() < wanted
        && let Found::Node(joining) = search.successor(layout, (catalog, None), MOST_PERCENT)
    {
        layout.replace(catalog, None, joining);
    }
}
