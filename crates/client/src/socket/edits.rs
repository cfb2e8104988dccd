//! Alters, renames, swaps and drops tables.
//!
//! A call has the catalog resolve its names, and sends one [record](KeyedEdit) for the tables that have them. After a timeout, the same
//! call [sends that record again](super::unfinished). A call that could mean either that change or a new one fails, and changes nothing.

use std::time::{Duration, Instant};

use embedps_protocol::{KeyedEdit, MAX_STALENESS};
use embedps_table::{Alteration, Table, TableEdit, TableSet};
use tokio::time::sleep;

use super::Client;
use super::unfinished::{Attempt, Intent, Sent};
use crate::{Error, TableCall, resolve};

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
        let present = |tables: &TableSet| {
            tables.in_place(table.id).cloned().ok_or_else(|| Error::of_missing(table, tables))
        };
        let choose = |tables: &TableSet| Ok((present(tables)?, TableEdit::Alter(alteration.into())));
        let altered = self.change(Intent::Alter(table.id, alteration.into()), choose, left()).await?;
        present(&self.map().tables).and(Ok(altered))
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
            let table = self.open_table(name, left()).await?;
            let edit = TableEdit::Alter(alter(&table)?.into());
            if let Some(altered) = self.edit_version(&table, edit, left()).await? {
                return Ok(self.await_shards(&altered, left()).await?);
            }
        }
    }

    /// Edits this version of the table, and returns none if another change has come first. It waits for no shard.
    pub async fn edit_version(
        &self,
        table: &Table,
        edit: TableEdit,
        timeout: Duration,
    ) -> Result<Option<Table>, Error> {
        let record = KeyedEdit::new(&self.map(), table, edit, embedps_net::random());
        Ok(self.ask_catalog(TableCall::Edit(table.clone(), record.into()), timeout).await?.pop())
    }

    /// Gives the table that has `name` one that is free or, if it `swaps`, that of a table which then gets its own.
    pub async fn rename_table(
        &self,
        name: &str,
        new_name: &str,
        swaps: bool,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let choose = |tables: &TableSet| {
            let table = resolve(tables, name)?;
            match table.name_lost_to(new_name) {
                _ if swaps => Ok((table.clone(), TableEdit::SwapWith(new_name.into()))),
                Some(oldest) if tables.named(new_name).is_none() => Err(Error::Invalid(format!(
                    "table {name:?} cannot reserve more former names; first drop one, such as {oldest:?}"
                ))),
                _ => Ok((table.clone(), TableEdit::Rename(new_name.into()))),
            }
        };
        let intent = Intent::Rename { name: name.into(), new_name: new_name.into(), swaps };
        match self.change(intent, choose, timeout).await {
            Ok(gone) if self.map().tables.has_dropped(gone.id) => Ok(Table { name: new_name.into(), ..gone }),
            Err(Error::Refused(_)) if !swaps && self.map().tables.named(new_name).is_some() => {
                Err(Error::TableExists(new_name.into()))
            }
            other => other,
        }
    }

    /// Deletes a table and its rows, or frees a reserved name.
    pub async fn drop_table(&self, name: &str, timeout: Duration) -> Result<(), Error> {
        let left = countdown(timeout);
        let choose = |tables: &TableSet| match (tables.named(name), tables.formerly_named(name)) {
            (Some(table), _) => Ok((table.clone(), TableEdit::Drop)),
            (_, Some(table)) => Ok((table.clone(), TableEdit::Free(name.into()))),
            _ => Err(Error::NoSuchTable(name.into())),
        };
        match self.change(Intent::Drop(name.into()), choose, timeout).await {
            Err(Error::NoSuchTable(_)) => {
                self.ask_catalog(TableCall::Release(name.into()), left()).await.map(drop)
            }
            other => other.map(drop),
        }
    }

    /// Makes the edit that `choose` finds in the catalog's tables, and waits for the shards.
    async fn change(
        &self,
        intent: Intent,
        choose: impl Fn(&TableSet) -> Result<(Table, TableEdit), Error>,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let (left, mut attempt) = (countdown(timeout), self.unfinished.begin(intent, Instant::now()));
        let result = async {
            let table = self.change_in_catalog(&mut attempt, choose, timeout).await?;
            // No shard acts on a reserved name.
            if !attempt.in_doubt.as_ref().is_some_and(|it| matches!(it.record.edit, TableEdit::Free(_))) {
                self.await_shards(&table, left()).await?;
            }
            if matches!(attempt.intent, Intent::Rename { .. }) {
                // One replica of each shard has it. Any other may serve without it for so long, as to a gateway.
                sleep(MAX_STALENESS).await;
            }
            self.unfinished.supersede(&attempt.intent);
            Ok(table)
        }
        .await;
        attempt.in_doubt.take_if(|_| !matches!(result, Err(Error::Unavailable(_))));
        result
    }

    async fn change_in_catalog(
        &self,
        attempt: &mut Attempt<'_>,
        choose: impl Fn(&TableSet) -> Result<(Table, TableEdit), Error>,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let left = countdown(timeout);
        self.tables(timeout).await?;
        if let Some(earlier) = &attempt.in_doubt
            && let Some(table) = self.repeat(&attempt.intent, earlier, left()).await?
        {
            return Ok(table);
        }
        // A record that is outdated can never be applied, and its answer has brought the latest map.
        loop {
            attempt.in_doubt = None;
            let map = self.map();
            let (table, edit) = choose(&map.tables)?;
            let record = KeyedEdit::new(&map, &table, edit, embedps_net::random());
            let sent = Sent { table, record, holders: attempt.intent.holders(&map.tables), is_old: false };
            if let Some(table) = self.send(attempt.in_doubt.insert(sent), left()).await? {
                return Ok(table);
            }
        }
    }

    /// Completes an earlier call's change. It gives no table if the call is to make a new one.
    async fn repeat(
        &self,
        intent: &Intent,
        earlier: &Sent,
        timeout: Duration,
    ) -> Result<Option<Table>, Error> {
        let (Sent { table, record, holders, is_old }, tables) = (earlier, &self.map().tables);
        let refuse = |since| Err(Error::MayBeRepeat(table.name.clone(), since));
        if intent.holders(tables).iter().any(|holder| !holders.contains(holder)) {
            return refuse("another table has one of its names by now");
        }
        let (is_outdated, is_swap) = (!record.is_current(tables), record.edit.is_swap());
        if is_outdated && !is_swap && record.edit.shows_for(table, tables) {
            let gone = Table { version: tables.version, ..table.clone() };
            return Ok(Some(tables.get(table.id).cloned().unwrap_or(gone)));
        }
        if is_outdated && !is_swap && *is_old {
            return Ok(None);
        }
        match self.send(earlier, timeout).await? {
            Some(_) if is_outdated && !is_swap => refuse("the table has been changed again since"),
            Some(_) if is_outdated && *is_old => refuse("that was over a minute ago"),
            other => Ok(other),
        }
    }

    async fn send(&self, sent: &Sent, timeout: Duration) -> Result<Option<Table>, Error> {
        Ok(self
            .ask_catalog(TableCall::Edit(sent.table.clone(), sent.record.clone().into()), timeout)
            .await?
            .pop())
    }
}

/// Tells how much of the timeout is left.
pub(super) fn countdown(timeout: Duration) -> impl Fn() -> Duration {
    let started = Instant::now();
    move || timeout.saturating_sub(started.elapsed())
}
