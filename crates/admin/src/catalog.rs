//! The operations that the catalog decides: draining a node, pausing repairs, and dropping a table.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{
    Address, Answer, ClusterId, ClusterMap, Decline, MapUpdate, NodeState, Op, Prefix, ShardId, WorkerMap,
};
use embedps_table::{Rate, Table};
use tokio::time::{Instant, sleep, timeout_at};

use crate::ask::{Question, Reply, SLOW, excuse};
use crate::caller::{Caller, routes};
use crate::patience::RETRY_PAUSE;
use crate::words::{listed, without_repeats};
use crate::{Admin, Error, MIN_PATIENCE};

/// Time enough for several elections.
pub(crate) const CATALOG_PATIENCE: Duration = Duration::from_secs(20);
pub(crate) const DRAIN_POLL: Duration = Duration::from_millis(500);

impl Admin {
    /// Has every replica on the nodes rebuilt elsewhere, and waits for that however long it takes.
    ///
    /// A map that still has a replica there would call the node back, even with an empty folder. So it also waits
    /// until no node that answers has such a map.
    ///
    /// The catalog goes on with it if the caller stops waiting. It returns the last map that it has seen.
    pub async fn drain(
        &self,
        nodes: &BTreeSet<Address>,
        progress: impl FnMut(&str),
    ) -> Result<Arc<ClusterMap>, Error> {
        let mut progress = without_repeats(progress);
        let survey = self.survey_from(self.leaders_map().await?).await;
        let mut map = survey.map;
        check_known(&map, nodes)?;
        if let Some(why) = map.lacks_nodes_without(nodes, |other| survey.reports.contains_key(other)) {
            return Err(Error::Invalid(why));
        }
        match self.set_node_state(map.clone(), nodes, NodeState::Draining).await {
            // A node may just have freed some room, or have returned with more.
            Err(Error::Refused(_)) if self.await_sizes(&map).await => {
                self.set_node_state(map.clone(), nodes, NodeState::Draining).await?
            }
            verdict => verdict?,
        }

        let named = Address::name_all(nodes);
        let (mut confirmed, mut free_since) = (false, None);
        loop {
            let survey = self.survey_from(map).await;
            let status = survey.status();
            map = survey.map;
            let members = status.groups().flat_map(|group| &group.members);
            let reported =
                nodes.iter().filter_map(|node| survey.reports.get(node)).map(|it| it.replicas.len());
            let held = members.filter(|member| nodes.contains(&member.node)).count().max(reported.sum());
            let any_that_is =
                |state| nodes.iter().find(|it| map.nodes.get(it).is_some_and(|it| it.state == state));
            let active = any_that_is(NodeState::Active);
            if let Some(node) = active.filter(|_| confirmed) {
                return Err(Error::Invalid(format!("somebody has called off the draining of {node}")));
            }
            confirmed |= active.is_none() && any_that_is(NodeState::Draining).is_some();
            // Either this map is from before the drain, or that was called off before any survey saw it.
            if active.is_some()
                && let Ok(latest) = self.latest_map_within(map.clone(), CATALOG_PATIENCE).await
            {
                (map, confirmed) = (latest, true);
                continue;
            }
            let is_placed = map.placements().any(|(_, it)| {
                it.members.members().map(|member| &member.node).chain(&it.target).any(|it| nodes.contains(it))
            });
            // The map may go on changing, and the others need not keep up with that.
            free_since = (!is_placed).then(|| free_since.unwrap_or(map.version));
            if held == 0 {
                let unaware = match free_since {
                    None => "the catalog".into(),
                    Some(version) => {
                        // A node with no map calls nobody, and may never take one.
                        let behind =
                            survey.reports.iter().filter(|(_, it)| (1..version).contains(&it.map_version));
                        let behind: Vec<_> =
                            behind.map(|(other, _)| other).filter(|it| !nodes.contains(it)).collect();
                        if behind.is_empty() {
                            return Ok(map);
                        }
                        listed(&behind)
                    }
                };
                progress(&format!("no replicas left on {named}; waiting for {unaware} to learn of that"));
                sleep(DRAIN_POLL).await;
                continue;
            }
            let stalled = status.groups().any(|group| !group.serving);
            let remark = match status.shortfall {
                _ if stalled => "; some shards do not serve, see `embedps status`",
                Some(_) => "; some replicas fit nowhere, see `embedps status`",
                None => "",
            };
            progress(&format!("replicas left on {named}: {held}{remark}"));
            sleep(DRAIN_POLL).await;
        }
    }

    /// Waits until the catalog judges by sizes that are newer than this call. Says whether it does, which before level 3 nobody can tell.
    async fn await_sizes(&self, map: &Arc<ClusterMap>) -> bool {
        // The first to arrive may have been on its way already, and a new limit enters the map a period after it is heard.
        const ANNOUNCEMENTS: usize = 3;
        let deadline = Instant::now() + CATALOG_PATIENCE;
        for _ in 0..ANNOUNCEMENTS {
            let since = Instant::now();
            loop {
                sleep(DRAIN_POLL).await;
                let (waited, reports) = (since.elapsed(), self.survey_from(map.clone()).await.reports);
                let heard = reports.values().map(|it| &it.heard).find(|it| !it.is_empty());
                let Some(heard) = heard.filter(|_| Instant::now() < deadline) else { return false };
                if reports.keys().filter_map(|node| heard.get(node)).all(|age| *age < waited) {
                    break;
                }
            }
        }
        true
    }

    /// Lets draining or drained nodes take their share again.
    pub async fn undo_drain(&self, nodes: &BTreeSet<Address>) -> Result<(), Error> {
        let map = self.leaders_map().await?;
        check_known(&map, nodes)?;
        self.set_node_state(map, nodes, NodeState::Active).await
    }

    /// Pauses or resumes repairs, or changes the grace period. Returns both as they then are.
    pub async fn set_repairs(
        &self,
        paused: Option<bool>,
        grace: Option<Duration>,
    ) -> Result<(bool, Duration), Error> {
        let mut map = self.leaders_map().await?;
        if paused.is_some() || grace.is_some() {
            self.ask_catalog(map, Op::SetRepairs { paused, grace }, Instant::now() + CATALOG_PATIENCE)
                .await?;
            map = self.leaders_map().await?;
        }
        Ok((map.repairs_paused, map.settings.grace))
    }

    /// Bounds what the tables under the prefix may reserve, or lifts that bound.
    pub async fn set_quota(&self, prefix: Prefix, max_bytes: Option<u64>) -> Result<(), Error> {
        let op = Op::SetQuota { prefix, max_bytes };
        self.ask_catalog(self.any_map().await?, op, Instant::now() + CATALOG_PATIENCE).await.map(drop)
    }

    /// Each prefix that has a quota, with the bytes that its tables reserve, and those that they may.
    pub async fn quotas(&self) -> Result<Vec<(Prefix, u64, u64)>, Error> {
        let map = self.latest_map().await?;
        let reserved_bytes = |prefix: &Prefix| prefix.reserved(&map.tables, &map.table_price(0)).bytes;
        Ok(map
            .quotas
            .iter()
            .map(|(prefix, max_bytes)| (prefix.clone(), reserved_bytes(prefix), *max_bytes))
            .collect())
    }

    async fn set_node_state(
        &self,
        map: Arc<ClusterMap>,
        nodes: &BTreeSet<Address>,
        state: NodeState,
    ) -> Result<(), Error> {
        let op = Op::SetNodeState { nodes: nodes.iter().cloned().collect(), state };
        self.ask_catalog(map, op, Instant::now() + CATALOG_PATIENCE).await.map(drop)
    }

    /// For orders that a regrowing catalog may need. It withholds its latest map while a minority holds a change of tables.
    async fn leaders_map(&self) -> Result<Arc<ClusterMap>, Error> {
        let op = Op::Map { have: 0, claims: Default::default() };
        whole_map(self.ask_catalog(self.any_map().await?, op, Instant::now() + CATALOG_PATIENCE).await?)
    }

    /// One that holds every change made before the call.
    pub async fn latest_map(&self) -> Result<Arc<ClusterMap>, Error> {
        self.latest_map_within(self.any_map().await?, CATALOG_PATIENCE).await
    }

    /// Likewise, through the nodes that a worker knows. The given addresses may be long gone.
    pub async fn latest_map_behind(
        &self,
        known: &WorkerMap,
        patience: Duration,
    ) -> Result<Arc<ClusterMap>, Error> {
        self.latest_map_within(self.map_behind(known, patience).await?, patience).await
    }

    /// Does nothing unless the table still has this version.
    pub async fn set_rate_of_version(
        &self,
        map: Arc<ClusterMap>,
        table: &Table,
        rate: Rate,
    ) -> Result<(), Error> {
        let op = Op::SetRate { id: table.id, version: table.version, rate };
        self.ask_catalog(map, op, Instant::now() + CATALOG_PATIENCE).await.map(drop)
    }

    pub(crate) async fn latest_map_within(
        &self,
        known: Arc<ClusterMap>,
        patience: Duration,
    ) -> Result<Arc<ClusterMap>, Error> {
        whole_map(self.ask_catalog(known, Op::LatestMap { have: 0 }, Instant::now() + patience).await?)
    }

    /// Asks only a node that has just answered as the leader or for it, so that no copy of a change lies in wait at a paused one.
    pub(crate) async fn ask_catalog(
        &self,
        mut map: Arc<ClusterMap>,
        op: Op,
        deadline: Instant,
    ) -> Result<Answer, Error> {
        const NO_LEADER: &str = "it has no leader; `embedps status` says what is missing";
        let end = deadline.max(Instant::now() + MIN_PATIENCE);
        loop {
            let why = match timeout_at(end, self.catalog_leader(&mut map)).await {
                Ok(Some(node)) => {
                    let timeout = end.saturating_duration_since(Instant::now()).clamp(MIN_PATIENCE, SLOW);
                    match self.ask_leader_at(&node, map.cluster, &op, timeout).await {
                        Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                        Ok(Ok(answer)) => return Ok(answer),
                        other => excuse(&node, other),
                    }
                }
                Ok(None) | Err(_) => NO_LEADER.into(),
            };
            if Instant::now() + RETRY_PAUSE >= deadline {
                return Err(Error::TimedOut { what: "the catalog", why });
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The node may be a follower that has passed a request on, since the leader is out of this caller's reach.
    async fn ask_leader_at(&self, node: &Address, cluster: ClusterId, op: &Op, timeout: Duration) -> Reply {
        let reply = self.links.ask(node, Some(cluster), op.clone(), timeout).await;
        if !matches!(reply, Ok(Err(Decline::NotLeader))) || op.relayable_to().is_none() {
            return reply;
        }
        let latest = self.links.ask_through(node, cluster, Op::LatestMap { have: 0 }, timeout).await?;
        let Ok(Answer::Map(MapUpdate::Whole(map))) = latest else { return reply };
        self.links.ask_through(node, cluster, Question::fenced(op.clone(), map.version), timeout).await
    }

    /// A survey works however old the map is, and through a `recover`. But it waits for every node that hangs, so the
    /// map's voters are asked meanwhile for what only a leader answers.
    async fn catalog_leader(&self, map: &mut Arc<ClusterMap>) -> Option<Address> {
        let mut caller = Caller::new(self, routes(map).ok()?, ShardId::CATALOG, SLOW);
        let probe = Op::LatestMap { have: map.version };
        let surveying = async {
            // Mostly the leader has answered by then.
            sleep(RETRY_PAUSE).await;
            self.survey_from(map.clone()).await
        };
        tokio::select! {
            Ok(()) = caller.insist(probe, |answer| matches!(answer, Answer::Map(_)).then_some(())) => caller.voter(),
            survey = surveying => {
                let leader = survey.status().catalog.leader;
                *map = survey.map;
                leader
            }
        }
    }
}

fn whole_map(answer: Answer) -> Result<Arc<ClusterMap>, Error> {
    match answer {
        Answer::Map(MapUpdate::Whole(map)) => Ok(map),
        _ => Err(Error::Invalid("the catalog answered with something else than its map".into())),
    }
}

fn check_known(map: &ClusterMap, nodes: &BTreeSet<Address>) -> Result<(), Error> {
    let Some(node) = nodes.iter().find(|node| !map.nodes.contains_key(node)) else { return Ok(()) };
    let nodes: Vec<_> = map.nodes.keys().collect();
    Err(Error::Invalid(format!("the cluster has no node {node}; its nodes are {}", listed(&nodes))))
}
