//! The lines on standard error.

use std::io::{self, Write};
use std::sync::{LazyLock, OnceLock};

use embedps_protocol::Address;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::prelude::*;

use crate::log_queue::LogQueue;

static QUEUE: LazyLock<LogQueue> = LazyLock::new(|| {
    LogQueue::start(io::stderr(), |lines| {
        tracing::warn!("{lines} lines of this log were dropped, because nothing read it")
    })
});
static SIGNER: OnceLock<Address> = OnceLock::new();

pub(crate) fn start() {
    LazyLock::force(&QUEUE);
    let level = std::env::var("EMBEDPS_LOG").ok().and_then(|level| level.parse().ok());
    let lines =
        tracing_subscriber::fmt::layer().with_writer(|| Lines).with_target(false).log_internal_errors(false);
    let lines = match std::env::var_os("EMBEDPS_LOG_JSON") {
        Some(_) => lines.json().flatten_event(true).boxed(),
        None => lines.boxed(),
    };
    let logger = tracing_subscriber::registry()
        .with(lines.with_filter(level.unwrap_or(LevelFilter::INFO)))
        .with(embedps_node::EventRing.with_filter(LevelFilter::INFO));
    // A program that embeds this one may have a logger already.
    let _ = logger.try_init();
}

/// Gives the last lines a moment to be written, before the process ends.
pub(crate) fn finish() {
    QUEUE.flush();
}

/// Names the node in each later line, for one that shares its standard error with others.
pub(crate) fn sign_as(node: &Address) {
    SIGNER.get_or_init(|| node.clone());
}

/// Each write is a whole line.
struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (start, rest) = match (SIGNER.get(), line.strip_prefix(b"{")) {
            (None, _) => (String::new(), line),
            (Some(node), None) => (format!("{node} "), line),
            (Some(node), Some(fields)) => {
                (format!(r#"{{"logged_by":{},"#, serde_json::to_string(node)?), fields)
            }
        };
        QUEUE.write([start.as_bytes(), rest].concat());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
