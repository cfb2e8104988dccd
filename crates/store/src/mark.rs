//! The mark proves that a disk holds all that was ever synced to it.
//!
//! No disk can prove that of itself: an old copy looks just as sound. So the last batch of the log is also noted
//! in the machine's memory, after its sync and before anyone hears of it. The note outlives the process and is
//! not restored with the disk. A batch's checksum covers that of the batch before it, and a number drawn at each
//! start, so the note names one whole history.
//!
//! While the disk hangs, [lives](MarkedLife) that should be in the log are added behind the note.
//!
//! A mark on a disk could be restored together with the log that it vouches for. So none is kept or read there.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use embedps_protocol::disk::{MarkedLife, Trust};
use embedps_protocol::{Address, ReplicaId, ShardId};
use rustix::fs::OFlags;

use crate::FileError;
use crate::checksum::{checksum, decode_words, encode_words};
use crate::error::Action;
use crate::files::Result;
use crate::log::BatchId;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const MARK_BYTES: usize = 24;
const LIFE_BYTES: usize = 32;
/// What `statfs` calls tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// All copies of a disk share one mark, wherever they lie. With a mark of its own, an old copy would be vouched for.
pub(crate) fn path(mark_folder: &Path, address: &Address, disk_id: u64) -> PathBuf {
    let key = checksum(disk_id, address.as_str().as_bytes());
    mark_folder.join(format!("embedps-{key:016x}.mark"))
}

pub(crate) fn remove(path: &Path) {
    let _ = fs::remove_file(path);
}

/// The log's thread advances it. Lives are added through a clone, since that thread may hang.
#[derive(Clone, Debug)]
pub(crate) struct Mark {
    path: PathBuf,
    /// `None` where the machine has no place for a mark.
    file: Option<Arc<fs::File>>,
    /// Of the boot's ID and the disk's, so that a mark of any other reads as none.
    seed: u64,
}

impl Mark {
    pub(crate) fn open(path: PathBuf, disk_id: u64) -> Self {
        let opened = fs::read(BOOT_ID).and_then(|boot| Ok((checksum(disk_id, &boot), open_private(&path)?)));
        match opened {
            Ok((seed, file)) => Self { path, file: Some(file.into()), seed },
            Err(cause) => {
                tracing::warn!(
                    "cannot keep a mark at {}: {cause}; after each restart this node will wait for all its \
                     peers. Set EMBEDPS_MARK_DIR to a folder in memory, such as /dev/shm",
                    path.display()
                );
                Self { path, file: None, seed: 0 }
            }
        }
    }

    /// What the mark says of a log with these batches, which are consecutive and end with its last.
    pub(crate) fn judge(&self, history: &[BatchId]) -> Trust {
        let Some(marked) = self.read() else { return Trust::Unproven };
        match history.iter().rev().position(|batch| batch.sequence <= marked.sequence) {
            Some(since) if history[history.len() - 1 - since] != marked => Trust::RolledBack,
            // A process can die between a sync and the mark.
            Some(0 | 1) if self.lives().is_some() => Trust::Current,
            None if history.is_empty() => Trust::RolledBack,
            // The log has been written without this mark, which so says nothing about its end.
            _ => Trust::Unproven,
        }
    }

    /// `None` unless all of them can be read.
    pub(crate) fn lives(&self) -> Option<Vec<MarkedLife>> {
        let file = self.file.as_ref()?;
        let mut bytes = vec![0; (file.metadata().ok()?.len() as usize).saturating_sub(MARK_BYTES)];
        file.read_exact_at(&mut bytes, MARK_BYTES as u64).ok()?;
        let decode = |bytes| {
            let [shard, replica, life] = decode_words(self.seed, bytes)?;
            Some(MarkedLife { shard: ShardId(shard.try_into().ok()?), replica: ReplicaId(replica), life })
        };
        bytes.chunks(LIFE_BYTES).map(decode).collect()
    }

    /// Adds one, or forgets all.
    pub(crate) fn note_life(&self, life: Option<MarkedLife>) {
        let note = |file: &Arc<fs::File>| match life {
            None => file.set_len(MARK_BYTES as u64),
            Some(MarkedLife { shard, replica, life }) => {
                let bytes = encode_words(self.seed, &[shard.0.into(), replica.0, life]);
                file.write_all_at(&bytes, file.metadata()?.len().max(MARK_BYTES as u64))
            }
        };
        if let Some(Err(cause)) = self.file.as_ref().map(note) {
            tracing::warn!("cannot write {}: {cause}; going on without a mark", self.path.display());
            remove(&self.path);
        }
    }

    fn read(&self) -> Option<BatchId> {
        let mut bytes = [0; MARK_BYTES];
        self.file.as_ref()?.read_exact_at(&mut bytes, 0).ok()?;
        decode_words(self.seed, &bytes).map(|[sequence, checksum]| BatchId { sequence, checksum })
    }

    /// Notes a batch that has been synced.
    pub(crate) fn advance(&mut self, batch: BatchId) -> Result<()> {
        let bytes = encode_words(self.seed, &[batch.sequence, batch.checksum]);
        if let Some(Err(cause)) = self.file.as_ref().map(|file| file.write_all_at(&bytes, 0)) {
            tracing::warn!("cannot write {}: {cause}; going on without a mark", self.path.display());
            // A mark that stayed behind would vouch for an old copy of the disk.
            let emptied = self.file.take().map_or(Ok(()), |file| file.set_len(0));
            emptied.map_err(|cause| FileError::new(Action::Remove, &self.path, cause))?;
        }
        Ok(())
    }
}

/// Anyone may create files in `/dev/shm`, so neither a link nor another user's file is accepted.
fn open_private(path: &Path) -> io::Result<fs::File> {
    if !IN_MEMORY.contains(&(rustix::fs::statfs(path.parent().unwrap_or(path))?.f_type as u32)) {
        return Err(io::Error::other("that file system is not in memory"));
    }
    let mut options = fs::File::options();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
    let file = options.open(path)?;
    if file.metadata()?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other("it belongs to another user"));
    }
    Ok(file)
}
