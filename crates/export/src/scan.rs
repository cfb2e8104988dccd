//! Reads a table's vectors for a caller to keep: every push acknowledged before the scan began, and each row once.

use std::slice;

use anyhow::Result;
use embedps_admin::Owner;
use embedps_table::Table;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::Sender;

use crate::columns::{Columns, Widths};
use crate::job::{Job, PARALLEL_FILES};

/// Some rows, and never none.
pub struct Scanned {
    /// In no order.
    pub ids: Vec<u64>,
    /// One for each ID.
    pub vectors: Vec<f32>,
}

/// Reads only a few pages ahead of the receiver, and fails once that is gone. The job's location and part are ignored.
pub async fn scan(job: &Job<'_>, table: &Table, batches: &Sender<Scanned>) -> Result<()> {
    let shards =
        Owner::all(&job.client.map()).into_iter().map(|owner| scan_shard(job, owner, table, batches));
    stream::iter(Vec::from_iter(shards)).buffer_unordered(PARALLEL_FILES).try_collect().await
}

async fn scan_shard(job: &Job<'_>, owner: Owner, table: &Table, batches: &Sender<Scanned>) -> Result<()> {
    let mut pages = job.admin.pages(owner, None, slice::from_ref(table), job.patience);
    while let Some(run) = pages.next().await? {
        let mut rows = Columns::default();
        run.pages().iter().for_each(|(_, page)| rows.add_rows(page, Widths::whole(&table.spec)));
        rows.retain(0, |id| run.is_wanted(id));
        if !rows.ids.is_empty() {
            batches.send(Scanned { ids: rows.ids, vectors: rows.vectors }).await?;
        }
    }
    Ok(())
}
