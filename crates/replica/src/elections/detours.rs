//! Whether workers that cannot reach the leader get to it through its followers.
//!
//! A leader cannot miss the pushes that never come. So a follower that has passed some on says when its lane to the leader is
//! blocked, and the other followers then try theirs. Such a follower names no leader to clients, who go through another. If too
//! few others are left, the leader is at an [impasse](crate::consensus::Impasses). One follower's bad lane deposes nobody.

use embedps_protocol::Address;

use crate::link::Links;
use crate::view::View;

#[derive(Default)]
pub(crate) struct Detours {
    /// The last term in which a client asked the replica to pass something on.
    relayed_in_term: Option<u64>,
}

impl Detours {
    /// The leader to which a client's request is to be passed on now.
    pub(crate) fn begin_relay<'a>(&mut self, view: &View<'a>, links: &Links) -> Option<&'a Address> {
        self.relayed_in_term = view.engine.term();
        view.leader_node().filter(|_| !self.cannot_relay(view, links))
    }

    /// Whether clients have needed a way to this leader, and none leads through this follower.
    pub(crate) fn cannot_relay(&self, view: &View, links: &Links) -> bool {
        view.leader_node().is_some_and(|leader| links.is_blocked(leader))
            && (self.relayed_in_term == view.engine.term() || view.another_cannot_relay())
    }
}

/// At each tick.
pub(crate) fn try_lane_to_leader(view: &View, links: &mut Links) {
    if let Some(leader) = view.leader_node().filter(|_| view.another_cannot_relay()) {
        links.try_lane(leader);
    }
}
