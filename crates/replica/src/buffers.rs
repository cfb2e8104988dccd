//! Bounds on large entries that a node did not let in itself: those that it reads back, and those that leaders send it.
//!
//! An entry is never split, so each replica must be able to take one of any size. If all could at once, a node with many
//! would have no bound. Both sums are taken anew at each tick, and only grow in between.

use std::collections::VecDeque;

use embedps_protocol::codec::MAX_MESSAGE_BYTES;
use embedps_protocol::{ShardId, Time};

use crate::Limits;
use crate::reserve::Reserve;

/// The memory for requests and entries that are too large for one replica's share.
pub(crate) struct Buffers {
    pub(crate) pull_reserve: Reserve,
    pub(crate) push_reserve: Reserve,
    pub(crate) large_appends: LargeAppends,
    pub(crate) read_backs: ReadBacks,
}

impl Buffers {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            pull_reserve: Reserve::new(limits.reserve_bytes),
            push_reserve: Reserve::new(limits.reserve_bytes),
            large_appends: LargeAppends::default(),
            read_backs: ReadBacks::default(),
        }
    }
}

/// What followers hold in appends that are larger than their whole backlog.
#[derive(Default)]
pub(crate) struct LargeAppends {
    pub(crate) held_bytes: usize,
}

impl LargeAppends {
    /// There is room for all that two leaders can have under way, and for one append of any size.
    pub(crate) fn take(&mut self, limits: &Limits, bytes: usize) -> bool {
        let fits = self.held_bytes == 0 || self.held_bytes + bytes <= limits.reserve_bytes.saturating_mul(2);
        self.held_bytes += if fits { bytes } else { 0 };
        fits
    }
}

/// The line in which replicas wait to read entries back from the disk.
#[derive(Default)]
pub(crate) struct ReadBacks {
    reads: usize,
    held_bytes: usize,
    waiting: VecDeque<ShardId>,
    /// It has just left the line.
    turn: Option<ShardId>,
    /// When the line last moved, or was empty.
    moved: Time,
}

impl ReadBacks {
    /// Says whether the replica may read now. If not, it has a place in line.
    pub(crate) fn begin(&mut self, limits: &Limits, shard: ShardId) -> bool {
        let may_read = self.has_room(limits) && (self.turn.take() == Some(shard) || self.waiting.is_empty());
        if may_read {
            self.reads += 1;
        } else if !self.waiting.contains(&shard) {
            self.waiting.push_back(shard);
        }
        may_read
    }

    pub(crate) fn finish(&mut self, bytes: usize) {
        (self.reads, self.held_bytes) = (self.reads.saturating_sub(1), self.held_bytes + bytes);
    }

    /// The replica that may ask again.
    pub(crate) fn call_next(&mut self, now: Time, limits: &Limits) -> Option<ShardId> {
        let has_room = self.has_room(limits);
        self.turn = self.waiting.pop_front_if(|_| has_room);
        if self.turn.is_some() || self.waiting.is_empty() {
            self.moved = now;
        }
        self.turn
    }

    /// Whether what is held should be let go. It may be for a replica that takes none of it, and can be read again.
    pub(crate) fn is_stuck(&self, now: Time, limits: &Limits) -> bool {
        !self.waiting.is_empty() && now - self.moved > limits.election_timeout()
    }

    pub(crate) fn tick(&mut self, reads: usize, held_bytes: usize) {
        (self.reads, self.held_bytes) = (reads, held_bytes);
    }

    /// The size of a read is known only afterwards. Two at a time keep the disk's reader busy.
    fn has_room(&self, limits: &Limits) -> bool {
        let read_bytes = limits.reserve_bytes.div_ceil(2).min(MAX_MESSAGE_BYTES);
        self.held_bytes + self.reads * read_bytes < limits.reserve_bytes.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_read_in_turn_and_only_while_little_is_held() {
        let (mut line, limits) = (ReadBacks::default(), Limits { reserve_bytes: 100, ..Limits::default() });
        let now = Time::default();
        assert_eq!([0, 1, 2, 3].map(|shard| line.begin(&limits, ShardId(shard))), [true, true, false, false]);
        line.finish(70);
        assert_eq!(line.call_next(now, &limits), None);
        assert!(line.is_stuck(now + 2 * limits.election_timeout(), &limits));
        line.tick(1, 0);
        assert!(!line.begin(&limits, ShardId(0)), "it has had its turn");
        assert_eq!(line.call_next(now, &limits), Some(ShardId(2)));
        assert!(line.begin(&limits, ShardId(2)));
    }

    #[test]
    fn an_append_of_any_size_is_taken_by_itself() {
        let (mut large, limits) =
            (LargeAppends::default(), Limits { reserve_bytes: 100, ..Limits::default() });
        assert_eq!([500, 1].map(|bytes| large.take(&limits, bytes)), [true, false]);
        large.held_bytes = 0;
        assert_eq!([100, 101, 100].map(|bytes| large.take(&limits, bytes)), [true, false, true]);
    }
}
