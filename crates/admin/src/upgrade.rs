//! `embedps upgrade`: which level the cluster could have, and how it gets there.
//!
//! Every node first raises its folder's floor, and only then does the catalog raise the level. So the level never rises while a
//! node that counts could still go back to the old program. Each step may be repeated.

use std::fmt;

use embedps_protocol::{Address, Answer, ClusterId, ClusterMap, Level, Levels, Op};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::ask::{SLOW, excuse};
use crate::catalog::CATALOG_PATIENCE;
use crate::patience::RETRY_PAUSE;
use crate::words::listed;
use crate::{Admin, Error, PARALLEL_REQUESTS, Reports};

/// How far an upgrade is.
#[derive(Clone, Debug, Serialize)]
pub struct Upgrade {
    /// The active one.
    pub level: Level,
    /// The higher one that all nodes speak, if there is one.
    pub ready_for: Option<Level>,
    /// Those that answer, and the silent ones that have not been given up for dead.
    pub nodes: Vec<UpgradeNode>,
}

/// What is unknown of a silent node is `None`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct UpgradeNode {
    pub address: Address,
    pub version: Option<String>,
    pub levels: Option<Levels>,
    pub floor: Option<Level>,
}

/// The map may lag, as after a `recover`.
pub(crate) fn active_level(map: &ClusterMap, reports: &Reports) -> Level {
    reports.values().map(|report| report.folder_levels.active).fold(map.level, Level::max)
}

impl Upgrade {
    /// Judges what the nodes have said.
    pub fn assess(map: &ClusterMap, reports: &Reports) -> Self {
        let counted =
            map.nodes.iter().filter(|(node, info)| !info.is_given_up() || reports.contains_key(node));
        let describe = |(address, _): (&Address, _)| {
            let report = reports.get(address);
            UpgradeNode {
                address: address.clone(),
                version: report.map(|it| it.activity.version.clone()),
                levels: report.map(|it| it.levels),
                floor: report.map(|it| it.folder_levels.floor),
            }
        };
        let (level, nodes) = (active_level(map, reports), Vec::from_iter(counted.map(describe)));
        let common = nodes.iter().map(|node| Some(node.levels?.newest)).min().flatten();
        Self { level, ready_for: common.filter(|common| *common > level), nodes }
    }

    /// The warning, if only the last step is left. It is easy to forget, and some fixes wait for it.
    pub(crate) fn reminder(&self) -> Option<String> {
        Some(format!(
            "Every node speaks level {}, and the cluster is still at level {}, without some fixes and features. Once you will not \
             go back to the old release, run `embedps upgrade finalize`",
            self.ready_for?, self.level
        ))
    }

    /// What keeps an upgrade that has begun from being finalized.
    fn obstacle(&self) -> Option<String> {
        let silent = self.nodes_that(|node| node.levels.is_none());
        let old = self.nodes_that(|node| node.levels.is_some_and(|it| it.newest <= self.level));
        if !silent.is_empty() {
            Some(format!(
                "there is no answer from {}; start those nodes, or wait until they are given up",
                listed(&silent)
            ))
        } else if !old.is_empty() && old.len() < self.nodes.len() {
            Some(format!(
                "the old release still runs on {}; restart those nodes with the new one",
                listed(&old)
            ))
        } else {
            None
        }
    }

    fn nodes_that(&self, test: impl Fn(&UpgradeNode) -> bool) -> Vec<&Address> {
        self.nodes.iter().filter(|node| test(node)).map(|node| &node.address).collect()
    }
}

impl fmt::Display for Upgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "The cluster is at level {}.", self.level)?;
        let mut releases =
            Vec::from_iter(self.nodes.iter().filter_map(|it| it.version.as_ref().zip(it.levels)));
        releases.sort_by_key(|(version, levels)| (levels.newest, *version));
        for alike in releases.chunk_by(PartialEq::eq) {
            let (version, levels) = alike[0];
            writeln!(
                f,
                "{} of {} nodes run release {version}, which speaks level {levels}.",
                alike.len(),
                self.nodes.len()
            )?;
        }
        let is_begun = self.nodes.iter().any(|node| node.floor > Some(self.level));
        match (self.obstacle(), self.ready_for) {
            (Some(obstacle), _) if is_begun => writeln!(
                f,
                "`embedps upgrade finalize` has begun, so there is no way back. It cannot end yet: {obstacle}."
            ),
            (Some(obstacle), _) => writeln!(f, "The level cannot be raised yet: {obstacle}."),
            (None, Some(_)) if is_begun => {
                writeln!(f, "`embedps upgrade finalize` was interrupted; run it again.")
            }
            (None, Some(next)) => writeln!(
                f,
                "`embedps upgrade finalize` raises it to {next}. After that there is no way back."
            ),
            (None, None) => writeln!(f, "There is nothing to finalize."),
        }
    }
}

impl Admin {
    /// Asks every node.
    pub async fn upgrade_status(&self) -> Result<Upgrade, Error> {
        let survey = self.survey().await?;
        Ok(Upgrade::assess(&survey.map, &survey.reports))
    }

    /// Raises the level to the newest that all nodes speak, and returns it.
    pub async fn finalize_upgrade(&self) -> Result<Level, Error> {
        // A floor ends its node's way back, so none is raised unless the catalog works.
        let survey = self.survey_from(self.latest_map().await?).await;
        let upgrade = Upgrade::assess(&survey.map, &survey.reports);
        if let Some(obstacle) = upgrade.obstacle() {
            return Err(Error::Invalid(format!("nothing was changed: {obstacle}")));
        }
        let Some(level) = upgrade.ready_for else { return Ok(upgrade.level) };
        let nodes = Vec::from_iter(upgrade.nodes.into_iter().map(|node| node.address));
        let raising = stream::iter(&nodes).map(|node| self.raise_floor(survey.map.cluster, node, level));
        raising.buffer_unordered(PARALLEL_REQUESTS).try_collect::<()>().await?;
        self.ask_catalog(survey.map, Op::RaiseLevel { level, nodes }, Instant::now() + CATALOG_PATIENCE)
            .await?;
        Ok(level)
    }

    async fn raise_floor(&self, cluster: ClusterId, node: &Address, level: Level) -> Result<(), Error> {
        let deadline = Instant::now() + CATALOG_PATIENCE;
        loop {
            match self.links.ask(node, Some(cluster), Op::RaiseFloor(level), SLOW).await {
                Ok(Ok(Answer::Done)) => return Ok(()),
                Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                _ if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                other => return Err(Error::TimedOut { what: "a node's disk", why: excuse(node, other) }),
            }
        }
    }
}
