//! Loads staged tables, and then has the catalog put them all in place with one change. A restore and a clone both do that.
//!
//! Until that change nothing that a client can see is touched, so whatever fails before it has changed nothing.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use embedps_admin::{Error as AdminError, Owner, Purpose, Staged};
use embedps_client::{Error, Outcome};
use embedps_protocol::{Price, Refusal, WriterState};
use embedps_table::{Rate, Table, TableId, TableSet, TableSpec};
use futures_util::future::{Either, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::capacity::can_spare;
use crate::job::{Job, PARALLEL_LOADS};
use crate::positions::Dealer;

const SHARD_WATCH_PERIOD: Duration = Duration::from_millis(200);
/// A few of a node's ticks, at each of which it measures its rows.
const MEASURING_TIME: Duration = Duration::from_millis(100);

pub(crate) struct Staging<'a> {
    pub(crate) job: &'a Job<'a>,
    pub(crate) purpose: Purpose,
    /// Whether the rows were in this cluster before, beside its other tables.
    pub(crate) is_own: bool,
    pub(crate) positions: &'a Dealer,
    /// How many a table will get.
    pub(crate) rows: &'a dyn Fn(&Table) -> u64,
    /// Whether the caller has asked for a lower capacity than the rows come from.
    pub(crate) lowers_capacity: bool,
    /// The rows that such a capacity has left out.
    pub(crate) evicted: Cell<u64>,
    /// Whether the tables that these replace have been dropped to make room.
    pub(crate) has_dropped: &'a Cell<bool>,
}

/// Where the rows come from.
pub(crate) trait Filler {
    /// Whether the old tables may go first, if that is the only way to make room.
    fn may_drop_first(&self) -> bool {
        false
    }
    /// Fails unless all rows can be read. It is asked before the old tables are dropped.
    async fn check(&self, _tables: &[Table]) -> Result<()> {
        Ok(())
    }
    /// Fails if the namesakes of these tables have rows that must stay. It is asked just before they are dropped or replaced.
    async fn look_at_replaced(&self, _tables: &[Table]) -> Result<()> {
        Ok(())
    }
    /// Fails unless these tables may replace their namesakes in this set.
    fn check_replaced(&self, _now: &TableSet, _tables: &[Table]) -> Result<()> {
        Ok(())
    }
    /// Assigns the rows, through this job's client. The `spared` tables are to evict none.
    async fn fill(&self, job: &Job<'_>, tables: &[Table], spared: &BTreeSet<TableId>) -> Result<()>;
}

/// How the tables fit.
pub(crate) struct Fit {
    pub(crate) needs_drop: bool,
    pub(crate) has_room_for_writers: bool,
}

impl Staging<'_> {
    /// Returns the tables, and warnings about their writers.
    pub(crate) async fn run(
        &self,
        mut wanted: Vec<(String, TableSpec, Rate)>,
        filler: &impl Filler,
    ) -> Result<(Vec<Table>, Vec<String>)> {
        let Self { job, purpose, .. } = *self;
        // A full node gives up even empty staged tables. So after a drop they are staged anew.
        loop {
            let staging = job.admin.stage(job.client.map(), purpose, wanted.clone(), None, job.patience);
            let staged = staging.await.with_context(|| self.failed())?;
            let tables = Vec::from_iter(staged.tables().cloned());
            let loading = async {
                let fit =
                    self.fit(&staged, &tables, filler.may_drop_first() && !self.has_dropped.get()).await?;
                if fit.needs_drop {
                    filler.check(&tables).await?;
                    return self.drop_old(&staged, &tables, filler).await.map(|()| None);
                }
                let warnings = self.set_positions(&staged, &tables, fit).await?;
                filler
                    .fill(job, &tables, &self.spared(&staged, &tables))
                    .await
                    .map_err(|error| explain(purpose, error))?;
                self.review(&staged, &tables, filler).await.map(|more| Some([warnings, more].concat()))
            };
            match beside(loading, staged.keep()).await {
                Ok(None) => wanted = tables.into_iter().map(|it| (it.name, it.spec, it.rate)).collect(),
                Ok(Some(warnings)) => return Ok((self.place(staged, filler).await?, warnings)),
                Err(error) => {
                    staged.abandon().await;
                    return Err(error.context(self.failed()));
                }
            }
        }
    }

    /// How an error begins, before the last step.
    pub(crate) fn failed(&self) -> String {
        if self.has_dropped.get() {
            "the old tables may be dropped, and the snapshot's are not in place; run it again".into()
        } else {
            self.purpose.nothing_done()
        }
    }

    /// Unless rows are to be dropped, it refuses only what cannot fit. Staging comes first, because it frees what an earlier restore had loaded.
    pub(crate) async fn fit(&self, staged: &Staged<'_>, tables: &[Table], may_drop: bool) -> Result<Fit> {
        // Each shard keeps all writers.
        let owners = Owner::all(&self.job.client.map());
        let state_bytes = WriterState::room_bytes_of(&self.positions.deal(owners[0].range, tables)) as u64;
        let check = async |row_bytes: fn(&TableSpec) -> u64, state_bytes, optional_bytes, after_drop| {
            let bytes = tables.iter().map(|table| (self.rows)(table).saturating_mul(row_bytes(&table.spec)));
            let row_bytes = bytes.fold(self.reserved_bytes(staged, tables, after_drop), u64::saturating_add);
            let price = Price { row_bytes, state_bytes, ..Price::default() };
            check_room(staged, self.is_own, price, optional_bytes, after_drop).await
        };
        let is_lack = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(AdminError::Invalid(_)));
        let row_bytes =
            tables.iter().map(|table| (self.rows)(table).saturating_mul(table.spec.row_memory_bytes()));
        let row_bytes = row_bytes.fold(0, u64::saturating_add);
        // Beside the old tables, one that only just fits would give way to the next push.
        let mut needs_drop = may_drop
            && match check(|spec| spec.row_memory_bytes() * 5 / 4, state_bytes, 0, false).await {
                Err(error) if is_lack(&error) => true,
                Err(error) => return Err(error),
                Ok(_) => staged.lacks_disks_for_both(row_bytes).await,
            };
        // The positions are left out only if they still do not fit after a second wait, and never to spare a drop that is allowed.
        let has_room_for_writers = loop {
            match check(TableSpec::least_row_memory_bytes, state_bytes, 0, needs_drop).await {
                Err(error) if is_lack(&error) && may_drop && !needs_drop => needs_drop = true,
                Err(error) if state_bytes > 0 && is_lack(&error) => {
                    break check(TableSpec::least_row_memory_bytes, 0, state_bytes, needs_drop).await?;
                }
                other => break other?,
            }
        };
        let count_bytes = tables.iter().map(|it| it.spec.count_bytes()).sum::<u64>() * owners.len() as u64;
        let full_bytes = row_bytes.saturating_add(self.reserved_bytes(staged, tables, true) + count_bytes);
        // What has passed before a drop must not fail after it, when the old tables' room no longer speaks for it.
        if !self.has_dropped.get() {
            staged.check_disks_for_capacities(full_bytes, self.purpose == Purpose::Restore).await?;
        }
        if needs_drop && let Some(bytes) = self.most_bytes(staged, tables).await? {
            staged.check_disks_for_drop(bytes).await?;
            // How full an index gets is not known before. A load may try its luck, but no rows are dropped for one that may not fit.
            let bytes = bytes.saturating_add(self.reserved_bytes(staged, tables, true));
            match check_room(staged, self.is_own, of_rows(bytes), 0, true).await {
                Err(error) if is_lack(&error) => bail!(
                    "the snapshot's rows may not fit even without the old tables; add nodes or raise --memory-limit, or \
                     drop those tables yourself to try it all the same"
                ),
                other => _ = other?,
            }
        }
        Ok(Fit { needs_drop, has_room_for_writers })
    }

    /// What the rows take at worst, which is no more than as many take now. It is `None` if they replace no row.
    async fn most_bytes(&self, staged: &Staged<'_>, tables: &[Table]) -> Result<Option<u64>> {
        let (Job { admin, client, patience, .. }, mut sum, mut has_old_rows) = (self.job, 0u64, false);
        embedps_net::failpoints::reach("restore: the old tables are to be measured");
        for table in tables {
            let (rows, row_bytes) = ((self.rows)(table), table.spec.row_memory_bytes());
            let mut bytes = rows.saturating_mul(row_bytes);
            if let Some(old) = staged.replaced().find(|old| old.name == table.name) {
                let (mut old_rows, mut old_bytes) = (0, 0);
                for (_, usage) in admin.usage(client.map(), old.id, *patience).await {
                    // A table that has been dropped meanwhile counts as empty.
                    let usage = match usage {
                        Err(AdminError::Refused(Refusal::TableDropped(_))) => continue,
                        other => other?,
                    };
                    (old_rows, old_bytes) = (old_rows + usage.rows, old_bytes + usage.bytes);
                }
                has_old_rows |= old_rows > 0;
                if old_rows >= rows && old.spec.row_memory_bytes() >= row_bytes {
                    bytes = bytes.min(old_bytes);
                }
            }
            sum = sum.saturating_add(bytes);
        }
        Ok(has_old_rows.then_some(sum))
    }

    fn reserved_bytes(&self, staged: &Staged<'_>, tables: &[Table], after_drop: bool) -> u64 {
        tables.iter().map(|table| staged.newly_reserved_bytes(table, (self.rows)(table), after_drop)).sum()
    }

    pub(crate) async fn drop_old(
        &self,
        staged: &Staged<'_>,
        tables: &[Table],
        filler: &impl Filler,
    ) -> Result<()> {
        // The files' check may have taken long, and nothing is dropped while a shard could not be loaded.
        staged.check_histories().await?;
        ensure!(
            !staged.is_beside_split().await?,
            "a split may take the old tables' room, so they are not dropped; let it end, or run `embedps split --cancel`"
        );
        // One that has another name by now stays, and the room was reckoned without it.
        let now = staged.latest_tables().await?;
        if let Some(old) = staged.replaced().find(|old| now.latest(old).name != old.name) {
            bail!("table {:?} has been renamed meanwhile, so it is not dropped; run it again", old.name);
        }
        filler.look_at_replaced(tables).await?;
        self.has_dropped.set(true);
        staged.drop_replaced().await?;
        sleep(MEASURING_TIME).await;
        Ok(())
    }

    /// Returns warnings about the writers.
    pub(crate) async fn set_positions(
        &self,
        staged: &Staged<'_>,
        tables: &[Table],
        fit: Fit,
    ) -> Result<Vec<String>> {
        let unlisted = staged
            .set_positions(&|range| self.positions.deal(range, tables), fit.has_room_for_writers)
            .await?;
        let unlisted = tables.iter().filter(|it| unlisted.contains(&it.id)).map(|it| it.name.clone());
        Ok(self.positions.warnings(&Vec::from_iter(unlisted)))
    }

    /// Only a capacity that was lowered may: by the caller, or in a source that had yet to shrink to it.
    fn may_evict(&self, table: &Table) -> bool {
        self.lowers_capacity || (self.rows)(table) > table.spec.max_rows()
    }

    /// With another seed, other shards or wider rows, some pools get more than their part of a table that fits as a whole. A source
    /// with such pools may be a little above its capacity itself. One that is far above it was shrinking, and its copy finishes that.
    pub(crate) fn spared(&self, staged: &Staged<'_>, tables: &[Table]) -> BTreeSet<TableId> {
        let bounded = tables.iter().filter(|it| it.spec.capacity.is_some() && staged.can_spare_rows());
        let can_keep = |table: &Table| can_spare(&self.job.client.map(), &table.spec, (self.rows)(table));
        bounded.filter(|table| !self.lowers_capacity && can_keep(table)).map(|table| table.id).collect()
    }

    /// Fails if a table has evicted rows that it was to keep. Returns a warning for each other one that has.
    async fn check_evictions(&self, tables: &[Table]) -> Result<Vec<String>> {
        let bounded = stream::iter(tables.iter().filter(|table| table.spec.capacity.is_some()));
        let counts =
            bounded.map(async |table| anyhow::Ok((table, self.job.usage(table).await?.tally.evicted)));
        let counts: Vec<_> = counts.buffered(PARALLEL_LOADS).try_collect().await?;
        self.evicted.set(counts.iter().map(|(_, rows)| rows).sum());
        let judge = |(table, rows): (&Table, u64)| {
            let fact = format!("the max_rows of table {:?} has evicted {rows} rows", table.name);
            ensure!(
                self.may_evict(table),
                "{fact}; run `embedps upgrade finalize` first, or raise the source's max_rows"
            );
            Ok(fact)
        };
        counts.into_iter().filter(|(_, rows)| *rows > 0).map(judge).collect()
    }

    /// Fails unless the filled tables may be put in place. Returns warnings about their rows.
    pub(crate) async fn review(
        &self,
        staged: &Staged<'_>,
        tables: &[Table],
        filler: &impl Filler,
    ) -> Result<Vec<String>> {
        let warnings = self.check_evictions(tables).await?;
        // The last rows may have filled a node, which would refuse everybody's pushes once they are in place.
        sleep(MEASURING_TIME).await;
        let after_drop = self.has_dropped.get();
        let reserved = of_rows(self.reserved_bytes(staged, tables, after_drop));
        check_room(staged, self.is_own, reserved, 0, after_drop).await?;
        staged.seal().await?;
        embedps_net::failpoints::reach("load: only the last step is left");
        filler.look_at_replaced(tables).await?;
        Ok(warnings)
    }

    pub(crate) async fn place(&self, mut staged: Staged<'_>, filler: &impl Filler) -> Result<Vec<Table>> {
        let (purpose, done) = (self.purpose, self.purpose.done());
        let in_doubt = || format!("the tables may or may not be {done}; run it again");
        let tables = Vec::from_iter(staged.tables().cloned());
        let finished =
            staged.finish(|now| filler.check_replaced(now, &tables).map_err(|why| why.to_string())).await;
        if let Err(AdminError::Refused(Refusal::Invalid(why))) = finished {
            staged.abandon().await;
            return Err(AdminError::Invalid(why)).context(self.failed());
        }
        let Some(tables) = finished.with_context(in_doubt)? else {
            bail!("{}: {}", self.failed(), given_up(purpose));
        };
        embedps_net::failpoints::reach("load: the tables are in place");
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
        Ok(tables)
    }
}

/// Does the work, and meanwhile something endless.
pub(crate) async fn beside<T>(work: impl Future<Output = T>, endless: impl Future<Output = Infallible>) -> T {
    match select(pin!(work), pin!(endless)).await {
        Either::Left((result, _)) => result,
    }
}

/// A push's own error would not say what has happened to the load, or what to do.
pub(crate) fn explain(purpose: Purpose, error: anyhow::Error) -> anyhow::Error {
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
        "another table has been given one of the names, another restore has begun"
    };
    format!(
        "{rival}, the catalog did not hear from this one for too long, or a node needed the memory (then {}, add nodes or raise --memory-limit)",
        purpose.make_room()
    )
}

fn of_rows(row_bytes: u64) -> Price {
    Price { row_bytes, ..Price::default() }
}

/// That waits for nodes that hang. The shards are asked meanwhile, so that the wait counts towards their timeout.
async fn check_room(
    staged: &Staged<'_>,
    is_own: bool,
    price: Price,
    optional_state_bytes: u64,
    after_drop: bool,
) -> Result<bool> {
    let optional = Price { state_bytes: optional_state_bytes, ..Price::default() };
    let mut room = pin!(staged.check_room(&price, &optional, is_own, after_drop));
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
