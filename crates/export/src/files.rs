//! Reads one shard's rows of some tables, and drafts them as files.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use embedps_admin::{PageRun, Pages};
use embedps_protocol::ShardId;
use embedps_table::{Table, USE_FLOATS};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::task::spawn_blocking;

use crate::columns::{Columns, Schema, Widths, encode};
use crate::delta::Digest;
use crate::manifest::{COUNTS_ENDING, HIDDEN, Listed, check_sum};
use crate::publish::Publisher;
use crate::reader::{ColumnNames, Reader};
use crate::subject::Sequence;

/// A file ends once it has this many bytes of rows.
const FILE_BYTES: usize = 64 << 20;
/// Progress is counted in hashes, of which a shard has this many in each table, and over which its rows are spread evenly.
pub(crate) const SHARD_HASHES: u64 = 1 << 32;

/// Rows by the position of their table.
type Runs = Vec<(usize, Columns)>;

/// Where the rows of some tables go. If there are several, they share the files.
pub(crate) struct Files<'a> {
    pub(crate) publisher: &'a Publisher<'a>,
    pub(crate) tables: &'a [Table],
    /// The position of the first of them in the manifest's list.
    pub(crate) first: usize,
    pub(crate) schema: Schema,
    pub(crate) prefix: String,
    pub(crate) bar: &'a ProgressBar,
}

/// A file, and how many rows it has of each table's position.
pub(crate) type Drafted = (Listed, Vec<(usize, u64)>);

/// What has been drafted of one shard.
#[derive(Default)]
pub(crate) struct Drafts {
    pub(crate) files: Vec<Listed>,
    /// Only an incremental snapshot has them.
    pub(crate) sequences: Vec<(Sequence, Digest)>,
    /// By the position of a table, all its rows, changed or not.
    pub(crate) rows: BTreeMap<usize, u64>,
}

#[derive(Default)]
struct Contents {
    rows: Runs,
    counts: Runs,
}

impl Files<'_> {
    /// Tells `on_read` each [place](Pages::place) up to which the rows have been read.
    pub(crate) async fn draft<'a>(
        &self,
        shard: ShardId,
        pages: Pages<'a>,
        on_read: impl Fn((usize, u32)),
    ) -> Result<Vec<Drafted>> {
        let progress = |(nth, hash): (usize, u32)| nth as u64 * SHARD_HASHES + u64::from(hash);
        let read_file = async |mut pages: Pages<'a>| {
            let (mut answers, mut bytes) = (Vec::new(), 0);
            while bytes < FILE_BYTES {
                let before = progress(pages.place());
                let Some(answer) = pages.next().await? else { break };
                bytes += answer.byte_len();
                answers.push(answer);
                on_read(pages.place());
                self.bar.inc(progress(pages.place()) - before);
            }
            anyhow::Ok((!answers.is_empty()).then_some((answers, pages)))
        };
        let files = stream::try_unfold(pages, &read_file).enumerate().map(async |(nth, answers)| {
            let (answers, widths) =
                (answers?, Vec::from_iter(self.tables.iter().map(|it| Widths::whole(&it.spec))));
            // This thread receives the pages of all shards, and has no time to copy them.
            let Contents { rows, counts } = spawn_blocking(move || Contents::new(answers, &widths)).await?;
            let mut files = Vec::new();
            let name = format!("{}{:05}-{nth:05}", self.prefix, shard.0);
            // Even an empty table gets one file, from which readers learn its columns.
            if !rows.is_empty() || (shard.0, nth, self.tables.len()) == (0, 0, 1) {
                files.push(self.write(format!("{name}.parquet"), rows, self.schema).await?);
            }
            if !counts.is_empty() {
                // These IDs have no row. Some readers of folders go by the start of a name, and others by its ending.
                files.push(
                    self.write(format!("{HIDDEN}{name}{COUNTS_ENDING}"), counts, self.schema.of_counts())
                        .await?,
                );
            }
            Ok(files)
        });
        // The next file is read while one is written. The sooner rows are read, the fewer a snapshot has to put aside.
        files.buffered(2).try_concat().await
    }

    /// Drafts those of these shared files anew that have rows of the tables at the positions `gone`.
    pub(crate) async fn without(&self, files: Vec<Listed>, gone: &BTreeSet<usize>) -> Result<Vec<Listed>> {
        let mut kept = Vec::new();
        for listed in files {
            let has_gone = |[first, last]: [usize; 2]| gone.range(first..=last).next().is_some();
            if listed.has_counts() || !listed.tables.is_some_and(has_gone) {
                kept.push(listed);
                continue;
            }
            let name = listed.name.replacen(&self.prefix, &format!("{}other-", self.prefix), 1);
            let shapes = Vec::from_iter(self.tables.iter().map(|it| (Widths::whole(&it.spec), usize::MAX)));
            let (mut file, gone) = (self.publisher.take_draft(&listed).await?, gone.clone());
            let read = move || {
                check_sum(&listed.name, &mut file, &listed.sha256)?;
                let mut runs = Runs::new();
                Reader::open(file)?.read_tables(&ColumnNames::default(), None, &shapes, |nth, chunk| {
                    runs.extend((!gone.contains(&nth)).then_some((nth, chunk)));
                    Ok(())
                })?;
                anyhow::Ok(runs)
            };
            let runs = spawn_blocking(read).await??;
            if !runs.is_empty() {
                kept.push(self.write(name, runs, self.schema).await?.0);
            }
        }
        Ok(kept)
    }

    async fn write(&self, name: String, mut runs: Runs, schema: Schema) -> Result<Drafted> {
        let counts =
            Vec::from_iter(runs.iter().map(|(nth, it)| (*nth, (it.ids.len() - it.pushes.len()) as u64)));
        let (rows, is_shared) = (counts.iter().map(|(_, rows)| rows).sum(), self.tables.len() > 1);
        let tables =
            counts.first().zip(counts.last()).filter(|_| is_shared).map(|(first, last)| [first.0, last.0]);
        let first = self.first;
        let encode = move || {
            for (nth, run) in &mut runs {
                *nth += first;
                // Only a shared file may leave them empty. Zeros say that a row has just been pushed.
                if schema.has_use() && !is_shared {
                    run.uses.resize(run.ids.len() * USE_FLOATS as usize, 0.0);
                }
            }
            let bytes = Bytes::from(encode(&runs, schema)?);
            anyhow::Ok((Listed { tables, rows, ..Listed::new(name, &bytes)? }, bytes))
        };
        let (file, bytes) = spawn_blocking(encode).await??;
        self.publisher.draft(&file, bytes).await?;
        Ok((file, counts))
    }
}

impl Contents {
    fn new(answers: Vec<PageRun>, widths: &[Widths]) -> Self {
        let (mut this, mut rows) = (Self::default(), vec![0; widths.len()]);
        answers.iter().flat_map(PageRun::pages).for_each(|(nth, page)| rows[nth] += page.rows.ids.len());
        for answer in answers {
            for (nth, page) in answer.pages() {
                let extend = |runs: &mut Runs, rows, add: &dyn Fn(&mut Columns)| {
                    let last = runs.pop_if(|(last, _)| *last == nth);
                    let mut run =
                        last.map_or_else(|| Columns::with_capacity(rows, widths[nth]), |(_, run)| run);
                    let first = run.ids.len();
                    add(&mut run);
                    run.retain(first, |id| answer.is_wanted(id));
                    runs.extend((!run.ids.is_empty()).then_some((nth, run)));
                };
                extend(&mut this.rows, rows[nth], &|run| run.add_rows(&page, widths[nth]));
                extend(&mut this.counts, 0, &|run| run.add_counts(&page));
            }
        }
        this
    }
}

impl Listed {
    /// Its shard, and its position among that shard's files. Its name ends in them.
    pub(crate) fn place(&self) -> Option<(ShardId, u32)> {
        let mut fields = self.name.rsplit('-').map(|field| field.split('.').next()?.parse().ok());
        let nth = fields.next()??;
        Some((ShardId(fields.next()??), nth))
    }
}
