//! An operator's order to start a group anew from what this node has of it.
//!
//! The new history takes the place of every other replica. So it begins only from what the operator has accepted, which the
//! order names. That is checked at each repetition, since the replica may have moved away or been lost in between.

use embedps_protocol::peer::{Holding, Note};
use embedps_protocol::{
    Address, Answer, ClusterMap, Decline, Fill, History, HistoryId, Membership, Order, OrderStep, Phase,
    Refusal, Relic, ReplicaId, ShardId, Source,
};

use super::Node;
use super::maps::counts_on;
use super::roll_call::{RollCall, Verdict};
use crate::consensus::MAX_INDEX;
use crate::group::Replica;
use crate::machine::describe_checkpoint;
use crate::trust::Takeover;

const OUTDATED_PLAN: &str = "it has been recovered since this plan was made; run `embedps recover` again";
const UNSEEN: &str = "Check that `embedps status` reaches every node that runs; `--force` overrides this";
const OVERTAKEN: &str = "That node has just come back, and may have pushes that the plan lacks. Others may have \
    stopped by now, so run `embedps recover` again, which loses none of those";
const UNREAD: &str = "would erase what its disk gives errors for, before any other node holds the shard. Mend that \
    disk, or add a node if no rows are left; `--force` erases it";
const UNKEPT: &str = "cannot set aside its files from before a split, which have rows of other shards. Make room on \
    that disk or mend it, and run `embedps recover` again";
const UNHEARD: &str = "Mend the network or stop those nodes, and run `embedps recover` again";

impl Node {
    /// An empty node waits for the word of the catalog's leader, and there may be none until this order is carried out.
    pub(super) fn join_on_order(&mut self, order: &Order) {
        if self.cx.map.is_none() && is_sound(order, &order.map) && counts_on(&order.map, &self.cx.address) {
            self.adopt_map(order.map.clone());
        }
    }

    /// Declines with `Behind` until the group has been started anew. `ours` is this node's map.
    pub(super) fn recover(&mut self, ours: &ClusterMap, order: Order) -> Result<Answer, Decline> {
        let (shard, history, index) = (order.shard, &order.history, order.history.first_index);
        let refuse =
            |why: &str| Ok(Answer::Refused(Refusal::Invalid(format!("cannot recover {shard}: {why}"))));
        if !is_sound(&order, ours) {
            return refuse("there is no such cluster, shard or position");
        }
        if !order.tables.iter().all(|table| table.is_parked()) {
            return refuse("this release merges no tables, so use its own `embedps recover`");
        }
        if order.level() > self.cx.limits.levels.newest {
            return refuse("its node runs a release that is too old for the cluster's level");
        } else if !self.cx.enter_level(order.level()) {
            return Err(Decline::Behind);
        }
        self.adopt_map(order.map.clone());
        let Some(listed) = self.cx.placement(shard).map(|it| it.members.clone()) else {
            // A new catalog may just have taken it in.
            return order.range.map_or_else(|| refuse("there is no such shard"), |_| Err(Decline::Behind));
        };
        let follows = |members: &Membership| history.replaces(members.history.id) && members.index < index;
        self.bury(shard);
        let replica = self.replicas.get(&shard).filter(|replica| !replica.is_filling());
        match replica.map(|replica| (replica.intended_id(), replica.report(&self.cx))) {
            Some((intended, report)) if intended == order.replica => {
                // After a reboot, or the loss of a second voter, it may never be fresh. The asker looks after that.
                let is_done = report.fresh
                    || matches!(report.phase, Phase::Halted | Phase::Recovering)
                    || (report.id == intended && report.members.voters.len() > 1);
                return if is_done { Ok(Answer::Done) } else { Err(Decline::Behind) };
            }
            // A late copy of an order that has been carried out must not be carried out again.
            _ if listed.history.includes(history.id) => return Ok(Answer::Done),
            _ if !follows(&listed) => return refuse(OUTDATED_PLAN),
            Some((intended, report))
                if intended != report.id || !follows(&report.members) || report.last.index >= index =>
            {
                return refuse(OUTDATED_PLAN);
            }
            _ => {}
        }
        if let Err(why) = self.check_source(&order) {
            self.cx.cover("recover refused for its source");
            return refuse(&format!("{} {why}; run `embedps recover` again", self.cx.address));
        }
        if !order.force && order.step != OrderStep::Ask && self.would_erase_unread(&order) {
            return refuse(&format!("{} {UNREAD}", self.cx.address));
        }
        // The order may know of a split that no map shows yet, and an heir that has answered before may be lost by now.
        let is_narrowed = order.range.is_some_and(|it| self.range_beyond(shard, it).is_some());
        if order.step == OrderStep::Begin && is_narrowed && !self.keep_for_heirs(shard) {
            return match self.cx.asides.is_stuck(shard) {
                true => refuse(&format!("{} {UNKEPT}", self.cx.address)),
                false => Err(Decline::Behind),
            };
        }
        match self.call_the_roll(&order) {
            Verdict::Pending => return Err(Decline::Behind),
            Verdict::Refuse(why) => {
                self.cx.cover("recover refused by the group");
                return refuse(&format!("{why}. {UNSEEN}"));
            }
            Verdict::Overtaken(why) => {
                self.cx.cover("recover refused when others may have retired");
                return refuse(&format!("{why}. {OVERTAKEN}"));
            }
            Verdict::Unstopped(nodes) => {
                self.cx.cover("recover refused by the group");
                return refuse(&format!("{} cannot have it stopped on {nodes}. {UNHEARD}", self.cx.address));
            }
            Verdict::GoAhead => {}
        }
        let is_filling = self.replicas.get(&shard).is_some_and(|replica| replica.fills_for(order.replica));
        if order.step != OrderStep::Begin {
            if (order.step, order.source) == (OrderStep::Stop, Source::Snapshot) && !is_filling {
                self.with(shard, Replica::make_way);
                self.replicas.insert(shard, Replica::to_fill(&mut self.cx, order));
            }
            return Ok(Answer::Done);
        }
        if is_filling && order.source == Source::Snapshot {
            self.with(shard, Replica::end_filling);
        } else if self.starts_from_aside(&order) {
            self.with(shard, Replica::make_way);
            self.replicas.insert(shard, Replica::salvage_aside(&mut self.cx, order));
            self.touched.insert(shard);
        } else if self.replicas.get(&shard).is_some_and(Replica::is_whole) {
            self.with(shard, |replica, cx| replica.take_over(cx, Takeover::new(order)));
        } else {
            self.with(shard, Replica::make_way);
            let is_empty = matches!(order.source, Source::Nothing | Source::Snapshot);
            let relic =
                self.checkpoints.get(&shard).filter(|head| !is_empty || head.replica == order.replica);
            self.replicas.insert(shard, Replica::salvage(&mut self.cx, shard, relic, Takeover::new(order)));
            self.touched.insert(shard);
        }
        Err(Decline::Behind)
    }

    pub(super) fn fill(&mut self, fill: Fill, session_bytes: usize) -> Result<Answer, Decline> {
        let replica = self.replicas.get_mut(&fill.shard).filter(|replica| replica.fills_for(fill.replica));
        let lost =
            || Ok(Answer::Refused(Refusal::Invalid("the node has lost the rows that it was given".into())));
        replica.and_then(|replica| replica.fill(&mut self.cx, fill, session_bytes)).unwrap_or_else(lost)
    }

    /// Whether this node has what the order names. If not, says what it has.
    fn check_source(&self, order: &Order) -> Result<(), &'static str> {
        const CHANGED: &str = "no longer has what the plan starts from";
        if self.starts_from_aside(order) {
            return Ok(());
        }
        if let Some(replica) = self.replicas.get(&order.shard).filter(|replica| replica.is_whole()) {
            let is_named = match order.source {
                Source::Replica(last) => replica.view(&self.cx).has_entry(last),
                // A replica that takes no part in its group stays where the operator has seen it.
                Source::Snapshot if order.step != OrderStep::Begin => {
                    order.force || order.survivors.contains(&replica.report(&self.cx).last)
                }
                _ => false,
            };
            return is_named.then_some(()).ok_or(CHANGED);
        }
        if order.source == Source::Snapshot {
            match self.replicas.get(&order.shard).filter(|replica| replica.fills_for(order.replica)) {
                _ if order.step != OrderStep::Begin => return Ok(()),
                Some(replica) => return replica.is_filled().then_some(()).ok_or(CHANGED),
                None => {}
            }
        }
        let Some(relic) = self.relic(order.shard) else {
            return (order.source == Source::Nothing).then_some(()).ok_or(CHANGED);
        };
        // This very order has written it, in the place of its source, and the node has crashed then.
        let is_own = relic.history.id == order.history.id && relic.position == relic.history.first_position();
        match order.source {
            Source::DamagedRelic(position) if is_own || relic.position == position => Ok(()),
            _ if relic.damaged => Err("has found its checkpoint damaged"),
            _ if is_own => Ok(()),
            // A replica that has retired since the plan has left all that it had.
            Source::Relic(position) | Source::Replica(position) if relic.position == position => Ok(()),
            _ => Err(CHANGED),
        }
    }

    fn starts_from_aside(&self, order: &Order) -> bool {
        self.cx.asides.source(&self.cx, order).is_some()
    }

    /// The first replica of a history takes the place of what this node has. That may read again, and be better.
    fn would_erase_unread(&self, order: &Order) -> bool {
        matches!(order.source, Source::Nothing | Source::DamagedRelic(_) | Source::Snapshot)
            && self.cx.majority() > 1
            && self.cx.given_up.failed_reads().any(|shard| shard == order.shard)
    }

    /// The shard's checkpoint, unless nothing can be started from it.
    pub(super) fn relic(&self, shard: ShardId) -> Option<Relic> {
        let head = self.checkpoints.get(&shard)?;
        describe_checkpoint(shard, head, self.cx.given_up.is_damaged(shard, head))
    }

    fn call_the_roll(&mut self, order: &Order) -> Verdict {
        let shard = order.shard;
        // It will soon either serve or step down. A group that was rolled back can elect useless leaders for ever.
        if !order.force && self.replicas.get(&shard).is_some_and(Replica::is_unconfirmed_leader) {
            return Verdict::Pending;
        }
        if !order.force && self.holding(shard) == Holding::Serving {
            // The others may have retired since they vouched for it. Once the call has lapsed, it serves only if they have not.
            let why = format!("it still serves, on {}", self.cx.address);
            return match self.roll_calls.get(&shard).filter(|it| it.is_ending()) {
                Some(call) if call.is_recent(&self.cx) => Verdict::Pending,
                Some(call) if call.is_for(order.replica) => Verdict::Overtaken(why),
                _ => Verdict::Refuse(why),
            };
        }
        // Another order waits its turn. If each began afresh, no roll call would ever end.
        let earlier = self.roll_calls.get(&shard).filter(|call| call.is_recent(&self.cx));
        if earlier.is_some_and(|call| !call.is_for(order.replica) && !call.is_over()) {
            return Verdict::Pending;
        }
        let counts = |call: &RollCall| {
            call.is_recent(&self.cx)
                && call.is_for(order.replica)
                && (order.step == OrderStep::Begin || !call.is_over())
        };
        let earlier = self.roll_calls.remove(&shard).filter(counts);
        let mut call = earlier.unwrap_or_else(|| {
            let own = self.replicas.get(&shard).map(|replica| replica.report(&self.cx).members);
            let map = self.cx.map.clone();
            let placement = map.as_ref().and_then(|map| map.placement(shard));
            let known = own.iter().chain(placement.map(|it| &it.members));
            let voters = known.clone().max_by_key(|it| it.index).into_iter().flat_map(|it| &it.voters);
            let members = known.flat_map(|it| it.members()).map(|member| &member.node);
            let nodes = members.chain(placement.iter().flat_map(|it| &it.target));
            let voters = voters.map(|voter| &voter.node).chain(&order.voters);
            RollCall::new(&mut self.cx, order, voters.cloned(), nodes.cloned())
        });
        let verdict = call.poll(&mut self.cx);
        if matches!(verdict, Verdict::Pending) || (call.is_over() && order.step == OrderStep::Stop) {
            self.roll_calls.insert(shard, call);
        }
        verdict
    }

    pub(super) fn answer_roll_call(
        &mut self,
        to: &Address,
        (shard, nonce): (ShardId, u64),
        forced: Option<ReplicaId>,
        ending: &[HistoryId],
    ) {
        // Of two forced orders, that with the lower ID goes first. Each would have the other's source retire.
        let own =
            self.roll_calls.get(&shard).filter(|call| call.is_recent(&self.cx)).and_then(RollCall::forced);
        let holds_out = own.is_some() && own < forced;
        if forced.is_some() && !holds_out {
            self.roll_calls.remove(&shard);
        }
        let objects = forced.is_none() && self.holding(shard) == Holding::Serving;
        if !holds_out && !objects && !ending.is_empty() {
            self.with(shard, |replica, cx| replica.retire_from(cx, ending));
            self.cx.given_up.retire_record(&mut self.cx.out, &mut self.cx.disk, shard, ending);
        }
        let may_save = holds_out
            || self.cx.given_up.may_save(&self.cx.disk, shard, ending)
            || self.replicas.get(&shard).is_some_and(|it| it.may_save(&self.cx));
        self.cx.send(to, Note::Present { shard, nonce, holding: self.holding(shard), may_save });
    }

    fn holding(&self, shard: ShardId) -> Holding {
        match self.replicas.get(&shard).map(|replica| replica.report(&self.cx)) {
            Some(report) if report.fresh || report.phase == Phase::Leading => Holding::Serving,
            Some(report) if report.whole => Holding::Remains,
            _ if self.relic(shard).is_some() => Holding::Remains,
            _ => Holding::Nothing,
        }
    }
}

fn is_sound(
    Order { shard, replica, history, source, range, map, tables, .. }: &Order,
    ours: &ClusterMap,
) -> bool {
    (*shard, *source) != (ShardId::CATALOG, Source::Snapshot)
        && history.first_index < MAX_INDEX / 2
        && replica.0 != 0
        && history.id.0 != 0
        && history.replaced.len() <= History::MAX_REPLACED
        && (map.cluster, map.seed, map.settings.shards) == (ours.cluster, ours.seed, ours.settings.shards)
        && range.is_none_or(|it| it.first <= it.last && *shard != ShardId::CATALOG)
        && map.tables.tables.iter().chain(tables).all(|table| table.spec.validate().is_ok())
}
