//! Reads a snapshot shard by shard, for `embedps recover --from`.
//!
//! A table gets the rows of the one that it is [paired](crate::pairing) with, which must have its definition. One that has none
//! there would show initial values, so that is an error unless the operator allows it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::{Backup, SnapshotCuts};
use embedps_protocol::{ClusterMap, FillContent, HashRange, Level, ShardId, WriterState};
use embedps_table::batch::{Action, sparing_header};
use embedps_table::{Aspects, Conversion, Table, TableId, TableSet, TableSpec};
use futures_util::stream::{self, LocalBoxStream};
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::columns::{Columns, Widths};
use crate::cut::Ticket;
use crate::finished::Finished;
use crate::load::Source;
use crate::pairing::Pairing;
use crate::reader::ColumnNames;
use crate::series::{Hold, open_named};
use crate::staging::beside;
use crate::subject::Described;

/// Of the memory that one parcel's rows take on their node. Even the smallest node has that to spare.
const PARCEL_BYTES: u64 = 1 << 20;

/// A finished snapshot.
pub struct SnapshotBackup {
    snapshot: Finished,
    may_lack_tables: bool,
    /// The [pairs](Pairing::new) that the operator vouches for.
    same_tables: Vec<String>,
}

/// A table that takes the rows of one of the snapshot's.
struct Heir<'a> {
    table: &'a Table,
    held: &'a Described,
    spares_rows: bool,
}

impl SnapshotBackup {
    /// Reads its manifests.
    pub async fn open(
        location: &str,
        may_lack_tables: bool,
        same_tables: Vec<String>,
        patience: Duration,
    ) -> Result<Self> {
        Ok(Self { snapshot: open_named(location, patience).await?, may_lack_tables, same_tables })
    }

    /// Keeps its schedule from deleting it during the work. If that has come first, the work is not begun.
    pub async fn while_held<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let hold = Hold::take(&self.snapshot.folder).await?;
        let done = beside(work, hold.keep()).await;
        hold.release().await;
        Ok(done)
    }

    /// Where its shards came from.
    pub fn cuts(&self) -> SnapshotCuts {
        let (parts, source) = (&self.snapshot.parts, &self.snapshot.parts[0].source);
        let shards = parts.iter().flat_map(|part| part.about.ranges.iter().zip(&part.about.cut_origins));
        let is_crossed = self.same_tables.iter().any(|pair| pair.contains('='));
        SnapshotCuts {
            cluster: self.snapshot.cluster(),
            tables: Ticket::tables_in(source).filter(|_| !is_crossed).collect(),
            shards: shards.map(|(it, origin)| (ShardId(it.shard), it.range(), origin.clone())).collect(),
        }
    }

    /// Fails unless it can stand for these tables. Returns the names of those that it lacks, if it may.
    pub fn check<'a>(&self, map: &ClusterMap, tables: &'a TableSet) -> Result<Vec<&'a str>> {
        let (mut lacking, mut unproven) = (Vec::new(), Vec::new());
        let pairing = Pairing::new(&self.snapshot, map, tables, &self.same_tables)?;
        for table @ Table { name, spec, .. } in tables.visible() {
            let source = pairing.source_of(table);
            match source.or_else(|| pairing.lookalike_of(table)) {
                Some(held) if !held.definition.fitted_to(spec).is_like(spec) => bail!(
                    "table {name:?} has another definition in the snapshot; name another snapshot, or drop that table"
                ),
                Some(_) if source.is_none() => unproven.push(name),
                Some(_) if pairing.is_vouched(table) => {}
                Some(held) if !trains_like(spec, &held.definition) => bail!(
                    "the optimizer, admit_after or wire of table {name:?} was altered since the snapshot, so a replay would \
                     not give the lost rows again. Name a later snapshot, or add --same-table {name} to accept that"
                ),
                Some(_) => {}
                None if self.may_lack_tables => lacking.push(&**name),
                None => bail!(
                    "the snapshot has no table {name:?}. If it has gone on from one with another name, add --same-table \
                     {name}=NAME_IN_SNAPSHOT. Otherwise name another snapshot, drop that table, or add --empty to put \
                     initial values in the place of its lost rows"
                ),
            }
        }
        ensure!(
            unproven.is_empty(),
            "the snapshot may hold other tables under the names {unproven:?}: they were restored or created again since, \
             or it is from another cluster or an earlier release. Add --same-table NAME for each that has gone on from \
             the snapshot's rows, or NAME=NAME_IN_SNAPSHOT if the names differ. If one was trained anew, name another snapshot, or drop that table"
        );
        Ok(lacking)
    }

    /// The tables whose learning rate has changed since. A replay must set the rates of its time.
    pub fn with_other_rates<'a>(&self, map: &ClusterMap, tables: &'a TableSet) -> Vec<&'a str> {
        let differs =
            |(table, held): &(&Table, Option<&Described>)| held.is_some_and(|it| it.lr != table.rate.lr);
        self.pair(map, tables).filter(differs).map(|(table, _)| &*table.name).collect()
    }

    /// Each table, with the snapshot's whose rows it gets. None gets any if [`Self::check`] refuses a pair.
    fn pair<'a>(
        &self,
        map: &ClusterMap,
        tables: &'a TableSet,
    ) -> impl Iterator<Item = (&'a Table, Option<&Described>)> {
        let pairing = Pairing::new(&self.snapshot, map, tables, &self.same_tables).ok();
        tables.visible().map(move |table| (table, pairing.as_ref().and_then(|it| it.source_of(table))))
    }

    /// Those of each of the snapshot's tables.
    fn heirs<'a>(&'a self, map: &ClusterMap, tables: &'a TableSet) -> Vec<Vec<Heir<'a>>> {
        let (counts, mut by_name) = (self.snapshot.count_rows(), BTreeMap::<_, Vec<_>>::new());
        for (table, held) in self.pair(map, tables).filter_map(|(it, held)| Some((it, held?))) {
            // A split, a restore or an `alter` may have left some pools above their share. Only a lowered capacity evicts.
            let rows = counts.get(&*held.table).map_or(0, |rows| held.definition.max_rows().min(*rows));
            let spares_rows = map.level >= Level::SECOND
                && table.spec.applied_capacity().is_some_and(|it| rows <= it.max_rows);
            by_name.entry(&held.table).or_default().push(Heir { table, held, spares_rows });
        }
        self.snapshot.tables().iter().map(|held| by_name.remove(&held.table).unwrap_or_default()).collect()
    }

    /// The file's rows, with the positions of their tables.
    async fn chunks(&self, source: Source) -> Result<impl Stream<Item = Result<(usize, Columns)>>> {
        let (reader, (sender, chunks)) = (source.open(&self.snapshot.folder).await?, mpsc::channel(1));
        let shape = |it: &Described| {
            (Widths::whole(&it.definition), (PARCEL_BYTES / it.definition.row_memory_bytes()) as usize)
        };
        let shapes = Vec::from_iter(self.snapshot.tables().iter().map(shape));
        let reading = spawn_blocking(move || {
            let send = |nth, chunk| Ok(sender.blocking_send((nth, chunk))?);
            reader
                .read_tables(&ColumnNames::default(), &shapes, send)
                .with_context(|| format!("cannot read {}", source.name))
        });
        Ok(stream::try_unfold((chunks, reading), async |(mut chunks, reading)| match chunks.recv().await {
            Some(chunk) => Ok(Some((chunk, (chunks, reading)))),
            None => reading.await?.map(|()| None),
        }))
    }
}

impl Backup for SnapshotBackup {
    fn writers(&self, map: &ClusterMap, tables: &TableSet, shard: ShardId) -> Vec<WriterState> {
        let as_held = |(table, held): (&Table, Option<&Described>)| {
            Some(Table { name: held?.table.clone(), ..table.clone() })
        };
        let tables = Vec::from_iter(self.pair(map, tables).filter_map(as_held));
        let dealer = self.snapshot.dealer(map.cluster, tables.iter().map(|table| &*table.name));
        map.ranges.of(shard).map_or(Vec::new(), |range| dealer.deal(range, &tables))
    }

    fn restored_under_other_names(&self, map: &ClusterMap, tables: &TableSet) -> BTreeSet<TableId> {
        let own = BTreeSet::from_iter(Ticket::tables_in(&self.snapshot.parts[0].source));
        let is_own = |id| self.snapshot.is_of(map.cluster) && own.contains(&id);
        let is_restored = |id| map.loads.get(&id).is_some_and(|load| load.restored_as.is_some());
        let pairs = self.pair(map, tables).filter_map(|(table, held)| Some((table.id, &held?.table)));
        let renamed =
            pairs.filter(|(id, held)| !is_own(*id) && is_restored(*id) && !map.was_restored_as(*id, held));
        renamed.map(|(id, _)| id).collect()
    }

    fn cut(&self, map: &ClusterMap, shard: ShardId) -> Option<u64> {
        let (range, parts) =
            (map.ranges.of(shard).filter(|_| self.snapshot.is_of(map.cluster))?, &self.snapshot.parts);
        let mut cuts = parts.iter().flat_map(|part| part.about.ranges.iter().zip(&part.about.cut_indexes));
        let cut = cuts.find(|(it, _)| it.overlaps(HashRange { last: range.first, ..range }));
        // A snapshot of release 0.3.0 does not say, and may be older than any writer.
        Some(cut.map_or(0, |(_, index)| *index))
    }

    fn tables_version(&self, map: &ClusterMap) -> u64 {
        let catalog = self.snapshot.parts[0].about.catalog.as_ref();
        catalog.filter(|_| self.snapshot.is_of(map.cluster)).map_or(0, |it| it.tables_version)
    }

    fn rows<'a>(
        &'a self,
        map: &'a ClusterMap,
        tables: &'a TableSet,
        shard: ShardId,
    ) -> LocalBoxStream<'a, Result<FillContent, String>> {
        let contents = async move {
            self.check(map, tables)?;
            let range = map.ranges.of(shard).context("it owns no range of IDs")?;
            let (heirs, is_ours) = (self.heirs(map, tables), self.snapshot.is_of(map.cluster));
            let near = BTreeSet::from_iter(
                self.snapshot.ranges().iter().filter(|it| it.overlaps(range)).map(|it| it.shard),
            );
            let may_have_rows = |shard: ShardId| !is_ours || near.contains(&shard.0);
            let sources = self.snapshot.sources(|nth| !heirs[nth].is_empty(), may_have_rows);
            let chunks = stream::iter(sources.concat()).then(|source| self.chunks(source)).try_flatten();
            let parcels = chunks.map_ok(move |(nth, mut chunk)| {
                chunk.retain(0, |id| range.contains(map.hash_of(id)));
                let heirs = if chunk.ids.is_empty() { &[] } else { &heirs[nth][..] };
                let uses = Vec::from_iter(chunk.uses.iter().map(|it| it.to_le_bytes()));
                stream::iter(Vec::from_iter(heirs.iter().map(|heir| {
                    chunk.uses = Conversion { from: &heir.held.definition, to: &heir.table.spec }.uses(&uses);
                    anyhow::Ok(assignment(heir, &chunk))
                })))
            });
            anyhow::Ok(parcels.try_flatten())
        };
        contents.try_flatten_stream().map_err(|error| format!("{error:#}")).boxed_local()
    }
}

/// Whether the same pushes give the same rows, the learning rate aside.
fn trains_like(spec: &TableSpec, other: &TableSpec) -> bool {
    let taken = spec.with(Aspects { optimizer: true, wire: true, lifetime: false }, other);
    taken.with_lr(0.0) == spec.with_lr(0.0) && spec.admission == other.admission
}

fn assignment(&Heir { table, spares_rows, .. }: &Heir, chunk: &Columns) -> FillContent {
    let mut buffer = Vec::new();
    let (action, width, values) = chunk.edit(&mut buffer).section(&table.spec);
    let count = chunk.ids.len() as u32;
    let mut batch = Vec::from(if spares_rows && action == Action::Assign {
        sparing_header(table.id, width, count)
    } else {
        action.header(table.id, width, count)
    });
    batch.extend(chunk.ids.iter().flat_map(|id| id.to_le_bytes()));
    batch.extend(values.iter().flat_map(|value| value.to_le_bytes()));
    FillContent::Rows(batch.into())
}
