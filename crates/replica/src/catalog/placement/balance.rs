//! The moves that no failure calls for: shards go to their homes, and each set shares its shards among its nodes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::layout::Layout;
use super::orphans;
use super::search::{MAX_INBOUND_COPIES, is_free};

/// Moves all replicas that are not in the shard's home, together. So a move joins no two sets, even for a while.
pub(super) fn go_home(layout: &mut Layout, shard: usize) {
    if layout.is_at_home(shard) || !layout.is_at_rest(shard) || orphans::stays(layout, shard) {
        return;
    }
    let (target, mut home) = (&layout.targets[shard], layout.home(shard).to_vec());
    home.sort_by_key(|node| (!target.contains(node), layout.cost(shard, *node)));
    let mut seats = layout.zones.spread(&home, target.len());
    // The first to join will lead. A shard that flees a slow set has a crowd waiting, and should not need a second election.
    if target.iter().any(|node| layout.nodes[*node].relief.is_share_cut()) {
        let leads = |node: &usize| {
            layout.targets[..layout.catalog()].iter().filter(|it| it.first() == Some(node)).count()
        };
        seats.sort_by_cached_key(|node| (layout.nodes[*node].relief.has_leads_by_cost(), leads(node)));
    }
    move_to(layout, shard, &seats);
}

/// Moves the catalog to sets without seeds, if the seeds have a majority of it. So it is not lost together with them.
pub(super) fn leave_seeds(layout: &mut Layout) {
    let (catalog, is_seed) = (layout.catalog(), |node: &usize| layout.nodes[*node].is_seed);
    let target = &layout.targets[catalog];
    let suits = |set: &&Vec<usize>| set.iter().all(|node| layout.nodes[*node].is_usable() && !is_seed(node));
    if layout.is_at_rest(catalog) && target.iter().copied().filter(is_seed).count() * 2 > target.len() {
        let sets = layout.sets.iter().filter(suits).take(if target.len() > layout.replicas().max(3) {
            5
        } else {
            1
        });
        let seats = layout.zones.spread(&Vec::from_iter(sets.flatten().copied()), target.len());
        move_to(layout, catalog, &seats);
    }
}

/// Does nothing unless all those nodes can take the group now, and they spread it as well.
fn move_to(layout: &mut Layout, group: usize, seats: &[usize]) {
    let target = &layout.targets[group];
    let givers = target.iter().copied().filter(|node| !seats.contains(node));
    let moves = Vec::from_iter(givers.zip(seats.iter().copied().filter(|node| !target.contains(node))));
    if seats.len() == target.len()
        && layout.zones.crowding(seats) <= layout.zones.crowding(target)
        && moves.iter().all(|&(giver, taker)| may_relieve(layout, group, giver, taker))
    {
        moves.into_iter().for_each(|(giver, taker)| layout.replace(group, Some(giver), taker));
    }
}

fn may_relieve(layout: &Layout, group: usize, giver: usize, taker: usize) -> bool {
    let (from, to) = (&layout.nodes[giver], &layout.nodes[taker]);
    to.is_usable()
        && is_free(layout, group, taker)
        && !layout.groups[group].stalled.contains(&taker)
        && (group == layout.catalog()
            || (to.room.may_relieve(&from.room, layout.groups[group].bytes)
                && layout.fits_disk(group, taker)))
}

/// In each set that has spares, lets the emptiest nodes take replicas from the busiest, where that crowds no zone.
pub(super) fn share_within_sets(layout: &mut Layout) {
    let mut residents = BTreeMap::<usize, Vec<usize>>::new();
    for (shard, &set) in layout.homes.iter().enumerate() {
        if layout.sets[set].len() > layout.replicas() && layout.is_at_home(shard) {
            residents.entry(set).or_default().push(shard);
        }
    }
    for (set, shards) in residents {
        let mut counts = BTreeMap::<Vec<usize>, usize>::new();
        shards.iter().for_each(|shard| *counts.entry(combination(layout, *shard, None)).or_default() += 1);
        let mut takers = layout.sets[set].clone();
        for _ in 0..MAX_INBOUND_COPIES {
            takers.sort_by_key(|node| layout.nodes[*node].level_with(1));
            for &taker in &takers {
                if let Some((shard, giver)) = best_offer(layout, &shards, &counts, taker) {
                    *counts.entry(combination(layout, shard, None)).or_default() -= 1;
                    layout.replace(shard, Some(giver), taker);
                    *counts.entry(combination(layout, shard, None)).or_default() += 1;
                }
            }
        }
    }
}

/// The shard to take, and from whom. `counts` says how many shards each combination of nodes holds.
fn best_offer(
    layout: &Layout,
    shards: &[usize],
    counts: &BTreeMap<Vec<usize>, usize>,
    taker: usize,
) -> Option<(usize, usize)> {
    let shards = shards.iter().filter(|it| layout.is_at_rest(**it) && !layout.targets[**it].contains(&taker));
    let offers = shards.flat_map(|shard| layout.targets[*shard].iter().map(|giver| (*shard, *giver)));
    let offers = offers.filter(|&(shard, giver)| {
        let (weight, neighbours) = (layout.weight(shard), |node| layout.neighbours(shard, Some(giver), node));
        layout.nodes[giver].level(weight) > layout.nodes[taker].level_with(weight)
            && neighbours(taker) <= neighbours(giver)
            && may_relieve(layout, shard, giver, taker)
    });
    offers.min_by_key(|&(shard, giver)| {
        let count = |change| counts.get(&combination(layout, shard, change)).copied().unwrap_or(0);
        let gives_up_lead = layout.targets[shard][0] == giver;
        (
            Reverse(layout.nodes[giver].level(1)),
            // A hot shard fits into the gap only if it shares its node with another, or the taker is new.
            Reverse(layout.weight(shard)),
            // These two keep the combinations few.
            count(Some((giver, taker))) == 0,
            count(None),
            gives_up_lead,
        )
    })
}

/// The shard's nodes in order, if the first of `change` gave way to the second.
fn combination(layout: &Layout, shard: usize, change: Option<(usize, usize)>) -> Vec<usize> {
    let changed = |node: &usize| change.filter(|(giver, _)| giver == node).map_or(*node, |(_, taker)| taker);
    let mut nodes = Vec::from_iter(layout.targets[shard].iter().map(changed));
    nodes.sort_unstable();
    nodes
}
