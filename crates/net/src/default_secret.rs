//! The secret of a user who has set none. It lies in a file that only they can read, so their nodes admit no other user.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{env, fs};

use rustix::process::geteuid;
use tempfile::NamedTempFile;

use crate::hex::hex;
use crate::nonce::nonce;

/// Where embedps keeps this user's files. A service or a container may have no home, and under `sudo` it may be somebody else's.
pub fn state_folder() -> Option<PathBuf> {
    let is_own = |home: &PathBuf| fs::metadata(home).is_ok_and(|it| it.uid() == geteuid().as_raw());
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|folder| folder.is_absolute());
    Some(state.or_else(|| Some(env::home_dir().filter(is_own)?.join(".local/state")))?.join("embedps"))
}

pub(crate) fn path() -> PathBuf {
    match state_folder() {
        Some(folder) => folder.join("secret"),
        // Not `$TMPDIR`, which often differs between the processes of one user.
        None => format!("/tmp/embedps-{}.secret", geteuid().as_raw()).into(),
    }
}

/// `None` if no node has made it yet.
pub(crate) fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    // In a shared folder, somebody else may have left a link or a pipe under that name.
    let mut file =
        match File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened.map_err(|error| unusable("read", error))?,
        };
    let metadata = file.metadata()?;
    if metadata.uid() != geteuid().as_raw() {
        return Err(unusable("use", format!("it belongs to user {}, who must remove it", metadata.uid())));
    }
    if metadata.mode() & 0o077 != 0 {
        return Err(io::Error::other(
            "other users have access to it; run `chmod 600` on it, or remove it to have the nodes make a new one",
        ));
    }
    let mut text = Vec::new();
    file.read_to_end(&mut text).map_err(|error| unusable("read", error))?;
    Ok(Some(text))
}

/// All processes that call this at once get the same secret.
pub(crate) fn read_or_create(path: &Path) -> io::Result<Vec<u8>> {
    loop {
        if let Some(text) = read(path)? {
            return Ok(text);
        }
        create(path).map_err(|error| unusable("create", error))?;
    }
}

/// The file appears whole or not at all, even in a power cut, and never replaces another.
fn create(path: &Path) -> io::Result<()> {
    let folder = path.parent().ok_or(ErrorKind::InvalidInput)?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let mut file = NamedTempFile::new_in(folder)?;
    writeln!(file, "{}", hex(&nonce()))?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    }
}

fn unusable(verb: &str, why: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "cannot {verb} it: {why}; to do without it, set EMBEDPS_TOKEN to a secret, or XDG_STATE_HOME to a folder \
         of your own"
    ))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    #[test]
    fn all_who_start_at_once_get_the_same_secret() {
        for _ in 0..20 {
            let (folder, start) = (tempfile::tempdir().unwrap(), Barrier::new(8));
            let path = folder.path().join("state/embedps/secret");
            let first_start = || {
                start.wait();
                read_or_create(&path).unwrap()
            };
            let secrets = thread::scope(|scope| {
                BTreeSet::from([(); 8].map(|()| scope.spawn(first_start)).map(|it| it.join().unwrap()))
            });
            assert_eq!(secrets, [fs::read(&path).unwrap()].into());
            assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1, "a draft is left behind");
        }
    }
}
