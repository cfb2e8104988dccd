//! Chooses each shard's leader among its fittest nodes, and so that those lead as evenly as their replica sets allow.
//!
//! A busy node often shares no shard with an idle one, because nodes have few partners. So leadership is
//! passed along a chain, in which only the two ends see their count change. Each chain narrows a gap of two
//! or more, so the work ends, and an even placement is left as it is.
//!
//! A hot shard counts as several, and is in no chain. It moves only to get away from other hot shards. Nor is a node in any
//! whose leads [go by its cost](super::relief). It leads what it can carry.

use std::collections::{BTreeMap, VecDeque};

use embedps_protocol::NodeState;

use super::heat::Scale;
use super::layout::Layout;

/// A node that is merely down keeps its leads, and a shard that is moving is not evened out.
pub(super) fn choose(layout: &mut Layout) {
    let is_settled = |shard: usize| layout.groups[shard].has_majority && !layout.is_moving(shard);
    let settled = Vec::from_iter((0..layout.catalog()).map(is_settled));
    let Layout { nodes, groups, targets, weights, .. } = layout;
    for (group, target) in groups.iter().zip(targets.iter_mut()) {
        let is_leaving = |node: usize| nodes[node].state != NodeState::Active;
        let unfitness = |&node: &usize| {
            (
                is_leaving(node),
                !nodes[node].is_usable(),
                !group.voters.contains(&node),
                nodes[node].relief.has_leads_by_cost(),
            )
        };
        if let Some(fittest) = target.iter().copied().min_by_key(unfitness)
            && is_leaving(target[0])
        {
            put_first(target, fittest);
        }
    }
    let targets = &mut targets[..settled.len()];
    let may_lead = |shard: usize, node: usize| settled[shard] && nodes[node].is_usable();
    for (shard, target) in targets.iter_mut().enumerate() {
        if let Some(heir) = groups[shard].heir.filter(|heir| may_lead(shard, *heir)) {
            put_first(target, heir);
        }
    }
    if !weights.leaders.is_rising {
        balance(targets, nodes.len(), &weights.leaders, |shard, node| {
            may_lead(shard, node) && !nodes[node].relief.has_leads_by_cost()
        });
    }
}

/// Reorders targets, whose first node leads. A shard passes only between nodes for which
/// `may_lead(shard, node)` holds.
pub(super) fn balance(
    targets: &mut [Vec<usize>],
    nodes: usize,
    weights: &Scale,
    may_lead: impl Fn(usize, usize) -> bool,
) {
    let hot = part_hot_shards(targets, nodes, weights, &may_lead);
    let count = |led: &[Vec<usize>], node: usize| led[node].len() + hot[node];
    let mut led = vec![Vec::new(); nodes];
    for (shard, target) in targets.iter().enumerate().filter(|(shard, _)| weights.of(*shard) == 1) {
        target.iter().take(1).for_each(|leader| led[*leader].push(shard));
    }
    let fewest = (0..nodes).map(|node| count(&led, node)).min().unwrap_or(0);
    // Nodes from which no chain can help, now or after other chains.
    let mut settled = vec![false; nodes];
    while let Some(busiest) = (0..nodes).filter(|node| !settled[*node]).max_by_key(|node| count(&led, *node))
        && count(&led, busiest) >= fewest + 2
    {
        // For each node that was reached, the shard that it would take over.
        let mut takes = BTreeMap::from([(busiest, None)]);
        let mut queue = VecDeque::from([busiest]);
        let mut idle = None;
        while idle.is_none()
            && let Some(giver) = queue.pop_front()
        {
            for &shard in led[giver].iter().filter(|shard| may_lead(**shard, giver)) {
                for &node in targets[shard].iter().filter(|node| !settled[**node] && may_lead(shard, **node))
                {
                    takes.entry(node).or_insert_with(|| {
                        queue.push_back(node);
                        Some(shard)
                    });
                }
            }
            let relieves = |node: &usize| count(&led, *node) + 2 <= count(&led, busiest);
            idle = queue.iter().copied().filter(relieves).min_by_key(|node| count(&led, *node));
        }
        let Some(mut taker) = idle else {
            takes.keys().for_each(|node| settled[*node] = true);
            continue;
        };
        while let Some(shard) = takes[&taker] {
            let giver = targets[shard][0];
            put_first(&mut targets[shard], taker);
            led[giver].retain(|other| *other != shard);
            led[taker].push(shard);
            taker = giver;
        }
    }
}

/// Returns the weight of the hot shards that each node then leads.
fn part_hot_shards(
    targets: &mut [Vec<usize>],
    nodes: usize,
    weights: &Scale,
    may_lead: impl Fn(usize, usize) -> bool,
) -> Vec<usize> {
    let mut hot = vec![0; nodes];
    for (&shard, weight) in &weights.hot {
        targets[shard].iter().take(1).for_each(|leader| hot[*leader] += weight);
    }
    for (&shard, weight) in &weights.hot {
        let heirs = targets[shard].iter().copied().filter(|node| may_lead(shard, *node));
        if let Some(heir) = heirs.min_by_key(|node| hot[*node])
            && let leader = targets[shard][0]
            && hot[heir] + weight < hot[leader]
        {
            hot[leader] -= weight;
            hot[heir] += weight;
            put_first(&mut targets[shard], heir);
        }
    }
    hot
}

fn put_first(target: &mut [usize], leader: usize) {
    target.sort_by_key(|node| *node != leader);
}
