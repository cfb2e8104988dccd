//! What an operator does to a cluster.
//!
//! `status`, `verify` and `recover` ask every node instead of the catalog, so they work when it is down.
//! The judgements, [`Status::assemble`] and [`RecoveryPlan::draw`], are pure functions of what the nodes
//! report, and a [`Recovery`] does no IO of its own. So the simulator tests the very code that an operator relies on.

mod ask;
mod caller;
mod catalog;
mod choice;
mod demand;
mod disk_room;
mod feed;
mod group;
mod histories;
mod init;
mod io;
mod lately;
mod level;
mod lines;
mod old_disks;
mod orders;
mod outliers;
mod ownership;
mod pages;
mod parked;
mod placement;
mod plan;
mod plan_text;
mod problems;
mod purge;
mod reboot;
mod recover;
mod refill;
mod regrowth;
mod releases;
mod remains;
mod restart;
mod restore;
mod review;
mod rewound;
mod room;
mod scan;
mod shards;
mod snapshot_cuts;
mod split;
mod status;
mod survey;
mod text;
mod turns;
mod upgrade;
mod usage;
mod verify;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_net::{Credentials, TwoClusters};
use embedps_protocol::{Address, ClusterId, NodeReport, Refusal, ShardId, WorkerMap};

pub use ask::{Question, Reply};
pub use choice::Fork;
pub use demand::{ClientStatus, SetStatus};
pub use embedps_protocol::Source;
pub use feed::{Feed, FeedPage, FeedRequest};
pub use histories::Histories;
pub use io::Io;
pub use lately::{EventStatus, HotIdStatus};
pub use lines::{Line, Lines};
pub use old_disks::OldDisks;
pub use outliers::Times;
pub use pages::{DroppedTables, PageRun, Pages};
pub use parked::ParkedTable;
pub use plan::{Force, RecoveryOptions, RecoveryPlan};
pub use purge::{Purge, PurgeOptions, SetAsideStatus};
pub use recover::Recovery;
pub use refill::Backup;
pub use remains::{Offer, Remains, SNAPSHOT};
pub use restart::Restart;
pub use restore::{Purpose, RENEWAL_PERIOD, Staged};
pub use review::Review;
pub use room::{Import, flight_bytes};
pub use scan::{CutLease, Scan};
pub use shards::{Owner, ask_every_shard};
pub use snapshot_cuts::{SnapshotCut, SnapshotCuts};
pub use split::{ChildStatus, SplitStatus};
pub use status::{GroupStatus, NodeStatus, ReplicaStatus, Status, TableStatus};
use survey::Silences;
pub use survey::Survey;
pub use text::{parked_text, tables_text};
pub use upgrade::{Upgrade, UpgradeNode};
pub use verify::{Verdict, Verification};

/// What each node that answered said about itself, at about one moment.
pub type Reports = BTreeMap<Address, NodeReport>;

/// How many shards are asked at once. Each request takes a connection.
pub const PARALLEL_REQUESTS: usize = 64;

/// However short a caller's patience is, a request has this long, so that a cluster that is well has time to answer.
pub const MIN_PATIENCE: Duration = Duration::from_secs(1);

/// The wait before something is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// An operator's handle to a cluster. It connects when it has something to ask.
pub struct Admin {
    seeds: Vec<Address>,
    links: ask::Links,
}

impl Admin {
    /// `addresses` are any of the cluster's nodes.
    pub fn new(addresses: Vec<Address>, credentials: Credentials) -> Self {
        Self { seeds: addresses, links: ask::Links::new(credentials) }
    }

    /// Its token sees only the tables under this.
    pub fn prefix(&self) -> Option<embedps_protocol::Prefix> {
        self.links.credentials.prefix()
    }

    /// Fails if one of the addresses now leads to another cluster than this one.
    pub async fn check_cluster(&self, cluster: ClusterId) -> Result<(), TwoClusters> {
        TwoClusters::check(cluster, &self.links.meet(&self.seeds).await)
    }
}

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
}

/// Passes on each line of progress that differs from the one before.
fn without_repeats(mut progress: impl FnMut(&str)) -> impl FnMut(&str) {
    let mut last = String::new();
    move |line| {
        if line != last {
            progress(line);
            line.clone_into(&mut last);
        }
    }
}
