//! Opens files of rows, and assigns their rows to tables. An import and a restore both do that.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use embedps_client::{Ack, Error, PushPlan};
use embedps_protocol::WorkerMap;
use embedps_table::{Table, TableId};
use futures_util::future::try_join;
use futures_util::stream::LocalBoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;

use crate::chain::Replay;
use crate::columns::{Columns, Widths};
use crate::folder::{Folder, scratch_file};
use crate::job::{Job, PARALLEL_FILES, PARALLEL_LOADS};
use crate::manifest::{Listed, check_sum};
use crate::reader::{ColumnNames, Reader};

/// What the rows of one push take on the nodes, at most.
const MAX_PUSH_BYTES: u64 = 2 << 20;
/// Enough to keep the nodes busy while acknowledgements are on their way.
const MAX_PUSHES_IN_FLIGHT: u64 = 32;

/// A file to load. Only those that a manifest lists have a checksum and a count of rows.
#[derive(Clone)]
pub(crate) struct Source {
    pub(crate) name: String,
    pub(crate) bytes: u64,
    pub(crate) rows: Option<u64>,
    sha256: Option<String>,
    /// The position of its table, unless several share it.
    only: Option<usize>,
    /// If it is no one file, but a sequence of an incremental snapshot.
    replay: Option<Replay>,
}

/// A source that is ready to be read.
pub(crate) enum Opened {
    File(Reader, Option<usize>),
    Replay(Replay),
}

impl Opened {
    /// As [`Reader::read_tables`].
    pub(crate) fn read_tables(
        &self,
        names: &ColumnNames,
        shapes: &[(Widths, usize)],
        take: impl FnMut(usize, Columns) -> Result<()>,
    ) -> Result<()> {
        match self {
            Self::File(reader, only) => reader.read_tables(names, *only, shapes, take),
            Self::Replay(replay) => replay.read_tables(shapes, take),
        }
    }
}

impl Source {
    fn listed(file: &Listed, only: Option<usize>) -> Self {
        Self {
            name: file.name.clone(),
            bytes: file.bytes,
            rows: Some(file.rows),
            sha256: Some(file.sha256.clone()),
            only,
            replay: None,
        }
    }

    /// In an order in which neighbours are of different shards, so that those work side by side.
    pub(crate) fn interleaved<'a>(files: impl Iterator<Item = &'a Listed>, only: Option<usize>) -> Vec<Self> {
        let mut files = Vec::from_iter(files);
        files.sort_by_cached_key(|file| file.place().map(|(shard, nth)| (nth, shard)));
        files.into_iter().map(|file| Self::listed(file, only)).collect()
    }

    pub(crate) fn plain((name, bytes): (String, u64)) -> Self {
        Self { name, bytes, rows: None, sha256: None, only: Some(0), replay: None }
    }

    pub(crate) fn replayed(replay: Replay, rows: u64) -> Self {
        let name = format!("the rows of shard {}", replay.sequence.shard);
        let rows = Some(if replay.sequence.is_counts { 0 } else { rows });
        Self { name, bytes: 0, rows, sha256: None, only: None, replay: Some(replay) }
    }

    pub(crate) async fn open(&self, folder: &Folder) -> Result<Opened> {
        match &self.replay {
            Some(replay) => Ok(Opened::Replay(replay.clone())),
            None => Ok(Opened::File(open(folder, self).await?, self.only)),
        }
    }
}

pub(crate) async fn open(folder: &Folder, Source { name, sha256: expected, .. }: &Source) -> Result<Reader> {
    let (mut file, is_listed) = (folder.read(name).await?, expected.is_some());
    let (own_name, expected) = (name.clone(), expected.clone());
    let reading = move || {
        expected.map_or(Ok(()), |it| check_sum(&own_name, &mut file, &it))?;
        Reader::open(file).with_context(|| format!("{own_name} is not a Parquet file"))
    };
    let reader = spawn_blocking(reading).await??;
    ensure!(
        is_listed || !reader.is_of_an_export(),
        "{name} is of an export that is unfinished, or whose manifest is not given; name a finished export's folder"
    );
    Ok(reader)
}

/// A reader for that column alone. Of a remote file, nothing else is downloaded.
pub(crate) async fn open_column(folder: &Folder, source: &Source, column: &str) -> Result<Reader> {
    if folder.is_local() {
        return open(folder, source).await;
    }
    let (name, end, sparse) = (&source.name, source.bytes, scratch_file()?);
    let (tail_at, mut tail) = (end.saturating_sub(FOOTER_SIZE as u64), [0; FOOTER_SIZE]);
    folder.download(name, tail_at..end, &sparse).await?;
    sparse.read_exact_at(&mut tail, tail_at)?;
    let metadata_at = tail_at.saturating_sub(FooterTail::try_new(&tail)?.metadata_length() as u64);
    folder.download(name, metadata_at..tail_at, &sparse).await?;
    let reader = Reader::open(sparse.try_clone()?)?;
    for range in reader.ranges_of(column)?.into_iter().filter(|range| !range.is_empty()) {
        folder.download(name, range, &sparse).await?;
    }
    Ok(reader)
}

/// Where the rows of some files go.
pub(crate) struct Targets {
    pub(crate) names: ColumnNames,
    /// For each position that the files know: what to read, and the table unless its rows are passed over.
    pub(crate) tables: Vec<(Widths, Option<Table>)>,
    /// Those that are to evict no row.
    pub(crate) spared: BTreeSet<TableId>,
}

impl Targets {
    /// Hands over pushes of a few megabytes, each with its number of rows. Small tables share one.
    fn plan(
        &self,
        reader: &Opened,
        map: &WorkerMap,
        mut take: impl FnMut((PushPlan, u64)) -> Result<()>,
    ) -> Result<()> {
        let max_bytes = push_bytes(map);
        let max_rows = |table: &Table| (max_bytes / table.spec.row_memory_bytes()) as usize;
        let shapes = Vec::from_iter(
            self.tables.iter().map(|(widths, it)| (*widths, it.as_ref().map_or(usize::MAX, max_rows))),
        );
        let mut send = |plans, rows| PushPlan::join(plans).map_or(Ok(()), |plan| take((plan, rows)));
        let (mut plans, mut rows, mut bytes, mut last) = (Vec::new(), 0, 0, None);
        reader.read_tables(&self.names, &shapes, |nth, chunk| {
            let Some(table) = &self.tables[nth].1 else { return Ok(()) };
            let own_bytes = chunk.ids.len() as u64 * table.spec.row_memory_bytes();
            if last.replace(nth) >= Some(nth) || bytes + own_bytes > max_bytes {
                send(std::mem::take(&mut plans), std::mem::take(&mut rows))?;
                bytes = 0;
            }
            let plan =
                if self.spared.contains(&table.id) { PushPlan::import_sparing } else { PushPlan::import };
            plans.push(plan(map, table, &chunk.ids, chunk.edit(&mut Vec::new()))?);
            (rows, bytes) = (rows + (chunk.ids.len() - chunk.pushes.len()) as u64, bytes + own_bytes);
            Ok(())
        })?;
        send(plans, rows)
    }

    /// Reads several files at once, and has `take` deal with each one's plans in their order.
    async fn for_each_file(
        self: &Arc<Self>,
        job: &Job<'_>,
        folder: &Folder,
        sources: &[Source],
        take: impl AsyncFn(LocalBoxStream<'static, (PushPlan, u64)>) -> Result<()>,
    ) -> Result<()> {
        let files = stream::iter(sources).map(async |source| {
            let (reader, (sender, mut plans)) = (source.open(folder).await?, mpsc::channel(1));
            let (targets, map) = (self.clone(), job.client.map());
            let reading =
                spawn_blocking(move || targets.plan(&reader, &map, |plan| Ok(sender.blocking_send(plan)?)));
            let reading = async { reading.await?.with_context(|| format!("cannot read {}", source.name)) };
            try_join(reading, take(stream::poll_fn(move |cx| plans.poll_recv(cx)).boxed_local()))
                .await
                .map(drop)
        });
        files.buffer_unordered(PARALLEL_LOADS).try_collect().await
    }

    /// Does all that [`Self::load`] does, except to push.
    pub(crate) async fn check(
        self: &Arc<Self>,
        job: &Job<'_>,
        folder: &Folder,
        sources: &[Source],
        bar: &ProgressBar,
    ) -> Result<()> {
        self.for_each_file(job, folder, sources, async |plans| {
            plans.map(|(_, rows)| bar.inc(rows)).map(Ok).try_collect().await
        })
        .await
    }

    /// A file's rows are assigned in their order.
    pub(crate) async fn load(
        self: &Arc<Self>,
        job: &Job<'_>,
        folder: &Folder,
        sources: &[Source],
        bar: &ProgressBar,
    ) -> Result<()> {
        let map = job.client.map();
        let flights = Semaphore::new(
            (embedps_admin::flight_bytes(&map) / push_bytes(&map)).min(MAX_PUSHES_IN_FLIGHT) as usize,
        );
        let push = async |(plan, rows)| {
            let flight = flights.acquire().await?;
            let ack = job.client.push_batch(plan, None, job.while_serving()).await?;
            anyhow::Ok(async move {
                let _flight = flight;
                await_saved(job, ack).await.map(|()| bar.inc(rows))
            })
        };
        self.for_each_file(job, folder, sources, async |plans| {
            plans.then(&push).try_buffer_unordered(MAX_PUSHES_IN_FLIGHT as usize).try_collect::<()>().await?;
            embedps_net::failpoints::reach("load: a file is saved");
            Ok(())
        })
        .await?;
        check_losses(job)
    }
}

/// What the rows of one push may take on the nodes.
pub(crate) fn push_bytes(map: &WorkerMap) -> u64 {
    (embedps_admin::flight_bytes(map) / PARALLEL_FILES as u64).min(MAX_PUSH_BYTES)
}

/// It is no `flush`, which would wait for all other pushes too.
pub(crate) async fn await_saved(job: &Job<'_>, ack: Ack) -> Result<()> {
    let report = job.client.await_push(&ack, job.while_serving()).await?;
    ensure!(report.is_saved(), Error::Push(vec![report.clone()]));
    Ok(())
}

pub(crate) fn check_losses(job: &Job<'_>) -> Result<()> {
    ensure!(
        job.client.losses().take().is_empty(),
        "a shard has lost some of the rows in an `embedps recover`"
    );
    Ok(())
}
