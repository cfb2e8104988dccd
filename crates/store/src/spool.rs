//! The files of the cuts' [spools](embedps_table::Spools), and the thread that writes them.
//!
//! They go through the kernel's cache and are never synced. So a short snapshot costs the disk nothing, and a start deletes
//! whatever it finds.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use embedps_table::{Loss, SpoolDisk, Spools};

use crate::OpenError;
use crate::files::{Disk, private_file};

const FOLDER: &str = "spools";
const SUFFIX: &str = ".spool";
/// A writer keeps up while it takes a million usual rows a second, and is no more than this behind that pace.
const KEPT_UP_BYTES_PER_S: f64 = 256e6;
const MAX_LAG: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_micros(250);

struct Folder {
    path: PathBuf,
    waker: SyncSender<()>,
    /// While the writer works: when it will have fallen behind, unless it writes more.
    behind_at: Mutex<Option<Instant>>,
}

/// Gives the spools a place in a data folder that this process has opened, and a writer for as long as it runs.
pub fn serve_spools(data: &Path, spools: &Spools) -> Result<(), OpenError> {
    let (waker, wakes) = mpsc::sync_channel(1);
    let folder = Arc::new(Folder { path: data.join(FOLDER), waker, behind_at: Mutex::default() });
    let spools = spools.clone();
    spools.attach(folder.clone());
    let write = move || {
        for () in wakes {
            *folder.behind_at() = Some(Instant::now() + MAX_LAG);
            while spools.work() {}
            *folder.behind_at() = None;
        }
    };
    thread::Builder::new().name("spools".into()).spawn(write).map(drop).map_err(OpenError::Thread)
}

/// Leaves the data folder with a place for spools, and none in it.
pub(crate) fn clear(disk: &Disk, data: &Path) -> crate::files::Result<()> {
    let path = data.join(FOLDER);
    disk.create_folder(&path)?;
    let names = disk.list(&path)?;
    names
        .iter()
        .filter(|name| name.ends_with(SUFFIX))
        .try_for_each(|name| disk.remove(&path.join(name)).map(drop))
}

impl Folder {
    fn behind_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.behind_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn with_file(&self, number: u64, work: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), Loss> {
        let path = self.path.join(format!("{number}{SUFFIX}"));
        work(&path).map_err(|cause| match cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Loss::FullDisk,
            _ => {
                tracing::warn!("cannot use {}: {cause}", path.display());
                Loss::BadDisk
            }
        })
    }
}

// A node may have thousands of cuts, so their files are not kept open.
impl SpoolDisk for Folder {
    fn append(&self, number: u64, bytes: &[u8]) -> Result<(), Loss> {
        self.with_file(number, |path| private_file().append(true).open(path)?.write_all(bytes))?;
        let earned = Duration::from_secs_f64(bytes.len() as f64 / KEPT_UP_BYTES_PER_S);
        self.behind_at().iter_mut().for_each(|at| *at = (*at + earned).min(Instant::now() + MAX_LAG));
        Ok(())
    }

    fn read(&self, number: u64, buffers: &mut [(u64, &mut [u8])]) -> Result<(), Loss> {
        self.with_file(number, |path| {
            let file = File::open(path)?;
            buffers.iter_mut().try_for_each(|(offset, buffer)| file.read_exact_at(buffer, *offset))
        })
    }

    fn remove(&self, number: u64) {
        let _ = self.with_file(number, |path| fs::remove_file(path));
    }

    fn free_bytes(&self) -> u64 {
        crate::available_bytes(&self.path).unwrap_or(u64::MAX)
    }

    fn wake_writer(&self) {
        let _ = self.waker.try_send(());
    }

    fn keeps_up(&self) -> bool {
        self.behind_at().is_none_or(|at| Instant::now() < at)
    }

    fn pause(&self, _: &Spools) {
        thread::sleep(PAUSE);
    }
}
