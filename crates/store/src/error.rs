//! Errors that say what failed, on which file, and what to do about it.

use std::fmt;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use embedps_protocol::{Address, Level, Levels};
use rustix::io::Errno;

use crate::version::FORMAT_VERSION;

/// Why a data folder could not be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum OpenError {
    #[error("the data folder {folder} is in use by another process; stop that one, or choose another folder")]
    InUse { folder: PathBuf },
    #[error(
        "the data folder {folder} belongs to the node {owner}, not to {address}; \
         start the node under its old address, or choose an empty folder"
    )]
    OtherNode { folder: PathBuf, owner: Address, address: Address },
    #[error(
        "the data folder {folder} has format {version}, and this program reads format {FORMAT_VERSION}; \
         run the release that wrote it, or choose an empty folder"
    )]
    OtherVersion { folder: PathBuf, version: String },
    #[error(
        "the data folder {folder} needs level {floor}, and this program speaks level {speaks}; after `embedps upgrade \
         finalize` there is no way back, so run the newer release"
    )]
    LaterLevel { folder: PathBuf, floor: Level, speaks: Levels },
    #[error(
        "the log in {folder} is sound, but this program does not understand its batch {batch}; it was left as it is, so run \
         the release that wrote it"
    )]
    NotUnderstood { folder: PathBuf, batch: u64 },
    #[error(transparent)]
    File(#[from] FileError),
    #[error("cannot start a thread: {0}; raise the limit on processes")]
    Thread(io::Error),
}

/// What was being done to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Create,
    Lock,
    Read,
    Write,
    Sync,
    Rename,
    Remove,
}

/// The operating system refused something.
#[derive(Debug, thiserror::Error)]
pub struct FileError {
    action: Action,
    path: PathBuf,
    cause: io::Error,
}

impl FileError {
    pub(crate) fn new(action: Action, path: &Path, cause: io::Error) -> Self {
        Self { action, path: path.into(), cause }
    }

    /// A second sync may report success for data that the first one dropped, so none is ever retried.
    pub(crate) fn is_sync(&self) -> bool {
        self.action == Action::Sync
    }

    /// Whether the same step may be tried again once there is room.
    pub fn wants_room(&self) -> bool {
        self.is_full() && !self.is_sync()
    }

    pub(crate) fn is_full(&self) -> bool {
        matches!(self.cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
    }

    pub(crate) fn is_missing(&self) -> bool {
        self.cause.kind() == ErrorKind::NotFound
    }

    /// Whether a read failed because the data is gone, at least for now, and not for a reason such as too many open files.
    ///
    /// Each device and file system has its own errors for that, and direct reads pass them on. So those that are no loss are listed.
    pub(crate) fn is_loss(&self) -> bool {
        const SHORTAGES: [Errno; 6] =
            [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::NOBUFS, Errno::AGAIN, Errno::INTR];
        const MISTAKES: [Errno; 5] = [Errno::ACCESS, Errno::PERM, Errno::INVAL, Errno::BADF, Errno::FAULT];
        let is_of_the_disk = |errno| !SHORTAGES.contains(&errno) && !MISTAKES.contains(&errno);
        self.is_missing() || Errno::from_io_error(&self.cause).is_some_and(is_of_the_disk)
    }
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let action = format!("{:?}", self.action).to_lowercase();
        let advice = match self.cause.kind() {
            _ if self.is_full() => "make room on that disk",
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
                "let this user write to the folder"
            }
            ErrorKind::InvalidData => "it was left as it is, so run the release that wrote it",
            _ => "check the folder and its disk, and start the node again",
        };
        write!(f, "cannot {action} {}: {}; {advice}", self.path.display(), self.cause)
    }
}
