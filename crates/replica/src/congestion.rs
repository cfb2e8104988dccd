//! Whether a node should take fewer pushes for a while, so that other nodes' replicas can catch up.
//!
//! When a node's link is the limit, TCP gives most of it to the followers that already keep up, and the others
//! stay behind for as long as the load lasts. So such a node begins a *spell*, in which it slows all the shards
//! that it leads whenever a replica that it feeds is behind and gaining. A node that is not congested never
//! does: there the straggler itself is slow, and must not slow the workers.

use std::time::Duration;

use embedps_protocol::Time;

use crate::Limits;

/// An entry is late if its majority takes this much longer than the disk explains.
const LATE_TICKS: u32 = 2;
/// A node is congested if most bytes were late in this many periods in a row. A fault makes only one late.
const LATE_PERIODS: u32 = 2;
/// It is clearly not congested if less than this fraction was late.
const CALM_SHARE: usize = 16;
/// A spell ends even if it is still needed. Slowing down hides whether the congestion is still there.
const SPELL_PERIODS: u32 = 15;
/// An entry is swift if it travels at this many times the pace before the spell. If most are, it was a fault's, and the spell ends.
const SWIFT_PACES: f64 = 8.0;

pub(crate) fn spell_length(limits: &Limits) -> Duration {
    limits.peer_patience * SPELL_PERIODS
}

/// Counts in periods of [`Limits::peer_patience`].
#[derive(Default)]
pub(crate) struct Congestion {
    period_began: Time,
    answered: Answered,
    /// Whether the last period had pushes at their full pace, and few of them late.
    was_calm: bool,
    /// How many periods in a row were late, and the most that was answered in one of them.
    late_periods: u32,
    pace_bytes: usize,
    spell_began: Option<Time>,
}

/// The entries of one period.
#[derive(Default)]
struct Answered {
    bytes: usize,
    late_bytes: usize,
    swift_bytes: usize,
}

impl Congestion {
    /// `delay` is the time from the log to the answer, less what this node's disk explains.
    pub(crate) fn answered(&mut self, limits: &Limits, bytes: usize, delay: Duration) {
        let periods = delay.max(limits.tick / 4).div_duration_f64(limits.peer_patience);
        self.answered.bytes += bytes;
        if delay > limits.tick * LATE_TICKS {
            self.answered.late_bytes += bytes;
        }
        if bytes as f64 / periods > self.pace_bytes as f64 * SWIFT_PACES {
            self.answered.swift_bytes += bytes;
        }
    }

    pub(crate) fn tick(&mut self, now: Time, limits: &Limits) {
        if now - self.period_began < limits.peer_patience {
            return;
        }
        self.period_began = now;
        let Answered { bytes, late_bytes, swift_bytes } = std::mem::take(&mut self.answered);
        if self.spell_began.is_some() {
            self.spell_began.take_if(|began| swift_bytes > bytes / 2 || now - *began >= spell_length(limits));
        } else if late_bytes > bytes / 2 {
            self.pace_bytes = bytes.max(if self.late_periods > 0 { self.pace_bytes } else { 0 });
            (self.late_periods, self.was_calm) = (self.late_periods.saturating_add(1), false);
        } else {
            (self.late_periods, self.was_calm) = (0, late_bytes < bytes / CALM_SHARE);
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

    /// What the node's leaders may admit in a tick while it slows down. The pace may be that of one follower with the
    /// link to itself. So a share for each of a shard's `copies` feeds all the followers, and leaves one to gain with.
    pub(crate) fn allowance_bytes(&self, limits: &Limits, copies: usize) -> f64 {
        (self.pace_bytes / copies) as f64 * limits.tick.div_duration_f64(limits.peer_patience)
    }
}
