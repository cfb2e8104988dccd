//! Decides which groups only `embedps recover` can bring back, and from what.
//!
//! Starting a group anew may lose acknowledged pushes, so a group that might yet go on by itself is left
//! alone: one that led or served at any time while it was watched, and one that is still busy starting.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use embedps_protocol::{
    Address, ClusterMap, History, HistoryId, NodeState, Op, Phase, Position, ReplicaId, ShardId,
};

use crate::Reports;
use crate::group::{Group, groups};
use crate::text::{group_names, listed};

/// What `embedps recover` would do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryPlan {
    /// The catalog first, if it is among them.
    pub restarts: Vec<Restart>,
    /// The nodes that those groups lack and that do not answer. They are given up, to start the rebuild.
    pub dead: Vec<Address>,
    /// Groups that do not serve now, but may by themselves.
    pub waiting: Vec<ShardId>,
}

/// The groups that are to be started anew even if they serve, or might by themselves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Force {
    /// These, which may be none.
    Groups(Vec<ShardId>),
    /// Every shard, and the catalog.
    All,
}

impl Force {
    fn covers(&self, group: ShardId) -> bool {
        match self {
            Self::Groups(groups) => groups.contains(&group),
            Self::All => true,
        }
    }
}

/// One group that is started anew, with a single voter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restart {
    /// Or the catalog.
    pub shard: ShardId,
    /// Where.
    pub node: Address,
    /// From what.
    pub source: Source,
    /// The highest index of the group that anyone reports.
    pub above: u64,
    /// The histories that anyone reports, or knows of.
    pub replaces: Vec<HistoryId>,
    /// The nodes of the voters that are down or have lost their replica, even if only a log names them.
    pub missing: Vec<Address>,
    /// Those of them that do not answer.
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
    /// Whether it has, and other replicas may have gone another way than the source.
    pub forked: bool,
    /// Whether a voter has rebooted, and they are too few to tell whether the group has grown.
    pub alone: bool,
}

/// The best that is left of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A replica with all its rows, whose log ends here.
    Replica(Position),
    /// A checkpoint that was begun here.
    Relic(Position),
    /// Nothing is left.
    Nothing,
}

impl RecoveryPlan {
    /// `watch` holds the nodes' reports, oldest first, over several times the length of an election.
    pub fn draw(map: &ClusterMap, watch: &[Reports]) -> Self {
        Self::draw_with(map, watch, &Force::Groups(Vec::new()))
    }

    /// As [`Self::draw`], but with the groups that are forced, whatever their state.
    pub(crate) fn draw_with(map: &ClusterMap, watch: &[Reports], force: &Force) -> Self {
        let mut plan = Self::default();
        let views: Vec<_> = watch.iter().map(|reports| groups(map, reports)).collect();
        let (Some(reports), Some(latest)) = (watch.last(), views.last()) else { return plan };
        for group in latest.values().filter(|group| !is_alive(group) || force.covers(group.id)) {
            let history: Vec<_> = views.iter().map(|view| &view[&group.id]).collect();
            let forced = force.covers(group.id);
            // What a loading replica holds is not known yet, and it may be the best.
            let loading = group.replicas.iter().any(|(_, replica)| replica.phase == Phase::Loading);
            let is_due = !loading && (forced || is_stuck(group, &history, reports));
            match restart(map, group, reports).filter(|_| is_due) {
                Some(restart) => plan.restarts.push(Restart { forced, ..restart }),
                None => plan.waiting.push(group.id),
            }
        }
        plan.restarts.sort_by_key(|restart| restart.shard != ShardId::CATALOG);
        let dead: BTreeSet<_> = plan.restarts.iter().flat_map(|restart| restart.given_up.clone()).collect();
        plan.dead = dead.into_iter().collect();
        plan
    }
}

impl Restart {
    /// The request for [`Restart::node`], which every retry must repeat. `random` names the new replica and its history.
    pub fn op(&self, random: u64, map: Arc<ClusterMap>) -> Op {
        let (replica, id) = (ReplicaId(random.max(1)), HistoryId(random.max(1)));
        let history = History::after(id, self.above, self.replaces.iter().copied());
        let (given_up, force) = (self.given_up.clone(), self.forced);
        Op::Recover { shard: self.shard, replica, history, map, given_up, force }
    }

    fn consequence(&self) -> String {
        let (node, missing) = (&self.node, listed(&self.missing));
        if let Some(intact) =
            self.intact.as_ref().filter(|_| !self.alive && !self.alone && !self.missing.is_empty())
        {
            return format!(
                "start anew from the replica on {node}.\n    \
                 LOSES NOTHING if the disks of {} are current.\n    \
                 MAY LOSE: if one was restored from an older copy, acknowledged writes that were saved on {missing}.",
                listed(intact)
            );
        }
        match self.source {
            _ if self.shard == ShardId::CATALOG => format!(
                "start anew on {node}, from the newest map that a node holds.\n    \
                 MAY LOSE: tables created or dropped just before the failure."
            ),
            Source::Replica(_) if self.alive => format!(
                "STILL SERVES, and is forced to start anew from the replica on {node}.\n    \
                 MAY LOSE: pushes that are acknowledged until its other replicas have heard of that."
            ),
            Source::Replica(_) if self.forked => format!(
                "start anew from the replica on {node}.\n    \
                 LOSES: acknowledged pushes that it lacks, even if they are in another history on another node."
            ),
            Source::Replica(_) if self.halted => format!(
                "start anew from the replica on {node}.\n    \
                 LOSES: the acknowledged pushes that were made after its disk was saved."
            ),
            Source::Replica(_) if self.forgetful.contains(node) && self.missing.is_empty() => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: acknowledged pushes that its disk has forgotten."
            ),
            Source::Replica(_) if self.alone => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: if that disk was restored from an older copy, every push since; otherwise nothing."
            ),
            Source::Replica(_) if self.missing.is_empty() => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: acknowledged pushes that it lacks, and that the other disks have forgotten."
            ),
            Source::Replica(_) => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: acknowledged pushes that it lacks, and that were saved on {missing}."
            ),
            Source::Relic(_) => format!(
                "start anew from the last checkpoint on {node}.\n    \
                 LOSES: every push since that checkpoint; those made while it was written, in part."
            ),
            Source::Nothing => format!(
                "start anew on {node}, EMPTY: no replica and no checkpoint is left.\n    \
                 LOSES: every row. All are back at their initial values."
            ),
        }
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

/// `None` if no node is left to start on.
fn restart(map: &ClusterMap, group: &Group, reports: &Reports) -> Option<Restart> {
    let best_relic = group.relics.iter().max_by_key(|(_, relic)| relic.position);
    let (node, source) = match (group.best(), best_relic) {
        (Some((node, replica)), _) => (node, Source::Replica(replica.last)),
        (None, Some(&(node, relic))) => (node, Source::Relic(relic.position)),
        (None, None) => {
            let active = map.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
            let mut nodes = group.target.iter().chain(active.map(|(node, _)| node)).chain(reports.keys());
            (nodes.find(|&node| reports.contains_key(node))?, Source::Nothing)
        }
    };
    let replicas = group.replicas.iter().map(|(_, replica)| replica.last.index.max(replica.applied));
    let relics = group.relics.iter().map(|(_, relic)| relic.position.index);
    let losses = group.replicas.iter().filter_map(|(_, replica)| Some(replica.halted.as_ref()?.claim));
    let known =
        group.memberships().map(|members| members.index).chain(losses.clone().map(|it| it.position.index));
    let histories = group.memberships().flat_map(|members| members.history.ids());
    let map_version = if group.id == ShardId::CATALOG { map.version } else { 0 };
    let missing: Vec<_> = group.missing_witnesses().into_iter().cloned().collect();
    Some(Restart {
        shard: group.id,
        node: node.clone(),
        source,
        above: replicas.chain(relics).chain(known).fold(map_version, u64::max),
        replaces: histories.chain(losses.map(|claim| claim.history)).collect(),
        given_up: missing.iter().filter(|&node| !reports.contains_key(node)).cloned().collect(),
        missing,
        intact: group.intact_majority().map(|nodes| nodes.into_iter().cloned().collect()),
        forced: false,
        alive: is_alive(group),
        forgetful: group.forgetful().into_iter().cloned().collect(),
        halted: group.halted().next().is_some(),
        forked: group.halted().next().is_some() && !group.other_branches().is_empty(),
        alone: group.is_too_small_to_prove(),
    })
}

impl fmt::Display for RecoveryPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.restarts.is_empty() {
            writeln!(f, "Nothing needs to be recovered.")?;
        } else {
            let forced =
                if self.restarts.iter().any(|restart| restart.forced) { ", or are forced" } else { "" };
            writeln!(f, "These cannot go on by themselves{forced}:")?;
            let mut alike = BTreeMap::<String, Vec<ShardId>>::new();
            for restart in &self.restarts {
                alike.entry(restart.consequence()).or_default().push(restart.shard);
            }
            alike.iter().try_for_each(|(what, ids)| writeln!(f, "  {}: {what}", group_names(ids)))?;
            writeln!(f, "Pushes to them that are still unanswered will be reported as in doubt.")?;
        }
        if !self.dead.is_empty() {
            let dead = listed(&self.dead);
            writeln!(f, "Given up for dead: {dead}. If any of them can be brought back, do that instead.")?;
        }
        if !self.waiting.is_empty() {
            let waiting = group_names(&self.waiting);
            writeln!(
                f,
                "Left alone, as still loading, copying or electing: {waiting}. See `embedps status`."
            )?;
        }
        Ok(())
    }
}
