//! Gives each shard a *home*: the replica set that should hold all its replicas.
//!
//! Sets get shards by what they can carry, and a shard keeps as many of its replicas as that allows. Every move aims at
//! the home, so a replica is copied once, to where it will stay.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use super::layout::Layout;
use super::{Zones, room};

/// So many shards divide evenly among up to six nodes, and nearly so among more.
const SAMPLE_SHARDS: usize = 60;

/// The set of each shard. There must be a set.
pub(super) fn assign(layout: &Layout, sets: &[Vec<usize>]) -> Vec<usize> {
    let sizes = Vec::from_iter(layout.nodes.iter().map(|node| node.size));
    let mut loads = Loads::new(&layout.zones, &sizes, sets, layout.replicas());
    let holders = |shard: usize| layout.targets[shard].iter().filter_map(|node| layout.set_numbers[*node]);
    let overlap = |shard: usize, set: usize| holders(shard).filter(|it| *it == set).count();

    let mut shards = Vec::from_iter(0..layout.catalog());
    shards.sort_by_key(|shard| Reverse(layout.weight(*shard)));
    let (mut even, mut fair_level) = (loads.clone(), 0);
    for weight in shards.iter().map(|shard| layout.weight(*shard)) {
        fair_level = even.level_with(even.emptiest(), weight);
        even.add(even.emptiest(), weight);
    }

    // Those that have most in a set claim it first. A shard that is not wholly there needs the set to have room.
    let mut claims = Vec::new();
    for &shard in &shards {
        let claim = |set| (Reverse(overlap(shard, set)), holders(shard).count(), shard, set);
        claims.extend(holders(shard).map(claim));
    }
    claims.dedup();
    claims.sort();
    let (mut homes, mut residents) = (vec![None; shards.len()], vec![VecDeque::new(); sets.len()]);
    let claims = claims.into_iter().map(|(overlap, _, shard, set)| (shard, Some((overlap.0, set))));
    for (shard, claim) in claims.chain(shards.iter().map(|shard| (*shard, None))) {
        let weight = layout.weight(shard);
        let set = match claim {
            _ if homes[shard].is_some() => continue,
            Some((overlap, set))
                if overlap < layout.replicas() && loads.level_with(set, weight) > fair_level =>
            {
                continue;
            }
            Some((_, set)) => set,
            None => loads.emptiest(),
        };
        homes[shard] = Some(set);
        residents[set].push_back(shard);
        loads.add(set, weight);
    }

    // The fullest set gives to the emptiest for as long as that narrows the gap. A hot shard fits into the gap only if it
    // shares its set with another, or the taker is new.
    for (set, shards) in residents.iter_mut().enumerate() {
        let cost = |it: &usize| (overlap(*it, set), layout.is_moving(*it), Reverse(layout.weight(*it)));
        shards.make_contiguous().sort_by_cached_key(cost);
    }
    let is_relieving = layout.nodes.iter().any(|node| node.relief.is_share_cut());
    let mut givers: BinaryHeap<_> = (0..sets.len()).map(|set| (loads.level(set, 1), set)).collect();
    while let Some((_, giver)) = givers.pop() {
        let next = residents[giver].front().filter(|_| is_relieving);
        let Some(taker) =
            next.map_or(Some(loads.emptiest()), |shard| able_taker(layout, sets, &loads, *shard))
        else {
            continue;
        };
        let narrows = |weight| {
            weight < loads.weights[giver] && loads.level(giver, weight) > loads.level_with(taker, weight)
        };
        let at = residents[giver].iter().position(|shard| narrows(layout.weight(*shard)));
        if let Some(shard) = at.and_then(|at| residents[giver].remove(at)) {
            homes[shard] = Some(taker);
            loads.set(giver, loads.weights[giver] - layout.weight(shard));
            loads.add(taker, layout.weight(shard));
            givers.push((loads.level(giver, 1), giver));
        }
    }
    homes.into_iter().flatten().collect()
}

/// While some set is slow, the emptiest may be nearly so. This is the emptiest, and then the least busy, of those that have the time,
/// the memory and the disk for one more shard.
fn able_taker(layout: &Layout, sets: &[Vec<usize>], loads: &Loads, shard: usize) -> Option<usize> {
    let able = loads.takers.iter().filter_map(|&(level, set)| {
        let weight =
            ((loads.weights[set] + layout.weight(shard)) * layout.replicas()).div_ceil(sets[set].len());
        let has_room = |node: &&usize| {
            layout.nodes[**node].is_usable()
                && layout.nodes[**node].room.keeps_writers()
                && layout.fits(shard, **node, room::AMPLE_PERCENT)
                && layout.fits_disk(shard, **node)
        };
        let busy = sets[set].iter().filter_map(|node| layout.busy_percent_with(*node, weight)).max()?;
        (busy <= 100 && sets[set].iter().filter(has_room).count() >= layout.replicas())
            .then_some((level, busy, set))
    });
    let mut able = able.peekable();
    let least_level = able.peek()?.0;
    able.take_while(|(level, ..)| *level == least_level).min().map(|(.., set)| set)
}

/// The weight of each set's shards, beside what it can carry.
#[derive(Clone)]
pub(super) struct Loads {
    /// As the size of each node of a set without spares.
    capacities: Vec<usize>,
    weights: Vec<usize>,
    /// By their level with one more shard.
    takers: BTreeSet<(usize, usize)>,
}

impl Loads {
    pub(super) fn new(zones: &Zones, sizes: &[usize], sets: &[Vec<usize>], replicas: usize) -> Self {
        let capacity = |set: &Vec<usize>| {
            let sample = if set.len() == replicas { 1 } else { SAMPLE_SHARDS };
            let nodes = set.iter().zip(shares(zones, sizes, set, sample, replicas));
            nodes.filter_map(|(node, share)| (sizes[*node] * sample).checked_div(share)).min().unwrap_or(1)
        };
        let capacities = Vec::from_iter(sets.iter().map(capacity));
        let takers = capacities.iter().map(|capacity| room::level(1, 1, *capacity)).zip(0..).collect();
        Self { capacities, weights: vec![0; sets.len()], takers }
    }

    pub(super) fn emptiest(&self) -> usize {
        self.takers.first().map_or(0, |(_, set)| *set)
    }

    pub(super) fn add(&mut self, set: usize, weight: usize) {
        self.set(set, self.weights[set] + weight);
    }

    pub(super) fn weights(&self) -> &[usize] {
        &self.weights
    }

    fn set(&mut self, set: usize, weight: usize) {
        self.takers.remove(&(self.level_with(set, 1), set));
        self.weights[set] = weight;
        self.takers.insert((self.level_with(set, 1), set));
    }

    fn level(&self, set: usize, weight: usize) -> usize {
        room::level(self.weights[set], weight, self.capacities[set])
    }

    fn level_with(&self, set: usize, weight: usize) -> usize {
        room::level(self.weights[set] + weight, weight, self.capacities[set])
    }
}

/// How many replicas each node of the set gets. No host holds a shard twice, and no zone holds any once more before
/// all that can have caught up.
pub(super) fn shares(
    zones: &Zones,
    sizes: &[usize],
    set: &[usize],
    shards: usize,
    replicas: usize,
) -> Vec<usize> {
    let (zones, nodes) = (zones.among(set), set.len());
    let next_level = |node: usize, share: usize| room::level(share + 1, 1, sizes[set[node]]);
    let (mut of_node, mut of_host, mut of_zone) = (vec![0; nodes], vec![0; nodes], vec![0; nodes]);
    let mut queue: BinaryHeap<_> = (0..nodes).map(|node| Reverse((0, next_level(node, 0), node))).collect();
    let mut left = shards * replicas;
    while left > 0
        && let Some(Reverse((columns_when_queued, _, node))) = queue.pop()
    {
        let (zone, host) = (zones.zone[node], zones.host[node]);
        if of_host[host] == shards {
            continue;
        }
        if columns_when_queued == of_zone[zone] / shards {
            of_node[node] += 1;
            of_host[host] += 1;
            of_zone[zone] += 1;
            left -= 1;
        }
        queue.push(Reverse((of_zone[zone] / shards, next_level(node, of_node[node]), node)));
    }
    of_node
}
