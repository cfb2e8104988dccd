//! What `embedps recover` starts one group from, what that gives up, and the order that says so.

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{
    Address, ClusterMap, FoundShards, HashRange, History, HistoryId, Holder, NodeState, Op, Order, OrderStep,
    ReplicaId, ShardId, Source,
};
use embedps_table::Table;
use indexmap::IndexSet;

use crate::Reports;
use crate::group::{Group, is_alive, sorted};
use crate::remains::{Offer, Pick, Remains, pick};

/// The fewest voters that outlast the loss of one.
pub(crate) const STURDY_VOTERS: usize = 3;

/// One group that is started anew, with a single voter.
#[derive(Clone, Debug, PartialEq)]
pub struct Restart {
    /// Or the catalog.
    pub shard: ShardId,
    /// Where.
    pub node: Address,
    /// From what.
    pub source: Source,
    /// What a shard is to own, whatever its source says.
    pub range: Option<HashRange>,
    /// The child that was to take over a part of that, and of which nothing that is left shows that it has.
    pub undoes: Option<ShardId>,
    /// For the catalog: the shards that no node's map has.
    pub found: Option<FoundShards>,
    /// All that the nodes have left of it, beginning with the source, unless that is the snapshot.
    pub remains: Vec<Remains>,
    /// What the operator has brought to the choice of the source.
    pub offer: Offer,
    /// Whether the operator has yet to name the source, so that it must not be carried out.
    pub is_undecided: bool,
    /// For the catalog: the tables that shards will park.
    pub tables: Vec<Table>,
    /// The highest index of the group that anyone reports.
    pub above: u64,
    /// The histories that any node reports, or knows of.
    pub replaces: IndexSet<HistoryId>,
    /// If only clients have halted the group, the histories of their claims. It replaces those too.
    pub claimed: IndexSet<HistoryId>,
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
    /// Whether it is forced only because it is on [old disks](crate::OldDisks). It goes on refusing the tables that it has lost.
    pub is_on_old_disks: bool,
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
    /// If it has no rows of its own left, the nodes that have them from before a split, in files that are not yet set aside.
    pub unready: Vec<Address>,
}

impl Restart {
    /// The request for [`Restart::node`] that begins the new history. See [`Self::step`].
    pub fn op(&self, random: u64, map: Arc<ClusterMap>) -> Op {
        self.step(OrderStep::Begin, random, map)
    }

    /// A request for [`Restart::node`], which every retry must repeat. `random` names the new replica and its history.
    pub fn step(&self, step: OrderStep, random: u64, map: Arc<ClusterMap>) -> Op {
        let (replica, id) = (ReplicaId(random.max(1)), HistoryId(random.max(1)));
        let history = History::after(id, self.above, self.replaces.iter().chain(&self.claimed).copied());
        let (shard, source, force) = (self.shard, self.source, self.forced);
        let (tables, voters, given_up) = (self.tables.clone(), self.voters.clone(), self.given_up.clone());
        let goes_back = self.remains.first().is_some_and(|best| best.is_replaced);
        let is_other = |it: &Remains| it.node != self.node && (goes_back || !it.is_replaced);
        let others = self.remains.iter().filter(|it| source == Source::Snapshot || is_other(it));
        let survivors = others.filter_map(|it| it.source.whole_through()).collect();
        let (range, found) = (self.range, self.found.clone());
        Op::Recover(
            Order {
                shard,
                step,
                replica,
                history,
                source,
                range,
                found,
                map,
                tables,
                voters,
                given_up,
                force,
                survivors,
                refuses_lost_loads: self.is_on_old_disks,
            }
            .into(),
        )
    }

    /// The same, with a [leap](History::leap).
    pub fn leaping(&self, since_epoch: Duration) -> Self {
        let (above, forgotten) = History::leap(self.above, since_epoch);
        Self { above, replaces: self.replaces.iter().copied().chain([forgotten]).collect(), ..self.clone() }
    }

    /// That of the plan, unless the node must see from a newer one that its child has been abandoned.
    pub fn map_for_order<'a>(
        &self,
        planned: &'a Arc<ClusterMap>,
        newest: &'a Arc<ClusterMap>,
    ) -> &'a Arc<ClusterMap> {
        if self.undoes.is_some() { newest } else { planned }
    }

    /// Whether its source holds all that the other's does.
    fn contains(&self, other: &Self) -> bool {
        other.remains.first().is_none_or(|old| self.remains.first().is_some_and(|new| new.contains(old)))
    }

    /// Whether it loses no more than the one that the operator has `accepted`. A forced group may have gone on since.
    ///
    /// One that [`leaps`](Self::leaping) gives up what clients remember, whether or not they have halted the group for it meanwhile.
    pub(crate) fn is_covered_by(&self, accepted: &Self, leaps: bool) -> bool {
        let has_new_halt = (self.halted && !accepted.halted) || self.claimed != accepted.claimed;
        let has_only_gone_on =
            matches!((self.source, accepted.source), (Source::Replica(_), Source::Replica(_)))
                && (self.shard, &self.tables, &self.replaces, self.is_on_old_disks)
                    == (accepted.shard, &accepted.tables, &accepted.replaces, accepted.is_on_old_disks)
                && (self.undoes.is_none() || self.undoes == accepted.undoes)
                && (accepted.alive || !self.alive)
                && (!has_new_halt || (leaps && !self.claimed.is_empty()))
                && (!self.forked || (accepted.forked && self.offer.keep.is_some()))
                && self.contains(accepted)
                && self.given_up.iter().all(|node| accepted.given_up.contains(node));
        self == accepted || (self.forced && has_only_gone_on)
    }

    /// Whether it starts from a replica that has all of the shard's range.
    pub(crate) fn has_a_replica(&self) -> bool {
        matches!(self.source, Source::Replica(_)) && !self.remains[0].is_partial
    }

    /// Whether the operator has named it with `--force`.
    pub(crate) fn is_forced_by_operator(&self) -> bool {
        self.forced && !self.is_on_old_disks
    }

    /// Whether only force makes the group depend on one node, until it has regrown.
    pub(crate) fn weakens(&self) -> bool {
        let whole = self.remains.iter().filter(|it| matches!(it.source, Source::Replica(_)));
        self.forced && whole.count() >= STURDY_VOTERS
    }

    /// Whether it loses nothing beyond the `failed` one, which has lost a node while it regrew onto the `target`.
    ///
    /// Whatever was saved before or since is on two of that one's nodes, and all of those but one still have their rows.
    pub(crate) fn repeats(&self, failed: &Self, target: &[Address]) -> bool {
        let is_left = |old: &&Remains| {
            let new = self.remains.iter().find(|it| it.node == old.node);
            new.is_some_and(|it| it.source.whole_through().is_some() && !it.is_partial && it.contains(old))
        };
        // If the other disks had lost writes, only the chosen one had all that the operator was promised.
        failed.weakens()
            && self.contains(failed)
            && failed.remains.iter().filter(is_left).count() + 1 >= failed.remains.len()
            && target.iter().chain(&self.voters).all(|node| failed.remains.iter().any(|it| it.node == *node))
            && self.given_up.iter().all(|node| failed.given_up.contains(node))
            && !(self.halted || self.forked || failed.forked || self.undoes.is_some())
    }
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

/// `None` if no node is left to start on. See [`pick`] for `earlier`.
pub(crate) fn restart(
    map: &ClusterMap,
    group: &Group,
    reports: &Reports,
    offer: Offer,
    earlier: &[Remains],
) -> Option<Restart> {
    let (pick, remains) = pick(group, &offer, earlier);
    let (node, source) = match remains.first() {
        Some(best) => (&best.node, best.source),
        None => {
            let active = map.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
            let nodes = group.target.iter().chain(active.map(|(node, _)| node)).chain(reports.keys());
            let nodes = nodes.filter(|&node| reports.contains_key(node));
            (nodes.min_by_key(|&node| reports[node].unreadable.contains(&group.id))?, Source::Nothing)
        }
    };
    let source = if pick == Pick::Snapshot { Source::Snapshot } else { source };
    let cut = offer.snapshot.iter().flat_map(|it| &it.origin).map(|it| it.ancestry.lineage.last().index);
    let replicas = group.replicas.iter().map(|(_, replica)| replica.last.index.max(replica.applied));
    let relics = group.relics.iter().chain(&group.ancestral).map(|(_, relic)| relic.position.index);
    let losses = group.replicas.iter().filter_map(|(_, replica)| replica.halted.as_ref());
    let are_of_clients = losses.clone().all(|it| it.holder == Holder::Client);
    let (claimed, lost): (IndexSet<_>, _) =
        losses.clone().map(|it| it.claim.history).partition(|_| are_of_clients);
    let known =
        group.memberships().map(|members| members.index).chain(losses.map(|it| it.claim.position.index));
    let of_relics = group.relics.iter().map(|(_, relic)| &relic.history);
    let histories = of_relics.chain(group.memberships().map(|it| &it.history)).flat_map(History::ids);
    let is_catalog = group.id == ShardId::CATALOG;
    // A node takes the new map only if that knows the history of its own.
    let maps = reports.values().filter(|_| is_catalog).map(|report| report.map_claim);
    let map_version = maps.clone().map(|it| it.position.index).chain(is_catalog.then_some(map.version));
    let forked = remains.iter().any(|it| it.is_apart);
    let holds_all = matches!(source, Source::Replica(_)) && !forked && !remains[0].is_partial;
    let missing: Vec<_> = group.missing_witnesses().into_iter().cloned().collect();
    let intact = group.intact_majority().filter(|_| holds_all);
    // A serving group that is stopped in full view keeps every committed entry, so its log still decides.
    let decides = is_alive(group) && intact.is_some();
    let has_own_rows = remains.iter().any(|it| it.competes() && it.ancestor.is_none());
    Some(Restart {
        unready: group.unready.iter().filter(|_| !has_own_rows).map(|&it| it.clone()).collect(),
        shard: group.id,
        range: map.ranges.of(group.id),
        undoes: map.ranges.child_of(group.id).map(|(child, _)| child).filter(|_| !decides),
        found: None,
        node: node.clone(),
        source,
        above: replicas.chain(relics).chain(known).chain(map_version).chain(cut).fold(0, u64::max),
        replaces: histories.chain(lost).chain(maps.map(|claim| claim.history)).collect(),
        claimed,
        voters: group.members.voters.iter().map(|voter| voter.node.clone()).collect(),
        given_up: given_up(map, group, node, reports),
        missing,
        intact: intact.map(|nodes| nodes.into_iter().cloned().collect()),
        forced: false,
        is_on_old_disks: false,
        alive: is_alive(group),
        forgetful: group.forgetful().into_iter().cloned().collect(),
        halted: group.halted().next().is_some(),
        forked,
        alone: group.is_too_small_to_prove(),
        tables: Vec::new(),
        is_undecided: pick == Pick::Ask && !is_catalog,
        remains,
        offer,
    })
}
