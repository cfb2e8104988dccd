//! What nodes and clients say to each other, what a node says to its disk, and the words they say it in.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod access;
mod activity;
mod ancestry;
pub mod codec;
mod crowd;
mod demand;
pub mod disk;
pub mod disk_need;
mod entry;
mod former_nodes;
mod history;
mod keyed_edit;
pub mod layout;
mod level;
mod level_gates;
mod loads;
mod map;
mod map_encoding;
mod membership;
mod names;
mod node_info;
mod order;
mod parking;
pub mod peer;
mod position;
mod price;
mod quota;
mod ranges;
mod replica_sets;
mod report;
mod request;
mod room;
mod routing;
mod settings;
mod snapshot;
pub mod spare;
mod split;
mod time;
mod tombstones;
mod trouble;
mod vacancies;
mod worker_map;
mod writer;
mod zones;

pub use access::{Access, Admission, Prefix, Role, Team, copies};
pub use activity::{Activity, Event, HotId, Load, Tail};
pub use ancestry::{Ancestry, CutOrigin};
pub use crowd::CROWD_CLIENTS;
pub use demand::{ClientLoad, ClientName, Demand};
pub use entry::{Command, Entry, PushTag, Refusal, SessionId};
pub use former_nodes::FormerNodes;
pub use history::{
    Claim, ClaimKeys, History, HistoryAge, HistoryId, Holder, Lineage, Loss, Progress, SignedClaim, Verdict,
};
pub use keyed_edit::KeyedEdit;
pub use level::{FolderLevels, Level, LevelOffer, Levels};
pub use loads::TableLoad;
pub use map::{Change, ClusterMap, MapDelta, MapUpdate};
pub use membership::{Member, Membership, Placement};
pub use names::{Address, ClusterId, Identity, ReplicaId, ShardId};
pub use node_info::{FailureDomain, NodeInfo, NodeState};
pub use order::{Fill, FillContent, FoundShards, Order, OrderStep, Source, TURN_LEASE};
pub use parking::{Ruling, Rulings};
pub use position::{Position, Reign};
pub use price::{Contents, Price};
pub use quota::{MAX_TABLES, Reserved};
pub use ranges::{Epoch, HashRange, Ownership, Ranges, Tenure, UnsoundRanges};
pub use report::{
    Counters, DiskSize, Doubt, Gauges, Impasse, NodeReport, Phase, Relic, ReplicaReport, SetAside,
};
pub use request::{Answer, ClaimFate, Claims, Decline, LARGE_PADDING, LeaderHint, Op, Request, Response};
pub use room::{Shortfall, export_limit_bytes, load_limit_bytes, max_push_bytes, row_limit_bytes};
pub use routing::{Routing, routing_hash};
pub use settings::{Durability, Settings};
pub use snapshot::{CutFate, CutStep, LEDGER_INFIX, LEDGER_SPEC, RestoreStep};
pub use split::{Bequest, Serial, SplitChange, SplitStep, Splitting, Tenancy};
pub use time::Time;
pub use tombstones::Tombstones;
pub use trouble::Trouble;
pub use worker_map::{KnownMap, Location, WorkerMap, WorkerMapUpdate};
pub use writer::{
    Batch, WriterIds, WriterOp, WriterPage, WriterState, WriterTag, check_writer_name, fingerprint,
};

/// The version of the handshake, which negotiates all else. Two sides that differ in it refuse each other.
pub const WIRE_VERSION: u32 = 9;

/// No read is further than this behind the acknowledged pushes.
pub const MAX_STALENESS: std::time::Duration = std::time::Duration::from_millis(200);
