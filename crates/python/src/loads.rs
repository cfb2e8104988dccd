//! What `Table.load` checks before it assigns a row, and `Table.alter` before it sets a `max_rows`.

use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::Client;
use embedps_export::{Job, Part};
use embedps_table::{NamedSettings, Table};
use pyo3::PyResult;

use crate::errors::{exception, of_read};

/// A scan adds its patience to the time.
pub(crate) const MAX_PATIENCE: Duration = Duration::from_secs(u32::MAX as u64);

/// It goes by the table's present definition, which another client may have altered.
pub(crate) async fn check(
    client: &Client,
    admin: &Admin,
    opened: &Table,
    ids: &[u64],
    patience: Duration,
) -> PyResult<()> {
    let table = client.present_table(opened, patience).await.map_err(exception)?;
    let checked = embedps_export::check_load(&job(client, admin, patience), &table, ids).await;
    checked.map_err(|error| of_read("nothing was loaded, since it is not known whether the rows fit", &error))
}

/// It goes by the table's definition in the client's map.
pub(crate) async fn check_alteration(
    client: &Client,
    admin: &Admin,
    opened: &Table,
    named: &NamedSettings,
    patience: Duration,
) -> PyResult<()> {
    let (table, job) = (client.map().tables.latest(opened).clone(), job(client, admin, patience));
    let checked = embedps_export::check_alteration(&job, &table, &named.alteration(&table).model).await;
    checked
        .map_err(|error| of_read("nothing was altered, since it is not known whether the rows fit", &error))
}

fn job<'a>(client: &'a Client, admin: &'a Admin, patience: Duration) -> Job<'a> {
    Job { client, admin, location: "", part: Part::WHOLE, patience: patience.min(MAX_PATIENCE) }
}
