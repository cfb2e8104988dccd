//! Whether the rows of an import or of `Table.load` fit into a table's `max_rows`. It is asked before the first is written.
//!
//! A table evicts pool by pool, so it goes by the very IDs and not by their number. Rows that workers add meanwhile may still
//! evict some, as they would just after the load.

use anyhow::{Result, bail, ensure};
use embedps_client::Error;
use embedps_protocol::{Routing, ShardId, WorkerMap};
use embedps_table::{Occupancy, Portion, Table, TableSpec};

use crate::job::Job;
use crate::new_rows::read_held_ids;
use crate::repeats::Search;

/// Which rows a load must not evict.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Keep {
    Own,
    All,
    /// Likewise. They make a new table with the capacity that they had, and may overfill some pools as in a restore.
    AllOfAnExport,
}

/// How rows that fit are to be assigned.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Assignment {
    Plain,
    /// They must [spare rows](embedps_table::batch::Section::spares_rows), which only a staged table allows.
    Sparing,
}

/// Whether sparing assignments keep so many rows, which chance has dealt out to the pools.
pub(crate) fn can_spare(map: &WorkerMap, spec: &TableSpec, rows: u64) -> bool {
    let portions = map.shard_ids().filter_map(|shard| map.ranges.of(shard)).map(Portion::from);
    rows <= portions.map(|portion| spec.most_spared_rows(portion)).sum()
}

/// The IDs of a load.
pub(crate) struct Demand {
    routing: Routing,
    spec: TableSpec,
    own: Distinct,
    /// It gets the table's IDs too, if their number does not settle the question.
    all: Distinct,
}

/// Counts each ID once, however often it comes.
struct Distinct {
    search: Search,
    /// By shard number.
    shards: Vec<Occupancy>,
}

impl Distinct {
    fn new(map: &WorkerMap, spec: &TableSpec) -> Option<Self> {
        let portion = |number| map.ranges.of(ShardId(number)).map_or(Portion::NONE, Portion::from);
        let shards =
            (0..map.shards.len() as u32).map(|number| Occupancy::new(spec, map.seed, portion(number)));
        Some(Self { search: Search::default(), shards: shards.collect::<Option<_>>()? })
    }

    /// Returns their number too.
    fn finish(self, routing: &Routing) -> Result<(u64, Vec<Occupancy>)> {
        let (Self { search, mut shards }, mut rows) = (self, 0);
        search.finish(&mut |id| {
            shards[routing.shard_of(id).0 as usize].add(id);
            rows += 1;
        })?;
        Ok((rows, shards))
    }
}

impl Demand {
    /// `None` for a table that evicts nothing.
    pub(crate) fn new(map: &WorkerMap, spec: &TableSpec) -> Option<Self> {
        spec.applied_capacity()?;
        let (own, all) = (Distinct::new(map, spec)?, Distinct::new(map, spec)?);
        Some(Self { routing: map.routing.clone(), spec: *spec, own, all })
    }

    pub(crate) fn add(&mut self, ids: &[u64]) -> Result<()> {
        self.own.search.add(ids, 0).and_then(|()| self.all.search.add(ids, 0))
    }

    /// Fails unless they fit into the table, or into a new one.
    pub(crate) async fn check(self, job: &Job<'_>, table: Option<&Table>, keep: Keep) -> Result<Assignment> {
        let Self { routing, spec, own, mut all } = self;
        let ((rows, own), max_rows) = (own.finish(&routing)?, spec.max_rows());
        let fit = |shards: &[Occupancy]| shards.iter().all(|it| it.fits_beside(0));
        let remedy = table.map_or("create the table with a higher one first", |_| "raise it");
        let refusal = |beside: &str| {
            Error::Invalid(format!(
                "{rows} rows do not fit into a table whose max_rows is {max_rows}{beside}, since eviction begins before a table is full; {remedy}"
            ))
        };
        if !fit(&own) {
            ensure!(keep == Keep::AllOfAnExport && can_spare(&job.client.map(), &spec, rows), refusal(""));
            return Ok(Assignment::Sparing);
        }
        let is_safe = keep == Keep::Own && own.iter().all(Occupancy::displaces_only_others);
        let Some(table) = table.filter(|_| !is_safe) else { return Ok(Assignment::Plain) };
        let (mut others, mut has_room) = (0, true);
        for (shard, usage) in job.admin.usage(job.client.map(), table.id, job.patience).await {
            let held = usage?.rows;
            others += held;
            has_room &= own.get(shard.0 as usize).is_some_and(|it| it.fits_beside(held));
        }
        if has_room {
            return Ok(Assignment::Plain);
        }
        read_held_ids(job, table, &mut all.search).await?;
        let (all_rows, all) = all.finish(&routing)?;
        if all_rows > others && !fit(&all) {
            bail!(refusal(&format!(" beside its {} other rows", all_rows - rows)));
        }
        Ok(Assignment::Plain)
    }
}

/// Fails with [`Error::Invalid`] if rows for these IDs would evict each other. The job's location and part are ignored.
pub async fn check_load(job: &Job<'_>, table: &Table, ids: &[u64]) -> Result<()> {
    let Some(mut demand) = Demand::new(&job.client.map(), &table.spec) else { return Ok(()) };
    demand.add(ids)?;
    job.client.settle(job.while_serving()).await?;
    demand.check(job, Some(table), Keep::Own).await.map(drop)
}
