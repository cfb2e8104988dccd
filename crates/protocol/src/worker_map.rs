//! What a worker knows of the cluster: who owns which IDs, where to reach them, and the tables.
//!
//! Workers outlive releases of the nodes. So they never see the [`ClusterMap`] or its [`Change`]s, which may differ with each
//! level. An update lists present values, and applying it takes no rule of the catalog's. It belongs to the workers' protocol,
//! which has its own version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_table::{TableChanges, TableEdit, TableSet};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Change, Claim, ClusterId, ClusterMap, HashRange, History, HistoryId, Lineage, Placement, Ranges,
    Routing, ShardId, Tenure, Verdict,
};

/// A worker's copy of the map. It may be out of date, like any other.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct WorkerMap {
    pub cluster: ClusterId,
    /// That of the [`ClusterMap`].
    pub version: u64,
    /// How many each shard should have.
    pub replicas: u32,
    pub routing: Routing,
    /// With the largest part of a push that each takes, unless it is given up for dead.
    pub nodes: BTreeMap<Address, Option<u64>>,
    /// By shard number.
    pub shards: Vec<Location>,
    pub catalog: Location,
    /// Those that the worker's token may see.
    pub tables: TableSet,
    history: History,
    lineage: Lineage,
}

/// Where a group is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location<Node = Address> {
    /// Changes when `embedps recover` starts the group anew.
    pub history: HistoryId,
    /// As the group last reported them.
    pub voters: Arc<[Node]>,
    /// The node that should lead.
    pub leader: Option<Node>,
}

/// Tells a node which map a worker has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct KnownMap {
    pub claim: Claim,
    pub tables_version: u64,
}

/// Brings a [`WorkerMap`] up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerMapUpdate {
    /// The map that it adds to. Without one it lists everything.
    base: Option<Claim>,
    cluster: ClusterId,
    version: u64,
    history: History,
    lineage: Lineage,
    seed: u64,
    replicas: u32,
    first_shards: u32,
    places: Arc<Places>,
    /// Otherwise only those that have changed, and none was dropped.
    lists_all_tables: bool,
    pub(crate) tables: TableSet,
}

/// Each address is spelled once, and named by its place in `addresses` after that.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Places {
    addresses: Vec<Address>,
    nodes: Vec<(u32, Option<u64>)>,
    gone_nodes: Vec<u32>,
    /// In order. A group has no tenure here if that is still the one that `embedps init` gave it.
    groups: Vec<(ShardId, Option<Tenure>, Location<u32>)>,
}

impl WorkerMapUpdate {
    /// For a worker that has no map, or a very old one.
    pub fn whole(map: &ClusterMap) -> Self {
        // With those that were abandoned, since a shard's number is its place in the list.
        let groups = (0..).map(ShardId).zip(&map.shards).chain([(ShardId::CATALOG, &map.catalog)]);
        Self::listing(map, map.nodes.keys(), groups, map.tables.clone())
    }

    /// For a worker whose map these changes have turned into `map`.
    pub fn since<'a>(
        known: KnownMap,
        changes: impl Iterator<Item = &'a Change>,
        map: &'a ClusterMap,
    ) -> Self {
        let (mut nodes, mut shards, mut lists_all_tables) = (BTreeSet::new(), BTreeSet::new(), false);
        let mut may_have_fenced = false;
        for change in changes {
            // With no catch-all, a new change does not compile until it says what workers must hear of.
            match change {
                Change::Node(node, _) => _ = nodes.insert(node),
                Change::Target(shard, _) | Change::Members(shard, _) => _ = shards.insert(*shard),
                Change::Split(change) => shards.extend(change.shards()),
                Change::CreateTable(..) => may_have_fenced = true,
                // These show in the version of each table that they touch.
                Change::SetRate { .. }
                | Change::EditTable { edit: TableEdit::Alter(_) | TableEdit::AlterAtRate(_), .. } => {}
                Change::DropTable(_)
                | Change::Restore(_)
                | Change::EditTable { .. }
                | Change::Rule { .. } => lists_all_tables = true,
                Change::Repairs { .. }
                | Change::Level(_)
                | Change::Quota(..)
                | Change::StagedBy { .. }
                | Change::WriterForgotten(..)
                | Change::WriterIdForgotten { .. } => {}
            }
        }
        let groups = shards.into_iter().filter_map(|shard| Some((shard, map.placement(shard)?)));
        let tables = map.tables.tables.iter().filter(|it| {
            lists_all_tables || it.version > known.tables_version || (may_have_fenced && !it.fence.is_empty())
        });
        let tables = TableSet { version: map.tables.version, tables: tables.cloned().collect() };
        Self {
            base: Some(known.claim),
            lists_all_tables,
            ..Self::listing(map, nodes.into_iter(), groups, tables)
        }
    }

    fn listing<'a>(
        map: &ClusterMap,
        nodes: impl Iterator<Item = &'a Address>,
        groups: impl Iterator<Item = (ShardId, &'a Placement)>,
        tables: TableSet,
    ) -> Self {
        let (mut addresses, mut numbers) = (Vec::new(), BTreeMap::new());
        let mut number = |address: &'a Address| {
            *numbers.entry(address).or_insert_with(|| {
                addresses.push(address.clone());
                addresses.len() as u32 - 1
            })
        };
        let (present, gone): (Vec<_>, Vec<_>) = nodes.partition(|node| map.nodes.contains_key(node));
        let nodes =
            present.into_iter().map(|node| (number(node), map.nodes[node].max_push_bytes())).collect();
        let gone_nodes = gone.into_iter().map(&mut number).collect();
        let describe = |(shard, Placement { members, target }): (ShardId, &'a Placement)| {
            let tenure = map.ranges.tenures().get(shard.0 as usize).copied();
            let voters = members.voters.iter().map(|voter| number(&voter.node)).collect();
            // A child begins with a history of its own, but has not been through `recover`.
            let history =
                if members.history.first_index == 0 { HistoryId::default() } else { members.history.id };
            let location = Location { history, voters, leader: target.first().map(&mut number) };
            (shard, tenure.filter(|it| Some(*it) != first_tenure(shard, map.settings.shards)), location)
        };
        let groups = groups.map(describe).collect();
        Self {
            base: None,
            cluster: map.cluster,
            version: map.version,
            history: map.catalog.members.history.clone(),
            lineage: map.lineage.clone(),
            seed: map.seed,
            replicas: map.settings.replicas,
            first_shards: map.settings.shards,
            places: Arc::new(Places { addresses, nodes, gone_nodes, groups }),
            lists_all_tables: true,
            tables,
        }
    }

    /// The map that comes of it. That is `known` itself if it is as new, and `None` if the update does not fit it or is malformed.
    pub fn apply(&self, known: Option<&Arc<WorkerMap>>) -> Option<Arc<WorkerMap>> {
        match known {
            Some(known) if known.cluster != self.cluster => None,
            Some(known) if known.version >= self.version => Some(known.clone()),
            _ if self.base.is_none() => self.add_to(None).map(Arc::new),
            _ => self.add_to(Some(known.filter(|it| Some(it.claim()) == self.base)?)).map(Arc::new),
        }
    }

    fn add_to(&self, base: Option<&WorkerMap>) -> Option<WorkerMap> {
        let address = |number: &u32| self.places.addresses.get(*number as usize).cloned();
        let parts = |it: &WorkerMap| (it.nodes.clone(), it.shards.clone(), it.ranges.tenures().to_vec());
        let (mut nodes, mut shards, mut tenures) = base.map(parts).unwrap_or_default();
        for (node, max_push_bytes) in &self.places.nodes {
            nodes.insert(address(node)?, *max_push_bytes);
        }
        for node in &self.places.gone_nodes {
            nodes.remove(&address(node)?);
        }
        let mut catalog = base.map(|it| it.catalog.clone());
        for (shard, tenure, Location { history, voters, leader }) in &self.places.groups {
            let (at, voters) = (shard.0 as usize, voters.iter().map(address).collect::<Option<_>>()?);
            let location = Location { history: *history, voters, leader: leader.as_ref().and_then(address) };
            let tenure = tenure.or_else(|| first_tenure(*shard, self.first_shards));
            if *shard == ShardId::CATALOG {
                catalog = Some(location);
            } else if at == shards.len() {
                shards.push(location);
                tenures.push(tenure?);
            } else {
                (*shards.get_mut(at)?, tenures[at]) = (location, tenure?);
            }
        }
        let same_ranges = base.map(|it| it.ranges.clone()).filter(|it| it.tenures() == tenures);
        let mut tables =
            base.filter(|_| !self.lists_all_tables).map(|it| it.tables.clone()).unwrap_or_default();
        let TableSet { version, tables: defined } = self.tables.clone();
        tables.apply(&TableChanges { version, defined, dropped: Vec::new() });
        Some(WorkerMap {
            cluster: self.cluster,
            version: self.version,
            replicas: self.replicas,
            routing: Routing { seed: self.seed, ranges: same_ranges.or_else(|| Ranges::new(tenures).ok())? },
            nodes,
            shards,
            catalog: catalog?,
            tables,
            history: self.history.clone(),
            lineage: self.lineage.clone(),
        })
    }
}

fn first_tenure(shard: ShardId, first_shards: u32) -> Option<Tenure> {
    (shard.0 < first_shards).then(|| Tenure::Owns(HashRange::even(shard.0 as usize, first_shards as usize)))
}

impl WorkerMap {
    /// What a worker would make of this map. `None` if that has no shards.
    pub fn of(map: &ClusterMap) -> Option<Arc<Self>> {
        WorkerMapUpdate::whole(map).apply(None)
    }

    /// Of a shard or the catalog.
    pub fn location(&self, shard: ShardId) -> Option<&Location> {
        if shard == ShardId::CATALOG { Some(&self.catalog) } else { self.shards.get(shard.0 as usize) }
    }

    /// See [`ClusterMap::claim`].
    pub fn claim(&self) -> Claim {
        Claim { history: self.history.id, position: self.lineage.last() }
    }

    /// See [`ClusterMap::judge`] and [`History::disowns`].
    pub fn judge(&self, claim: &Claim) -> Verdict {
        if self.history.disowns(claim) { Verdict::Replaced } else { self.lineage.judge(&self.history, claim) }
    }

    /// What to ask for an update with.
    pub fn known(&self) -> KnownMap {
        KnownMap { claim: self.claim(), tables_version: self.tables.version }
    }
}
