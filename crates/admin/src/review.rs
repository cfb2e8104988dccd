//! Chooses again what a group starts from, once its other replicas have stopped.
//!
//! Until they stop, they may save pushes that the planned source lacks. Afterwards only that source's node can gain any. So a
//! history begins only on a node that has had the others stop, and is then found to be the best. Nothing here gives up more
//! than the operator has accepted.
//!
//! A parent that was splitting takes the whole range back only once the split is ruled out, in the child and then in the
//! catalog. Otherwise a late message from a lost node could still open the child, or have the split recorded.

use std::collections::BTreeMap;

use embedps_protocol::{Address, ClusterMap, Op, Phase, ShardId, Source, SplitStep, Tenancy};

use crate::group::{Group, groups, is_alive};
use crate::ownership::settle;
use crate::plan::is_stuck;
use crate::restart::restart;
use crate::words::{group_names, listed};
use crate::{Remains, Reports, Restart};

/// What follows from a look at a group that has been stopped.
#[derive(Clone, Debug, PartialEq)]
pub enum Review {
    /// The source is the best, so the new history may begin.
    Begin,
    /// Another node is better, or there are more replicas to stop. This takes the restart's place, and is reviewed in its turn.
    StopAgain(Box<Restart>),
    /// This request to a leader rules a split out. Whatever comes of it, the group is reviewed again.
    RuleOut(Address, Op),
    /// Why it cannot be told yet.
    Wait(String),
    /// Why the operator must see a new plan.
    Abandon(String),
}

impl Review {
    /// One for each. `reports` must have been taken after their nodes had the others [stop](embedps_protocol::OrderStep::Stop).
    pub fn of<'a>(
        stopped: impl IntoIterator<Item = &'a Restart>,
        map: &ClusterMap,
        reports: &Reports,
    ) -> Vec<Self> {
        let map = &*settle(map, reports);
        let groups = groups(map, reports);
        let review = |restart: &Restart| match groups.get(&restart.shard) {
            Some(group) => restart
                .review(map, group, reports)
                .unwrap_or_else(|| restart.review_split(map, &groups, reports)),
            None => Review::Abandon("the map does not have it".into()),
        };
        stopped.into_iter().map(review).collect()
    }
}

impl Restart {
    fn review_split(&self, map: &ClusterMap, groups: &BTreeMap<ShardId, Group>, reports: &Reports) -> Review {
        let range = map.ranges.of(self.shard);
        if range.map(|it| it.last) < self.range.map(|it| it.last) {
            return match self.source {
                Source::Snapshot => Review::Abandon("it has been split after all".into()),
                _ => Review::StopAgain(Self { range, undoes: None, ..self.clone() }.into()),
            };
        }
        let Some(child) = self.undoes.and_then(|it| groups.get(&it)) else { return Review::Begin };
        let is_cancelled = child.voters().any(|(_, it)| it.tenancy == Some(Tenancy::Cancelled));
        let (group, step) = match is_cancelled || (!is_alive(child) && is_stuck(child, &[child], reports)) {
            true => (&groups[&ShardId::CATALOG], SplitStep::Renounce { child: child.id }),
            false => (child, SplitStep::Cancel),
        };
        let op = Op::Split { shard: group.id, step: step.into(), payload: Default::default() };
        match group.leader() {
            Some(leader) => Review::RuleOut(leader.clone(), op),
            None => Review::Wait(format!(
                "its split cannot be called off while {} has no leader",
                group_names(&[group.id])
            )),
        }
    }

    /// `None` if the source is the best.
    fn review(&self, map: &ClusterMap, group: &Group, reports: &Reports) -> Option<Review> {
        let counted_on = self.remains.iter().map(|it| &it.node).chain(&self.voters).chain([&self.node]);
        let mut silent = counted_on.filter(|&it| !reports.contains_key(it) && !self.given_up.contains(it));
        if let Some(node) = silent.next() {
            return Some(Review::Wait(format!("{node} has fallen silent, and may hold the last pushes")));
        }
        let loading = group.replicas.iter().filter(|(_, replica)| replica.phase == Phase::Loading);
        let loading: Vec<_> = loading.map(|(node, _)| node).collect();
        if !loading.is_empty() {
            return Some(Review::Wait(format!("it is being loaded on {}", listed(&loading))));
        }
        if let Some(node) = self.outdated_nodes(reports).next() {
            return Some(Review::Abandon(format!(
                "{node} runs an earlier release; restart it with this one"
            )));
        }
        let now =
            restart(map, group, reports, self.offer.clone(), &self.remains).expect("its node has reported");
        if !now.replaces.iter().all(|history| self.replaces.contains(history)) {
            return Some(Review::Abandon("another `embedps recover` has started it anew".into()));
        }
        if now.is_undecided {
            return Some(Review::Abandon("no source holds all that the others do any more".into()));
        }
        match (self.source, now.source) {
            (Source::Snapshot, Source::Snapshot) => return None,
            (Source::Snapshot, _) => {
                return Some(Review::Abandon(format!("{} has its rows after all", now.node)));
            }
            (_, Source::Snapshot) => return Some(Review::Abandon("no node has its rows any more".into())),
            _ => {}
        }
        let own = now.remains.iter().find(|it| it.node == self.node);
        if !self.is_still_in(own) {
            return Some(Review::Abandon(format!("{} no longer has what the plan starts from", self.node)));
        }
        let reach = |it: &Remains| it.source.whole_through();
        let better = now.remains.first().filter(|best| reach(best) != own.and_then(reach));
        if let Some(Remains { node, .. }) = better.filter(|_| own.is_some_and(|it| it.is_apart)) {
            return Some(Review::Abandon(format!("{node} has gone another way than {}", self.node)));
        }
        let is_stopped = |node: &Address| self.voters.contains(node);
        let given_up: Vec<_> =
            self.given_up.iter().filter(|&it| !reports.contains_key(it)).cloned().collect();
        if better.is_none() && given_up == self.given_up && now.voters.iter().all(is_stopped) {
            return None;
        }
        let (node, source) =
            better.map_or((self.node.clone(), self.source), |it| (it.node.clone(), it.source));
        let Self { remains, voters, .. } = now;
        Some(Review::StopAgain(Self { node, source, remains, voters, given_up, ..self.clone() }.into()))
    }

    /// Whether the node's present remains are the source, or have gone on from it.
    fn is_still_in(&self, own: Option<&Remains>) -> bool {
        let present = own.map_or(Source::Nothing, |it| it.source);
        match self.source {
            Source::Replica(last) => present.whole_through() >= Some(last),
            Source::Relic(_) | Source::DamagedRelic(_) | Source::Nothing | Source::Snapshot => {
                present == self.source
            }
        }
    }
}
