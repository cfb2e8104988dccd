//! What a replica asks a group's voters before it erases files.

use embedps_protocol::{Position, ShardId};

#[derive(Clone, Copy)]
pub(super) struct Question {
    pub(super) shard: ShardId,
    pub(super) entry: Position,
    /// Members that lack this one too halt.
    pub(super) claim: Option<Position>,
}

impl Question {
    /// It names no entry. In memory mode only a voter whose last checkpoint has succeeded answers it.
    pub(super) fn of_life(shard: ShardId) -> Self {
        Self { shard, entry: Position::default(), claim: None }
    }
}
