//! Copies a table into a new one, as each shard had it at one entry of its log, while training goes on.
//!
//! It reads a cut as a snapshot does, and loads a staged table as a restore does. So the clone appears whole or not at all, and
//! gives way if pushes need its memory.

use std::cell::Cell;
use std::slice;

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::{PARALLEL_REQUESTS, Purpose, Scan};
use embedps_client::{Edit, Error, PushPlan};
use embedps_protocol::ShardId;
use embedps_table::batch::Page;
use embedps_table::{Conversion, Cursor, Rate, Table, TableSpec, USE_FLOATS};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::columns::Columns;
use crate::cut::{Ticket, cut};
use crate::export::SHARD_HASHES;
use crate::job::{Job, PARALLEL_FILES, progress_bar};
use crate::leases::{Progress, hold};
use crate::load::check_losses;
use crate::notes::Notes;
use crate::positions::{Disputes, ShardPositions};
use crate::staging::Staging;

/// In one push.
const MAX_ASSIGNED_FLOATS: usize = 1 << 20;

/// The table that a clone is to be.
#[allow(missing_docs)]
pub struct Target {
    pub name: String,
    /// The rows are [converted](Conversion) to it.
    pub spec: TableSpec,
    /// Whether it starts with the source's present learning rate, and not with its definition's.
    pub keeps_rate: bool,
}

/// What a clone has made.
pub struct Cloned {
    /// As it now is.
    pub table: Table,
    /// That were read from the source.
    pub rows: u64,
    /// One for each writer that cannot go on in the clone.
    pub warnings: Vec<String>,
}

struct Cloning<'a> {
    job: &'a Job<'a>,
    source: &'a Table,
    ticket: Ticket,
    shards: Vec<Progress>,
    rows: Cell<u64>,
}

/// The job's client must have no other work, and its location and part are ignored.
pub async fn clone_table(job: &Job<'_>, source: &Table, target: Target) -> Result<Cloned> {
    let failed = || Purpose::Clone.nothing_done();
    let (expected_rows, ticket) = prepare(job, source, &target).await.with_context(failed)?;
    let Target { name, spec, keeps_rate } = target;
    let rate = if keeps_rate { ticket.tables[0].1.rate() } else { Rate::chosen(spec.optimizer.lr()) };
    let expected_rows = spec.capacity.map_or(expected_rows, |it| it.max_rows.min(expected_rows));
    let shards = job.client.map().shard_ids().map(|shard| (shard, Cursor::START.into())).collect();
    let cloning = Cloning { job, source, ticket, shards, rows: Cell::new(0) };
    let work = async {
        let positions = cloning.read_positions(&name).await.with_context(failed)?;
        let staging = Staging {
            job,
            purpose: Purpose::Clone,
            is_own: true,
            positions: &positions,
            rows: &|_| expected_rows,
        };
        let (mut tables, unlisted) =
            staging.run(vec![(name.clone(), spec, rate)], async |it| cloning.copy(it).await).await?;
        let warnings = positions.warnings(&Disputes::new(), &unlisted);
        Ok(Cloned { table: tables.remove(0), rows: cloning.rows.get(), warnings })
    };
    hold(job, cloning.ticket.key, &cloning.shards, work).await
}

/// Returns about how many rows the source has, and its cut.
async fn prepare(job: &Job<'_>, source: &Table, Target { name, spec, .. }: &Target) -> Result<(u64, Ticket)> {
    spec.validate().map_err(|why| Error::Invalid(format!("table {name:?}: {why}")))?;
    if job.client.tables(job.patience).await?.iter().any(|table| table.name == *name) {
        bail!(Error::TableExists(name.clone()));
    }
    let listed = job.admin.status().await?.tables;
    let rows = listed.iter().find(|table| table.name == source.name).map_or(0, |table| table.rows);
    let notes = Notes { metadata: "{}".into(), dense: None };
    let ticket = cut(job, Some(slice::from_ref(&source.name)), notes).await?;
    ensure!(ticket.tables[0].0 == source.id, "table {:?} has just been replaced; try again", source.name);
    Ok((rows, ticket))
}

impl Cloning<'_> {
    fn scan(&self, shard: ShardId) -> Scan<'_> {
        let Job { admin, client, patience, .. } = self.job;
        admin.scan_cut(client.map(), shard, self.ticket.cuts[shard.0 as usize], *patience)
    }

    /// Those in the source, as positions in the table of this name.
    async fn read_positions(&self, name: &str) -> Result<ShardPositions> {
        let reads = stream::iter(&self.shards)
            .map(async |(shard, _)| anyhow::Ok((*shard, self.scan(*shard).writers(self.ticket.key).await?)));
        let (mut reads, mut positions) =
            (reads.buffer_unordered(PARALLEL_REQUESTS), ShardPositions::default());
        let renamed = [Table { name: name.into(), ..self.source.clone() }];
        while let Some((shard, writers)) = reads.try_next().await? {
            positions.add(shard, &writers, &renamed);
        }
        Ok(positions)
    }

    async fn copy(&self, clone: &Table) -> Result<()> {
        let (bar, table) = (progress_bar("Cloning", self.shards.len() as u64 * SHARD_HASHES), self.source.id);
        let copies = stream::iter(&self.shards).map(async |(shard, read_to)| {
            let (mut scan, mut next_hash) = (self.scan(*shard), Some(0));
            while let Some(hash) = next_hash {
                let bytes = scan.page(Cursor { table, hash }).await?;
                let page = Page::parse(&bytes)?;
                let fits = page.rows.dim == self.source.spec.whole_row_floats()
                    && page.next_hash.is_none_or(|next| next > hash);
                ensure!(fits, "shard {shard} sent rows that do not fit the request");
                next_hash = page.next_hash;
                read_to.set(next_hash.map_or(Cursor::END, |hash| Cursor { table, hash }));
                self.assign(&page, clone).await?;
                bar.inc(next_hash.map_or(SHARD_HASHES, u64::from) - u64::from(hash));
            }
            Ok(())
        });
        copies.buffer_unordered(PARALLEL_FILES).try_collect::<()>().await?;
        check_losses(self.job)
    }

    async fn assign(&self, page: &Page<'_>, clone: &Table) -> Result<()> {
        let (Job { client, .. }, conversion) =
            (self.job, Conversion { from: &self.source.spec, to: &clone.spec });
        let max_rows = (embedps_admin::flight_rows(&client.map(), &clone.spec) / PARALLEL_FILES).max(1);
        // A page of narrow rows grows many times over in a wide table.
        let max_rows = max_rows.min(MAX_ASSIGNED_FLOATS / clone.spec.whole_row_floats() as usize);
        for first in (0..page.rows.ids.len()).step_by(max_rows) {
            let (ids, values) =
                conversion.apply(&page.rows, first..page.rows.ids.len().min(first + max_rows));
            let uses =
                page.uses.iter().skip(first * USE_FLOATS as usize).take(ids.len() * USE_FLOATS as usize);
            let uses = uses.copied().map(f32::from_le_bytes).collect();
            let (rows, mut buffer) =
                (Columns { ids, vectors: values, uses, ..Columns::default() }, Vec::new());
            let edit =
                if rows.uses.is_empty() { Edit::WholeRows(&rows.vectors) } else { rows.edit(&mut buffer) };
            self.save(clone, &rows.ids, edit).await?;
            self.rows.update(|count| count + rows.ids.len() as u64);
        }
        let mut counts = Columns::default();
        counts.add_counts(page);
        if counts.ids.is_empty() {
            Ok(())
        } else {
            self.save(clone, &counts.ids, Edit::Counts(&counts.pushes)).await
        }
    }

    async fn save(&self, clone: &Table, ids: &[u64], edit: Edit<'_>) -> Result<()> {
        let Job { client, patience, .. } = self.job;
        client.push_batch(PushPlan::import(&client.map(), clone, ids, edit)?, None, *patience).await?;
        Ok(client.flush(*patience).await?)
    }
}
