//! Opens and renames tables. A name never leads to a table that had lost it before the call.
//!
//! The catalog knows who has a name, but workers must be able to start without it. A rename therefore returns only once every
//! shard has it. Any shard that serves can then vouch for a map, since its rows show which one its tables come from.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use embedps_protocol::{MAX_STALENESS, WorkerMap};
use embedps_table::{Table, TableEdit, TableId, TableSet};
use tokio::time::sleep;

use super::Client;
use super::edits::countdown;
use crate::{Error, Keys, Skip, TableCall};

/// How long a call waits for the catalog, if it can do without.
const CATALOG_PATIENCE: Duration = Duration::from_secs(2);
/// How long shards that have vouched for a map wait for the others.
const SHARD_PATIENCE: Duration = Duration::from_secs(1);

/// The origins of the tables that have the old name and the new one.
type Holders = [Option<TableId>; 2];

/// The renames that were sent and have not returned, by their names. To repeat such a swap must not swap back.
#[derive(Default)]
pub(super) struct Renames(Mutex<BTreeMap<[String; 2], Holders>>);

impl Renames {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<[String; 2], Holders>> {
        self.0.lock().expect("nothing panics under it")
    }
}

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
    /// After a timeout it may have happened or not. The same call of this client then completes it.
    pub async fn rename_table(
        &self,
        name: &str,
        new_name: &str,
        swaps: bool,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let (left, names) = (countdown(timeout), [name, new_name].map(String::from));
        let renaming = async {
            let table = self.rename_in_catalog(&names, swaps, timeout).await?;
            self.await_shards(&table, left()).await?;
            // One replica of each shard has it. Any other may serve without it for so long, as to a gateway.
            sleep(MAX_STALENESS).await;
            Ok(table)
        };
        let result = renaming.await;
        if !matches!(result, Err(Error::Unavailable(_))) {
            self.renames.lock().remove(&names);
        }
        result
    }

    async fn rename_in_catalog(
        &self,
        names: &[String; 2],
        swaps: bool,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let (left, [name, new_name]) = (countdown(timeout), names);
        let holders = |set: &TableSet| names.each_ref().map(|name| set.named(name).map(|it| it.origin));
        let edit = if swaps { TableEdit::SwapWith } else { TableEdit::Rename };
        self.tables(timeout).await?;
        loop {
            let before = self.map();
            let [old, new] = holders(&before.tables);
            if self.renames.lock().get(names) == Some(&[new, old]) {
                return named(&before.tables, new_name).cloned();
            }
            let table = named(&before.tables, name)?;
            if let Some(oldest) = table.name_lost_to(new_name).filter(|_| !swaps && new.is_none()) {
                return Err(Error::Invalid(format!(
                    "table {name:?} cannot reserve more former names; first drop one, such as {oldest:?}"
                )));
            }
            self.renames.lock().insert(names.clone(), [old, new]);
            let call = TableCall::EditVersion(table.clone(), edit(new_name.clone()));
            let (result, after) = (self.ask_catalog(call, left()).await, self.map());
            match result.map(|mut tables| tables.pop()) {
                Ok(Some(renamed)) => return Ok(renamed),
                Ok(None) | Err(Error::TableDropped(_) | Error::TableRestored(_)) => {}
                Err(Error::Refused(_)) if !swaps && after.tables.named(new_name).is_some() => {
                    return Err(Error::TableExists(new_name.clone()));
                }
                Err(error) => return Err(error),
            }
            // Another change came before this one, or just after it. In the second case, to begin again would hit another table.
            let present = after.tables.present(table).ok_or_else(|| Error::TableDropped(name.clone()))?;
            let has_had_name = |it: &Table| it.name == *new_name || it.former_names.contains(new_name);
            let has_swapped = swaps && new.is_some() && holders(&after.tables)[0] == new;
            if has_swapped || (has_had_name(present) && !has_had_name(table)) {
                return Ok(present.clone());
            } else if present.name != *name {
                return Err(Error::TableRenamed { old: name.clone(), new: present.name.clone() });
            }
        }
    }
}

fn named<'a>(set: &'a TableSet, name: &str) -> Result<&'a Table, Error> {
    set.named(name).ok_or_else(|| match set.formerly_named(name) {
        Some(table) => Error::TableRenamed { old: name.into(), new: table.name.clone() },
        None => Error::NoSuchTable(name.into()),
    })
}
