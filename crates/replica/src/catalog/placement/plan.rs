//! Repairs and balances the placement, a few moves at a time and the most urgent first.
//!
//! It cannot flap. Every move lowers one of these and raises none that comes before it: places missing, or given to
//! nodes that are not active or on which they have stalled; bytes on nodes that are full; crowding on hosts and in zones;
//! shards that lie in several sets; and the sum of the squares of the sets' loads, and then of the nodes', each over its size.
//!
//! No move fills a node, and a repair leaves rows room to grow. One that fits nowhere waits, since a shard that is short of
//! a replica still takes pushes, and one with a replica on a full node does not. Where there are enough zones, only a repair crowds one.

use std::collections::BTreeMap;

use embedps_protocol::{NodeState, ShardId, Shortfall};

use super::layout::Layout;
use super::room::{ADVISED_PERCENT, AMPLE_PERCENT, MOST_PERCENT};
use super::search::{Found, Search, may_join};
use super::zones::SAME_HOST;
use super::{balance, catalog_size, leaders};

/// An estimate takes the best of the first so many nodes that would do.
const SAMPLE_NODES: usize = 16;

pub(super) fn plan(layout: &mut Layout, search: &mut Search, is_paused: bool) {
    let movable = movable(layout);
    let shards = Vec::from_iter(movable.iter().copied().filter(|group| *group != layout.catalog()));

    movable.iter().for_each(|group| call_off_needless_copies(layout, *group));
    for (group, leaving) in to_vacate(layout, &movable) {
        // A pause waits for voters to return. A newcomer is none, and nor is a node that `recover` has given up.
        let is_repair = layout.is_repair(group, leaving) && layout.groups[group].voters.contains(&leaving);
        if !(is_paused && is_repair) {
            vacate(layout, search, group, leaving);
        }
    }
    relieve_full_nodes(layout, search, &shards);
    catalog_size::resize(layout, search);
    if !is_paused {
        let is_calm = !layout.weights.replicas.is_rising;
        shards.iter().filter(|_| is_calm).for_each(|shard| balance::go_home(layout, *shard));
        movable.iter().for_each(|group| spread_over_zones(layout, search, *group));
        if is_calm {
            balance::share_within_sets(layout);
        }
        balance::leave_seeds(layout);
    }
    leaders::choose(layout);
}

/// Carries out all repairs and drains as far as they fit, and returns what is left.
pub(super) fn shortfall(mut layout: Layout) -> Option<Shortfall> {
    let mut left = BTreeMap::<usize, u32>::new();
    let (usable, mut places) = (layout.usable_nodes(), to_vacate(&layout, &movable(&layout)));
    places.retain(|(group, _)| *group != layout.catalog());
    // A node that has turned many replicas down is not asked again, or the time would grow as nodes times shards.
    let (mut open, mut refusals) = (usable.clone(), vec![0; layout.nodes.len()]);
    for (shard, leaving) in places {
        let suits =
            |node: &usize| may_join(&layout, (shard, Some(leaving)), *node, percent(&layout, shard, leaving));
        let cost = |node: &usize| layout.cost(shard, *node);
        let joining = layout.home(shard).iter().copied().filter(suits).min_by_key(cost).or_else(|| {
            if usable.len() > SAMPLE_NODES {
                open.retain(|node| refusals[*node] < SAMPLE_NODES);
            }
            let asked = open.iter().copied().inspect(|node| {
                let is_full = !layout.targets[shard].contains(node)
                    && !layout.fits(shard, *node, percent(&layout, shard, leaving));
                refusals[*node] += usize::from(is_full);
            });
            asked.filter(suits).take(SAMPLE_NODES).min_by_key(cost)
        });
        // A drain among too few nodes only waits for one, whatever its memory.
        let has_choice = usable.iter().any(|node| !layout.targets[shard].contains(node));
        match joining {
            Some(joining) => layout.replace(shard, Some(leaving), joining),
            None if has_choice || layout.is_lost(shard, leaving) => *left.entry(shard).or_default() += 1,
            None => {}
        }
    }
    let nodes = left.values().copied().max()?;
    // Where shards lack several replicas, each new node may have to take one of every shard. And rows grow
    // while the operator finds a machine.
    let bytes = left.keys().map(|group| layout.groups[*group].bytes).fold(0, u64::saturating_add);
    let writer_bytes = layout.nodes[0].room.limit_bytes_per_replica.saturating_mul(left.len() as u64 + 1);
    let limit_bytes = bytes.saturating_mul(100).div_ceil(ADVISED_PERCENT).max(writer_bytes);
    let shards = left.into_keys().map(|group| ShardId(group as u32)).collect();
    Some(Shortfall { shards, nodes, limit_bytes })
}

/// How full the successor of this replica may become. An operator has asked for a drain, but nobody for a repair.
fn percent(layout: &Layout, group: usize, leaving: usize) -> u64 {
    if layout.is_repair(group, leaving) { AMPLE_PERCENT } else { MOST_PERCENT }
}

/// The groups that can change their members. Those that are closest to losing their majority come first.
fn movable(layout: &Layout) -> Vec<usize> {
    let mut movable: Vec<usize> =
        (0..layout.groups.len()).filter(|group| layout.groups[*group].has_majority).collect();
    movable.sort_by_cached_key(|group| {
        let group = &layout.groups[*group];
        group.voters.iter().filter(|it| layout.nodes[**it].up && !group.stalled.contains(it)).count()
    });
    movable
}

/// The groups and nodes of the places that are lost, and then of those on nodes that are being drained.
fn to_vacate(layout: &Layout, groups: &[usize]) -> Vec<(usize, usize)> {
    let places = groups.iter().flat_map(|group| layout.targets[*group].iter().map(|node| (*group, *node)));
    let is_lost = |&(group, node): &(usize, usize)| layout.is_lost(group, node);
    let mut places: Vec<_> =
        places.filter(|place| is_lost(place) || layout.nodes[place.1].state == NodeState::Draining).collect();
    places.sort_by_key(|place| !is_lost(place));
    places
}

/// Gives a voter its place back if it is better than the newcomer, as when it returns from the dead.
///
/// Being as good is not enough. The map hears of a finished move late, and two equals would swap for ever.
fn call_off_needless_copies(layout: &mut Layout, group: usize) {
    for at in 0..layout.groups[group].voters.len() {
        let (voters, target) = (&layout.groups[group].voters, &layout.targets[group]);
        let voter = voters[at];
        let is_sound = layout.nodes[voter].is_usable() && !layout.groups[group].stalled.contains(&voter);
        if target.contains(&voter) || !is_sound || !layout.fits(group, voter, MOST_PERCENT) {
            continue;
        }
        let needless = target.iter().copied().filter(|node| !voters.contains(node)).find(|&newcomer| {
            let neighbours = |node| layout.neighbours(group, Some(newcomer), node);
            let weight = layout.weight(group);
            let is_away = |node| !layout.home(group).contains(&node);
            // The newcomer's load already includes this replica.
            let (ours, theirs) = match is_away(voter) {
                true => (0, 0),
                false => (layout.nodes[voter].level_with(weight), layout.nodes[newcomer].level(weight)),
            };
            (neighbours(voter), is_away(voter), ours) < (neighbours(newcomer), is_away(newcomer), theirs)
        });
        if needless.is_some() {
            layout.replace(group, needless, voter);
        }
    }
}

fn vacate(layout: &mut Layout, search: &mut Search, group: usize, leaving: usize) {
    let joining = match search.successor(layout, (group, Some(leaving)), percent(layout, group, leaving)) {
        Found::Node(node) => Some(node),
        Found::NotYet => None,
        // A move to a node that is itself leaving is called off.
        Found::Nowhere => displaced(layout, group, leaving),
    };
    if let Some(joining) = joining {
        layout.replace(group, Some(leaving), joining);
    }
}

/// The voter that is to give way to this node, if the node is a newcomer.
fn displaced(layout: &Layout, group: usize, newcomer: usize) -> Option<usize> {
    let (voters, target) = (&layout.groups[group].voters, &layout.targets[group]);
    let may_stay = |voter: &usize| {
        !target.contains(voter) && layout.neighbours(group, Some(newcomer), *voter) < SAME_HOST
    };
    voters.iter().copied().find(may_stay).filter(|_| !voters.contains(&newcomer))
}

/// Takes replicas off the nodes that are full, or would be: first those that have yet to arrive.
///
/// Rows may have grown since a move was decided. If it now fits nowhere, it is called off. A node that has returned empty
/// displaces nobody, and so keeps its places unless another has room.
fn relieve_full_nodes(layout: &mut Layout, search: &mut Search, shards: &[usize]) {
    let places = shards.iter().flat_map(|shard| layout.targets[*shard].iter().map(|node| (*shard, *node)));
    let is_full =
        |layout: &Layout, node: usize| layout.nodes[node].is_usable() && layout.nodes[node].room.is_full();
    let mut places: Vec<_> = places.filter(|(_, node)| is_full(layout, *node)).collect();
    places.sort_by_cached_key(|&(shard, node)| {
        (layout.groups[shard].voters.contains(&node), layout.home(shard).contains(&node))
    });
    // Otherwise each node that answers needs all its room, should the silent ones be given up.
    let has_spare = layout.usable_nodes().len() > layout.replicas();
    for (shard, node) in places {
        let has_arrived = layout.groups[shard].voters.contains(&node);
        if !is_full(layout, node) || (has_arrived && (layout.is_moving(shard) || !has_spare)) {
            continue;
        }
        let can_stay = |voter: &usize| {
            let is_repair = layout.is_lost(shard, *voter) && layout.is_like_partners(shard, node);
            !is_full(layout, *voter) && !is_repair
        };
        let joining = match search.successor(layout, (shard, Some(node)), MOST_PERCENT) {
            Found::Node(node) => Some(node),
            _ => displaced(layout, shard, node).filter(can_stay),
        };
        if let Some(joining) = joining {
            layout.replace(shard, Some(node), joining);
        }
    }
}

/// For a group that cannot go home as a whole.
fn spread_over_zones(layout: &mut Layout, search: &mut Search, group: usize) {
    if !layout.is_at_rest(group) || !search.is_crowded(layout, group) {
        return;
    }
    let neighbours = |node| layout.neighbours(group, Some(node), node);
    let leaving = (layout.targets[group].iter().copied())
        .max_by_key(|it| (neighbours(*it), !layout.home(group).contains(it), layout.nodes[*it].level(1)));
    if let Found::Node(joining) = search.successor(layout, (group, leaving), AMPLE_PERCENT)
        && Some(layout.neighbours(group, leaving, joining)) < leaving.map(neighbours)
    {
        layout.replace(group, leaving, joining);
    }
}
