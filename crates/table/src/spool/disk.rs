//! What spools need of their driver, which has the files, the threads and the clock.

use std::collections::BTreeMap;
use std::sync::Mutex;

use super::{Spools, lock};

/// Why a replica no longer has a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// It was released.
    Ended,
    /// Even what cannot go to the disk did not fit.
    NoMemory,
    /// Old rows came faster than they were written, until they had filled the memory.
    SlowDisk,
    /// Others need the room.
    FullDisk,
    /// A write or a read failed, or gave other bytes.
    BadDisk,
}

/// A file for each spool, by its number. Nothing need be synced, since no cut outlives its process.
pub trait SpoolDisk: Send + Sync {
    /// Creates the file if need be.
    fn append(&self, number: u64, bytes: &[u8]) -> Result<(), Loss>;
    /// Fills each buffer from its offset.
    fn read(&self, number: u64, buffers: &mut [(u64, &mut [u8])]) -> Result<(), Loss>;
    /// There may be no such file.
    fn remove(&self, number: u64);
    /// Of the disk, now.
    fn free_bytes(&self) -> u64;

    /// Has [`Spools::work`] called until it has nothing to do. Like the next two, it never waits for the disk.
    fn wake_writer(&self) {}
    /// Whether the writer is so fast that waiting for it is like doing its work.
    fn keeps_up(&self) -> bool;
    /// Gives such a writer a moment.
    fn pause(&self, spools: &Spools);
}

/// For simulations.
#[derive(Default)]
pub struct MemoryDisk {
    files: Mutex<BTreeMap<u64, Vec<u8>>>,
    size_bytes: Mutex<Option<u64>>,
    keeps_up: Mutex<bool>,
}

impl MemoryDisk {
    /// Without a size it is endless.
    pub fn resize(&self, size_bytes: Option<u64>) {
        *lock(&self.size_bytes) = size_bytes;
    }

    /// If so, whoever waits for the writer does its work.
    pub fn set_keeping_up(&self, keeps_up: bool) {
        *lock(&self.keeps_up) = keeps_up;
    }

    /// Of all files.
    pub fn used_bytes(&self) -> u64 {
        lock(&self.files).values().map(|file| file.len() as u64).sum()
    }

    /// Changes a bit in the middle of each file.
    pub fn damage(&self) {
        for file in lock(&self.files).values_mut() {
            let middle = file.len() / 2;
            file[middle] ^= 1;
        }
    }
}

impl SpoolDisk for MemoryDisk {
    fn append(&self, number: u64, bytes: &[u8]) -> Result<(), Loss> {
        lock(&self.files).entry(number).or_default().extend_from_slice(bytes);
        Ok(())
    }

    fn read(&self, number: u64, buffers: &mut [(u64, &mut [u8])]) -> Result<(), Loss> {
        let files = lock(&self.files);
        for (offset, buffer) in buffers {
            let bytes = files.get(&number).and_then(|file| file.get(*offset as usize..)?.get(..buffer.len()));
            buffer.copy_from_slice(bytes.ok_or(Loss::BadDisk)?);
        }
        Ok(())
    }

    fn remove(&self, number: u64) {
        lock(&self.files).remove(&number);
    }

    fn free_bytes(&self) -> u64 {
        lock(&self.size_bytes).map_or(u64::MAX, |bytes| bytes.saturating_sub(self.used_bytes()))
    }

    fn keeps_up(&self) -> bool {
        *lock(&self.keeps_up)
    }

    fn pause(&self, spools: &Spools) {
        assert!(spools.work(), "somebody waits for a writer that has nothing to do");
    }
}
