//! Creates a cluster, once.
//!
//! The cluster's ID is drawn here and repeated in every retry, so a node can tell a retry from a second `init`.

use std::sync::Arc;
use std::time::Duration;

use embedps_net::Callee;
use embedps_protocol::{Answer, ClusterId, ClusterMap, Decline, Level, MapUpdate, Op, Settings};
use tokio::time::{Instant, sleep};

use crate::ask::{SLOW, excuse};
use crate::patience::RETRY_PAUSE;
use crate::words::{listed, without_repeats};
use crate::{Admin, Error, Status};

impl Admin {
    /// Waits for that many nodes, forms a cluster of them, and waits until it is healthy and its catalog takes reservations.
    pub async fn init(
        &self,
        nodes: u32,
        settings: Settings,
        timeout: Duration,
        progress: impl FnMut(&str),
    ) -> Result<Status, Error> {
        settings.sized_for(nodes, 1).check(nodes).map_err(Error::Invalid)?;
        let mut progress = without_repeats(progress);
        let deadline = Instant::now() + timeout;
        let map = self.found(nodes, settings, deadline, &mut progress).await?;
        progress("waiting for the shards to elect their leaders");
        self.healthy_by(map, deadline, takes_reservations).await
    }

    /// Waits until every shard has a leader and all its replicas, caught up.
    pub async fn wait_until_healthy(&self, timeout: Duration) -> Result<Status, Error> {
        self.healthy_by(self.any_map().await?, Instant::now() + timeout, |_| true).await
    }

    async fn healthy_by(
        &self,
        mut map: Arc<ClusterMap>,
        deadline: Instant,
        is_ready: fn(&Status) -> bool,
    ) -> Result<Status, Error> {
        loop {
            let survey = self.survey_from(map).await;
            let status = survey.status();
            if status.healthy && (is_ready(&status) || Instant::now() >= deadline) {
                return Ok(status);
            }
            if Instant::now() >= deadline {
                let what = "the cluster, which exists, to become healthy";
                return Err(Error::TimedOut { what, why: status.problems.join("; ") });
            }
            map = survey.map;
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn found(
        &self,
        nodes: u32,
        settings: Settings,
        deadline: Instant,
        progress: &mut impl FnMut(&str),
    ) -> Result<Arc<ClusterMap>, Error> {
        let cluster = ClusterId(embedps_net::random());
        let mut seeds = self.seeds.iter().cycle().cloned();
        let mut node = seeds.next().ok_or_else(|| Error::Invalid("no address was given".into()))?;
        let mut callee = Callee::Seed;
        for (seed, reached) in self.links.meet(&self.seeds).await {
            if reached.is_ok_and(|node| node.cluster.is_some()) {
                return Err(Error::AlreadyInitialized(seed));
            }
        }
        loop {
            let why = match self.links.call(&node, callee, Op::Init { cluster, nodes, settings }, SLOW).await
            {
                Ok(Ok(Answer::Map(MapUpdate::Whole(map)))) if map.cluster == cluster => return Ok(map),
                // An earlier request has succeeded without an answer, and this node has yet to get the map.
                Ok(Err(Decline::WrongCluster(theirs))) if theirs == cluster => {
                    format!("the cluster exists, but {node} has not joined it; see `embedps status`")
                }
                Ok(Ok(Answer::Map(_)) | Err(Decline::WrongCluster(_))) => {
                    return Err(Error::AlreadyInitialized(node));
                }
                Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                Err(source) if source.is_permanent() => return Err(Error::Link { node, source }),
                Ok(Err(Decline::Redirect(other))) => {
                    let why = format!("{node} refers to {other}; give every node the same --join");
                    (node, callee) = (other, Callee::Member(None));
                    why
                }
                Ok(Err(Decline::TooFewNodes { found })) => {
                    let why = format!("{} of {nodes} nodes are there ({})", found.len(), listed(&found));
                    progress(&why);
                    why + "; check that the others run, with this one in their --join"
                }
                Ok(Err(decline @ Decline::Enlisting { .. })) => {
                    progress("waiting for the nodes to agree");
                    format!("{node}: {decline}")
                }
                other => {
                    let why = excuse(&node, other);
                    progress(&format!("waiting for {why}"));
                    (node, callee) = (seeds.next().expect("the cycle has yielded before"), Callee::Seed);
                    why
                }
            };
            if Instant::now() >= deadline {
                return Err(Error::TimedOut { what: "the nodes", why });
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// A new catalog declines tables with `max_rows` until it has heard every node's sizes. Before level 3 it does not say when.
fn takes_reservations(status: &Status) -> bool {
    status.level < Level::THIRD || status.nodes.iter().any(|node| node.heard_s.is_some())
}
