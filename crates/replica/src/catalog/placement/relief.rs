//! Takes work from a node that cannot keep up while others have time to spare, so that it does not set everybody's pace.
//!
//! The rule is to compare the rows that nodes get done with the time that this takes them, and to move work only for a clear
//! gain that has lasted. Leads go first, since they need no copy: a strained node passes them to partners that would still have
//! time to spare, or that are far quicker. A node that stays *behind* has shown all that it can carry, whatever holds it back. Its
//! share of the replicas is then cut, in one step, to that part of what the usual node could carry. So equal machines move nothing,
//! however overloaded. Nor does a node that is catching up by itself.
//!
//! Work comes back far later than it went, unless its heir is now behind or the load is gone, and twice as late after each relapse.
//! No work is taken from a replica set while a member is away, or for a while after its return or the start of a crowd. The node
//! itself keeps its [`Relief`], which thus outlasts the catalog's leader.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::peer::{Announcement, Relief};
use embedps_protocol::{Address, CROWD_CLIENTS, ClusterMap, ShardId};

use super::readings::{BACKLOG_RATIO, History, Reading, Readings, Record, median};

/// Beyond this, a leader's slowest acknowledgements take several times the usual.
const STRAINED_PERCENT: f64 = 80.0;
/// A node that has been so strained passes leads on until it is less busy than this.
const BUSY_PERCENT: f64 = 70.0;
/// A node that is less busy than this is worth a try for a leader whose workers wait. It gets more done in its time as it fills up.
const UNSATURATED_PERCENT: f64 = 85.0;
/// An heir must be left no busier than this part of what the leader is. An election moves every worker.
const HEIR_SHARE: f64 = 0.85;
/// This will do once the node has been found slow, or where the move evens the leads out.
const CLOSE_HEIR_SHARE: f64 = 0.95;
/// A node with a backlog seems up to a third dearer than its equals, since waiting workers cost it time. So an heir that would have
/// no time to spare either must be left no busier than this part of what the leader is.
const FAR_HEIR_SHARE: f64 = 0.7;
/// Some work does not shrink with the rest, so a node without leads seems dearer than it is. It gets them back unless it seems this
/// many times as dear as a partner.
const RETURN_RATIO: f64 = 1.25;
/// A node whose load has fallen to this part of that at which it gave up a lead gets it back, while an election costs little.
const IDLE_SHARE: f64 = 0.1;
/// Equal nodes carry more than this part of each other's load.
const EQUAL_SHARE: f64 = 0.8;
/// A busy node that carries less than this part is slow whatever its backlog. Workers that wait for their pulls hardly build one.
const PLAIN_SHARE: f64 = 0.5;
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
const TRIAL_HOLD: Duration = Duration::from_secs(8);
const SHARE_HOLD: Duration = Duration::from_secs(600);
const MAX_DOUBLINGS: u32 = 6;
/// One relapse is forgiven after so long without a call for a change. Over weeks, every machine has some.
const FORGIVENESS: Duration = Duration::from_secs(3600);
/// Every node is busy or idle now and then, as with a checkpoint. Such a moment undoes so many times its length.
const SETBACK: u32 = 3;

/// What the planner is told.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Advice {
    /// The shards whose leads should pass on, and to whom.
    pub(super) heirs: BTreeMap<ShardId, Address>,
    /// In percent, and 100 for a node that is behind or has given up leads.
    pub(super) busy: BTreeMap<Address, u8>,
}

#[derive(Default)]
pub(crate) struct Balancer {
    history: History,
    cases: BTreeMap<Address, ReliefState>,
    advice: Advice,
}

#[derive(Clone, Copy, Default)]
struct ReliefState {
    leads: Damper,
    share: Damper,
    /// Its cost when it last passed a lead on. As a follower it may look better than it would lead.
    proven_cost: f64,
    proven_rows_per_s: f64,
}

/// A lead that could pass to a partner.
#[derive(Clone, Copy)]
struct Handover {
    shard: ShardId,
    heir: usize,
    /// What the heir would then be.
    busy_percent: f64,
    /// It does not if the heir leads the shard already.
    needs_election: bool,
}

/// For how long the samples have called for less work, and for more.
#[derive(Clone, Copy, Default)]
struct Damper {
    less: Duration,
    more: Duration,
    /// How often work has come back.
    returns: u32,
    quiet: Duration,
}

impl Damper {
    fn count(&mut self, span: Duration, less: bool, more: bool) {
        let weigh =
            |time: Duration, is_so| if is_so { time + span } else { time.saturating_sub(span * SETBACK) };
        (self.less, self.more) = (weigh(self.less, less), weigh(self.more, more));
        self.quiet = weigh(self.quiet, !less && !more);
        if self.quiet >= FORGIVENESS {
            (self.returns, self.quiet) = (self.returns.saturating_sub(1), Duration::ZERO);
        }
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
        let (usual, mut changes) = (TypicalNode::of(&readings), Vec::new());
        self.advice = Advice::default();
        for node in 0..readings.nodes.len() {
            let (address, before) = (readings.nodes[node].address, readings.nodes[node].said.relief);
            let mut case = self.cases.get(address).copied().unwrap_or_default();
            let mut relief =
                before.with_leads_by_cost(self.judge_leads(&mut readings, node, &mut case, span));
            if readings.is_settled(node) {
                relief = relief.with_share(judge_share(&readings, node, usual, &mut case.share, span));
            } else {
                (case.leads.less, case.share.less) = Default::default();
            }
            self.cases.insert(address.clone(), case);
            changes.extend((relief != before).then_some((address, relief)));
        }
        let usage = |it: &Reading| if it.said.relief.has_leads_by_cost() { 1.0 } else { it.record.usage() };
        let busy = readings.nodes.iter().map(|it| (it.address.clone(), (100.0 * usage(it)) as u8));
        self.advice.busy = busy.collect();
        changes
    }

    /// Returns whether the node's leads go by its cost from now on, and are not evened out by count.
    fn judge_leads(
        &mut self,
        readings: &mut Readings,
        node: usize,
        case: &mut ReliefState,
        span: Duration,
    ) -> bool {
        let it = &readings.nodes[node];
        let is_spared = it.said.relief.has_leads_by_cost();
        let is_found_slow = is_spared && !case.leads.less.is_zero();
        let bar = if is_found_slow { BUSY_PERCENT } else { STRAINED_PERCENT };
        let partners = || it.partners.iter().map(|other| &readings.nodes[*other]);
        let is_settled = readings.is_settled(node);
        let is_strained = is_settled && it.busy_with(0.0) >= bar && !partners().any(|other| it.misses(other));
        // In a crowd, a busy node sheds its pulls by itself, and an election is dear. Only a backlog then calls for one. A virtual
        // machine can seem 80% busy with any load.
        let is_worth_it =
            |to: &Handover| !to.needs_election || it.said.clients < CROWD_CLIENTS || it.holds_workers_up();
        let best =
            self.best_handover(readings, node, is_found_slow).filter(|to| is_strained && is_worth_it(to));
        // An election moves every worker. So there is no hurry unless workers wait, or the group has voted the node out already.
        let is_urgent = it.record.is_behind() || best.is_some_and(|to| !to.needs_election);
        let patience = if is_urgent { URGENT_LEAD_PATIENCE } else { LEAD_PATIENCE }.max(3 * span);
        let is_worth_a_trial = partners().any(|heir| heir.misses(it))
            || it.record.rows_per_s <= IDLE_SHARE * case.proven_rows_per_s;
        let could_lead = it.record.cost() * readings.even_factor < BUSY_PERCENT
            || partners().all(|other| it.record.cost() <= other.record.cost() * RETURN_RATIO);
        let may_return = is_spared && best.is_none() && (is_worth_a_trial || (is_settled && could_lead));
        case.leads.count(it.record.telling_part_of(span), best.is_some(), may_return);
        case.leads.less = case.leads.less.min(LEAD_PATIENCE + 3 * span);
        match best.filter(|_| case.leads.less >= patience) {
            // Until the node says that it has its relief, the planner would even its leads out again.
            Some(Handover { shard, heir, .. }) if is_spared => {
                (case.proven_cost, case.proven_rows_per_s) = (it.record.cost(), it.record.rows_per_s);
                case.share.less = Duration::ZERO;
                self.advice.heirs.insert(shard, readings.nodes[heir].address.clone());
                readings.pass_lead(shard, node, heir);
                true
            }
            Some(_) => true,
            None if is_spared
                && case.leads.returns_after(if is_worth_a_trial { TRIAL_HOLD } else { LEAD_HOLD }) =>
            {
                // They have yet to show what they carry with even leads.
                for heir in partners() {
                    self.cases
                        .get_mut(heir.address)
                        .into_iter()
                        .for_each(|it| it.share.less = Duration::ZERO);
                }
                false
            }
            None => is_spared,
        }
    }

    /// Among the shards that the node is to lead, if any of their leads should pass on.
    fn best_handover(&self, readings: &Readings, node: usize, is_found_slow: bool) -> Option<Handover> {
        let leader = &readings.nodes[node];
        // The heir of one try would only pass the lead on to the third member.
        let may_try = leader.record.is_far_behind()
            && leader.partners.iter().all(|it| !readings.nodes[*it].said.relief.has_leads_by_cost());
        let weigh = |shard: ShardId, heir: usize| {
            let it = &readings.nodes[heir];
            let case = self.cases.get(it.address).filter(|_| it.said.relief.has_leads_by_cost());
            let cost = it.record.cost().max(case.map_or(0.0, |it| it.proven_cost));
            let busy_percent = cost * it.factor_with(readings.pushed(shard));
            let share = busy_percent / leader.busy_with(0.0);
            let (evens_out, is_far_quicker) = (leader.leads_more_than(it), share <= FAR_HEIR_SHARE);
            let gains = share <= if is_found_slow || evens_out { CLOSE_HEIR_SHARE } else { HEIR_SHARE };
            let has_time = cost * readings.factor_at_full_pace(heir, shard) < STRAINED_PERCENT
                || (may_try && 100.0 * it.record.usage() < UNSATURATED_PERCENT);
            let needs_election = !it.said.leading.contains(&shard);
            // Under overload the node with the longest line wastes the most, and would pass the lead round and round.
            let can_take = !needs_election || !it.record.is_far_behind();
            (gains && can_take && (has_time || is_far_quicker || evens_out)).then_some(Handover {
                shard,
                heir,
                busy_percent,
                needs_election,
            })
        };
        let shards = leader.planned.iter().filter(|shard| readings.pushed(**shard) >= 1.0);
        let heirs = |shard| readings.holders(shard).iter().filter(|heir| **heir != node);
        shards.flat_map(|shard| heirs(*shard).filter_map(|heir| weigh(*shard, *heir))).min_by(|a, b| {
            a.needs_election.cmp(&b.needs_election).then(a.busy_percent.total_cmp(&b.busy_percent))
        })
    }
}

/// The medians of the nodes that have work and keep up with it, unless those are the fewer.
#[derive(Clone, Copy)]
struct TypicalNode {
    backlog_s: f64,
    rows_per_s: f64,
    /// The rows a second that would take all of its time.
    speed: f64,
    /// Those that it can be trusted to carry, if the cores are not what holds others back.
    capacity: f64,
}

impl TypicalNode {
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
    usual: Option<TypicalNode>,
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
    let waits_longer = it.is_behind() && it.backlog_s >= BACKLOG_RATIO * usual.backlog_s;
    let is_slow = (waits_longer || by_cores.is_some_and(|carried| carried < PLAIN_SHARE))
        && it.rows_per_s >= LEAST_SHARE * usual.rows_per_s
        && carried < EQUAL_SHARE.min(share);
    let speed = it.rows_per_s / readings.usage_around(node) / usual.speed;
    // A backlog also shrinks because it holds the workers back.
    let telling_span = if it.rows_per_s >= usual.rows_per_s { it.telling_part_of(span) } else { span };
    damper.count(telling_span, is_slow, share < 1.0 && (speed * EQUAL_SHARE >= share || speed >= SLACK));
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
