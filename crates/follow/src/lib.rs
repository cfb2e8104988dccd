//! A table's changes: for a program that keeps a cursor ([`Reader`]), or into a second cluster ([`follow`]).
//!
//! The source knows nothing of its readers, and waits for none. It keeps the IDs of recent changes, and sends the rows that they
//! have now. A reader that has missed some starts over, which is always right and only costs time.

mod budget;
mod copy;
mod drafts;
mod ends;
mod error;
mod follower;
mod leftovers;
mod metrics;
mod orders;
mod orphans;
mod paging;
mod pool;
mod reader;
mod record;
mod resume;
mod room;
mod writer;

pub use self::ends::Options;
pub use self::error::Error;
pub use self::follower::follow;
pub use self::metrics::Metrics;
pub use self::reader::{Batch, Reader};

/// How long a follower waits for either cluster before it complains, and tries again.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(15);
