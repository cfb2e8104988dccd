//! Copies a table into a new one, as each shard had it at one entry of its log, while training goes on.
//!
//! It reads a cut as a snapshot does, and loads a staged table as a restore does. So the clone appears whole or not at all, and
//! gives way if pushes need its memory.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::slice;

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::{PageRun, Purpose};
use embedps_client::{Edit, Error, PushPlan};
use embedps_protocol::ShardId;
use embedps_table::batch::Page;
use embedps_table::{Alteration, Aspects, Conversion, Cursor, Rate, Table, TableId, TableSpec, USE_FLOATS};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::columns::Columns;
use crate::cut::{Ticket, cut};
use crate::files::SHARD_HASHES;
use crate::job::{Job, PARALLEL_FILES, progress_bar};
use crate::leases::{Progress, hold};
use crate::load::{await_saved, check_losses, push_bytes};
use crate::notes::Notes;
use crate::positions::Dealer;
use crate::staging::{Filler, Staging};

/// The table that a clone is to be.
#[allow(missing_docs)]
pub struct Target {
    pub name: String,
    /// The rows are [converted](Conversion) to it.
    pub spec: TableSpec,
    /// Whether it starts with the source's present learning rate, and not with its definition's.
    pub keeps_rate: bool,
    /// The aspects of `spec` that the caller has chosen. The others are the source's, as of the cut.
    pub chosen: Aspects,
}

/// What a clone has made.
pub struct Cloned {
    /// As it now is.
    pub table: Table,
    /// That it has.
    pub rows: u64,
    /// One for each writer that cannot go on in the clone, and one if a lower capacity has evicted rows.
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
    let spec = follow_alterations(source, &ticket.tables[0].1.definition, &target).with_context(failed)?;
    let source = &Table { spec: ticket.tables[0].1.definition, ..source.clone() };
    let Target { name, keeps_rate, .. } = target;
    let rate = if keeps_rate { ticket.tables[0].1.rate() } else { Rate::chosen(spec.optimizer.lr()) };
    let lowers_capacity = spec.max_rows() < source.spec.max_rows();
    let expected_rows = if lowers_capacity { expected_rows.min(spec.max_rows()) } else { expected_rows };
    let shards = ticket.cuts.iter().map(|(it, _)| (ShardId(it.shard), Cursor::START.into())).collect();
    let cloning = Cloning { job, source, ticket, shards, rows: Cell::new(0) };
    let work = async {
        let (ticket, renamed) = (&cloning.ticket, [Table { name: name.clone(), ..source.clone() }]);
        let positions = ticket.read_positions(job, &ticket.cuts, &renamed).await.with_context(failed)?;
        let staging = Staging {
            job,
            purpose: Purpose::Clone,
            is_own: true,
            positions: &Dealer::new(positions, Some(ticket.cuts.iter().map(|(range, _)| *range).collect())),
            rows: &|_| expected_rows,
            lowers_capacity,
            evicted: 0.into(),
            has_dropped: &false.into(),
        };
        let (mut tables, warnings) = staging.run(vec![(name.clone(), spec, rate)], &cloning).await?;
        Ok(Cloned {
            table: tables.remove(0),
            rows: cloning.rows.get().saturating_sub(staging.evicted.get()),
            warnings,
        })
    };
    // Each caller would hold copies of this large future, which can overflow a thread's stack.
    hold(job, cloning.ticket.key, &cloning.shards, Box::pin(work)).await
}

/// Returns about how many rows the source has, and its cut.
async fn prepare(job: &Job<'_>, source: &Table, Target { name, spec, .. }: &Target) -> Result<(u64, Ticket)> {
    spec.validate().map_err(|why| Error::Invalid(format!("table {name:?}: {why}")))?;
    let shards = job.client.map().shard_ids().count() as u64;
    if spec.capacity.is_some_and(|it| it.max_rows < shards) {
        bail!(Error::Invalid(format!(
            "table {name:?}: max_rows must allow each of the {shards} shards a row"
        )));
    }
    if job.client.tables(job.patience).await?.iter().any(|table| table.name == *name) {
        bail!(Error::TableExists(name.clone()));
    }
    let rows = job.usage(source).await?.rows;
    let notes = Notes { metadata: "{}".into(), dense: None };
    let ticket = cut(job, Some(slice::from_ref(&source.name)), notes).await?;
    ensure!(ticket.tables[0].0 == source.id, "table {:?} has just been replaced; try again", source.name);
    Ok((rows, ticket))
}

/// The target's definition was made from the source's, which may have been altered before the cut.
fn follow_alterations(source: &Table, at_cut: &TableSpec, target: &Target) -> Result<TableSpec> {
    let Aspects { optimizer, lifetime, wire } = target.chosen;
    let was_kept = source.spec.with(target.chosen, at_cut) == source.spec;
    ensure!(
        was_kept,
        "table {:?} has just been altered in a setting that the clone changes; try again",
        source.name
    );
    let aspects = Aspects { optimizer: !optimizer, lifetime: !lifetime, wire: !wire };
    Ok(Alteration { aspects, model: *at_cut }.apply(&target.spec)?)
}

impl Filler for Cloning<'_> {
    async fn fill(&self, job: &Job<'_>, tables: &[Table], spared: &BTreeSet<TableId>) -> Result<()> {
        self.check_writers(tables[0].id).await?;
        let (bar, table) = (progress_bar("Cloning", self.shards.len() as u64 * SHARD_HASHES), self.source.id);
        let copies = stream::iter(self.ticket.cuts.iter().zip(&self.shards)).map(
            async |((range, cut), (_, read_to))| {
                let source = slice::from_ref(self.source);
                let mut pages =
                    job.admin.pages(range.owner(job.client.map()), Some(*cut), source, job.patience);
                while let Some(run) = pages.next().await? {
                    for (_, page) in run.pages() {
                        let from = read_to
                            .replace(page.next_hash.map_or(Cursor::END, |hash| Cursor { table, hash }));
                        self.assign(&run, &page, &tables[0], !spared.is_empty()).await?;
                        bar.inc(page.next_hash.map_or(SHARD_HASHES, u64::from) - u64::from(from.hash));
                    }
                }
                anyhow::Ok(())
            },
        );
        copies.buffer_unordered(PARALLEL_FILES).try_collect::<()>().await?;
        check_losses(job)
    }
}

impl Cloning<'_> {
    /// The next job of a name that has come back would have its batches skipped.
    async fn check_writers(&self, clone: TableId) -> Result<()> {
        let Job { admin, client, patience, .. } = self.job;
        let version = self.ticket.catalog.as_ref().map_or(0, |it| it.tables_version);
        match admin.find_revived_writer(&client.map(), [self.source.id, clone], version, *patience).await? {
            Some(name) => bail!("writer {name:?} has just been forgotten; try again"),
            None => Ok(()),
        }
    }

    async fn assign(&self, run: &PageRun, page: &Page<'_>, clone: &Table, is_spared: bool) -> Result<()> {
        let client = self.job.client;
        let plan = if is_spared { PushPlan::import_sparing } else { PushPlan::import };
        let save = async |ids: &[u64], edit: Edit<'_>| {
            await_saved(
                self.job,
                client
                    .push_batch(plan(&client.map(), clone, ids, edit)?, None, self.job.while_serving())
                    .await?,
            )
            .await
        };
        let conversion = Conversion { from: &self.source.spec, to: &clone.spec };
        let max_rows = (push_bytes(&self.job.client.map()) / clone.spec.row_memory_bytes()).max(1) as usize;
        for first in (0..page.rows.ids.len()).step_by(max_rows) {
            let (ids, values) =
                conversion.apply(&page.rows, first..page.rows.ids.len().min(first + max_rows));
            let floats = first * USE_FLOATS as usize..(first + ids.len()) * USE_FLOATS as usize;
            let uses = conversion.uses(page.uses.get(floats).unwrap_or_default());
            let (mut rows, mut buffer) =
                (Columns { ids, vectors: values, uses, ..Columns::default() }, Vec::new());
            rows.retain(0, |id| run.is_wanted(id));
            let edit =
                if rows.uses.is_empty() { Edit::WholeRows(&rows.vectors) } else { rows.edit(&mut buffer) };
            save(&rows.ids, edit).await?;
            self.rows.update(|count| count + rows.ids.len() as u64);
        }
        let mut counts = Columns::default();
        counts.add_counts(page);
        counts.retain(0, |id| run.is_wanted(id));
        if counts.ids.is_empty() { Ok(()) } else { save(&counts.ids, Edit::Counts(&counts.pushes)).await }
    }
}
