//! How a [`ClusterMap`] is encoded, so that it can gain fields while logs and checkpoints of earlier releases still open.
//!
//! Postcard has no field tags. Those releases wrote a `bool` where [`Flags`] is now, whose first two variants have the same
//! bytes. A new field is a new variant of [`Addition`]. It is written only when it differs from its default, so a program of
//! the level before reads every map that does not use it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_table::{Table, TableId, TableSet};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tombstones::NextWriterIds;
use crate::{
    Address, ClusterId, ClusterMap, Level, Lineage, NodeInfo, Placement, Position, Prefix, Ranges, Routing,
    Rulings, Settings, Splitting, TableLoad, Team, Tombstones,
};

#[derive(Serialize, Deserialize)]
struct Encoded<'a> {
    cluster: ClusterId,
    version: u64,
    lineage: Cow<'a, Lineage>,
    seed: u64,
    settings: Settings,
    flags: Flags,
    nodes: Cow<'a, BTreeMap<Address, NodeInfo>>,
    shards: Cow<'a, [Placement]>,
    catalog: Cow<'a, Placement>,
    tables: Cow<'a, TableSet>,
}

#[derive(Serialize, Deserialize)]
enum Flags {
    None,
    RepairsPaused,
    Listed(Vec<Addition>),
}

#[derive(Serialize, Deserialize)]
enum Addition {
    RepairsPaused,
    Ranges(Ranges),
    Level(Level),
    Quotas(BTreeMap<Prefix, u64>),
    Splitting(Splitting),
    Tombstones(Arc<Tombstones>),
    Vacated(Vec<Table>),
    Loads(BTreeMap<TableId, TableLoad>),
    LastDecision(Position),
    Rulings(Rulings),
    NextWriterIds(Arc<NextWriterIds>),
    LoadingTeams(BTreeMap<TableId, Team>),
}

impl Serialize for ClusterMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            cluster,
            version,
            lineage,
            settings,
            repairs_paused,
            level,
            quotas,
            splitting,
            tombstones,
            vacated,
            loads,
            last_decision,
            rulings,
            next_writer_ids,
            loading_teams,
            nodes,
            shards,
            routing: Routing { seed, ranges },
            catalog,
            tables,
        } = self;
        let additions = [
            repairs_paused.then_some(Addition::RepairsPaused),
            (!ranges.is_even()).then(|| Addition::Ranges(ranges.clone())),
            (*level != Level::FIRST).then_some(Addition::Level(*level)),
            (!quotas.is_empty()).then(|| Addition::Quotas(quotas.clone())),
            (*splitting != Splitting::default()).then(|| Addition::Splitting(splitting.clone())),
            (**tombstones != Tombstones::default()).then(|| Addition::Tombstones(tombstones.clone())),
            (!vacated.is_empty()).then(|| Addition::Vacated(vacated.clone())),
            (!loads.is_empty()).then(|| Addition::Loads(loads.clone())),
            last_decision.map(Addition::LastDecision),
            (*rulings != Rulings::default()).then(|| Addition::Rulings(rulings.clone())),
            (!next_writer_ids.is_empty()).then(|| Addition::NextWriterIds(next_writer_ids.clone())),
            (!loading_teams.is_empty()).then(|| Addition::LoadingTeams(loading_teams.clone())),
        ];
        let additions = Vec::from_iter(additions.into_iter().flatten());
        let encoded = Encoded {
            cluster: *cluster,
            version: *version,
            lineage: Cow::Borrowed(lineage),
            seed: *seed,
            settings: *settings,
            flags: if additions.is_empty() { Flags::None } else { Flags::Listed(additions) },
            nodes: Cow::Borrowed(nodes),
            shards: Cow::Borrowed(shards),
            catalog: Cow::Borrowed(catalog),
            tables: Cow::Borrowed(tables),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Encoded { cluster, version, lineage, seed, settings, flags, nodes, shards, catalog, tables } =
            Encoded::deserialize(deserializer)?;
        let mut map = Self {
            version,
            lineage: lineage.into_owned(),
            nodes: nodes.into_owned(),
            tables: tables.into_owned(),
            ..Self::new(cluster, settings, shards.into_owned(), catalog.into_owned())
        };
        map.seed = seed;
        let additions = match flags {
            Flags::None => Vec::new(),
            Flags::RepairsPaused => vec![Addition::RepairsPaused],
            Flags::Listed(additions) => additions,
        };
        for addition in additions {
            match addition {
                Addition::RepairsPaused => map.repairs_paused = true,
                Addition::Level(level) => map.level = level,
                Addition::Quotas(quotas) => map.quotas = quotas,
                Addition::Splitting(splitting) => map.splitting = splitting,
                Addition::Tombstones(tombstones) => map.tombstones = tombstones,
                Addition::Vacated(tables) => map.vacated = tables,
                Addition::Loads(loads) => map.loads = loads,
                Addition::LastDecision(position) => map.last_decision = Some(position),
                Addition::Rulings(rulings) => map.rulings = rulings,
                Addition::NextWriterIds(ids) => map.next_writer_ids = ids,
                Addition::LoadingTeams(teams) => map.loading_teams = teams,
                Addition::Ranges(ranges) => map.ranges = ranges,
            }
        }
        let fits = map.ranges.tenures().len() == map.shards.len();
        fits.then_some(map).ok_or_else(|| D::Error::custom("the shards and their ranges differ in number"))
    }
}
