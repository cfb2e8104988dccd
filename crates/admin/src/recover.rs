//! Watches the cluster, and carries out a [`RecoveryPlan`] once the operator has accepted it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use embedps_protocol::{Answer, ClusterMap, NodeState, Op, ReplicaId, ShardId};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use crate::ask::{SLOW, excuse};
use crate::text::group_names;
use crate::{Admin, Error, RETRY_PAUSE, RecoveryPlan, Restart, Status, Survey, without_repeats};

/// Together, several times the longest election.
const WATCH_SURVEYS: usize = 5;
const WATCH_PAUSE: Duration = Duration::from_millis(750);
const PARALLEL_RESTARTS: usize = 32;

impl Admin {
    /// Watches the cluster for a few seconds, unless every group serves. It changes nothing.
    pub async fn plan_recovery(&self) -> Result<RecoveryPlan, Error> {
        let mut survey = self.survey().await?;
        if !survey.status().healthy {
            // A group that has only just lost its majority still has a leader, and still answers.
            sleep(2 * WATCH_PAUSE).await;
            survey = self.survey_from(survey.map).await;
        }
        let Survey { mut map, reports } = survey;
        let mut watch = vec![reports];
        loop {
            let plan = RecoveryPlan::draw(&map, &watch);
            if watch.len() == WATCH_SURVEYS || plan == RecoveryPlan::default() {
                return Ok(plan);
            }
            sleep(WATCH_PAUSE).await;
            let survey = self.survey_from(map).await;
            map = survey.map;
            watch.push(survey.reports);
        }
    }

    /// Starts the plan's groups anew, and waits until they serve. **It may lose acknowledged pushes.**
    pub async fn recover(
        &self,
        plan: &RecoveryPlan,
        timeout: Duration,
        progress: impl FnMut(&str),
    ) -> Result<Status, Error> {
        let mut progress = without_repeats(progress);
        let deadline = Instant::now() + timeout;

        // The operator may have thought for a long time, and a node may have come back meanwhile.
        let Survey { mut map, reports } = self.survey().await?;
        let present = RecoveryPlan::draw(&map, &[reports]);
        if !plan.restarts.iter().all(|restart| present.restarts.contains(restart)) {
            let why = "the cluster has changed since the plan was drawn, so nothing was done; run it again";
            return Err(Error::Invalid(why.into()));
        }

        let ids: Vec<_> = plan.restarts.iter().map(|restart| restart.shard).collect();
        progress(&format!("starting {} anew", group_names(&ids)));
        let (catalog, shards) = plan.restarts.iter().partition(|restart| restart.shard == ShardId::CATALOG);
        for restarts in [catalog, shards] {
            let restarts: Vec<&Restart> = restarts;
            let starting: Vec<_> = restarts.into_iter().map(|it| self.restart(it, &map, deadline)).collect();
            stream::iter(starting).buffer_unordered(PARALLEL_RESTARTS).try_collect::<()>().await?;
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
            let idle = status.groups().filter(|group| !group.serving || group.leader.is_none());
            let idle: Vec<_> = idle.map(|group| group.id).filter(|id| ids.contains(id)).collect();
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
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let op = restart.op(ReplicaId(embedps_net::random().max(1)), map.clone(), unix_time);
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
