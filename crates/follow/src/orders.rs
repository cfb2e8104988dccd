//! The reads that wait for each shard's task. [`crate::pool`] serves them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use embedps_admin::{Error, Feed, FeedPage, FeedRequest};
use embedps_protocol::ShardId;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::Instant;

use crate::budget::Allowance;

/// The orders that wait, for each shard that has a task. A table has at most one for each shard.
#[derive(Default)]
pub(crate) struct Pool(Mutex<BTreeMap<ShardId, Vec<Order>>>);

pub(crate) struct Order {
    pub(crate) feed: Feed,
    pub(crate) request: FeedRequest,
    pub(crate) began: Instant,
    pub(crate) allowance: Allowance,
    pub(crate) reply: UnboundedSender<Read>,
}

pub(crate) struct Read {
    pub(crate) request: FeedRequest,
    pub(crate) began: Instant,
    pub(crate) allowance: Allowance,
    pub(crate) result: Result<FeedPage, Arc<Error>>,
}

impl Pool {
    pub(crate) fn lock(&self) -> MutexGuard<'_, BTreeMap<ShardId, Vec<Order>>> {
        self.0.lock().expect("nothing panics under it")
    }

    /// With `None` the shard's task must end.
    pub(crate) fn take(&self, shard: ShardId) -> Option<Vec<Order>> {
        let mut waiting = self.lock();
        let orders = waiting.remove(&shard).filter(|orders| !orders.is_empty())?;
        waiting.insert(shard, Vec::new());
        Some(orders)
    }
}
