//! A shard hands the upper end of its range to a new group, under load. `crates/model` checks the rules.
//!
//! 1. The [catalog](crate::catalog::Splits) reserves the child, and the nodes that it names [found](founding) it.
//! 2. The parent's leader [fills](giving) it through the child's own log, while pushes go on.
//! 3. It *seals* its log: requests wait in line while the child gets the last changes, the sessions and the writers.
//! 4. It logs that it cedes the range. That decides the split, and counts only as the very next entry after the seal.
//! 5. Once a majority know of that, the child logs that it is open, and the catalog records it.
//! 6. Each replica of the parent frees the ceded rows when its node's map shows that.

mod brake;
pub(crate) mod chores;
pub(crate) mod founding;
mod giving;
mod jobs;
mod pace;
mod run;
mod step_sender;

pub(crate) use self::giving::Giving;
pub(crate) use self::step_sender::parent_of_connection;
