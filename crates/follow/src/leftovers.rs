//! Finds the rows that a copy has and its source has not, after a shard's feed has started over.
//!
//! The two clusters order their rows differently, so no range of one can be compared with the other. Instead the copy's IDs
//! are listed, and each goes to its source shard along with a request for changes. The answer deletes those that have no row,
//! in their right place among the shard's other changes.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_admin::{Admin, Owner};
use embedps_protocol::{ShardId, WorkerMap};
use embedps_table::Table;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::task::JoinSet;

use crate::PATIENCE;
use crate::ends::Ends;
use crate::error::Error;

/// How often to look whether more of the copy's IDs have been listed.
pub(crate) const LISTING_PERIOD: Duration = Duration::from_millis(10);
/// In one request, and about as many wait for each shard.
const MAX_CHECKED_IDS: usize = 16 << 10;
const PARALLEL_SCANS: usize = 4;
const MAX_LISTED_PAGES: usize = 16;

type Ids = Vec<[u8; 8]>;

/// One pass over a copy.
pub(crate) struct Search {
    source: Arc<WorkerMap>,
    /// For each source shard that the pass is for, the IDs that have yet to be checked.
    queues: BTreeMap<ShardId, Ids>,
    pages: mpsc::Receiver<Result<Ids, Error>>,
    is_listed: bool,
    /// Dropping it ends the listing.
    _listing: JoinSet<()>,
}

impl Search {
    /// It covers the rows that are in the copy by now, of these shards of the source.
    pub(crate) fn begin(
        ends: Arc<Ends>,
        source: Arc<WorkerMap>,
        table: Table,
        wanted: impl Iterator<Item = ShardId>,
    ) -> Self {
        let ((sender, pages), mut listing) = (mpsc::channel(MAX_LISTED_PAGES), JoinSet::new());
        listing.spawn(async move {
            let _turn = ends.budget.searches.acquire().await;
            let shards = stream::iter(Owner::all(&ends.destination.map())).map(Ok);
            let list = |owner| list(&ends.destination_admin, owner, &table, &sender);
            if let Err(error) = shards.try_for_each_concurrent(PARALLEL_SCANS, list).await {
                let _ = sender.send(Err(error)).await;
            }
            // The pages that wait take memory too, so the turn lasts until they are taken.
            let _ = sender.reserve_many(MAX_LISTED_PAGES).await;
        });
        let queues = wanted.map(|shard| (shard, Vec::new())).collect();
        Self { source, queues, pages, is_listed: false, _listing: listing }
    }

    /// Takes in what has been listed, as far as there is room.
    pub(crate) fn advance(&mut self) -> Result<(), Error> {
        while self.queues.values().all(|queue| queue.len() < MAX_CHECKED_IDS) {
            match self.pages.try_recv() {
                Ok(page) => {
                    for id in page? {
                        let shard = self.source.shard_of(u64::from_le_bytes(id));
                        self.queues.get_mut(&shard).into_iter().for_each(|queue| queue.push(id));
                    }
                }
                Err(error) => {
                    self.is_listed = error == TryRecvError::Disconnected;
                    break;
                }
            }
        }
        Ok(())
    }

    /// The next IDs for this shard to check. They count as unchecked until [`Search::handle_checked`].
    pub(crate) fn to_check(&self, shard: ShardId) -> Bytes {
        let queue = self.queues.get(&shard).map_or(&[][..], Vec::as_slice);
        Bytes::copy_from_slice(queue[..queue.len().min(MAX_CHECKED_IDS)].as_flattened())
    }

    /// Those of them that the shard lacks are gone from the copy.
    pub(crate) fn handle_checked(&mut self, shard: ShardId, checked: &Bytes) {
        self.queues
            .get_mut(&shard)
            .into_iter()
            .for_each(|queue| drop(queue.drain(..checked.len() / size_of::<u64>())));
    }

    pub(crate) fn is_done(&self) -> bool {
        self.is_listed && self.queues.values().all(Vec::is_empty)
    }
}

async fn list(
    admin: &Admin,
    owner: Owner,
    table: &Table,
    sender: &mpsc::Sender<Result<Ids, Error>>,
) -> Result<(), Error> {
    let mut pages = admin.pages(owner, None, slice::from_ref(table), PATIENCE);
    while let Some(run) = pages.next().await? {
        let ids = run.pages().iter().flat_map(|(_, page)| page.rows.ids).copied().collect();
        // It fails only when this task is about to be ended.
        let _ = sender.send(Ok(ids)).await;
    }
    Ok(())
}
