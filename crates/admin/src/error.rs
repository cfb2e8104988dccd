//! Why an operation was not carried out, or not to its end.

use std::sync::Arc;

use embedps_net::TwoClusters;
use embedps_protocol::{Address, Refusal, ShardId, WorkerMap};

pub(crate) const AGAIN: &str = "run `embedps recover` again";

/// Why an operation was not carried out, or not to its end.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot talk to {node}: {source}")]
    Link { node: Address, source: embedps_net::Error },
    #[error("no node answers ({0}); check the address, and that `embedps serve` runs there")]
    Unreachable(String),
    #[error(
        "{0} belongs to no cluster. If the cluster is new, run `embedps init`. If not, its disk is empty or \
         damaged: read its log, and name another node"
    )]
    Uninitialized(Address),
    #[error(
        "{0}, or a node in its --join, already belongs to a cluster, so nothing was changed; `embedps status` shows it"
    )]
    AlreadyInitialized(Address),
    #[error("{0}")]
    TwoClusters(#[from] TwoClusters),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("{0}")]
    Invalid(String),
    #[error("shard {shard} has given the snapshot up ({why}); mend that and take another")]
    CutLost { shard: ShardId, why: String },
    /// With a map that shows it.
    #[error("shard {shard} has meanwhile been split; try again")]
    Split { shard: ShardId, map: Arc<WorkerMap> },
    #[error("gave up waiting for {what}: {why}")]
    TimedOut { what: &'static str, why: String },
    #[error("gave up waiting for {what}: shard {shard} does not serve ({why})")]
    Unserved { what: &'static str, shard: ShardId, why: String },
}
