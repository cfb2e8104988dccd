//! Loads staged tables, and then has the catalog put them all in place with one change. A restore and a clone both do that.
//!
//! Until that change nothing that a client can see is touched, so whatever fails before it has changed nothing.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use embedps_admin::{Error as AdminError, Purpose, Staged};
use embedps_client::{Error, Outcome};
use embedps_protocol::{Refusal, ShardId, WriterState};
use embedps_table::{Rate, Table, TableSpec};
use futures_util::future::{Either, select};
use tokio::time::sleep;

use crate::job::Job;
use crate::positions::ShardPositions;

const SHARD_WATCH_PERIOD: Duration = Duration::from_millis(200);
/// A few of a node's ticks, at each of which it measures its rows.
const MEASURING_TIME: Duration = Duration::from_millis(100);

pub(crate) struct Staging<'a> {
    pub(crate) job: &'a Job<'a>,
    pub(crate) purpose: Purpose,
    /// Whether the rows were in this cluster before.
    pub(crate) is_own: bool,
    pub(crate) positions: &'a ShardPositions,
    /// How many a table will get.
    pub(crate) rows: &'a dyn Fn(&Table) -> u64,
}

impl Staging<'_> {
    /// `fill` assigns one table's rows. Returns the tables, and the names of those for whose writers there was no room.
    pub(crate) async fn run(
        &self,
        tables: Vec<(String, TableSpec, Rate)>,
        fill: impl AsyncFn(&Table) -> Result<()>,
    ) -> Result<(Vec<Table>, Vec<String>)> {
        let Self { job, purpose, .. } = *self;
        let (failed, done) = (|| purpose.nothing_done(), purpose.done());
        let in_doubt = || format!("the tables may or may not be {done}; run it again");
        let mut staged =
            job.admin.stage(job.client.map(), purpose, tables, job.patience).await.with_context(failed)?;

        let loaded = match select(pin!(self.load(&staged, fill)), pin!(staged.keep())).await {
            Either::Left((loaded, _)) => loaded,
            Either::Right((never, _)) => match never {},
        };
        let unlisted = match loaded {
            Ok(unlisted) => unlisted,
            Err(error) => {
                staged.abandon().await;
                return Err(error).with_context(failed);
            }
        };
        let Some(tables) = staged.finish().await.with_context(in_doubt)? else {
            bail!("{}: {}", failed(), given_up(purpose));
        };
        let waiting = staged.await_shards(&tables).await;
        waiting.with_context(|| format!("the tables are {done}, but a shard has yet to hear of that"))?;
        // A shard can be recovered between its last answer and the catalog's change, and no rule of the catalog could see that.
        let first = if purpose == Purpose::Clone { "drop the clone, and " } else { "" };
        staged
            .check_histories()
            .await
            .with_context(|| format!("the tables are in place, but may not be whole; {first}run it again"))?;
        // The catalog can be recovered too, and the shards then confirm a map that lacks the change.
        let still = staged.placed().await.with_context(in_doubt)?;
        ensure!(
            still.is_some(),
            "the tables were put in place, but have since been dropped, replaced or lost"
        );
        Ok((tables, unlisted))
    }

    async fn load(
        &self,
        staged: &Staged<'_>,
        fill: impl AsyncFn(&Table) -> Result<()>,
    ) -> Result<Vec<String>> {
        let Self { job, purpose, is_own, positions, rows } = *self;
        let bytes = |table: &Table| rows(table).saturating_mul(table.spec.least_row_memory_bytes());
        let reserved_bytes =
            staged.tables().map(|table| staged.newly_reserved_bytes(table, rows(table))).sum();
        // Each shard keeps all writers.
        let writer_bytes = WriterState::room_bytes_of(&positions.of(ShardId(0), staged.tables()))
            * job.client.map().shards.len();
        // Only now, because staging has freed what an earlier restore had loaded. It refuses only what cannot fit.
        let row_bytes = staged.tables().map(bytes).fold(reserved_bytes, u64::saturating_add);
        let has_memory = match check_room(staged, is_own, row_bytes.saturating_add(writer_bytes as u64)).await
        {
            Ok(()) => true,
            Err(error)
                if writer_bytes > 0 && matches!(error.downcast_ref(), Some(AdminError::Invalid(_))) =>
            {
                check_room(staged, is_own, row_bytes).await?;
                false
            }
            Err(error) => return Err(error),
        };
        let unlisted = staged.set_positions(|shard| positions.of(shard, staged.tables()), has_memory).await?;
        for table in staged.tables() {
            fill(table).await.map_err(|error| explain(purpose, error))?;
        }
        // The last rows may have filled a node, which would refuse everybody's pushes once they are in place.
        sleep(MEASURING_TIME).await;
        check_room(staged, is_own, reserved_bytes).await?;
        staged.check_histories().await?;
        Ok(staged.tables().filter(|it| unlisted.contains(&it.id)).map(|it| it.name.clone()).collect())
    }
}

/// A push's own error would not say what has happened to the load, or what to do.
fn explain(purpose: Purpose, error: anyhow::Error) -> anyhow::Error {
    let refusals: Vec<_> = match error.downcast_ref() {
        Some(Error::Push(reports)) => {
            reports.iter().flat_map(|it| &it.shards).map(|(_, outcome)| outcome).collect()
        }
        Some(Error::TableDropped(_)) => return error.context(given_up(purpose)),
        _ => return error,
    };
    let (source, make_room) = (purpose.source(), purpose.make_room());
    if refusals.contains(&&Outcome::Refused(Refusal::OutOfMemory)) {
        anyhow!(
            "a node has no room for the {source}'s rows beside its own; {make_room}, add nodes or raise --memory-limit"
        )
    } else if refusals.contains(&&Outcome::Refused(Refusal::OutOfDisk)) {
        anyhow!("the disks have no room for the {source}'s rows; {make_room}, free some space or add nodes")
    } else if refusals.iter().any(|it| matches!(it, Outcome::Refused(Refusal::TableDropped(_)))) {
        error.context(given_up(purpose))
    } else {
        error
    }
}

fn given_up(purpose: Purpose) -> String {
    let rival = if purpose == Purpose::Clone {
        "another table has taken the name"
    } else {
        "another restore has begun"
    };
    format!(
        "{rival}, the catalog did not hear from this one for too long, or a node needed the memory (then {}, add nodes or raise --memory-limit)",
        purpose.make_room()
    )
}

/// That waits for nodes that hang. The shards are asked meanwhile, so that the wait counts towards their timeout.
async fn check_room(staged: &Staged<'_>, is_own: bool, bytes: u64) -> Result<()> {
    let mut room = pin!(staged.check_room(bytes, is_own));
    loop {
        match select(room, pin!(sleep(SHARD_WATCH_PERIOD))).await {
            Either::Left((result, _)) => return Ok(result?),
            Either::Right(((), pending)) => room = pending,
        }
        match select(room, pin!(staged.check_histories())).await {
            Either::Left((result, asking)) => return Ok(asking.await.and(result)?),
            Either::Right((result, pending)) => room = result.map(|()| pending)?,
        }
    }
}
