//! A node's data folder: [`embedps_protocol::disk`] on real files.
//!
//! ```text
//! identity                  the format's version, the disk's ID, the node's address and the levels
//! lock                      held while a process uses the folder
//! log/0000000042.log        the log of all the node's replicas
//! checkpoints/7.checkpoint  the rows of shard 7
//! spools/3.spool            the old rows of a cut, until it ends or the node restarts
//! aside/7-00c0ffee00c0ffee/ a replica of shard 7 that may have pushes which its members lack
//! damaged-1/                a log that failed its checks
//! ```
//!
//! Four threads do the work, so that no kind of it waits for another: one appends to the log, one reads from
//! it, one writes and reads checkpoints, and one has what is set aside. Large reads are passed on to further [readers]. The queues have no bound
//! of their own, because the node bounds in bytes what it has asked for and not yet heard about.

mod checkpoint;
mod checksum;
mod error;
mod files;
mod folder;
mod log;
mod mark;
mod outbox;
mod readers;
mod spare;
mod spool;
#[cfg(test)]
mod tests;
mod version;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread::{self, JoinHandle};

use embedps_protocol::disk::{CheckpointOp, DiskRoom, Found, LogOp, MarkedLife};
use embedps_protocol::{Address, Levels, ShardId};

use crate::checkpoint::Checkpoints;
pub use crate::error::{FileError, OpenError};
pub use crate::files::BLOCK_BYTES;
use crate::files::Disk;
use crate::folder::Lock;
pub use crate::folder::folder_owner;
use crate::mark::Mark;
use crate::outbox::Outbox;
use crate::readers::{READERS, Readers};
pub use crate::spool::serve_spools;
pub use files::ReadGate;
pub use outbox::StoreEvent;

/// How the store lays out its files.
#[derive(Clone, Debug)]
pub struct Options {
    /// Those that the program speaks.
    pub levels: Levels,
    /// The size at which the log moves on to its next file.
    pub log_file_bytes: u64,
    /// `$EMBEDPS_MARK_DIR`, or else `/dev/shm`. Unless it is in memory, the node does without a mark.
    pub mark_folder: PathBuf,
    /// The most that is kept for packing entries, and as much for copies on their way to a file. It must not be 0.
    /// A start brings at most six times as much of the entries that may be uncommitted.
    pub buffer_bytes: Option<usize>,
    /// Is asked before entries are read back.
    pub read_gate: Option<Arc<dyn ReadGate>>,
}

impl Default for Options {
    fn default() -> Self {
        let mark_folder = std::env::var_os("EMBEDPS_MARK_DIR").unwrap_or_else(|| "/dev/shm".into());
        Self {
            levels: Levels::OURS,
            log_file_bytes: 64 << 20,
            mark_folder: mark_folder.into(),
            buffer_bytes: None,
            read_gate: None,
        }
    }
}

/// An open data folder. Dropping it finishes the work that is queued, unless that waits for room.
#[derive(Debug)]
pub struct Store {
    // Fields drop in this order: closing the queues ends the threads, and the lock outlasts them.
    log: mpsc::Sender<LogOp>,
    checkpoints: mpsc::Sender<(ShardId, CheckpointOp)>,
    written_bytes: Arc<AtomicU64>,
    mark: Mark,
    room: Arc<Mutex<DiskRoom>>,
    replaced_bytes: Arc<AtomicU64>,
    file_system: Option<u64>,
    _threads: Threads,
    _lock: Lock,
}

impl Store {
    /// Opens the folder, or creates it. All that it returns is durable. `events` must not block.
    ///
    /// If the disk is not known to be current, every `Meta` says so, now and after later restarts, until the
    /// node writes otherwise.
    pub fn open(
        folder: &Path,
        address: &Address,
        options: &Options,
        events: impl Fn(StoreEvent) + Send + Sync + 'static,
    ) -> Result<(Self, Found), OpenError> {
        let disk = Disk {
            buffer_bytes: options.buffer_bytes,
            read_gate: options.read_gate.clone(),
            ..Disk::default()
        };
        Self::open_on(&disk, folder, address, options, Box::new(events))
    }

    fn open_on(
        disk: &Disk,
        folder: &Path,
        address: &Address,
        options: &Options,
        events: Box<dyn Fn(StoreEvent) + Send + Sync>,
    ) -> Result<(Self, Found), OpenError> {
        let lock = folder::lock(disk, folder)?;
        let identity = folder::identify(disk, folder, address, options.levels)?;
        let disk_id = identity.disk_id;
        let mark = Mark::open(mark::path(&options.mark_folder, address, disk_id), disk_id);
        let outbox = Arc::new(Outbox::new(events, mark.clone()));
        // Declared before the queues, so that an early return closes them before it waits for the threads.
        let mut threads = Threads(Vec::new());
        let (readers, serve) = Readers::new();
        for serve in std::iter::repeat_n(serve, READERS) {
            threads.start("reader", &outbox, move |_| {
                serve();
                Ok(())
            })?;
        }
        let load = || {
            // First, because deleting the drafts and the spools may be what makes room for the log.
            let (mut checkpoints, heads) = Checkpoints::open(disk, readers.clone(), folder)?;
            spool::clear(disk, folder)?;
            identity.upgrade(disk)?;
            identity.announce_floor(disk);
            let unreadable = std::mem::take(&mut checkpoints.unreadable);
            let headless = std::mem::take(&mut checkpoints.headless);
            let (writer, found) = log::open(disk, identity, mark.clone(), options.log_file_bytes)?;
            // The log itself now says what the mark did.
            mark.note_life(None);
            let (asides, aside) = log::Asides::open(disk, folder, disk_id)?;
            Ok((
                checkpoints,
                writer,
                asides,
                Found { checkpoints: heads, unreadable, headless, aside, ..found },
            ))
        };
        let (checkpoints, writer, asides, found) = load().inspect_err(|error| {
            if matches!(error, OpenError::File(error) if error.is_sync()) {
                mark.revoke();
            }
        })?;

        let (log, log_ops) = mpsc::channel();
        let (reader, reads) = mpsc::channel();
        let (aside, aside_jobs) = mpsc::channel();
        let (checkpoint_queue, checkpoint_ops) = mpsc::channel();
        let (disk, written_bytes) = (disk.clone(), Arc::clone(&disk.written_bytes));
        let replaced_bytes = Arc::clone(&checkpoints.replaced_bytes);
        threads.start("log-writer", &outbox, move |outbox| {
            log::serve(writer, &log_ops, (&reader, &aside), outbox)
        })?;
        threads.start("aside", &outbox, move |outbox| asides.serve(&aside_jobs, outbox))?;
        threads
            .start("log-reader", &outbox, move |outbox| log::serve_reads(&disk, &readers, &reads, outbox))?;
        threads.start("checkpoints", &outbox, move |outbox| checkpoints.serve(&checkpoint_ops, outbox))?;
        Ok((
            Self {
                log,
                checkpoints: checkpoint_queue,
                written_bytes,
                mark,
                room: Arc::clone(&outbox.room),
                replaced_bytes,
                file_system: folder::file_system(folder),
                _threads: threads,
                _lock: lock,
            },
            found,
        ))
    }

    /// What has really been written to the log and to checkpoints, since the folder was opened.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// As of a moment ago. It does not wait for the disk.
    pub fn room(&self) -> DiskRoom {
        DiskRoom {
            replaced_bytes: self.replaced_bytes.load(Ordering::Relaxed),
            file_system: self.file_system,
            ..*self.room.lock().unwrap_or_else(PoisonError::into_inner)
        }
    }

    /// Queues a request to the log, and returns at once.
    pub fn log(&self, op: LogOp) {
        // A queue is closed only by a failure, and that has been reported.
        let _ = self.log.send(op);
    }

    /// Adds a life to the mark, or forgets all once the log has them. It is done when it returns, and waits for no disk.
    pub fn mark_life(&self, life: Option<MarkedLife>) {
        self.mark.note_life(life);
    }

    /// Queues a request about a shard's checkpoint, and returns at once.
    pub fn checkpoint(&self, shard: ShardId, op: CheckpointOp) {
        let _ = self.checkpoints.send((shard, op));
    }
}

/// The room left on the filesystem that holds this folder. `u64::MAX` if it states no size.
pub fn available_bytes(folder: &Path) -> io::Result<u64> {
    let filesystem = rustix::fs::statvfs(folder)?;
    if filesystem.f_blocks == 0 {
        return Ok(u64::MAX);
    }
    Ok(filesystem.f_bavail.saturating_mul(filesystem.f_frsize))
}

/// Removes what a node keeps in the machine's memory. Call it before deleting the node's folder for good.
pub fn remove_mark(folder: &Path, address: &Address) {
    if let Some(disk_id) = folder::disk_id(folder, address) {
        mark::remove(&mark::path(&Options::default().mark_folder, address, disk_id));
    }
}

/// Waits for its threads when it is dropped.
#[derive(Debug)]
struct Threads(Vec<JoinHandle<()>>);

impl Threads {
    fn start(
        &mut self,
        name: &str,
        outbox: &Arc<Outbox>,
        work: impl FnOnce(&Outbox) -> Result<(), FileError> + Send + 'static,
    ) -> Result<(), OpenError> {
        let outbox = Arc::clone(outbox);
        let thread = thread::Builder::new().name(name.into()).spawn(move || outbox.supervise(work));
        self.0.push(thread.map_err(OpenError::Thread)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        for thread in self.0.drain(..) {
            let _ = thread.join();
        }
    }
}
