//! Repairs and balances the placement, a few moves at a time and the most urgent first.
//!
//! It cannot flap. Every move lowers one of these and raises none that comes before it: places missing or
//! given to nodes that are not active; crowding in zones; and the sum of the squares of the nodes' replica
//! counts, in which a hot shard counts as several.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, Change, ClusterMap, NodeState};

use super::layout::Layout;
use super::{Weights, catalog_replicas, leaders};

/// How many shards are copied to one node at a time. More would only slow each, and the node's own work.
pub(super) const MAX_INBOUND_COPIES: usize = 2;
/// Of the mean in the busiest zone. Up to this, keeping replica sets whole is worth more than evening them out.
const TOLERATED_LOAD_PERCENT: usize = 115;
/// With about one replica for each node, a new cluster itself has nodes with none beside nodes with two.
const TOLERATED_BESIDE_EMPTY_NODE: usize = 2;

/// The targets to change next, given the nodes that are `up`, and those of them whose memory is `full`.
/// Apply them before calling again.
pub(crate) fn plan(
    map: &ClusterMap,
    up: &BTreeSet<Address>,
    full: &BTreeSet<Address>,
    weights: &Weights,
) -> Vec<Change> {
    let mut layout = Layout::new(map, up, weights);
    let usable = layout.usable_nodes();
    let mut movable: Vec<usize> =
        (0..layout.groups.len()).filter(|group| layout.groups[*group].has_majority).collect();
    // The groups that are closest to losing their majority are served first.
    movable.sort_by_cached_key(|group| {
        layout.groups[*group].voters.iter().filter(|v| layout.nodes[**v].up).count()
    });

    movable.iter().for_each(|group| call_off_needless_copies(&mut layout, *group));
    for state in [NodeState::Dead, NodeState::Draining] {
        movable.iter().for_each(|group| vacate(&mut layout, *group, state, &usable));
    }
    let roomy: Vec<usize> =
        usable.iter().copied().filter(|node| !full.contains(layout.nodes[*node].address)).collect();
    if roomy.len() < usable.len() {
        movable.iter().for_each(|group| repair_where_there_is_room(&mut layout, *group, &roomy));
    }
    grow_catalog(&mut layout, catalog_replicas(usable.len(), map.settings.replicas), &usable);
    spread_over_zones(&mut layout, &movable, &usable);
    if !weights.replicas.is_rising {
        balance_replicas(&mut layout, usable);
    }
    choose_leaders(&mut layout);
    layout.changes()
}

/// Gives a voter its place back if it is better than the newcomer, as when it returns from the dead.
///
/// Being as good is not enough. The map hears of a finished move late, and two equals would swap for ever.
fn call_off_needless_copies(layout: &mut Layout, group: usize) {
    for at in 0..layout.groups[group].voters.len() {
        let (voters, target) = (&layout.groups[group].voters, &layout.targets[group]);
        let voter = voters[at];
        if target.contains(&voter) || !layout.nodes[voter].is_usable() {
            continue;
        }
        let needless = target.iter().copied().filter(|node| !voters.contains(node)).find(|&newcomer| {
            let neighbours = |node| layout.neighbours(group, Some(newcomer), node);
            let load = |node: usize| if group == layout.catalog() { 0 } else { layout.nodes[node].replicas };
            // The newcomer's load already includes this replica.
            let before = load(newcomer).saturating_sub(layout.weight(group));
            (neighbours(voter), load(voter)) < (neighbours(newcomer), before)
        });
        if needless.is_some() {
            layout.replace(group, needless, voter);
        }
    }
}

/// Replaces the nodes of the target that are in this state.
fn vacate(layout: &mut Layout, group: usize, state: NodeState, usable: &[usize]) {
    for leaving in layout.targets[group].clone() {
        if layout.nodes[leaving].state != state {
            continue;
        }
        let (voters, target) = (&layout.groups[group].voters, &layout.targets[group]);
        // With nowhere else to go, a move to a node that is itself leaving is called off.
        let nowhere = || usable.iter().all(|node| target.contains(node));
        let displaced = || voters.iter().copied().find(|voter| !target.contains(voter));
        let joining = successor(layout, group, Some(leaving), usable)
            .or_else(|| displaced().filter(|_| !voters.contains(&leaving) && nowhere()));
        if let Some(joining) = joining {
            layout.replace(group, Some(leaving), joining);
        }
    }
}

/// A node at its memory limit takes no copy, so a shard that is short of a voter would wait for it for ever.
fn repair_where_there_is_room(layout: &mut Layout, group: usize, roomy: &[usize]) {
    let (voters, target) = (&layout.groups[group].voters, &layout.targets[group]);
    let is_short =
        voters.iter().filter(|voter| layout.nodes[**voter].state != NodeState::Dead).count() < target.len();
    let is_blocked =
        |node: &usize| layout.nodes[*node].is_usable() && !roomy.contains(node) && !voters.contains(node);
    if let Some(blocked) =
        target.iter().copied().find(is_blocked).filter(|_| is_short && group != layout.catalog())
        && let Some(joining) = successor(layout, group, Some(blocked), roomy)
    {
        layout.replace(group, Some(blocked), joining);
    }
}

/// The best node to join the group. If those in the best zones are all busy, the group waits for them.
fn successor(layout: &Layout, group: usize, leaving: Option<usize>, usable: &[usize]) -> Option<usize> {
    let candidates = usable.iter().copied().filter(|node| !layout.targets[group].contains(node));
    let neighbours = |node| layout.neighbours(group, leaving, node);
    let fewest = candidates.clone().map(neighbours).min()?;
    let is_free = |node: usize| {
        group == layout.catalog()
            || layout.nodes[node].inbound < MAX_INBOUND_COPIES
            || !layout.needs_copy(group, node)
    };
    candidates.filter(|node| neighbours(*node) == fewest && is_free(*node)).min_by_key(|&node| {
        (
            layout.needs_copy(group, node),
            layout.nodes[node].replicas,
            layout.new_partners(group, leaving, node),
        )
    })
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
            target.iter().copied().max_by_key(|node| (neighbours(*node), layout.nodes[*node].replicas));
        if let Some(joining) = successor(layout, group, leaving, usable)
            && Some(layout.neighbours(group, leaving, joining)) < leaving.map(neighbours)
        {
            layout.replace(group, leaving, joining);
        }
    }
}

/// Lets the emptiest nodes take replicas from the fullest, where that crowds no zone.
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
                layout.targets[shard].iter().map(|&giver| (layout.nodes[giver].replicas, shard, giver)),
            );
        }
        offers.sort_by_key(|(replicas, ..)| Reverse(*replicas));
        takers.retain(|node| layout.nodes[*node].inbound < MAX_INBOUND_COPIES);
        takers.sort_by_key(|node| layout.nodes[*node].replicas);
        let (mut offers_by_zone, mut moved) = (BTreeMap::new(), false);
        for &taker in &takers {
            let enough = layout.nodes[taker].replicas + 2;
            let is_empty = layout.nodes[taker].replicas == 0;
            let tolerated = if is_empty { tolerated.min(TOLERATED_BESIDE_EMPTY_NODE) } else { tolerated };
            // Takers come emptiest first, so the first of a zone finds all that the others could take.
            let for_zone: &Vec<_> = offers_by_zone.entry(layout.zones.0[taker]).or_insert_with(|| {
                let crowds_no_zone = |&&(_, shard, giver): &&(usize, usize, usize)| {
                    layout.neighbours(shard, Some(giver), taker)
                        <= layout.neighbours(shard, Some(giver), giver)
                };
                offers
                    .iter()
                    .take_while(|(replicas, ..)| *replicas >= enough)
                    .filter(crowds_no_zone)
                    .collect()
            });
            let offers = for_zone.iter().copied().filter(|&&(_, shard, giver)| {
                layout.nodes[giver].replicas > layout.nodes[taker].replicas + layout.weight(shard)
                    && !layout.targets[shard].contains(&taker)
                    && !layout.is_moving(shard)
                    && (layout.nodes[giver].replicas > tolerated
                        || layout.new_partners(shard, Some(giver), taker) == 0)
            });
            let best = offers.min_by_key(|&&(_, shard, giver)| {
                let gives_up_lead = layout.targets[shard][0] == giver;
                (
                    Reverse(layout.nodes[giver].replicas),
                    // A hot shard fits into the gap only if it shares its node with another, or the taker is new.
                    Reverse(layout.weight(shard)),
                    layout.new_partners(shard, Some(giver), taker),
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
