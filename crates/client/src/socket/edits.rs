//! Alters and drops tables. Either returns only once every shard has the change.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use embedps_protocol::{Refusal, ShardId};
use embedps_table::{Alteration, Table, TableEdit};

use super::Client;
use super::driver::State;
use super::matrices::Rooms;
use crate::{Error, PullPlan, Skip, TableCall};

/// In this time a pull has tried each node of its shard anew.
const ASKING_TIME: Duration = Duration::from_millis(500);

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
            if let Some(altered) = self.ask_catalog(TableCall::EditVersion(table, edit), left()).await?.pop()
            {
                return Ok(self.await_shards(&altered, left()).await?);
            }
        }
    }

    /// Edits this version of the table, and does nothing if another change has come first. It waits for no shard.
    pub async fn edit_version(&self, table: &Table, edit: TableEdit, timeout: Duration) -> Result<(), Error> {
        self.ask_catalog(TableCall::EditVersion(table.clone(), edit), timeout).await.map(drop)
    }

    /// Deletes a table and its rows, or frees a reserved name.
    ///
    /// A shard that has yet to hear of it would [vouch](super::names) for the table, so it waits for all that may serve.
    pub async fn drop_table(&self, name: &str, timeout: Duration) -> Result<(), Error> {
        let left = countdown(timeout);
        let table = self.ask_catalog(TableCall::Drop(name.into()), timeout).await?.pop();
        self.renames.forget(name);
        let Some(table) = table.filter(|it| it.name == name) else { return Ok(()) };
        self.await_shards(&Table { version: self.map().tables.version, ..table }, left()).await
    }

    /// A replica serves or refuses a pull only once it has applied the version of the table that the pull names.
    pub(super) async fn await_shards(&self, table: &Table, timeout: Duration) -> Result<(), Error> {
        let (left, mut asked) = (countdown(timeout), Vec::new());
        loop {
            // The answers may tell of a split.
            let (ids, map) = (self.an_id_of_each_shard(), self.map());
            if ids == asked {
                return Ok(());
            }
            // One for each shard, since the first refusal ends a pull.
            let ask = |id: &u64| {
                let plan = PullPlan::probe(&map, table, *id)?;
                Ok(self.driver().pull(&plan, Rooms::new(), Skip::Nothing, left()))
            };
            let mut outages = Vec::new();
            let (began, pulls) = (Instant::now(), ids.iter().map(ask).collect::<Result<Vec<_>, Error>>()?);
            for (id, pull) in ids.iter().zip(pulls) {
                let result = tokio::select! {
                    biased;
                    result = pull => result,
                    // Recovering it may first need the table to be dropped.
                    Ok(()) = self.await_down(map.shard_of(*id), began), if map.tables.has_dropped(table.id) => continue,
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

    async fn await_down(&self, shard: ShardId, asked_at: Instant) -> Result<(), Error> {
        let check = |state: &mut State, _, _| {
            let is_stopped = |node: &_| matches!(state.link_failure(node), Some(embedps_net::Error::Io(why)) if why.kind() == ErrorKind::ConnectionRefused);
            (asked_at.elapsed() >= ASKING_TIME && state.core.is_down(shard, is_stopped)).then_some(Ok(()))
        };
        self.driver().wait_until(Duration::MAX, check).await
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
