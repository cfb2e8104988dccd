//! The cluster under test: a given one, or one started here with each node on cores of its own.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::Admin;
use embedps_client::{Client, Config, Limits};
use embedps_local::{Launch, LocalCluster};
use embedps_net::Credentials;
use embedps_net::signals::Signals;
use embedps_protocol::{Address, Durability, Settings};
use rustix::fs::statvfs;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::job::Job;
use crate::options::{self, ClusterOptions, FaultKind, Workload};

const INIT_TIMEOUT: Duration = Duration::from_secs(120);
const HEALTH_POLL: Duration = Duration::from_millis(50);
const QUOTED_LOG_LINES: usize = 12;

/// In memory mode rows have no log. Without a limit, the nodes would keep room on the disk for one of twice their size.
const UNUSED_LOG_LIMIT: &str = "16GiB";
/// What they then need for their checkpoints, at most, which is with one shard on a node.
const DISK_PER_ROW_BYTE_IN_MEMORY: u64 = 3;
const SHARED_MEMORY: &str = "/dev/shm";

/// Nodes get cores of their own only if that leaves this many for the workers.
const MIN_WORKER_CORES: usize = 2;

/// The shape of the cluster, for the report.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub(crate) nodes: usize,
    pub(crate) shards: u32,
    pub(crate) replicas: u32,
    pub(crate) durability: Durability,
    /// Only where the benchmark pinned the nodes.
    pub(crate) cores_per_node: Option<usize>,
}

/// What comparing the replicas found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Comparison {
    pub(crate) identical: bool,
    pub(crate) detail: String,
}

/// The way to the cluster, for any thread.
pub(crate) struct Cluster {
    /// Runs the sockets of all clients.
    pub(crate) runtime: Runtime,
    pub(crate) admin: Admin,
    addresses: Vec<Address>,
    cores_per_node: Option<usize>,
}

/// The processes of a cluster started here. Dropping it ends them and removes their files.
pub(crate) struct Processes {
    pub(crate) nodes: LocalCluster,
    /// Declared last, so that it is dropped after the nodes.
    _folder: TempDir,
}

impl Cluster {
    pub(crate) fn given(addresses: &[String]) -> Result<Cluster> {
        Cluster::at(
            addresses.iter().map(|it| it.trim()).filter(|it| !it.is_empty()).map(Into::into).collect(),
            None,
        )
    }

    fn at(addresses: Vec<Address>, cores_per_node: Option<usize>) -> Result<Cluster> {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        Ok(Cluster {
            runtime,
            admin: Admin::new(addresses.clone(), Credentials::from_env()?),
            addresses,
            cores_per_node,
        })
    }

    /// Starts nodes with the command `this`, and confines the calling thread, and all it starts, to other cores.
    pub(crate) fn start(
        this: &[OsString],
        options: &ClusterOptions,
        job: &Job,
        fault: Option<FaultKind>,
    ) -> Result<(Cluster, Processes)> {
        let workload = job.workload;
        let (nodes, shards, threads) = match workload {
            Workload::HotShard => (12, 96, 1),
            Workload::RealStep => (3, 512, 1),
            Workload::OneSet => (3, 3, 6),
            _ => (4, 8, 1),
        };
        let (nodes, threads) = (options.nodes.unwrap_or(nodes), options.threads.unwrap_or(threads) as usize);
        let settings = Settings {
            shards: options.shards.unwrap_or(shards),
            replicas: options.replicas.unwrap_or(3),
            durability: match (options.durability, workload.has_full_steps() || workload == Workload::OneSet)
            {
                (Some(options::Durability::Memory), _) | (None, true) => Durability::Memory,
                _ => Durability::Disk,
            },
            grace: Settings::DEFAULT_GRACE,
        };
        let root = options.data.clone().unwrap_or_else(|| default_folder(job, &settings));
        let folder =
            std::fs::create_dir_all(&root).and_then(|()| TempDir::with_prefix_in("embedps-bench-", &root));
        let folder = folder.with_context(|| format!("cannot create a folder in {}", root.display()))?;
        let mut launch = Launch::new(this.to_vec(), nodes as usize);
        launch.data = Some(folder.path().to_owned());
        launch.threads = Some(threads);
        launch.log_to_files = true;
        if settings.durability == Durability::Memory {
            launch.serve_args = ["--log-limit", UNUSED_LOG_LIMIT].map(Into::into).into();
        }
        launch.own_groups = fault.is_some_and(FaultKind::cuts);
        if !options.no_pin {
            launch.cpus = reserve_cores(nodes as usize, threads)?;
        }
        let cores_per_node = (!launch.cpus.is_empty()).then_some(threads);

        eprintln!("starting {nodes} nodes with {} shards of {} replicas", settings.shards, settings.replicas);
        let local = LocalCluster::start(launch).context("cannot start the nodes")?;
        let cluster = Cluster::at(local.addresses().to_vec(), cores_per_node)?;
        cluster.runtime.spawn(remove_when_interrupted(folder.path().to_owned()));
        let processes = Processes { nodes: local, _folder: folder };
        cluster.runtime.block_on(cluster.admin.init(nodes, settings, INIT_TIMEOUT, |_| ()))?;
        Ok((cluster, processes))
    }

    /// New clients, each with connections of its own.
    pub(crate) fn connect(&self, count: usize, timeout: Duration) -> Result<Vec<Client>> {
        self.connect_with(count, &Limits::default(), timeout)
    }

    pub(crate) fn config(&self, limits: &Limits) -> Config {
        Config { limits: limits.clone(), ..Config::new(self.addresses.clone()) }
    }

    pub(crate) fn connect_with(
        &self,
        count: usize,
        limits: &Limits,
        timeout: Duration,
    ) -> Result<Vec<Client>> {
        let connect = |_| {
            self.runtime
                .spawn(Client::connect(self.config(limits), embedps_client::Patience::WhileServing(timeout)))
        };
        let connecting: Vec<_> = (0..count).map(connect).collect();
        connecting.into_iter().map(|client| Ok(self.runtime.block_on(client)??)).collect()
    }

    pub(crate) fn layout(&self) -> Result<Layout> {
        let map = self.runtime.block_on(self.admin.survey())?.map;
        let (Settings { replicas, durability, .. }, shards) = (map.settings, map.shard_ids().count() as u32);
        Ok(Layout {
            nodes: map.nodes.len(),
            shards,
            replicas,
            durability,
            cores_per_node: self.cores_per_node,
        })
    }

    /// Waits until every shard has a leader and all its replicas, caught up.
    pub(crate) fn await_health(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let problem = match self.runtime.block_on(self.admin.status()) {
                Ok(status) if status.healthy => return Ok(()),
                Ok(status) => status.problems.join("; "),
                Err(error) => error.to_string(),
            };
            ensure!(Instant::now() < deadline, "the cluster was not healthy within {timeout:?}: {problem}");
            std::thread::sleep(HEALTH_POLL);
        }
    }

    pub(crate) fn compare_replicas(&self, timeout: Duration) -> Comparison {
        let verified = self
            .await_health(timeout)
            .and_then(|()| Ok(self.runtime.block_on(self.admin.verify(timeout))?));
        match verified {
            Ok(found) => Comparison { identical: found.is_identical(), detail: found.to_string() },
            Err(error) => Comparison { identical: false, detail: format!("not compared: {error:#}") },
        }
    }
}

impl Processes {
    /// Has the kernel count each node's peak memory from now on, so that filling the table is not in it.
    pub(crate) fn forget_peak_memory(&self) {
        for pid in (0..self.nodes.addresses().len()).filter_map(|node| self.nodes.pid(node)) {
            // Where that is not allowed, the peak can only come out too high.
            let _ = std::fs::write(format!("/proc/{pid}/clear_refs"), "5");
        }
    }

    /// A node that ended by itself has a bug, even if the others hid it from the workers.
    pub(crate) fn check_alive(&mut self) -> Result<()> {
        let Some((node, status)) = self.nodes.exited().pop() else { return Ok(()) };
        let log = std::fs::read_to_string(self.nodes.log_file(node)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let last_words = lines[lines.len().saturating_sub(QUOTED_LOG_LINES)..].join("\n");
        bail!("node {} ended by itself ({status}). Its log ends:\n{last_words}", self.nodes.addresses()[node])
    }
}

/// The temporary one, unless only shared memory has the room that nodes in memory mode keep for a stop. Here they never make one.
fn default_folder(job: &Job, settings: &Settings) -> PathBuf {
    let row_bytes: u64 = job.tables().iter().map(|it| it.spec.likely_memory_bytes(it.rows)).sum();
    let needed_bytes = row_bytes.saturating_mul(u64::from(settings.replicas) * DISK_PER_ROW_BYTE_IN_MEMORY);
    let free_bytes = |folder: &Path| statvfs(folder).ok().map(|it| it.f_bavail.saturating_mul(it.f_frsize));
    let (temporary, shared) = (std::env::temp_dir(), PathBuf::from(SHARED_MEMORY));
    let is_short =
        free_bytes(&temporary).is_some_and(|it| it < needed_bytes && Some(it) < free_bytes(&shared));
    if settings.durability == Durability::Disk || !is_short {
        return temporary;
    }
    eprintln!("{} has too little room for checkpoints, so they go to {SHARED_MEMORY}", temporary.display());
    shared
}

/// The nodes end with this process by themselves, but would leave gigabytes behind.
async fn remove_when_interrupted(folder: PathBuf) -> std::io::Result<()> {
    let status = 128 + Signals::of_stop()?.next().await;
    // A node may make a file while its folder is being emptied.
    if !(0..3).any(|_| std::fs::remove_dir_all(&folder).is_ok()) {
        eprintln!("{} is left behind", folder.display());
    }
    std::process::exit(status)
}

/// Takes cores for the nodes away from the calling thread. Takes none if there are too few.
fn reserve_cores(nodes: usize, cores_per_node: usize) -> Result<Vec<Vec<usize>>> {
    let mut ours = sched_getaffinity(None)?;
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|core| ours.is_set(*core)).collect();
    if cores.len() < nodes * cores_per_node + MIN_WORKER_CORES {
        eprintln!(
            "{} cores are too few to give each node its own; nodes and workers share them",
            cores.len()
        );
        return Ok(vec![]);
    }
    // The first cores tend to handle the interrupts, so the nodes get the last.
    let reserved: Vec<Vec<usize>> =
        cores.rchunks(cores_per_node).take(nodes).map(<[usize]>::to_vec).collect();
    reserved.iter().flatten().for_each(|core| ours.unset(*core));
    sched_setaffinity(None, &ours)?;
    Ok(reserved)
}
