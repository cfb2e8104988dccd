//! One group's part of the status.

use embedps_protocol::{Address, Load, Member, Phase, Ranges, ReplicaReport, ShardId};
use serde::Serialize;

use crate::Reports;
use crate::group::Group;

/// A shard, or the catalog.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct GroupStatus {
    #[serde(serialize_with = "crate::words::number_or_name")]
    pub id: ShardId,
    /// The part of all IDs that it owns, from 0 to 1.
    pub share: f64,
    pub healthy: bool,
    /// Whether it may be serving and saving pushes, though `serving` or `takes_pushes` is false: nodes that run have not answered.
    pub unknown: bool,
    /// Whether some replica answers pulls.
    pub serving: bool,
    /// Whether it can save pushes, or for the catalog changes to the map.
    pub takes_pushes: bool,
    /// Whether it refuses new rows for lack of memory, except in tables with `max_rows`.
    pub full: bool,
    /// Whether it has lost acknowledged pushes, and refuses everybody until `embedps recover`.
    pub halted: bool,
    pub leader: Option<Address>,
    /// The nodes of its voters, present or not.
    pub replicas: Vec<Address>,
    /// Those of them that are down or have lost their replica.
    pub missing: Vec<Address>,
    /// Where the catalog wants it.
    pub target: Vec<Address>,
    /// Over all tables.
    pub rows: u64,
    /// Its voters, and then its learners.
    pub members: Vec<ReplicaStatus>,
    pub load: Load,
    /// Whether its load is far above that of the other shards.
    pub hot: bool,
}

/// One member of a group.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct ReplicaStatus {
    pub node: Address,
    pub voter: bool,
    /// `None` if it is missing.
    pub phase: Option<Phase>,
    /// Whether it has caught up.
    pub fresh: bool,
    pub term: u64,
    pub applied: u64,
    pub rows: u64,
    pub sessions: u64,
    /// Completed since its node started.
    pub checkpoints: u64,
    /// From 0 to 1, while its rows are being copied or loaded.
    pub progress: Option<f32>,
}

impl GroupStatus {
    pub(crate) fn of(group: &Group, ranges: &Ranges, reports: &Reports) -> Self {
        Self {
            id: group.id,
            share: ranges.of(group.id).map_or(0.0, |it| it.width() as f64 / 2f64.powi(64)),
            healthy: group.is_healthy(),
            unknown: group.is_unknown(),
            serving: group.is_fresh(),
            takes_pushes: group.takes_pushes(reports),
            full: group.is_full(reports),
            halted: group.halted().next().is_some(),
            leader: group.leader().cloned(),
            replicas: group.members.voters.iter().map(|voter| voter.node.clone()).collect(),
            missing: group.missing().into_iter().cloned().collect(),
            target: group.target.to_vec(),
            rows: group.foremost().map_or(0, ReplicaReport::rows),
            members: group.members.members().map(|member| ReplicaStatus::of(group, member)).collect(),
            load: Load::default(),
            hot: false,
        }
    }
}

impl ReplicaStatus {
    fn of(group: &Group, member: &Member) -> Self {
        let report = group.report_of(member);
        Self {
            node: member.node.clone(),
            voter: group.members.is_voter(member.id),
            phase: report.map(|report| report.phase),
            fresh: report.is_some_and(|report| report.fresh),
            term: report.map_or(0, |report| report.term),
            applied: report.map_or(0, |report| report.applied),
            rows: report.map_or(0, ReplicaReport::rows),
            sessions: report.map_or(0, |report| report.sessions),
            checkpoints: report.map_or(0, |report| report.checkpoints),
            progress: report.and_then(|report| report.gauges.progress),
        }
    }
}
