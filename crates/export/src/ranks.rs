//! Refuses a `max_rows` that would evict rows at random, before it takes effect.
//!
//! A table records which rows are cold only while it has a lifetime. Until it has been trained with one, all its rows rank alike.

use std::time::Duration;

use anyhow::{Result, ensure};
use embedps_client::Error;
use embedps_table::batch::Page;
use embedps_table::{Cursor, Occupancy, Portion, Table, TableSpec};

use crate::job::Job;

/// For the shards of a table with a lifetime. Those that answer speak for the others, since all have been trained alike.
const SHORT_PATIENCE: Duration = Duration::from_secs(5);

/// Fails with [`Error::Invalid`] if this definition would evict rows of the table, and nothing tells which are cold.
pub async fn check_ranks(job: &Job<'_>, table: &Table, altered: &TableSpec) -> Result<()> {
    if altered.applied_capacity().is_none() {
        return Ok(());
    }
    let has_lifetime = table.spec.capacity.is_some() || table.spec.expire_after_s.is_some();
    let patience = if has_lifetime { SHORT_PATIENCE.min(job.patience / 2) } else { job.patience };
    let from = Cursor { table: table.id, hash: Page::RANKS_HASH };
    let read = |page: Page| (page.usage.rows, page.is_unranked);
    let shards = job.admin.pages_at(job.client.map(), from, patience, read).await;
    let may_skip = has_lifetime && shards.iter().any(|(_, answer)| answer.is_ok());
    let (map, mut rows, mut is_safe) = (job.client.map(), 0, true);
    for (shard, answer) in shards.into_iter().filter(|(_, answer)| answer.is_ok() || !may_skip) {
        let (held, is_unranked) = answer?;
        let portion = map.ranges.of(shard).map_or(Portion::NONE, Portion::from);
        rows += held;
        // Each shard counts its own seconds, so one may know the cold rows before another does.
        is_safe &= (has_lifetime && !is_unranked)
            || Occupancy::new(altered, map.seed, portion).is_some_and(|it| it.holds(held));
    }
    let remedy = if has_lifetime {
        "nothing tells yet which are cold. First train it for a while"
    } else {
        "a table without a lifetime does not record which are cold. First give it a higher max_rows or an expire_after, and train it \
         for a while"
    };
    ensure!(
        is_safe,
        Error::Invalid(format!(
            "a max_rows of {} could evict some of the {rows} rows of table {:?} at random, since {remedy}; or accept that with \
             evict_at_random=True, or --evict-at-random",
            altered.max_rows(),
            table.name
        ))
    );
    Ok(())
}

/// The same for an alteration, which asks the shards only if it lowers the bound.
pub async fn check_alteration(job: &Job<'_>, table: &Table, altered: &TableSpec) -> Result<()> {
    if altered.max_rows() < table.spec.max_rows() { check_ranks(job, table, altered).await } else { Ok(()) }
}
