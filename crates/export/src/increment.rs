//! Compares a shard's rows at a cut with those of an earlier snapshot, and drafts the [steps](crate::delta) between them as files.
//!
//! The servers keep no record of changes for this, so no failure or operation in between can make it miss one.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use embedps_admin::{PageRun, Pages};
use embedps_table::{Order, TableId};
use futures_util::future::try_join3;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::chain::Chain;
use crate::cut::Ticket;
use crate::delta::{Differ, Digest, Row, Rows};
use crate::files::Drafts;
use crate::finished::Finished;
use crate::manifest::{COUNTS_ENDING, Listed};
use crate::publish::Publisher;
use crate::shard_range::ShardRange;
use crate::subject::{Increment, Sequence};

/// A file ends once it has this many bytes. A reader of S3 keeps one of each snapshot in a temporary file.
const FILE_BYTES: usize = 16 << 20;

/// A snapshot that the next one builds on.
pub(crate) struct Parent {
    /// Of its folder.
    pub(crate) name: String,
    source: String,
    ranges: Vec<ShardRange>,
    rows: BTreeMap<TableId, u64>,
    pub(crate) chain: Arc<Chain>,
}

/// Marks an error that a full snapshot would not have had.
#[derive(Debug)]
pub(crate) struct BadParent;

impl fmt::Display for BadParent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the last snapshot cannot be built on")
    }
}

impl Parent {
    pub(crate) async fn open(name: &str, snapshot: &Finished) -> Result<Self> {
        let chain = Arc::new(Chain::open(&snapshot.folder, &snapshot.parts).await?);
        let (source, counts) = (snapshot.parts[0].source.clone(), snapshot.count_rows());
        let rows = snapshot.tables().iter().map(|it| counts.get(&*it.table).copied().unwrap_or(0));
        let rows = Ticket::tables_in(&source).zip(rows).collect();
        Ok(Self { name: name.into(), source, ranges: snapshot.ranges(), rows, chain })
    }

    /// Rows are compared only within one shard and table. So after a split, or a restore of most rows, few would match.
    pub(crate) fn suits(&self, ticket: &Ticket) -> bool {
        let own = BTreeMap::from_iter(self.ranges.iter().map(|it| (it.shard, it)));
        let still_there: u64 = ticket.tables.iter().filter_map(|(id, _)| self.rows.get(id)).sum();
        ticket.cuts.iter().all(|(range, _)| own.get(&range.shard) == Some(&range))
            && still_there >= self.rows.values().sum::<u64>() / 2
    }

    pub(crate) fn increment(&self, sequences: Vec<(Sequence, Digest)>) -> Increment {
        Increment { parent: self.name.clone(), parent_source: self.source.clone(), sequences }
    }

    /// Readers of Parquet folders stumble on this file. Without it they would take a folder with no changes for an empty table.
    pub(crate) async fn draft_notice(&self, publisher: &Publisher<'_>) -> Result<Listed> {
        let text = format!(
            "This folder has only what has changed since {}. `embedps restore` reads both.\n",
            self.name
        );
        let file = Listed::new(publisher.rows_prefix() + "incremental.txt", text.as_bytes())?;
        publisher.draft(&file, text.into()).await.map(|()| file)
    }

    /// Tells `on_read` each [place](Pages::place) up to which the rows have been read.
    pub(crate) async fn draft(
        &self,
        publisher: &Publisher<'_>,
        (shard, order): (u32, Order),
        mut pages: Pages<'_>,
        on_read: impl Fn((usize, u32)),
    ) -> Result<Drafts> {
        let ((runs_in, runs), (files_in, mut files)) = (mpsc::channel(2), mpsc::channel(1));
        let (chain, prefix) = (self.chain.clone(), publisher.rows_prefix());
        let comparing = spawn_blocking(move || {
            let begin = |is_counts| {
                let sequence = Sequence { shard, is_counts };
                let differ = Differ::new(chain.replay(sequence).rows(), order).context(BadParent)?;
                anyhow::Ok(Comparison {
                    sequence,
                    differ,
                    prefix: &prefix,
                    files: &files_in,
                    drafted: Vec::new(),
                })
            };
            compare(runs, [begin(false)?, begin(true)?])
        });
        let reading = async move {
            while let Some(run) = pages.next().await? {
                on_read(pages.place());
                // The comparison has failed, and says why.
                let Ok(()) = runs_in.send(run).await else { break };
            }
            anyhow::Ok(())
        };
        let writing = async {
            while let Some((file, bytes)) = files.recv().await {
                publisher.draft(&file, bytes).await?;
            }
            Ok(())
        };
        try_join3(reading, writing, async { comparing.await? }).await.map(|((), (), drafts)| drafts)
    }
}

struct Comparison<'a, R> {
    sequence: Sequence,
    differ: Differ<R>,
    prefix: &'a str,
    files: &'a mpsc::Sender<(Listed, Bytes)>,
    drafted: Vec<Listed>,
}

impl<R: Rows> Comparison<'_, R> {
    fn draft(&mut self, min_bytes: usize) -> Result<()> {
        let Some(bytes) = self.differ.take_written(min_bytes) else { return Ok(()) };
        let (Self { prefix, sequence: Sequence { shard, is_counts }, .. }, nth) =
            (&*self, self.drafted.len());
        let ending = if *is_counts { COUNTS_ENDING } else { "" };
        let file = Listed::new(format!("{prefix}changes-{shard:05}-{nth:05}{ending}.delta"), &bytes)?;
        self.drafted.push(file.clone());
        Ok(self.files.blocking_send((file, bytes.into()))?)
    }
}

/// The comparisons are of the rows and of the counts.
fn compare(mut runs: mpsc::Receiver<PageRun>, mut comparisons: [Comparison<impl Rows>; 2]) -> Result<Drafts> {
    let (mut drafts, mut row) = (Drafts::default(), Row::default());
    while let Some(run) = runs.blocking_recv() {
        for (nth, page) in run.pages() {
            let before = comparisons[0].differ.digest.rows;
            for (comparison, (section, uses)) in
                comparisons.iter_mut().zip([(&page.rows, page.uses), (&page.counts, &[])])
            {
                let mut uses = uses.as_chunks().0.iter();
                for (id, values) in section.ids.iter().zip(section.values.chunks_exact(section.dim as usize))
                {
                    (row.table, row.id) = (page.rows.table.0, u64::from_le_bytes(*id));
                    row.uses = uses.next().map(|it| it.map(u32::from_le_bytes)).unwrap_or_default();
                    row.values.clear();
                    row.values.extend(values.iter().copied().map(f32::from_le_bytes));
                    if run.is_wanted(row.id) {
                        comparison.differ.add(&row).context(BadParent)?;
                    }
                }
                comparison.draft(FILE_BYTES)?;
            }
            *drafts.rows.entry(nth).or_default() += comparisons[0].differ.digest.rows - before;
        }
    }
    for mut comparison in comparisons {
        comparison.differ.finish().context(BadParent)?;
        comparison.draft(1)?;
        drafts.sequences.push((comparison.sequence, comparison.differ.digest));
        drafts.files.extend(comparison.drafted);
    }
    Ok(drafts)
}
