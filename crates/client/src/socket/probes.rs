//! Waits until the shards have a change of a table, so that workers which have it open get the change too.
//!
//! A replica serves or refuses a pull only once it has applied the version of the tables that the pull names.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Refusal, WorkerMap};
use embedps_table::Table;

use super::Client;
use super::edits::countdown;
use super::matrices::Rooms;
use crate::{Error, Outage, PullPlan, Skip};

/// A shard that has answered no pull in this time holds up no drop.
const SERVING_PATIENCE: Duration = Duration::from_secs(1);

impl Client {
    /// For a table that is gone, it waits only for the shards that serve, since recovering another may first need the drop.
    pub(super) async fn await_shards(&self, table: &Table, timeout: Duration) -> Result<(), Error> {
        let (left, mut asked) = (countdown(timeout), Vec::new());
        loop {
            // The answers may tell of a split.
            let map = self.map();
            let ids = an_id_of_each_shard(&map);
            if ids == asked {
                return Ok(());
            }
            let is_gone = map.tables.has_dropped(table.id);
            let patience = if is_gone { left().min(SERVING_PATIENCE) } else { left() };
            let mut lacking = self.probe(&map, table, &ids, patience).await?;
            if is_gone && !lacking.is_empty() && left() > SERVING_PATIENCE {
                let (any_version, ids) =
                    (Table { version: 0, ..table.clone() }, Vec::from_iter(lacking.keys().copied()));
                if self.probe(&map, &any_version, &ids, SERVING_PATIENCE).await?.len() < ids.len() {
                    continue;
                }
                lacking.clear();
            } else if is_gone && !lacking.is_empty() && !left().is_zero() {
                continue;
            }
            let mut outages = Vec::from_iter(lacking.into_values());
            if let Some(first) = outages.first_mut() {
                first.reason += "; the catalog has made the change, and this shard may still lack it";
                return Err(Error::Unavailable(outages));
            }
            asked = ids;
        }
    }

    /// Returns the IDs whose shards have not answered.
    async fn probe(
        &self,
        map: &WorkerMap,
        table: &Table,
        ids: &[u64],
        timeout: Duration,
    ) -> Result<BTreeMap<u64, Outage>, Error> {
        // One for each shard, since the first refusal ends a pull.
        let ask = |id: &u64| {
            Ok(self.driver().pull(&PullPlan::probe(map, table, *id)?, Rooms::new(), Skip::Nothing, timeout))
        };
        let (pulls, mut outages) = (ids.iter().map(ask).collect::<Result<Vec<_>, Error>>()?, BTreeMap::new());
        for (id, pull) in ids.iter().zip(pulls) {
            match pull.await {
                Ok(mut pulled) => {
                    outages.extend(pulled.take_outages().into_iter().map(|outage| (*id, outage)))
                }
                // A shard that has halted serves nobody.
                Err(Error::TableDropped(_) | Error::Refused(Refusal::Halted)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(outages)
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
