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
/// A spell ends even if it is still needed. Slowing down hides whether the congestion is still there.
const SPELL_PERIODS: u32 = 15;
/// A node keeps this fraction of the pace that it had before the spell.
const SLOWDOWN: usize = 3;

/// Counts in periods of [`Limits::peer_patience`].
#[derive(Default)]
pub(crate) struct Congestion {
    period_began: Time,
    /// Of the entries answered in this period.
    answered_bytes: usize,
    late_bytes: usize,
    /// How many periods in a row were late, and the most that was answered in one of them.
    late_periods: u32,
    pace_bytes: usize,
    spell_began: Option<Time>,
}

impl Congestion {
    /// `delay` is the time from the log to the answer, less that of the disks.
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
        let answered_bytes = std::mem::take(&mut self.answered_bytes);
        let was_late = std::mem::take(&mut self.late_bytes) > answered_bytes / 2;
        if self.spell_began.is_some() {
            self.spell_began.take_if(|began| now - *began >= limits.peer_patience * SPELL_PERIODS);
        } else if was_late {
            let earlier_bytes = if self.late_periods > 0 { self.pace_bytes } else { 0 };
            self.pace_bytes = answered_bytes.max(earlier_bytes);
            self.late_periods = self.late_periods.saturating_add(1);
        } else {
            self.late_periods = 0;
        }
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

    /// What the node's leaders may admit in a tick while it slows down.
    pub(crate) fn allowance_bytes(&self, limits: &Limits) -> f64 {
        (self.pace_bytes / SLOWDOWN) as f64 * limits.tick.div_duration_f64(limits.peer_patience)
    }
}
