//! Takes work from a node that cannot keep up while others have time to spare, so that it does not set everybody's pace.
//!
//! The rule is to compare the rows that nodes get done with the time that this takes them, and to move work only for a clear
//! gain that has lasted. Leads go first, since they need no copy: a strained node passes them to partners that would still be
//! less busy. A node that stays *behind* has shown all that it can carry, whatever holds it back. Its share of the replicas is
//! then cut, in one step, to that part of what the usual node could carry. So equal machines move nothing, however overloaded.
//!
//! Work comes back far later than it went, and twice as late after each relapse. Nothing is concluded about a replica set while a
//! member is away, or for a while after its return. The node itself keeps its [`Relief`], which thus outlasts the catalog's leader.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::peer::{Announcement, Relief};
use embedps_protocol::{Address, ClusterMap, ShardId};

use super::readings::{BACKLOG_RATIO, History, Readings, Record, median};

/// Beyond this, a leader's slowest acknowledgements take several times the usual.
const STRAINED_PERCENT: f64 = 80.0;
/// A node that has been so strained passes leads on until it is less busy than this.
const BUSY_PERCENT: f64 = 70.0;
/// An heir must be left no busier than this part of what the leader is. An election moves every worker.
const HEIR_SHARE: f64 = 0.85;
/// This will do once the node has been found slow, or where the move evens the leads out.
const CLOSE_HEIR_SHARE: f64 = 0.95;
/// Some work does not shrink with the rest, so a node without leads seems dearer than it is. It gets them back unless it seems this
/// many times as dear as a partner.
const RETURN_RATIO: f64 = 1.25;
/// The same while a partner is behind, when a trial is worth more.
const TRIAL_RATIO: f64 = 1.5;
/// Equal nodes carry more than this part of each other's load.
const EQUAL_SHARE: f64 = 0.8;
/// A node that is left a little too much holds everybody up, and one that is left too little costs hardly anything.
const SLACK: f64 = 0.85;
/// A node that gets less than this part of the usual done is in an outage, which no move would end.
const LEAST_SHARE: f64 = 0.1;
/// Nodes that seem idler may be near a limit of their disks or links. So no more than twice their load is expected of them.
const LEAST_USE: f64 = 0.5;

const URGENT_LEAD_PATIENCE: Duration = Duration::from_secs(4);
const LEAD_PATIENCE: Duration = Duration::from_secs(15);
/// It outlasts a dip, and leaves time for the copy within a minute.
const SHARE_PATIENCE: Duration = Duration::from_secs(33);
const LEAD_HOLD: Duration = Duration::from_secs(60);
const SHARE_HOLD: Duration = Duration::from_secs(600);
const MAX_DOUBLINGS: u32 = 6;
/// Every node is busy or idle now and then, as with a checkpoint. Such a moment undoes so many times its length.
const SETBACK: u32 = 3;

/// What the planner is told.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Advice {
    /// The shards whose leads should pass on, and to whom.
    pub(super) heirs: BTreeMap<ShardId, Address>,
    /// In percent, and 100 for a node that is behind. It is empty while no share is cut, so that it calls for no plans.
    pub(super) busy: BTreeMap<Address, u8>,
}

#[derive(Default)]
pub(crate) struct Balancer {
    history: History,
    cases: BTreeMap<Address, Case>,
    advice: Advice,
}

#[derive(Clone, Copy, Default)]
struct Case {
    leads: Damper,
    share: Damper,
    /// Its cost when it last passed a lead on. As a follower it may look better than it would lead.
    proven_cost: f64,
}

/// For how long the samples have called for less work, and for more.
#[derive(Clone, Copy, Default)]
struct Damper {
    less: Duration,
    more: Duration,
    /// How often work has come back.
    returns: u32,
}

impl Damper {
    fn count(&mut self, span: Duration, less: bool, more: bool) {
        let weigh =
            |time: Duration, is_so| if is_so { time + span } else { time.saturating_sub(span * SETBACK) };
        (self.less, self.more) = (weigh(self.less, less), weigh(self.more, more));
    }

    /// Says whether it is time to give work back, and counts that.
    fn returns_after(&mut self, hold: Duration) -> bool {
        let is_due = self.more >= hold * (1 << self.returns.min(MAX_DOUBLINGS));
        if is_due {
            *self = Self { returns: self.returns + 1, ..Self::default() };
        }
        is_due
    }
}

impl Balancer {
    pub(crate) fn advice(&self) -> Advice {
        self.advice.clone()
    }

    /// Takes what the nodes that are up have said, `span` after the last sample. Returns those whose relief is to change.
    pub(crate) fn sample<'a>(
        &mut self,
        map: &ClusterMap,
        nodes: impl Iterator<Item = (&'a Address, &'a Announcement)>,
        span: Duration,
    ) -> Vec<(&'a Address, Relief)> {
        let mut readings = Readings::new(map, nodes, &mut self.history, span);
        self.cases.retain(|node, _| map.nodes.contains_key(node));
        let (usual, mut changes) = (Usual::of(&readings), Vec::new());
        self.advice = Advice::default();
        for node in 0..readings.nodes.len() {
            let (address, before) = (readings.nodes[node].address, readings.nodes[node].said.relief);
            let mut case = self.cases.get(address).copied().unwrap_or_default();
            let mut relief = before;
            if readings.is_settled(node) {
                relief = relief.with_leads_by_cost(self.judge_leads(&mut readings, node, &mut case, span));
                relief = relief.with_share(judge_share(&readings, node, usual, &mut case.share, span));
            } else {
                (case.leads.less, case.share.less) = Default::default();
            }
            self.cases.insert(address.clone(), case);
            changes.extend((relief != before).then_some((address, relief)));
        }
        if readings.nodes.iter().any(|it| it.said.relief.is_share_cut()) || !changes.is_empty() {
            let busy =
                readings.nodes.iter().map(|it| (it.address.clone(), (100.0 * it.record.usage()) as u8));
            self.advice.busy = busy.collect();
        }
        changes
    }

    /// Returns whether the node's leads go by its cost from now on, and are not evened out by count.
    fn judge_leads(&mut self, readings: &mut Readings, node: usize, case: &mut Case, span: Duration) -> bool {
        let it = &readings.nodes[node];
        let is_spared = it.said.relief.has_leads_by_cost();
        // An election moves every worker. So there is no hurry unless workers wait, or the group has voted the node out already.
        let is_urgent =
            it.record.is_behind() || it.planned.iter().any(|shard| !it.said.leading.contains(shard));
        let patience = if is_urgent { URGENT_LEAD_PATIENCE } else { LEAD_PATIENCE }.max(2 * span);
        let is_found_slow = is_spared && !case.leads.less.is_zero();
        let bar = if is_found_slow { BUSY_PERCENT } else { STRAINED_PERCENT };
        let best = self.best_heir(readings, node, is_found_slow).filter(|_| it.busy_with(0.0) >= bar);
        let partners = || it.partners.iter().map(|other| &readings.nodes[*other].record);
        let ratio = if partners().any(Record::is_behind) { TRIAL_RATIO } else { RETURN_RATIO };
        let could_lead = it.record.cost() * readings.even_factor < BUSY_PERCENT
            || partners().all(|other| it.record.cost() <= other.cost() * ratio);
        case.leads.count(span, best.is_some(), is_spared && best.is_none() && could_lead);
        case.leads.less = case.leads.less.min(LEAD_PATIENCE + 3 * span);
        match best.filter(|_| case.leads.less >= patience) {
            // Until the node says that it has its relief, the planner would even its leads out again.
            Some((shard, heir)) if is_spared => {
                (case.proven_cost, case.share.less) = (it.record.cost(), Duration::ZERO);
                self.advice.heirs.insert(shard, readings.nodes[heir].address.clone());
                readings.pass_lead(shard, node, heir);
                true
            }
            Some(_) => true,
            None => is_spared && !case.leads.returns_after(LEAD_HOLD),
        }
    }

    /// A shard that the node is to lead, and the partner that should have it. One that leads it already spares an election.
    fn best_heir(&self, readings: &Readings, node: usize, is_found_slow: bool) -> Option<(ShardId, usize)> {
        let most = |heir: usize| {
            let evens_out = readings.nodes[heir].planned.len() + 2 <= readings.nodes[node].planned.len();
            readings.nodes[node].busy_with(0.0)
                * if is_found_slow || evens_out { CLOSE_HEIR_SHARE } else { HEIR_SHARE }
        };
        let moves = readings.nodes[node].planned.iter().flat_map(|shard| {
            readings.holders(*shard).iter().filter(|heir| **heir != node).map(|heir| (*shard, *heir))
        });
        let busy = |&(shard, heir): &(ShardId, usize)| {
            let it = &readings.nodes[heir];
            let case = self.cases.get(it.address).filter(|_| it.said.relief.has_leads_by_cost());
            it.record.cost().max(case.map_or(0.0, |it| it.proven_cost))
                * it.factor_with(readings.pushed(shard))
        };
        let needs_election =
            |&(shard, heir): &(ShardId, usize)| !readings.nodes[heir].said.leading.contains(&shard);
        // Under overload the node with the longest line wastes the most, and would pass the lead round and round.
        let can_take =
            |it: &(ShardId, usize)| !needs_election(it) || !readings.nodes[it.1].record.is_far_behind();
        let helps =
            |it: &(ShardId, usize)| readings.pushed(it.0) >= 1.0 && busy(it) <= most(it.1) && can_take(it);
        moves
            .filter(helps)
            .min_by(|a, b| needs_election(a).cmp(&needs_election(b)).then(busy(a).total_cmp(&busy(b))))
    }
}

/// The medians of the nodes that have work and keep up with it, unless those are the fewer.
#[derive(Clone, Copy)]
struct Usual {
    backlog_s: f64,
    rows_per_s: f64,
    /// The rows a second that would take all of its time.
    speed: f64,
    /// Those that it can be trusted to carry, if the cores are not what holds others back.
    capacity: f64,
}

impl Usual {
    fn of(readings: &Readings) -> Option<Self> {
        let working =
            || (0..readings.nodes.len()).filter(|node| readings.nodes[*node].record.rows_per_s > 0.0);
        let is_usual = |node: &usize| {
            !readings.nodes[*node].record.is_behind() && !readings.nodes[*node].said.relief.is_share_cut()
        };
        let usual = Vec::from_iter(working().filter(is_usual));
        let median = |of: &dyn Fn(usize, &Record) -> f64| {
            median(usual.iter().map(|node| of(*node, &readings.nodes[*node].record)).collect())
        };
        let at_usage = |node, it: &Record, least: f64| {
            let expected = it.rows_per_s / readings.usage_around(node).max(least);
            it.most_while_behind.map_or(expected, |most| expected.min(most.max(it.rows_per_s)))
        };
        (!usual.is_empty() && 2 * usual.len() >= working().count()).then(|| Self {
            backlog_s: median(&|_, it| it.backlog_s),
            rows_per_s: median(&|_, it| it.rows_per_s),
            speed: median(&|node, it| at_usage(node, it, 0.0)),
            capacity: median(&|node, it| at_usage(node, it, LEAST_USE)),
        })
    }
}

/// Returns the node's share of the replicas from now on, as a part of a full one.
fn judge_share(
    readings: &Readings,
    node: usize,
    usual: Option<Usual>,
    damper: &mut Damper,
    span: Duration,
) -> f64 {
    let (it, share) = (&readings.nodes[node].record, readings.nodes[node].said.relief.share());
    let Some(usual) = usual.filter(|_| it.rows_per_s > 0.0) else {
        damper.less = Duration::ZERO;
        return share;
    };
    let by_cores = it.is_busy().then(|| it.rows_per_s / it.busy_share() / usual.speed);
    let by_backlog = it.is_far_behind().then(|| it.rows_per_s / usual.capacity);
    let carried = by_cores.into_iter().chain(by_backlog).fold(1.0, f64::min);
    let is_slow = it.is_behind()
        && it.backlog_s >= BACKLOG_RATIO * usual.backlog_s
        && it.rows_per_s >= LEAST_SHARE * usual.rows_per_s
        && carried < EQUAL_SHARE.min(share);
    let speed = it.rows_per_s / readings.usage_around(node) / usual.speed;
    damper.count(span, is_slow, share < 1.0 && (speed * EQUAL_SHARE >= share || speed >= SLACK));
    if damper.less >= SHARE_PATIENCE.max(3 * span) {
        (damper.less, damper.more) = Default::default();
        let (busy, usual_busy) = (it.busy_share(), usual.rows_per_s / usual.speed);
        tracing::warn!(
            node = %readings.nodes[node].address,
            "a node stays behind, and its share is cut: its requests wait {:.2} s (usual: {:.2}), and it is {:.0}% busy (usual: {:.0}%)",
            it.backlog_s, usual.backlog_s, 100.0 * busy, 100.0 * usual_busy
        );
        carried * SLACK
    } else if damper.returns_after(SHARE_HOLD) {
        // It is no relapse if a share comes back in several steps.
        damper.returns -= u32::from(speed < EQUAL_SHARE);
        if speed < EQUAL_SHARE { speed } else { 1.0 }
    } else {
        share
    }
}
