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
//! Nor may a copy of a mark count. So its checksums cover the identity of its file, and each change makes a new file:
//! saved bytes that are written over it belong to an earlier one.
//!
//! Others may delete the file, as systemd does when its user logs out. The process still knows the note, and puts it back.

use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::UNIX_EPOCH;

use embedps_protocol::disk::{MarkedLife, Trust};
use embedps_protocol::{Address, ReplicaId, ShardId};
use rustix::fs::{CWD, OFlags, RenameFlags};

use crate::FileError;
use crate::checksum::{checksum, decode_words, encode_words};
use crate::error::Action;
use crate::files::Result;
use crate::log::BatchId;

pub(crate) const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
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
    let _ = fs::remove_file(draft_path(path));
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn draft_path(path: &Path) -> PathBuf {
    path.with_extension("draft")
}

/// The log's thread advances it. Lives are added through a clone, since that thread may hang, though never in here.
#[derive(Clone, Debug)]
pub(crate) struct Mark(Arc<Mutex<Note>>);

#[derive(Debug, Default)]
struct Note {
    path: PathBuf,
    /// `None` where the machine has no place for a mark.
    file: Option<fs::File>,
    /// Of the boot's ID and the disk's, so that a mark of any other reads as none.
    seed: u64,
    batch: Option<BatchId>,
    lives: Vec<MarkedLife>,
    /// Whether some of the lives could not be read.
    lacks_lives: bool,
    /// Whether the log has said that the file cannot be put back.
    is_missed: bool,
}

impl Mark {
    pub(crate) fn open(path: PathBuf, disk_id: u64) -> Self {
        let mut note = Note { path, ..Note::default() };
        if let Err(cause) = note.read(disk_id) {
            tracing::warn!(
                "cannot keep a mark at {}: {cause}; after each restart this node will wait for all its \
                 peers. Set EMBEDPS_MARK_DIR to a folder in memory, such as /dev/shm",
                note.path.display()
            );
        }
        Self(Arc::new(Mutex::new(note)))
    }

    /// What the mark says of a log with these batches, which are consecutive and end with its last.
    pub(crate) fn judge(&self, history: &[BatchId]) -> Trust {
        let note = self.note();
        let Some(marked) = note.batch else { return Trust::Unproven };
        match history.iter().rev().position(|batch| batch.sequence <= marked.sequence) {
            Some(since) if history[history.len() - 1 - since] != marked => Trust::RolledBack,
            // A process can die between a sync and the mark.
            Some(0 | 1) if !note.lacks_lives => Trust::Current,
            None if history.is_empty() => Trust::RolledBack,
            // The log has been written without this mark, which so says nothing about its end.
            _ => Trust::Unproven,
        }
    }

    /// Empty unless all of them could be read.
    pub(crate) fn lives(&self) -> Vec<MarkedLife> {
        self.note().lives.clone()
    }

    /// Adds one, or forgets all.
    pub(crate) fn note_life(&self, life: Option<MarkedLife>) {
        let mut note = self.note();
        match life {
            Some(life) => note.lives.push(life),
            None => note.lives.clear(),
        }
        if note.save().is_err() {
            remove(&note.path);
        }
    }

    /// Notes a batch that has been synced.
    pub(crate) fn advance(&self, batch: BatchId) -> Result<()> {
        let mut note = self.note();
        note.batch = Some(batch);
        note.save().map_err(|cause| FileError::new(Action::Remove, &note.path, cause))
    }

    /// Puts the mark back if it has been deleted, as [`Self::advance`] does too.
    pub(crate) fn keep(&self) {
        let mut note = self.note();
        let Some(file) = note.file.as_ref().filter(|file| !is_at(file, &note.path)) else { return };
        match note.replace(file) {
            Ok(successor) => (note.file, note.is_missed) = (Some(successor), false),
            Err(_) if note.is_missed => {}
            Err(cause) => {
                note.is_missed = true;
                tracing::warn!(
                    "the mark {} was deleted, and cannot be put back: {cause}; a restart would count as a reboot",
                    note.path.display()
                );
            }
        }
    }

    /// Removes the mark for as long as this process runs.
    pub(crate) fn revoke(&self) {
        let mut note = self.note();
        note.file = None;
        remove(&note.path);
    }

    fn note(&self) -> MutexGuard<'_, Note> {
        self.0.lock().expect("nothing panics with the lock held")
    }
}

impl Note {
    fn read(&mut self, disk_id: u64) -> io::Result<()> {
        self.seed = checksum(disk_id, &fs::read(BOOT_ID)?);
        let (mut file, mut bytes) = (open_private(&self.path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let seed = bind(self.seed, &file.metadata()?);
        if let Some([sequence, checksum]) = decode_words(seed, &bytes) {
            let decode = |bytes| {
                let [shard, replica, life] = decode_words(seed, bytes)?;
                Some(MarkedLife { shard: ShardId(shard.try_into().ok()?), replica: ReplicaId(replica), life })
            };
            let lives: Option<_> = bytes[MARK_BYTES..].chunks(LIFE_BYTES).map(decode).collect();
            (self.batch, self.lacks_lives) = (Some(BatchId { sequence, checksum }), lives.is_none());
            self.lives = lives.unwrap_or_default();
        }
        self.file = Some(file);
        Ok(())
    }

    /// Fails only if the file can neither be written nor emptied.
    fn save(&mut self) -> io::Result<()> {
        let Some(file) = self.file.take() else { return Ok(()) };
        // Without a descriptor or a page to spare, the present file does for this once.
        match self.replace(&file).map(Some).or_else(|_| self.write_to(&file).map(|()| None)) {
            Ok(successor) => self.file = Some(successor.unwrap_or(file)),
            Err(cause) => {
                tracing::warn!("cannot write {}: {cause}; going on without a mark", self.path.display());
                // A mark that stayed behind would vouch for an old copy of the disk.
                file.set_len(0)?;
            }
        }
        Ok(())
    }

    /// Puts a new file in the place of this one.
    fn replace(&self, present: &fs::File) -> io::Result<fs::File> {
        match self.exchange(present) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                fs::DirBuilder::new().recursive(true).mode(0o700).create(folder_of(&self.path))?;
                open_private(&self.path)?;
                tracing::warn!(
                    "the mark {} was deleted, and is put back. If that happens while the node is stopped, its next \
                     start counts as a reboot. Run it as a system user, or set RemoveIPC=no in logind.conf",
                    self.path.display()
                );
                self.exchange(present)
            }
            result => result,
        }
    }

    fn exchange(&self, present: &fs::File) -> io::Result<fs::File> {
        let path = draft_path(&self.path);
        let exchange = || {
            let draft = fs::File::options().write(true).create_new(true).mode(0o600).open(&path)?;
            self.write_to(&draft)?;
            rustix::fs::renameat_with(CWD, &path, CWD, &self.path, RenameFlags::EXCHANGE)?;
            // A hard link may keep it.
            let _ = present.set_len(0);
            Ok(draft)
        };
        let successor = exchange();
        let _ = fs::remove_file(&path);
        successor
    }

    fn write_to(&self, file: &fs::File) -> io::Result<()> {
        let facts = file.metadata()?;
        let (seed, mut bytes) = (bind(self.seed, &facts), Vec::new());
        if let Some(batch) = self.batch {
            bytes = encode_words(seed, &[batch.sequence, batch.checksum]);
            for MarkedLife { shard, replica, life } in &self.lives {
                bytes.extend(encode_words(seed, &[shard.0.into(), replica.0, *life]));
            }
        }
        file.write_all_at(&bytes, 0)?;
        if facts.len() > bytes.len() as u64 { file.set_len(bytes.len() as u64) } else { Ok(()) }
    }
}

fn is_at(file: &fs::File, path: &Path) -> bool {
    matches!((file.metadata(), path.symlink_metadata()), (Ok(open), Ok(named)) if open.ino() == named.ino())
}

/// The seed for this very file. Older kernels keep no time of birth, but number a file system's files in order too.
fn bind(seed: u64, file: &fs::Metadata) -> u64 {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    checksum(seed, [file.dev(), file.ino(), born.as_nanos() as u64].map(u64::to_le_bytes).as_flattened())
}

/// Anyone may create files in `/dev/shm`, so neither a link nor another user's file is accepted.
fn open_private(path: &Path) -> io::Result<fs::File> {
    if !IN_MEMORY.contains(&(rustix::fs::statfs(folder_of(path))?.f_type as u32)) {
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
