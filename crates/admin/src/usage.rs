//! A table's rows and totals, with every push that was acknowledged before the call.

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{ShardId, WorkerMap};
use embedps_table::batch::Page;
use embedps_table::{Cursor, TableId, Usage};
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use crate::{Admin, Error, PARALLEL_REQUESTS};

impl Admin {
    /// Of one replica of each shard. It needs no more rights than a scan of the table.
    pub async fn usage(
        &self,
        map: Arc<WorkerMap>,
        table: TableId,
        timeout: Duration,
    ) -> Vec<(ShardId, Result<Usage, Error>)> {
        self.last_pages(map, table, timeout, |page| page.usage).await
    }

    /// What `read` finds on the table's last page in each shard.
    pub async fn last_pages<T>(
        &self,
        map: Arc<WorkerMap>,
        table: TableId,
        timeout: Duration,
        read: fn(Page) -> T,
    ) -> Vec<(ShardId, Result<T, Error>)> {
        // Every page says it, and this one has hardly ever a row.
        self.pages_at(map, Cursor { table, hash: u32::MAX }, timeout, read).await
    }

    /// The same for the page from this cursor.
    pub async fn pages_at<T>(
        &self,
        mut map: Arc<WorkerMap>,
        from: Cursor,
        timeout: Duration,
        read: fn(Page) -> T,
    ) -> Vec<(ShardId, Result<T, Error>)> {
        let began = Instant::now();
        loop {
            let ask = async |shard| {
                let mut scan = self.scan(map.clone(), shard, timeout.saturating_sub(began.elapsed())).await?;
                let bytes = scan.page(from).await?;
                Page::parse(&bytes).map(read).map_err(|error| Error::Invalid(error.to_string()))
            };
            let asks = Vec::from_iter(map.shard_ids().map(async |shard| (shard, ask(shard).await)));
            let answers: Vec<_> = stream::iter(asks).buffered(PARALLEL_REQUESTS).collect().await;
            match answers.iter().find(|(_, answer)| matches!(answer, Err(Error::Split { .. }))) {
                Some((_, Err(Error::Split { map: newer, .. }))) => map = newer.clone(),
                _ => return answers,
            }
        }
    }
}
