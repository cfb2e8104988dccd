//! Finds a node for one replica: in the shard's home if it can, and else, or for an [orphan](orphans), among all nodes.
//!
//! A plan must not hold up its node's other work. So it searches all nodes only so often, and the groups that are left
//! take turns in the next plans.

use super::layout::Layout;
use super::orphans;
use super::zones::SAME_HOST;

/// How many shards are copied to one node at a time. More would only slow each, and the node's own work.
pub(super) const MAX_INBOUND_COPIES: usize = 2;

/// How many nodes a plan looks at for the most urgent groups, and again for those whose turn it is.
const MAX_LOOKS: usize = 200_000;

pub(super) enum Found {
    Node(usize),
    /// The best nodes are busy with other copies, or it is not the group's turn.
    NotYet,
    Nowhere,
}

pub(super) struct Search {
    usable: Vec<usize>,
    /// As many of those as a group can have, spread as well as can be.
    ideal: Vec<usize>,
    searches_left: usize,
    turns: usize,
    turn: usize,
    pub(super) has_put_off: bool,
}

impl Search {
    pub(super) fn new(layout: &Layout, turn: usize) -> Self {
        let usable = layout.usable_nodes();
        let ideal = layout.zones.spread(&usable, layout.targets.iter().map(Vec::len).max().unwrap_or(0));
        let searches_left = MAX_LOOKS.div_ceil(usable.len().max(1));
        let turns = layout.groups.len().div_ceil(searches_left);
        Self { usable, ideal, searches_left, turns, turn: turn % turns, has_put_off: false }
    }

    /// Whether other nodes would spread the group better.
    pub(super) fn is_crowded(&self, layout: &Layout, group: usize) -> bool {
        let (target, zones) = (&layout.targets[group], &layout.zones);
        self.ideal.get(..target.len()).is_some_and(|ideal| zones.crowding(target) > zones.crowding(ideal))
    }

    /// The best node to join the group, of those that it leaves no fuller than `percent`.
    pub(super) fn successor(
        &mut self,
        layout: &Layout,
        (group, leaving): (usize, Option<usize>),
        percent: u64,
    ) -> Found {
        let neighbours = |node: &usize| layout.neighbours(group, leaving, *node);
        let may_join = |node: &usize| may_join(layout, (group, leaving), *node, percent);
        let ideal = &self.ideal[..layout.targets[group].len().min(self.ideal.len())];
        let fewest =
            ideal.split_last().map(|(last, rest)| layout.zones.neighbours(*last, rest.iter().copied()));
        let near = layout.home(group).iter().chain(&layout.groups[group].voters).copied();
        let mut candidates =
            Vec::from_iter(near.filter(may_join).filter(|it| Some(neighbours(it)) <= fewest));
        let is_cramped = |node: &usize| layout.is_cramped(group, *node);
        let crowds_writers = |node: &usize| !layout.keeps_writers(group, *node);
        let borrows = leaving.is_some_and(|it| orphans::may_borrow(layout, group, it));
        if borrows || candidates.iter().all(|node| is_cramped(node) || crowds_writers(node)) {
            if self.searches_left == 0 && group % self.turns != self.turn {
                self.has_put_off = true;
                return Found::NotYet;
            }
            self.searches_left = self.searches_left.saturating_sub(1);
            candidates.extend(self.usable.iter().copied().filter(may_join));
        }
        let flaws = |node: &usize| (neighbours(node), is_cramped(node), crowds_writers(node));
        let Some(fewest) = candidates.iter().map(flaws).min() else { return Found::Nowhere };
        let best = candidates.into_iter().filter(|it| flaws(it) == fewest && is_free(layout, group, *it));
        let cost = |node: &usize| {
            let reluctance = borrows.then(|| orphans::reluctance(layout, *node));
            (layout.needs_copy(group, *node), layout.cost(group, *node), reluctance)
        };
        best.min_by_key(cost).map_or(Found::NotYet, Found::Node)
    }
}

/// Whether the node has room for the group, a host to itself, and a zone that the group can afford.
///
/// Only a repair may take room from writers. Those that have their names go on, and a lost replica matters more than a new one.
pub(super) fn may_join(
    layout: &Layout,
    (group, leaving): (usize, Option<usize>),
    node: usize,
    percent: u64,
) -> bool {
    let is_repair = leaving.is_some_and(|it| layout.is_lost(group, it));
    layout.nodes[node].is_usable()
        && !layout.targets[group].contains(&node)
        && !layout.groups[group].stalled.contains(&node)
        && (layout.fits(group, node, percent)
            || (is_repair && (layout.is_like_partners(group, node) || layout.is_like_fullest(group, node))))
        && (is_repair || layout.keeps_writers(group, node))
        && layout.neighbours(group, leaving, node) < SAME_HOST
        && leaving.is_none_or(|leaving| !layout.crowds_needlessly(group, leaving, node))
}

/// Whether the node can take the group now.
pub(super) fn is_free(layout: &Layout, group: usize, node: usize) -> bool {
    group == layout.catalog()
        || layout.nodes[node].inbound < MAX_INBOUND_COPIES
        || !layout.needs_copy(group, node)
}
