//! Reaches a leader through another replica, when only this client cannot reach it.
//!
//! A leader that has died is replaced within a second. If no connection to one can be had for longer, while a replica
//! still names it, then the way from here is broken, and no election will come. That replica is a *witness*, and can
//! pass requests on. The leader is probed meanwhile, and its first answer ends the detour.
//!
//! Silence on a connection that stands is not enough: behind a slow link or a busy node, a detour only adds copies.

use std::time::Duration;

use embedps_protocol::{Address, LeaderHint, ShardId, Time};

use super::context::Context;

/// How a request gets to a leader.
pub(super) struct Way {
    pub leader: LeaderHint,
    /// The node that is asked to pass it on. That may be the leader too.
    pub relay: Option<Address>,
}

impl Way {
    pub(super) fn first_stop(&self) -> &Address {
        self.relay.as_ref().unwrap_or(&self.leader.node)
    }
}

/// Of one leader of one shard.
#[derive(Default)]
pub(super) struct Detour {
    /// The last other node to name that leader, and when.
    pub witness: Option<(Address, Time)>,
    /// Since when the leader is known to be out of reach.
    lost_since: Option<Time>,
}

impl Context {
    /// Straight to the leader, or round it, or `None` while it must be searched for.
    pub(super) fn way_to_leader(&mut self, shard: ShardId) -> Option<Way> {
        if let Some(leader) = self.leader(shard) {
            self.route(shard).detour.lost_since = None;
            return Some(Way { leader, relay: None });
        }
        let leader = self.route(shard).leader.clone()?;
        self.nodes.failure(&leader.node)?;
        let silent_since = self.nodes.silent_since(&leader.node).unwrap_or(self.now);
        let (patience, detour) = (self.limits.resend, &mut self.route(shard).detour);
        let lost_since = *detour.lost_since.get_or_insert(silent_since);
        let (witness, named_at) = detour.witness.clone()?;
        if named_at < lost_since + patience || self.is_silent(&witness, shard, patience) {
            return None;
        }
        // Only the leader could say when its queue has gone.
        self.limit_queue_time(shard, Duration::ZERO);
        Some(Way { leader, relay: Some(witness) })
    }
}
