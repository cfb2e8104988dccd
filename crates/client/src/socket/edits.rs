//! Alters, renames, swaps and drops tables.
//!
//! A call has the catalog resolve its names, and sends one [record](KeyedEdit) for the tables that have them. After a timeout, the same
//! call [sends that record again](super::unfinished). A call that could mean either that change or a new one fails, and changes nothing,
//! however often it is made. A call for an [opened table](Subject::Opened) says what it means, so it can always be made.

use std::time::{Duration, Instant};

use embedps_protocol::{KeyedEdit, MAX_STALENESS};
use embedps_table::{NamedSettings, Table, TableEdit, TableSet};
use tokio::time::sleep;

use super::Client;
use super::unfinished::{Attempt, Intent, Sent};
use crate::{Error, Patience, TableCall, resolve};

/// The table that a rename or a drop is for.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    /// The one that has this name.
    Named(&'a str),
    /// This one, whatever it is called by now. If it already is as the call asks, nothing changes.
    Opened(&'a Table),
}

impl<'a> From<&'a str> for Subject<'a> {
    fn from(name: &'a str) -> Self {
        Self::Named(name)
    }
}

impl<'a> Subject<'a> {
    fn name(self) -> &'a str {
        match self {
            Self::Named(name) => name,
            Self::Opened(table) => &table.name,
        }
    }
}

/// What a call finds to do in the catalog's tables.
enum Plan {
    Edit(Table, TableEdit),
    /// Frees a name that no visible table reserves.
    Release(String),
    /// The table is as the call asks, though some shards may not know yet.
    Done(Table),
}

impl Client {
    /// Changes these settings of a table and no others, after waiting for this client's pushes so far.
    pub async fn alter_table(
        &self,
        table: &Table,
        named: NamedSettings,
        patience: impl Into<Patience>,
    ) -> Result<Table, Error> {
        let left = patience.into().countdown();
        self.settle(left()).await?;
        let present = |tables: &TableSet| {
            tables.in_place(table.id).cloned().ok_or_else(|| Error::of_missing(table, tables))
        };
        let choose = |tables: &TableSet| {
            Error::refuse_displaced(table, tables)?;
            let now = present(tables)?;
            let edit = TableEdit::altering(&now, named.alteration(&now), named.settings.has_rate());
            Ok(Plan::Edit(now, edit))
        };
        let altered = self.change(Intent::Alter(table.id, named.into()), true, choose, left().span()).await?;
        present(&self.map().tables).map(|now| altered.unwrap_or(now))
    }

    /// Alters the table that has this name. If that changes in any way meanwhile, `alter` is asked again.
    pub async fn alter_named<E: From<Error>>(
        &self,
        name: &str,
        alter: impl Fn(&Table) -> Result<TableEdit, E>,
        timeout: Duration,
    ) -> Result<(), E> {
        let left = countdown(timeout);
        loop {
            let table = self.open_table(name, left()).await?;
            if let Some(altered) = self.edit_version(&table, alter(&table)?, left()).await? {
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

    /// Gives the table a name that is free or, if it `swaps`, that of a table which then gets its own.
    pub async fn rename_table(
        &self,
        subject: Subject<'_>,
        new_name: &str,
        swaps: bool,
        timeout: Duration,
    ) -> Result<Table, Error> {
        let name = subject.name();
        let choose = |tables: &TableSet| {
            let table = match subject {
                Subject::Named(name) => resolve(tables, name)?,
                Subject::Opened(opened) => match tables.present(opened) {
                    Some(table) if table.name == new_name => return Ok(Plan::Done(table.clone())),
                    other => other.ok_or_else(|| Error::TableDropped(name.into()))?,
                },
            };
            match table.name_lost_to(new_name) {
                _ if swaps => Ok(Plan::Edit(table.clone(), TableEdit::SwapWith(new_name.into()))),
                Some(oldest) if tables.named(new_name).is_none() => Err(Error::Invalid(format!(
                    "table {name:?} cannot reserve more former names; first drop one, such as {oldest:?}"
                ))),
                _ => Ok(Plan::Edit(table.clone(), TableEdit::Rename(new_name.into()))),
            }
        };
        let intent = Intent::Rename { name: name.into(), new_name: new_name.into(), swaps };
        let renamed = self.change(intent, matches!(subject, Subject::Named(_)), choose, timeout).await;
        match renamed.and_then(|table| table.ok_or_else(|| Error::NoSuchTable(name.into()))) {
            Ok(gone) if self.map().tables.has_dropped(gone.id) => Ok(Table { name: new_name.into(), ..gone }),
            Err(Error::Refused(_)) if !swaps && self.map().tables.named(new_name).is_some() => {
                Err(Error::TableExists(new_name.into()))
            }
            other => other,
        }
    }

    /// Deletes a table and its rows, or frees a reserved name.
    pub async fn drop_table(&self, subject: impl Into<Subject<'_>>, timeout: Duration) -> Result<(), Error> {
        let subject = subject.into();
        let choose = |tables: &TableSet| {
            Ok(match subject {
                Subject::Named(name) => match (tables.named(name), tables.formerly_named(name)) {
                    (Some(table), _) => Plan::Edit(table.clone(), TableEdit::Drop),
                    (_, Some(table)) => Plan::Edit(table.clone(), TableEdit::Free(name.into())),
                    _ => Plan::Release(name.into()),
                },
                Subject::Opened(opened) => match tables.present(opened) {
                    Some(table) => Plan::Edit(table.clone(), TableEdit::Drop),
                    None => Plan::Done(Table { version: tables.version, ..opened.clone() }),
                },
            })
        };
        let intent = Intent::Drop(subject.name().into());
        self.change(intent, matches!(subject, Subject::Named(_)), choose, timeout).await.map(drop)
    }

    /// Does what `choose` finds in the catalog's tables, and waits for the shards. If the call `may_repeat` an earlier one, it
    /// completes that instead. Returns the table, unless it has only released a name.
    async fn change(
        &self,
        intent: Intent,
        may_repeat: bool,
        choose: impl Fn(&TableSet) -> Result<Plan, Error>,
        timeout: Duration,
    ) -> Result<Option<Table>, Error> {
        let (left, cluster) = (countdown(timeout), self.map().cluster);
        let mut attempt = self.unfinished.begin(cluster, intent, Instant::now());
        let changed = self.change_in_catalog(&mut attempt, may_repeat, choose, timeout).await?;
        let sent = attempt.in_doubt.as_ref().and_then(|it| it.edit.as_ref()).filter(|_| may_repeat);
        // No shard acts on a reserved name.
        let frees_name = sent.is_some_and(|(_, record)| matches!(record.edit, TableEdit::Free(_)));
        if let Some(table) = changed.as_ref().filter(|_| !frees_name) {
            self.await_shards(table, left()).await?;
        }
        if matches!(attempt.intent, Intent::Rename { .. }) {
            // One replica of each shard has it. Any other may serve without it for so long, as to a gateway.
            sleep(MAX_STALENESS).await;
        }
        attempt.in_doubt = None;
        self.unfinished.supersede(cluster, &attempt.intent);
        Ok(changed)
    }

    async fn change_in_catalog(
        &self,
        attempt: &mut Attempt<'_>,
        may_repeat: bool,
        choose: impl Fn(&TableSet) -> Result<Plan, Error>,
        timeout: Duration,
    ) -> Result<Option<Table>, Error> {
        let left = countdown(timeout);
        self.tables(timeout).await?;
        if let Some(earlier) = attempt.in_doubt.clone().filter(|_| may_repeat) {
            match self.repeat(&attempt.intent, &earlier, left()).await {
                Ok(None) => attempt.in_doubt = None,
                other => {
                    attempt.is_repeat = other.is_ok();
                    // An alteration names its table and its values, so once its caller has been told, the next one is meant.
                    let is_alter = matches!(attempt.intent, Intent::Alter(..));
                    attempt
                        .in_doubt
                        .take_if(|_| is_alter && !matches!(other, Ok(_) | Err(Error::Unavailable(_))));
                    return other;
                }
            }
        }
        // A record that is outdated can never be applied, and its answer has brought the latest map.
        loop {
            let map = self.map();
            let holders = attempt.intent.holders(&map.tables);
            let sent = |edit| Sent { edit, holders, is_old: false, is_inherited: false };
            let result = match choose(&map.tables)? {
                Plan::Done(table) => return Ok(Some(table)),
                Plan::Release(name) => {
                    attempt.note_sending(sent(None));
                    match self.ask_catalog(TableCall::Release(name), left()).await {
                        Ok(_) => return Ok(None),
                        Err(error) => Err(error),
                    }
                }
                Plan::Edit(table, edit) => {
                    let record = KeyedEdit::new(&map, &table, edit, embedps_net::random());
                    attempt.note_sending(sent(Some((table.clone(), record.clone()))));
                    self.send(&table, &record, left()).await
                }
            };
            if matches!(result, Ok(None) | Err(Error::Refused(_) | Error::Invalid(_) | Error::NoSuchTable(_)))
            {
                attempt.in_doubt = None;
            }
            if result != Ok(None) {
                return result;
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
        let (Sent { edit, holders, is_old, is_inherited }, tables) = (earlier, &self.map().tables);
        let names = intent.names();
        let name = names
            .first()
            .copied()
            .or(edit.as_ref().map(|(table, _)| &table.name))
            .cloned()
            .unwrap_or_default();
        let refuse = |since| {
            let way_out = way_out(tables.named(&name).filter(|_| !names.is_empty()));
            Err(Error::MayBeRepeat { name: name.clone(), since, way_out })
        };
        let mut newcomers = intent.holders(tables);
        newcomers.retain(|holder| !holders.contains(holder));
        if !newcomers.iter().all(|it| self.unfinished.has_created(*it)) {
            return refuse("another table has one of its names by now");
        }
        let Some((table, record)) = edit.as_ref().filter(|_| newcomers.is_empty()) else { return Ok(None) };
        let (is_outdated, is_swap) = (!record.is_current(tables), record.edit.is_swap());
        let shows = record.edit.shows_for(table, tables);
        if is_outdated && !is_swap && shows {
            let gone = Table { version: tables.version, ..table.clone() };
            return Ok(Some(tables.get(table.id).cloned().unwrap_or(gone)));
        }
        if is_outdated && matches!(intent, Intent::Alter(..)) && *is_old {
            return Ok(None);
        }
        match self.send(table, record, timeout).await? {
            Some(_) if is_outdated && (!is_swap || (*is_inherited && !shows)) => {
                refuse("the table has been changed again since")
            }
            Some(_) if is_outdated && *is_old => refuse("that was over a minute ago"),
            other => Ok(other),
        }
    }

    async fn send(
        &self,
        table: &Table,
        record: &KeyedEdit,
        timeout: Duration,
    ) -> Result<Option<Table>, Error> {
        Ok(self.ask_catalog(TableCall::Edit(table.clone(), record.clone().into()), timeout).await?.pop())
    }
}

/// From a call that may be a repeat to a new change, for the table that has the call's name now.
fn way_out(holder: Option<&Table>) -> String {
    match holder {
        Some(Table { name, origin, .. }) => format!(
            "if you mean the table that is called {name:?} now, pass client.table({name:?}) in place of that name, or add \
             `--id {}` to the command",
            origin.0
        ),
        None => "look at the tables before you call again".into(),
    }
}

/// Tells how much of the timeout is left.
pub(super) fn countdown(timeout: Duration) -> impl Fn() -> Duration {
    let started = Instant::now();
    move || timeout.saturating_sub(started.elapsed())
}
