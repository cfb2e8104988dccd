//! Assigns the rows of an export, or of plain files of IDs and vectors, to a table.
//!
//! Nothing is changed before this part's files have all been read once and found sound, and no ID has been found in two
//! files of any parts. It succeeds only if no `embedps recover` can have lost any of its rows meanwhile.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::{Import, Purpose};
use embedps_client::Error;
use embedps_protocol::{Level, MAX_STALENESS};
use embedps_table::{Rate, Table, TableId, TableSpec};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::capacity::{Assignment, Demand, Keep};
use crate::columns::{Columns, Widths};
use crate::folder::Folder;
use crate::job::{Job, PARALLEL_LOADS, Part, progress_bar};
use crate::load::{Source, Targets, open, open_column};
use crate::manifest::{Manifest, ROWS_PREFIX};
use crate::new_rows;
use crate::plain;
use crate::positions::{Dealer, ShardPositions};
use crate::reader::{ColumnNames, Layout};
use crate::repeats::{Repeats, Search};
use crate::staging::{Filler, Staging};
use crate::subject::Described;

/// What an import may be told.
pub struct ImportOptions {
    /// The table to load into, if not the one that was exported.
    pub table: Option<String>,
    /// Whether a table that exists takes the export's learning rate.
    pub restore_lr: bool,
    /// Those of plain files.
    pub columns: ColumnNames,
}

/// Imports this part's files, and says what it has done.
pub async fn import(job: &Job<'_>, options: ImportOptions) -> Result<String> {
    let ImportOptions { table: name, restore_lr, columns: names } = options;
    let mut folder = Folder::open(job.location, job.patience)?;
    let (manifest, sources) = find_sources(&mut folder).await?;
    ensure!(!restore_lr || manifest.is_some(), "plain files have no learning rate; leave out --restore-lr");
    ensure!(
        names == ColumnNames::default() || manifest.is_none(),
        "an export's columns have fixed names; leave out --id-column and --vector-column"
    );
    let name = name.as_deref().or(manifest.as_ref().map(|manifest| &*manifest.table));
    let existing = match name {
        Some(name) => open_if_present(job, name).await?,
        None => None,
    };

    let exported = manifest.as_ref().map(|manifest| manifest.definition);
    let spec = existing.as_ref().map(|table| table.spec).or(exported);
    let (Some(name), Some(spec)) = (name, spec) else {
        // They may be those of an unfinished export, and then that is the better thing to say.
        open(&folder, &sources[0]).await?;
        bail!(
            "plain files need a table to go into: create it with `client.table(...)`, and name it with --table"
        );
    };
    let keeps_state = keeps_state(name, &spec, exported)?;
    let state = if keeps_state { spec.whole_row_floats() - spec.dim } else { 0 };
    let layout = Layout { names, widths: Widths { vector: spec.dim as usize, state: state as usize } };
    let own: Vec<_> =
        (0..).zip(&sources).filter(|(nth, _)| job.part.takes(*nth)).map(|(_, it)| it.clone()).collect();
    let listed_rows = sources.iter().filter_map(|source| source.rows).fold(0, u64::saturating_add);
    let (rows, superseded, all_ids) = match manifest {
        Some(_) => (check_listed(&folder, &own).await?, 0, listed_rows),
        None => check_plain(&folder, &sources, job.part, &layout).await?,
    };
    let map = job.client.map();
    let checking = async {
        if let Some(demand) = Demand::new(&map, &spec) {
            // The catalog has found memory for all of that, or will be asked to.
            let demand = read_ids(&folder, &sources, &layout.names, demand, Demand::add).await?;
            let is_alone = existing.is_none() && job.part == Part::WHOLE;
            let may_spare = is_alone && job.admin.level(&map).await >= Level::SECOND;
            return demand
                .check(job, existing.as_ref(), if may_spare { Keep::AllOfAnExport } else { Keep::All })
                .await;
        }
        let import = Import { table: existing.as_ref(), spec: &spec, is_export: manifest.is_some() };
        let read = async || {
            read_ids(&folder, &sources, &layout.names, Search::default(), |it, ids| it.add(ids, 0)).await
        };
        new_rows::check(job, import, all_ids, read).await.map(|()| Assignment::Plain)
    };
    let assignment = checking.await.context("nothing was imported")?;
    if let Some(manifest) = manifest.as_ref().filter(|_| assignment == Assignment::Sparing) {
        let export = WholeExport { folder: &folder, sources: &own, rows };
        export.load_as_new(job, (name.into(), spec, manifest.rate())).await.context(
            "so full a table must be imported as a clone, unless you create it with a higher max_rows first",
        )?;
        return Ok(format!("Imported {rows} rows into {name:?} (part {}).", job.part));
    }
    // Workers may have created the table while the files were checked.
    let is_new = existing.is_none() && open_if_present(job, name).await?.is_none();
    if is_new && spec.capacity.is_some() {
        job.admin.create_in_full_cluster(map.clone(), name, spec, job.patience).await;
    }
    let mut table = match existing {
        Some(table) => table,
        None => job.client.create_table(name, spec, job.patience).await?,
    };
    let exported_rate = manifest.as_ref().map(|manifest| manifest.rate_for(&spec));
    if let Some(rate) = exported_rate.filter(|_| is_new || restore_lr) {
        table = job.client.set_rate(&table, rate, job.patience).await?;
    }

    let loading = async {
        let histories = job.admin.histories(job.client.map(), job.patience).await?;
        let evicted_before = count_evictions(job, &table).await?;
        let targets = Targets {
            names: layout.names.clone(),
            tables: vec![(layout.widths, Some(table.clone()))],
            spared: [].into(),
        };
        Arc::new(targets).load(job, &folder, &own, &progress_bar("Importing", rows)).await?;
        histories.check(job.admin, job.patience).await?;
        let is_there = open_if_present(job, name).await?.is_some_and(|now| now.id == table.id);
        ensure!(
            is_there,
            "table {name:?} has meanwhile been dropped, restored, or lost in an `embedps recover`"
        );
        Ok(count_evictions(job, &table).await?.saturating_sub(evicted_before))
    };
    let evicted = loading.await.context("the import is incomplete, and can be run again")?;
    // Only then does every other client's pull show the last rows.
    sleep(MAX_STALENESS).await;
    let state = if keeps_state { "" } else { ", without optimizer state" };
    let rate = exported_rate.map(|rate| rate.lr).filter(|lr| *lr != table.rate.lr).map(|lr| {
        format!(
            " It keeps its learning rate of {}; --restore-lr would set the export's, {lr}.",
            table.rate.lr
        )
    });
    let repeats = (superseded > 0).then(|| {
        format!(" In all files, {superseded} rows gave way to a later one of their file with the same ID.")
    });
    let evictions = (evicted > 0).then(|| format!(" Meanwhile other pushes had {evicted} rows evicted."));
    let remarks = String::from_iter(rate.into_iter().chain(repeats).chain(evictions));
    Ok(format!("Imported {rows} rows into {name:?}{state} (part {}).{remarks}", job.part))
}

/// One that is loaded as a clone would be, so that its table appears with all its rows.
struct WholeExport<'a> {
    folder: &'a Folder,
    sources: &'a [Source],
    rows: u64,
}

impl WholeExport<'_> {
    async fn load_as_new(&self, job: &Job<'_>, table: (String, TableSpec, Rate)) -> Result<()> {
        let staging = Staging {
            job,
            purpose: Purpose::Clone,
            is_own: false,
            positions: &Dealer::new(ShardPositions::default(), None),
            rows: &|_| self.rows,
            lowers_capacity: false,
            evicted: 0.into(),
            has_dropped: &false.into(),
        };
        // Its future is large, and most imports never need it.
        Box::pin(staging.run(vec![table], self)).await.map(drop)
    }
}

impl Filler for WholeExport<'_> {
    async fn fill(&self, job: &Job<'_>, tables: &[Table], spared: &BTreeSet<TableId>) -> Result<()> {
        let tables = Vec::from_iter(tables.iter().map(|it| (Widths::whole(&it.spec), Some(it.clone()))));
        let targets = Arc::new(Targets { names: ColumnNames::default(), tables, spared: spared.clone() });
        targets.load(job, self.folder, self.sources, &progress_bar("Importing", self.rows)).await
    }
}

/// Those of all parts.
async fn read_ids<T: Send + 'static>(
    folder: &Folder,
    sources: &[Source],
    names: &ColumnNames,
    mut ids: T,
    add: fn(&mut T, &[u64]) -> Result<()>,
) -> Result<T> {
    let readers = stream::iter(sources).map(|source| open_column(folder, source, &names.id));
    let mut readers = readers.buffer_unordered(PARALLEL_LOADS);
    while let Some(reader) = readers.try_next().await? {
        let layout = Layout { names: names.clone(), widths: Widths::NONE };
        let read = move || reader.read(&layout, usize::MAX, |chunk| add(&mut ids, &chunk.ids)).map(|()| ids);
        ids = spawn_blocking(read).await??;
    }
    Ok(ids)
}

async fn count_evictions(job: &Job<'_>, table: &Table) -> Result<u64> {
    Ok(if table.spec.capacity.is_some() { job.usage(table).await?.tally.evicted } else { 0 })
}

async fn find_sources(folder: &mut Folder) -> Result<(Option<Described>, Vec<Source>)> {
    if let Some(file) = folder.split_file().await? {
        return Ok((None, vec![Source::plain(file)]));
    }
    let present = folder.list().await?;
    let parts = Manifest::<Described>::read_all(folder, &present).await?;
    if let Some(first) = parts.first() {
        if let Some(name) = present
            .keys()
            .find(|it| plain::is_data(it) && it.ends_with(".parquet") && !it.starts_with(ROWS_PREFIX))
        {
            bail!(
                "{name} is no part of the export in {}; move it away, and import it by itself",
                folder.location
            );
        }
        let sources = Source::interleaved(parts.iter().flat_map(|part| &part.files), Some(0));
        return Ok((Some(first.about.clone()), sources));
    }
    let sources: Vec<_> = plain::files(folder).await?.into_iter().map(Source::plain).collect();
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

/// Returns the number of rows.
async fn check_listed(folder: &Folder, sources: &[Source]) -> Result<u64> {
    let bar = progress_bar("Checking", sources.iter().map(|source| source.bytes).sum());
    let checks = stream::iter(sources).map(async |source| {
        let rows = open(folder, source).await?.rows();
        bar.inc(source.bytes);
        anyhow::Ok(rows)
    });
    checks.buffer_unordered(PARALLEL_LOADS).try_fold(0, async |sum, rows| Ok(sum + rows)).await
}

/// Plain files have no checksums, so this part's values are looked at instead, and the IDs of all parts. Returns the number of
/// this part's rows, of all rows that a later one of their file supersedes, and of all others.
async fn check_plain(
    folder: &Folder,
    sources: &[Source],
    part: Part,
    layout: &Layout,
) -> Result<(u64, u64, u64)> {
    let bar = progress_bar("Checking", sources.iter().map(|source| source.bytes).sum());
    let search = Arc::new(Mutex::new(Search::default()));
    let check = async |nth: u32, source: &Source| {
        let (is_own, mut layout, search) = (part.takes(nth as usize), layout.clone(), search.clone());
        let reader = if is_own {
            open(folder, source).await?
        } else {
            layout.widths.vector = 0;
            open_column(folder, source, &layout.names.id).await?
        };
        let rows = if is_own { reader.rows() } else { 0 };
        let take = move |Columns { ids, vectors, .. }| {
            if let Some(at) = vectors.iter().position(|value| !value.is_finite()) {
                bail!("a value of ID {} is NaN, or infinite as a float32", ids[at / layout.widths.vector]);
            }
            search.lock().expect("nothing panics under it").add(&ids, nth)
        };
        spawn_blocking(move || reader.read(&layout, usize::MAX, take)).await??;
        bar.inc(source.bytes);
        anyhow::Ok(rows)
    };
    let checks = stream::iter((0..).zip(sources)).map(async |(nth, source)| {
        check(nth, source).await.with_context(|| format!("cannot import {}", source.name))
    });
    let rows = checks.buffer_unordered(PARALLEL_LOADS).try_fold(0, async |sum, rows| Ok(sum + rows)).await?;

    let search = std::mem::take(&mut *search.lock().expect("nothing panics under it"));
    let finish = || {
        let mut ids = 0;
        search.finish(&mut |_| ids += 1).map(|repeats| (repeats, ids))
    };
    let (repeats, ids) = spawn_blocking(finish).await??;
    match repeats {
        Repeats::WithinFiles(superseded) => Ok((rows, superseded, ids)),
        Repeats::AcrossFiles { id, files } => {
            let [one, other] = files.map(|nth| &sources[nth as usize].name);
            bail!(
                "{one} and {other} both have a row for ID {id}, and nothing says which should hold. Remove the \
                 duplicates, or import the files one at a time, the newest last"
            )
        }
    }
}
