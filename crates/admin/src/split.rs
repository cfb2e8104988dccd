//! Asks the catalog for more shards, and tells how far it is. The cluster does the work, whether or not anybody waits.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::Duration;

use embedps_protocol::{
    ClusterMap, Durability, HashRange, NodeReport, Op, Ranges, Relic, ReplicaReport, ShardId, Tenancy,
};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::catalog::CATALOG_PATIENCE;
use crate::group::Group;
use crate::words::{listed, without_repeats};
use crate::{Admin, Error, GroupStatus, Reports};

const POLL: Duration = Duration::from_millis(250);

/// The splits that are wanted or under way.
#[derive(Clone, Debug, Serialize)]
pub struct SplitStatus {
    /// It is 0 while they are being cancelled.
    pub wanted_shards: u32,
    /// Why no further one can begin.
    pub held_up: Option<String>,
    /// The new shards that own nothing yet.
    pub children: Vec<ChildStatus>,
}

/// A new shard that is being filled. Whatever happens to it, no row is at risk.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ChildStatus {
    #[serde(flatten)]
    pub group: GroupStatus,
    pub parent: u32,
    /// From 0 to 1: how many of its rows it has.
    pub progress: f64,
    /// Whether it is to be given up.
    pub called_off: bool,
}

/// The map's ranges, with the splits that a parent's log has decided and the catalog has yet to record.
pub(crate) fn decided_ranges(map: &ClusterMap, groups: &BTreeMap<ShardId, Group>) -> Ranges {
    let tenancy = |shard| groups.get(&shard)?.foremost()?.tenancy;
    let decided = map.ranges.pending().filter(|(child, parent, _)| {
        tenancy(*parent).is_some_and(|it| it.ceded_to(*child).is_some())
            || tenancy(*child).and_then(Tenancy::range).is_some()
    });
    decided.fold(map.ranges.clone(), |ranges, (child, ..)| ranges.with_opened(child).unwrap_or(ranges))
}

/// In memory mode: whether a node is still replacing a checkpoint from before its shard opened.
fn awaits_checkpoints(map: &ClusterMap, reports: &Reports) -> bool {
    let is_first = |report: &NodeReport, relic: &Relic| {
        matches!(relic.tenancy, Some(Tenancy::Filling { .. }))
            && report.replicas.iter().any(|it| it.shard == relic.shard)
    };
    map.settings.durability == Durability::Memory
        && reports.values().any(|it| {
            !(it.disk_trouble || it.copy_lacks_room) && it.relics.iter().any(|relic| is_first(it, relic))
        })
}

impl SplitStatus {
    pub(crate) fn of(
        map: &ClusterMap,
        ranges: &Ranges,
        groups: &BTreeMap<ShardId, Group>,
        reports: &Reports,
    ) -> Option<Self> {
        let child = |(child, parent, range): (_, ShardId, HashRange)| {
            let group = GroupStatus::of(&groups[&child], ranges, reports);
            let share = ranges.of(parent).map_or(0.0, |whole| range.width() as f64 / whole.width() as f64);
            let due_rows = groups[&parent].foremost().map_or(0, ReplicaReport::rows) as f64 * share;
            let progress = (group.rows as f64 / due_rows.max(1.0)).min(1.0);
            ChildStatus {
                group,
                parent: parent.0,
                progress,
                called_off: map.splitting.called_off.contains(&child),
            }
        };
        let held_up =
            groups[&ShardId::CATALOG].leader().and_then(|it| reports.get(it)?.split_hold_up.clone());
        let (wanted_shards, children) = (map.splitting.wanted_shards, ranges.pending().map(child).collect());
        (wanted_shards > 0 || map.ranges.pending().next().is_some()).then_some(Self {
            wanted_shards,
            held_up,
            children,
        })
    }
}

impl Display for SplitStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.wanted_shards {
            0 => write!(f, "ending the splits under way")?,
            wanted => write!(f, "splitting into {wanted} shards")?,
        }
        let describe = |ChildStatus { group, parent, progress, called_off }: &ChildStatus| {
            let state = match () {
                () if *called_off => "called off".into(),
                () if !group.healthy => "waits for its replicas".into(),
                // Coarse, so that the command prints few lines.
                () => format!("{:.0}%", (progress * 10.0).floor() * 10.0),
            };
            format!("{} from {parent} ({state})", group.id)
        };
        if !self.children.is_empty() {
            write!(f, "; filling {}", listed(&Vec::from_iter(self.children.iter().map(describe))))?;
        }
        self.held_up.iter().try_for_each(|why| write!(f, "; the next must wait: {why}"))
    }
}

impl Admin {
    /// Has shards split until there are so many, and waits for that however long it takes. Returns how many there are.
    pub async fn split(&self, shards: u32, progress: impl FnMut(&str)) -> Result<u32, Error> {
        let map = self.latest_map().await?;
        let present = map.shard_ids().count() as u32;
        if shards < present {
            return Err(Error::Invalid(format!(
                "the cluster has {present} shards, and shards cannot be merged; for fewer, restore a snapshot into a \
                 new cluster"
            )));
        }
        match self.want_shards(if shards == present { 0 } else { shards }, progress).await? {
            (reached, Some(why)) if reached < shards => Err(Error::Invalid(format!(
                "the split has stopped at {reached} shards, since the cluster has grown or lost nodes meanwhile; {why}"
            ))),
            (reached, None) if reached < shards => {
                Err(Error::Invalid(format!("somebody has cancelled the split, at {reached} shards")))
            }
            (reached, _) => Ok(reached),
        }
    }

    /// Gives up the splits that are not decided yet, waits for that, and returns how many shards there are.
    pub async fn cancel_split(&self, progress: impl FnMut(&str)) -> Result<u32, Error> {
        Ok(self.want_shards(0, progress).await?.0)
    }

    /// Returns how many there are in the end, and why the catalog has stopped the split, if it has.
    async fn want_shards(
        &self,
        shards: u32,
        progress: impl FnMut(&str),
    ) -> Result<(u32, Option<String>), Error> {
        let (mut map, mut progress) = (self.any_map().await?, without_repeats(progress));
        let asked =
            self.ask_catalog(map.clone(), Op::SetShards { shards }, Instant::now() + CATALOG_PATIENCE).await;
        let refusal = match asked {
            Err(refusal @ Error::Refused(_)) => Some(refusal),
            other => other.map(|_| None)?,
        };
        map = self.latest_map_within(map, CATALOG_PATIENCE).await?;
        // A repeated request is refused if the first has been carried out meanwhile.
        if let Some(refusal) = refusal.filter(|_| map.shard_ids().count() != shards as usize) {
            return Err(refusal);
        }
        loop {
            let survey = self.survey_from(map).await;
            let status = survey.status();
            let work = match &status.split {
                Some(split) => split.to_string(),
                None if status.healthy && awaits_checkpoints(&survey.map, &survey.reports) => {
                    "writing the new ones' checkpoints".into()
                }
                None => {
                    let stop = survey.reports.values().find_map(|it| it.split_hold_up.clone());
                    return Ok((status.shards.len() as u32, stop));
                }
            };
            let remark =
                if status.healthy { "" } else { "; the cluster is not healthy, see `embedps status`" };
            progress(&format!("{} shards; {work}{remark}", status.shards.len()));
            map = survey.map;
            sleep(POLL).await;
        }
    }
}
