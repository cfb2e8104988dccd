//! Files that are written and read in whole blocks, past the page cache where the filesystem allows it.
//!
//! Logs and checkpoints are written once and seldom read. Caching them would cost a copy of every byte, take
//! memory from the rows, and save up their writes for one long flush. Every change to a log or a checkpoint
//! goes through [`Disk`], which is where tests stage errors and crashes.

use std::fs;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{Advice, CWD, OFlags, RenameFlags};
use rustix::io::Errno;
use rustix::rand::{GetRandomFlags, getrandom};

use crate::FileError;
use crate::error::Action;

/// No disk in use has larger sectors, so a torn write harms no block but its own.
pub const BLOCK_BYTES: u64 = 4096;
pub(crate) static ZEROS: [u8; BLOCK_BYTES as usize] = [0; _];
/// Less than this is cheaper to copy than to write from where it lies.
pub(crate) const IN_PLACE_BYTES: usize = 128 << 10;
/// The most bytes that are copied for one system call that writes. Enough to keep a disk busy.
const WRITE_BYTES: usize = 4 << 20;
/// The most that a buffer takes beyond its largest use.
const SPARE_BYTES: usize = 256 << 10;
/// The files hold rows and the keys of sessions, so they are for the node's user alone.
const FILE_MODE: u32 = 0o600;
const FOLDER_MODE: u32 = 0o700;
const DESCRIPTOR_RETRY_PERIOD: Duration = Duration::from_millis(50);

pub(crate) type Result<T> = std::result::Result<T, FileError>;

pub(crate) fn whole_blocks(bytes: u64) -> u64 {
    bytes.next_multiple_of(BLOCK_BYTES)
}

/// Opens a file for writing, or creates it so that no other user can open it.
pub(crate) fn private_file() -> fs::OpenOptions {
    let mut options = fs::File::options();
    options.write(true).create(true).mode(FILE_MODE);
    options
}

/// Closes a folder to other users. Some filesystems have no such rights, which is no reason not to serve.
fn make_private(folder: &Path) {
    let is_open = fs::metadata(folder).is_ok_and(|it| it.permissions().mode() & 0o777 & !FOLDER_MODE != 0);
    if is_open && let Err(cause) = fs::set_permissions(folder, fs::Permissions::from_mode(FOLDER_MODE)) {
        tracing::warn!("cannot close {} to other users: {cause}; run `chmod 700` on it", folder.display());
    }
}

/// Whether the file has a second name, as when it has been set aside. It must not be overwritten then.
pub(crate) fn is_linked(file: &Path) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() > 1)
}

pub(crate) fn random() -> u64 {
    let mut bytes = [0; 8];
    rustix::io::retry_on_intr(|| getrandom(&mut bytes, GetRandomFlags::empty()))
        .expect("Linux has getrandom");
    u64::from_le_bytes(bytes)
}

#[cfg(test)]
pub(crate) type Fault = dyn Fn(Action, &Path) -> io::Result<()> + Send + Sync;

/// The filesystem.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    /// To the log and to checkpoints, with their padding.
    pub(crate) written_bytes: Arc<AtomicU64>,
    /// Whether the folder's floor keeps out the programs of level 1.
    pub(crate) is_past_level_1: Arc<std::sync::atomic::AtomicBool>,
    /// See [`Options::buffer_bytes`](crate::Options::buffer_bytes).
    pub(crate) buffer_bytes: Option<usize>,
    pub(crate) read_gate: Option<Arc<dyn ReadGate>>,
    /// Runs before each step.
    #[cfg(test)]
    pub(crate) fault: Option<Arc<Fault>>,
}

impl Disk {
    /// The size of a buffer that would gain nothing from more than `usual_bytes`.
    pub(crate) fn buffer_bytes(&self, usual_bytes: usize) -> usize {
        self.buffer_bytes
            .map_or(usual_bytes, |bytes| usual_bytes.min(bytes).next_multiple_of(BLOCK_BYTES as usize))
    }

    /// Waits while there is no descriptor to be had. Nothing has happened to the file then.
    fn step<T>(&self, action: Action, path: &Path, mut step: impl FnMut() -> io::Result<T>) -> Result<T> {
        #[cfg(test)]
        let mut step =
            || self.fault.as_ref().map_or(Ok(()), |fault| fault(action, path)).and_then(|()| step());
        let mut has_waited = false;
        loop {
            match step() {
                Err(cause) if matches!(Errno::from_io_error(&cause), Some(Errno::MFILE | Errno::NFILE)) => {
                    if !std::mem::replace(&mut has_waited, true) {
                        tracing::warn!("waiting to open {}: {cause}; raise `ulimit -n`", path.display());
                    }
                    std::thread::sleep(DESCRIPTOR_RETRY_PERIOD);
                }
                result => return result.map_err(|cause| FileError::new(action, path, cause)),
            }
        }
    }

    /// Opens a file for reading.
    pub(crate) fn open(&self, path: &Path) -> Result<File> {
        self.step(Action::Read, path, || File::new(self, path, fs::File::open(path)?))
    }

    /// Opens a file for writing, with what it holds, or creates it.
    pub(crate) fn edit(&self, path: &Path) -> Result<File> {
        self.step(Action::Create, path, || File::new(self, path, private_file().open(path)?))
    }

    /// Creates or replaces a small file, durably and in one step.
    pub(crate) fn replace(&self, folder: &Path, name: &str, contents: &[u8]) -> Result<()> {
        let draft = folder.join(format!("{name}.draft"));
        self.step(Action::Write, &draft, || private_file().truncate(true).open(&draft)?.write_all(contents))?;
        self.sync(&draft)?;
        self.rename(&draft, &folder.join(name))?;
        self.sync(folder)
    }

    /// Creates a folder of the node's own, durably, or closes the one that is there to other users.
    pub(crate) fn create_folder(&self, path: &Path) -> Result<()> {
        make_private(path);
        self.create_path(path, FOLDER_MODE)
    }

    /// Creates a folder with these rights, and those above it with the usual ones, durably.
    fn create_path(&self, path: &Path, mode: u32) -> Result<()> {
        if path.is_dir() {
            return Ok(());
        }
        let parent = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
        self.create_path(parent, 0o777)?;
        self.step(Action::Create, path, || fs::DirBuilder::new().recursive(true).mode(mode).create(path))?;
        self.sync(parent)
    }

    /// The names in a folder.
    pub(crate) fn list(&self, folder: &Path) -> Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        self.step(Action::Read, folder, || fs::read_dir(folder)?.map(name).collect())
    }

    /// Makes a file durable, or the names in a folder.
    pub(crate) fn sync(&self, path: &Path) -> Result<()> {
        let file = self.step(Action::Read, path, || fs::File::open(path))?;
        self.step(Action::Sync, path, || file.sync_all())
    }

    pub(crate) fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        self.step(Action::Rename, from, || fs::rename(from, to))
    }

    /// Renames a file in one step. The one that it replaces gets its name, if the filesystem can do that.
    pub(crate) fn exchange(&self, from: &Path, to: &Path) -> Result<()> {
        let exchange = || rustix::fs::renameat_with(CWD, from, CWD, to, RenameFlags::EXCHANGE);
        self.step(Action::Rename, from, || match exchange() {
            Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => fs::rename(from, to),
            result => Ok(result?),
        })
    }

    /// Gives a file a second name. Where the filesystem cannot, it makes a durable copy.
    pub(crate) fn link(&self, from: &Path, to: &Path) -> Result<()> {
        let is_copy = self.step(Action::Create, to, || match fs::hard_link(from, to) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Err(cause),
            Err(_) => fs::copy(from, to).map(|_| true),
            Ok(()) => Ok(false),
        })?;
        if is_copy { self.sync(to) } else { Ok(()) }
    }

    /// Removes a folder with all that is in it.
    pub(crate) fn remove_folder(&self, path: &Path) -> Result<()> {
        self.step(Action::Remove, path, || fs::remove_dir_all(path))
    }

    /// Removes a file, and says whether there was one.
    pub(crate) fn remove(&self, path: &Path) -> Result<bool> {
        match self.step(Action::Remove, path, || fs::remove_file(path)) {
            Err(error) if error.is_missing() => Ok(false),
            result => result.map(|()| true),
        }
    }
}

/// An open file.
pub(crate) struct File {
    disk: Disk,
    path: PathBuf,
    file: fs::File,
    direct: bool,
    byte_len: u64,
}

impl File {
    fn new(disk: &Disk, path: &Path, file: fs::File) -> io::Result<Self> {
        let direct = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).is_ok();
        Ok(Self { disk: disk.clone(), path: path.into(), direct, byte_len: file.metadata()?.len(), file })
    }

    pub(crate) fn byte_len(&self) -> u64 {
        self.byte_len
    }

    /// Writes the chunks from the start of a block, and then zeros up to `end`. A large chunk that starts on a block's
    /// boundary, in memory and in the file, is written from where it lies. All else is copied once.
    pub(crate) fn write<'a>(
        &mut self,
        buffer: &mut Buffer,
        mut offset: u64,
        end: u64,
        chunks: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<()> {
        let block = BLOCK_BYTES as usize;
        let mut chunks = chunks.into_iter().chain(std::iter::repeat(&ZEROS[..]));
        let mut chunk: &[u8] = &[];
        while offset < end {
            let mut left = (end - offset) as usize;
            let copies = buffer.aligned(self.disk.buffer_bytes(WRITE_BYTES).min(left));
            // Each with the number of copied bytes that come before it.
            let (mut in_place, mut copied) = (Vec::new(), 0);
            while left > 0 && copied < copies.len() {
                if chunk.is_empty() {
                    chunk = chunks.next().expect("zeros have no end");
                }
                let bytes = chunk.len().min(left);
                let is_aligned = copied.is_multiple_of(block) && chunk.as_ptr().addr().is_multiple_of(block);
                let taken = if is_aligned && bytes >= IN_PLACE_BYTES {
                    let taken = bytes - bytes % block;
                    in_place.push((copied, &chunk[..taken]));
                    taken
                } else {
                    let taken = bytes.min(copies.len() - copied);
                    copies[copied..][..taken].copy_from_slice(&chunk[..taken]);
                    copied += taken;
                    taken
                };
                (chunk, left) = (&chunk[taken..], left - taken);
            }
            let (mut slices, mut from) = (Vec::new(), 0);
            for (to, blocks) in in_place.into_iter().chain([(copied, &[][..])]) {
                slices.extend(
                    [&copies[from..to], blocks].into_iter().filter(|it| !it.is_empty()).map(IoSlice::new),
                );
                from = to;
            }
            self.transfer(Action::Write, |file| write_all_at(file, &mut slices.clone(), offset))?;
            self.disk.written_bytes.fetch_add(end - left as u64 - offset, Ordering::Relaxed);
            offset = end - left as u64;
            self.byte_len = self.byte_len.max(offset);
        }
        Ok(())
    }

    /// Cuts off whatever comes after so many bytes.
    pub(crate) fn truncate(&mut self, bytes: u64) -> Result<()> {
        if self.byte_len > bytes {
            self.disk.step(Action::Write, &self.path, || self.file.set_len(bytes))?;
            self.byte_len = bytes;
        }
        Ok(())
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.disk.step(Action::Sync, &self.path, || self.file.sync_data())?;
        if !self.direct {
            let _ = rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed);
        }
        Ok(())
    }

    /// Some filesystems accept `O_DIRECT` and refuse it only when it is used.
    fn transfer<T>(&mut self, action: Action, mut call: impl FnMut(&fs::File) -> io::Result<T>) -> Result<T> {
        self.disk.step(action, &self.path, || match call(&self.file) {
            Err(error) if self.direct && Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                rustix::fs::fcntl_setfl(&self.file, OFlags::empty())?;
                self.direct = false;
                call(&self.file)
            }
            result => result,
        })
    }
}

fn write_all_at(file: &fs::File, mut slices: &mut [IoSlice], mut offset: u64) -> io::Result<()> {
    while !slices.is_empty() {
        let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, slices, offset))?;
        if written == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, written);
        offset += written as u64;
    }
    Ok(())
}

/// Memory that starts on a block's boundary, as `O_DIRECT` demands. It grows with the largest use.
#[derive(Default)]
pub(crate) struct Buffer {
    memory: Vec<u8>,
    /// The largest use since it was last asked to shrink.
    used_bytes: usize,
}

impl Buffer {
    /// Frees it, with what it holds, if it has lately been far larger than its uses. Otherwise one burst would cost its memory for good.
    pub(crate) fn shrink(&mut self) {
        if self.memory.len() > SPARE_BYTES + 2 * std::mem::take(&mut self.used_bytes) {
            self.memory = Vec::new();
        }
    }

    pub(crate) fn aligned(&mut self, bytes: usize) -> &mut [u8] {
        let block = BLOCK_BYTES as usize;
        self.used_bytes = self.used_bytes.max(bytes);
        if self.memory.len() < bytes + block {
            // Zeroing may touch all of it, so a large one has little to spare.
            self.memory = Vec::new();
            self.memory = vec![0; bytes.next_power_of_two().min(bytes.next_multiple_of(SPARE_BYTES)) + block];
        }
        let start = self.memory.as_ptr().addr().wrapping_neg() % block;
        &mut self.memory[start..start + bytes]
    }
}

/// Reads any range of a file, and remembers the blocks that it read last.
pub(crate) struct Window<'a> {
    file: File,
    buffer: &'a mut Buffer,
    held: std::ops::Range<u64>,
}

impl<'a> Window<'a> {
    pub(crate) fn new(file: File, buffer: &'a mut Buffer) -> Self {
        Self { file, buffer, held: 0..0 }
    }

    pub(crate) fn byte_len(&self) -> u64 {
        self.file.byte_len
    }

    pub(crate) fn into_file(self) -> File {
        self.file
    }

    /// For bytes that have the checksum that they were written with, and do not parse.
    pub(crate) fn not_understood(&self) -> FileError {
        let cause =
            io::Error::new(ErrorKind::InvalidData, "it is sound, but this program does not understand it");
        FileError::new(Action::Read, &self.file.path, cause)
    }

    /// `None` if the file ends too soon. If it has to go to the disk, it takes `ahead_bytes` more along.
    pub(crate) fn read(&mut self, offset: u64, bytes: u64, ahead_bytes: u64) -> Result<Option<&[u8]>> {
        let Some(end) = offset.checked_add(bytes).filter(|end| *end <= self.file.byte_len) else {
            return Ok(None);
        };
        if offset < self.held.start || end > self.held.end {
            let start = offset - offset % BLOCK_BYTES;
            let wanted = (self.file.byte_len.min(end + ahead_bytes) - start) as usize;
            let blocks = self.buffer.aligned(whole_blocks(wanted as u64) as usize);
            self.held = start..start;
            let mut filled = 0;
            while filled < wanted {
                let read = |file: &fs::File| match file.read_at(&mut blocks[filled..], start + filled as u64)
                {
                    Err(error) if error.kind() == ErrorKind::Interrupted => Ok(None),
                    result => result.map(Some),
                };
                match self.file.transfer(Action::Read, read)? {
                    Some(0) => return Ok(None),
                    count => filled += count.unwrap_or(0),
                }
            }
            self.held.end += filled as u64;
        }
        let held = self.buffer.aligned((end - self.held.start) as usize);
        Ok(Some(&held[(offset - self.held.start) as usize..]))
    }

    /// As [`Self::read`], but into memory of its own, which the caller keeps.
    pub(crate) fn take(&mut self, offset: u64, bytes: u64) -> Result<Option<Bytes>> {
        (*self.buffer, self.held) = (Buffer::default(), 0..0);
        let start = self.read(offset, bytes, 0)?.map(|read| read.as_ptr().addr());
        let all = Bytes::from(std::mem::take(self.buffer).memory);
        self.held = 0..0;
        Ok(start.map(|start| start - all.as_ptr().addr()).map(|at| all.slice(at..at + bytes as usize)))
    }
}

/// Knows whether the process has memory to spare.
pub trait ReadGate: std::fmt::Debug + Send + Sync {
    /// Returns when so much may be read.
    fn await_room(&self, bytes: u64);
}
