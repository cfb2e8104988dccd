//! The placement of a new cluster: in whole replica sets, each of which gets shards by what it can carry.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, NodeInfo};

use super::catalog_size::{LARGE_NODES, catalog_replicas};
use super::heat::Scale;
use super::homes::{Loads, shares};
use super::{Zones, leaders, room, sets};

/// The target of each shard, and of the catalog. There must be at least `replicas` nodes.
pub(crate) fn initial(
    nodes: &BTreeMap<Address, NodeInfo>,
    seeds: &BTreeSet<Address>,
    shards: u32,
    replicas: u32,
) -> (Vec<Vec<Address>>, Vec<Address>) {
    let sizes = room::sizes(&Vec::from_iter(nodes.values().map(|info| info.limit_bytes)));
    let nodes = Vec::from_iter(nodes);
    let zones = Zones::new(&nodes, replicas);
    let sets = sets::form(&zones, &sizes, &[], replicas as usize);
    let mut loads = Loads::new(&zones, &sizes, &sets, replicas as usize);
    (0..shards).for_each(|_| loads.add(loads.emptiest(), 1));

    let (mut targets, mut for_catalog) = (Vec::new(), Vec::new());
    for (number, (set, &count)) in sets.iter().zip(loads.weights()).enumerate() {
        let shares = shares(&zones, &sizes, set, count, replicas as usize);
        targets.extend(fill(set, &shares, count));
        let seeds = set.iter().filter(|node| seeds.contains(nodes[**node].0)).count();
        let busiest = shares.iter().copied().max();
        for_catalog
            .extend(set.iter().zip(shares).map(|(node, share)| ((seeds, busiest, number, share), *node)));
    }
    // Taking turns leaves little to balance.
    (0..).zip(&mut targets).for_each(|(shard, target)| target.rotate_left(shard % replicas as usize));
    leaders::balance(&mut targets, nodes.len(), &Scale::default(), |_, _| true);

    // The catalog keeps to as few sets as it can, and so gives few nodes a new partner. It is not lost together with the seeds.
    for_catalog.sort_by_key(|(order, _)| *order);
    let for_catalog: Vec<usize> = for_catalog.into_iter().map(|(_, node)| node).collect();
    let catalog = zones.spread(&for_catalog, catalog_replicas(&zones, &for_catalog, replicas, LARGE_NODES));

    let named = |target: Vec<usize>| target.into_iter().map(|node| nodes[node].0.clone()).collect();
    (targets.into_iter().map(named).collect(), named(catalog))
}

/// Writes the nodes, each as often as its share, down the columns of a table with one row for each shard. A run no
/// longer than a column never meets itself in a row, which keeps nodes, hosts and zones apart.
fn fill(set: &[usize], shares: &[usize], shards: usize) -> Vec<Vec<usize>> {
    let mut targets = vec![Vec::new(); shards];
    let runs = set.iter().zip(shares).flat_map(|(node, share)| std::iter::repeat_n(*node, *share));
    runs.zip((0..shards).cycle()).for_each(|(node, shard)| targets[shard].push(node));
    targets
}
