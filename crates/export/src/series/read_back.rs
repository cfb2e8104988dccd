//! Checks that the storage has the files of a snapshot as they were written.

use std::fmt;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;

use crate::folder::Folder;
use crate::job::PARALLEL_LOADS;
use crate::manifest::{Manifest, check_sum, is_manifest};
use crate::subject::Snapshot;

/// Marks an error that is the snapshot's, and not that of a storage which fails to answer.
#[derive(Debug)]
pub(super) struct Unsound;

impl fmt::Display for Unsound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("its files are not as they were written")
    }
}

pub(super) async fn read_back(folder: &Folder, part: &Manifest<Snapshot>) -> Result<()> {
    part.check_files(&folder.list().await?).context(Unsound)?;
    let checks = stream::iter(part.files.clone()).map(async |listed| {
        let mut file = folder.read(&listed.name).await?;
        spawn_blocking(move || check_sum(&listed.name, &mut file, &listed.sha256)).await?.context(Unsound)
    });
    checks.buffer_unordered(PARALLEL_LOADS).try_collect().await
}

pub(super) async fn read_all_back(folder: &Folder) -> Result<()> {
    for name in folder.list().await?.keys().filter(|name| is_manifest(name)) {
        read_back(folder, &Manifest::read_part(folder, name).await?).await?;
    }
    Ok(())
}
