//! Writes a table to files: every push acknowledged before the export began, and each row whole and once.

use anyhow::{Result, ensure};
use bytes::Bytes;
use embedps_admin::Scan;
use embedps_table::batch::Page;
use embedps_table::{Cursor, Table, TableId};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::task::spawn_blocking;

use crate::columns::{Columns, Widths};
use crate::folder::Folder;
use crate::job::{Job, PARALLEL_FILES, progress_bar};
use crate::manifest::{Listed, Manifest, sha256};
use crate::publish::Publisher;
use crate::subject::Described;

/// A file ends once it has this many bytes of rows.
const FILE_BYTES: usize = 64 << 20;
/// Progress is counted in hashes, of which a shard has this many, and over which its rows are spread evenly.
pub(crate) const SHARD_HASHES: u64 = 1 << 32;

/// Exports this part's shards of a table, and says what it has done.
pub async fn export(job: &Job<'_>, name: &str) -> Result<String> {
    let (folder, map) = (Folder::open(job.location, job.patience)?, job.client.map());
    let table = job.client.open_table(name, job.patience).await?;
    let (publisher, Job { location, part, .. }) = (Publisher { folder: &folder, part: job.part }, job);
    let present = folder.list().await?;
    publisher.check_folder::<Described>(&present).await?;
    let (is_chosen, source) =
        (present.contains_key(&part.choice_name()), format!("{}/{}", map.cluster, table.id.0));

    let mut ours = None;
    if is_chosen {
        publisher.check_choice::<Described>().await?;
    } else {
        let offering = async {
            let files = draft(job, &publisher, &table).await?;
            publisher
                .offer(ours.insert(Manifest::new(source.clone(), Described::new(&table), job.part, files)))
                .await
        };
        // A run that finishes first takes the drafts from under the others.
        if let Err(error) = offering.await
            && !publisher.is_finished().await.unwrap_or(false)
        {
            return Err(error);
        }
    }
    let finished = publisher.finish().await?;
    let is_resumed = is_chosen && finished.source == source;
    ensure!(
        is_resumed || ours.as_ref() == Some(&finished),
        "{location} already holds part {part} of an export, which another run has written"
    );
    let (rows, count) = (finished.files.iter().map(|file| file.rows).sum::<u64>(), finished.files.len());
    let origin = if is_resumed { ", as an interrupted run had read them" } else { "" };
    Ok(format!("Exported {rows} rows of {name:?} to {count} files in {location} (part {part}){origin}."))
}

async fn draft(job: &Job<'_>, publisher: &Publisher<'_>, table: &Table) -> Result<Vec<Listed>> {
    let (map, prefix) = (job.client.map(), job.part.rows_prefix());
    let shards: Vec<_> = map.shard_ids().filter(|shard| job.part.takes(shard.0 as usize)).collect();
    let bar = progress_bar("Exporting", shards.len() as u64 * SHARD_HASHES);
    let scans = stream::iter(shards).map(async |shard| {
        let mut scan = job.admin.scan(map.clone(), shard, job.patience).await?;
        write_rows(publisher, &mut scan, table, &prefix, &bar, |_| ()).await
    });
    let mut files: Vec<Listed> = scans.buffer_unordered(PARALLEL_FILES).try_concat().await?;
    files.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(files)
}

/// Drafts the files of one shard's rows of a table, and tells `on_page` how far they have been read.
pub(crate) async fn write_rows<'a, 'b>(
    publisher: &Publisher<'_>,
    scan: &'a mut Scan<'b>,
    table: &Table,
    prefix: &str,
    bar: &ProgressBar,
    on_page: impl Fn(Cursor),
) -> Result<Vec<Listed>> {
    let (shard, whole, widths) = (scan.shard(), table.spec.whole_row_floats(), Widths::whole(&table.spec));
    let after_table = Cursor { table: TableId(table.id.0.saturating_add(1)), hash: 0 };
    let read_file = async |(scan, mut next_hash): (&'a mut Scan<'b>, Option<u32>)| {
        let (mut columns, mut counts) = (Columns::default(), Columns::default());
        let Some(first_hash) = next_hash else { return Ok(None) };
        while let Some(hash) = next_hash.filter(|_| columns.byte_len() + counts.byte_len() < FILE_BYTES) {
            let bytes = scan.page(Cursor { table: table.id, hash }).await?;
            let page = Page::parse(&bytes)?;
            let fits = page.rows.dim == whole && page.next_hash.is_none_or(|next| next > hash);
            ensure!(fits, "shard {shard} sent rows that do not fit the request");
            columns.add_rows(&page, widths);
            counts.add_counts(&page);
            next_hash = page.next_hash;
            on_page(next_hash.map_or(after_table, |hash| Cursor { table: table.id, hash }));
            bar.inc(next_hash.map_or(SHARD_HASHES, u64::from) - u64::from(hash));
        }
        // Even an empty table gets one file, from which readers learn its columns.
        let is_wanted = !columns.ids.is_empty() || (shard.0, first_hash) == (0, 0);
        let counts = (!counts.ids.is_empty()).then_some(("pushes.parquet", counts, Widths::NONE));
        Ok(Some(([is_wanted.then_some(("parquet", columns, widths)), counts], (scan, next_hash))))
    };
    let files = stream::try_unfold((scan, Some(0)), &read_file).enumerate().map(async |(nth, contents)| {
        let mut files = Vec::new();
        for (ending, columns, widths) in contents?.into_iter().flatten() {
            files.push(
                write(publisher, format!("{prefix}{:05}-{nth:05}.{ending}", shard.0), columns, widths)
                    .await?,
            );
        }
        Ok(files)
    });
    // The next file is read while one is written. The sooner rows are read, the fewer a snapshot has to put aside.
    files.buffered(2).try_concat().await
}

async fn write(publisher: &Publisher<'_>, name: String, columns: Columns, widths: Widths) -> Result<Listed> {
    let rows = (columns.ids.len() - columns.pushes.len()) as u64;
    let encode = move || {
        let bytes = Bytes::from(columns.encode(widths)?);
        anyhow::Ok((sha256(&*bytes)?, bytes))
    };
    let (sha256, bytes) = spawn_blocking(encode).await??;
    let file = Listed { name, table: None, rows, bytes: bytes.len() as u64, sha256 };
    publisher.draft(&file, bytes).await?;
    Ok(file)
}
