//! Alters and renames tables. Neither disturbs a request that is under way, or a [`Table`] that a worker holds.

use std::time::{Duration, Instant};

use embedps_table::{Alteration, Table, TableEdit};

use super::Client;
use crate::{Error, TableCall};

impl Client {
    /// Changes a table's definition, after waiting for this client's pushes so far. Its later ones get the new
    /// definition, and those of others do as soon as their shard has heard of it.
    pub async fn alter_table(
        &self,
        table: &Table,
        alteration: Alteration,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let started = Instant::now();
        self.settle(timeout).await?;
        let call = TableCall::Edit(table.clone(), TableEdit::Alter(alteration.into()));
        Ok(self.ask_catalog(call, timeout.saturating_sub(started.elapsed())).await?.remove(0))
    }

    /// Gives a table a name that is free or, if it `swaps`, that of a table which then gets its own.
    pub async fn rename_table(
        &self,
        table: &Table,
        name: &str,
        swaps: bool,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let edit = if swaps { TableEdit::SwapWith } else { TableEdit::Rename };
        match self.ask_catalog(TableCall::Edit(table.clone(), edit(name.into())), timeout).await {
            Err(Error::Refused(_)) if !swaps && self.map().tables.named(name).is_some() => {
                Err(Error::TableExists(name.into()))
            }
            other => Ok(other?.remove(0)),
        }
    }
}
