//! Levels, by which a cluster is upgraded while it runs.
//!
//! A level fixes the messages between nodes, the records and checkpoints, and what each entry does. A program speaks several
//! adjacent ones, and sends and writes only the one that is *active* in its cluster. So until `embedps upgrade finalize` raises
//! that, the release before can take any node's place. A program also reads what all earlier levels have stored.
//!
//! The workers' protocol has versions of its own, so that a new level stops no worker.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A level, or a version of the workers' protocol. They count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u16);

/// Those that a program speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Levels {
    pub oldest: Level,
    pub newest: Level,
}

/// What one side says of its levels, in a handshake or a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelOffer {
    /// Those of its program.
    pub speaks: Levels,
    /// From a node of a cluster.
    pub active: Option<Level>,
}

/// What a data folder says of its levels. Neither ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderLevels {
    /// The folder may hold data of this level, so an older program must not open it. It is synced before any is written.
    pub floor: Level,
    /// The highest that the node has seen to be active. It is at most the floor.
    pub active: Level,
}

impl Level {
    /// That of release 0.3.0, and of all data that names none.
    pub const FIRST: Self = Self(1);
    /// That of release 0.4.0.
    pub const SECOND: Self = Self(2);
    /// That of release 0.5.0.
    pub const THIRD: Self = Self(3);
    /// That of the release after 0.5.0.
    pub const FOURTH: Self = Self(4);
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl Levels {
    /// The levels of this program.
    pub const OURS: Self = Self::new(1, 4);
    /// Its versions of the workers' protocol: the [`crate::WorkerMap`], and the requests that do not [follow the level](crate::Op::follows_level).
    pub const OF_WORKERS: Self = Self::new(1, 1);

    /// Both are included.
    pub const fn new(oldest: u16, newest: u16) -> Self {
        Self { oldest: Level(oldest), newest: Level(newest) }
    }

    /// Whether it is one of them.
    pub fn contains(self, level: Level) -> bool {
        (self.oldest..=self.newest).contains(&level)
    }

    /// The newest that both have.
    pub fn common(self, other: Self) -> Option<Level> {
        Some(self.newest.min(other.newest)).filter(|level| self.contains(*level) && other.contains(*level))
    }
}

impl LevelOffer {
    /// From a client or a command.
    pub const OURS: Self = Self { speaks: Levels::OURS, active: None };

    /// The level in which the two can talk. Once either has seen a level active, no lower one will do.
    pub fn agree(self, other: Self) -> Option<Level> {
        let level = self.active.max(other.active).or(self.speaks.common(other.speaks))?;
        (self.speaks.contains(level) && other.speaks.contains(level)).then_some(level)
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { oldest.fmt(f) } else { write!(f, "{oldest} to {newest}") }
    }
}

impl fmt::Display for LevelOffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "speaks level {}", self.speaks)?;
        self.active.iter().try_for_each(|active| write!(f, " and is at level {active}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_sides_talk_in_the_highest_active_level_or_not_at_all() {
        let offer = |(oldest, newest, active): (_, _, Option<_>)| LevelOffer {
            speaks: Levels::new(oldest, newest),
            active: active.map(Level),
        };
        for (a, b, agreed) in [
            ((1, 1, Some(1)), (1, 2, Some(1)), Some(1)),
            ((1, 2, Some(1)), (1, 2, Some(1)), Some(1)),
            ((1, 2, Some(1)), (2, 3, Some(2)), Some(2)),
            ((1, 1, Some(1)), (1, 2, Some(2)), None),
            ((2, 3, None), (1, 2, Some(1)), None),
            ((1, 2, None), (2, 3, None), Some(2)),
            ((1, 1, None), (2, 3, None), None),
        ] {
            assert_eq!([offer(a).agree(offer(b)), offer(b).agree(offer(a))], [agreed.map(Level); 2]);
        }
    }
}
