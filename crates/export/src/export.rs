//! Writes a table to files: every push acknowledged before the export began, and each row whole and once.

use std::slice;

use anyhow::{Result, ensure};
use embedps_admin::Owner;
use embedps_protocol::HashRange;
use embedps_table::Table;
use futures_util::{StreamExt, TryStreamExt, stream};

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
    let (publisher, Job { location, part, .. }) = (Publisher { folder: &folder, part: job.part }, job);
    let present = folder.list().await?;
    publisher.check_folder::<Described>(&present).await?;
    // Earlier releases dealt shards out to the parts, so theirs do not fit with these.
    let division = if *part == Part::WHOLE { "" } else { "/ranges" };
    let (is_chosen, source) =
        (present.contains_key(&part.choice_name()), format!("{}/{}{division}", map.cluster, table.id.0));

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

/// A part is a range of hashes, and so the same whether or not shards were split since another part ran.
async fn draft(job: &Job<'_>, publisher: &Publisher<'_>, table: &Table) -> Result<Vec<Listed>> {
    let owners =
        Owner::of(&job.client.map(), HashRange::even(job.part.index as usize, job.part.count as usize));
    let (bar, tables) =
        (progress_bar("Exporting", owners.len() as u64 * SHARD_HASHES), slice::from_ref(table));
    let files = Files { publisher, tables, prefix: job.part.rows_prefix(), bar: &bar };
    let drafts = stream::iter(owners)
        .map(|owner| files.draft(owner.shard, job.admin.pages(owner, None, tables, job.patience), |_| ()));
    let drafts = drafts.buffer_unordered(PARALLEL_FILES).try_concat().await?;
    let mut files = Vec::from_iter(drafts.into_iter().map(|(file, _)| file));
    files.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(files)
}
