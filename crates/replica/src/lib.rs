//! Everything that a server decides, with no IO and no clock.
//!
//! A [`Node`] takes requests, frames and completions, each with the time, and returns [`Output`]s. Real
//! sockets and files drive it in `embedps-node`, and a seeded model of them in `embedps-sim`.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod asker;
mod buffers;
mod catalog;
mod config;
mod consensus;
mod context;
mod directories;
mod elections;
mod erasure;
mod given_up;
mod grants;
mod group;
mod io;
mod leader;
mod ledger;
mod link;
mod machine;
mod memory;
mod node;
mod nonce;
mod push;
mod read;
mod reserve;
mod split;
mod stage;
mod storage;
#[cfg(test)]
mod testing;
mod transfer;
mod trust;
mod view;
mod worker;

pub use asker::ConnectionId;
pub use config::{Config, Limits};
pub use context::check_levels;
pub use embedps_protocol::disk;
pub use io::{Output, RowJob, RowResult, SplitJob};
pub use link::{CpuLoad, CpuTimes};
pub use machine::lineage_in;
pub use node::Node;
pub use push::screening::Screened;
pub use push::{MIN_UPLOAD_BYTES_PER_S, RETRY_PATIENCE};
pub use read::{
    LineLimits, MeasuredPull, Notice, PermittedPull, Prospects, PullLine, Puller, QueueOutcome, ReadPermit,
    TURN_COST_BYTES, Undelivered,
};
pub use worker::{BegunJob, RowWorker};
