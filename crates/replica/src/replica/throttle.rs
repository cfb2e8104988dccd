//! How much a leader lets its clients send, and how much of that it lets into the log at once.
//!
//! Workers wait for pulls and not for pushes. But a push in the log is work that competes with pulls on every
//! replica, in sockets and queues that know no priority. So only as much is let in as keeps the group busy.
//! A backlog, say after an election, then waits where it costs nothing: here, and mostly at the clients.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{ReplicaId, Time};

use crate::Limits;

/// An entry waits for the leader's disk and then a follower's, each time behind a sync that is under way.
pub(super) const SYNCS_PER_ENTRY: u32 = 3;
/// And for a turn on each of the two nodes.
pub(super) const TURNS_PER_ENTRY: u32 = 2;
/// A longer sync is taken for a queue of our own making. Making room for it would make it longer still.
const USUAL_SYNC_TICKS: u32 = 2;
/// Beyond this even the working bytes are too many.
const LONG_SYNC_TICKS: u32 = 8;
/// On disk, a node's replicas share the working bytes of this many. A slow sync is known only afterwards.
const WORKING_REPLICAS: usize = 8;

/// What a leader knows of its node's disk. Nothing, in memory mode.
#[derive(Clone, Copy, Default)]
pub(super) struct Disk {
    pub(super) sync_time: Duration,
    pub(super) replicas: usize,
}

#[derive(Default)]
pub(super) struct Throttle {
    /// Of the entries that are in the log and not yet answered.
    bytes: usize,
    newest_bytes: usize,
    period_began: Time,
    /// Of this period, and of the one before.
    answered_bytes: (usize, usize),
    /// The appends that each follower has answered, likewise.
    confirmed: BTreeMap<ReplicaId, (usize, usize)>,
    period: Duration,
}

impl Throttle {
    /// What may be in the log. Entries that only wait for a disk or a turn compete with nothing, so they come on top.
    pub(super) fn window_bytes(&self, limits: &Limits, Disk { sync_time, replicas }: Disk) -> usize {
        let usual_sync_time = sync_time.min(limits.tick * USUAL_SYNC_TICKS);
        let share = (usual_sync_time * SYNCS_PER_ENTRY + limits.turn * TURNS_PER_ENTRY)
            .div_duration_f64(self.period.max(limits.tick));
        let syncing_bytes = self.answered_bytes.0.max(self.answered_bytes.1) as f64 * share;
        let working_bytes = limits.working_push_bytes / replicas.div_ceil(WORKING_REPLICAS).max(1);
        let bytes = working_bytes.max(2 * self.newest_bytes) as f64 + syncing_bytes;
        let excess = sync_time.div_duration_f64(limits.tick * LONG_SYNC_TICKS).max(1.0);
        ((bytes / excess) as usize).max(1)
    }

    pub(super) fn unanswered_bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn has_room(&self, limits: &Limits, disk: Disk) -> bool {
        self.bytes < self.window_bytes(limits, disk)
    }

    /// The appends that may be on their way to a follower's disk: about as many as it syncs in half a period.
    /// The majority does not wait for the slowest follower, so nothing else keeps that disk's queue short.
    pub(super) fn appends_for(&self, follower: ReplicaId) -> usize {
        2 + self.confirmed.get(&follower).map_or(0, |(now, before)| now.max(before) / 2)
    }

    pub(super) fn count_confirmation(&mut self, follower: ReplicaId) {
        self.confirmed.entry(follower).or_default().0 += 1;
    }

    pub(super) fn admitted(&mut self, bytes: usize) {
        self.newest_bytes = bytes;
        self.bytes += bytes;
    }

    pub(super) fn answered(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.answered_bytes.0 += bytes;
    }

    pub(super) fn tick(&mut self, now: Time, period: Duration) {
        if now - self.period_began >= period {
            (self.period_began, self.period) = (now, period);
            self.answered_bytes = (0, self.answered_bytes.0);
            self.confirmed.values_mut().for_each(|appends| *appends = (0, appends.0));
            self.confirmed.retain(|_, (_, before)| *before > 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_falls_behind_is_not_given_more() {
        let (limits, mut throttle) = (Limits::default(), Throttle::default());
        for _ in 0..100 {
            throttle.admitted(300_000);
            throttle.answered(300_000);
        }
        throttle.tick(Time::default() + limits.tick * 16, limits.tick * 16);
        let shared = |sync_ms, replicas| {
            throttle.window_bytes(&limits, Disk { sync_time: Duration::from_millis(sync_ms), replicas })
        };
        let window = |sync_ms| shared(sync_ms, 6);
        assert!(shared(0, 72) < window(0));
        assert!(window(0) < window(10) && window(10) < window(50));
        assert!(window(50) == window(200) && window(200) > window(400) && window(400) > window(2000));
    }
}
