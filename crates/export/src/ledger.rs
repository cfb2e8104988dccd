//! How the parts of one restore, which run on many machines, put its tables in place only once all have loaded their shares.
//!
//! They stage one more table, the *ledger*. Its name stands for the snapshot, the options and the shards' histories, so parts that
//! belong together join one restore. Each part has a row there, which says how far it has got. Part 0 makes room. Whoever finds that
//! all have loaded drops the ledger, and the tables then go in place. Whatever else ends the ledger ends the tables with it. So tables
//! that have outlived their ledger are whole.
//!
//! A part that is run again joins where the others wait. It first fences the earlier run, which could otherwise wake and put its
//! rows over trained ones.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use embedps_admin::{RENEWAL_PERIOD, Staged};
use embedps_client::{Edit, Error, Keys, PushPlan, abridge};
use embedps_protocol::{LEDGER_INFIX, LEDGER_SPEC, MAX_STALENESS};
use embedps_table::{Capacity, Eviction, Rate, Table, TableSpec};
use tokio::time::{Instant, sleep};

use crate::job::Job;
use crate::load::await_saved;
use crate::manifest::sha256;
use crate::staging::{Filler, Staging, beside, explain};

const LOOK_PERIOD: Duration = Duration::from_millis(50);
/// Of the first table's name, in those of the ledger and its writers.
const MAX_STEM_BYTES: usize = 219;
/// In each shard, for a split that ends just before the ledger is staged. None ends after that.
const SPARE_ROWS: u64 = 32;

/// Of one part: its [`Step`], whether the old tables go first, and a number that changes while it runs.
#[derive(Clone, Copy, Default, PartialEq)]
struct Row {
    /// The last that it has taken.
    step: u8,
    drops_first: bool,
    pulse: u16,
}

#[derive(Clone, Copy)]
enum Step {
    /// Part 0 has found that there is room, or will be.
    Measured = 1,
    Checked,
    /// Part 0 has made that room, and set the writers' positions.
    Prepared,
    Loaded,
}

struct Ledger<'a> {
    /// Its client writes as this part.
    job: Job<'a>,
    table: &'a Table,
    own: Cell<Row>,
}

/// As [`Staging::run`], for the job's part. `subject` must be the same in all parts, and say all that they must agree on.
pub(crate) async fn run_part(
    staging: &Staging<'_>,
    mut tables: Vec<(String, TableSpec, Rate)>,
    subject: &str,
    filler: &impl Filler,
) -> Result<(Vec<Table>, Vec<String>)> {
    let (job, failed) = (staging.job, || staging.failed());
    // A token must keep within its prefix. Anybody else keeps out of the first table's, and so out of its team's quota and reach.
    let outside = if job.admin.prefix().is_some() { "" } else { "_" };
    let stem =
        format!("{outside}{}{LEDGER_INFIX}", &tables[0].0[..tables[0].0.floor_char_boundary(MAX_STEM_BYTES)]);
    let staging_all = async {
        // Rows that a shard has acknowledged in another history may be gone.
        job.client.tables(job.patience).await?;
        let recovered =
            Vec::from_iter(job.client.map().shards.iter().map(|it| it.history.0).filter(|it| *it != 0));
        let name = format!(
            "{stem}{:.16}",
            sha256(format!("{subject}/{}/{recovered:?}", job.part.count).as_bytes())?
        );
        // The first table may be under a quota, which admits none without a capacity.
        let capacity = tables[0].1.capacity.map(|_| capacity(job));
        tables.push((name.clone(), TableSpec { capacity, ..LEDGER_SPEC }, Rate::chosen(0.0)));
        anyhow::Ok(
            job.admin.stage(job.client.map(), staging.purpose, tables, Some(&name), job.patience).await?,
        )
    };
    let staged = staging_all.await.with_context(failed)?;
    let mut tables = Vec::from_iter(staged.tables().cloned());
    let (table, writer) =
        (tables.pop().expect("the ledger is the last"), format!("{stem}part-{}", job.part.index));

    let mut warnings = Vec::new();
    let loading = async {
        let client = job.client.under_name(&writer, job.patience).await?;
        let ledger = Ledger { job: Job { client: &client, ..*job }, table: &table, own: Cell::default() };
        // An earlier run's last word may take this long to show.
        sleep(MAX_STALENESS).await;
        ledger.own.set(ledger.read().await?[job.part.index as usize]);
        beside(ledger.take_steps(staging, &staged, &tables, filler, &mut warnings), ledger.pulse()).await?;
        warnings.extend(staging.review(&staged, &tables, filler).await?);
        anyhow::Ok(staged.drop_table(table.id).await?)
    };
    let loaded = beside(loading, staged.keep()).await;
    let is_whole = async || {
        staged
            .latest_tables()
            .await
            .is_ok_and(|all| all.has_dropped(table.id) && all.get(tables[0].id).is_some())
    };
    let placed = match loaded {
        Err(error) if error.downcast_ref().is_some_and(Error::is_fenced) => {
            bail!("another run of part {} has taken over from this one", job.part)
        }
        Err(error) if !is_whole().await => Err(explain(staging.purpose, error).context(format!(
            "part {} has failed, and so far {}",
            job.part,
            failed()
        ))),
        _ => staging.place(staged, filler).await,
    };
    // A name that stays takes a little room, until the next restore in parts.
    let _ =
        job.client.release_name(&writer, if placed.is_ok() { job.patience } else { RENEWAL_PERIOD }).await;
    Ok((placed?, warnings))
}

/// Even the narrowest shard gets room for the rows of all parts.
fn capacity(job: &Job<'_>) -> Capacity {
    let map = job.client.map();
    let widths = map.shard_ids().filter_map(|shard| Some(map.ranges.of(shard)?.width()));
    let shares = widths.min().map_or(1, |width| (1u128 << u64::BITS).div_ceil(width) as u64);
    Capacity { max_rows: shares.saturating_mul(u64::from(job.part.count) + SPARE_ROWS), evict: Eviction::Lru }
}

impl Ledger<'_> {
    async fn take_steps(
        &self,
        staging: &Staging<'_>,
        staged: &Staged<'_>,
        tables: &[Table],
        filler: &impl Filler,
        warnings: &mut Vec<String>,
    ) -> Result<()> {
        let (all, lacks) = (self.job.part.count as usize, |step: Step| self.own.get().step < step as u8);
        let mut fit = None;
        if self.job.part.index == 0 && lacks(Step::Prepared) {
            let fit = fit.insert(staging.fit(staged, tables, filler.may_drop_first()).await?);
            if lacks(Step::Measured) {
                self.own.update(|row| Row { drops_first: fit.needs_drop, ..row });
                self.reach(Step::Measured).await?;
            }
            // The others check their files or not by what the first run has said.
            fit.needs_drop = self.own.get().drops_first;
        }
        let drops_first = self.await_parts(1, Step::Measured).await?[0].drops_first;
        if drops_first && lacks(Step::Checked) {
            filler.check(tables).await?;
            self.reach(Step::Checked).await?;
        }
        if let Some(fit) = fit {
            if drops_first {
                self.await_parts(all, Step::Checked).await?;
                staging.drop_old(staged, tables, filler).await?;
            }
            *warnings = staging.set_positions(staged, tables, fit).await?;
            self.reach(Step::Prepared).await?;
        }
        if drops_first {
            // From then on part 0 may drop them at any moment.
            self.await_parts(all, Step::Checked).await?;
            staging.has_dropped.set(true);
        }
        self.await_parts(1, Step::Prepared).await?;
        if lacks(Step::Loaded) {
            filler.fill(&self.job, tables, &staging.spared(staged, tables)).await?;
            self.reach(Step::Loaded).await?;
        }
        self.await_parts(all, Step::Loaded).await.map(drop)
    }

    async fn reach(&self, step: Step) -> Result<()> {
        self.own.update(|row| Row { step: step as u8, ..row });
        self.write().await
    }

    /// Shows the others that this part still runs.
    async fn pulse(&self) -> Infallible {
        loop {
            sleep(RENEWAL_PERIOD).await;
            self.own.update(|row| Row { pulse: row.pulse.wrapping_add(1), ..row });
            let _ = self.write().await;
        }
    }

    async fn write(&self) -> Result<()> {
        let (Job { client, part, .. }, Row { step, drops_first, pulse }) = (&self.job, self.own.get());
        let row = [step.into(), drops_first.into(), pulse.into()];
        let plan = PushPlan::import(&client.map(), self.table, &[part.index.into()], Edit::Weights(&row))?;
        await_saved(&self.job, client.push_batch(plan, None, self.job.while_serving()).await?).await
    }

    async fn read(&self) -> Result<Vec<Row>> {
        let ids = Vec::from_iter(0..self.job.part.count.into());
        let rows = self
            .job
            .client
            .pull_many(&[Keys { table: self.table, ids: &ids }], self.job.while_serving())
            .await?;
        let decode = |&[step, drops_first, pulse]: &[f32; 3]| Row {
            step: step as u8,
            drops_first: drops_first != 0.0,
            pulse: pulse as u16,
        };
        Ok(rows.to_vec(0).as_chunks().0.iter().map(decode).collect())
    }

    /// Waits until the first so many parts have taken this step, for as long as one of those that have not still runs.
    async fn await_parts(&self, count: usize, step: Step) -> Result<Vec<Row>> {
        let (mut last, mut changed_at) = (Vec::new(), Instant::now());
        loop {
            let rows = self.read().await?;
            let behind = Vec::from_iter(
                rows[..count].iter().copied().enumerate().filter(|(_, row)| row.step < step as u8),
            );
            if behind.is_empty() {
                return Ok(rows);
            } else if behind != last {
                (last, changed_at) = (behind, Instant::now());
            } else if changed_at.elapsed().saturating_sub(RENEWAL_PERIOD) > self.job.patience {
                let parts =
                    Vec::from_iter(behind.iter().map(|(index, _)| format!("part {index}/{}", rows.len())));
                bail!(
                    "nobody runs {}; run all parts at the same time, with the same snapshot and options",
                    abridge(&parts)
                );
            }
            sleep(LOOK_PERIOD).await;
        }
    }
}
