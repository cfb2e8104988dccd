//! The state of a cluster, judged from its map and its nodes' reports. Serialized, it is `status --json`.

use std::collections::BTreeMap;

use embedps_protocol::{Address, ClusterMap, Durability, Level, Load, ReplicaReport, Shortfall};
use embedps_table::{Table, TableSpec, Tally, Usage};
use serde::Serialize;

use crate::group::{Group, groups};
use crate::group_status::GroupStatus;
use crate::node_status::NodeStatus;
use crate::purge::{self, SetAsideStatus};
use crate::reports::Silences;
use crate::split::{SplitStatus, decided_ranges};
use crate::upgrade::active_level;
use crate::{
    ClientStatus, EventStatus, HotIdStatus, ParkedTable, Reports, SetStatus, Upgrade, demand, lately,
    outliers, parked_status, placement, problems,
};

/// The whole cluster.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Status {
    /// Every shard, and the catalog, has a leader and all its replicas, caught up.
    pub healthy: bool,
    /// It is healthy, every shard takes pushes, and there is no problem and no unexplained alarm. `status --check` goes by this.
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
        for group in groups.values_mut() {
            let is_heard = |node: &&Address| silences.get(*node).is_some_and(|it| it.is_heard);
            group.out_of_reach = group.missing().into_iter().filter(is_heard).collect();
        }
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
                node.out_of_reach = silence.is_heard;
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
        let mut problems = problems::list(map, reports, &nodes, &groups);
        problems.extend(placement::problems(shortfall.as_ref()));
        let parked = ParkedTable::list(map, reports, &groups);
        let unconfirmed = parked_status::unconfirmed(map, reports);
        problems.extend(parked_status::problems(&parked, &unconfirmed));
        warnings.extend(parked_status::warning(&parked));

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
        let set_aside = purge::set_aside(map, reports);
        Self {
            healthy,
            well: healthy
                && takes_pushes
                && problems.is_empty()
                && !set_aside.iter().any(|it| it.is_unexplained),
            moving: groups.values().any(Group::is_moving),
            slowed,
            problems,
            warnings,
            alarms: purge::alarms(map, reports),
            set_aside,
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
