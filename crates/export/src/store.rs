//! A caller's own files beside its snapshots, on a disk or in S3, with the retries and the durability of a snapshot's.

use std::fs::File;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;

use crate::folder::Folder;
use crate::manifest::{are_all_parts_in, is_manifest, sha256};

/// A folder. Names may lead into its subfolders.
pub struct Store(Folder);

impl Store {
    /// It need not exist. `patience` is how long a request may keep failing.
    pub fn open(location: &str, patience: Duration) -> Result<Self> {
        Folder::open(location, patience).map(Self)
    }

    /// Writes a whole file, unless there is one of that name. Says whether the file now has these bytes.
    pub async fn write(&self, name: &str, bytes: Bytes) -> Result<bool> {
        // A request that was repeated may find its own file.
        Ok(self.0.create(name, bytes.clone()).await? || sha256(self.0.read(name).await?)? == sha256(&*bytes)?)
    }

    /// As [`Self::write`], with the contents of the file of that name in another folder. It may be of any size.
    pub async fn copy(&self, name: &str, source: &Self) -> Result<bool> {
        let is_new = self.0.create_from(name, source.0.read(name).await?).await?;
        Ok(is_new || sha256(self.0.read(name).await?)? == sha256(source.0.read(name).await?)?)
    }

    /// `None` if there is no such file.
    pub async fn read(&self, name: &str) -> Result<Option<File>> {
        self.0.read_if_present(name).await
    }

    /// The files directly in it with their sizes, and its subfolders.
    pub async fn list(&self) -> Result<(Vec<(String, u64)>, Vec<String>)> {
        let listing = self.0.listing().await?;
        Ok((Vec::from_iter(listing.files), Vec::from_iter(listing.subfolders)))
    }

    /// Whether it has the manifests of all parts of a snapshot.
    pub async fn has_snapshot(&self) -> Result<bool> {
        Ok(are_all_parts_in(&self.0.list().await?))
    }

    /// Deletes a file, if it is there.
    pub async fn delete(&self, name: &str) -> Result<()> {
        self.0.delete(name).await
    }

    /// Deletes a subfolder with all that is in it, but nothing through a link. Manifests go first, so that what an
    /// interruption leaves is no snapshot.
    pub async fn delete_folder(&self, name: &str) -> Result<()> {
        let (mut unlisted, mut folders) = (vec![self.0.subfolder(name)?], Vec::new());
        while let Some(folder) = unlisted.pop() {
            if folder.remove_if_link()? {
                continue;
            }
            folder.delete_all(is_manifest).await?;
            for name in folder.listing().await?.subfolders {
                unlisted.push(folder.subfolder(&name)?);
            }
            folders.push(folder);
        }
        for folder in folders.iter().rev() {
            folder.delete_all(|_| true).await?;
            folder.remove_if_empty();
        }
        Ok(())
    }
}
