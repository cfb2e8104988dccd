//! Leaves late leaders alone when many of them are late at once.
//!
//! A late push is chased: its leader is probed, other replicas are asked who leads, and in the end it is sent
//! again. That finds one failed node quickly. But when thousands of clients overload a large cluster, each is
//! chasing every shard, and the questions outnumber the pushes. Nodes seldom fail by the dozen, so the more leaders
//! keep a client waiting, the more *leeway* it gives each. That bounds its questions however large the cluster is.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Address, Time};

use super::context::Context;

/// So many late leaders get no leeway. Each further one adds [`crate::Limits::max_backoff`] for all.
const FEW_LEADERS: usize = 5;
/// The most leeway, in [`crate::Limits::outage`].
const MAX_LEEWAY_OUTAGES: u32 = 4;

/// The leaders that keep this client waiting, and until when each is counted.
#[derive(Default)]
pub(super) struct LateLeaders(BTreeMap<Address, Time>);

impl Context {
    /// How long to leave alone a request that has waited since `since`. It is never longer than that wait, so a
    /// fault that is mistaken for overload at most doubles it.
    pub(super) fn leeway(&self, since: Time) -> Duration {
        let many = self.late_leaders.0.len().saturating_sub(FEW_LEADERS) as u32;
        (self.limits.max_backoff * many).min(self.limits.outage * MAX_LEEWAY_OUTAGES).min(self.now - since)
    }

    /// Counts the leader as late, until a while after the request is next looked at. Returns its leeway.
    pub(super) fn note_late(&mut self, leader: &Address, since: Time) -> Duration {
        let now = self.now;
        self.late_leaders.0.retain(|_, until| now < *until);
        let leeway = self.leeway(since);
        let until = self.late_leaders.0.entry(leader.clone()).or_default();
        *until = (*until).max(now + leeway + self.limits.resend);
        leeway
    }
}
