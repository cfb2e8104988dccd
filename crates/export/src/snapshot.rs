//! Writes tables to files as each shard had them at one entry of its log, while training goes on.
//!
//! The files are [published](crate::publish) at the end, so a part is whole and of one run, or has no manifest.

use std::cell::RefCell;

use anyhow::{Result, ensure};
use embedps_table::{Cursor, Table};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::claim::Claim;
use crate::cut::{Ticket, cut};
use crate::export::{SHARD_HASHES, write_rows};
use crate::folder::Folder;
use crate::job::{Job, PARALLEL_FILES, Part, progress_bar};
use crate::leases::{Progress, hold};
use crate::manifest::{CLAIM_NAME, Listed, MANIFEST_PREFIX, Manifest};
use crate::notes::Notes;
use crate::positions::ShardPositions;
use crate::publish::Publisher;
use crate::subject::Snapshot;

/// Of a table's name, in those of its files.
const MAX_NAME_CHARS: usize = 64;

/// Which moment a snapshot is of.
pub enum Moment {
    /// That of a new cut of the named tables, or of all.
    Now(Option<Vec<String>>, Notes),
    /// That of an earlier cut, which several parts can share.
    Cut(Ticket),
}

/// Writes this part's shards, and says what it has done. `on_cut` is called once the folder has been checked, and later pushes can no
/// longer get into the snapshot.
pub async fn snapshot(job: &Job<'_>, moment: Moment, on_cut: impl FnOnce()) -> Result<String> {
    let Job { location, part, .. } = job;
    ensure!(
        *part == Part::WHOLE || matches!(moment, Moment::Cut(_)),
        "the parts of a snapshot must read one cut: run `embedps cut > FILE` once, and give each part --ticket FILE"
    );
    let folder = Folder::open(location, job.patience)?;
    let (publisher, present) = (Publisher { folder: &folder, part: job.part }, folder.list().await?);
    publisher.check_folder::<Snapshot>(&present).await?;
    // Then a part that does not belong need not write its rows to learn that.
    let is_claimed = present.keys().any(|name| name.starts_with(MANIFEST_PREFIX) || name == CLAIM_NAME);
    if is_claimed {
        let source = if let Moment::Cut(ticket) = &moment { ticket.source()? } else { String::new() };
        publisher.check_claim::<Snapshot>(&Claim::new::<Snapshot>(part.count, &source)).await?;
    }
    let ticket = match moment {
        Moment::Now(names, notes) => cut(job, names.as_deref(), notes).await?,
        Moment::Cut(ticket) => ticket,
    };
    ticket.check_cluster(&job.client.map())?;
    on_cut();

    let ((files, writers), source) = (draft(job, &publisher, &ticket).await?, ticket.source()?);
    let tables = ticket.tables.into_iter().map(|(_, table)| table).collect();
    let ours = Manifest::new(source, Snapshot { notes: ticket.notes, tables, writers }, job.part, files);
    let finished = publisher.race(&ours, job.patience).await?;
    ensure!(
        finished == ours,
        "{location} already holds part {part} of a snapshot, which another run has written"
    );
    let (rows, tables) = (ours.files.iter().map(|file| file.rows).sum::<u64>(), ours.about.tables.len());
    Ok(format!("Wrote a snapshot of {rows} rows in {tables} tables to {location} (part {part})."))
}

async fn draft(
    job: &Job<'_>,
    publisher: &Publisher<'_>,
    ticket: &Ticket,
) -> Result<(Vec<Listed>, ShardPositions)> {
    let tables =
        Vec::from_iter(ticket.tables.iter().map(|(id, it)| Table::new(*id, it.table.clone(), it.definition)));
    let map = job.client.map();
    let shards = map.shard_ids().filter(|shard| job.part.takes(shard.0 as usize));
    let shards: Vec<Progress> = shards.map(|shard| (shard, Cursor::START.into())).collect();
    let (positions, prefix) = (RefCell::new(ShardPositions::default()), job.part.own_rows_prefix());
    let bar = progress_bar("Writing", (shards.len() * tables.len()) as u64 * SHARD_HASHES);

    let drafts = stream::iter(&shards).map(async |(shard, read_to)| {
        let mut scan = job.admin.scan_cut(map.clone(), *shard, ticket.cuts[shard.0 as usize], job.patience);
        let writers = scan.writers(ticket.key).await?;
        positions.borrow_mut().add(*shard, &writers, &tables);
        let mut files = Vec::new();
        for (nth, table) in tables.iter().enumerate() {
            let prefix = format!("{prefix}{nth}-{}-", file_name(&table.name));
            let written =
                write_rows(publisher, &mut scan, table, &prefix, &bar, |to| read_to.set(to)).await?;
            files.extend(written.into_iter().map(|it| Listed { table: Some(table.name.clone()), ..it }));
        }
        read_to.set(Cursor::END);
        anyhow::Ok(files)
    });
    let mut files =
        hold(job, ticket.key, &shards, drafts.buffer_unordered(PARALLEL_FILES).try_concat()).await?;
    files.sort_by(|a, b| a.name.cmp(&b.name));
    Ok((files, positions.take()))
}

fn file_name(table: &str) -> String {
    table.chars().take(MAX_NAME_CHARS).map(|it| if it.is_ascii_alphanumeric() { it } else { '_' }).collect()
}
