//! Watches the cluster, and carries out a [`RecoveryPlan`] once the operator has accepted it.

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Answer, ClusterMap, NodeState, Op, ShardId};
use futures_util::stream::{self, StreamExt};
use tokio::time::{Instant, sleep};

use crate::ask::{SLOW, excuse};
use crate::text::group_names;
use crate::{
    Admin, Error, Force, GroupStatus, RETRY_PAUSE, RecoveryPlan, Restart, Silences, Status, Survey,
    without_repeats,
};

/// Together, several times the longest election.
const WATCH_SURVEYS: usize = 5;
const WATCH_PAUSE: Duration = Duration::from_millis(750);
/// Each may take two seconds, while its node waits for word from the dead.
const PARALLEL_RESTARTS: usize = 128;

impl Admin {
    /// Watches the cluster for a few seconds, unless every group serves. It changes nothing.
    pub async fn plan_recovery(&self, force: &Force) -> Result<RecoveryPlan, Error> {
        let mut survey = self.survey().await?;
        if let Force::Groups(ids) = force
            && let Some(id) = ids.iter().find(|&&id| survey.map.placement(id).is_none())
        {
            return Err(Error::Invalid(format!("there is no shard {id}; `embedps status` lists them")));
        }
        if !survey.status().healthy {
            // A group that has only just lost its majority still has a leader, and still answers.
            sleep(2 * WATCH_PAUSE).await;
            survey = self.survey_from(survey.map).await;
        }
        let Survey { mut map, reports, mut silences } = survey;
        let mut watch = vec![reports];
        loop {
            let plan = RecoveryPlan::draw_with(&map, &watch, force);
            if watch.len() == WATCH_SURVEYS || plan == RecoveryPlan::default() {
                return spare_the_living(&plan, &silences).map(|()| plan);
            }
            sleep(WATCH_PAUSE).await;
            let survey = self.survey_from(map).await;
            (map, silences) = (survey.map, survey.silences);
            watch.push(survey.reports);
        }
    }

    /// Starts the plan's groups anew, and waits until they serve and the map says so. **It may lose acknowledged pushes.**
    pub async fn recover(
        &self,
        plan: &RecoveryPlan,
        timeout: Duration,
        progress: impl FnMut(&str),
    ) -> Result<Status, Error> {
        let mut progress = without_repeats(progress);
        let deadline = Instant::now() + timeout;

        // The operator may have thought for a long time, and a node may have come back meanwhile.
        let Survey { mut map, reports, silences } = self.survey().await?;
        spare_the_living(plan, &silences)?;
        let present = RecoveryPlan::draw(&map, &[reports]);
        if !plan.restarts.iter().all(|restart| restart.forced || present.restarts.contains(restart)) {
            let why = "the cluster has changed since the plan was drawn, so nothing was done; run it again";
            return Err(Error::Invalid(why.into()));
        }

        let ids: Vec<_> = plan.restarts.iter().map(|restart| restart.shard).collect();
        progress(&format!("starting {} anew", group_names(&ids)));
        let (catalog, shards) = plan.restarts.iter().partition(|restart| restart.shard == ShardId::CATALOG);
        for restarts in [catalog, shards] {
            let restarts: Vec<&Restart> = restarts;
            let starting: Vec<_> = restarts.into_iter().map(|it| self.restart(it, &map, deadline)).collect();
            // One group's refusal must not cut off the orders of others halfway.
            let outcomes: Vec<_> = stream::iter(starting).buffer_unordered(PARALLEL_RESTARTS).collect().await;
            outcomes.into_iter().collect::<Result<(), _>>()?;
        }
        for node in plan.dead.iter().filter(|&node| map.nodes.contains_key(node)) {
            progress(&format!("giving up {node}"));
            let op = Op::SetNodeState { node: node.clone(), state: NodeState::Dead };
            match self.ask_catalog(map.clone(), op, deadline).await {
                // The catalog may have given it up by itself, and already forgotten it.
                Ok(_) | Err(Error::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }

        loop {
            let survey = self.survey_from(map).await;
            let status = survey.status();
            let works = |group: &GroupStatus| group.serving && group.leader.is_some();
            // A catalog that is down can record nothing, and the shards do not need it to serve.
            let is_unrecorded = |id| {
                let history = survey.map.placement(id).map(|placement| placement.members.history.id);
                let replaces =
                    |it: &Restart| it.shard == id && history.is_some_and(|old| it.replaces.contains(&old));
                works(&status.catalog) && plan.restarts.iter().any(replaces)
            };
            let idle = status.groups().filter(|group| !works(group) || is_unrecorded(group.id));
            let idle: Vec<_> = idle.map(|group| group.id).filter(|id| ids.contains(id)).collect();
            let halted: Vec<_> = status.groups().filter(|group| group.halted).map(|group| group.id).collect();
            if halted.iter().any(|id| ids.contains(id)) {
                return Err(Error::Invalid(format!(
                    "{} halted again, for a history that the disks had forgotten; run `embedps recover` once more",
                    group_names(&halted)
                )));
            }
            if idle.is_empty() {
                return Ok(status);
            }
            if Instant::now() >= deadline {
                return Err(Error::TimedOut { what: "the shards to serve", why: status.problems.join("; ") });
            }
            progress(&format!("waiting for {}", group_names(&idle)));
            map = survey.map;
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn restart(
        &self,
        restart: &Restart,
        map: &Arc<ClusterMap>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let op = restart.op(embedps_net::random(), map.clone());
        loop {
            let why = match self.links.ask(&restart.node, Some(map.cluster), op.clone(), SLOW).await {
                Ok(Ok(Answer::Done)) => return Ok(()),
                Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                other => format!("{}, on {}", group_names(&[restart.shard]), excuse(&restart.node, other)),
            };
            if Instant::now() >= deadline {
                return Err(Error::TimedOut { what: "a group to start anew", why });
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// The groups check for themselves too, but a node with the wrong secret is turned away just as this command is.
fn spare_the_living(plan: &RecoveryPlan, silences: &Silences) -> Result<(), Error> {
    let mut given_up =
        plan.restarts.iter().filter(|restart| !restart.forced).flat_map(|restart| &restart.given_up);
    match given_up.find_map(|node| silences.get_key_value(node).filter(|(_, silence)| silence.turned_away)) {
        None => Ok(()),
        Some((node, silence)) => Err(Error::Invalid(format!(
            "nothing was changed: {node} is running and may be serving, but turns this command away ({}). Mend \
             that, or stop the node; `--force` overrides this",
            silence.why
        ))),
    }
}
