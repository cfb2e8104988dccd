//! Alters tables. That disturbs no request that is under way, and returns only once every shard has the change.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use embedps_table::{Alteration, Table, TableEdit};

use super::Client;
use crate::{Error, Keys, TableCall};

impl Client {
    /// Changes a table's definition, after waiting for this client's pushes so far.
    pub async fn alter_table(
        &self,
        table: &Table,
        alteration: Alteration,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let left = countdown(timeout);
        self.settle(timeout).await?;
        let call = TableCall::Edit(table.clone(), TableEdit::Alter(alteration.into()));
        let altered = self.ask_catalog(call, left()).await?.remove(0);
        self.await_shards(&altered, left()).await?;
        Ok(altered)
    }

    /// Alters the table that has this name. If that changes in any way meanwhile, `alter` is asked again.
    pub async fn alter_named<E: From<Error>>(
        &self,
        name: &str,
        alter: impl Fn(&Table) -> Result<Alteration, E>,
        timeout: Duration,
    ) -> Result<(), E> {
        let left = countdown(timeout);
        loop {
            let table = self.ask_catalog(TableCall::Open(name.into()), left()).await?.remove(0);
            let edit = TableEdit::Alter(alter(&table)?.into());
            let altered = match self.ask_catalog(TableCall::EditVersion(table, edit), left()).await {
                Err(Error::TableDropped(_) | Error::TableRestored(_)) => None,
                other => other?.pop(),
            };
            if let Some(altered) = altered {
                return Ok(self.await_shards(&altered, left()).await?);
            }
        }
    }

    /// A replica answers a pull only once it has applied the version of the table that the pull names.
    pub(super) async fn await_shards(&self, table: &Table, timeout: Duration) -> Result<(), Error> {
        let (left, mut asked) = (countdown(timeout), Vec::new());
        loop {
            // The answers may tell of a split.
            let ids = self.an_id_of_each_shard();
            if ids == asked {
                return Ok(());
            }
            match self.pull_many(&[Keys { table, ids: &ids }], left()).await {
                Ok(_) => asked = ids,
                Err(Error::TableDropped(_)) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    pub(super) fn an_id_of_each_shard(&self) -> Vec<u64> {
        let (map, mut ids, mut id) = (self.map(), BTreeMap::new(), 0);
        let shards = map.shard_ids().count();
        while ids.len() < shards {
            ids.entry(map.shard_of(id)).or_insert(id);
            id += 1;
        }
        ids.into_values().collect()
    }
}

/// Tells how much of the timeout is left.
pub(super) fn countdown(timeout: Duration) -> impl Fn() -> Duration {
    let started = Instant::now();
    move || timeout.saturating_sub(started.elapsed())
}
