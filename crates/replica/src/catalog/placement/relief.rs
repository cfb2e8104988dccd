//! Takes work from a node that has little time to spare while others have more, so that it does not set everybody's pace.
//!
//! A node's *cost* is how busy it would be if it led nothing. Its *relief* is a number of steps. From the first on, its leads
//! are no longer evened out by count, and [go by the costs](super::leaders). Each further one shrinks its share of the replicas.
//! One damper governs both: a step is taken, or taken back, only after a long run of samples that call for it. The node itself
//! keeps the number, so it outlasts the catalog's leader.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::Announcement;
use embedps_protocol::{Address, ClusterMap, ShardId};

const MAX_STEPS: u8 = 4;
/// Beyond this, a leader's slowest acknowledgements take several times the usual.
const STRAINED_PERCENT: f64 = 80.0;
/// A node that has been so strained passes leads on until it is less busy than this.
const BUSY_PERCENT: f64 = 70.0;
/// A smaller gain may be noise.
const LEAST_GAIN_PERCENT: f64 = 5.0;
/// Beyond this, a follower falls behind.
const SATURATED_PERCENT: f64 = 90.0;
/// Equal nodes differ by less than this factor.
const TOLERANCE: f64 = 1.2;
/// A cost is the moving mean of about so many samples, and it takes as many to call for a step.
const RISE_SAMPLES: u32 = 10;
/// Leadership moves for nothing, but a replica by a copy.
const COPY_PATIENCE: u32 = 3;
const FALL_SAMPLES: [u32; 2] = [120, 1200];
/// Every node is busy now and then, as with a checkpoint. Such a sample undoes only so many of those.
const SETBACK_SAMPLES: u32 = 10;

/// What is left of a node's size.
pub(super) fn relieved_size(size: usize, steps: u8) -> usize {
    (1..steps.min(MAX_STEPS)).fold(size, |size, _| (size * 3).div_ceil(4))
}

/// How many times its cost a node is busy, if it leads so much of what it holds. A leader has twice a follower's work.
pub(super) fn leading_factor(led: f64, held: f64) -> f64 {
    1.0 + led / held.max(1.0)
}

/// `heir_busy` is how busy the heir would be with the lead.
pub(super) fn is_worth_a_move(leader_busy: f64, heir_busy: f64) -> bool {
    leader_busy >= BUSY_PERCENT.max(heir_busy + LEAST_GAIN_PERCENT)
}

#[derive(Default)]
pub(crate) struct Relief(BTreeMap<Address, Samples>);

#[derive(Clone, Copy, Default)]
struct Samples {
    /// In percent.
    cost: f64,
    /// It leads the shards that it should, and no others.
    leads_as_planned: bool,
    /// How many have called for more relief and for less, since the node has had these steps.
    steps: u8,
    slow: u32,
    calm: u32,
}

struct Reading<'a> {
    node: &'a Address,
    said: &'a Announcement,
    /// The load of its shards, and of those that it leads.
    held: f64,
    led: f64,
    cost: f64,
}

impl Reading<'_> {
    /// If it led so much more.
    fn busy_with(&self, load: f64) -> f64 {
        self.cost * leading_factor(self.led + load, self.held)
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.said.sizes.iter().map(|(shard, _)| *shard).filter(|shard| *shard != ShardId::CATALOG)
    }
}

impl Relief {
    /// In percent. There are none while no node has any relief, so that they call for no plans. Nor has a node one while
    /// a handover is under way or a group has overruled the catalog, since a plan would then misjudge how busy it is.
    pub(crate) fn costs(&self) -> BTreeMap<Address, u8> {
        let are_needed = self.0.values().any(|it| it.steps > 0);
        self.0
            .iter()
            .filter(|(_, it)| are_needed && it.leads_as_planned)
            .map(|(node, it)| (node.clone(), it.cost.round() as u8))
            .collect()
    }

    /// Takes what the nodes that are up have said, and each shard's load. Returns those whose relief is to change.
    pub(crate) fn sample<'a>(
        &mut self,
        map: &ClusterMap,
        nodes: impl Iterator<Item = (&'a Address, &'a Announcement)>,
        loads: &[u64],
    ) -> Vec<(&'a Address, u8)> {
        let nodes = Vec::from_iter(nodes.map(|(node, said)| self.read(node, said, loads)));
        let working = || nodes.iter().filter(|it| it.held > 0.0);
        let usual_cost = median(working().map(|it| it.cost).collect());
        let usual_row_cost = median(working().map(|it| it.cost / it.held).collect());
        let mut holders = BTreeMap::<ShardId, Vec<&Reading>>::new();
        for reading in working() {
            reading.shards().for_each(|shard| holders.entry(shard).or_default().push(reading));
        }
        let mut planned = BTreeMap::<&Address, Vec<ShardId>>::new();
        for shard in map.shard_ids() {
            let leader = map.placement(shard).and_then(|it| it.target.first());
            leader.into_iter().for_each(|node| planned.entry(node).or_default().push(shard));
        }
        let even_factor = leading_factor(1.0, map.settings.replicas.into());
        // Copies are work too, and the last step has yet to show its effect.
        let moving = LazyCell::new(|| moving_nodes(map));

        let (earlier, mut changes) = (std::mem::take(&mut self.0), Vec::new());
        for reading @ &Reading { node, said, held, cost, .. } in &nodes {
            let (steps, busy) = (said.relief, reading.busy_with(0.0));
            let partners = |shard| holders.get(&shard).into_iter().flatten().filter(|it| it.node != node);
            let should_lead_less = busy >= STRAINED_PERCENT
                && said.leading.iter().any(|shard| {
                    partners(*shard).any(|heir| is_worth_a_move(busy, heir.busy_with(load(loads, *shard))))
                });
            let should_hold_less =
                busy >= SATURATED_PERCENT && cost >= usual_cost.max(held * usual_row_cost) * TOLERANCE;
            let is_slow = held > 0.0 && (should_hold_less || (steps == 0 && should_lead_less));
            // Some work does not shrink with the rest, so a node that has shed some seems dearer than it is.
            let can_lead_again = || {
                let cheapest = reading.shards().flat_map(partners).min_by(|a, b| a.cost.total_cmp(&b.cost));
                cost * even_factor < BUSY_PERCENT
                    || cheapest.is_none_or(|it| cost <= it.cost || busy * TOLERANCE <= it.busy_with(0.0))
            };
            let is_calm = if steps == 1 { can_lead_again() } else { cost <= usual_cost * even_factor };

            let before = earlier.get(node).copied().filter(|it| it.steps == steps).unwrap_or_default();
            let rises = steps < MAX_STEPS && is_slow && !moving.contains(node);
            let slow = if rises { before.slow.saturating_add(1) } else { 0 };
            let calm = match is_calm || held == 0.0 {
                true => before.calm.saturating_add(1),
                false => before.calm.saturating_sub(SETBACK_SAMPLES),
            };
            let leading = said.leading.iter().filter(|shard| **shard != ShardId::CATALOG);
            let leads_as_planned = leading.eq(planned.get(node).into_iter().flatten());
            self.0.insert(node.clone(), Samples { cost, leads_as_planned, steps, slow, calm });
            if slow >= RISE_SAMPLES * if steps == 0 { 1 } else { COPY_PATIENCE } {
                changes.push((node, steps + 1));
            } else if steps > 0 && calm >= FALL_SAMPLES[usize::from(steps > 1)] {
                changes.push((node, steps - 1));
            }
        }
        changes
    }

    fn read<'a>(&self, node: &'a Address, said: &'a Announcement, loads: &[u64]) -> Reading<'a> {
        let held = said.sizes.iter().map(|(shard, _)| load(loads, *shard)).sum();
        let led = said.leading.iter().map(|shard| load(loads, *shard)).sum();
        let latest = f64::from(said.busy_percent) / leading_factor(led, held);
        let before = self.0.get(node).map_or(latest, |it| it.cost);
        Reading { node, said, held, led, cost: before + (latest - before) * 2.0 / f64::from(RISE_SAMPLES) }
    }
}

fn load(loads: &[u64], shard: ShardId) -> f64 {
    loads.get(shard.0 as usize).map_or(0.0, |load| *load as f64)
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
