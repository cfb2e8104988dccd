//! Whether a node should take fewer pushes for a while, so that other nodes' replicas can catch up.
//!
//! When a node's link is the limit, TCP gives most of it to the followers that already keep up, and the others
//! stay behind for as long as the load lasts. So such a node begins a *spell*, in which it slows all the shards
//! that it leads whenever a replica that it feeds is behind and gaining. A node that is not congested never
//! does: there the straggler itself is slow, and must not slow the workers.

use std::mem::take;
use std::time::Duration;

use embedps_protocol::Time;

use crate::Limits;

/// An entry is late if its majority takes this much longer than the disk explains.
const LATE_TICKS: u32 = 2;
/// A node is congested if most bytes were late in this many periods in a row. A fault makes only one late.
const LATE_PERIODS: u32 = 2;
/// A period is calm if less than this fraction was late.
const CALM_SHARE: usize = 16;
/// A spell ends with a calm period, or after this many, to measure the pace anew.
const SPELL_PERIODS: u32 = 15;
/// Pushes are let in by the lump. At an even pace none would be late, and every period would seem calm.
const TICKS_PER_LUMP: u32 = 16;

pub(crate) fn spell_length(limits: &Limits) -> Duration {
    limits.peer_patience * SPELL_PERIODS
}

/// Counts in periods of [`Limits::peer_patience`].
#[derive(Default)]
pub(crate) struct Congestion {
    period_began: Time,
    /// Of the entries answered in this period.
    answered_bytes: usize,
    late_bytes: usize,
    was_calm: bool,
    /// How many periods in a row were late, and the most that was answered in one of them.
    late_periods: u32,
    pace_bytes: usize,
    spell_began: Option<Time>,
}

impl Congestion {
    /// `delay` is the time from the log to the answer, less what this node's disk explains.
    pub(crate) fn answered(&mut self, limits: &Limits, bytes: usize, delay: Duration) {
        self.answered_bytes += bytes;
        if delay > limits.tick * LATE_TICKS {
            self.late_bytes += bytes;
        }
    }

    pub(crate) fn tick(&mut self, now: Time, limits: &Limits) {
        if now - self.period_began < limits.peer_patience {
            return;
        }
        self.period_began = now;
        let (bytes, late_bytes) = (take(&mut self.answered_bytes), take(&mut self.late_bytes));
        self.was_calm = late_bytes < bytes / CALM_SHARE;
        if self.spell_began.is_some() {
            self.spell_began.take_if(|began| self.was_calm || now - *began >= spell_length(limits));
        } else if late_bytes > bytes / 2 {
            self.pace_bytes = bytes.max(if self.late_periods > 0 { self.pace_bytes } else { 0 });
            self.late_periods = self.late_periods.saturating_add(1);
        } else {
            self.late_periods = 0;
        }
    }

    pub(crate) fn is_new_period(&self, now: Time) -> bool {
        self.period_began == now
    }

    pub(crate) fn is_absent(&self) -> bool {
        self.was_calm
    }

    pub(crate) fn is_lasting(&self) -> bool {
        self.late_periods >= LATE_PERIODS
    }

    pub(crate) fn begin_spell(&mut self, now: Time) {
        (self.spell_began, self.late_periods) = (Some(now), 0);
    }

    pub(crate) fn spell_began(&self) -> Option<Time> {
        self.spell_began
    }

    /// What the node's leaders may admit while it slows down, if a lump is due at this tick.
    ///
    /// The pace may be that of one follower with the link to itself. So a share for each of a shard's `copies`
    /// feeds all the followers, and leaves one to gain with.
    pub(crate) fn lump_bytes(&self, limits: &Limits, ticks: u64, copies: usize) -> Option<f64> {
        let periods = (limits.tick * TICKS_PER_LUMP).div_duration_f64(limits.peer_patience);
        ticks.is_multiple_of(TICKS_PER_LUMP.into()).then(|| (self.pace_bytes / copies) as f64 * periods)
    }
}
