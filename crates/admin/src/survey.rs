//! Finds the newest map that any node holds, and has every node in it report on itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use embedps_net::Callee;
use embedps_protocol::peer::{ANNOUNCE_PERIOD, announce_stretch};
use embedps_protocol::{
    Address, Answer, ClusterId, ClusterMap, Decline, Holder, MapUpdate, NodeReport, Op, ShardId, WorkerMap,
};
use futures_util::future::{join, join_all, select_ok};
use futures_util::stream::{self, StreamExt};
use tokio::time::{Instant, sleep};

use crate::ask::{SLOW, excuse};
use crate::group::groups;
use crate::patience::RETRY_PAUSE;
use crate::reports::{Silence, Silences};
use crate::{Admin, Error, Io, RecoveryPlan, Reports, Status};

/// Nodes that are asked at once. Even a dead zone of a thousand nodes then costs a few timeouts.
const PARALLEL_NODES: usize = 256;
/// A map may take megabytes, and one is enough.
const MAPS_AT_ONCE: usize = 6;
/// A lead changes hands within this time, even among busy nodes.
const HANDOVER_TIME: Duration = Duration::from_millis(500);

/// The cluster as its nodes see it.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Survey {
    pub map: Arc<ClusterMap>,
    pub reports: Reports,
    pub(crate) silences: Silences,
}

/// The nodes that `recover` must hear though the newest map may lack them. A catalog forgets the nodes that stay away. They may
/// return with the last copy of a shard, or after a rollback with another line of maps.
#[derive(Default)]
struct Rivals {
    nodes: BTreeSet<Address>,
    /// The nodes whose maps have been fetched.
    followed: BTreeSet<Address>,
}

impl Rivals {
    /// Adds the former nodes, those that have halted a group, and those of the maps of other lines.
    async fn follow(&mut self, io: &impl Io, map: &ClusterMap, reports: &Reports) {
        self.nodes.extend(map.tombstones.nodes.iter().cloned());
        for loss in reports.values().flat_map(|it| &it.replicas).flat_map(|it| &it.halted) {
            if let Holder::Node(node) = &loss.holder {
                self.nodes.insert(node.clone());
            }
        }
        for node in RecoveryPlan::holders_of_other_maps(map, reports) {
            if self.followed.insert(node.clone())
                && let Ok(other) = map_of(io, node, Callee::Member(Some(map.cluster))).await
            {
                self.nodes.extend(other.nodes.keys().cloned());
            }
        }
    }
}

impl Survey {
    /// As [`Admin::survey`]. The `question` is one for a report.
    pub(crate) async fn take(io: &impl Io, question: Op) -> Result<Self, Error> {
        let map = io.first_map().await?;
        // Side by side, so that a node that hangs is waited for only once.
        let (agreement, survey) =
            join(io.check_seeds(map.cluster), Self::gather(io, map, question, io.seeds())).await;
        agreement.map(|()| survey)
    }

    /// As [`Admin::survey_from`].
    pub(crate) async fn take_from(io: &impl Io, map: Arc<ClusterMap>, question: Op) -> Survey {
        let seeds = if question == Op::InspectAncestry { io.seeds() } else { &[] };
        Self::gather(io, map, question, seeds).await
    }

    /// The first map may be that of a node which was long away, and lack all that run. So any of the `seeds` may have a newer one.
    pub(crate) async fn gather(
        io: &impl Io,
        mut map: Arc<ClusterMap>,
        question: Op,
        mut seeds: &[Address],
    ) -> Survey {
        let (mut reports, mut silences) = (Reports::new(), Silences::new());
        let (mut asked, mut rivals) = (BTreeSet::new(), Rivals::default());
        loop {
            // A group may have members that the catalog has not heard of.
            let replicas = reports.values().flat_map(|report| &report.replicas);
            let reported = replicas.flat_map(|replica| replica.members.members().chain(&replica.awaited));
            let members = map.placements().flat_map(|(_, placement)| placement.members.members());
            let nodes = members.chain(reported).map(|member| &member.node).chain(map.nodes.keys());
            let new: Vec<Address> =
                nodes.chain(&rivals.nodes).filter(|&node| asked.insert(node.clone())).cloned().collect();
            if new.is_empty() {
                return Survey { map, reports, silences };
            }
            let answers = stream::iter(new).map(|node| inspect(io, node, map.cluster, question.clone()));
            let unlisted = std::mem::take(&mut seeds).iter().filter(|it| !asked.contains(*it));
            let (answers, of_seeds): (Vec<_>, _) =
                join(answers.buffer_unordered(PARALLEL_NODES).collect(), inspect_seeds(io, unlisted)).await;
            let least_version = if question == Op::InspectAncestry { 1 } else { map.version + 1 };
            rivals.nodes.extend(
                of_seeds.into_iter().filter(|it| it.map_version >= least_version).map(|it| it.address),
            );
            for (node, answer) in answers {
                match answer {
                    Ok(report) => _ = reports.insert(node, report),
                    Err(silence) => _ = silences.insert(node, silence),
                }
            }

            // After a rollback two maps can have one version. Every survey must take the same, whoever answers first.
            let rank = |report: &NodeReport| (report.map_version, report.map_claim.position);
            if let Some((node, report)) = reports.iter().max_by_key(|(_, report)| rank(report))
                && rank(report) > (map.version, map.claim().position)
                && let Ok(newer) = map_of(io, node, Callee::Member(Some(map.cluster))).await
            {
                map = newer;
            }
            if question == Op::InspectAncestry {
                rivals.follow(io, &map, &reports).await;
            }
        }
    }

    /// Judges what the nodes said.
    pub fn status(&self) -> Status {
        Status::assemble_with(&self.map, &self.reports, &self.silences)
    }
}

impl Admin {
    /// Asks every node, and judges what they say.
    pub async fn status(&self) -> Result<Status, Error> {
        Ok(self.judge(self.survey().await?).await)
    }

    /// Asks once more about the groups that seem to lack a leader or a majority. Nodes answer at different times, so among
    /// hundreds of groups one is often seen between the two ends of a handover. And a node that this command cannot reach may be
    /// serving all the same, which only its partners and the catalog's leader can tell.
    pub async fn judge(&self, mut survey: Survey) -> Status {
        let (groups, is_silent) =
            (groups(&survey.map, &survey.reports), |it| survey.silences.contains_key(it));
        let (mut nodes, mut pause) = (BTreeSet::new(), Duration::ZERO);
        for group in groups.values().filter(|group| group.leader().is_none() || !group.has_majority()) {
            if group.missing().into_iter().any(is_silent) {
                // By then, each node that runs has announced itself again.
                pause = HANDOVER_TIME + ANNOUNCE_PERIOD * announce_stretch(survey.map.nodes.len());
                nodes.extend(groups[&ShardId::CATALOG].leader().cloned());
            } else if group.is_fresh() {
                pause = pause.max(HANDOVER_TIME);
            } else {
                continue;
            }
            nodes.extend(group.voters().map(|(node, _)| node.clone()));
        }
        if nodes.is_empty() {
            return survey.status();
        }
        sleep(pause).await;
        let answers = stream::iter(nodes).map(|node| inspect(self, node, survey.map.cluster, Op::Inspect));
        let answers: Vec<_> = answers.buffer_unordered(PARALLEL_NODES).collect().await;
        for (node, report) in answers.into_iter().filter_map(|(node, report)| Some((node, report.ok()?))) {
            for heard in heard_by(&report, pause) {
                survey.silences.entry(heard.clone()).and_modify(|silence| silence.is_heard = true);
            }
            survey.reports.insert(node, report);
        }
        survey.status()
    }

    /// Asks every node. It fails only if none of the given addresses yields a map, or they lead to two clusters.
    pub async fn survey(&self) -> Result<Survey, Error> {
        Survey::take(self, Op::Inspect).await
    }

    /// Needs none of the given addresses, which may be the very nodes that an operation takes away.
    pub async fn survey_from(&self, map: Arc<ClusterMap>) -> Survey {
        Survey::take_from(self, map, Op::Inspect).await
    }

    /// Some map of the one cluster that the given addresses lead to.
    pub(crate) async fn any_map(&self) -> Result<Arc<ClusterMap>, Error> {
        let map = self.first_map().await?;
        self.check_seeds(map.cluster).await.map(|()| map)
    }

    /// That of a given node or, once none of them answers, of any node that their last map has listed.
    pub(crate) async fn map_of_any_seed(&self) -> Result<Arc<ClusterMap>, Error> {
        let last_map = || self.last_map.lock().expect("nothing panics under it");
        let map = match self.ask_seeds_for_map().await {
            Err(error @ Error::Unreachable(_)) => {
                let Some(known) = last_map().as_deref().and_then(WorkerMap::of) else { return Err(error) };
                self.map_behind(&known, SLOW).await?
            }
            other => other?,
        };
        Ok(last_map().insert(map).clone())
    }

    /// The map of whichever answers first. Until one has, nobody knows how far away they are.
    async fn ask_seeds_for_map(&self) -> Result<Arc<ClusterMap>, Error> {
        let asking =
            self.seeds.iter().map(|node| map_within(self, node, Callee::Seed, SLOW)).collect::<Vec<_>>();
        let mut answers = stream::iter(asking).buffer_unordered(PARALLEL_NODES);
        let (mut telling, mut excuses) = (None, Vec::new());
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(map) => return Ok(map),
                Err(Error::Unreachable(excuse)) => excuses.push(excuse),
                Err(error) => telling = Some(error),
            }
        }
        excuses.truncate(3);
        Err(telling.unwrap_or_else(|| Error::Unreachable(excuses.join("; "))))
    }

    /// The whole map, from any node that a worker knows. The given addresses may be long gone.
    pub(crate) async fn map_behind(
        &self,
        known: &WorkerMap,
        patience: Duration,
    ) -> Result<Arc<ClusterMap>, Error> {
        let (began, callee) = (Instant::now(), Callee::Member(Some(known.cluster)));
        let nodes = Vec::from_iter(known.catalog.voters.iter().chain(known.nodes.keys()));
        let mut failure = Error::Unreachable("the map lists none".into());
        for few in nodes.chunks(MAPS_AT_ONCE).cycle() {
            match select_ok(few.iter().map(|node| Box::pin(map_of(self, node, callee)))).await {
                Ok((map, _)) => return Ok(map),
                Err(error @ Error::Refused(_)) => return Err(error),
                Err(error) => failure = error,
            }
            if began.elapsed() >= patience {
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        Err(failure)
    }
}

/// The nodes that the report's node has heard within the last `span`, which is longer than a replica takes to miss another.
fn heard_by(report: &NodeReport, span: Duration) -> impl Iterator<Item = &Address> {
    let announced = report.heard.iter().filter(move |(_, age)| **age < span).map(|(node, _)| node);
    let voters = report.replicas.iter().filter(|it| it.fresh).flat_map(|replica| {
        replica.members.voters.iter().map(|it| &it.node).filter(|node| !replica.missing.contains(node))
    });
    announced.chain(voters)
}

pub(crate) async fn map_of(io: &impl Io, node: &Address, callee: Callee) -> Result<Arc<ClusterMap>, Error> {
    map_within(io, node, callee, io.quick()).await
}

async fn map_within(
    io: &impl Io,
    node: &Address,
    callee: Callee,
    timeout: Duration,
) -> Result<Arc<ClusterMap>, Error> {
    match io.call(node, callee, Op::Map { have: 0, claims: Default::default() }.into(), timeout).await {
        Ok(Ok(Answer::Map(MapUpdate::Whole(map)))) => Ok(map),
        Ok(Ok(Answer::Refused(refusal))) => Err(refusal.into()),
        Ok(Err(Decline::Uninitialized)) => Err(Error::Uninitialized(node.clone())),
        Err(source) if source.is_permanent() => Err(Error::Link { node: node.clone(), source }),
        other => Err(Error::Unreachable(excuse(node, other))),
    }
}

/// The reports of those that answer, whatever their names are.
async fn inspect_seeds(io: &impl Io, seeds: impl Iterator<Item = &Address>) -> Vec<NodeReport> {
    let replies = seeds.map(|seed| io.call(seed, Callee::Seed, Op::Inspect.into(), io.quick()));
    let report = |reply| if let Ok(Ok(Answer::Report(report))) = reply { Some(*report) } else { None };
    join_all(replies).await.into_iter().filter_map(report).collect()
}

async fn inspect(
    io: &impl Io,
    node: Address,
    cluster: ClusterId,
    question: Op,
) -> (Address, Result<NodeReport, Silence>) {
    let (why, turned_away) = match io.ask(&node, Some(cluster), question, io.quick()).await {
        Ok(Ok(Answer::Report(report))) => return (node, Ok(*report)),
        Ok(Ok(Answer::Refused(refusal))) => (refusal.to_string(), true),
        Ok(Ok(_)) => ("its answer does not fit the question".into(), true),
        Ok(Err(decline)) => (decline.to_string(), false),
        Err(error @ embedps_net::Error::Stranger) => (error.to_string(), false),
        Err(error) => (error.to_string(), error.is_permanent()),
    };
    (node, Err(Silence { why, turned_away, is_heard: false }))
}
