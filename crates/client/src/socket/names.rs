//! Opens and renames tables. A name never leads to a table that had lost it before the call.
//!
//! The catalog knows who has a name, but workers must be able to start without it. A rename or a drop therefore returns only once every
//! shard has it. Any shard that serves can then vouch for a map, since its rows show which one its tables come from.

use std::sync::Arc;
use std::time::{Duration, Instant};

use embedps_protocol::{MAX_STALENESS, WorkerMap};
use embedps_table::{Table, TableEdit, TableSet};
use tokio::time::sleep;

use super::Client;
use super::edits::countdown;
use super::renames::{Renaming, Sent};
use crate::{Error, Keys, Skip, TableCall};

/// How long a call waits for the catalog, if it can do without.
const CATALOG_PATIENCE: Duration = Duration::from_secs(2);
/// How long shards that have vouched for a map wait for the others.
const SHARD_PATIENCE: Duration = Duration::from_secs(1);

impl Client {
    /// Opens a table that exists. Only the catalog can say that it does not.
    pub async fn open_table(&self, name: &str, timeout: Duration) -> Result<Table, Error> {
        let from_shards = async {
            sleep((timeout / 2).clamp(MAX_STALENESS, CATALOG_PATIENCE)).await;
            loop {
                if let Some(table) = self.open_by_shards(name, SHARD_PATIENCE.min(timeout / 4)).await {
                    return table;
                }
                sleep(SHARD_PATIENCE).await;
            }
        };
        tokio::select! {
            opened = self.ask_catalog(TableCall::Open(name.into()), timeout) => Ok(opened?.remove(0)),
            table = from_shards => Ok(table),
        }
    }

    async fn open_by_shards(&self, name: &str, patience: Duration) -> Option<Table> {
        let (map, ids) = (self.map(), self.an_id_of_each_shard());
        self.map_by_shards(map.saved_table(name)?, &ids, patience).await?.saved_table(name).cloned()
    }

    /// A map as new as that of the shards of these IDs, if any of them serves.
    pub(super) async fn map_by_shards(
        &self,
        table: &Table,
        ids: &[u64],
        patience: Duration,
    ) -> Option<Arc<WorkerMap>> {
        let rows = self.prefetch(&[Keys { table, ids }], Skip::Unavailable, patience).ok()?.await.ok()?;
        let version = rows.available(0).contains(&true).then(|| rows.map_version())?;
        self.map_as_of(version, patience).await.ok()?
    }

    /// [What the table stands for](TableSet::present) now or, while the catalog is silent, in the client's map.
    pub async fn present_table(&self, table: &Table, timeout: Duration) -> Result<Table, Error> {
        match self.tables(timeout.min(CATALOG_PATIENCE)).await {
            Ok(_) | Err(Error::Unavailable(_)) => {}
            Err(error) => return Err(error),
        }
        self.map().tables.present(table).cloned().ok_or_else(|| Error::TableDropped(table.name.clone()))
    }

    /// Gives the table that has `name` one that is free or, if it `swaps`, that of a table which then gets its own.
    ///
    /// After a timeout it may have happened or not. The same call of this client then [completes it](super::renames).
    pub async fn rename_table(
        &self,
        name: &str,
        new_name: &str,
        swaps: bool,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let left = countdown(timeout);
        let mut renaming = self.renames.begin([name, new_name].map(String::from), Instant::now());
        let result = async {
            let table = self.rename_in_catalog(&mut renaming, swaps, timeout).await?;
            self.await_shards(&table, left()).await?;
            // One replica of each shard has it. Any other may serve without it for so long, as to a gateway.
            sleep(MAX_STALENESS).await;
            renaming.names.iter().for_each(|name| self.renames.forget(name));
            Ok(table)
        }
        .await;
        renaming.in_doubt.take_if(|_| !matches!(result, Err(Error::Unavailable(_))));
        result
    }

    async fn rename_in_catalog(
        &self,
        renaming: &mut Renaming<'_>,
        swaps: bool,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let (left, [name, new_name]) = (countdown(timeout), &renaming.names.clone());
        let edit = if swaps { TableEdit::SwapWith } else { TableEdit::Rename };
        self.tables(timeout).await?;
        loop {
            let before = self.map();
            let holders = [name, new_name].map(|name| before.tables.named(name).map(|it| it.origin));
            let repeated = renaming.take_repeated(holders, swaps);
            if renaming.is_done(holders, swaps)? {
                return named(&before.tables, new_name).cloned();
            }
            let table = named(&before.tables, name)?;
            if let Some(oldest) = table.name_lost_to(new_name).filter(|_| !swaps && holders[1].is_none()) {
                return Err(Error::Invalid(format!(
                    "table {name:?} cannot reserve more former names; first drop one, such as {oldest:?}"
                )));
            }
            let keyed = (swaps && !renaming.repeats_plain(holders)).then(|| {
                let (name, key) = (new_name.clone(), embedps_net::random());
                TableCall::EditVersion(
                    table.clone(),
                    TableEdit::KeyedSwap { name, key, since: before.version },
                )
            });
            let earlier = renaming.in_doubt.take();
            let sent = renaming.in_doubt.insert(repeated.unwrap_or(Sent { holders, keyed, is_old: false }));
            let call = TableCall::EditVersion(table.clone(), edit(new_name.clone()));
            let (result, after) = (self.send_rename(sent, call, left()).await, self.map());
            match result.map(|mut tables| tables.pop()) {
                Ok(Some(gone)) if after.tables.has_dropped(gone.id) => {
                    return Ok(Table { name: new_name.clone(), version: after.tables.version, ..gone });
                }
                Ok(Some(renamed)) => return Ok(renamed),
                // Another change came first, which may be that of an earlier call.
                Ok(None) => renaming.in_doubt = earlier,
                Err(Error::Refused(_)) if !swaps && after.tables.named(new_name).is_some() => {
                    return Err(Error::TableExists(new_name.clone()));
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Sends the keyed swap if there is one and the cluster's level has those, or else the `plain` call.
    async fn send_rename(
        &self,
        sent: &mut Sent,
        plain: TableCall,
        timeout: Duration,
    ) -> Result<Vec<Table>, Error> {
        let Some(keyed) = sent.keyed.clone() else { return self.ask_catalog(plain, timeout).await };
        let left = countdown(timeout);
        if let Some(tables) = self.ask_if_level_allows(keyed.clone(), timeout).await? {
            return Ok(tables);
        }
        sent.keyed = None;
        let tables = self.ask_catalog(plain, left()).await?;
        if !tables.is_empty() {
            return Ok(tables);
        }
        // If the upgrade has just been finalized, the change that came first may be a late copy of the keyed swap.
        sent.keyed = Some(keyed.clone());
        Ok(self.ask_if_level_allows(keyed, left()).await?.unwrap_or_default())
    }

    async fn ask_if_level_allows(
        &self,
        call: TableCall,
        timeout: Duration,
    ) -> Result<Option<Vec<Table>>, Error> {
        match self.ask_catalog(call, timeout).await {
            Err(Error::Refused(refusal)) if refusal.is_for_level() => Ok(None),
            other => other.map(Some),
        }
    }
}

fn named<'a>(set: &'a TableSet, name: &str) -> Result<&'a Table, Error> {
    set.named(name).ok_or_else(|| match set.formerly_named(name) {
        Some(table) => Error::TableRenamed { old: name.into(), new: table.name.clone() },
        None => Error::NoSuchTable(name.into()),
    })
}
