//! When a row expires, with no clock but the log.
//!
//! A shard's *age* is a count of seconds that its leaders raise by one at a time, through the log. A row notes
//! the age at its last push. Each second has its own slice of the hashes to sweep, so a pass over a table needs
//! no state but the age, and no entry takes long.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A table is swept this many times in the life of a row.
const PASSES_PER_LIFETIME: u32 = 8;

/// One step of expiry, for all tables that have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// The shard's age from now on.
    pub age_s: u32,
    /// Which part of that second's slice to sweep, from 0.
    pub part: u8,
    /// Into how many parts the slice is cut.
    pub parts: u8,
}

impl Sweep {
    /// How long one pass over a table takes.
    pub fn pass_s(expire_after_s: u32) -> u32 {
        (expire_after_s / PASSES_PER_LIFETIME).max(1)
    }

    /// The cursor hashes that it covers in a table.
    pub(crate) fn hashes(&self, expire_after_s: u32) -> Range<u64> {
        let (pass_s, parts) = (Self::pass_s(expire_after_s), u128::from(self.parts.max(1)));
        let step = u128::from(self.age_s % pass_s) * parts + u128::from(self.part);
        let start = |step: u128| ((step << 32) / (u128::from(pass_s) * parts)) as u64;
        start(step)..start(step + 1)
    }
}
