//! Where the children of splits are born: in the replica set that has the least of the hashes for its size. So new nodes get
//! them first, and few have to move again.

use embedps_protocol::{Address, ClusterMap, HashRange, ShardId};

use super::layout::{Layout, Node};
use super::pricing::Extent;
use super::room::SPLIT_PERCENT;
use super::zones::SAME_HOST;

/// How many children and copies a node is filled with at a time.
const MAX_INBOUND: usize = 4;
/// So many splits are looked at in one plan.
pub(super) const MAX_SPLITS: usize = 64;

/// Why a split cannot begin now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum NoHome {
    Unsettled,
    Nodes,
    Memory {
        bytes: u64,
    },
    Disk {
        bytes: u64,
    },
    /// Each replica needs so much of its node's limit, for its sessions and writers.
    Writers {
        limit_bytes: u64,
    },
    /// The nodes have as many replicas as they can keep fresh.
    Replicas,
    Busy,
}

impl NoHome {
    /// Whether waiting does not help.
    pub(crate) fn is_lack_of_room(self) -> bool {
        matches!(self, Self::Memory { .. } | Self::Disk { .. } | Self::Writers { .. } | Self::Replicas)
    }
}

/// A parent, the range that it would give away, and the child's target.
pub(crate) type PlannedSplit = (ShardId, HashRange, Result<Vec<Address>, NoHome>);

/// What a node holds once the pending children are open.
#[derive(Clone, Copy, Default)]
pub(super) struct NodeShare {
    pub(super) hashes: i128,
    led_hashes: i128,
    children: usize,
}

fn add(shares: &mut [NodeShare], target: &[usize], hashes: i128) {
    target.iter().for_each(|node| shares[*node].hashes += hashes);
    target.iter().take(1).for_each(|node| shares[*node].led_hashes += hashes);
}

pub(super) fn hand_over(shares: &mut [NodeShare], from: &[usize], to: &[usize], hashes: i128) {
    add(shares, from, -hashes);
    add(shares, to, hashes);
    to.iter().for_each(|node| shares[*node].children += 1);
}

pub(super) fn shares(layout: &Layout, map: &ClusterMap) -> Vec<NodeShare> {
    let mut shares = vec![NodeShare::default(); layout.nodes.len()];
    let target = |shard: ShardId| &layout.targets[shard.0 as usize];
    for shard in map.shard_ids() {
        add(&mut shares, target(shard), map.ranges.of(shard).map_or(0, HashRange::width) as i128);
    }
    for (child, parent, range) in map.ranges.pending() {
        hand_over(&mut shares, target(parent), target(child), range.width() as i128);
    }
    shares
}

pub(super) fn place(
    layout: &mut Layout,
    map: &ClusterMap,
    mut splits: Vec<(ShardId, HashRange)>,
) -> Vec<PlannedSplit> {
    let (mut shares, mut pricing) = (shares(layout, map), layout.pricing());
    splits.sort_by_key(|(parent, _)| !layout.is_at_rest(parent.0 as usize));
    let mut births = Vec::new();
    for (parent, range) in splits.into_iter().take(MAX_SPLITS) {
        let (hashes, bytes) = (range.width() as i128, pricing.bytes(Extent::of_child(range.width())));
        let home = choose_now(layout, &shares, parent.0 as usize, hashes, bytes);
        if let Ok(nodes) = &home {
            hand_over(&mut shares, &layout.targets[parent.0 as usize], nodes, hashes);
            nodes.iter().for_each(|node| layout.nodes[*node].keep_room_for(bytes));
        }
        let named =
            |nodes: Vec<usize>| nodes.iter().map(|node| layout.nodes[*node].address.clone()).collect();
        births.push((parent, range, home.map(named)));
    }
    births
}

/// As [`choose`], for a split that is to begin at once.
fn choose_now(
    layout: &Layout,
    shares: &[NodeShare],
    parent: usize,
    hashes: i128,
    bytes: u64,
) -> Result<Vec<usize>, NoHome> {
    if !layout.is_at_rest(parent) {
        return Err(NoHome::Unsettled);
    }
    let target = choose(
        layout,
        shares,
        &Vec::from_iter(&layout.sets),
        &layout.targets[parent],
        hashes,
        (bytes, SPLIT_PERCENT),
    )?;
    let is_busy = |node: &usize| layout.nodes[*node].inbound + shares[*node].children >= MAX_INBOUND;
    if target.iter().any(is_busy) { Err(NoHome::Busy) } else { Ok(target) }
}

/// The target, in one of these sets, of a child with so many hashes and bytes, which fills no node beyond `percent`.
/// Its parent is on the nodes `parents`.
pub(super) fn choose(
    layout: &Layout,
    shares: &[NodeShare],
    sets: &[&Vec<usize>],
    parents: &[usize],
    hashes: i128,
    (bytes, percent): (u64, u64),
) -> Result<Vec<usize>, NoHome> {
    let level = |node: usize| {
        let gained = if parents.contains(&node) { 0 } else { hashes };
        (shares[node].hashes + gained) / layout.nodes[node].size as i128
    };
    let best_spread = layout.best_spread.get(..layout.replicas()).unwrap_or(&layout.best_spread);
    let unavoidable = layout.zones.crowding(best_spread).max(layout.zones.crowding(parents));
    let pick = |set: &Vec<usize>, fits: &dyn Fn(&Node) -> bool| {
        let mut target = Vec::new();
        while target.len() < layout.replicas() {
            let neighbours = |node: usize| layout.zones.neighbours(node, target.iter().copied());
            let suits = |node: &usize| {
                layout.nodes[*node].is_usable()
                    && fits(&layout.nodes[*node])
                    && !target.contains(node)
                    && neighbours(*node) < SAME_HOST
            };
            target.push(
                set.iter().copied().filter(suits).min_by_key(|node| (neighbours(*node), level(*node)))?,
            );
        }
        Some(target).filter(|it| layout.zones.crowding(it) <= unavoidable)
    };
    let has_memory = |node: &Node| node.room.fits(bytes, percent);
    let has_all_memory = |node: &Node| has_memory(node) && node.room.keeps_writers();
    let has_space = |node: &Node| has_all_memory(node) && node.has_disk_for(bytes);
    let has_room = |node: &Node| has_space(node) && node.room.has_time();
    let targets = sets.iter().filter_map(|set| pick(set, &has_room));
    let Some(mut target) = targets.min_by_key(|target| target.iter().map(|node| level(*node)).max()) else {
        let any_set = |fits: &dyn Fn(&Node) -> bool| sets.iter().any(|set| pick(set, fits).is_some());
        return Err(match () {
            () if any_set(&has_space) => NoHome::Replicas,
            () if any_set(&has_all_memory) => NoHome::Disk { bytes },
            () if any_set(&has_memory) => {
                NoHome::Writers { limit_bytes: layout.nodes[0].room.limit_bytes_per_replica }
            }
            () if any_set(&|_| true) => NoHome::Memory { bytes },
            () => NoHome::Nodes,
        });
    };
    target.sort_by_key(|node| (layout.nodes[*node].relief.has_leads_by_cost(), shares[*node].led_hashes));
    Ok(target)
}
