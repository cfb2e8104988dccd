//! Everything a node decides, with no IO and no clock.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod config;
pub mod disk;
mod io;
#[allow(dead_code, unused_imports)]
mod placement;

pub use config::{Config, Limits};
pub use io::{ConnectionId, Output, RowJob, RowResult};
