//! Writes tables to files as each shard had them at one entry of its log, while training goes on.
//!
//! The files are [published](crate::publish) at the end, so a part is whole and of one run, or has no manifest.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use embedps_admin::DroppedTables;
use embedps_client::abridge;
use embedps_protocol::{Level, ShardId, SignedClaim};
use embedps_table::{Cursor, Order, Table};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;

use crate::absent::is_restored_within;
use crate::claim::Claim;
use crate::columns::Schema;
use crate::cut::{Ticket, cut};
use crate::files::{Drafts, Files, SHARD_HASHES};
use crate::folder::Folder;
use crate::increment::Parent;
use crate::job::{Job, PARALLEL_FILES, Part, progress_bar};
use crate::leases::{Progress, hold};
use crate::manifest::{CLAIM_NAME, Listed, MANIFEST_PREFIX, Manifest};
use crate::notes::Notes;
use crate::publish::Publisher;
use crate::shard_range::ShardRange;
use crate::subject::{Increment, Snapshot};

/// Of a table's name, in those of its files.
const MAX_NAME_CHARS: usize = 64;
/// So many tables have files of their own, which other programs read more easily. More share theirs, since a file for each table and
/// shard would take far longer than its rows.
pub(crate) const MAX_SEPARATE_TABLES: usize = 4;

/// Which moment a snapshot is of.
pub enum Moment {
    /// That of a new cut of the named tables, or of all.
    Now(Option<Vec<String>>, Notes),
    /// That of an earlier cut, which several parts can share.
    Cut(Ticket),
}

/// Writes this part's shards, and says what it has done. `on_cut` is called once the folder has been checked, and later pushes can no
/// longer get into the snapshot. If that fails, nothing is written.
pub async fn snapshot(
    job: &Job<'_>,
    moment: Moment,
    on_cut: impl FnOnce(&Ticket) -> Result<()>,
) -> Result<Written> {
    Ok(Written::new(job.location, job.part, &[write_part(job, moment, None, on_cut).await?]))
}

/// With a parent it writes only what has changed since that.
pub(crate) async fn write_part(
    job: &Job<'_>,
    moment: Moment,
    parent: Option<&Parent>,
    on_cut: impl FnOnce(&Ticket) -> Result<()>,
) -> Result<Manifest<Snapshot>> {
    let Job { location, part, .. } = job;
    ensure!(
        *part == Part::WHOLE || matches!(moment, Moment::Cut(_)),
        "the parts of a snapshot must read one cut: run `embedps cut > FILE` once, and give each part --ticket FILE"
    );
    let folder = Folder::open(location, job.patience)?;
    let (publisher, present) = (Publisher::new(&folder, job.part), folder.list().await?);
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
    on_cut(&ticket)?;

    let cuts = Vec::from_iter((0..).zip(&ticket.cuts).filter(|(nth, _)| part.takes(*nth)).map(|(_, it)| *it));
    let shards: Vec<Progress> =
        cuts.iter().map(|(it, _)| (ShardId(it.shard), Cursor::START.into())).collect();
    // One of several parts keeps its cuts until it is finished, and for a lease if it fails, so that it can be run again.
    let is_whole = *part == Part::WHOLE;
    let on_read = |nth: usize, to| shards[nth].1.set(if is_whole { to } else { Cursor::START });
    let writing = async {
        let drafted = Box::pin(draft(job, &publisher, &ticket, &cuts, parent, on_read)).await;
        let ours = publisher.publish(drafted, job.patience).await?;
        shards.iter().for_each(|(_, read_to)| read_to.set(Cursor::END));
        anyhow::Ok(ours)
    };
    let writing = async { if is_whole { writing.await.map(Ok) } else { Ok(writing.await) } };
    hold(job, ticket.key, &shards, writing).await?
}

/// What some parts of a snapshot hold.
pub struct Written {
    location: String,
    /// For the user.
    pub said: String,
    /// The tables that were cut, and were gone before they had been read.
    pub left_out: BTreeSet<String>,
}

impl Written {
    pub(crate) fn new(location: &str, part: Part, parts: &[Manifest<Snapshot>]) -> Self {
        let rows = |it: &Manifest<Snapshot>| match it.about.increment {
            Some(_) => it.about.shared_rows.iter().sum::<u64>(),
            None => it.files.iter().map(|file| file.rows).sum(),
        };
        let left_out = BTreeSet::from_iter(parts.iter().flat_map(|it| &it.about.left_out).cloned());
        let rows = parts.iter().map(rows).sum::<u64>();
        let tables = parts[0].about.tables.len().saturating_sub(left_out.len());
        let mut said =
            format!("Wrote a snapshot of {rows} rows in {tables} tables to {location} (part {part}).");
        if let Some(Increment { parent, .. }) = &parts[0].about.increment {
            let bytes = HumanBytes(parts.iter().map(Manifest::bytes).sum());
            said += &format!(" It is incremental, with {bytes} of changes since {parent}.");
        }
        Self { location: location.into(), said, left_out }
    }

    /// Every interface must show it, when the snapshot is written and when it is restored.
    pub fn warning(&self) -> Option<String> {
        let names = Vec::from_iter(self.left_out.iter().map(|name| format!("{name:?}")));
        (!names.is_empty()).then(|| {
            format!(
                "the snapshot in {} lacks tables that were dropped, or restored by their team, while it was written: {}",
                self.location,
                abridge(&names)
            )
        })
    }
}

/// The names of the tables that were gone before they had been read. It fails if the snapshot cannot do without one.
async fn left_out(
    job: &Job<'_>,
    ticket: &Ticket,
    all: &[Table],
    dropped: &DroppedTables,
) -> Result<Vec<String>> {
    let gone = Vec::from_iter(all.iter().enumerate().filter(|(_, table)| dropped.contains(table.id)));
    if gone.is_empty() {
        return Ok(Vec::new());
    }
    let map = job.admin.whole_map(&job.client.map(), job.patience).await?;
    let scope = Vec::from_iter(all.iter().map(|table| &*table.name));
    for (nth, Table { id, name, .. }) in &gone {
        let origin = ticket.catalog.as_ref().and_then(|it| it.origins.get(*nth)).unwrap_or(id);
        let is_restored = is_restored_within(&map, *origin, name, &scope);
        ensure!(!is_restored, "table {name:?} was restored before the snapshot had read it; take another");
        ensure!(
            ticket.has_all_tables && gone.len() < all.len(),
            "table {name:?} was dropped or replaced before the snapshot had read it"
        );
    }
    Ok(gone.into_iter().map(|(_, table)| table.name.clone()).collect())
}

/// Tells `on_read` how far the cut at each position has been read.
async fn draft(
    job: &Job<'_>,
    publisher: &Publisher<'_>,
    ticket: &Ticket,
    cuts: &[(ShardRange, SignedClaim)],
    parent: Option<&Parent>,
    on_read: impl Fn(usize, Cursor),
) -> Result<Manifest<Snapshot>> {
    let all =
        Vec::from_iter(ticket.tables.iter().map(|(id, it)| Table::new(*id, it.table.clone(), it.definition)));
    let writers = ticket.read_positions(job, cuts, &all).await?;
    let cut_origins = ticket.read_origins(job, cuts).await?;
    let is_past_level_1 = ticket.level > Level::FIRST;
    let is_shared = parent.is_some() || (is_past_level_1 && all.len() > MAX_SEPARATE_TABLES);
    let prefix = publisher.rows_prefix();
    let schema = Schema::of_rows(&all, true);
    let bar = progress_bar("Writing", (cuts.len() * all.len()) as u64 * SHARD_HASHES);
    let dropped = DroppedTables::default();

    let drafts = stream::iter(cuts).enumerate().map(async |(at, (range, cut))| {
        let mut drafts = Drafts::default();
        for (first, tables) in all.chunks(if is_shared { all.len() } else { 1 }).enumerate() {
            let table = (!is_shared).then_some(&tables[0].name);
            let label = table.map_or("tables".into(), |name| format!("{first}-{}", file_name(name)));
            let files =
                Files { publisher, tables, first, schema, prefix: format!("{prefix}{label}-"), bar: &bar };
            let pages = job
                .admin
                .pages(range.owner(job.client.map()), Some(*cut), tables, job.patience)
                .passing_over(&dropped);
            let cursor = |(nth, hash): (usize, u32)| {
                all.get(first + nth).map_or(Cursor::END, |it| Cursor { table: it.id, hash })
            };
            let on_read = |place| on_read(at, cursor(place));
            if let Some(parent) = parent {
                drafts = parent
                    .draft(publisher, (range.shard, Order::new(job.client.map().seed)), pages, on_read)
                    .await?;
                bar.inc(all.len() as u64 * SHARD_HASHES);
                continue;
            }
            for (file, counts) in files.draft(ShardId(range.shard), pages, on_read).await? {
                counts.into_iter().for_each(|(nth, rows)| *drafts.rows.entry(nth).or_default() += rows);
                drafts.files.push(Listed { table: table.cloned(), ..file });
            }
        }
        if !ticket.has_all_tables {
            left_out(job, ticket, &all, &dropped).await?;
        }
        anyhow::Ok(drafts)
    });
    let (mut files, mut shared_rows) = (Vec::new(), vec![0; if is_shared { all.len() } else { 0 }]);
    let mut sequences = Vec::new();
    for drafts in drafts.buffer_unordered(PARALLEL_FILES).try_collect::<Vec<_>>().await? {
        drafts.rows.into_iter().filter(|_| is_shared).for_each(|(nth, rows)| shared_rows[nth] += rows);
        files.extend(drafts.files);
        sequences.extend(drafts.sequences);
    }
    if let Some(parent) = parent {
        files.push(parent.draft_notice(publisher).await?);
    }
    let left_out = left_out(job, ticket, &all, &dropped).await?;
    files.retain(|file| file.table.as_ref().is_none_or(|name| !left_out.contains(name)));
    // Other programs read the files of a full snapshot without its manifest.
    if is_shared && parent.is_none() && !left_out.is_empty() {
        let gone = BTreeSet::from_iter((0..all.len()).filter(|nth| left_out.contains(&all[*nth].name)));
        let shared = Files { publisher, tables: &all, first: 0, schema, prefix, bar: &bar };
        files = Box::pin(shared.without(files, &gone)).await?;
        gone.iter().for_each(|nth| shared_rows[*nth] = 0);
    }
    files.sort_by(|a, b| a.name.cmp(&b.name));
    let (tables, ranges) = (
        ticket.tables.iter().map(|(_, it)| it.clone()).collect(),
        cuts.iter().filter(|_| is_past_level_1).map(|(range, _)| *range).collect(),
    );
    let cut_indexes =
        cuts.iter().filter(|_| is_past_level_1).map(|(_, cut)| cut.claim.position.index).collect();
    let map = job.client.map();
    let others =
        map.tables.visible().filter(|it| all.binary_search_by_key(&it.id, |table| table.id).is_err());
    let beside = is_past_level_1.then(|| others.map(|it| it.name.clone()).collect());
    let writers = if is_past_level_1 { writers } else { writers.spelled_out() };
    let about = Snapshot {
        notes: ticket.notes.clone(),
        tables,
        left_out,
        writers,
        ranges,
        cut_indexes,
        cut_origins,
        shared_rows,
        beside,
        catalog: ticket.catalog.clone(),
        increment: parent.map(|parent| parent.increment(sequences)),
    };
    Ok(Manifest::new(ticket.source()?, about, job.part, files))
}

fn file_name(table: &str) -> String {
    table.chars().take(MAX_NAME_CHARS).map(|it| if it.is_ascii_alphanumeric() { it } else { '_' }).collect()
}
