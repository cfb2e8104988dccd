//! The tables that shards have in [doubt](Doubt) since a `recover` of the catalog, and the operator's rulings on them.
//!
//! No map lists them, so they are gathered from the nodes' reports. A table is adopted only under the version of the map's tables for
//! which it was judged, so a late copy of that request cannot bring it back after a drop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_protocol::{ClusterMap, Op, Ruling, ShardId};
use embedps_table::{Doubt, Table, TableId};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::catalog::CATALOG_PATIENCE;
use crate::group::{Group, groups};
use crate::text::{group_names, listed};
use crate::{Admin, Error, RETRY_PAUSE, Recovery, Reports};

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
            let table = Table { origin, former_names: Vec::new(), ..table };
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
    BTreeSet::from_iter(open.map(|table| table.name.clone())).into_iter().collect()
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
                "some shards expire and evict nothing in {}, since `recover` has kept a stricter lifetime than they had. \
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

impl Admin {
    /// Has every shard delete a parked table, also one that returns later.
    pub async fn discard(&self, parked: &str) -> Result<ParkedTable, Error> {
        let (map, parked) = self.find_parked(parked).await?;
        self.rule(map, &Ruling::Discard(parked.table.id)).await?;
        Ok(parked)
    }

    /// Has every shard apply the table's lifetime, whichever it had before a `recover`. If it `accepts_gaps`, the shards that have lost
    /// its rows serve it instead, with initial values.
    pub async fn confirm(&self, name: &str, accepts_gaps: bool) -> Result<(), Error> {
        let map = self.latest_map().await?;
        let id = map.tables.named(name).map(|table| table.id);
        let id = id.ok_or_else(|| {
            Error::Invalid(format!("there is no table {name:?}; `embedps tables` lists them"))
        })?;
        self.rule(map, &if accepts_gaps { Ruling::AcceptGaps(id) } else { Ruling::Confirm(id) }).await
    }

    /// By its ID or its last name. Also returns the map that it was judged by.
    pub async fn find_parked(&self, wanted: &str) -> Result<(Arc<ClusterMap>, ParkedTable), Error> {
        let map = self.latest_map().await?;
        // A shard parks its tables only as it takes the new catalog's.
        Recovery::new(self).spread_tables(&map, &self.survey_from(map.clone()).await.status()).await;
        let reports = self.survey_from(map.clone()).await.reports;
        let mut all = ParkedTable::list(&map, &reports, &groups(&map, &reports));
        let is_id = all.iter().any(|it| it.id == wanted);
        all.retain(|it| wanted == if is_id { &it.id } else { &it.last_name });
        match (all.pop(), all.is_empty()) {
            (Some(parked), true) => Ok((map, parked)),
            (Some(_), false) => Err(format!("several parked tables were {wanted:?}, so give the ID")),
            (None, _) => Err(format!("no parked table has the ID or the last name {wanted:?}")),
        }
        .map_err(|why| Error::Invalid(why + "; `embedps tables` lists them"))
    }

    /// Returns once the catalog and the shards that serve have taken the ruling.
    pub async fn rule(&self, mut map: Arc<ClusterMap>, ruling: &Ruling) -> Result<(), Error> {
        let shows = |map: &ClusterMap| match ruling {
            Ruling::Adopt(table) => map.tables.in_place(table.id).is_some_and(|it| it.name == table.name),
            Ruling::Discard(id) => map.rulings.discarded.contains(id),
            Ruling::Confirm(id) => map.rulings.confirmed.contains(id) || map.tables.has_dropped(*id),
            Ruling::AcceptGaps(id) => map.rulings.with_gaps.contains(id) || map.tables.has_dropped(*id),
        };
        let deadline = Instant::now() + CATALOG_PATIENCE;
        loop {
            let op = Op::Rule { tables_version: map.tables.version, ruling: ruling.clone() };
            self.ask_catalog(map.clone(), op, deadline).await?;
            map = self.latest_map_within(map, CATALOG_PATIENCE).await?;
            if shows(&map) {
                Recovery::new(self).spread_tables(&map, &self.survey_from(map.clone()).await.status()).await;
                return Ok(());
            } else if matches!(ruling, Ruling::Adopt(table) if map.rulings.discarded.contains(&table.id)) {
                return Err(Error::Invalid("somebody has dropped that parked table meanwhile".into()));
            } else if Instant::now() >= deadline {
                return Err(Error::TimedOut { what: "the catalog", why: "its tables keep changing".into() });
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
