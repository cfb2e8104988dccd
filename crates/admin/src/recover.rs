//! Watches the cluster, and carries out a [`RecoveryPlan`] once the operator has accepted it.
//!
//! It does no [IO](Io) of its own, and keeps nothing that matters. So it may be dropped at any step, and run again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_net::Callee;
use embedps_protocol::{Address, ClusterMap, HistoryId, Level, Op, ShardId, Source};
use futures_util::future::join_all;

use crate::error::AGAIN;
use crate::orders::{Orders, announce_choice};
use crate::ownership::settle;
use crate::reports::Silences;
use crate::survey::map_of;
use crate::words::{group_names, without_repeats};
use crate::{Backup, Error, Force, Io, RecoveryOptions, RecoveryPlan, Restart, Status, Survey};

/// Together, several times the longest election.
const WATCH_SURVEYS: usize = 5;
const WATCH_PAUSE: Duration = Duration::from_millis(750);

/// Orders that have been given.
pub(crate) struct Run {
    /// Only `--force all` [leaps](Restart::leaping).
    pub(crate) leap_at: Option<Duration>,
    /// The one that they went by.
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) restarts: Vec<Restart>,
    pub(crate) begun: BTreeMap<ShardId, HistoryId>,
    /// The time allowed for one, until it has been made.
    pub(crate) second_try: Option<Duration>,
}

/// `embedps recover`.
pub struct Recovery<'a, I> {
    pub(crate) io: &'a I,
}

impl<'a, I: Io> Recovery<'a, I> {
    /// It keeps no state between its calls.
    pub fn new(io: &'a I) -> Self {
        Self { io }
    }

    /// Watches the cluster for a few seconds, unless every group serves. It changes nothing.
    pub async fn plan(&self, options: &RecoveryOptions) -> Result<RecoveryPlan, Error> {
        let mut survey = Survey::take(self.io, Op::InspectAncestry).await?;
        if let Force::Groups(ids) = &options.force
            && let Some(id) = ids.iter().find(|&&id| survey.map.placement(id).is_none())
        {
            return Err(Error::Invalid(format!("there is no shard {id}; `embedps status` lists them")));
        }
        if !survey.status().healthy {
            // A group that has only just lost its majority still has a leader, and still answers.
            self.io.sleep(2 * WATCH_PAUSE).await;
            survey = Survey::take_from(self.io, survey.map, Op::InspectAncestry).await;
        }
        let mut watch = Vec::new();
        loop {
            watch.push(survey.reports.clone());
            let plan = RecoveryPlan::draw_with(&survey.map, &watch, options);
            if watch.len() == WATCH_SURVEYS || plan == RecoveryPlan::default() {
                let (plan, _) = self.draw_among_maps(&survey, &watch, options).await?;
                check_plan(&plan, options, &survey)?;
                return Ok(plan);
            }
            self.io.sleep(WATCH_PAUSE).await;
            survey = Survey::take_from(self.io, survey.map, Op::InspectAncestry).await;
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
            others.push(map_of(self.io, node, Callee::Member(Some(map.cluster))).await?);
        }
        Ok(RecoveryPlan::draw_among(map, &others, watch, options))
    }

    /// Starts the plan's groups anew, and waits until they serve and the map says so. **It may lose acknowledged pushes.**
    ///
    /// It fails unless all of them do, and those that the plan leaves alone too. `options` are those that it was drawn with.
    pub async fn carry_out(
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
        let deadline = Cell::new(self.io.now() + timeout);
        let leap_at = (options.force == Force::All).then(|| self.io.since_epoch());
        let (mut run, outcome) = self
            .in_turn(plan, self.give_orders(plan, options, leap_at, backup, &deadline, &mut progress))
            .await?;
        run.second_try = Some(timeout);
        if let Err(error) = outcome {
            // A chosen node that has come back without its rows refuses the order.
            let is_refused = !matches!(error, Error::TimedOut { .. } | Error::Unserved { .. });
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

    /// Gives the plan's orders as they are, by this map. It neither looks at the cluster first, nor waits for the groups.
    pub async fn only_give_orders(
        &self,
        plan: &RecoveryPlan,
        map: &Arc<ClusterMap>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let (histories, deadline) =
            (&self.draw_histories(&plan.restarts), &Cell::new(self.io.now() + timeout));
        let orders =
            Orders { io: self.io, map, settled: map, histories, leap_at: None, backup: None, deadline };
        orders.give(plan.restarts.clone(), plan, |_| ()).await.map(drop)
    }

    fn draw_histories(&self, restarts: &[Restart]) -> BTreeMap<ShardId, HistoryId> {
        restarts.iter().map(|it| (it.shard, HistoryId(self.io.random().max(1)))).collect()
    }

    /// Fails if none was given. Otherwise it also returns whether all were carried out.
    pub(crate) async fn give_orders(
        &self,
        plan: &RecoveryPlan,
        options: &RecoveryOptions,
        leap_at: Option<Duration>,
        backup: Option<&dyn Backup>,
        deadline: &Cell<Duration>,
        mut progress: impl FnMut(&str),
    ) -> Result<(Run, Result<(), Error>), Error> {
        let (Survey { map, reports, .. }, mut restarts) = self.look_again(plan, options).await?;
        for (now, accepted) in restarts.iter().zip(&plan.restarts) {
            announce_choice(now, accepted, &mut progress);
        }
        // A replica may move to any node. One that misses this raises its own floor when it gets a table in doubt.
        let callee = || Callee::Member(Some(map.cluster));
        let raise = |node| self.io.call(node, callee(), Op::RaiseFloor(Level::THIRD).into(), self.io.quick());
        join_all(plan.lines.reversible_nodes.iter().map(raise)).await;
        let begun = self.draw_histories(&restarts);
        let ids: Vec<_> = restarts.iter().map(|restart| restart.shard).collect();
        progress(&format!("starting {} anew", group_names(&ids)));
        let settled = &settle(&map, &reports).into_owned();
        let orders = Orders { io: self.io, map: &map, settled, histories: &begun, leap_at, backup, deadline };
        let outcome = orders.give(restarts.clone(), plan, progress).await.map(|done| restarts = done);
        Ok((Run { map, restarts, begun, leap_at, second_try: None }, outcome))
    }

    /// The operator may have thought for a long time. A node may have come back meanwhile, or a replica have moved.
    async fn look_again(
        &self,
        plan: &RecoveryPlan,
        options: &RecoveryOptions,
    ) -> Result<(Survey, Vec<Restart>), Error> {
        let forced = plan.restarts.iter().filter(|it| it.is_forced_by_operator());
        let force = Force::Groups(forced.map(|it| it.shard).collect());
        let (leaps, options) = (options.force == Force::All, RecoveryOptions { force, ..options.clone() });
        let mut survey = Survey::take(self.io, Op::InspectAncestry).await?;
        let (mut present, map) =
            self.draw_among_maps(&survey, std::slice::from_ref(&survey.reports), &options).await?;
        present.restarts.retain(|now| plan.restarts.iter().any(|accepted| accepted.shard == now.shard));
        spare_the_living(plan, &survey.silences)?;
        check_plan(&present, &options, &survey)?;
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
}

/// Fails if the plan must not be carried out.
fn check_plan(plan: &RecoveryPlan, options: &RecoveryOptions, survey: &Survey) -> Result<(), Error> {
    spare_the_living(plan, &survey.silences)?;
    plan.check_releases(&survey.map, &survey.reports)?;
    // Once the halt has been ended, nothing shows any more that its disks were old.
    let is_on_old_disks = |id| plan.old_disks.as_ref().is_some_and(|it| it.shards.contains(id));
    let needed = plan.waiting.iter().filter(|id| options.force.covers(**id) || is_on_old_disks(*id));
    let loading = Vec::from_iter(needed.copied());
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
    let mut given_up =
        concerned.filter(|restart| !restart.is_forced_by_operator()).flat_map(|restart| &restart.given_up);
    match given_up.find_map(|node| silences.get_key_value(node).filter(|(_, silence)| silence.turned_away)) {
        None => Ok(()),
        Some((node, silence)) => Err(Error::Invalid(format!(
            "nothing was changed: {node} is running and may be serving, but turns this command away ({}). Mend \
             that, or stop the node; `--force` overrides this",
            silence.why
        ))),
    }
}
