//! `export`, `import`, `snapshot` and `restore`: their arguments, whose comments are their `--help`, and what they print.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use clap::{ArgGroup, Args};
use embedps_admin::MIN_PATIENCE;
use embedps_client::{Client, Config};
use embedps_export::{
    ColumnNames, ImportOptions, Job, Moment, NOTHING_RESTORED, Notes, Part, RestoreOptions, Restored,
    Schedule, Written,
};
use embedps_protocol::{Address, Prefix};

use crate::options::{Cluster, address, duration};
use crate::output::{Outcome, show, tell};

/// The most of `--timeout` that connecting gets, so that a wrong address is told soon.
const LONGEST_CONNECT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub(crate) struct Export {
    /// The table's name
    table: String,
    #[command(flatten)]
    share: Share,
    #[command(flatten)]
    transfer: Transfer,
}

#[derive(Args)]
pub(crate) struct Import {
    #[command(flatten)]
    share: Share,
    #[command(flatten)]
    transfer: Transfer,
    /// The table to load into [default: the one that was exported]
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// Give a table that exists the learning rate of the export
    #[arg(long)]
    restore_lr: bool,
    /// The column of plain files that holds the IDs
    #[arg(long, value_name = "NAME", default_value_t = ColumnNames::default().id)]
    id_column: String,
    /// The column of plain files that holds the vectors
    #[arg(long, value_name = "NAME", default_value_t = ColumnNames::default().vector)]
    vector_column: String,
}

#[derive(Args)]
#[command(group = ArgGroup::new("in_series").args(["keep", "incremental"]).multiple(true).conflicts_with("ticket"))]
pub(crate) struct Snapshot {
    #[command(flatten)]
    share: Share,
    #[command(flatten)]
    transfer: Transfer,
    #[command(flatten)]
    contents: Contents,
    /// Write the cut whose ticket `embedps cut` has printed into this file. Each --part needs it, except in a series
    #[arg(long, value_name = "FILE", conflicts_with_all = ["tables", "metadata"])]
    ticket: Option<PathBuf>,
    /// Write into a new subfolder, and then delete all but the newest N of its series: those of the same cluster and tables
    /// that were written there with the same --keep and --every, or the same --series
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroUsize>,
    /// Write into a new subfolder, and only what has changed since the last snapshot of the series. Now and then it writes a full
    /// one. Without --keep it deletes none
    #[arg(long)]
    incremental: bool,
    /// Take one this often, until Ctrl-C. If one after the first fails, it is reported, and tried again within a minute
    #[arg(long, value_name = "TIME", value_parser = duration, requires = "in_series")]
    every: Option<Duration>,
    /// Name the series, to tell it from another with the same options, or to change --keep and --every later
    #[arg(long, value_name = "NAME", requires = "in_series")]
    series: Option<String>,
    /// Serve /metrics here, the age of the newest snapshot among them
    #[arg(long, value_name = "HOST:PORT", value_parser = address, requires = "every")]
    http: Option<Address>,
}

#[derive(Args)]
pub(crate) struct Cut {
    #[command(flatten)]
    contents: Contents,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Args)]
struct Contents {
    /// The tables' names [default: all]
    #[arg(value_name = "TABLE")]
    tables: Option<Vec<String>>,
    /// What `restore` is to print, such as the offset in a stream
    #[arg(long, value_name = "JSON", default_value = "{}")]
    metadata: String,
}

#[derive(Args)]
pub(crate) struct Restore {
    #[command(flatten)]
    share: Share,
    /// If there is no room for both, drop the old tables once every file has been read and found sound. Their pulls and pushes
    /// then fail until the restore has succeeded
    #[arg(long)]
    drop_first: bool,
    #[command(flatten)]
    transfer: Transfer,
    /// Restore only this table; repeat it for several [default: all that the snapshot holds]
    #[arg(long = "table", value_name = "NAME")]
    tables: Option<Vec<String>>,
    /// Put this before the name of each table and writer, and leave the tables that the rows were taken from alone
    #[arg(long)]
    prefix: Option<Prefix>,
    /// Replace the tables that have the prefixed names, even if they have rows
    #[arg(long, requires = "prefix")]
    replace: bool,
    /// If the location holds a series, take its newest snapshot at or before this time, such as 2030-01-31T14:05:00Z. A time
    /// without a zone is this machine's [default: its newest]
    #[arg(long, value_name = "TIME", value_parser = embedps_export::parse_time)]
    at: Option<SystemTime>,
}

#[derive(Args)]
struct Share {
    /// Do share I of N, counting from 0, so that N machines split the work
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    part: Part,
}

#[derive(Args)]
struct Transfer {
    /// A path, or s3://bucket/prefix (set up by AWS_ACCESS_KEY_ID, AWS_ENDPOINT_URL and the like)
    location: String,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Args)]
pub(crate) struct Connection {
    /// How long a shard or S3 may fail to serve
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = duration)]
    pub(crate) timeout: Duration,
    #[command(flatten)]
    pub(crate) cluster: Cluster,
}

pub(crate) async fn export(Export { table, share, transfer }: Export) -> Outcome {
    transfer.run(share.part, async |job| embedps_export::export(job, &table).await).await
}

pub(crate) async fn import(args: Import) -> Outcome {
    let columns = ColumnNames { id: args.id_column, vector: args.vector_column };
    let options = ImportOptions { table: args.table, restore_lr: args.restore_lr, columns };
    args.transfer.run(args.share.part, async |job| embedps_export::import(job, options).await).await
}

pub(crate) async fn cut(Cut { contents: Contents { tables, metadata }, connection }: Cut) -> Outcome {
    let notes = Notes { metadata, dense: None };
    let work =
        async |job: &Job| embedps_export::cut(job, tables.as_deref(), notes).await.map(|it| it.to_string());
    connection.run(work).await
}

pub(crate) async fn snapshot(
    Snapshot { share, transfer, contents, ticket, keep, incremental, every, series, http }: Snapshot,
) -> Outcome {
    let (tables, notes) = (contents.tables, Notes { metadata: contents.metadata, dense: None });
    if keep.is_some() || incremental {
        let schedule = Schedule {
            name: series,
            keep: keep.map(usize::from),
            period: every,
            is_incremental: incremental,
        };
        let work = async |job: &Job| crate::schedule::run(job, (tables, notes), &schedule, http).await;
        return transfer.run(share.part, work).await;
    }
    let moment = match &ticket {
        Some(file) => {
            let text = std::fs::read_to_string(file);
            Moment::Cut(
                text.map_err(|error| format!("cannot read the ticket in {}: {error}", file.display()))?
                    .parse()?,
            )
        }
        None => Moment::Now(tables, notes),
    };
    let on_cut = |_: &_| {
        tell("The cut is taken.");
        Ok(())
    };
    let report = |written: Written| {
        written.warning().iter().for_each(|warning| tell(&format!("WARNING: {warning}")));
        written.said
    };
    transfer
        .run(share.part, async |job| embedps_export::snapshot(job, moment, on_cut).await.map(report))
        .await
}

pub(crate) async fn restore(
    Restore { share, drop_first, transfer, tables, prefix, replace, at }: Restore,
) -> Outcome {
    let prefix = prefix.map(|it| it.to_string()).unwrap_or_default();
    let options = RestoreOptions { tables, drop_first, prefix, replace, at, ..RestoreOptions::default() };
    let given = transfer.location.clone();
    let report = |Restored { metadata, location, tables, rows, warnings }| {
        if location != given {
            tell(&format!("Chose the snapshot in {location}."));
        }
        warnings.iter().for_each(|warning| tell(&format!("WARNING: {warning}")));
        tell(&format!("Restored {rows} rows in {} tables.", tables.len()));
        metadata
    };
    let mut has_begun = false;
    let work = async |job: &Job| {
        has_begun = true;
        embedps_export::restore(job, &options).await.map(report)
    };
    let outcome = transfer.run(share.part, work).await;
    outcome.map_err(|error| if has_begun { error } else { format!("{NOTHING_RESTORED}: {error}").into() })
}

impl Connection {
    /// For work that has no files.
    pub(crate) async fn run<E: std::fmt::Display>(
        self,
        work: impl AsyncFnOnce(&Job) -> Result<String, E>,
    ) -> Outcome {
        Transfer { location: String::new(), connection: self }.run(Part::WHOLE, work).await
    }
}

impl Transfer {
    async fn run<E: std::fmt::Display>(
        self,
        part: Part,
        work: impl AsyncFnOnce(&Job) -> Result<String, E>,
    ) -> Outcome {
        let Connection { timeout, cluster } = self.connection;
        let (config, admin) = (Config::new(cluster.clone().addresses()?), cluster.admin()?);
        let client = Client::connect(config, timeout.clamp(MIN_PATIENCE, LONGEST_CONNECT)).await?;
        let admin = admin.reading_for(&client);
        let job = Job { client: &client, admin: &admin, location: &self.location, part, patience: timeout };
        let result = work(&job).await;
        // The work has flushed, or has failed for a reason of its own.
        let _ = client.close(Duration::ZERO).await;
        show(result.map_err(|error| format!("{error:#}"))? + "\n")
    }
}
