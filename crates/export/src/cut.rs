//! Cuts every shard, and names those cuts in a ticket.
//!
//! A part of a snapshot takes no cut of its own. It reads the ticket's, or fails. So however late or often a part is run, all parts
//! with one ticket are of one moment.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::{PARALLEL_REQUESTS, ask_every_shard};
use embedps_protocol::{ClusterId, CutOrigin, Level, Ranges, ShardId, SignedClaim, WorkerMap};
use embedps_table::{Cursor, Table, TableId};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::absent::check_vacancies;
use crate::job::Job;
use crate::leases::hold;
use crate::manifest::sha256;
use crate::notes::Notes;
use crate::positions::ShardPositions;
use crate::shard_range::ShardRange;
use crate::subject::{CatalogAtCut, Described};

/// All that the parts of one snapshot have in common. As text it is one line of JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ticket {
    cluster: ClusterId,
    /// Whoever knows it can end the cuts.
    pub(crate) key: u64,
    pub(crate) notes: Notes,
    pub(crate) tables: Vec<(TableId, Described)>,
    /// Whether those were all that there were, and not named. One that is dropped is then left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_all_tables: bool,
    /// Which programs must be able to read the snapshot.
    pub(crate) level: Level,
    /// For each shard, the entry at which it was cut.
    pub(crate) cuts: Vec<(ShardRange, SignedClaim)>,
    /// From level 2 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) catalog: Option<CatalogAtCut>,
    /// For the caller of [`cut`], the [origin](Table::origin) of each table by its name. The text leaves them out.
    #[serde(skip)]
    pub origins: Vec<(String, TableId)>,
}

impl Ticket {
    /// The [source](crate::manifest::Manifest::source) of its parts, which no other ticket has: `CLUSTER/CHECKSUM/TABLE_ID/...`.
    pub(crate) fn source(&self) -> Result<String> {
        let ids: String = self.tables.iter().map(|(id, _)| format!("/{}", id.0)).collect();
        Ok(format!("{}/{}{ids}", self.cluster, sha256(self.to_string().as_bytes())?))
    }

    /// The tables that a [source](Self::source) names. Those of earlier releases name none.
    pub(crate) fn tables_in(source: &str) -> impl Iterator<Item = TableId> {
        source.split('/').skip(2).filter_map(|id| id.parse().ok().map(TableId))
    }

    /// The writers' positions in these tables, at some of its cuts.
    pub(crate) async fn read_positions(
        &self,
        job: &Job<'_>,
        cuts: &[(ShardRange, SignedClaim)],
        tables: &[Table],
    ) -> Result<ShardPositions> {
        let reads = stream::iter(cuts).map(async |(range, cut)| {
            let mut scan = job.admin.scan_cut(job.client.map(), ShardId(range.shard), *cut, job.patience);
            anyhow::Ok((scan.shard(), scan.writers(self.key).await?))
        });
        let (mut reads, mut positions) =
            (reads.buffer_unordered(PARALLEL_REQUESTS), ShardPositions::default());
        while let Some((shard, writers)) = reads.try_next().await? {
            positions.add(shard, &writers, tables);
        }
        Ok(positions)
    }

    /// Where the shards came from at some of its cuts. A program of level 2 must be able to read a snapshot of its level, so that has none.
    pub(crate) async fn read_origins(
        &self,
        job: &Job<'_>,
        cuts: &[(ShardRange, SignedClaim)],
    ) -> Result<Vec<CutOrigin>> {
        let cuts = if self.level >= Level::THIRD { cuts } else { &[] };
        let reads = stream::iter(cuts).map(async |(range, cut)| {
            let mut scan = job.admin.scan_cut(job.client.map(), ShardId(range.shard), *cut, job.patience);
            scan.origin(self.key).await
        });
        Ok(reads.buffered(PARALLEL_REQUESTS).try_collect().await?)
    }

    pub(crate) fn check_cluster(&self, map: &WorkerMap) -> Result<()> {
        ensure!(self.cluster == map.cluster, "the ticket is of another cluster; check the address");
        Ok(())
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

impl FromStr for Ticket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let ticket = serde_json::from_str::<Self>(text.trim_start_matches('\u{feff}')).ok();
        let ticket =
            ticket.filter(|it| it.tables.iter().all(|(_, table)| table.definition.validate().is_ok()));
        ticket.context("that is no ticket; pass on what `embedps cut` or `client.cut()` gave, unchanged")
    }
}

/// Cuts the named tables, or all. The shards keep that cut for one [lease](embedps_protocol::Settings::lease), and then for as long as a
/// part reads it. The job's location and part are ignored.
pub async fn cut(job: &Job<'_>, names: Option<&[String]>, notes: Notes) -> Result<Ticket> {
    ensure!(serde_json::from_str::<IgnoredAny>(&notes.metadata).is_ok(), "the metadata is not JSON");
    let began = Instant::now();
    loop {
        match try_cut(job, names, notes.clone()).await {
            Err(error) if error.is::<Altered>() && began.elapsed() < job.patience => {}
            result => return result,
        }
    }
}

/// The table's rows may be of another definition than the one that was listed.
#[derive(Debug)]
struct Altered(String);

impl fmt::Display for Altered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "table {:?} was altered while its shards were cut; try again", self.0)
    }
}

async fn try_cut(job: &Job<'_>, names: Option<&[String]>, notes: Notes) -> Result<Ticket> {
    let (tables, map, key) = (choose_tables(job, names).await?, job.client.map(), embedps_net::random());
    let reached = job.admin.level(&map).await;
    let shards: Vec<_> = map.shard_ids().map(|shard| (shard, Cursor::START.into())).collect();
    let ids = Vec::from_iter(tables.iter().map(|table| table.id));
    let cuts =
        ask_every_shard(&map, |owner| job.admin.cut(owner.map, owner.shard, key, ids.clone(), job.patience));
    let cutting = async {
        let cuts = cuts.await?;
        for now in job.client.tables(job.patience).await? {
            if ids.binary_search(&now.id).is_ok_and(|at| tables[at].spec != now.spec) {
                bail!(Altered(now.name));
            }
        }
        Ok(cuts)
    };
    let cuts = hold(job, key, &shards, Box::pin(cutting)).await?;
    let even = Ranges::even(cuts.len());
    let is_split = cuts.iter().any(|(owner, _)| even.of(owner.shard) != Some(owner.range));
    let level =
        if is_split { Level::SECOND } else { Level::of_specs(tables.iter().map(|it| &it.spec)) }.max(reached);
    let cuts =
        cuts.into_iter().map(|(owner, cut)| (ShardRange::new(owner.shard, owner.range), cut)).collect();
    let origins = tables.iter().map(|table| table.origin).collect();
    let catalog =
        (level > Level::FIRST).then_some(CatalogAtCut { tables_version: map.tables.version, origins });
    let origins = tables.iter().map(|table| (table.name.clone(), table.origin)).collect();
    let tables = tables.iter().map(|table| (table.id, Described::new(table))).collect();
    Ok(Ticket {
        cluster: map.cluster,
        key,
        notes,
        tables,
        has_all_tables: names.is_none(),
        level,
        cuts,
        origins,
        catalog,
    })
}

/// In the order of their IDs, which is that of a cut's cursors.
async fn choose_tables(job: &Job<'_>, names: Option<&[String]>) -> Result<Vec<Table>> {
    let mut tables = job.client.tables(job.patience).await?;
    if let Some(names) = names {
        if let Some(name) = names.iter().find(|name| tables.iter().all(|table| table.name != **name)) {
            bail!(embedps_client::Error::NoSuchTable(name.clone()));
        }
        tables.retain(|table| names.contains(&table.name));
    } else {
        // Those that a restore has dropped to make room are cut too, so that the snapshot says that it lacks them.
        let map = job.admin.whole_map(&job.client.map(), job.patience).await?;
        let known = BTreeSet::from_iter(tables.iter().map(|table| table.name.clone()));
        let is_known =
            |it: &Table| known.contains(&it.name) || tables.binary_search_by_key(&it.id, |it| it.id).is_ok();
        let more = Vec::from_iter(
            map.tables.visible().chain(map.awaiting_restore()).filter(|it| !is_known(it)).cloned(),
        );
        tables.extend(more);
        tables.sort_by_key(|table| table.id);
        check_vacancies(&map, &Vec::from_iter(tables.iter().map(|table| &*table.name)))?;
    }
    ensure!(!tables.is_empty(), "there is no table to take a snapshot of");
    Ok(tables)
}
