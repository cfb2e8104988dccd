//! How old a replica's oldest unfinished work is. That is its part in its node's [delay](crate::link::Delays).

use embedps_protocol::Time;

use crate::leader::Leader;
use crate::link::{Ages, Delays, Dropped, Lag};
use crate::view::View;

#[derive(Default)]
pub(crate) struct OldestPendingWork {
    lag: Lag,
    dropped: Dropped,
}

impl OldestPendingWork {
    /// The replica has had no room for the entry at `index`.
    pub(crate) fn note_dropped(&mut self, now: Time, index: u64) {
        self.dropped.note(now, index);
    }

    /// At each tick.
    pub(crate) fn tick(&mut self, view: &View, delays: &Delays, leader: Option<&Leader>) -> Ages {
        let (members, mut ages) = (view.members(), Ages { leads: leader.is_some(), ..Ages::default() });
        let others = members.voters.iter().filter_map(|voter| view.peers.get(voter.id));
        let committed = others.map(|peer| peer.progress).fold(view.meta.commit, u64::max);
        let serves = view.engine.is_in_group() && members.is_voter(view.meta.id);
        if let Some((age, index)) =
            self.lag.tick(view.env.now, if serves { committed } else { 0 }, view.machine.applied())
        {
            // Entries that have not come are this node's fault only if their leader is well, and has time to send them.
            let leader =
                view.engine.followed().and_then(|id| delays.of(view.env.now, &view.peers.get(id)?.node));
            if index <= view.log().last().index.min(view.meta.commit) {
                ages.local = age;
            } else if leader.is_some_and(|it| {
                !it.is_saturated && it.usual + it.silence + it.round_trip <= view.env.limits.slow_span / 2
            }) {
                ages.in_transit = age;
            }
        }
        let last = view.engine.followed().map(|_| view.log().last().index);
        ages.local = ages.local.max(self.dropped.tick(view.env.now, last));
        if let Some(wait) = leader.and_then(|it| it.unexplained_wait(view, delays)) {
            ages.in_transit = wait;
        }
        ages
    }
}
