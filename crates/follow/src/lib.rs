//! A table's changes: for a program that keeps a cursor ([`Reader`]), or into a second cluster ([`follow`]).
//!
//! The source knows nothing of its readers, and waits for none. It keeps the IDs of recent changes, and sends the rows that they
//! have now. A reader that has missed some starts over, which is always right and only costs time.

mod budget;
mod copy;
mod follower;
mod leftovers;
mod metrics;
mod paging;
mod reader;
mod record;
mod room;
mod writer;

use std::time::Duration;

use embedps_client::{Client, Config, Outcome};
use embedps_protocol::Refusal;

pub use self::follower::{Options, follow};
pub use self::metrics::Metrics;
pub use self::reader::{Batch, Reader};

/// About the most that is read from all shards of a table at once.
const ROUND_BYTES: u32 = 64 << 20;
/// However many shards there are, each may send this much.
const MIN_PAGE_BYTES: u32 = 64 << 10;
/// How long a follower waits for either cluster before it complains, and tries again.
const PATIENCE: Duration = Duration::from_secs(15);

/// Why a follower has ended, or must try again.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error(
        "this follower is fenced, because another has been started for a table of its own, or an `embedps recover` \
         at --to has made a shard forget this one; start it again only if no other follower runs"
    )]
    Fenced,
    #[error(
        "table {0:?} at --from is a copy of that at --to, which would lose its optimizer's state. If the two are not \
         swapped, drop table {records:?} at --from first",
        records = record::TABLE
    )]
    Swapped(String),
    #[error("{0}")]
    Unfit(String),
    #[error("table {table:?} at --to {flaw}; drop it there, and it is made anew")]
    UnfitCopy { table: String, flaw: &'static str },
    #[error(
        "{0} now leads to another cluster than at this follower's start; if that was made anew, start the follower again"
    )]
    OtherCluster(&'static str),
    #[error(transparent)]
    Client(embedps_client::Error),
    #[error(transparent)]
    Admin(#[from] embedps_admin::Error),
    #[error("a node sent rows that do not fit the request")]
    Malformed(#[from] embedps_table::batch::Malformed),
}

impl From<embedps_client::Error> for Error {
    fn from(error: embedps_client::Error) -> Self {
        if error.is_fenced() { Self::Fenced } else { Self::Client(error) }
    }
}

impl Error {
    /// Whether the destination has refused a push for lack of memory.
    fn is_lack_of_room(&self) -> bool {
        let Self::Client(embedps_client::Error::Push(reports)) = self else { return false };
        let mut outcomes = reports.iter().flat_map(|report| &report.shards);
        outcomes.any(|(_, outcome)| *outcome == Outcome::Refused(Refusal::OutOfMemory))
    }
}

async fn connect(option: &str, config: &Config) -> Result<Client, Error> {
    let connected = Client::connect(config.clone(), PATIENCE).await;
    connected.map_err(|error| Error::Unfit(format!("{option}: {error}")))
}

fn page_bytes(shards: u32) -> u32 {
    (ROUND_BYTES / shards.max(1)).max(MIN_PAGE_BYTES)
}
