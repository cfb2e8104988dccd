//! Takes work from a node that has no time to spare while its equals have, so that it does not set everybody's pace.
//!
//! A node's *relief* is a number of steps. At the first it leads no shard that a node with less relief could lead. Each
//! further one shrinks its share of the replicas. One damper governs both: a step is taken, or taken back, only after a
//! long run of samples that call for it. The node itself keeps the number, so it outlasts the catalog's leader.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::Announcement;
use embedps_protocol::{Address, ClusterMap, ShardId};

const MAX_STEPS: u8 = 4;
/// Beyond this, queues grow quickly.
const SATURATED_PERCENT: f64 = 80.0;
/// Equal nodes differ by less than this factor.
const TOLERANCE: f64 = 1.2;
/// A leader's work, in followers'. It is too much, so that no node seems slow only because it leads.
const LEADER_WORK: u64 = 4;
const RISE_SAMPLES: u32 = 10;
/// Leadership returns for nothing, but a replica by a copy.
const FALL_SAMPLES: [u32; 2] = [120, 1200];
/// Every node is busy now and then, as with a checkpoint. Such a sample undoes only so many of those.
const SETBACK_SAMPLES: u32 = 10;

/// What is left of a node's size.
pub(super) fn relieved_size(size: usize, steps: u8) -> usize {
    (1..steps.min(MAX_STEPS)).fold(size, |size, _| (size * 3).div_ceil(4))
}

#[derive(Default)]
pub(crate) struct Relief(BTreeMap<Address, Samples>);

/// How many have called for more relief and for less, since the node has had these steps.
#[derive(Clone, Copy, Default)]
struct Samples {
    steps: u8,
    slow: u32,
    calm: u32,
}

impl Relief {
    /// Takes what the nodes that are up have said, and each shard's load. Returns those whose relief is to change.
    pub(crate) fn sample<'a>(
        &mut self,
        map: &ClusterMap,
        nodes: impl Iterator<Item = (&'a Address, &'a Announcement)>,
        loads: &[u64],
    ) -> Vec<(&'a Address, u8)> {
        let load = |shard: &ShardId| loads.get(shard.0 as usize).map_or(0.0, |load| *load as f64);
        let work = |said: &Announcement| {
            let led: f64 = said.leading.iter().map(load).sum();
            said.sizes.iter().map(|(shard, _)| load(shard)).sum::<f64>() + led * (LEADER_WORK - 1) as f64
        };
        let nodes = Vec::from_iter(
            nodes.map(|(node, said)| (node, said.relief, f64::from(said.busy_percent), work(said))),
        );
        let working = || nodes.iter().filter(|(.., work)| *work > 0.0);
        let usual_busy = median(working().map(|(.., busy, _)| *busy).collect());
        let usual_cost = median(working().map(|(.., busy, work)| busy / work).collect());
        // Copies are work too, and the last step has yet to show its effect.
        let moving = LazyCell::new(|| moving_nodes(map));

        let (earlier, mut changes) = (std::mem::take(&mut self.0), Vec::new());
        for (node, steps, busy, work) in nodes {
            let is_slow = busy >= SATURATED_PERCENT.max(usual_busy * TOLERANCE)
                && work > 0.0
                && busy >= work * usual_cost * TOLERANCE;
            let before = earlier.get(node).copied().filter(|it| it.steps == steps).unwrap_or_default();
            let rises = steps < MAX_STEPS && is_slow && !moving.contains(node);
            let slow = if rises { before.slow.saturating_add(1) } else { 0 };
            let calm = match busy <= usual_busy || work == 0.0 {
                true => before.calm.saturating_add(1),
                false => before.calm.saturating_sub(SETBACK_SAMPLES),
            };
            self.0.insert(node.clone(), Samples { steps, slow, calm });
            if slow >= RISE_SAMPLES * (1 + u32::from(steps)) {
                changes.push((node, steps + 1));
            } else if steps > 0 && calm >= FALL_SAMPLES[usize::from(steps > 1)] {
                changes.push((node, steps - 1));
            }
        }
        changes
    }
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

fn moving_nodes(map: &ClusterMap) -> BTreeSet<&Address> {
    let mut nodes = BTreeSet::new();
    for placement in &map.shards {
        let voters = || placement.members.voters.iter().map(|voter| &voter.node);
        if voters().count() != placement.target.len() || voters().any(|node| !placement.target.contains(node))
        {
            nodes.extend(voters().chain(&placement.target));
        }
    }
    nodes
}
