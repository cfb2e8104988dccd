//! What the nodes' announcements say of their work and their time, as [relief](super::relief) needs it.
//!
//! A node's *cost* is how busy it would be if it led nothing, and served an even share of its shards' pulls. So costs compare
//! nodes that have different leads and pulls. Means and memories go by time, since a large cluster has fewer samples.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::peer::Announcement;
use embedps_protocol::{Address, CROWD_CLIENTS, ClusterMap, Placement, ShardId};

/// What a pushed row costs each replica, what it costs the leader on top of that, and what a pulled row costs.
const HELD_WORK: f64 = 5.0 / 6.0;
const LED_WORK: f64 = 1.0;
const PULLED_WORK: f64 = 0.5;
const MEAN_SPAN: Duration = Duration::from_secs(4);
/// A node whose requests wait for this long is *behind*.
const BEHIND: Duration = Duration::from_millis(500);
/// A node that is this busy is behind already at a short wait, since workers that wait for their pulls never build a long one.
/// A machine that is full may show little more, because it does not see all that its packets cost.
const BUSY_PERCENT: f64 = 80.0;
/// Virtual machines that led nothing and served no pulls have shown up to 86%, and led as well as their partners.
const FULL_PERCENT: f64 = 90.0;
/// That wait is so many times what the calmer nodes have, within these bounds. A node cannot time the pulls that lie in its sockets.
pub(super) const BACKLOG_RATIO: f64 = 3.0;
const BUSY_WAITS: [Duration; 2] = [Duration::from_millis(30), Duration::from_millis(75)];
/// A node is *catching up* while its backlog is below the mean of this longer span, by such a part of it and by [`BEHIND`].
/// At that pace it is gone in about half a minute.
const TREND_SPAN: Duration = Duration::from_secs(12);
const CATCHING_UP_SHARE: f64 = 0.2;
/// After a node has returned and has all its rows, its set needs about this long to work its backlog off.
/// The same goes for a node that has gained a crowd over a [`MEAN_SPAN`]. Its time went into their connections and lookups.
const SETTLING: Duration = Duration::from_secs(60);

/// Of one node. The figures are moving means.
#[derive(Clone, Copy, Default)]
pub(super) struct Record {
    busy_percent: f64,
    /// What it has done, and what it would have done without leads and with an even share of the pulls.
    work: f64,
    base_work: f64,
    pub(super) backlog_s: f64,
    earlier_backlog_s: f64,
    clients: f64,
    /// Pulled from and pushed to its shards, on any node.
    pub(super) rows_per_s: f64,
    /// The most of those while it was behind, for as long as any node still is. That is all that it could carry.
    pub(super) most_while_behind: Option<f64>,
    /// See [`BUSY_WAITS`].
    busy_wait_s: f64,
    behind_for: Duration,
    process: Option<u64>,
    /// What is left of [`SETTLING`].
    settling: Duration,
}

impl Record {
    /// In percent.
    pub(super) fn cost(&self) -> f64 {
        self.busy_percent * self.base_work.max(1.0) / self.work.max(1.0)
    }

    pub(super) fn busy_share(&self) -> f64 {
        self.busy_percent.max(1.0) / 100.0
    }

    pub(super) fn is_busy(&self) -> bool {
        self.busy_percent >= BUSY_PERCENT
    }

    /// Whether it does all that it can, however idle its cores are.
    pub(super) fn is_far_behind(&self) -> bool {
        self.backlog_s >= BEHIND.as_secs_f64()
    }

    pub(super) fn is_behind(&self) -> bool {
        self.is_far_behind() || (self.is_busy() && self.backlog_s >= self.busy_wait_s)
    }

    pub(super) fn is_catching_up(&self) -> bool {
        self.earlier_backlog_s - self.backlog_s
            > BEHIND.as_secs_f64().max(CATCHING_UP_SHARE * self.earlier_backlog_s)
    }

    /// The time in which a node catches up counts neither for it nor against it.
    pub(super) fn telling_part_of(&self, span: Duration) -> Duration {
        if self.is_behind() && self.is_catching_up() { Duration::ZERO } else { span }
    }

    pub(super) fn stays_behind(&self) -> bool {
        self.is_behind() && !self.is_catching_up()
    }

    /// Of all that it could do.
    pub(super) fn usage(&self) -> f64 {
        if self.is_far_behind() { 1.0 } else { self.busy_share() }
    }
}

/// What is carried from one sample to the next.
#[derive(Default)]
pub(super) struct History {
    nodes: BTreeMap<Address, Record>,
    /// The moving mean of the rows a second that are pushed to each shard.
    pushed: Vec<f64>,
}

pub(super) struct Reading<'a> {
    pub(super) address: &'a Address,
    pub(super) said: &'a Announcement,
    pub(super) record: Record,
    /// The other nodes that hold any of its shards.
    pub(super) partners: BTreeSet<usize>,
    /// The shards that it should lead.
    pub(super) planned: Vec<ShardId>,
    /// The work of those leads.
    planned_work: f64,
    /// All members of its shards are up and settled, and none of those shards moves.
    is_settled: bool,
}

impl Reading<'_> {
    /// How many times its cost it is busy with its planned leads, and with one more to which so many rows a second are pushed.
    pub(super) fn factor_with(&self, pushed: f64) -> f64 {
        1.0 + (self.planned_work + pushed * LED_WORK) / self.record.base_work.max(1.0)
    }

    pub(super) fn busy_with(&self, pushed: f64) -> f64 {
        self.record.cost() * self.factor_with(pushed)
    }

    /// Whether it is behind with the leads of the other, which has time to spare. Costs would hide that the other is quick again,
    /// since much of a node's work does not shrink with its leads.
    pub(super) fn misses(&self, other: &Self) -> bool {
        self.record.stays_behind()
            && self.leads_more_than(other)
            && other.said.relief.has_leads_by_cost()
            && !other.record.is_far_behind()
            && other.record.busy_percent < FULL_PERCENT
    }

    /// Whether it is far behind, and not just by the mean's memory of one bad moment.
    pub(super) fn holds_workers_up(&self) -> bool {
        self.record.is_far_behind() && self.said.backlog >= BEHIND
    }

    /// Whether one lead that passed to the other would even their counts out.
    pub(super) fn leads_more_than(&self, other: &Self) -> bool {
        self.planned.len() >= other.planned.len() + 2
    }
}

/// Of the nodes that are up, by number.
pub(super) struct Readings<'a> {
    pub(super) nodes: Vec<Reading<'a>>,
    /// How many times its cost a node is busy with an even share of the leads.
    pub(super) even_factor: f64,
    shards: Vec<Shard>,
    pushed: Vec<f64>,
}

#[derive(Clone, Default)]
struct Shard {
    holders: Vec<usize>,
    /// Rows a second: all, and those that were pushed.
    rows: f64,
    pushed: f64,
    /// The same without the pulls that are only served twice.
    useful_rows: f64,
}

impl<'a> Readings<'a> {
    /// Brings the history up to date too.
    pub(super) fn new(
        map: &ClusterMap,
        nodes: impl Iterator<Item = (&'a Address, &'a Announcement)>,
        History { nodes: records, pushed }: &mut History,
        span: Duration,
    ) -> Self {
        let nodes = Vec::from_iter(nodes.filter(|(node, _)| map.nodes.contains_key(node)));
        let numbers = BTreeMap::from_iter(nodes.iter().map(|(node, _)| *node).zip(0..));
        let shards = sum_up(map, &nodes);
        let weight = weight_of(span, MEAN_SPAN);
        pushed.extend(shards.iter().skip(pushed.len()).map(|it| it.pushed));
        pushed.iter_mut().zip(&shards).for_each(|(mean, it)| *mean += (it.pushed - *mean) * weight);
        let mut unsettled = BTreeSet::new();
        records.retain(|node, _| map.nodes.contains_key(node));
        for node in map.nodes.keys().filter(|node| !numbers.contains_key(node)) {
            records.entry(node.clone()).or_default().settling = SETTLING;
        }
        let mut backlogs_s =
            Vec::from_iter(records.values().filter(|it| it.rows_per_s > 0.0).map(|it| it.backlog_s));
        backlogs_s.sort_unstable_by(f64::total_cmp);
        let [least_s, most_s] = BUSY_WAITS.map(|it| it.as_secs_f64());
        let busy_wait_s = backlogs_s
            .get(backlogs_s.len() / 4)
            .map_or(most_s, |it| (it * BACKLOG_RATIO).clamp(least_s, most_s));
        // A new leader of the catalog has not seen who was away. Such a node has worked for less long than the others.
        let longest = nodes.iter().map(|(_, said)| said.working_for).max().unwrap_or_default();
        for (node, said) in nodes.iter().filter(|(_, said)| said.working_for + 2 * MEAN_SPAN < longest) {
            let settling = SETTLING.saturating_sub(said.working_for);
            records.entry((*node).clone()).or_insert(Record { settling, ..Record::default() });
        }
        let replicas = f64::from(map.settings.replicas.max(1));
        let mut nodes = Vec::from_iter(nodes.into_iter().enumerate().map(|(number, (address, said))| {
            let record = records.entry(address.clone()).or_default();
            record.busy_wait_s = busy_wait_s;
            read((number, address, said), record, &shards, replicas, (span, weight))
        }));
        for ((shard, placement), Shard { holders, .. }) in (0..).map(ShardId).zip(&map.shards).zip(&shards) {
            let members = || placement.members.members().filter_map(|it| numbers.get(&it.node)).copied();
            for node in members().filter(|node| !holders.contains(node)) {
                let settling = &mut records.get_mut(nodes[node].address).expect("it has been read").settling;
                *settling = if settling.is_zero() { Duration::ZERO } else { SETTLING };
            }
            let is_settling = |node: &Address| records.get(node).is_none_or(|it| !it.settling.is_zero());
            if is_moving(placement) || placement.target.iter().any(is_settling) {
                unsettled.extend(members());
            }
            if let Some(leader) = placement.target.first().and_then(|node| numbers.get(node)) {
                nodes[*leader].planned.push(shard);
                nodes[*leader].planned_work += pushed[shard.0 as usize] * LED_WORK;
            }
        }
        unsettled.into_iter().for_each(|node| nodes[node].is_settled = false);
        if !nodes.iter().any(|it| it.record.is_behind()) {
            records.values_mut().for_each(|it| it.most_while_behind = None);
        }
        Self {
            nodes,
            even_factor: 1.0 + LED_WORK / (HELD_WORK * replicas + PULLED_WORK),
            shards,
            pushed: pushed.clone(),
        }
    }

    pub(super) fn is_settled(&self, node: usize) -> bool {
        self.nodes[node].is_settled
    }

    pub(super) fn holders(&self, shard: ShardId) -> &[usize] {
        &self.shards[shard.0 as usize].holders
    }

    /// Rows a second.
    pub(super) fn pushed(&self, shard: ShardId) -> f64 {
        self.pushed[shard.0 as usize]
    }

    /// As [`Reading::factor_with`] the shard's lead, but once the shard keeps pace with the node's others. It may lag them by a third
    /// for minutes, until the workers' windows are full.
    pub(super) fn factor_at_full_pace(&self, node: usize, shard: ShardId) -> f64 {
        let (it, pushed) = (&self.nodes[node], self.pushed(shard));
        let usual = median(
            it.said.sizes.iter().filter_map(|(it, _)| self.pushed.get(it.0 as usize)).copied().collect(),
        );
        it.factor_with(pushed + (usual - pushed).max(0.0) * (LED_WORK + HELD_WORK) / LED_WORK)
    }

    /// Of the busiest among the node and those of its partners that keep up. That one would be the first to fall behind.
    pub(super) fn usage_around(&self, node: usize) -> f64 {
        let partners = self.nodes[node].partners.iter().map(|other| &self.nodes[*other].record);
        partners
            .filter(|it| !it.is_behind())
            .map(Record::usage)
            .fold(self.nodes[node].record.usage(), f64::max)
    }

    pub(super) fn pass_lead(&mut self, shard: ShardId, from: usize, to: usize) {
        let work = self.pushed(shard) * LED_WORK;
        self.nodes[from].planned_work -= work;
        self.nodes[to].planned_work += work;
    }
}

fn sum_up(map: &ClusterMap, nodes: &[(&Address, &Announcement)]) -> Vec<Shard> {
    let mut shards = vec![Shard::default(); map.shards.len()];
    for (number, (_, said)) in nodes.iter().enumerate() {
        for (shard, _) in &said.sizes {
            shards.get_mut(shard.0 as usize).into_iter().for_each(|it| it.holders.push(number));
        }
        for (shard, rows) in &said.loads {
            shards.get_mut(shard.0 as usize).into_iter().for_each(|it| it.rows += f64::from(*rows));
        }
        for (shard, rows) in &said.pushes {
            shards.get_mut(shard.0 as usize).into_iter().for_each(|it| it.pushed += f64::from(*rows));
        }
    }
    // Clients hedge their pulls from a set that is behind. Those copies would make it look quicker than it is.
    let usual = median(shards.iter().filter(|it| it.pushed > 0.0).map(|it| it.rows / it.pushed).collect());
    for it in &mut shards {
        it.useful_rows = if it.pushed > 0.0 { it.rows.min(it.pushed * usual) } else { it.rows };
    }
    shards
}

fn read<'a>(
    (number, address, said): (usize, &'a Address, &'a Announcement),
    record: &mut Record,
    shards: &[Shard],
    replicas: f64,
    (span, weight): (Duration, f64),
) -> Reading<'a> {
    let held = || said.sizes.iter().filter_map(|(shard, _)| shards.get(shard.0 as usize));
    let (rows, pushed): (f64, f64) = (held().map(|it| it.rows).sum(), held().map(|it| it.pushed).sum());
    let [own, led] =
        [&said.loads, &said.pushes].map(|it| it.iter().map(|(_, rows)| f64::from(*rows)).sum::<f64>());
    let work = pushed * HELD_WORK + led * LED_WORK + (own - led).max(0.0) * PULLED_WORK;
    let base_work = pushed * HELD_WORK + (rows - pushed).max(0.0) / replicas * PULLED_WORK;
    let busy_percent = f64::from(said.busy_percent);

    let earlier_process = record.process.replace(said.process);
    let weight = earlier_process.map_or(1.0, |_| weight);
    for (mean, latest) in [
        (&mut record.work, work),
        (&mut record.base_work, base_work),
        (&mut record.busy_percent, busy_percent),
        (&mut record.clients, f64::from(said.clients)),
        (&mut record.backlog_s, said.backlog.as_secs_f64()),
        (&mut record.rows_per_s, held().map(|it| it.useful_rows).sum()),
    ] {
        *mean += (latest - *mean) * weight;
    }
    record.earlier_backlog_s +=
        (said.backlog.as_secs_f64() - record.earlier_backlog_s) * weight_of(span, TREND_SPAN);
    if rows == 0.0 && record.rows_per_s < 1.0 {
        record.rows_per_s = 0.0;
    }
    record.behind_for = if record.is_behind() { record.behind_for + span } else { Duration::ZERO };
    // Before that, the mean may still be of a lighter load.
    if record.behind_for >= 2 * MEAN_SPAN {
        record.most_while_behind = Some(record.most_while_behind.unwrap_or(0.0).max(record.rows_per_s));
    }
    let has_restarted = earlier_process.is_some_and(|it| it != said.process);
    let has_inrush = f64::from(said.clients) - record.clients >= f64::from(CROWD_CLIENTS);
    record.settling =
        if has_restarted || has_inrush { SETTLING } else { record.settling.saturating_sub(span) };
    let partners = held().flat_map(|it| &it.holders).copied().filter(|it| *it != number).collect();
    let (planned, planned_work, is_settled) = (Vec::new(), 0.0, true);
    Reading { address, said, record: *record, partners, planned, planned_work, is_settled }
}

/// Of the latest sample in a moving mean.
fn weight_of(span: Duration, mean_span: Duration) -> f64 {
    1.0 - (-span.div_duration_f64(mean_span)).exp()
}

fn is_moving(placement: &Placement) -> bool {
    let voters = &placement.members.voters;
    voters.len() != placement.target.len() || voters.iter().any(|it| !placement.target.contains(&it.node))
}

pub(super) fn median(mut values: Vec<f64>) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}
