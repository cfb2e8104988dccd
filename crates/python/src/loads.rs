//! What `Table.load` checks before it assigns a row.

use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::Client;
use embedps_export::{Job, Part};
use embedps_table::Table;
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
    let job = Job { client, admin, location: "", part: Part::WHOLE, patience: patience.min(MAX_PATIENCE) };
    let checked = embedps_export::check_load(&job, &table, ids).await;
    checked.map_err(|error| of_read("nothing was loaded, since it is not known whether the rows fit", &error))
}
