//! The state of a cluster, judged from its map and its nodes' reports. Serialized, it is `status --json`.

use std::collections::BTreeMap;

use embedps_protocol::{
    Address, ClusterMap, Counters, Durability, Level, Load, Member, NodeInfo, NodeReport, NodeState, Phase,
    Ranges, ReplicaReport, ShardId, Shortfall,
};
use embedps_table::{Table, TableSpec, Tally, Usage};
use serde::{Serialize, Serializer};

use crate::group::{Group, groups};
use crate::purge::{self, SetAsideStatus};
use crate::split::{SplitStatus, decided_ranges};
use crate::upgrade::active_level;
use crate::{
    ClientStatus, EventStatus, HotIdStatus, ParkedTable, Reports, SetStatus, Silences, Times, Upgrade,
    demand, lately, outliers, parked, placement, problems,
};

/// The whole cluster.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Status {
    /// Every shard, and the catalog, has a leader and all its replicas, caught up.
    pub healthy: bool,
    /// It is healthy, every shard takes pushes, and there are no problems. `status --check` goes by this.
    pub well: bool,
    /// Some replica is still to be built or removed.
    pub moving: bool,
    /// Waits are far above what is usual, or a replica set does not keep up. A warning says more.
    pub slowed: bool,
    /// What is wrong, and what to do about it.
    pub problems: Vec<String>,
    /// Slow nodes, hot shards and risks, and what to do about them. They break no promise.
    pub warnings: Vec<String>,
    /// Files that may hold lost pushes, and what to do about them. They last until `embedps purge`, and hold nothing up.
    pub alarms: Vec<String>,
    /// Those files.
    pub set_aside: Vec<SetAsideStatus>,
    pub cluster: String,
    /// The active one. See `embedps upgrade`.
    pub level: Level,
    pub map_version: u64,
    /// Of each shard.
    pub replicas: u32,
    pub durability: Durability,
    pub grace_s: f64,
    pub repairs_paused: bool,
    /// The repairs and drains that wait for memory.
    pub shortfall: Option<Shortfall>,
    pub nodes: Vec<NodeStatus>,
    pub sets: Vec<SetStatus>,
    /// The busiest first. Nodes tell them from level 3 on.
    pub clients: Vec<ClientStatus>,
    /// Those that own IDs. After a split that was given up, their numbers have gaps.
    pub shards: Vec<GroupStatus>,
    pub split: Option<SplitStatus>,
    pub catalog: GroupStatus,
    pub tables: Vec<TableStatus>,
    /// The tables that shards hold and the map lacks, since a `recover` of the catalog.
    pub parked: Vec<ParkedTable>,
    /// The names of those whose lifetimes some shard does not apply, since then.
    pub unconfirmed: Vec<String>,
    /// The hottest first. `None` for a reader who may not see IDs.
    pub hot_ids: Option<Vec<HotIdStatus>>,
    /// The newest first.
    pub events: Vec<EventStatus>,
}

/// One node of the map. What only the node itself knows is zero while it is down.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct NodeStatus {
    pub address: Address,
    /// Whether it answered.
    pub up: bool,
    /// If not, why not.
    pub why_silent: Option<String>,
    /// Whether it runs, and would not talk to this command.
    pub turned_away: bool,
    /// The release that it runs.
    pub version: Option<String>,
    pub zone: String,
    pub state: NodeState,
    /// Whether it gets no new replicas, because one has lagged there and gained nothing.
    pub stalled: bool,
    /// The shards that count it among their members.
    pub replicas: usize,
    /// The shards that it leads.
    pub leads: usize,
    /// For how long its oldest request has lately waited. It is 0 before level 3.
    pub backlog_s: f64,
    /// Of the replicas that its memory would earn it. It is below 1 if the node has stayed behind.
    pub share: f64,
    pub uptime_s: f64,
    /// The version of its own copy of the map.
    pub map_version: u64,
    /// How long ago the catalog's leader heard it announce its sizes. `None` if it has yet to, and before level 3.
    pub heard_s: Option<f64>,
    pub row_bytes: u64,
    pub memory_limit_bytes: u64,
    pub out_of_memory: bool,
    pub log_bytes: u64,
    pub disk_trouble: bool,
    /// Whether a new replica waits there, because the disk has no room for its checkpoint.
    pub copy_lacks_room: bool,
    /// Whether its disk is too small for more rows.
    pub disk_is_outgrown: bool,
    /// Whether it has given up replicas after an error of the disk, and nothing has replaced them yet.
    pub unreadable: bool,
    pub counters: Counters,
    pub load: Load,
    pub times: Times,
    /// Whether some of its times are far above those of the other nodes.
    pub slow: bool,
}

/// A shard, or the catalog.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct GroupStatus {
    #[serde(serialize_with = "number_or_name")]
    pub id: ShardId,
    /// The part of all IDs that it owns, from 0 to 1.
    pub share: f64,
    pub healthy: bool,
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

/// One table.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct TableStatus {
    pub name: String,
    #[serde(flatten)]
    pub spec: TableSpec,
    /// That have been pushed to, in the shards that could be asked.
    pub rows: u64,
    /// Of the weights in one replica of those rows.
    pub weight_bytes: u64,
    /// All the memory that they take there.
    pub bytes: u64,
    /// What more is set aside there for its `max_rows`.
    pub reserved_bytes: u64,
    /// The rows that have been created since the table was, or since its restore.
    pub admitted: u64,
    #[serde(flatten)]
    pub tally: Tally,
    /// It is 0 before level 3.
    pub load: Load,
}

impl Status {
    /// Judges the cluster. A node without a report is down.
    pub fn assemble(map: &ClusterMap, reports: &Reports) -> Self {
        Self::assemble_with(map, reports, &Silences::new())
    }

    /// As [`Self::assemble`], where it is known why some nodes gave no report.
    pub(crate) fn assemble_with(map: &ClusterMap, reports: &Reports, silences: &Silences) -> Self {
        let mut groups = groups(map, reports);
        let ranges = decided_ranges(map, &groups);
        let split = SplitStatus::of(map, &ranges, &groups, reports);
        groups.retain(|shard, _| ranges.parent_of(*shard).is_none());
        let mut shards: Vec<_> =
            groups.values().map(|group| GroupStatus::of(group, &ranges, reports)).collect();
        let healthy = shards.iter().all(|group| group.healthy);
        let catalog = shards.pop().expect("the catalog has the highest number");

        let mut nodes = BTreeMap::new();
        for (address, info) in &map.nodes {
            nodes.insert(address, NodeStatus::of(address, info, reports.get(address)));
        }
        for (address, silence) in silences {
            if let Some(node) = nodes.get_mut(address) {
                (node.why_silent, node.turned_away) = (Some(silence.why.clone()), silence.turned_away);
            }
        }
        for shard in &shards {
            for member in &shard.members {
                if let Some(node) = nodes.get_mut(&member.node) {
                    node.replicas += 1;
                    node.leads += usize::from(shard.leader.as_ref() == Some(&member.node));
                }
            }
        }
        let mut nodes: Vec<_> = nodes.into_values().collect();

        let (times, loads) = (outliers::times(reports), lately::loads(reports));
        nodes.iter_mut().for_each(|node| node.times = times.get(&node.address).copied().unwrap_or_default());
        shards.iter_mut().for_each(|shard| shard.load = loads.get(&shard.id).copied().unwrap_or_default());
        let mut warnings = placement::warnings(map, &groups, |node| !reports.contains_key(node));
        warnings.extend(outliers::mark(&mut nodes, &mut shards));
        let (total, sets) = (demand::total(reports), demand::sets(map, &nodes, &shards));
        let clients = demand::clients(&total);
        let slowdown = demand::slowdown(reports, &sets, &clients);
        let slowed = slowdown.is_some();
        warnings.extend(
            [slowdown, demand::held_expiry(reports), Upgrade::assess(map, reports).reminder()]
                .into_iter()
                .flatten(),
        );
        let steward = catalog.leader.as_ref().and_then(|leader| reports.get(leader));
        for node in &mut nodes {
            node.heard_s = steward.and_then(|it| it.heard.get(&node.address)).map(|age| age.as_secs_f64());
        }
        let shortfall = steward.and_then(|it| it.shortfall.clone());
        let mut problems = problems::list(map, &nodes, &groups);
        problems.extend(placement::problems(shortfall.as_ref()));
        let parked = ParkedTable::list(map, reports, &groups);
        let unconfirmed = parked::unconfirmed(map, reports);
        problems.extend(parked::problems(&parked, &unconfirmed));
        warnings.extend(parked::warning(&parked));

        let usage = ReplicaReport::sum_tables(groups.values().filter_map(Group::foremost));
        // The rows of a restore count for the table that it will replace.
        let mut loads = BTreeMap::<_, Load>::new();
        for (table, load) in total.tables.iter().filter_map(|(id, load)| Some((map.tables.get(*id)?, load))) {
            *loads.entry(&table.name).or_default() += *load;
        }
        let tables = map.tables.visible().map(|it| {
            TableStatus::of(
                it,
                usage.get(&it.id).copied().unwrap_or_default(),
                loads.get(&it.name).copied().unwrap_or_default(),
            )
        });

        let takes_pushes = shards.iter().chain([&catalog]).all(|group| group.takes_pushes);
        Self {
            healthy,
            well: healthy && takes_pushes && problems.is_empty(),
            moving: groups.values().any(Group::is_moving),
            slowed,
            problems,
            warnings,
            alarms: purge::alarms(reports),
            set_aside: purge::set_aside(reports),
            cluster: map.cluster.to_string(),
            map_version: map.version,
            replicas: map.settings.replicas,
            durability: map.settings.durability,
            grace_s: map.settings.grace.as_secs_f64(),
            level: active_level(map, reports),
            repairs_paused: map.repairs_paused,
            shortfall,
            nodes,
            sets,
            clients,
            shards,
            split,
            catalog,
            tables: tables.collect(),
            parked,
            unconfirmed,
            hot_ids: Some(lately::hot_ids(map, reports)),
            events: lately::events(reports),
        }
    }

    /// Every shard, and then the catalog.
    pub fn groups(&self) -> impl Iterator<Item = &GroupStatus> {
        self.shards.iter().chain([&self.catalog])
    }
}

impl NodeStatus {
    fn of(address: &Address, info: &NodeInfo, report: Option<&NodeReport>) -> Self {
        let mut load = Load::default();
        report.iter().flat_map(|report| &report.activity.loads).for_each(|(_, shard)| load += *shard);
        Self {
            address: address.clone(),
            up: report.is_some(),
            why_silent: None,
            turned_away: false,
            version: report.map(|report| report.activity.version.clone()),
            zone: info.zone.clone(),
            state: if info.is_given_up() { NodeState::Dead } else { info.state },
            stalled: info.is_stalled(),
            replicas: 0,
            leads: 0,
            backlog_s: report.map_or(0.0, |report| report.backlog.as_secs_f64()),
            share: report.map_or(1.0, |report| report.relief.share()),
            uptime_s: report.map_or(0.0, |report| report.uptime.as_secs_f64()),
            map_version: report.map_or(0, |report| report.map_version),
            heard_s: None,
            row_bytes: report.map_or(0, |report| report.row_bytes),
            memory_limit_bytes: report.map_or(0, |report| report.memory_limit_bytes),
            out_of_memory: report.is_some_and(|report| report.out_of_memory),
            log_bytes: report.map_or(0, |report| report.log_bytes),
            disk_trouble: report.is_some_and(|report| report.disk_trouble),
            disk_is_outgrown: report.is_some_and(|report| report.disk_is_outgrown),
            copy_lacks_room: report.is_some_and(|report| report.copy_lacks_room),
            unreadable: report.is_some_and(|report| !report.unreadable.is_empty()),
            counters: report.map(|report| report.counters.clone()).unwrap_or_default(),
            load,
            times: Times::default(),
            slow: false,
        }
    }
}

impl GroupStatus {
    pub(crate) fn of(group: &Group, ranges: &Ranges, reports: &Reports) -> Self {
        Self {
            id: group.id,
            share: ranges.of(group.id).map_or(0.0, |it| it.width() as f64 / 2f64.powi(64)),
            healthy: group.is_healthy(),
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

impl TableStatus {
    fn of(table: &Table, usage: Usage, load: Load) -> Self {
        Self {
            name: table.name.clone(),
            spec: table.present_spec(),
            rows: usage.rows,
            weight_bytes: usage.rows * table.spec.weight_words() as u64 * 4,
            bytes: usage.bytes,
            reserved_bytes: usage.reserved_bytes,
            admitted: usage.admitted(),
            tally: usage.tally,
            load,
        }
    }
}

pub(crate) fn number_or_name<S: Serializer>(id: &ShardId, serializer: S) -> Result<S::Ok, S::Error> {
    if *id == ShardId::CATALOG { serializer.collect_str(id) } else { serializer.serialize_u32(id.0) }
}
