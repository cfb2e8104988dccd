//! Tells whoever loads rows whether a shard has been recovered meanwhile, and so may have lost what it had acknowledged.
//!
//! A client hears of such a loss only from a shard to which it sends more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{HistoryId, ShardId, WorkerMap};

use crate::{Admin, Error, ask_every_shard};

/// Each shard's history, as it once was.
pub struct Histories {
    map: Arc<WorkerMap>,
    /// Of those that then owned a range.
    pub by_shard: BTreeMap<ShardId, HistoryId>,
}

impl Admin {
    /// Asks the shards, because one that has been recovered serves before the map says so.
    pub async fn histories(&self, map: Arc<WorkerMap>, patience: Duration) -> Result<Histories, Error> {
        let scans = ask_every_shard(&map, |owner| self.scan(owner.map, owner.shard, patience)).await?;
        Ok(Histories {
            map,
            by_shard: scans.iter().map(|(owner, scan)| (owner.shard, scan.history())).collect(),
        })
    }
}

impl Histories {
    /// Fails if a shard has been recovered since.
    pub async fn check(&self, admin: &Admin, patience: Duration) -> Result<(), Error> {
        let (present, mut known) =
            (admin.histories(self.map.clone(), patience).await?.by_shard, self.by_shard.clone());
        if present.keys().any(|shard| !known.contains_key(shard)) {
            // Only the map tells whether a shard that was split off since still has its first history.
            let map = admin.latest_map_within(admin.map_behind(&self.map, patience).await?, patience).await?;
            for (shard, placement) in map.placements().filter(|(_, it)| it.members.history.first_index == 0) {
                known.entry(shard).or_insert(placement.members.history.id);
            }
        }
        match present.iter().find(|(shard, now)| known.get(shard) != Some(now)) {
            None => Ok(()),
            Some((shard, _)) => Err(Error::Invalid(format!(
                "shard {shard} has been through an `embedps recover`, and may have lost some of the rows"
            ))),
        }
    }
}
