//! What all tables of a follower share, so that neither its memory nor its connections grow with their number.
//!
//! All tables together may have one [round](ROUND_BYTES) of pages under way. Those with more to read take turns at a whole
//! round of their own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// About the most that is read from all shards of a table at once.
pub(crate) const ROUND_BYTES: u32 = 64 << 20;
/// However many shards there are, each may send this much.
const MIN_PAGE_BYTES: u32 = 64 << 10;

/// That is about 250 KB a second.
const TIME_PER_IDLE_RECORD: Duration = Duration::from_millis(1);

const LARGE_ROUNDS: usize = 2;
/// Each asks a few of the destination's shards at once, with a connection for each.
const SEARCHES: usize = 4;
const STARTS: usize = 4;

pub(crate) struct RoundBudget {
    tables: AtomicU32,
    large_rounds: Arc<Semaphore>,
    /// For the tables that list their copy's IDs.
    pub(crate) searches: Semaphore,
    /// For those that ask the destination's shards whether they have rows.
    pub(crate) starts: Semaphore,
    /// For the drafts that have found no room before. One at a time, since each may fit where all do not.
    pub(crate) redrafts: Semaphore,
}

/// A table's place in the line for a large round, if it has one.
#[derive(Default)]
pub(crate) struct Place(Option<BoxFuture<'static, OwnedSemaphorePermit>>);

/// How much a shard may send. A large round lasts until all clones are dropped.
#[derive(Clone)]
pub(crate) struct Allowance {
    pub(crate) page_bytes: u32,
    _turn: Option<Arc<OwnedSemaphorePermit>>,
}

impl RoundBudget {
    pub(crate) fn new() -> Self {
        let (searches, starts) = (Semaphore::new(SEARCHES), Semaphore::new(STARTS));
        Self {
            tables: 1.into(),
            large_rounds: Semaphore::new(LARGE_ROUNDS).into(),
            searches,
            starts,
            redrafts: Semaphore::new(1),
        }
    }

    pub(crate) fn share_among(&self, tables: usize) {
        self.tables.store(tables.max(1) as u32, Ordering::Relaxed);
    }

    /// How often a table with so many shards saves the records that have no news.
    pub(crate) fn refresh_period(&self, shards: usize) -> Duration {
        TIME_PER_IDLE_RECORD * self.tables.load(Ordering::Relaxed) * shards as u32
    }

    /// What any table may ask of each of so many shards, at any time.
    pub(crate) fn small(&self, shards: u32) -> Allowance {
        let page_bytes = match self.tables.load(Ordering::Relaxed) {
            1 => page_bytes(shards),
            tables => ROUND_BYTES / shards.max(1) / tables,
        };
        Allowance { page_bytes, _turn: None }
    }

    /// `None` if the table's turn has not come within `patience`. It then keeps its place.
    pub(crate) async fn large(
        &self,
        place: &mut Place,
        shards: u32,
        patience: Duration,
    ) -> Option<Allowance> {
        let line =
            || self.large_rounds.clone().acquire_owned().map(|it| it.expect("it is never closed")).boxed();
        let turn = timeout(patience, place.0.get_or_insert_with(line)).await.ok()?;
        place.0 = None;
        Some(Allowance { page_bytes: page_bytes(shards), _turn: Some(turn.into()) })
    }
}

pub(crate) fn page_bytes(shards: u32) -> u32 {
    (ROUND_BYTES / shards.max(1)).max(MIN_PAGE_BYTES)
}
