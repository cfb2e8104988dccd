//! What the status says of parked tables.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{ClusterMap, Ruling, ShardId};
use embedps_table::{Doubt, Table, TableId};
use serde::Serialize;

use crate::group::Group;
use crate::words::{group_names, listed};
use crate::{Error, Reports};

/// A table that some shards hold and the map lacks.
#[derive(Clone, Debug, Serialize)]
pub struct ParkedTable {
    /// In decimal, since JSON's numbers are too short for it.
    pub id: String,
    /// The name that it last had.
    pub last_name: String,
    /// Floats in a row.
    pub dim: u32,
    /// In the shards that could be asked.
    pub rows: u64,
    /// All the memory that they take in one replica.
    pub bytes: u64,
    /// The shards that do not hold it whole, or could not be asked.
    pub lacking_shards: Vec<ShardId>,
    /// Whether the kept line has dropped or replaced a table with its ID.
    pub was_dropped: bool,
    /// The map's table that has its ID too, and which its shards refuse meanwhile.
    pub blocks: Option<String>,
    /// The latest of the shards' copies.
    #[serde(skip)]
    pub table: Table,
}

impl ParkedTable {
    /// A replica that lags may still report one on which the operator has ruled, and that does not count.
    pub(crate) fn list(map: &ClusterMap, reports: &Reports, groups: &BTreeMap<ShardId, Group>) -> Vec<Self> {
        let mut latest = BTreeMap::<TableId, &Table>::new();
        let is_open = |table: &&Table| {
            table.is_parked()
                && !map.rulings.discarded.contains(&table.id)
                && map.tables.in_place(table.id).is_none_or(|listed| table.is_rival_of(listed))
        };
        for table in copies(reports).filter(is_open) {
            let rank = |it: &Table| {
                (it.doubt() == Some(Doubt::Rival), it.doubt() == Some(Doubt::Parked), it.version)
            };
            let known = latest.entry(table.id).or_insert(table);
            *known = std::cmp::max_by_key(*known, table, |it| rank(it));
        }
        let describe = |table: &Table| {
            let usage = |shard: ShardId| {
                let tables = &groups.get(&shard)?.foremost()?.tables;
                tables.iter().find(|(id, _)| *id == table.id).map(|(_, usage)| *usage)
            };
            // A shard that has parked it in the middle of its restore or clone has only a part of the rows.
            let is_marked = |shard: ShardId| {
                Some(groups.get(&shard)?.foremost()?.load_marks.as_ref()?.contains(&table.id))
            };
            let is_loaded = map.shard_ids().any(|shard| is_marked(shard) == Some(true));
            let has_lost = |shard: &ShardId| {
                groups
                    .get(shard)
                    .and_then(Group::foremost)
                    .is_some_and(|it| it.lost_tables.contains(&table.id))
            };
            let lacks = |shard: &ShardId| {
                usage(*shard).is_none() || has_lost(shard) || (is_loaded && is_marked(*shard) == Some(false))
            };
            Self {
                id: table.id.0.to_string(),
                last_name: table.name.clone(),
                dim: table.spec.dim,
                rows: map.shard_ids().filter_map(usage).map(|it| it.rows).sum(),
                bytes: map.shard_ids().filter_map(usage).map(|it| it.bytes).sum(),
                lacking_shards: map.shard_ids().filter(lacks).collect(),
                was_dropped: map.tombstones.has_table(table.id),
                blocks: map.tables.in_place(table.id).map(|it| it.name.clone()),
                table: table.clone(),
            }
        };
        latest.into_values().map(describe).collect()
    }

    /// The request that makes it one of the map's tables, or why it must not be. `table` is [it](Self::table), with any new name and settings.
    pub fn adoption(&self, table: Table, accepts_gaps: bool) -> Result<Ruling, Error> {
        let why = if let Some(other) = &self.blocks {
            format!("the table {other:?} has its ID. Drop one of the two")
        } else if self.table.doubt() == Some(Doubt::Rival) {
            "a shard has yet to learn that the other table with its ID is gone; see `embedps status`".into()
        } else if self.table.doubt() == Some(Doubt::ParkedWhileLoading) && !accepts_gaps {
            "no shard has seen its restore or clone end, so it may lack any row. `--empty` accepts that"
                .into()
        } else if !self.lacking_shards.is_empty() && !accepts_gaps {
            format!(
                "its rows are not known to be on {}. Bring back any node that is down, or add `--empty` to accept initial \
                 values there",
                group_names(&self.lacking_shards)
            )
        } else {
            // Shards refuse a restored table whose rows they lack, unless it counts as a new one.
            let origin = if accepts_gaps { self.table.id } else { self.table.origin };
            let table = Table { origin, former_names: Vec::new(), fence: Default::default(), ..table };
            return Ok(Ruling::Adopt(table.into()));
        };
        Err(Error::Invalid(format!("cannot adopt {:?}: {why}", self.last_name)))
    }
}

fn copies(reports: &Reports) -> impl Iterator<Item = &Table> {
    reports.values().flat_map(|report| &report.stray_tables).map(|(_, table)| table)
}

/// The names of the map's tables whose lifetimes some shard does not apply.
pub(crate) fn unconfirmed(map: &ClusterMap, reports: &Reports) -> Vec<String> {
    let spared = copies(reports).filter(|it| it.doubt() == Some(Doubt::Unconfirmed));
    let listed =
        spared.filter_map(|own| map.tables.in_place(own.id).filter(|it| it.spec.is_stricter_than(&own.spec)));
    let open = listed.filter(|it| !map.rulings.confirmed.contains(&it.id));
    let suspended = map.tables.visible().filter(|it| !it.spec.suspended.is_none());
    BTreeSet::from_iter(open.chain(suspended).map(|table| table.name.clone())).into_iter().collect()
}

fn quoted(names: Vec<&String>) -> String {
    listed(&Vec::from_iter(names.iter().map(|name| format!("{name:?}"))))
}

/// For `status`: where shards do not do what the map says.
pub(crate) fn problems(parked: &[ParkedTable], unconfirmed: &[String]) -> Vec<String> {
    let blocked = Vec::from_iter(parked.iter().filter_map(|it| it.blocks.as_ref()));
    let problems = [
        (!blocked.is_empty()).then(|| {
            format!(
                "some shards refuse {}, since they hold a parked table with the same ID. Drop one of the two",
                quoted(blocked)
            )
        }),
        (!unconfirmed.is_empty()).then(|| {
            format!(
                "some shards expire and evict nothing in {}, since `recover` may have undone an `alter` of the lifetime. \
                 Run `embedps tables confirm`, or `alter`",
                quoted(unconfirmed.iter().collect())
            )
        }),
    ];
    problems.into_iter().flatten().collect()
}

/// For `status`. A parked table breaks no promise.
pub(crate) fn warning(parked: &[ParkedTable]) -> Option<String> {
    (!parked.is_empty()).then(|| {
        format!(
            "shards have parked the tables that were {}. Run `embedps tables adopt`, or `drop --parked`",
            quoted(parked.iter().map(|it| &it.last_name).collect())
        )
    })
}
