//! Files that nodes have set aside: the alarm in `status`, and `embedps purge`, which ends it.
//!
//! A purge names the very files that the operator has seen, so it takes nothing that was set aside meanwhile. It leaves those
//! of a group that lacks a replica, since `recover` may yet need them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use bytesize::ByteSize;
use embedps_protocol::disk::AsideId;
use embedps_protocol::{Address, Answer, ClusterId, ClusterMap, Doubt, Level, Op, ShardId};
use serde::{Serialize, Serializer};

use crate::group::{groups, sorted};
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
    #[serde(skip)]
    id: AsideId,
}

fn shard_if_any<S: Serializer>(shard: &Option<ShardId>, to: S) -> Result<S::Ok, S::Error> {
    match shard {
        Some(shard) => crate::words::number_or_name(shard, to),
        None => to.serialize_none(),
    }
}

pub(crate) fn set_aside(reports: &Reports) -> Vec<SetAsideStatus> {
    let all = reports.iter().flat_map(|(node, report)| {
        report.set_aside.iter().map(|it| SetAsideStatus {
            node: node.clone(),
            shard: it.shard,
            doubt: it.doubt,
            bytes: it.bytes,
            id: it.id,
        })
    });
    all.collect()
}

fn reason(doubt: Doubt) -> &'static str {
    match doubt {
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
pub(crate) fn alarms(reports: &Reports) -> Vec<String> {
    let all = set_aside(reports);
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    all.iter().for_each(|it| alike.entry(it.doubt).or_default().push(it));
    let alarms = alike.into_iter().map(|(doubt, files)| {
        let nodes = sorted(files.iter().map(|it| &it.node));
        let shards = Vec::from_iter(BTreeSet::from_iter(files.iter().filter_map(|it| it.shard)));
        let what = if shards.is_empty() { "a log".into() } else { format!("a replica of {}", group_names(&shards)) };
        format!(
            "{}: {what} is SET ASIDE, because {}. It may hold pushes that the cluster has lost. See docs/operations.md, \
             and run `embedps purge` once you can do without it",
            listed(&nodes),
            reason(doubt)
        )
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
        let groups = groups(map, reports);
        // A log has entries of every shard, and an abandoned child has rows of whichever owns its range now.
        let is_needless = |it: &SetAsideStatus| match it.shard.and_then(|shard| groups.get(&shard)) {
            Some(group) => group.is_healthy(),
            None => groups.values().all(|group| group.is_healthy()),
        };
        let named = set_aside(reports).into_iter().filter(|it| {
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
                [it.node.to_string(), shard, size, reason(it.doubt).into()]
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

    /// It may be repeated.
    pub async fn purge(&self, purge: &Purge) -> Result<(), Error> {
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
        Ok(())
    }
}
