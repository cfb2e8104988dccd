//! Whose a data folder is: one process at a time, and one node for ever.
//!
//! A node's address is its name in every membership, so a folder that was started under another address would
//! bring replicas that nobody can find.
//!
//! The floor keeps out programs that are too old. It is here and not in the log, because it must hold for the checkpoints too.

use std::fs::{self, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use embedps_protocol::{Address, FolderLevels, Level, Levels};

use crate::checksum::checksum;
use crate::error::Action;
use crate::files::{Disk, private_file, random};
use crate::version::{FORMAT_VERSION, OLDEST_FORMAT_VERSION};
use crate::{FileError, OpenError};

const IDENTITY: &str = "identity";

/// Keeps other processes out of the folder.
#[derive(Debug)]
pub(crate) struct Lock(fs::File);

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a forked child still holds the descriptor.
        let _ = self.0.unlock();
    }
}

/// Creates the folder if need be, and locks it.
pub(crate) fn lock(disk: &Disk, folder: &Path) -> Result<Lock, OpenError> {
    // One that holds other things, such as /var/lib, may be needed by other users. Ours within it are private.
    let is_ours_alone = !folder.is_dir() || disk.list(folder)?.iter().all(|name| name == "lost+found");
    if is_ours_alone {
        disk.create_folder(folder)?;
    }
    let path = folder.join("lock");
    let file = private_file().open(&path).map_err(|cause| FileError::new(Action::Create, &path, cause))?;
    match file.try_lock() {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::WouldBlock) => Err(OpenError::InUse { folder: folder.into() }),
        Err(TryLockError::Error(cause)) => Err(FileError::new(Action::Lock, &path, cause).into()),
    }
}

/// Stands for the file system that holds the folder's log, until the machine reboots.
pub(crate) fn file_system(folder: &Path) -> Option<u64> {
    Some(checksum(folder.join("log").metadata().ok()?.dev(), &fs::read(crate::mark::BOOT_ID).ok()?))
}

/// What the file of that name says.
pub(crate) struct Identity {
    pub(crate) folder: PathBuf,
    pub(crate) disk_id: u64,
    pub(crate) address: Address,
    pub(crate) levels: FolderLevels,
}

/// Checks that the folder is this node's and that this program may open it, or makes it so.
///
/// The log's checksums depend on that ID. So a folder that has lost its identity has lost its log too.
pub(crate) fn identify(
    disk: &Disk,
    folder: &Path,
    address: &Address,
    speaks: Levels,
) -> Result<Identity, OpenError> {
    let path = folder.join(IDENTITY);
    match fs::read(&path) {
        Ok(bytes) => match parse(&String::from_utf8_lossy(&bytes), folder, address) {
            Some(Ok(Identity { levels: FolderLevels { floor, .. }, .. })) if floor > speaks.newest => {
                return Err(OpenError::LaterLevel { folder: folder.into(), floor, speaks });
            }
            Some(verdict) => return verdict,
            None => {
                let kept = set_aside(disk, folder, IDENTITY)?;
                tracing::error!("{} is damaged; it has been moved to {}", path.display(), kept.display());
            }
        },
        Err(cause) if cause.kind() == ErrorKind::NotFound => {}
        Err(cause) => return Err(FileError::new(Action::Read, &path, cause).into()),
    }
    let levels = FolderLevels { floor: speaks.oldest, active: Level::FIRST };
    let identity = Identity { folder: folder.into(), disk_id: random(), address: address.clone(), levels };
    identity.write(disk)?;
    Ok(identity)
}

impl Identity {
    /// Call it once the floor is on the disk.
    pub(crate) fn announce_floor(&self, disk: &Disk) {
        disk.is_past_level_1.store(self.levels.floor > Level::FIRST, std::sync::atomic::Ordering::Release);
    }

    /// Closes an old folder to the release that wrote it, which would take newer records for damage. Call it before any is written.
    pub(crate) fn upgrade(&self, disk: &Disk) -> Result<(), FileError> {
        let path = self.folder.join(IDENTITY);
        let found = fs::read(&path).map_err(|cause| FileError::new(Action::Read, &path, cause))?;
        if found == self.text(FORMAT_VERSION).as_bytes() { Ok(()) } else { self.write(disk) }
    }

    /// Replaces the file, atomically and durably.
    pub(crate) fn write(&self, disk: &Disk) -> Result<(), FileError> {
        disk.replace(&self.folder, IDENTITY, self.text(FORMAT_VERSION).as_bytes())
    }

    /// Every version of the format must keep the first line and the last, so that it is refused and not replaced.
    pub(crate) fn text(&self, version: u32) -> String {
        let Self { disk_id, address, levels: FolderLevels { floor, active }, .. } = self;
        let text = format!(
            "format {version}\ndisk {disk_id:016x}\naddress {address}\nfloor {floor}\nlevel {active}\n"
        );
        format!("{text}checksum {:016x}\n", checksum(0, text.as_bytes()))
    }
}

/// The disk's ID, if the folder is this node's and sound. It changes nothing.
pub(crate) fn disk_id(folder: &Path, address: &Address) -> Option<u64> {
    parse(&fs::read_to_string(folder.join(IDENTITY)).ok()?, folder, address)?.ok().map(|it| it.disk_id)
}

/// The node that the folder belongs to, if it is sound and has one. It changes nothing.
pub fn folder_owner(folder: &Path) -> Option<Address> {
    match parse(&fs::read_to_string(folder.join(IDENTITY)).ok()?, folder, &Address::from(""))? {
        Err(OpenError::OtherNode { owner, .. }) => Some(owner),
        _ => None,
    }
}

/// `None` if the text is damaged.
fn parse(text: &str, folder: &Path, address: &Address) -> Option<Result<Identity, OpenError>> {
    let (text, sum) = text.rsplit_once("checksum ")?;
    if u64::from_str_radix(sum.trim_end(), 16) != Ok(checksum(0, text.as_bytes())) {
        return None;
    }
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name));
    let version = field("format ")?;
    if !matches!(version.parse(), Ok(OLDEST_FORMAT_VERSION..=FORMAT_VERSION)) {
        return Some(Err(OpenError::OtherVersion { folder: folder.into(), version: version.into() }));
    }
    let owner = Address::from(field("address ")?);
    if owner != *address {
        return Some(Err(OpenError::OtherNode { folder: folder.into(), owner, address: address.clone() }));
    }
    let level = |name| field(name).map_or(Some(Level::FIRST), |text| text.parse().ok().map(Level));
    let levels = FolderLevels { floor: level("floor ")?, active: level("level ")? };
    let disk_id = u64::from_str_radix(field("disk ")?, 16).ok()?;
    Some(Ok(Identity { folder: folder.into(), disk_id, address: owner, levels }))
}

/// Moves a file or a folder out of the way, in one step, and returns its new path. Nothing is ever deleted:
/// it may be the last copy of something.
pub(crate) fn set_aside(disk: &Disk, folder: &Path, name: &str) -> Result<PathBuf, FileError> {
    let mut number = 1;
    while folder.join(format!("damaged-{number}/{name}")).exists() {
        number += 1;
    }
    let shelf = folder.join(format!("damaged-{number}"));
    disk.create_folder(&shelf)?;
    disk.rename(&folder.join(name), &shelf.join(name))?;
    disk.sync(&shelf)?;
    disk.sync(folder)?;
    Ok(shelf.join(name))
}

/// All of that name that has been [set aside](set_aside), and is still there.
pub(crate) fn find_aside(disk: &Disk, folder: &Path, name: &str) -> Vec<PathBuf> {
    let shelves = disk.list(folder).into_iter().flatten().filter(|it| it.starts_with("damaged-"));
    shelves.map(|shelf| folder.join(shelf).join(name)).filter(|path| path.exists()).collect()
}
