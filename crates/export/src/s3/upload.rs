//! Uploads a file in parts, since S3 takes at most 5 GiB in one request, and the file may not fit into memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{Error, PutPayload};
use tokio::task::spawn_blocking;

use super::Backoff;

/// Unless that would make more than S3 allows.
pub(crate) const PART_BYTES: u64 = 16 << 20;
const MAX_PARTS: u64 = 10_000;
const PARALLEL_PARTS: usize = 8;

/// Returns `false` if a file of that name may have been there, perhaps by its own earlier try.
pub(crate) async fn upload_in_parts(
    s3: &AmazonS3,
    path: &Path,
    file: File,
    patience: Duration,
) -> Result<bool> {
    let (file_bytes, file, backoff) = (file.metadata()?.len(), Arc::new(file), || Backoff::new(patience));
    let part_bytes = PART_BYTES.max(file_bytes.div_ceil(MAX_PARTS));
    let upload = backoff().run(|| s3.create_multipart(path)).await?;
    let uploading = async {
        let parts = stream::iter(0..file_bytes.div_ceil(part_bytes)).map(async |nth| {
            let (file, start) = (file.clone(), nth * part_bytes);
            let mut bytes = vec![0; part_bytes.min(file_bytes - start) as usize];
            let read = move || file.read_exact_at(&mut bytes, start).map(|()| bytes);
            let bytes = PutPayload::from(spawn_blocking(read).await??);
            anyhow::Ok(backoff().run(|| s3.put_part(path, &upload, nth as usize, bytes.clone())).await?)
        });
        let parts: Vec<_> = parts.buffered(PARALLEL_PARTS).try_collect().await?;
        match backoff().run(|| s3.complete_multipart(path, &upload, parts.clone())).await {
            // An upload that has been completed is no longer found.
            Err(Error::Precondition { .. } | Error::NotModified { .. } | Error::NotFound { .. }) => Ok(false),
            other => anyhow::Ok(other.map(|_| true)?),
        }
    };
    let uploaded = uploading.await;
    if !matches!(uploaded, Ok(true)) {
        // S3 keeps the parts, and charges for them, until then.
        let _ = s3.abort_multipart(path, &upload).await;
    }
    uploaded
}
