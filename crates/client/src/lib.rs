//! The client of an embedps cluster.
//!
//! A call takes three steps. A *plan* ([`PullPlan`], [`PushPlan`]) does the work that grows with the batch,
//! on the caller's thread. The [`Core`] decides what to send where and when; it does no IO, so the simulator
//! runs it as it is. [`Client`] moves the core's messages over sockets, and is what programs use.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod core;
mod error;
mod limits;
mod patience;
mod plan;
mod report;
#[allow(clippy::disallowed_methods)]
mod socket;

pub use self::core::{
    CallId, Core, LogIndexes, Output, Pace, Positions, Skip, SlowCall, Stats, TableCall, WriterCall,
    check_definition, is_recovered_between, resolve,
};
pub use embedps_net::Sources;
pub use error::{Error, Outage, abridge};
pub use limits::Limits;
pub use patience::{Patience, Wait};
pub use plan::{Edit, GradientMatrix, Gradients, Keys, Layout, Lent, PullPlan, Pulled, PushPlan, Rows};
pub use report::{Outcome, PushReport};
pub use socket::{Ack, Caller, Client, Config, Home, Losses, Prefetch, RowMatrix, Subject, catch_panic};

/// For what a step looks up several times for each shard, with cold caches. Its order is the same in every run.
type QuickMap<K, V> = indexmap::IndexMap<K, V, rustc_hash::FxBuildHasher>;
