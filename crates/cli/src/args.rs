//! The command line. The comments here are its `--help`.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use embedps_admin::Force;
use embedps_protocol::{Address, Durability, Prefix, Settings, ShardId};

use crate::options::{AddressList, Cluster, address, address_list, duration};

pub(crate) const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(64);
const MIN_LOG_LIMIT: ByteSize = ByteSize::mib(1);

const ENVIRONMENT: &str = "\
Environment:
  EMBEDPS_ADDRESS     The default of --address
  EMBEDPS_TOKEN       The cluster's secret, or for a client a token from `embedps token`
  EMBEDPS_TOKEN_FILE  A file that holds it instead; it may list several, and is read again when it changes
                      Without either, nodes admit only their own user, by ~/.local/state/embedps/secret
  EMBEDPS_TLS_CA      Turns TLS on: a PEM file with the authorities that sign the nodes' certificates
  EMBEDPS_TLS_CERT    For a node under TLS: a PEM file with its certificate
  EMBEDPS_TLS_KEY     For a node under TLS: a PEM file with its private key
  EMBEDPS_MARK_DIR    For a node: a folder in memory for the mark that proves its disk current [default: /dev/shm]
  EMBEDPS_LOG         How much to log: error, warn, info (the default) or debug
  EMBEDPS_LOG_JSON    If set, each line of the log is a JSON object";

/// A replicated, sharded parameter server for embedding tables.
#[derive(Parser)]
#[command(name = "embedps", version, after_help = ENVIRONMENT)]
pub(crate) struct Cli {
    #[command(subcommand)]
    pub(crate) command: Command,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Run a cluster on this machine, one process a node, until Ctrl-C
    Up(Up),
    /// Run one node, in the foreground
    ///
    /// Start every node with the same --join, then run `embedps init` once. The same line restarts a node,
    /// on a full or an empty folder, and adds a node to a running cluster. On SIGTERM or Ctrl-C the node
    /// hands over the shards that it leads, with memory durability writes its rows to the disk, and exits.
    Serve(Serve),
    /// Form a cluster of running nodes, once, and wait until it is healthy
    Init(Init),
    /// Show the nodes, shards and tables, and what is wrong
    Status(Status),
    /// Compare the replicas of every shard; exit with 0 only if all are identical
    ///
    /// It is safe while workers train. A shard that lacks a replica fails.
    Verify(Verify),
    /// List the tables, or alter, clone, rename or drop one
    Tables(crate::tables::Tables),
    /// Move every replica off some nodes, so that they can be shut down for good, or rebooted
    ///
    /// It waits until the nodes are empty. The moves go on if the command is interrupted.
    Drain(Drain),
    /// Raise the number of shards, while training goes on
    ///
    /// Add nodes first, so that the new shards are born there. The splits go on if the command is interrupted, and the
    /// same command then waits for them again. Shards cannot be merged.
    Split(Split),
    /// Pause or resume repairs, or change the grace period; with no arguments, show both
    ///
    /// While repairs are paused, no node is given up however long it is away, and replicas move only for a drain
    /// or to relieve a full node. Pause them before maintenance that takes longer than the grace period.
    Repairs(Repairs),
    /// Show how far a rolling upgrade is, or finalize it
    ///
    /// Restart the nodes with the new release, one or a zone at a time. Until `finalize`, each can go back to the old
    /// release in the same way. After it, none can.
    Upgrade(Upgrade),
    /// Bring back shards that have lost their majority for good; MAY LOSE PUSHES
    ///
    /// It says what may be lost, and asks before it changes anything. If the missing nodes can be started
    /// again with their disks, do that instead: nothing is lost then. A shard that still serves refuses, unless
    /// --force names it.
    Recover(Recover),
    /// Delete the replicas and logs that nodes have set aside, which ends their alarm
    ///
    /// A node keeps such files when nothing proves that the cluster holds their pushes, as after a `recover` that lost some.
    /// The command lists them, and asks before it deletes anything. Those of a shard that is not healthy stay, since
    /// `recover` may need them.
    Purge(Purge),
    /// Write a table to Parquet files, while training goes on
    ///
    /// The files hold every push that was acknowledged before the export began, and each row whole with its
    /// optimizer state. An interrupted export can be run again.
    Export(crate::transfer::Export),
    /// Load an export, or Parquet files with the columns `id` and `vector`, into a table
    ///
    /// An export's table is created if there is none. An unfinished or damaged export is refused. An
    /// interrupted import can be run again.
    Import(crate::transfer::Import),
    /// Write all tables, or the named ones, to Parquet files as they are at one moment
    ///
    /// Each shard is cut at one point of its log, with optimizer state and the writers' positions. Training goes on
    /// meanwhile.
    Snapshot(crate::transfer::Snapshot),
    /// Cut every shard for a snapshot that is written in parts, and print its ticket
    ///
    /// Save the ticket in a file, and start each `embedps snapshot --ticket FILE --part I/N` within the grace period,
    /// which is a minute by default. All parts then hold the rows as they were at this cut.
    Cut(crate::transfer::Cut),
    /// Replace tables with those of a snapshot, all at once, and print its metadata
    ///
    /// Rows made since are gone, and other tables stay. A restore that fails or is interrupted changes nothing, unless
    /// --drop-first has made room. Run all its parts at once; one that fails can be run again while the others wait.
    Restore(crate::transfer::Restore),
    /// Keep tables of a second cluster level with those of the first, until Ctrl-C
    ///
    /// It sends changed rows and deletions, without optimizer state, and deletes rows at --to that --from lacks.
    /// Its place is kept at --to, so it can be killed and started again anywhere. A second follower of the same
    /// table ends the first.
    Follow(crate::follow::Follow),
    /// Serve lookups over gRPC, until Ctrl-C
    ///
    /// Callers send a token of their own, and read what that allows. It keeps no rows, so run as many as you need.
    Gateway(crate::gateway::Gateway),
    /// Print a token that can only train, or only read, for a client's $EMBEDPS_TOKEN
    ///
    /// It is derived from the cluster's secret, and ends when that does. With several secrets it prints
    /// a line for each.
    Token(Token),
    /// Show the quotas, or bound the memory of the tables whose names have a prefix
    ///
    /// Each such table then needs max_rows. The quota counts one copy of the tables, as they are when full.
    Quota(Quota),
    /// Train on a small local cluster for 20 seconds, and kill a server on the way
    Demo,
    /// Run the training job on a cluster, check the promises, and report speed and step wait
    Bench(Box<embedps_bench::Options>),
    /// Judge recorded pulls and pushes against the promises; exit with 0 only if they held
    Check(embedps_bench::CheckOptions),
}

#[derive(Args)]
pub(crate) struct Shape {
    /// Shards; `embedps split` makes more [default: 4 a node, or more on nodes with many cores]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// Replicas of each shard: 1, 3 or 5
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub(crate) replicas: u32,
    /// Where a push must be before it is acknowledged
    #[arg(long, value_enum, default_value_t = DurabilityArg::Disk)]
    durability: DurabilityArg,
    /// How long a node may be silent before its replicas are rebuilt elsewhere [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    grace: Option<Duration>,
}

#[derive(Clone, Copy, ValueEnum)]
enum DurabilityArg {
    /// On the disks of a majority: survives a power cut of the whole cluster
    Disk,
    /// In the memory of a majority: faster, and survives any minority of crashes
    Memory,
}

#[derive(Args)]
pub(crate) struct Up {
    /// How many nodes to start
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..=1024))]
    pub(crate) nodes: u32,
    #[command(flatten)]
    pub(crate) shape: Shape,
    /// The first node's port, which the others follow; 0 takes free ones [default: 7400, if it is free]
    #[arg(long)]
    pub(crate) port: Option<u16>,
    /// Keep the data here, to start the same cluster again later [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    pub(crate) data: Option<PathBuf>,
    /// Have the first node serve the status page and its metrics here
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) http: Option<Address>,
}

#[derive(Args, Clone)]
pub(crate) struct Serve {
    /// Where to listen for clients and other nodes
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) listen: Address,
    /// The folder for all of the node's files. Give one on each disk to run a node for each: they take consecutive
    /// ports, and share --threads and --memory-limit
    #[arg(long, value_name = "DIR", required = true)]
    pub(crate) data: Vec<PathBuf>,
    /// Run only the node of this one among the folders, and stop when standard input closes
    #[arg(long, hide = true)]
    pub(crate) part: Option<usize>,
    /// How far that node's ports are above the given ones, unless it is as far as its folder is from the first
    #[arg(long, hide = true)]
    pub(crate) port_offset: Option<usize>,
    /// Nodes through which to find the cluster, separated by commas; this one may be among them
    #[arg(long, value_name = "HOST:PORT", value_parser = address_list)]
    pub(crate) join: Vec<AddressList>,
    /// How others reach this node, and so its name [default: --listen, with the host's name for 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) advertise: Option<Address>,
    /// Nodes that may fail together share a zone; a shard's replicas go to different ones
    #[arg(long, value_name = "NAME")]
    pub(crate) zone: Option<String>,
    /// Threads for rows and sockets [default: one for each core of the machine, the CPU quota or the pod's request,
    /// or fewer with little memory]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1024))]
    pub(crate) threads: Option<u16>,
    /// Memory for the process, such as 32GiB; pushes are refused before it is reached [default: 80% of the
    /// container's or machine's, rising to 95% of a large container's and 90% of a large machine's]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| size(text, MIN_MEMORY_LIMIT))]
    pub(crate) memory_limit: Option<u64>,
    /// The most log to keep on disk; less means quicker restarts, but more checkpoints, and pushes that are slowed
    /// to their pace [default: a sixth of the free space, or half on a small disk, but at least twice the node's rows]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| size(text, MIN_LOG_LIMIT))]
    pub(crate) log_limit: Option<u64>,
    /// Serve a status page, /metrics, /healthz and /readyz here
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) http: Option<Address>,
    /// Without $EMBEDPS_TOKEN, admit anybody and not only this user, and listen beyond loopback too
    #[arg(long)]
    pub(crate) insecure: bool,
    /// Exit when standard input closes; this ties a local cluster's nodes to their parent
    #[arg(long, hide = true)]
    pub(crate) exit_with_stdin: bool,
    /// Stop in good order when standard input closes, as after SIGTERM
    #[arg(long, hide = true, conflicts_with = "exit_with_stdin")]
    pub(crate) stop_with_stdin: bool,
    /// Hash IDs to shards by this seed, and not a random one, in a cluster that this node begins; this replays a test
    #[arg(long, hide = true, env = "EMBEDPS_ROUTING_SEED")]
    pub(crate) routing_seed: Option<u64>,
}

#[derive(Args)]
pub(crate) struct Init {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// How many nodes to wait for
    #[arg(long, value_name = "N")]
    pub(crate) nodes: u32,
    #[command(flatten)]
    pub(crate) shape: Shape,
    /// How long to wait for the nodes, and for the cluster to become healthy
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = duration)]
    pub(crate) timeout: Duration,
}

#[derive(Args)]
pub(crate) struct Status {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// Print everything, as JSON
    #[arg(long)]
    pub(crate) json: bool,
    /// Exit with 1 unless the cluster is healthy, takes pushes and has no problems
    #[arg(long, conflicts_with = "page_key")]
    pub(crate) check: bool,
    /// Only print the key for which the status page shows the hottest IDs
    #[arg(long, conflicts_with = "json")]
    pub(crate) page_key: bool,
}

#[derive(Args)]
pub(crate) struct Verify {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// How long to wait for a shard that lacks its leader or a replica
    #[arg(long, value_name = "TIME", default_value = "15s", value_parser = duration)]
    pub(crate) timeout: Duration,
}

#[derive(Args)]
pub(crate) struct Drain {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// The nodes, as `embedps status` names them. Name all at once, so that each replica moves only once
    #[arg(value_parser = address, value_name = "NODE", required = true)]
    pub(crate) nodes: Vec<Address>,
    /// Let the nodes take their share again
    #[arg(long)]
    pub(crate) undo: bool,
    /// Once the nodes are empty, wait until they have restarted, and then let them take their share again
    #[arg(long, conflicts_with = "undo")]
    pub(crate) reboot: bool,
    /// A shell command that reboots them, such as 'ssh HOST sudo reboot'. It runs as soon as they are empty
    #[arg(long, value_name = "COMMAND", requires = "reboot")]
    pub(crate) with: Option<String>,
}

#[derive(Args)]
#[command(group(clap::ArgGroup::new("goal").required(true)))]
pub(crate) struct Split {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// How many shards there should be. A multiple of the present number keeps them equal
    #[arg(long, value_name = "N", group = "goal")]
    pub(crate) shards: Option<u32>,
    /// Stop splitting. The shards that are finished stay
    #[arg(long, group = "goal")]
    cancel: bool,
}

#[derive(Args)]
pub(crate) struct Repairs {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    pub(crate) action: Option<RepairsAction>,
    /// How long a node may be silent, or a replica stalled, before replicas are rebuilt elsewhere
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub(crate) grace: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(crate) enum RepairsAction {
    Pause,
    Resume,
}

#[derive(Args)]
pub(crate) struct Upgrade {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    pub(crate) action: UpgradeAction,
    /// Print the status as JSON
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub(crate) enum UpgradeAction {
    /// Show the cluster's level, and those that its nodes speak
    Status,
    /// Raise the level to the newest that all nodes speak
    Finalize,
}

#[derive(Args)]
pub(crate) struct Recover {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// Accept the loss without being asked
    #[arg(long)]
    pub(crate) yes: bool,
    /// Start these anew even if they still serve: shard numbers or `catalog`, with commas, or `all`
    #[arg(long, value_name = "SHARDS", value_parser = forced)]
    pub(crate) force: Option<Force>,
    /// A snapshot, as a path or s3://bucket/prefix. A lost shard is loaded from it if no node has later rows
    #[arg(long, value_name = "SNAPSHOT")]
    pub(crate) from: Option<String>,
    /// Name the source of a group for which the plan lists several: a node's address, or `snapshot`. GROUP is `catalog`, or shard
    /// numbers with commas; may be repeated
    #[arg(long, value_name = "GROUP=SOURCE", value_parser = kept)]
    pub(crate) keep: Vec<(Vec<ShardId>, String)>,
    /// Vouch that this table has gone on from the snapshot's table of that NAME, by default its own, as after a restore or an alter; may be repeated
    #[arg(long, value_name = "TABLE[=NAME]", requires = "from")]
    pub(crate) same_table: Vec<String>,
    /// Put initial values in the place of rows that neither a node nor --from has, instead of leaving their shards closed
    #[arg(long)]
    pub(crate) empty: bool,
    /// How long to wait for the shards to serve again
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = duration)]
    pub(crate) timeout: Duration,
}

#[derive(Args)]
pub(crate) struct Purge {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// Delete them without being asked
    #[arg(long)]
    pub(crate) yes: bool,
    /// Only those on this node; may be repeated
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub(crate) node: Vec<Address>,
    /// Only those of these shards: numbers or `catalog`, with commas
    #[arg(long, value_name = "SHARDS", value_parser = forced)]
    pub(crate) shards: Option<Force>,
    /// Also those of shards that are not healthy, even if they are the last copy
    #[arg(long)]
    pub(crate) force: bool,
}

#[derive(Args)]
pub(crate) struct Token {
    /// What its holder may do
    #[arg(long, value_enum)]
    pub(crate) role: TokenRole,
    /// Limit it to the tables and writers whose names begin with this. A train token may then also drop, alter,
    /// clone, rename and restore those tables
    #[arg(long)]
    pub(crate) prefix: Option<Prefix>,
    /// Let it expire after this time, such as 30d
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub(crate) expires: Option<Duration>,
}

#[derive(Args)]
pub(crate) struct Quota {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// The start of the tables' names, such as `ads.`
    #[arg(requires = "bound")]
    pub(crate) prefix: Option<Prefix>,
    /// Such as 200GiB
    #[arg(group = "bound", value_parser = |text: &str| size(text, ByteSize(0)))]
    pub(crate) size: Option<u64>,
    /// Lift the prefix's quota
    #[arg(long, group = "bound", requires = "prefix")]
    remove: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub(crate) enum TokenRole {
    /// Read, create tables, and change their rows and learning rates
    Train,
    /// Pull, export, read changes and see the status
    Read,
}

impl Shape {
    pub(crate) fn settings(&self, nodes: u32) -> Result<Settings, String> {
        let settings = Settings {
            shards: self.shards.unwrap_or(Settings::SHARDS_BY_CORES),
            replicas: self.replicas,
            durability: match self.durability {
                DurabilityArg::Disk => Durability::Disk,
                DurabilityArg::Memory => Durability::Memory,
            },
            grace: self.grace.unwrap_or(Settings::DEFAULT_GRACE),
        };
        Settings { shards: self.shards.unwrap_or(1), ..settings }.check(nodes).map(|()| settings)
    }
}

fn forced(text: &str) -> Result<Force, String> {
    let group = |word: &str| match word.trim() {
        "catalog" => Ok(ShardId::CATALOG),
        number => number
            .parse()
            .map(ShardId)
            .map_err(|_| "give shard numbers or `catalog`, with commas, or `all`".into()),
    };
    if text == "all" {
        Ok(Force::All)
    } else {
        text.split(',').map(group).collect::<Result<_, _>>().map(Force::Groups)
    }
}

fn kept(text: &str) -> Result<(Vec<ShardId>, String), String> {
    match text.split_once('=').map(|(groups, source)| (forced(groups), source.trim())) {
        Some((Ok(Force::Groups(groups)), source)) if !source.is_empty() => Ok((groups, source.into())),
        _ => {
            Err("give a shard's number or `catalog`, and a source that the plan lists, as in 3=host:7070"
                .into())
        }
    }
}

fn size(text: &str, at_least: ByteSize) -> Result<u64, String> {
    match text.parse::<ByteSize>() {
        Ok(size) if size >= at_least => Ok(size.as_u64()),
        Ok(_) => Err(format!("it must be at least {at_least}")),
        Err(_) => Err("expected a size such as 512MiB or 32GB".into()),
    }
}
