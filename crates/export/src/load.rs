//! Opens files of rows, and assigns their rows to a table. An import and a restore both do that.

use std::io::Seek;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use embedps_client::PushPlan;
use embedps_table::Table;
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::folder::{Folder, scratch_file};
use crate::job::{Job, PARALLEL_FILES, progress_bar};
use crate::manifest::{Listed, sha256};
use crate::reader::{Layout, Reader};

/// A file to load. Only those that a manifest lists have a checksum and a count of rows.
#[derive(Clone)]
pub(crate) struct Source {
    pub(crate) name: String,
    pub(crate) bytes: u64,
    pub(crate) rows: Option<u64>,
    sha256: Option<String>,
}

impl Source {
    pub(crate) fn listed(file: &Listed) -> Self {
        Self {
            name: file.name.clone(),
            bytes: file.bytes,
            rows: Some(file.rows),
            sha256: Some(file.sha256.clone()),
        }
    }

    pub(crate) fn plain((name, bytes): (String, u64)) -> Self {
        Self { name, bytes, rows: None, sha256: None }
    }
}

pub(crate) async fn open(folder: &Folder, Source { name, sha256: expected, .. }: &Source) -> Result<Reader> {
    let (mut file, is_listed) = (folder.read(name).await?, expected.is_some());
    let reading = move || {
        let actual = is_listed.then(|| sha256(&file)).transpose()?;
        file.rewind()?;
        anyhow::Ok((actual, Reader::open(file)))
    };
    let (actual, reader) = spawn_blocking(reading).await??;
    ensure!(actual == *expected, "{name} is damaged: it does not match its checksum");
    let reader = reader.with_context(|| format!("{name} is not a Parquet file"))?;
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

pub(crate) async fn load(
    job: &Job<'_>,
    folder: &Folder,
    sources: &[Source],
    table: &Table,
    layout: &Layout,
    rows: u64,
) -> Result<()> {
    let flight_rows = embedps_admin::flight_rows(&job.client.map(), &table.spec);
    let bar = progress_bar("Importing", rows);
    let loads = stream::iter(sources).map(async |source| {
        let (reader, (sender, mut chunks)) = (open(folder, source).await?, mpsc::channel(1));
        let layout = layout.clone();
        let reading = spawn_blocking(move || {
            reader.read(&layout, flight_rows / PARALLEL_FILES, |chunk| Ok(sender.blocking_send(chunk)?))
        });
        let assigning = async {
            while let Some(chunk) = chunks.recv().await {
                let plan =
                    PushPlan::import(&job.client.map(), table, &chunk.ids, chunk.edit(&mut Vec::new()))?;
                job.client.push_batch(plan, None, job.patience).await?;
                // With the other files' chunks the shards have enough to do, and a failure stops the import.
                job.client.flush(job.patience).await?;
                bar.inc((chunk.ids.len() - chunk.pushes.len()) as u64);
            }
            Ok(())
        };
        try_join(async { reading.await? }, assigning).await.map(drop)
    });
    loads.buffer_unordered(PARALLEL_FILES).try_collect::<()>().await?;
    check_losses(job)
}

pub(crate) fn check_losses(job: &Job<'_>) -> Result<()> {
    ensure!(
        job.client.losses().take().is_empty(),
        "a shard has lost some of the rows in an `embedps recover`"
    );
    Ok(())
}
