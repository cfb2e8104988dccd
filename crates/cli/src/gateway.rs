//! `gateway`: its arguments, whose comments are its `--help`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, value_parser};
use embedps_client::Config;
use embedps_gateway::{Limits, Metrics, Options};
use embedps_protocol::Address;

use crate::options::{Cluster, address, duration};
use crate::output::Outcome;
use crate::service::{serve_metrics, stop_signal};

#[derive(Args)]
pub(crate) struct Gateway {
    /// Where to listen for gRPC
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    listen: Address,
    #[command(flatten)]
    cluster: Cluster,
    /// A PEM file with the gateway's certificate; it is read again when it changes
    #[arg(long, value_name = "FILE", env = "EMBEDPS_TLS_CERT", hide_env_values = true, requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// A PEM file with its private key
    #[arg(long, value_name = "FILE", env = "EMBEDPS_TLS_KEY", hide_env_values = true, requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Let callers without a token read all that the gateway's own token can
    #[arg(long)]
    anonymous: bool,
    /// Listen beyond loopback without TLS
    #[arg(long)]
    insecure: bool,
    /// The most IDs in one call
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u32).range(1..))]
    max_ids: u32,
    /// The most that the rows of one call may take
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = response_bytes)]
    max_response: u32,
    /// How long a call waits for the cluster, unless its deadline comes sooner
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = duration)]
    timeout: Duration,
    /// The most time after which a caller is asked to connect anew, and so finds gateways that have been added
    #[arg(long, value_name = "TIME", default_value = "45s", value_parser = connection_age)]
    max_connection_age: Duration,
    /// Threads that serve calls
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..=1024))]
    threads: u16,
    /// Serve /metrics here
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    http: Option<Address>,
}

pub(crate) fn run(args: Gateway) -> Outcome {
    let options = Options {
        listen: args.listen,
        cluster: Config::new(args.cluster.addresses()?),
        tls: args.tls_cert.zip(args.tls_key),
        anonymous: args.anonymous,
        insecure: args.insecure,
        connection_age: args.max_connection_age,
        limits: Limits { ids: args.max_ids as usize, row_bytes: args.max_response, timeout: args.timeout },
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(args.threads.into())
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(async {
        let (metrics, stop) = (Arc::new(Metrics::default()), stop_signal()?);
        let shown = metrics.clone();
        serve_metrics(args.http, move || shown.text()).await?;
        Ok(embedps_gateway::serve(options, metrics, stop).await?)
    });
    // The lookup of a name may still hang in a thread.
    runtime.shutdown_background();
    outcome
}

fn connection_age(text: &str) -> Result<Duration, &'static str> {
    let bounds = Duration::from_secs(1)..=Duration::from_secs(365 * 86_400);
    duration(text).ok().filter(|age| bounds.contains(age)).ok_or("expected a time from 1s to 365d")
}

fn response_bytes(text: &str) -> Result<u32, &'static str> {
    let size = text.parse().ok().filter(|size| (ByteSize::mib(1)..=ByteSize::gib(1)).contains(size));
    size.map(|size| size.as_u64() as u32).ok_or("expected a size from 1MiB to 1GiB")
}
