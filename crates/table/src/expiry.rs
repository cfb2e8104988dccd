//! When a row expires, with no clock but the log.
//!
//! A shard's *age* is a count of seconds that its leaders raise by one at a time, through the log. A row notes
//! the age at its last push. Each second has its own slice of the hashes to sweep, so a pass over a table needs
//! no state but the age, and no entry takes long.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::TableId;

/// A table is swept this many times in the life of a row. A row may be an eighth late, and the rest is for the seconds, each of
/// which waits for its leader's next tick.
const PASSES_PER_LIFETIME: u32 = 16;
/// Set in [`Sweep::parts`]. The sweeps in logs of formats 5 and 6 lack it, and make half as many passes.
const FULL_SPEED: u8 = 1 << 7;

/// One step of expiry, for all tables that have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// The shard's age from now on.
    pub age_s: u32,
    /// Which part of that second's slice to sweep, from 0.
    pub part: u8,
    /// Into how many parts the slice is cut, in the lower seven bits.
    pub parts: u8,
}

/// How much longer than their tables' lifetimes one sweep lets rows live.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grace {
    /// In every table.
    pub all_s: u32,
    /// On top of that.
    pub more_s: BTreeMap<TableId, u32>,
}

impl Grace {
    pub(crate) fn of(&self, table: TableId) -> u32 {
        self.more_s.get(&table).map_or(self.all_s, |more_s| more_s.saturating_add(self.all_s))
    }
}

/// Takes up to `grace_s` off the time that a row had gone without a push when its shard had this age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Reprieve {
    pub age_s: u32,
    pub grace_s: u32,
}

impl Reprieve {
    /// The age at which a row with this mark counts as last pushed. Marks wrap.
    pub(crate) fn apply(self, mark_s: u32) -> u32 {
        let idle_s = self.age_s.wrapping_sub(mark_s).cast_signed().max(0).cast_unsigned();
        mark_s.wrapping_add(idle_s.min(self.grace_s))
    }
}

impl Sweep {
    /// The first of so many parts of a second.
    pub fn first(age_s: u32, parts: u8) -> Self {
        Self { age_s, part: 0, parts: parts | FULL_SPEED }
    }

    /// Unless it is the last of its second.
    pub fn next_part(self) -> Option<Self> {
        (self.part < self.part_count() - 1).then(|| Self { part: self.part + 1, ..self })
    }

    /// How long one pass over a table takes.
    pub fn pass_s(expire_after_s: u32) -> u32 {
        (expire_after_s / PASSES_PER_LIFETIME).max(1)
    }

    fn part_count(self) -> u8 {
        (self.parts & !FULL_SPEED).max(1)
    }

    /// The cursor hashes that it covers in a table.
    pub(crate) fn hashes(&self, expire_after_s: u32) -> Range<u64> {
        let passes = if self.parts & FULL_SPEED == 0 { PASSES_PER_LIFETIME / 2 } else { PASSES_PER_LIFETIME };
        let (pass_s, parts) = ((expire_after_s / passes).max(1), u128::from(self.part_count()));
        let step = u128::from(self.age_s % pass_s) * parts + u128::from(self.part);
        let start = |step: u128| ((step << 32) / (u128::from(pass_s) * parts)) as u64;
        start(step)..start(step + 1)
    }
}
