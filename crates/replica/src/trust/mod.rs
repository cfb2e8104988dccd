//! What the catalog knows of each shard's progress, and how that keeps a shard from serving an older state.
//!
//! Leaders report a claim with each announcement, and the catalog keeps one for each shard in its own log
//! ([`crate::catalog::Records`]). A replica that has restarted asks for it, and serves nothing until it holds it ([`Probation`]).
//! A leader is told it with each answer, so a shard that had to start without the catalog is checked later.

mod early_commit;
mod probation;

pub(crate) use self::early_commit::{Accepted, EarlyCommit};
pub(crate) use self::probation::Probation;
