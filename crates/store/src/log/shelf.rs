//! The log's files: the live ones, and after them spares that already bear their next numbers.
//!
//! Overwriting a file's blocks changes nothing else on the disk, so its syncs skip the filesystem's journal. That
//! is why a file that is no longer needed becomes a spare. Nothing is allocated in advance, and spares that
//! lie unused are given back.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use embedps_protocol::disk::DiskRoom;

use crate::files::{Disk, File, Result, is_linked};

/// Spares that are kept however long they lie unused.
const IDLE_SPARES: u64 = 2;
/// Other spares go when they have lain unused for this long. Checkpoints free files in bursts, about so far apart.
const SPARE_PATIENCE: Duration = Duration::from_secs(30);

pub(super) fn file_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:010}.log"))
}

/// The numbers of the files in a folder, in order.
pub(super) fn list(disk: &Disk, folder: &Path) -> Result<Vec<u64>> {
    let number = |name: &String| {
        let number = name.strip_suffix(".log")?.parse().ok()?;
        file_path(folder, number).ends_with(name).then_some(number)
    };
    let mut numbers: Vec<u64> = disk.list(folder)?.iter().filter_map(number).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

pub(super) struct LogFiles {
    pub(super) disk: Disk,
    folder: PathBuf,
    /// The size at which a file is full.
    pub(super) file_bytes: u64,
    /// The number of the first live file.
    pub(super) first: u64,
    /// A file stays as it is while a reader shares its path.
    live: VecDeque<Arc<Path>>,
    /// Files before those, which hold [parked](super::parking) entries.
    parked: BTreeMap<u64, Arc<Path>>,
    spares: u64,
    /// By how much each recycled spare passes `file_bytes`, as its last write may have made it.
    excess_bytes: BTreeMap<u64, u64>,
    /// The fewest spares there have been since `counted_since`: that many were not needed.
    unused_spares: u64,
    counted_since: Instant,
    /// Spares that are to be deleted.
    surplus: u64,
}

impl LogFiles {
    /// Deletes all files but the live and the parked ones. A spare may hold a torn batch, whose number will be used again.
    ///
    /// The last sound batch says that the files before are not needed, and the chain has found no later batch in those after.
    pub(super) fn open(
        disk: &Disk,
        folder: PathBuf,
        live: RangeInclusive<u64>,
        is_parked: impl Fn(u64) -> bool,
        file_bytes: u64,
    ) -> Result<Self> {
        let mut parked = BTreeMap::new();
        for number in list(disk, &folder)?.into_iter().filter(|number| !live.contains(number)) {
            if is_parked(number) {
                parked.insert(number, file_path(&folder, number).into());
            } else {
                disk.remove(&file_path(&folder, number))?;
            }
        }
        disk.sync(&folder)?;
        Ok(Self {
            disk: disk.clone(),
            file_bytes,
            first: *live.start(),
            live: live.map(|number| file_path(&folder, number).into()).collect(),
            parked,
            folder,
            spares: 0,
            unused_spares: 0,
            counted_since: Instant::now(),
            surplus: 0,
            excess_bytes: BTreeMap::new(),
        })
    }

    /// The number after that of the last live file.
    fn next(&self) -> u64 {
        self.first + self.live.len() as u64
    }

    /// If each live file begins with so many bytes.
    pub(super) fn room(&self, summary_bytes: u64) -> DiskRoom {
        let free_bytes = crate::available_bytes(&self.folder).unwrap_or(u64::MAX);
        let spare_bytes =
            self.spares.saturating_mul(self.file_bytes).saturating_add(self.excess_bytes.values().sum());
        DiskRoom {
            free_bytes: free_bytes.saturating_add(spare_bytes),
            spare_bytes,
            summary_bytes: summary_bytes * self.live.len() as u64,
            ..DiskRoom::default()
        }
    }

    /// Keeps a live file from being recycled for as long as the result is held.
    pub(super) fn pin(&self, number: u64) -> Arc<Path> {
        Arc::clone(self.parked.get(&number).unwrap_or_else(|| &self.live[(number - self.first) as usize]))
    }

    /// Opens the last live file for writing. In a new log that creates it.
    pub(super) fn edit_last(&self) -> Result<File> {
        let file = self.disk.edit(&file_path(&self.folder, self.next() - 1))?;
        self.disk.sync(&self.folder)?;
        Ok(file)
    }

    /// Deletes the only file of a new log that could not be started, which would otherwise look damaged.
    pub(super) fn abandon(&self) -> Result<()> {
        self.disk.remove(&file_path(&self.folder, self.first)).map(drop)
    }

    /// Opens the first spare for writing, or a new one. It is live after [`LogFiles::advance`].
    pub(super) fn edit_next(&mut self) -> Result<File> {
        let file = self.disk.edit(&file_path(&self.folder, self.next()))?;
        if self.spares == 0 {
            self.spares = 1;
            self.disk.sync(&self.folder)?;
        }
        Ok(file)
    }

    pub(super) fn advance(&mut self) {
        self.excess_bytes.remove(&self.next());
        self.live.push_back(file_path(&self.folder, self.next()).into());
        self.spares -= 1;
        self.unused_spares = self.unused_spares.min(self.spares);
        self.surplus = self.surplus.min(self.spares);
    }

    /// Makes spares of the files before this one, as far as they are not parked, and nobody is reading them.
    pub(super) fn recycle_before(&mut self, number: u64, is_parked: impl Fn(u64) -> bool) -> Result<()> {
        let is_unused =
            |number: &u64, path: &mut Arc<Path>| !is_parked(*number) && Arc::strong_count(path) == 1;
        for (_, path) in self.parked.extract_if(.., is_unused) {
            self.disk.remove(&path)?;
        }
        let first = self.first;
        while self.first < number && Arc::strong_count(&self.live[0]) == 1 {
            let path = &self.live[0];
            // One huge entry should not leave a huge spare behind.
            let bytes = path.metadata().map_or(0, |file| file.len());
            let is_reusable = bytes <= 2 * self.file_bytes && !is_linked(path);
            let spare = file_path(&self.folder, self.next() + self.spares);
            match (is_reusable && !is_parked(self.first)).then(|| self.disk.rename(path, &spare)) {
                None if is_parked(self.first) => drop(self.parked.insert(self.first, Arc::clone(path))),
                Some(Ok(())) => {
                    self.excess_bytes
                        .insert(self.next() + self.spares, bytes.saturating_sub(self.file_bytes));
                    self.spares += 1;
                }
                Some(Err(error)) if !error.wants_room() && !error.is_missing() => return Err(error),
                _ => drop(self.disk.remove(path)?),
            }
            self.live.pop_front();
            self.first += 1;
        }
        if self.first > first { self.disk.sync(&self.folder) } else { Ok(()) }
    }

    /// Deletes at most one unused spare, so that no write waits long, and says whether more are due.
    pub(super) fn shrink(&mut self, now: Instant) -> Result<bool> {
        if now - self.counted_since >= SPARE_PATIENCE {
            self.surplus = self.unused_spares.saturating_sub(IDLE_SPARES);
            (self.unused_spares, self.counted_since) = (self.spares, now);
        }
        if self.surplus > 0 {
            self.delete_spare()?;
        }
        Ok(self.surplus > 0)
    }

    /// Deletes every spare, durably: the first may hold a batch that was given up.
    pub(super) fn delete_spares(&mut self) -> Result<()> {
        if self.spares > 0 {
            (0..self.spares).try_for_each(|_| self.delete_spare())?;
            self.disk.sync(&self.folder)?;
        }
        Ok(())
    }

    fn delete_spare(&mut self) -> Result<()> {
        self.spares -= 1;
        self.excess_bytes.remove(&(self.next() + self.spares));
        self.surplus = self.surplus.saturating_sub(1);
        self.unused_spares = self.unused_spares.min(self.spares);
        self.disk.remove(&file_path(&self.folder, self.next() + self.spares)).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spares_that_lie_unused_are_given_back() {
        let (disk, folder) = (Disk::default(), tempfile::tempdir().unwrap());
        (1..=9).for_each(|number| std::fs::write(file_path(folder.path(), number), "").unwrap());
        let mut shelf = LogFiles::open(&disk, folder.path().into(), 1..=9, |_| false, 1 << 20).unwrap();
        let reading = shelf.pin(4);
        shelf.recycle_before(9, |_| false).unwrap();
        assert_eq!(list(&disk, folder.path()).unwrap(), Vec::from_iter(4..=12));
        drop(reading);
        shelf.recycle_before(9, |_| false).unwrap();

        let start = Instant::now();
        while shelf.shrink(start + SPARE_PATIENCE).unwrap() {}
        assert_eq!(list(&disk, folder.path()).unwrap(), Vec::from_iter(9..=17));
        while shelf.shrink(start + 2 * SPARE_PATIENCE).unwrap() {}
        assert_eq!(list(&disk, folder.path()).unwrap(), [9, 10, 11]);
    }
}
