//! A folder on this machine or in S3-compatible storage. A file appears in it whole and durable, or not at all.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{ErrorKind, Seek, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::select;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    ClientConfigKey, Error, GetOptions, GetResultPayload, ListResult, ObjectStore, ObjectStoreExt, PutMode,
};

/// The library ends a request to S3 after 30 s, even while its bytes move. So a larger file than this gets longer...
const MAX_QUICK_BYTES: usize = 256 << 10;
/// ...namely this long, which is enough for the files of a snapshot at 1 Mbit/s...
const UPLOAD_TIMEOUT: &str = "2h";
/// ...as long as S3 answers another request this often.
const UPLOAD_CHECK_PERIOD: Duration = Duration::from_secs(15);

pub(crate) struct Folder {
    store: Box<dyn ObjectStore>,
    /// The same with more patience, for large files on their way to S3.
    uploads: Option<AmazonS3>,
    path: Path,
    /// The same, if it is on this machine.
    local: Option<PathBuf>,
    /// As the user gave it.
    pub(crate) location: String,
}

impl Folder {
    /// S3 is set up by the usual `AWS_*` variables.
    pub(crate) fn open(location: &str) -> Result<Self> {
        let (mut local, mut uploads) = (None, None);
        let (store, path): (Box<dyn ObjectStore>, _) = if let Some(rest) = location.strip_prefix("s3://") {
            // It fails only if another part of the program has chosen already.
            #[allow(deprecated, reason = "the other provider takes minutes to compile")]
            let _ = rustls::crypto::ring::default_provider().install_default();
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            // An endpoint is plain HTTP only if the user has named one that is.
            let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_allow_http(true);
            if std::env::var_os("AWS_TIMEOUT").is_none() {
                let timeout = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
                uploads = Some(builder.clone().with_config(timeout, UPLOAD_TIMEOUT).build()?);
            }
            (Box::new(builder.build()?), Path::parse(prefix)?)
        } else {
            anyhow::ensure!(!location.contains("://"), "{location} is neither a path nor s3://bucket/prefix");
            (
                Box::new(LocalFileSystem::new().with_fsync(true)),
                Path::from_absolute_path(local.insert(resolve(location)?))?,
            )
        };
        Ok(Self { store, uploads, path, local, location: location.into() })
    }

    /// The folder and the name, if the location is in fact a file.
    pub(crate) async fn split_file(&mut self) -> Option<(String, u64)> {
        let bytes = self.store.head(&self.path).await.ok()?.size;
        let name = self.path.filename()?.to_owned();
        self.path = self.path.parent().unwrap_or_default();
        self.location = self.location.strip_suffix(&name).unwrap_or(&self.location).into();
        Some((name, bytes))
    }

    /// The names and sizes of the files directly in it.
    pub(crate) async fn list(&self) -> Result<BTreeMap<String, u64>> {
        let files = self.listing().await?.objects.into_iter();
        // Some tools mark a folder in S3 by an empty object of its name.
        let files = files.filter(|file| file.location != self.path);
        Ok(files.filter_map(|file| Some((file.location.filename()?.to_owned(), file.size))).collect())
    }

    pub(crate) async fn subfolders(&self) -> Result<Vec<String>> {
        let folders = self.listing().await?.common_prefixes;
        Ok(folders.iter().filter_map(Path::filename).map(String::from).collect())
    }

    async fn listing(&self) -> Result<ListResult> {
        let listing = self.store.list_with_delimiter(Some(&self.path)).await;
        listing.with_context(|| format!("cannot list {}", self.location))
    }

    pub(crate) async fn has(&self, name: &str) -> Result<bool> {
        match self.store.head(&self.child(name)?).await {
            Ok(_) => Ok(true),
            Err(Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot look for {name} in {}", self.location)),
        }
    }

    /// Writes a file, unless there is one of that name. Of two that try at once, one has its way.
    pub(crate) async fn create(&self, name: &str, bytes: Bytes) -> Result<()> {
        let (path, mode) = (self.child(name)?, PutMode::Create.into());
        let written = match self.uploads.as_ref().filter(|_| bytes.len() > MAX_QUICK_BYTES) {
            Some(uploads) => {
                select(uploads.put_opts(&path, bytes.into(), mode), Box::pin(self.silence(&path)))
                    .await
                    .factor_first()
                    .0
            }
            None => self.store.put_opts(&path, bytes.into(), mode).await,
        };
        match written {
            Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot write {name} in {}", self.location)),
        }
    }

    /// Ends once the storage no longer answers.
    async fn silence<T>(&self, path: &Path) -> Result<T, Error> {
        loop {
            tokio::time::sleep(UPLOAD_CHECK_PERIOD).await;
            if let Err(error @ Error::Generic { .. }) = self.store.head(path).await {
                return Err(error);
            }
        }
    }

    /// Renames a file, unless somebody else has done so.
    pub(crate) async fn rename(&self, from: &str, to: &str) -> Result<()> {
        match self.store.rename(&self.child(from)?, &self.child(to)?).await {
            Err(Error::NotFound { .. }) if self.has(to).await? => Ok(()),
            other => other.with_context(|| format!("cannot rename {from} to {to} in {}", self.location)),
        }
    }

    /// Deletes a file, unless somebody else has done so.
    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        match self.store.delete(&self.child(name)?).await {
            Err(Error::NotFound { .. }) => Ok(()),
            other => other.with_context(|| format!("cannot delete {name} in {}", self.location)),
        }
    }

    /// Deletes the files with such names, and those that an interrupted write has left under such a name.
    pub(crate) async fn delete_all(&self, is_doomed: impl Fn(&str) -> bool) -> Result<()> {
        let failed = |name: &str| format!("cannot delete {name} in {}", self.location);
        for name in self.list().await?.keys().filter(|name| is_doomed(name)) {
            self.delete(name).await?;
        }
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

    /// A remote file is downloaded to a temporary one, since it may be larger than the memory.
    pub(crate) async fn read(&self, name: &str) -> Result<File> {
        self.open_or_download(name).await.with_context(|| format!("cannot read {name} in {}", self.location))
    }

    async fn open_or_download(&self, name: &str) -> Result<File> {
        let path = self.child(name)?;
        let answer = self.store.get(&path).await?;
        let (version, size) = (answer.meta.e_tag.clone(), answer.meta.size);
        let mut stream = match answer.payload {
            GetResultPayload::File(file, _) => return Ok(file),
            GetResultPayload::Stream(stream) => stream,
        };
        let (mut file, mut has_moved) = (tempfile::tempfile()?, false);
        while file.stream_position()? < size {
            match stream.try_next().await {
                Ok(bytes) => {
                    file.write_all(&bytes.context("it ends early")?)?;
                    has_moved = true;
                }
                // The library gives up after three minutes, even while the bytes move.
                Err(_) if std::mem::take(&mut has_moved) => {
                    let range = Some((file.stream_position()?..size).into());
                    let rest = GetOptions { range, if_match: version.clone(), ..GetOptions::default() };
                    stream = self.store.get_opts(&path, rest).await?.into_stream();
                }
                Err(error) => return Err(error.into()),
            }
        }
        file.rewind()?;
        Ok(file)
    }

    fn child(&self, name: &str) -> Result<Path> {
        Ok(Path::parse(format!("{}/{name}", self.path))?)
    }
}

/// An absolute path without `..`, whose end need not exist.
fn resolve(location: &str) -> Result<PathBuf> {
    let path = std::path::absolute(location)?;
    let resolved =
        path.ancestors().find_map(|it| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?)));
    Ok(resolved.unwrap_or(path))
}
