//! How a child's group begins.
//!
//! A voter that is created twice has forgotten its vote and its log. So each first voter's identity follows from the process
//! that the catalog has last heard on its node. No other process can take it, and that one does so once.

use embedps_protocol::{
    Address, ClusterMap, History, HistoryId, Member, Membership, Placement, ReplicaId, Serial, ShardId,
    Tenancy,
};
use embedps_table::mix;

use crate::group::FIRST_POSITION;

/// The child's log starts this far beyond its parent's. So the sessions and the writers that it inherits, which are
/// ordered by the indexes of their entries, come before all of its own.
const LEAD_ENTRIES: u64 = 1 << 32;

fn founder_id(process: u64, history: HistoryId) -> ReplicaId {
    ReplicaId(mix(process ^ history.0).clamp(1, u64::MAX - 1))
}

/// Of a child on these nodes, each with its process. `parent_index` is about where the parent's log ends.
pub(crate) fn first_placement(nodes: Vec<(Address, u64)>, id: HistoryId, parent_index: u64) -> Placement {
    let voter =
        |(node, process): &(Address, u64)| Member { id: founder_id(*process, id), node: node.clone() };
    let members = Membership {
        history: History { id, ..History::default() },
        index: parent_index.saturating_add(LEAD_ENTRIES),
        term: FIRST_POSITION.term,
        voters: nodes.iter().map(voter).collect(),
        ..Membership::default()
    };
    Placement { members, target: nodes.into_iter().map(|(node, _)| node).collect() }
}

/// The pending children of which this process is a first voter, each with that identity and its first state. One that has
/// changed its members since has missed that voter, and replaces it like any that is lost.
pub(crate) fn children_of(
    map: &ClusterMap,
    process: u64,
) -> impl Iterator<Item = (ShardId, ReplicaId, &Membership, Tenancy)> {
    map.ranges.pending().filter_map(move |(child, parent, range)| {
        let (members, parent_range) = (&map.placement(child)?.members, map.ranges.of(parent)?);
        let id = founder_id(process, members.history.id);
        let tenancy =
            Tenancy::Filling { parent_range, range, next: Serial::default(), is_whole: false, ready: None };
        (members.term == FIRST_POSITION.term && members.is_voter(id)).then_some((child, id, members, tenancy))
    })
}
