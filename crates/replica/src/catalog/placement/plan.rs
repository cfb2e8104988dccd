//! Repairs and balances the placement, a few moves at a time and the most urgent first.
//!
//! It cannot flap. Every move lowers one of these and raises none that comes before it: places missing, or given to
//! nodes that are not active or on which they have stalled; bytes on nodes that are full; crowding in zones; and the
//! sum of the squares of the nodes' replica counts, each over its node's size, in which a hot shard counts as several.
//!
//! No move fills a node. One that fits nowhere waits, since a shard that is short of a replica still takes pushes, and
//! one with a replica on a full node does not. Only a repair may leave a node nearly full, if all nodes must be so to hold every replica.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use embedps_protocol::{Change, ClusterMap, NodeState, ShardId, Shortfall};

use super::layout::Layout;
use super::room::{AMPLE_PERCENT, FULL_SIZE};
use super::{Facts, catalog_replicas, leaders};

/// How many shards are copied to one node at a time. More would only slow each, and the node's own work.
pub(super) const MAX_INBOUND_COPIES: usize = 2;
/// Of the mean in the busiest zone. Up to this, keeping replica sets whole is worth more than evening them out.
const TOLERATED_LOAD_PERCENT: usize = 115;
/// With about one replica for each node, a new cluster itself has nodes with none beside nodes with two.
const TOLERATED_BESIDE_EMPTY_NODE: usize = 2;

/// The targets to change next. Apply them before calling again.
pub(crate) fn plan(map: &ClusterMap, facts: &Facts) -> Vec<Change> {
    let mut layout = Layout::new(map, facts);
    let (usable, movable) = (layout.usable_nodes(), movable(&layout));

    movable.iter().for_each(|group| call_off_needless_copies(&mut layout, *group));
    for (group, leaving) in to_vacate(&layout, &movable) {
        // A pause waits for voters to return. A newcomer is none, and nor is a node that `recover` has given up.
        let is_repair = layout.is_lost(group, leaving) && layout.groups[group].voters.contains(&leaving);
        if !(map.repairs_paused && is_repair) {
            vacate(&mut layout, group, leaving, &usable);
        }
    }
    relieve_full_nodes(&mut layout, &movable, &usable);
    grow_catalog(&mut layout, catalog_replicas(usable.len(), map.settings.replicas), &usable);
    if !map.repairs_paused {
        spread_over_zones(&mut layout, &movable, &usable);
        if !facts.weights.replicas.is_rising {
            balance_replicas(&mut layout, usable);
        }
    }
    choose_leaders(&mut layout);
    layout.changes()
}

/// What would be left if all repairs and drains were carried out as far as memory allows.
pub(crate) fn shortfall(map: &ClusterMap, facts: &Facts) -> Option<Shortfall> {
    if map.nodes.values().all(|info| info.state == NodeState::Active && !info.stalled) {
        return None;
    }
    let mut layout = Layout::new(map, facts);
    let usable = layout.usable_nodes();
    let mut left = BTreeMap::<usize, u32>::new();
    for (group, leaving) in to_vacate(&layout, &movable(&layout)) {
        // A drain among too few nodes only waits for one, whatever its memory.
        let has_choice = usable.iter().any(|node| !layout.targets[group].contains(node));
        let counts = group != layout.catalog() && (has_choice || layout.is_lost(group, leaving));
        match candidates(&layout, group, Some(leaving), &usable)
            .min_by_key(|it| layout.nodes[*it].level_with(1))
        {
            Some(joining) => layout.replace(group, Some(leaving), joining),
            None if counts => *left.entry(group).or_default() += 1,
            None => {}
        }
    }
    let nodes = left.values().copied().max()?;
    // Where shards lack several replicas, each new node may have to take one of every shard. And rows grow
    // while the operator finds a machine.
    let bytes = left.keys().map(|group| layout.groups[*group].bytes).fold(0, u64::saturating_add);
    let shards = left.into_keys().map(|group| ShardId(group as u32)).collect();
    Some(Shortfall { shards, nodes, limit_bytes: bytes.saturating_mul(100).div_ceil(AMPLE_PERCENT) })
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
        if target.contains(&voter) || !is_sound || !layout.fits(group, voter) {
            continue;
        }
        let needless = target.iter().copied().filter(|node| !voters.contains(node)).find(|&newcomer| {
            let neighbours = |node| layout.neighbours(group, Some(newcomer), node);
            let weight = layout.weight(group);
            // The newcomer's load already includes this replica.
            let (ours, theirs) = match group == layout.catalog() {
                true => (0, 0),
                false => (layout.nodes[voter].level_with(weight), layout.nodes[newcomer].level(weight)),
            };
            (neighbours(voter), ours) < (neighbours(newcomer), theirs)
        });
        if needless.is_some() {
            layout.replace(group, needless, voter);
        }
    }
}

fn vacate(layout: &mut Layout, group: usize, leaving: usize, usable: &[usize]) {
    // With nowhere else to go, a move to a node that is itself leaving is called off.
    let nowhere = || candidates(layout, group, Some(leaving), usable).next().is_none();
    let joining = successor(layout, group, Some(leaving), usable)
        .or_else(|| displaced(layout, group, leaving).filter(|_| nowhere()));
    if let Some(joining) = joining {
        layout.replace(group, Some(leaving), joining);
    }
}

/// The voter that is to give way to this node, if the node is a newcomer.
fn displaced(layout: &Layout, group: usize, newcomer: usize) -> Option<usize> {
    let (voters, target) = (&layout.groups[group].voters, &layout.targets[group]);
    voters.iter().copied().find(|voter| !target.contains(voter)).filter(|_| !voters.contains(&newcomer))
}

/// Takes replicas off the nodes that are full, or would be: first those that have yet to arrive.
///
/// Rows may have grown since a move was decided. If it now fits nowhere, it is called off. A node that has returned empty
/// displaces nobody, and so keeps its places unless another has room.
fn relieve_full_nodes(layout: &mut Layout, groups: &[usize], usable: &[usize]) {
    let shards = groups.iter().filter(|group| **group != layout.catalog());
    let places = shards.flat_map(|shard| layout.targets[*shard].iter().map(|node| (*shard, *node)));
    let is_full =
        |layout: &Layout, node: usize| layout.nodes[node].is_usable() && layout.nodes[node].room.is_full();
    let mut places: Vec<_> = places.filter(|(_, node)| is_full(layout, *node)).collect();
    places.sort_by_cached_key(|&(shard, node)| {
        (layout.groups[shard].voters.contains(&node), layout.ties(shard, node))
    });
    for (shard, node) in places {
        let has_arrived = layout.groups[shard].voters.contains(&node);
        if !is_full(layout, node) || (has_arrived && layout.is_moving(shard)) {
            continue;
        }
        let can_stay = |voter: &usize| {
            let is_repair = layout.is_lost(shard, *voter) && layout.may_stand_in(shard, node);
            !is_full(layout, *voter) && !is_repair
        };
        let joining = successor(layout, shard, Some(node), usable)
            .or_else(|| displaced(layout, shard, node).filter(can_stay));
        if let Some(joining) = joining {
            layout.replace(shard, Some(node), joining);
        }
    }
}

/// The best node to join the group. If the candidates are all busy, the group waits for them.
fn successor(layout: &Layout, group: usize, leaving: Option<usize>, usable: &[usize]) -> Option<usize> {
    let is_free = |node: &usize| {
        group == layout.catalog()
            || layout.nodes[*node].inbound < MAX_INBOUND_COPIES
            || !layout.needs_copy(group, *node)
    };
    candidates(layout, group, leaving, usable).filter(is_free).min_by_key(|&node| {
        (
            layout.needs_copy(group, node),
            layout.nodes[node].level_with(1),
            layout.new_partners(group, leaving, node),
        )
    })
}

/// Of the nodes that have room for the group, those in the best zones.
fn candidates(
    layout: &Layout,
    group: usize,
    leaving: Option<usize>,
    usable: &[usize],
) -> impl Iterator<Item = usize> {
    let may_join = move |node: &usize| {
        !layout.targets[group].contains(node) && !layout.groups[group].stalled.contains(node)
    };
    let others = usable.iter().copied().filter(may_join);
    let is_last_resort = leaving.is_some_and(|node| layout.is_lost(group, node))
        && !others.clone().any(|node| layout.fits(group, node));
    let all = others.filter(move |node| {
        if is_last_resort { layout.may_stand_in(group, *node) } else { layout.fits(group, *node) }
    });
    let neighbours = move |node| layout.neighbours(group, leaving, node);
    let fewest = all.clone().map(neighbours).min();
    all.filter(move |node| Some(neighbours(*node)) == fewest)
}

fn grow_catalog(layout: &mut Layout, replicas: usize, usable: &[usize]) {
    let catalog = layout.catalog();
    while layout.targets[catalog].len() < replicas
        && let Some(joining) = successor(layout, catalog, None, usable)
    {
        layout.replace(catalog, None, joining);
    }
}

fn spread_over_zones(layout: &mut Layout, groups: &[usize], usable: &[usize]) {
    let most_replicas = layout.targets.iter().map(Vec::len).max().unwrap_or(0);
    let ideal = layout.zones.spread(usable, most_replicas);
    for &group in groups {
        let target = &layout.targets[group];
        let Some(ideal) = ideal.get(..target.len()).filter(|_| layout.is_at_rest(group)) else { continue };
        if layout.zones.crowding(target) <= layout.zones.crowding(ideal) {
            continue;
        }
        let neighbours = |node| layout.neighbours(group, Some(node), node);
        let leaving =
            target.iter().copied().max_by_key(|node| (neighbours(*node), layout.nodes[*node].level(1)));
        if let Some(joining) = successor(layout, group, leaving, usable)
            && Some(layout.neighbours(group, leaving, joining)) < leaving.map(neighbours)
        {
            layout.replace(group, leaving, joining);
        }
    }
}

/// Lets the emptiest nodes take replicas from the busiest, where that crowds no zone and they have room.
///
/// Zones can keep a set's spares below the others. Filling them up would join many sets into one, and leave the
/// busiest node as busy. So with zones, nodes get new partners only to relieve a busy node or to use an empty one.
fn balance_replicas(layout: &mut Layout, mut takers: Vec<usize>) {
    let tolerated =
        layout.busiest_zone_mean().map_or(0, |mean| (mean * TOLERATED_LOAD_PERCENT).div_ceil(100));
    for _ in 0..MAX_INBOUND_COPIES {
        let at_rest = (0..layout.catalog()).filter(|shard| layout.is_at_rest(*shard));
        let mut offers: Vec<(usize, usize, usize)> = Vec::new();
        for shard in at_rest {
            offers.extend(
                layout.targets[shard].iter().map(|&giver| (layout.nodes[giver].level(1), shard, giver)),
            );
        }
        offers.sort_by_key(|(level, ..)| Reverse(*level));
        takers.retain(|node| layout.nodes[*node].inbound < MAX_INBOUND_COPIES);
        takers.sort_by_key(|node| layout.nodes[*node].level_with(1));
        let (mut offers_by_zone, mut moved) = (BTreeMap::new(), false);
        for &taker in &takers {
            let own_level = layout.nodes[taker].level_with(1);
            let is_empty = layout.nodes[taker].replicas == 0;
            let tolerated = if is_empty { tolerated.min(TOLERATED_BESIDE_EMPTY_NODE) } else { tolerated };
            // Takers come emptiest first, so the first of a zone finds all that the others could take.
            let for_zone: &Vec<_> = offers_by_zone.entry(layout.zones.0[taker]).or_insert_with(|| {
                let crowds_no_zone = |&&(_, shard, giver): &&(usize, usize, usize)| {
                    layout.neighbours(shard, Some(giver), taker)
                        <= layout.neighbours(shard, Some(giver), giver)
                };
                offers.iter().take_while(|(level, ..)| *level > own_level).filter(crowds_no_zone).collect()
            });
            let offers = for_zone.iter().copied().filter(|&&(_, shard, giver)| {
                let (from, to, weight) = (&layout.nodes[giver], &layout.nodes[taker], layout.weight(shard));
                from.level(weight) > to.level_with(weight)
                    && to.room.may_relieve(&from.room, layout.groups[shard].bytes)
                    && !layout.targets[shard].contains(&taker)
                    && !layout.is_moving(shard)
                    && (from.replicas * FULL_SIZE > tolerated * from.size
                        || layout.new_partners(shard, Some(giver), taker) == 0)
            });
            let best = offers.min_by_key(|&&(_, shard, giver)| {
                let gives_up_lead = layout.targets[shard][0] == giver;
                (
                    Reverse(layout.nodes[giver].level(1)),
                    // A hot shard fits into the gap only if it shares its node with another, or the taker is new.
                    Reverse(layout.weight(shard)),
                    layout.new_partners(shard, Some(giver), taker),
                    // So a node that comes for a dead one collects that one's replicas, and makes its set whole again.
                    layout.ties(shard, giver),
                    gives_up_lead,
                )
            });
            if let Some(&(_, shard, giver)) = best {
                layout.replace(shard, Some(giver), taker);
                moved = true;
            }
        }
        if !moved {
            return;
        }
    }
}

/// Takes the lead from nodes that are leaving, and then evens it out among the shards that are not moving.
fn choose_leaders(layout: &mut Layout) {
    let settled: Vec<bool> = (0..layout.catalog())
        .map(|shard| layout.groups[shard].has_majority && !layout.is_moving(shard))
        .collect();
    let Layout { nodes, groups, targets, weights, .. } = layout;
    for (group, target) in groups.iter().zip(targets.iter_mut()) {
        if target.first().is_some_and(|first| nodes[*first].state != NodeState::Active) {
            let unfitness = |node: &usize| {
                let state = nodes[*node].state;
                (state != NodeState::Active, !nodes[*node].up, !group.voters.contains(node))
            };
            if let Some(fittest) = target.iter().copied().min_by_key(unfitness) {
                leaders::put_first(target, fittest);
            }
        }
    }
    if !weights.leaders.is_rising {
        leaders::balance(&mut targets[..settled.len()], nodes.len(), &weights.leaders, |shard, node| {
            settled[shard] && nodes[node].is_usable()
        });
    }
}
