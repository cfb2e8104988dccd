//! Reads a snapshot shard by shard, for `embedps recover --from`.
//!
//! A table gets the rows of the snapshot's table with its name and definition. One that has none there would show initial values,
//! so that is an error unless the operator allows it. A name may since have gone to a table that was trained anew, so the cluster and
//! the table's ID must match too, unless the operator vouches for that table.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::Backup;
use embedps_protocol::{ClusterId, ClusterMap, FillContent, ShardId, WriterState};
use embedps_table::{Table, TableSet};
use futures_util::stream::{self, LocalBoxStream};
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::columns::{Columns, Widths};
use crate::cut::Ticket;
use crate::folder::Folder;
use crate::load::{Source, open};
use crate::manifest::{Listed, Manifest};
use crate::positions::ShardPositions;
use crate::reader::{ColumnNames, Layout};
use crate::restore::{files_of, read_parts};
use crate::subject::{Described, Snapshot};

/// Of the memory that one parcel's rows take on their node. Even the smallest node has that to spare.
const PARCEL_BYTES: u64 = 1 << 20;

/// A finished snapshot.
pub struct SnapshotBackup {
    folder: Folder,
    parts: Vec<Manifest<Snapshot>>,
    may_lack_tables: bool,
    /// The names of the tables that the operator says have gone on from the snapshot's.
    same_tables: Vec<String>,
}

impl SnapshotBackup {
    /// Reads its manifests.
    pub async fn open(
        location: &str,
        may_lack_tables: bool,
        same_tables: Vec<String>,
        patience: Duration,
    ) -> Result<Self> {
        let folder = Folder::open(location, patience)?;
        Ok(Self { parts: read_parts(&folder).await?, folder, may_lack_tables, same_tables })
    }

    /// Fails unless it can stand for these tables. Returns the names of those that it lacks, if it may.
    pub fn check<'a>(&self, cluster: ClusterId, tables: &'a TableSet) -> Result<Vec<&'a str>> {
        let (mut lacking, mut unproven) = (Vec::new(), Vec::new());
        let ids: Vec<_> = Ticket::tables_in(&self.parts[0].source).filter(|_| self.is_of(cluster)).collect();
        for (Table { id, name, spec, .. }, held) in self.pair(cluster, tables) {
            match held {
                Some(held) if !held.definition.is_like(spec) => bail!(
                    "table {name:?} has another definition in the snapshot; name another snapshot, or drop that table"
                ),
                Some(_) if ids.contains(id) || self.same_tables.contains(name) => {}
                Some(_) => unproven.push(name),
                None if self.may_lack_tables => lacking.push(&**name),
                None => bail!(
                    "the snapshot has no table {name:?}. Name another snapshot, drop that table, or add --empty to put \
                     initial values in the place of its lost rows"
                ),
            }
        }
        ensure!(
            unproven.is_empty(),
            "the snapshot may hold other tables under the names {unproven:?}: they were restored or created again since, \
             or it is from another cluster or an earlier release. Add --same-table NAME for each that has gone on from \
             the snapshot's rows. If one was trained anew, name another snapshot, or drop that table"
        );
        Ok(lacking)
    }

    /// Each table, with the snapshot's that has its ID, or else its name. After a rename, a name may be another table's.
    fn pair<'a>(
        &self,
        cluster: ClusterId,
        tables: &'a TableSet,
    ) -> impl Iterator<Item = (&'a Table, Option<&Described>)> {
        let (held, ids) = (&self.parts[0].about.tables, Ticket::tables_in(&self.parts[0].source));
        let by_id: BTreeMap<_, _> =
            ids.zip(held).filter(|(id, _)| self.is_of(cluster) && tables.has_in_place(*id)).collect();
        tables.visible().map(move |table| {
            let is_unclaimed = |it: &&Described| by_id.values().all(|claimed| claimed.table != it.table);
            let namesake = || held.iter().find(|it| it.table == table.name).filter(is_unclaimed);
            (table, by_id.get(&table.id).copied().or_else(namesake))
        })
    }

    /// Another cluster has divided the IDs in another way.
    fn is_of(&self, cluster: ClusterId) -> bool {
        self.parts[0].source.starts_with(&format!("{cluster}/"))
    }

    /// The file's rows that belong to the shard.
    async fn rows_in(
        &self,
        file: &Listed,
        table: &Table,
        map: &ClusterMap,
        shard: ShardId,
    ) -> Result<impl Stream<Item = Result<FillContent>>> {
        let (reader, (sender, chunks)) = (open(&self.folder, &Source::listed(file)).await?, mpsc::channel(1));
        let layout = Layout { names: ColumnNames::default(), widths: Widths::whole(&table.spec) };
        let max_rows = (PARCEL_BYTES / table.spec.row_memory_bytes()) as usize;
        let reading =
            spawn_blocking(move || reader.read(&layout, max_rows, |chunk| Ok(sender.blocking_send(chunk)?)));
        let chunks =
            stream::try_unfold((chunks, reading), async |(mut chunks, reading)| match chunks.recv().await {
                Some(chunk) => Ok(Some((chunk, (chunks, reading)))),
                None => reading.await?.with_context(|| format!("cannot read {}", file.name)).map(|()| None),
            });
        Ok(chunks.map_ok(move |chunk| assignment(table, &chunk, |id| map.shard_of(id) == shard)))
    }
}

impl Backup for SnapshotBackup {
    fn writers(&self, map: &ClusterMap, tables: &TableSet, shard: ShardId) -> Vec<WriterState> {
        let mut positions = ShardPositions::merge(self.parts.iter().map(|part| &part.about.writers));
        if !self.is_of(map.cluster) {
            positions.keep_only_agreed();
        }
        let as_held = |(table, held): (&Table, Option<&Described>)| {
            Some(Table { name: held?.table.clone(), ..table.clone() })
        };
        positions.of(shard, Vec::from_iter(self.pair(map.cluster, tables).filter_map(as_held)).iter())
    }

    fn rows<'a>(
        &'a self,
        map: &'a ClusterMap,
        tables: &'a TableSet,
        shard: ShardId,
    ) -> LocalBoxStream<'a, Result<FillContent, String>> {
        let is_ours = self.is_of(map.cluster);
        let contents = async move {
            self.check(map.cluster, tables)?;
            let held = self.pair(map.cluster, tables).filter_map(|(table, held)| Some((table, held?)));
            let files = held
                .flat_map(|(table, held)| files_of(&self.parts, &held.table).map(move |file| (table, file)));
            let files = files
                .filter(move |(_, file)| !is_ours || shard_in_name(&file.name).is_none_or(|it| it == shard));
            let rows = stream::iter(files).then(move |(table, file)| self.rows_in(file, table, map, shard));
            anyhow::Ok(rows.try_flatten())
        };
        contents.try_flatten_stream().map_err(|error| format!("{error:#}")).boxed_local()
    }
}

/// A file's name ends in `-SHARD-NUMBER.parquet`.
fn shard_in_name(name: &str) -> Option<ShardId> {
    name.rsplit('-').nth(1)?.parse().ok().map(ShardId)
}

fn assignment(table: &Table, chunk: &Columns, is_wanted: impl Fn(u64) -> bool) -> FillContent {
    let mut buffer = Vec::new();
    let (action, width, values) = chunk.edit(&mut buffer).section(&table.spec);
    let rows: Vec<_> =
        chunk.ids.iter().zip(values.chunks(width as usize)).filter(|(id, _)| is_wanted(**id)).collect();
    let mut batch = action.header(table.id, width, rows.len() as u32).to_vec();
    batch.extend(rows.iter().flat_map(|(id, _)| id.to_le_bytes()));
    rows.iter().for_each(|(_, row)| batch.extend(row.iter().flat_map(|value| value.to_le_bytes())));
    FillContent::Rows(batch.into())
}
