//! The file of a checkpoint that has been replaced, kept for a moment so that the next draft can overwrite it.
//!
//! Deleting a large file holds up the log while the disk discards its blocks, and a new file's blocks must then be
//! allocated, which thinly provisioned disks do far more slowly than they overwrite. Checkpoints follow each other
//! closely, so the spare takes no more room than the next draft would have.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::files::{Disk, Result, is_linked};

/// A spare that no draft has taken by then is deleted. It holds room, and rows that may have been deleted since.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Spare {
    disk: Disk,
    /// It ends like a draft's, so a restart deletes the file.
    path: PathBuf,
    /// Since when, and its length.
    kept: Option<(Instant, u64)>,
}

impl Spare {
    pub(crate) fn new(disk: &Disk, folder: &Path) -> Self {
        Self { disk: disk.clone(), path: folder.join("spare.draft"), kept: None }
    }

    /// Takes the file away from its name, if there is one, and keeps it unless the spare is larger. No restart may be
    /// able to find it as a checkpoint any more.
    pub(crate) fn keep(&mut self, file: &Path, now: Instant) -> Result<()> {
        let bytes = byte_len(file);
        if bytes > byte_len(&self.path) && !is_linked(file) && self.disk.rename(file, &self.path).is_ok() {
            self.kept = Some((now, bytes));
            return Ok(());
        }
        self.disk.remove(file).map(drop)
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.kept.map_or(0, |(_, bytes)| bytes)
    }

    /// Makes the spare the draft, unless most of it would be cut off again, to judge by the draft's predecessor.
    /// Returns how long the draft's file is then.
    pub(crate) fn hand_over(&mut self, draft: &Path, predecessor: &Path) -> Result<u64> {
        let bytes = self.bytes();
        if bytes == 0 || byte_len(predecessor) < bytes / 2 {
            return Ok(0);
        }
        self.disk.rename(&self.path, draft)?;
        self.kept = None;
        Ok(bytes)
    }

    pub(crate) fn expire(&mut self, now: Instant) -> Result<()> {
        if self.kept.is_some_and(|(at, _)| now - at >= PATIENCE) { self.delete() } else { Ok(()) }
    }

    pub(crate) fn delete(&mut self) -> Result<()> {
        self.kept.take().map_or(Ok(()), |_| self.disk.remove(&self.path).map(drop))
    }
}

fn byte_len(file: &Path) -> u64 {
    file.metadata().map_or(0, |it| it.len())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn small_checkpoints_leave_a_large_spare_alone_and_time_does_not() {
        let (disk, folder, now) = (Disk::default(), tempfile::tempdir().unwrap(), Instant::now());
        let [large, small, draft] = ["large", "small", "draft"].map(|name| folder.path().join(name));
        fs::write(&large, [0; 100]).unwrap();
        fs::write(&small, [0; 10]).unwrap();
        let mut spare = Spare::new(&disk, folder.path());
        spare.keep(&large, now).unwrap();
        spare.hand_over(&draft, &small).unwrap();
        spare.keep(&small, now).unwrap();
        spare.expire(now + PATIENCE / 2).unwrap();
        assert_eq!((disk.list(folder.path()).unwrap().len(), byte_len(&spare.path)), (1, 100));
        spare.expire(now + PATIENCE).unwrap();
        assert!(disk.list(folder.path()).unwrap().is_empty());
    }
}
