//! Whether workers that cannot reach the leader get to it through its followers.
//!
//! A leader cannot miss the pushes that never come. So a follower that has passed some on says when its lane to the leader is
//! blocked, and the other followers then try theirs. Such a follower names no leader to clients, who go through another. If too
//! few others are left, the leader is at an [impasse](super::impasses). One follower's bad lane deposes nobody.

use embedps_protocol::Address;

use super::Replica;
use crate::context::Context;

impl Replica {
    /// The leader to which a client's request is to be passed on now.
    pub(crate) fn begin_relay(&mut self, cx: &Context) -> Option<Address> {
        self.relayed_in_term = self.engine.term();
        self.view(cx).leader_node().filter(|_| !self.cannot_relay(cx)).cloned()
    }

    /// Whether clients have needed a way to this leader, and none leads through this follower.
    pub(super) fn cannot_relay(&self, cx: &Context) -> bool {
        self.view(cx).leader_node().is_some_and(|leader| cx.links.is_blocked(leader))
            && (self.relayed_in_term == self.engine.term() || self.view(cx).another_cannot_relay())
    }

    /// At each tick.
    pub(super) fn try_lane_to_leader(&self, cx: &mut Context) {
        if let Some(leader) = view!(self, cx).leader_node().filter(|_| self.view(cx).another_cannot_relay()) {
            cx.links.try_lane(leader);
        }
    }
}
