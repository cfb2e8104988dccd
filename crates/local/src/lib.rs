//! A cluster on this machine, one process a node, for `embedps up`, the benchmark and tests.
//!
//! No node outlives the process that started it, however that ends: each holds a pipe from its parent, and
//! exits when the pipe closes.

mod ports;

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use embedps_protocol::Address;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};
use tempfile::TempDir;

use self::ports::Reservation;
pub use self::ports::are_free;

/// A node checks its whole log before it listens.
const START_PATIENCE: Duration = Duration::from_secs(120);
const START_POLL: Duration = Duration::from_millis(5);
/// Every node is told of this many.
const JOIN_NODES: usize = 3;
/// Far above the groups that systems hand out.
const FIRST_GROUP: u32 = 2_000_000_000;

/// How to start a local cluster.
#[derive(Clone, Debug)]
pub struct Launch {
    /// How to run `embedps`: a program, and any arguments that come before the subcommand.
    pub command: Vec<OsString>,
    /// How many to start.
    pub nodes: usize,
    /// Of the first node; the others follow it. `None` takes free ports.
    pub first_port: Option<u16>,
    /// Gets a folder for each node. `None` takes a temporary one, which is removed with the cluster.
    pub data: Option<PathBuf>,
    /// Whether the folders will be started again. The nodes' marks then stay, or that would look like a reboot.
    pub keeps_data: bool,
    /// Of each node.
    pub threads: Option<usize>,
    /// The CPUs of each node. A node with none listed may use all.
    pub cpus: Vec<Vec<usize>>,
    /// Where the first node serves HTTP.
    pub http: Option<Address>,
    /// Added to every `embedps serve`.
    pub serve_args: Vec<OsString>,
    /// Whether each node logs to a file beside its folder, instead of to our standard error.
    pub log_to_files: bool,
    /// Whether each node runs in its own [`LocalCluster::group`], by which a firewall can tell it. Needs root.
    pub own_groups: bool,
}

impl Launch {
    /// On free ports, with temporary data and default settings.
    pub fn new(command: Vec<OsString>, nodes: usize) -> Self {
        Self {
            command,
            nodes,
            first_port: None,
            data: None,
            keeps_data: false,
            threads: None,
            cpus: Vec::new(),
            http: None,
            serve_args: Vec::new(),
            log_to_files: false,
            own_groups: false,
        }
    }
}

/// Running nodes, numbered from 0. Dropping it kills them.
#[derive(Debug)]
pub struct LocalCluster {
    launch: Launch,
    addresses: Vec<Address>,
    reservations: Vec<Reservation>,
    join: String,
    processes: Vec<Option<Child>>,
    root: PathBuf,
    _temporary: Option<TempDir>,
}

impl LocalCluster {
    /// Returns once every node listens. They form no cluster until `init` is run on them.
    pub fn start(launch: Launch) -> io::Result<Self> {
        let (root, temporary) = match &launch.data {
            Some(root) => (root.clone(), None),
            None => {
                TempDir::with_prefix("embedps-").map(|folder| (folder.path().to_owned(), Some(folder)))?
            }
        };
        fs::create_dir_all(&root)
            .map_err(|error| io::Error::other(format!("cannot create {}: {error}", root.display())))?;
        let reservations = ports::reserve(launch.first_port, launch.nodes)?;
        let addresses: Vec<_> = reservations.iter().map(|it| it.address.clone()).collect();
        let join = addresses.iter().take(JOIN_NODES).map(Address::as_str).collect::<Vec<_>>().join(",");
        let processes = addresses.iter().map(|_| None).collect();
        let mut cluster =
            Self { launch, addresses, reservations, join, processes, root, _temporary: temporary };
        (0..cluster.addresses.len()).try_for_each(|node| cluster.spawn(node))?;
        (0..cluster.addresses.len()).try_for_each(|node| cluster.wait_until_listening(node))?;
        Ok(cluster)
    }

    /// Of every node, running or not.
    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// The port on which the node listens.
    pub fn port(&self, node: usize) -> u16 {
        let port = self.addresses[node].as_str().rsplit(':').next();
        port.and_then(|port| port.parse().ok()).expect("the address was made from a port")
    }

    /// The node's group ID, with [`Launch::own_groups`].
    pub fn group(&self, node: usize) -> u32 {
        FIRST_GROUP + u32::from(self.port(node))
    }

    /// `None` if the node has been ended.
    pub fn pid(&self, node: usize) -> Option<u32> {
        self.processes[node].as_ref().map(Child::id)
    }

    /// The node's data folder.
    pub fn folder(&self, node: usize) -> PathBuf {
        self.root.join(format!("node-{node}"))
    }

    /// Where the node logs, with [`Launch::log_to_files`].
    pub fn log_file(&self, node: usize) -> PathBuf {
        self.folder(node).with_extension("log")
    }

    /// Crashes the node's process, if it runs.
    pub fn kill(&mut self, node: usize) -> io::Result<()> {
        let Some(mut process) = self.processes[node].take() else { return Ok(()) };
        process.kill()?;
        process.wait().map(drop)
    }

    /// Asks every node that runs to stop gracefully. [`Self::exited`] says when they have.
    pub fn begin_stop(&mut self) -> io::Result<()> {
        let mut running = (0..self.processes.len()).filter(|node| self.processes[*node].is_some());
        running.try_for_each(|node| self.signal(node, Signal::TERM).and(self.signal(node, Signal::CONT)))
    }

    /// Stops the node gracefully, and waits for it. It is an error if it does not end well.
    pub fn stop(&mut self, node: usize) -> io::Result<()> {
        self.signal(node, Signal::TERM)?;
        self.resume(node)?;
        let mut process = self.processes[node].take().expect("it took the signal");
        // `wait` would close the pipe, and so cut the handover short.
        let _pipe = process.stdin.take();
        let status = process.wait()?;
        if status.success() { Ok(()) } else { Err(self.failure(node, status)) }
    }

    /// Freezes the node's process.
    pub fn pause(&mut self, node: usize) -> io::Result<()> {
        self.signal(node, Signal::STOP)
    }

    /// Lets a paused node go on.
    pub fn resume(&mut self, node: usize) -> io::Result<()> {
        self.signal(node, Signal::CONT)
    }

    /// Kills the node and erases what a reboot would.
    pub fn power_off(&mut self, node: usize) -> io::Result<()> {
        self.kill(node)?;
        embedps_store::remove_mark(&self.folder(node), &self.addresses[node]);
        Ok(())
    }

    /// Kills the node and erases all it had, as if its machine were replaced.
    pub fn wipe(&mut self, node: usize) -> io::Result<()> {
        self.power_off(node)?;
        fs::remove_dir_all(self.folder(node))
    }

    /// Starts the node again with the same line, killing it first if it runs. Returns once it listens.
    pub fn restart(&mut self, node: usize) -> io::Result<()> {
        self.kill(node)?;
        self.spawn(node)?;
        self.wait_until_listening(node)
    }

    /// Starts one more node, on a free port, and returns its number.
    pub fn add_node(&mut self) -> io::Result<usize> {
        let node = self.addresses.len();
        self.reservations.extend(ports::reserve(None, 1)?);
        self.addresses.push(self.reservations[node].address.clone());
        self.processes.push(None);
        self.restart(node).map(|()| node)
    }

    /// The nodes that have ended since the last call, other than through this handle.
    pub fn exited(&mut self) -> Vec<(usize, ExitStatus)> {
        let ended = self.processes.iter_mut().enumerate().filter_map(|(node, process)| {
            let status = process.as_mut()?.try_wait().ok()??;
            *process = None;
            Some((node, status))
        });
        ended.collect()
    }

    fn spawn(&mut self, node: usize) -> io::Result<()> {
        let launch = &self.launch;
        let (program, first_args) = launch.command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let mut command = Command::new(program);
        // The nodes never outlive this process. In memory mode, only a stop in good order writes their rows.
        let ending = if launch.keeps_data { "--stop-with-stdin" } else { "--exit-with-stdin" };
        command.args(first_args).args(["serve", ending, "--join", &self.join]);
        command.args(["--listen", self.addresses[node].as_str()]).arg("--data").arg(self.folder(node));
        if let Some(threads) = launch.threads {
            command.args(["--threads", &threads.to_string()]);
        }
        if let Some(http) = launch.http.as_ref().filter(|_| node == 0) {
            command.args(["--http", http.as_str()]);
        }
        // In a group of its own, Ctrl-C reaches only us, and the nodes end when we say so.
        command.args(&launch.serve_args).stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        if launch.own_groups {
            command.gid(self.group(node));
        }
        if launch.log_to_files {
            command.stderr(File::options().create(true).append(true).open(self.log_file(node))?);
        }

        // A process inherits the CPUs of the thread that starts it.
        let pin_and_spawn = || {
            if let Some(cpus) = launch.cpus.get(node).filter(|cpus| !cpus.is_empty()) {
                let mut set = CpuSet::new();
                cpus.iter().for_each(|&cpu| set.set(cpu));
                sched_setaffinity(None, &set)?;
            }
            command.spawn()
        };
        let spawned =
            thread::scope(|scope| scope.spawn(pin_and_spawn).join()).expect("spawning does not panic");
        let failed = |error| io::Error::other(format!("cannot run {}: {error}", program.display()));
        self.processes[node] = Some(spawned.map_err(failed)?);
        Ok(())
    }

    fn wait_until_listening(&mut self, node: usize) -> io::Result<()> {
        let began = Instant::now();
        while TcpStream::connect(self.addresses[node].as_str()).is_err() {
            if let Some(status) = self.processes[node].as_mut().expect("it was just started").try_wait()? {
                self.processes[node] = None;
                return Err(self.failure(node, status));
            }
            if began.elapsed() > START_PATIENCE {
                return Err(io::Error::other(format!(
                    "node {} does not start listening",
                    self.addresses[node]
                )));
            }
            thread::sleep(START_POLL);
        }
        Ok(())
    }

    fn signal(&self, node: usize, signal: Signal) -> io::Result<()> {
        let not_running = || io::Error::other(format!("node {} is not running", self.addresses[node]));
        let process = self.processes[node].as_ref().ok_or_else(not_running)?;
        Ok(kill_process(Pid::from_child(process), signal)?)
    }

    fn failure(&self, node: usize, status: ExitStatus) -> io::Error {
        let log = fs::read_to_string(self.log_file(node)).unwrap_or_default();
        let last_words = log.lines().last().map(|line| format!(": {line}")).unwrap_or_default();
        io::Error::other(format!("node {} has ended ({status}){last_words}", self.addresses[node]))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // All at once, so that none has time to miss the others.
        for process in self.processes.iter_mut().flatten() {
            let _ = process.kill();
        }
        for node in 0..self.processes.len() {
            let _ = if self.launch.keeps_data { self.kill(node) } else { self.power_off(node) };
        }
    }
}
