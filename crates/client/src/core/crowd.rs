//! How many clients share the nodes, and so how patient each must be.
//!
//! Whatever a client does about a late answer costs the nodes packets, and often a new connection. Done by thousands at
//! once, however politely, that keeps a node too busy to answer. So every response says how many clients its node has, and
//! they share one allowance. A few dozen do not notice it.

use std::time::Duration;

use embedps_protocol::Time;

use crate::Limits;

/// Caps the period between probes, however many clients a node reports.
const MAX_PERIOD: Duration = Duration::from_secs(8);
/// The highest number of clients that any node reports counts for this long, since at the start of a job some nodes have met few of
/// its workers.
const MEMORY: Duration = Duration::from_secs(30);
/// A step costs a slow node about this many times the time that it allows for a probe.
const PERIODS_PER_TURN: u32 = 5;
/// A saturated slow node takes about a twentieth of a period to answer anything, and twice that for a probe behind it.
const IDLE_PATIENCES_PER_PERIOD: u32 = 10;

#[derive(Default)]
pub(super) struct Crowd {
    clients: u32,
    heard: Time,
}

impl Crowd {
    pub(super) fn hear(&mut self, now: Time, clients: u32) {
        if clients >= self.clients || now - self.heard >= MEMORY {
            *self = Self { clients, heard: now };
        }
    }

    /// The least time between two probes of one node.
    pub(super) fn period(&self, limits: &Limits) -> Duration {
        (limits.probe_spacing * self.clients.saturating_sub(1)).min(MAX_PERIOD)
    }

    /// Whether there are so many clients that each must ration its probes and hedges.
    pub(super) fn is_large(&self, limits: &Limits) -> bool {
        self.clients >= limits.crowd_clients
    }

    /// How long an overloaded node may take to serve each of its clients once. A request is not overdue before that.
    pub(super) fn turn(&self, limits: &Limits) -> Duration {
        self.period(limits) * PERIODS_PER_TURN
    }

    /// How long a push is left alone before the client probes for it. A crowd's turns differ widely, and a probe for each push
    /// would make them longer still.
    pub(super) fn longest_turn(&self, limits: &Limits) -> Duration {
        self.turn(limits) * if self.is_large(limits) { 2 } else { 1 }
    }

    /// How long a request without rows is left alone.
    pub(super) fn call_late(&self, limits: &Limits) -> Duration {
        if self.is_large(limits) { limits.push_late.max(self.turn(limits) / 2) } else { limits.push_late }
    }

    /// Each client's fraction of an allowance that a few clients could all use in full.
    pub(super) fn share(&self, limits: &Limits) -> f64 {
        limits.push_late.div_duration_f64(self.push_late(limits))
    }

    /// What is left to each client of a standing grant that has expired.
    pub(super) fn idle_credit_bytes(&self, limits: &Limits) -> usize {
        limits.first_credit_bytes.max(limits.idle_credit_bytes / self.clients.max(1) as usize)
    }

    /// How long a pull is left alone whatever the earlier ones took, if the last was answered so long ago.
    ///
    /// Those times expire as credit does. The workers that an overload has held up would otherwise each probe and hedge with every pull.
    pub(super) fn idle_patience(&self, idle: Duration, limits: &Limits) -> Duration {
        let has_expired = self.is_large(limits) && idle > limits.credit_lifetime;
        if has_expired { self.period(limits) / IDLE_PATIENCES_PER_PERIOD } else { Duration::ZERO }
    }

    /// How long a request may wait at a relay, or for a leader that is not known, before anything is done about it.
    pub(super) fn push_late(&self, limits: &Limits) -> Duration {
        limits.push_late.max(self.period(limits) / 2)
    }
}
