//! The command line of `embedps bench`.
//!
//! Old commits are timed against new ones with the same line, so options may be added here, but never renamed
//! or given another default.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::{Args, Subcommand, ValueEnum, value_parser};
use embedps_table::Wire;
use humantime::parse_duration;
use serde::{Deserialize, Serialize};

use crate::stub::StubOptions;

/// The options of `embedps bench`.
#[derive(Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Options {
    #[command(subcommand)]
    pub(crate) action: Option<Action>,
    #[command(flatten)]
    pub(crate) run: RunOptions,
}

impl Options {
    /// Whether so many workers share the process that the allocator's reserve for each thread would fill the machine.
    pub fn has_crowd(&self) -> bool {
        self.run.workers.unwrap_or(0) / self.run.part.map_or(1, |part| part.count) >= CROWD_WORKERS
    }
}

#[derive(Subcommand, Debug)]
pub(crate) enum Action {
    /// Fill the benchmark's table on a given cluster, as runs with --part need
    Preload {
        /// Any nodes of the cluster
        #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
        address: Vec<String>,
        /// Rows in the table
        #[arg(long, default_value_t = STANDARD_ROWS, value_parser = value_parser!(u64).range(1..))]
        rows: u64,
        /// As in the runs
        #[arg(long, default_value_t)]
        wire: Wire,
        /// As in the runs
        #[arg(long, value_enum, default_value = "standard")]
        workload: Workload,
        #[command(flatten)]
        model: Model,
        /// Load only this share of the rows; I counts from 0
        #[arg(long, value_name = "I/N", default_value = "0/1")]
        part: Part,
    },
    /// Merge the files that the parts of a run wrote with --out, judge them, and report
    Merge {
        /// One for each part
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Also write each part's history into this folder, in the form that `embedps check` reads
        #[arg(long, value_name = "DIR")]
        histories: Option<PathBuf>,
        /// Also write the times of every step to this file, as JSON with a list for each part
        #[arg(long, value_name = "FILE")]
        steps: Option<PathBuf>,
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Stand in for many nodes, which hold no rows, so that a worker can be measured by itself
    Stub(StubOptions),
    /// Measure the least that this machine can spend on a row
    Floor {
        /// A folder on the disk to measure [default: the temporary folder]
        #[arg(long, value_name = "DIR")]
        data: Option<PathBuf>,
        /// How long the disk is written to
        #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
        seconds: u32,
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
}

const STANDARD_ROWS: u64 = 16_000_000;
const CROWD_WORKERS: u32 = 1000;

#[derive(Args, Debug)]
pub(crate) struct RunOptions {
    /// Sets the defaults of the other options
    #[arg(long, value_enum, default_value = "standard", help_heading = "The job")]
    pub(crate) workload: Workload,
    /// Workers, over all parts; with --capacity, where the search starts [default: 4; 12 with --no-pause;
    /// full-step, real-step: 1]
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = "The job")]
    pub(crate) workers: Option<u32>,
    /// The length of the timed window [default: 60; with --capacity 200, which holds a round of checkpoints unless the rows far outweigh its pushes]
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(1..), help_heading = "The job")]
    #[arg(default_value_if("capacity", "true", "200"), hide_default_value = true)]
    pub(crate) seconds: u32,
    /// How long workers run before the timed window
    #[arg(long, default_value = "2s", value_parser = parse_duration, help_heading = "The job")]
    pub(crate) warmup: Duration,
    /// Rows in the table; the skew is fitted to it [one-set: 39000000]
    #[arg(long, default_value_t = STANDARD_ROWS, default_value_if("workload", "one-set", "39000000"), value_parser = value_parser!(u64).range(1..), help_heading = "The job")]
    pub(crate) rows: u64,
    #[command(flatten)]
    pub(crate) model: Model,
    /// How the table's rows and gradients travel: float32, bfloat16 or int8
    #[arg(long, default_value_t, help_heading = "The job")]
    pub(crate) wire: Wire,
    /// IDs that a step draws, repeats included [default: 16384; full-step, real-step: 600000]
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = "The job")]
    pub(crate) ids_per_step: Option<u32>,
    /// How often a step is due on each worker; it computes for half of this
    #[arg(long, default_value = "100ms", value_parser = parse_duration, help_heading = "The job")]
    pub(crate) period: Duration,
    /// Start each step as soon as the last has pushed, and compute nothing
    #[arg(long, conflicts_with_all = ["period", "capacity", "drop_overdue"], help_heading = "The job")]
    pub(crate) no_pause: bool,
    /// With --no-pause, let a worker run so many pushes ahead, in place of the client's 16; the report says so
    #[arg(long, value_name = "PUSHES", requires = "no_pause", value_parser = value_parser!(u32).range(1..), help_heading = "The job")]
    pub(crate) max_unacknowledged: Option<u32>,
    /// Pull each step's rows while the step before it computes; full-step and real-step always do
    #[arg(long, help_heading = "The job")]
    pub(crate) prefetch: bool,
    /// Skip and count a step once the next one is due too
    #[arg(long, help_heading = "The job")]
    pub(crate) drop_overdue: bool,
    /// First let each worker push once, spread over this long, and keep all connected until the window closes
    #[arg(long, value_parser = parse_duration, conflicts_with_all = ["part", "capacity"], help_heading = "The job")]
    pub(crate) prime: Option<Duration>,
    /// Begin half a period into the warm-up, so that pushes flow at once; without --prime, the pulls before them come at once too
    #[arg(long, conflicts_with_all = ["part", "capacity", "no_pause"], help_heading = "The job")]
    pub(crate) underway: bool,
    /// Start all workers at once when the window opens: each connects, opens its tables, and takes a step with no pause in it
    #[arg(long, conflicts_with_all = ["capacity", "no_pause", "underway", "prime", "surge"], help_heading = "The job")]
    pub(crate) cold: bool,
    /// On hot-shard: how many times its share that shard gets; 1 gives the run to compare with
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..), help_heading = "The job")]
    pub(crate) hot_factor: u32,
    /// This share of a step's IDs has never been seen before, so that the table grows
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(..=100), help_heading = "The job")]
    pub(crate) new_ids: u32,
    /// Decides the IDs and gradients [default: new each run]
    #[arg(long, help_heading = "The job")]
    pub(crate) seed: Option<u64>,

    /// Search for the most workers that meet the targets, and confirm it with a run of --seconds
    #[arg(long, conflicts_with_all = ["part", "soak", "out"], help_heading = "What to measure")]
    pub(crate) capacity: bool,
    /// The length of each trial in that search
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..), help_heading = "What to measure")]
    pub(crate) probe_seconds: u32,
    /// Do this to the node that leads the most shards; with --capacity, in a further run at 70% of it
    #[arg(long, value_enum, group = "harm", conflicts_with = "address", help_heading = "What to measure")]
    pub(crate) fault: Option<FaultKind>,
    /// In place of a fault, raise the workers to this many for a while; implies --drop-overdue
    #[arg(long, value_name = "WORKERS", group = "harm", conflicts_with_all = ["capacity", "no_pause"], help_heading = "What to measure")]
    pub(crate) surge: Option<u32>,
    /// In place of a fault, split into this many shards; with --capacity, in a further run at half of it
    #[arg(
        long,
        value_name = "SHARDS",
        group = "harm",
        conflicts_with = "fault_for",
        help_heading = "What to measure"
    )]
    pub(crate) split: Option<u32>,
    /// When the fault begins, within the timed window
    #[arg(long, default_value = "5s", value_parser = parse_duration, help_heading = "What to measure")]
    pub(crate) fault_after: Duration,
    /// How long it lasts [default: 3s for a pause, else 10s]
    #[arg(long, requires = "harm", value_parser = parse_duration, help_heading = "What to measure")]
    pub(crate) fault_for: Option<Duration>,
    /// Afterwards, kill a node and time its restart; --capacity does so anyway
    #[arg(long, conflicts_with = "address", help_heading = "What to measure")]
    pub(crate) restart: bool,
    /// Afterwards, measure this machine's floor, with its disk for as long as the run, and compare with it
    #[arg(long, conflicts_with = "part", help_heading = "What to measure")]
    pub(crate) floor: bool,
    /// Train on through outages: leave out unavailable shards, and wait long for the cluster at the end
    #[arg(long, help_heading = "What to measure")]
    pub(crate) soak: bool,

    #[command(flatten)]
    pub(crate) cluster: ClusterOptions,

    /// Run only this machine's share of the workers; I counts from 0
    #[arg(long, value_name = "I/N", requires_all = ["address", "start_at", "seed", "out"], help_heading = "From many machines")]
    pub(crate) part: Option<Part>,
    /// When the warm-up begins, in seconds since 1970
    #[arg(long, value_name = "UNIXTIME", requires = "part", help_heading = "From many machines")]
    pub(crate) start_at: Option<u64>,
    /// How far this machine's clock may be from the true time, all through the run
    #[arg(long, default_value = "5ms", value_parser = parse_duration, help_heading = "From many machines")]
    pub(crate) clock_error: Duration,
    /// How many milliseconds this machine's clock is known to be ahead of the true time
    #[arg(
        long,
        default_value_t = 0.0,
        value_name = "MS",
        allow_negative_numbers = true,
        requires = "part",
        help_heading = "From many machines"
    )]
    pub(crate) clock_ahead: f64,
    /// Write every step and the history to this file, for `embedps bench merge`
    #[arg(long, value_name = "FILE", help_heading = "From many machines")]
    pub(crate) out: Option<PathBuf>,

    /// Print JSON instead of a table
    #[arg(long)]
    pub(crate) json: bool,
}

/// The tables that share the rows, and each step's IDs.
#[derive(Args, Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Model {
    /// Tables that share each step's IDs equally [default: 1; many-tables: 36]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1000), help_heading = "The job")]
    pub(crate) tables: Option<u32>,
    /// Give them 4 to 256 floats instead of 64; many-tables always does
    #[arg(long, help_heading = "The job")]
    pub(crate) mixed_widths: bool,
}

#[derive(Args, Debug, Default)]
#[command(next_help_heading = "The cluster")]
pub(crate) struct ClusterOptions {
    /// Use this cluster instead of starting one; never taken from the environment
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    #[arg(conflicts_with_all = ["nodes", "shards", "replicas", "durability", "threads", "data", "no_pin"])]
    pub(crate) address: Vec<String>,
    /// [default: 4; hot-shard: 12; real-step: 3]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub(crate) nodes: Option<u32>,
    /// [default: 8; hot-shard: 96; real-step: 512]
    #[arg(long)]
    pub(crate) shards: Option<u32>,
    /// [default: 3]
    #[arg(long)]
    pub(crate) replicas: Option<u32>,
    /// [default: disk; full-step, real-step: memory]
    #[arg(long, value_enum)]
    pub(crate) durability: Option<Durability>,
    /// Cores of each node [default: 1]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub(crate) threads: Option<u32>,
    /// Keep the nodes' files under this folder while they run [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub(crate) data: Option<PathBuf>,
    /// Let nodes and workers run on any core
    #[arg(long)]
    pub(crate) no_pin: bool,
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Workload {
    /// The top 0.01% of rows take 40% of the IDs; workers are staggered
    Standard,
    /// All workers' steps are due at once
    Lockstep,
    /// The top 0.05% of rows take 86% of the IDs
    Steep,
    /// One shard gets ten times its share of the distinct IDs
    HotShard,
    /// 600,000 IDs a step, fetched one step ahead
    FullStep,
    /// The table starts with no rows, in every run
    Empty,
    /// Every 10 s, each of the most popular 1% of rows gives way to a new one
    Drift,
    /// Workers take steps of unequal sizes, and for 1 s in every 5 the larger ones are four times as large
    Bursts,
    /// 36 tables of 4 to 256 floats and of unequal sizes share the rows, and each step's IDs
    ManyTables,
    /// As full-step, on 512 shards, and 79% of the IDs are distinct; give it --tables
    RealStep,
    /// Three nodes of six cores hold 39 million rows in memory, and 56 workers draw 1,200 IDs a step with no pause
    OneSet,
}

impl Workload {
    pub(crate) fn has_full_steps(self) -> bool {
        matches!(self, Self::FullStep | Self::RealStep)
    }
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum FaultKind {
    /// Freeze the process, then let it go on
    Pause,
    /// Kill the process, then start it again on its folder
    Kill,
    /// Let the process run for 1 ms in every 10
    Slow,
    /// Drop all its packets; needs root and nftables
    Cut,
    /// The same, but workers still reach it
    CutPeers,
    /// Into so many shards. It has an option of its own.
    #[value(skip)]
    Split(u32),
}

impl FaultKind {
    pub(crate) fn cuts(self) -> bool {
        matches!(self, Self::Cut | Self::CutPeers)
    }
}

#[derive(ValueEnum, Clone, Copy, Debug)]
pub(crate) enum Durability {
    Disk,
    Memory,
}

/// One of several machines that share the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

impl Part {
    pub(crate) const WHOLE: Part = Part { index: 0, count: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Part { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse);
        part.filter(|part| part.index < part.count).ok_or("expected I/N with I from 0 to N-1, such as 0/4")
    }
}

/// The name by which the command line knows a value.
pub(crate) fn name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}
