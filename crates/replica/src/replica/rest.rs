//! How often a replica speaks when it has nothing to say.
//!
//! Probes and heartbeats are all that an idle node does. A replica that nobody has used lately *rests*: it sends
//! them only on every fourth tick, which still keeps its proof unbroken and its followers from standing. So
//! nothing has to be woken: the first pull is answered at once, and a lost leader is missed as soon as ever.
//!
//! Ticks are counted by the node, so all that its replicas have for one peer travels in one frame.

use super::Replica;
use crate::context::Context;

/// While it is in use, a leader sends a heartbeat on every so many ticks.
pub(super) const HEARTBEAT_TICKS: usize = 2;
/// A resting leader is heard from this many times in an election timeout, or more.
const HEARTBEATS_PER_TIMEOUT: usize = 4;
/// A resting replica probes out of turn if its proof would not outlast this many ticks.
const SPARE_TICKS: u32 = 2;

impl Replica {
    pub(super) fn is_heartbeat_due(&self, cx: &Context) -> bool {
        cx.ticks.is_multiple_of(if self.is_resting(cx) { resting_ticks(cx) } else { HEARTBEAT_TICKS as u64 })
    }

    pub(super) fn is_probe_due(&self, cx: &Context) -> bool {
        !self.is_resting(cx)
            || cx.ticks.is_multiple_of(resting_ticks(cx))
            || !self.proofs.cover(cx.now + cx.limits.tick * SPARE_TICKS)
    }

    /// Whether there has been no pull and no entry for an election timeout, and no election is under way.
    fn is_resting(&self, cx: &Context) -> bool {
        cx.now - self.pulls.last_arrival > cx.election_timeout()
            && self.applied_lately.front() == Some(&self.log().last().index)
            && self.engine.raft().is_some_and(|raft| raft.leader_id != raft::INVALID_ID)
            && !cx.stopping
    }
}

fn resting_ticks(cx: &Context) -> u64 {
    (cx.limits.election_ticks / HEARTBEATS_PER_TIMEOUT).max(HEARTBEAT_TICKS) as u64
}
