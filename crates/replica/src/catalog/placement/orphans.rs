//! Lets the shards of a broken replica set stay with its survivors, so that a lost node costs one copy for each of its replicas.
//!
//! The survivors are spares of another set until a node comes for the lost one. Their shards are *orphans*: each borrows its last
//! replica from whichever node can best afford it. To move them into other sets whole would take three times the copies, give three
//! times as many nodes more work, and leave the survivors idle. And all of it would be copied back to the new node.

use super::layout::Layout;
use super::room::AMPLE_PERCENT;
use super::search::may_join;

/// Whether all the shard's other nodes are in one set that has spares. Which of its nodes those are is not known.
pub(super) fn may_borrow(layout: &Layout, shard: usize, leaving: usize) -> bool {
    let rest = Vec::from_iter(layout.staying(shard, Some(leaving)));
    let set = rest.first().map_or(&[][..], |node| layout.set_of(*node));
    shard != layout.catalog()
        && rest.len() > 1
        && set.len() > layout.replicas()
        && rest.iter().all(|node| set.contains(node))
}

/// Of equally full nodes, the one for which this is least lends a place. The catalog and the seeds serve every worker, so their sets come last.
pub(super) fn reluctance(layout: &Layout, node: usize) -> (bool, u8) {
    let set = layout.set_of(node).iter();
    let serves_all = |it: &usize| layout.nodes[*it].is_seed || layout.targets[layout.catalog()].contains(it);
    let busy_percent = set.clone().filter_map(|it| layout.nodes[*it].busy_percent).max();
    (set.clone().any(serves_all), busy_percent.unwrap_or(0))
}

/// Whether the shard is an orphan, none of whose nodes has a clearly emptier one that could relieve it.
pub(super) fn stays(layout: &Layout, shard: usize) -> bool {
    let (target, weight, zones) = (&layout.targets[shard], layout.weight(shard), &layout.zones);
    let is_borrowed = |node: &usize| {
        may_borrow(layout, shard, *node) && !target.iter().all(|it| layout.set_of(*node).contains(it))
    };
    let could_relieve = |giver: usize, taker: usize| {
        if layout.nodes[taker].level_with(weight) >= layout.nodes[giver].level(weight) {
            return false;
        }
        let neighbours = |node| layout.neighbours(shard, Some(giver), node);
        match target.contains(&taker) {
            // A survivor can take other shards, unless each zone must hold them all.
            true => zones.crowding(&zones.spread(&layout.usable_nodes(), target.len() + 1)) == 0,
            false => {
                neighbours(taker) <= neighbours(giver)
                    && may_join(layout, (shard, Some(giver)), taker, AMPLE_PERCENT)
            }
        }
    };
    target.iter().any(is_borrowed)
        && !target.iter().any(|giver| (0..layout.nodes.len()).any(|taker| could_relieve(*giver, taker)))
}
