//! Whether workers that cannot reach the leader get to it through its followers.
//!
//! A leader cannot miss the pushes that never come. So a follower that has passed some on says when its lane to the leader is
//! blocked, and the other followers then try theirs. Such a follower names no leader to clients, who go through another. If too
//! few others are left, the leader is at an [impasse](super::impasses). One follower's bad lane deposes nobody.

use embedps_protocol::{Address, Member};

use super::Replica;
use crate::context::Context;

impl Replica {
    /// The leader to which a client's request is to be passed on now.
    pub(crate) fn begin_relay(&mut self, cx: &Context) -> Option<Address> {
        self.relayed_in_term = self.engine.term();
        self.leader_node().filter(|_| !self.cannot_relay(cx)).cloned()
    }

    /// Whether clients have needed a way to this leader, and none leads through this follower.
    pub(super) fn cannot_relay(&self, cx: &Context) -> bool {
        self.leader_node().is_some_and(|leader| cx.links.is_blocked(leader))
            && (self.relayed_in_term == self.engine.term() || self.another_cannot_relay(cx))
    }

    /// At each tick.
    pub(super) fn try_lane_to_leader(&self, cx: &mut Context) {
        if let Some(leader) = self.leader_node().filter(|_| self.another_cannot_relay(cx)) {
            cx.links.try_lane(leader);
        }
    }

    /// Whether a majority cannot pass pushes on to this leader, and could elect another.
    pub(super) fn is_out_of_reach(&self, cx: &Context) -> bool {
        let is_no_way = |id| {
            let theirs = self.prospects_of(cx, id);
            id != self.meta.id && (theirs.cannot_relay || theirs.is_unled || !self.is_present(cx, id))
        };
        let mut prospects = self.other_voters().map(|voter| self.prospects_of(cx, voter.id));
        prospects.any(|it| it.cannot_relay && it.needs_no_leader)
            && self.machine.members().is_majority(is_no_way)
    }

    fn another_cannot_relay(&self, cx: &Context) -> bool {
        self.other_voters().any(|voter| self.prospects_of(cx, voter.id).cannot_relay)
    }

    fn other_voters(&self) -> impl Iterator<Item = &Member> {
        self.machine.members().voters.iter().filter(|voter| voter.id != self.meta.id)
    }

    fn leader_node(&self) -> Option<&Address> {
        Some(&self.peers.get(self.followed()?)?.node)
    }
}
