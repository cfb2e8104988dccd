//! Makes a copy under a [name of its own](draft_name), so that lookups find a whole table or none.
//!
//! A draft is renamed once it is level, or swapped with the copy that it replaces. One that does not fit is dropped at once, since a
//! full node refuses the rows of all tables. Each edit names the version that was judged, so it spares a table that somebody has
//! changed meanwhile, and a follower may die between any two.

use embedps_admin::{Admin, Import};
use embedps_client::{Client, Edit};
use embedps_protocol::Level;
use embedps_protocol::copies::{FROZEN, draft_name, is_draft_of};
use embedps_table::{Table, TableEdit, TableSpec};

use crate::PATIENCE;
use crate::ends::Ends;
use crate::error::Error;
use crate::metrics::Meter;
use crate::record::{self, Note};
use crate::writer::save;

impl Ends {
    /// A new copy has no optimizer state, and keeps every row that it is given.
    fn spec_of_copy(&self, original: &Table) -> TableSpec {
        let TableSpec { dim, init, seed, wire, storage, .. } = original.spec;
        let storage = self.options.storage.unwrap_or(storage);
        TableSpec { wire, storage, ..TableSpec::new(dim, FROZEN, init, seed) }
    }

    /// Returns the destination's level, if a copy may have this name. No quota covers a draft's, so it would hold the team's rows unbounded.
    pub(crate) async fn admit_draft(&self, name: &str) -> Result<Level, Error> {
        let map = self.destination_map().await?;
        match map.quotas.keys().find(|prefix| prefix.covers(name)) {
            Some(prefix) => Err(Error::UnderQuota { table: name.into(), prefix: prefix.clone() }),
            None => Ok(map.level),
        }
    }

    pub(crate) async fn create_draft(
        &self,
        client: &Client,
        original: &Table,
        level: Level,
    ) -> Result<Table, Error> {
        let name = draft_name(&original.name, embedps_net::random() as u32, level);
        Ok(client.create_table(&name, self.spec_of_copy(original), PATIENCE).await?)
    }

    /// Whether an earlier draft can still become the copy of this table.
    pub(crate) fn suits(&self, draft: &Table, original: &Table) -> bool {
        draft.spec == self.spec_of_copy(original)
    }

    /// Fails if the nodes lack the memory for the rest of the table. What this cannot foresee ends in a refused push.
    pub(crate) async fn check_room(&self, original: &Table, draft: Option<&Table>) -> Result<(), Error> {
        let _turn = self.budget.starts.acquire().await;
        let rows = count_rows(&self.source_admin, &self.source, original).await;
        let import = Import { table: draft, spec: &self.spec_of_copy(original), is_export: false };
        if self.destination_admin.has_room_for_import(&self.destination.map(), import, (0, rows)).await {
            return Ok(());
        }
        Err(Error::NoRoom(original.name.clone()))
    }
}

/// Of the shards that answer.
async fn count_rows(admin: &Admin, client: &Client, table: &Table) -> u64 {
    let shards = admin.usage(client.map(), table.id, PATIENCE).await;
    shards.into_iter().filter_map(|(_, usage)| usage.ok()).map(|usage| usage.rows).sum()
}

/// Gives the draft its table's name. The copy that it replaces is left under the draft's.
pub(crate) async fn put_in_place(
    client: &Client,
    draft: &Table,
    name: &str,
    outgoing: Option<&Table>,
) -> Result<(), Error> {
    let (table, edit) = match outgoing {
        Some(outgoing) => (outgoing, TableEdit::SwapWith(draft.name.clone())),
        None => (draft, TableEdit::Rename(name.into())),
    };
    client.edit_version(table, edit, PATIENCE).await.map(drop).map_err(|error| Error::of_edit(name, error))
}

/// Drops the drafts of this table, except for one that is to be `kept`. Returns that one, and whether there were others.
pub(crate) async fn drop_drafts(
    client: &Client,
    meter: &Meter,
    name: &str,
    kept: impl Fn(&Table) -> bool,
) -> Result<(Option<Table>, bool), Error> {
    let map = client.map();
    let (mut kept, others): (Vec<_>, Vec<_>) =
        map.tables.visible().filter(|it| is_draft_of(it, name)).partition(|it| kept(it));
    for draft in &others {
        // One that is fenced must leave its successor's draft alone. Even a full node takes a deletion.
        if let Some(records) = map.tables.named(record::TABLE) {
            save(client, records, &[Note::Unused.id(name)], Edit::Delete, meter).await?;
        }
        drop_version(client, draft).await?;
    }
    Ok((kept.pop().cloned(), !others.is_empty()))
}

pub(crate) async fn drop_version(client: &Client, table: &Table) -> Result<(), Error> {
    let dropped = client.edit_version(table, TableEdit::Drop, PATIENCE).await.map(drop);
    dropped.map_err(|error| Error::of_edit(&table.name, error))
}
