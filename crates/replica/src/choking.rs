//! Whether a node's entries barely leave it, though its probes do.
//!
//! On a link that is narrow only outwards, a node keeps up as a follower and answers in time, and yet its shards all
//! but stop. From one node that looks like a network that is slow everywhere, where an election would only do harm.
//! So a *choked* leader gives way only to a node that is *brisk*: known to get its own entries through.

use std::time::Duration;

use crate::Limits;

/// The time allowed for each [`Limits::working_push_bytes`] that are under way, as a fraction of
/// [`Limits::peer_patience`]. By default a node is choked below 2 MB/s, so large pushes alone do not choke it.
const WINDOWS_PER_PATIENCE: u32 = 4;
/// However little is under way, it is allowed the time of so many.
const MIN_WINDOWS: f64 = 1.5;
/// A calm period is evidence for this many more. Its workers may be held up by the choked node meanwhile.
const TRUSTED_PERIODS: u32 = 3;

pub(crate) fn window_time(limits: &Limits) -> Duration {
    limits.peer_patience / WINDOWS_PER_PATIENCE
}

#[derive(Default)]
pub(crate) struct Choking {
    /// In a row. Small entries look stuck for a moment when a large one before them has just been answered.
    stuck_ticks: usize,
    /// For how many more ticks its last prompt entries speak for it.
    trusted_ticks: u32,
    is_waiting: bool,
}

impl Choking {
    /// Takes in the size of all the entries that the node's leaders have not answered, and the age of the oldest.
    /// If a period of [`crate::congestion`] with any entries has just ended, also whether that was calm.
    pub(crate) fn tick(&mut self, limits: &Limits, bytes: usize, age: Duration, calm_period: Option<bool>) {
        let window_time = window_time(limits);
        let windows = (bytes as f64 / limits.working_push_bytes as f64).max(MIN_WINDOWS);
        let is_stuck = age.div_duration_f64(window_time) > windows;
        self.stuck_ticks = if is_stuck { self.stuck_ticks + 1 } else { 0 };
        self.trusted_ticks = match calm_period {
            Some(true) if !is_stuck => {
                (limits.peer_patience * TRUSTED_PERIODS).div_duration_f64(limits.tick) as u32
            }
            None if !is_stuck => self.trusted_ticks.saturating_sub(1),
            _ => 0,
        };
        self.is_waiting = age > window_time / 2;
    }

    pub(crate) fn is_choked(&self, limits: &Limits) -> bool {
        self.stuck_ticks > limits.election_ticks / 2
    }

    pub(crate) fn is_brisk(&self) -> bool {
        self.trusted_ticks > 0 && !self.is_waiting
    }
}
