//! Writes a table to files: every push acknowledged before the export began, and each row whole and once.

use std::slice;

use anyhow::Result;
use embedps_admin::Owner;
use embedps_protocol::HashRange;
use embedps_table::Table;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::columns::Schema;
use crate::files::{Files, SHARD_HASHES};
use crate::folder::Folder;
use crate::job::{Job, PARALLEL_FILES, Part, progress_bar};
use crate::manifest::{Listed, Manifest};
use crate::publish::Publisher;
use crate::subject::Described;

/// Exports this part's share of a table, and says what it has done.
pub async fn export(job: &Job<'_>, name: &str) -> Result<String> {
    let (folder, map) = (Folder::open(job.location, job.patience)?, job.client.map());
    let table = job.client.open_table(name, job.patience).await?;
    let (publisher, Job { location, part, .. }) = (Publisher::new(&folder, job.part), job);
    let present = folder.list().await?;
    publisher.check_folder::<Described>(&present).await?;
    // Earlier releases dealt shards out to the parts, so theirs do not fit with these.
    let division = if *part == Part::WHOLE { "" } else { "/ranges" };
    let source = format!("{}/{}{division}", map.cluster, table.id.0);
    let files = draft(job, &publisher, &table).await;
    let drafted = files.map(|files| Manifest::new(source, Described::new(&table), job.part, files));
    let finished = publisher.publish(drafted, job.patience).await?;
    let (rows, count) = (finished.files.iter().map(|file| file.rows).sum::<u64>(), finished.files.len());
    Ok(format!("Exported {rows} rows of {name:?} to {count} files in {location} (part {part})."))
}

/// A part is a range of hashes, and so the same whether or not shards were split since another part ran.
async fn draft(job: &Job<'_>, publisher: &Publisher<'_>, table: &Table) -> Result<Vec<Listed>> {
    let owners =
        Owner::of(&job.client.map(), HashRange::even(job.part.index as usize, job.part.count as usize));
    let (bar, tables) =
        (progress_bar("Exporting", owners.len() as u64 * SHARD_HASHES), slice::from_ref(table));
    let files = Files {
        publisher,
        tables,
        first: 0,
        schema: Schema::of_rows(tables, false),
        prefix: publisher.rows_prefix(),
        bar: &bar,
    };
    let drafts = stream::iter(owners)
        .map(|owner| files.draft(owner.shard, job.admin.pages(owner, None, tables, job.patience), |_| ()));
    let drafts = drafts.buffer_unordered(PARALLEL_FILES).try_concat().await?;
    let mut files = Vec::from_iter(drafts.into_iter().map(|(file, _)| file));
    files.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(files)
}
