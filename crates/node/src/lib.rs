//! Runs the IO-free [`Node`] on real sockets, threads and files.
//!
//! ```text
//! listener ── a task for each connection ──┐              ┌── clients: a task for each connection
//! store's threads ─────────────────────────┼─ inbox ─ driver ─ peers: a task for each node and lane
//! rows: tasks for each shard ──────────────┘              └── store, rows
//! ```
//!
//! Ordinary pulls go from a connection to the rows and back, under a read permit, and the driver never sees them.
//!
//! The driver owns the node and never waits for anything but its inbox. All other work comes in turns of
//! about a millisecond, so a heartbeat is not held up by rows even where everything shares one thread.

mod admission;
mod allowance;
mod audit;
mod borrowing;
mod busy_time;
mod cgroups;
mod clients;
mod cores;
mod cpu_clock;
mod driver;
mod error;
mod express;
mod failpoints;
mod http;
mod huge_pulls;
mod identity;
mod inbox;
mod intake;
mod limits;
mod listener;
mod machine;
mod memory;
mod outlets;
mod peers;
mod pool;
mod quota;
mod rows;
mod seeds;
mod slow_pushes;
mod socket_gauge;
mod sockets;
mod stripes;
mod unread;
mod uploads;
mod view;
mod watch;

use std::path::{Path, PathBuf};
use std::time::Duration;

use embedps_net::Credentials;
use embedps_protocol::Address;
use embedps_replica::{Config, Limits, Node, check_levels};
pub use embedps_store::folder_owner;
use embedps_store::{OpenError, Store};
use tokio::runtime;
use tokio::task::LocalSet;

use crate::borrowing::Borrower;
pub use crate::borrowing::Siblings;
use crate::driver::Driver;
use crate::express::Express;
pub use crate::http::serve_metrics;
use crate::identity::OwnIdentity;
use crate::inbox::Urgent;
use crate::limits::MemoryBudget;
use crate::memory::MemoryGauge;
pub use crate::memory::{Frugality, without_huge_pages};
use crate::outlets::Clients;
use crate::peers::{Exchange, Peers};
use crate::rows::Rows;
use crate::seeds::Seeds;
pub use crate::watch::EventRing;
use crate::watch::Watch;
pub use error::Error;

/// How often a node that could not start on a full disk tries again.
const ROOM_RETRY_PERIOD: Duration = Duration::from_secs(2);

/// Tasks that run before the sockets and the driver get their turn.
const EVENT_INTERVAL: u32 = 8;

/// How to run a node. What is `None` is derived from the machine.
#[derive(Clone, Debug)]
pub struct Options {
    /// `host:port` to listen on.
    pub listen: Address,
    /// How others reach the node, and so its name.
    pub advertise: Option<Address>,
    /// The folder for all its files.
    pub data: PathBuf,
    /// The nodes through which it finds the cluster.
    pub join: Vec<Address>,
    /// Empty for none.
    pub zone: String,
    /// For rows and sockets.
    pub threads: Option<usize>,
    /// For the whole process.
    pub memory_limit_bytes: Option<u64>,
    /// The other nodes of its command, if that has divided its memory among several.
    pub siblings: Option<Siblings>,
    /// Tells the allocator how to behave from now on. Unless it may be lavish, it also gives back what is free now.
    pub set_frugal: fn(Frugality),
    /// For the log on disk.
    pub log_limit_bytes: Option<u64>,
    /// `host:port` for metrics and the status page.
    pub http: Option<Address>,
    /// What every connection must prove, and the certificates. See [`Credentials::for_node`].
    pub credentials: Credentials,
    /// Allows listening beyond loopback without a secret.
    pub insecure: bool,
    /// See [`Limits::routing_seed`].
    pub routing_seed: Option<u64>,
}

/// For all nodes of this machine or container.
pub fn default_memory_limit_bytes() -> u64 {
    let (memory_bytes, is_capped) = machine::memory_bytes();
    limits::default_memory_bytes(memory_bytes, is_capped)
}

/// For a node with this memory limit, among so many on its machine.
pub fn default_threads(memory_bytes: u64, nodes: usize) -> usize {
    machine::usable_cores().div_ceil(nodes).min(MemoryBudget::new(memory_bytes).default_threads())
}

const PANIC_REPORT_PATIENCE: Duration = Duration::from_secs(5);

/// Runs a node until SIGTERM or SIGINT, and stops it gracefully. The process should end when this returns.
///
/// From here on a panic on any thread aborts the process: the others can carry on without a node that is
/// gone, but not with one that is half there.
pub fn serve(options: Options) -> Result<(), Error> {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // The report blocks if nobody reads standard error.
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(PANIC_REPORT_PATIENCE);
            std::process::abort();
        });
        report_panic(panic);
        std::process::abort();
    }));
    embedps_net::raise_descriptor_limit();
    let memory_bytes = options.memory_limit_bytes.unwrap_or_else(default_memory_limit_bytes);
    let budget = MemoryBudget::new(memory_bytes);
    let memory = MemoryGauge::new(&budget, options.set_frugal);

    let threads = options.threads.unwrap_or_else(|| default_threads(memory_bytes, 1)).max(1);
    let mut builder = if threads == 1 {
        runtime::Builder::new_current_thread()
    } else {
        runtime::Builder::new_multi_thread()
    };
    if threads == 1 {
        // New connections come from the listener's thread. Tokio would start only one for every 31 turns of the others,
        // and the last of a crowd would wait so long that they hung up and called again.
        builder.global_queue_interval(2);
    }
    builder.worker_threads(threads).event_interval(EVENT_INTERVAL).thread_name("worker").enable_all();
    let runtime = builder.build().map_err(|error| Error::System("start threads", error))?;
    // With several threads, this keeps the driver on one of its own, where no job can get in its way.
    let result = LocalSet::new().block_on(&runtime, run(options, threads, budget, memory));
    runtime.shutdown_background();
    result
}

async fn run(
    options: Options,
    threads: usize,
    budget: MemoryBudget,
    memory: MemoryGauge,
) -> Result<(), Error> {
    let mut signals =
        embedps_net::signals::Signals::of_stop().map_err(|error| Error::System("catch signals", error))?;

    // A bad address must fail before the folder is stamped with it. Until the store is open, though,
    // callers are better off refused than kept waiting.
    let port = sockets::Port::bind(&options.listen).await?;
    if !port.is_loopback() && !options.credentials.has_given_secret() && !options.insecure {
        return Err(Error::Unprotected(options.listen));
    }
    if let Some(weakness) = options.credentials.weakness() {
        tracing::warn!("{weakness}");
    }
    let http_port = match &options.http {
        Some(address) => Some(sockets::Port::bind(address).await?),
        None => None,
    };
    let address = options.advertise.unwrap_or_else(|| port.name());
    if let Err(fault) = options.credentials.serve_as(&address) {
        tracing::warn!("callers will turn this node down: {fault}");
    }

    let (inbox, inputs) = inbox::new(address.clone(), &budget, threads, memory.gate.clone());
    let mut store_options = embedps_store::Options {
        buffer_bytes: Some(budget.store_buffer_bytes()),
        read_gate: Some(memory.gate.clone()),
        ..Default::default()
    };
    // The folder may not be there yet.
    let disk = options.data.ancestors().chain([Path::new(".")]).find_map(|it| machine::disk(it).ok());
    let max_file_bytes = store_options.log_file_bytes.min(budget.max_log_file_bytes());
    store_options.log_file_bytes = limits::log_file_bytes(options.log_limit_bytes, disk, max_file_bytes);
    let (store, found) = loop {
        let disk_events = inbox.clone();
        let post = move |event| disk_events.post(Urgent::Store(event));
        match Store::open(&options.data, &address, &store_options, post) {
            // The log keeps room for a few starts on a full disk, and no more.
            Err(OpenError::File(error)) if error.wants_room() => tracing::warn!("waiting to start: {error}"),
            opened => break opened?,
        }
        if tokio::time::timeout(ROOM_RETRY_PERIOD, signals.next()).await.is_ok() {
            return Ok(());
        }
    };
    let unfit = |why| Error::Fatal(format!("cannot start on {}: {why}", options.data.display()));
    check_levels(&found, store_options.levels).map_err(unfit)?;
    let log_bytes = match options.log_limit_bytes {
        Some(bytes) => bytes,
        None => {
            let disk =
                machine::disk(&options.data).map_err(|error| Error::System("measure the disk", error))?;
            limits::default_log_bytes(disk, found.log_bytes)
        }
    };

    let log_grows_with_rows = options.log_limit_bytes.is_none();
    let limits = Limits {
        threads,
        log_grows_with_rows,
        routing_seed: options.routing_seed,
        ..budget.limits(log_bytes)
    };
    let config = Config { address: address.clone(), zone: options.zone, join: options.join, limits };
    let node = Node::new(config, found, embedps_net::random(), embedps_net::now());
    embedps_store::serve_spools(&options.data, node.spools())?;
    let express = Express::new(threads);
    let own = OwnIdentity::new(address.clone(), options.credentials.clone(), &node);
    let exchange =
        Exchange::new(own.clone(), options.credentials.clone(), inbox.clone(), budget.lane_bytes(), threads);
    let rows = Rows::new(threads, inbox.clone());
    tokio::spawn(inbox.admission.clone().run(rows.shared.clone()));
    memory.gate.watch_sockets().map_err(|error| Error::System("start threads", error))?;
    listener::spawn(
        port.listen()?,
        own.clone(),
        options.credentials.clone(),
        &budget,
        (inbox.clone(), rows.shared.clone()),
        exchange.clone(),
        express.clone(),
    )
    .map_err(|error| Error::System("start the listener", error))?;
    if let Some(port) = http_port {
        http::spawn(port.listen()?, budget.http_connections(), inbox.clone(), options.credentials.clone())
            .map_err(|error| Error::System("start the HTTP server", error))?;
    }
    tracing::info!(%address, data = %options.data.display(), threads, "the node is listening");

    let borrower = options.siblings.map(|it| Borrower::open(it, budget.row_bytes, memory.full_bytes));
    let driver = Driver {
        borrower: borrower
            .transpose()
            .map_err(|error| Error::System("hear the command's other nodes", error))?,
        watch: Watch::new(embedps_net::now(), inbox.demand.clone()),
        node,
        memory,
        store,
        clients: Clients::new(),
        credentials: options.credentials.clone(),
        seeds: Seeds::new(options.credentials.clone(), inbox.clone()),
        peers: Peers::new(exchange, express),
        own,
        rows,
        admission: inbox.admission,
        huge_pulls: inbox.huge_pulls,
        failpoints: failpoints::Failpoints::new(),
        busy: Default::default(),
    };
    driver.run(inputs, signals).await
}
