//! Tells whoever loads rows whether a shard has been recovered meanwhile, and so may have lost what it had acknowledged.
//!
//! A client hears of such a loss only from a shard to which it sends more.

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{HistoryId, WorkerMap};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{Admin, Error, PARALLEL_REQUESTS};

/// Each shard's history, as it once was.
pub struct Histories {
    map: Arc<WorkerMap>,
    by_shard: Vec<HistoryId>,
}

impl Admin {
    /// Asks the shards, because one that has been recovered serves before the map says so.
    pub async fn histories(&self, map: Arc<WorkerMap>, patience: Duration) -> Result<Histories, Error> {
        let asks = stream::iter(map.shard_ids())
            .map(async |shard| Ok::<_, Error>(self.scan(map.clone(), shard, patience).await?.history()));
        let by_shard = asks.buffered(PARALLEL_REQUESTS).try_collect().await?;
        Ok(Histories { map, by_shard })
    }
}

impl Histories {
    /// Fails if a shard has been recovered since.
    pub async fn check(&self, admin: &Admin, patience: Duration) -> Result<(), Error> {
        let present = admin.histories(self.map.clone(), patience).await?;
        match present.by_shard.iter().zip(&self.by_shard).position(|(now, then)| now != then) {
            None => Ok(()),
            Some(shard) => Err(Error::Invalid(format!(
                "shard {shard} has been through an `embedps recover`, and may have lost some of the rows"
            ))),
        }
    }
}
