//! Watches the cluster, and carries out a [`RecoveryPlan`] once the operator has accepted it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use embedps_net::Callee;
use embedps_protocol::{
    Address, ClusterMap, HistoryId, MAX_STALENESS, NodeState, Op, Phase, ShardId, Source, WorkerMap,
};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::ask::SLOW;
use crate::caller::Caller;
use crate::group::{Group, groups};
use crate::orders::{AGAIN, Orders, announce_choice};
use crate::ownership::settle;
use crate::plan::has_failed_since;
use crate::restart::STURDY_VOTERS;
use crate::text::group_names;
use crate::{
    Admin, Backup, Error, Force, GroupStatus, PARALLEL_REQUESTS, RETRY_PAUSE, RecoveryOptions, RecoveryPlan,
    Restart, Silences, Status, Survey, without_repeats,
};

/// Together, several times the longest election.
const WATCH_SURVEYS: usize = 5;
const WATCH_PAUSE: Duration = Duration::from_millis(750);
/// A group that has needed `recover` again for so long is not just electing. Nor is one that was left alone.
const MAX_STANDSTILL: Duration = Duration::from_secs(5);

/// Orders that have been given.
struct Run {
    /// Only `--force all` [leaps](Restart::leaping).
    leap_at: Option<Duration>,
    /// The one that they went by.
    map: Arc<ClusterMap>,
    restarts: Vec<Restart>,
    begun: BTreeMap<ShardId, HistoryId>,
    /// The time allowed for one, until it has been made.
    second_try: Option<Duration>,
}

impl Admin {
    /// Watches the cluster for a few seconds, unless every group serves. It changes nothing.
    pub async fn plan_recovery(&self, options: &RecoveryOptions) -> Result<RecoveryPlan, Error> {
        let mut survey = self.survey_by(Op::InspectAncestry).await?;
        if let Force::Groups(ids) = &options.force
            && let Some(id) = ids.iter().find(|&&id| survey.map.placement(id).is_none())
        {
            return Err(Error::Invalid(format!("there is no shard {id}; `embedps status` lists them")));
        }
        if !survey.status().healthy {
            // A group that has only just lost its majority still has a leader, and still answers.
            sleep(2 * WATCH_PAUSE).await;
            survey = self.survey_from_by(survey.map, Op::InspectAncestry).await;
        }
        let mut watch = Vec::new();
        loop {
            watch.push(survey.reports.clone());
            let plan = RecoveryPlan::draw_with(&survey.map, &watch, options);
            if watch.len() == WATCH_SURVEYS || plan == RecoveryPlan::default() {
                let (plan, _) = self.draw_among_maps(&survey, &watch, options).await?;
                check_plan(&plan, options, &survey.silences)?;
                return Ok(plan);
            }
            sleep(WATCH_PAUSE).await;
            survey = self.survey_from_by(survey.map, Op::InspectAncestry).await;
        }
    }

    /// Fetches the maps of other lines. Returns the plan, and the map for its orders.
    async fn draw_among_maps(
        &self,
        Survey { map, reports, .. }: &Survey,
        watch: &[crate::Reports],
        options: &RecoveryOptions,
    ) -> Result<(RecoveryPlan, Arc<ClusterMap>), Error> {
        let mut others = Vec::new();
        for node in RecoveryPlan::holders_of_other_maps(map, reports) {
            others.push(self.map_of(node, Callee::Member(Some(map.cluster))).await?);
        }
        Ok(RecoveryPlan::draw_among(map, &others, watch, options))
    }

    /// Starts the plan's groups anew, and waits until they serve and the map says so. **It may lose acknowledged pushes.**
    ///
    /// It fails unless all of them do, and those that the plan leaves alone too. `options` are those that it was drawn with.
    pub async fn recover(
        &self,
        plan: &RecoveryPlan,
        options: &RecoveryOptions,
        backup: Option<&dyn Backup>,
        timeout: Duration,
        progress: impl FnMut(&str),
    ) -> Result<Status, Error> {
        plan.lines.check(options)?;
        plan.check_forks()?;
        let mut progress = without_repeats(progress);
        let deadline = Cell::new(Instant::now() + timeout);
        let leap_at = (options.force == Force::All).then(|| UNIX_EPOCH.elapsed().unwrap_or_default());
        let (mut run, outcome) = self
            .in_turn(plan, self.give_orders(plan, options, leap_at, backup, &deadline, &mut progress))
            .await?;
        run.second_try = Some(timeout);
        if let Err(error) = outcome {
            // A chosen node that has come back without its rows refuses the order.
            let is_refused = !matches!(error, Error::TimedOut { .. });
            if !(is_refused && self.try_again(&mut run, &deadline, &mut progress).await?) {
                return Err(error);
            }
        }
        let is_given_up =
            |node: &&Address| run.restarts.iter().any(|restart| restart.given_up.contains(node));
        let dead =
            plan.dead.iter().filter(is_given_up).filter(|node| run.map.nodes.contains_key(node)).collect();
        self.see_through(run, dead, &plan.waiting, &deadline, &mut progress).await
    }

    /// Fails if none was given. Otherwise it also returns whether all were carried out.
    async fn give_orders(
        &self,
        plan: &RecoveryPlan,
        options: &RecoveryOptions,
        leap_at: Option<Duration>,
        backup: Option<&dyn Backup>,
        deadline: &Cell<Instant>,
        mut progress: impl FnMut(&str),
    ) -> Result<(Run, Result<(), Error>), Error> {
        let (Survey { map, reports, .. }, mut restarts) = self.look_again(plan, options).await?;
        for (now, accepted) in restarts.iter().zip(&plan.restarts) {
            announce_choice(now, accepted, &mut progress);
        }
        let begun: BTreeMap<_, _> =
            restarts.iter().map(|it| (it.shard, HistoryId(embedps_net::random().max(1)))).collect();
        let ids: Vec<_> = restarts.iter().map(|restart| restart.shard).collect();
        progress(&format!("starting {} anew", group_names(&ids)));
        let settled = &settle(&map, &reports).into_owned();
        let orders = Orders { admin: self, map: &map, settled, histories: &begun, leap_at, backup, deadline };
        let outcome = orders.give(restarts.clone(), plan, progress).await.map(|done| restarts = done);
        Ok((Run { map, restarts, begun, leap_at, second_try: None }, outcome))
    }

    /// The operator may have thought for a long time. A node may have come back meanwhile, or a replica have moved.
    async fn look_again(
        &self,
        plan: &RecoveryPlan,
        options: &RecoveryOptions,
    ) -> Result<(Survey, Vec<Restart>), Error> {
        let force = Force::Groups(plan.restarts.iter().filter(|it| it.forced).map(|it| it.shard).collect());
        let (leaps, options) = (options.force == Force::All, RecoveryOptions { force, ..options.clone() });
        let mut survey = self.survey_by(Op::InspectAncestry).await?;
        let (mut present, map) =
            self.draw_among_maps(&survey, std::slice::from_ref(&survey.reports), &options).await?;
        present.restarts.retain(|now| plan.restarts.iter().any(|accepted| accepted.shard == now.shard));
        spare_the_living(plan, &survey.silences)?;
        check_plan(&present, &options, &survey.silences)?;
        present.lines.check(&options)?;
        survey.map = map;
        // Any node can take a snapshot's rows, so the one that has been chosen stays.
        for (now, accepted) in present.restarts.iter_mut().zip(&plan.restarts) {
            if now.source == Source::Snapshot && survey.reports.contains_key(&accepted.node) {
                now.node.clone_from(&accepted.node);
            }
        }
        if !present.lines.emptied.is_subset(&plan.lines.emptied)
            || present.restarts.len() < plan.restarts.len()
            || !present
                .restarts
                .iter()
                .zip(&plan.restarts)
                .all(|(now, accepted)| now.is_covered_by(accepted, leaps))
        {
            let why = "the cluster has changed since the plan was drawn, so nothing was done; run it again";
            return Err(Error::Invalid(why.into()));
        }
        Ok((survey, present.restarts))
    }

    /// Starts groups anew that have lost a node while they regrew, if that loses nothing more. Returns whether it has.
    async fn try_again(
        &self,
        run: &mut Run,
        deadline: &Cell<Instant>,
        mut progress: impl FnMut(&str),
    ) -> Result<bool, Error> {
        let failed = |id| run.restarts.iter().find(|it| it.shard == id && it.weakens());
        let Some(timeout) = run.second_try.take().filter(|_| run.restarts.iter().any(Restart::weakens))
        else {
            return Ok(false);
        };
        let options = &RecoveryOptions::default();
        let Ok(plan) = self.plan_recovery(options).await else { return Ok(false) };
        let map = self.survey_from(run.map.clone()).await.map;
        let is_repeat = |it: &Restart| {
            let before = failed(it.shard).zip(map.placement(it.shard));
            before.is_some_and(|(failed, placement)| it.repeats(failed, &placement.target))
        };
        let is_plain = plan.closed.is_empty() && plan.forks.is_empty() && plan.lines == Default::default();
        if plan.restarts.is_empty() || !is_plain || !plan.restarts.iter().all(is_repeat) {
            return Ok(false);
        }
        progress("a node has failed, but the others still have the rows");
        deadline.set(Instant::now() + timeout);
        let (second, outcome) = self
            .in_turn(&plan, self.give_orders(&plan, options, run.leap_at, None, deadline, progress))
            .await?;
        run.begun.extend(second.begun);
        outcome.map(|()| true)
    }

    /// Gives up the `dead`, and waits until each group serves in the history that has been begun for it.
    ///
    /// While there is time, it also stays with the groups that it has [weakened](Restart::weakens), as long as they regrow.
    async fn see_through(
        &self,
        mut run: Run,
        mut dead: Vec<&Address>,
        left_alone: &[ShardId],
        deadline: &Cell<Instant>,
        mut progress: impl FnMut(&str),
    ) -> Result<Status, Error> {
        let (mut last_sound, mut last_busy) = (Instant::now(), Instant::now());
        let (mut map, mut last_copy) = (run.map.clone(), Instant::now());
        loop {
            let (survey, begun) = (self.survey_from(map).await, &run.begun);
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
                last_sound = Instant::now();
            } else if last_sound.elapsed() >= MAX_STANDSTILL {
                if self.try_again(&mut run, deadline, &mut progress).await? {
                    (last_sound, last_busy) = (Instant::now(), Instant::now());
                    continue;
                }
                return Err(Error::Invalid(format!(
                    "{} was started anew, but a node has failed since. Bring it back if you can, and {AGAIN}",
                    group_names(&stuck)
                )));
            }
            if works(&status.catalog) {
                self.give_up(&mut dead, &survey.map, &mut progress).await?;
            }

            let idle = ours(&|group| !works(group) || !is_begun(group.id));
            let others = status.groups().filter(|it| left_alone.contains(&it.id) && !works(it));
            let others: Vec<_> = others.map(|group| group.id).collect();
            if !idle.is_empty() {
                last_busy = Instant::now();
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
                    last_copy = Instant::now();
                }
                if !frail.is_empty() {
                    let names = group_names(&Vec::from_iter(frail.iter().map(|group| group.id)));
                    if Instant::now() < deadline.get().min(last_copy.max(last_busy) + MAX_STANDSTILL) {
                        progress(&format!("waiting for the other replicas of {names}"));
                        sleep(RETRY_PAUSE).await;
                        continue;
                    }
                    progress(&format!("the rebuild of {names} is not finished; see `embedps status`"));
                }
                if begun.contains_key(&ShardId::CATALOG) {
                    self.spread_tables(&survey.map, &status).await;
                }
                return Ok(status);
            } else if last_busy.elapsed() >= MAX_STANDSTILL && !(others.is_empty() && works(&status.catalog))
            {
                let others = group_names(if others.is_empty() { &[ShardId::CATALOG] } else { &others });
                return Err(Error::Invalid(format!(
                    "the plan's groups were started anew, but there is still no service from {others}; see `embedps status`"
                )));
            }
            if Instant::now() >= deadline.get() {
                return Err(Error::TimedOut { what: "the shards to serve", why: status.problems.join("; ") });
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Until a shard has saved the recovered tables, it takes those that it lacks for dropped.
    /// One that can save nothing now is no reason to fail: it takes them before its next push.
    pub(crate) async fn spread_tables(&self, map: &Arc<ClusterMap>, status: &Status) {
        let shards = status.shards.iter().filter(|it| it.takes_pushes || it.healthy);
        let Some(routes) = WorkerMap::of(map) else { return };
        let ask = async |shard: &GroupStatus| {
            _ = Caller::new(self, routes.clone(), shard.id, MAX_STANDSTILL)
                .await_tables(map.tables.version)
                .await;
        };
        stream::iter(shards).for_each_concurrent(PARALLEL_REQUESTS, ask).await;
        sleep(MAX_STALENESS).await;
    }

    /// Leaves those in the list that the catalog does not answer for.
    async fn give_up(
        &self,
        dead: &mut Vec<&Address>,
        map: &Arc<ClusterMap>,
        mut progress: impl FnMut(&str),
    ) -> Result<(), Error> {
        while let Some(&node) = dead.first() {
            progress(&format!("giving up {node}"));
            let op = Op::SetNodeState { nodes: vec![node.clone()], state: NodeState::Dead };
            match self.ask_catalog(map.clone(), op, Instant::now() + SLOW).await {
                // The catalog may have given it up by itself, and already forgotten it.
                Ok(_) | Err(Error::Refused(_)) => _ = dead.remove(0),
                Err(Error::TimedOut { .. }) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// Fails if the plan must not be carried out.
fn check_plan(plan: &RecoveryPlan, options: &RecoveryOptions, silences: &Silences) -> Result<(), Error> {
    spare_the_living(plan, silences)?;
    let loading: Vec<_> = plan.waiting.iter().copied().filter(|id| options.force.covers(*id)).collect();
    if !loading.is_empty() {
        return Err(Error::Invalid(format!(
            "nothing was changed: a replica of {} is still loading, and may be the best. Wait until `embedps \
             status` shows none that is, and {AGAIN}",
            group_names(&loading)
        )));
    }
    Ok(())
}

/// The groups check for themselves too, but a node with the wrong secret is turned away just as this command is.
fn spare_the_living(plan: &RecoveryPlan, silences: &Silences) -> Result<(), Error> {
    let concerned = plan.restarts.iter().chain(&plan.closed).chain(&plan.abandoned);
    let mut given_up = concerned.filter(|restart| !restart.forced).flat_map(|restart| &restart.given_up);
    match given_up.find_map(|node| silences.get_key_value(node).filter(|(_, silence)| silence.turned_away)) {
        None => Ok(()),
        Some((node, silence)) => Err(Error::Invalid(format!(
            "nothing was changed: {node} is running and may be serving, but turns this command away ({}). Mend \
             that, or stop the node; `--force` overrides this",
            silence.why
        ))),
    }
}

/// Whether it would go on without any one of its voters.
fn is_sturdy(group: &Group) -> bool {
    group.voters().filter(|(_, it)| it.members.voters.len() >= STURDY_VOTERS).count() >= STURDY_VOTERS
}
