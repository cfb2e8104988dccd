//! Files that nodes have set aside: the alarm in `status`, and `embedps purge`, which ends it.
//!
//! A purge names the very files that the operator has seen, so it takes nothing that was set aside meanwhile. It leaves those
//! that `recover` may yet need, and judges that again just before it deletes any.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::sync::Arc;

use bytesize::ByteSize;
use embedps_protocol::disk::AsideId;
use embedps_protocol::{Address, Answer, ClusterId, ClusterMap, Doubt, History, Level, Op, Relic, ShardId};
use serde::{Serialize, Serializer};

use crate::group::{Group, groups, heirs, sorted};
use crate::ownership::settle;
use crate::words::{columns, group_names, listed};
use crate::{Admin, Error, Reports};

/// The files of one replica, or one damaged log.
#[derive(Clone, Debug, Serialize)]
pub struct SetAsideStatus {
    /// Where they are.
    pub node: Address,
    /// `None` for a log, which all shards of the node have shared.
    #[serde(serialize_with = "shard_if_any")]
    pub shard: Option<ShardId>,
    /// Why they are kept.
    pub doubt: Doubt,
    /// Their size, if the node knows it.
    pub bytes: Option<u64>,
    /// Whether they are of a shard that the map has lost, and that `recover` would take back.
    pub owns_rows: bool,
    /// The shards that have been split off since, and whose rows they have too.
    pub heirs: Vec<ShardId>,
    /// Whether they may show a loss of which no `recover` has told the operator.
    pub is_unexplained: bool,
    #[serde(skip)]
    id: AsideId,
}

fn shard_if_any<S: Serializer>(shard: &Option<ShardId>, to: S) -> Result<S::Ok, S::Error> {
    match shard {
        Some(shard) => crate::words::number_or_name(shard, to),
        None => to.serialize_none(),
    }
}

pub(crate) fn set_aside(map: &ClusterMap, reports: &Reports) -> Vec<SetAsideStatus> {
    let settled = LazyCell::new(|| settle(map, reports));
    let owns_rows = |shard| map.ranges.of(shard).is_none() && settled.ranges.of(shard).is_some();
    let all = reports.iter().flat_map(|(node, report)| {
        report.set_aside.iter().map(|it| {
            // A replica's own checkpoint is reported too.
            let is_vacant = !report.replicas.iter().any(|own| Some(own.shard) == it.shard && own.whole);
            let is_meant =
                |relic: &&Relic| Some(relic.shard) == it.shard && (relic.is_set_aside || is_vacant);
            let relics = || report.relics.iter().filter(is_meant);
            let heirs = relics().flat_map(|relic| heirs(map, relic.shard, relic.tenancy));
            let is_given_up = relics().next().is_some() && relics().all(|it| is_given_up(map, it));
            SetAsideStatus {
                node: node.clone(),
                shard: it.shard,
                doubt: it.doubt,
                bytes: it.bytes,
                owns_rows: it.shard.is_some_and(owns_rows),
                heirs: BTreeSet::from_iter(heirs).into_iter().collect(),
                // The members halt if they lack a push of a damaged log, and only `recover` abandons a child that has rows.
                is_unexplained: matches!(it.doubt, Doubt::Unconfirmed | Doubt::Unreadable) && !is_given_up,
                id: it.id,
            }
        })
    });
    all.collect()
}

/// Whether `recover` has since restarted a group whose rows these are, and so has said what that may lose.
fn is_given_up(map: &ClusterMap, relic: &Relic) -> bool {
    let has_gone_on =
        |shard| map.placement(shard).is_some_and(|it| it.members.history.replaces(relic.history.id));
    let is_restarted = |heir| {
        map.placement(heir)
            .is_some_and(|it| History::has_begun_between(relic.position.index, it.members.index))
    };
    has_gone_on(relic.shard) || heirs(map, relic.shard, relic.tenancy).any(is_restarted)
}

fn reason(files: &SetAsideStatus) -> &'static str {
    match files.doubt {
        _ if files.owns_rows => "the map has lost its split, and no other shard has its rows",
        Doubt::Unconfirmed => "the members have not confirmed that they hold its pushes",
        Doubt::Unreadable => "the disk gives errors for it, or it is damaged",
        Doubt::DamagedLog => "it failed its checks",
        Doubt::AbandonedChild => "its split was given up, and the old shard may lack its rows",
    }
}

/// The nodes that have set files aside, and cannot say which before level 3.
fn nodes_without_details(reports: &Reports) -> Vec<&Address> {
    reports
        .iter()
        .filter(|(_, it)| it.has_set_aside && it.set_aside.is_empty())
        .map(|(node, _)| node)
        .collect()
}

/// One for each reason, however many nodes it holds for.
pub(crate) fn alarms(map: &ClusterMap, reports: &Reports) -> Vec<String> {
    let all = set_aside(map, reports);
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    all.iter().for_each(|it| alike.entry((it.owns_rows, reason(it))).or_default().push(it));
    let alarms = alike.into_iter().map(|((owns_rows, reason), files)| {
        let nodes = sorted(files.iter().map(|it| &it.node));
        let shards = Vec::from_iter(BTreeSet::from_iter(files.iter().filter_map(|it| it.shard)));
        let what = if shards.is_empty() { "a log".into() } else { format!("a replica of {}", group_names(&shards)) };
        let heirs = Vec::from_iter(BTreeSet::from_iter(files.iter().flat_map(|it| &it.heirs).copied()));
        let remark = match heirs.is_empty() {
            true => String::new(),
            false => format!(" It also has the rows of {}, from before a split.", group_names(&heirs)),
        };
        let advice = match owns_rows {
            true => "Run `embedps recover`, which takes it back",
            false => {
                "It may hold pushes that the cluster has lost. See docs/operations.md, and run `embedps purge` once you \
                 can do without it"
            }
        };
        format!("{}: {what} is SET ASIDE, because {reason}.{remark} {advice}", listed(&nodes))
    });
    let early = Some(nodes_without_details(reports)).filter(|it| !it.is_empty()).map(|nodes| {
        format!(
            "{}: files are SET ASIDE, which may hold pushes that the cluster has lost. After `embedps upgrade finalize`, \
             `embedps purge` lists them",
            listed(&nodes)
        )
    });
    alarms.chain(early).collect()
}

/// Which files to delete. An empty list stands for all.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs)]
pub struct PurgeOptions {
    pub nodes: Vec<Address>,
    pub shards: Vec<ShardId>,
    /// Also those of groups that are not healthy.
    pub force: bool,
}

/// What `embedps purge` is about to do.
#[derive(Clone, Debug)]
pub struct Purge {
    cluster: ClusterId,
    /// What it deletes.
    pub files: Vec<SetAsideStatus>,
    /// What it leaves, because `recover` may need it.
    pub spared: Vec<SetAsideStatus>,
    /// The nodes that may have more, and do not answer.
    pub silent: Vec<Address>,
}

impl Purge {
    /// Decides by what the nodes report.
    pub fn draw(map: &ClusterMap, reports: &Reports, options: &PurgeOptions) -> Result<Self, Error> {
        if let Some(node) = options.nodes.iter().find(|it| !reports.contains_key(*it)) {
            return Err(Error::Invalid(format!(
                "{node} is no node that answers; `embedps status` lists them"
            )));
        }
        if let Some(shard) =
            options.shards.iter().find(|it| **it != ShardId::CATALOG && it.0 as usize >= map.shards.len())
        {
            return Err(Error::Invalid(format!(
                "the cluster has no shard {shard}; `embedps status` lists them"
            )));
        }
        if !nodes_without_details(reports).is_empty()
            && let Answer::Refused(refusal) = Level::THIRD.refuse("the cluster is not there yet")
        {
            return Err(refusal.into());
        }
        let is_named = |node: &Address| options.nodes.is_empty() || options.nodes.contains(node);
        let settled = settle(map, reports);
        let groups = groups(&settled, reports);
        let is_sound = |group: &Group| {
            group.is_healthy()
                && settled.ranges == map.ranges
                && group.voters().all(|(_, replica)| replica.lost_tables.is_empty())
        };
        // A log has entries of every shard, and an abandoned child has rows of whichever owns its range now.
        let is_needless = |it: &SetAsideStatus| match it.shard.and_then(|shard| groups.get(&shard)) {
            Some(group) => {
                is_sound(group) && it.heirs.iter().filter_map(|heir| groups.get(heir)).all(is_sound)
            }
            None => groups.values().all(is_sound),
        };
        let named = set_aside(map, reports).into_iter().filter(|it| {
            is_named(&it.node)
                && (options.shards.is_empty() || it.shard.is_some_and(|it| options.shards.contains(&it)))
        });
        let (files, spared) = named.partition(|it| options.force || is_needless(it));
        let silent =
            map.nodes.keys().filter(|it| is_named(it) && !reports.contains_key(*it)).cloned().collect();
        Ok(Self { cluster: map.cluster, files, spared, silent })
    }
}

impl Display for Purge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = |files: &[SetAsideStatus]| {
            let lines = files.iter().map(|it| {
                let shard = it.shard.map_or("(log)".into(), |it| it.to_string());
                let size = it.bytes.map_or("-".into(), |it| ByteSize(it).to_string());
                [it.node.to_string(), shard, size, reason(it).into()]
            });
            columns(["NODE", "SHARD", "SIZE", "KEPT BECAUSE"], lines)
        };
        if !self.files.is_empty() {
            write!(
                f,
                "This deletes the files below, with any pushes that only they hold.\n\n{}\n",
                table(&self.files)
            )?;
        }
        if !self.spared.is_empty() {
            write!(
                f,
                "These stay, since their shards are not healthy, and `recover` may need them.\n\n{}\n",
                table(&self.spared)
            )?;
        }
        if self.files.is_empty() && self.spared.is_empty() {
            writeln!(f, "Nothing is set aside.")?;
        }
        if !self.silent.is_empty() {
            writeln!(f, "There is no answer from {}, which may have more.", listed(&self.silent))?;
        }
        Ok(())
    }
}

impl Admin {
    /// Asks every node what it has set aside. It changes nothing.
    pub async fn plan_purge(&self, options: &PurgeOptions) -> Result<Purge, Error> {
        let survey = self.survey().await?;
        Purge::draw(&survey.map, &survey.reports, options)
    }

    /// Deletes the files of the plan that a new one would delete too, and returns what it has done. It may be repeated.
    pub async fn purge(&self, plan: &Purge, options: &PurgeOptions) -> Result<Purge, Error> {
        let mut purge = self.plan_purge(options).await?;
        let is_among = |all: &[SetAsideStatus], it: &SetAsideStatus| {
            all.iter().any(|other| (&other.node, other.id) == (&it.node, it.id))
        };
        purge.files.retain(|it| is_among(&plan.files, it));
        if let Some(files) = plan.files.iter().find(|it| purge.silent.contains(&it.node)) {
            return Err(Error::Invalid(format!(
                "nothing was deleted, since {} no longer answers",
                files.node
            )));
        }
        for files in purge.files.chunk_by(|a, b| a.node == b.node) {
            let (node, op) = (&files[0].node, Op::Purge(files.iter().map(|it| it.id).collect()));
            match self
                .links
                .ask(node, Some(purge.cluster), op, crate::ask::SLOW)
                .await
                .map_err(|source| Error::Link { node: node.clone(), source })?
            {
                Ok(Answer::Done) => {}
                Ok(Answer::Refused(refusal)) => return Err(refusal.into()),
                other => {
                    return Err(Error::Invalid(format!("{node} has deleted nothing ({other:?}); try again")));
                }
            }
        }
        Ok(purge)
    }

    /// Fails if any of the nodes has files set aside, which would go with its disk. Returns those that do not answer.
    pub async fn check_nothing_set_aside(
        &self,
        map: Arc<ClusterMap>,
        nodes: &BTreeSet<Address>,
    ) -> Result<BTreeSet<Address>, Error> {
        let reports = self.survey_from(map).await.reports;
        match Vec::from_iter(nodes.iter().filter(|it| reports.get(*it).is_some_and(|it| it.has_set_aside))) {
            keepers if keepers.is_empty() => {
                Ok(nodes.iter().filter(|it| !reports.contains_key(*it)).cloned().collect())
            }
            keepers => Err(Error::Invalid(format!(
                "no replicas are left, but files are SET ASIDE on {}, which may hold pushes that the cluster has lost. Keep \
                 that disk until `embedps purge` has deleted them",
                listed(&keepers)
            ))),
        }
    }
}
