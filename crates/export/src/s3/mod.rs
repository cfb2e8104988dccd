//! S3-compatible storage. [`transport`] decides how long a request may wait and which errors are transient, and [`retry`] repeats those.

mod retry;
mod transport;
mod upload;

use std::time::Duration;

use anyhow::{Context, Result};
use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder};

pub(crate) use self::retry::{Backoff, may_pass, missing_copy};
use self::transport::Connector;
pub(crate) use self::upload::{PART_BYTES, upload_in_parts};

/// How long a request may move no byte. Amazon's client for Python waits as long.
const IDLE_TIME: Duration = Duration::from_secs(60);

/// It is set up by the usual `AWS_*` variables.
pub(crate) fn open(bucket: &str) -> Result<AmazonS3> {
    // It fails only if another part of the program has chosen already.
    #[allow(deprecated, reason = "the other provider takes minutes to compile")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let idle_time = std::env::var("AWS_TIMEOUT").map_or(Ok(IDLE_TIME), |it| humantime::parse_duration(&it));
    let idle_time = idle_time.context("AWS_TIMEOUT must be a time such as 90s")?;
    // An endpoint is plain HTTP only if the user has named one that is.
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_allow_http(true);
    let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    Ok(builder.with_retry(no_retries).with_http_connector(Connector { idle_time }).build()?)
}
