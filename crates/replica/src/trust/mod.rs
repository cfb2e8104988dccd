//! When a replica may believe its own disk and log, so that no shard serves an older state than it has confirmed.
//!
//! One old disk is found out by the others of its group ([`recovery`], [`regrowth`]), and a whole group's by the catalog.
//! Leaders report a claim with each announcement, and the catalog keeps one for each shard in its own log
//! ([`crate::catalog::Records`]). A replica that has restarted asks for it, and serves nothing until it holds it ([`Probation`]).
//! A leader is told it with each answer, so a shard that had to start without the catalog is checked later.
//! Where the catalog itself may be a former one, its nodes give the present one time to speak ([`Arrival`]).

mod arrival;
mod early_commit;
mod probation;
mod recovery;
mod regrowth;

pub(crate) use self::arrival::Arrival;
pub(crate) use self::early_commit::{Accepted, EarlyCommit};
pub(crate) use self::probation::Probation;
pub(crate) use self::recovery::{Own, Recovery};
pub(crate) use self::regrowth::is_bare_majority;
