//! Assigns the rows of an export, or of plain files of IDs and vectors, to a table.
//!
//! Nothing is changed before this part's files have all been read once and found sound. It succeeds only if no
//! `embedps recover` can have lost any of its rows meanwhile.

use std::io::Seek;
use std::mem::discriminant;

use anyhow::{Context, Result, bail, ensure};
use embedps_client::{Edit, Error};
use embedps_table::{Table, TableSpec};
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::columns::{Columns, Reader, Widths};
use crate::folder::Folder;
use crate::manifest::{Described, Listed, Manifest, sha256};
use crate::{Job, PARALLEL_FILES, progress_bar};

/// A file to import. Only those of an export have a checksum.
pub(crate) struct Source {
    name: String,
    bytes: u64,
    sha256: Option<String>,
}

impl Source {
    pub(crate) fn listed(file: &Listed) -> Self {
        Self { name: file.name.clone(), bytes: file.bytes, sha256: Some(file.sha256.clone()) }
    }
}

/// Imports this part's files, and says what it has done. `name` defaults to that of the exported table.
///
/// A table that exists takes the export's learning rate only with `restore_lr`.
pub async fn import(job: &Job<'_>, name: Option<&str>, restore_lr: bool) -> Result<String> {
    let mut folder = Folder::open(job.location)?;
    let (manifest, sources) = find_sources(&mut folder).await?;
    ensure!(!restore_lr || manifest.is_some(), "plain files have no learning rate; leave out --restore-lr");
    let sources: Vec<_> =
        (0..).zip(sources).filter_map(|(nth, it)| job.part.takes(nth).then_some(it)).collect();
    let name = name.or(manifest.as_ref().map(|manifest| &*manifest.table));
    let existing = match name {
        Some(name) => open_if_present(job, name).await?,
        None => None,
    };

    let exported = manifest.as_ref().map(|manifest| manifest.definition);
    let spec = existing.as_ref().map(|table| table.spec).or(exported);
    let rows = check(&folder, &sources, spec, exported.is_none()).await?;
    let (Some(name), Some(spec)) = (name, spec) else {
        bail!(
            "plain files need a table to go into: create it with `client.table(...)`, and name it with --table"
        );
    };
    let keeps_state = keeps_state(name, &spec, exported)?;
    // Workers may have created the table while the files were checked.
    let is_new = existing.is_none() && open_if_present(job, name).await?.is_none();
    let mut table = match existing {
        Some(table) => table,
        None => job.client.create_table(name, spec, job.patience).await?,
    };
    let exported_rate = manifest.as_ref().map(|manifest| manifest.rate_for(&spec));
    if let Some(rate) = exported_rate.filter(|_| is_new || restore_lr) {
        table = job.client.set_rate(&table, rate, job.patience).await?;
    }

    let state = if keeps_state { spec.whole_row_floats() - spec.dim } else { 0 };
    let widths = Widths { vector: spec.dim as usize, state: state as usize };
    let loading = async {
        let histories = job.admin.histories(job.client.map(), job.patience).await?;
        load(job, &folder, &sources, &table, widths, rows, usize::MAX).await?;
        histories.check(job.admin, job.patience).await?;
        let is_there = open_if_present(job, name).await?.is_some_and(|now| now.id == table.id);
        ensure!(
            is_there,
            "table {name:?} has meanwhile been dropped, restored, or lost in an `embedps recover`"
        );
        Ok(())
    };
    loading.await.context("the import is incomplete, and can be run again")?;
    let state = if keeps_state { "" } else { ", without optimizer state" };
    let rate = exported_rate.map(|rate| rate.lr).filter(|lr| *lr != table.rate.lr).map(|lr| {
        format!(
            " It keeps its learning rate of {}; --restore-lr would set the export's, {lr}.",
            table.rate.lr
        )
    });
    Ok(format!("Imported {rows} rows into {name:?}{state} (part {}).{}", job.part, rate.unwrap_or_default()))
}

async fn find_sources(folder: &mut Folder) -> Result<(Option<Described>, Vec<Source>)> {
    let plain = |(name, bytes)| Source { name, bytes, sha256: None };
    if let Some(file) = folder.split_file().await {
        return Ok((None, vec![plain(file)]));
    }
    let present = folder.list().await?;
    let parts = Manifest::<Described>::read_all(folder, &present).await?;
    if let Some(first) = parts.first() {
        let sources = parts.iter().flat_map(|part| &part.files).map(Source::listed).collect();
        return Ok((Some(first.about.clone()), sources));
    }
    // As other readers of Parquet folders do, it passes over hidden names and nothing else.
    let is_data = |name: &str| !name.starts_with(['_', '.']);
    if let Some(name) = folder.subfolders().await?.iter().find(|name| is_data(name)) {
        bail!("{} has the subfolder {name}; import each folder of files by itself", folder.location);
    }
    let sources: Vec<_> = present.into_iter().filter(|(name, _)| is_data(name)).map(plain).collect();
    ensure!(!sources.is_empty(), "there is no finished export and no Parquet file at {}", folder.location);
    Ok((None, sources))
}

async fn open_if_present(job: &Job<'_>, name: &str) -> Result<Option<Table>> {
    match job.client.open_table(name, job.patience).await {
        Err(Error::NoSuchTable(_)) => Ok(None),
        other => Ok(Some(other?)),
    }
}

/// State means something only to the kind of optimizer that made it.
fn keeps_state(name: &str, spec: &TableSpec, exported: Option<TableSpec>) -> Result<bool> {
    let Some(TableSpec { dim, optimizer, .. }) = exported else { return Ok(false) };
    ensure!(
        dim == spec.dim,
        "the export has {dim} columns and table {name:?} has {}; name another with --table",
        spec.dim
    );
    Ok(discriminant(&optimizer) == discriminant(&spec.optimizer))
}

/// Returns the number of rows. A plain file has no checksum, so its values are looked at instead.
async fn check(folder: &Folder, sources: &[Source], spec: Option<TableSpec>, is_plain: bool) -> Result<u64> {
    let bar = progress_bar("Checking", sources.iter().map(|source| source.bytes).sum());
    let widths = spec.filter(|_| is_plain).map(|spec| Widths { vector: spec.dim as usize, state: 0 });
    let finite = |columns: Columns| {
        ensure!(columns.vectors.iter().all(|value| value.is_finite()), "a value is NaN or infinite");
        Ok(())
    };
    let checks = stream::iter(sources).map(async |source| {
        let reader = open(folder, source).await?;
        let rows = reader.rows();
        if let Some(widths) = widths {
            let reading = spawn_blocking(move || reader.read(widths, usize::MAX, finite)).await?;
            reading.with_context(|| format!("cannot import {}", source.name))?;
        }
        bar.inc(source.bytes);
        anyhow::Ok(rows)
    });
    checks.buffer_unordered(PARALLEL_FILES).try_fold(0, async |sum, rows| Ok(sum + rows)).await
}

async fn open(folder: &Folder, Source { name, sha256: expected, .. }: &Source) -> Result<Reader> {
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

/// At most `flight_rows` are under way at once.
pub(crate) async fn load(
    job: &Job<'_>,
    folder: &Folder,
    sources: &[Source],
    table: &Table,
    widths: Widths,
    rows: u64,
    flight_rows: usize,
) -> Result<()> {
    let bar = progress_bar("Importing", rows);
    let loads = stream::iter(sources).map(async |source| {
        let (reader, (sender, mut chunks)) = (open(folder, source).await?, mpsc::channel(1));
        let reading = spawn_blocking(move || {
            reader.read(widths, flight_rows / PARALLEL_FILES, |chunk| Ok(sender.blocking_send(chunk)?))
        });
        let assigning = async {
            while let Some(chunk) = chunks.recv().await {
                let whole_rows = (widths.state > 0).then(|| chunk.whole_rows(widths));
                let edit = whole_rows.as_deref().map_or(Edit::Weights(&chunk.vectors), Edit::WholeRows);
                job.client.edit(table, &chunk.ids, edit, job.patience).await?;
                // With the other files' chunks the shards have enough to do, and a failure stops the import.
                job.client.flush(job.patience).await?;
                bar.inc(chunk.ids.len() as u64);
            }
            Ok(())
        };
        try_join(async { reading.await? }, assigning).await.map(drop)
    });
    loads.buffer_unordered(PARALLEL_FILES).try_collect::<()>().await?;
    ensure!(
        job.client.losses().take().is_empty(),
        "a shard has lost some of the rows in an `embedps recover`"
    );
    Ok(())
}
