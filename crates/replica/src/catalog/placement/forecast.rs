//! Whether a split can end: it is played through to its last child, by the rules that will [place](super::children) each.
//!
//! Shards cannot be merged, so a split that would get stuck must not begin. A node needs room for each child while its parent
//! still has the same rows, and for what every further replica repeats.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use embedps_protocol::{ClusterMap, HashRange, NodeState, ShardId};

use super::children::{self, MAX_SPLITS, NoHome, NodeShare};
use super::layout::Layout;
use super::pricing::{Extent, Pricing};
use super::room::{MOST_PERCENT, SPLIT_PERCENT};
use crate::catalog::split_ranges::kept_parts;

/// A child is offered to so many of the emptiest sets, and to all only if none of those has room.
const FIRST_SETS: usize = 8;
/// A split that has yet to be accepted must fit though its children repeat one part in so many more than they are priced at.
const BYTES_PER_MARGIN_BYTE: u64 = 16;

/// Where a split would get stuck.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Misfit {
    /// How many there would be by then.
    pub(crate) shards: usize,
    /// The present shard whose part finds no home.
    pub(crate) parent: ShardId,
    pub(crate) why: NoHome,
    /// What each replica takes besides its rows.
    pub(crate) least_bytes: u64,
}

/// A shard that has yet to be divided. The widest goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Parent {
    extent: Extent,
    parts: u128,
    origin: ShardId,
    nodes: Vec<usize>,
}

struct Forecast<'a> {
    layout: Layout<'a>,
    pricing: Pricing,
    shares: Vec<NodeShare>,
    /// Each set's number, by the share of its emptiest node.
    sets: BTreeSet<(i128, usize)>,
    set_of: BTreeMap<usize, usize>,
    has_margin: bool,
}

/// `parts` has the range that each shard has once the pending children are open, and into how many it is to be divided.
/// Nodes that are down count as if they were back. If the nodes are too few for any set, there is no telling, and no misfit.
pub(super) fn check(
    layout: Layout,
    map: &ClusterMap,
    parts: &BTreeMap<ShardId, (HashRange, u128)>,
    has_margin: bool,
) -> Result<(), Misfit> {
    let mut forecast = Forecast::new(layout, map, has_margin);
    let (mut due, mut stuck, mut shards) = (forecast.parents(map, parts), Vec::new(), parts.len());
    let mut misfit = None;
    while stuck.len() < MAX_SPLITS
        && let Some(parent) = due.pop()
    {
        match forecast.split(&parent) {
            Ok(both) => {
                due.extend(both.into_iter().filter(|it| it.parts > 1));
                // What the parent has freed may let the others go on.
                due.extend(stuck.drain(..));
                (shards, misfit) = (shards + 1, None);
            }
            Err(NoHome::Nodes) => return Ok(()),
            Err(why) => {
                let least_bytes = forecast.pricing.least_bytes();
                misfit.get_or_insert(Misfit { shards, parent: parent.origin, why, least_bytes });
                stuck.push(parent);
            }
        }
    }
    misfit.map_or(Ok(()), Err)
}

impl<'a> Forecast<'a> {
    fn new(mut layout: Layout<'a>, map: &ClusterMap, has_margin: bool) -> Self {
        layout.finish_moves();
        for node in layout.nodes.iter_mut().filter(|node| node.state == NodeState::Active) {
            node.up = true;
        }
        let members =
            layout.sets.iter().enumerate().flat_map(|(set, nodes)| nodes.iter().map(move |it| (*it, set)));
        let (set_of, shares, pricing) = (members.collect(), children::shares(&layout, map), layout.pricing());
        let mut forecast = Self { layout, pricing, shares, sets: BTreeSet::new(), set_of, has_margin };
        forecast.sets = (0..forecast.layout.sets.len()).map(|set| forecast.rank(set)).collect();
        forecast
    }

    fn rank(&self, set: usize) -> (i128, usize) {
        let level = |node: &usize| self.shares[*node].hashes / self.layout.nodes[*node].size as i128;
        (self.layout.sets[set].iter().map(level).min().unwrap_or(0), set)
    }

    /// Also frees what the pending children will take from their parents.
    fn parents(
        &mut self,
        map: &ClusterMap,
        parts: &BTreeMap<ShardId, (HashRange, u128)>,
    ) -> BinaryHeap<Parent> {
        let mut parents = BinaryHeap::new();
        for (&shard, &(range, parts)) in parts {
            let origin = map.ranges.parent_of(shard).map_or(shard, |(parent, _)| parent);
            let (whole, bytes) =
                (map.ranges.of(origin).unwrap_or(range), self.layout.groups[origin.0 as usize].bytes);
            let mut extent = Extent::of_child(range.width());
            let nodes = self.layout.targets[shard.0 as usize].clone();
            if shard == origin {
                extent = self.pricing.extent(whole, bytes);
                if range != whole {
                    extent = self.narrow(&nodes, extent, range.width());
                }
            }
            let parent = Parent { extent, parts, origin, nodes };
            parents.extend((2..=range.width()).contains(&parts).then_some(parent));
        }
        parents
    }

    fn narrow(&mut self, nodes: &[usize], from: Extent, width: u128) -> Extent {
        let to = self.pricing.narrowed(from, width);
        let freed_bytes = self.pricing.bytes(from).saturating_sub(self.pricing.bytes(to));
        nodes.iter().for_each(|node| self.layout.nodes[*node].free(freed_bytes));
        to
    }

    /// Returns what is left of the parent, and the child.
    fn split(&mut self, parent: &Parent) -> Result<[Parent; 2], NoHome> {
        let Parent { extent, parts, origin, ref nodes } = *parent;
        let kept_parts = kept_parts(parts);
        let given = Extent::of_child(extent.width - extent.width * kept_parts / parts);
        let (hashes, mut bytes) = (given.width as i128, self.pricing.bytes(given));
        if self.has_margin {
            bytes += bytes.min(self.pricing.least_bytes()) / BYTES_PER_MARGIN_BYTE;
        }
        let percent = if self.has_margin { MOST_PERCENT } else { SPLIT_PERCENT };
        let (layout, own_sets) = (&self.layout, self.sets_of(nodes));
        let first = &own_sets | &self.sets.iter().take(FIRST_SETS).map(|(_, set)| *set).collect();
        let choose = |sets: &[&Vec<usize>]| {
            children::choose(layout, &self.shares, sets, nodes, hashes, (bytes, percent))
        };
        let target = choose(&Vec::from_iter(first.iter().map(|set| &layout.sets[*set])))
            .or_else(|_| choose(&Vec::from_iter(&layout.sets)))?;

        let changed = &own_sets | &self.sets_of(&target);
        changed.iter().for_each(|set| _ = self.sets.remove(&self.rank(*set)));
        children::hand_over(&mut self.shares, nodes, &target, hashes);
        changed.iter().for_each(|set| _ = self.sets.insert(self.rank(*set)));
        target.iter().for_each(|node| self.layout.nodes[*node].keep_room_for(bytes));
        let kept = self.narrow(nodes, extent, extent.width - given.width);
        Ok([
            Parent { extent: kept, parts: kept_parts, origin, nodes: nodes.clone() },
            Parent { extent: given, parts: parts - kept_parts, origin, nodes: target },
        ])
    }

    fn sets_of(&self, nodes: &[usize]) -> BTreeSet<usize> {
        nodes.iter().filter_map(|node| self.set_of.get(node).copied()).collect()
    }
}
