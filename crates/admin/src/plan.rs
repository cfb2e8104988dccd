//! Decides which groups only `embedps recover` can bring back, and from what.
//!
//! Starting a group anew may lose acknowledged pushes, so a group that might yet go on by itself is left
//! alone: one that led or served at any time while it was watched, and one that is still busy starting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_protocol::{
    Address, ClusterId, ClusterMap, History, HistoryId, NodeState, Op, Order, OrderStep, Phase, ReplicaId,
    ShardId, Source,
};
use embedps_table::{Table, TableSet};

use crate::group::{Group, groups, sorted};
use crate::remains::{Remains, lacks_rows, remains};
use crate::{RateDispute, Reports, rates, refill, rival_maps};

/// What `embedps recover` would do.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RecoveryPlan {
    /// The catalog first, if it is among them.
    pub restarts: Vec<Restart>,
    /// The shards whose rows no node has. They are not started without `--empty` or `--from`.
    pub closed: Vec<Restart>,
    /// The nodes that the restarted groups lack and that do not answer. They are given up, to start the rebuild.
    pub dead: Vec<Address>,
    /// Groups that do not serve now, but may by themselves.
    pub waiting: Vec<ShardId>,
    /// The names of the tables that only one of two contradicting maps has, whose rate changes, or that must share their name.
    pub kept_tables: Vec<String>,
    /// Those that the shards which come from a snapshot will have.
    pub refilled_tables: TableSet,
    /// Their cluster, if any shard comes from a snapshot.
    pub refilled_cluster: Option<ClusterId>,
    /// The tables on whose learning rate contradicting maps disagree.
    pub rates: Vec<RateDispute>,
    /// The nodes whose disks gave an error for what they hold of those groups. That may be better than any source.
    pub unreadable: Vec<Address>,
}

/// What the operator has decided beforehand.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RecoveryOptions {
    /// `--force`
    pub force: Force,
    /// `--empty`: whether a shard whose rows are gone may serve initial values in their place.
    pub empty: bool,
    /// `--from`: whether such a shard is started from a snapshot.
    pub from_snapshot: bool,
    /// `--lr`, by the name of the table.
    pub rates: BTreeMap<String, f32>,
}

impl RecoveryOptions {
    /// Only `--force`, for this group.
    pub fn forcing(group: ShardId) -> Self {
        Self { force: Force::Groups(vec![group]), ..Self::default() }
    }

    /// Only `--empty`.
    pub fn emptying() -> Self {
        Self { empty: true, ..Self::default() }
    }
}

/// The groups that are to be started anew even if they serve, or might by themselves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Force {
    /// These, which may be none.
    Groups(Vec<ShardId>),
    /// Every shard, and the catalog.
    All,
}

impl Default for Force {
    fn default() -> Self {
        Self::Groups(Vec::new())
    }
}

impl Force {
    pub(crate) fn covers(&self, group: ShardId) -> bool {
        match self {
            Self::Groups(groups) => groups.contains(&group),
            Self::All => true,
        }
    }
}

/// One group that is started anew, with a single voter.
#[derive(Clone, Debug, PartialEq)]
pub struct Restart {
    /// Or the catalog.
    pub shard: ShardId,
    /// Where.
    pub node: Address,
    /// From what.
    pub source: Source,
    /// All that is left of it, beginning with the source.
    pub remains: Vec<Remains>,
    /// For the catalog, and a shard that comes from a snapshot: the tables that are kept from other maps.
    pub tables: Vec<Table>,
    /// The highest index of the group that anyone reports.
    pub above: u64,
    /// The histories that anyone reports, or knows of.
    pub replaces: Vec<HistoryId>,
    /// The nodes of the newest voters.
    pub voters: Vec<Address>,
    /// The nodes of the voters that are down or have lost their replica, even if only a log names them.
    pub missing: Vec<Address>,
    /// Those of them that do not answer, and a silent majority of the voters that the chosen node still goes by.
    pub given_up: Vec<Address>,
    /// The nodes, if there are such, whose disks need only be current for nothing to be lost.
    pub intact: Option<Vec<Address>>,
    /// Whether the group may not refuse.
    pub forced: bool,
    /// Whether it led or served when it was last seen.
    pub alive: bool,
    /// The nodes of the voters that know their disks to have lost writes.
    pub forgetful: Vec<Address>,
    /// Whether it has halted, because it lacks an entry that it once committed.
    pub halted: bool,
    /// Whether other replicas or checkpoints may have gone another way than the source.
    pub forked: bool,
    /// Whether a voter has rebooted, and they are too few to tell whether the group has grown.
    pub alone: bool,
}

impl RecoveryPlan {
    /// `watch` holds the nodes' reports, oldest first, over several times the length of an election.
    pub fn draw(map: &ClusterMap, watch: &[Reports]) -> Self {
        Self::draw_with(map, watch, &RecoveryOptions::default())
    }

    /// As [`Self::draw`], with the operator's options.
    pub fn draw_with(map: &ClusterMap, watch: &[Reports], options: &RecoveryOptions) -> Self {
        let (mut plan, force) = (Self::default(), &options.force);
        let views: Vec<_> = watch.iter().map(|reports| groups(map, reports)).collect();
        let (Some(reports), Some(latest)) = (watch.last(), views.last()) else { return plan };
        for group in latest.values().filter(|group| !is_alive(group) || force.covers(group.id)) {
            let history: Vec<_> = views.iter().map(|view| &view[&group.id]).collect();
            let forced = force.covers(group.id);
            // What a loading replica holds is not known yet, and it may be the best.
            let loading = group.replicas.iter().any(|(_, replica)| replica.phase == Phase::Loading);
            let is_due = !loading && (forced || is_stuck(group, &history, reports));
            match restart(map, group, reports).filter(|_| is_due) {
                Some(restart) if options.from_snapshot && lacks_rows(group.id, &restart.remains) => {
                    plan.refilled_tables.clone_from(&map.tables);
                    plan.refilled_cluster = Some(map.cluster);
                    plan.restarts.push(Restart { forced, source: Source::Snapshot, ..restart })
                }
                Some(restart) if !options.empty && lacks_rows(group.id, &restart.remains) => {
                    plan.closed.push(Restart { forced, ..restart })
                }
                Some(restart) => plan.restarts.push(Restart { forced, ..restart }),
                None => plan.waiting.push(group.id),
            }
        }
        refill::spread(&mut plan.restarts, map, reports);
        plan.restarts.sort_by_key(|restart| restart.shard != ShardId::CATALOG);
        let dead: BTreeSet<_> = plan.restarts.iter().flat_map(|restart| restart.given_up.clone()).collect();
        plan.dead = dead.into_iter().collect();
        let is_restarted = |shard: &ShardId| plan.restarts.iter().any(|restart| restart.shard == *shard);
        let unreadable = reports.iter().filter(|(_, report)| report.unreadable.iter().any(is_restarted));
        plan.unreadable = unreadable.map(|(node, _)| node.clone()).collect();
        plan
    }

    /// Has the catalog, if it is started anew from `map`, keep the tables of those `others` that contradict that.
    pub fn keep_tables(
        &mut self,
        map: &ClusterMap,
        others: &[Arc<ClusterMap>],
        reports: &Reports,
        options: &RecoveryOptions,
    ) {
        let Some(catalog) = self.restarts.iter_mut().find(|it| it.shard == ShardId::CATALOG) else { return };
        catalog.tables = rival_maps::tables_to_keep(map, others, reports);
        let all = catalog.all_tables(map);
        self.kept_tables = map.tables.changes_to(&all).defined.into_iter().map(|table| table.name).collect();
        self.rates = rates::disputes(&all, map, others, reports, &options.rates);
        for settled in self.rates.iter().filter_map(RateDispute::settled) {
            catalog.tables.retain(|table| table.id != settled.id);
            catalog.tables.push(settled);
        }
        let kept = catalog.tables.clone();
        for restart in self.restarts.iter_mut().filter(|it| it.source == Source::Snapshot) {
            restart.tables.clone_from(&kept);
            self.refilled_tables.clone_from(&all);
        }
    }
}

impl Restart {
    /// The request for [`Restart::node`] that begins the new history. See [`Self::step`].
    pub fn op(&self, random: u64, map: Arc<ClusterMap>) -> Op {
        self.step(OrderStep::Begin, random, map)
    }

    /// A request for [`Restart::node`], which every retry must repeat. `random` names the new replica and its history.
    pub fn step(&self, step: OrderStep, random: u64, map: Arc<ClusterMap>) -> Op {
        let (replica, id) = (ReplicaId(random.max(1)), HistoryId(random.max(1)));
        let history = History::after(id, self.above, self.replaces.iter().copied());
        let (shard, source, force) = (self.shard, self.source, self.forced);
        let (tables, voters, given_up) = (self.tables.clone(), self.voters.clone(), self.given_up.clone());
        let others = self.remains.iter().filter(|it| it.node != self.node);
        let survivors = others.filter_map(|it| it.source.whole_through()).collect();
        Op::Recover(
            Order { shard, step, replica, history, source, map, tables, voters, given_up, force, survivors }
                .into(),
        )
    }

    /// Whether it loses no more than the one that the operator has `accepted`. A forced group may have gone on since.
    pub(crate) fn is_covered_by(&self, accepted: &Self) -> bool {
        let pushes = |it: &Self| it.remains.first().map(|best| best.pushes);
        let histories = |it: &Self| it.replaces.iter().copied().collect::<BTreeSet<_>>();
        let has_only_gone_on =
            matches!((self.source, accepted.source), (Source::Replica(_), Source::Replica(_)))
                && (self.shard, &self.tables, histories(self))
                    == (accepted.shard, &accepted.tables, histories(accepted))
                && (accepted.alive || !self.alive)
                && (accepted.halted || !self.halted)
                && !self.forked
                && pushes(self) >= pushes(accepted)
                && self.given_up.iter().all(|node| accepted.given_up.contains(node));
        self == accepted || (self.forced && has_only_gone_on)
    }
}

fn is_alive(group: &Group) -> bool {
    group.leader().is_some() || group.is_fresh()
}

fn is_stuck(group: &Group, history: &[&Group], reports: &Reports) -> bool {
    if group.halted().next().is_some() {
        return true;
    }
    if history.iter().any(|past| is_alive(past)) {
        return false;
    }
    if !group.has_majority() {
        return true;
    }
    let phases = |group: &Group| group.voters().map(|(_, voter)| (voter.id, voter.phase)).collect::<Vec<_>>();
    if history.iter().any(|past| phases(past) != phases(group))
        || group.voters().any(|(node, _)| reports[node].disk_trouble)
    {
        return false;
    }
    if !group.in_phase(Phase::Recovering).is_empty() || !group.voters().any(|(_, voter)| voter.whole) {
        return true;
    }
    // A copy will end, and voters that are all there lack only a network. Otherwise they have had time
    // to elect, and are waiting for a log that only a missing voter holds.
    group.in_phase(Phase::Copying).is_empty() && !group.missing().is_empty()
}

/// Whether the history that an order has `begun` is nowhere to be seen, or needs `recover` in its turn.
pub(crate) fn has_failed_since(group: &Group, begun: HistoryId, reports: &Reports) -> bool {
    let loading = group.replicas.iter().any(|(_, replica)| replica.phase == Phase::Loading);
    !loading && (!group.members.history.includes(begun) || is_stuck(group, &[group], reports))
}

/// The `chosen` node may know other voters than the newest, and refuses beside a silent majority that is not given up.
fn given_up(map: &ClusterMap, group: &Group, chosen: &Address, reports: &Reports) -> Vec<Address> {
    let mut nodes = group.missing_witnesses();
    nodes.retain(|&node| !reports.contains_key(node));
    let own = group.replicas.iter().filter(|(node, _)| *node == chosen).map(|(_, replica)| &replica.members);
    let known = own.chain(map.placement(group.id).map(|it| &it.members)).max_by_key(|it| it.index);
    let voters = known.into_iter().flat_map(|it| &it.voters).map(|voter| &voter.node);
    let silent: Vec<_> =
        voters.filter(|&node| !reports.contains_key(node) && !nodes.contains(&node)).collect();
    if silent.len() >= map.settings.majority() {
        nodes.extend(silent);
    }
    sorted(nodes.into_iter()).into_iter().cloned().collect()
}

/// `None` if no node is left to start on.
pub(crate) fn restart(map: &ClusterMap, group: &Group, reports: &Reports) -> Option<Restart> {
    let remains = remains(group);
    let (node, source) = match remains.first() {
        Some(best) => (&best.node, best.source),
        None => {
            let active = map.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
            let nodes = group.target.iter().chain(active.map(|(node, _)| node)).chain(reports.keys());
            let nodes = nodes.filter(|&node| reports.contains_key(node));
            (nodes.min_by_key(|&node| reports[node].unreadable.contains(&group.id))?, Source::Nothing)
        }
    };
    let replicas = group.replicas.iter().map(|(_, replica)| replica.last.index.max(replica.applied));
    let relics = group.relics.iter().map(|(_, relic)| relic.position.index);
    let losses = group.replicas.iter().filter_map(|(_, replica)| Some(replica.halted.as_ref()?.claim));
    let known =
        group.memberships().map(|members| members.index).chain(losses.clone().map(|it| it.position.index));
    let of_relics = group.relics.iter().map(|(_, relic)| &relic.history);
    let histories = of_relics.chain(group.memberships().map(|it| &it.history)).flat_map(History::ids);
    let is_catalog = group.id == ShardId::CATALOG;
    // A node takes the new map only if that knows the history of its own.
    let maps = reports.values().filter(|_| is_catalog).map(|report| report.map_claim);
    let map_version = maps.clone().map(|it| it.position.index).chain(is_catalog.then_some(map.version));
    let forked = remains.iter().any(|it| it.is_apart);
    let holds_all = matches!(source, Source::Replica(_)) && !forked;
    let missing: Vec<_> = group.missing_witnesses().into_iter().cloned().collect();
    Some(Restart {
        shard: group.id,
        node: node.clone(),
        source,
        above: replicas.chain(relics).chain(known).chain(map_version).fold(0, u64::max),
        replaces: histories.chain(losses.chain(maps).map(|claim| claim.history)).collect(),
        voters: group.members.voters.iter().map(|voter| voter.node.clone()).collect(),
        given_up: given_up(map, group, node, reports),
        missing,
        intact: group
            .intact_majority()
            .filter(|_| holds_all)
            .map(|nodes| nodes.into_iter().cloned().collect()),
        forced: false,
        alive: is_alive(group),
        forgetful: group.forgetful().into_iter().cloned().collect(),
        halted: group.halted().next().is_some(),
        forked,
        alone: group.is_too_small_to_prove(),
        tables: Vec::new(),
        remains,
    })
}
