//! A folder on this machine or in S3-compatible storage. A file appears in it whole and durable, or not at all.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode};

use crate::job::PARALLEL_LOADS;
use crate::s3::{self, Backoff, PART_BYTES, may_pass, missing_copy, upload_in_parts};

/// Of the storage that users may mean, whether or not it is supported.
const SCHEMES: [&str; 14] =
    ["s3", "s3a", "s3n", "gs", "gcs", "az", "abfs", "abfss", "oss", "r2", "hdfs", "http", "https", "file"];

/// What lies directly in a folder.
pub(crate) struct Listing {
    /// With their sizes.
    pub(crate) files: BTreeMap<String, u64>,
    pub(crate) subfolders: BTreeSet<String>,
}

impl Listing {
    pub(crate) fn is_empty(&self) -> bool {
        self.files.is_empty() && self.subfolders.is_empty()
    }
}

#[derive(Clone)]
pub(crate) struct Folder {
    store: Arc<dyn ObjectStore>,
    /// The same, if it is in S3.
    s3: Option<AmazonS3>,
    path: Path,
    /// The same, if it is on this machine.
    local: Option<PathBuf>,
    /// How long a request may keep failing.
    patience: Duration,
    /// As the user gave it.
    pub(crate) location: String,
}

impl Folder {
    pub(crate) fn open(location: &str, patience: Duration) -> Result<Self> {
        let (mut local, mut s3) = (None, None);
        let (store, path): (Arc<dyn ObjectStore>, _) = if let Some(rest) = location.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            (Arc::new(s3.insert(s3::open(bucket)?).clone()), Path::parse(prefix)?)
        } else {
            anyhow::ensure!(!location.contains("://"), "{location} is neither a path nor s3://bucket/prefix");
            check_location(location)?;
            (
                Arc::new(LocalFileSystem::new().with_fsync(true)),
                Path::from_absolute_path(local.insert(resolve(location)?))?,
            )
        };
        Ok(Self { store, s3, path, local, patience, location: location.into() })
    }

    /// The folder and the name, if the location is in fact a file.
    pub(crate) async fn split_file(&mut self) -> Result<Option<(String, u64)>> {
        let (name, bytes) =
            match (self.path.filename(), self.backoff().run(|| self.store.head(&self.path)).await) {
                (Some(name), Ok(file)) => (name.to_owned(), file.size),
                (_, Err(error)) if may_pass(&error) => {
                    return Err(error).context(format!("cannot read {}", self.location));
                }
                _ => return Ok(None),
            };
        self.path = self.path.parent().unwrap_or_default();
        self.location = self.location.strip_suffix(&name).unwrap_or(&self.location).into();
        Ok(Some((name, bytes)))
    }

    pub(crate) fn without_retries(&self) -> Self {
        Self { patience: Duration::ZERO, ..self.clone() }
    }

    pub(crate) fn is_local(&self) -> bool {
        self.local.is_some()
    }

    pub(crate) fn is_link(&self) -> bool {
        self.local.as_ref().is_some_and(|path| path.is_symlink())
    }

    pub(crate) fn subfolder(&self, name: &str) -> Result<Self> {
        let (local, location) = (self.local.as_ref(), self.location.trim_end_matches('/'));
        let (local, location) = (local.map(|it| it.join(name)), format!("{location}/{name}"));
        Ok(Self { path: self.child(name)?, local, location, ..self.clone() })
    }

    /// The folder that holds this one, and this one's name.
    pub(crate) fn parent(&self) -> Option<(Self, String)> {
        let (name, path) = (self.path.filename()?, self.path.parent().unwrap_or_default());
        let local = self.local.as_ref().and_then(|it| it.parent()).map(PathBuf::from);
        let location = match &local {
            Some(local) => local.display().to_string(),
            None => self.location.trim_end_matches('/').strip_suffix(name)?.into(),
        };
        Some((Self { path, local, location, ..self.clone() }, name.into()))
    }

    /// The names and sizes of the files directly in it.
    pub(crate) async fn list(&self) -> Result<BTreeMap<String, u64>> {
        Ok(self.listing().await?.files)
    }

    pub(crate) async fn listing(&self) -> Result<Listing> {
        let listing = self.backoff().run(|| self.store.list_with_delimiter(Some(&self.path))).await;
        let listing = listing.with_context(|| format!("cannot list {}", self.location))?;
        // Some tools mark a folder in S3 by an empty object of its name.
        let files = listing.objects.iter().filter(|file| file.location != self.path);
        Ok(Listing {
            files: files.filter_map(|file| Some((file.location.filename()?.into(), file.size))).collect(),
            subfolders: listing.common_prefixes.iter().filter_map(Path::filename).map(String::from).collect(),
        })
    }

    /// What the listing of a local folder passes over in silence, such as links to nothing.
    pub(crate) fn unlisted(&self, listing: &Listing) -> Result<Vec<String>> {
        let Some(local) = self.local.as_ref().filter(|it| it.is_dir()) else { return Ok(Vec::new()) };
        let mut names = Vec::new();
        for entry in std::fs::read_dir(local)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_file = listing.files.contains_key(&name) && entry.path().is_file();
            if !is_file && !listing.subfolders.contains(&name) {
                names.push(name);
            }
        }
        Ok(names)
    }

    pub(crate) async fn has(&self, name: &str) -> Result<bool> {
        Ok(self.modified(name).await?.is_some())
    }

    /// When the file was written, by the storage's clock, if it is there.
    pub(crate) async fn modified(&self, name: &str) -> Result<Option<SystemTime>> {
        let path = self.child(name)?;
        match self.backoff().run(|| self.store.head(&path)).await {
            Ok(file) => Ok(Some(file.last_modified.into())),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot look for {name} in {}", self.location)),
        }
    }

    /// Writes a file, unless there is one of that name. Of two that try at once, one has its way. Returns `false` if it has
    /// found one, which may be that of its own earlier try.
    pub(crate) async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let path = self.child(name)?;
        let put = || self.store.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
        match self.backoff().run(put).await {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            other => other.map(|_| true).with_context(|| format!("cannot write {name} in {}", self.location)),
        }
    }

    /// As [`Self::create`], with the contents of a file that has just been opened.
    pub(crate) async fn create_from(&self, name: &str, mut file: File) -> Result<bool> {
        if let Some(s3) = &self.s3
            && file.metadata()?.len() > PART_BYTES
        {
            let uploaded = upload_in_parts(s3, &self.child(name)?, file, self.patience).await;
            return uploaded.with_context(|| format!("cannot write {name} in {}", self.location));
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        self.create(name, bytes.into()).await
    }

    /// Renames a file of this size to a name that no other has had. In S3 the old one goes only once its copy has been seen.
    pub(crate) async fn rename(&self, from: &str, to: &str, bytes: u64) -> Result<()> {
        let (old, new) = (self.child(from)?, self.child(to)?);
        let failed = || format!("cannot rename {from} to {to} in {}", self.location);
        if self.is_local() {
            return self.store.rename(&old, &new).await.with_context(failed);
        }
        let copy = || async {
            self.store.copy(&old, &new).await?;
            match self.backoff().run(|| self.store.head(&new)).await {
                Ok(copy) if copy.size == bytes => Ok(()),
                Ok(_) | Err(Error::NotFound { .. }) => Err(missing_copy()),
                Err(error) => Err(error),
            }
        };
        self.backoff().run(copy).await.with_context(failed)?;
        self.delete(from).await
    }

    /// Deletes a file, unless somebody else has done so.
    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        let path = self.child(name)?;
        match self.backoff().run(|| self.store.delete(&path)).await {
            Err(Error::NotFound { .. }) => Ok(()),
            other => other.with_context(|| format!("cannot delete {name} in {}", self.location)),
        }
    }

    /// Deletes the files with such names, and those that an interrupted write has left under such a name.
    pub(crate) async fn delete_all(&self, is_doomed: impl Fn(&str) -> bool) -> Result<()> {
        let failed = |name: &str| format!("cannot delete {name} in {}", self.location);
        let present = self.list().await?;
        let doomed = stream::iter(present.keys().filter(|name| is_doomed(name)).map(Ok));
        doomed.try_for_each_concurrent(PARALLEL_LOADS, |name| self.delete(name)).await?;
        // The store hides the latter from its list, but readers of Parquet would stumble on them.
        for file in self.local.iter().flat_map(std::fs::read_dir).flatten().flatten() {
            let name = file.file_name().to_string_lossy().into_owned();
            if is_doomed(&name)
                && let Err(error) = std::fs::remove_file(file.path())
                && error.kind() != ErrorKind::NotFound
            {
                return Err(error).with_context(|| failed(&name));
            }
        }
        Ok(())
    }

    /// In S3, a folder goes with its last file.
    pub(crate) fn remove_if_empty(&self) {
        self.local.iter().for_each(|path| drop(std::fs::remove_dir(path)));
    }

    /// Says whether it was one. What it leads to stays.
    pub(crate) fn remove_if_link(&self) -> Result<bool> {
        let Some(link) = self.local.as_ref().filter(|_| self.is_link()) else { return Ok(false) };
        std::fs::remove_file(link).map(|()| true).with_context(|| format!("cannot delete {}", self.location))
    }

    pub(crate) async fn read_if_present(&self, name: &str) -> Result<Option<File>> {
        match self.read(name).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound { .. })) => Ok(None),
            other => other.map(Some),
        }
    }

    /// A remote file is downloaded to a temporary one, since it may be larger than the memory.
    pub(crate) async fn read(&self, name: &str) -> Result<File> {
        let reading = async {
            let answer = self.get(&self.child(name)?, GetOptions::default()).await?;
            if let GetResultPayload::File(file, _) = answer.payload {
                return Ok(file);
            }
            let file = scratch_file()?;
            self.receive(answer, &file).await.map(|()| file)
        };
        reading.await.with_context(|| format!("cannot read {name} in {}", self.location))
    }

    /// Copies these bytes of a file to the same place in another.
    pub(crate) async fn download(&self, name: &str, range: Range<u64>, to: &File) -> Result<()> {
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        self.receive(self.get(&self.child(name)?, options).await?, to).await
    }

    async fn receive(&self, answer: GetResult, to: &File) -> Result<()> {
        let (meta, mut left) = (answer.meta.clone(), answer.range.clone());
        let (mut stream, mut backoff) = (answer.into_stream(), self.backoff());
        while !left.is_empty() {
            match stream.try_next().await {
                Ok(bytes) => {
                    let bytes = bytes.context("it ends early")?;
                    to.write_all_at(&bytes, left.start)?;
                    (left.start, backoff) = (left.start + bytes.len() as u64, self.backoff());
                }
                Err(error) => {
                    backoff.after(error).await?;
                    let (range, if_match) = (Some(left.clone().into()), meta.e_tag.clone());
                    let rest = GetOptions { range, if_match, ..GetOptions::default() };
                    stream = self.get(&meta.location, rest).await?.into_stream();
                }
            }
        }
        Ok(())
    }

    async fn get(&self, path: &Path, options: GetOptions) -> Result<GetResult, Error> {
        self.backoff().run(|| self.store.get_opts(path, options.clone())).await
    }

    fn backoff(&self) -> Backoff {
        Backoff::new(self.patience)
    }

    fn child(&self, name: &str) -> Result<Path> {
        Ok(Path::parse(format!("{}/{name}", self.path))?)
    }
}

/// Refuses a URL that has been through a type for paths. That takes one of its slashes, and may put the working directory in front.
pub fn check_location(location: &str) -> Result<()> {
    let is_scheme =
        |name: &str| name.strip_suffix(':').is_some_and(|it| SCHEMES.contains(&&*it.to_lowercase()));
    anyhow::ensure!(
        location.contains("://") || !location.split('/').any(is_scheme),
        "{location} would be a folder on this machine, and looks like a URL that has lost a slash. Pass s3://bucket/prefix \
         as a string, and not as a `Path`. If you do mean that folder, rename it"
    );
    Ok(())
}

/// It is deleted when it is closed.
pub(crate) fn scratch_file() -> Result<File> {
    tempfile::tempfile().context("cannot create a temporary file; set TMPDIR to a folder that can be written")
}

/// An absolute path without `..`, whose end need not exist.
fn resolve(location: &str) -> Result<PathBuf> {
    let path = std::path::absolute(location)?;
    let resolved =
        path.ancestors().find_map(|it| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?)));
    Ok(resolved.unwrap_or(path))
}
