//! Moving a whole shard, to a checkpoint or to another replica, while pushes go on.

pub(crate) mod deadlines;
pub(crate) mod pace;
