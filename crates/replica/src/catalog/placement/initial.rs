//! The placement of a new cluster: spread over zones first, then in whole replica sets, and even.
//!
//! The nodes are divided into replica sets that share no node, so that each node has the fewest partners, and a
//! client reaches all shards through one node of each set. Nodes that are left over join a set as its spares. With
//! three replicas, and zones that differ by at most one node, that makes one set of four or five.
//!
//! Nodes of one size go together, and each set gets shards by its size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use embedps_protocol::{Address, NodeInfo};

use super::heat::Scale;
use super::room;
use super::{Zones, catalog_replicas, leaders};

/// So many shards divide evenly among up to ten nodes.
const SAMPLE_SHARDS: usize = 2520;

/// The target of each shard, and of the catalog. There must be at least `replicas` nodes.
pub(crate) fn initial(
    nodes: &BTreeMap<Address, NodeInfo>,
    shards: u32,
    replicas: u32,
) -> (Vec<Vec<Address>>, Vec<Address>) {
    // Numbered by size, because sets are made of nodes with neighbouring numbers.
    let sizes = room::sizes(&Vec::from_iter(nodes.values().map(|info| info.limit_bytes)));
    let mut by_size: Vec<_> = sizes.into_iter().zip(nodes).collect();
    by_size.sort_by_key(|(size, _)| *size);
    let (sizes, nodes): (Vec<_>, Vec<_>) = by_size.into_iter().unzip();
    let zones = Zones::new(nodes.iter().copied());
    let sets = replica_sets(&zones, replicas as usize);
    let counts = shards_of_sets(&zones, &sizes, &sets, shards as usize, replicas as usize);

    let (mut targets, mut by_load) = (Vec::new(), Vec::new());
    for (number, (set, count)) in sets.iter().zip(counts).enumerate() {
        let shares = shares(&zones, &sizes, set, count, replicas as usize);
        targets.extend(fill(set, &shares, count));
        let busiest = shares.iter().copied().max();
        by_load.extend(set.iter().zip(shares).map(|(node, share)| ((busiest, number, share), *node)));
    }
    // Taking turns leaves little to balance.
    (0..).zip(&mut targets).for_each(|(shard, target)| target.rotate_left(shard % replicas as usize));
    leaders::balance(&mut targets, nodes.len(), &Scale::default(), |_, _| true);

    // The catalog keeps to the least busy set, and so gives no node a new partner.
    by_load.sort_by_key(|(load, _)| *load);
    let by_load: Vec<usize> = by_load.into_iter().map(|(_, node)| node).collect();
    let catalog = zones.spread(&by_load, catalog_replicas(nodes.len(), replicas));

    let addresses: Vec<&Address> = nodes.iter().map(|(address, _)| *address).collect();
    let named = |target: Vec<usize>| target.into_iter().map(|node| addresses[node].clone()).collect();
    (targets.into_iter().map(named).collect(), named(catalog))
}

/// As many sets as can each be spread over the zones as well as any. Each lists its nodes zone after zone.
fn replica_sets(zones: &Zones, replicas: usize) -> Vec<Vec<usize>> {
    let all: Vec<usize> = (0..zones.0.len()).collect();
    let least_crowding = zones.crowding(&zones.spread(&all, replicas));
    let mut free: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
    all.iter().for_each(|node| free.entry(zones.0[*node]).or_default().push(*node));
    let mut by_size: BTreeSet<_> = free.iter().map(|(zone, nodes)| (nodes.len(), *zone)).collect();

    let mut sets = Vec::new();
    loop {
        // Taking from the largest zones keeps as many zones as can be for the later sets.
        let largest = by_size.iter().rev().take(replicas);
        let candidates = largest.flat_map(|(_, zone)| free[zone].iter().rev().take(replicas));
        let set = zones.spread(&candidates.copied().collect::<Vec<_>>(), replicas);
        if set.len() < replicas || zones.crowding(&set) > least_crowding {
            break;
        }
        for node in &set {
            let (zone, nodes) = (zones.0[*node], free.entry(zones.0[*node]).or_default());
            by_size.remove(&(nodes.len(), zone));
            nodes.retain(|other| other != node);
            by_size.insert((nodes.len(), zone));
        }
        sets.push(set);
    }
    sets.reverse();

    // Zones of unequal size leave many spares. Those are dealt out, since each can only relieve its own zone.
    let spares: Vec<usize> = free.into_values().flatten().collect();
    let are_few = spares.len() < replicas && zones.crowding(&spares) <= least_crowding.max(1);
    let takers = if are_few { 1 } else { sets.len() };
    spares.into_iter().zip((0..takers).cycle()).for_each(|(spare, set)| sets[set].push(spare));
    sets.iter_mut().for_each(|set| set.sort_by_key(|node| (zones.0[*node], *node)));
    sets
}

/// How many shards each set gets. Each shard goes where the busiest node then has the fewest for its size.
fn shards_of_sets(
    zones: &Zones,
    sizes: &[usize],
    sets: &[Vec<usize>],
    shards: usize,
    replicas: usize,
) -> Vec<usize> {
    let busiest_in_sample = |set: &Vec<usize>| {
        let shares = match set.len() == replicas {
            true => vec![SAMPLE_SHARDS; replicas],
            false => shares(zones, sizes, set, SAMPLE_SHARDS, replicas),
        };
        let nodes = shares.into_iter().zip(set.iter().map(|node| sizes[*node]));
        nodes.max_by_key(|(share, size)| room::level(*share, 1, *size)).unwrap_or((0, 1))
    };
    let rates: Vec<(usize, usize)> = sets.iter().map(busiest_in_sample).collect();
    // Among equals a set with spares comes first, or some of its nodes would fall two behind.
    let bid = |set: usize, count: usize| {
        let (share, size) = rates[set];
        Reverse((
            room::level((count * share).div_ceil(SAMPLE_SHARDS), 1, size),
            Reverse(sets[set].len()),
            set,
        ))
    };
    let mut bids: BinaryHeap<_> = (0..sets.len()).map(|set| bid(set, 1)).collect();
    let mut counts = vec![0; sets.len()];
    for _ in 0..shards {
        let Some(Reverse((.., set))) = bids.pop() else { break };
        counts[set] += 1;
        bids.push(bid(set, counts[set] + 1));
    }
    counts
}

/// Writes the nodes, each as often as its share, down the columns of a table with one row for each shard. A run no
/// longer than a column never meets itself in a row, which keeps nodes and zones apart.
fn fill(set: &[usize], shares: &[usize], shards: usize) -> Vec<Vec<usize>> {
    let mut targets = vec![Vec::new(); shards];
    let runs = set.iter().zip(shares).flat_map(|(node, share)| std::iter::repeat_n(*node, *share));
    runs.zip((0..shards).cycle()).for_each(|(node, shard)| targets[shard].push(node));
    targets
}

/// How many replicas each node of the set gets. No zone holds any shard once more before all that can have caught up.
fn shares(zones: &Zones, sizes: &[usize], set: &[usize], shards: usize, replicas: usize) -> Vec<usize> {
    let (zones, nodes) = (zones.among(set), set.len());
    let next_level = |node: usize, share: usize| room::level(share + 1, 1, sizes[set[node]]);
    let (mut of_node, mut of_zone) = (vec![0; nodes], vec![0; nodes]);
    let mut queue: BinaryHeap<_> = (0..nodes).map(|node| Reverse((0, next_level(node, 0), node))).collect();
    let mut left = shards * replicas;
    while left > 0
        && let Some(Reverse((columns_when_queued, _, node))) = queue.pop()
    {
        let zone = zones.0[node];
        if columns_when_queued == of_zone[zone] / shards {
            of_node[node] += 1;
            of_zone[zone] += 1;
            left -= 1;
        }
        if of_node[node] < shards {
            queue.push(Reverse((of_zone[zone] / shards, next_level(node, of_node[node]), node)));
        }
    }
    of_node
}
