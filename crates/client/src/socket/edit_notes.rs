//! Notes on the user's disk of the drops, renames and swaps that are in doubt, so that a doubt outlives its client and its process.
//!
//! A note is written before its change is sent, and removed once the outcome is known. So a command that is run again, or a program
//! that connects anew, finds the change that it repeats. A note is locked while its call is under way, and the same call of another
//! client is then a rival and no repeat.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;
use std::time::Duration;

use embedps_protocol::ClusterId;
use embedps_table::name_hash;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// What remains of a note once a repeat has completed its change. No change is encoded so.
const COMPLETED: &[u8] = b"completed";

/// One that this client has locked, or had. It may be empty.
pub(super) struct EditNote {
    path: PathBuf,
    file: File,
}

impl EditNote {
    /// That for this call. There is none if a rival has it, or if the user has no folder to write to.
    pub(super) fn lock(cluster: ClusterId, call: &str) -> Option<Self> {
        let folder = embedps_net::state_folder()?.join("unfinished");
        DirBuilder::new().recursive(true).mode(0o700).create(&folder).ok()?;
        let path = folder.join(format!("{cluster}-{:016x}", name_hash(call)));
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path).ok()?;
        file.try_lock().ok()?;
        Some(Self { path, file })
    }

    /// With its age. The change of a note that was written only in part has not been sent.
    pub(super) fn read<T: DeserializeOwned>(&mut self) -> Option<(T, Duration)> {
        let bytes = self.bytes()?;
        // If the clock has been set back, it may be of any age.
        let age = self.file.metadata().and_then(|it| it.modified()).ok()?.elapsed().unwrap_or(Duration::MAX);
        Some((postcard::from_bytes(&bytes).ok()?, age))
    }

    /// A drop may be what frees a full disk, so a failure stops no change.
    pub(super) fn write(&mut self, change: &impl Serialize) {
        let bytes = postcard::to_stdvec(change).expect("a Vec accepts everything");
        let mut write = || -> io::Result<()> {
            self.file.rewind()?;
            self.file.write_all(&bytes)?;
            self.file.sync_data()
        };
        if let Err(error) = write() {
            tracing::warn!(
                "cannot write {:?}: {error}; if this call fails, only this client can repeat it safely",
                self.path
            );
        }
    }

    fn bytes(&mut self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file.rewind().and_then(|()| self.file.read_to_end(&mut bytes)).ok()?;
        Some(bytes)
    }

    /// Leaves it to the next call of any client. It can still tell whether that has [completed](Self::is_completed) it.
    pub(super) fn unlock(self) -> Option<Self> {
        self.file.unlock().is_ok().then_some(self)
    }

    /// It is not so if the note has gone in any other way.
    pub(super) fn is_completed(&mut self) -> bool {
        self.bytes().is_some_and(|it| it == COMPLETED)
    }

    /// Removes it, and tells the clients that still have it open.
    pub(super) fn complete(self) {
        let _ = self.file.set_len(0).and_then(|()| self.file.write_all_at(COMPLETED, 0));
        let _ = fs::remove_file(&self.path);
    }

    pub(super) fn remove(self) {
        // Another process may have opened it already.
        let _ = self.file.set_len(0);
        let _ = fs::remove_file(&self.path);
    }
}
