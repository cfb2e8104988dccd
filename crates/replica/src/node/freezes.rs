//! Notices that the process keeps being frozen, each time too briefly for an election.
//!
//! Its replicas catch up whenever it runs, so nothing else shows that it leads for a fraction of the time.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::Time;

use crate::Limits;

/// A tick that comes this many ticks late was frozen out.
const FROZEN_TICKS: u32 = 4;
/// So many within half of `peer_patience` are no chance.
const FREQUENT: usize = 2;

/// When the last few ended.
#[derive(Default)]
pub(super) struct Freezes(VecDeque<Time>);

impl Freezes {
    pub(super) fn note(&mut self, now: Time, tick_delay: Duration, limits: &Limits) {
        if tick_delay >= limits.tick * FROZEN_TICKS {
            self.0.truncate(FREQUENT - 1);
            self.0.push_front(now);
        }
    }

    pub(super) fn are_frequent(&self, now: Time, limits: &Limits) -> bool {
        self.0.get(FREQUENT - 1).is_some_and(|ended| now - *ended < limits.peer_patience / 2)
    }
}
