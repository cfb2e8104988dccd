//! `follow`: its arguments, whose comments are its `--help`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use embedps_client::{Config, Sources};
use embedps_follow::{Metrics, Options};
use embedps_protocol::{Address, Prefix};
use embedps_table::{Storage, Wire};

use crate::options::{AddressList, address, address_list, duration};
use crate::output::Outcome;
use crate::service::{serve_metrics, stop_signal};

#[derive(Args)]
pub(crate) struct Follow {
    /// The tables to follow [default: all, and those that are created later]
    #[arg(value_name = "TABLE")]
    tables: Vec<String>,
    /// Follow the tables whose names begin with this, and those that are created later
    #[arg(long, conflicts_with = "tables")]
    prefix: Option<Prefix>,
    /// Any nodes of the cluster that is trained, separated by commas
    #[arg(long, required = true, value_name = "HOST:PORT", value_parser = address_list)]
    from: Vec<AddressList>,
    /// Any nodes of the cluster that gets the rows
    #[arg(long, required = true, value_name = "HOST:PORT", value_parser = address_list)]
    to: Vec<AddressList>,
    /// Replace the rows of this table at --to, though it is no follower's copy; repeat it for several
    #[arg(long, value_name = "TABLE")]
    overwrite: Vec<String>,
    /// The version of such a table, if it has been a copy before; the follower's error names it
    #[arg(long = "overwrite-version", value_name = "N", requires = "overwrite")]
    overwrite_versions: Vec<u64>,
    /// A file with a token for --from; a read token is enough [default: $EMBEDPS_TOKEN]
    #[arg(long, value_name = "FILE")]
    from_token_file: Option<PathBuf>,
    /// A file with a token for --to; a train token is enough [default: $EMBEDPS_TOKEN]
    #[arg(long, value_name = "FILE")]
    to_token_file: Option<PathBuf>,
    /// How the rows travel from --from: float32, bfloat16 or int8
    #[arg(long, default_value_t)]
    wire: Wire,
    /// How the tables at --to hold their rows: float32 or float16 [default: as at --from]
    #[arg(long)]
    storage: Option<Storage>,
    /// How often to ask for changes; a row is sent once for all its pushes in between
    #[arg(long, value_name = "TIME", default_value = "500ms", value_parser = interval)]
    interval: Duration,
    /// Serve /metrics here, the lag among them
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    http: Option<Address>,
}

pub(crate) async fn run(args: Follow) -> Outcome {
    let Follow {
        tables,
        prefix,
        from,
        to,
        overwrite,
        overwrite_versions,
        from_token_file,
        to_token_file,
        wire,
        storage,
        interval,
        http,
    } = args;
    let (from, to) = (config(from.concat(), from_token_file), config(to.concat(), to_token_file));
    let (metrics, stop) = (Metrics::default(), stop_signal()?);
    let shown = metrics.clone();
    serve_metrics(http, move || shown.text()).await?;
    let options =
        Options { from, to, tables, prefix, overwrite, overwrite_versions, interval, wire, storage };
    // It may be ended at any moment, so there is nothing to finish.
    tokio::select! {
        Err(error) = embedps_follow::follow(options, &metrics) => Err(error.into()),
        () = stop => Ok(()),
    }
}

fn config(addresses: Vec<Address>, token_file: Option<PathBuf>) -> Config {
    let mut config = Config::new(addresses);
    if token_file.is_some() {
        config.credentials = Sources { token: None, token_file, ..config.credentials };
    }
    config
}

fn interval(text: &str) -> Result<Duration, &'static str> {
    Some(duration(text)?).filter(|it| *it >= Duration::from_millis(10)).ok_or("it must be at least 10ms")
}
