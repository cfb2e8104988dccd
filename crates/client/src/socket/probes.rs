//! Waits until the shards have a change of a table, so that workers which have it open get the change too.
//!
//! A replica serves or refuses a pull only once it has applied the version of the tables that the pull names.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use embedps_protocol::{Refusal, ShardId, WorkerMap};
use embedps_table::Table;

use super::Client;
use super::driver::State;
use super::edits::countdown;
use super::matrices::Destinations;
use crate::{Error, PullPlan, Skip};

/// In this time a pull has tried each node of its shard anew.
const ASKING_TIME: Duration = Duration::from_millis(500);

impl Client {
    /// For a table that is gone, it skips the shards that only `embedps recover` can bring back. One that is silent may serve
    /// others, and one that is stopped may return cut off from the catalog.
    pub(super) async fn await_shards(&self, table: &Table, timeout: Duration) -> Result<(), Error> {
        let (left, mut asked) = (countdown(timeout), Vec::new());
        loop {
            // The answers may tell of a split.
            let map = self.map();
            let ids = an_id_of_each_shard(&map);
            if ids == asked {
                return Ok(());
            }
            // One for each shard, since the first refusal ends a pull.
            let ask = |id: &u64| {
                let plan = PullPlan::probe(&map, table, *id)?;
                Ok(self.driver().pull(&plan, Destinations::new(), Skip::Nothing, left().into()))
            };
            let mut outages = Vec::new();
            let (began, pulls) = (Instant::now(), ids.iter().map(ask).collect::<Result<Vec<_>, Error>>()?);
            for (id, pull) in ids.iter().zip(pulls) {
                let result = tokio::select! {
                    biased;
                    result = pull => result,
                    // Recovering it may first need the table to be dropped.
                    Ok(()) = self.await_loss(map.shard_of(*id), began), if map.tables.has_dropped(table.id) => continue,
                };
                match result {
                    Ok(mut pulled) => outages.extend(pulled.take_outages()),
                    // A shard that has halted serves nobody.
                    Err(Error::TableDropped(_) | Error::Refused(Refusal::Halted)) => {}
                    Err(error) => return Err(error),
                }
            }
            if let Some(first) = outages.first_mut() {
                first.reason += "; the catalog has made the change, and this shard may still lack it";
                return Err(Error::Unavailable(outages));
            }
            asked = ids;
        }
    }

    async fn await_loss(&self, shard: ShardId, asked_at: Instant) -> Result<(), Error> {
        let check = |state: &mut State, _, _| {
            (asked_at.elapsed() >= ASKING_TIME && state.core.is_lost(shard)).then_some(Ok(()))
        };
        self.driver().wait_until(Duration::MAX, check).await
    }
}

fn an_id_of_each_shard(map: &WorkerMap) -> Vec<u64> {
    let (shards, mut ids, mut id) = (map.shard_ids().count(), BTreeMap::new(), 0);
    while ids.len() < shards {
        ids.entry(map.shard_of(id)).or_insert(id);
        id += 1;
    }
    ids.into_values().collect()
}
