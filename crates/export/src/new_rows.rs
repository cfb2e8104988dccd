//! Whether the rows that an import adds fit into the nodes' memory. It is asked before the first is written.

use std::slice;

use anyhow::Result;
use embedps_admin::{Import, Owner};
use embedps_table::Table;

use crate::job::Job;
use crate::repeats::Search;

/// Fails unless so many distinct IDs fit into the table, which may have rows for some. They are `read` only if that matters.
pub(crate) async fn check(
    job: &Job<'_>,
    import: Import<'_>,
    ids: u64,
    read: impl AsyncFnOnce() -> Result<Search>,
) -> Result<()> {
    let map = job.client.map();
    let Some(table) = import.table else {
        return Ok(job.admin.check_room_for_import(&map, import, (0, ids)).await?);
    };
    let held_rows = job.usage(table).await?.rows;
    if job.admin.has_room_for_import(&map, import, (held_rows, held_rows.saturating_add(ids))).await {
        return Ok(());
    }
    job.admin.check_room_for_import(&map, import, (held_rows, ids)).await?;
    let (mut search, mut all_rows) = (read().await?, 0);
    read_held_ids(job, table, &mut search).await?;
    search.finish(&mut |_| all_rows += 1)?;
    // Other parts of the import may have added some meanwhile.
    let held_rows = job.usage(table).await?.rows;
    Ok(job.admin.check_room_for_import(&map, import, (held_rows, all_rows)).await?)
}

pub(crate) async fn read_held_ids(job: &Job<'_>, table: &Table, search: &mut Search) -> Result<()> {
    for owner in Owner::all(&job.client.map()) {
        let mut pages = job.admin.pages(owner, None, slice::from_ref(table), job.patience);
        while let Some(run) = pages.next().await? {
            let ids = run.pages().into_iter().flat_map(|(_, page)| page.rows.ids);
            search.add(&Vec::from_iter(ids.map(|id| u64::from_le_bytes(*id))), 0)?;
        }
    }
    Ok(())
}
