//! The end of a run of `embedps recover`: it waits until the groups serve, gives up the dead nodes, and stays with the groups that
//! it has weakened.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{
    Address, ClusterId, ClusterMap, MAX_STALENESS, NodeState, Op, Phase, ShardId, WorkerMap,
};
use futures_util::{StreamExt, stream};

use crate::ask::SLOW;
use crate::error::AGAIN;
use crate::group::{Group, groups};
use crate::patience::RETRY_PAUSE;
use crate::plan::has_failed_since;
use crate::recover::Run;
use crate::restart::STURDY_VOTERS;
use crate::words::group_names;
use crate::{Error, GroupStatus, Io, PARALLEL_REQUESTS, Recovery, RecoveryOptions, Restart, Status, Survey};

/// A group that has needed `recover` again for so long is not just electing. Nor is one that was left alone.
const MAX_STANDSTILL: Duration = Duration::from_secs(5);

impl<I: Io> Recovery<'_, I> {
    /// Starts groups anew that have lost a node while they regrew, if that loses nothing more. Returns whether it has.
    pub(crate) async fn try_again(
        &self,
        run: &mut Run,
        deadline: &Cell<Duration>,
        mut progress: impl FnMut(&str),
    ) -> Result<bool, Error> {
        let failed = |id| run.restarts.iter().find(|it| it.shard == id && it.weakens());
        let Some(timeout) = run.second_try.take().filter(|_| run.restarts.iter().any(Restart::weakens))
        else {
            return Ok(false);
        };
        let options = &RecoveryOptions::default();
        let Ok(plan) = self.plan(options).await else { return Ok(false) };
        let map = Survey::take_from(self.io, run.map.clone(), Op::Inspect).await.map;
        let is_repeat = |it: &Restart| {
            let before = failed(it.shard).zip(map.placement(it.shard));
            before.is_some_and(|(failed, placement)| it.repeats(failed, &placement.target))
        };
        let is_plain = plan.closed.is_empty() && plan.forks.is_empty() && plan.lines == Default::default();
        if plan.restarts.is_empty() || !is_plain || !plan.restarts.iter().all(is_repeat) {
            return Ok(false);
        }
        progress("a node has failed, but the others still have the rows");
        deadline.set(self.io.now() + timeout);
        let (second, outcome) = self
            .in_turn(&plan, self.give_orders(&plan, options, run.leap_at, None, deadline, progress))
            .await?;
        run.begun.extend(second.begun);
        outcome.map(|()| true)
    }

    /// Gives up the `dead`, and waits until each group serves in the history that has been begun for it.
    ///
    /// While there is time, it also stays with the groups that it has [weakened](Restart::weakens), as long as they regrow.
    pub(crate) async fn see_through(
        &self,
        mut run: Run,
        mut dead: Vec<&Address>,
        left_alone: &[ShardId],
        deadline: &Cell<Duration>,
        mut progress: impl FnMut(&str),
    ) -> Result<Status, Error> {
        let (mut last_sound, mut last_busy) = (self.io.now(), self.io.now());
        let (mut map, mut last_copy) = (run.map.clone(), self.io.now());
        loop {
            // The line of maps that is kept may lack the node on which the catalog has begun.
            let chosen = Vec::from_iter(run.restarts.iter().map(|it| it.node.clone()));
            let (survey, begun) = (Survey::gather(self.io, map, Op::Inspect, &chosen).await, &run.begun);
            map = survey.map.clone();
            let (status, groups) = (survey.status(), groups(&survey.map, &survey.reports));
            let works = |group: &GroupStatus| group.serving && group.leader.is_some();
            let is_begun = |id: ShardId| {
                let listed =
                    survey.map.placement(id).is_some_and(|it| it.members.history.includes(begun[&id]));
                // A catalog that is down can record nothing, and the shards do not need it to serve.
                groups[&id].members.history.includes(begun[&id]) && (listed || !works(&status.catalog))
            };
            let ours = |test: &dyn Fn(&GroupStatus) -> bool| -> Vec<_> {
                status.groups().filter(|it| begun.contains_key(&it.id) && test(it)).map(|it| it.id).collect()
            };
            let halted = ours(&|group| group.halted);
            if !halted.is_empty() {
                return Err(Error::Invalid(format!(
                    "{} halted again, for a history that this run did not know of; run `embedps recover` once more",
                    group_names(&halted)
                )));
            }
            let stuck = ours(&|it| has_failed_since(&groups[&it.id], begun[&it.id], &survey.reports));
            if stuck.is_empty() {
                last_sound = self.io.now();
            } else if self.io.now() - last_sound >= MAX_STANDSTILL {
                if self.try_again(&mut run, deadline, &mut progress).await? {
                    (last_sound, last_busy) = (self.io.now(), self.io.now());
                    continue;
                }
                return Err(Error::Invalid(format!(
                    "{} was started anew, but a node has failed since. Bring it back if you can, and {AGAIN}",
                    group_names(&stuck)
                )));
            }
            if let Some(leader) = status.catalog.leader.as_ref().filter(|_| status.catalog.serving) {
                self.give_up(&mut dead, leader, survey.map.cluster, &mut progress).await;
            }

            let idle = ours(&|group| !works(group) || !is_begun(group.id));
            let others = status.groups().filter(|it| left_alone.contains(&it.id) && !works(it));
            let others: Vec<_> = others.map(|group| group.id).collect();
            if !idle.is_empty() {
                last_busy = self.io.now();
                progress(&format!("waiting for {}", group_names(&idle)));
            } else if others.is_empty() && dead.is_empty() {
                let weakened =
                    run.restarts.iter().filter(|it| it.weakens()).filter_map(|it| groups.get(&it.shard));
                let frail: Vec<_> = weakened.filter(|group| !is_sturdy(group)).collect();
                if frail
                    .iter()
                    .flat_map(|it| &it.replicas)
                    .any(|(_, it)| it.phase == Phase::Copying || it.retiring)
                {
                    last_copy = self.io.now();
                }
                if !frail.is_empty() {
                    let names = group_names(&Vec::from_iter(frail.iter().map(|group| group.id)));
                    if self.io.now() < deadline.get().min(last_copy.max(last_busy) + MAX_STANDSTILL) {
                        progress(&format!("waiting for the other replicas of {names}"));
                        self.io.sleep(RETRY_PAUSE).await;
                        continue;
                    }
                    progress(&format!("the rebuild of {names} is not finished; see `embedps status`"));
                }
                if begun.contains_key(&ShardId::CATALOG) {
                    self.spread_tables(&survey.map, &status).await;
                }
                return Ok(status);
            } else if self.io.now() - last_busy >= MAX_STANDSTILL
                && !(others.is_empty() && works(&status.catalog))
            {
                let others = group_names(if others.is_empty() { &[ShardId::CATALOG] } else { &others });
                return Err(Error::Invalid(format!(
                    "the plan's groups were started anew, but there is still no service from {others}; see `embedps status`"
                )));
            }
            if self.io.now() >= deadline.get() {
                return Err(Error::TimedOut { what: "the shards to serve", why: status.problems.join("; ") });
            }
            self.io.sleep(RETRY_PAUSE).await;
        }
    }

    /// Until a shard has saved the recovered tables, it takes those that it lacks for dropped.
    /// One that can save nothing now is no reason to fail: it takes them before its next push.
    pub(crate) async fn spread_tables(&self, map: &Arc<ClusterMap>, status: &Status) {
        let shards = status.shards.iter().filter(|it| it.takes_pushes || it.healthy);
        let Some(routes) = WorkerMap::of(map) else { return };
        let ask = async |shard: &GroupStatus| {
            let op = Op::AwaitTables { shard: shard.id, tables_version: map.tables.version };
            _ = self.io.ask_shard(routes.clone(), shard.id, op, MAX_STANDSTILL).await;
        };
        stream::iter(shards).for_each_concurrent(PARALLEL_REQUESTS, ask).await;
        self.io.sleep(MAX_STALENESS).await;
    }

    /// Leaves those in the list that the catalog's `leader` does not answer for.
    async fn give_up(
        &self,
        dead: &mut Vec<&Address>,
        leader: &Address,
        cluster: ClusterId,
        mut progress: impl FnMut(&str),
    ) {
        while let Some(&node) = dead.first() {
            progress(&format!("giving up {node}"));
            let op = Op::SetNodeState { nodes: vec![node.clone()], state: NodeState::Dead };
            // It refuses if it has given the node up by itself, and already forgotten it.
            let Ok(Ok(_)) = self.io.ask(leader, Some(cluster), op, SLOW).await else { break };
            dead.remove(0);
        }
    }
}

/// Whether it would go on without any one of its voters.
fn is_sturdy(group: &Group) -> bool {
    group.voters().filter(|(_, it)| it.members.voters.len() >= STURDY_VOTERS).count() >= STURDY_VOTERS
}
