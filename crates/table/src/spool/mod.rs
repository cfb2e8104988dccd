//! Takes the old rows of a node's cuts to its disk, so that a cut costs little memory however many rows change.
//!
//! Whoever changes rows leaves their old states in a queue. The driver's writer takes the longest queue, sorts it by cursor, and
//! appends it to the cut's file as a [run](run). A page of the cut is a range of cursors, so it needs one stretch of each run.
//! The queues are allowed a fixed part of the rows, which keeps the runs to some hundreds. So they are never merged.
//!
//! However many cuts need an old row, it is written once, to the file of the oldest. It names the newest, and a cut also reads the
//! files of those before it.
//!
//! Cuts give way. One is [lost](Loss) on the spot if the memory is used up and the disk is not keeping up, or if the disk is short of room.

mod disk;
mod draft;
mod entry;
mod file;
mod run;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

pub use self::disk::{Loss, MemoryDisk, SpoolDisk};
pub use self::draft::PageDraft;
pub(crate) use self::entry::{Chunk, RawMark};
use self::file::File;

/// What all cuts of a node may take together.
#[derive(Clone, Copy, Debug)]
pub struct SpoolBounds {
    /// Old rows are written once so many bytes of them wait.
    pub run_bytes: u64,
    /// For those that wait, and all else that cuts hold.
    pub memory_bytes: u64,
    /// What must stay free on the disk.
    pub spare_disk_bytes: u64,
}

/// The spools of one node. Its clones are the same. It has no bound until it is given one, and writes nothing without a disk.
#[derive(Clone, Default)]
pub struct Spools(Arc<Shared>);

#[derive(Default)]
struct Shared {
    disk: OnceLock<Arc<dyn SpoolDisk>>,
    bounds: Mutex<SpoolBounds>,
    /// Until their files have been removed.
    all: Mutex<BTreeMap<u64, Listed>>,
    next_number: AtomicU64,
    memory_bytes: AtomicU64,
    /// The part of that which is in queues.
    queued_bytes: AtomicU64,
}

struct Listed {
    file: Weak<File>,
    bytes: u64,
}

/// The old rows of one cut on one replica.
pub struct Spool {
    spools: Spools,
    /// Set before the files go.
    loss: OnceLock<Loss>,
    /// Its own, and then those of earlier cuts.
    files: Mutex<Vec<Arc<File>>>,
}

/// Memory that a cut holds outside its queue, until this is dropped.
pub struct Charge(Spools, u64);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no work on spools panics")
}

impl Spools {
    /// Only the first disk counts.
    pub fn attach(&self, disk: Arc<dyn SpoolDisk>) {
        let _ = self.0.disk.set(disk);
    }

    /// For a new cut.
    pub fn open(&self) -> Arc<Spool> {
        let number = self.0.next_number.fetch_add(1, Relaxed);
        let file = Arc::new(File::new(self.clone(), number));
        lock(&self.0.all).insert(number, Listed { file: Arc::downgrade(&file), bytes: 0 });
        let spool = Arc::new(Spool { spools: self.clone(), loss: OnceLock::new(), files: Mutex::default() });
        spool.hold(file);
        spool
    }

    /// Call it at each tick. It waits for no disk.
    pub fn limit(&self, bounds: SpoolBounds) {
        *lock(&self.0.bounds) = bounds;
        while self.is_over() && !self.is_draining() && self.lose_longest_queue() {}
        if self.is_due() || self.disk_bytes() > 0 {
            self.wake();
        }
    }

    /// What cuts hold now.
    pub fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes.load(Relaxed)
    }

    /// What their files take.
    pub fn disk_bytes(&self) -> u64 {
        lock(&self.0.all).values().map(|file| file.bytes).sum()
    }

    /// The writer's next step, which waits for the disk. Returns whether there was one. There must be only one writer.
    pub fn work(&self) -> bool {
        let Some(disk) = self.0.disk.get() else { return false };
        let files = Vec::from_iter(lock(&self.0.all).iter().map(|(n, it)| (*n, it.file.upgrade(), it.bytes)));
        let is_over = |file: &Option<Arc<File>>| file.as_ref().is_none_or(|it| it.loss().is_some());
        if let Some((number, ..)) = files.iter().find(|(_, file, bytes)| *bytes > 0 && is_over(file)) {
            disk.remove(*number);
            lock(&self.0.all).remove(number);
        } else if let Some((_, Some(largest), 1..)) = files.iter().max_by_key(|(.., bytes)| *bytes)
            && disk.free_bytes() < self.bounds().spare_disk_bytes
        {
            largest.lose(Loss::FullDisk);
        } else if let Some(longest) = self.longest_queue().filter(|_| self.is_due()) {
            longest.write_run(&**disk).unwrap_or_else(|loss| longest.lose(loss));
        } else {
            return false;
        }
        true
    }

    fn bounds(&self) -> SpoolBounds {
        *lock(&self.0.bounds)
    }

    /// Most of the memory is left for what comes while a run is written.
    fn run_bytes(&self) -> u64 {
        let SpoolBounds { run_bytes, memory_bytes, .. } = self.bounds();
        run_bytes.min(memory_bytes / 4).min(run::MAX_BYTES)
    }

    fn is_over(&self) -> bool {
        self.memory_bytes() > self.bounds().memory_bytes
    }

    fn is_due(&self) -> bool {
        self.0.queued_bytes.load(Relaxed) > if self.is_over() { 0 } else { self.run_bytes() }
    }

    fn is_draining(&self) -> bool {
        self.0.queued_bytes.load(Relaxed) > 0 && self.0.disk.get().is_some_and(|disk| disk.keeps_up())
    }

    fn wake(&self) {
        self.0.disk.get().inspect(|disk| disk.wake_writer());
    }

    fn longest_queue(&self) -> Option<Arc<File>> {
        let all = Vec::from_iter(lock(&self.0.all).values().filter_map(|it| it.file.upgrade()));
        let sizes = all.iter().map(|file| (file.queued_bytes(), file));
        sizes.filter(|(bytes, _)| *bytes > 0).max_by_key(|(bytes, _)| *bytes).map(|(_, file)| file.clone())
    }

    fn lose_longest_queue(&self) -> bool {
        self.longest_queue().inspect(|file| file.lose(Loss::SlowDisk)).is_some()
    }

    /// Also says whether writing could make room for that, within one of so many `parts` of the memory.
    fn charge(&self, bytes: usize, parts: u64) -> (Charge, bool) {
        let all_bytes = self.0.memory_bytes.fetch_add(bytes as u64, Relaxed) + bytes as u64;
        let fixed_bytes = all_bytes.saturating_sub(self.0.queued_bytes.load(Relaxed));
        (Charge(self.clone(), bytes as u64), bytes == 0 || fixed_bytes <= self.bounds().memory_bytes / parts)
    }
}

impl Spool {
    /// Why it can no longer be read, if so.
    pub fn loss(&self) -> Option<Loss> {
        self.loss.get().copied()
    }

    /// Counts memory that the cut holds elsewhere. The cut is lost if no writing could make room for that.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.charge_within(bytes, 1)
    }

    /// As [`Self::charge`], but it leaves half of the memory to other cuts.
    pub fn charge_within_half(&self, bytes: usize) -> Charge {
        self.charge_within(bytes, 2)
    }

    fn charge_within(&self, bytes: usize, parts: u64) -> Charge {
        let (charge, fits) = self.spools.charge(bytes, parts);
        if !fits {
            self.lose(Loss::NoMemory);
        }
        charge
    }

    /// Lets it read what is spooled for an earlier cut of its shard, even once that has ended.
    pub(crate) fn share(self: &Arc<Self>, earlier: &Self) {
        earlier.own_file().into_iter().for_each(|file| self.hold(file));
    }

    /// Where old rows go if it is the oldest cut that needs them. A lost one has none.
    pub(crate) fn own_file(&self) -> Option<Arc<File>> {
        lock(&self.files).first().cloned()
    }

    fn hold(self: &Arc<Self>, file: Arc<File>) {
        file.add_reader(self);
        let mut files = lock(&self.files);
        if self.loss().is_none() {
            files.push(file.clone());
        }
    }

    pub(crate) fn lose(&self, loss: Loss) {
        let _ = self.loss.set(loss);
        // They are dropped outside the lock.
        let _files = std::mem::take(&mut *lock(&self.files));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.memory_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl Default for SpoolBounds {
    fn default() -> Self {
        Self { run_bytes: u64::MAX, memory_bytes: u64::MAX, spare_disk_bytes: 0 }
    }
}

impl std::fmt::Debug for Spool {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Spool").field("loss", &self.loss()).finish_non_exhaustive()
    }
}
