//! Writes tables to files as each shard had them at one entry of its log, while training goes on.
//!
//! The files are [published](crate::publish) at the end, so a part is whole and of one run, or has no manifest.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use embedps_admin::{CutLease, PARALLEL_REQUESTS, RENEWAL_PERIOD, Scan};
use embedps_protocol::ShardId;
use embedps_table::{Cursor, Table};
use futures_util::future::{Either, join_all, maybe_done, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::claim::Claim;
use crate::export::{SHARD_HASHES, write_rows};
use crate::folder::Folder;
use crate::job::{Job, PARALLEL_FILES, progress_bar};
use crate::manifest::{CLAIM_NAME, Listed, MANIFEST_PREFIX, Manifest, RETRIED_NAME};
use crate::notes::{NoStep, Notes};
use crate::positions::ShardPositions;
use crate::publish::Publisher;
use crate::subject::{Described, Snapshot};

/// How soon a shard hears that rows have been read, and stops putting them aside.
const PROGRESS_PERIOD: Duration = Duration::from_millis(50);
/// How long a snapshot that has failed tries to release its cuts. The shard that it failed on will hardly answer.
const RELEASE_TIME: Duration = Duration::from_millis(500);
/// Of a table's name, in those of its files.
const MAX_NAME_CHARS: usize = 64;

/// Writes this part's shards of the named tables, or of all, and says what it has done. `on_cut` is called once later
/// pushes can no longer get into it.
pub async fn snapshot(
    job: &Job<'_>,
    names: Option<&[String]>,
    notes: Notes,
    on_cut: impl FnOnce(),
) -> Result<String> {
    ensure!(
        serde_json::from_str::<serde::de::IgnoredAny>(&notes.metadata).is_ok(),
        "the metadata is not JSON"
    );
    let (folder, Job { location, part, .. }) = (Folder::open(job.location)?, job);
    let publisher = Publisher { folder: &folder, part: job.part };
    let tables = choose_tables(job, names).await?;
    let ids: Vec<_> = tables.iter().map(|table| table.id.0.to_string()).collect();
    let source = format!("{}/{}", job.client.map().cluster, ids.join(","));
    let (claim, present) = (Claim::new::<Snapshot>(part.count, &source, Some(&notes)), folder.list().await?);
    let finished_parts = present.keys().filter(|name| name.starts_with(MANIFEST_PREFIX)).count();
    if present.contains_key(&part.manifest_name()) && finished_parts < part.count as usize {
        note_retry(&publisher, &claim).await?;
    }
    publisher.check_folder::<Snapshot>(&present).await?;
    ensure!(part.count == 1 || !notes.is_empty(), NoStep);
    // The folder is spoken for, so a part that does not belong need not write its rows to learn that.
    if finished_parts > 0 || present.contains_key(CLAIM_NAME) {
        publisher.check_claim::<Snapshot>(&claim).await?;
    }
    // A run that began before any part was finished is not of a second attempt.
    let check_attempt = async || {
        ensure!(
            finished_parts == 0 || !folder.has(RETRIED_NAME).await?,
            "a part in {location} has been tried twice with this metadata, so part {part} may be of a later step than \
             that one; write all parts into an empty folder"
        );
        Ok(())
    };
    check_attempt().await?;

    let (files, writers) = cut_and_draft(job, &publisher, &tables, on_cut).await?;
    let about = Snapshot { notes, tables: tables.iter().map(Described::new).collect(), writers };
    let ours = Manifest::new(source, about, job.part, files);
    let finished = publisher.race(&ours, check_attempt(), job.patience).await?;
    ensure!(
        finished == ours,
        "{location} already holds part {part} of a snapshot, which another run has written"
    );
    let (rows, tables) = (ours.files.iter().map(|file| file.rows).sum::<u64>(), tables.len());
    Ok(format!("Wrote a snapshot of {rows} rows in {tables} tables to {location} (part {part})."))
}

/// The part is finished, and others are not. If it is given the same metadata again, then so are they, and would complete
/// the snapshot with the rows of a later step.
async fn note_retry(Publisher { folder, part }: &Publisher<'_>, ours: &Claim) -> Result<()> {
    let earlier = Manifest::<Snapshot>::read_part(folder, &part.manifest_name()).await;
    if earlier.is_ok_and(|earlier| ours.check(&Claim::of(&earlier)).is_ok()) {
        folder.create(RETRIED_NAME, Default::default()).await?;
    }
    Ok(())
}

/// In the order of their IDs, which is that of a cut's cursors.
async fn choose_tables(job: &Job<'_>, names: Option<&[String]>) -> Result<Vec<Table>> {
    let mut tables = job.client.tables(job.patience).await?;
    if let Some(names) = names {
        if let Some(name) = names.iter().find(|name| tables.iter().all(|table| table.name != **name)) {
            bail!(embedps_client::Error::NoSuchTable(name.clone()));
        }
        tables.retain(|table| names.contains(&table.name));
    }
    ensure!(!tables.is_empty(), "there is no table to take a snapshot of");
    Ok(tables)
}

async fn cut_and_draft(
    job: &Job<'_>,
    publisher: &Publisher<'_>,
    tables: &[Table],
    on_cut: impl FnOnce(),
) -> Result<(Vec<Listed>, ShardPositions)> {
    let (map, key, room) = (job.client.map(), embedps_net::random(), Semaphore::new(PARALLEL_REQUESTS));
    let shards = map.shard_ids().filter(|shard| job.part.takes(shard.0 as usize));
    let shards: Vec<(ShardId, Cell<Cursor>)> = shards.map(|shard| (shard, Cursor::START.into())).collect();
    let (positions, prefix) = (RefCell::new(ShardPositions::default()), job.part.own_rows_prefix());

    let writing = async {
        let ids = || tables.iter().map(|table| table.id).collect();
        let cuts = stream::iter(&shards).map(async |(shard, read_to)| {
            anyhow::Ok((job.admin.cut(map.clone(), *shard, key, ids(), job.patience).await?, read_to))
        });
        let cuts: Vec<_> = cuts.buffered(PARALLEL_REQUESTS).try_collect().await?;
        on_cut();
        let bar = progress_bar("Writing", (shards.len() * tables.len()) as u64 * SHARD_HASHES);
        let drafts = stream::iter(cuts).map(async |(mut scan, read_to): (Scan, _)| {
            let writers = scan.writers(key).await?;
            positions.borrow_mut().add(scan.shard(), &writers, tables);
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
        drafts.buffer_unordered(PARALLEL_FILES).try_concat().await
    };
    let lease = |shard| job.admin.cut_lease(map.clone(), shard, key);
    let keeping = join_all(shards.iter().map(|(shard, read_to)| keep(lease(*shard), read_to, &room)));
    let mut keeping = pin!(maybe_done(keeping));
    let files: Result<Vec<Listed>> = {
        let mut writing = pin!(writing);
        match select(&mut writing, &mut keeping).await {
            Either::Left((files, _)) => files,
            Either::Right(_) => writing.await,
        }
    };
    shards.iter().for_each(|(_, read_to)| read_to.set(Cursor::END));
    let release_time = if files.is_ok() { job.patience.max(RELEASE_TIME) } else { RELEASE_TIME };
    let _ = timeout(release_time, keeping).await;
    let mut files = files?;
    files.sort_by(|a, b| a.name.cmp(&b.name));
    Ok((files, positions.take()))
}

/// Tells a shard how far it has been read, up to the end. A shard that is not told gives its cut up after the lease.
async fn keep(mut lease: CutLease<'_>, read_to: &Cell<Cursor>, room: &Semaphore) {
    let (mut told, mut told_at) = (Cursor::START, Instant::now());
    while told != Cursor::END {
        sleep(PROGRESS_PERIOD).await;
        if read_to.get() != told || told_at.elapsed() >= RENEWAL_PERIOD {
            let _room = room.acquire().await;
            (told, told_at) = (read_to.get(), Instant::now());
            let _ = lease.renew(told).await;
        }
    }
}

fn file_name(table: &str) -> String {
    table.chars().take(MAX_NAME_CHARS).map(|it| if it.is_ascii_alphanumeric() { it } else { '_' }).collect()
}
