//! The placement of a new cluster: spread over zones first, then even, with few partners for each node.
//!
//! Each node is given its number of replicas. Then the nodes are written, zone after zone and each as often
//! as it has replicas, down the columns of a table with one row for each shard. A run no longer than a
//! column never meets itself in a row, which keeps nodes and zones apart; and rows differ only where a run
//! ends, so there are no more distinct replica sets than nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use embedps_protocol::{Address, NodeInfo};

use super::heat::Scale;
use super::{Zones, catalog_replicas, leaders};

/// The target of each shard, and of the catalog. There must be at least `replicas` nodes.
pub(crate) fn initial(
    nodes: &BTreeMap<Address, NodeInfo>,
    shards: u32,
    replicas: u32,
) -> (Vec<Vec<Address>>, Vec<Address>) {
    let zones = Zones::new(nodes);
    let shares = shares(&zones, shards as usize, replicas as usize);
    let mut order: Vec<usize> = (0..nodes.len()).collect();
    order.sort_by_key(|node| zones.0[*node]);

    let mut targets = vec![Vec::new(); shards as usize];
    let runs = order.iter().flat_map(|node| std::iter::repeat_n(*node, shares[*node]));
    runs.zip((0..targets.len()).cycle()).for_each(|(node, shard)| targets[shard].push(node));
    // Taking turns leaves little to balance.
    (0..).zip(&mut targets).for_each(|(shard, target)| target.rotate_left(shard % replicas as usize));
    leaders::balance(&mut targets, nodes.len(), &Scale::default(), |_, _| true);

    order.sort_by_key(|node| shares[*node]);
    let catalog = zones.spread(&order, catalog_replicas(nodes.len(), replicas));

    let addresses: Vec<&Address> = nodes.keys().collect();
    let named = |target: Vec<usize>| target.into_iter().map(|node| addresses[node].clone()).collect();
    (targets.into_iter().map(named).collect(), named(catalog))
}

/// How many replicas each node gets. No zone holds any shard once more before all that can have caught up.
fn shares(zones: &Zones, shards: usize, replicas: usize) -> Vec<usize> {
    let nodes = zones.0.len();
    let (mut of_node, mut of_zone) = (vec![0; nodes], vec![0; nodes]);
    let mut queue: BinaryHeap<_> = (0..nodes).map(|node| Reverse((0, 0, node))).collect();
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
            queue.push(Reverse((of_zone[zone] / shards, of_node[node], node)));
        }
    }
    of_node
}
